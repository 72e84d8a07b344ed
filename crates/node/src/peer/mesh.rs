//! Keeps a control and a bulk link open to every peer.
//!
//! Both ends dial, so either one knowing the other's address is enough: that is how a replica, or
//! a member that we have not yet heard of, gets its answers. Where both connections are up, both
//! ends write to the one that the lower id dialled, so that TCP's acknowledgements ride on the
//! replies instead of costing a packet each.
//!
//! Dialling, accepting and handshakes are tasks on the `peers` thread. The [`Mesh`] itself belongs to
//! whichever thread is running consensus, which reads and writes the open links.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tidewater_consensus::{Membership, Occupant};
use tidewater_dial::Places;
use tidewater_wire::{NodeId, Url};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
    task::AbortHandle,
};

use super::{
    call::Caller,
    directory::Directory,
    frame::Kind,
    handshake::{Connection, Credentials, GREETING_TIMEOUT, Lane, Refusal},
    link::{Event, Link, PING_INTERVAL, Slot},
    listener::Listener,
    poller::Poller,
    socket::Socket,
};
use crate::metrics::Metrics;

/// One poll takes this many events from the tasks.
const MAX_EVENTS: usize = 256;
/// One poll reads this much from a link, so that no peer starves the others or the timers.
const BYTES_PER_READ: usize = 1 << 20;
const MAX_GREETINGS: usize = 128;
const FIRST_REDIAL: Duration = Duration::from_millis(5);
pub const SLOWEST_REDIAL: Duration = Duration::from_millis(250);
/// A misconfigured peer calls several times a second, and one line says it all.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);
const LANES: [Lane; 2] = [Lane::Control, Lane::Bulk];

/// What the mesh tells its owner.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    Message(NodeId, Bytes),
    /// Another piece has come of a message on the bulk lane that is taking long.
    Trickle(NodeId),
    /// Both lanes to the peer are open.
    Up(NodeId),
    /// One no longer is. Messages may have been lost.
    Down(NodeId),
    /// A node has answered at one of the sources' URLs.
    Source,
    /// The peer is up, and an attempt to dial it has failed.
    Undialled(NodeId),
    /// The peer is down, and nothing listens at one of its URLs.
    Refused(NodeId),
    /// Another node listens at this one's URL.
    Occupied(NodeId, Occupant),
}

pub struct Mesh {
    tasks: Arc<Tasks>,
    runtime: Handle,
    from_tasks: mpsc::Receiver<Event>,
    /// What the last poll found, and [`Mesh::try_next`] has yet to handle.
    events: VecDeque<Event>,
    links: HashMap<Slot, Arc<Link>>,
    /// Every open link by the token of its events, also one whose slot a newer link has taken.
    polled: HashMap<u64, (Slot, Arc<Link>)>,
    /// The links that may have something to write, in the order in which they got it.
    unflushed: Vec<Arc<Link>>,
    scratch: Vec<u8>,
    /// Dialled whether or not they are members.
    sources: Vec<Url>,
    /// Those who answered there, for as long as a link to them is open.
    at_sources: BTreeSet<NodeId>,
    dialers: HashMap<NodeId, (Vec<Url>, [AbortHandle; 2])>,
}

/// What the connections' tasks share.
struct Tasks {
    credentials: Credentials,
    events: mpsc::Sender<Event>,
    poller: Arc<Poller>,
    directory: Directory,
    metrics: Arc<Metrics>,
    answer_calls: Box<dyn Fn(Connection) + Send + Sync>,
    last_complaint: Mutex<Option<Instant>>,
    /// The peer, and its run, at the other end of each open link.
    boots: Mutex<Vec<(NodeId, u64, Arc<Link>)>>,
}

impl Mesh {
    /// Starts accepting, and dialling a replica's `sources`, on the current runtime. Connections
    /// for calls go to `answer_calls`. `poller` has an event whenever [`poll`](Self::poll) is due.
    pub fn start(
        caller: &Caller,
        listeners: Vec<Listener>,
        sources: Vec<Url>,
        metrics: Arc<Metrics>,
        poller: Arc<Poller>,
        answer_calls: impl Fn(Connection) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (sender, from_tasks) = mpsc::channel(MAX_EVENTS);
        let tasks = Arc::new(Tasks {
            credentials: caller.credentials.clone(),
            events: sender,
            poller,
            directory: caller.directory.clone(),
            metrics,
            answer_calls: Box::new(answer_calls),
            last_complaint: Mutex::default(),
            boots: Mutex::default(),
        });
        for Listener { socket, secure } in listeners {
            tokio::spawn(tasks.clone().listen(TcpListener::from_std(socket)?, secure));
        }
        let mesh = Self {
            tasks,
            runtime: Handle::current(),
            from_tasks,
            events: VecDeque::new(),
            links: HashMap::new(),
            polled: HashMap::new(),
            unflushed: Vec::new(),

            scratch: vec![0; BYTES_PER_READ],
            sources,
            at_sources: BTreeSet::new(),
            dialers: HashMap::new(),
        };
        for url in mesh.sources.chunks(1) {
            mesh.spawn_dialers(None, url);
        }
        Ok(mesh)
    }

    /// Dials these members from now on, and no others.
    pub fn set_members(&mut self, membership: &Membership) {
        let credentials = &self.tasks.credentials;
        credentials.format.store(membership.format, Relaxed);
        credentials.bar.set_members(membership);
        if self.sources.is_empty() {
            credentials.members.store(membership.version, Relaxed);
        }
        let members: BTreeMap<_, (_, Vec<Url>)> = (membership.members.iter())
            .filter(|(_, member)| member.id != credentials.member)
            .map(|(peer, member)| {
                let urls = member.peer_urls.iter().filter_map(|url| url.parse().ok());
                (*peer, (member.id, urls.collect()))
            })
            .collect();
        self.dialers.retain(|peer, (urls, dialers)| {
            let unchanged = members.get(peer).is_some_and(|(_, now)| now == urls);
            if !unchanged {
                dialers.iter().for_each(AbortHandle::abort);
            }
            unchanged
        });
        for (peer, (member, urls)) in members {
            let is_source = urls.iter().any(|url| self.sources.contains(url));
            let covered = is_source || self.dialers.contains_key(&peer);
            if !urls.is_empty() && !covered {
                let dialers = self.spawn_dialers(Some((peer, member)), &urls);
                self.dialers.insert(peer, (urls, dialers));
            }
        }
    }

    /// `peer` is an incarnation and its member.
    fn spawn_dialers(&self, peer: Option<(NodeId, NodeId)>, urls: &[Url]) -> [AbortHandle; 2] {
        LANES.map(|lane| {
            let dialling = self.tasks.clone().dial(peer, urls.to_vec(), lane);
            self.runtime.spawn(dialling).abort_handle()
        })
    }

    /// The nodes at the sources' URLs that are up.
    pub fn sources(&self) -> Vec<NodeId> {
        let known = self.at_sources.iter().copied();
        known.filter(|&peer| self.is_up(peer)).collect()
    }

    /// Queues the message that `write` encodes, or drops it if there is no link.
    pub fn send(&mut self, peer: NodeId, lane: Lane, write: impl FnOnce(&mut BytesMut)) {
        if let Some(link) = self.link(peer, lane).cloned() {
            link.queue(Kind::Message, write);
            self.unflushed.push(link);
        }
    }

    /// Sends what has been queued, in one write for each link.
    pub fn flush(&mut self) {
        self.unflushed.drain(..).for_each(|link| link.flush());
    }

    /// Reads the links that are ready, without blocking. Returns whether the poller had any event,
    /// its timer and its waker included.
    pub fn poll(&mut self) -> bool {
        let (poller, queueing) = (&self.tasks.poller, &self.tasks.metrics.queueing);
        let has_event = poller.poll(|token| {
            if let Some((_, link)) = self.polled.get(&token) {
                link.receive(&mut self.scratch, &mut self.events, queueing);
                link.flush();
            }
        });
        let from_tasks = std::iter::from_fn(|| self.from_tasks.try_recv().ok());
        self.events.extend(from_tasks.take(MAX_EVENTS));
        has_event || !self.events.is_empty()
    }

    /// The next thing that the last [`poll`](Self::poll) found.
    pub fn try_next(&mut self) -> Option<Arrival> {
        loop {
            let event = self.events.pop_front()?;
            if let Some(arrival) = self.handle(event) {
                return Some(arrival);
            }
        }
    }

    fn handle(&mut self, event: Event) -> Option<Arrival> {
        match event {
            Event::Message(peer, body) => Some(Arrival::Message(peer, body)),
            Event::Trickle(peer) => Some(Arrival::Trickle(peer)),
            Event::DialFailed(peer, _) if self.is_up(peer) => Some(Arrival::Undialled(peer)),
            Event::DialFailed(peer, kind) => {
                (kind == io::ErrorKind::ConnectionRefused).then_some(Arrival::Refused(peer))
            }
            Event::CallBack(peer) => {
                self.runtime.spawn(self.tasks.clone().call_back(peer));
                None
            }
            Event::Source(peer) => self.at_sources.insert(peer).then_some(Arrival::Source),
            Event::Occupied(peer, by) => Some(Arrival::Occupied(peer, by)),
            Event::Opened(slot, link) => {
                self.polled.insert(link.register()?, (slot, link.clone()));
                // TLS may hold frames that came with the greeting, of which the poller knows nothing.
                link.receive(
                    &mut self.scratch,
                    &mut self.events,
                    &self.tasks.metrics.queueing,
                );
                link.flush();
                let was_up = self.is_up(slot.peer);
                self.links.insert(slot, link);
                (!was_up && self.is_up(slot.peer)).then_some(Arrival::Up(slot.peer))
            }
            Event::Closed(slot, link) => {
                self.polled.retain(|_, (_, open)| !Arc::ptr_eq(open, &link));
                let was_up = self.is_up(slot.peer);
                // The peer may have dialled again before we noticed the old link's end.
                if Arc::ptr_eq(self.links.get(&slot)?, &link) {
                    self.links.remove(&slot);
                    // Nothing is written to a link that has lost its slot, so its peer must dial again.
                    let ousted = self.polled.values().filter(|(its, _)| *its == slot);
                    ousted.for_each(|(_, link)| link.close());
                }
                if LANES
                    .iter()
                    .all(|&lane| self.link(slot.peer, lane).is_none())
                {
                    self.at_sources.remove(&slot.peer);
                }
                (was_up && !self.is_up(slot.peer)).then_some(Arrival::Down(slot.peer))
            }
        }
    }

    fn is_up(&self, peer: NodeId) -> bool {
        LANES.iter().all(|&lane| self.link(peer, lane).is_some())
    }

    fn link(&self, peer: NodeId, lane: Lane) -> Option<&Arc<Link>> {
        let preferred = self.tasks.credentials.id < peer;
        [preferred, !preferred].into_iter().find_map(|dialled| {
            self.links.get(&Slot {
                peer,
                lane,
                dialled,
            })
        })
    }
}

impl Tasks {
    async fn tell(&self, event: Event) {
        // Sending fails only when the node is stopping.
        let _ = self.events.send(event).await;
        self.poller.wake();
    }

    async fn listen(self: Arc<Self>, listener: TcpListener, secure: bool) {
        let mut greetings = Places::new(MAX_GREETINGS);
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let (tasks, mut place) = (self.clone(), greetings.take(address.ip()).await);
                    tokio::spawn(async move {
                        if !place.is_kept_by(&socket, GREETING_TIMEOUT).await {
                            return;
                        }
                        let connection = tasks.greet(socket, address, secure).await;
                        drop(place);
                        match connection {
                            Some(call)
                                if matches!(
                                    call.lane,
                                    Lane::Calls | Lane::Edge | Lane::EdgeControl
                                ) =>
                            {
                                (tasks.answer_calls)(call);
                            }
                            Some(call) if call.lane == Lane::Answers => {
                                tasks.directory.callbacks.deliver(call);
                            }
                            Some(connection) => tasks.carry(connection, false).await,
                            None => {}
                        }
                    });
                }
                Err(error) => {
                    self.complain("cannot accept a peer", &"the peer port", &error);
                    tokio::time::sleep(SLOWEST_REDIAL).await;
                }
            }
        }
    }

    async fn greet(&self, socket: TcpStream, from: SocketAddr, secure: bool) -> Option<Connection> {
        let greeted = self.credentials.accept(socket, secure).await;
        // One that only hangs up is a TCP health check, or a peer that has just stopped.
        let has_failed = |error: &io::Error| {
            !matches!(
                error.kind(),
                io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset
            )
        };
        if greeted.as_ref().is_err_and(has_failed) {
            self.metrics.handshakes_failed.inc();
        }
        greeted
            .inspect_err(|error| self.complain("refused a peer", &from, error))
            .ok()
    }

    async fn dial(self: Arc<Self>, peer: Option<(NodeId, NodeId)>, urls: Vec<Url>, lane: Lane) {
        let (peer, member) = peer.unzip();
        let metrics = member.map(|member| self.metrics.peer(member));
        let mut pause = FIRST_REDIAL;
        let mut complained: HashMap<String, Instant> = HashMap::new();
        let mut complain = |url: &Url, error: &io::Error| {
            complained.retain(|_, at| at.elapsed() < COMPLAINT_INTERVAL);
            complained
                .entry(format!("{url} {error}"))
                .or_insert_with(|| {
                    tracing::warn!(address = %url, %error, "cannot connect to a peer");
                    Instant::now()
                });
        };
        for url in urls.iter().cycle() {
            match self.credentials.dial(url, peer, lane).await {
                Ok(connection) => {
                    self.directory.insert(connection.peer, url.clone());
                    if peer.is_none() {
                        self.tell(Event::Source(connection.peer)).await;
                    }
                    // A task of its own, so that the mesh hears of its end even if this dialer
                    // is stopped. A removed member also still learns of its removal that way.
                    let tasks = self.clone();
                    let carrying = tokio::spawn(async move { tasks.carry(connection, true).await });
                    carrying.await.expect("links are never aborted");
                    pause = FIRST_REDIAL;
                }
                // One lane speaks for both, and says each thing once in a while.
                Err(error) if lane == Lane::Control => {
                    if let Some(metrics) = &metrics {
                        metrics.sent_failures.inc();
                    }
                    if let Some(peer) = peer {
                        self.tell(Event::DialFailed(peer, error.kind())).await;
                    }
                    let refusal = error
                        .get_ref()
                        .and_then(|inner| inner.downcast_ref::<Refusal>());
                    if let Some((peer, by)) = peer.zip(refusal.and_then(|refusal| refusal.by)) {
                        self.tell(Event::Occupied(peer, by)).await;
                    }
                    complain(url, &error);
                }
                // The control lane stays open to a barred certificate.
                Err(error) if error.to_string().contains(super::certificate_bar::BARRED) => {
                    complain(url, &error)
                }
                Err(_) => {}
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(SLOWEST_REDIAL);
        }
    }

    async fn call_back(self: Arc<Self>, peer: NodeId) {
        if let Some(url) = self.directory.url(peer)
            && let Ok(call) = self.credentials.dial(&url, Some(peer), Lane::Answers).await
        {
            (self.answer_calls)(call);
        }
    }

    async fn carry(&self, connection: Connection, dialled: bool) {
        let Connection {
            peer,
            member,
            boot,
            lane,
            ..
        } = connection;
        let slot = Slot {
            peer,
            lane,
            dialled,
        };
        let socket = match Socket::new(connection.stream) {
            Ok(socket) => socket,
            Err(error) => return self.complain("cannot use a link", &peer, &error),
        };
        let (poller, metrics) = (self.poller.clone(), self.metrics.peer(member));
        let link = Arc::new(Link::new(slot, socket, poller, metrics));
        if lane == Lane::Control && !dialled {
            self.directory.callbacks.note_link(peer, &link);
        }
        self.boots.lock().push((peer, boot, link.clone()));
        self.tell(Event::Opened(slot, link.clone())).await;
        let error = tokio::select! {
            biased;
            error = link.keep_alive() => error,
            error = self.watch_for_clone(peer, boot, &link) => error,
            error = connection.trust.lost() => {
                tracing::warn!(%peer, %error, "closed a link to a peer");
                error
            }
        };
        let error = link.fail(error);
        {
            let mut boots = self.boots.lock();
            let at = boots.iter().position(|open| Arc::ptr_eq(&open.2, &link));
            boots.swap_remove(at.expect("it was added above"));
        }
        tracing::debug!(%peer, ?lane, %error, "a peer link closed");
        self.tell(Event::Closed(slot, link)).await;
    }

    /// Never ends. A peer's earlier run falls silent before its next one begins, so one that is heard
    /// beside this link is on a clone of its disk. Each could complete another majority.
    async fn watch_for_clone(&self, peer: NodeId, boot: u64, link: &Link) -> io::Error {
        loop {
            tokio::time::sleep(PING_INTERVAL).await;
            let is_heard_beside = |heard: &Link, other: &Link| {
                heard.heard_at() > other.opened + PING_INTERVAL
                    && heard.heard_at().elapsed() < PING_INTERVAL * 3
            };
            let (mut is_doubled, mut are_both_running) = (false, false);
            for (id, run, other) in self.boots.lock().iter() {
                if *id == peer && *run != boot && is_heard_beside(other, link) {
                    is_doubled = true;
                    are_both_running |= is_heard_beside(link, other);
                }
            }
            link.is_ignored.store(is_doubled, Relaxed);
            if are_both_running {
                let error = io::Error::other(
                    "its disk has been cloned, and both are ignored: stop one of them",
                );
                self.complain(
                    "two processes are running as one incarnation",
                    &peer,
                    &error,
                );
            }
        }
    }

    /// Warns of what an operator must fix. A peer that is merely down is reported elsewhere.
    fn complain(&self, what: &str, address: &dyn std::fmt::Display, error: &io::Error) {
        use io::ErrorKind::*;
        let down = matches!(
            error.kind(),
            ConnectionRefused | ConnectionReset | BrokenPipe | TimedOut | UnexpectedEof
        );
        let mut last = self.last_complaint.lock();
        if !down && last.is_none_or(|last| last.elapsed() > COMPLAINT_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!(%address, %error, "{what}");
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::peer::new_runtime;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn start(id: u64, boot: u64, listeners: Vec<Listener>, sources: Vec<Url>) -> Mesh {
        let caller = Caller::new(Credentials {
            id: NodeId(id),
            boot,
            ..Credentials::default()
        });
        let poller = Arc::new(Poller::new().unwrap());
        Mesh::start(&caller, listeners, sources, Arc::default(), poller, drop).unwrap()
    }

    impl Mesh {
        async fn next(&mut self) -> Arrival {
            loop {
                self.poll();
                match self.try_next() {
                    Some(arrival) => return arrival,
                    None => sleep(Duration::from_millis(1)).await,
                }
            }
        }
    }

    /// A run of node 2 that sends its number to node 1, until the result is dropped. It falls silent,
    /// with its links open, as it takes a message.
    fn run_sender(boot: u8, url: Url) -> std::sync::mpsc::SyncSender<()> {
        let (running, stopped) = std::sync::mpsc::sync_channel(0);
        let sending = async move {
            let mut mesh = start(2, boot.into(), Vec::new(), vec![url]);
            while stopped.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                mesh.poll();
                while mesh.try_next().is_some() {}
                mesh.send(NodeId(1), Lane::Control, |out| out.put_u8(boot));
                mesh.flush();
                sleep(Duration::from_millis(20)).await;
            }
            _ = stopped.recv();
        };
        std::thread::spawn(|| new_runtime().unwrap().block_on(sending));
        running
    }

    async fn next_sender(mesh: &mut Mesh) -> u8 {
        loop {
            if let Arrival::Message(_, body) = mesh.next().await {
                return body[0];
            }
        }
    }

    /// Node 1, and its URL.
    fn start_listening() -> (Mesh, Url) {
        let mut url: Url = "http://127.0.0.1:0".parse().unwrap();
        let listener = Listener::bind(&url, &Credentials::default()).unwrap();
        url.port = listener.socket.local_addr().unwrap().port();
        (start(1, 1, vec![listener], Vec::new()), url)
    }

    #[tokio::test]
    async fn a_run_that_fell_silent_is_not_taken_for_a_clone_of_the_next() {
        let (mut mesh, url) = start_listening();
        let first = run_sender(1, url.clone());
        let hear = async |mesh: &mut Mesh, boot| {
            while next_sender(mesh).await != boot {}
            let since = Instant::now();
            while since.elapsed() < PING_INTERVAL * 4 {
                next_sender(mesh).await;
            }
        };
        timeout(PATIENCE, hear(&mut mesh, 1)).await.unwrap();
        first.send(()).unwrap();
        let _second = run_sender(2, url);
        timeout(PATIENCE, hear(&mut mesh, 2)).await.unwrap();
        assert_eq!(*mesh.tasks.last_complaint.lock(), None);
    }

    #[tokio::test]
    async fn a_peer_is_up_again_after_another_link_in_its_name_has_come_and_gone() {
        let (mut mesh, url) = start_listening();
        let story = async {
            let _original = run_sender(1, url.clone());
            while mesh.next().await != Arrival::Up(NodeId(2)) {}
            let other = run_sender(2, url);
            while mesh.polled.len() < 2 * LANES.len() {
                _ = timeout(Duration::from_millis(10), mesh.next()).await;
            }
            drop(other);
            while mesh.next().await != Arrival::Down(NodeId(2)) {}
            while mesh.next().await != Arrival::Up(NodeId(2)) {}
        };
        timeout(PATIENCE, story).await.unwrap();
    }

    #[tokio::test]
    async fn two_runs_of_one_incarnation_are_both_ignored_until_one_stops() {
        let (mut mesh, url) = start_listening();
        let _original = run_sender(1, url.clone());
        assert_eq!(timeout(PATIENCE, next_sender(&mut mesh)).await, Ok(1));

        let (clone, began) = (run_sender(2, url), Instant::now());
        let silence = async {
            while timeout(PING_INTERVAL * 4, next_sender(&mut mesh))
                .await
                .is_ok()
            {}
        };
        timeout(PATIENCE, silence).await.expect("both are ignored");
        while mesh.tasks.last_complaint.lock().is_none() {
            _ = timeout(PING_INTERVAL, mesh.next()).await;
            assert!(began.elapsed() < PATIENCE * 2, "the clone is not reported");
        }
        drop(clone);
        let heard_again = async { while next_sender(&mut mesh).await != 1 {} };
        timeout(PATIENCE, heard_again).await.expect("one is heard");
    }
}
