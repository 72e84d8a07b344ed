//! A connection in use, and the decision to leave it.
//!
//! A node is left when it is dead, not when it is slow: a fleet that reconnects under load only
//! adds to the load. So a call that hears nothing, or that its caller gave up on, only has the node
//! asked whether it is alive. That question outlives the call, whose timeout may be shorter.
//!
//! If not a byte comes back, a search for another node begins. So it does on [`Advice`], if the
//! client's [patience](crate::routing::patience) allows. The client moves only once another node has
//! answered, so it never trades a slow node for none.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_wire::{Code, Status, errors};
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout},
};

use crate::{
    routing::{
        answers::Answers,
        dial::{Dialler, Found},
        patience::{Patience, Traffic},
        probe::probe,
    },
    transport::{Connection, Receiver},
};

/// A node that is silent for this long is left even if no other answers.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// A search for a node that is merely better is given up after this long.
const ADVICE_LASTS: Duration = Duration::from_secs(3);

/// A node that was this slow to greet may have done so only to keep the client, and still be full.
const LATE_GREETING: Duration = Duration::from_secs(1);
/// Until it serves a call, the client looks for room after this long, and whenever that has doubled.
const FIRST_LOOK: Duration = Duration::from_secs(8);
/// Shorter than a late greeting, so that the client does not trade one line for another.
const LOOK_LASTS: Duration = Duration::from_millis(800);

const SILENT: Status = Status::constant(Code::Unavailable, "the node stopped answering");
const ROOM_ELSEWHERE: Status = Status::constant(Code::Unavailable, "another node has room");
const CLOSED: Status = Status::constant(Code::Unavailable, "the connection was closed");
const OTHER_CLUSTER: Status =
    Status::constant(Code::Unavailable, "the connection leads to another cluster");

/// Rises with each connection that a client makes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId(u64);

impl LinkId {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Why a node that is alive should be left.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Advice {
    /// Any new connection may do better, even to the same address, since that may be a balancer's.
    Reconnect,
    /// The node is slow or full. A new connection to it would only wait in its line.
    GoElsewhere,
    /// The client is in its line. This is paced by the time there, and costs no patience.
    LookForRoom,
}

pub(crate) struct Link {
    id: LinkId,
    connection: Connection,
    dialler: Arc<Dialler>,
    address: SocketAddr,
    round_trip: Duration,
    must_be_in: Option<u64>,
    health: watch::Sender<Health>,
    /// When a probe was last answered.
    proved_alive: Mutex<Option<Instant>>,
    /// Whether any call has succeeded here.
    has_served: AtomicBool,
    is_advised: AtomicBool,
    withdrawal: Notify,
    /// Why the client has left the node, if it has.
    left: watch::Sender<Option<Status>>,
    /// When the latest renewal to have been answered was sent, by any session.
    renewed: Mutex<Option<Instant>>,
    /// Each repeat of a read that is out holds a clone.
    repeats: Arc<()>,
    answers: Mutex<Answers>,
    /// The first that a reply has named.
    cluster: OnceLock<u64>,
}

/// More repeats than this could fill a thin link, and keep the renewals waiting.
pub(crate) const MOST_BLIND_REPEATS: usize = 8;

/// Waiting calls share one probe.
#[derive(Clone, Copy, PartialEq)]
enum Health {
    Trusted,
    Questioned,
    /// It has not answered, and another connection is being made.
    Suspect,
}

/// Has the node questioned unless it is disarmed.
struct Unanswered<'a>(Option<&'a Arc<Link>>, Instant);

impl Link {
    pub fn new(id: LinkId, found: Found, dialler: Arc<Dialler>) -> Arc<Self> {
        let link = Arc::new(Self {
            id,
            connection: found.connection,
            dialler,
            address: found.address,
            round_trip: found.round_trip,
            must_be_in: found.must_be_in,
            health: watch::Sender::new(Health::Trusted),
            proved_alive: Mutex::default(),
            has_served: AtomicBool::new(false),
            is_advised: AtomicBool::new(false),
            withdrawal: Notify::new(),
            left: watch::Sender::new(None),
            renewed: Mutex::default(),
            repeats: Arc::default(),
            answers: Mutex::default(),
            cluster: OnceLock::new(),
        });
        if found.took > LATE_GREETING + 4 * found.round_trip {
            tokio::spawn(Self::look_for_room(Arc::downgrade(&link)));
        }
        link
    }

    async fn look_for_room(link: Weak<Self>) -> Option<()> {
        let (began, mut wait) = (
            Instant::now(),
            link.upgrade()?.dialler.patience().spread(FIRST_LOOK),
        );
        loop {
            sleep_until(began + wait).await;
            let link = link
                .upgrade()
                .filter(|it| it.is_usable() && !it.has_served.load(Relaxed))?;
            link.advise(Advice::LookForRoom, &ROOM_ELSEWHERE);
            wait *= 2;
        }
    }

    pub fn id(&self) -> LinkId {
        self.id
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn is_usable(&self) -> bool {
        self.left.borrow().is_none() && !self.connection.is_closed()
    }

    pub fn note_renewal(&self, sent: Instant) {
        let mut renewed = self.renewed.lock().unwrap();
        *renewed = Some(sent).max(*renewed);
    }

    /// Whether a proxy has answered a renewal that was sent after `since`. Then an older one is late
    /// only because of the node that its stream was sent to.
    pub fn has_overtaken(&self, since: Instant) -> bool {
        self.connection.is_proxied() && *self.renewed.lock().unwrap() > Some(since)
    }

    pub fn note_answer(&self, sent: Instant) {
        self.has_served.store(true, Relaxed);
        self.dialler.patience().refill(Instant::now());
        if self.connection.is_proxied() {
            self.answers.lock().unwrap().note(sent);
        }
    }

    /// A proxy may send new calls to another cluster, and leave open watches on the former. They find
    /// that out when they resume.
    pub fn note_cluster(&self, cluster: u64) {
        if cluster == 0 {
            return;
        }
        match *self.cluster.get_or_init(|| cluster) == cluster {
            true => self.dialler.cluster.store(cluster, Relaxed),
            false => self.leave(&OTHER_CLUSTER),
        }
    }

    /// The cluster that the node has yet to prove itself to be in.
    pub fn must_be_in(&self) -> Option<u64> {
        self.must_be_in.filter(|_| self.cluster.get().is_none())
    }

    /// Whether a request that a proxy has not answered in time only waits behind earlier ones.
    pub fn is_queued(&self, sent: Instant, patience: Duration) -> bool {
        self.answers.lock().unwrap().show_queue(sent, patience)
    }

    /// Whether a read that was `sent` and is late may be repeated. Unless it has been overtaken, it may
    /// only be waiting behind the client's own traffic. Keep the result while the repeat is out.
    pub fn admit_repeat(&self, sent: Instant) -> Option<Arc<()>> {
        let has_room = Arc::strong_count(&self.repeats) <= MOST_BLIND_REPEATS;
        (has_room || self.has_overtaken(sent)).then(|| self.repeats.clone())
    }

    /// Waits while the node is suspected, since a write that is sent to it may never be answered.
    pub async fn verdict(&self) {
        let mut health = self.health.subscribe();
        let _ = health.wait_for(|&health| health != Health::Suspect).await;
    }

    /// Waits until the link is not usable, and says why. It does not keep the connection open.
    pub fn ended(&self) -> impl Future<Output = Status> + use<> {
        let (left, closed) = (self.left(), self.connection.closed());
        async move {
            tokio::select! {
                biased;
                cause = left => cause,
                () = closed => CLOSED,
            }
        }
    }

    fn left(&self) -> impl Future<Output = Status> + use<> {
        let mut left = self.left.subscribe();
        async move {
            let cause = left.wait_for(Option::is_some).await;
            cause.ok().and_then(|cause| cause.clone()).unwrap_or(CLOSED)
        }
    }

    /// Sends new calls and open streams to another node. Writes in flight may still finish here.
    pub fn leave(&self, cause: &Status) {
        self.left
            .send_modify(|left| _ = left.get_or_insert_with(|| cause.clone()));
    }

    /// Looks for a better node in the background, and leaves for `cause` if it finds one. Advice that
    /// the client cannot afford is forgotten, since a lasting cause repeats it.
    pub fn advise(self: &Arc<Self>, advice: Advice, cause: &Status) {
        if !self.is_usable() || self.is_advised.swap(true, Relaxed) {
            return;
        }
        let (link, cause) = (self.clone(), cause.clone());
        let lasts = match advice {
            Advice::LookForRoom => LOOK_LASTS + 2 * self.round_trip,
            _ => ADVICE_LASTS,
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = link.ended() => {}
                () = link.withdrawal.notified() => {}
                found = timeout(lasts, link.follow(advice, &cause)) => if found == Ok(true) {
                    link.leave(&cause);
                },
            }
            link.end_search();
            link.is_advised.store(false, Relaxed);
        });
    }

    /// The node has served the client after all.
    pub fn withdraw_advice(&self) {
        self.withdrawal.notify_waiters();
    }

    async fn follow(&self, advice: Advice, cause: &Status) -> bool {
        let shunned = (advice != Advice::Reconnect).then_some(self.address);
        (shunned.is_none()
            || self
                .dialler
                .knows_other_than(self.connection.endpoint())
                .await)
            && (advice == Advice::LookForRoom
                || self.dialler.take_advice(cause.is(&errors::NO_LEADER)))
            && self.dialler.find_spare(shunned).await
    }

    /// After the link's end, its dials go on for whoever needs the next one.
    fn end_search(&self) {
        if self.is_usable() {
            self.dialler.end_search();
        }
    }

    /// Waits for as long as a node that is alive is given.
    pub async fn wait_long(&self) {
        let began = Instant::now();
        self.dialler.wait(|patience| began + patience.long()).await;
    }

    /// Waits for `reply`, unless the client leaves this node first.
    pub async fn unless_left<T>(
        &self,
        reply: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        tokio::select! {
            biased;
            result = reply => result,
            // Not the cause, which may be a refusal of another call and says nothing of this one.
            _ = self.left() => Err(SILENT),
        }
    }

    /// Waits for `reply`. If it is slow because the node is dead, the client leaves the node.
    pub async fn probing<T>(self: &Arc<Self>, reply: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        let mut unanswered = Unanswered(Some(self), asked);
        let result = tokio::select! {
            biased;
            result = reply => result,
            never = self.keep_probing(asked) => match never {},
        };
        unanswered.0 = None;
        result
    }

    async fn keep_probing(self: &Arc<Self>, asked: Instant) -> Infallible {
        while self.is_usable() {
            (self.dialler)
                .wait(|patience| self.probe_due(patience, asked))
                .await;
            self.question(None);
            let mut health = self.health.subscribe();
            let _ = health.wait_for(|&health| health == Health::Trusted).await;
        }
        std::future::pending().await
    }

    fn probe_due(&self, patience: &Patience, asked: Instant) -> Instant {
        patience.probe_due(Traffic {
            asked,
            heard: self.connection.last_heard().unwrap_or(asked),
            proved_alive: *self.proved_alive.lock().unwrap(),
            round_trip: self.round_trip,
        })
    }

    /// Probes the node, and leaves it if it is dead. For a request that was `abandoned`, it does so only
    /// if nothing has come by the time that the request would have had.
    fn question(self: &Arc<Self>, abandoned: Option<Instant>) {
        let begin = |health: &mut Health| {
            let was_trusted = *health == Health::Trusted;
            if was_trusted {
                *health = Health::Questioned;
            }
            was_trusted
        };
        let Ok(runtime) = Handle::try_current() else {
            return;
        };
        if !self.is_usable() || !self.health.send_if_modified(begin) {
            return;
        }
        let (link, heard) = (self.clone(), self.connection.last_heard());
        runtime.spawn(async move {
            let byte = link.connection.next_byte();
            if link.connection.last_heard() == heard {
                let mut reply = None;
                tokio::select! {
                    biased;
                    () = byte => {}
                    _ = link.ended() => {}
                    () = link.outwait_silence(abandoned, &mut reply) => link.leave(&SILENT),
                }
                if let Some(mut reply) = reply {
                    *link.proved_alive.lock().unwrap() = link.connection.last_heard();
                    // A call that is dropped before its status would be reset.
                    tokio::spawn(timeout(LONGEST_SILENCE, async move { reply.only().await }));
                }
            }
            link.end_search();
            link.health.send_replace(Health::Trusted);
        });
    }

    /// Returns when the node is to be left. Any byte from it cancels this.
    async fn outwait_silence(&self, abandoned: Option<Instant>, reply: &mut Option<Receiver>) {
        if let Some(asked) = abandoned {
            (self.dialler)
                .wait(|patience| self.probe_due(patience, asked))
                .await;
        }
        let grace = self.dialler.patience().short(self.round_trip);
        self.dialler.patience().spend();
        *reply = probe(&self.connection).ok();
        let probed = Instant::now();
        (self.dialler)
            .wait(|patience| probed + grace.min(patience.short(self.round_trip)))
            .await;
        self.health.send_replace(Health::Suspect);
        let _ = timeout(LONGEST_SILENCE, self.dialler.find_spare(None)).await;
    }
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Self(Some(link), asked) = *self
            && link.connection.last_heard() < Some(asked)
        {
            link.question(Some(asked));
        }
    }
}
