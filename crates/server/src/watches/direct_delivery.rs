//! Lets the shard fill and write a stream of watches while its handler rests.
//!
//! Most deliveries are a few copies and one write, which cost less than waking the handler would.
//! Anything else is left to it: a client without room, changed access rules, a long message, the disk.

use std::{
    cell::{Cell, RefCell},
    rc::{Rc, Weak},
    time::Instant,
};

use bytes::{Bytes, BytesMut};
use tidewater_flow::credit::readers::Reader;
use tidewater_state::{Auth, prefetch::prefetch};
use tidewater_watch::{Output, StreamId};
use tidewater_wire::Revision;

use crate::{
    call::Outbound,
    front::{connection::Connection, scheduling::Fill, shard::Shard},
};

/// A buffer that has held more is not kept.
const SPARE_BYTES: usize = 256 << 10;

pub(super) type RulesVersion = (bool, u64);

pub(crate) struct Outlet {
    pub(super) itself: Weak<Self>,
    pub(super) connection: Rc<Connection>,
    pub(super) outbound: Rc<Outbound>,
    pub(super) stream: StreamId,
    pub reader: RefCell<Reader>,
    /// Only a caller who could stop all writes anyway, or one tenant would slow the rest.
    pub may_slow_others: Cell<bool>,
    /// While the handler rests, the access rules that it checked the watches against.
    open_under: Cell<Option<RulesVersion>>,
    /// Messages for the handler to send before any other.
    unsent: Cell<Option<Box<Output>>>,
}

impl Outlet {
    pub fn new(connection: &Rc<Connection>, outbound: &Rc<Outbound>, stream: StreamId) -> Rc<Self> {
        Rc::new_cyclic(|itself| Self {
            itself: itself.clone(),
            reader: RefCell::default(),
            may_slow_others: Cell::new(false),
            connection: Rc::clone(connection),
            outbound: Rc::clone(outbound),
            stream,
            open_under: Cell::new(None),
            unsent: Cell::new(None),
        })
    }

    /// The handler has sent all that it has written.
    pub(super) fn open(&self, rules: RulesVersion) {
        self.open_under.set(Some(rules));
    }

    /// Returns what the stream's next messages are to be added to.
    pub fn close(&self) -> Box<Output> {
        self.open_under.set(None);
        (self.unsent.take()).unwrap_or_else(|| self.output())
    }

    fn output(&self) -> Box<Output> {
        let mut out = self.connection.shard.spare_output();
        out.limit_steps(self.outbound.chunk_bytes());
        out
    }

    /// Hands `out` back if some of it is still to be encoded.
    pub fn send(&self, out: Box<Output>) -> Option<Box<Output>> {
        let Some(bytes) = out.encoded() else {
            return Some(out);
        };
        self.count_taken(bytes.len());
        if !bytes.is_empty() && !self.outbound.write_framed(&[bytes]) {
            self.outbound
                .send_framed(BytesMut::from(bytes), Bytes::new());
        }
        let shard = &self.connection.shard;
        shard.load().events_sent.add(out.event_count());
        if out.len() <= SPARE_BYTES {
            shard.spare_output.set(Some(out));
        }
        None
    }
}

impl Fill for Outlet {
    fn in_one_write(&self, fill: &dyn Fn()) {
        self.connection.write_now(fill);
    }

    fn prefetch(&self, depth: usize) {
        match depth {
            0 => prefetch(self),
            _ => prefetch_way(&self.connection, &self.outbound, depth),
        }
    }

    fn try_fill(&self) -> bool {
        let shard = &self.connection.shard;
        let rules = rules_version(&shard.backend().auth());
        if self.open_under.get() != Some(rules) || !self.outbound.has_room() {
            return false;
        }
        let (mut hub, mut out) = (shard.hub.borrow_mut(), self.output());
        let more = hub.fill(self.stream, shard.backend().history(), &mut out)
            || hub.is_behind(self.stream);
        if !more {
            self.reader.borrow_mut().note_current(Instant::now());
        }
        let Some(unsent) = self.send(out) else {
            return !more;
        };
        self.open_under.set(None);
        self.unsent.set(Some(unsent));
        false
    }
}

impl Shard {
    pub(super) fn new_output(&self) -> Output {
        Output::new(self.header(Revision(0)), self.fragment_bytes())
    }

    pub(super) fn fragment_bytes(&self) -> usize {
        self.server.config.limits.requests.max_request_bytes
    }

    fn spare_output(&self) -> Box<Output> {
        let Some(mut spare) = self.spare_output.take() else {
            return Box::new(self.new_output());
        };
        spare.reset(self.header(Revision(0)));
        spare
    }
}

/// [`Fill::prefetch`] from a depth of one.
pub(super) fn prefetch_way(connection: &Connection, outbound: &Outbound, depth: usize) {
    match depth {
        1 => {
            prefetch(connection);
            prefetch(outbound);
        }
        2 => connection.prefetch_link(),
        _ => connection.prefetch_session(),
    }
}

/// Changes whenever what a caller may read does.
pub(super) fn rules_version(auth: &Auth) -> RulesVersion {
    (auth.enabled(), auth.revision())
}
