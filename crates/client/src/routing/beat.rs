//! Lets a client's routine reads leave with its renewals.
//!
//! A request by itself takes three packets, since its answer must be acknowledged. One that shares a
//! renewal's write adds only its answer (journal/quiet-rust-client.md).

use std::time::Duration;

use tokio::sync::watch;

use crate::{clock::Moment, transport::Connection};

/// Each read that waits for a renewal holds a receiver.
#[derive(Default)]
pub(crate) struct Beat(watch::Sender<()>);

impl Beat {
    /// Call it just before a renewal is sent on `connection`.
    pub fn strike(&self, connection: &Connection) {
        if !self.0.is_closed() {
            connection.gather();
            self.0.send_replace(());
        }
    }

    /// Waits for the first renewal after `earliest` has passed `since` then, but only until `latest`.
    pub async fn ride(&self, since: Moment, earliest: Duration, latest: Duration) {
        since.sleep_for(earliest).await;
        let mut renewals = self.0.subscribe();
        tokio::select! {
            _ = renewals.changed() => {}
            () = since.sleep_for(latest) => {}
        }
    }
}
