//! The views of a shard's Attach streams: when each stream is written, and with what rights.
//!
//! A stream has no queue. Whoever writes it, the shard or its handler, brings its views to the present
//! in that one message: all of them, or only those with a change that presses. Each kind has its own
//! place in the shard's lines.

use std::{
    any::Any,
    cell::{Cell, LazyCell, RefCell},
    iter::successors,
    rc::Rc,
    sync::Arc,
    time::Instant,
};

use bytes::{Bytes, BytesMut};
use prost::Message;
use tidewater_flow::memory::Use;
use tidewater_state::{Caller, prefetch::prefetch};
use tidewater_watch::{Pace, StreamId, ViewSpec};
use tidewater_wire::{Code, KeyRange, Status, attach::AttachResponse, frame};
use tokio::{
    task::yield_now,
    time::{Duration, sleep},
};

use super::direct_delivery::{RulesVersion, prefetch_way, rules_version};
use crate::{
    call::{Outbound, audit_trail::note_denied_watch},
    front::{
        change_waker::ChangeWaker,
        connection::Connection,
        scheduling::{
            Due, Fill,
            event_outbox::{Outbox, Purpose, Reader},
        },
        shard::Shard,
    },
};

/// The most that the updates of one response may have. Beside a join's reply, that is under the 4 MiB
/// that gRPC's clients accept.
const UPDATE_BYTES: usize = (3 << 20) - (128 << 10);
/// However little of the node's budget for events is free. A running instance's updates are far shorter.
const SHORT_UPDATE_BYTES: usize = 64 << 10;
/// Nothing announces that the budget has room again.
const LOOK_FOR_ROOM: Duration = Duration::from_millis(20);
/// Slow readers can keep the budget full for as long as they like. After this, views begin with what
/// room there is.
const ROOM_PATIENCE: Duration = Duration::from_millis(500);
/// A buffer that has held more is not kept.
const SPARE_BYTES: usize = 256 << 10;

const NO_ROOM: Status = Status::constant(
    Code::ResourceExhausted,
    "tidewater: this connection has its share of the views that a node can hold",
);

thread_local! {
    static MESSAGE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// One stream in the shard's views. Call [`Viewer::close`] when it ends.
pub(crate) struct Viewer {
    connection: Rc<Connection>,
    outbound: Rc<Outbound>,
    id: StreamId,
    caller: Caller,
    /// The version of the access rules that the running views were checked against.
    checked_rules: Cell<RulesVersion>,
    /// For the changes that can wait, and for those that press.
    dues: [Rc<Due>; 2],
    /// Not the connection's, or a pressing change would take everything that is held along.
    pressing_outbox: Rc<Outbox>,
    /// This stream's part of its connection's count of watches.
    counted: Cell<usize>,
}

impl Viewer {
    pub fn open(connection: &Rc<Connection>, outbound: &Rc<Outbound>, caller: Caller) -> Rc<Self> {
        let (shard, dues) = (&connection.shard, <[Rc<Due>; 2]>::default());
        let pressing_outbox = Rc::<Outbox>::default();
        let reader = |due, outbox| Reader {
            due: Rc::clone(due),
            outbox: Rc::clone(outbox),
            purpose: Purpose::Watching,
        };
        let readers = [
            reader(&dues[0], &connection.outbox),
            reader(&dues[1], &pressing_outbox),
        ];
        let id = shard.views.borrow_mut().open(readers);
        let viewer = Rc::new(Self {
            connection: Rc::clone(connection),
            outbound: Rc::clone(outbound),
            id,
            caller,
            checked_rules: Cell::new(rules_version(&shard.backend().auth())),
            dues,
            pressing_outbox,
            counted: Cell::new(0),
        });
        for (due, only_pressed) in viewer.dues.iter().zip([false, true]) {
            let viewer = Rc::clone(&viewer);
            due.outlet.replace(Some(Rc::new(Outlet {
                viewer,
                only_pressed,
            })));
        }
        viewer
    }

    pub fn close(&self) {
        self.dues.iter().for_each(|due| drop(due.outlet.take()));
        self.shard().views.borrow_mut().close(self.id);
        self.count(0);
    }

    fn shard(&self) -> &Shard {
        &self.connection.shard
    }

    pub fn numbers(&self) -> Vec<u32> {
        let views = self.shard().views.borrow();
        views.ranges(self.id).map(|(number, _)| number).collect()
    }

    pub fn drop_view(&self, number: u32) {
        self.shard().views.borrow_mut().drop_view(self.id, number);
    }

    /// Checks the caller's right to a view, and the limits on it. The result goes in the view's guard.
    pub fn admit(&self, range: &KeyRange) -> Result<Option<impl Any + use<>>, Status> {
        let (backend, tenants) = (self.shard().backend(), &self.shard().server.tenants);
        self.may_read(range)?;
        if !self.connection.may_keep_more() {
            return Err(NO_ROOM);
        }
        match backend.auth().limits().is_empty() {
            true => Ok(None),
            false => tenants.admit_watch(backend, &self.caller, range),
        }
    }

    fn may_read(&self, range: &KeyRange) -> Result<(), Status> {
        let (connection, caller) = (&self.connection, &self.caller);
        let allowed =
            (connection.credentials).may_read(caller, range, &self.shard().backend().auth());
        allowed.inspect_err(|status| note_denied_watch(connection, Some(caller), range, status))
    }

    /// Begins views, and sends `answer` with their keys, or with why each was `refused`.
    pub async fn begin(
        &self,
        mut specs: Vec<ViewSpec>,
        refused: Vec<(u32, Status)>,
        answer: AttachResponse,
    ) {
        let (shard, backend) = (self.shard(), self.shard().backend());
        let patient_until = Instant::now() + ROOM_PATIENCE;
        loop {
            self.outbound.room().await;
            if specs.is_empty() {
                break;
            }
            if self.update_bytes() < UPDATE_BYTES && Instant::now() < patient_until {
                sleep(LOOK_FOR_ROOM).await;
                continue;
            }
            shard.catch_views_up();
            let begin = |state: &_| {
                let mut views = shard.views.borrow_mut();
                while views.follow(backend.history(), || state) {}
                let is_level = views.head() == state.revision();
                if is_level {
                    views.begin(self.id, specs.drain(..), state, UPDATE_BYTES);
                }
                is_level
            };
            if backend.read(begin).await {
                break;
            }
            yield_now().await;
        }
        for (number, status) in refused {
            (shard.views.borrow_mut()).end(self.id, number, &status.message);
        }
        // The rules may have changed since the views were admitted.
        self.end_forbidden_views();
        self.answer(answer);
        self.recount();
    }

    /// Sends `answer`, with all that has been applied. Wait for room first.
    pub fn answer(&self, answer: AttachResponse) {
        self.shard().catch_views_up();
        self.send(answer, false);
        // That also gives up this stream's place in line, which would cost another write.
        self.connection.release_events();
    }

    /// Returns when the client has taken most of what was sent.
    pub async fn taken(&self) {
        self.outbound.own_room().await;
    }

    /// Sends what the shard could not, whenever the client has room for it.
    pub async fn deliver(&self) -> std::convert::Infallible {
        loop {
            let only_pressed = tokio::select! {
                biased;
                () = self.dues[0].notify.notified() => false,
                () = self.dues[1].notify.notified() => true,
            };
            self.outbound.room().await;
            self.send(AttachResponse::default(), only_pressed);
        }
    }

    fn update_bytes(&self) -> usize {
        let halves = successors(Some(UPDATE_BYTES), |bytes| Some(bytes / 2));
        (halves.take_while(|&bytes| bytes > SHORT_UPDATE_BYTES))
            .find(|&bytes| self.connection.memory.node_has_room(Use::Events, bytes))
            .unwrap_or(SHORT_UPDATE_BYTES)
    }

    /// A response that answers nothing is sent only if it has updates.
    fn send(&self, response: AttachResponse, only_pressed: bool) {
        let shard = self.shard();
        // The rules change before anything that follows can be seen, so no update follows a withdrawal.
        let rules = rules_version(&shard.backend().auth());
        if self.checked_rules.replace(rules) != rules {
            self.end_forbidden_views();
        }
        let mut views = shard.views.borrow_mut();
        let header = Some(shard.header(views.head()));
        let (mut message, response) = (MESSAGE.take(), AttachResponse { header, ..response });
        response.encode_raw(&mut message);
        let bare = message.len();
        let ended = views.fill(
            self.id,
            only_pressed,
            bare + self.update_bytes(),
            &mut message,
        );
        drop(views);
        if response.answers != 0 || message.len() > bare {
            let prefix = frame::prefix(message.len());
            if !self.outbound.write_framed(&[&prefix, &message]) {
                let mut framed = BytesMut::with_capacity(prefix.len() + message.len());
                framed.extend_from_slice(&prefix);
                framed.extend_from_slice(&message);
                self.outbound.send_framed(framed, Bytes::new());
            }
            (shard.load().view_bytes_sent).add((message.len() - bare) as u64);
        }
        if ended > 0 {
            shard.load().views_ended.add(ended as u64);
            self.recount();
        }
        if message.capacity() <= SPARE_BYTES {
            message.clear();
            MESSAGE.set(message);
        }
    }

    fn end_forbidden_views(&self) {
        let mut views = self.shard().views.borrow_mut();
        let check = |(number, range)| Some((number, self.may_read(range).err()?));
        for (number, status) in Vec::from_iter(views.ranges(self.id).filter_map(check)) {
            views.end(self.id, number, &status.message);
        }
    }

    fn recount(&self) {
        let count = self.shard().views.borrow().ranges(self.id).len();
        self.count(count);
    }

    fn count(&self, views: usize) {
        let (watches, before) = (&self.connection.watches, self.counted.replace(views));
        watches.update(|total| total - before + views);
        self.connection.outbox.watches.set(watches.get());
        self.pressing_outbox.watches.set(watches.get());
        self.shard().note_views();
    }
}

/// Lets the shard write a stream without waking its handler.
struct Outlet {
    viewer: Rc<Viewer>,
    only_pressed: bool,
}

impl Fill for Outlet {
    fn in_one_write(&self, fill: &dyn Fn()) {
        self.viewer.connection.write_now(fill);
    }

    fn prefetch(&self, depth: usize) {
        match depth {
            0 => prefetch(&*self.viewer),
            _ => prefetch_way(&self.viewer.connection, &self.viewer.outbound, depth),
        }
    }

    fn try_fill(&self) -> bool {
        let has_room = self.viewer.outbound.has_room();
        if has_room {
            (self.viewer).send(AttachResponse::default(), self.only_pressed);
        }
        has_room
    }
}

impl Shard {
    /// Brings the views nearer to history's head, and says whether they have further to go.
    fn follow_for_views(&self) -> bool {
        let (mut views, backend) = (self.views.borrow_mut(), self.backend());
        let more = views.follow(backend.history(), || backend.state());
        let now = LazyCell::new(Instant::now);
        while let Some((readers, pace)) = views.take_due() {
            let reader = &readers[usize::from(pace.presses())];
            match pace {
                Pace::AtOnce => reader.wake(),
                Pace::Urgent | Pace::Usual => {
                    reader.hold(&self.scheduling, pace == Pace::Urgent, *now);
                }
                Pace::Patient => {
                    let patient = Reader {
                        due: Rc::clone(&reader.due),
                        outbox: Rc::clone(&reader.outbox),
                        purpose: Purpose::WatchingPatiently,
                    };
                    patient.hold(&self.scheduling, false, *now);
                }
            }
        }
        more
    }

    /// Afterwards the views have all that the state showed before the call.
    fn catch_views_up(&self) {
        let wanted = self.backend().history().head();
        while self.follow_for_views() && self.views.borrow().head() < wanted {}
    }

    fn note_views(&self) {
        let (views, load) = (self.views.borrow(), self.load());
        load.views.set(views.total_views() as u64);
        load.view_memory_bytes.set(views.bytes() as u64);
    }
}

pub(crate) async fn follow_changes(shard: Rc<Shard>) {
    let waker = Arc::new(ChangeWaker::new(shard.views.borrow().watched_ranges()));
    shard.backend().add_change_listener(waker.clone());
    let mut rules = rules_version(&shard.backend().auth());
    let mut was_woken = true;
    loop {
        was_woken = waker.next_look(was_woken).await;
        while shard.follow_for_views() {
            yield_now().await;
        }
        shard.note_views();
        // A woken stream checks its permissions again.
        let current = rules_version(&shard.backend().auth());
        if std::mem::replace(&mut rules, current) != current {
            shard
                .views
                .borrow()
                .owners()
                .for_each(|[_, pressing]| pressing.wake());
        }
    }
}
