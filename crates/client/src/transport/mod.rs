//! One gRPC connection to one node, directly on `h2`.
//!
//! Nothing here retries, reconnects or times a call out. Every failure is a [`Status`], and one
//! distinction matters: [`errors::REFUSED`] means that the request had no effect, because the
//! server said so or because it never left this process. After any other `Unavailable`, the
//! outcome is unknown.
//!
//! ```no_run
//! use tidewater_client::transport::{Connection, Metadata, Options};
//! use tidewater_wire::{Method, pb};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let connection = Connection::connect(&"127.0.0.1:2379".parse()?, &Options::default()).await?;
//! let request = pb::RangeRequest { key: "greeting".into(), ..Default::default() };
//! let reply: pb::RangeResponse =
//!     connection.unary(Method::Range, &request, &Metadata::default()).await?;
//! # Ok(()) }
//! ```

mod endpoint;
mod generation;
mod liveness;
mod stream;
mod tls;

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{HeaderName, HeaderValue, Request, Uri, header, uri::PathAndQuery};
use prost::Message;
use tidewater_wire::{Code, Generation, Method, Status, errors, frame};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::Instant,
};
use tokio_rustls::TlsConnector;

pub use endpoint::{Endpoint, InvalidEndpoint};
pub(crate) use generation::NewestGeneration;
pub use liveness::Keepalive;
use liveness::{Liveness, OpenCall};
pub use stream::{Receiver, Sender};
pub(crate) use stream::{SILENT_STREAM, decode, is_reply_too_long};
pub use tls::{TlsError, TlsFiles};

/// The largest window that HTTP/2 allows. Each stream has its own limit, and a shared one would
/// let a few unread watches hold up the renewals behind them.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

pub(crate) const NO_MORE_STREAMS: Status = Status::constant(
    Code::ResourceExhausted,
    "the connection has no stream to spare: open fewer watches, or raise the proxy's limit",
);
/// The cause of a wait that ran out of time.
pub(crate) const NO_ANSWER: Status = Status::constant(Code::Unavailable, "no answer in time");

pub(crate) const ABILITIES: (&str, &str) = ("tidewater-client", "moves,resumes,ttl");
const TOKEN: HeaderName = HeaderName::from_static("token");
const HAS_LEADER: HeaderName = HeaderName::from_static("hasleader");

/// An HTTP/2 connection. Clones share it, and it closes once they and its calls are dropped.
#[derive(Clone, Debug)]
pub struct Connection {
    requests: h2::client::SendRequest<Bytes>,
    endpoint: Endpoint,
    liveness: Arc<Liveness>,
}

/// How to connect.
#[derive(Clone, Debug)]
pub struct Options {
    /// Needed for `https` endpoints, and unused for others. See [`TlsFiles`].
    pub tls: Option<Arc<rustls::ClientConfig>>,
    /// The local address to connect from.
    pub bind: Option<IpAddr>,
    /// How to notice a peer that vanished without closing the connection.
    pub keepalive: Option<Keepalive>,
    /// How much the server may send on a stream that nobody is reading.
    pub stream_window_bytes: u32,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tls: None,
            bind: None,
            keepalive: Some(Keepalive::default()),
            stream_window_bytes: 1 << 20,
        }
    }
}

/// What a call carries besides its messages.
#[derive(Clone, Debug, Default)]
pub struct Metadata {
    /// The token from `Authenticate`.
    pub token: Option<HeaderValue>,
    /// Fail rather than wait while the node has no leader.
    pub require_leader: bool,
    /// Further headers, as lower-case names and their values.
    pub headers: &'static [(&'static str, &'static str)],
}

impl Metadata {
    /// For the calls of a [`Client`](crate::Client), which tell the node what it can do.
    pub(crate) fn of_library() -> Self {
        Self {
            headers: &[ABILITIES],
            ..Self::default()
        }
    }
}

impl Connection {
    /// Connects over TCP, with TLS if the endpoint is `https`.
    pub async fn connect(endpoint: &Endpoint, options: &Options) -> io::Result<Self> {
        Self::over(dial(endpoint, options.bind).await?, endpoint, options).await
    }

    /// Speaks over the caller's own stream, adding TLS if the endpoint is `https`.
    pub async fn over<Io>(io: Io, endpoint: &Endpoint, options: &Options) -> io::Result<Self>
    where
        Io: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        if !endpoint.is_tls() {
            return Self::handshake(io, endpoint, options).await;
        }
        let config = options.tls.clone().ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, "https needs TLS settings")
        })?;
        let name = endpoint.host().to_owned().try_into();
        // Boxed, so that the futures of plain connections do not carry its kilobytes.
        let connect = TlsConnector::from(config).connect(name.map_err(io::Error::other)?, io);
        Self::handshake(Box::new(Box::pin(connect).await?), endpoint, options).await
    }

    async fn handshake<Io>(io: Io, endpoint: &Endpoint, options: &Options) -> io::Result<Self>
    where
        Io: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let liveness = Arc::new(Liveness::default());
        let (requests, connection) = h2::client::Builder::new()
            .enable_push(false)
            // Late replies to calls that have timed out count as errors, and h2 would close the
            // connection after a thousand of them.
            .max_local_error_reset_streams(None)
            .initial_window_size(options.stream_window_bytes)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // A slow reader of small events must not lose its connection. The stream window
            // bounds what it buffers.
            .data_frame_budget(usize::MAX / 2)
            .handshake(liveness.listen_to(io))
            .await
            .map_err(io::Error::other)?;
        liveness.drive(connection, options.keepalive);
        Ok(Self {
            requests,
            endpoint: endpoint.clone(),
            liveness,
        })
    }

    /// From now on, its replies raise `newest`, and its calls carry that.
    pub(crate) fn share_generation(&self, newest: Arc<NewestGeneration>) {
        self.liveness.generation.get_or_init(|| newest);
    }

    /// The generation of the `cluster` that has answered, before [`Self::share_generation`].
    pub(crate) fn generation_of(&self, cluster: u64) -> Generation {
        self.liveness.unshared_generation.of(cluster)
    }

    /// Where this connection leads.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// It wraps around.
    pub(crate) fn received_bytes(&self) -> usize {
        self.liveness.received_bytes()
    }

    /// Whether new calls are bound to fail, because either side has closed or is closing it.
    pub fn is_closed(&self) -> bool {
        self.liveness.is_closed()
    }

    /// Waits until [`Self::is_closed`]. The wait does not keep the connection open.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        self.liveness.clone().closed()
    }

    /// Waits for the server's first bytes, which are its settings. False if it closes instead.
    pub async fn greeted(&self) -> bool {
        self.liveness.greeted().await
    }

    /// Whether the replies have shown an HTTP proxy, which sends each call to a node of its own.
    pub(crate) fn is_proxied(&self) -> bool {
        self.liveness.is_proxied()
    }

    /// When the last byte came.
    pub fn last_heard(&self) -> Option<Instant> {
        self.liveness.last_heard()
    }

    /// Waits for a byte that comes after those that have been read by now.
    pub fn next_byte(&self) -> impl Future<Output = ()> {
        self.liveness.next_byte()
    }

    /// Has what is sent within the next millisecond leave in one write.
    pub(crate) fn gather(&self) {
        self.liveness.gathering.notify_one();
    }

    /// Drops the socket at once, failing every call in progress.
    pub fn abort(&self) {
        self.liveness.abort();
    }

    /// Sends one message and waits for one reply.
    pub async fn unary<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
        metadata: &Metadata,
    ) -> Result<Reply, Status> {
        decode(
            self.unary_raw(method, frame::encode(request), metadata)
                .await?,
        )
    }

    /// Sends a request from [`frame::encode`], and returns the reply without its prefix.
    pub async fn unary_raw(
        &self,
        method: Method,
        framed: Bytes,
        metadata: &Metadata,
    ) -> Result<Bytes, Status> {
        self.request(method, framed, metadata)?.only().await
    }

    /// Starts a call whose only request is `framed`, from [`frame::encode`].
    pub fn request(
        &self,
        method: Method,
        framed: Bytes,
        metadata: &Metadata,
    ) -> Result<Receiver, Status> {
        let (sender, receiver) = self.stream(method, metadata)?;
        sender.finish_with(framed);
        Ok(receiver)
    }

    /// Starts a call with an empty request, to a method that this crate has no other use for.
    pub(crate) fn request_at(
        &self,
        path: &'static str,
        metadata: &Metadata,
    ) -> Result<Receiver, Status> {
        let (sender, receiver) = self.start(path, metadata, self.liveness.begin_call())?;
        sender.finish_with(frame::encode(&()));
        Ok(receiver)
    }

    /// Starts a call that streams both ways. Dropping both halves cancels it.
    pub fn stream(
        &self,
        method: Method,
        metadata: &Metadata,
    ) -> Result<(Sender, Receiver), Status> {
        self.start(method.path(), metadata, self.liveness.begin_call())
    }

    /// As [`Self::stream`], for a watch or renewals. Calls beyond the peer's limit wait for a stream
    /// to end, which these never do. So they may not take the last ones, and watches stop first.
    pub(crate) fn lasting_stream(
        &self,
        method: Method,
        metadata: &Metadata,
    ) -> Result<(Sender, Receiver), Status> {
        let limit = self.requests.current_max_send_streams();
        let spared = if method == Method::Watch {
            (limit / 4).min(16)
        } else {
            (limit / 8).min(8)
        };
        let call = self.liveness.begin_lasting_call(limit - spared);
        self.start(method.path(), metadata, call.ok_or(NO_MORE_STREAMS)?)
    }

    fn start(
        &self,
        path: &'static str,
        metadata: &Metadata,
        call: OpenCall,
    ) -> Result<(Sender, Receiver), Status> {
        let started = self
            .requests
            .clone()
            .send_request(self.head(path, metadata), false);
        let Ok((response, body)) = started else {
            self.liveness.mark_closed();
            return Err(errors::REFUSED);
        };
        Ok((Sender::new(body), Receiver::new(response, call)))
    }

    fn head(&self, path: &'static str, metadata: &Metadata) -> Request<()> {
        let mut request = Request::new(());
        *request.method_mut() = http::Method::POST;
        *request.uri_mut() = Uri::builder()
            .scheme(self.endpoint.scheme())
            .authority(self.endpoint.authority().clone())
            .path_and_query(PathAndQuery::from_static(path))
            .build()
            .expect("each part is already valid");
        let headers = request.headers_mut();
        headers.insert(
            header::CONTENT_TYPE,
            HeaderValue::from_static("application/grpc"),
        );
        headers.insert(header::TE, HeaderValue::from_static("trailers"));
        for &(name, value) in metadata.headers {
            headers.insert(name, HeaderValue::from_static(value));
        }
        if let Some(token) = &metadata.token {
            headers.insert(TOKEN, token.clone());
        }
        if let Some(newest) = self.liveness.generation.get() {
            newest.add_to(headers);
        }
        if metadata.require_leader {
            headers.insert(HAS_LEADER, HeaderValue::from_static("true"));
        }
        request
    }
}

/// Opens the TCP connection that [`Connection::connect`] uses, for callers that wrap it.
pub async fn dial(endpoint: &Endpoint, bind: Option<IpAddr>) -> io::Result<TcpStream> {
    tidewater_dial::connect(endpoint.host(), endpoint.port(), bind, Duration::MAX).await
}
