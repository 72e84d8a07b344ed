//! What every thread of the front end shares.

use std::{io, num::NonZero, time::Duration};

use tidewater_node::Node;
use tidewater_state::Limits;
use tokio::sync::watch;

use crate::{
    auth::Passwords,
    call::Scans,
    config::Config,
    front::{admission::Seats, load::Load, workers::Workers},
    metrics::Metrics,
};

/// Each shard matches every change against its own watches, so more shards than this cost more
/// than they give.
const MAX_SHARDS: usize = 16;

/// What the operator decides about the client API.
#[derive(Clone, Debug)]
pub(crate) struct Settings {
    pub limits: Limits,
    pub max_streams: Option<u32>,
    pub progress_interval: Duration,
}

impl From<&Config> for Settings {
    fn from(config: &Config) -> Self {
        let limits = &config.limits;
        Self {
            max_streams: limits.max_concurrent_streams,
            limits: Limits {
                max_request_bytes: limits.max_request_bytes,
                max_txn_ops: limits.max_txn_ops,
            },
            progress_interval: limits.watch_progress_interval,
        }
    }
}

impl Settings {
    /// The largest message that is read at all. As in etcd, one a little over
    /// `max_request_bytes` gets the error that clients know.
    pub fn max_message_bytes(&self) -> usize {
        self.limits.max_request_bytes.saturating_add(512 << 10)
    }
}

pub(crate) struct Server {
    pub node: Node,
    pub config: Config,
    pub settings: Settings,
    pub passwords: Passwords,
    pub metrics: Metrics,
    pub seats: Seats,
    pub load: Load,
    pub workers: Workers,
    pub scans: Scans,
    pub stopping: watch::Sender<bool>,
}

impl Server {
    pub fn new(node: Node, config: Config) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let shards = cores.min(MAX_SHARDS);
        Ok(Self {
            metrics: Metrics::new(&node),
            node,
            settings: Settings::from(&config),
            config,
            passwords: Passwords::start()?,
            seats: Seats::within_descriptor_limit(),
            load: Load::new(shards),
            workers: Workers::start(shards)?,
            scans: Scans::default(),
            stopping: watch::Sender::new(false),
        })
    }
}
