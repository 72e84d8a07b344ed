//! Writes to the log, and the messages that may only leave once those are synced.
//!
//! Each poll makes at most one write and never waits for it. The leader sends entries while it
//! writes them, and counts its own copy only when the sync has been reported.
//!
//! A follower that the leader does not wait for gathers entries for a while before it writes them.
//! Its acknowledgements wait for that write, as for any other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use super::recovery::Recovery;
use crate::log::weight;
use crate::proto::{Body, LogRequest};
use crate::raft::Kind;
use crate::{Committed, Entry, Event, HardState, Output, Position, SurveyState, Write, WriteId};

/// Messages that wait for a stalled disk. The oldest is dropped, as the network might have done.
const MAX_HELD_MESSAGES: usize = 1024;
/// How long a spare follower gathers entries for one sync, and how many bytes of them.
const GATHERING_TIME: Duration = Duration::from_millis(20);
const GATHERING_BYTES: usize = 256 << 10;

pub struct Durability {
    /// The leader has asked, since the last poll, for what this node holds to be synced.
    pub is_awaited: bool,
    /// Since when the next write has been put off.
    put_off_at: Option<Duration>,
    /// As in [`HardState`].
    pub polled: Term,
    /// What the next write must do.
    reset: Option<Position>,
    unwritten_from: Option<LogIndex>,
    commit_matters: bool,
    is_survey_state_unwritten: bool,
    written: HardState,
    last_write: WriteId,
    unsynced: VecDeque<Unsynced>,
    /// Of entries unwritten or unsynced.
    bytes: usize,
    unwritten_bytes: usize,
    synced_term: Term,
    /// A start would know this much to be committed.
    pub synced_commit: LogIndex,
    /// As in [`HardState::writes`].
    pub synced_writes: u64,
    pub synced_survey_state: SurveyState,
    /// The count of writes as of the last that changed the term or the vote.
    ballot_writes: u64,
    /// The same, as of the poll in which the log caught up or met a restart note. `None` until then.
    pub passed_writes: Option<u64>,
    /// How long the write that was last synced had waited, as of the poll before.
    pub sync_time: Duration,
    /// Each with the write that it waits for; `None` until the end of this poll.
    held: VecDeque<(Option<WriteId>, NodeId, Body)>,
    /// By peer, the request for a piece of this log that waits for a read from disk.
    pub log_requests: BTreeMap<NodeId, LogRequest>,
}

struct Unsynced {
    id: WriteId,
    /// How far the log on disk will match the one in memory.
    through: LogIndex,
    state: HardState,
    survey_state: Option<SurveyState>,
    bytes: usize,
    since: Duration,
}

impl Durability {
    pub fn new(on_disk: HardState, survey_state: SurveyState) -> Self {
        Self {
            is_awaited: false,
            put_off_at: None,
            polled: on_disk.polled,
            reset: None,
            unwritten_from: None,
            commit_matters: false,
            is_survey_state_unwritten: false,
            written: on_disk,
            last_write: WriteId(0),
            unsynced: VecDeque::new(),
            bytes: 0,
            unwritten_bytes: 0,
            synced_term: on_disk.term,
            synced_commit: on_disk.commit,
            synced_writes: on_disk.writes,
            synced_survey_state: survey_state,
            ballot_writes: on_disk.writes,
            passed_writes: None,
            sync_time: Duration::ZERO,
            held: VecDeque::new(),
            log_requests: BTreeMap::new(),
        }
    }

    pub fn reset_to(&mut self, position: Position) {
        self.reset = Some(position);
        self.unwritten_from = None;
        self.supersede(LogIndex(1));
    }

    /// Writes under way no longer vouch for the entries from `index` on.
    fn supersede(&mut self, index: LogIndex) {
        for write in self
            .unsynced
            .iter_mut()
            .rev()
            .take_while(|write| write.through >= index)
        {
            write.through = LogIndex(index.0 - 1);
        }
    }

    pub fn send_once_synced(&mut self, to: NodeId, body: Body) {
        if self.held.len() == MAX_HELD_MESSAGES {
            self.held.pop_front();
        }
        self.held.push_back((None, to, body));
    }

    pub fn has_synced_term(&self, term: Term) -> bool {
        self.synced_term >= term
    }

    /// A node that forgot that a change of membership had committed would wait for the old voters.
    pub fn write_commit(&mut self, change: LogIndex) {
        self.commit_matters |= self.written.commit < change;
    }

    pub fn write_survey_state(&mut self) {
        self.is_survey_state_unwritten = true;
    }

    pub fn is_idle(&self) -> bool {
        self.unsynced.is_empty() && self.unwritten_from.is_none() && self.reset.is_none()
    }

    /// How long the oldest write has waited for its sync.
    pub fn stall(&self, now: Duration) -> Duration {
        self.unsynced
            .front()
            .map_or(Duration::ZERO, |write| now - write.since)
    }

    /// How long an entry that is not yet synced has waited.
    pub fn wait_of(&self, index: LogIndex, now: Duration) -> Duration {
        let position = self.unsynced.partition_point(|write| write.through < index);
        self.unsynced
            .get(position)
            .map_or(Duration::ZERO, |write| now - write.since)
    }
}

impl Core {
    pub fn handle_synced(&mut self, through: WriteId) {
        let durability = &mut self.durability;
        let mut synced = None;
        while let Some(write) = durability
            .unsynced
            .pop_front_if(|write| write.id <= through)
        {
            durability.bytes -= write.bytes;
            durability.synced_term = write.state.term;
            durability.synced_commit = write.state.commit;
            durability.synced_writes = write.state.writes;
            if let Some(survey_state) = write.survey_state {
                durability.synced_survey_state = survey_state;
            }
            durability.sync_time = self.now - write.since;
            synced = Some(write.through);
        }
        if let Some(position) = synced.and_then(|index| self.raft.log().position(index)) {
            self.raft.note_synced(position);
            self.settle();
        }
    }

    /// Makes the next poll write any entries that are being gathered. Call it before stopping.
    pub fn flush(&mut self) {
        self.durability.is_awaited = true;
    }

    /// Answers every [`Output::Fetch`]. No entries means that they are trimmed or unreadable.
    pub fn handle_fetched(&mut self, from: LogIndex, entries: Vec<Entry>) {
        if !self.raft.log_mut().keep_fetched(from, entries) {
            // Whoever needs that entry gets a snapshot instead.
            self.raft.log_mut().trim(from);
        }
        for (peer, request) in std::mem::take(&mut self.durability.log_requests) {
            self.handle_log_request(peer, request);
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
        (durability.stall(self.now).max(durability.sync_time)) * u32::from(!durability.is_idle())
    }

    pub(super) fn disk_is_backed_up(&self) -> bool {
        self.durability.bytes >= self.config.limits.queue
    }

    pub(super) fn store_new_entries(&mut self) {
        let entries = self.raft.take_new_entries();
        let Some(first) = entries.first() else {
            return;
        };
        if first.index <= self.last_index() {
            self.count(Event::EntriesReplaced);
        }
        let durability = &mut self.durability;
        durability.supersede(first.index);
        durability.unwritten_from = Some(
            durability
                .unwritten_from
                .map_or(first.index, |from| from.min(first.index)),
        );
        for entry in entries {
            durability.bytes += weight(&entry.data);
            durability.unwritten_bytes += weight(&entry.data);
            let content = Committed::decode(&entry).expect("entries are checked on arrival");
            self.term_nonces.note(content.position, content.nonce);
            self.members.note_logged(content);
            self.raft.log_mut().append(entry);
        }
    }

    pub(super) fn poll_durability(&mut self) {
        self.write();
        let is_whole = self.role.recovery().is_none_or(Recovery::meets_note);
        let durability = &mut self.durability;
        durability.passed_writes =
            is_whole.then(|| durability.passed_writes.unwrap_or(durability.ballot_writes));
        if Bug::AckBeforeFsync.is_planted() {
            self.handle_synced(self.durability.last_write);
        }
        self.release_messages();
        let evictable = self.synced().min(self.committed());
        self.raft.log_mut().evict(evictable);
        while let Some((from, through)) = self.raft.log_mut().next_fetch() {
            self.count(Event::FetchedFromDisk);
            self.out.push(Output::Fetch {
                from,
                through,
                max_bytes: self.config.limits.message,
            });
        }
    }

    fn write(&mut self) {
        let (through, commit) = (self.last_index(), self.committed());
        let state = HardState {
            term: self.term(),
            vote: self.raft.vote(),
            commit,
            polled: self.durability.polled,
            writes: self.durability.written.writes + 1,
        };
        if !self.is_write_due(state) {
            return;
        }
        let durability = &mut self.durability;
        durability.put_off_at = None;
        let (reset, from) = (durability.reset.take(), durability.unwritten_from.take());
        let entries = from.map_or(Vec::new(), |from| {
            self.raft.log().suffix(from).cloned().collect()
        });
        let survey_state = std::mem::take(&mut durability.is_survey_state_unwritten)
            .then(|| self.survey_state.clone());
        if (state.term, state.vote) != (durability.written.term, durability.written.vote) {
            durability.ballot_writes = state.writes;
        }
        durability.written = state;
        durability.last_write.0 += 1;
        let (id, bytes) = (
            durability.last_write,
            std::mem::take(&mut durability.unwritten_bytes),
        );
        durability.unsynced.push_back(Unsynced {
            id,
            through,
            state,
            survey_state: survey_state.clone(),
            bytes,
            since: self.now,
        });
        self.out.push(Output::Write(Write {
            id,
            reset,
            entries,
            state,
            survey_state,
        }));
    }

    fn is_write_due(&mut self, state: HardState) -> bool {
        let durability = &mut self.durability;
        let follows = !self.role.is_leader() && !self.config.replica;
        let is_awaited = std::mem::take(&mut durability.is_awaited) || !follows;
        // A new commit index alone is rarely worth a sync.
        let unchanged = HardState {
            commit: state.commit,
            writes: state.writes,
            ..durability.written
        };
        if std::mem::take(&mut durability.commit_matters)
            || durability.is_survey_state_unwritten
            || durability.reset.is_some()
            || state != unchanged
        {
            return true;
        }
        if durability.unwritten_from.is_none() {
            return false;
        }
        is_awaited || durability.unwritten_bytes >= GATHERING_BYTES || {
            let since = *durability.put_off_at.get_or_insert(self.now);
            self.is_due(since + GATHERING_TIME)
        }
    }

    fn release_messages(&mut self) {
        let durability = &mut self.durability;
        let put_off = (durability.put_off_at).map(|_| WriteId(durability.last_write.0 + 1));
        for (write, ..) in durability
            .held
            .iter_mut()
            .rev()
            .take_while(|(write, ..)| write.is_none())
        {
            *write = put_off.or(Some(durability.last_write));
        }
        let oldest_unsynced = durability
            .unsynced
            .front()
            .map(|write| write.id)
            .or(put_off);
        let is_free = |write: Option<WriteId>| oldest_unsynced.is_none() || write < oldest_unsynced;
        while let Some((_, to, body)) = self
            .durability
            .held
            .pop_front_if(|(write, ..)| is_free(*write))
        {
            // One sync often covers several appends, and the last acknowledgement says it all.
            let superseded = self
                .durability
                .held
                .front()
                .is_some_and(|(write, _, next)| {
                    is_free(*write)
                        && acknowledged(&body).is_some_and(|this| Some(this) <= acknowledged(next))
                });
            if !superseded {
                self.send(to, body);
            }
        }
    }
}

/// The term and index that a message acknowledges, if it does.
fn acknowledged(body: &Body) -> Option<(u64, u64)> {
    match body {
        Body::Raft(raft) if raft.kind == Kind::AppendReply as i32 && !raft.reject => {
            Some((raft.term, raft.index))
        }
        _ => None,
    }
}
