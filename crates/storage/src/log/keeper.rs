//! Keeps spare segments ready, so that the log's writer never changes the file system's metadata.
//!
//! A sync of a file that has not grown needs no journal commit: it takes half as long, and does
//! not wait for other files. So spares are filled with zeroes, or recycled from trimmed segments.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;

use super::{
    LogOptions, LogReader,
    frame::{FIRST_FRAME_OFFSET, SegmentId},
    mark::Mark,
};
use crate::{Disk, DiskFile, Io, error::Result, files};

/// Spares made from zeroes. They are also what the log lives on when the disk has filled up.
const MIN_SPARES: usize = 2;
/// Spares kept from trimmed segments.
const MAX_SPARES: usize = 6;
/// Zeroes go in a page at a time. A larger write makes the kernel cache the file in larger
/// units, and each later sync of a few bytes would then pay for a whole unit.
const PAGE_BYTES: usize = 4096;
const ZEROES_PER_SYNC_BYTES: u64 = 1 << 20;

/// The log's background work. Call [`maintain`](Self::maintain) a few times a second.
#[derive(Clone)]
pub struct LogKeeper(pub(super) Arc<Segments>, pub(super) LogReader);

pub(super) struct OpenSegment {
    pub id: SegmentId,
    pub file: Arc<dyn DiskFile>,
}

pub(super) struct Segments {
    disk: Arc<dyn Disk>,
    options: LogOptions,
    /// Never held across I/O.
    lists: Mutex<Lists>,
    /// The next segment's number. Held while it is being used, so that spares stay in order.
    next_number: Mutex<u64>,
    maintaining: Mutex<()>,
    mark: Arc<Mark>,
}

#[derive(Default)]
pub(super) struct Lists {
    /// Segments that have been written to, oldest first.
    pub used: VecDeque<u64>,
    /// Segments before this one hold nothing that is needed.
    pub oldest_needed: u64,
    /// Segments up to this one may have a bad sector, and are not recycled.
    newest_damaged: u64,
    pub spares: VecDeque<OpenSegment>,
    /// A segment that must grow to take more, though a spare of full size is ready.
    outgrown: Option<u64>,
}

impl LogKeeper {
    /// Syncs the mark, recycles or removes trimmed segments, and prepares spares. It may block for
    /// a while. Without it the log still works, but more slowly, and never shrinks.
    pub fn maintain(&self) -> Result<()> {
        let segments = &*self.0;
        let _alone = segments.maintaining.lock();
        segments.mark.sync_if_due()?;
        self.1.forget_trimmed();
        let scratch = files::temporary("spare");
        // Oldest first, and each one durably: a hole among the segments would be damage.
        while let Some(number) = segments.oldest_unneeded() {
            let name = SegmentId::name(number);
            let is_sound = number > segments.lists.lock().newest_damaged;
            let recycle = is_sound && segments.spare_count() < segments.most_spares()?;
            if recycle {
                segments.disk.rename(&name, &scratch)?;
            } else {
                files::remove_gently(&*segments.disk, &name)?;
            }
            segments.lists.lock().used.pop_front();
            if recycle {
                segments.disk.sync_folder()?;
                let file = segments.disk.open(&scratch)?;
                if file.size()? > segments.options.segment_bytes {
                    file.truncate(segments.options.segment_bytes)?;
                }
                segments.add_spare(&*file, &scratch)?;
            }
        }
        segments.note_outgrown()?;
        while segments.spare_count() < MIN_SPARES {
            self.1
                .require_room_for_spare(segments.options.segment_bytes)?;
            let file = segments.disk.create(&scratch)?;
            // On a slow disk the writer can fill a segment before this does. Left without a spare,
            // it would hold up every commit for the syncs that it takes to make its own.
            let is_wanted = || segments.spare_count() == 0;
            let _io = Io::Sealing.enter();
            if let Err(error) = fill_with_zeroes(&*file, segments.options.segment_bytes, is_wanted)
            {
                segments.disk.remove(&scratch)?;
                return Err(error);
            }
            // The writer may be waiting for this name.
            let _io = Io::Awaited.enter();
            segments.add_spare(&*file, &scratch)?;
        }
        Ok(())
    }
}

impl Segments {
    pub fn new(
        disk: Arc<dyn Disk>,
        options: LogOptions,
        lists: Lists,
        next_number: u64,
        mark: Arc<Mark>,
    ) -> Self {
        Self {
            disk,
            options,
            lists: Mutex::new(lists),
            next_number: Mutex::new(next_number),
            maintaining: Mutex::default(),
            mark,
        }
    }

    /// How far the segment in use may be filled.
    pub fn room(&self) -> u64 {
        let lists = self.lists.lock();
        match lists.outgrown.is_some() && lists.outgrown.as_ref() == lists.used.back() {
            true => 0,
            false => self.options.segment_bytes,
        }
    }

    /// A new log starts in short segments. On a full disk those cannot grow, and the writer would
    /// wait with whole spares at hand, so it moves on as soon as there is one.
    fn note_outgrown(&self) -> Result<()> {
        let (in_use, spare) = {
            let lists = self.lists.lock();
            let spare = lists.spares.back().map(|spare| spare.file.clone());
            (lists.used.back().copied(), spare)
        };
        let is_short =
            |file: &dyn DiskFile| -> Result<bool> { Ok(file.size()? < self.options.segment_bytes) };
        if let (Some(number), Some(spare)) = (in_use, spare)
            && !is_short(&*spare)?
            && is_short(&*self.disk.open(&SegmentId::name(number))?)?
        {
            self.lists.lock().outgrown = Some(number);
        }
        Ok(())
    }

    /// Spares beyond the least only save work, which is not worth a small disk's last room.
    fn most_spares(&self) -> Result<usize> {
        let is_roomy =
            self.disk.available_bytes()? / self.options.segment_bytes > 2 * MAX_SPARES as u64;
        Ok(if is_roomy { MAX_SPARES } else { MIN_SPARES })
    }

    /// The segment to write next: a spare, or else an empty file that will have to grow.
    pub fn take_next(&self) -> Result<OpenSegment> {
        loop {
            let mut lists = self.lists.lock();
            if let Some(spare) = lists.spares.pop_front() {
                lists.used.push_back(spare.id.number);
                return Ok(spare);
            }
            drop(lists);
            let scratch = files::temporary("empty");
            self.add_spare(&*self.disk.create(&scratch)?, &scratch)?;
        }
    }

    pub fn release_before(&self, number: u64, newest_damaged: u64) {
        let mut lists = self.lists.lock();
        (lists.oldest_needed, lists.newest_damaged) = (number, newest_damaged);
    }

    fn oldest_unneeded(&self) -> Option<u64> {
        let lists = self.lists.lock();
        let oldest = lists.used.front().copied();
        oldest.filter(|&number| number < lists.oldest_needed)
    }

    fn spare_count(&self) -> usize {
        self.lists.lock().spares.len()
    }

    /// The header is durable before the name is, so a segment with a bad header is damage.
    fn add_spare(&self, file: &dyn DiskFile, scratch: &str) -> Result<()> {
        let mut next_number = self.next_number.lock();
        let id = SegmentId {
            number: *next_number,
            salt: self.options.salt,
        };
        file.write(
            0,
            &[id.encode(), id.blank(FIRST_FRAME_OFFSET as u64)].concat(),
        )?;
        file.sync()?;
        let name = SegmentId::name(id.number);
        self.disk.rename(scratch, &name)?;
        self.disk.sync_folder()?;
        let file = self.disk.open(&name)?;
        *next_number += 1;
        self.lists.lock().spares.push_back(OpenSegment { id, file });
        Ok(())
    }
}

/// Stops short once the file `is_wanted`. It then has to grow, like an empty one.
fn fill_with_zeroes(file: &dyn DiskFile, size: u64, is_wanted: impl Fn() -> bool) -> Result<()> {
    for offset in (0..size).step_by(PAGE_BYTES) {
        let len = PAGE_BYTES.min((size - offset) as usize);
        file.write(offset, &[0; PAGE_BYTES][..len])?;
        let end = offset + len as u64;
        if end == size || end.is_multiple_of(ZEROES_PER_SYNC_BYTES) {
            file.sync()?;
            if is_wanted() {
                break;
            }
        }
    }
    Ok(())
}
