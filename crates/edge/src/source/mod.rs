//! On a full node: a thread for each edge, which runs its [`Feeder`].

mod answers;

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use prost::Message;
use tidewater_feed::{Feeder, FeederTuning, Need, Pace, Walks, proto};
use tidewater_host::uptime;
use tidewater_node::{
    ChangeListener, EdgeLane, EdgeLink, LinkReader, LinkWriter, MAX_LISTINGS, Node, Priority,
};
use tidewater_server::backend::SourceFront;
use tidewater_state::Change;
use tidewater_wire::Generation;
use tokio::{
    sync::{Notify, Semaphore, oneshot},
    task::{AbortHandle, spawn_blocking, spawn_local},
    time::{sleep, timeout},
};

use crate::{BEAT, control, invalid, micros};

/// Each has a thread.
const MAX_LINKS: usize = 256;
/// An edge that says nothing for this long has gone, and its calls are cancelled. It is also how
/// long this node may be paused, and still act on what waited for it.
const SILENCE: Duration = Duration::from_secs(3);
/// An edge whose ranges have no changes is told this often how far the feed has come.
const PROGRESS_EVERY: Duration = Duration::from_millis(20);
/// Nothing announces that apply has let go of the state.
const LOOK_AGAIN: Duration = Duration::from_millis(1);
/// Of replies and pages that wait for the link.
const QUEUED_BYTES: usize = 512 << 10;
/// Pages of history that are read from the disk at once, for one edge.
const DISK_READS: usize = 4;

struct Source {
    node: Node,
    front: SourceFront,
    wakers: Arc<Wakers>,
    walks: Arc<Walks>,
    links: AtomicU64,
}

/// One for each link, by its number.
#[derive(Default)]
struct Wakers(Mutex<HashMap<u64, Arc<Notify>>>);

impl ChangeListener for Wakers {
    fn cares_about(&self, _: &[&Change]) -> bool {
        true
    }

    fn wake(&self) {
        self.0.lock().values().for_each(|waker| waker.notify_one());
    }
}

pub fn accept_edges(node: &Node, front: SourceFront) {
    let source = Arc::new(Source {
        node: node.clone(),
        front,
        wakers: Arc::default(),
        walks: Arc::default(),
        links: AtomicU64::default(),
    });
    node.add_change_listener(source.wakers.clone());
    let control_links = Arc::new(Semaphore::new(MAX_LISTINGS));
    node.accept_edges(move |link| {
        if link.lane() == EdgeLane::Control {
            let source = Arc::clone(&source);
            if let Ok(slot) = Arc::clone(&control_links).try_acquire_owned() {
                tokio::spawn(async move {
                    let _slot = slot;
                    control::answer(&source.node, &source.front, link).await
                });
            }
            return;
        }
        if source.wakers.0.lock().len() >= MAX_LINKS {
            return;
        }
        let source = Arc::clone(&source);
        let feed = async move || {
            let (number, wake) = (source.links.fetch_add(1, Relaxed), Arc::new(Notify::new()));
            source.wakers.0.lock().insert(number, Arc::clone(&wake));
            // An edge dials every source, and hangs up on all but one.
            let Err(_) = feed(&source, link, wake).await;
            source.wakers.0.lock().remove(&number);
        };
        if let Err(error) = crate::spawn("edge-feed", Priority::Upkeep, feed) {
            tracing::warn!(%error, "cannot feed an edge");
        }
    });
}

/// One edge, from its hello until its link ends. Its tasks end with its thread's runtime.
struct Session {
    source: Arc<Source>,
    address: SocketAddr,
    feeder: RefCell<Feeder>,
    wake: Arc<Notify>,
    pace: RefCell<Pace>,
    /// Each with the bytes that it may still send.
    calls: RefCell<HashMap<u64, (AbortHandle, Rc<answers::Window>)>>,
    /// Lock and Campaign calls, until the edge says whether it passes their grants on.
    candidates: RefCell<HashMap<u64, oneshot::Sender<()>>>,
    queue_room: Semaphore,
    disk_reads: Semaphore,
    half_retention: Cell<Option<i64>>,
    /// The node has all that was committed when the edge came, and so all that the edge has.
    is_confirmed: Cell<bool>,
    is_loading: Cell<bool>,
}

async fn feed(
    source: &Arc<Source>,
    mut link: EdgeLink,
    wake: Arc<Notify>,
) -> io::Result<Infallible> {
    let address = link.socket().peer_addr()?;
    let (mut reader, mut writer) = crate::open(link)?;
    writer.write(&source.offer()).await?;
    let hello = timeout(SILENCE, next_message(&mut reader)).await??.hello;
    let hello = hello.ok_or_else(|| invalid("its first message has no hello"))?;
    tracing::info!(edge = hello.name, %address, "feeds an edge");
    let feeder = Feeder::new(FeederTuning::DEFAULT, Arc::clone(&source.walks), &hello);
    let session = Rc::new(Session {
        source: Arc::clone(source),
        address,
        feeder: RefCell::new(feeder),
        wake,
        pace: RefCell::default(),
        calls: RefCell::default(),
        candidates: RefCell::default(),
        queue_room: Semaphore::new(QUEUED_BYTES),
        disk_reads: Semaphore::new(DISK_READS),
        half_retention: Cell::default(),
        is_confirmed: Cell::default(),
        is_loading: Cell::default(),
    });
    let _delays_stop = source.front.stopping.subscribe();
    source.front.edges.fetch_add(1, Relaxed);
    let Err(error) = tokio::select! {
        failure = session.read(&mut reader) => failure,
        failure = session.write(&mut writer) => failure,
        failure = session.confirm_and_measure() => failure,
    };
    source.front.edges.fetch_sub(1, Relaxed);
    tracing::info!(edge = hello.name, %error, "no longer feeds an edge");
    Err(error)
}

async fn next_message(reader: &mut LinkReader) -> io::Result<proto::Up> {
    loop {
        if let Some(message) = reader.read().await? {
            return proto::Up::decode(message).map_err(invalid);
        }
    }
}

impl Source {
    fn offer(&self) -> proto::Offer {
        let (node, prospect) = (&self.node, control::prospect(&self.node, &self.front));
        let generation = Generation::of(node.cluster_id(), node.ancestry());
        proto::Offer {
            cluster: Some(proto::Cluster {
                id: node.cluster_id().0,
                lineage: node.lineage(),
                origin: generation.origin.0,
                epoch_micros: generation.epoch_micros,
            }),
            name: node.name().into(),
            is_serving: prospect.is_serving,
            prospect: prospect.encode_to_vec().into(),
        }
    }
}

impl Session {
    fn node(&self) -> &Node {
        &self.source.node
    }

    async fn confirm_and_measure(&self) -> io::Result<Infallible> {
        self.node().confirm().await.map_err(io::Error::other)?;
        self.is_confirmed.set(true);
        self.wake.notify_one();
        loop {
            // It asks the disk.
            let node = self.node().clone();
            let half = spawn_blocking(move || node.half_retention()).await?;
            self.half_retention.set(half.map(|it| it.0));
            sleep(2 * BEAT).await;
        }
    }

    async fn read(self: &Rc<Self>, reader: &mut LinkReader) -> io::Result<Infallible> {
        let (mut heard_at, mut checked_at) = (uptime(), uptime());
        loop {
            let read = timeout(SILENCE, reader.read()).await;
            let now = uptime();
            if now >= std::mem::replace(&mut heard_at, now) + SILENCE {
                return Err(io::Error::other("it has been silent, or this node paused"));
            }
            if now >= checked_at + BEAT {
                checked_at = now;
                reader.check_trust()?;
            }
            let Some(message) = read?? else {
                continue;
            };
            let up = proto::Up::decode(message).map_err(invalid)?;
            self.take_all(up.questions);
            up.windows.iter().for_each(|it| self.widen(it));
            up.cancelled_calls.iter().for_each(|id| self.cancel(*id));
            for id in &up.granted_calls {
                self.candidates.borrow_mut().remove(id);
            }
        }
    }

    async fn write(self: &Rc<Self>, writer: &mut LinkWriter) -> io::Result<Infallible> {
        let (node, mut written_at, mut told) = (self.node(), Duration::ZERO, None);
        let mut applied = 0;
        loop {
            let (now, mut down) = (uptime(), proto::Down::default());
            let (mut is_due, mut wait) = (now >= written_at + BEAT, BEAT);
            if self.is_confirmed.get() {
                let mut feeder = self.feeder.borrow_mut();
                let (index, bearings) = node.bearings();
                let state = match feeder.need(&bearings, now) {
                    Need::No => None,
                    Need::IfFree => node.try_state(),
                    Need::Yes => Some(node.state()),
                };
                let look = feeder.look(bearings, state.as_deref(), now);
                drop(state);
                let step = feeder.step(look, node.history());
                applied = if step.has_more { applied } else { index.0 };
                let has_moved = told != Some(step.update.revision);
                is_due |= step.has_news() || (has_moved && now >= written_at + PROGRESS_EVERY);
                if step.has_more {
                    wait = Duration::ZERO;
                } else if step.awaits_state {
                    wait = LOOK_AGAIN;
                } else if (has_moved && !is_due) || !step.cold.is_empty() {
                    wait = PROGRESS_EVERY;
                }
                self.load(step.cold);
                (down.update, down.answers) = (Some(step.update), step.answers);
            }
            if is_due {
                told = down.update.as_ref().map(|it| it.revision);
                down.standing = Some(self.standing(applied));
                node.report_sent(writer.write(&down).await? as u64);
                written_at = now;
                (self.queue_room).add_permits(down.answers.iter().map(answers::queued_bytes).sum());
            }
            if wait.is_zero() {
                tokio::task::yield_now().await;
                continue;
            }
            // A look that finds no news counts too: every entry that the node applies asks for one.
            let rest = self.pace.borrow_mut().rest_after(now, self.gap());
            if !rest.is_zero() {
                // The whole thread sleeps, or each question and each answer would wake it.
                std::thread::sleep(rest);
                tokio::task::yield_now().await;
            }
            let wait = wait.min((written_at + BEAT).saturating_sub(now));
            drop(timeout(wait.saturating_sub(rest), self.wake.notified()).await);
        }
    }

    fn gap(&self) -> Duration {
        Pace::gap(self.source.front.edges.load(Relaxed))
    }

    fn load(self: &Rc<Self>, cold: Vec<tidewater_state::Record>) {
        if !cold.is_empty() && !self.is_loading.replace(true) {
            let session = Rc::clone(self);
            spawn_local(async move {
                // The feeder gives a range up whose values never come.
                _ = session.node().load(cold).await;
                session.is_loading.set(false);
            });
        }
    }

    fn standing(&self, applied: u64) -> proto::Standing {
        let node = self.node();
        let health = *node.health().borrow();
        proto::Standing {
            clock: micros(node.write_clock()),
            gap: micros(self.gap()),
            is_serving: health.serving,
            leader: health.leader.unwrap_or_default().0,
            term: node.led_term().0,
            sync_delay: micros(node.sync_delay()),
            apply_lag: micros(node.apply_lag()),
            half_retention: self.half_retention.get(),
            applied,
            is_stopping: *self.source.front.stopping.borrow(),
        }
    }
}
