//! The border between peers' messages and raft-rs: what is let in, and what waits for the disk.

use raft::ProgressState;
use raft::eraftpb::{self, MessageType};
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::proto::{self, Body, Mark};
use crate::{Event, Position};

/// The kinds of raft-rs message that travel between nodes.
const PEER_KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl Core {
    pub(super) fn handle_raft(&mut self, from: NodeId, message: proto::Raft) {
        let Some(kind) = PEER_KINDS
            .into_iter()
            .find(|kind| *kind as i32 == message.kind)
        else {
            return;
        };
        let has_no_teacher = !self.may_take_part() || self.leader().is_none();
        if has_no_teacher && message.members > self.members.current.version {
            // Every peer that this node knows of may have been replaced while it was away.
            self.send(from, Body::Members((&self.members.current).into()));
        }
        // raft-rs takes term zero to mean that the message is local.
        if message.term == 0 || !self.may_take_part() {
            return;
        }
        let (members, grant, is_spare) = (message.members, message.grant, message.is_spare);
        if message.is_unheard && self.leader() == Some(from) {
            self.note_unheard_by(from);
        }
        let is_excluded =
            (message.reigns).is_some_and(|reigns| self.is_excluded_by(&reigns.into()));
        let previous = Mark {
            term: message.log_term,
            index: message.index,
            nonce: message.nonce,
        };
        let is_contradicted = kind == MessageType::MsgAppend
            && message.term >= self.raft.term
            && (is_excluded || self.is_contradicted(previous, &message.entries));
        let mut message = eraftpb::Message {
            msg_type: kind,
            from: from.0,
            to: self.config.id.0,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            entries: numbered(message.index, message.entries).into(),
            commit: message.commit,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            ..Default::default()
        };
        match kind {
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                if self.ignores_leader_of(Term(message.term)) {
                    return;
                }
                if kind == MessageType::MsgHeartbeat {
                    // It rests on what this node once acknowledged, which it may no longer hold.
                    message.commit = 0;
                } else if !message.entries.is_empty() && self.disk_is_backed_up() {
                    return self.count(Event::AppendDropped);
                }
                if message.term >= self.raft.term {
                    self.hear_leader();
                    self.grants.latest = grant;
                    self.durability.is_awaited |= kind == MessageType::MsgAppend && !is_spare;
                }
                if is_contradicted {
                    self.raft.become_follower(message.term, from.0);
                    self.follow_role();
                    return self.dispute();
                }
                let last = message
                    .entries
                    .last()
                    .map_or(previous.position(), |last| Position {
                        term: Term(last.term),
                        index: LogIndex(last.index),
                    });
                let covers_committed = kind == MessageType::MsgAppend
                    && message.term >= self.raft.term
                    && last.index >= self.committed();
                self.step(message);
                if covers_committed && self.raft.store().holds(last) {
                    self.agree();
                }
            }
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                self.handle_response(message);
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                // An abandoned history may end in a later term than the one that was kept.
                let is_rival =
                    is_excluded || self.reigns.has_rival(Term(previous.term), previous.nonce);
                if !self.teach_members(from, members) && !is_rival {
                    self.handle_vote_request(message);
                }
            }
            MessageType::MsgTimeoutNow => {
                self.take_over(Term(message.term), LogIndex(message.index));
            }
            _ => self.handle_vote(message),
        }
    }

    pub(super) fn handle_commit(&mut self, from: NodeId, position: Position) {
        // Without a leader it comes from a node that needs this one to apply as far.
        if self.upstream_peer().is_none_or(|upstream| upstream == from)
            && self.leading.is_none()
            && !self.vetting.is_disputed()
        {
            self.raft
                .raft_log
                .maybe_commit(position.index.0, position.term.0);
            self.settle();
        }
    }

    pub(super) fn step(&mut self, message: eraftpb::Message) {
        self.raft
            .step(message)
            .expect("only proposals can fail, and none is stepped");
        self.settle();
    }

    pub(super) fn send_raft_messages(&mut self) {
        for mut message in std::mem::take(&mut self.raft.msgs) {
            let (to, kind) = (NodeId(message.to), message.msg_type);
            match kind {
                MessageType::MsgSnapshot => {
                    self.send(to, self.trimmed());
                    continue;
                }
                MessageType::MsgAppend => self.note_append_sent(&message),
                MessageType::MsgTimeoutNow => message.index = self.raft.raft_log.last_index(),
                MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                    self.mark_if_taking_over(&mut message);
                }
                MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                    self.note_vote_cast(&message);
                }
                _ => {}
            }
            let promises_nothing = match kind {
                // A lone voter leads before its term is synced, and could lead it again after a crash.
                MessageType::MsgAppend => self.durability.has_synced_term(Term(message.term)),
                MessageType::MsgHeartbeat
                | MessageType::MsgHeartbeatResponse
                | MessageType::MsgRequestPreVote
                | MessageType::MsgTimeoutNow => true,
                _ => false,
            };
            // A probe may name only entries that the follower has trimmed, and so cannot compare.
            let progress = self.raft.prs().get(message.to);
            let shows_reigns = kind == MessageType::MsgRequestPreVote
                || (kind == MessageType::MsgAppend
                    && progress.is_some_and(|progress| progress.state == ProgressState::Probe));
            let entries = message.entries.into_iter();
            let body = Body::Raft(proto::Raft {
                kind: kind as i32,
                term: message.term,
                log_term: message.log_term,
                index: message.index,
                entries: entries
                    .map(|entry| proto::Entry {
                        term: entry.term,
                        data: entry.data,
                    })
                    .collect(),
                commit: message.commit,
                reject: message.reject,
                reject_hint: message.reject_hint,
                context: message.context,
                members: self.members.current.version,
                nonce: self.reigns.nonce(Term(message.log_term)),
                reigns: shows_reigns.then(|| (&self.reigns).into()),
                grant: self.grants.latest.filter(|_| self.leading.is_some()),
                is_unheard: kind == MessageType::MsgHeartbeat && self.is_unheard(to),
                is_spare: kind == MessageType::MsgAppend && self.lets_rest(to),
            });
            if promises_nothing {
                self.send(to, body);
            } else {
                self.durability.send_once_synced(to, body);
            }
        }
    }
}

/// Gives the entries of a message the indexes that follow `after`.
pub(super) fn numbered(after: u64, entries: Vec<proto::Entry>) -> Vec<eraftpb::Entry> {
    let entries = entries
        .into_iter()
        .zip(after + 1..)
        .map(|(entry, index)| crate::Entry {
            index: LogIndex(index),
            term: Term(entry.term),
            data: entry.data,
        });
    entries.map(Into::into).collect()
}
