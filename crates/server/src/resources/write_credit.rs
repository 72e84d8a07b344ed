//! The credit for writes that the node grants its front end.

use std::time::Instant;

use parking_lot::Mutex;
use tidewater_flow::credit::{self, Credit, Gauges, readers::Readers};
use tokio::sync::Notify;

/// The node's credit, which all of its shards draw on.
pub(crate) struct SharedCredit {
    pub credit: Mutex<Credit>,
    /// A round has been taken or repaid.
    pub changed: Notify,
}

impl SharedCredit {
    pub fn new() -> Self {
        Self {
            credit: Mutex::new(Credit::new(credit::Tuning::DEFAULT, Instant::now())),
            changed: Notify::new(),
        }
    }

    pub fn set_readers(&self, shard: usize, readers: Readers) {
        if self.credit.lock().set_readers(shard, readers) {
            self.changed.notify_waiters();
        }
    }

    pub fn gauges(&self) -> Gauges {
        self.credit.lock().gauges()
    }
}
