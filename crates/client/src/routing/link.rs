//! A connection in use, and the decision to leave it.
//!
//! A node is left when it is dead, not when it is slow: a fleet that reconnects under load only
//! adds to the load. So a call that is slow, or that its caller gave up on, only has the node asked
//! whether it is alive. That question outlives the call, whose timeout may be shorter.
//!
//! If not a byte comes back, another connection is made beside this one. The client moves only if
//! that one is answered while this one is still silent, so it never trades a slow node for none.
//! That dial comes within 0.3 s if the node fails a [knock](tidewater_dial::knock) that another passes.
//! A node that passes is only busy, and gets longer.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use tidewater_dial::KNOCK_PATIENCE;
use tidewater_wire::{Code, Status};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    routing::{
        answers::Answers,
        dial::{Dialler, Peer},
        probe::probe,
    },
    transport::Connection,
};

/// Once a call has waited this long, the node is asked whether it is alive.
const PROBE_INTERVAL: Duration = Duration::from_millis(300);
/// After [`EARLY_PROBE_REST`] without a probe, this is enough. So a node that is usually quick is soon
/// found silent, and one that is always slow gets few more probes for that.
const EARLY_PROBE: Duration = Duration::from_millis(100);
const EARLY_PROBE_REST: Duration = Duration::from_secs(5);
/// The interval doubles up to this. A fleet that waits for a busy node must not fill its link.
const LONGEST_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// A node that is silent for this long is left even if no other answers.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

const SILENT: Status = Status::constant(Code::Unavailable, "the node stopped answering");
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

pub(crate) struct Link {
    id: LinkId,
    connection: Connection,
    dialler: Arc<Dialler>,
    peer: Option<Peer>,
    /// When the last probe was sent.
    probed: Mutex<Option<Instant>>,
    /// Whether another connection is being made, because the node is silent.
    is_suspect: watch::Sender<bool>,
    /// Why the client has left the node, if it has.
    left: watch::Sender<Option<Status>>,
    /// No probe starts before this, or while one is out, so that waiting calls share one.
    next_probe: Mutex<Option<Instant>>,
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

/// Has the node probed unless it is disarmed.
struct Unanswered<'a>(Option<&'a Arc<Link>>);

impl Link {
    /// The `connection` must be the last that the `dialler` made.
    pub fn new(id: LinkId, connection: Connection, dialler: Arc<Dialler>) -> Arc<Self> {
        Arc::new(Self {
            id,
            connection,
            peer: dialler.peer_in_use(),
            probed: Mutex::default(),
            dialler,
            is_suspect: watch::Sender::new(false),
            left: watch::Sender::new(None),
            next_probe: Mutex::new(Some(Instant::now())),
            renewed: Mutex::default(),
            repeats: Arc::default(),
            answers: Mutex::default(),
            cluster: OnceLock::new(),
        })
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
        if self.connection.is_proxied() {
            self.answers.lock().unwrap().note(sent);
        }
    }

    /// A proxy may send new calls to another cluster, and leave open watches on the former. They find
    /// that out when they resume.
    pub fn note_cluster(&self, cluster: u64) {
        if cluster != 0 && *self.cluster.get_or_init(|| cluster) != cluster {
            self.leave(&OTHER_CLUSTER);
        }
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
        let _ = self.is_suspect.subscribe().wait_for(|is| !is).await;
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

    /// Follows the node's `advice` to move, unless the client knows no other node or has just moved.
    pub async fn heed(&self, advice: &Status) {
        if self.is_usable() && self.dialler.try_leaving(self.connection.endpoint()).await {
            self.leave(advice);
        }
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
        let mut unanswered = Unanswered(Some(self));
        let result = tokio::select! {
            biased;
            result = reply => result,
            never = self.keep_probing() => match never {},
        };
        unanswered.0 = None;
        result
    }

    async fn keep_probing(self: &Arc<Self>) -> Infallible {
        let mut interval = PROBE_INTERVAL;
        let probed = *self.probed.lock().unwrap();
        let is_rested = probed.is_none_or(|at| at.elapsed() > EARLY_PROBE_REST);
        sleep(self.round_trip() + if is_rested { EARLY_PROBE } else { interval }).await;
        loop {
            self.leave_if_dead();
            interval = LONGEST_PROBE_INTERVAL.min(interval * 2);
            sleep(interval).await;
        }
    }

    fn round_trip(&self) -> Duration {
        self.peer.map_or(Duration::ZERO, |peer| peer.round_trip)
    }

    fn leave_if_dead(self: &Arc<Self>) {
        let (mut next_probe, now) = (self.next_probe.lock().unwrap(), Instant::now());
        let (true, Ok(runtime)) = (
            next_probe.is_some_and(|due| due <= now) && self.is_usable(),
            Handle::try_current(),
        ) else {
            return;
        };
        *next_probe = None;
        *self.probed.lock().unwrap() = Some(now);
        let link = self.clone();
        runtime.spawn(async move {
            let verdict = tokio::select! {
                biased;
                answer = probe(&link.connection, link.dialler.will_queue()) => answer,
                verdict = link.outwait_silence() => verdict,
                _ = link.ended() => Ok(()),
            };
            if let Err(cause) = verdict {
                link.leave(&cause);
            }
            link.is_suspect.send_replace(false);
            *link.next_probe.lock().unwrap() = Some(Instant::now() + PROBE_INTERVAL);
        });
    }

    /// Fails if the node sends nothing until another has answered, or for too long.
    async fn outwait_silence(&self) -> Result<(), Status> {
        let read = self.connection.bytes_read();
        let is_silent = || self.connection.bytes_read() == read;
        let find_stand_in = async {
            sleep(KNOCK_PATIENCE + self.round_trip()).await;
            let peer = self.peer.filter(|_| is_silent())?;
            Some(self.dialler.stand_in_for(peer).await)
        };
        let find_another = async {
            let mut stand_in = tokio::select! {
                () = sleep(self.dialler.patience()) => None,
                Some(endpoint) = find_stand_in => Some(endpoint),
            };
            while is_silent() {
                if !self.is_suspect.send_replace(true) {
                    self.dialler.grow_patience();
                }
                match self.dialler.dial_from(stand_in.take()).await {
                    Ok(other) if is_silent() => return self.dialler.keep_spare(other),
                    Ok(_) => {}
                    Err(_) => sleep(PROBE_INTERVAL).await,
                }
            }
        };
        let _ = timeout(LONGEST_SILENCE, find_another).await;
        if is_silent() { Err(SILENT) } else { Ok(()) }
    }
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(link) = self.0 {
            link.leave_if_dead();
        }
    }
}
