//! The few figures of the state that health checks, Status and the metrics report.
//!
//! Loading a snapshot holds the state's lock for many seconds. A thread that waited for it on a
//! prober's behalf could not even refuse its other calls, so these never block on it: they try it
//! for a moment, and otherwise answer with what they last saw.

use std::time::Duration;

use tidewater_state::State;
use tidewater_wire::pb;

use crate::server::Server;

/// Apply lets go of the lock far more often than this.
const TRIES: usize = 50;
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct Summary {
    pub live_bytes: u64,
    pub keys: u64,
    pub leases: u64,
    pub alarms: Vec<pb::AlarmMember>,
    pub grants_held: Duration,
    /// The lease clock, while a lease keeps it running.
    pub lease_clock: Option<Duration>,
}

impl Summary {
    fn of(state: &State) -> Self {
        Self {
            live_bytes: state.live_bytes(),
            keys: state.key_count() as u64,
            leases: state.lease_count() as u64,
            alarms: state.alarms().to_vec(),
            grants_held: state.grants_held(),
            lease_clock: state.needs_ticks().then(|| state.lease_clock()),
        }
    }
}

impl Server {
    pub async fn summary(&self) -> Summary {
        for _ in 0..TRIES {
            if let Some(state) = self.node.try_state() {
                // Stored under the state's lock, so that an older one cannot replace a newer.
                *self.last_summary.lock() = Summary::of(&state);
                break;
            }
            tokio::time::sleep(PAUSE).await;
        }
        self.last_summary.lock().clone()
    }
}
