//! The one connection that all of a client's calls share, and the login that goes with it.
//!
//! Connecting runs as a task of its own. However short the timeouts of the calls that wait for it,
//! it gets past a silent node, and the next call finds it done.

use std::{
    ops::Deref,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::HeaderValue;
use prost::Message;
use tidewater_wire::{Code, Method, Status, errors, pb};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    routing::{
        beat::Beat,
        connection::ConnectionState,
        dial::Dialler,
        failure::{Failure, OVERLOAD_PATIENCE, hint_of, is_going_away},
        link::{Advice, Link, LinkId},
        login::{Credentials, Login},
        sites::return_to_own_site,
    },
    transport::{Connection, Endpoint, Metadata, NO_ANSWER, Options},
};

const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A search goes on for at least this long, whether or not a call still waits for it.
const LEAST_SEARCH: Duration = Duration::from_secs(5);
/// However many calls are retrying, the client as a whole waits this long after a failed attempt.
const REST: Duration = Duration::from_millis(100);
/// Longer, because each password costs the node a slow hash.
const REST_AFTER_WRONG_PASSWORD: Duration = Duration::from_secs(1);

type Outcome = Result<Arc<Route>, Status>;

pub(crate) struct Router {
    pub dialler: Arc<Dialler>,
    pub state: watch::Sender<ConnectionState>,
    pub beat: Beat,
    shared: Mutex<Shared>,
}

struct Shared {
    login: Option<Login>,
    /// How often `login` has been replaced.
    login_changes: u64,
    last_token: Option<HeaderValue>,
    /// Whether the last login was refused for its name or password.
    was_refused: bool,
    /// It is replaced only once it is not usable. It outlasts a login.
    link: Option<Arc<Link>>,
    route: Option<Arc<Route>>,
    /// The attempt to make a route that is under way.
    attempt: Option<watch::Receiver<Option<Outcome>>>,
    next_attempt: Instant,
    has_had_route: bool,
    last_failure: Option<(Instant, Status)>,
}

/// A connection and the login that goes with it.
pub(crate) struct Route {
    link: Arc<Link>,
    pub metadata: Metadata,
    login_changes: u64,
    login_expired: AtomicBool,
}

impl Router {
    pub fn new(
        endpoints: Vec<Endpoint>,
        options: Options,
        credentials: Option<Credentials>,
    ) -> Self {
        Self {
            dialler: Arc::new(Dialler::new(endpoints, options)),
            state: watch::Sender::new(ConnectionState::Idle),
            beat: Beat::default(),
            shared: Mutex::new(Shared {
                login: credentials.map(|credentials| Login {
                    credentials,
                    password_file: None,
                }),
                login_changes: 0,
                last_token: None,
                was_refused: false,
                link: None,
                route: None,
                attempt: None,
                next_attempt: Instant::now(),
                has_had_route: false,
                last_failure: None,
            }),
        }
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().unwrap()
    }

    pub fn has_credentials(&self) -> bool {
        self.shared().login.is_some()
    }

    pub fn has_had_route(&self) -> bool {
        self.shared().has_had_route
    }

    pub fn set_login(&self, login: Login) {
        let mut shared = self.shared();
        shared.login = Some(login);
        shared.login_changes += 1;
    }

    pub fn note_failure(&self, status: &Status) {
        self.shared().last_failure = Some((Instant::now(), status.clone()));
    }

    /// The best account of why a wait of this length got no answer.
    pub fn cause_of_delay(&self, waited: Duration) -> Status {
        let last_failure = self.shared().last_failure.clone();
        match (last_failure, &*self.state.borrow()) {
            (Some((at, failure)), _) if at.elapsed() <= waited + REST => failure,
            (_, ConnectionState::Disconnected(cause)) => cause.clone(),
            _ => NO_ANSWER,
        }
    }

    /// The route in use, after connecting or logging in if need be.
    pub async fn route(self: &Arc<Self>) -> Outcome {
        let link = self.shared().link.clone();
        if let Some(link) = link {
            link.verdict().await;
        }
        loop {
            let (mut attempt, login_changes) = {
                let mut shared = self.shared();
                if let Some(route) = &shared.route
                    && route.is_usable()
                    && route.login_changes == shared.login_changes
                    && !route.login_expired.load(Relaxed)
                {
                    return Ok(route.clone());
                }
                // One that has ended has dropped its sender, even if its runtime was shut down.
                let running = shared.attempt.take().filter(|a| a.has_changed().is_ok());
                let attempt = running.unwrap_or_else(|| self.start_attempt());
                (shared.attempt.insert(attempt).clone(), shared.login_changes)
            };
            let outcome = attempt.wait_for(Option::is_some).await;
            match outcome.ok().and_then(|outcome| outcome.clone()) {
                Some(Ok(route)) if route.login_changes < login_changes => {}
                Some(outcome) => return outcome,
                None => return Err(NO_ANSWER),
            }
        }
    }

    fn start_attempt(self: &Arc<Self>) -> watch::Receiver<Option<Outcome>> {
        let (done, attempt) = watch::channel(None);
        let router = self.clone();
        tokio::spawn(async move {
            // One receiver is the router's own.
            let unwanted = async {
                sleep(LEAST_SEARCH).await;
                while done.receiver_count() > 1 {
                    sleep(LEAST_SEARCH).await;
                }
            };
            let outcome = tokio::select! {
                outcome = router.make_route() => outcome,
                () = unwanted => Err(NO_ANSWER),
            };
            if outcome.as_ref().is_err_and(|status| status.is(&NO_ANSWER)) {
                router.dialler.end_search();
            }
            let mut shared = router.shared();
            shared.attempt = None;
            shared.route = outcome.clone().ok();
            shared.has_had_route |= outcome.is_ok();
            if outcome.is_err() {
                shared.next_attempt = shared.next_attempt.max(Instant::now() + REST);
            }
            drop(shared);
            done.send_replace(Some(outcome));
        });
        attempt
    }

    async fn make_route(self: &Arc<Self>) -> Outcome {
        let (due, last) = {
            let shared = self.shared();
            (shared.next_attempt, shared.link.clone())
        };
        if let Some(link) = last.as_ref().filter(|_| due > Instant::now()) {
            let _ = timeout_at(due, link.ended()).await;
        }
        let link = match last {
            Some(link) if link.is_usable() => link,
            last => self.make_link(last.map(|link| link.id())).await,
        };
        loop {
            let login_changes = self.shared().login_changes;
            let login = timeout(LOGIN_TIMEOUT, link.probing(self.admit(&link)));
            let token = link.unless_left(async { login.await.unwrap_or(Err(errors::TIMED_OUT)) });
            match token.await {
                Ok(metadata) => {
                    let endpoint = link.connection().endpoint().clone();
                    self.show(link.id(), ConnectionState::Connected(endpoint));
                    return Ok(Arc::new(Route {
                        link,
                        metadata,
                        login_changes,
                        login_expired: AtomicBool::new(false),
                    }));
                }
                // The refusal was of credentials that have been replaced since.
                Err(_) if login_changes != self.shared().login_changes => {}
                Err(status) => return Err(self.login_failed(&link, status)),
            }
        }
    }

    async fn admit(&self, link: &Link) -> Result<Metadata, Status> {
        let connection = link.connection();
        let metadata = Metadata {
            token: self.log_in(connection).await?,
            require_leader: true,
            ..Metadata::of_library()
        };
        if let Some(expected) = link.must_be_in() {
            let request = pb::MemberListRequest::default();
            let reply: pb::MemberListResponse = connection
                .unary(Method::MemberList, &request, &metadata)
                .await?;
            let cluster = reply.header.unwrap_or_default().cluster_id;
            let is_successor = (connection.generation_of(cluster))
                .supersedes(self.dialler.generation.of(expected));
            if cluster != expected && !is_successor {
                self.dialler.nodes().forget_learned(connection.endpoint());
                return Err(Status::constant(
                    Code::Unavailable,
                    "it belongs to another cluster",
                ));
            }
            link.note_cluster(cluster);
            connection.share_generation(self.dialler.generation.clone());
        }
        Ok(metadata)
    }

    async fn make_link(self: &Arc<Self>, last: Option<LinkId>) -> Arc<Link> {
        let id = last.unwrap_or_default().next();
        let on_failure = |cause| {
            self.note_failure(&cause);
            self.show(id, ConnectionState::Disconnected(cause));
        };
        let found = self.dialler.dial(last.is_some(), on_failure).await;
        let link = Link::new(id, found, self.dialler.clone());
        self.shared().link = Some(link.clone());
        if self
            .dialler
            .nodes()
            .is_in_other_site(link.connection().endpoint())
        {
            tokio::spawn(return_to_own_site(
                Arc::downgrade(&link),
                self.dialler.clone(),
            ));
        }
        let (router, ended) = (Arc::downgrade(self), link.ended());
        tokio::spawn(async move {
            let cause = ended.await;
            if let Some(router) = router.upgrade() {
                router.show(id, ConnectionState::Disconnected(cause));
            }
        });
        link
    }

    /// Streams that are open go on working without a login, so a link is kept where it can be.
    fn login_failed(&self, link: &Arc<Link>, mut status: Status) -> Status {
        // It may be a stranger, whose refusal says nothing of the client's password.
        if link.must_be_in().is_some() {
            let cause = format!("{}: {}", link.connection().endpoint(), status.message);
            status = Status::new(Code::Unavailable, cause);
            link.leave(&status);
        }
        self.show(link.id(), ConnectionState::Disconnected(status.clone()));
        let now = Instant::now();
        match (Failure::of(&status), hint_of(&status)) {
            (Failure::Final, _) => self.shared().next_attempt = now + REST_AFTER_WRONG_PASSWORD,
            (_, Some(hint)) if !status.is(&errors::NO_LEADER) => {
                self.shared().next_attempt = now + hint;
                if hint >= OVERLOAD_PATIENCE {
                    link.advise(Advice::GoElsewhere, &status);
                }
            }
            _ if is_going_away(&status) => link.leave(&status),
            _ => link.advise(Advice::Reconnect, &status),
        }
        // Only the connection's state tells the two apart. Calls fail as they do on etcd.
        if status.is(&errors::USER_NOT_FOUND) {
            return errors::AUTH_FAILED;
        }
        status
    }

    /// Ignores news of a link that has been replaced, and of the health of one that has ended.
    fn show(&self, link: LinkId, next: ConnectionState) {
        use ConnectionState::{Connected, Disconnected};
        let shared = self.shared();
        let is_outdated = |current: &Arc<Link>| {
            current.id() > link || matches!(next, Connected(_)) && !current.is_usable()
        };
        if shared.link.as_ref().is_some_and(is_outdated) || *self.state.borrow() == next {
            return;
        }
        let last = self.state.send_replace(next.clone());
        drop(shared);
        match (last, next) {
            (_, Connected(endpoint)) => tracing::info!(%endpoint, "connected"),
            // An outage alternates between its endpoints' causes for as long as it lasts.
            (Disconnected(_), Disconnected(cause)) if Failure::of(&cause) != Failure::Final => {
                tracing::debug!(cause = %cause.message, "still disconnected");
            }
            (_, Disconnected(cause)) => tracing::warn!(cause = %cause.message, "disconnected"),
            (_, ConnectionState::Idle) => {}
        }
    }

    /// A connection to one node, apart from the route in use. Operators ask so, above all when it is full.
    pub async fn visit(&self, endpoint: &Endpoint) -> Result<(Connection, Metadata), Status> {
        let connection = Connection::connect(endpoint, &self.dialler.pressing_options())
            .await
            .map_err(|error| Status::new(Code::Unavailable, error.to_string()))?;
        let metadata = Metadata {
            token: self.log_in(&connection).await?,
            ..Metadata::default()
        };
        Ok((connection, metadata))
    }

    async fn log_in(&self, connection: &Connection) -> Result<Option<HeaderValue>, Status> {
        let (credentials, former) = {
            let mut shared = self.shared();
            let former = shared.last_token.clone().filter(|_| shared.was_refused);
            (shared.login.as_mut().map(Login::refresh), former)
        };
        let Some(credentials) = credentials else {
            return Ok(None);
        };
        let outcome = credentials.log_in(connection, former).await;
        let mut shared = self.shared();
        shared.was_refused = (outcome.as_ref()).is_err_and(|status| {
            status.is(&errors::AUTH_FAILED) || status.is(&errors::USER_NOT_FOUND)
        });
        outcome.inspect(|token| shared.last_token.clone_from(token))
    }
}

impl Route {
    /// Sends one request. With a `patience`, it fails if not a byte comes back for that long.
    pub async fn attempt(
        &self,
        method: Method,
        framed: Bytes,
        patience: Option<Duration>,
    ) -> Result<Bytes, Status> {
        let mut replies = self.connection().request(method, framed, &self.metadata)?;
        let sent = Instant::now();
        let reply = match patience {
            Some(patience) => {
                let is_queued = || self.is_queued(sent, patience);
                self.probing(replies.only_within(patience, is_queued)).await
            }
            None => self.probing(replies.only()).await,
        };
        reply.inspect(|reply| {
            self.note_answer(sent);
            self.note_cluster(cluster_in(method, reply).unwrap_or(0));
        })
    }

    pub fn expire_login(&self) {
        self.login_expired.store(true, Relaxed);
    }
}

/// Reads only the header, with which the reply to a call on keys begins.
fn cluster_in(method: Method, reply: &[u8]) -> Option<u64> {
    use Method::{DeleteRange, Put, Range, Txn};
    const HEADER_TAG: &[u8] = &[0x0a];
    let is_on_keys = matches!(method, Range | Put | DeleteRange | Txn);
    let rest = reply.strip_prefix(HEADER_TAG).filter(|_| is_on_keys)?;
    let header = pb::ResponseHeader::decode_length_delimited(rest).ok()?;
    Some(header.cluster_id)
}

impl Deref for Route {
    type Target = Arc<Link>;

    fn deref(&self) -> &Arc<Link> {
        &self.link
    }
}
