//! One thread of the front end, and what its connections share.

use std::{
    cell::{Cell, OnceCell, RefCell},
    io,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use slab::Slab;
use tidewater_flow::memory::Purse;
use tidewater_node::{Node, Priority};
use tidewater_state::ListCache;
use tidewater_watch::Hub;
use tidewater_wire::{Revision, Status, pb};
use tokio::{
    runtime::{Builder, LocalOptions},
    sync::{mpsc, watch},
    task::{spawn_local, yield_now},
};

use super::{
    admission,
    connection::{CHECK_EVERY, Connection},
    fan_out,
    grants::Lines,
    listener::Arrival,
    load::{BEAT, ShardLoad},
    outbox::Reader,
    pinning::Pinning,
    reminders,
    rounds::Rounds,
    scheduling::Scheduling,
};
use crate::server::Server;

/// Accepted connections that may wait for one shard.
const DOOR_CAPACITY: usize = 65_536;
/// For the whole node. Listing 800 services of 100 instances takes 24 MB on each shard.
const LIST_CACHE_BYTES: usize = 96 << 20;
/// Connections shed in one check while descriptors are short.
const SHED_PER_CHECK: usize = 256;
/// Connections checked between two passes over the shard's other work.
const CHECK_SLICE: usize = 64;
/// A node that has been behind for longer is cut off or fetching a snapshot, and nobody waits for it.
pub(crate) const BRIEF_CATCH_UP: Duration = Duration::from_secs(2);
const LAGGING_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Shard {
    pub server: Arc<Server>,
    pub rounds: Rc<Rounds>,
    pub(super) purse: Rc<Purse>,
    pub(super) lines: Rc<Lines>,
    pub lists: RefCell<ListCache>,
    pub(super) hub: RefCell<Hub<Reader>>,
    pub(super) scheduling: Rc<Scheduling>,
    pub(super) connections: RefCell<Slab<Rc<Connection>>>,
    pub(super) calls_in_progress: Rc<Cell<usize>>,
    service: watch::Sender<Service>,
    service_since: Cell<Instant>,
    is_starting: Cell<bool>,
    skipped: OnceCell<Option<(Revision, Revision)>>,
    index: usize,
}

/// Whether the node answers clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    Open,
    /// Still catching up, cut off or diverged.
    NotCurrent,
    Stopping,
}

/// Starts the shard's thread, and returns the way in for its connections.
pub(super) fn spawn(server: Arc<Server>, index: usize) -> io::Result<mpsc::Sender<Arrival>> {
    let (arrivals, door) = mpsc::channel(DOOR_CAPACITY);
    let thread = std::thread::Builder::new().name(format!("shard-{index}"));
    thread.spawn(move || {
        Priority::Clients.apply();
        let runtime = Builder::new_current_thread()
            .enable_all()
            .build_local(LocalOptions::default())
            .expect("descriptors for a shard's runtime");
        runtime.block_on(async {
            let shard = Rc::new(Shard::new(server, index));
            spawn_local(fan_out::follow_changes(Rc::clone(&shard)));
            spawn_local(Rc::clone(&shard).schedule());
            spawn_local(admission::open_door(Rc::clone(&shard), door));
            spawn_local(reminders::run(Rc::clone(&shard)));
            spawn_local(Rc::clone(&shard).beat());
            spawn_local(Rc::clone(&shard).count_lagging_watches());
            spawn_local(Rc::clone(&shard).check_connections());
            shard.follow_health().await;
            std::future::pending::<()>().await;
        });
    })?;
    Ok(arrivals)
}

impl Shard {
    fn new(server: Arc<Server>, index: usize) -> Self {
        let (node, credit, shared) = (
            server.node.clone(),
            Arc::clone(&server.credit),
            Arc::clone(&server),
        );
        let note_delay = move |delay: Duration| {
            (shared.load.shards[index].renewal_delay_ms).set(delay.as_millis() as u64)
        };
        Self {
            rounds: Rounds::start(node, credit, index, note_delay),
            purse: Purse::new(Arc::clone(&server.memory)),
            lines: Rc::default(),
            lists: RefCell::new(ListCache::new(LIST_CACHE_BYTES / server.load.shards.len())),
            hub: RefCell::new(Hub::new(server.node.history().head())),
            scheduling: Rc::new(Scheduling::new()),
            connections: RefCell::default(),
            calls_in_progress: Rc::default(),
            service: watch::Sender::new(Service::NotCurrent),
            service_since: Cell::new(Instant::now()),
            is_starting: Cell::new(true),
            skipped: OnceCell::new(),
            index,
            server,
        }
    }

    /// Returns once this node's state holds everything that was committed before the call.
    pub async fn confirm(&self) -> Result<(), Status> {
        self.rounds.confirm().await
    }

    /// The revisions `(after, through]` that an import passed over. Ask only once the node serves:
    /// they never change from then on, so watches need not wait for the state's lock.
    pub(super) fn skipped(&self) -> Option<(Revision, Revision)> {
        *self.skipped.get_or_init(|| self.node().state().skipped())
    }

    pub fn node(&self) -> &Node {
        &self.server.node
    }

    pub fn load(&self) -> &ShardLoad {
        &self.server.load.shards[self.index]
    }

    pub fn header(&self, revision: Revision) -> pb::ResponseHeader {
        let node = self.node();
        pb::ResponseHeader {
            cluster_id: node.cluster_id().0,
            member_id: node.id().0,
            revision: revision.0,
            raft_term: node.term().0,
        }
    }

    pub fn service(&self) -> Service {
        *self.service.borrow()
    }

    /// The node has not served since it started.
    pub fn is_starting(&self) -> bool {
        self.is_starting.get()
    }

    /// How long the service has been what it is.
    pub fn service_age(&self) -> Duration {
        self.service_since.get().elapsed()
    }

    pub async fn service_becomes(&self, wanted: impl Fn(Service) -> bool) -> Service {
        let mut service = self.service.subscribe();
        let reached = service.wait_for(|&service| wanted(service)).await;
        *reached.expect("the shard holds the sender")
    }

    /// Copies the node's health to this thread, so that calls can ask without sharing a lock.
    async fn follow_health(&self) {
        let mut health = self.node().health();
        let mut stopping = self.server.stopping.subscribe();
        loop {
            let now = match health.borrow_and_update().serving {
                true => Service::Open,
                false => Service::NotCurrent,
            };
            if self.service() != now {
                self.is_starting.set(false);
                self.service.send_replace(now);
                self.service_since.set(Instant::now());
            }
            tokio::select! {
                Ok(()) = health.changed() => {}
                _ = stopping.wait_for(|&stopping| stopping) => break,
            }
        }
        self.service.send_replace(Service::Stopping);
        for (_, connection) in self.connections.borrow().iter() {
            connection.wind_down();
        }
    }

    async fn schedule(self: Rc<Self>) {
        self.scheduling.run(self.node()).await;
    }

    async fn beat(self: Rc<Self>) {
        let mut pinning = Pinning::new(self.index, self.server.load.shards.len());
        loop {
            self.server.load.beat(self.index);
            pinning.iter_mut().for_each(Pinning::beat);
            let load = self.load();
            load.watches.set(self.hub.borrow().total_watches() as u64);
            *load.flow.lock() = self.scheduling.gauges();
            load.calls_in_progress
                .set(self.calls_in_progress.get() as u64);
            tokio::time::sleep(BEAT).await;
        }
    }

    async fn count_lagging_watches(self: Rc<Self>) {
        loop {
            let head = self.hub.borrow().head();
            tokio::time::sleep(LAGGING_AFTER).await;
            let lagging = self.hub.borrow().lagging(head);
            self.load().lagging_watches.set(lagging as u64);
        }
    }

    /// One timer serves all connections, so that an idle one costs nothing else.
    async fn check_connections(self: Rc<Self>) {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let mut to_shed = match self.server.seats.are_crowded() {
                true => SHED_PER_CHECK,
                false => 0,
            };
            let slots = self.connections.borrow().capacity();
            for slot in 0..slots {
                if let Some(connection) = self.connections.borrow().get(slot) {
                    connection.check();
                    if to_shed > 0 && connection.shed_if_unused() {
                        to_shed -= 1;
                    }
                }
                if slot % CHECK_SLICE == 0 {
                    yield_now().await;
                }
            }
        }
    }
}
