//! What the connections on one thread of the front end share.

use std::{
    cell::{Cell, OnceCell, RefCell},
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_flow::{memory::Purse, placement::Plan};
use tidewater_node::Health;
use tidewater_watch::{Hub, Output, Views};
use tidewater_wire::{Revision, Status, pb};
use tokio::sync::watch;

use super::{
    change_waker::ChangeWaker,
    pauses::Pauses,
    rounds::Rounds,
    scheduling::{Scheduling, event_outbox::Reader, memory_grants::Line, work_line::WorkLine},
};
use crate::{backend::Backend, config::memory, resources::load::ShardLoad, server::Server};

/// For the whole node, though its shards keep mostly the same records. All the changes that are
/// watched in a restart of 40,000 instances count as 49 MB.
const KEPT_CHANGES_BYTES: usize = 256 << 20;
/// A node that has been behind for longer is cut off or fetching a snapshot, and nobody waits for it.
pub(crate) const BRIEF_CATCH_UP: Duration = Duration::from_secs(2);

pub(crate) struct Shard {
    pub server: Arc<Server>,
    pub rounds: Rc<Rounds>,
    pub(super) purse: Rc<Purse>,
    pub(super) lines: Rc<Line>,
    pub hub: RefCell<Hub<Reader>>,
    /// Each stream has a reader for the changes that can wait, and one for those that press.
    pub views: RefCell<Views<[Reader; 2]>>,
    pub change_waker: Arc<ChangeWaker>,
    /// Nearly all messages leave as soon as they are written, so one buffer serves every stream.
    pub spare_output: Cell<Option<Box<Output>>>,
    pub scheduling: Rc<Scheduling>,
    pub long_sends: WorkLine,
    pub pauses: Pauses,
    pub calls_in_progress: Rc<Cell<usize>>,
    pub plan: Cell<Plan>,
    health: Cell<Health>,
    service: watch::Sender<Service>,
    service_since: Cell<Instant>,
    is_starting: Cell<bool>,
    skipped: OnceCell<Vec<(Revision, Revision)>>,
    pub index: usize,
}

/// Whether the node answers clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    Open,
    /// Still catching up, cut off or diverged.
    NotCurrent,
    Stopping,
}

impl Shard {
    pub fn new(server: Arc<Server>, index: usize) -> Self {
        let (backend, credit, shared) = (
            Arc::clone(&server.backend),
            Arc::clone(&server.credit),
            Arc::clone(&server),
        );
        let note_round = move |delay: Duration, looked_up: usize, lengthened: usize| {
            let load = &shared.load.shards[index];
            load.renewal_delay_ms.set(delay.as_millis() as u64);
            load.renewals_looked_up.add(looked_up as u64);
            load.renewals_lengthened.add(lengthened as u64);
        };
        let kept_bytes =
            (KEPT_CHANGES_BYTES / server.load.shards.len()).min(KEPT_CHANGES_BYTES / 4);
        let hub = Hub::keeping(server.backend.history().head(), kept_bytes);
        let change_waker = Arc::new(ChangeWaker::new(hub.watched_ranges()));
        backend.add_change_listener(change_waker.clone());
        let view_bytes = memory::for_views(memory::available()) as usize / server.load.shards.len();
        let views = Views::new(hub.head(), view_bytes);
        Self {
            views: RefCell::new(views),
            pauses: Pauses::new(backend.write_clock()),
            rounds: Rounds::start(backend, credit, index, note_round),
            purse: Purse::new(Arc::clone(&server.memory)),
            lines: Rc::default(),
            hub: RefCell::new(hub),
            change_waker,
            spare_output: Cell::new(None),
            scheduling: Rc::new(Scheduling::new()),
            long_sends: WorkLine::default(),
            calls_in_progress: Rc::default(),
            plan: Cell::new(Plan::open(Instant::now())),
            health: Cell::default(),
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

    /// The spans `(after, through]` that an import or a restore passed over. Ask only once the node serves:
    /// they never change from then on, so watches need not wait for the state's lock.
    pub fn skipped(&self) -> &[(Revision, Revision)] {
        self.skipped
            .get_or_init(|| self.backend().state().skipped())
    }

    pub fn backend(&self) -> &dyn Backend {
        &*self.server.backend
    }

    pub fn load(&self) -> &ShardLoad {
        &self.server.load.shards[self.index]
    }

    pub fn header(&self, revision: Revision) -> pb::ResponseHeader {
        self.backend().header(revision)
    }

    /// The node's health as this thread last saw it, which takes no lock.
    pub fn health(&self) -> Health {
        self.health.get()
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

    /// A node that has served and then lost its leader still greets, as etcd does, so that any tool
    /// can ask it what is wrong.
    pub fn is_recovering(&self) -> bool {
        self.service() == Service::NotCurrent
            && (self.is_starting() || self.backend().health().borrow().leader.is_some())
    }

    /// The node has served, and has stopped although it knows of a leader.
    pub fn is_behind(&self) -> bool {
        self.is_recovering() && !self.is_starting()
    }

    /// Whether clients that were greeted earlier should dial again, and so be held like new ones. The
    /// leader keeps its own, so that nodes which all fall behind do not all send theirs away.
    pub(super) fn should_leave_rotation(&self) -> bool {
        self.is_recovering()
            && self.service_age() > BRIEF_CATCH_UP
            && self.backend().health().borrow().leader != Some(self.backend().id())
    }

    pub async fn service_becomes(&self, wanted: impl Fn(Service) -> bool) -> Service {
        let mut service = self.service.subscribe();
        let reached = service.wait_for(|&service| wanted(service)).await;
        *reached.expect("the shard holds the sender")
    }

    /// Copies the node's health to this thread, so that calls can ask without sharing a lock.
    /// Returns when the node stops.
    pub async fn follow_health(&self) {
        let mut health = self.backend().health();
        let mut stopping = self.server.stopping.subscribe();
        loop {
            self.health.set(*health.borrow_and_update());
            let now = match self.health().serving {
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
    }
}
