//! What every thread of the front end shares.

use std::{io, num::NonZero, sync::Arc, time::Instant};

use parking_lot::Mutex;
use tidewater_flow::{
    long_work::{self, Congestion, Lane},
    memory::{Budget, Stock, Tuning},
};
use tidewater_state::{Laggards, ListCache};
use tokio::sync::watch;

use crate::{
    audit::Audit,
    auth::{Passwords, TokenUses},
    backend::{Backend, Relays},
    config::{self, Config},
    generation::OwnGeneration,
    resources::{
        connection_limit::ConnectionLimit, gate::Gate, load::Load, long_revisions::LongRevisions,
        metrics_registry::Metrics, placing::Placing, read_workers::Workers,
        vanished_replicas::SeenReplicas, write_credit::SharedCredit,
    },
    summary::{LastSummary, Summary},
    tenants::Tenants,
    tls::{self, Verifier},
};

/// Each shard matches every change against its own watches, so more shards than this cost more
/// than they give.
const MAX_SHARDS: usize = 16;

/// Listing 800 services of 100 instances takes 24 MB.
const LIST_CACHE_BYTES: usize = 96 << 20;

pub(crate) struct Server {
    pub backend: Arc<dyn Backend>,
    pub config: Config,
    pub relays: Arc<Relays>,
    pub edges: Arc<std::sync::atomic::AtomicU32>,
    pub generation: OwnGeneration,
    pub audit: Arc<Audit>,
    pub passwords: Passwords,
    pub token_uses: TokenUses,
    /// Judges the certificates of open connections.
    pub verifier: Option<Arc<Verifier>>,
    pub metrics: Metrics,
    pub memory: Arc<Budget>,
    pub stock: Arc<Stock>,
    pub lists: ListCache,
    pub long_revisions: Arc<LongRevisions>,
    pub connection_limit: ConnectionLimit,
    pub load: Load,
    pub placing: Placing,
    pub seen_replicas: SeenReplicas,
    pub workers: Arc<Workers>,
    pub long_reads: Gate,
    long_replies: [Gate; Lane::ALL.len()],
    pub congestion: Mutex<Congestion>,
    pub credit: Arc<SharedCredit>,
    pub tenants: Tenants,
    pub laggards: Mutex<Laggards>,
    last_summary: LastSummary,
    /// A stopping node waits a little for whoever still holds a receiver.
    pub stopping: watch::Sender<bool>,
}

impl Server {
    pub fn new(backend: Arc<dyn Backend>, config: Config) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let shards = cores.min(MAX_SHARDS);
        let mut metrics = Metrics::new(&*backend);
        let available = config::memory::available();
        let memory = Arc::new(Budget::new(Tuning::DEFAULT));
        let workers = Arc::new(Workers::start(shards)?);
        let long_revisions = LongRevisions::new(&memory, backend.history(), &workers);
        Ok(Self {
            audit: Audit::start(&config.audit, &config.node.name, &mut metrics.registry)?,
            metrics,
            laggards: Mutex::default(),
            verifier: tls::client_verifier(&config).map_err(io::Error::other)?,
            generation: OwnGeneration::new(backend.generation()),
            backend,
            config,
            relays: Arc::default(),
            edges: Arc::default(),
            passwords: Passwords::start()?,
            token_uses: TokenUses::default(),
            lists: ListCache::new(LIST_CACHE_BYTES),
            stock: Arc::new(Stock::within(config::memory::for_watches(available))),
            long_revisions,
            memory,
            connection_limit: ConnectionLimit::new(config::memory::connections(available)),
            load: Load::new(shards),
            placing: Placing::new(),
            seen_replicas: SeenReplicas::default(),
            workers,
            long_reads: Gate::new(long_work::Gate::for_reads(shards, Instant::now())),
            long_replies: Lane::ALL
                .map(|lane| Gate::new(long_work::Gate::for_replies(lane, Instant::now()))),
            congestion: Mutex::default(),
            credit: Arc::new(SharedCredit::new()),
            tenants: Tenants::default(),
            last_summary: LastSummary::default(),
            stopping: watch::Sender::new(false),
        })
    }

    pub fn long_replies(&self, lane: Lane) -> &Gate {
        &self.long_replies[lane as usize]
    }

    pub async fn extend_used_tokens(self: Arc<Self>) {
        self.token_uses
            .keep_extending(&*self.backend, &self.config.auth)
            .await;
    }

    pub async fn place_clients(self: Arc<Self>) {
        self.placing
            .run(&*self.backend, &self.load, &self.connection_limit)
            .await;
    }

    pub async fn track_replicas(self: Arc<Self>) {
        let folder = self.config.node.data_dir.clone();
        self.seen_replicas
            .keep_looking(&*self.backend, folder)
            .await;
    }

    pub async fn summary(&self) -> Summary {
        self.last_summary.refresh(&*self.backend).await
    }
}
