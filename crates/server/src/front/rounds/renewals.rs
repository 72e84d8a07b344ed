//! Does the I/O of a round of renewals. [`tidewater_flow::renewals`] has the decisions.

use std::{pin::pin, rc::Rc, time::Duration};

use futures_util::future::try_join_all;
use tidewater_flow::{
    freshness::{AckDeadline, Fresh},
    renewals::{Entry, Round},
};
use tidewater_host::{tcp_packets, uptime};
use tidewater_node::Applied;
use tidewater_state::Proposal;
use tidewater_wire::{LeaseId, Revision, Status};

use super::{NO_LEASE, Rounds, batcher::Place};

/// How often a round that is still out looks for the reason.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A longer gap between two looks is a pause of the process.
const PAUSE: Duration = Duration::from_millis(700);

/// A round that has ended, and the revision to acknowledge its leases under.
pub(super) type Outcome = Result<(Round<LeaseId>, Revision), Status>;

/// A lease in a round. If this is dropped before the round starts, the lease is left out.
pub(crate) struct Renewal {
    lease: LeaseId,
    place: Result<Place<LeaseId, Outcome>, Status>,
}

impl Renewal {
    /// One that has failed before it joined a round.
    pub fn failed(lease: LeaseId, status: Status) -> Self {
        let place = Err(status);
        Self { lease, place }
    }

    /// The TTL to tell, or zero if the lease is gone, and the revision to acknowledge it under. `None` while
    /// its round is out, or if that [left it unanswered](Renewal::rejoin_if_unanswered).
    pub fn answer(&self) -> Option<Result<(Fresh<i64>, Revision), Status>> {
        let outcome = match &self.place {
            Ok(place) => place.outcome()?.as_ref(),
            Err(status) => Err(status),
        };
        match outcome {
            Ok((round, revision)) => Some(Ok((round.answer(self.lease)?, *revision))),
            Err(status) => Some(Err(status.clone())),
        }
    }

    pub async fn round_ended(&self) {
        if let Ok(place) = &self.place {
            place.ended().await;
        }
    }

    pub fn rejoin_if_unanswered(&mut self, rounds: &Rounds) {
        let has_ended = self.place.as_ref().is_ok_and(|it| it.outcome().is_some());
        if has_ended && self.answer().is_none() {
            *self = rounds.join_renewals(self.lease);
        }
    }
}

impl Rounds {
    pub fn join_renewals(&self, lease: LeaseId) -> Renewal {
        let place = self.renewals.join(lease);
        Renewal { lease, place }
    }

    /// Renews a lease. The value is its TTL, or zero if it is gone.
    pub async fn renew(&self, lease: LeaseId) -> Result<Fresh<i64>, Status> {
        loop {
            let renewal = self.join_renewals(lease);
            renewal.round_ended().await;
            if let Some(answer) = renewal.answer() {
                return answer.map(|(ttl, _)| ttl);
            }
        }
    }

    pub(super) async fn renewal_round(
        self: Rc<Self>,
        leases: Vec<LeaseId>,
        note_round: impl Fn(Duration, usize, usize),
    ) -> Outcome {
        let window = self.begin_round();
        let round_time = self.slack.borrow().slowest(window.proposed);
        let plan = |lease| self.repeats.borrow_mut().plan(lease, window, round_time);
        let mut round = Round::begin(leases, window, plan);
        let queue = self.backend.network_queue();
        (self.strain.borrow_mut()).note_link(queue, window.proposed, tcp_packets);
        let (lengthens, mut lengthened) = (self.strain.borrow().lengthens(window.proposed), 0);
        let entries = round.entries(NO_LEASE).into_iter();
        for (entry, applied) in try_join_all(entries.map(|it| self.log(it, lengthens))).await? {
            lengthened += entry.leases.len() * usize::from(lengthens);
            round.note_applied(&entry, &applied.ttls, applied.lease_clock);
        }
        let looked_up = round.to_look_up();
        if !looked_up.is_empty() {
            let terms = self.backend.lease_terms(&looked_up).await?;
            for (&lease, term) in looked_up.iter().zip(terms) {
                round.look_up(&mut self.repeats.borrow_mut(), lease, term);
            }
        }
        let answered = looked_up.iter().filter_map(|&lease| round.answer(lease));
        let now = uptime();
        note_round(now - window.proposed, answered.count(), lengthened);
        (self.strain.borrow_mut()).note_round(now - window.proposed, now);
        self.currency.borrow_mut().note_applied(window);
        let revision = self.backend.revision();
        self.end_round(window);
        Ok((round, revision))
    }

    /// Returns the entry with the window of the proposal that was applied.
    async fn log(
        &self,
        mut entry: Entry<LeaseId>,
        lengthens: bool,
    ) -> Result<(Entry<LeaseId>, Applied), Status> {
        let propose = |entry: &Entry<LeaseId>| {
            let proposal = Proposal {
                renewals: entry.leases.clone(),
                slack: entry.window.slack,
                lengthens,
                ..Proposal::default()
            };
            self.backend.propose(proposal, None)
        };
        let applied = match self.watch_over(propose(&entry), entry.window).await {
            Ok(applied) => applied,
            Err(repeat) => {
                entry.window = repeat;
                propose(&entry).await
            }
        };
        Ok((entry, applied?))
    }

    /// Awaits the `write` of `window`, and notes any outage meanwhile. The error is a round to make instead.
    async fn watch_over<T>(
        &self,
        write: impl Future<Output = T>,
        window: AckDeadline,
    ) -> Result<T, AckDeadline> {
        let (mut write, mut looked_at) = (pin!(write), uptime());
        loop {
            let outcome = tokio::time::timeout(LOOK_EVERY, &mut write).await;
            let now = uptime();
            let was_paused = now >= std::mem::replace(&mut looked_at, now) + PAUSE;
            if was_paused || (outcome.is_err() && self.backend.health().borrow().leader.is_none()) {
                self.slack.borrow_mut().note_outage(now);
            }
            if let Ok(outcome) = outcome {
                return Ok(outcome);
            }
            if let Some(repeat) = window.repeat_for_slow_sync(self.backend.delays().sync, now) {
                return Err(repeat);
            }
        }
    }
}
