//! The apply thread's half of the [`Driver`](crate::machine::Driver): who may be answered, and what consensus is told.

use std::{sync::Arc, time::Duration};

use tidewater_consensus::{ApplyTime, Committed};
use tidewater_wire::Status;

use super::{
    applier::{Applied, Applier, Outcome},
    runway::Runway,
};
use crate::Fatal;
use crate::machine::{
    commit::driver::{ApplyProgress, ApplyWait},
    store::Store,
};

pub struct ApplyNotifier<W, R> {
    store: Arc<Store>,
    apply_wait: Arc<ApplyWait<W, R>>,
    /// These two are since the last announcement.
    outcomes: Vec<Outcome>,
    time: ApplyTime,
    runway: Runway,
}

pub struct Answers<W, R> {
    pub writes: Vec<(W, Result<Applied, Status>)>,
    /// The state may now be read for these.
    pub reads: Vec<R>,
}

impl<W, R> ApplyNotifier<W, R> {
    pub fn new(store: Arc<Store>, apply_wait: Arc<ApplyWait<W, R>>) -> Self {
        Self {
            runway: Runway::new(store.tuning.expiry_window),
            store,
            apply_wait,
            outcomes: Vec::new(),
            time: ApplyTime::default(),
        }
    }

    /// Calls [`Applier::apply`]. `clock` is the thread's CPU time.
    pub fn apply(
        &mut self,
        applier: &Applier,
        entry: Committed,
        clock: impl Fn() -> Duration,
        await_history: impl Fn(),
    ) -> Result<(), Fatal> {
        self.time.advance += entry.advance + entry.grace;
        self.time.expiring += applier.apply(entry, &mut self.outcomes, clock, await_history)?;
        Ok(())
    }

    /// Everyone who waits for what has been applied or installed.
    pub fn take_answers(&mut self) -> Answers<W, R> {
        let applied = self.store.applied();
        let mut waiters = self.apply_wait.waiters.lock();
        let reads = waiters.set_applied(applied);
        let writes = (self.outcomes.drain(..))
            .filter_map(|(seq, result)| Some((waiters.take_applied(seq)?, result)))
            .collect();
        Answers { writes, reads }
    }

    /// Tells consensus how far apply has come, in `busy` of CPU time since the last report. Returns
    /// whether the consensus thread must be woken for it.
    #[must_use]
    pub fn report(&mut self, busy: Duration, leads: bool) -> bool {
        let (applied, mut time) = (self.store.applied(), std::mem::take(&mut self.time));
        time.fleet_size = self.store.apply.fleet_size();
        let state = self.store.state();
        let needs_ticks = state.needs_ticks();
        time.busy = busy;
        if leads {
            time.runway = self.runway.after(time.advance, &state);
            time.is_quiet = self.runway.is_quiet;
            time.shortest_ttl = state.shortest_ttl().unwrap_or_default();
            time.awaits_late_renewal = state.awaits_late_renewal();
        }
        drop(state);

        let mut progress = self.apply_wait.progress.lock();
        let after = ApplyProgress {
            applied,
            needs_ticks,
            awaited: false,
            time: Some(progress.time.unwrap_or_default().then(time)),
        };
        let before = std::mem::replace(&mut *progress, after);
        before.awaited || before.needs_ticks != needs_ticks
    }
}
