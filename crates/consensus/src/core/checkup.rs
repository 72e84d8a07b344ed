//! Turns signals into [`Report`]s: each line here detects one [`Symptom`], and decides nothing.
//!
//! A node examines itself whenever it needs to. A follower also examines its leader. A leader examines
//! its followers, from their load reports and from what it sees of them itself.

use std::time::Duration;

use tidewater_wire::NodeId;

use super::Core;
use super::leader::{Cooldowns, Leading};
use crate::context::Context;
use crate::feed::source::Source;
use crate::health::{Monitors, Report, Symptom, WAIT_UNIT};
use crate::proto::{Headway, Load};
use crate::raft::Raft;
use crate::voter::delivery::Delivery;
use crate::voter::durability::Durability;
use crate::voter::election::Election;
use crate::voter::grants::Grants;
use crate::voter::members::Members;
use crate::voter::reads::Reads;
use crate::voter::sites::Sites;

/// A member this many entries behind the commit index is still current.
const CAUGHT_UP_ENTRIES: u64 = 1000;

/// What is observed for a report. It can change nothing.
pub struct Checkup<'a> {
    pub cx: &'a Context,
    pub raft: &'a Raft,
    pub members: &'a Members,
    pub monitors: &'a Monitors,
    pub durability: &'a Durability,
    pub delivery: &'a Delivery,
    pub reads: &'a Reads,
    pub election: &'a Election,
    pub sites: &'a Sites,
    pub cooldowns: &'a Cooldowns,
    pub grants: &'a Grants,
    pub leading: Option<&'a Leading>,
    pub source: Option<&'a Source>,
    pub upstream: Option<NodeId>,
    pub is_recovering: bool,
    pub is_disputed: bool,
}

impl Core {
    #[inline]
    pub(super) fn checkup(&self) -> Checkup<'_> {
        Checkup {
            cx: &self.cx,
            raft: &self.raft,
            members: &self.members,
            monitors: &self.monitors,
            durability: &self.durability,
            delivery: &self.delivery,
            reads: &self.reads,
            election: &self.election,
            sites: &self.sites,
            cooldowns: &self.cooldowns,
            grants: &self.grants,
            leading: self.role.leading(),
            source: self.role.source(),
            upstream: self.upstream_peer(),
            is_recovering: self.role.is_recovering(),
            is_disputed: self.divergence.is_disputed(),
        }
    }

    /// Brings the monitors up to date at the start of a poll.
    pub(super) fn poll_monitors(&mut self) {
        let (now, committed) = (self.cx.now, self.committed());
        let expects_entries = self.upstream_peer().is_some() && self.durability.is_idle();
        let (apply, lane) = (&mut self.monitors.apply, &mut self.monitors.bulk_lane);
        apply.observe(now, self.delivery.applied(), committed);
        apply.remember_waits(now, self.grants.sealing.wait(), &self.cx.timing.health);
        lane.forget_old(now);
        if self.role.is_leader() {
            lane.note_own_writes_pass();
        }
        if !expects_entries {
            lane.fed_at = now;
        }
    }

    /// Measures the lags, once this poll has delivered its entries.
    pub(super) fn measure_lag(&mut self) {
        let (now, read_lag, is_current) = (
            self.cx.now,
            self.reads.lag(&self.cx),
            self.reads.is_current(&self.cx),
        );
        // A renewal is acknowledged only once it is applied, and many clients send no other before.
        // But the slack allows for the sync under way and its own, however slow the disks are.
        let queued = (self.upstream.pending.lag(now)).saturating_sub(self.grants.usual_sync() * 2);
        self.monitors.lag.apply = self.apply_lag();
        self.monitors.lag.link = self.round_trip().max(read_lag);
        let (lag, timing) = (&mut self.monitors.lag, &self.cx.timing.health);
        lag.note_renewal_delay(now, queued.max(read_lag), timing);
        lag.observe(now, is_current, timing);
        self.loads.observe(now, lag, is_current);
    }

    /// This node's load report, which carries its health to its upstream.
    pub(super) fn own_load(&mut self) -> Load {
        let (now, health, monitors) = (self.cx.now, self.checkup().own_health(), &self.monitors);
        let (inflow, outflow) = monitors.inflow.rates(self.leader()).unwrap_or_default();
        let headway = Headway {
            inflow: inflow as u64,
            outflow: outflow as u64,
            is_stuck: health.has(Symptom::ApplyStuck),
            longest_wait: monitors
                .apply
                .longest_recent_wait()
                .div_duration_f64(WAIT_UNIT) as u32,
            gets_nothing: now
                >= monitors.bulk_lane.fed_at + self.cx.timing.health.entries_blocked_after,
            awaits_commit: health.has(Symptom::WritesBlocked) || self.has_stalled_batches(),
        };
        Load {
            recovering: health.has(Symptom::Recovering),
            not_serving: health.has(Symptom::NotCurrent),
            sealing_rate: self.grants.sealing.asked_rate(),
            headway: Some(headway),
            writers: self.writers(),
            ..self.loads.sum(now, health)
        }
    }
}

impl Load {
    /// The symptoms that the sender has found in itself.
    pub(super) fn symptoms(&self) -> Report {
        Report::default()
            .with(Symptom::Recovering, self.recovering)
            .with(Symptom::NotCurrent, self.not_serving)
            .with(
                Symptom::ApplyStuck,
                self.headway.is_some_and(|headway| headway.is_stuck),
            )
    }
}

impl Checkup<'_> {
    /// What any node finds in itself.
    pub(super) fn own_health(&self) -> Report {
        let (now, monitors, timing) = (self.cx.now, &self.monitors, &self.cx.timing.health);
        let is_entitled = !self.lacks_vote()
            && !self.members.removed
            && !self.is_disputed
            && self.members.current.least_voters == 0;
        let stall = self.durability.stall(now).max(self.commit_stall());
        (monitors.lag.symptoms(now))
            .with(Symptom::NotEntitled, !is_entitled)
            .with(Symptom::Recovering, self.is_recovering)
            .with(Symptom::NotCurrent, !self.reads.is_current(self.cx))
            .with(
                Symptom::ApplyStuck,
                monitors.apply.stall(now) >= timing.apply_stuck_after,
            )
            .with(Symptom::LongStall, stall >= timing.stall_reported_after)
            .with(Symptom::LinksLate, monitors.links.are_late)
            .with(
                Symptom::OutOfReach,
                monitors.reach.is_out_of_reach() || self.has_lost_its_sources(),
            )
            .with(Symptom::Outdone, monitors.reach.is_outdone())
            .with(Symptom::Bypassed, monitors.reach.is_bypassed())
            .with(
                Symptom::WritesBlocked,
                monitors.bulk_lane.are_own_writes_blocked(),
            )
            .with(
                Symptom::Stuttering,
                monitors.links.missed_beats() >= self.cx.timing.election.late_beats
                    && monitors.links.well_linked_peers(now).next().is_some(),
            )
    }

    /// A member must not answer before it has its vote on disk. Whoever saw it answer might take the
    /// next member away, and the majority with it.
    pub(super) fn lacks_vote(&self) -> bool {
        let seat = self.members.current.members.get(&self.cx.config.id);
        !self.cx.config.replica
            && (seat.is_none_or(|seat| seat.awaits_vote) || !self.members.has_saved_vote())
    }

    /// What a leader finds in itself in each poll.
    pub(super) fn leader_health(&self) -> Report {
        let stall_limit =
            self.cx.timing.lease_clock.commit_stalled_after + self.grants.usual_sync();
        self.own_health()
            .with(Symptom::LogOutrun, self.is_log_outrun())
            .with(Symptom::CommitStalled, self.commit_stall() >= stall_limit)
            .with(Symptom::NoVoterServes, !self.some_voter_serves())
    }

    /// What a leader finds in its links and its site each time that it probes the other voters.
    pub(super) fn leader_link_health(&self) -> Report {
        Report::default()
            .with(
                Symptom::LinksLateInOffice,
                self.monitors.links.are_late_in_office(),
            )
            .with(Symptom::MajorityBlocked, self.is_majority_blocked())
            .with(Symptom::InTheWay, self.stands_in_the_way())
            // A leader that is elected while no step-down is allowed could not leave a bad link.
            .with(
                Symptom::Misplaced,
                self.sites.voters.is_outranked(self.cx.config.id)
                    && self.sites.backoff.is_over(self.cx.now)
                    && self.cooldowns.allows_step_down(self.cx.now),
            )
    }

    /// What a follower finds in its leader. It is empty if there is none.
    pub(super) fn health_of_leader(&self) -> Report {
        let Some(leader) = self.upstream else {
            return Report::default();
        };
        let links = &self.monitors.links;
        let is_late = self.monitors.leader.overdue_limit.is_some_and(|limit| {
            links.overdue_beats_of(leader) >= limit.max(self.cx.timing.election.late_beats)
        });
        Report::default()
            .with(Symptom::LeaderGone, self.election.is_leader_gone)
            .with(
                Symptom::LeaderSilent,
                self.cx.now >= self.leader_is_silent_at(),
            )
            .with(Symptom::LeaderLate, is_late && links.are_prompt())
    }

    /// What a leader finds in another member.
    pub(super) fn follower_health(&self, id: NodeId) -> Report {
        let Some(follower) = self.heard_follower(id) else {
            return Report::default().with(Symptom::Silent, true);
        };
        let acknowledged = self.raft.matched(id);
        // Any number of entries may commit while a distant member's acknowledgement is on its way.
        let keeps_up = acknowledged.0 + CAUGHT_UP_ENTRIES >= self.raft.committed().0
            || self
                .leading
                .is_some_and(|it| it.recent_commits.are_within(acknowledged));
        let is_behind = acknowledged.0 == 0 || !keeps_up;
        let is_too_long = |(_, since)| self.cx.now >= since + self.sync_patience();
        (follower.reported).with(Symptom::Behind, is_behind).with(
            Symptom::LogStuck,
            follower.stands_at.is_some_and(is_too_long),
        )
    }

    /// See [`Source::is_lost`]. Never on a member.
    pub(super) fn has_lost_its_sources(&self) -> bool {
        self.source
            .is_some_and(|it| it.is_lost(self.cx, self.reads))
    }

    pub(super) fn leader_is_silent_at(&self) -> Duration {
        (self.election).leader_is_silent_at(
            self.cx,
            &self.monitors.leader,
            self.durability.sync_time,
        )
    }
}
