//! Preferring the client's own site.
//!
//! The endpoints in a client's [`Config`](crate::Config) are *local*. It may also be given *remote* ones, in
//! other sites. It turns to those once its site seems to have failed, and goes back when a local node serves.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use tidewater_wire::{Code, Status};
use tokio::time::sleep;

use crate::routing::{dial::Dialler, link::Link};

/// How often a client on a remote node dials a local one. With its jitter, a fleet returns over 30 s.
const RETURN_INTERVAL: Duration = Duration::from_secs(30);
const RETURNING: Status = Status::constant(Code::Unavailable, "returning to the client's own site");

/// Leaves a link to another site once a local node serves. Ends soon after the link does.
pub(crate) async fn return_to_own_site(link: Weak<Link>, dialler: Arc<Dialler>) {
    let usable = || link.upgrade().filter(|link| link.is_usable());
    loop {
        sleep(RETURN_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        if usable().is_none() {
            return;
        }
        if dialler.find_local_spare().await.is_some()
            && let Some(link) = usable()
        {
            return link.leave(&RETURNING);
        }
    }
}
