//! The survey at each start: asking, answering, and acting on what [`Gate`] decides.
//!
//! Until its first pass a node ignores Raft altogether. It then follows and votes, within its
//! floor, and stands for election only once its own synced log has reached the floor.

use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::gate::{Asker, Gate, Grounds, Pass};
use crate::proto::{Abdication, Answer, Body, Standing, Survey};
use crate::{Event, Position};

/// How often a node that is still waiting says so in its log.
const REMINDER: Duration = Duration::from_secs(10);
/// For how many election timeouts a floor brings no leader before it is looked at more closely.
const STRANDED_TIMEOUTS: u32 = 2;

pub struct Recovery {
    gate: Gate,
    floor: Option<Position>,
    passed_at: Option<Duration>,
    rolled_back: bool,
    copied: bool,
    next_survey: Duration,
    next_reminder: Duration,
}

impl Recovery {
    pub fn new(copied: bool) -> Self {
        Self {
            gate: Gate::default(),
            rolled_back: copied,
            copied,
            floor: None,
            passed_at: None,
            next_survey: Duration::ZERO,
            next_reminder: REMINDER,
        }
    }
}

impl Core {
    pub(super) fn may_take_part(&self) -> bool {
        !self.config.replica && !self.members.removed && self.has_passed()
    }

    pub(super) fn has_passed(&self) -> bool {
        (self.recovery.as_ref()).is_none_or(|recovery| recovery.floor.is_some())
    }

    pub(super) fn is_below_floor(&self, log: Position) -> bool {
        self.recovery
            .as_ref()
            .is_some_and(|recovery| Some(log) < recovery.floor)
    }

    pub(super) fn poll_recovery(&mut self) {
        let Some(mut recovery) = self.recovery.take() else {
            return;
        };
        if self.leader().is_none() && !self.members.removed {
            self.survey(&mut recovery);
        }
        let synced = self.raft.log().position(self.synced());
        if recovery.floor.is_some() && synced >= recovery.floor {
            tracing::info!("the log holds everything that this node can have acknowledged");
        } else {
            self.recovery = Some(recovery);
        }
    }

    fn survey(&mut self, recovery: &mut Recovery) {
        let last = self.raft.log().last();
        let admitted = self.members.current.members.contains_key(&self.config.id);
        let patience = self.config.election_timeout * STRANDED_TIMEOUTS;
        let is_stranded = (recovery.passed_at).is_some_and(|at| self.now >= at + patience);
        let asker = Asker {
            is_stranded,
            committed: self.mark(self.committed()),
            config: &self.config,
            membership: &self.members.current,
            term: self.term(),
            last,
            rolled_back: recovery.rolled_back,
            copied: recovery.copied,
        };
        let fence = recovery.gate.fence();
        let mut pass = admitted
            .then(|| recovery.gate.judge(&asker, self.now))
            .flatten();
        if Bug::RolledBackVote.is_planted() && admitted {
            pass = Some(Pass {
                term: self.term(),
                floor: last,
                grounds: Grounds::Patience,
            });
        }
        if let Some(pass) = pass {
            match recovery.floor.replace(pass.floor) {
                None => {
                    recovery.passed_at = Some(self.now);
                    self.take_part(pass);
                }
                Some(floor) if is_stranded && pass.floor < floor => self.count(Event::FloorLowered),
                Some(_) => {}
            }
        }
        if recovery.gate.fence() != fence || self.is_due(recovery.next_survey) {
            // The first are sent while the links are still coming up.
            let heartbeat = self.config.heartbeat;
            recovery.next_survey = self.now + (self.now / 2).clamp(heartbeat / 16, heartbeat);
            self.deadline = self.deadline.min(recovery.next_survey);
            self.send_surveys(recovery.gate.fence().unwrap_or_default());
        }
        if self.now >= recovery.next_reminder {
            recovery.next_reminder = self.now + REMINDER;
            match admitted {
                true => tracing::warn!("waiting for more members before voting"),
                false => tracing::warn!(
                    "waiting for a leader to admit this log: that takes a majority without it, every \
                     member upgraded, its peer URL leading here, and its predecessor silent"
                ),
            }
        }
    }

    pub(super) fn send_surveys(&mut self, fence: Term) {
        let survey = Survey {
            boot: self.config.boot,
            fence: fence.0,
        };
        for peer in self.other_members() {
            self.send(peer, Body::Survey(survey));
        }
    }

    fn take_part(&mut self, pass: Pass) {
        tracing::info!(grounds = ?pass.grounds, term = %pass.term, floor = %pass.floor.index, "taking part");
        if pass.grounds == Grounds::Patience {
            tracing::warn!(
                "going ahead without enough sound answers: if this disk was rolled back in place, \
                 a write that only the absent members share with it can be lost"
            );
        }
        self.count(Event::Passed(pass.grounds));
        self.become_follower(self.term().max(pass.term));
        // It may have voted in this term and forgotten.
        self.raft.forfeit_vote();
        // The others get a moment to finish their own surveys.
        let moment = if self.other_voters().is_empty() {
            Duration::ZERO
        } else {
            self.config.heartbeat / 4
        };
        self.take_turn_after(self.now + moment, NodeId(0));
    }

    pub(super) fn handle_survey(&mut self, from: NodeId, survey: Survey) {
        if self.config.replica {
            return;
        }
        // After a blackout everyone is waiting for the last to start.
        if let Some(recovery) = &mut self.recovery
            && !recovery.gate.has_heard(from)
        {
            let soon = self.now + self.config.heartbeat / 16;
            recovery.next_survey = recovery.next_survey.min(soon);
        }
        // If it was the leader, it has restarted since.
        self.doubt_leader(from);
        if let Some(follower) = self.follower_if_leading(from) {
            (follower.recovering, follower.not_serving) = (true, true);
        }
        if survey.fence > self.term().0 && !self.is_in_touch_with_leader() {
            self.count(Event::Fenced);
            self.become_follower(Term(survey.fence));
        }
        let standing = match self.recovery {
            Some(_) => Standing::Unchecked,
            None => Standing::Sound,
        };
        let leading = self.leading.is_some();
        let (committed, log) = (self.committed(), self.raft.log());
        let is_stalled =
            !leading && self.durability.stall(self.now) >= self.config.election_timeout;
        let stalled_at = log
            .position(self.synced().max(committed))
            .filter(|_| is_stalled);
        let abdication = self
            .last_reign
            .filter(|_| !leading)
            .map(|(term, inherited)| Abdication {
                term: term.0,
                reached: inherited.max(self.committed_position()).into(),
            });
        let answer = Answer {
            saved_version: Some(self.members.saved),
            stalled_at: stalled_at.map(Into::into),
            abdication,
            committed: self.mark(committed),
            reigns: Some((&self.reigns).into()),
            boot: survey.boot,
            term: self.term().0,
            polled: self.durability.polled.0,
            last: self.raft.log().last().into(),
            standing: standing.into(),
            leading,
            acknowledged: if leading {
                self.acknowledged_by(from).0
            } else {
                0
            },
            membership: (&self.members.current).into(),
        };
        // Only the term is a promise. Waiting for more would let one stalled disk block a start.
        if self.durability.has_synced_term(self.term()) {
            self.send(from, Body::Answer(answer));
        } else {
            self.durability.send_once_synced(from, Body::Answer(answer));
        }
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: Answer) {
        if answer.boot != self.config.boot || self.recovery.is_none() {
            return;
        }
        self.adopt_members(answer.membership.clone().into());
        let went_backwards =
            answer.term >= self.term().0 && LogIndex(answer.acknowledged) > self.last_index();
        let recovery = self.recovery.as_mut().expect("it is recovering");
        let is_news = went_backwards && !recovery.rolled_back;
        recovery.rolled_back |= went_backwards;
        // A node of format 1 that has lost its log keeps its id, and is no witness.
        if answer.standing() != Standing::Lost {
            recovery.gate.record(from, answer, self.now);
        }
        if is_news {
            tracing::warn!(leader = %from, "this disk lacks entries that the node has acknowledged");
            self.count(Event::RollbackProved);
        }
    }
}
