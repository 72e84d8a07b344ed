//! How long a follower lets its leader be silent before it suspects it.
//!
//! While a silence lasts, a starved leader looks exactly like a frozen or powerless one. What tells them
//! apart is what came before: a machine that is short of CPU, or a link that is filling, is first late
//! by a little. So the wait is short only while nothing has been late, and any *lateness* lengthens it:
//!
//! | Lateness | Measured as |
//! |---|---|
//! | The leader is starved | How long after its deadline the leader's core was polled. Its probes say so |
//! | This node is starved | The same, here |
//! | The link stalls | By how much a gap between the leader's messages exceeded a heartbeat |
//! | A false alarm | The silence of a leader that was replaced, and then turned out to be alive |
//!
//! With the defaults the wait is 325 to 425 ms, and one lateness of 125 ms makes it the full second.

use std::time::Duration;

use tidewater_wire::{NodeId, Term};

use super::recent_max::RecentMax;
use crate::timing::ElectionTiming;

/// A silence is suspect only once it is this many times as long as the worst recent lateness.
const LATENESS_FACTOR: u32 = 8;

#[derive(Default)]
pub struct LeaderMonitor {
    /// The leader that was last heard, its term, and when.
    heard: Option<(NodeId, Term, Duration)>,
    /// A leader that was replaced, and when it had last been heard.
    replaced: Option<(NodeId, Duration)>,
    /// Gaps between the leader's messages, up to a heartbeat. A busy leader leaves shorter ones.
    usual_gap: RecentMax,
    link_lateness: RecentMax,
    own_lateness: RecentMax,
    /// The leader's own lateness, from its last probe.
    pub leader_lateness: Duration,
    /// From the same probe: at how many overdue beats the leader's traffic stops being an excuse.
    /// `None` until a leader has said.
    pub overdue_limit: Option<u32>,
}

impl LeaderMonitor {
    pub fn note_heard(
        &mut self,
        now: Duration,
        leader: NodeId,
        term: Term,
        timing: &ElectionTiming,
    ) {
        let gap = match self.heard.replace((leader, term, now)) {
            Some((_, last_term, at)) if last_term == term => now - at,
            _ => timing.heartbeat,
        };
        (self.usual_gap).record(now, gap.min(timing.heartbeat), timing.leader_timeout);
        self.note_gap(now, gap, timing);
    }

    /// The followers have given up on the leader that was last heard.
    pub fn note_replaced(&mut self) {
        self.replaced = self.heard.map(|(leader, _, at)| (leader, at));
    }

    /// Takes a sign of life from a voter. If stalls come with the leader's job, this keeps them from
    /// causing one election after another.
    pub fn note_alive(&mut self, now: Duration, voter: NodeId, timing: &ElectionTiming) {
        if let Some((_, heard_at)) = self.replaced.take_if(|(leader, _)| *leader == voter) {
            self.note_gap(now, now - heard_at, timing);
        }
    }

    fn note_gap(&mut self, now: Duration, gap: Duration, timing: &ElectionTiming) {
        // A longer gap was an outage, which no wait would have outlasted.
        if gap < timing.leader_timeout {
            let lateness = gap.saturating_sub(timing.heartbeat);
            (self.link_lateness).record(now, lateness, timing.lateness_memory);
        }
    }

    /// Takes how long after its deadline this node's core was given the time.
    pub fn note_own_lateness(
        &mut self,
        now: Duration,
        lateness: Duration,
        timing: &ElectionTiming,
    ) {
        (self.own_lateness).record(now, lateness, timing.lateness_memory);
    }

    pub fn own_lateness(&self) -> Duration {
        self.own_lateness.get()
    }

    /// The silence after which the leader is suspected. `election_time` is how long an election would
    /// stop writes on this node's disk, and a shorter silence is not worth that.
    pub fn silence_limit(
        &self,
        now: Duration,
        election_time: Duration,
        timing: &ElectionTiming,
    ) -> Duration {
        if now < timing.first_watch {
            return timing.leader_timeout;
        }
        let lateness = (self.link_lateness.get())
            .max(self.own_lateness.get())
            .max(self.leader_lateness);
        (timing.min_leader_timeout + self.usual_gap.get())
            .max(lateness.saturating_mul(LATENESS_FACTOR))
            .max(election_time)
            .min(timing.leader_timeout)
    }
}
