//! Tells a node's threads to stop, and wakes those that sleep.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub struct StopSignal {
    is_raised: Mutex<bool>,
    raised: Condvar,
}

impl StopSignal {
    pub fn raise(&self) {
        *self.is_raised.lock() = true;
        self.raised.notify_all();
    }

    pub fn is_raised(&self) -> bool {
        *self.is_raised.lock()
    }

    /// Sleeps, unless the node is stopping. Returns whether to carry on.
    pub fn pause(&self, duration: Duration) -> bool {
        let mut is_raised = self.is_raised.lock();
        if !*is_raised {
            self.raised.wait_for(&mut is_raised, duration);
        }
        !*is_raised
    }
}
