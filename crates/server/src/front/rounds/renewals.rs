//! One round of renewals. `tidewater_flow::repeats` decides which of them go into the log.

use std::{pin::pin, rc::Rc, time::Duration};

use tidewater_flow::{
    freshness::AckDeadline,
    repeats::{Handling, doubled},
};
use tidewater_host::uptime;
use tidewater_state::Proposal;
use tidewater_wire::{LeaseId, Status};

use super::{Fresh, NO_LEASE, Rounds};
use crate::backend::LeaseTerm;

/// How often a round that is still out looks for the reason.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A longer gap between two looks is a pause of the process.
const PAUSE: Duration = Duration::from_millis(700);

/// A lease's TTL, or zero if it is gone. `None` means that the renewal must be made again.
pub(super) type Renewed = Option<Fresh<i64>>;

impl Rounds {
    pub(super) async fn renewal_round(
        self: Rc<Self>,
        leases: Vec<LeaseId>,
        note_round: impl Fn(Duration, usize),
    ) -> Result<impl Iterator<Item = Result<Renewed, Status>>, Status> {
        let mut distinct = leases.clone();
        distinct.sort_unstable();
        distinct.dedup();
        let window = self.begin_round();
        let round_time = self.slack.borrow().slowest(window.proposed);
        let (mut logged, mut logged_longer, mut looked_up) = (Vec::new(), Vec::new(), Vec::new());
        for lease in distinct {
            match self.repeats.borrow_mut().plan(lease, window, round_time) {
                Handling::Log => logged.push(lease),
                Handling::LogWithDoubleSlack => logged_longer.push(lease),
                Handling::LookUp => looked_up.push(lease),
            }
        }
        // A look-up proves nothing unless an entry of this round has been applied first.
        if logged.is_empty() && logged_longer.is_empty() {
            logged.push(NO_LEASE);
        }
        let ((mut outcomes, clock), (longer, longer_clock)) = tokio::try_join!(
            self.log_renewals(logged, window),
            self.log_renewals(logged_longer, doubled(window)),
        )?;
        outcomes.extend(longer);
        let logged = outcomes.len();
        if !looked_up.is_empty() {
            let clock = clock.max(longer_clock);
            let terms = self.backend.lease_terms(&looked_up).await?;
            let look_up = |(lease, term)| (lease, self.look_up(lease, term, window, clock));
            outcomes.extend(looked_up.into_iter().zip(terms).map(look_up));
        }
        let answered = outcomes[logged..].iter().filter(|(_, it)| it.is_some());
        note_round(uptime() - window.proposed, answered.count());
        outcomes.sort_by_key(|(lease, _)| *lease);
        self.currency.borrow_mut().note_applied(window);
        self.end_round(window);
        Ok(leases.into_iter().map(move |lease| {
            Ok(outcomes[outcomes.partition_point(|(other, _)| *other < lease)].1)
        }))
    }

    /// Also returns the lease clock at their entry, or zero if there are none.
    async fn log_renewals(
        &self,
        leases: Vec<LeaseId>,
        window: AckDeadline,
    ) -> Result<(Vec<(LeaseId, Renewed)>, Duration), Status> {
        if leases.is_empty() {
            return Ok((Vec::new(), Duration::ZERO));
        }
        let propose = |window: AckDeadline| {
            self.backend.propose(
                Proposal {
                    renewals: leases.clone(),
                    slack: window.slack,
                    ..Proposal::default()
                },
                None,
            )
        };
        let (applied, window) = match self.watch_over(propose(window), window).await {
            Ok(applied) => (applied?, window),
            Err(repeat) => (propose(repeat).await?, repeat),
        };
        let outcomes = (applied.ttls.into_iter()).map(|value| Some(Fresh { value, window }));
        Ok((
            leases.into_iter().zip(outcomes).collect(),
            applied.lease_clock,
        ))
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

    /// Answers a renewal that the round of `window` left out, from a state that has that round.
    /// `clock` is the lease clock at the round's entry.
    fn look_up(
        &self,
        lease: LeaseId,
        term: Option<LeaseTerm>,
        window: AckDeadline,
        clock: Duration,
    ) -> Renewed {
        let Some(LeaseTerm {
            ttl: value,
            deadline,
        }) = term
        else {
            return Some(Fresh { value: 0, window });
        };
        let left = deadline.saturating_sub(clock);
        let ttl = Duration::from_secs(value.unsigned_abs());
        let window = (self.repeats.borrow_mut()).look_up(&lease, window, ttl, left)?;
        Some(Fresh { value, window })
    }
}
