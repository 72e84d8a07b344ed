//! Watch streams, and sharing one among the watches of an instance.
//!
//! A task always reads a shared stream, and sorts its replies into one queue for each [`Tap`]. No
//! tap waits for the application's handlers. So the queues stay short, and a slow handler of one
//! view cannot delay the news that a lock is lost.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use bytes::BytesMut;
use tidewater_wire::{
    Code, Method, Status, frame,
    pb::{self, watch_request::RequestUnion},
};
use tokio::sync::mpsc;

use crate::{
    routing::{
        route::Route,
        vigil::{Limits, Twin, Verdict, Vigil},
    },
    task::Task,
    transport::{ABILITIES, Receiver, SILENT_STREAM, Sender, decode},
};

const ENDED: Status = Status::constant(Code::Unavailable, "the node ended the watch");
/// The id of a refusal, and of a progress notice for the whole stream.
const NO_WATCH: i64 = -1;

/// A reply, and the place of its watch among those that were opened together. `None` means all.
pub(crate) type Reply = (Option<usize>, pb::WatchResponse);

/// Where the replies of some watches arrive.
pub(crate) struct Line {
    source: Source,
    pub vigil: Vigil,
    route: Arc<Route>,
}

/// What watches need of their stream.
#[derive(Clone, Copy)]
pub(crate) struct Manner {
    pub asks_for_progress: bool,
    pub is_patient: bool,
}

enum Source {
    /// One watch on its own stream. While it is not read, flow control holds the node back.
    Own(Sender, Receiver),
    Shared(Tap),
}

/// Finds the stream that a client's watches share at present. Each [`Twin`] has its own, and so
/// have patient watches.
#[derive(Default)]
pub(crate) struct Trunks([[Mutex<Weak<Trunk>>; 2]; 2]);

/// A shared stream. It closes with its last tap.
struct Trunk {
    route: Arc<Route>,
    exchange: Arc<Mutex<Exchange>>,
    _reader: Task<()>,
}

struct Exchange {
    requests: Sender,
    next_id: i64,
    /// The first id of each watch's tap, and that tap's queue.
    watches: BTreeMap<i64, (i64, mpsc::UnboundedSender<Reply>)>,
    /// Creations are answered in order, and a refusal does not name its watch.
    creating: VecDeque<i64>,
    /// The tap that has asked for progress, which only an instance's views do.
    asker: Option<mpsc::UnboundedSender<Reply>>,
    failure: Option<Status>,
    /// As [`Receiver::heard`].
    heard: u64,
}

/// Some watches on a shared stream. Dropping it cancels them.
struct Tap {
    trunk: Arc<Trunk>,
    ids: std::ops::Range<i64>,
    replies: mpsc::UnboundedReceiver<Reply>,
}

impl Line {
    /// Sends the creations in one write. Without `trunks` there must be only one.
    pub fn open(
        route: &Arc<Route>,
        limits: Limits,
        trunks: Option<&Trunks>,
        twin: Twin,
        manner: Manner,
        creations: Vec<pb::WatchCreateRequest>,
    ) -> Result<Self, Status> {
        let source = match trunks {
            Some(trunks) => {
                let trunk = trunks.on(route, twin, manner)?;
                Source::Shared(trunk.tap(manner.asks_for_progress, creations)?)
            }
            None => {
                assert_eq!(creations.len(), 1);
                let (mut requests, replies) = open_stream(route, manner)?;
                let creations = creations.into_iter().map(RequestUnion::CreateRequest);
                send(&mut requests, creations);
                Source::Own(requests, replies)
            }
        };
        // A shared stream has only one asker, and its other watches are backed by the roll call.
        let vigil = Vigil::new(limits, trunks.is_none());
        Ok(Self {
            source,
            vigil,
            route: route.clone(),
        })
    }

    /// Fails if the stream proves to be silent. Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<Reply, Status> {
        loop {
            tokio::select! {
                biased;
                reply = self.source.next() => {
                    if let Some(asked) = self.vigil.asked() {
                        self.route.note_answer(asked);
                    }
                    self.vigil.answered();
                    return reply;
                }
                () = self.vigil.due() => {}
            }
            let is_queued = |asked| self.route.is_queued(asked, self.vigil.patience());
            let is_queued = self.vigil.asked().is_some_and(is_queued);
            match self.vigil.judge(self.source.heard(), is_queued) {
                Verdict::Wait => {}
                Verdict::Ask => self.ask_for_progress(),
                Verdict::GiveUp => {
                    if let Source::Shared(tap) = &self.source {
                        tap.exchange().fail(SILENT_STREAM);
                    }
                    return Err(SILENT_STREAM);
                }
            }
        }
    }

    pub fn expect_answer(&mut self) {
        self.vigil.expect_answer(self.source.heard());
    }

    pub fn ask_for_progress(&mut self) {
        self.expect_answer();
        let request = [RequestUnion::ProgressRequest(Default::default())];
        match &mut self.source {
            Source::Own(requests, _) => send(requests, request),
            Source::Shared(tap) => send(&mut tap.exchange().requests, request),
        }
    }
}

impl Source {
    async fn next(&mut self) -> Result<Reply, Status> {
        match self {
            Self::Own(_, replies) => Ok((Some(0), replies.next().await?.ok_or(ENDED)?)),
            Self::Shared(tap) => {
                let reply = tap.replies.recv().await;
                reply.ok_or_else(|| tap.exchange().failure.clone().unwrap_or(ENDED))
            }
        }
    }

    fn heard(&self) -> u64 {
        match self {
            Self::Own(_, replies) => replies.heard(),
            Self::Shared(tap) => tap.exchange().heard,
        }
    }
}

fn open_stream(route: &Route, manner: Manner) -> Result<(Sender, Receiver), Status> {
    let mut metadata = route.metadata.clone();
    if manner.is_patient {
        metadata.headers = &[ABILITIES, ("tidewater-patient", "1")];
    }
    route.connection().lasting_stream(Method::Watch, &metadata)
}

impl Trunks {
    /// A stream has one asker in its life. The notice for an earlier one would say nothing of
    /// watches that were created since.
    fn on(&self, route: &Arc<Route>, twin: Twin, manner: Manner) -> Result<Arc<Trunk>, Status> {
        let mut current = self.0[twin as usize][usize::from(manner.is_patient)]
            .lock()
            .unwrap();
        let fits = |trunk: &Arc<Trunk>| {
            let exchange = trunk.exchange.lock().unwrap();
            Arc::ptr_eq(&trunk.route, route)
                && exchange.failure.is_none()
                && !(manner.asks_for_progress && exchange.asker.is_some())
        };
        if let Some(trunk) = current.upgrade().filter(fits) {
            return Ok(trunk);
        }
        let (requests, replies) = open_stream(route, manner)?;
        let exchange = Arc::new(Mutex::new(Exchange {
            requests,
            // 0 would leave the choice to the node.
            next_id: 1,
            watches: BTreeMap::new(),
            creating: VecDeque::new(),
            asker: None,
            failure: None,
            heard: 0,
        }));
        let trunk = Arc::new(Trunk {
            route: route.clone(),
            _reader: Task::spawn(sort_replies(replies, exchange.clone())),
            exchange,
        });
        *current = Arc::downgrade(&trunk);
        Ok(trunk)
    }
}

impl Trunk {
    fn tap(
        self: &Arc<Self>,
        asks_for_progress: bool,
        creations: Vec<pb::WatchCreateRequest>,
    ) -> Result<Tap, Status> {
        let mut exchange = self.exchange.lock().unwrap();
        if let Some(failure) = &exchange.failure {
            return Err(failure.clone());
        }
        let (queue, replies) = mpsc::unbounded_channel();
        let ids = exchange.next_id..exchange.next_id + creations.len() as i64;
        exchange.next_id = ids.end;
        exchange.creating.extend(ids.clone());
        let entries = ids.clone().map(|id| (id, (ids.start, queue.clone())));
        exchange.watches.extend(entries);
        if asks_for_progress {
            exchange.asker = Some(queue);
        }
        let numbered = ids.clone().zip(creations).map(|(watch_id, creation)| {
            RequestUnion::CreateRequest(pb::WatchCreateRequest {
                watch_id,
                ..creation
            })
        });
        send(&mut exchange.requests, numbered);
        Ok(Tap {
            trunk: self.clone(),
            ids,
            replies,
        })
    }
}

async fn sort_replies(mut replies: Receiver, exchange: Arc<Mutex<Exchange>>) {
    let failure = loop {
        let next = poll_fn(|cx| {
            let reply = replies.poll_raw(cx);
            exchange.lock().unwrap().heard = replies.heard();
            reply
        });
        match next.await.and_then(|reply| decode(reply.ok_or(ENDED)?)) {
            Ok(reply) => exchange.lock().unwrap().deliver(reply),
            Err(failure) => break failure,
        }
    };
    exchange.lock().unwrap().fail(failure);
}

impl Exchange {
    fn fail(&mut self, failure: Status) {
        (self.failure, self.asker) = (Some(failure), None);
        self.watches.clear();
    }

    /// A tap that has gone needs no more replies.
    fn deliver(&mut self, reply: pb::WatchResponse) {
        let id = match reply.created {
            true => self.creating.pop_front().unwrap_or(reply.watch_id),
            false => reply.watch_id,
        };
        if let Some((first, queue)) = self.watches.get(&id) {
            let _ = queue.send((Some((id - first) as usize), reply));
        } else if let Some(asker) = self.asker.as_ref().filter(|_| id == NO_WATCH) {
            let _ = asker.send((None, reply));
        }
    }
}

impl Tap {
    fn exchange(&self) -> MutexGuard<'_, Exchange> {
        self.trunk.exchange.lock().unwrap()
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        let mut exchange = self.exchange();
        if exchange.failure.is_some() {
            return;
        }
        for id in self.ids.clone() {
            exchange.watches.remove(&id);
        }
        let cancel = |watch_id| RequestUnion::CancelRequest(pb::WatchCancelRequest { watch_id });
        send(&mut exchange.requests, self.ids.clone().map(cancel));
    }
}

fn send(stream: &mut Sender, requests: impl IntoIterator<Item = RequestUnion>) {
    let mut framed = BytesMut::new();
    for request in requests {
        let request_union = Some(request);
        framed.extend_from_slice(&frame::encode(&pb::WatchRequest { request_union }));
    }
    stream.send_raw(framed.freeze());
}
