//! Choosing a node, logging in to it, and leaving it when it fails.
//!
//! Every call of a client shares one connection, so a fleet costs the cluster one connection per
//! process, spread evenly by each client's own shuffle of the endpoints. A node is left when it
//! is dead, not when it is slow: a fleet that reconnects under load only adds to the load.

use std::{
    convert::Infallible,
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use http::HeaderValue;
use rand::seq::SliceRandom;
use tidewater_wire::{
    Code, Method, Status, errors,
    healthpb::{self, health_check_response::ServingStatus},
    pb,
};
use tokio::{
    sync::{Mutex, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Credentials,
    transport::{Connection, Endpoint, Metadata, Options},
};

/// A silent endpoint gets this head start before the next one is dialled beside it.
const DIAL_STAGGER: Duration = Duration::from_millis(500);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Once a call has waited this long, the node is asked whether it is alive.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval doubles up to this. A fleet that waits for a busy node must not fill its link.
const LONGEST_PROBE_INTERVAL: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

const LEFT: Status = Status::constant(Code::Unavailable, "the node stopped answering");

pub(crate) struct Router {
    options: Options,
    credentials: Option<Credentials>,
    /// Held while dialling, so that many waiting calls make one connection.
    choice: Mutex<Choice>,
}

struct Choice {
    /// In the order to try them. The one in use is last.
    endpoints: Vec<Endpoint>,
    route: Option<Arc<Route>>,
}

/// A connection and the login that goes with it.
pub(crate) struct Route {
    link: Arc<Link>,
    pub metadata: Metadata,
    login_expired: AtomicBool,
}

struct Link {
    connection: Connection,
    left: watch::Sender<bool>,
    /// When the node last answered a probe. Held while asking, so that waiting calls share one.
    probed_at: Mutex<Instant>,
}

impl Router {
    pub fn new(
        mut endpoints: Vec<Endpoint>,
        options: Options,
        credentials: Option<Credentials>,
    ) -> Self {
        endpoints.shuffle(&mut rand::rng());
        Self {
            options,
            credentials,
            choice: Mutex::new(Choice {
                endpoints,
                route: None,
            }),
        }
    }

    pub fn has_credentials(&self) -> bool {
        self.credentials.is_some()
    }

    /// The route in use, after connecting or logging in if need be.
    pub async fn route(&self) -> Result<Arc<Route>, Status> {
        let mut choice = self.choice.lock().await;
        let link = match &choice.route {
            Some(route) if route.is_usable() && !route.login_expired.load(Relaxed) => {
                return Ok(route.clone());
            }
            Some(route) if route.is_usable() => route.link.clone(),
            _ => Box::pin(self.dial(&mut choice.endpoints)).await?,
        };
        choice.route = None;
        let token = timeout(LOGIN_TIMEOUT, self.log_in(&link.connection)).await;
        let route = Arc::new(Route {
            link,
            metadata: Metadata {
                token: token.unwrap_or(Err(errors::TIMED_OUT))?,
                require_leader: true,
            },
            login_expired: AtomicBool::new(false),
        });
        Ok(choice.route.insert(route).clone())
    }

    /// A connection to one node, apart from the route in use.
    pub async fn visit(&self, endpoint: &Endpoint) -> Result<(Connection, Metadata), Status> {
        let connection = Connection::connect(endpoint, &self.options)
            .await
            .map_err(|error| Status::new(Code::Unavailable, error.to_string()))?;
        let metadata = Metadata {
            token: self.log_in(&connection).await?,
            require_leader: false,
        };
        Ok((connection, metadata))
    }

    /// Connects to the first endpoint that proves to be serving.
    async fn dial(&self, endpoints: &mut [Endpoint]) -> Result<Arc<Link>, Status> {
        let mut untried = endpoints.iter().cloned().enumerate();
        let mut attempts = JoinSet::new();
        let mut failure = LEFT;
        loop {
            match untried.next() {
                Some((index, endpoint)) => {
                    let options = self.options.clone();
                    attempts.spawn(async move { (index, connect(&endpoint, &options).await) });
                }
                None if attempts.is_empty() => return Err(failure),
                None => {}
            }
            match timeout(DIAL_STAGGER, attempts.join_next()).await {
                Ok(Some(Ok((index, Ok(connection))))) => {
                    endpoints.rotate_left(index + 1);
                    return Ok(Arc::new(Link {
                        connection,
                        left: watch::Sender::new(false),
                        probed_at: Mutex::new(Instant::now()),
                    }));
                }
                Ok(Some(Ok((_, Err(status))))) => failure = status,
                _ => {}
            }
        }
    }

    async fn log_in(&self, connection: &Connection) -> Result<Option<HeaderValue>, Status> {
        let Some(Credentials { user, password }) = self.credentials.clone() else {
            return Ok(None);
        };
        let request = pb::AuthenticateRequest {
            name: user,
            password,
        };
        let reply: Result<pb::AuthenticateResponse, _> = connection
            .unary(Method::Authenticate, &request, &Metadata::default())
            .await;
        match reply {
            Ok(reply) => HeaderValue::try_from(reply.token)
                .map(Some)
                .map_err(|_| errors::INVALID_AUTH_TOKEN),
            Err(status) if status.is(&errors::AUTH_NOT_ENABLED) => Ok(None),
            Err(status) => Err(status),
        }
    }
}

impl Route {
    pub fn connection(&self) -> &Connection {
        &self.link.connection
    }

    fn is_usable(&self) -> bool {
        !*self.link.left.borrow() && !self.connection().is_closed()
    }

    /// Sends new calls and open streams to another node. Writes in flight may still finish here.
    pub fn leave(&self) {
        self.link.left.send_replace(true);
    }

    pub fn expire_login(&self) {
        self.login_expired.store(true, Relaxed);
    }

    /// Waits for `reply`, unless the client leaves this node first.
    pub async fn unless_left<T>(
        &self,
        reply: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let mut left = self.link.left.subscribe();
        tokio::select! {
            biased;
            result = reply => result,
            _ = left.wait_for(|&left| left) => Err(LEFT),
        }
    }

    /// Waits for `reply`. If it is slow because the node is dead, the client leaves the node.
    pub async fn probing<T>(&self, reply: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            result = reply => result,
            never = self.leave_when_dead() => match never {},
        }
    }

    async fn leave_when_dead(&self) -> Infallible {
        let mut interval = PROBE_INTERVAL;
        loop {
            sleep(interval).await;
            let mut probed_at = self.link.probed_at.lock().await;
            if probed_at.elapsed() >= PROBE_INTERVAL {
                let answer = timeout(PROBE_TIMEOUT, Box::pin(probe(self.connection()))).await;
                if !matches!(answer, Ok(Ok(()))) {
                    self.leave();
                    return pending().await;
                }
                *probed_at = Instant::now();
            }
            interval = LONGEST_PROBE_INTERVAL.min(interval * 2);
        }
    }
}

/// The kernel accepts connections for a paused process too, and a write sent there would have an
/// unknown outcome. So a connection counts only once the node has answered on it.
async fn connect(endpoint: &Endpoint, options: &Options) -> Result<Connection, Status> {
    let attempt = async {
        let (host, port) = (endpoint.host(), endpoint.port());
        let socket = tidewater_dial::connect(host, port, options.bind, DIAL_TIMEOUT).await?;
        let greeting = async {
            let connection = Connection::over(socket, endpoint, options).await?;
            probe(&connection).await.map_err(|status| status.message)?;
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>(connection)
        };
        timeout(DIAL_TIMEOUT, greeting)
            .await
            .unwrap_or_else(|_| Err("no answer".into()))
    };
    attempt
        .await
        .map_err(|cause| Status::new(Code::Unavailable, format!("{endpoint}: {cause}")))
}

async fn probe(connection: &Connection) -> Result<(), Status> {
    let request = healthpb::HealthCheckRequest::default();
    let reply: Result<healthpb::HealthCheckResponse, _> = connection
        .unary(Method::HealthCheck, &request, &Metadata::default())
        .await;
    match reply {
        Ok(reply) if reply.status() == ServingStatus::NotServing => Err(Status::constant(
            Code::Unavailable,
            "the node is catching up or has no leader",
        )),
        Err(status) if status.code == Code::Unavailable && status.retry_after.is_none() => {
            Err(status)
        }
        // Any other answer shows that the node is alive.
        _ => Ok(()),
    }
}
