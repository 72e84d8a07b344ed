//! The client, and the loop that every single call goes through.

use std::{fmt, future::pending, pin::pin, sync::Arc, time::Duration};

use prost::Message;
use tidewater_wire::{Method, Status, frame, pb};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{
    Revision,
    clock::Moment,
    error::{Error, Result},
    routing::{
        attachment::Attachment,
        failure::Failure,
        link::LinkId,
        login::Credentials,
        retry::{Backoff, Caller},
        route::{Route, Router},
        trunk::Trunks,
    },
    strays::StraysByLease,
    transport::{Endpoint, NO_ANSWER, Options, Receiver, decode, is_reply_too_long},
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_STALE_AFTER: Duration = Duration::from_secs(10);
/// A view asks the cluster three times in this time.
const LEAST_STALE_AFTER: Duration = Duration::from_millis(300);
/// A holder outlasts an outage of 7/15 of the TTL only if there is time to connect again after it.
pub(crate) const RENEWALS_PER_TTL: u32 = 4;
/// Half of the streams that nginx allows, so that other calls wait behind no waiter.
const MOST_LONG_POLLS: usize = 64;
/// Stands in for "never" without overflowing an [`Instant`].
const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A handle to a cluster. Clones share one connection, made on first use.
#[derive(Clone)]
pub struct Client {
    pub(crate) router: Arc<Router>,
    pub(crate) strays: Arc<StraysByLease>,
    /// For the waiters whose answers the node may put off.
    pub(crate) long_polls: Arc<tokio::sync::Semaphore>,
    pub(crate) timeout: Duration,
    pub(crate) stale_after: Duration,
    pub(crate) renewals_per_ttl: u32,
    /// Whether the node may delay the events of its watches.
    pub(crate) has_patient_watches: bool,
    /// Set if its watches share a stream, which only the library's own tasks may do.
    pub(crate) trunks: Option<Arc<Trunks>>,
    /// Set for an instance, whose renewals and views share an Attach stream where they can.
    pub(crate) attachment: Option<Arc<Attachment>>,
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

/// Whether a request may be sent again when its outcome is unknown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repeat {
    Freely,
    OnlyIfRefused,
}

/// What was sent in the course of one call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Attempts {
    pub last_sent: Moment,
    pub last_link: LinkId,
    /// One of them may be applied at any time from now on.
    pub any_unanswered: bool,
}

impl Attempts {
    pub fn new() -> Self {
        Self {
            last_sent: Moment::now(),
            last_link: LinkId::default(),
            any_unanswered: false,
        }
    }

    /// The error of a write that was repeated. What the last attempt was told says nothing of an
    /// earlier one that went unanswered.
    pub fn doubt(&self, error: Error) -> Error {
        match error {
            Error::Unavailable(status) | Error::Rejected(status) if self.any_unanswered => {
                Error::OutcomeUnknown(status)
            }
            error => error,
        }
    }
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

pub(crate) fn check_schemes(endpoints: &[Endpoint], transport: &Options) -> Result<()> {
    // Ignoring certificates would send in the clear what the caller meant to protect.
    let has_tls = transport.tls.is_some();
    if let Some(odd) = endpoints.iter().find(|e| e.is_tls() != has_tls) {
        let have = if has_tls { "are" } else { "are no" };
        return Err(Error::Invalid(format!(
            "the endpoint {odd} does not fit: there {have} TLS settings"
        )));
    }
    Ok(())
}

impl Client {
    /// Checks the settings. It does not connect yet.
    pub fn new(config: Config) -> Result<Self> {
        if config.endpoints.is_empty() {
            return Err(Error::Invalid("no endpoints were given".into()));
        }
        check_schemes(&config.endpoints, &config.transport)?;
        let router = Router::new(config.endpoints, config.transport, config.credentials);
        Ok(Self {
            router: Arc::new(router),
            strays: Arc::default(),
            long_polls: Arc::new(tokio::sync::Semaphore::new(MOST_LONG_POLLS)),
            timeout: config.timeout.min(FOREVER),
            stale_after: DEFAULT_STALE_AFTER,
            renewals_per_ttl: RENEWALS_PER_TTL,
            has_patient_watches: false,
            trunks: None,
            attachment: None,
        })
    }

    /// The same client and connection, with another [`Config::timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout: timeout.min(FOREVER),
            ..self.clone()
        }
    }

    /// The same client and connection, whose new views are stale at this age, or 0.3 s if that is
    /// more. Each view costs the cluster three small reads in that time.
    pub fn with_stale_after(&self, limit: Duration) -> Self {
        Self {
            stale_after: limit.clamp(LEAST_STALE_AFTER, FOREVER),
            ..self.clone()
        }
    }

    /// The same client and connection, whose new sessions are renewed this often in each TTL, from
    /// 3 to 10 times instead of 4. The more often, the longer an outage they last without doubt.
    pub fn with_renewals_per_ttl(&self, renewals: u32) -> Self {
        Self {
            renewals_per_ttl: renewals.clamp(3, 10),
            ..self.clone()
        }
    }

    /// The same client and connection, whose new watches and views are patient, also those of
    /// [`Self::join`]. Their events may wait for the next renewal's answer, 3 s at most, which saves
    /// most of an instance's packets. Locks, elections and registrations stay prompt.
    pub fn with_patient_watches(&self) -> Self {
        Self {
            has_patient_watches: true,
            ..self.clone()
        }
    }

    pub(crate) fn with_prompt_watches(&self) -> Self {
        Self {
            has_patient_watches: false,
            ..self.clone()
        }
    }

    /// The same client and connection, whose new watches share a stream, as a mirror's must.
    #[doc(hidden)]
    pub fn sharing_watches(&self) -> Self {
        Self {
            trunks: Some(Arc::default()),
            ..self.clone()
        }
    }

    /// The same client and connection, for one instance.
    pub(crate) fn for_instance(&self) -> Self {
        Self {
            attachment: Some(Arc::default()),
            ..self.sharing_watches()
        }
    }

    pub(crate) fn with_more_time(&self, more: Duration) -> Self {
        self.with_timeout(self.timeout.saturating_add(more))
    }

    /// For the calls inside a wait that has no time limit.
    pub(crate) fn patient(&self) -> Self {
        self.with_timeout(FOREVER)
    }

    pub(crate) fn is_patient(&self) -> bool {
        self.timeout == FOREVER
    }

    pub(crate) fn caller(&self) -> Caller<'_> {
        Caller {
            router: &self.router,
            is_patient: self.is_patient(),
        }
    }

    /// The error of a wait that has run out of time.
    pub(crate) fn unavailable(&self) -> Error {
        Error::Unavailable(self.router.cause_of_delay(self.timeout))
    }

    pub(crate) async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = timeout(self.timeout, work).await;
        outcome.unwrap_or_else(|_| Err(self.unavailable()))
    }

    /// The route in use, once there is one.
    pub(crate) async fn route(&self) -> Result<Arc<Route>> {
        self.in_time(self.route_after(&mut Backoff::default()))
            .await
    }

    pub(crate) async fn route_after(&self, backoff: &mut Backoff) -> Result<Arc<Route>> {
        loop {
            backoff.pause().await;
            match self.router.route().await {
                Ok(route) => return Ok(route),
                Err(status) => backoff.failed(self.caller(), None, &status)?,
            }
        }
    }

    /// Makes any call that changes nothing, as often as it takes.
    pub async fn read<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply> {
        Ok(self.read_traced(method, request).await?.0)
    }

    pub(crate) async fn read_traced<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<(Reply, Attempts)> {
        let mut attempts = Attempts::new();
        let reply = self.call(method, request, Repeat::Freely, pending(), &mut attempts);
        Ok((reply.await?, attempts))
    }

    /// Makes any call at most once.
    pub async fn write<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply> {
        let attempts = &mut Attempts::new();
        self.call(method, request, Repeat::OnlyIfRefused, pending(), attempts)
            .await
    }

    /// Makes a write that does no harm if it is carried out more than once, as often as it takes.
    /// If it fails after an attempt has gone unanswered, the error is [`Error::OutcomeUnknown`].
    pub async fn write_repeatably<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply> {
        let mut attempts = Attempts::new();
        let reply = self.call(method, request, Repeat::Freely, pending(), &mut attempts);
        reply.await.map_err(|error| attempts.doubt(error))
    }

    /// Once `give_up` is ready, nothing more is sent, but an attempt in flight is heard out.
    pub(crate) async fn call<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
        repeat: Repeat,
        give_up: impl Future<Output = ()>,
        attempts: &mut Attempts,
    ) -> Result<Reply> {
        let framed = frame::encode(request);
        let deadline = Instant::now() + self.timeout;
        let mut backoff = Backoff::default();
        let mut give_up = pin!(give_up);
        loop {
            let route = tokio::select! {
                biased;
                () = &mut give_up => None,
                route = timeout_at(deadline, self.route_after(&mut backoff)) => route.ok(),
            };
            let Some(route) = route.transpose()? else {
                return Err(self.unavailable());
            };
            (attempts.last_sent, attempts.last_link) = (Moment::now(), route.id());
            // With no deadline, an attempt that a proxy sent to a silent node would never end.
            let is_endless = repeat == Repeat::Freely && self.is_patient();
            let patience = is_endless.then(|| backoff.limits(&route).patience);
            let reply = route.attempt(method, framed.clone(), patience);
            let outcome = match repeat {
                Repeat::Freely => timeout_at(deadline, route.unless_left(reply)).await,
                Repeat::OnlyIfRefused => timeout_at(deadline, reply).await,
            };
            let failure = match outcome.map(|reply| reply.and_then(decode)) {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(status)) => status,
                Err(_) => {
                    attempts.any_unanswered = true;
                    return Err(match repeat {
                        Repeat::Freely => Error::Unavailable(NO_ANSWER),
                        Repeat::OnlyIfRefused => Error::OutcomeUnknown(NO_ANSWER),
                    });
                }
            };
            if is_reply_too_long(&failure) {
                attempts.any_unanswered = true;
                if repeat == Repeat::OnlyIfRefused {
                    return Err(Error::OutcomeUnknown(failure));
                }
            }
            backoff.failed(self.caller(), Some(&route), &failure)?;
            if Failure::of(&failure) == Failure::Broken {
                attempts.any_unanswered = true;
                if repeat == Repeat::OnlyIfRefused {
                    return Err(Error::OutcomeUnknown(failure));
                }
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
        self.once(call).await
    }

    pub(crate) async fn once<T>(
        &self,
        call: impl Future<Output = std::result::Result<T, Status>>,
    ) -> Result<T> {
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
        let route = self.route().await?;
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

pub(crate) fn revision_of(header: Option<pb::ResponseHeader>) -> Revision {
    Revision(header.unwrap_or_default().revision)
}
