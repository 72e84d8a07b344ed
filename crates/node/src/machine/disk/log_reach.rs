//! The data folder's note of how far the log has been synced, which exposes a rolled-back log.

use std::sync::Arc;

use bytes::Buf;
use tidewater_storage::{
    Birthmark, Disk, Log, Position, StorageError, read_small_file, write_birthmarked_file,
    write_small_file,
};
use tidewater_wire::{LogIndex, NodeId, Term};

pub(crate) const FILE: &str = "log-reach";
/// Holds the note's [change time](tidewater_storage::DiskFile::change_time), where it has one.
pub(crate) const CHANGE_FILE: &str = "log-reach-changed";
/// An empty file, which becomes a [`Mark`] while the disk has no room for a new note.
const SPARE_FILE: &str = "log-reach-spare";
const MARK_PREFIX: &str = "log-reach-at-";

/// What a log never goes back on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogReach {
    pub(crate) term: Term,
    committed: LogIndex,
    /// The last entry, if it is of `term`. Only a later term's leader can take it away, and it may be
    /// committed long before a quiet log says so.
    tip: LogIndex,
}

impl LogReach {
    pub(crate) fn of(log: &Log) -> Self {
        let (state, last) = (log.hard_state(), log.last());
        Self {
            term: state.term,
            committed: state.commit.min(last.index),
            tip: Some(last.index)
                .filter(|_| last.term == state.term)
                .unwrap_or_default(),
        }
    }

    /// The default, unless the data folder has a note of this incarnation.
    pub(crate) fn noted(data: &Arc<dyn Disk>, incarnation: NodeId) -> Result<Self, StorageError> {
        let [id, term, committed, tip, ..] = read_note(data)?;
        let noted = (NodeId(id) == incarnation).then_some(Self::new(term, committed, tip));
        let marks = Mark::all_of(data, incarnation)?;
        let marked = match marks.iter().map(|mark| mark.reach).max() {
            // A copy of a running node can have a mark from after its log.
            Some(_) if is_note_copied(data, incarnation)? => None,
            marked => marked,
        };
        Ok(noted.max(marked).unwrap_or_default())
    }

    fn new(term: u64, committed: u64, tip: u64) -> Self {
        Self {
            term: Term(term),
            committed: LogIndex(committed),
            tip: LogIndex(tip),
        }
    }

    /// Stands in for [`save`](Self::save) on a full disk, since a new name takes no block or inode.
    pub(crate) fn mark(
        self,
        data: &Arc<dyn Disk>,
        incarnation: NodeId,
    ) -> Result<(), StorageError> {
        let (id, term, committed, tip) = (incarnation.0, self.term.0, self.committed.0, self.tip.0);
        rename_spare(data, |Birthmark { inode, born }| {
            format!("{MARK_PREFIX}{id:x}-{term:x}-{committed:x}-{tip:x}-{inode:x}-{born:x}")
        })
    }

    /// Replaces the data folder's note.
    pub(crate) fn save(
        self,
        data: &Arc<dyn Disk>,
        incarnation: NodeId,
    ) -> Result<(), StorageError> {
        let (term, committed, tip) = (self.term.0, self.committed.0, self.tip.0);
        let spare = match spare(data) {
            Err(StorageError::Full(_)) => Birthmark::default(),
            spare => spare?.1,
        };
        write_birthmarked_file(data, FILE, |own| {
            let reach = [incarnation.0, term, committed, tip];
            let files = [own.inode, own.born, spare.inode, spare.born];
            let fields = [reach, files].concat();
            fields.into_iter().flat_map(u64::to_le_bytes).collect()
        })?;
        if let Some(changed) = data.open(FILE)?.settle_change_time()? {
            write_small_file(data, CHANGE_FILE, &changed.to_le_bytes())?;
        }
        match rename_spare(data, |_| SPARE_FILE.into()) {
            Err(StorageError::Full(_)) => Ok(()),
            renamed => renamed,
        }
    }

    /// Whether the log that this is a note of has gone back, if it now ends there.
    pub(crate) fn shows_rollback(self, term: Term, last: Position) -> bool {
        let lacks_tip = self.tip.0 > 0 && (last.term, last.index) < (self.term, self.tip);
        term < self.term || last.index < self.committed || (term == self.term && lacks_tip)
    }
}

/// A note that is all in the name of an empty file. A copy that is written over the folder leaves
/// the newest name there, and can bring an older one back only as a new file.
struct Mark {
    reach: LogReach,
    is_copy: bool,
}

impl Mark {
    fn all_of(data: &Arc<dyn Disk>, incarnation: NodeId) -> Result<Vec<Self>, StorageError> {
        let mut marks = Vec::new();
        for name in data.list()? {
            let fields = name.strip_prefix(MARK_PREFIX).and_then(|fields| {
                let numbers = fields.split('-').map(|it| u64::from_str_radix(it, 16).ok());
                numbers.collect::<Option<Vec<_>>>()
            });
            if let Some(&[id, term, committed, tip, inode, born]) = fields.as_deref()
                && NodeId(id) == incarnation
            {
                let found = match data.open(&name) {
                    Err(StorageError::NotFound(_)) => continue,
                    file => file?.birthmark()?,
                };
                marks.push(Self {
                    reach: LogReach::new(term, committed, tip),
                    // A mount may change a bare inode number, and a rename ends the change time.
                    is_copy: born != 0 && !found.matches(Birthmark { inode, born }),
                });
            }
        }
        Ok(marks)
    }
}

pub(crate) fn is_spare_or_mark(name: &str) -> bool {
    name == SPARE_FILE || name.starts_with(MARK_PREFIX)
}

fn spare_and_marks(data: &Arc<dyn Disk>) -> Result<Vec<String>, StorageError> {
    let mut names = data.list()?;
    names.retain(|it| is_spare_or_mark(it));
    Ok(names)
}

/// The present name of the spare file, and its birthmark. A new one is durable before a note names it.
fn spare(data: &Arc<dyn Disk>) -> Result<(String, Birthmark), StorageError> {
    if let Some(name) = spare_and_marks(data)?.pop() {
        return data.open(&name)?.birthmark().map(|it| (name, it));
    }
    let file = data.create(SPARE_FILE)?;
    file.sync()?;
    data.sync_folder()?;
    Ok((SPARE_FILE.into(), file.birthmark()?))
}

/// Leaves one file of the spare and the marks, and names it by its birthmark.
fn rename_spare(
    data: &Arc<dyn Disk>,
    name: impl FnOnce(Birthmark) -> String,
) -> Result<(), StorageError> {
    let (old, birthmark) = spare(data)?;
    let (new, mut others) = (name(birthmark), spare_and_marks(data)?);
    if others == [new.as_str()] {
        return Ok(());
    }
    if old != new {
        data.rename(&old, &new)?;
    }
    others.retain(|it| *it != old && *it != new);
    others.iter().try_for_each(|it| data.remove(it))?;
    data.sync_folder()
}

/// Whether the spare that a note names is still there, under any name. On a full disk the note keeps
/// its file, and only the spare's name moves on. A tool that puts an old copy back, and deletes what
/// the copy lacks, then leaves a new file for the spare, or none.
fn has_spare(data: &Arc<dyn Disk>, noted: Birthmark) -> Result<bool, StorageError> {
    // The note names none, or a bare inode number that a mount may change.
    if noted.born == 0 {
        return Ok(true);
    }
    for name in spare_and_marks(data)? {
        match data.open(&name) {
            Err(StorageError::NotFound(_)) => {}
            Ok(file) if !file.birthmark()?.matches(noted) => {}
            file => return file.map(|_| true),
        }
    }
    Ok(false)
}

/// The incarnation, its [`LogReach`], and the birthmarks of the file itself and of the spare. Zeroes
/// for what is missing.
fn read_note(data: &Arc<dyn Disk>) -> Result<[u64; 8], StorageError> {
    let bytes = match read_small_file(data, FILE) {
        Err(StorageError::Damaged { .. }) => Vec::new(),
        read => read?.unwrap_or_default(),
    };
    let mut fields = &bytes[..];
    Ok([(); 8].map(|()| fields.try_get_u64_le().unwrap_or(0)))
}

/// A copy of the note can show that a log is old, but not that it is current.
pub(crate) fn is_note_original(data: &Arc<dyn Disk>) -> Result<bool, StorageError> {
    let [.., inode, born, spare_inode, spare_born] = read_note(data)?;
    let [written, spare] =
        [(inode, born), (spare_inode, spare_born)].map(|(inode, born)| Birthmark { inode, born });
    if written == Birthmark::default() || !has_spare(data, spare)? {
        return Ok(false);
    }
    let file = data.open(FILE)?;
    let is_noted = |changed: u64| {
        read_small_file(data, CHANGE_FILE).is_ok_and(|it| it == Some(changed.to_le_bytes().into()))
    };
    Ok(file.birthmark()?.matches(written) || file.change_time()?.is_some_and(is_noted))
}

/// Whether this incarnation's note has been copied. Each note is a new file, so that shows even if the
/// copy was written over the present files, as by `cp -a` or `rsync`. The log's birthmark survives such a
/// copy, so nothing then shows that the log was not put back too.
pub(crate) fn is_note_copied(
    data: &Arc<dyn Disk>,
    incarnation: NodeId,
) -> Result<bool, StorageError> {
    if (Mark::all_of(data, incarnation)?.iter()).any(|mark| mark.is_copy) {
        return Ok(true);
    }
    let [id, _, _, _, inode, ..] = read_note(data)?;
    if inode == 0 {
        return is_note_blank(data);
    }
    Ok(NodeId(id) == incarnation && !is_note_original(data)?)
}

/// A note is synced before it gets its name. So a blank one is a copy that a power cut caught unsynced.
fn is_note_blank(data: &Arc<dyn Disk>) -> Result<bool, StorageError> {
    let bytes = data
        .open(FILE)
        .and_then(|file| file.read(0, file.size()? as usize));
    match bytes {
        Err(StorageError::NotFound(_) | StorageError::Damaged { .. }) => Ok(false),
        bytes => Ok(bytes?.iter().all(|byte| *byte == 0)),
    }
}
