//! Applies segments to a full backup's state, and notes the state at a wanted time. It does no I/O.

use anyhow::{Context, Result, ensure};
use tidewater_consensus::Position;
use tidewater_node::{BackupContents, machine::replay_exported};
use tidewater_wire::{LogIndex, Term};

use crate::{Segment, timeline::Timeline};

pub struct Replay {
    /// The state after the entries so far. Its header keeps the full backup's time.
    pub head: BackupContents,
    /// The wanted second, since 1970.
    until_seconds: Option<u64>,
    /// The state at the end of that second, once the log has passed it.
    pub(crate) found: Option<BackupContents>,
    pub(crate) timeline: Timeline,
    /// The last second, since 1970, that the log has passed and that is not in doubt.
    pub(crate) passed_seconds: u64,
    /// If the wanted second is in doubt, the nearest ones before and after it that are not.
    pub(crate) doubt: Option<(u64, u64)>,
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
            timeline: Timeline::default(),
            doubt: None,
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
        let reached = self.timeline.reached_seconds;
        let is_open = self.until_seconds > Some(reached);
        let seconds = self.timeline.note(&segment);
        if seconds.is_none() && is_open {
            // Only an entry's date had ended the wanted second.
            self.found = None;
        }
        let mut seconds = seconds.into_iter().flatten();
        for (before, entry) in (start..last.index).zip(segment.log.entries) {
            let position = Position {
                term: Term(entry.term),
                index: LogIndex(before + 1),
            };
            let second = seconds.next().unwrap_or(0);
            if position.index <= self.position().index {
                continue;
            }
            self.pass(second.saturating_sub(1));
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
        let Timeline {
            reached_seconds,
            sound_from_seconds,
            newest_seconds,
            ..
        } = self.timeline;
        let by_entries = (newest_seconds.checked_sub(1)).filter(|&it| it >= sound_from_seconds);
        self.passed_seconds = reached_seconds.max(by_entries.unwrap_or(0));
        self.pass(self.passed_seconds);
        if self.is_in_doubt() && !self.timeline.is_in_doubt() {
            self.doubt.get_or_insert((reached, sound_from_seconds));
        }
        Ok(())
    }

    /// Whether a doubt has kept the wanted second from being found so far.
    pub(crate) fn is_in_doubt(&self) -> bool {
        let sound_from = self.timeline.sound_from_seconds;
        self.found.is_none() && self.until_seconds.is_some_and(|until| until < sound_from)
    }

    /// Notes that no entry to come belongs to `seconds` or earlier.
    fn pass(&mut self, seconds: u64) {
        let sound = self.timeline.sound_from_seconds..=seconds;
        if self.found.is_none() && self.until_seconds.is_some_and(|it| sound.contains(&it)) {
            self.found = Some(self.head.clone());
        }
    }
}
