//! Opening a peer connection: TCP, TLS for an `https` URL, then a [`Hello`] and its [`Welcome`].

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::BytesMut;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::ServerName;
use tidewater_consensus::{FORMAT, Occupant};
use tidewater_wire::{ClusterId, NodeId, Url, planted::Bug};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{
    certificate_bar::CertificateBar, certificate_trust::CertificateTrust, compatibility, frame,
    same_user,
};
use crate::{PeerTls, machine::takeover::Unwelcomed};

/// Raised when two versions can no longer understand each other.
const PROTOCOL_VERSION: u32 = 1;
const MAX_GREETING_BYTES: usize = 4096;
/// For each address. Short, because TCP's own retries back off, and a healed link should be found at once.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
pub const GREETING_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, prost::Enumeration)]
#[repr(i32)]
pub enum Lane {
    /// Heartbeats, votes and read confirmations, which must not wait behind entries.
    Control = 0,
    /// Entries and proposals.
    Bulk = 1,
    /// Requests and their answers: snapshots, history, hashes.
    Calls = 2,
    /// The same, dialled by the end that answers.
    Answers = 3,
    /// The feed of an edge, which belongs to no cluster until its source has told it of one.
    Edge = 4,
    /// An edge's pings and reports, which must not wait behind its feed.
    EdgeControl = 5,
}

#[derive(Clone, prost::Message)]
struct Hello {
    #[prost(uint32, tag = "1")]
    version: u32,
    /// Zero from a node that is still looking for its cluster. It may only make calls.
    #[prost(fixed64, tag = "2")]
    cluster: u64,
    #[prost(fixed64, tag = "3")]
    from: u64,
    /// Zero for whichever node listens there.
    #[prost(fixed64, tag = "4")]
    to: u64,
    #[prost(enumeration = "Lane", tag = "5")]
    lane: i32,
    /// Where the caller can be called back.
    #[prost(string, tag = "6")]
    url: String,
    #[prost(message, optional, tag = "7")]
    names: Option<LogOwner>,
    /// See [`Credentials::members`].
    #[prost(uint64, optional, tag = "8")]
    members: Option<u64>,
}

impl Hello {
    fn is_looking(&self) -> bool {
        self.cluster == 0
            && [Lane::Calls, Lane::Edge, Lane::EdgeControl]
                .map(i32::from)
                .contains(&self.lane)
    }
}

/// Who the sender is.
#[derive(Clone, Copy, prost::Message)]
struct LogOwner {
    #[prost(fixed64, tag = "1")]
    member: u64,
    #[prost(fixed64, tag = "2")]
    lineage: u64,
    #[prost(fixed64, tag = "3")]
    boot: u64,
    /// The newest format that the sender knows.
    #[prost(uint32, tag = "4")]
    format: u32,
}

#[derive(Clone, prost::Message)]
struct Welcome {
    #[prost(fixed64, tag = "1")]
    id: u64,
    #[prost(string, optional, tag = "2")]
    refusal: Option<String>,
    #[prost(message, optional, tag = "3")]
    names: Option<LogOwner>,
}

/// Why a listener turned this node away, and who it was.
#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    reason: String,
    pub by: Option<Occupant>,
}

/// Who has come to a node that has not yet joined consensus.
pub enum Visitor {
    Caller(Connection),
    Dialler(Dialler),
}

/// It expects a member to be listening here, and gets no link.
#[derive(Clone)]
pub struct Dialler {
    pub url: Url,
    pub cluster: ClusterId,
    /// See [`Credentials::members`].
    pub members: Option<u64>,
}

/// Who we are to our peers. The numbers are zero until the node has found its cluster.
#[derive(Clone, Default)]
pub struct Credentials {
    pub cluster: ClusterId,
    pub lineage: u64,
    pub id: NodeId,
    pub member: NodeId,
    pub boot: u64,
    /// The cluster's. Nodes that do not know it are refused.
    pub format: Arc<AtomicU8>,
    /// The version of the membership that a member knows. A replica leaves it at zero, so that no
    /// voter waits to hear from it.
    pub members: Arc<AtomicU64>,
    pub url: String,
    pub tls: Option<PeerTls>,
    pub bar: CertificateBar,
    pub same_user_only: bool,
    /// Of the last node of another cluster that expected one of its members to listen here.
    pub claimant: Arc<Mutex<Option<Url>>>,
}

pub enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

pub trait AsyncStream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> AsyncStream for S {}

impl Stream {
    fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        match self {
            Self::Plain(_) => None,
            Self::Tls(stream) => stream.get_ref().1.peer_certificates(),
        }
    }

    pub fn io(&mut self) -> &mut dyn AsyncStream {
        match self {
            Self::Plain(stream) => stream,
            Self::Tls(stream) => stream,
        }
    }

    async fn send(&mut self, message: &impl prost::Message) -> io::Result<()> {
        self.io().write_all(&frame::of_message(message)).await?;
        self.io().flush().await
    }

    async fn receive<M: prost::Message + Default>(&mut self) -> io::Result<M> {
        let mut input = BytesMut::new();
        let foreign = |_| frame::invalid("not Tidewater's peer protocol, or only one end uses TLS");
        while let more @ 1.. = frame::missing(&input, MAX_GREETING_BYTES).map_err(foreign)? {
            let filled = input.len();
            input.resize(filled + more, 0);
            self.io().read_exact(&mut input[filled..]).await?;
        }
        M::decode(frame::take(&mut input)?.1).map_err(frame::invalid)
    }
}

/// An open connection on which both ends know who the other is.
pub struct Connection {
    pub stream: Stream,
    pub trust: CertificateTrust,
    pub peer: NodeId,
    pub member: NodeId,
    /// Names the peer's run.
    pub boot: u64,
    pub lane: Lane,
}

impl Credentials {
    pub async fn dial(&self, url: &Url, to: Option<NodeId>, lane: Lane) -> io::Result<Connection> {
        let socket =
            tidewater_dial::connect(url.bare_host(), url.port, None, CONNECT_TIMEOUT).await?;
        let address = socket.peer_addr()?;
        let (deadline, mut is_secured) = (Instant::now() + GREETING_TIMEOUT, false);
        let greeted = timeout_at(deadline, async {
            // The membership may still have the plain URLs of the time before certificates.
            let mut stream = if url.tls || self.tls.is_some() {
                let name =
                    ServerName::try_from(url.bare_host().to_owned()).map_err(frame::invalid)?;
                let connector = TlsConnector::from(self.tls()?.client.clone());
                Stream::Tls(Box::new(connector.connect(name, socket).await?.into()))
            } else {
                Stream::Plain(socket)
            };
            is_secured = matches!(stream, Stream::Tls(_));
            let hello = Hello {
                version: PROTOCOL_VERSION,
                cluster: self.cluster.0,
                from: self.id.0,
                to: to.unwrap_or_default().0,
                lane: lane.into(),
                url: self.url.clone(),
                members: Some(self.members.load(Relaxed)),
                names: Some(self.names()),
            };
            stream.send(&hello).await?;
            let welcome: Welcome = stream.receive().await?;
            if let Some(reason) = welcome.refusal {
                if self.same_user_only {
                    same_user::require_listener(address)?;
                }
                let by = welcome.names.map(|names| Occupant {
                    id: NodeId(welcome.id),
                    member: NodeId(names.member),
                    lineage: names.lineage,
                });
                return Err(io::Error::new(
                    io::ErrorKind::PermissionDenied,
                    Refusal { reason, by },
                ));
            }
            self.check_user(&stream)?;
            (self.check_bar(&stream, welcome.names, lane)).map_err(refused)?;
            self.check_format(&hello, welcome.names).map_err(refused)?;
            Ok(self.connection(stream, welcome.id, welcome.names, lane))
        });
        match greeted.await.unwrap_or_else(|late| Err(late.into())) {
            // The listener hangs up at a limit of its own, which may be noticed first.
            Err(error)
                if is_secured
                    && Instant::now() >= deadline
                    && error.kind() != io::ErrorKind::PermissionDenied =>
            {
                Err(io::Error::new(error.kind(), Unwelcomed))
            }
            Err(error) if self.same_user_only => Err(same_user::explain(error)),
            outcome => outcome,
        }
    }

    pub async fn accept(&self, socket: TcpStream, secure: bool) -> io::Result<Connection> {
        timeout(GREETING_TIMEOUT, async {
            let (stream, hello) = self.hear(socket, secure).await?;
            if hello.to != 0 && (hello.cluster != self.cluster.0 || self.is_other_lineage(&hello)) {
                *self.claimant.lock() = hello.url.parse().ok();
            }
            self.welcome(stream, hello).await
        })
        .await?
    }

    /// Like [`accept`](Self::accept), but for calls only. `lineage` is that of the node's folders, or
    /// zero. A member of another lineage is told of it, since its cluster may have been superseded.
    pub(super) async fn receive(
        &self,
        socket: TcpStream,
        secure: bool,
        lineage: u64,
    ) -> io::Result<Visitor> {
        timeout(GREETING_TIMEOUT, async {
            let (stream, hello) = self.hear(socket, secure).await?;
            match self.judge(&hello) {
                Ok(Lane::Calls) => self.welcome(stream, hello).await.map(Visitor::Caller),
                _ if hello.to == 0 => Err(io::ErrorKind::NotConnected.into()),
                _ => {
                    let dialler = Dialler {
                        url: hello.url.parse().map_err(refused)?,
                        cluster: ClusterId(hello.cluster),
                        members: hello.members,
                    };
                    let occupant = Self {
                        lineage,
                        ..self.clone()
                    };
                    if occupant.is_other_lineage(&hello) {
                        // The result is always the refusal that was sent.
                        let _ = occupant.welcome(stream, hello).await;
                    }
                    Ok(Visitor::Dialler(dialler))
                }
            }
        })
        .await?
    }

    async fn welcome(&self, mut stream: Stream, hello: Hello) -> io::Result<Connection> {
        let verdict =
            (self.judge(&hello)).and_then(|lane| self.check_bar(&stream, hello.names, lane));
        let welcome = Welcome {
            id: self.id.0,
            refusal: verdict.clone().err(),
            names: Some(self.names()),
        };
        stream.send(&welcome).await?;
        Ok(self.connection(stream, hello.from, hello.names, verdict.map_err(refused)?))
    }

    fn names(&self) -> LogOwner {
        LogOwner {
            member: self.member.0,
            lineage: self.lineage,
            boot: self.boot,
            format: FORMAT.into(),
        }
    }

    fn connection(
        &self,
        stream: Stream,
        peer: u64,
        names: Option<LogOwner>,
        lane: Lane,
    ) -> Connection {
        let member = NodeId(names.unwrap_or_default().member);
        Connection {
            trust: CertificateTrust::new(stream.peer_certificates(), member, self, lane),
            stream,
            peer: NodeId(peer),
            member,
            boot: names.unwrap_or_default().boot,
            lane,
        }
    }

    /// A running node that asks a stranger what it is need not know the stranger's format, nor the other
    /// way round: one of the two may be the other's successor.
    fn check_format(&self, hello: &Hello, peer: Option<LogOwner>) -> Result<(), String> {
        let format = match hello.is_looking() && hello.from != 0 {
            true => 0,
            false => self.format.load(Relaxed),
        };
        compatibility::check_peer(peer.unwrap_or_default().format, format, hello.is_looking())
    }

    async fn hear(&self, socket: TcpStream, secure: bool) -> io::Result<(Stream, Hello)> {
        socket.set_nodelay(true)?;
        let mut stream = if secure {
            self.accept_tls(socket).await?
        } else {
            Stream::Plain(socket)
        };
        let hello = stream.receive().await?;
        self.check_user(&stream)?;
        Ok((stream, hello))
    }

    fn check_bar(
        &self,
        stream: &Stream,
        names: Option<LogOwner>,
        lane: Lane,
    ) -> Result<Lane, String> {
        if let Some((chain, tls)) = stream.peer_certificates().zip(self.tls.as_ref()) {
            let member = NodeId(names.unwrap_or_default().member);
            self.bar.check(chain, member, lane, tls)?;
        }
        Ok(lane)
    }

    fn check_user(&self, stream: &Stream) -> io::Result<()> {
        match stream {
            _ if !self.same_user_only => Ok(()),
            Stream::Plain(socket) => same_user::require(socket),
            Stream::Tls(stream) => same_user::require(stream.get_ref().0),
        }
    }

    async fn accept_tls(&self, socket: TcpStream) -> io::Result<Stream> {
        let PeerTls { server, admits, .. } = self.tls()?.clone();
        let address = socket.peer_addr()?.ip();
        let stream = TlsAcceptor::from(server).accept(socket).await?;
        let mut stream = Stream::Tls(Box::new(stream.into()));
        if let Some(admission) =
            (stream.peer_certificates()).and_then(|chain| Some(admits(chain.first()?, address)))
            && let Err(reason) = admission.await
        {
            // A caller that was only hung up on would take this node for dead. The greeting is read
            // first, since closing on unread bytes could lose the refusal.
            let welcome = Welcome {
                refusal: Some(format!("the caller is refused, because {reason}")),
                ..Welcome::default()
            };
            if stream.receive::<Hello>().await.is_ok() {
                let _ = stream.send(&welcome).await;
            }
            return Err(refused(reason));
        }
        Ok(stream)
    }

    fn is_other_lineage(&self, hello: &Hello) -> bool {
        let lineage = hello.names.unwrap_or_default().lineage;
        lineage.min(self.lineage) != 0
            && lineage != self.lineage
            && !Bug::IgnoredLineage.is_planted()
    }

    fn judge(&self, hello: &Hello) -> Result<Lane, String> {
        if hello.version != PROTOCOL_VERSION {
            return Err(format!(
                "peer protocol mismatch: the caller speaks version {}, the listener {PROTOCOL_VERSION}",
                hello.version
            ));
        }
        let lane = Lane::try_from(hello.lane).map_err(|error| error.to_string())?;
        let looking = hello.is_looking();
        if hello.cluster != self.cluster.0 && !looking {
            return Err(format!(
                "cluster ID mismatch: the caller belongs to cluster {}, the listener to cluster {}; \
                 check the peer URLs, the cluster token and the data folder",
                ClusterId(hello.cluster),
                self.cluster
            ));
        }
        self.check_format(hello, hello.names)?;
        if self.is_other_lineage(hello) {
            return Err(
                "the two ends have the data of different clusters that were founded with \
                        the same flags"
                    .into(),
            );
        }
        if hello.from == self.id.0 && !looking {
            return Err(format!("both ends claim to be node {}", self.id));
        }
        if hello.to != 0 && hello.to != self.id.0 {
            return Err(format!(
                "the caller wants incarnation {}, but {} listens at that URL",
                NodeId(hello.to),
                self.id
            ));
        }
        Ok(lane)
    }

    pub(super) fn tls(&self) -> io::Result<&PeerTls> {
        let missing = "an https peer URL needs --peer-cert-file and --peer-key-file";
        self.tls.as_ref().ok_or_else(|| frame::invalid(missing))
    }
}

fn refused(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// As a build whose newest format is `format` sends them.
    fn names_of(format: u32) -> Option<LogOwner> {
        (format > 1).then(|| LogOwner {
            format: if format > 2 { format } else { 0 },
            ..LogOwner::default()
        })
    }

    /// The refusal, if any, that such a build gets when it dials, and when it is dialled.
    async fn refusals(peer_format: u32, cluster_format: u8, lane: Lane) -> [Option<String>; 2] {
        let own = Credentials {
            id: NodeId(1),
            format: Arc::new(cluster_format.into()),
            ..Credentials::default()
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, names) = (listener.local_addr().unwrap(), names_of(peer_format));

        let mut peer = Stream::Plain(TcpStream::connect(address).await.unwrap());
        let hello = Hello {
            version: PROTOCOL_VERSION,
            from: 2,
            lane: lane.into(),
            names,
            ..Hello::default()
        };
        peer.send(&hello).await.unwrap();
        let accepted = own.accept(listener.accept().await.unwrap().0, false).await;
        let told: Welcome = peer.receive().await.unwrap();
        assert_eq!(accepted.is_err(), told.refusal.is_some());

        let answer = async {
            let mut peer = Stream::Plain(listener.accept().await.unwrap().0);
            peer.receive::<Hello>().await.unwrap();
            let welcome = Welcome {
                id: 2,
                names,
                ..Welcome::default()
            };
            peer.send(&welcome).await.unwrap();
        };
        let url = format!("http://{address}").parse().unwrap();
        let (dialled, ()) = tokio::join!(own.dial(&url, None, lane), answer);
        [told.refusal, dialled.err().map(|error| error.to_string())]
    }

    #[tokio::test]
    async fn builds_older_than_the_last_release_are_refused_with_the_way_to_upgrade() {
        let cases = [
            (3, 1, "to 0.5.0 first"),
            (3, 3, "to 0.5.0 first"),
            (5, 5, "to 0.5.0 first"),
            (1, 1, "to 0.5.0 first"),
            (2, 2, "to 0.5.0 first"),
            (5, 6, "to 0.5.0 first"),
            (6, 7, "upgrade it"),
        ];
        for (peer_format, cluster_format, advice) in cases {
            for refusal in refusals(peer_format, cluster_format, Lane::Control).await {
                assert!(
                    refusal.is_some_and(|text| text.contains(advice)),
                    "{peer_format} in {cluster_format}"
                );
            }
        }
    }

    #[tokio::test]
    async fn a_refusal_names_an_occupant_only_if_it_comes_from_this_user() {
        if !rustix::process::geteuid().is_root() {
            return eprintln!("skipped: only root can listen as another user");
        }
        let own = Credentials {
            same_user_only: true,
            ..Credentials::default()
        };
        for user in [0, 65_534] {
            let listen = move || {
                rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(user)).unwrap();
                std::net::TcpListener::bind("127.0.0.1:0").unwrap()
            };
            let listener = std::thread::spawn(listen).join().unwrap();
            listener.set_nonblocking(true).unwrap();
            let listener = TcpListener::from_std(listener).unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap())
                .parse()
                .unwrap();
            let refuse = async {
                let mut peer = Stream::Plain(listener.accept().await.unwrap().0);
                peer.receive::<Hello>().await.unwrap();
                let (refusal, names) = (Some("no".into()), names_of(FORMAT.into()));
                peer.send(&Welcome {
                    id: 2,
                    refusal,
                    names,
                })
                .await
                .unwrap();
            };
            let (dialled, ()) = tokio::join!(own.dial(&url, None, Lane::Control), refuse);
            let error = dialled.err().unwrap();
            assert_eq!(
                error.get_ref().unwrap().is::<Refusal>(),
                user == 0,
                "{error}"
            );
        }
    }

    #[tokio::test]
    async fn the_last_release_passes_the_handshake_in_every_format_that_it_knows() {
        for cluster_format in 1..=6 {
            assert_eq!(
                refusals(6, cluster_format, Lane::Control).await,
                [None, None]
            );
        }
    }

    #[tokio::test]
    async fn a_stranger_of_an_older_release_can_still_find_its_successor() {
        assert_eq!(refusals(3, FORMAT, Lane::Calls).await, [None, None]);
        assert!(
            refusals(2, FORMAT, Lane::Calls)
                .await
                .iter()
                .all(Option::is_some)
        );
    }
}
