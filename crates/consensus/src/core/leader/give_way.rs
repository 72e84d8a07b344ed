//! The one path by which a leader that still hears a majority gives up the job.
//!
//! The health table names the method and the kind of successor. This file checks the method's
//! cooldown, picks the successor, and moves the leadership. An operator's transfer skips the first two.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use crate::core::checkup::Checkup;
use crate::health::{Method, Report, Successor};
use crate::timing::GiveWayTiming;
use crate::{Core, Event, TransferError};

/// A leadership transfer under way. The leader logs nothing meanwhile.
pub struct Transfer {
    to: NodeId,
    ends_at: Duration,
    next_ask: Duration,
}

/// When a leader may next give way unasked, by each method.
#[derive(Default)]
pub struct Cooldowns {
    /// Lets writes flow between failed transfers. It does not outlast a term.
    next_transfer: Duration,
    /// Counts from any voter's step-down, since bad links may come with the job.
    next_step_down: Duration,
    /// The end of the cooldown that this node's own step-down began. Its probes tell the others.
    own_step_down_until: Duration,
    /// The commit index when this node last stepped down or resigned, and how often it has done so there.
    resigned: (LogIndex, u32),
    /// A term whose leader's predecessor still pauses as a follower, so that did not come with the job.
    pub waived_in: Option<Term>,
}

impl Cooldowns {
    pub fn note_elected(&mut self) {
        self.next_transfer = Duration::ZERO;
    }

    pub fn note_peer_stepped_down(&mut self, now: Duration, timing: &GiveWayTiming) {
        self.next_step_down = self.next_step_down.max(now + timing.peer_cooldown_lapse);
    }

    /// This node has stepped down, or has helped to replace a leader that should have.
    pub fn note_step_down(&mut self, now: Duration, timing: &GiveWayTiming) {
        self.next_step_down = now + timing.step_down_cooldown;
        self.own_step_down_until = self.next_step_down;
    }

    pub fn resignations_at(&self, committed: LogIndex) -> u32 {
        self.resigned.1 * u32::from(self.resigned.0 == committed)
    }

    pub fn allows_step_down(&self, now: Duration) -> bool {
        now >= self.next_step_down
    }

    pub fn allows_step_down_in(&self, term: Term, now: Duration) -> bool {
        self.allows_step_down(now) || self.waived_in == Some(term)
    }

    pub fn has_lately_stepped_down(&self, now: Duration) -> bool {
        now < self.own_step_down_until
    }
}

impl Core {
    /// `to` is a member, and `None` picks the best follower. Success shows in the status. The attempt
    /// holds up writes, and ends after an election timeout.
    pub fn transfer_leadership(&mut self, to: Option<NodeId>) -> Result<(), TransferError> {
        if !self.role.is_leader() {
            return Err(TransferError::NotLeader);
        }
        let to = match to {
            Some(member) => self.members.current.voter_of(member),
            None => self.checkup().successor(Successor::Any),
        };
        let to = to.ok_or(TransferError::NotAVoter)?;
        if to != self.cx.config.id {
            self.sites.declines_until = self.cx.now + self.cx.timing.site.decline_for;
            self.start_transfer(to);
        }
        Ok(())
    }

    /// Acts on the first of this leader's symptoms that calls for giving way, and has a successor.
    pub(in crate::core) fn give_way_if_unfit(&mut self, health: Report) {
        for reason in health.reasons_to_give_way() {
            let is_allowed = match reason.method {
                Method::Transfer => {
                    self.lead().transfer.is_none() && self.cx.now >= self.cooldowns.next_transfer
                }
                Method::StepDown => self.cooldowns.allows_step_down_in(self.term(), self.cx.now),
                Method::Resign => true,
            };
            if is_allowed && let Some(successor) = self.checkup().successor(reason.successor) {
                tracing::warn!(%successor, "giving way: {}", reason.reason);
                self.cx.count(reason.event);
                if reason.successor == Successor::InBetterSite {
                    self.sites
                        .backoff
                        .note_attempt(self.cx.now, &self.cx.timing.site);
                }
                return self.give_way(reason.method, successor);
            }
        }
    }

    fn give_way(&mut self, method: Method, successor: NodeId) {
        let (now, timing) = (self.cx.now, self.cx.timing.give_way);
        match method {
            Method::Transfer => {
                self.cooldowns.next_transfer = now + timing.transfer_cooldown;
                self.start_transfer(successor);
            }
            Method::StepDown => {
                self.cooldowns.note_step_down(now, &timing);
                self.step_down_for(successor);
            }
            Method::Resign => self.step_down_for(successor),
        }
    }

    fn step_down_for(&mut self, successor: NodeId) {
        let (committed, timing) = (self.committed(), self.cx.timing.give_way);
        self.cooldowns.resigned = (committed, self.cooldowns.resignations_at(committed) + 1);
        self.raft.send_timeout_now(successor);
        self.send_raft_messages();
        self.become_follower(self.term());
        // It now stands late in any case, which makes up the rest.
        let wait = timing.abstain_for - timing.unfit_candidate_delay;
        self.take_turn_after(self.cx.now + wait, self.cx.config.id);
    }

    /// Whether this voter has given up the job, and knows of no commit since. It would fail again.
    pub(in crate::core) fn has_failed_as_leader(&self) -> bool {
        self.cooldowns.resignations_at(self.committed()) > 0
    }

    fn start_transfer(&mut self, to: NodeId) {
        self.cx.count(Event::HandoverStarted);
        self.lead().transfer = Some(Transfer {
            to,
            ends_at: self.cx.now + self.cx.timing.give_way.transfer_timeout,
            next_ask: self.cx.now,
        });
    }

    /// Tells the successor to stand once it has the whole log, and again each heartbeat.
    pub(super) fn poll_transfer(&mut self) {
        let now = self.cx.now;
        let Some(mut transfer) = self.lead().transfer.take().filter(|it| now < it.ends_at) else {
            return;
        };
        if self.acknowledged_by(transfer.to) == self.last_index()
            && self.cx.is_due(transfer.next_ask)
        {
            transfer.next_ask = now + self.cx.config.heartbeat;
            self.raft.send_timeout_now(transfer.to);
        }
        self.lead().transfer = Some(transfer);
    }
}

impl Checkup<'_> {
    /// The fittest voter of this kind, and among equals the one in the best site, then with the longest log.
    pub(in crate::core) fn successor(&self, kind: Successor) -> Option<NodeId> {
        let fitness = |id: &NodeId| {
            (
                self.follower_health(*id).is_fit_to_lead(),
                self.priority_as_successor(*id),
                self.raft.matched(*id),
            )
        };
        // A follower that large packets still reach looks fittest, but may share this leader's uplink.
        // So does the last leader, whose log is long and whose links have just failed.
        let beyond_the_fault = |id: &NodeId| {
            let has_given_way = self.heard_follower(*id).is_some_and(|it| it.has_given_way);
            (
                !has_given_way,
                self.blocked_voters_could_elect(*id),
                fitness(id),
            )
        };
        let heard = self.heard_voters().map(|(id, _)| id);
        match kind {
            Successor::Any => heard.max_by_key(fitness),
            Successor::AppliesFaster => heard
                .filter(|id| self.applies_faster(*id))
                .max_by_key(fitness),
            Successor::InBetterSite => heard
                .filter(|id| self.is_ready_in_better_site(*id))
                .max_by_key(fitness),
            Successor::KeptWaiting => heard
                .filter(|id| self.is_kept_waiting(*id))
                .max_by_key(beyond_the_fault),
            Successor::WellLinked => {
                (self.monitors.links.well_linked_peers(self.cx.now)).max_by_key(beyond_the_fault)
            }
        }
    }
}
