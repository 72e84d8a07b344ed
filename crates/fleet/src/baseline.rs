//! Counts one service's instances against how many it should have.
//!
//! A service should have its live instances, and one more for each that has gone and has not been
//! replaced. Instances often return under new ids, so departures are paired with arrivals by time.
//!
//! An arrival after a departure replaces it. So does an arrival shortly before, since a restarted
//! instance registers while its predecessor's lease is still running out. Such an early arrival
//! must have come after its predecessor did, and must outlive it. Otherwise instances that start
//! or die together would pass for each other's replacements.
//!
//! For example, 50 instances lose power, and 30 register under new ids before any lease expires.
//! The store lists 80. The count is 30 back and 20 silent, of 50, and later 30 back and 20 lost.
//!
//! Known gap: an instance that is added within about a TTL before another dies passes for its
//! replacement.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use crate::report::InstanceCounts;

/// Times are whole seconds, so arrivals that are less than this apart may have been simultaneous.
const TOGETHER_SECONDS: u64 = 2;

/// When a change was committed. The revision orders the changes of one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// Unix time.
    pub seconds: u64,
    pub revision: i64,
}

/// One instance, from its registration on.
#[derive(Clone, Copy)]
pub struct Lifetime {
    pub arrived: Moment,
    pub fate: Fate,
    /// The TTL of its lease in seconds, if a node knows it.
    pub ttl: Option<u64>,
}

#[derive(Clone, Copy)]
pub enum Fate {
    Back,
    Unlisted,
    /// With the Unix time of its last renewal, if a node remembers that.
    Silent(Option<u64>),
    Lost(Moment),
    Stopped(Moment),
}

/// All are in seconds.
#[derive(Clone, Copy)]
pub struct Timing {
    pub now: u64,
    /// The service's longest TTL, which is assumed where an instance's own is unknown.
    pub ttl: u64,
    /// How much longer than its TTL a dead instance's lease may last.
    pub expiry_delay: u64,
}

impl Moment {
    fn end_of(seconds: u64) -> Self {
        let revision = i64::MAX;
        Self { seconds, revision }
    }
}

impl Lifetime {
    /// A silent instance is taken to depart `now`.
    pub fn departed(&self, now: u64) -> Option<Moment> {
        match self.fate {
            Fate::Back | Fate::Unlisted => None,
            Fate::Silent(_) => Some(Moment::end_of(now)),
            Fate::Lost(moment) | Fate::Stopped(moment) => Some(moment),
        }
    }

    /// This instance followed or outlived every instance that departed before the returned moment.
    fn succeeds_those_before(&self, timing: Timing) -> Moment {
        match self.departed(timing.now) {
            None => Moment::end_of(u64::MAX),
            Some(departed) => {
                let surely_alive = departed.seconds.saturating_sub(timing.ttl);
                self.arrived.max(Moment::end_of(surely_alive))
            }
        }
    }

    /// The store forgets an expired lease's TTL, so this instance is taken to have had its successor's.
    fn can_be_replaced_by(
        &self,
        (arrival, ttl): (Moment, u64),
        departed: Moment,
        timing: Timing,
    ) -> bool {
        let last_alive = match self.fate {
            Fate::Silent(Some(renewed)) => renewed,
            _ => (departed.seconds).saturating_sub(ttl + timing.expiry_delay),
        };
        arrival > departed
            || arrival.seconds >= last_alive.max(self.arrived.seconds + TOGETHER_SECONDS)
    }
}

pub fn count(mut lifetimes: Vec<Lifetime>, timing: Timing) -> InstanceCounts {
    let mut successors: Vec<_> = lifetimes
        .iter()
        .map(|it| {
            (
                it.succeeds_those_before(timing),
                it.arrived,
                it.ttl.unwrap_or(timing.ttl),
            )
        })
        .collect();
    successors.sort_unstable();
    // The latest departures are paired first, so that an earlier scale-down stays unpaired.
    lifetimes.sort_unstable_by_key(|it| Reverse((it.departed(timing.now), it.arrived)));

    let mut counts = InstanceCounts::default();
    // One heap for each power of two of TTL, since a longer TTL lets an earlier arrival qualify.
    let mut arrivals = BTreeMap::<_, BinaryHeap<_>>::new();
    for lifetime in lifetimes {
        if let Some(departed) = lifetime.departed(timing.now) {
            while let Some((_, arrived, ttl)) = successors.pop_if(|(before, ..)| departed < *before)
            {
                arrivals
                    .entry(ttl.checked_ilog2())
                    .or_default()
                    .push((arrived, ttl));
            }
            let qualifies = |arrival: &_| lifetime.can_be_replaced_by(*arrival, departed, timing);
            let heaps = arrivals
                .values_mut()
                .filter(|heap| heap.peek().is_some_and(qualifies));
            if let Some(latest) = heaps.max_by_key(|heap| heap.peek().copied()) {
                latest.pop();
                continue;
            }
        }
        counts.expected += 1;
        *match lifetime.fate {
            Fate::Back => &mut counts.back,
            Fate::Unlisted => &mut counts.unlisted,
            Fate::Silent(_) => &mut counts.silent,
            Fate::Lost(_) => &mut counts.lost,
            Fate::Stopped(_) => &mut counts.stopped,
        } += 1;
    }
    counts
}
