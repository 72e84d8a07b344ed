//! Lets several threads wait for the same sockets, timer and wake-ups, and wakes one at a time.
//!
//! ```text
//! sockets, timer, waker --> sources (epoll) --one-shot--> gate (epoll) <-- waiting threads
//! ```
//!
//! The gate shuts as it wakes a thread. Events that come while that thread works therefore wake
//! nobody, and it finds them with [`Poller::poll`]. A thread that has been woken, or has shut the gate,
//! must call [`Poller::open_gate`] before it does anything that can block.
//!
//! tokio cannot do this: it has one thread wait for I/O, and waking a second to take over that wait
//! costs as much as the hand-off that this design saves.

use std::{
    io,
    mem::MaybeUninit,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    time::Duration,
};

use rustix::{
    event::{
        EventfdFlags,
        epoll::{self, CreateFlags, Event, EventData, EventFlags},
        eventfd,
    },
    io::retry_on_intr,
    time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    },
};

/// The token of the timer and the waker. A socket's token is its descriptor.
const NO_SOCKET: EventData = EventData::new_u64(u64::MAX);
/// One poll reports this many events. Any others come first in the next.
const EVENTS_PER_POLL: usize = 64;

pub struct Poller {
    sources: OwnedFd,
    gate: OwnedFd,
    timer: OwnedFd,
    waker: OwnedFd,
    /// Readable for good after [`Poller::close`].
    closed: OwnedFd,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poller = Self {
            sources: epoll::create(CreateFlags::CLOEXEC)?,
            gate: epoll::create(CreateFlags::CLOEXEC)?,
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            waker: eventfd(0, EventfdFlags::CLOEXEC)?,
            closed: eventfd(0, EventfdFlags::CLOEXEC)?,
        };
        // These two are edge-triggered, so they never have to be read.
        let (edge, once) = (EventFlags::ET, EventFlags::ONESHOT);
        for (set, source, mode) in [
            (&poller.sources, &poller.timer, edge),
            (&poller.sources, &poller.waker, edge),
            (&poller.gate, &poller.sources, once),
            (&poller.gate, &poller.closed, EventFlags::empty()),
        ] {
            epoll::add(set, source, NO_SOCKET, EventFlags::IN | mode)?;
        }
        Ok(poller)
    }

    /// Reports `socket` whenever it is readable. Returns the token that its events carry.
    pub(super) fn register(&self, socket: impl AsFd) -> io::Result<u64> {
        let token = token_of(&socket);
        epoll::add(&self.sources, socket, token, EventFlags::IN)?;
        Ok(token.u64())
    }

    /// Sets whether a registered socket is also reported while it is writable.
    pub(super) fn watch_writable(&self, socket: impl AsFd, is_watched: bool) -> io::Result<()> {
        let (token, mut flags) = (token_of(&socket), EventFlags::IN);
        flags.set(EventFlags::OUT, is_watched);
        Ok(epoll::modify(&self.sources, socket, token, flags)?)
    }

    /// Does nothing if `socket` is not registered.
    pub(super) fn deregister(&self, socket: impl AsFd) {
        let _ = epoll::delete(&self.sources, socket);
    }

    /// Blocks until this thread is the one to handle events, or the poller is closed.
    pub fn wait(&self) {
        let mut events = [MaybeUninit::<Event>::uninit()];
        retry_on_intr(|| epoll::wait(&self.gate, &mut events, None).map(drop))
            .expect("the gate is an epoll");
    }

    /// Calls `handle` with the token of each event that is ready now. Returns whether there was one.
    pub(super) fn poll(&self, handle: impl FnMut(u64)) -> bool {
        let mut events = [MaybeUninit::<Event>::uninit(); EVENTS_PER_POLL];
        let (ready, _) = epoll::wait(&self.sources, &mut events, Some(&Timespec::default()))
            .expect("a wait of no time cannot be interrupted");
        let tokens = ready.iter().map(|&Event { data, .. }| data.u64());
        tokens.for_each(handle);
        !ready.is_empty()
    }

    /// Lets the next event, or one that is ready now, wake a waiting thread.
    pub fn open_gate(&self) {
        self.set_gate(EventFlags::IN);
    }

    /// Keeps events from waking any thread, because the caller is about to handle them.
    pub fn shut_gate(&self) {
        self.set_gate(EventFlags::empty());
    }

    fn set_gate(&self, interest: EventFlags) {
        let flags = interest | EventFlags::ONESHOT;
        epoll::modify(&self.gate, &self.sources, NO_SOCKET, flags).expect("it is registered");
    }

    /// Causes an event now.
    pub fn wake(&self) {
        signal(&self.waker);
    }

    /// Causes an event after `delay`, in place of any that an earlier call asked for.
    pub fn wake_after(&self, delay: Duration) {
        // A delay of zero would turn the timer off.
        let delay = delay.max(Duration::from_nanos(1));
        let once = Itimerspec {
            it_interval: Timespec::default(),
            it_value: delay.try_into().expect("deadlines are seconds away"),
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is a timer");
    }

    /// Ends every present and future [`wait`](Self::wait).
    pub fn close(&self) {
        signal(&self.closed);
    }
}

fn token_of(socket: &impl AsFd) -> EventData {
    EventData::new_u64(socket.as_fd().as_raw_fd() as u64)
}

fn signal(eventfd: &OwnedFd) {
    rustix::io::write(eventfd, &1u64.to_ne_bytes()).expect("the count stays far below 2^64");
}
