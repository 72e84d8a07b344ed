//! Whether another voter is much better connected than the leader.
//!
//! Raft replaces a leader that is cut off, but not one whose messages get through late, as they do
//! over a link that loses a third of them. Then every node is slow, though only one is at fault.
//!
//! So each voter probes every other once a heartbeat, and remembers at which of its last 32 beats
//! an answer was overdue. What counts is the worst link that it would need for a majority.
//!
//! ```text
//!                beats overdue, to each peer    for a majority
//! leader         14  19  25  32                 19    gives way
//! a follower      0   0   1  22                  0    is well linked
//! ```
//!
//! A link that the leader's own traffic has filled is late too, and load must cause no election. So
//! the nearer it sends to the most that its link has carried promptly, the more overdue beats it takes,
//! and from nine tenths of that no number is enough.
//!
//! Probes are small, so the leader also gives way if a link that it needs is
//! [blocked](Core::is_blocked) for larger messages.
//!
//! The leader stays if nobody is well linked. It also stays if any voter has lately given way, since
//! the trouble may come with the job.
//!
//! Any voter in that position, leader or not, also says so in its status, so that its clients move.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_wire::NodeId;

use super::Core;
use crate::Event;
use crate::proto::{Body, Probe};

/// An answer is overdue once this many probes wait. TCP takes as long to send a packet again.
const OVERDUE_PROBES: u64 = 2;
/// More than one gap can account for, unless it is long enough to cause an election anyway.
const BAD_BEATS: u32 = 9;
const GOOD_BEATS: u32 = BAD_BEATS / 3;
/// The bytes a second, 100 Mbit, that a link is taken to carry until it has been seen to carry more.
const LEAST_CAPACITY: f64 = 12.5e6;
/// A full link may deliver less than its best, since it drops packets.
const FULL_USE: f64 = 0.9;

#[derive(Default)]
pub struct Links {
    peers: BTreeMap<NodeId, Link>,
    /// The number of the last probe.
    sent: u64,
    next_beat: Duration,
    /// By the caller's clock, which goes on while this node is paused.
    last_beat: Duration,
    /// A bit for each recent beat at which this node itself was late.
    late: u32,
    beats_in_office: u32,
    traffic: Traffic,
    /// From [`BAD_BEATS`] until they are down to [`GOOD_BEATS`], while another voter is well linked.
    pub are_bad: bool,
    /// These are for when this node last gave way, and when any did.
    own_rest_ends: Duration,
    rest_ends: Duration,
}

#[derive(Default)]
struct Link {
    answered: u64,
    /// An echo has come since the last beat.
    is_heard: bool,
    /// A bit for each recent beat at which an answer was overdue. The newest is the lowest.
    overdue: u32,
    well_linked_until: Duration,
}

/// What this node sends, to peers and clients alike.
#[derive(Default)]
struct Traffic {
    bytes: u64,
    /// The caller's clock and `bytes` at each remembered beat, and at the one before.
    beats: VecDeque<(Duration, u64)>,
    /// The highest rate over remembered beats of which hardly any was overdue.
    capacity: f64,
}

impl Traffic {
    fn note_beat(&mut self, now: Duration, is_prompt: bool) {
        self.beats.push_back((now, self.bytes));
        if self.beats.len() > u32::BITS as usize + 1 {
            self.beats.pop_front();
            if is_prompt {
                self.capacity = self.capacity.max(self.rate());
            }
        }
    }

    fn rate(&self) -> f64 {
        match (self.beats.front(), self.beats.back()) {
            (Some(first), Some(last)) if first.0 < last.0 => {
                (last.1 - first.1) as f64 / (last.0 - first.0).as_secs_f64()
            }
            _ => 0.0,
        }
    }

    /// How many overdue beats this traffic cannot account for.
    fn telling_beats(&self) -> u32 {
        let fullness = self.rate() / (FULL_USE * self.capacity.max(LEAST_CAPACITY));
        (f64::from(BAD_BEATS) + fullness * f64::from(u32::BITS + 1 - BAD_BEATS)) as u32
    }
}

impl Core {
    /// Takes the bytes that this node has written to all its sockets since it started.
    pub fn report_sent(&mut self, bytes: u64) {
        self.links.traffic.bytes = self.links.traffic.bytes.max(bytes);
    }

    pub(super) fn handle_probe(&mut self, from: NodeId, probe: Probe) {
        self.note_unheard(from, &probe.unheard);
        self.send(from, Body::Echo(probe.clone()));
        // A claim that stood longer could be from before the sender's own links went bad.
        let claim_lapses_at = self.now + self.config.heartbeat * OVERDUE_PROBES as u32;
        if let Some(link) = self.links.peers.get_mut(&from) {
            link.well_linked_until = claim_lapses_at * u32::from(probe.is_well_linked);
            if probe.has_given_way {
                self.links.rest_ends =
                    (self.links.rest_ends).max(self.now + self.timing.give_way.peer_cooldown_lapse);
            }
        }
    }

    pub(super) fn handle_echo(&mut self, from: NodeId, echo: Probe) {
        if let Some(link) = self.links.peers.get_mut(&from)
            && echo.number <= self.links.sent
        {
            (link.answered, link.is_heard) = (link.answered.max(echo.number), true);
        }
    }

    pub(super) fn poll_links(&mut self) {
        let is_probing = self.members.current.is_voter(self.config.id);
        self.links.are_bad &= is_probing;
        if !(is_probing && self.may_take_part() && self.is_due(self.links.next_beat)) {
            return;
        }
        let voters = self.other_voters();
        self.note_beat(&voters);
        let is_prompt = self.beats_without_majority(u32::MAX, self.links.late) <= GOOD_BEATS;
        self.links.traffic.note_beat(self.callers_now, is_prompt);
        let unheard = (self.links.peers.iter_mut())
            .filter_map(|(id, link)| (!std::mem::take(&mut link.is_heard)).then_some(id.0));
        let probe = Probe {
            unheard: unheard.collect(),
            number: self.links.sent,
            is_well_linked: !self.role.is_recovering() && is_prompt,
            has_given_way: self.now < self.links.own_rest_ends,
        };
        for voter in voters {
            self.send(voter, Body::Probe(probe.clone()));
        }
        let least = if self.links.are_bad {
            GOOD_BEATS + 1
        } else {
            BAD_BEATS
        };
        self.links.are_bad = self.beats_without_majority(u32::MAX, 0) >= least
            && self.well_linked_follower().is_some();
        let in_office = !u32::MAX.unbounded_shl(self.links.beats_in_office);
        let is_late =
            self.beats_without_majority(in_office, 0) >= self.links.traffic.telling_beats();
        if (is_late || self.is_blocked())
            && self.now >= self.links.rest_ends
            && let Some(successor) = self.well_linked_follower()
        {
            self.count(if is_late {
                Event::BadLink
            } else {
                Event::LinkBlocked
            });
            self.give_way_to(successor);
        }
    }

    fn note_beat(&mut self, voters: &[NodeId]) {
        let (links, heartbeat) = (&mut self.links, self.config.heartbeat);
        let gap = self.callers_now - std::mem::replace(&mut links.last_beat, self.callers_now);
        // A starved node finds its answers waiting, and would think itself well linked.
        let missed = (gap.div_duration_f64(heartbeat) as u32).saturating_sub(1);
        let missed = missed * u32::from(links.sent > 0);
        links.late = !(!links.late).unbounded_shl(missed) << 1;
        links.peers.retain(|peer, _| voters.contains(peer));
        for &voter in voters {
            let link = links.peers.entry(voter).or_default();
            let is_overdue = links.sent - link.answered >= OVERDUE_PROBES;
            link.overdue = link.overdue << 1 | u32::from(is_overdue);
        }
        links.beats_in_office = match self.role.leading() {
            Some(_) => links.beats_in_office.saturating_add(1),
            None => 0,
        };
        links.sent += 1;
        links.next_beat = self.now + heartbeat;
    }

    /// At how many of `beats` the worst link that a majority needs was overdue, or `also` is set.
    fn beats_without_majority(&self, beats: u32, also: u32) -> u32 {
        let links = self.links.peers.values();
        let counts = links.map(|link| {
            let overdue = (link.overdue | also) & beats;
            // Loss makes many short stalls. Each but the first also counts the beat at which it began.
            let stalls = (overdue & !(overdue >> 1)).count_ones();
            overdue.count_ones() + stalls.saturating_sub(1)
        });
        let mut counts: Vec<_> = counts.chain([0]).collect();
        counts.sort_unstable();
        counts[self.members.current.majority() - 1]
    }

    fn well_linked_follower(&self) -> Option<NodeId> {
        let peers = self.links.peers.iter();
        let well_linked = peers.filter(|(_, link)| self.now < link.well_linked_until);
        self.fittest(well_linked.map(|(id, _)| *id))
    }

    /// A handover would first wait for the successor to get the whole log, over this same link. If
    /// it lacks entries that others have, they elect one of those after the usual timeout.
    fn give_way_to(&mut self, successor: NodeId) {
        tracing::warn!(%successor, "giving way: this node's links are much worse than another's");
        let timing = self.timing.give_way;
        self.links.own_rest_ends = self.now + timing.step_down_cooldown;
        self.links.rest_ends = self.links.own_rest_ends;
        self.raft.send_timeout_now(successor);
        self.send_raft_messages();
        self.become_follower(self.term());
        self.take_turn_after(self.now + timing.abstain_for, self.config.id);
    }
}
