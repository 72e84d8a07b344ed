//! The client, and the loop that every single call goes through.

use std::{fmt, sync::Arc, time::Duration};

use prost::Message;
use tidewater_wire::{Code, Method, Status, frame, pb};
use tokio::time::{Instant, timeout_at};

use crate::{
    Error, Result, Revision,
    retry::{Backoff, Failure},
    route::Router,
    transport::{Endpoint, Options, Receiver, decode},
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Stands in for "never" without overflowing an [`Instant`].
const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
pub(crate) const NO_ANSWER: Status = Status::constant(Code::Unavailable, "no answer in time");

/// A handle to a cluster. Clones share one connection, made on first use.
#[derive(Clone)]
pub struct Client {
    pub(crate) router: Arc<Router>,
    pub(crate) timeout: Duration,
}

/// How to reach a cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// Members and replicas alike. Listing them all spreads a fleet over them.
    pub endpoints: Vec<Endpoint>,
    /// TLS and other settings of the connection.
    pub transport: Options,
    /// Who to log in as. They are ignored while the cluster has authentication off.
    pub credentials: Option<Credentials>,
    /// How long one call may take, retries included. Waiting for a lock or an event has no limit.
    pub timeout: Duration,
}

/// A user's name and password.
#[derive(Clone)]
pub struct Credentials {
    /// The user's name.
    pub user: String,
    /// The user's password.
    pub password: String,
}

/// Whether a request may be sent again when its outcome is unknown.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Repeat {
    Freely,
    OnlyIfRefused,
}

impl Config {
    /// Plain connections to `endpoints`, without a login, and with a timeout of 10 s.
    pub fn new(endpoints: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self> {
        let endpoints = endpoints
            .into_iter()
            .map(|text| text.as_ref().parse::<Endpoint>())
            .collect::<std::result::Result<_, _>>()
            .map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Self {
            endpoints,
            transport: Options::default(),
            credentials: None,
            timeout: DEFAULT_TIMEOUT,
        })
    }
}

impl Client {
    /// Checks the settings. It does not connect yet.
    pub fn new(config: Config) -> Result<Self> {
        if config.endpoints.is_empty() {
            return Err(Error::Invalid("no endpoints were given".into()));
        }
        // Ignoring certificates would send in the clear what the caller meant to protect.
        let has_tls = config.transport.tls.is_some();
        if let Some(odd) = config.endpoints.iter().find(|e| e.is_tls() != has_tls) {
            let have = if has_tls { "are" } else { "are no" };
            return Err(Error::Invalid(format!(
                "the endpoint {odd} does not fit: there {have} TLS settings"
            )));
        }
        let router = Router::new(config.endpoints, config.transport, config.credentials);
        Ok(Self {
            router: Arc::new(router),
            timeout: config.timeout.min(FOREVER),
        })
    }

    /// The same client and connection, with another [`Config::timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            router: self.router.clone(),
            timeout: timeout.min(FOREVER),
        }
    }

    /// For the calls inside a wait that has no time limit.
    pub(crate) fn patient(&self) -> Self {
        self.with_timeout(FOREVER)
    }

    /// Makes any call that does no harm if it is carried out more than once.
    pub async fn read<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply> {
        self.call(method, request, Repeat::Freely).await
    }

    /// Makes any call at most once.
    pub async fn write<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply> {
        self.call(method, request, Repeat::OnlyIfRefused).await
    }

    async fn call<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
        repeat: Repeat,
    ) -> Result<Reply> {
        let framed = frame::encode(request);
        let deadline = Instant::now() + self.timeout;
        let mut backoff = Backoff::default();
        let mut failure = NO_ANSWER;
        loop {
            let ready = async {
                backoff.pause().await;
                self.router.route().await
            };
            let route = match timeout_at(deadline, ready).await {
                Ok(Ok(route)) => route,
                Ok(Err(status)) => {
                    backoff.failed(&self.router, None, &status)?;
                    failure = status;
                    continue;
                }
                Err(_) => return Err(Error::Unavailable(failure)),
            };
            let connection = route.connection();
            let reply =
                route.probing(connection.unary_raw(method, framed.clone(), &route.metadata));
            let outcome = match repeat {
                Repeat::Freely => timeout_at(deadline, route.unless_left(reply)).await,
                Repeat::OnlyIfRefused => timeout_at(deadline, reply).await,
            };
            failure = match outcome.map(|reply| reply.and_then(decode)) {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(status)) => status,
                Err(_) if repeat == Repeat::Freely => return Err(Error::Unavailable(NO_ANSWER)),
                Err(_) => return Err(Error::OutcomeUnknown(NO_ANSWER)),
            };
            backoff.failed(&self.router, Some(&route), &failure)?;
            if repeat == Repeat::OnlyIfRefused && Failure::of(&failure) == Failure::Broken {
                return Err(Error::OutcomeUnknown(failure));
            }
        }
    }

    /// Reads from one particular node, even if it is not serving. It is not retried.
    pub async fn ask<Reply: Message + Default>(
        &self,
        endpoint: &Endpoint,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply> {
        let call = async {
            let (connection, metadata) = self.router.visit(endpoint).await?;
            connection.unary(method, request, &metadata).await
        };
        let reply = timeout_at(Instant::now() + self.timeout, call).await;
        reply
            .unwrap_or(Err(NO_ANSWER))
            .map_err(|status| match Failure::of(&status) {
                Failure::Final | Failure::LoginExpired => Error::rejected(status),
                Failure::TurnedAway | Failure::Broken => Error::Unavailable(status),
            })
    }

    /// Starts a call with one request and a stream of replies, such as a backup. It is not retried.
    pub async fn replies(&self, method: Method, request: &impl Message) -> Result<Receiver> {
        // A read first, because it finds a working node and renews an expired login.
        let _: pb::StatusResponse = self.read(Method::Status, &pb::StatusRequest {}).await?;
        let route = self.router.route().await.map_err(Error::Unavailable)?;
        route
            .connection()
            .request(method, frame::encode(request), &route.metadata)
            .map_err(Error::Unavailable)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").finish_non_exhaustive()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials")
            .field("user", &self.user)
            .finish_non_exhaustive()
    }
}

pub(crate) fn revision_of(header: Option<pb::ResponseHeader>) -> Revision {
    Revision(header.unwrap_or_default().revision)
}
