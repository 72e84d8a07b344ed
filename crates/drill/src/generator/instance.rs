//! One instance of the fleet: connect, take a lease, register, watch, campaign, and on any failure
//! carry on from the same place at another node.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use socket2::{SockFilter, SockRef, Socket};
use tidewater_wire::{Method, Status, errors, pb};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::World;
use super::watches::Streams;
use crate::access::{Backoff, Link};
use crate::clock::Moment;
use crate::evidence::{InstanceEvidence, Stage, Write};
use crate::fleet::Role;
use crate::keys::{self, Topic};
use crate::meeting::Progress;
use crate::requests::{self, revision_of};
use crate::scan::Entry;
use crate::workload::Workload;

/// An answer that is this late is worth asking about.
pub(super) const OVERDUE: Duration = Duration::from_millis(500);

/// A socket filter of one instruction, "return 0", which discards every packet that arrives.
const DISCARD_ALL: SockFilter = SockFilter::new(0x06, 0, 0, 0);

pub(super) struct Instance {
    pub world: Rc<World>,
    pub role: Role,
    pub evidence: RefCell<InstanceEvidence>,
    /// How many of its keys the present session has put.
    pub keys_put: Cell<usize>,
    /// Whether the present connection has renewed the session.
    pub served: Cell<bool>,
    /// While this is in the future, the instance reads no watch.
    pub stalled_until: Cell<Moment>,
    /// When the Campaign call that may still hold a place in line was sent.
    pub open_campaign: Cell<Option<Moment>>,
    link: RefCell<Weak<Link>>,
    /// In a silent blip, a second handle that keeps the socket open after the instance is dead.
    socket: RefCell<Option<Socket>>,
}

impl Instance {
    pub fn new(world: Rc<World>, role: Role) -> Self {
        let mut evidence = InstanceEvidence::new(
            role.generation,
            role.number,
            role.service,
            Moment::default(),
        );
        evidence.views = vec![None; role.topics.len()];
        Self {
            world,
            role,
            evidence: RefCell::new(evidence),
            keys_put: Cell::new(0),
            served: Cell::new(false),
            stalled_until: Cell::default(),
            open_campaign: Cell::new(None),
            link: RefCell::default(),
            socket: RefCell::new(None),
        }
    }

    pub async fn wait_until_due(&self, generation_starts: Moment) {
        let due = generation_starts + self.role.delay;
        self.evidence.borrow_mut().due = due;
        self.world.clock.sleep_until(due).await;
    }

    pub async fn run(self: Rc<Self>) {
        self.reach(Stage::Started);
        let (part, endpoints) = (self.world.part, self.world.dialer.endpoints.len());
        let mut endpoint = (self.role.number / part.of + part.index) as usize;
        let mut backoff = Backoff::default();
        loop {
            let Err(failure) = self.work_at(endpoint).await;
            self.socket.take();
            if let Some(mut session) = self.session() {
                session.cut_campaigns.extend(self.open_campaign.take());
            }
            self.world.measures.borrow_mut().failures.note(&failure);
            if failure.is(&errors::LEASE_NOT_FOUND) {
                self.lose_session();
            }
            // A random step spreads a dead node's clients; steps of one then try every node.
            if self.served.take() {
                backoff = Backoff::default();
                endpoint += rand::random_range(1..endpoints.max(2));
            } else {
                endpoint += 1;
            }
            backoff.wait(&failure).await;
        }
    }

    async fn work_at(self: &Rc<Self>, endpoint: usize) -> Result<Infallible, Status> {
        let dialer = if self.role.stalls {
            &self.world.narrow_dialer
        } else {
            &self.world.dialer
        };
        let link = Box::pin(dialer.connect_with(endpoint, |socket| {
            if self.world.fleet.shape.workload == Workload::BlipSilent {
                self.socket
                    .replace(Some(SockRef::from(socket).try_clone()?));
            }
            Ok(())
        }))
        .await?;
        let open_session = async {
            link.log_in().await?;
            self.reach(Stage::Connected);
            self.ensure_session(&link).await
        };
        let lease = tokio::select! {
            biased;
            lease = Box::pin(open_session) => lease?,
            Err(failure) = self.keep_probing(&link) => return Err(failure),
        };
        self.reach(Stage::Granted);

        // Tasks of their own, so that each of the millions of events wakes only its reader.
        let (link, mut tasks) = (Rc::new(link), JoinSet::new());
        self.link.replace(Rc::downgrade(&link));
        let streams = Streams::new(self, &link, &mut tasks);
        let (instance, renewing) = (self.clone(), link.clone());
        tasks.spawn_local(async move { instance.keep_alive(&renewing, lease).await });
        let start_up = async {
            Box::pin(self.register(&link, lease)).await?;
            Box::pin(self.open_watches(&link, &streams)).await?;
            Box::pin(self.campaign(&link, &streams, lease)).await?;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            Some(ended) = tasks.join_next() => ended.expect("nothing else aborts them"),
            failure = start_up => failure,
        }
    }

    /// Runs beside a wait that may be long, and ends it if the node turns out to be frozen.
    async fn keep_probing(&self, link: &Link) -> Result<Infallible, Status> {
        loop {
            sleep(OVERDUE).await;
            Box::pin(link.probe(self.world.fleet.shape.patience)).await?;
        }
    }

    async fn register(&self, link: &Link, lease: i64) -> Result<(), Status> {
        let fleet = &self.world.fleet;
        let leased = fleet
            .keys
            .leased(self.role.service, self.role.host, self.role.id);
        for key in leased.into_iter().skip(self.keys_put.get()) {
            let put = requests::put(
                key,
                keys::value(self.world.clock.now(), fleet.shape.value_bytes),
                lease,
            );
            let reply: pb::PutResponse = link.call(Method::Put, &put).await?;
            self.acknowledge(&put, revision_of(reply.header));
            self.keys_put.update(|count| count + 1);
        }
        self.reach(Stage::Registered);
        Ok(())
    }

    pub fn acknowledge(&self, put: &pb::PutRequest, revision: i64) {
        let write = Write::from(Entry::put(&put.key, &put.value, put.lease, revision));
        self.evidence.borrow_mut().writes.push(write);
        self.world
            .acknowledged
            .update(|highest| highest.max(revision));
    }

    /// Notes the first time that a stage is finished.
    pub fn reach(&self, stage: Stage) {
        let reached = &mut self.evidence.borrow_mut().stages[stage as usize];
        if reached.is_some() {
            return;
        }
        let now = self.world.clock.now();
        *reached = Some(now);
        if stage == Stage::Entered {
            self.count(|progress| progress.ready += 1);
            if self.role.stalls {
                self.stalled_until
                    .set(now + self.world.fleet.shape.duration);
            }
        }
    }

    pub fn count(&self, update: impl FnOnce(&mut Progress)) {
        update(&mut self.world.progress.borrow_mut()[self.role.generation as usize]);
    }

    /// Call after aborting its task. The connection is reset unless the blip is silent. Then
    /// the socket stays open and deaf: the kernel neither acknowledges nor refuses a packet.
    pub fn lose_power(&self) -> io::Result<()> {
        // Its tasks take a moment to go, and must not get a last renewal out meanwhile.
        self.link.take().upgrade().inspect(|link| link.cut());
        let mut evidence = self.evidence.borrow_mut();
        evidence.killed = true;
        evidence.alive_until = self.world.clock.now();
        self.socket
            .borrow()
            .as_ref()
            .map_or(Ok(()), |socket| socket.attach_filter(&[DISCARD_ALL]))
    }

    pub fn is_behind(&self, last_revisions: &HashMap<Topic, i64>) -> bool {
        let evidence = self.evidence.borrow();
        let mut views = evidence.views.iter().flatten();
        !evidence.killed
            && views.any(|view| {
                last_revisions
                    .get(&view.topic)
                    .is_some_and(|&last| view.through < last)
            })
    }

    pub fn testify(&self) -> InstanceEvidence {
        let mut evidence = self.evidence.borrow().clone();
        if !evidence.killed {
            evidence.alive_until = self.world.clock.now();
        }
        evidence
    }
}
