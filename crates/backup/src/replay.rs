//! Applies segments to a full backup's state, and notes the state at a wanted time. It does no I/O.

use anyhow::{Context, Result, ensure};
use tidewater_consensus::Position;
use tidewater_node::{BackupContents, machine::replay_exported};
use tidewater_wire::{LogIndex, Term};

use crate::Segment;

pub struct Replay {
    /// The state after the entries so far. Its header keeps the full backup's time.
    pub head: BackupContents,
    /// The wanted second, since 1970.
    until_seconds: Option<u64>,
    /// The state at the end of that second, once the log has passed it.
    pub(crate) found: Option<BackupContents>,
    /// The last second, since 1970, whose end the sound segments so far have passed.
    pub(crate) passed_seconds: u64,
    /// The latest date of an applied entry, since 1970.
    pub(crate) newest_seconds: u64,
    /// Whether `head` has been compared with the cluster's hash.
    pub(crate) is_checked: bool,
}

impl Replay {
    pub fn new(full_backup: BackupContents, until_seconds: Option<u64>) -> Self {
        Self {
            head: full_backup,
            until_seconds,
            found: None,
            passed_seconds: 0,
            newest_seconds: 0,
            is_checked: true,
        }
    }

    fn position(&self) -> Position {
        self.head.header.position.unwrap_or_default()
    }

    /// Applies those of the segment's entries that the state lacks, and checks the state's hash if
    /// the segment has one. After an error the state must not be used.
    pub fn apply(&mut self, segment: Segment) -> Result<()> {
        let last = segment.log.last.context("it is damaged: it has no end")?;
        let start = segment.after.unwrap_or(last).index;
        ensure!(
            last.cluster == self.head.header.cluster.0,
            "it is from another cluster"
        );
        ensure!(
            LogIndex(start) <= self.position().index,
            "it does not follow the segment before it"
        );
        ensure!(
            last.index.checked_sub(start) == Some(segment.log.entries.len() as u64),
            "it is damaged: it lacks entries"
        );
        let complete_seconds = segment.complete_seconds();
        for (before, entry) in (start..last.index).zip(segment.log.entries) {
            let position = Position {
                term: Term(entry.term),
                index: LogIndex(before + 1),
            };
            if position.index <= self.position().index {
                continue;
            }
            // An entry is no later than its reading, even if its leader's clock was ahead.
            // That time also stands in for a date that is missing.
            let read_seconds = segment.log.ended_seconds;
            let has_writes = entry.steps.iter().any(|step| step.membership.is_none());
            let date = entry.date_seconds.or(has_writes.then_some(read_seconds));
            self.newest_seconds = (self.newest_seconds).max(date.unwrap_or(0).min(read_seconds));
            self.pass(self.newest_seconds.saturating_sub(1));
            replay_exported(&mut self.head.state, last.lineage, entry)?;
            self.head.header.position = Some(position);
            self.is_checked = false;
        }
        if let Some(hash) = segment.log.state_hash
            && LogIndex(last.index) == self.position().index
        {
            ensure!(
                hash == self.head.state.hash(),
                "the state after log entry {} does not have the hash that the cluster's had",
                last.index
            );
            self.is_checked = true;
        }
        let passed = (complete_seconds.unwrap_or(0)).max(self.newest_seconds.saturating_sub(1));
        self.pass(passed);
        self.passed_seconds = self.passed_seconds.max(passed);
        Ok(())
    }

    /// Notes that no entry to come belongs to `seconds` or earlier.
    fn pass(&mut self, seconds: u64) {
        if self.found.is_none() && self.until_seconds.is_some_and(|until| until <= seconds) {
            self.found = Some(self.head.clone());
        }
    }
}
