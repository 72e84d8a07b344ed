//! The [`Log`] as raft-rs reads it.

use raft_rs::eraftpb::{self, Snapshot};
use raft_rs::{GetEntriesContext, RaftState, StorageError};
use tidewater_wire::{LogIndex, Term};

use crate::Entry;
use crate::log::{Log, Unreadable};

impl raft_rs::Storage for Log {
    /// The core sets the term, the vote and the members itself.
    fn initial_state(&self) -> raft_rs::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft_rs::Result<Vec<eraftpb::Entry>> {
        match self.read(LogIndex(low), LogIndex(high - 1)) {
            Ok(entries) => Ok(entries.into_iter().map(Into::into).collect()),
            Err(Unreadable::Trimmed) => Err(StorageError::Compacted.into()),
            Err(Unreadable::OnDisk) => Err(StorageError::LogTemporarilyUnavailable.into()),
        }
    }

    fn term(&self, index: u64) -> raft_rs::Result<u64> {
        Ok(self
            .position(LogIndex(index))
            .ok_or(StorageError::Compacted)?
            .term
            .0)
    }

    fn first_index(&self) -> raft_rs::Result<u64> {
        Ok(self.base().index.0 + 1)
    }

    fn last_index(&self) -> raft_rs::Result<u64> {
        Ok(self.last().index.0)
    }

    /// Only says where the log starts. The receiver pulls the checkpoint itself.
    fn snapshot(&self, _: u64, _: u64) -> raft_rs::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.base().index.0;
        Ok(snapshot)
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(entry: Entry) -> Self {
        Self {
            index: entry.index.0,
            term: entry.term.0,
            data: entry.data,
            ..Self::default()
        }
    }
}

impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Self {
        Self {
            index: LogIndex(entry.index),
            term: Term(entry.term),
            data: entry.data.clone(),
        }
    }
}
