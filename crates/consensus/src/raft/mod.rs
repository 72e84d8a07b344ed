//! Raft's elections, replication and ReadIndex, in Tidewater's own types.
//!
//! This is the only module that uses raft-rs, and it holds every correction to that library's
//! behaviour. The library's timers, `Ready` cycle and forwarding are unused. The core decides when
//! things happen, and after each call collects the results with the `take_*` methods.
//!
//! | File | Holds |
//! |---|---|
//! | `mod.rs` | Term, vote and role; the log's commit and sync marks; reads; the voters |
//! | `message.rs` | The messages between peers |
//! | `progress.rs` | What a leader knows of each follower's log, and what it sends them |
//! | `storage.rs` | The [`Log`] as the library reads it |

mod message;
mod progress;
mod storage;

use bytes::Bytes;
use raft_rs::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft_rs::{CAMPAIGN_PRE_ELECTION, INVALID_ID, StateRole};
use tidewater_wire::{LogIndex, NodeId, Term};

pub use self::message::{Kind, Message, Outgoing};
pub use self::progress::Progress;
use crate::log::Log;
use crate::{Entry, HardState, Membership, Position, Ticket, proto};

/// One node's Raft state machine, with its log.
pub struct Raft(raft_rs::Raft<Log>);

/// A node's part in Raft's elections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

impl Raft {
    /// Starts as a follower that knows no members. Call [`set_members`](Self::set_members) next.
    pub fn new(id: NodeId, log: Log, state: HardState) -> Self {
        let config = raft_rs::Config {
            pre_vote: true,
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: raft_rs::NO_LIMIT,
            max_inflight_msgs: 1,
            ..raft_rs::Config::new(id.0)
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = raft_rs::Raft::new(&config, log, &logger).expect("the settings are valid");
        raft.term = state.term.0;
        raft.vote = state.vote.map_or(INVALID_ID, |id| id.0);
        raft.raft_log.committed = state.commit.0;
        Self(raft)
    }

    pub fn state(&self) -> State {
        match self.0.state {
            StateRole::Follower => State::Follower,
            StateRole::PreCandidate => State::PreCandidate,
            StateRole::Candidate => State::Candidate,
            StateRole::Leader => State::Leader,
        }
    }

    pub fn term(&self) -> Term {
        Term(self.0.term)
    }

    pub fn leader(&self) -> Option<NodeId> {
        node(self.0.leader_id)
    }

    /// Whom this node has voted for in its current term.
    pub fn vote(&self) -> Option<NodeId> {
        node(self.0.vote)
    }

    pub fn is_voter(&self) -> bool {
        self.0.promotable()
    }

    pub fn become_follower(&mut self, term: Term, leader: Option<NodeId>) {
        (self.0).become_follower(term.0, leader.map_or(INVALID_ID, |id| id.0));
    }

    /// Uses up this term's vote if it is still free. A follower's vote for itself elects nobody.
    pub fn forfeit_vote(&mut self) {
        if self.0.vote == INVALID_ID {
            self.0.vote = self.0.id;
        }
    }

    /// Asks the voters for pre-votes. The election proper follows once a majority has granted them.
    pub fn campaign(&mut self) {
        self.0.campaign(CAMPAIGN_PRE_ELECTION);
    }

    /// Tells `successor` to stand for election at once.
    pub fn send_timeout_now(&mut self, successor: NodeId) {
        self.0.send_timeout_now(successor.0);
    }

    /// Handles a peer's message. Vote requests, and replies to a leader, have methods of their own.
    pub fn step(&mut self, from: NodeId, mut message: Message) {
        // The library takes term zero to mean that the message is local.
        if message.term == Term(0) {
            return;
        }
        match message.kind {
            // It rests on what this node once acknowledged, which it may no longer hold.
            Kind::Heartbeat => message.commit = LogIndex(0),
            // The library would count a late one for another term, and stand where no majority was polled.
            Kind::PreVote if !message.reject && message.term.0 != self.0.term + 1 => return,
            _ => {}
        }
        self.step_library(message.into_library(from, NodeId(self.0.id)));
    }

    /// Handles a request for a vote or a pre-vote. A node that `has_leader` ignores the request,
    /// unless it is part of a leadership transfer.
    pub fn step_vote_request(&mut self, from: NodeId, request: Message, has_leader: bool) {
        // The library ignores requests while this count of ticks is below its timeout.
        self.0.election_elapsed = if has_leader {
            0
        } else {
            self.0.election_timeout()
        };
        self.step(from, request);
    }

    fn step_library(&mut self, message: eraftpb::Message) {
        (self.0.step(message)).expect("only proposals can fail, and none is stepped");
    }

    /// Tells the leader that this log matches its own through `index`.
    pub fn acknowledge(&mut self, leader: NodeId, index: LogIndex) {
        self.0.msgs.push(eraftpb::Message {
            msg_type: MessageType::MsgAppendResponse,
            to: leader.0,
            term: self.0.term,
            index: index.0,
            ..Default::default()
        });
    }

    pub fn has_messages(&self) -> bool {
        !self.0.msgs.is_empty()
    }

    /// What is to be sent, in order, each with its receiver.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (NodeId, Outgoing)> + use<> {
        let queued = std::mem::take(&mut self.0.msgs).into_iter();
        queued.filter_map(|message| Some((NodeId(message.to), Outgoing::from_library(message)?)))
    }

    /// The log, without the entries that [`take_new_entries`](Self::take_new_entries) has yet to return.
    pub fn log(&self) -> &Log {
        self.0.store()
    }

    pub fn last_index(&self) -> LogIndex {
        self.log().last().index
    }

    pub fn log_mut(&mut self) -> &mut Log {
        self.0.mut_store()
    }

    /// Replaces the log with an empty one, whose base a durable checkpoint includes.
    pub fn reset_log(&mut self, empty: Log) {
        let base = empty.base().index;
        *self.0.mut_store() = empty;
        self.0.raft_log.persisted = base.0;
        self.0.raft_log.unstable.offset = base.next().0;
    }

    /// The entries accepted since the last call. The caller must append them to the log at once.
    pub fn take_new_entries(&mut self) -> Vec<Entry> {
        let log = &mut self.0.raft_log;
        let entries = Vec::from_iter(log.unstable_entries().iter().map(Entry::from));
        if let Some(last) = entries.last() {
            log.stable_entries(last.index.0, last.term.0);
        }
        entries
    }

    /// Adds an entry to a leader's log.
    pub fn propose(&mut self, data: Bytes) {
        let entry = eraftpb::Entry {
            data,
            ..Default::default()
        };
        let is_accepted = self.0.append_entry(&mut [entry]);
        assert!(is_accepted, "raft-rs has no limit of its own");
    }

    /// Call once on winning an election. Fills in the leader's first entry, which the library has left
    /// empty and already queued.
    pub fn take_office(&mut self, data: &Bytes) {
        // The library fears that an inherited entry changes the members, and sends an empty append for
        // each commit until it is told that all are applied, which it never is. The core itself allows
        // one change at a time, and announces commits.
        self.0.pending_conf_index = 0;
        let term = self.0.term;
        let fill = |entries: &mut [eraftpb::Entry]| {
            let own = entries.iter_mut().filter(|entry| entry.term == term);
            own.for_each(|entry| entry.data = data.clone());
        };
        fill(&mut self.0.raft_log.unstable.entries);
        (self.0.msgs.iter_mut()).for_each(|queued| fill(&mut queued.entries));
    }

    /// Appends and commits `entries`, which follow index `after` and are committed elsewhere.
    /// `after` must not be past the commit index.
    pub fn append_committed(&mut self, after: LogIndex, entries: Vec<proto::Entry>) {
        let (index, term) = self.0.raft_log.commit_info();
        let mut entries = message::numbered(after, entries);
        entries.retain(|entry| entry.index > index);
        (self.0.raft_log).maybe_append(index, term, u64::MAX, &entries);
    }

    /// Takes `entries` from another voter's log as it would a leader's append, but acknowledges
    /// nothing. The log must hold `previous`, and `commit` is that voter's commit index.
    pub fn append_copied(
        &mut self,
        previous: Position,
        entries: Vec<proto::Entry>,
        commit: LogIndex,
    ) {
        let entries = message::numbered(previous.index, entries);
        (self.0.raft_log).maybe_append(previous.index.0, previous.term.0, commit.0, &entries);
    }

    pub fn committed(&self) -> LogIndex {
        LogIndex(self.0.raft_log.committed)
    }

    pub fn committed_position(&self) -> Position {
        let position = self.log().position(self.committed());
        position.expect("only committed entries are trimmed")
    }

    pub fn has_committed_in_term(&self) -> bool {
        self.0.commit_to_current_term()
    }

    /// Raises the commit index to `index`, which the log must reach.
    pub fn commit_to(&mut self, index: LogIndex) {
        self.0.raft_log.commit_to(index.0);
    }

    /// Raises the commit index to `position`, if the log holds that very entry.
    pub fn commit_if_held(&mut self, position: Position) {
        (self.0.raft_log).maybe_commit(position.index.0, position.term.0);
    }

    /// How far the log on disk is known to match the one in memory.
    pub fn synced(&self) -> LogIndex {
        LogIndex(self.0.raft_log.persisted)
    }

    pub fn note_synced(&mut self, through: Position) {
        self.0.on_persist_entries(through.index.0, through.term.0);
    }

    /// Starts a leader's ReadIndex round. Its heartbeats go to all followers, or to `only` these.
    pub fn read_index(&mut self, ticket: Ticket, only: Option<&[NodeId]>) {
        let context = eraftpb::Entry {
            data: ticket.0.to_be_bytes().to_vec().into(),
            ..Default::default()
        };
        self.step_library(eraftpb::Message {
            msg_type: MessageType::MsgReadIndex,
            entries: vec![context].into(),
            ..Default::default()
        });
        if let Some(only) = only {
            (self.0.msgs).retain(|heartbeat| only.contains(&NodeId(heartbeat.to)));
        }
    }

    /// The ReadIndex rounds that a majority has answered, each with the index to apply first.
    pub fn take_confirmed_reads(&mut self) -> impl Iterator<Item = (Ticket, LogIndex)> + use<> {
        let confirmed = std::mem::take(&mut self.0.read_states).into_iter();
        confirmed.map(|read| {
            let ticket = message::ticket_in(&read.request_ctx).expect("the context is a ticket");
            (ticket, LogIndex(read.index))
        })
    }

    /// Moves from the voters and learners of `old` to those of `new`.
    pub fn set_members(&mut self, old: &Membership, new: &Membership) {
        let learners = new.members.keys().filter(|id| !new.is_voter(**id));
        let gone = (old.members.keys()).filter(|id| !new.members.contains_key(id));
        // Voters come first, since the library never allows a step that leaves none.
        let steps = (new.voters().map(|id| (ConfChangeType::AddNode, id)))
            .chain(learners.map(|id| (ConfChangeType::AddLearnerNode, *id)))
            .chain(gone.map(|id| (ConfChangeType::RemoveNode, *id)));
        for (change_type, id) in steps {
            let step = ConfChangeSingle {
                change_type,
                node_id: id.0,
                ..Default::default()
            };
            let change = ConfChangeV2 {
                changes: vec![step].into(),
                ..Default::default()
            };
            (self.0.apply_conf_change(&change)).expect("a membership has a voter");
        }
    }
}

fn node(id: u64) -> Option<NodeId> {
    (id != INVALID_ID).then_some(NodeId(id))
}
