//! Takes an edge's measurements, and has the monitor judge them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use tidewater_host::uptime;
use tidewater_node::{EdgeSigns, Health, Role, Serve};
use tidewater_wire::{NodeId, Term};

use crate::shared::Shared;

/// A round of renewals, until it has been answered.
pub struct RenewalRound(Arc<Shared>, u64);

impl Shared {
    /// Takes how long its confirmations now take. Each is answered behind the whole feed.
    pub fn note_round_trip(&self, took: Duration) {
        self.round_trip.store(crate::micros(took), Relaxed);
        // A source that lags makes all its edges late, and that is no reason for them to stop.
        let at_source = Duration::from_micros(self.standing.lock().apply_lag);
        let mut trips = self.vitals.trips.lock();
        let wait = trips.path.wait_in(took, Instant::now());
        (trips.own, trips.wait) = (
            took.saturating_sub(at_source),
            wait.saturating_sub(at_source),
        );
    }

    pub fn begin_renewals(self: &Arc<Self>) -> RenewalRound {
        let mut rounds = self.vitals.renewals.lock();
        let number = rounds.last_key_value().map_or(0, |(last, _)| last + 1);
        rounds.insert(number, uptime());
        RenewalRound(Arc::clone(self), number)
    }

    /// Brings the monitor up to date, and returns its verdict.
    pub fn examine(&self) -> Health {
        let (vitals, standing) = (&self.vitals, *self.standing.lock());
        let oldest = vitals.renewals.lock().values().next().copied();
        let round_trip = vitals.trips.lock().own;
        let unheard_for = vitals.prospects.lock().unheard_for(uptime());
        let signs = EdgeSigns {
            source: vitals.source.borrow().map(|place| NodeId(place as u64)),
            unheard_for,
            staleness: (self.complete_at.load(Relaxed) > 0).then(|| self.staleness()),
            round_trip,
            backlog: vitals.backlog(),
            renewal_wait: oldest.map_or(Duration::ZERO, |since| uptime().saturating_sub(since)),
        };
        let mut monitor = vitals.monitor.lock();
        monitor.observe(uptime(), signs);
        let serving = monitor.health().serves() > Serve::StaleReads;
        let leader = Some(NodeId(standing.leader)).filter(|id| serving && id.0 != 0);
        Health {
            leader,
            leader_term: leader.map(|_| Term(standing.term)),
            role: Role::Replica,
            serving,
            cut_off: monitor.has_served() && !serving,
            has_leader: leader.is_some(),
            shedding: monitor.health().shedding(),
            ..Health::default()
        }
    }
}

impl Drop for RenewalRound {
    fn drop(&mut self) {
        self.0.vitals.renewals.lock().remove(&self.1);
    }
}
