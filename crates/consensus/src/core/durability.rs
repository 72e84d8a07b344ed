//! Between the log and the disk: storing what Raft accepts, and telling it what has been synced.

use std::time::Duration;

use tidewater_wire::LogIndex;
use tidewater_wire::planted::Bug;

use super::Core;
use super::recovery::Recovery;
use crate::log::weight;
use crate::{Committed, Entry, Event, Output, WriteId};

impl Core {
    pub fn handle_synced(&mut self, through: WriteId) {
        let synced = self.durability.note_synced(through, self.cx.now);
        if let Some(position) = synced.and_then(|index| self.raft.log().position(index)) {
            self.raft.note_synced(position);
            self.settle();
        }
    }

    /// Makes the next poll write any entries that are being gathered, and send any that are kept back. Call it before stopping.
    pub fn flush(&mut self) {
        self.durability.is_awaited = true;
        if let Some(leading) = self.role.leading_mut() {
            leading.audience.tell_everyone(self.raft.last_index());
        }
    }

    /// Answers every [`Output::Fetch`]. No entries means that they are trimmed or unreadable.
    pub fn handle_fetched(&mut self, from: LogIndex, entries: Vec<Entry>) {
        if !self.raft.log_mut().keep_fetched(from, entries) {
            // Whoever needs that entry gets a snapshot instead.
            self.raft.log_mut().trim(from);
        }
        if let Some((lender, cx, log)) = self.lending() {
            lender.answer_waiting(cx, log);
        } else {
            self.lender.forget_waiting();
        }
    }

    /// Call before dropping entries up to `through`, which a durable checkpoint must include.
    pub fn trim(&mut self, through: LogIndex) {
        // What is not yet synced is left for the next trim, since its sync has yet to be counted.
        let through = through.min(self.synced()).min(self.committed());
        self.raft.log_mut().trim(through);
    }

    pub(super) fn synced(&self) -> LogIndex {
        self.raft.synced()
    }

    /// How long a sync takes at least, by the one under way and the last. Zero if none is under way.
    pub fn sync_delay(&self) -> Duration {
        let durability = &self.durability;
        (durability.stall(self.cx.now).max(durability.sync_time)) * u32::from(!durability.is_idle())
    }

    pub(super) fn disk_is_backed_up(&self) -> bool {
        self.durability.is_backed_up(self.cx.config.limits)
    }

    pub(super) fn store_new_entries(&mut self) {
        let entries = self.raft.take_new_entries();
        let Some(first) = entries.first() else {
            return;
        };
        if first.index <= self.last_index() {
            assert!(
                first.index > self.delivery.delivered(),
                "a delivered entry was replaced"
            );
            self.cx.count(Event::EntriesReplaced);
        }
        let bytes = entries.iter().map(|entry| weight(&entry.data)).sum();
        self.durability.note_appended(first.index, bytes);
        for entry in entries {
            let content = Committed::decode(&entry).expect("entries are checked on arrival");
            self.term_nonces.note(content.position, content.nonce);
            self.members.note_logged(content);
            self.raft.log_mut().append(entry);
        }
    }

    pub(super) fn poll_durability(&mut self) {
        let follows = !self.role.is_leader() && !self.cx.config.replica;
        (self.durability).write(&mut self.cx, &self.raft, &self.survey_state, follows);
        let is_whole = self.role.recovery().is_none_or(Recovery::meets_note);
        self.durability.note_wholeness(is_whole);
        if Bug::AckBeforeFsync.is_planted() {
            self.handle_synced(self.durability.last_write());
        }
        self.durability.release_messages(&mut self.cx);
        let evictable = self.synced().min(self.committed());
        self.raft.log_mut().evict(evictable);
        while let Some((from, through)) = self.raft.log_mut().next_fetch() {
            self.cx.count(Event::FetchedFromDisk);
            self.cx.emit(Output::Fetch {
                from,
                through,
                max_bytes: self.cx.config.limits.message,
            });
        }
    }
}
