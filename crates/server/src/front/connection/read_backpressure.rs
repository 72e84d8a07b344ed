//! The calls that one connection has in progress, and what happens past its share of memory.
//!
//! A connection is then not read until some of its calls finish, which costs nothing. But one that
//! keeps sessions is always read, since a renewal must not wait behind a flood. Its excess is refused.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, Waker},
};

use tidewater_flow::memory::{Account, Held, Use};
use tidewater_wire::{Status, errors};

use super::request_body::SHORT_REQUEST;
use crate::counted::Counted;

/// Many streams' worth, so that those that are not being read cannot stop the renewals beside them.
pub(crate) const CONNECTION_WINDOW: u32 = 4 << 20;

/// Past this many calls on the shard, connections are read in shorter turns, so that renewals wait less.
const BUSY_SHARD_CALLS: usize = 4096;
const TURN_BYTES: usize = 32 << 10;
const BUSY_TURN_BYTES: usize = 4 << 10;

/// Only calls that finish without hearing from the client again may count, or a connection that
/// is not being read would wait for ever.
pub(crate) struct Intake {
    memory: Rc<Account>,
    shard_calls: Rc<Cell<usize>>,
    keeps_sessions: Cell<bool>,
    /// Calls that are not being worked on yet.
    waiting: Cell<usize>,
    /// What waited in the socket when the connection was last found to be past its share.
    unread: Cell<usize>,
    reader: RefCell<Option<Waker>>,
}

/// One call's part of an [`Intake`], given back on drop.
pub(crate) struct Admitted<'a> {
    intake: &'a Intake,
    held: Held,
    _on_shard: Counted<'a>,
}

impl Intake {
    pub fn new(memory: Rc<Account>, shard_calls: Rc<Cell<usize>>) -> Self {
        Self {
            memory,
            shard_calls,
            keeps_sessions: Cell::new(false),
            waiting: Cell::new(0),
            unread: Cell::new(0),
            reader: RefCell::default(),
        }
    }

    /// The client has asked for a lease, or renews one.
    pub fn note_session(&self) {
        self.keeps_sessions.set(true);
        self.wake_reader();
    }

    /// Counts a call with a request of `bytes`, unless it must be refused.
    pub fn admit(&self, bytes: usize) -> Option<Admitted<'_>> {
        let is_refused = self.keeps_sessions.get() && !self.memory.has_room(Use::Calls, 0);
        (!is_refused).then(|| self.count(Use::Calls, bytes))
    }

    /// Counts a call for as long as it waits for `step`, before any work is done on it. It is refused
    /// if it must wait and there is no room. To stop reading would not do: it may wait for its client.
    pub fn wait<T>(
        &self,
        mut step: Pin<&mut impl Future<Output = Result<T, Status>>>,
    ) -> impl Future<Output = Result<T, Status>> {
        let mut place = None;
        poll_fn(move |cx| {
            let outcome = step.as_mut().poll(cx);
            if outcome.is_pending() && place.is_none() {
                place = Some(self.place_to_wait().ok_or(errors::REFUSED)?);
            }
            outcome
        })
    }

    /// Each may have a request that nothing has taken, until those fill the connection's window.
    fn place_to_wait(&self) -> Option<(Counted<'_>, Option<Held>)> {
        let (tuning, ahead) = (self.memory.budget().tuning(), self.waiting.get());
        let may_have_request = ahead * SHORT_REQUEST < CONNECTION_WINDOW as usize;
        let bytes = tuning.call_bytes + usize::from(may_have_request) * SHORT_REQUEST;
        let held = match ahead < tuning.least_calls {
            true => None,
            false => Some(self.memory.try_hold(Use::Arriving, bytes)?),
        };
        Some((Counted::among(&self.waiting), held))
    }

    /// Counts a refusal that is held back, if there is room. It stops the connection being read,
    /// like any call, but does not get further calls refused.
    pub(super) fn admit_refusal(&self) -> Option<Admitted<'_>> {
        match self.keeps_sessions.get() {
            true => (self.memory.has_room(Use::Arriving, 0)).then(|| self.count(Use::Arriving, 0)),
            false => Some(self.count(Use::Calls, 0)),
        }
    }

    fn count(&self, purpose: Use, bytes: usize) -> Admitted<'_> {
        let bytes = bytes + self.memory.budget().tuning().call_bytes;
        Admitted {
            intake: self,
            held: self.memory.hold(purpose, bytes),
            _on_shard: Counted::among(&self.shard_calls),
        }
    }

    /// Ready while the connection may be read.
    pub(super) fn poll_open(&self, cx: &Context<'_>, unread: impl FnOnce() -> usize) -> Poll<()> {
        if !self.is_open_with(0) {
            self.unread.set(unread());
        }
        if self.is_open() {
            return Poll::Ready(());
        }
        self.reader.replace(Some(cx.waker().clone()));
        Poll::Pending
    }

    pub(super) fn is_open(&self) -> bool {
        self.is_open_with(self.unread.get())
    }

    fn is_open_with(&self, unread: usize) -> bool {
        self.keeps_sessions.get() || self.memory.has_room_to_read(unread)
    }

    pub(super) fn wake_reader(&self) {
        let mut reader = self.reader.borrow_mut();
        if let Some(reader) = reader.take_if(|_| self.is_open()) {
            reader.wake();
        }
    }

    pub(super) fn is_shard_busy(&self) -> bool {
        self.shard_calls.get() >= BUSY_SHARD_CALLS
    }

    /// A connection that has been read this much lets the others have a turn. Calls count only once
    /// they start, so this is also how far past its share it can get.
    pub fn turn_bytes(&self) -> usize {
        match self.is_shard_busy() {
            false => TURN_BYTES,
            true => BUSY_TURN_BYTES,
        }
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.held.resize(0);
        self.intake.wake_reader();
    }
}
