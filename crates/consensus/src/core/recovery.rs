//! The survey at each start: asking, answering, and acting on what [`Gate`] decides.
//!
//! Until its first pass a node ignores Raft altogether. It then follows and votes, within its
//! floor, and stands for election only once its own synced log has reached the floor.

use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use super::log_fetch::LogFetch;
use super::role::RoleState;
use crate::gate::{Asker, Gate, Grounds, Pass, notes_are_proof};
use crate::health::Symptom;
use crate::proto::{Abdication, Answer, Body, LogPiece, LogSlice, Standing, Survey};
use crate::{Event, LogDoubt, Position, RunId, SurveyWait};

/// How often a node that waits to be admitted says so in its log.
const REMINDER: Duration = Duration::from_secs(10);

pub struct Recovery {
    gate: Gate,
    floor: Option<Position>,
    passed_at: Option<Duration>,
    fetch: LogFetch,
    copied: bool,
    /// Whether a copy has found that it could pass. Until then peers do not record its run, which would
    /// displace the original's though the copy only waited.
    could_pass: bool,
    meets_note: bool,
    /// The gravest doubt that the operator has overruled, if they have vouched for the disk.
    vouched_despite: Option<LogDoubt>,
    next_survey: Duration,
    next_reminder: Duration,
}

impl Recovery {
    pub fn new(copied: bool, meets_note: bool) -> Self {
        Self {
            gate: Gate::default(),
            copied,
            could_pass: false,
            meets_note,
            vouched_despite: None,
            floor: None,
            passed_at: None,
            fetch: LogFetch::default(),
            next_survey: Duration::ZERO,
            next_reminder: REMINDER,
        }
    }

    pub fn meets_note(&self) -> bool {
        self.meets_note
    }
}

impl Core {
    /// The operator's word that this disk has lost nothing, so that a bare majority's answers will do.
    pub fn vouch(&mut self) {
        self.vouch_despite(LogDoubt::Outrun);
    }

    /// The same, and also that the later run of this log that peers know of never took part.
    pub fn vouch_despite_later_run(&mut self) {
        self.vouch_despite(LogDoubt::Displaced);
    }

    /// The operator's word that the cluster is to go on with the logs that its voters have, even if this
    /// one is a copy or was rolled back. It counts only while every voter answers.
    pub fn accept_loss(&mut self) {
        self.vouch_despite(LogDoubt::RolledBack);
    }

    fn vouch_despite(&mut self, doubt: LogDoubt) {
        if let Some(recovery) = self.role.recovery_mut() {
            recovery.vouched_despite = recovery.vouched_despite.max(Some(doubt));
        }
    }

    /// What this node waits for, if too few voters have answered for it to take part, or to give up a
    /// floor that only an absent voter reaches.
    pub fn survey_wait(&self) -> Option<SurveyWait> {
        let recovery = self.role.recovery()?;
        let is_admitted = self
            .members
            .current
            .members
            .contains_key(&self.cx.config.id);
        (is_admitted && self.leader().is_none())
            .then(|| recovery.gate.wait(&self.asker(recovery)))?
    }

    /// Takes no more part until a new survey has passed: as after a reboot, or as if it met its note.
    pub(super) fn survey_again(&mut self, meets_note: bool) {
        let copied = (self.role.recovery()).is_some_and(|recovery| recovery.copied);
        self.become_follower(self.term());
        self.role = RoleState::Recovering(Box::new(Recovery::new(copied, meets_note)));
    }

    pub(super) fn may_take_part(&self) -> bool {
        !self.cx.config.replica && !self.members.removed && self.has_passed()
    }

    pub(super) fn has_passed(&self) -> bool {
        (self.role.recovery()).is_none_or(|recovery| recovery.floor.is_some())
    }

    pub(super) fn is_below_floor(&self, log: Position) -> bool {
        self.role
            .recovery()
            .is_some_and(|recovery| Some(log) < recovery.floor)
    }

    pub(super) fn poll_recovery(&mut self) {
        let Some(mut recovery) = self.role.take_recovery() else {
            return;
        };
        if self.leader().is_none() && !self.members.removed {
            self.survey(&mut recovery);
        }
        let synced = self.raft.log().position(self.synced());
        if recovery.floor.is_some() && synced >= recovery.floor {
            tracing::info!("the log holds everything that this node can have acknowledged");
            if self.survey_state.note_caught_up() {
                self.durability.write_survey_state();
            }
        } else {
            self.role = RoleState::Recovering(recovery);
        }
    }

    fn asker(&self, recovery: &Recovery) -> Asker<'_> {
        let patience = self.cx.timing.recovery.stranded_after;
        Asker {
            is_stranded: (recovery.passed_at).is_some_and(|at| self.cx.now >= at + patience),
            committed: self.term_nonces.mark(self.raft.log(), self.committed()),
            config: &self.cx.config,
            timing: self.cx.timing.recovery,
            membership: &self.members.current,
            term: self.term(),
            last: self.raft.log().last(),
            logged_version: self.members.logged_version(),
            state: &self.survey_state,
            meets_note: recovery.meets_note,
            vouched_despite: recovery.vouched_despite,
            is_settled: self.is_settled(),
            copied: recovery.copied,
        }
    }

    fn is_tentative(&self, recovery: &Recovery) -> bool {
        recovery.copied && !recovery.could_pass
    }

    fn survey(&mut self, recovery: &mut Recovery) {
        // A run that peers had recorded, and a crash then undid here, would displace the next one.
        if self.durability.synced_survey_state.own_run != self.survey_state.own_run {
            return;
        }
        let admitted = self
            .members
            .current
            .members
            .contains_key(&self.cx.config.id);
        let asker = self.asker(recovery);
        let (last, is_stranded) = (asker.last, asker.is_stranded);
        let fence = recovery.gate.fence();
        let mut pass = admitted
            .then(|| recovery.gate.judge(&asker, self.cx.now))
            .flatten();
        if pass.is_some() && self.is_tentative(recovery) {
            (pass, recovery.could_pass) = (None, true);
            (recovery.gate, recovery.next_survey) = (Gate::default(), self.cx.now);
        }
        if Bug::RolledBackVote.is_planted() && admitted {
            pass = Some(Pass {
                term: self.term(),
                floor: last,
                grounds: Grounds::Vouched,
            });
        }
        if let Some(pass) = pass {
            match recovery.floor.replace(pass.floor) {
                None => {
                    recovery.passed_at = Some(self.cx.now);
                    self.take_part(pass);
                }
                Some(floor) if is_stranded && pass.floor < floor => {
                    self.cx.count(Event::FloorLowered)
                }
                Some(_) => {}
            }
        }
        let (holders, helpers) = self.logs_to_copy(recovery);
        self.poll_log_fetch(&mut recovery.fetch, &holders, &helpers);
        if recovery.gate.fence() != fence || self.cx.is_due(recovery.next_survey) {
            // The first are sent while the links are still coming up.
            let heartbeat = self.cx.config.heartbeat;
            recovery.next_survey = self.cx.now + (self.cx.now / 2).clamp(heartbeat / 16, heartbeat);
            self.cx.wake_by(recovery.next_survey);
            let fence = recovery.gate.fence().unwrap_or_default();
            self.send_surveys(fence, self.is_tentative(recovery));
        }
        if !admitted && self.cx.now >= recovery.next_reminder {
            recovery.next_reminder = self.cx.now + REMINDER;
            tracing::warn!(
                "waiting for a leader to admit this log: that takes a majority without it, every \
                 member upgraded, its peer URL leading here, and its predecessor silent"
            );
        }
    }

    /// The voters from which this one can get a log that reaches its floor, once no leader has come,
    /// and those from which it can get a committed part of one.
    fn logs_to_copy(&self, recovery: &Recovery) -> (Vec<NodeId>, Vec<NodeId>) {
        let must_copy = self.raft.is_voter() && self.asker(recovery).is_stranded;
        match recovery.floor {
            Some(floor) if must_copy && self.raft.log().last() < floor => {
                let (gate, members) = (&recovery.gate, &self.members.current);
                let after = self.copied_through(&recovery.fetch);
                (
                    gate.holders_of(floor, members),
                    gate.helpers_after(after, floor, members),
                )
            }
            _ => Default::default(),
        }
    }

    pub(super) fn handle_log_piece(&mut self, from: NodeId, piece: LogPiece) {
        self.with_log_fetch(|core, fetch, floor| {
            fetch.slices = None;
            core.take_log_piece(fetch, floor, from, piece);
        });
    }

    pub(super) fn handle_log_slice(&mut self, from: NodeId, slice: LogSlice) {
        self.with_log_fetch(|core, fetch, floor| {
            let slices = fetch.slices.as_mut();
            if let Some(piece) = slices.and_then(|it| it.take(core.cx.now, from, slice)) {
                core.take_log_piece(fetch, floor, from, piece);
            }
        });
    }

    fn with_log_fetch(&mut self, work: impl FnOnce(&mut Self, &mut LogFetch, Position)) {
        if let Some(mut recovery) = self.role.take_recovery() {
            if let Some(floor) = recovery.floor {
                work(self, &mut recovery.fetch, floor);
            }
            self.role = RoleState::Recovering(recovery);
        }
    }

    /// Part of a long message has come from `from`, which may be the piece of its log that is awaited.
    pub(super) fn note_trickle_of_log(&mut self, from: NodeId) {
        let retry_at = self.cx.now + self.cx.timing.recovery.fetch_retry;
        if let Some(recovery) = self.role.recovery_mut() {
            recovery.fetch.postpone_retry(from, retry_at);
        }
    }

    pub(super) fn send_surveys(&mut self, fence: Term, is_tentative: bool) {
        let survey = Survey {
            is_tentative,
            boot: self.cx.config.boot,
            fence: fence.0,
            run: self.durability.synced_survey_state.own_run.0,
        };
        for peer in self.other_members() {
            self.cx.send(peer, Body::Survey(survey));
        }
    }

    fn take_part(&mut self, pass: Pass) {
        tracing::info!(grounds = ?pass.grounds, term = %pass.term, floor = %pass.floor.index, "taking part");
        if pass.grounds == Grounds::Vouched {
            tracing::warn!(
                "going ahead on the operator's word: if this disk is old, a write that no answering \
                 member has is lost"
            );
        }
        let has_witnesses = !matches!(pass.grounds, Grounds::RestartNote | Grounds::Vouched);
        if has_witnesses && self.raft.is_voter() && !self.other_voters().is_empty() {
            self.witnessed_run = Some(self.survey_state.own_run);
        }
        self.cx.count(Event::Passed(pass.grounds));
        self.become_follower(self.term().max(pass.term));
        if pass.grounds != Grounds::RestartNote || !notes_are_proof(&self.members.current) {
            // It may have voted in this term and forgotten.
            self.raft.forfeit_vote();
        }
        // The others get a moment to finish their own surveys.
        let moment = if self.other_voters().is_empty() {
            Duration::ZERO
        } else {
            self.cx.config.heartbeat / 4
        };
        self.take_turn_after(self.cx.now + moment, NodeId(0));
    }

    pub(super) fn handle_survey(&mut self, from: NodeId, survey: Survey) {
        if self.cx.config.replica
            || !(survey.is_tentative || self.accept_run(from, RunId(survey.run)))
        {
            return;
        }
        // After a blackout everyone is waiting for the last to start.
        if let Some(recovery) = self.role.recovery_mut()
            && !recovery.gate.has_heard(from)
        {
            let soon = self.cx.now + self.cx.config.heartbeat / 16;
            recovery.next_survey = recovery.next_survey.min(soon);
        }
        if self.members.current.is_voter(from) {
            self.members.forget_leaders_sync();
        }
        // If it was the leader, it has restarted since.
        self.doubt_leader(from);
        if let Some(follower) = self.follower_if_leading(from) {
            let restarted = follower.reported.with(Symptom::Recovering, true);
            follower.reported = restarted.with(Symptom::NotCurrent, true);
        }
        if survey.fence > self.term().0 && !self.is_in_touch_with_leader() {
            self.cx.count(Event::Fenced);
            self.become_follower(Term(survey.fence));
        }
        let standing = match self.role.recovery() {
            Some(_) => Standing::Unchecked,
            None => Standing::Sound,
        };
        let leading = self.role.is_leader();
        let (committed, log) = (self.committed(), self.raft.log());
        let is_stalled =
            self.durability.stall(self.cx.now) >= self.cx.timing.health.log_stalled_after;
        let stalled_at = log
            .position(self.synced().max(committed))
            .filter(|_| is_stalled && !leading);
        let abdication = self
            .last_led
            .filter(|_| !leading)
            .map(|(term, inherited)| Abdication {
                term: term.0,
                reached: inherited.max(self.raft.committed_position()).into(),
            });
        let is_old = (self.role.recovery()).is_some_and(|it| self.asker(it).is_old());
        let mut runs = self.known_runs();
        let is_tentative = (self.role.recovery()).is_some_and(|it| self.is_tentative(it));
        if !is_tentative {
            // The asker may know that this run has been displaced, before this node does.
            let own_run = self.durability.synced_survey_state.own_run;
            runs.latest.insert(self.cx.config.id.0, own_run.0);
        }
        let answer = Answer {
            runs,
            is_tentative: survey.is_tentative,
            settled_version: self.survey_state.settled_version,
            logged_version: self.members.logged_version(),
            is_rolled_back: is_old,
            is_short_of_note: is_old,
            lacks_entries: self.survey_state.doubt.shows_lost_entries(),
            saved_version: self.members.saved,
            stalled_at: stalled_at.map(Into::into),
            abdication,
            committed: self.term_nonces.mark(self.raft.log(), committed),
            term_nonces: (&self.term_nonces).into(),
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
        // The term and the asker's run are promises. Waiting for more, or for the run on a stalled
        // disk, would let that disk block a start.
        let has_synced_run =
            self.durability.synced_survey_state.run_of(from) == self.survey_state.run_of(from);
        if self.durability.has_synced_term(self.term()) && (has_synced_run || is_stalled) {
            self.cx.send(from, Body::Answer(answer));
        } else {
            self.durability.send_once_synced(from, Body::Answer(answer));
        }
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, answer: Answer) {
        if answer.boot != self.cx.config.boot {
            return;
        }
        self.handle_runs(&answer.runs);
        let answered_run = answer
            .runs
            .latest
            .get(&self.cx.config.id.0)
            .copied()
            .map(RunId);
        let is_for_this_run = match answer.is_tentative {
            true => (self.role.recovery()).is_some_and(|it| self.is_tentative(it)),
            false => answered_run.is_none_or(|run| run == self.survey_state.own_run),
        };
        if !(self.role.is_recovering() && is_for_this_run) {
            return;
        }
        self.note_settled(answer.settled_version);
        self.adopt_members(answer.membership.clone().into());
        let went_backwards =
            answer.term >= self.term().0 && LogIndex(answer.acknowledged) > self.last_index();
        let recovery = self.role.recovery_mut().expect("it is recovering");
        let is_news = went_backwards && self.survey_state.doubt != LogDoubt::RolledBack;
        let has_stale_note = went_backwards && recovery.meets_note();
        recovery.gate.record(from, answer, self.cx.now);
        if is_news {
            tracing::warn!(leader = %from, "this disk lacks entries that the node has acknowledged");
            self.cx.count(Event::RollbackProved);
            self.survey_state.doubt = LogDoubt::RolledBack;
            self.durability.write_survey_state();
        }
        if has_stale_note {
            self.begin_run_after(self.survey_state.own_run);
        }
    }
}
