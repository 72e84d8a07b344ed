//! Choosing a node.
//!
//! Each client shuffles the endpoints for itself, which spreads a fleet evenly. A node that has
//! asked the client to stay away is passed over until then, and the others are not. Nodes that
//! were learned from the cluster come after those that were given, and so do [remote](crate::routing::sites) ones.
//!
//! A client with a session to renew does dial a node that has asked it to stay away, as a last
//! resort. Nodes let renewals pass, and staying away would cost the session.
//!
//! It also makes one more dial whenever half of the time until doubt has gone, even to an endpoint
//! that it is dialling already. A balancer may send that one to a node that is not paused, and after
//! lost packets it is sooner than the kernel's next try.
//!
//! The given endpoint that it has just left may be a proxy, with the learned nodes behind a firewall.
//! So while those are silent, it is dialled beside each further one.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_dial::{KNOCK_AFTER, KNOCK_PATIENCE, KnockBudget, Race, find_stand_in, knock};
use tidewater_wire::{Code, Method, Status, pb};
use tokio::{
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    routing::probe::probe,
    transport::{Connection, Endpoint, Metadata, NO_ANSWER, NewestGeneration, Options},
};

/// An endpoint gets this head start before the next one is dialled beside it, unless it fails a knock.
const DIAL_STAGGER: Duration = Duration::from_millis(500);
/// However near a session is to doubt, a dial gets this head start.
const LEAST_STAGGER: Duration = Duration::from_millis(100);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// While every port is closed, dials are about this far apart, in place of rounds with long pauses.
/// A refused connection costs a node no handshake, and the client soon finds a cluster that is back.
const SPACING_AFTER_REFUSAL: Duration = Duration::from_millis(160);
/// A session that is nearer to doubt than this cannot wait for a node's turn, so all are dialled together.
const LEAST_TIME_FOR_SPACING: Duration = Duration::from_secs(3);
/// An answer that took longer than this is put down to load, and not to distance.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);

/// How long a probe may go without a byte in return before another node is dialled. It doubles each
/// time that happens, so that a fleet on slow nodes moves once at most, and not round and round.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_RESETS_AFTER: Duration = Duration::from_secs(30);

const CROWDS_LAST: Duration = Duration::from_secs(60);
/// For this long after a failed dial, a node is no reason to leave another.
const FAILURES_LAST: Duration = Duration::from_secs(10);
/// A client that has lately left or failed to reach this many local nodes takes their site for down.
const FAILURES_PER_SITE: usize = 2;
/// A client that has left a slow node stays on the next for this long, if that is slow too.
const VAIN_SEARCH_LASTS: Duration = Duration::from_secs(10);
/// A client with a session stays away from all nodes for no longer than this.
const LONGEST_WAIT_WITH_SESSION: Duration = Duration::from_secs(1);

/// Each failed call asks for the time until doubt, so one look at all sessions serves for this long.
const SCAN_LASTS: Duration = Duration::from_millis(50);

/// Says how soon a session falls into doubt, unless it has already.
type Countdown = dyn Fn() -> Option<Duration> + Send + Sync;

pub(crate) struct Dialler {
    pub options: Options,
    pub generation: Arc<NewestGeneration>,
    knocks: Arc<KnockBudget>,
    state: Mutex<State>,
    /// One for each session that is being renewed.
    sessions: Mutex<Vec<Weak<Countdown>>>,
    last_scan: Mutex<Option<Scan>>,
}

#[derive(Clone, Copy)]
struct Scan {
    ended: Instant,
    next_doubt: Option<Instant>,
}

struct State {
    /// In the order to try them, but for the one in use, which is tried last.
    nodes: Vec<Node>,
    in_use: Option<Endpoint>,
    /// What its name stood for.
    peer_in_use: Option<Peer>,
    /// Whether the last round of dials found every port closed.
    are_ports_closed: bool,
    /// A connection that was made beside a silent one.
    spare: Option<Connection>,
    /// And when it last grew.
    patience: (Duration, Instant),
    /// When a node last asked the client to stay away, or none could be reached.
    last_sign_of_crowds: Option<Instant>,
    /// When the client last left a node on its own advice.
    left_slow_node: Option<Instant>,
}

/// The other end of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Peer {
    address: SocketAddr,
    /// How long its first health check took, up to [`LONGEST_ROUND_TRIP`].
    pub round_trip: Duration,
}

struct Node {
    endpoint: Endpoint,
    not_before: Instant,
    /// When a dial last failed.
    failed: Option<Instant>,
    /// The cluster that named it, unless it was given.
    learned_from: Option<u64>,
    /// It was given as a node of another site.
    is_remote: bool,
    /// When the client last moved away from it.
    left: Option<Instant>,
}

impl Dialler {
    pub fn new(mut endpoints: Vec<Endpoint>, options: Options) -> Self {
        endpoints.shuffle(&mut rand::rng());
        let not_before = Instant::now();
        let nodes = endpoints.into_iter().map(Node::new);
        let state = State {
            nodes: nodes.collect(),
            in_use: None,
            peer_in_use: None,
            are_ports_closed: false,
            spare: None,
            patience: (FIRST_PATIENCE, not_before),
            last_sign_of_crowds: None,
            left_slow_node: None,
        };
        Self {
            options,
            generation: Arc::default(),
            knocks: Arc::default(),
            state: Mutex::new(state),
            sessions: Mutex::default(),
            last_scan: Mutex::default(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn given(&self) -> Vec<Endpoint> {
        let state = self.state();
        let given = state
            .nodes
            .iter()
            .filter(|node| node.learned_from.is_none());
        given.map(|node| node.endpoint.clone()).collect()
    }

    /// An endpoint that is known already stays as it is.
    pub fn add_remote(&self, mut endpoints: Vec<Endpoint>) {
        endpoints.shuffle(&mut rand::rng());
        let nodes = &mut self.state().nodes;
        for endpoint in endpoints {
            if nodes.iter().all(|node| node.endpoint != endpoint) {
                nodes.insert(
                    0,
                    Node {
                        is_remote: true,
                        ..Node::new(endpoint)
                    },
                );
            }
        }
    }

    /// Whether the client has remote endpoints, and this is not a local one.
    pub fn is_in_other_site(&self, endpoint: &Endpoint) -> bool {
        let state = self.state();
        let mut local = state.nodes.iter().filter(|node| node.is_local());
        state.has_remote_nodes() && local.all(|node| node.endpoint != *endpoint)
    }

    /// Connects to one local endpoint, if that is serving.
    pub async fn dial_local(&self) -> Option<(Connection, Peer)> {
        let endpoint = {
            let state = self.state();
            let local = (state.nodes.iter()).filter(|node| node.is_local() && node.is_promising());
            local.choose(&mut rand::rng())?.endpoint.clone()
        };
        let generation = self.generation.clone();
        connect(&endpoint, &self.options, generation, self.race())
            .await
            .ok()
    }

    /// Has the next [`Self::dial`] return what [`Self::dial_local`] found.
    pub fn move_to(&self, connection: Connection, peer: Peer) {
        self.state().settle_on(connection.endpoint().clone(), peer);
        self.keep_spare(connection);
    }

    /// Only the first two are knocked on. A whole site may be silent, so the second is in another.
    fn in_order_of_knocks(&self, endpoints: &VecDeque<Endpoint>) -> Vec<Endpoint> {
        let mut order = Vec::from(endpoints.clone());
        if let Some(index @ 2..) = order.iter().position(|it| self.is_in_other_site(it)) {
            order.swap(1, index);
        }
        order
    }

    /// Replaces the endpoints that were learned before.
    pub fn learn(&self, cluster: u64, endpoints: &[Endpoint]) {
        let nodes = &mut self.state().nodes;
        let former: Vec<_> = nodes
            .extract_if(.., |node| node.learned_from.is_some())
            .collect();
        nodes.extend(endpoints.iter().map(|endpoint| {
            let known = former.iter().find(|node| node.endpoint == *endpoint);
            Node {
                not_before: known.map_or_else(Instant::now, |node| node.not_before),
                learned_from: Some(cluster),
                ..Node::new(endpoint.clone())
            }
        }));
    }

    /// A learned address may have passed to another cluster since. If so, it is forgotten.
    pub async fn vet(&self, connection: &Connection, metadata: &Metadata) -> Result<(), Status> {
        let endpoint = connection.endpoint();
        let is_it = |node: &Node| node.endpoint == *endpoint;
        let expected = self
            .state()
            .nodes
            .iter()
            .find(|node| is_it(node))
            .map(|node| node.learned_from);
        let cause = match expected {
            Some(None) => return Ok(()),
            Some(Some(cluster)) => {
                let request = pb::MemberListRequest::default();
                let reply: Result<pb::MemberListResponse, _> = connection
                    .unary(Method::MemberList, &request, metadata)
                    .await;
                match reply.map(|reply| reply.header.unwrap_or_default().cluster_id) {
                    Ok(found) if found == cluster => return Ok(()),
                    Ok(_) => {
                        self.state().nodes.retain(|node| !is_it(node));
                        "it belongs to another cluster".into()
                    }
                    Err(status) => status.message,
                }
            }
            None => "the cluster no longer lists it".into(),
        };
        Err(Status::new(
            Code::Unavailable,
            format!("{endpoint}: {cause}"),
        ))
    }

    /// With jitter, so that the clients of a paused node do not all dial at once.
    pub fn patience(&self) -> Duration {
        self.state()
            .patience()
            .mul_f64(rand::random_range(0.75..1.25))
    }

    pub fn grow_patience(&self) {
        let mut state = self.state();
        state.patience = (LONGEST_PATIENCE.min(state.patience() * 2), Instant::now());
    }

    /// Whether the other nodes are probably as full as this one, because one has refused the client
    /// or the cluster has just come up. Going round them would cost each a handshake.
    pub fn will_queue(&self) -> bool {
        let last_sign = self.state().last_sign_of_crowds;
        last_sign.is_some_and(|at| at.elapsed() < CROWDS_LAST)
    }

    /// Where the last dial led.
    pub fn peer_in_use(&self) -> Option<Peer> {
        self.state().peer_in_use
    }

    /// Returns another endpoint if that answers a knock while `peer` does not. Otherwise it never returns.
    pub async fn stand_in_for(&self, peer: Peer) -> Endpoint {
        let others = self.in_order_of_knocks(&self.candidates().await);
        let growth = self.state().patience().div_duration_f64(FIRST_PATIENCE);
        let patience = KNOCK_PATIENCE.mul_f64(growth) + 2 * peer.round_trip;
        let knocks = others.iter().map(|other| self.knock(other)).collect();
        let suspect = knock(peer.address, self.options.bind);
        let index = find_stand_in(&self.knocks, patience, suspect, knocks).await;
        others[index].clone()
    }

    fn knock(&self, endpoint: &Endpoint) -> impl Future<Output = bool> + use<> {
        let (race, endpoint) = (self.race(), endpoint.clone());
        async move { race.knock(endpoint.host(), endpoint.port()).await }
    }

    /// Each address of a name may be a node of its own. The one that the client was on is tried last.
    fn race(&self) -> Race {
        Race {
            bind: self.options.bind,
            limit: DIAL_TIMEOUT,
            stagger: DIAL_STAGGER,
            after: self.peer_in_use().map(|peer| peer.address),
            knocks: Some(self.knocks.clone()),
            recalls: true,
        }
    }

    /// The pause before the next dial, if every port is closed and no session is in a hurry.
    pub fn spacing(&self) -> Option<Duration> {
        let are_ports_closed = self.state().are_ports_closed;
        let has_time = || {
            self.time_left()
                .is_none_or(|it| it > LEAST_TIME_FOR_SPACING)
        };
        (are_ports_closed && has_time())
            .then(|| SPACING_AFTER_REFUSAL.mul_f64(rand::random_range(0.75..1.25)))
    }

    /// Has the next [`Self::dial`] return this connection.
    pub fn keep_spare(&self, connection: Connection) {
        self.state().spare = Some(connection);
    }

    /// Does not dial `endpoint` again before `until`.
    pub fn defer(&self, endpoint: &Endpoint, until: Instant) {
        let State {
            nodes,
            last_sign_of_crowds,
            ..
        } = &mut *self.state();
        *last_sign_of_crowds = Some(Instant::now());
        for node in nodes.iter_mut().filter(|node| node.endpoint == *endpoint) {
            node.not_before = node.not_before.max(until);
        }
    }

    /// Counts a session until the result is dropped.
    pub fn count_session(&self, countdown: Arc<Countdown>) -> Arc<Countdown> {
        let mut sessions = self.sessions.lock().unwrap();
        if sessions.len() == sessions.capacity() {
            sessions.retain(|session| session.strong_count() > 0);
        }
        sessions.push(Arc::downgrade(&countdown));
        drop(sessions);
        let mut last_scan = self.last_scan.lock().unwrap();
        last_scan.take_if(|scan| scan.next_doubt.is_none());
        countdown
    }

    fn sessions(&self) -> Vec<Arc<Countdown>> {
        let sessions = self.sessions.lock().unwrap();
        sessions.iter().filter_map(Weak::upgrade).collect()
    }

    /// How soon the next session falls into doubt. Those that are in doubt already do not count, so
    /// a fleet is in no hurry after a long outage.
    pub fn time_left(&self) -> Option<Duration> {
        let mut last_scan = self.last_scan.lock().unwrap();
        let recent = last_scan.filter(|scan| scan.ended.elapsed() < SCAN_LASTS);
        let scan = last_scan.insert(recent.unwrap_or_else(|| {
            let least = self.sessions().iter().filter_map(|left| left()).min();
            let ended = Instant::now();
            let next_doubt = least.map(|least| ended + least);
            Scan { ended, next_doubt }
        }));
        Some(scan.next_doubt?.saturating_duration_since(Instant::now()))
    }

    /// Whether some node has neither asked the client to stay away, nor lately been found dead.
    pub fn has_alternative(&self) -> bool {
        self.state().nodes.iter().any(Node::is_promising)
    }

    /// Notes a move away from a slow node, unless there is no other or there has been a move lately.
    pub async fn try_leaving(&self, endpoint: &Endpoint) -> bool {
        let last_move = self.state().left_slow_node;
        let has_just_moved = last_move.is_some_and(|at| at.elapsed() < VAIN_SEARCH_LASTS);
        if has_just_moved || !self.knows_other_than(endpoint).await {
            return false;
        }
        self.state().left_slow_node = Some(Instant::now());
        true
    }

    /// Whether a dial could be expected to reach another node than the one at `endpoint`.
    async fn knows_other_than(&self, endpoint: &Endpoint) -> bool {
        let is_other = |node: &Node| node.endpoint != *endpoint && node.is_promising();
        if self.state().nodes.iter().any(is_other) {
            return true;
        }
        let found = timeout(DIAL_STAGGER, tidewater_dial::resolve(endpoint.host())).await;
        let found = found.ok().and_then(Result::ok).unwrap_or_default();
        // One address in each family is one node.
        let in_v6 = found.iter().filter(|address| address.is_ipv6()).count();
        in_v6.max(found.len() - in_v6) > 1
    }

    /// Waits until there are endpoints that may be dialled, and returns them in order.
    async fn candidates(&self) -> VecDeque<Endpoint> {
        let has_session = !self.sessions().is_empty();
        let first_due = self.state().nodes.iter().map(|node| node.not_before).min();
        if let Some(due) = first_due.filter(|&due| due > Instant::now()) {
            let latest = has_session.then(|| Instant::now() + LONGEST_WAIT_WITH_SESSION);
            sleep_until(latest.map_or(due, |latest| due.min(latest))).await;
        }
        let (state, now) = (self.state(), Instant::now());
        let may_dial = |node: &&Node| has_session || node.not_before <= now;
        let mut due: Vec<_> = state.nodes.iter().filter(may_dial).collect();
        let is_in_use = |node: &Node| Some(&node.endpoint) == state.in_use.as_ref();
        if state.has_remote_nodes() {
            let is_suspect = |node: &Node| is_in_use(node) || node.has_lately_failed();
            let suspects = (state.nodes.iter()).filter(|node| node.is_local() && is_suspect(node));
            let is_site_down = suspects.count() >= FAILURES_PER_SITE;
            due.sort_by_key(|node| {
                let is_doubtful = is_suspect(node) || (is_site_down && node.is_local());
                (node.learned_from.is_some(), is_doubtful, node.is_remote)
            });
        }
        due.sort_by_key(|node| (node.not_before > now, is_in_use(node)));
        due.into_iter().map(|node| node.endpoint.clone()).collect()
    }

    /// Connects to the first endpoint that proves to be serving.
    pub async fn dial(&self) -> Result<Connection, Status> {
        self.dial_from(None).await
    }

    /// As [`Self::dial`], but begins with the endpoint `first`.
    pub async fn dial_from(&self, first: Option<Endpoint>) -> Result<Connection, Status> {
        if let Some(spare) = self.state().spare.take().filter(|spare| !spare.is_closed()) {
            return Ok(spare);
        }
        let (mut untried, mut failed) = (self.candidates().await, VecDeque::new());
        if let Some(index) = untried.iter().position(|it| Some(it) == first.as_ref()) {
            untried.swap(0, index);
        }
        let (began, mut repeats) = (Instant::now(), untried.clone().into_iter().cycle());
        let (mut half_time, mut are_ports_closed) = (None, true);
        let (given, in_use) = (self.given(), self.state().in_use.clone());
        let former = in_use.filter(|former| given.contains(former) && untried.contains(former));
        let (mut last_was_learned, mut learned_are_silent) = (false, false);
        let mut attempts = JoinSet::new();
        let mut failure = NO_ANSWER;
        loop {
            let dialled = untried.pop_front();
            match dialled.clone() {
                Some(endpoint) => {
                    let is_learned = !given.contains(&endpoint);
                    let beside = former.clone().filter(|_| is_learned && learned_are_silent);
                    for endpoint in [endpoint].into_iter().chain(beside) {
                        let (options, generation) = (self.options.clone(), self.generation.clone());
                        let race = self.race();
                        attempts.spawn(async move {
                            (
                                connect(&endpoint, &options, generation, race).await,
                                endpoint,
                            )
                        });
                    }
                    last_was_learned = is_learned;
                    let half = self.time_left().map(|time| LEAST_STAGGER.max(time / 2));
                    half_time = half.map(|half| Instant::now() + half);
                }
                None if attempts.is_empty() => {
                    let mut state = self.state();
                    state.last_sign_of_crowds = Some(Instant::now());
                    state.are_ports_closed = are_ports_closed;
                    return Err(failure);
                }
                None => {}
            }
            let staggered = Instant::now() + DIAL_STAGGER;
            let due = half_time.map_or(staggered, |half_time| staggered.min(half_time));
            let stand_in = async {
                // A node that has just come up is not frozen, and has a whole fleet at its door.
                let suspect = dialled.filter(|_| !self.state().are_ports_closed)?;
                sleep(KNOCK_AFTER).await;
                let order = self.in_order_of_knocks(&untried);
                let others = order.iter().map(|other| self.knock(other)).collect();
                let suspect = self.knock(&suspect);
                let search = find_stand_in(&self.knocks, KNOCK_PATIENCE, suspect, others);
                let found = &order[Box::pin(search).await];
                untried.iter().position(|other| other == found)
            };
            let outcome = tokio::select! {
                biased;
                outcome = timeout_at(due, attempts.join_next()) => outcome,
                Some(index) = stand_in => {
                    untried.swap(0, index);
                    continue;
                }
            };
            learned_are_silent = last_was_learned && outcome.is_err();
            match outcome {
                Ok(Some(Ok((Ok((connection, peer)), endpoint)))) => {
                    self.state().settle_on(endpoint, peer);
                    return Ok(connection);
                }
                Ok(Some(Ok((Err(cause), endpoint)))) => {
                    let status = Status::new(Code::Unavailable, format!("{endpoint}: {cause}"));
                    tracing::debug!(cause = %status.message, "cannot connect");
                    self.state().note_dial(&endpoint, Some(Instant::now()));
                    (failure, last_was_learned) = (status, false);
                    failed.push_back(endpoint);
                    are_ports_closed &= cause.kind() == io::ErrorKind::ConnectionRefused;
                    if are_ports_closed
                        && attempts.is_empty()
                        && !untried.is_empty()
                        && let Some(spacing) = self.spacing()
                    {
                        sleep(spacing).await;
                    }
                }
                Err(_) => {
                    // A node that is starting must not wait for a silent one to time out.
                    if began.elapsed() < DIAL_TIMEOUT {
                        untried.append(&mut failed);
                    }
                    if half_time == Some(due) && untried.is_empty() {
                        untried.extend(repeats.next());
                    }
                }
                _ => {}
            }
        }
    }
}

impl Node {
    fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            not_before: Instant::now(),
            failed: None,
            learned_from: None,
            is_remote: false,
            left: None,
        }
    }

    fn is_local(&self) -> bool {
        !self.is_remote && self.learned_from.is_none()
    }

    fn has_lately_failed(&self) -> bool {
        (self.failed.max(self.left)).is_some_and(|at| at.elapsed() < FAILURES_LAST)
    }

    fn is_promising(&self) -> bool {
        self.not_before <= Instant::now()
            && self.failed.is_none_or(|at| at.elapsed() >= FAILURES_LAST)
    }
}

impl State {
    fn has_remote_nodes(&self) -> bool {
        self.nodes.iter().any(|node| node.is_remote)
    }

    fn patience(&self) -> Duration {
        match self.patience {
            (patience, grew) if grew.elapsed() < PATIENCE_RESETS_AFTER => patience,
            _ => FIRST_PATIENCE,
        }
    }

    fn note_dial(&mut self, endpoint: &Endpoint, failed: Option<Instant>) {
        let nodes = self.nodes.iter_mut();
        nodes
            .filter(|node| node.endpoint == *endpoint)
            .for_each(|node| node.failed = failed);
    }

    /// The next dial starts with the given endpoint that follows this one.
    fn settle_on(&mut self, endpoint: Endpoint, peer: Peer) {
        self.note_dial(&endpoint, None);
        let mut nodes = self.nodes.iter_mut();
        if let Some(former) = nodes.find(|node| Some(&node.endpoint) == self.in_use.as_ref()) {
            former.left = Some(Instant::now());
        }
        let given = self
            .nodes
            .partition_point(|node| node.learned_from.is_none());
        let given = &mut self.nodes[..given];
        let index = given.iter().position(|node| node.endpoint == endpoint);
        given.rotate_left(index.map_or(0, |index| index + 1));
        (self.in_use, self.peer_in_use) = (Some(endpoint), Some(peer));
        self.are_ports_closed = false;
    }
}

/// The kernel accepts connections for a paused process too, and a write sent there would have an
/// unknown outcome. So a connection counts only once the node has answered on it.
/// The same goes for each address of a name, which may be a node of its own.
async fn connect(
    endpoint: &Endpoint,
    options: &Options,
    generation: Arc<NewestGeneration>,
    race: Race,
) -> io::Result<(Connection, Peer)> {
    let settings = (endpoint.clone(), options.clone(), generation);
    let greet = move |socket: TcpStream| {
        let (endpoint, options, generation) = settings.clone();
        let greeting = async move {
            let address = socket.peer_addr()?;
            let connection = Connection::over(socket, &endpoint, &options).await?;
            connection.share_generation(generation);
            let asked = Instant::now();
            let answer = probe(&connection, false).await;
            answer.map_err(|status| io::Error::other(status.message))?;
            let round_trip = asked.elapsed().min(LONGEST_ROUND_TRIP);
            Ok((
                connection,
                Peer {
                    address,
                    round_trip,
                },
            ))
        };
        async {
            let outcome = timeout(DIAL_TIMEOUT, greeting).await;
            outcome.unwrap_or_else(|_| Err(io::Error::other("no answer")))
        }
    };
    race.connect(endpoint.host(), endpoint.port(), greet).await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn failed_calls_share_one_look_at_the_sessions() {
        let dialler = Dialler::new(Vec::new(), Options::default());
        let (looks, left) = (Arc::new(AtomicUsize::new(0)), Duration::from_secs(1));
        assert_eq!(dialler.time_left(), None);
        let counter = looks.clone();
        let _counted = dialler.count_session(Arc::new(move || {
            counter.fetch_add(1, Relaxed);
            Some(left)
        }));
        assert_eq!(dialler.time_left(), Some(left));
        tokio::time::advance(SCAN_LASTS / 2).await;
        assert_eq!(dialler.time_left(), Some(left - SCAN_LASTS / 2));
        assert_eq!(looks.load(Relaxed), 1);
        tokio::time::advance(SCAN_LASTS / 2).await;
        assert_eq!(dialler.time_left(), Some(left));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_left_a_slow_node_stays_on_the_next_for_a_while() {
        let [slow, silent] =
            ["10.0.0.1:2379", "10.0.0.2:2379"].map(|text| text.parse::<Endpoint>().unwrap());
        let dialler = Dialler::new(vec![slow.clone(), silent], Options::default());
        assert!(dialler.try_leaving(&slow).await);
        assert!(!dialler.try_leaving(&slow).await);
        tokio::time::advance(VAIN_SEARCH_LASTS).await;
        assert!(dialler.try_leaving(&slow).await);
    }

    #[tokio::test(start_paused = true)]
    async fn remote_endpoints_come_first_only_while_two_local_ones_have_failed() {
        let endpoint = |host| format!("127.0.0.{host}:1").parse::<Endpoint>().unwrap();
        let dialler = Dialler::new((1..=4).map(endpoint).collect(), Options::default());
        dialler.add_remote(vec![endpoint(4), endpoint(5)]);
        let peer = Peer {
            address: ([127, 0, 0, 1], 1).into(),
            round_trip: Duration::ZERO,
        };
        let turn = async || {
            dialler
                .candidates()
                .await
                .iter()
                .position(|it| *it == endpoint(5))
        };
        assert_eq!(turn().await, Some(4));
        assert_eq!(
            dialler.in_order_of_knocks(&dialler.candidates().await)[1],
            endpoint(5)
        );
        dialler.state().settle_on(endpoint(1), peer);
        assert_eq!(turn().await, Some(3));
        dialler.state().settle_on(endpoint(2), peer);
        assert_eq!(turn().await, Some(0));
        tokio::time::advance(FAILURES_LAST).await;
        assert_eq!(turn().await, Some(3));
    }

    #[tokio::test]
    async fn a_node_that_answers_knocks_stands_in_for_two_frozen_ones() {
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (in_use, frozen, live) = (bind().await, bind().await, bind().await);
        let addresses = [&in_use, &frozen, &live].map(|node| node.local_addr().unwrap());
        let endpoints = addresses.map(|address| address.to_string().parse::<Endpoint>().unwrap());
        tokio::spawn(async move { while live.accept().await.is_ok() {} });
        let dialler = Dialler::new(endpoints.to_vec(), Options::default());
        let peer = Peer {
            address: addresses[0],
            round_trip: Duration::ZERO,
        };
        dialler.state().settle_on(endpoints[0].clone(), peer);
        let stand_in = timeout(Duration::from_secs(60), dialler.stand_in_for(peer)).await;
        assert_eq!(stand_in.unwrap(), endpoints[2]);
    }

    #[tokio::test]
    async fn dials_of_closed_ports_are_spaced_unless_a_session_is_near_doubt() {
        // A socket that is bound and does not listen refuses connections.
        let closed = tokio::net::TcpSocket::new_v4().unwrap();
        closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let endpoint: Endpoint = closed.local_addr().unwrap().to_string().parse().unwrap();
        let dialler = Dialler::new(vec![endpoint], Options::default());
        assert_eq!(dialler.spacing(), None);
        assert!(dialler.dial().await.is_err());
        assert!(dialler.spacing().unwrap() <= Duration::from_millis(200));
        let _counted = dialler.count_session(Arc::new(|| Some(Duration::from_secs(1))));
        assert_eq!(dialler.spacing(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_given_endpoint_is_dialled_beside_silent_learned_ones() {
        let silent = [(); 6].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = silent.each_ref().map(|node| node.local_addr().unwrap());
        let endpoints = addresses.map(|address| address.to_string().parse::<Endpoint>().unwrap());
        let dialler = Dialler::new(endpoints[..1].to_vec(), Options::default());
        dialler.learn(1, &endpoints[1..]);
        dialler.state().settle_on(
            endpoints[0].clone(),
            Peer {
                address: addresses[0],
                round_trip: Duration::ZERO,
            },
        );
        assert!(dialler.dial().await.is_err());

        tokio::time::resume();
        let [proxy, ..] = silent;
        proxy.set_nonblocking(true).unwrap();
        let proxy = TcpListener::from_std(proxy).unwrap();
        // Its own turn, which is the last, accounts for one.
        for _ in 0..2 {
            let dial = timeout(Duration::from_secs(60), proxy.accept()).await;
            dial.unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_endpoint_is_dialled_again_as_a_session_nears_doubt() {
        // It stands for a balancer that picks a paused node every time.
        let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = balancer.local_addr().unwrap().to_string().parse().unwrap();
        let dialler = Dialler::new(vec![endpoint], Options::default());
        let doubt = Instant::now() + Duration::from_secs(3);
        let countdown = move || doubt.checked_duration_since(Instant::now());
        let _counted = dialler.count_session(Arc::new(countdown));
        assert!(dialler.dial().await.is_err());

        tokio::time::resume();
        for _ in 0..5 {
            let dial = timeout(Duration::from_secs(60), balancer.accept()).await;
            dial.unwrap().unwrap();
        }
    }
}
