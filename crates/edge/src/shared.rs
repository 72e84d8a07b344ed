//! What an edge's thread and its shards share, and how a question reaches that thread.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_feed::{
    Mirror, Questions, Wants, WantsTuning,
    proto::{self, answer::Outcome, question::Ask},
};
use tidewater_host::uptime;
use tidewater_node::{ChangeListeners, Health};
use tidewater_server::backend::EdgeConfig;
use tidewater_wire::{NodeId, Status, errors};
use tokio::sync::{Notify, Semaphore, mpsc, oneshot, watch};

use crate::vitals::Vitals;

/// Ten seconds of the changes that are watched in the restart of 400,000 instances.
const MAX_HISTORY_BYTES: u64 = 512 << 20;
/// However little of the store an edge keeps, it passes on a reply of this size.
const LEAST_REPLY_BYTES: u64 = 16 << 20;

pub struct Shared {
    pub id: NodeId,
    pub config: EdgeConfig,
    pub mirror: Mirror,
    pub listeners: ChangeListeners,
    pub health: watch::Sender<Health>,
    /// Set by the first source.
    pub cluster: OnceLock<proto::Cluster>,
    /// The present source's name, or the last one's.
    pub source: Mutex<String>,
    /// What that last said.
    pub standing: Mutex<proto::Standing>,
    /// The latest term that is known to have had a leader.
    pub term: AtomicU64,
    /// Everything that was committed before this uptime has been applied. In microseconds, as is the next.
    pub complete_at: AtomicU64,
    pub round_trip: AtomicU64,
    pub vitals: Vitals,
    /// A permit for each KiB of the long replies that are being passed on.
    pub reply_room: Arc<Semaphore>,
    /// Every read and watch takes it, so the link's messages do not.
    wants: Mutex<Wants<oneshot::Sender<()>>>,
    pub outbox: Mutex<Outbox>,
    pub has_output: Notify,
}

/// What is on its way to the source, or waits for its answer.
pub struct Outbox {
    pub questions: Questions<Waiter>,
    /// All but its questions.
    pub next: proto::Up,
}

pub enum Waiter {
    One(oneshot::Sender<Result<Outcome, Status>>),
    Call(mpsc::UnboundedSender<Result<Outcome, Status>>),
    Wants,
    /// The edge's own confirmation.
    Probe,
}

impl Shared {
    /// Half of the memory is for keys, and a quarter each for history and for long replies.
    pub fn new(config: EdgeConfig) -> Self {
        let quarter = config.memory_bytes / 4;
        let id = NodeId(rand::random_range(1..=u64::MAX));
        Self {
            id,
            mirror: Mirror::new((quarter / 3 * 2).min(MAX_HISTORY_BYTES)),
            listeners: ChangeListeners::default(),
            health: watch::Sender::default(),
            cluster: OnceLock::new(),
            source: Mutex::default(),
            standing: Mutex::default(),
            term: AtomicU64::default(),
            complete_at: AtomicU64::default(),
            round_trip: AtomicU64::default(),
            vitals: Vitals::new(id, &config),
            reply_room: Arc::new(Semaphore::new(Self::longest_reply_within(&config) >> 10)),
            wants: Mutex::new(Wants::new(WantsTuning::within(2 * quarter))),
            outbox: Mutex::new(Outbox {
                questions: Questions::default(),
                next: proto::Up::default(),
            }),
            has_output: Notify::new(),
            config,
        }
    }

    pub fn key_bytes(&self) -> u64 {
        self.config.memory_bytes / 2
    }

    pub fn longest_reply(&self) -> usize {
        Self::longest_reply_within(&self.config)
    }

    fn longest_reply_within(config: &EdgeConfig) -> usize {
        (config.memory_bytes / 4).max(LEAST_REPLY_BYTES) as usize & !1023
    }

    pub fn staleness(&self) -> Duration {
        uptime().saturating_sub(Duration::from_micros(self.complete_at.load(Relaxed)))
    }

    /// Changes the outbox, and has the link look at it.
    pub fn send<T>(&self, change: impl FnOnce(&mut Outbox) -> T) -> T {
        let changed = change(&mut self.outbox.lock());
        self.has_output.notify_one();
        changed
    }

    /// Runs `change` on the wants, and sends what they then ask for.
    pub fn want<T>(
        &self,
        change: impl FnOnce(&mut Wants<oneshot::Sender<()>>, Duration) -> T,
    ) -> T {
        let (now, mut wants) = (uptime(), self.wants.lock());
        let changed = change(&mut wants, now);
        for ask in wants.take_asks() {
            self.send(|outbox| outbox.questions.ask(ask, now, Waiter::Wants));
        }
        changed
    }

    /// Queues the question at once.
    pub fn ask(
        &self,
        ask: Ask,
        since: Duration,
    ) -> impl Future<Output = Result<Outcome, Status>> + use<> {
        let (answer, answered) = oneshot::channel();
        self.send(|outbox| outbox.questions.ask(ask, since, Waiter::One(answer)));
        async { answered.await.unwrap_or(Err(errors::TIMED_OUT)) }
    }
}
