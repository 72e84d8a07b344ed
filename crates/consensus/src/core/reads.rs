//! Who is asked to confirm [reads](crate::voter::reads), and whose answers count.

use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId};

use super::Core;
use crate::proto::{Body, Read, TermCheck, TermReply};
use crate::voter::reads::Witnessing;
use crate::{Event, RunId, Ticket};

impl Core {
    /// Retried until confirmed, so the caller keeps its own time limit.
    pub fn read(&mut self) -> Ticket {
        self.read_for(1)
    }

    /// One [`read`](Self::read) that stands for several clients'.
    pub fn read_for(&mut self, reads: usize) -> Ticket {
        self.reads.issue_for_clients(reads)
    }

    /// Everything that was committed before this time, by the caller's clock, has been applied here.
    pub fn complete_at(&self) -> Duration {
        self.reads.complete_at()
    }

    /// How long it now takes to hear from a majority. One late answer, as in an election, does not count.
    pub fn round_trip(&self) -> Duration {
        self.reads.round_trip()
    }

    pub(super) fn handle_read_reply(&mut self, reply: Read) {
        if reply.boot == self.cx.config.boot && self.accepts_confirmation(Ticket(reply.through)) {
            self.reads
                .confirm(&mut self.cx, Ticket(reply.through), LogIndex(reply.index));
        }
    }

    pub(super) fn handle_read(&mut self, from: NodeId, request: Read) {
        self.reads.relay(from, request);
        if let Some(leading) = self.role.leading_mut() {
            leading.audience.note_reader(from, self.raft.last_index());
        }
    }

    pub(super) fn collect_confirmed_reads(&mut self) {
        while let Some(leading) = self.role.leading_mut()
            && let Some((through, index)) = leading.riders.pop_confirmed(self.raft.committed())
        {
            self.reads.confirm(&mut self.cx, through, index);
        }
        for (through, index) in self.raft.take_confirmed_reads() {
            self.reads.confirm(&mut self.cx, through, index);
        }
    }

    pub(super) fn poll_reads(&mut self) {
        self.reads.start_probe_if_due(&self.cx);
        self.witnessing().poll();
        self.start_read_round();
        if self.reads.must_ask_the_rest(&mut self.cx) {
            self.raft.send_heartbeats();
            self.settle();
        }
        self.reads.note_applied(&self.cx, self.delivery.applied());
    }

    fn start_read_round(&mut self) {
        let (upstream, term) = (self.upstream_peer(), self.term());
        // A new leader does not know the commit index until an entry of its own has committed.
        let confirms_here = self.role.is_leader() && self.raft.has_committed_in_term();
        if !confirms_here && (upstream.is_none() || !self.has_verdict()) {
            return;
        }
        let cue = self.cue();
        let Some(round) = self.reads.start_round(&mut self.cx, (upstream, term), cue) else {
            return;
        };
        if let Some(peer) = upstream {
            if self.may_confirm_as_follower()
                && self.witnessing().ask(peer, round.through, round.has_probe)
            {
                return;
            }
            let request = Read {
                boot: self.cx.config.boot,
                through: round.through.0,
                index: 0,
                full: round.is_full,
            };
            self.cx.send(peer, Body::Read(request));
        } else if Bug::UnconfirmedRead.is_planted() {
            self.reads
                .confirm(&mut self.cx, round.through, self.raft.committed());
        } else if let Some(leading) = self.role.leading_mut()
            && let Some(entry) = leading.fresh_entry.filter(|_| cue.is_on())
            // A node's own read times the network, and must not depend on disks.
            && !(round.has_probe || round.has_relayed)
            && leading.trips.usual() <= 2 * self.reads.round_trip()
        {
            (leading.riders).board(entry, round.through, self.raft.committed());
            self.cx.count(Event::ReadRode);
        } else {
            let needed = self.members.current.majority() - 1;
            let quickest = self.reads.take_quickest(needed, self.cx.now);
            self.raft.read_index(round.through, quickest.as_deref());
            self.settle();
        }
    }

    pub(super) fn handle_term_check(&mut self, from: NodeId, check: TermCheck) {
        let leads = self.role.is_leader();
        // A new leader does not know the commit index until an entry of its own has committed.
        if self.may_take_part()
            && self.accept_run(from, RunId(check.run))
            && self.agrees_with(&check)
            && (!leads || self.raft.has_committed_in_term())
        {
            let reply = TermReply {
                check,
                run: self.survey_state.own_run.0,
                commit: leads.then(|| self.committed().0),
                runs: leads.then(|| self.known_runs()),
            };
            self.cx.send(from, Body::TermReply(reply));
            if let Some(leading) = self.role.leading_mut() {
                leading.audience.note_reader(from, self.raft.committed());
            }
        }
    }

    pub(super) fn handle_term_reply(&mut self, from: NodeId, reply: TermReply) {
        let (check, run) = (reply.check, RunId(reply.run));
        let is_valid = (check.boot, check.run)
            == (self.cx.config.boot, self.survey_state.own_run.0)
            && self.agrees_with(&check)
            && self.may_confirm_as_follower()
            && self.members.current.is_voter(from)
            && self.accept_run(from, run);
        if !is_valid {
            return;
        }
        self.witnessing().take_reply(from, reply);
    }

    fn may_confirm_as_follower(&self) -> bool {
        let members = &self.members.current;
        members.is_voter(self.cx.config.id)
            && self.may_take_part()
            && !self.divergence.is_disputed()
            && self.upstream_peer().is_some_and(|id| members.is_voter(id))
    }

    fn agrees_with(&self, check: &TermCheck) -> bool {
        (check.term, check.members) == (self.term().0, self.members.current.version)
    }

    fn witnessing(&mut self) -> Witnessing<'_> {
        Witnessing {
            reads: &mut self.reads,
            cx: &mut self.cx,
            raft: &self.raft,
            members: &self.members.current,
            run: self.survey_state.own_run,
        }
    }
}
