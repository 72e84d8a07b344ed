//! The border between peers' messages and Raft: what is let in, and what waits for the disk.

use tidewater_wire::NodeId;

use super::Core;
use crate::proto::{self, Body, Mark};
use crate::raft::{Kind, Message, Outgoing, Progress};
use crate::{Event, Position, RunId};

impl Core {
    pub(super) fn handle_raft(&mut self, from: NodeId, mut wire: proto::Raft) {
        let Some(message) = Message::take_from(&mut wire) else {
            return;
        };
        let has_no_teacher = !self.may_take_part() || self.leader().is_none();
        if has_no_teacher && wire.members > self.members.current.version {
            // Every peer that this node knows of may have been replaced while it was away.
            self.cx
                .send(from, Body::Members((&self.members.current).into()));
        }
        if let Some(runs) = &wire.runs {
            self.handle_runs(runs);
        }
        if !self.accept_run(from, RunId(wire.run)) {
            return;
        }
        self.note_settled(wire.settled_version);
        if !self.may_take_part() {
            return;
        }
        if wire.is_unheard && self.leader() == Some(from) {
            self.note_writes_missed_by(from);
        }
        let is_excluded =
            (wire.term_nonces).is_some_and(|term_nonces| self.is_excluded_by(&term_nonces.into()));
        let (kind, previous) = (message.kind, Mark::new(message.log, wire.nonce));
        let is_contradicted = kind == Kind::Append
            && message.term >= self.term()
            && (is_excluded || self.is_contradicted(previous, &message.entries));
        match kind {
            Kind::Append | Kind::Heartbeat => {
                if self.ignores_leader_of(message.term) {
                    return;
                }
                if !message.entries.is_empty() && self.disk_is_backed_up() {
                    return self.cx.count(Event::AppendDropped);
                }
                if message.term >= self.term() {
                    self.election.hear_leader(&self.cx);
                    let timing = &self.cx.timing.election;
                    (self.monitors.leader).note_heard(self.cx.now, from, message.term, timing);
                    self.grants.latest = wire.grant;
                    if !message.entries.is_empty() {
                        let bytes = message.entries.iter().map(|it| it.data.len()).sum();
                        self.monitors.inflow.note_entries(self.cx.now, bytes);
                    }
                    self.durability.is_awaited |= kind == Kind::Append && !wire.is_spare;
                }
                if is_contradicted {
                    self.raft.become_follower(message.term, Some(from));
                    self.follow_role();
                    return self.dispute();
                }
                let (last, term) = (message.last(), message.term);
                let covers_committed = kind == Kind::Append
                    && message.term >= self.term()
                    && last.index >= self.committed();
                self.step(from, message);
                if covers_committed && self.raft.log().holds(last) {
                    self.agree();
                    if last.term == term {
                        self.members.note_append(last, wire.members);
                    }
                }
            }
            Kind::AppendReply | Kind::HeartbeatReply => {
                self.handle_response(from, message);
            }
            Kind::PreVoteRequest | Kind::VoteRequest => {
                // An abandoned history may end in a later term than the one that was kept.
                let is_rival =
                    is_excluded || self.term_nonces.has_rival(message.log.term, wire.nonce);
                if !self.teach_members(from, wire.members) && !is_rival {
                    self.handle_vote_request(from, message);
                }
            }
            Kind::TimeoutNow => {
                self.take_over(message.term, message.log.index);
            }
            _ => self.handle_vote(from, message),
        }
    }

    pub(super) fn handle_commit(&mut self, from: NodeId, position: Position) {
        // Without a leader it comes from a node that needs this one to apply as far.
        if self.upstream_peer().is_none_or(|upstream| upstream == from)
            && !self.role.is_leader()
            && !self.divergence.is_disputed()
        {
            self.raft.commit_if_held(position);
            self.settle();
        }
    }

    pub(super) fn step(&mut self, from: NodeId, message: Message) {
        self.raft.step(from, message);
        self.settle();
    }

    pub(super) fn send_raft_messages(&mut self) {
        for (to, outgoing) in self.raft.take_messages() {
            let Outgoing::Message(mut message) = outgoing else {
                self.cx.send(to, self.term_nonces.trimmed(self.raft.log()));
                continue;
            };
            let kind = message.kind;
            match kind {
                Kind::Append => self.note_append_sent(to, &message),
                Kind::TimeoutNow => message.log.index = self.last_index(),
                Kind::PreVoteRequest | Kind::VoteRequest => {
                    self.mark_if_taking_over(&mut message);
                }
                Kind::PreVote | Kind::Vote => {
                    self.note_vote_cast(to, &message);
                }
                _ => {}
            }
            let promises_nothing = match kind {
                Kind::Append if self.members.is_promoting_third_voter() => {
                    // The other voter may act on these entries though this one never commits them.
                    if let Some((_, reached)) = &mut self.last_led {
                        *reached = message.last().max(*reached);
                    }
                    false
                }
                // A lone voter leads before its term is synced, and could lead it again after a crash.
                Kind::Append => self.durability.has_synced_term(message.term),
                Kind::Heartbeat
                | Kind::HeartbeatReply
                | Kind::PreVoteRequest
                | Kind::TimeoutNow => true,
                _ => false,
            };
            // A probe may name only entries that the follower has trimmed, and so cannot compare.
            let shows_term_nonces = kind == Kind::PreVoteRequest
                || (kind == Kind::Append
                    && self.raft.progress(to).is_some_and(Progress::is_probing));
            let body = Body::Raft(proto::Raft {
                members: self.members.current.version,
                nonce: self.term_nonces.nonce(message.log.term),
                term_nonces: shows_term_nonces.then(|| (&self.term_nonces).into()),
                grant: self.grants.latest.filter(|_| self.role.is_leader()),
                is_unheard: kind == Kind::Heartbeat && self.misses_writes_of(to),
                is_spare: kind == Kind::Append && self.lets_rest(to),
                run: self.survey_state.own_run.0,
                runs: matches!(kind, Kind::PreVote | Kind::Vote).then(|| self.known_runs()),
                settled_version: match kind {
                    Kind::Heartbeat => self.survey_state.settled_version,
                    _ => 0,
                },
                ..message.into()
            });
            if promises_nothing {
                self.cx.send(to, body);
            } else {
                self.durability.send_once_synced(to, body);
            }
        }
    }
}
