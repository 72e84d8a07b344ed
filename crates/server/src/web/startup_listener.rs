//! The client and monitoring ports while the node loads, repairs its log or waits for founders.
//!
//! That can take any time, and a restart would only begin it again, so `/livez` must pass. Other
//! HTTP/1 requests get 503. A gRPC client is told nothing, not even in TLS: its connection waits,
//! unread, for the front end.

use std::{collections::VecDeque, convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::FutureExt;
use hyper::{body::Incoming, service::service_fn};
use rustls::server::Acceptor;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, watch},
    task::JoinSet,
};
use tokio_rustls::TlsAcceptor;

use super::{monitoring_port, probes};
use crate::listener::Listener;

/// Connections whose first bytes are awaited at once. More stay in the kernel's queue meanwhile.
const MAX_UNSORTED: usize = 64;
/// One that says nothing for this long waits with the others, and is looked at again this often.
const FIRST_BYTES_TIMEOUT: Duration = Duration::from_millis(250);
/// Enough for a TLS greeting with post-quantum keys.
const PEEK_BYTES: usize = 4 << 10;
const HTTP2_START: &[u8] = b"PRI";
const PEEK_AGAIN: Duration = Duration::from_millis(5);

type Client = (TcpStream, SocketAddr);

/// A connection that is left for the front end.
struct Waiting {
    client: Client,
    /// It has yet to show whether it is a probe.
    is_unknown: bool,
}

impl Waiting {
    fn may_be_sorted(&self) -> bool {
        self.is_unknown && self.client.0.peek(&mut [0]).now_or_never().is_some()
    }
}

/// Keeps a client port until `started` changes or closes. Of the connections that are no probes,
/// it leaves the newest `room` with the listener.
pub(crate) async fn keep(listener: &mut Listener, room: usize, mut started: watch::Receiver<()>) {
    let tls = listener.tls.as_ref().map(monitoring_port::for_http1);
    let probes = Arc::new(Semaphore::new(monitoring_port::MAX_CONNECTIONS));
    let (mut unsorted, mut waiting) = (
        JoinSet::<Option<Waiting>>::new(),
        VecDeque::<Waiting>::new(),
    );
    let mut again = tokio::time::interval(FIRST_BYTES_TIMEOUT);
    loop {
        tokio::select! {
            _ = started.changed() => break,
            Some(sorted) = unsorted.join_next() => {
                waiting.extend(sorted.ok().flatten());
                waiting.drain(..waiting.len().saturating_sub(room));
            }
            _ = again.tick() => {
                for it in std::mem::take(&mut waiting) {
                    if unsorted.len() < MAX_UNSORTED && it.may_be_sorted() {
                        unsorted.spawn(sort(it.client, tls.clone(), probes.clone(), started.clone()));
                    } else {
                        waiting.push_back(it);
                    }
                }
            }
            (stream, address) = listener.next(), if unsorted.len() < MAX_UNSORTED => {
                if let Ok(stream) = TcpStream::from_std(stream) {
                    unsorted.spawn(sort((stream, address), tls.clone(), probes.clone(), started.clone()));
                }
            }
        }
    }
    waiting.extend(unsorted.join_all().await.into_iter().flatten());
    let detach = |Waiting { client, .. }| Some((client.0.into_std().ok()?, client.1));
    listener.early = waiting.into_iter().filter_map(detach).collect();
}

/// The same for a monitoring port, where everyone is a probe.
pub(crate) async fn keep_monitoring(
    listener: &TcpListener,
    tls: Option<&TlsAcceptor>,
    mut started: watch::Receiver<()>,
) {
    let tls = tls.map(monitoring_port::for_http1);
    tokio::select! {
        _ = started.changed() => {}
        () = monitoring_port::accept(listener, move |stream| answer(stream, tls.clone())) => {}
    }
}

/// Returns the client unless it is being answered.
async fn sort(
    client: Client,
    tls: Option<TlsAcceptor>,
    probes: Arc<Semaphore>,
    mut started: watch::Receiver<()>,
) -> Option<Waiting> {
    let looking = tokio::time::timeout(FIRST_BYTES_TIMEOUT, speaks_http1(&client.0, tls.is_some()));
    let is_probe = tokio::select! {
        biased;
        _ = started.changed() => None,
        looked = looking => match looked {
            Ok(is_probe) => Some(is_probe?),
            Err(_) => None,
        },
    };
    let Some(place) = probes
        .try_acquire_owned()
        .ok()
        .filter(|_| is_probe == Some(true))
    else {
        let is_unknown = is_probe.is_none();
        return Some(Waiting { client, is_unknown });
    };
    tokio::spawn(async move {
        answer(client.0, tls).await;
        drop(place);
    });
    None
}

/// Takes nothing from the socket. `None` if the client has left.
async fn speaks_http1(stream: &TcpStream, is_tls: bool) -> Option<bool> {
    let mut buffer = vec![0; PEEK_BYTES];
    loop {
        let len = stream.peek(&mut buffer).await.ok().filter(|len| *len > 0)?;
        let mut first = &buffer[..len];
        if is_tls {
            let mut acceptor = Acceptor::default();
            while !first.is_empty() && acceptor.read_tls(&mut first).is_ok() {}
            if let Some(accepted) = acceptor.accept().ok()? {
                let hello = accepted.client_hello();
                return Some(
                    hello
                        .alpn()
                        .is_none_or(|mut all| all.any(|one| one == b"http/1.1")),
                );
            }
        } else if len >= HTTP2_START.len() {
            return Some(!first.starts_with(HTTP2_START));
        }
        tokio::time::sleep(PEEK_AGAIN).await;
    }
}

async fn answer(stream: TcpStream, tls: Option<TlsAcceptor>) {
    let service = service_fn(|request: http::Request<Incoming>| async move {
        Ok::<_, Infallible>(probes::respond_while_starting(request.uri()))
    });
    monitoring_port::answer(stream, tls, service).await;
}
