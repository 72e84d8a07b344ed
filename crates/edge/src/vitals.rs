//! What an edge measures of itself, for the [`EdgeMonitor`] that judges it.

mod measuring;

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::delay::Baseline;
use tidewater_host::uptime;
use tidewater_node::{EdgeMonitor, Queueing};
use tidewater_server::backend::EdgeConfig;
use tidewater_wire::NodeId;
use tokio::sync::watch;

use crate::prospects::Prospects;

pub struct Vitals {
    pub monitor: Mutex<EdgeMonitor>,
    pub queueing: Queueing,
    /// The present source's place among the configured ones.
    pub source: watch::Sender<Option<usize>>,
    pub prospects: Mutex<Prospects>,
    trips: Mutex<Trips>,
    /// When each round of renewals that is under way was proposed, by its number.
    renewals: Mutex<BTreeMap<u64, Duration>>,
}

struct Trips {
    path: Baseline,
    /// The latest round trip without the source's own lag, and how much of it was spent waiting.
    own: Duration,
    wait: Duration,
}

impl Vitals {
    pub fn new(id: NodeId, config: &EdgeConfig) -> Self {
        let (node, sources) = (&config.node, config.sources.len());
        let monitor = EdgeMonitor::new(
            node.profile(id),
            node.heartbeat,
            node.election_timeout,
            uptime(),
        );
        Self {
            monitor: Mutex::new(monitor),
            queueing: Queueing::default(),
            source: watch::Sender::new(None),
            prospects: Mutex::new(Prospects::new(sources, node.site.clone(), node.heartbeat)),
            trips: Mutex::new(Trips {
                path: Baseline::new(Instant::now()),
                own: Duration::ZERO,
                wait: Duration::ZERO,
            }),
            renewals: Mutex::default(),
        }
    }

    pub fn network_queue(&self) -> Duration {
        self.queueing.standing(Instant::now())
    }

    /// How long changes wait between the source's state and the edge's.
    pub fn backlog(&self) -> Duration {
        let wait = self.trips.lock().wait;
        wait.saturating_sub(self.network_queue())
    }
}
