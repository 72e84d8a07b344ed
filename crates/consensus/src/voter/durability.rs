//! Writes to the log, and the messages that may only leave once those are synced.
//!
//! Each poll makes at most one write and never waits for it. The leader sends entries while it
//! writes them, and counts its own copy only when the sync has been reported.
//!
//! A follower that the leader does not wait for gathers entries for a while before it writes them.
//! Its acknowledgements wait for that write, as for any other.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use crate::context::Context;
use crate::proto::Body;
use crate::raft::{Kind, Raft};
use crate::{HardState, Limits, Output, Position, SurveyState, Write, WriteId};

/// Messages that wait for a stalled disk. The oldest is dropped, as the network might have done.
const MAX_HELD_MESSAGES: usize = 1024;
/// How long a spare follower gathers entries for one sync, and how many bytes of them.
const GATHERING_TIME: Duration = Duration::from_millis(20);
const GATHERING_BYTES: usize = 256 << 10;

pub struct Durability {
    /// The leader has asked, since the last poll, for what this node holds to be synced.
    pub is_awaited: bool,
    /// A sync has ended since the last poll, so this one acknowledges it.
    pub has_just_synced: bool,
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
    passed_writes: Option<u64>,
    /// How long the write that was last synced had waited, as of the poll before.
    pub sync_time: Duration,
    /// Each with the write that it waits for; `None` until the end of this poll.
    held: VecDeque<(Option<WriteId>, NodeId, Body)>,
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
            has_just_synced: false,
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

    /// Returns how far the log on disk now matches the one in memory, if any write has ended.
    pub fn note_synced(&mut self, through: WriteId, now: Duration) -> Option<LogIndex> {
        assert!(
            through <= self.last_write,
            "a write was synced before it was made"
        );
        let mut synced = None;
        while let Some(write) = self.unsynced.pop_front_if(|write| write.id <= through) {
            self.bytes -= write.bytes;
            self.synced_term = write.state.term;
            self.synced_commit = write.state.commit;
            self.synced_writes = write.state.writes;
            if let Some(survey_state) = write.survey_state {
                self.synced_survey_state = survey_state;
            }
            (self.sync_time, self.has_just_synced) = (now - write.since, true);
            synced = Some(write.through);
        }
        synced
    }

    /// The log has new entries from `first` on, which may replace others.
    pub fn note_appended(&mut self, first: LogIndex, bytes: usize) {
        self.supersede(first);
        self.unwritten_from = Some(self.unwritten_from.map_or(first, |from| from.min(first)));
        self.bytes += bytes;
        self.unwritten_bytes += bytes;
    }

    pub fn is_backed_up(&self, limits: Limits) -> bool {
        self.bytes >= limits.queue
    }

    pub fn last_write(&self) -> WriteId {
        self.last_write
    }

    /// Call after each poll's write, with whether the log has caught up or met a restart note.
    pub fn note_wholeness(&mut self, is_whole: bool) {
        self.passed_writes = is_whole.then(|| self.passed_writes.unwrap_or(self.ballot_writes));
    }

    /// Whether the term and the vote are on disk, as they were when the log became whole.
    pub fn is_ballot_synced(&self) -> bool {
        self.passed_writes.is_none_or(|it| it <= self.synced_writes)
    }

    /// Makes this poll's write, if one is due. Only a follower `may_gather` entries for it.
    pub fn write(
        &mut self,
        cx: &mut Context,
        raft: &Raft,
        survey_state: &SurveyState,
        may_gather: bool,
    ) {
        let (through, commit) = (raft.last_index(), raft.committed());
        let state = HardState {
            term: raft.term(),
            vote: raft.vote(),
            commit,
            polled: self.polled,
            writes: self.written.writes + 1,
        };
        if !self.is_write_due(cx, state, may_gather) {
            return;
        }
        // A replica takes its source's term, and never votes.
        let (term, vote) = (self.written.term, self.written.vote);
        let keeps_vote = state.term == term && (vote.is_none() || state.vote == vote);
        assert!(
            state.term > term || keeps_vote || cx.config.replica,
            "{state:?} takes back a promise"
        );
        self.put_off_at = None;
        let (reset, from) = (self.reset.take(), self.unwritten_from.take());
        let entries = from.map_or(Vec::new(), |from| {
            raft.log().suffix(from).cloned().collect()
        });
        let survey_state =
            std::mem::take(&mut self.is_survey_state_unwritten).then(|| survey_state.clone());
        if (state.term, state.vote) != (self.written.term, self.written.vote) {
            self.ballot_writes = state.writes;
        }
        self.written = state;
        self.last_write.0 += 1;
        let (id, bytes) = (self.last_write, std::mem::take(&mut self.unwritten_bytes));
        self.unsynced.push_back(Unsynced {
            id,
            through,
            state,
            survey_state: survey_state.clone(),
            bytes,
            since: cx.now,
        });
        cx.emit(Output::Write(Write {
            id,
            reset,
            entries,
            state,
            survey_state,
        }));
    }

    fn is_write_due(&mut self, cx: &mut Context, state: HardState, may_gather: bool) -> bool {
        let is_awaited = std::mem::take(&mut self.is_awaited) || !may_gather;
        // A new commit index alone is rarely worth a sync.
        let unchanged = HardState {
            commit: state.commit,
            writes: state.writes,
            ..self.written
        };
        if std::mem::take(&mut self.commit_matters)
            || self.is_survey_state_unwritten
            || self.reset.is_some()
            || state != unchanged
        {
            return true;
        }
        if self.unwritten_from.is_none() {
            return false;
        }
        is_awaited || self.unwritten_bytes >= GATHERING_BYTES || {
            let since = *self.put_off_at.get_or_insert(cx.now);
            cx.is_due(since + GATHERING_TIME)
        }
    }

    pub fn release_messages(&mut self, cx: &mut Context) {
        self.has_just_synced = false;
        let put_off = (self.put_off_at).map(|_| WriteId(self.last_write.0 + 1));
        for (write, ..) in self
            .held
            .iter_mut()
            .rev()
            .take_while(|(write, ..)| write.is_none())
        {
            *write = put_off.or(Some(self.last_write));
        }
        let oldest_unsynced = self.unsynced.front().map(|write| write.id).or(put_off);
        let is_free = |write: Option<WriteId>| oldest_unsynced.is_none() || write < oldest_unsynced;
        while let Some((_, to, body)) = self.held.pop_front_if(|(write, ..)| is_free(*write)) {
            // One sync often covers several appends, and the last acknowledgement says it all.
            let superseded = self.held.front().is_some_and(|(write, _, next)| {
                is_free(*write)
                    && acknowledged(&body).is_some_and(|this| Some(this) <= acknowledged(next))
            });
            if !superseded {
                cx.send(to, body);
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
