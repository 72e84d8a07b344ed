//! One thread of the front end, and what its connections share.

use std::{
    cell::{Cell, RefCell},
    io,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use slab::Slab;
use tidewater_node::{Node, Priority};
use tidewater_state::ListCache;
use tidewater_watch::Hub;
use tidewater_wire::{Revision, pb};
use tokio::{
    runtime::{Builder, LocalOptions},
    sync::{Semaphore, mpsc, watch},
    task::{spawn_local, yield_now},
};

use super::{
    admission::{self, Usage},
    allowance::Activity,
    congestion::Congestion,
    connection::{CHECK_EVERY, Connection},
    fan_out::{self, Schedule},
    listener::Arrival,
    load::{BEAT, ShardLoad},
    outbox::Reader,
    pinning::Pinning,
    rounds::Rounds,
    turnstile::Turnstile,
};
use crate::server::Server;

/// Accepted connections that may wait for one shard.
const DOOR_CAPACITY: usize = 65_536;
/// Renewals that are this much slower than usual hold new clients back.
const CONGESTED: Duration = Duration::from_millis(50);
const LONGEST_CONGESTION_WAIT: Duration = Duration::from_millis(500);
/// While the link is full, a new client that has waited this long is sent to another node. A node
/// that inherits the clients of two others would otherwise take them all in the end, and then be
/// unable to renew their sessions while its peers had room.
const ENTRANCE_PATIENCE: Duration = Duration::from_secs(2);
/// If every node is full, each of these only costs the network another connection.
const SENT_AWAY_PER_BEAT: usize = 8;
/// For the whole node. Listing 800 services of 100 instances takes 24 MB on each shard.
const LIST_CACHE_BYTES: usize = 96 << 20;
/// Less than clients allow for connecting.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(1);
/// With this many ended connections waiting, a few are cleared away between rests.
const MASS_EXIT: usize = 64;
const EXIT_REST: Duration = Duration::from_millis(1);
/// A longer line moves faster, so that no rate of hang-ups makes it grow for ever.
const ONE_MORE_EXIT_FOR: usize = 512;
/// Connections shed in one check while descriptors are short.
const SHED_PER_CHECK: usize = 256;
/// Connections checked between two passes over the shard's other work.
const CHECK_SLICE: usize = 64;
const LAGGING_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Shard {
    pub server: Arc<Server>,
    pub rounds: Rounds,
    /// The sum of its connections' `buffered_bytes`.
    pub buffered_bytes: Cell<usize>,
    pub lists: RefCell<ListCache>,
    pub(super) reply_memory: Semaphore,
    pub(super) hub: RefCell<Hub<Reader>>,
    pub(super) schedule: Schedule,
    pub(super) congestion: Congestion,
    /// Since the fan-out last looked.
    pub(super) activity: Cell<Activity>,
    /// TLS clients wait here, since a handshake can take as long as a hundred renewals.
    pub(super) handshakes: Turnstile,
    /// New clients wait here, so that finishing instances beats starting them. It stands after the
    /// handshake, where their health checks are answered: they would take a silent node for dead.
    pub entrance: Turnstile,
    /// Ended connections wait here, since clearing away thousands at once would hold up the clients
    /// that replace them.
    pub(super) exit: Turnstile,
    pub(super) connections: RefCell<Slab<Rc<Connection>>>,
    pub(super) usage: Rc<Cell<Usage>>,
    service: watch::Sender<Service>,
    service_since: Cell<Instant>,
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
            Rounds::start(&shard);
            fan_out::start(&shard);
            spawn_local(admission::open_door(Rc::clone(&shard), door));
            spawn_local(Rc::clone(&shard).beat());
            spawn_local(Rc::clone(&shard).count_lagging_watches());
            spawn_local(Rc::clone(&shard).check_connections());
            let [greeting, entering, leaving] = [(); 3].map(|()| Rc::clone(&shard));
            spawn_local(async move { greeting.handshakes.turn(async || {}).await });
            spawn_local(async move {
                entering
                    .entrance
                    .turn(async || entering.wait_out_congestion().await)
                    .await
            });
            spawn_local(leaving.clear_away_ended());
            shard.follow_health().await;
            std::future::pending::<()>().await;
        });
    })?;
    Ok(arrivals)
}

impl Shard {
    fn new(server: Arc<Server>, index: usize) -> Self {
        Self {
            rounds: Rounds::new(server.load.shards.len()),
            buffered_bytes: Cell::new(0),
            lists: RefCell::new(ListCache::new(LIST_CACHE_BYTES / server.load.shards.len())),
            reply_memory: Semaphore::new(admission::SHARD_REPLY_BYTES),
            hub: RefCell::new(Hub::new(server.node.history().head())),
            schedule: Schedule::default(),
            congestion: Congestion::default(),
            activity: Cell::default(),
            handshakes: Turnstile::newest_first_after(HANDSHAKE_PATIENCE),
            entrance: Turnstile::default(),
            exit: Turnstile::default(),
            connections: RefCell::default(),
            usage: Rc::default(),
            service: watch::Sender::new(Service::NotCurrent),
            service_since: Cell::new(Instant::now()),
            index,
            server,
        }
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

    /// New clients are spaced out while the link has a queue.
    ///
    /// While renewals are slow, only one starts for each round trip to a majority. If the disk
    /// is what is slow, that costs them little. If it is the network, more clients than it can
    /// carry would cost those already up their sessions.
    async fn wait_out_congestion(&self) {
        if let Some(pause) = self.congestion.admission_pause() {
            tokio::time::sleep(pause).await;
        }
        if self.rounds.congestion() > CONGESTED {
            let _ = tokio::time::timeout(LONGEST_CONGESTION_WAIT, self.confirm()).await;
        }
    }

    /// Spreads a fleet's dead connections over about a second. Ending one can mean a write, such as
    /// a candidate's withdrawal, and those would all queue ahead of the new fleet's.
    async fn clear_away_ended(self: Rc<Self>) {
        let since_rest = Cell::new(0);
        let rest = async || {
            let waiting = self.exit.waiting();
            since_rest.update(|count| count + 1);
            if waiting >= MASS_EXIT
                && since_rest.get() > 2 + waiting / ONE_MORE_EXIT_FOR
                && !self.server.seats.are_crowded()
            {
                since_rest.set(0);
                tokio::time::sleep(EXIT_REST).await;
            }
        };
        self.exit.turn(rest).await;
    }

    async fn beat(self: Rc<Self>) {
        let mut pinning = Pinning::new(self.index, self.server.load.shards.len());
        loop {
            self.server.load.beat(self.index);
            pinning.iter_mut().for_each(Pinning::beat);
            self.congestion.observe(self.node().network_queue());
            if self.congestion.admission_pause().is_some() {
                self.entrance
                    .send_away(SENT_AWAY_PER_BEAT, ENTRANCE_PATIENCE);
            }
            let load = self.load();
            load.watches.set(self.hub.borrow().total_watches() as u64);
            load.waiting_connections.set(self.entrance.waiting() as u64);
            load.calls_in_progress.set(self.usage.get().calls as u64);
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
