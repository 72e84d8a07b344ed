//! Sending each follower its entries as fast as its window allows, and handling its replies.
//!
//! raft-rs tracks each follower's progress. This file corrects it where it assumes that a follower
//! never loses an entry, and where it would send too much.

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use tidewater_wire::{LogIndex, NodeId};

use crate::Core;
use crate::Event;
use crate::log::weight;
use crate::proto::Body;

/// Appends to one follower that are not yet acknowledged, however small.
const MAX_APPENDS_IN_FLIGHT: usize = 256;

impl Core {
    /// Sends each follower the entries that it lacks.
    pub(super) fn replicate(&mut self) {
        let mut members = self.other_members();
        // Messages leave in this order, and each takes a system call.
        members.sort_by_key(|id| self.lead().spares.includes(*id));
        for id in members {
            self.fit_window(id);
            while let Some(progress) = self.raft.prs().get(id.0)
                && !progress.is_paused()
                && progress.next_idx <= self.last_index().0
            {
                self.raft.send_append(id.0);
                // Its entries are being fetched from disk.
                if self.raft.msgs.is_empty() {
                    break;
                }
                self.send_raft_messages();
                self.fit_window(id);
            }
        }
        self.send_raft_messages();
    }

    /// raft-rs limits appends in flight by number. This sets the number that the bytes allow.
    fn fit_window(&mut self, id: NodeId) {
        let limits = self.config.limits;
        let count = self
            .raft
            .prs()
            .get(id.0)
            .map_or(0, |progress| progress.ins.count());
        let in_flight = &mut self.follower(id).in_flight;
        in_flight.keep_newest(count);
        let room = limits
            .window
            .saturating_sub(in_flight.bytes())
            .div_ceil(limits.message);
        self.raft
            .adjust_max_inflight_msgs(id.0, (count + room).min(MAX_APPENDS_IN_FLIGHT));
    }

    /// Unlike an empty append, this needs no reply.
    pub(in crate::core) fn announce_commit(&mut self) {
        for id in self.other_members() {
            if let Some(progress) = self.raft.prs().get(id.0)
                && progress.state == ProgressState::Replicate
                && let index = self.committed().min(LogIndex(progress.next_idx - 1))
                && index > self.follower(id).told_commit
                && let Some(position) = self.raft.store().position(index)
            {
                self.follower(id).told_commit = index;
                self.send(id, Body::Commit(position.into()));
            }
        }
    }

    pub(in crate::core) fn note_append_sent(&mut self, append: &Message) {
        let Some(leading) = &mut self.leading else {
            return;
        };
        let follower = leading.followers.entry(NodeId(append.to)).or_default();
        let last = LogIndex(append.index + append.entries.len() as u64);
        follower.told_commit = last.min(LogIndex(append.commit));
        if !append.entries.is_empty() {
            follower.in_flight.push(
                last,
                append.entries.iter().map(|entry| weight(&entry.data)).sum(),
            );
        }
    }

    pub(in crate::core) fn handle_response(&mut self, response: Message) {
        let from = NodeId(response.from);
        // raft-rs would believe it, and then name entries that do not exist.
        let beyond_the_log =
            response.term == self.raft.term && response.index > self.last_index().0;
        if self.raft.prs().get(from.0).is_none() || beyond_the_log {
            return;
        }
        if self.leading.is_none() || response.term != self.raft.term {
            return self.step(response);
        }
        self.follower(from).heard_at = Some(self.now);
        if response.msg_type == MessageType::MsgHeartbeatResponse {
            return self.handle_heartbeat_response(from, response);
        }
        let progress = self.raft.mut_prs().get_mut(from.0).expect("it is a member");
        if response.reject && response.index <= progress.matched {
            // It lacks an entry that it once acknowledged. raft-rs would take this for an old
            // message and never send the entry again. Forgetting is always safe.
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = response.index + 1;
            self.count(Event::FollowerWentBackwards);
        } else if !response.reject && progress.state == ProgressState::Probe {
            // raft-rs ignores the answer to an empty probe, which brings no progress.
            progress.resume();
        }
        self.step(response);
    }

    /// raft-rs answers each of these with an append and a wider window. Reads cause up to a
    /// thousand heartbeats a second, so the follower is made to look paused for the step.
    fn handle_heartbeat_response(&mut self, from: NodeId, response: Message) {
        self.note_read_answer(from, &response.context);
        let check_due = std::mem::take(&mut self.follower(from).check_due);
        let progress = self.raft.mut_prs().get_mut(from.0).expect("it is a member");
        let (state, paused) = (progress.state, progress.paused);
        progress.state = ProgressState::Snapshot;
        self.raft.step(response).expect("only proposals can fail");
        let progress = self.raft.mut_prs().get_mut(from.0).expect("it is a member");
        (progress.state, progress.paused) = (state, paused);
        if check_due {
            self.check_follower(from);
        }
        self.settle();
    }

    /// Sends an append that a follower rejects if it has missed one or lost entries. It is empty
    /// while others are unanswered: sending those again would swamp a link that is merely slow.
    pub(super) fn check_follower(&mut self, id: NodeId) {
        let progress = self.raft.mut_prs().get_mut(id.0).expect("it is a member");
        let (state, after) = (progress.state, LogIndex(progress.next_idx - 1));
        match self.raft.store().position(after) {
            Some(after) if state != ProgressState::Snapshot => self.raft.msgs.push(Message {
                msg_type: MessageType::MsgAppend,
                to: id.0,
                term: self.raft.term,
                index: after.index.0,
                log_term: after.term.0,
                commit: self.committed().0,
                ..Message::default()
            }),
            // Makes raft-rs say again that the log is trimmed, until the follower has a checkpoint.
            _ => {
                let progress = self.raft.mut_prs().get_mut(id.0).expect("it is a member");
                progress.snapshot_failure();
                progress.become_probe();
            }
        }
    }
}
