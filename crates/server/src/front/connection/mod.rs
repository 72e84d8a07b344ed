//! One client connection: its share of the node, and whether its client is alive.
//!
//! A host that loses power sends nothing, so silence is the only sign. A connection with calls
//! open that stays silent is first pinged, then sent no more events, then closed:
//!
//! ```text
//! silent for   3-4 s   4-5 s                20 s                        --grpc-keepalive-*, 2 h
//!              ping    deliveries pause     closed if its host is dead  closed
//! ```
//!
//! Pausing loses nothing, since a watch is a cursor. It keeps a dead fleet from being told about
//! its own expiry, which is millions of events.

pub(crate) mod client_identity;
mod cut_replies;
pub(crate) mod http2_session;
pub(crate) mod lease_holders;
mod parting;
pub(crate) mod placement;
pub(crate) mod read_backpressure;
pub(crate) mod refusal;
pub(crate) mod request_body;
pub(crate) mod send_backlog;
pub(crate) mod socket;
mod tcp_state;
pub(crate) mod usage;

use std::{
    cell::{Cell, OnceCell, RefCell},
    future::poll_fn,
    os::fd::RawFd,
    rc::{Rc, Weak},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use tidewater_flow::{
    fair_queue::Flow,
    long_work::Lane,
    memory::{Account, Holding, Use},
};
use tidewater_wire::errors;
use tokio::sync::Semaphore;

use self::send_backlog::{Backlogs, Chunk};
use self::{http2_session::Link, placement::Departure, read_backpressure::Intake, usage::Usage};
use super::{
    client_profile::ClientProfile,
    pauses::Arrival,
    scheduling::{connection_admission::Start, event_outbox::Outbox, memory_grants::Grants},
    shard::Shard,
};
use crate::{audit::Outcome, auth::Credentials, counted::Counted, resources::gate::Approach};

pub(crate) const CHECK_EVERY: Duration = Duration::from_secs(1);
// These count checks.
const PING_AT: u64 = 4;
const PAUSE_AT: u64 = 5;
const DEAD_HOST_AT: u64 = 20;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Calls open at once on one connection, unless the operator says otherwise. A client queues the rest itself.
pub(super) const MAX_STREAMS: u32 = 32_768;
/// Reads that one connection may have on the workers.
const HEAVY_READS: usize = 4;
/// So many long replies may share a connection that is backed up. More would only all be late.
const LONG_REPLIES: usize = 4;

pub(crate) struct Connection {
    pub shard: Rc<Shard>,
    pub credentials: Credentials,
    /// As its first call shows it.
    pub client: OnceCell<ClientProfile>,
    pub usage: Usage,
    pub arrival: Arrival,
    /// That of its socket, until the end has been read or the socket is closed.
    descriptor: Cell<Option<RawFd>>,
    pub is_tls: bool,
    pub start: Start,
    pub intake: Intake,
    pub(super) read_in_turn: Cell<usize>,
    /// Its driver has asked to read in this turn, and will be woken for it.
    pub(super) awaits_read: Cell<bool>,
    pub writes: Flow,
    /// It reads events fast, and yet falls behind them. Its own writes then wait.
    pub is_outrun: Cell<bool>,
    pub backlogs: Backlogs,
    pub heavy_reads: Semaphore,
    pub to_workers: Approach,
    pub long_replies: Semaphore,
    /// Held by the one call that waits for those.
    pub to_long_replies: tokio::sync::Mutex<()>,
    pub to_link: [Approach; Lane::ALL.len()],
    /// Whether its last long reply was not held up on its way.
    pub was_sent_quickly: Cell<bool>,
    pub memory: Rc<Account>,
    pub uploads: Rc<Grants>,
    /// Only an HTTP/2 connection has one.
    pub(super) link: RefCell<Weak<Link>>,
    pub open_calls: Cell<usize>,
    /// Those of the open calls that may stay for as long as their client likes, apart from renewals.
    lasting_calls: Cell<usize>,
    pub watches: Cell<usize>,
    /// Counts those three for the node, as of the last check or request for more.
    holding: Holding,
    pub outbox: Rc<Outbox>,
    /// Renewals that have been read and not yet answered.
    pub renewals: Cell<usize>,
    pub losses: RefCell<tidewater_flow::renewals::strain::Sample>,
    pub departure: Departure,
    /// Checks since the client was last heard.
    silence: Cell<u64>,
    /// Only HTTP/2 can ask whether the client is there. For the others, the kernel's repeats are the ping.
    pingable: bool,
    /// Whether the kernel probes it while it is silent.
    is_probed: Cell<bool>,
    /// It has lost its user or certificate, and its calls have until the next check to say so.
    is_dismissed: Cell<bool>,
    order: Cell<Option<Order>>,
    driver: RefCell<Option<Waker>>,
}

/// What the shard asks of the task that drives a connection. A later variant overrides an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Order {
    Ping,
    /// Take no new calls, and close when the open ones end.
    WindDown,
    Close,
}

impl Connection {
    pub fn new(
        shard: Rc<Shard>,
        start: Start,
        credentials: Credentials,
        usage: Usage,
        arrival: Arrival,
        is_tls: bool,
        pingable: bool,
    ) -> Self {
        let memory = Account::new(&shard.purse);
        Self {
            credentials,
            client: OnceCell::new(),
            usage,
            arrival,
            descriptor: Cell::new(None),
            is_tls,
            intake: Intake::new(Rc::clone(&memory), Rc::clone(&shard.calls_in_progress)),
            start,
            read_in_turn: Cell::new(0),
            awaits_read: Cell::new(false),
            writes: Flow::default(),
            is_outrun: Cell::new(false),
            backlogs: Backlogs::new(&memory),
            heavy_reads: Semaphore::new(HEAVY_READS),
            to_workers: Approach::default(),
            long_replies: Semaphore::new(LONG_REPLIES),
            to_long_replies: Default::default(),
            to_link: Default::default(),
            was_sent_quickly: Cell::default(),
            uploads: Grants::new(&memory, &shard.lines),
            link: RefCell::default(),
            memory,
            open_calls: Cell::new(0),
            lasting_calls: Cell::new(0),
            watches: Cell::new(0),
            holding: Holding::new(&shard.server.stock),
            outbox: Rc::default(),
            renewals: Cell::new(0),
            losses: RefCell::default(),
            departure: Departure::default(),
            silence: Cell::new(0),
            pingable,
            is_probed: Cell::new(false),
            is_dismissed: Cell::new(false),
            order: Cell::new(None),
            driver: RefCell::new(None),
            shard,
        }
    }

    pub fn max_streams(&self) -> u32 {
        let limits = &self.shard.server.config.limits;
        limits.max_concurrent_streams.unwrap_or(MAX_STREAMS)
    }

    /// Counts a call that may last for ever, unless only a quarter of the streams are left. Those
    /// stay free, since the calls that would end the lasting ones must not queue behind them.
    pub fn count_lasting_call(&self) -> Option<Counted<'_>> {
        let streams = self.max_streams() as usize;
        (self.lasting_calls.get() < streams - streams / 4 && self.may_keep_more())
            .then(|| Counted::among(&self.lasting_calls))
    }

    /// A few need no room, so that a connection's watches cannot cost it its sessions.
    pub fn count_stream_of_renewals(&self) -> Option<Counted<'_>> {
        let least = self.memory.budget().tuning().least_calls;
        (self.outbox.streams_of_renewals.get() < least || self.may_keep_more())
            .then(|| Counted::among(&self.outbox.streams_of_renewals))
    }

    /// The open calls that end by themselves.
    pub(super) fn passing_calls(&self) -> usize {
        self.open_calls.get() - self.lasting_calls.get() - self.outbox.streams_of_renewals.get()
    }

    pub(super) fn has_lasting_calls(&self) -> bool {
        self.lasting_calls.get() > 0
    }

    /// Whether the node has room for another watch or lasting call of this connection's.
    pub fn may_keep_more(&self) -> bool {
        let calls = self.lasting_calls.get() + self.outbox.streams_of_renewals.get();
        self.holding.recount(self.watches.get(), calls)
    }

    /// The shard's next order. Only the task that drives the connection may wait for it.
    pub async fn next_order(&self) -> Order {
        poll_fn(|cx| self.poll_order(cx)).await
    }

    pub fn poll_order(&self, cx: &Context<'_>) -> Poll<Order> {
        self.driver
            .borrow_mut()
            .get_or_insert_with(|| cx.waker().clone());
        self.order.take().map_or(Poll::Pending, Poll::Ready)
    }

    /// Call it before queueing a reply, so that the streams run first and share that write.
    pub fn release_events(&self) {
        self.outbox.release_early(&self.shard.scheduling);
    }

    pub(super) fn heard(&self) {
        self.start.note_heard();
        self.set_silence(0);
    }

    fn set_silence(&self, checks: u64) {
        if self.silence.replace(checks) >= PAUSE_AT {
            self.backlogs.streams.set_paused(false);
        }
    }

    /// Called every [`CHECK_EVERY`].
    pub fn check(&self) {
        self.check_standing();
        self.check_memory();
        // A link that loses packets has no room for everyone's new dial.
        let may_dial = self.pingable && !self.shard.plan.get().is_lossy;
        if may_dial && self.start.has_queued() && self.shard.should_leave_rotation() {
            self.wind_down();
        }
        // Waiting is free: a long line that was pinged or probed would fill the link.
        let only_waits = self.start.is_in_line() && !self.has_lasting_calls();
        if self.is_probed.replace(!only_waits) == only_waits
            && let Some(socket) = self.descriptor.get()
        {
            tidewater_host::set_keepalive(socket, !only_waits);
        }
        // A connection that is not being read cannot be blamed for its silence.
        if !self.intake.is_open() {
            return self.heard();
        }
        if only_waits {
            return self.set_silence(0);
        }
        if self.silence.get() + 1 >= PING_AT {
            if self.open_calls.get() == 0 {
                return;
            }
            if !self.pingable && !self.is_ignored() {
                return self.set_silence(PING_AT - 1);
            }
        }
        self.silence.update(|checks| checks + 1);
        match self.silence.get() {
            PING_AT => self.give(Order::Ping),
            PAUSE_AT => self.backlogs.streams.set_paused(true),
            checks if checks > PAUSE_AT && self.is_lost_after(checks) => self.give(Order::Close),
            _ => {}
        }
    }

    /// Whether to give up on a client that has been silent for this many checks.
    fn is_lost_after(&self, checks: u64) -> bool {
        let silence = Duration::from_secs(checks * CHECK_EVERY.as_secs());
        let limit = self.shard.server.config.limits.max_client_silence;
        limit.is_some_and(|limit| silence >= limit)
            || (checks >= DEAD_HOST_AT && self.is_host_dead())
    }

    fn check_memory(&self) {
        if self.memory.has_overstayed(Instant::now()) {
            self.shard.load().slow_clients_closed.add(1);
            self.log_cut_reply("its client reads nothing");
            self.give(Order::Close);
        } else {
            self.end_stalled_streams();
        }
        self.may_keep_more();
        // Its share may have grown, which nothing announces.
        self.backlogs.wake();
        self.intake.wake_reader();
    }

    /// A client that reads some streams and not others loses only the others. They may be the
    /// replies to writes, so the status leaves the outcome open.
    fn end_stalled_streams(&self) {
        let patience = self.backlogs.patience();
        let may_end = !patience.is_empty()
            || (self.memory.held(Use::Events) > 0
                && self.memory.budget().is_overdrawn(Use::Events));
        let Some(link) = (self.link.borrow().upgrade()).filter(|_| may_end) else {
            return;
        };
        let must_end = |chunk: &Chunk, checks_shut: Option<u16>| {
            let shut_for = checks_shut.map(|checks| CHECK_EVERY * checks.into());
            let has_overstayed = chunk.has_overdrawn()
                || (patience.iter())
                    .any(|&(purpose, most)| purpose == chunk.purpose() && shut_for >= Some(most));
            (self.shard.load().slow_clients_closed).add(has_overstayed.into());
            if has_overstayed {
                self.log_cut_reply("its client does not read it");
            }
            has_overstayed
        };
        (link.http2).end_slow_streams(|| errors::TIMED_OUT.to_trailers(), must_end);
    }

    fn check_standing(&self) {
        let server = &self.shard.server;
        let is_revoked = |verifier: &_| self.credentials.is_revoked(verifier);
        if self.is_dismissed.get() {
            self.give(Order::Close);
        } else if server.verifier.as_deref().is_some_and(is_revoked) {
            self.dismiss("the certificate is no longer accepted");
            self.give(Order::Close);
        } else if self.credentials.is_user_deleted(&server.backend.auth()) {
            self.dismiss("the user has been deleted");
            self.wind_down();
        } else if self.credentials.must_leave_as_expired() {
            self.dismiss("the certificate has expired, or is about to");
            self.wind_down();
        }
    }

    fn dismiss(&self, reason: &'static str) {
        self.is_dismissed.set(true);
        let (user, address) = (self.credentials.latest_user(), self.credentials.address);
        (self.shard.server.audit).note_connection(
            "Connection",
            user,
            address,
            Outcome::Denied(reason),
        );
    }

    /// Closes the connection if it is probably dead, or idle. Says whether it did.
    pub fn shed_if_unused(&self) -> bool {
        let idle = self.open_calls.get() == 0 && self.silence.get() + 1 >= PING_AT;
        let unused = idle || self.silence.get() >= PAUSE_AT;
        if unused {
            self.give(Order::Close);
        }
        unused
    }

    pub fn wind_down(&self) {
        self.give(Order::WindDown);
    }

    pub fn close(&self) {
        self.give(Order::Close);
    }

    fn give(&self, order: Order) {
        self.order.update(|earlier| earlier.max(Some(order)));
        if let Some(driver) = &*self.driver.borrow() {
            driver.wake_by_ref();
        }
    }
}
