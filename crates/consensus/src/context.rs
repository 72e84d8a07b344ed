//! What every part of the core may use: the settings, the time, randomness, and the way out.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use tidewater_wire::NodeId;

use crate::proto::Body;
use crate::timing::Timing;
use crate::{Config, Event, Gathering, Membership, Message, Output};

pub struct Context {
    pub config: Config,
    pub timing: Timing,
    /// The time for which this node has been awake. After a pause, what peers sent meanwhile is
    /// still in the sockets, so their silence must not be held against them.
    pub now: Duration,
    /// The caller's clock, as last given.
    pub callers_now: Duration,
    pub rng: Xoshiro256PlusPlus,
    /// The earliest time that this poll has asked to be woken at.
    deadline: Duration,
    pub gathering: Gathering,
    /// The membership's, with which each message starts.
    format: u8,
    lineage: u64,
    events: BTreeMap<Event, u64>,
    out: Vec<Output>,
}

/// The time between two inputs.
pub struct Interval {
    pub began: Duration,
    /// The part that is left out of [`Context::now`].
    pub pause: Duration,
    /// By how much it passed the deadline. Until the first poll there is none.
    pub lateness: Option<Duration>,
}

impl Context {
    pub fn new(config: Config, rng: Xoshiro256PlusPlus, callers_now: Duration) -> Self {
        Self {
            timing: Timing::new(config.heartbeat, config.election_timeout)
                .with_fixed_leader_timeout(config.is_election_timeout_fixed),
            config,
            now: Duration::ZERO,
            callers_now,
            rng,
            deadline: Duration::ZERO,
            gathering: Gathering::default(),
            format: 0,
            lineage: 0,
            events: BTreeMap::new(),
            out: Vec::new(),
        }
    }

    pub fn advance(&mut self, callers_now: Duration) -> Interval {
        let (began, length) = (self.now, callers_now.saturating_sub(self.callers_now));
        let counted = length.min(self.config.heartbeat * 2);
        self.callers_now += length;
        self.now += counted;
        Interval {
            began,
            pause: length - counted,
            lateness: (!self.deadline.is_zero())
                .then(|| (began + length).saturating_sub(self.deadline)),
        }
    }

    pub fn begin_poll(&mut self) {
        self.deadline = self.now + self.config.heartbeat / 2;
        self.gathering = Gathering::default();
    }

    pub fn end_poll(&mut self, out: &mut Vec<Output>) {
        out.append(&mut self.out);
    }

    /// By the caller's clock.
    pub fn next_deadline(&self) -> Duration {
        self.callers_now + self.deadline.saturating_sub(self.now)
    }

    pub fn wake_by(&mut self, time: Duration) {
        self.deadline = self.deadline.min(time);
    }

    /// Whether `time` has come. If not, the next poll will be no later.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.wake_by(time);
        }
        self.now >= time
    }

    pub fn speak_for(&mut self, membership: &Membership) {
        (self.format, self.lineage) = (membership.format, membership.lineage);
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        let message = Message {
            format: self.format,
            lineage: self.lineage,
            body,
        };
        self.emit(Output::Send { to, message });
    }

    pub fn emit(&mut self, output: Output) {
        self.out.push(output);
    }

    pub fn count(&mut self, event: Event) {
        *self.events.entry(event).or_default() += 1;
    }

    pub fn events(&self) -> &BTreeMap<Event, u64> {
        &self.events
    }
}
