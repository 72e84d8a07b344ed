//! The node's calls about [write credit](crate::voter::grants).

use std::time::Duration;

use tidewater_flow::credit::{Grant, Lag};
use tidewater_flow::sealing::Unsealed;

use super::Core;

impl Core {
    /// Call it before each poll. It looks at the history only now and then.
    pub fn observe_sealing(&mut self, unsealed: impl FnOnce() -> Unsealed) {
        self.grants.sealing.observe(self.cx.now, unsealed);
    }

    /// The same for the log that no checkpoint covers.
    pub fn observe_log(&mut self, uncovered: impl FnOnce() -> Unsealed) {
        self.grants.sealing.fleet_size = self.grants.fleet_size;
        self.grants.sealing.observe_log(self.cx.now, uncovered);
    }

    /// Takes the [weight](tidewater_flow::credit::weight) of writes that were proposed on credit.
    pub fn report_written(&mut self, weight: u64) {
        self.grants.note_written(&self.cx, weight);
    }

    /// What this node may write.
    pub fn grant(&self) -> Grant {
        let leaders_lag = self.grants.latest.and_then(|grant| grant.apply_lag_ms);
        let lag = leaders_lag.map_or_else(Lag::default, |millis| Lag {
            shared: self.upstream.pending.lag(self.cx.now) + Duration::from_millis(millis.into()),
            own: self.apply_lag(),
            is_self_made: self.delivery.is_backlog_mostly_own(),
        });
        let voters = self.members.current.voters().count() as u32;
        Grant {
            lag,
            ..self.grants.grant(&self.cx, voters)
        }
    }

    /// How many write much, of this node and those that report to it.
    pub(super) fn writers(&self) -> u32 {
        let own = self.grants.writes_much(self.cx.now);
        self.loads.writers_below().saturating_add(own.into())
    }
}
