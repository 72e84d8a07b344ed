//! An instance's Attach stream, which its renewals and views share.
//!
//! As with a [trunk](super::trunk), each user has its own loop of retries, and a stream only carries:
//! when it ends, all are told why, and the first to ask again opens the next. A user that is given no
//! stream, or whose views are not carried, does the same work over etcd's API.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_wire::{
    Code, Method, Status,
    attach::{AttachRequest, AttachResponse, Follow, Join, MAX_VIEWS, Open, ViewUpdate},
    pb,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::yield_now,
    time::sleep,
};

use crate::{
    clock::Moment,
    routing::{link::LinkId, route::Route},
    task::Task,
    transport::{Receiver, SILENT_STREAM, Sender, decode},
};

/// How often a wait looks whether the node has turned out to be a proxy.
const LOOK_FOR_PROXY: Duration = Duration::from_millis(500);

const ENDED: Status = Status::constant(Code::Unavailable, "the node ended the Attach stream");
const UNASKED: Status = Status::constant(Code::DataLoss, "the node answered what was not asked");

#[derive(Default)]
pub(crate) struct Attachment {
    latest: Mutex<Weak<Stream>>,
    /// The last link whose node did not have the call.
    lacking: Arc<Mutex<Option<LinkId>>>,
    /// The last on which a renewal was answered.
    proven: watch::Sender<LinkId>,
}

/// It is cancelled when the last of its users drops it.
pub(crate) struct Stream {
    pub route: Arc<Route>,
    orders: mpsc::UnboundedSender<Order>,
    end: watch::Receiver<Option<Status>>,
    next_view: AtomicU32,
    pieces: Arc<AtomicU32>,
    _task: Task<()>,
}

/// Is shown every response from the one that begins its views. It returns false to stop.
pub(crate) type Listener = Box<dyn FnMut(News<'_>) -> bool + Send>;

/// One response, as it concerns one listener.
pub(crate) struct News<'a> {
    pub header: pb::ResponseHeader,
    /// Only the views with updates reach the header's revision. Otherwise all do.
    pub is_partial: bool,
    /// With each view's place among the listener's.
    pub updates: Vec<(usize, &'a ViewUpdate)>,
    /// The views have every change that was committed before then.
    pub confirms: Option<Moment>,
}

/// Views to begin. Their numbers are filled in.
pub(crate) struct Wish {
    pub follows: Vec<Follow>,
    /// Of the revisions that they know.
    pub cluster: u64,
    pub listener: Listener,
}

/// Views that have been asked for. Dropping it ends them.
pub(crate) struct Following {
    pub stream: Arc<Stream>,
    first: u32,
    stopped: oneshot::Receiver<Stop>,
}

pub(crate) enum Stop {
    ByListener,
    /// The node does not carry one of the views, for this reason. The listener was not shown that response.
    NotCarried(String),
    Failed(Status),
}

/// A response without its updates, and when its request was sent.
pub(crate) type Answer = (AttachResponse, Moment);

enum Order {
    Renew(i64, oneshot::Sender<Answer>),
    Open(Box<Opening>),
    Drop(u32),
}

struct Opening {
    join: Option<Join>,
    first: u32,
    wish: Wish,
    stop: oneshot::Sender<Stop>,
    answer: oneshot::Sender<Answer>,
}

impl Attachment {
    /// The stream on `route`, unless its node lacks the call. There is none behind an HTTP proxy either,
    /// where a stream may go to a silent node, and the other paths know how to get past that.
    pub fn stream(&self, route: &Arc<Route>) -> Option<Arc<Stream>> {
        let mut lacking = self.lacking.lock().unwrap();
        if route.connection().is_proxied() || *lacking == Some(route.id()) {
            *lacking = Some(route.id()).max(*lacking);
            return None;
        }
        drop(lacking);
        let mut latest = self.latest.lock().unwrap();
        let serves = |it: &Arc<Stream>| Arc::ptr_eq(&it.route, route) && it.end.borrow().is_none();
        if let Some(stream) = latest.upgrade().filter(serves) {
            return Some(stream);
        }
        let ((orders, inbox), (ending, end)) = (mpsc::unbounded_channel(), watch::channel(None));
        let (used, lacking) = (route.clone(), self.lacking.clone());
        let mut desk = Desk::default();
        let pieces = desk.pieces.clone();
        let task = Task::spawn(async move {
            let mut inbox = inbox;
            let Err(status) = used.unless_left(desk.run(&used, &mut inbox)).await;
            if status.code == Code::Unimplemented {
                *lacking.lock().unwrap() = Some(used.id());
            }
            // Before anyone is let go, who would be given this stream again.
            ending.send_replace(Some(status));
        });
        let stream = Arc::new(Stream {
            route: route.clone(),
            orders,
            end,
            next_view: AtomicU32::new(0),
            pieces,
            _task: task,
        });
        *latest = Arc::downgrade(&stream);
        Some(stream)
    }

    pub fn note_renewal(&self, link: LinkId) {
        (self.proven).send_if_modified(|last| std::mem::replace(last, link) != link);
    }

    /// Waits until the call has worked on a later link than the last that lacked it.
    pub async fn has_returned(&self) {
        let lacking = *self.lacking.lock().unwrap();
        let is_later = |link: &LinkId| lacking.is_some_and(|lacking| *link > lacking);
        drop(self.proven.subscribe().wait_for(is_later).await);
    }
}

impl Stream {
    pub async fn ended(&self) -> Status {
        let mut end = self.end.clone();
        let status = end.wait_for(Option::is_some).await;
        status.ok().and_then(|it| it.clone()).unwrap_or(ENDED)
    }

    /// Changes whenever more of a response has come, and not yet all of it.
    pub fn pieces(&self) -> u32 {
        self.pieces.load(Relaxed)
    }

    pub async fn renew(&self, lease: i64) -> Result<Answer, Status> {
        let (answer, answered) = oneshot::channel();
        drop(self.orders.send(Order::Renew(lease, answer)));
        self.hear(answered).await
    }

    /// Confirms the stream's views.
    pub async fn confirm(self: &Arc<Self>) -> Result<(), Status> {
        let nothing = Wish {
            follows: Vec::new(),
            cluster: 0,
            listener: Box::new(|_| false),
        };
        self.open(None, nothing).await.map(drop)
    }

    /// Makes the join, if any, and begins the views. Their listener has been shown the answer.
    pub async fn open(
        self: &Arc<Self>,
        join: Option<Join>,
        wish: Wish,
    ) -> Result<(Following, Answer), Status> {
        let ((stop, stopped), (answer, answered)) = (oneshot::channel(), oneshot::channel());
        let count = wish.follows.len().clamp(1, MAX_VIEWS) as u32;
        let following = Following {
            stream: self.clone(),
            first: self.next_view.fetch_add(count, Relaxed),
            stopped,
        };
        drop(self.orders.send(Order::Open(Box::new(Opening {
            join,
            first: following.first,
            wish,
            stop,
            answer,
        }))));
        let answer = self.route.probing(self.hear(answered)).await?;
        (self.route).note_answer(answer.1.instant_after(Duration::ZERO));
        Ok((following, answer))
    }

    async fn hear(&self, answered: oneshot::Receiver<Answer>) -> Result<Answer, Status> {
        let found_proxy = async {
            while !self.route.connection().is_proxied() {
                sleep(LOOK_FOR_PROXY).await;
            }
            sleep(LOOK_FOR_PROXY).await;
        };
        tokio::select! {
            biased;
            answer = answered => match answer {
                Ok(answer) => Ok(answer),
                Err(_) => Err(self.ended().await),
            },
            () = found_proxy => Err(SILENT_STREAM),
        }
    }
}

impl Following {
    /// Await it to its end only once.
    pub async fn stopped(&mut self) -> Stop {
        match (&mut self.stopped).await {
            Ok(stop) => stop,
            Err(_) => Stop::Failed(self.stream.ended().await),
        }
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        drop(self.stream.orders.send(Order::Drop(self.first)));
    }
}

/// What the task that reads a stream keeps.
#[derive(Default)]
struct Desk {
    last_id: u64,
    pieces: Arc<AtomicU32>,
    unanswered: Vec<Asked>,
    /// By the number of the first view.
    groups: BTreeMap<u32, Group>,
    /// One `Open` is out at a time, so that they never keep a renewal from being read. This is the next.
    next: Open,
    /// Who waits for that.
    waiting: Vec<oneshot::Sender<Answer>>,
}

struct Asked {
    id: u64,
    sent: Moment,
    is_open: bool,
    waiting: Vec<oneshot::Sender<Answer>>,
}

struct Group {
    views: u32,
    stage: Stage,
    listener: Listener,
    stop: oneshot::Sender<Stop>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unsent,
    Sent,
    Running,
}

impl Desk {
    async fn run(
        &mut self,
        route: &Route,
        inbox: &mut mpsc::UnboundedReceiver<Order>,
    ) -> Result<std::convert::Infallible, Status> {
        let (mut requests, mut replies): (Sender, Receiver) =
            (route.connection()).lasting_stream(Method::Attach, &route.metadata)?;
        loop {
            let response = poll_fn(|cx| {
                let (heard, polled) = (replies.heard(), replies.poll_raw(cx));
                if polled.is_pending() && replies.heard() != heard {
                    self.pieces.fetch_add(1, Relaxed);
                }
                polled
            });
            tokio::select! {
                biased;
                response = response => {
                    let response: AttachResponse = decode(response?.ok_or(ENDED)?)?;
                    route.note_cluster(response.header.unwrap_or_default().cluster_id);
                    self.pass_on(response)?;
                }
                Some(order) = inbox.recv() => {
                    self.take(order, &mut requests);
                    // An instance's keys are all followed at about the same moment.
                    yield_now().await;
                }
            }
            while let Ok(order) = inbox.try_recv() {
                self.take(order, &mut requests);
            }
            let has_work = !self.waiting.is_empty() || !self.next.drop.is_empty();
            if has_work && !self.unanswered.iter().any(|it| it.is_open) {
                let (open, waiting) = (std::mem::take(&mut self.next), self.waiting.split_off(0));
                self.advance(Stage::Unsent, Stage::Sent);
                self.ask(Some(open), 0, waiting, &mut requests);
            }
        }
    }

    fn take(&mut self, order: Order, requests: &mut Sender) {
        let opening = match order {
            Order::Renew(lease, answer) => return self.ask(None, lease, vec![answer], requests),
            Order::Drop(first) => return self.stop(first, Stop::ByListener),
            Order::Open(opening) => *opening,
        };
        let Wish {
            follows,
            cluster,
            listener,
        } = opening.wish;
        self.waiting.push(opening.answer);
        self.next.join = self.next.join.take().or(opening.join);
        self.next.cluster_id = self.next.cluster_id.max(cluster);
        let carried: u32 = self.groups.values().map(|group| group.views).sum();
        if carried as usize + follows.len() > MAX_VIEWS {
            let reason = format!("a stream carries {MAX_VIEWS} views");
            return drop(opening.stop.send(Stop::NotCarried(reason)));
        }
        let group = Group {
            views: follows.len() as u32,
            stage: Stage::Unsent,
            listener,
            stop: opening.stop,
        };
        self.groups.insert(opening.first, group);
        let numbered = (opening.first..).zip(follows);
        (self.next.follow).extend(numbered.map(|(view, follow)| Follow { view, ..follow }));
    }

    fn ask(
        &mut self,
        open: Option<Open>,
        lease: i64,
        waiting: Vec<oneshot::Sender<Answer>>,
        requests: &mut Sender,
    ) {
        self.last_id += 1;
        let id = self.last_id;
        self.unanswered.push(Asked {
            id,
            sent: Moment::now(),
            is_open: open.is_some(),
            waiting,
        });
        requests.send(&AttachRequest { id, open, lease });
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        let groups = self.groups.values_mut();
        (groups.filter(|it| it.stage == from)).for_each(|group| group.stage = to);
    }

    fn stop(&mut self, first: u32, why: Stop) {
        let Some(group) = self.groups.remove(&first) else {
            return;
        };
        let numbers = first..first + group.views;
        match group.stage {
            Stage::Unsent => self.next.follow.retain(|it| !numbers.contains(&it.view)),
            Stage::Sent | Stage::Running => self.next.drop.extend(numbers),
        }
        drop(group.stop.send(why));
    }

    fn pass_on(&mut self, mut response: AttachResponse) -> Result<(), Status> {
        let place = (self.unanswered.iter()).position(|it| it.id == response.answers);
        let asked = place.map(|place| self.unanswered.remove(place));
        if asked.is_none() && response.answers != 0 {
            return Err(UNASKED);
        }
        if asked.as_ref().is_some_and(|it| it.is_open) {
            self.advance(Stage::Sent, Stage::Running);
        }
        let (updates, mut stops) = (std::mem::take(&mut response.updates), Vec::new());
        for (&first, group) in &mut self.groups {
            let own = (updates.iter()).filter(|it| (first..first + group.views).contains(&it.view));
            let news = News {
                header: response.header.unwrap_or_default(),
                is_partial: response.partial,
                updates: own.map(|it| ((it.view - first) as usize, it)).collect(),
                confirms: asked.as_ref().map(|it| it.sent),
            };
            if let Some((_, update)) = news.updates.iter().find(|(_, it)| !it.ended.is_empty()) {
                stops.push((first, Stop::NotCarried(update.ended.clone())));
            } else if group.stage == Stage::Running && !(group.listener)(news) {
                stops.push((first, Stop::ByListener));
            }
        }
        (stops.into_iter()).for_each(|(first, why)| self.stop(first, why));
        if let Some(Asked { sent, waiting, .. }) = asked {
            for answer in waiting {
                drop(answer.send((response.clone(), sent)));
            }
        }
        Ok(())
    }
}
