//! How promptly the other voters answer this one, and whether one of them is much better connected.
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
//! Distance is no fault. An answer is overdue 200 ms after the last one's round trip would have brought
//! it, and after 400 ms in any case. So a stall counts on any path, and a steady path only from 400 ms.
//!
//! A link that the leader's own traffic has filled is late too, and load must cause no election. So
//! the nearer it sends to the most that its link has carried promptly, the more overdue beats it takes,
//! and from nine tenths of that no number is enough.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_wire::{NodeId, Term};

/// An answer is overdue once this many probes wait, beside those that the path holds. TCP takes as long
/// to send a packet again.
const OVERDUE_PROBES: u64 = 2;
/// The most probes that are put down to the length of the path.
const MAX_PROBES_ON_PATH: u64 = 2;
/// Links are late at this many overdue beats. One gap that long would cause an election anyway.
const BAD_BEATS: u32 = 9;
/// Links are prompt at this many overdue beats or fewer.
const GOOD_BEATS: u32 = BAD_BEATS / 3;
/// The overdue beats that may count for each at which no majority was prompt. Followers that are away
/// in turn never stall together. Lossy links do, though at few of their overdue beats.
const BEATS_PER_JOINT_BEAT: u32 = 5;
/// The bytes a second, 100 Mbit, that a link is taken to carry until it has been seen to carry more.
const LEAST_CAPACITY: f64 = 12.5e6;
/// A full link may deliver less than its best, since it drops packets.
const FULL_USE: f64 = 0.9;

#[derive(Default)]
pub struct LinkMonitor {
    peers: BTreeMap<NodeId, Link>,
    /// The number of the last probe.
    sent: u64,
    /// The time of the last beat by the caller's clock, which goes on while this node is paused.
    last_beat: Duration,
    /// A bit for each recent beat at which this node itself was late.
    late: u32,
    /// The term whose leader was known at the last beat, and at how many beats it has been.
    office: Option<Term>,
    beats_in_office: u32,
    /// By the caller's clock.
    office_began: Duration,
    traffic: Traffic,
    /// Set from [`BAD_BEATS`] until they are down to [`GOOD_BEATS`], while another voter is well linked.
    pub are_late: bool,
}

#[derive(Default)]
struct Link {
    answered: u64,
    /// How many later probes had been sent when the newest echo came.
    on_path: u64,
    /// An echo has come since the last beat.
    is_heard: bool,
    /// A bit for each recent beat at which an answer was overdue. The newest is the lowest.
    overdue: u32,
    /// The overdue beats before which no echo at all had come.
    silent: u32,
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
    fn overdue_limit(&self) -> u32 {
        let fullness = self.rate() / (FULL_USE * self.capacity.max(LEAST_CAPACITY));
        (f64::from(BAD_BEATS) + fullness * f64::from(u32::BITS + 1 - BAD_BEATS)) as u32
    }
}

impl LinkMonitor {
    /// Takes the bytes that this node has written to all its sockets since it started.
    pub fn note_sent(&mut self, bytes: u64) {
        self.traffic.bytes = self.traffic.bytes.max(bytes);
    }

    /// Takes a voter's word on whether a majority answers it promptly.
    pub fn note_claim(
        &mut self,
        from: NodeId,
        is_well_linked: bool,
        now: Duration,
        heartbeat: Duration,
    ) {
        if let Some(link) = self.peers.get_mut(&from) {
            // A claim that stood longer could be from before the sender's own links went bad.
            let lapses_at = now + heartbeat * OVERDUE_PROBES as u32;
            link.well_linked_until = lapses_at * u32::from(is_well_linked);
        }
    }

    pub fn note_echo(&mut self, from: NodeId, number: u64) {
        if let Some(link) = self.peers.get_mut(&from)
            && number <= self.sent
        {
            (link.answered, link.is_heard) = (link.answered.max(number), true);
            link.on_path = (self.sent - link.answered).min(MAX_PROBES_ON_PATH);
        }
    }

    /// Records which of the other `voters` are overdue, and returns the number of the probe to send them.
    /// `office` is the present term, if its leader is known.
    pub fn beat(
        &mut self,
        callers_now: Duration,
        heartbeat: Duration,
        voters: &[NodeId],
        office: Option<Term>,
    ) -> u64 {
        let gap = callers_now - std::mem::replace(&mut self.last_beat, callers_now);
        // A starved node finds its answers waiting, and would think itself well linked.
        let missed = (gap.div_duration_f64(heartbeat) as u32).saturating_sub(1);
        let missed = missed * u32::from(self.sent > 0);
        self.late = !(!self.late).unbounded_shl(missed) << 1;
        self.peers.retain(|peer, _| voters.contains(peer));
        for &voter in voters {
            let link = self.peers.entry(voter).or_default();
            let is_overdue = self.sent - link.answered >= link.on_path + OVERDUE_PROBES;
            link.overdue = link.overdue << 1 | u32::from(is_overdue);
            link.silent = link.silent << 1 | u32::from(is_overdue && !link.is_heard);
        }
        if std::mem::replace(&mut self.office, office) != office {
            (self.beats_in_office, self.office_began) = (0, callers_now);
        }
        self.beats_in_office = (self.beats_in_office).saturating_add(office.is_some().into());
        self.traffic.note_beat(callers_now, self.are_prompt());
        self.sent += 1;
        self.sent
    }

    /// Updates [`are_late`](Self::are_late) after a beat.
    pub fn compare_with_peers(&mut self, now: Duration) {
        let least = if self.are_late {
            GOOD_BEATS + 1
        } else {
            BAD_BEATS
        };
        self.are_late = self.beats_without_majority(u32::MAX, 0) >= least
            && self.well_linked_peers(now).next().is_some();
    }

    /// The voters that have sent no echo since the last call.
    pub fn take_unheard(&mut self) -> impl Iterator<Item = NodeId> {
        (self.peers.iter_mut())
            .filter_map(|(id, link)| (!std::mem::take(&mut link.is_heard)).then_some(*id))
    }

    pub fn is_probing(&self, id: NodeId) -> bool {
        self.peers.contains_key(&id)
    }

    /// Whether a majority has been answering promptly, and this node has been awake to hear it.
    pub fn are_prompt(&self) -> bool {
        self.beats_without_majority(u32::MAX, self.late) <= GOOD_BEATS
    }

    /// Whether, since this node was elected, more beats were overdue than its own traffic explains.
    pub fn are_late_in_office(&self) -> bool {
        self.beats_without_majority(self.in_office(), 0) >= self.traffic.overdue_limit()
    }

    /// The bytes a second that this node sends, if that is a small part of what any sound link carries.
    pub fn low_rate(&self) -> Option<f64> {
        Some(self.traffic.rate()).filter(|rate| *rate < LEAST_CAPACITY / 4.0)
    }

    /// At how many overdue beats others may take this node for late. Traffic excuses a late link, but
    /// not the node's own pauses.
    pub fn overdue_limit(&self) -> u32 {
        match self.late.count_ones() > GOOD_BEATS {
            true => BAD_BEATS,
            false => self.traffic.overdue_limit(),
        }
    }

    /// At how many beats since its election the `leader`'s answer was overdue. Its longest silence is
    /// left out, since the election timeout judges a single one.
    pub fn overdue_beats_of(&self, leader: NodeId) -> u32 {
        self.peers.get(&leader).map_or(0, |link| {
            (link.overdue & self.in_office()).count_ones()
                - longest_run(link.silent & self.in_office())
        })
    }

    /// How many recent beats this node has missed, leaving out its longest pause.
    pub fn missed_beats(&self) -> u32 {
        self.late.count_ones() - longest_run(self.late)
    }

    /// Whether the present leader has led for all of the beats that this node may have missed.
    pub fn remembers_only_this_office(&self, heartbeat: Duration) -> bool {
        self.office.is_some() && self.last_beat >= self.office_began + heartbeat * u32::BITS
    }

    /// A bit for each remembered beat under the present leader.
    fn in_office(&self) -> u32 {
        !u32::MAX.unbounded_shl(self.beats_in_office)
    }

    pub fn well_linked_peers(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        (self.peers.iter())
            .filter_map(move |(id, link)| (now < link.well_linked_until).then_some(*id))
    }

    /// Whether at least half of the other voters are well linked. If load has filled every link but one,
    /// that voter could not take the others' clients, and asking them to move would only add to the load.
    pub fn are_others_well_linked(&self, now: Duration) -> bool {
        2 * self.well_linked_peers(now).count() >= self.peers.len().max(1)
    }

    /// At how many of `beats` the worst link that a majority needs was overdue, or `also` is set.
    fn beats_without_majority(&self, beats: u32, also: u32) -> u32 {
        let links = self.peers.values();
        let counts = links.map(|link| {
            let overdue = (link.overdue | also) & beats;
            // Loss makes many short stalls. Each but the first also counts the beat at which it began.
            let stalls = (overdue & !(overdue >> 1)).count_ones();
            overdue.count_ones() + stalls.saturating_sub(1)
        });
        let mut counts: Vec<_> = counts.chain([0]).collect();
        counts.sort_unstable();
        // With this node's own zero there is one count for each voter.
        let needed = counts.len() / 2;
        let lacks_majority = |beat: &u32| {
            let is_prompt = |link: &&Link| ((link.overdue | also) & beats) >> beat & 1 == 0;
            self.peers.values().filter(is_prompt).count() < needed
        };
        let together = (0..u32::BITS).filter(lacks_majority).count() as u32;
        counts[needed].min(together * BEATS_PER_JOINT_BEAT)
    }
}

/// The most consecutive bits that are set.
fn longest_run(mut bits: u32) -> u32 {
    let mut length = 0;
    while bits != 0 {
        bits &= bits << 1;
        length += 1;
    }
    length
}
