//! A gRPC proxy that shows a client's requests, and holds their replies back until it is told.

use std::{
    collections::HashMap,
    future::{pending, poll_fn},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use h2::{RecvStream, server::SendResponse};
use prost::Message;
use tidewater_client::{
    Client,
    transport::{Connection, Metadata},
    wire::{
        Code, Method, Status,
        frame::{self, Deframer},
        pb,
    },
};
use tokio::{net::TcpListener, sync::watch};

use crate::support::{TestCluster, client_at, eventually};

pub const NGINX_STREAMS: u32 = 128;

/// Health checks and renewals pass freely, and are not shown. Like etcd, it usually lacks Attach.
pub struct Gate {
    pub endpoint: String,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    is_like_nginx: bool,
    /// Connections close whenever it is set.
    has_attach: watch::Sender<bool>,
    /// The requests since the gate last opened, one for each message.
    requests: Mutex<Vec<Method>>,
    /// Every call so far.
    calls: Mutex<Vec<Method>>,
    /// How often the gate has opened, and what it last put in place of the replies.
    openings: watch::Sender<(u32, Option<Status>)>,
    faults: Mutex<HashMap<Method, Fault>>,
    /// Each muted call holds a receiver, until its client gives it up.
    muted: watch::Sender<()>,
    late: Mutex<Vec<(Connection, Method, Bytes)>>,
}

/// What becomes of the calls of one method that begin while it is set.
#[derive(Clone)]
pub enum Fault {
    /// They reach the node, and no reply comes back.
    Mute,
    /// Only the first reply comes back.
    FallSilent,
    /// They reach the node, and fail with this.
    Fail(Status),
    /// They fail with this, and reach the node only if [`Gate::land_late_calls`] is called.
    Late(Status),
    /// As [`Self::Late`], for those transactions that delete. The others pass.
    LateDeletion(Status),
}

impl Gate {
    pub async fn to(cluster: &TestCluster) -> Self {
        Self::start(cluster, Shared::default()).await
    }

    pub async fn with_attach(cluster: &TestCluster) -> Self {
        let shared = Shared {
            has_attach: watch::Sender::new(true),
            ..Shared::default()
        };
        Self::start(cluster, shared).await
    }

    /// A gate that holds nothing back, names itself in its replies, and allows few streams.
    pub async fn like_nginx(cluster: &TestCluster) -> Self {
        let shared = Shared {
            is_like_nginx: true,
            ..Shared::default()
        };
        let gate = Self::start(cluster, shared).await;
        gate.open_for_good();
        gate
    }

    async fn start(cluster: &TestCluster, shared: Shared) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let gate = Self {
            endpoint: listener.local_addr().unwrap().to_string(),
            shared: Arc::new(shared),
        };
        let (node, shared) = (cluster.connection(0).await, gate.shared.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (node, shared) = (node.clone(), shared.clone());
                tokio::spawn(async move {
                    socket.set_nodelay(true).ok()?;
                    let mut server = h2::server::Builder::new();
                    if shared.is_like_nginx {
                        server.max_concurrent_streams(NGINX_STREAMS);
                    }
                    let mut client = server.handshake(socket).await.ok()?;
                    let mut restarts = shared.has_attach.subscribe();
                    while let Ok((request, respond)) = tokio::select! {
                        call = client.accept() => call?,
                        _ = restarts.changed() => return None,
                    } {
                        tokio::spawn(forward(request, respond, node.clone(), shared.clone()));
                    }
                    Some(())
                });
            }
        });
        gate
    }

    /// A gate that holds nothing back.
    pub async fn open_to(cluster: &TestCluster) -> Self {
        let gate = Self::to(cluster).await;
        gate.open_for_good();
        gate
    }

    pub fn client(&self) -> Client {
        client_at([self.endpoint.clone()])
    }

    /// Closes the connections, as a node does that is upgraded or rolled back.
    pub fn restart(&self, has_attach: bool) {
        self.shared.has_attach.send_replace(has_attach);
    }

    pub fn spoil(&self, method: Method, fault: Fault) {
        self.shared.faults.lock().unwrap().insert(method, fault);
    }

    pub fn mend(&self, method: Method) {
        self.shared.faults.lock().unwrap().remove(&method);
    }

    /// Waits until there has been another call of `method` than the `known` ones.
    pub async fn called_again(&self, method: Method, known: usize) {
        eventually(async || self.calls_of(method) > known).await;
    }

    /// Waits for one round trip's requests, which must be just these, and lets their replies through.
    pub async fn pass(&self, expected: &[(Method, usize)]) {
        self.expect(expected).await;
        self.open(None);
    }

    pub async fn expect(&self, expected: &[(Method, usize)]) {
        let total: usize = expected.iter().map(|&(_, count)| count).sum();
        eventually(async || self.shared.requests.lock().unwrap().len() >= total).await;
        let seen = std::mem::take(&mut *self.shared.requests.lock().unwrap());
        let matches =
            |&(method, count)| seen.iter().filter(|&&sent| sent == method).count() == count;
        assert!(
            seen.len() == total && expected.iter().all(matches),
            "{seen:?}"
        );
    }

    /// Answers the requests so far, though with `failure` in place of the node's replies.
    pub fn open(&self, failure: Option<Status>) {
        self.shared
            .openings
            .send_modify(|(count, last)| (*count, *last) = (*count + 1, failure));
    }

    pub fn open_for_good(&self) {
        self.shared.openings.send_replace((u32::MAX, None));
    }

    /// How many calls that are [`Fault::Mute`] their clients still wait for.
    pub fn muted_calls(&self) -> usize {
        self.shared.muted.receiver_count()
    }

    pub fn has_late_calls(&self) -> bool {
        !self.shared.late.lock().unwrap().is_empty()
    }

    /// Has the node carry out the calls that were [`Fault::Late`].
    pub async fn land_late_calls(&self) {
        assert!(self.land(|_| true).await > 0);
    }

    /// Has the node try the calls that were [`Fault::Late`], and returns why it rejects each.
    pub async fn rejections_of_late_calls(&self) -> Vec<Status> {
        let late = std::mem::take(&mut *self.shared.late.lock().unwrap());
        let mut rejections = Vec::new();
        for (node, method, message) in late {
            let replies = node.request(method, message, &Metadata::default());
            rejections.push(replies.unwrap().next_raw().await.unwrap_err());
        }
        rejections
    }

    /// Returns how many there were, and forgets those of other methods.
    pub async fn land_late_calls_of(&self, method: Method) -> usize {
        self.land(|late| late == method).await
    }

    async fn land(&self, is_wanted: impl Fn(Method) -> bool) -> usize {
        let mut late = std::mem::take(&mut *self.shared.late.lock().unwrap());
        late.retain(|&(_, method, _)| is_wanted(method));
        for (node, method, message) in &late {
            let replies = node.request(*method, message.clone(), &Metadata::default());
            replies.unwrap().next_raw().await.unwrap();
        }
        late.len()
    }

    pub fn calls_of(&self, method: Method) -> usize {
        self.shared
            .calls
            .lock()
            .unwrap()
            .iter()
            .filter(|&&call| call == method)
            .count()
    }
}

fn framed(message: &[u8]) -> Bytes {
    [&frame::prefix(message.len())[..], message].concat().into()
}

fn deletes(framed: &[u8]) -> bool {
    let txn = pb::TxnRequest::decode(&framed[frame::prefix(0).len()..]).unwrap();
    format!("{txn:?}").contains("DeleteRange")
}

async fn forward(
    request: http::Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
    node: Connection,
    shared: Arc<Shared>,
) -> Option<()> {
    let method = Method::from_path(request.uri().path())?;
    if method == Method::Attach && !*shared.has_attach.borrow() {
        let mut out = respond.send_response(http::Response::new(()), false).ok()?;
        let unknown = Status::new(Code::Unimplemented, "unknown service");
        return out.send_trailers(unknown.to_trailers()).ok();
    }
    let is_held = !matches!(
        method,
        Method::HealthCheck | Method::HealthWatch | Method::LeaseKeepAlive
    );
    let fault = shared.faults.lock().unwrap().get(&method).cloned();
    shared.calls.lock().unwrap().push(method);
    if let Some(late @ (Fault::Late(status) | Fault::LateDeletion(status))) = &fault {
        let message = request.into_body().data().await?.ok()?;
        let mut out = respond.send_response(http::Response::new(()), false).ok()?;
        if matches!(late, Fault::LateDeletion(_)) && !deletes(&message) {
            let reply = node.unary_raw(method, message, &Metadata::default()).await;
            out.send_data(framed(&reply.ok()?), false).ok()?;
            return out.send_trailers(Status::OK.to_trailers()).ok();
        }
        shared.late.lock().unwrap().push((node, method, message));
        return out.send_trailers(status.to_trailers()).ok();
    }
    let (mut requests, mut replies) = node.stream(method, &Metadata::default()).ok()?;
    let (mut body, mut deframer) = (request.into_body(), Deframer::new(usize::MAX));
    let (mut openings, held_from) = (shared.openings.subscribe(), shared.openings.borrow().0);
    let upstream = async {
        while let Some(Ok(chunk)) = body.data().await {
            let _ = body.flow_control().release_capacity(chunk.len());
            deframer.push(chunk.clone());
            while let (true, Ok(Some(_))) = (is_held, deframer.next_message()) {
                shared.requests.lock().unwrap().push(method);
            }
            requests.send_raw(chunk);
        }
        requests.finish_with(Bytes::new());
    };
    let downstream = async {
        let mut reply = replies.next_raw().await;
        if is_held {
            let opened = openings.wait_for(|&(count, _)| count > held_from || count == u32::MAX);
            reply = opened.await.ok()?.1.clone().map_or(reply, Err);
        }
        match &fault {
            Some(Fault::Mute) => {
                let _waiting = shared.muted.subscribe();
                let _ = poll_fn(|cx| respond.poll_reset(cx)).await;
                return None;
            }
            Some(Fault::Fail(status)) => reply = Err(status.clone()),
            _ => {}
        }
        let mut head = http::Response::builder();
        if shared.is_like_nginx {
            head = head.header(http::header::SERVER, "nginx");
        }
        let mut out = respond.send_response(head.body(()).ok()?, false).ok()?;
        while let Ok(Some(message)) = reply {
            out.send_data(framed(&message), false).ok()?;
            if let Some(Fault::FallSilent) = fault {
                pending::<()>().await;
            }
            reply = replies.next_raw().await;
        }
        out.send_trailers(reply.err().unwrap_or(Status::OK).to_trailers())
            .ok()
    };
    tokio::join!(upstream, downstream).1
}
