//! The end of a connection whose last reply may still be in the kernel.
//!
//! A closed socket answers any input with a reset, which discards what it had yet to deliver.

use std::{
    future::poll_fn,
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::{sleep, timeout};

use super::{Connection, Order, tcp_state};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A client may send while it reads its last reply, as with window updates, and give up if that fails.
const READING_GRACE: Duration = Duration::from_millis(500);
const LONGEST_PARTING: Duration = Duration::from_secs(20);

impl Connection {
    /// Returns when `discard_input` has reached the end, or soon after everything has been delivered.
    pub async fn part(&self, discard_input: impl FnMut(&mut Context<'_>) -> Poll<()>) {
        let delivered = async {
            while (self.descriptor.get()).is_some_and(tcp_state::has_undelivered) {
                sleep(LOOK_EVERY).await;
            }
            sleep(READING_GRACE).await;
        };
        tokio::select! {
            biased;
            () = poll_fn(discard_input) => {}
            () = async { while self.next_order().await != Order::Close {} } => {}
            _ = timeout(LONGEST_PARTING, delivered) => {}
        }
    }
}
