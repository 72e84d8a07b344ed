//! What a leader knows of each follower's log, and the appends and heartbeats that it sends.
//!
//! raft-rs assumes that a follower never loses an entry, and answers every heartbeat's reply with
//! an append. This file corrects both.

use raft_rs::ProgressState;
use raft_rs::eraftpb::{self, MessageType};
use tidewater_wire::{LogIndex, NodeId};

use super::{Message, Raft};

/// How far replication to one member has come.
#[derive(Clone, Copy)]
pub struct Progress<'a>(&'a raft_rs::Progress);

impl Progress<'_> {
    /// The last entry that the member has acknowledged.
    pub fn matched(self) -> LogIndex {
        LogIndex(self.0.matched)
    }

    /// The entry that the next append will follow.
    pub fn sent(self) -> LogIndex {
        LogIndex(self.0.next_idx.saturating_sub(1))
    }

    /// Whether the leader is still looking for the point at which the two logs agree.
    pub fn is_probing(self) -> bool {
        self.0.state == ProgressState::Probe
    }

    /// Whether the two logs agree, so that appends are sent without waiting for replies.
    pub fn is_replicating(self) -> bool {
        self.0.state == ProgressState::Replicate
    }

    /// Whether the next append must wait for a reply.
    pub fn is_paused(self) -> bool {
        self.0.is_paused()
    }

    pub fn appends_in_flight(self) -> usize {
        self.0.ins.count()
    }

    /// The first entry that may yet have to be sent to the member.
    pub fn needs(self) -> LogIndex {
        match self.is_replicating() {
            true => self.matched().next(),
            false => LogIndex(self.0.next_idx),
        }
    }
}

impl Raft {
    /// `None` unless `id` is a member.
    pub fn progress(&self, id: NodeId) -> Option<Progress<'_>> {
        self.0.prs().get(id.0).map(Progress)
    }

    /// The last entry that `id` has acknowledged, or zero if it is no member.
    pub fn matched(&self, id: NodeId) -> LogIndex {
        self.progress(id).map_or(LogIndex(0), Progress::matched)
    }

    fn progress_mut(&mut self, id: NodeId) -> &mut raft_rs::Progress {
        self.0.mut_prs().get_mut(id.0).expect("it is a member")
    }

    pub fn limit_appends_in_flight(&mut self, to: NodeId, count: usize) {
        self.0.adjust_max_inflight_msgs(to.0, count);
    }

    /// Heartbeats also carry the latest ReadIndex round that is still unconfirmed.
    pub fn send_heartbeats(&mut self) {
        self.0.ping();
    }

    /// Queues nothing if the entries must first be fetched from disk.
    pub fn send_append(&mut self, to: NodeId) {
        self.0.send_append(to.0);
    }

    /// Sends an append that a follower rejects if it has missed one or lost entries. It is empty,
    /// since sending unanswered entries again would swamp a link that is merely slow.
    pub fn send_empty_append(&mut self, to: NodeId) {
        let progress = self.progress_mut(to);
        let (state, after) = (progress.state, Progress(progress).sent());
        match self.log().position(after) {
            Some(after) if state != ProgressState::Snapshot => self.0.msgs.push(eraftpb::Message {
                msg_type: MessageType::MsgAppend,
                to: to.0,
                term: self.0.term,
                index: after.index.0,
                log_term: after.term.0,
                commit: self.committed().0,
                ..Default::default()
            }),
            // The library then says again that the log is trimmed, until the follower has a checkpoint.
            _ => {
                let progress = self.progress_mut(to);
                progress.snapshot_failure();
                progress.become_probe();
            }
        }
    }

    /// Whether a reply to a leader may be stepped. The library would believe one that goes beyond this
    /// log, and then name entries that do not exist.
    pub fn accepts_reply(&self, from: NodeId, reply: &Message) -> bool {
        let is_beyond_the_log =
            reply.term == self.term() && reply.log.index > self.log().last().index;
        self.progress(from).is_some() && !is_beyond_the_log
    }

    /// Handles a member's reply to an append of this term. Returns whether the member lacks an
    /// entry that it had acknowledged.
    pub fn step_append_reply(&mut self, from: NodeId, reply: Message) -> bool {
        let progress = self.progress_mut(from);
        let has_lost_entries = reply.reject && reply.log.index.0 <= progress.matched;
        if has_lost_entries {
            // The library would take this for an old message and never send the entry again.
            // Forgetting an acknowledgement is always safe.
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = reply.log.index.next().0;
        } else if !reply.reject && progress.state == ProgressState::Probe {
            // The library ignores the answer to an empty probe, which brings no progress.
            progress.resume();
        }
        self.step(from, reply);
        has_lost_entries
    }

    /// Handles a member's reply to a heartbeat of this term, and sends nothing in return.
    pub fn step_heartbeat_reply(&mut self, from: NodeId, reply: Message) {
        // The library would answer with an append and a wider window. Reads cause up to a thousand
        // heartbeats a second, so the follower is made to look paused for the step.
        let progress = self.progress_mut(from);
        let (state, paused) = (progress.state, progress.paused);
        progress.state = ProgressState::Snapshot;
        self.step(from, reply);
        let progress = self.progress_mut(from);
        (progress.state, progress.paused) = (state, paused);
    }
}
