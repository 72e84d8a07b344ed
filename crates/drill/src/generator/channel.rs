//! How an instance's calls reach the cluster: over one connection, or as etcd's Go client sends them.
//!
//! That client dials every endpoint at once, and sends each call to the next node that has greeted
//! it. It checks no health and reads no retry hint. It reopens a broken stream without touching the
//! others. This leaves out its `grpc-timeout` header, and its pings that measure the link.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tidewater_client::transport::{Receiver, Sender};
use tidewater_wire::{Code, Method, Status, errors, frame};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::World;
use crate::access::{Backoff, Dialer, Headers, Link, decode};

const DIAL_LIMIT: Duration = Duration::from_secs(20);
const FIRST_DIAL_PAUSE: Duration = Duration::from_secs(1);
const DIAL_PAUSE_GROWTH: f64 = 1.6;
const LONGEST_DIAL_PAUSE: Duration = Duration::from_secs(120);
/// The client's own pause before it repeats a call that a node has turned down.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// The application gives each call this long, and then repeats it within `LONGEST_REPEAT_PAUSE`.
pub(super) const CALL_LIMIT: Duration = Duration::from_secs(5);
const LONGEST_REPEAT_PAUSE: Duration = Duration::from_millis(200);
const HINT_TO_MOVE: Duration = Duration::from_secs(1);

pub const CALL_TIMED_OUT: Status = Status::constant(Code::DeadlineExceeded, "a call timed out");

pub(super) enum Channel {
    One(Link),
    Rotation {
        rotation: Rc<Rotation>,
        diallers: RefCell<JoinSet<()>>,
    },
}

pub(super) struct Rotation {
    world: Rc<World>,
    /// A connection that has been told to go away stays here, for the sake of its streams.
    links: RefCell<Vec<Rc<Link>>>,
    next: Cell<usize>,
    greeted: Notify,
}

impl Channel {
    pub fn rotation(world: &Rc<World>, dialer: &Dialer, endpoints: Vec<usize>) -> Self {
        let rotation = Rc::new(Rotation {
            world: world.clone(),
            links: RefCell::default(),
            next: Cell::new(rand::random::<u16>().into()),
            greeted: Notify::new(),
        });
        let mut diallers = JoinSet::new();
        for endpoint in endpoints {
            diallers.spawn_local(rotation.clone().keep_connected(dialer.clone(), endpoint));
        }
        let diallers = RefCell::new(diallers);
        Self::Rotation { rotation, diallers }
    }

    pub fn is_rotation(&self) -> bool {
        matches!(self, Self::Rotation { .. })
    }

    /// Waits until a call can be sent.
    pub async fn open(&self) -> Result<(), Status> {
        match self {
            Self::One(link) => link.log_in().await,
            Self::Rotation { rotation, .. } => rotation.pick().await.log_in().await,
        }
    }

    pub async fn call_raw(&self, method: Method, request: &impl Message) -> Result<Bytes, Status> {
        match self {
            Self::One(link) if method == Method::LeaseGrant => Box::pin(grant(link, request)).await,
            Self::One(link) => link.call_raw(method, request).await,
            Self::Rotation { rotation, .. } => {
                Box::pin(rotation.call(method, frame::encode(request))).await
            }
        }
    }

    pub async fn call<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply, Status> {
        decode(self.call_raw(method, request).await?)
    }

    pub async fn stream(
        &self,
        method: Method,
        require_leader: bool,
        headers: Headers,
    ) -> Result<(Sender, Receiver), Status> {
        match self {
            Self::One(link) => link.stream_with(method, require_leader, headers).await,
            Self::Rotation { rotation, .. } => {
                rotation
                    .pick()
                    .await
                    .stream_with(method, require_leader, headers)
                    .await
            }
        }
    }

    /// Waits for `pause` if the client would reopen a stream that ended with `failure`. Otherwise it
    /// returns the failure, on which the instance starts all of its streams again.
    pub async fn wait_to_reopen(&self, failure: Status, pause: Duration) -> Result<(), Status> {
        match self {
            Self::Rotation { rotation, .. } if failure.code == Code::Unavailable => {
                rotation.world.measures.borrow_mut().failures.note(&failure);
                sleep(pause).await;
                Ok(())
            }
            _ => Err(failure),
        }
    }

    /// As [`Link::probe`].
    pub async fn probe(&self, patience: Duration) -> Result<bool, Status> {
        match self {
            Self::One(link) => link.probe(patience).await,
            Self::Rotation { .. } => Ok(true),
        }
    }

    /// Whether the node has only asked its client to move, over a connection that still works.
    pub fn is_advice(&self, failure: &Status) -> bool {
        matches!(self, Self::One(link) if link.was_turned_away(failure))
    }

    /// Fails every call in progress, for good.
    pub fn cut(&self) {
        match self {
            Self::One(link) => link.cut(),
            Self::Rotation { rotation, diallers } => {
                diallers.borrow_mut().abort_all();
                rotation.links.take().iter().for_each(|link| link.cut());
            }
        }
    }
}

/// A newcomer that is told to wait for long takes that as advice to try another node, as the libraries do.
async fn grant(link: &Link, request: &impl Message) -> Result<Bytes, Status> {
    let first = link.attempt_logged_in(Method::LeaseGrant, frame::encode(request));
    match first.await {
        Err(status)
            if status.is(&errors::REFUSED)
                && !link.is_closed()
                && status.retry_after < Some(HINT_TO_MOVE) =>
        {
            Backoff::default().wait(&status).await;
            link.call_raw(Method::LeaseGrant, request).await
        }
        outcome => outcome,
    }
}

impl Rotation {
    async fn keep_connected(self: Rc<Self>, dialer: Dialer, endpoint: usize) {
        let mut pause = FIRST_DIAL_PAUSE;
        loop {
            match Box::pin(dialer.connect_until_greeted(endpoint, DIAL_LIMIT)).await {
                Ok(link) => {
                    let closed = link.closed();
                    self.links.borrow_mut().push(Rc::new(link));
                    self.greeted.notify_waiters();
                    closed.await;
                    pause = FIRST_DIAL_PAUSE;
                }
                Err(_) => {
                    sleep(pause.mul_f64(rand::random_range(0.8..1.2))).await;
                    pause = pause.mul_f64(DIAL_PAUSE_GROWTH).min(LONGEST_DIAL_PAUSE);
                }
            }
        }
    }

    async fn pick(&self) -> Rc<Link> {
        loop {
            if let Some(link) = self.next_open() {
                return link;
            }
            self.greeted.notified().await;
        }
    }

    fn next_open(&self) -> Option<Rc<Link>> {
        let links = self.links.borrow();
        let open = || links.iter().filter(|link| !link.is_closed());
        let turn = self.next.replace(self.next.get() + 1);
        open().nth(turn.checked_rem(open().count())?).cloned()
    }

    async fn call(&self, method: Method, framed: Bytes) -> Result<Bytes, Status> {
        // A campaign lasts until it is won, and its caller must know when one was cut off.
        if method == Method::Campaign {
            return self.pick().await.attempt_logged_in(method, framed).await;
        }
        loop {
            let tries = async {
                loop {
                    match self
                        .pick()
                        .await
                        .attempt_logged_in(method, framed.clone())
                        .await
                    {
                        Err(status) if status.is(&errors::REFUSED) => sleep(RETRY_PAUSE).await,
                        outcome => return outcome,
                    }
                }
            };
            match timeout(CALL_LIMIT, tries)
                .await
                .unwrap_or(Err(CALL_TIMED_OUT))
            {
                Err(status)
                    if matches!(status.code, Code::Unavailable | Code::DeadlineExceeded) =>
                {
                    self.world.measures.borrow_mut().failures.note(&status);
                    sleep(LONGEST_REPEAT_PAUSE.mul_f64(rand::random())).await;
                }
                outcome => return outcome,
            }
        }
    }
}
