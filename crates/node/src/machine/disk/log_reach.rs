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

/// What a log never goes back on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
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
        let noted = (NodeId(id) == incarnation).then_some(Self {
            term: Term(term),
            committed: LogIndex(committed),
            tip: LogIndex(tip),
        });
        Ok(noted.unwrap_or_default())
    }

    /// Replaces the data folder's note.
    pub(crate) fn save(
        self,
        data: &Arc<dyn Disk>,
        incarnation: NodeId,
    ) -> Result<(), StorageError> {
        let (term, committed, tip) = (self.term.0, self.committed.0, self.tip.0);
        write_birthmarked_file(data, FILE, |Birthmark { inode, born }| {
            let fields = [incarnation.0, term, committed, tip, inode, born];
            fields.map(u64::to_le_bytes).concat()
        })?;
        let changed = data.open(FILE)?.settle_change_time()?;
        changed.map_or(Ok(()), |it| {
            write_small_file(data, CHANGE_FILE, &it.to_le_bytes())
        })
    }

    /// Whether the log that this is a note of has gone back, if it now ends there.
    pub(crate) fn shows_rollback(self, term: Term, last: Position) -> bool {
        let lacks_tip = self.tip.0 > 0 && (last.term, last.index) < (self.term, self.tip);
        term < self.term || last.index < self.committed || (term == self.term && lacks_tip)
    }
}

/// The incarnation, its [`LogReach`], and the birthmark of the file itself. Zeroes for what is missing.
fn read_note(data: &Arc<dyn Disk>) -> Result<[u64; 6], StorageError> {
    let bytes = match read_small_file(data, FILE) {
        Err(StorageError::Damaged { .. }) => Vec::new(),
        read => read?.unwrap_or_default(),
    };
    let mut fields = &bytes[..];
    Ok([(); 6].map(|()| fields.try_get_u64_le().unwrap_or(0)))
}

/// A copy of the note can show that a log is old, but not that it is current.
pub(crate) fn is_note_original(data: &Arc<dyn Disk>) -> Result<bool, StorageError> {
    let [.., inode, born] = read_note(data)?;
    let written = Birthmark { inode, born };
    if written == Birthmark::default() {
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
    let [id, .., inode, _] = read_note(data)?;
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
