//! The node's calls about [write credit](crate::voter::grants).

use tidewater_flow::credit::Grant;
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
        (self.grants).grant(&self.cx, self.members.current.voters().count() as u32)
    }

    /// How many write much, of this node and those that report to it.
    pub(super) fn writers(&self) -> u32 {
        let own = self.grants.writes_much(self.cx.now);
        self.loads.writers_below().saturating_add(own.into())
    }
}
