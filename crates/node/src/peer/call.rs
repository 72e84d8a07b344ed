//! Requests and answers on a blocking connection, for background threads.

use std::{
    io::{self, Read, Write},
    time::Duration,
};

use rustls::StreamOwned;
use tidewater_wire::{NodeId, Url};
use tokio::{net::TcpStream, runtime::Runtime};
use tokio_rustls::TlsStream;

use super::{
    directory::Directory,
    frame,
    handshake::{Connection, Credentials, Lane, Stream},
};
use crate::machine::{Call, Description, Peers, Request, Response, describe};

/// How long an answer may stall before the caller tries another peer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a caller may dawdle between requests. A snapshot in progress pins memory and log.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest request names the keys of a damaged block, or 256 of a missing run.
const MAX_REQUEST_BYTES: usize = 16 << 20;
/// How many requests for the pieces of a stream are outstanding. A piece is 1 MiB or more, so TCP's window
/// is the limit. The sender makes a piece only once its socket has taken the last, so they cost no memory.
const PIPELINE_DEPTH: usize = 64;

/// Places calls to peers.
#[derive(Clone)]
pub struct Caller {
    pub credentials: Credentials,
    pub(super) directory: Directory,
}

impl Caller {
    pub fn new(credentials: Credentials) -> Self {
        Self {
            credentials,
            directory: Directory::default(),
        }
    }

    /// Asks a node of another cluster, if one has dialled this as a member since the last call.
    pub fn describe_claimant(&self) -> Option<Description> {
        let url = self.credentials.claimant.lock().take()?;
        self.describe_as_stranger(&url)
    }

    /// Asks whoever is at `url`, whether or not it is of this cluster.
    pub fn describe_as_stranger(&self, url: &Url) -> Option<Description> {
        let stranger = Self::new(Credentials {
            cluster: Default::default(),
            lineage: 0,
            ..self.credentials.clone()
        });
        describe(&mut *stranger.open_url(url, None).ok()?).ok()
    }

    pub fn open_url(&self, url: &Url, peer: Option<NodeId>) -> io::Result<Box<dyn Call>> {
        self.open_on(&super::new_runtime()?, url, peer)
    }

    /// A runtime takes several open files, so calls that overlap should share one.
    pub fn open_on(
        &self,
        runtime: &Runtime,
        url: &Url,
        peer: Option<NodeId>,
    ) -> io::Result<Box<dyn Call>> {
        let connection = runtime.block_on(self.credentials.dial(url, peer, Lane::Calls))?;
        Ok(Box::new(Blocking::new(connection.stream, ANSWER_TIMEOUT)?))
    }
}

impl Peers for Caller {
    fn open(&self, peer: NodeId) -> io::Result<Box<dyn Call>> {
        let url = self.directory.url(peer);
        let url = url.ok_or_else(|| io::ErrorKind::NotConnected.into());
        let dialled = url.and_then(|url| self.open_url(&url, Some(peer)));
        if dialled.is_err()
            && let Some(connection) = self.directory.callbacks.ask(peer)
        {
            return Ok(Box::new(Blocking::new(connection.stream, ANSWER_TIMEOUT)?));
        }
        dialled
    }
}

/// Answers one caller until it hangs up.
pub fn answer_calls(
    connection: Connection,
    mut answer: impl FnMut(Request) -> Response,
    is_stopping: impl Fn() -> bool,
) -> io::Result<()> {
    let mut stream = Blocking::new(connection.stream, REQUEST_TIMEOUT)?;
    loop {
        let request = frame::read_message(&mut stream.socket, MAX_REQUEST_BYTES)?;
        connection.trust.check()?;
        if is_stopping() {
            return Ok(());
        }
        stream.send(&match connection.trust.check_request(&request) {
            Ok(()) => answer(request),
            Err(reason) => Err(reason.to_owned()).into(),
        })?;
    }
}

trait ReadWrite: Read + Write + Send {}
impl<S: Read + Write + Send> ReadWrite for S {}

struct Blocking {
    socket: Box<dyn ReadWrite>,
    /// Requests that have been sent, and whose answers have not been read.
    outstanding: usize,
}

impl Blocking {
    fn new(stream: Stream, timeout: Duration) -> io::Result<Self> {
        let detach = |socket: TcpStream| -> io::Result<std::net::TcpStream> {
            let socket = socket.into_std()?;
            socket.set_nonblocking(false)?;
            socket.set_read_timeout(Some(timeout))?;
            socket.set_write_timeout(Some(timeout))?;
            Ok(socket)
        };
        let socket: Box<dyn ReadWrite> = match stream {
            Stream::Plain(socket) => Box::new(detach(socket)?),
            Stream::Tls(stream) => match *stream {
                TlsStream::Client(stream) => {
                    let (socket, tls) = stream.into_inner();
                    Box::new(StreamOwned::new(tls, detach(socket)?))
                }
                TlsStream::Server(stream) => {
                    let (socket, tls) = stream.into_inner();
                    Box::new(StreamOwned::new(tls, detach(socket)?))
                }
            },
        };
        Ok(Self {
            socket,
            outstanding: 0,
        })
    }

    fn send(&mut self, message: &impl prost::Message) -> io::Result<()> {
        self.socket.write_all(&frame::of_message(message))?;
        self.socket.flush()
    }

    fn request(&mut self, request: &Request) -> io::Result<()> {
        self.outstanding += 1;
        self.send(request)
    }

    fn next_response(&mut self) -> io::Result<Response> {
        self.outstanding -= 1;
        frame::read_message(&mut self.socket, frame::MAX_FRAME_BYTES)
    }
}

impl Call for Blocking {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        self.request(&request)?;
        while self.outstanding > 1 {
            self.next_response()?;
        }
        self.next_response()
    }

    fn ask_next(&mut self, request: Request) -> io::Result<Response> {
        while self.outstanding < PIPELINE_DEPTH {
            self.request(&request)?;
        }
        self.next_response()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    fn end(socket: UnixStream) -> Blocking {
        socket.set_read_timeout(Some(REQUEST_TIMEOUT)).unwrap();
        Blocking {
            socket: Box::new(socket),
            outstanding: 0,
        }
    }

    #[test]
    fn a_stream_is_requested_ahead_and_a_later_question_gets_its_own_answer() {
        let (near, far) = UnixStream::pair().unwrap();
        let (mut caller, mut peer) = (end(near), end(far));
        // The peer answers each request with its number, but none until it has a whole pipeline.
        let peer = std::thread::spawn(move || {
            let (mut asked, mut answered) = (0, 0);
            while frame::read_message::<Request>(&mut peer.socket, MAX_REQUEST_BYTES).is_ok() {
                asked += 1;
                while asked >= PIPELINE_DEPTH && answered < asked {
                    answered += 1;
                    peer.send(&Response::from(Err(answered.to_string())))
                        .unwrap();
                }
            }
        });
        for number in 1..=100 {
            let answer = caller.ask_next(Request::default()).unwrap();
            assert_eq!(answer.declined, Some(number.to_string()));
        }
        let answer = caller.ask(Request::default()).unwrap();
        assert_eq!(answer.declined, Some((100 + PIPELINE_DEPTH).to_string()));
        drop(caller);
        peer.join().unwrap();
    }
}
