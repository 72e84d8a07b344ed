//! Logs the long replies that a node ends early. Their clients may see only half a message.

use std::time::Instant;

use parking_lot::Mutex;

use super::{CHECK_EVERY, Connection};

/// When the last line was written, and how many have been left out since.
static LAST_LINE: Mutex<(Option<Instant>, u64)> = Mutex::new((None, 0));

impl Connection {
    pub fn log_cut_reply(&self, reason: &str) {
        let mut last = LAST_LINE.lock();
        if last.0.is_some_and(|at| at.elapsed() < CHECK_EVERY) {
            last.1 += 1;
            return;
        }
        let (_, left_out) = std::mem::replace(&mut *last, (Some(Instant::now()), 0));
        drop(last);
        let client = self.credentials.address;
        tracing::warn!(%client, reason, left_out, "a reply was cut short");
    }
}
