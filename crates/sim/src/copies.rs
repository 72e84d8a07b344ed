//! The check that no node destroys the only copy of a write.
//!
//! It looks at the files, not at what recovery makes of them. A write has a copy if any machine has
//! a checkpoint at or past it, going by the file's name, or a log file with its bytes. Damaged
//! files count, since an operator or a peer may yet get the write out of them.
//!
//! Only a fault may take a last copy. So the copies are listed after each fault that loses data,
//! and must all still exist before the next one and at the end.

use std::collections::BTreeSet;

use memchr::memmem;
use tidewater_storage::{Disk, MemDisk};
use tidewater_wire::LogIndex;

use crate::world::World;

const SECTOR_BYTES: usize = 512;

/// The committed entries of which faults have left no copy.
#[derive(Default)]
pub struct Copies {
    taken: BTreeSet<LogIndex>,
}

/// What can be read of a file, with zeroes for the rest.
pub fn content(disk: &MemDisk, path: &str, size: u64) -> Vec<u8> {
    let (file, size) = (disk.open(path).expect("it was listed"), size as usize);
    let sector = |at: usize| {
        let len = SECTOR_BYTES.min(size - at);
        file.read(at as u64, len).unwrap_or_else(|_| vec![0; len])
    };
    let by_sector = |_| (0..size).step_by(SECTOR_BYTES).flat_map(sector).collect();
    file.read(0, size).unwrap_or_else(by_sector)
}

fn checkpoint_index(path: &str) -> Option<LogIndex> {
    let (index, suffix) = path.rsplit('/').next()?.split_once('.')?;
    let is_finished = suffix.starts_with("checkpoint") && !suffix.ends_with(".tmp");
    is_finished.then(|| index.parse().ok().map(LogIndex))?
}

impl World {
    /// Runs a fault that may take data away.
    pub fn taking_data(&mut self, fault: impl FnOnce(&mut Self)) {
        self.check_copies();
        fault(self);
        self.copies.taken = self.entries_without_a_copy();
        if !self.copies.taken.is_empty() {
            self.count("run: a fault took the last copy of a write");
        }
    }

    pub fn check_copies(&mut self) {
        let missing = self.entries_without_a_copy();
        if let Some(index) = missing.difference(&self.copies.taken).next() {
            panic!("P9: a node destroyed the only copy of entry {index}");
        }
    }

    fn entries_without_a_copy(&self) -> BTreeSet<LogIndex> {
        let mut covered = LogIndex(0);
        let mut logs = Vec::new();
        for machine in self.machines.iter().filter(|machine| !machine.stranger) {
            for (disk, path, size) in machine.volumes.files() {
                covered = covered.max(checkpoint_index(&path).unwrap_or_default());
                // What a log has let go of lingers in its files, but nothing can find it there.
                if path.ends_with(".log") {
                    logs.push((
                        machine.volumes.log_notes.gone_through(),
                        content(&disk, &path, size),
                    ));
                } else if path.contains(".log.") && !path.ends_with(".tmp") {
                    logs.push((LogIndex(0), content(&disk, &path, size)));
                }
            }
        }
        let is_logged = |index, payload: &[u8]| {
            let finder = memmem::Finder::new(payload);
            (logs.iter()).any(|(base, bytes)| *base < index && finder.find(bytes).is_some())
        };
        let writes = self.oracle.payloads_after(covered);
        writes
            .filter(|(index, payload)| !is_logged(*index, payload))
            .map(|(index, _)| index)
            .collect()
    }
}
