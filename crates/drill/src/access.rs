//! How a client of the drill reaches a node: TCP, TLS, logins, and noticing that it has gone.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tidewater_client::transport::{
    self, Connection, Endpoint, Metadata, Options, Receiver, Sender, TlsFiles,
};
use tidewater_wire::{Code, Method, Status, errors, frame, healthpb, pb};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

/// Long enough for the kernel to repeat a dropped SYN, and for a queued TLS handshake.
const CONNECT_LIMIT: Duration = Duration::from_millis(2500);
pub const CONNECT_TIMED_OUT: Status =
    Status::constant(Code::Unavailable, "cannot connect: timed out");
pub const SILENT: Status =
    Status::constant(Code::Unavailable, "the node did not answer a health check");

/// Where gRPC's clients begin. A watcher that stops reading is soon felt by the server.
const STREAM_WINDOW_BYTES: u32 = 64 << 10;
/// gRPC's clients widen their windows when a stream is busy.
const BUSY_STREAM_WINDOW_BYTES: u32 = 4 << 20;

/// A refused call is repeated on the same node this often, before another is tried.
const REFUSALS_PER_NODE: u32 = 5;

/// Endpoints and credentials.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Access {
    pub endpoints: Vec<String>,
    pub ca: Option<PathBuf>,
    pub identity: Option<(PathBuf, PathBuf)>,
    /// A user's name and password.
    pub login: Option<(String, String)>,
}

#[derive(Clone)]
pub struct Dialer {
    pub endpoints: Vec<Endpoint>,
    options: Options,
    login: Option<Arc<pb::AuthenticateRequest>>,
    headers: Headers,
}

/// The names and values of headers.
pub type Headers = &'static [(&'static str, &'static str)];

impl Dialer {
    pub fn new(access: &Access) -> anyhow::Result<Self> {
        let mut endpoints = access
            .endpoints
            .iter()
            .map(|text| text.parse())
            .collect::<Result<Vec<Endpoint>, _>>()?;
        ensure!(!endpoints.is_empty(), "no endpoints were given");
        if access.ca.is_some() || access.identity.is_some() {
            endpoints = endpoints.into_iter().map(Endpoint::with_tls).collect();
        }
        let mut options = Options {
            keepalive: None,
            stream_window_bytes: BUSY_STREAM_WINDOW_BYTES,
            ..Options::default()
        };
        if endpoints.iter().any(Endpoint::is_tls) {
            let mut config = Arc::unwrap_or_clone(
                TlsFiles {
                    ca: access.ca.clone(),
                    identity: access.identity.clone(),
                }
                .load()?,
            );
            // Real instances are fresh processes, with no earlier TLS session to resume.
            config.resumption = rustls::client::Resumption::disabled();
            options.tls = Some(Arc::new(config));
        }
        let login = access
            .login
            .clone()
            .map(|(name, password)| Arc::new(pb::AuthenticateRequest { name, password }));
        Ok(Self {
            endpoints,
            options,
            login,
            headers: &[],
        })
    }

    pub fn tls(&self) -> Option<&rustls::ClientConfig> {
        self.options.tls.as_deref()
    }

    /// Sends these with every call.
    pub fn with_headers(self, headers: Headers) -> Self {
        Self { headers, ..self }
    }

    /// For clients that will stop reading.
    pub fn with_narrow_window(mut self) -> Self {
        self.options.stream_window_bytes = STREAM_WINDOW_BYTES;
        self
    }

    /// One address has about 28,000 ports for each endpoint, and finding a free one gets slow when
    /// half are taken. On loopback, each generator can have an address of its own.
    pub fn with_own_address(mut self, generator: u32) -> Self {
        let is_loopback = |endpoint: &Endpoint| {
            endpoint
                .host()
                .parse()
                .is_ok_and(|ip: std::net::Ipv4Addr| ip.is_loopback())
        };
        if self.endpoints.iter().all(is_loopback) {
            self.options.bind = Some(IpAddr::from([
                127,
                0,
                1 + (generator / 250) as u8,
                1 + (generator % 250) as u8,
            ]));
        }
        self
    }

    /// Connects to an endpoint, counting round the list.
    pub async fn connect(&self, endpoint: usize) -> Result<Link, Status> {
        self.connect_with(endpoint, |_| Ok(())).await
    }

    /// Like [`Self::connect`], showing the caller the socket first.
    pub async fn connect_with(
        &self,
        endpoint: usize,
        inspect: impl FnOnce(&TcpStream) -> io::Result<()>,
    ) -> Result<Link, Status> {
        let connected = timeout(CONNECT_LIMIT, self.dial(endpoint, inspect)).await;
        connected.map_err(|_| CONNECT_TIMED_OUT)?
    }

    /// Sends no call until the node has sent its settings, as gRPC's own clients do.
    pub async fn connect_until_greeted(
        &self,
        endpoint: usize,
        limit: Duration,
    ) -> Result<Link, Status> {
        let greeted = async {
            let link = self.dial(endpoint, |_| Ok(())).await?;
            link.connection
                .greeted()
                .await
                .then_some(link)
                .ok_or(errors::REFUSED)
        };
        timeout(limit, greeted)
            .await
            .map_err(|_| CONNECT_TIMED_OUT)?
    }

    async fn dial(
        &self,
        endpoint: usize,
        inspect: impl FnOnce(&TcpStream) -> io::Result<()>,
    ) -> Result<Link, Status> {
        let endpoint = &self.endpoints[endpoint % self.endpoints.len()];
        let connect = async {
            let socket = transport::dial(endpoint, self.options.bind).await?;
            // Closing then sends a reset, and leaves no port waiting to be reused.
            SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
            inspect(&socket)?;
            Connection::over(socket, endpoint, &self.options).await
        };
        let connection = connect
            .await
            .map_err(|error| Status::new(Code::Unavailable, format!("cannot connect: {error}")))?;
        Ok(Link {
            connection,
            login: self.login.clone(),
            metadata: parking_lot::Mutex::new(Metadata {
                headers: self.headers,
                ..Metadata::default()
            }),
        })
    }
}

/// A connection. Dropping it cuts it without a goodbye, as a crash would.
pub struct Link {
    connection: Connection,
    login: Option<Arc<pb::AuthenticateRequest>>,
    metadata: parking_lot::Mutex<Metadata>,
}

impl Link {
    /// Gets a fresh token, if there are credentials.
    pub async fn log_in(&self) -> Result<(), Status> {
        let Some(login) = &self.login else {
            return Ok(());
        };
        let anonymous = Metadata {
            token: None,
            ..self.metadata.lock().clone()
        };
        let reply: pb::AuthenticateResponse = self
            .connection
            .unary(Method::Authenticate, &**login, &anonymous)
            .await?;
        let token = reply.token.try_into().map_err(|_| {
            Status::constant(Code::Internal, "the token cannot be sent in a header")
        })?;
        self.metadata.lock().token = Some(token);
        Ok(())
    }

    /// Sends a framed request once, whatever comes of it.
    pub async fn attempt(&self, method: Method, framed: Bytes) -> Result<Bytes, Status> {
        let metadata = self.metadata.lock().clone();
        self.connection.unary_raw(method, framed, &metadata).await
    }

    /// Like [`Self::attempt`], but logs in again if the token has lapsed.
    pub async fn attempt_logged_in(&self, method: Method, framed: Bytes) -> Result<Bytes, Status> {
        match self.attempt(method, framed.clone()).await {
            Err(status) if self.needs_login(&status) => {
                Box::pin(self.log_in()).await?;
                self.attempt(method, framed).await
            }
            outcome => outcome,
        }
    }

    fn needs_login(&self, failure: &Status) -> bool {
        failure.is(&errors::INVALID_AUTH_TOKEN)
            || self.login.is_some() && failure.is(&errors::USER_EMPTY)
    }

    /// Sends a request, and repeats it if the node says that it had no effect and may be repeated.
    pub async fn call_raw(&self, method: Method, request: &impl Message) -> Result<Bytes, Status> {
        let framed = frame::encode(request);
        let mut backoff = Backoff::default();
        for _ in 1..REFUSALS_PER_NODE {
            match self.attempt_logged_in(method, framed.clone()).await {
                Err(status) if status.is(&errors::REFUSED) && !self.connection.is_closed() => {
                    backoff.wait(&status).await
                }
                outcome => return outcome,
            }
        }
        self.attempt_logged_in(method, framed).await
    }

    pub async fn call<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply, Status> {
        decode(self.call_raw(method, request).await?)
    }

    /// Opens a stream. Like etcd's Go client, it logs in again first.
    pub async fn stream(
        &self,
        method: Method,
        require_leader: bool,
    ) -> Result<(Sender, Receiver), Status> {
        let headers = self.metadata.lock().headers;
        self.stream_with(method, require_leader, headers).await
    }

    /// Like [`Self::stream`], with these headers in place of the dialer's.
    pub async fn stream_with(
        &self,
        method: Method,
        require_leader: bool,
        headers: Headers,
    ) -> Result<(Sender, Receiver), Status> {
        Box::pin(self.log_in()).await?;
        let metadata = Metadata {
            require_leader,
            headers,
            ..self.metadata.lock().clone()
        };
        self.connection.stream(method, &metadata)
    }

    /// Tells a busy node from a frozen one: any answer will do. An HTTP/2 ping would serve, but
    /// etcd disconnects clients that send those as often as a short TTL needs.
    /// Returns false if the node says that it is not serving.
    pub async fn probe(&self, patience: Duration) -> Result<bool, Status> {
        let check = frame::encode(&healthpb::HealthCheckRequest::default());
        let answer = timeout(patience, self.attempt(Method::HealthCheck, check)).await;
        let answer = answer.map_err(|_| SILENT)?.and_then(decode);
        Ok(!answer.is_ok_and(|health: healthpb::HealthCheckResponse| {
            health.status() == healthpb::health_check_response::ServingStatus::NotServing
        }))
    }

    /// Sends a health check, and returns with the next byte, whatever that belongs to.
    pub async fn sign_of_life(&self) {
        let byte = self.connection.next_byte();
        let check = frame::encode(&healthpb::HealthCheckRequest::default());
        let metadata = self.metadata.lock().clone();
        // If the connection has closed, so has the call that the caller waits for.
        let _call = (self.connection).request(Method::HealthCheck, check, &metadata);
        byte.await;
    }

    pub fn last_heard(&self) -> Option<Instant> {
        self.connection.last_heard()
    }

    /// Whether a node, Tidewater or etcd, turned the call away for load. A connection that has
    /// closed refuses calls too.
    pub fn was_turned_away(&self, failure: &Status) -> bool {
        (failure.is(&errors::REFUSED) && !self.is_closed())
            || failure.is(&errors::TOO_MANY_REQUESTS)
    }

    /// Fails every call in progress.
    pub fn cut(&self) {
        self.connection.abort();
    }

    pub fn is_closed(&self) -> bool {
        self.connection.is_closed()
    }

    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        self.connection.closed()
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.cut();
    }
}

pub fn decode<Reply: Message + Default>(reply: Bytes) -> Result<Reply, Status> {
    Reply::decode(reply)
        .map_err(|error| Status::new(Code::DataLoss, format!("unreadable reply: {error}")))
}

/// Jittered waits that double from 25 ms to a second.
#[derive(Default)]
pub struct Backoff {
    failures: u32,
}

impl Backoff {
    const FIRST: Duration = Duration::from_millis(25);
    const LONGEST: Duration = Duration::from_secs(1);

    /// Waits as long as the server asked, if it did.
    pub async fn wait(&mut self, failure: &Status) {
        let usual = (Self::FIRST * (1 << self.failures.min(8))).min(Self::LONGEST);
        self.failures += 1;
        sleep(
            failure
                .retry_after
                .unwrap_or_else(|| usual.mul_f64(rand::random_range(0.5..1.0))),
        )
        .await;
    }
}
