//! Carries out a [search](crate::routing::search) for a node, and keeps the client's [`Patience`].

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_dial::{knock, resolve_or_recall};
use tidewater_wire::{Code, Status};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    routing::{
        nodes::{Nodes, Origin},
        patience::Patience,
        probe::{UNFIT, until_serving},
        search::{DialId, Order, Search},
    },
    task::Task,
    transport::{Connection, Endpoint, NewestGeneration, Options},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A full node withholds its greeting, and a dial that gave up would lose its place in line.
const GREETING_TIMEOUT: Duration = Duration::from_secs(120);
/// A handshake that took longer than this is put down to load, and not to distance.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
/// With this among its protocols a client passes a node's line of newcomers. No server selects it.
const WAS_SERVED: &[u8] = b"tidewater-session";
const LEAST_STALL: Duration = Duration::from_millis(10);
const LONGEST_STALL: Duration = Duration::from_millis(3200);

pub(crate) struct Dialler {
    pub options: Options,
    pub generation: Arc<NewestGeneration>,
    /// The id of the cluster that last answered, or 0.
    pub cluster: AtomicU64,
    nodes: Mutex<Nodes>,
    patience: Mutex<Patience>,
    /// How many sessions of each TTL are late.
    hurries: watch::Sender<BTreeMap<Duration, usize>>,
    search: Mutex<Search>,
    /// They outlast a wait for them, so that one wait can take over from another.
    dials: tokio::sync::Mutex<Dials>,
}

/// A connection on which a node has said that it serves.
pub(crate) struct Found {
    pub connection: Connection,
    pub address: SocketAddr,
    pub round_trip: Duration,
    pub took: Duration,
    /// For an address that is only remembered, and so may have passed to a stranger: the cluster to expect.
    pub must_be_in: Option<u64>,
}

/// Counts a session as late until it is dropped.
pub(crate) struct Hurried<'a>(&'a Dialler, Duration);

struct Dials {
    running: HashMap<DialId, Running>,
    reporter: mpsc::UnboundedSender<(DialId, Report)>,
    reports: mpsc::UnboundedReceiver<(DialId, Report)>,
    /// The endpoints that this round has taken up.
    passed: Vec<Endpoint>,
    /// Their other addresses, which come before the next endpoint.
    waiting: VecDeque<Target>,
    has_tried_all: bool,
    /// The address that the client was last on.
    left: Option<SocketAddr>,
    /// Made beside the connection in use, and yet to replace it.
    spare: Option<Found>,
}

struct Running {
    endpoint: Endpoint,
    address: Option<SocketAddr>,
    is_unfit: bool,
    /// The dial, and its knock.
    tasks: Vec<Task<()>>,
}

#[derive(Clone)]
struct Target {
    endpoint: Endpoint,
    /// `None` until the name has been looked up.
    address: Option<SocketAddr>,
    must_be_in: Option<u64>,
}

enum Report {
    /// Each address of a name may be a node of its own.
    MoreAddresses(Vec<Target>),
    Accepted(SocketAddr, Duration),
    Alive,
    Rebuffed,
    Unfit,
    Ended(io::Result<Found>),
}

/// What a dial's task needs of its client.
struct Errand {
    options: Options,
    generation: Arc<NewestGeneration>,
    cluster: u64,
    left: Option<SocketAddr>,
}

impl Dialler {
    pub fn new(endpoints: Vec<Endpoint>, options: Options) -> Self {
        let (reporter, reports) = mpsc::unbounded_channel();
        let dialler = Self {
            options,
            generation: Arc::default(),
            cluster: AtomicU64::new(0),
            nodes: Mutex::default(),
            patience: Mutex::new(Patience::new(rand::random())),
            hurries: watch::Sender::default(),
            search: Mutex::default(),
            dials: tokio::sync::Mutex::new(Dials {
                running: HashMap::new(),
                reporter,
                reports,
                passed: Vec::new(),
                waiting: VecDeque::new(),
                has_tried_all: false,
                left: None,
                spare: None,
            }),
        };
        dialler.add(endpoints, Origin::Local);
        dialler
    }

    pub fn nodes(&self) -> MutexGuard<'_, Nodes> {
        self.nodes.lock().unwrap()
    }

    pub fn patience(&self) -> MutexGuard<'_, Patience> {
        self.patience.lock().unwrap()
    }

    /// Take it before [`Self::patience`], if both are needed.
    fn search(&self) -> MutexGuard<'_, Search> {
        self.search.lock().unwrap()
    }

    pub fn given(&self) -> Vec<Endpoint> {
        (self.nodes()).endpoints(|origin| !matches!(origin, Origin::Learned(_)))
    }

    pub fn add(&self, mut endpoints: Vec<Endpoint>, origin: Origin) {
        endpoints.shuffle(&mut rand::rng());
        self.nodes().add(endpoints, origin);
    }

    pub fn hurry(&self, ttl: Duration) -> Hurried<'_> {
        self.change_hurries(|all| *all.entry(ttl).or_default() += 1);
        Hurried(self, ttl)
    }

    fn change_hurries(&self, change: impl FnOnce(&mut BTreeMap<Duration, usize>)) {
        self.hurries.send_if_modified(|all| {
            change(all);
            all.retain(|_, count| *count > 0);
            self.patience().set_late(all.keys().next().copied())
        });
    }

    /// Waits until the instant that `due` gives, which a late session may bring forward.
    pub async fn wait(&self, due: impl Fn(&Patience) -> Instant) {
        let mut hurries = self.hurries.subscribe();
        loop {
            let patience = *self.patience();
            let due = due(&patience);
            if due <= Instant::now() {
                return;
            }
            tokio::select! {
                () = until(Some(due)) => {}
                _ = hurries.changed() => {}
            }
        }
    }

    /// Whether a dial could be expected to reach another node than the one at `endpoint`.
    pub async fn knows_other_than(&self, endpoint: &Endpoint) -> bool {
        if self
            .nodes()
            .endpoints(|_| true)
            .iter()
            .any(|other| other != endpoint)
        {
            return true;
        }
        let found = tidewater_dial::resolve(endpoint.host())
            .await
            .unwrap_or_default();
        // One address in each family is one node.
        let in_v6 = found.iter().filter(|address| address.is_ipv6()).count();
        in_v6.max(found.len() - in_v6) > 1
    }

    /// Pays for leaving a node that is alive, if the budget allows that.
    pub fn take_advice(&self, is_leaderless: bool) -> bool {
        let since_last_dial = self.search().since_last_dial(Instant::now());
        self.patience().take_advice(since_last_dial, is_leaderless)
    }

    /// Connects to one local endpoint, and keeps that as the spare if it serves.
    pub async fn find_local_spare(&self) -> Option<()> {
        let local = self.nodes().endpoints(|origin| origin == Origin::Local);
        let target = self.target(local.choose(&mut rand::rng())?.clone());
        let found = timeout(CONNECT_TIMEOUT, self.errand(None).connect(target, |_| {}));
        let found = found.await.ok()?.ok()?;
        self.dials.try_lock().ok()?.spare = Some(found);
        Some(())
    }

    /// Searches until it finds a node, and keeps that for the next [`Self::dial`] unless it is `shunned`.
    pub async fn find_spare(&self, shunned: Option<SocketAddr>) -> bool {
        let mut dials = self.dials.lock().await;
        if dials.spare.is_none() {
            let found = self.find(&mut dials, |_| {}).await;
            dials.spare = Some(found).filter(|found| Some(found.address) != shunned);
        }
        dials.spare.is_some()
    }

    /// Connects to the first node that proves to be serving, however long that takes. Once it has tried
    /// them all, it tells of each failure.
    pub async fn dial(&self, follows_a_loss: bool, on_failure: impl Fn(Status)) -> Found {
        let mut dials = self.dials.lock().await;
        let spare = dials.spare.take();
        let found = match spare.filter(|spare| !spare.connection.is_closed()) {
            Some(spare) => spare,
            None => {
                if follows_a_loss && dials.running.is_empty() {
                    self.search().handle_loss(&mut self.patience());
                }
                self.find(&mut dials, on_failure).await
            }
        };
        dials.left = Some(found.address);
        (self.nodes()).settle_on(found.connection.endpoint().clone(), Instant::now());
        found
    }

    /// Hangs up the dials, unless somebody is waiting for them.
    pub fn end_search(&self) {
        if let Ok(mut dials) = self.dials.try_lock() {
            self.hang_up(&mut dials);
        }
    }

    fn hang_up(&self, dials: &mut Dials) {
        self.search().end(&mut self.patience());
        dials.running.clear();
        // A dial that has just succeeded, or does on another thread before it stops, would keep its
        // connection open in the old channel.
        (dials.reporter, dials.reports) = mpsc::unbounded_channel();
        dials.passed.clear();
        dials.waiting.clear();
        dials.has_tried_all = false;
    }

    async fn find(&self, dials: &mut Dials, on_failure: impl Fn(Status)) -> Found {
        let blame = |dials: &mut Dials, id, cause: &dyn std::fmt::Display| {
            let is_last = || self.nodes().next(&dials.passed, Instant::now()).is_none();
            dials.has_tried_all |= dials.waiting.is_empty() && is_last();
            let endpoint = &dials.running[&id].endpoint;
            tracing::debug!(%endpoint, %cause, "cannot connect");
            if dials.has_tried_all {
                on_failure(Status::new(
                    Code::Unavailable,
                    format!("{endpoint}: {cause}"),
                ));
            }
        };
        let mut hurries = self.hurries.subscribe();
        loop {
            // Reports go first, since they may have been waiting for as long as nobody was here.
            let now = Instant::now();
            let due = self.search().due(now, &self.patience());
            let (id, report) = tokio::select! {
                biased;
                Some(report) = dials.reports.recv() => report,
                _ = hurries.changed() => continue,
                () = until(due), if due.is_some() => {
                    let order = self.search().poll(Instant::now(), &mut self.patience());
                    match order {
                        Some(Order::Dial { id, replaced }) => {
                            if let Some(replaced) = replaced {
                                if !dials.running[&replaced].is_unfit {
                                    blame(dials, replaced, &"no answer");
                                }
                                dials.running.remove(&replaced);
                            }
                            self.start(dials, id);
                        }
                        Some(Order::Knock(id)) => self.knock(dials, id),
                        Some(Order::HangUp(id)) => _ = dials.running.remove(&id),
                        None => {}
                    }
                    continue;
                }
            };
            let (Some(running), now) = (dials.running.get_mut(&id), Instant::now()) else {
                continue;
            };
            match report {
                Report::MoreAddresses(targets) => dials.waiting.extend(targets),
                Report::Accepted(address, round_trip) => {
                    running.address = Some(address);
                    self.search().handle_accepted(id, now, round_trip);
                }
                Report::Alive => self.search().handle_alive(id, now),
                Report::Rebuffed => self.search().handle_rebuff(id),
                Report::Unfit => {
                    running.is_unfit = true;
                    blame(dials, id, &UNFIT.message);
                    self.search().handle_unfit(id, &mut self.patience());
                }
                Report::Ended(Ok(found)) => {
                    self.hang_up(dials);
                    return found;
                }
                Report::Ended(Err(cause)) => {
                    blame(dials, id, &cause);
                    dials.running.remove(&id);
                    let (mut search, mut patience) = (self.search(), self.patience());
                    match cause.kind() {
                        io::ErrorKind::ConnectionRefused => {
                            search.handle_closed_port(id, dials.has_tried_all, &patience);
                        }
                        _ => search.handle_failure(id, &mut patience),
                    }
                }
            }
        }
    }

    fn start(&self, dials: &mut Dials, id: DialId) {
        let target = dials.waiting.pop_front().unwrap_or_else(|| {
            let (mut nodes, now) = (self.nodes(), Instant::now());
            if nodes.next(&dials.passed, now).is_none() {
                dials.passed.clear();
                dials.has_tried_all = true;
            }
            let endpoint = nodes.next(&dials.passed, now).expect("one is given");
            nodes.note_dial(&endpoint, now);
            drop(nodes);
            dials.passed.push(endpoint.clone());
            self.target(endpoint)
        });
        let (errand, reporter) = (self.errand(dials.left), dials.reporter.clone());
        let endpoint = target.endpoint.clone();
        let task = Task::spawn(async move {
            let report = |report| _ = reporter.send((id, report));
            report(Report::Ended(errand.connect(target, report).await));
        });
        let running = Running {
            endpoint,
            address: None,
            is_unfit: false,
            tasks: vec![task],
        };
        dials.running.insert(id, running);
    }

    fn knock(&self, dials: &mut Dials, id: DialId) {
        let (bind, reporter) = (self.options.bind, dials.reporter.clone());
        if let Some(Running {
            address: Some(address),
            tasks,
            ..
        }) = dials.running.get_mut(&id)
        {
            let address = *address;
            tasks.push(Task::spawn(async move {
                let report = match knock(address, bind).await {
                    true => Report::Alive,
                    false => Report::Rebuffed,
                };
                _ = reporter.send((id, report));
            }));
        }
    }

    fn target(&self, endpoint: Endpoint) -> Target {
        let must_be_in = match self.nodes().origin_of(&endpoint) {
            Some(Origin::Learned(cluster)) => Some(cluster),
            _ => None,
        };
        Target {
            endpoint,
            address: None,
            must_be_in,
        }
    }

    /// For a connection whose handshake must not wait in a node's line of newcomers.
    pub fn pressing_options(&self) -> Options {
        let mut options = self.options.clone();
        if let Some(tls) = &mut options.tls {
            Arc::make_mut(tls).alpn_protocols.push(WAS_SERVED.to_vec());
        }
        options
    }

    fn errand(&self, left: Option<SocketAddr>) -> Errand {
        let cluster = self.cluster.load(Relaxed);
        Errand {
            options: match cluster {
                0 => self.options.clone(),
                _ => self.pressing_options(),
            },
            generation: self.generation.clone(),
            cluster,
            left,
        }
    }
}

/// A process that has overslept gets as long again to read what has come meanwhile. It would otherwise
/// take its own stall for every node's silence.
async fn until(due: Option<Instant>) {
    // A timer would put even a step that is due off until its next tick.
    if let Some(due) = due.filter(|&due| due > Instant::now()) {
        sleep_until(due).await;
        if due.elapsed() > LEAST_STALL {
            sleep(due.elapsed().min(LONGEST_STALL)).await;
        }
    }
}

impl Drop for Hurried<'_> {
    fn drop(&mut self) {
        (self.0).change_hurries(|all| _ = all.entry(self.1).and_modify(|count| *count -= 1));
    }
}

impl Errand {
    /// The kernel accepts connections for a paused process too, and a write sent there would have an
    /// unknown outcome. So a connection counts only once the node has answered on it.
    async fn connect(self, mut target: Target, report: impl Fn(Report)) -> io::Result<Found> {
        let address = match target.address {
            Some(address) => address,
            None => self.look_up(&mut target, &report).await?,
        };
        let began = Instant::now();
        let socket = tidewater_dial::attempt(address, self.options.bind, CONNECT_TIMEOUT).await?;
        let round_trip = began.elapsed().min(LONGEST_ROUND_TRIP);
        report(Report::Accepted(address, round_trip));
        let greeting = async {
            let connection = Connection::over(socket, &target.endpoint, &self.options).await?;
            if target.must_be_in.is_none() {
                connection.share_generation(self.generation);
            }
            let greeted = async {
                if connection.greeted().await {
                    report(Report::Alive);
                }
            };
            let serving = until_serving(&connection, || report(Report::Unfit));
            let (answer, ()) = tokio::join!(serving, greeted);
            answer.map_err(|status| io::Error::other(status.message))?;
            Ok(Found {
                connection,
                address,
                round_trip,
                took: began.elapsed(),
                must_be_in: target.must_be_in,
            })
        };
        let outcome = timeout(GREETING_TIMEOUT, greeting).await;
        outcome.unwrap_or_else(|_| Err(io::Error::other("no answer")))
    }

    /// Returns the address that follows the one which the client has left, and reports the others.
    async fn look_up(
        &self,
        target: &mut Target,
        report: impl Fn(Report),
    ) -> io::Result<SocketAddr> {
        let (host, port) = (target.endpoint.host(), target.endpoint.port());
        let (mut addresses, are_recalled) =
            resolve_or_recall(host, port, self.cluster != 0).await?;
        if are_recalled {
            target.must_be_in.get_or_insert(self.cluster);
        }
        let left = addresses.iter().position(|&at| Some(at) == self.left);
        addresses.rotate_left(left.map_or(0, |place| place + 1));
        let (first, others) = addresses.split_first().ok_or(io::ErrorKind::NotFound)?;
        let other = |&address| Target {
            address: Some(address),
            ..target.clone()
        };
        report(Report::MoreAddresses(others.iter().map(other).collect()));
        Ok(*first)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{copy, duplex, sink};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_search_that_ends_closes_the_connections_that_nobody_took() {
        for is_reported_first in [true, false] {
            let address = SocketAddr::from(([127, 0, 0, 1], 1));
            let endpoint: Endpoint = address.to_string().parse().unwrap();
            let dialler = Dialler::new(vec![endpoint.clone()], Options::default());
            let (ours, mut nodes) = duplex(4096);
            let connection = Connection::over(ours, &endpoint, &dialler.options).await;
            let found = Found {
                connection: connection.unwrap(),
                address,
                round_trip: Duration::ZERO,
                took: Duration::ZERO,
                must_be_in: None,
            };
            let order = (dialler.search()).poll(Instant::now(), &mut dialler.patience());
            let Some(Order::Dial { id, .. }) = order else {
                panic!("a search begins with a dial");
            };
            let reporter = dialler.dials.lock().await.reporter.clone();
            let report = move || _ = reporter.send((id, Report::Ended(Ok(found))));
            if is_reported_first {
                report();
                dialler.end_search();
            } else {
                dialler.end_search();
                report();
            }
            let closed = timeout(GREETING_TIMEOUT, copy(&mut nodes, &mut sink())).await;
            assert!(closed.is_ok(), "reported first: {is_reported_first}");
        }
    }
}
