//! The messages that test links: probes between voters, and padding on a bulk lane that seems blocked.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use super::Core;
use crate::RunId;
use crate::health::{ENTRIES_LATE_AFTER, Findings, ReachMonitor, Report};
use crate::proto::{Body, PADDING_BYTES, Probe};
use crate::timing::LINK_BLOCKED_AFTER;

impl Core {
    /// Takes the bytes that this node has written to all its sockets since it started.
    pub fn report_sent(&mut self, bytes: u64) {
        self.monitors.links.note_sent(bytes);
    }

    /// Another piece has come of a message on the bulk lane that is taking long.
    pub fn handle_trickle(&mut self, from: NodeId) {
        if self.upstream_peer() == Some(from) {
            self.monitors.bulk_lane.fed_at = self.cx.now;
        }
        if let Some(source) = self.role.source_mut() {
            source.note_trickle(from, self.cx.now);
        }
        self.monitors.bulk_lane.note_forwarded(self.cx.now, from);
        self.note_trickle_of_log(from);
    }

    pub(super) fn handle_probe(&mut self, from: NodeId, mut probe: Probe) {
        // Followers send each other nothing else. A run that only this node knows to be displaced would
        // otherwise find out at the next election, when there may be too few voters for its survey.
        self.accept_run(from, RunId(probe.run));
        self.note_unheard(from, &probe.unheard);
        self.election
            .note_voter_is_up(&self.cx, &self.members.current, from);
        (self.monitors.inflow).note_probe(self.cx.now, from, LogIndex(probe.last_index));
        (self.monitors.leader).note_alive(self.cx.now, from, &self.cx.timing.election);
        if self.leader() == Some(from) {
            self.monitors.leader.leader_lateness = Duration::from_millis(probe.lateness_ms.into());
            self.monitors.leader.overdue_limit = Some(probe.overdue_limit);
        }
        let links = &mut self.monitors.links;
        links.note_claim(
            from,
            probe.is_well_linked,
            self.cx.now,
            self.cx.config.heartbeat,
        );
        if probe.has_given_way && links.is_probing(from) {
            self.cooldowns
                .note_peer_stepped_down(self.cx.now, &self.cx.timing.give_way);
        }
        if probe.still_pauses_in == self.raft.term().0 && links.is_probing(from) {
            self.cooldowns.waived_in = Some(self.raft.term());
        }
        if probe.is_served {
            self.monitors.reach.note_served_peer(from);
        }
        let placement = probe.placement.take().map(|it| *it).unwrap_or_default();
        if self.members.current.is_voter(from) {
            self.sites.voters.note(from, placement);
        }
        if let Some(follower) = self.follower_if_leading(from) {
            follower.readiness.volunteers = probe.volunteers;
            follower.has_given_way = probe.has_given_way;
        }
        self.cx.send(from, Body::Echo(probe));
    }

    pub(super) fn handle_echo(&mut self, from: NodeId, echo: &Probe) {
        self.monitors.links.note_echo(from, echo.number);
        self.monitors.reach.note_echo(from, echo.number);
    }

    /// Once a heartbeat, a voter probes the others and judges its links.
    pub(super) fn poll_probes(&mut self) {
        let is_probing = self.members.current.is_voter(self.cx.config.id);
        self.monitors.links.are_late &= is_probing;
        if !is_probing {
            self.monitors.reach = ReachMonitor::default();
        }
        if !(is_probing && self.may_take_part() && self.cx.is_due(self.next_probe)) {
            return;
        }
        let (voters, heartbeat) = (self.other_voters(), self.cx.config.heartbeat);
        self.next_probe = self.cx.now + heartbeat;
        let office = self.leader().map(|_| self.term());
        let lateness = self.monitors.leader.own_lateness();
        let last_index = self.last_index().0 * u64::from(self.role.is_leader());
        let links = &mut self.monitors.links;
        let number = links.beat(self.cx.callers_now, heartbeat, &voters, office);
        links.compare_with_peers(self.cx.now);
        let is_served = self.reads.current_at.is_some()
            && self.cx.now < self.reads.confirmed_at + self.cx.timing.health.silent_after;
        let findings = Findings {
            is_served,
            are_links_late: links.are_late,
            are_others_well_linked: links.are_others_well_linked(self.cx.now),
        };
        self.monitors.reach.beat(number, &voters, findings);
        let still_pauses = self
            .last_led
            .is_some_and(|(led, _)| led.0 + 1 == self.raft.term().0)
            && links.remembers_only_this_office(heartbeat)
            && links.missed_beats() >= self.cx.timing.election.late_beats;
        let probe = Probe {
            still_pauses_in: self.raft.term().0 * u64::from(still_pauses),
            number,
            last_index,
            is_served,
            lateness_ms: lateness.as_millis().try_into().unwrap_or(u32::MAX),
            overdue_limit: links.overdue_limit(),
            run: self.survey_state.own_run.0,
            unheard: links.take_unheard().map(|id| id.0).collect(),
            is_well_linked: !self.role.is_recovering() && links.are_prompt(),
            has_given_way: self.cooldowns.has_lately_stepped_down(self.cx.now),
            placement: Some(Box::new(self.sites.own.clone())),
            volunteers: self.volunteers_to_lead(),
        };
        for voter in voters {
            self.cx.send(voter, Body::Probe(probe.clone()));
        }
        self.time_own_link();
        self.sites
            .review(&self.cx, &self.raft, &self.members.current);
        if self.role.is_leader() {
            self.review_readiness();
            self.give_way_if_unfit(self.checkup().leader_link_health());
        }
    }

    /// Whether this voter would take the job from a leader that works.
    fn volunteers_to_lead(&self) -> bool {
        self.cx.now >= self.sites.declines_until && self.checkup().own_health() == Report::default()
    }

    /// Sends padding to the other followers, if the leader's entries come late and slowly.
    fn time_own_link(&mut self) {
        let is_disk_prompt = self.durability.stall(self.cx.now) < ENTRIES_LATE_AFTER;
        let leader = self.leader().filter(|_| is_disk_prompt);
        (self.monitors.inflow).review(self.cx.now, leader, self.last_index());
        if let Some(bytes) = self.monitors.inflow.begin_trial(self.cx.now) {
            for voter in self.other_voters() {
                if Some(voter) != leader {
                    self.cx.send(voter, Body::padding(bytes));
                }
            }
        }
    }

    /// Whether a node that reports here waits for batches of which no byte arrives.
    pub(super) fn misses_writes_of(&self, id: NodeId) -> bool {
        self.monitors.bulk_lane.hears_only_reports_from(id)
            && self.loads.awaits_commit(self.cx.now, id)
    }

    /// The upstream says that this node's batches do not arrive.
    pub(super) fn note_writes_missed_by(&mut self, upstream: NodeId) {
        // The news may have crossed the commit.
        if self.has_stalled_batches() && !self.monitors.bulk_lane.are_own_writes_blocked() {
            let (pending, lane) = (&self.upstream.pending, &mut self.monitors.bulk_lane);
            let lost =
                (pending.oldest()).filter(|_| pending.stall(self.cx.now) >= LINK_BLOCKED_AFTER);
            tracing::warn!(peer = %upstream, "this node's writes do not get through: is its link dropping large packets?");
            lane.note_own_writes_blocked(self.cx.now, lost);
        }
    }

    pub(super) fn try_blocked_link(&mut self, upstream: NodeId) {
        let oldest = self.upstream.pending.oldest();
        if self
            .monitors
            .bulk_lane
            .take_padding_turn(self.cx.now, oldest)
        {
            self.cx.send(upstream, Body::padding(PADDING_BYTES));
        }
    }

    pub(super) fn handle_passed(&mut self, from: NodeId) {
        (self.monitors.inflow).note_passed(self.cx.now, from, self.members.current.majority());
        if let Some(source) = self.role.source_mut() {
            source.note_padding_passed(from);
        }
        if self.upstream_peer() == Some(from) {
            self.monitors.bulk_lane.note_own_writes_pass();
        }
    }
}
