//! Decides which of a service's departed instances have been replaced.
//!
//! Those that have not are missing: the resolver and `render` may hold them, and `fleet` expects
//! them back. Instances often return under new ids, so departures are paired with arrivals by time.
//!
//! An arrival after a departure replaces it. So does an arrival shortly before, since a restarted
//! instance registers while its predecessor's lease is still running out. Such an early arrival
//! must have come after its predecessor did, and must outlive it. Otherwise instances that start
//! or die together would pass for each other's replacements.
//!
//! That settles how many are missing. Ids settle which: an instance that has come back is not.
//!
//! For example, 50 instances lose power, and 30 register under new ids before any lease expires.
//! The store lists 80, and 20 are missing.
//!
//! Known gap: an instance that is added within about a TTL before another dies passes for its
//! replacement.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use xxhash_rust::xxh3::xxh3_64;

/// Times are whole seconds, so changes that are less than this apart may have been simultaneous.
const TOGETHER_SECONDS: u64 = 2;

/// When a change was committed. The revision orders the changes of one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub seconds: u64,
    pub revision: i64,
    /// For how many seconds leases had not aged by then, counted from any fixed time.
    pub standstill: u64,
}

/// The hash of an instance's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity(u64);

/// One instance, from its arrival on.
#[derive(Clone, Copy, Debug)]
pub struct Lifetime {
    pub identity: Identity,
    pub arrived: Moment,
    pub fate: Fate,
    /// The TTL of its lease in seconds, if that is known.
    pub ttl: Option<u64>,
    /// The last second in which it is known to have renewed its lease.
    pub renewed: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Back,
    Unlisted,
    Silent,
    Lost(Moment),
    Stopped(Moment),
}

/// All are in seconds.
#[derive(Clone, Copy)]
pub struct Timing {
    pub now: u64,
    /// As in [`Moment`], for the present.
    pub standstill: u64,
    /// The service's longest TTL, which is assumed where an instance's own is unknown.
    pub ttl: u64,
    /// How much longer than its TTL a dead instance's lease may last.
    pub expiry_delay: u64,
}

impl Moment {
    fn end_of(seconds: u64) -> Self {
        Self {
            seconds,
            revision: i64::MAX,
            standstill: 0,
        }
    }
}

impl Identity {
    pub fn of(id: &[u8]) -> Self {
        Self(xxh3_64(id))
    }
}

impl Lifetime {
    /// A silent instance is taken to depart `now`.
    pub fn departed(&self, now: u64) -> Option<Moment> {
        match self.fate {
            Fate::Back | Fate::Unlisted => None,
            Fate::Silent => Some(Moment::end_of(now)),
            Fate::Lost(moment) | Fate::Stopped(moment) => Some(moment),
        }
    }

    /// This instance followed, or outlived by `margin`, all that departed before the returned moment.
    fn succeeds_those_before(&self, now: u64, margin: u64) -> Moment {
        match self.departed(now) {
            None => Moment::end_of(u64::MAX),
            Some(at) => (self.arrived).max(Moment::end_of(at.seconds.saturating_sub(margin))),
        }
    }

    /// The store forgets an expired lease's TTL, so this instance is taken to have had its successor's.
    fn can_be_replaced_by(&self, successor: &Self, timing: Timing) -> bool {
        let departed = self.departed(timing.now).expect("it has departed");
        let standstill = match self.fate {
            Fate::Silent => timing.standstill,
            Fate::Lost(_) => departed.standstill,
            _ => 0,
        };
        let lease_lasted = successor.ttl.unwrap_or(timing.ttl)
            + timing.expiry_delay
            + standstill.saturating_sub(successor.arrived.standstill);
        let last_alive = match (self.fate, self.renewed) {
            (Fate::Silent, Some(renewed)) => renewed,
            (_, renewed) => {
                (departed.seconds.saturating_sub(lease_lasted)).max(renewed.unwrap_or(0))
            }
        };
        successor.arrived > departed
            || successor.arrived.seconds >= last_alive.max(self.arrived.seconds + TOGETHER_SECONDS)
    }
}

/// For each of one service's lifetimes, whether another has taken its place.
pub fn replaced(lifetimes: &[Lifetime], timing: Timing) -> Vec<bool> {
    if lifetimes.iter().all(|it| it.departed(timing.now).is_none()) {
        return vec![false; lifetimes.len()];
    }
    let mut pairs = Pairs::new(lifetimes, timing);
    pairs.pair_by_time();
    pairs.prefer_same_ids();
    pairs.prefer_restarts();
    pairs.successor.iter().map(Option::is_some).collect()
}

/// Lifetimes are named by their positions.
struct Pairs<'a> {
    lifetimes: &'a [Lifetime],
    timing: Timing,
    successor: Vec<Option<usize>>,
    predecessor: Vec<Option<usize>>,
    /// The next lifetime with the same id.
    comeback: Vec<Option<usize>>,
    has_new_id: Vec<bool>,
}

impl<'a> Pairs<'a> {
    fn new(lifetimes: &'a [Lifetime], timing: Timing) -> Self {
        let count = lifetimes.len();
        let mut by_id: Vec<_> = (0..count).collect();
        by_id.sort_by_key(|&it| (lifetimes[it].identity, lifetimes[it].arrived));
        let (mut comeback, mut has_new_id) = (vec![None; count], vec![true; count]);
        for (&earlier, &later) in by_id.iter().zip(&by_id[1..]) {
            if lifetimes[earlier].identity == lifetimes[later].identity {
                (comeback[earlier], has_new_id[later]) = (Some(later), false);
            }
        }
        Self {
            lifetimes,
            timing,
            successor: vec![None; count],
            predecessor: vec![None; count],
            comeback,
            has_new_id,
        }
    }

    /// The departures that have no successor, latest first.
    fn missing(&self) -> Vec<(Moment, usize)> {
        let mut missing: Vec<_> = (self.lifetimes.iter().zip(0..))
            .filter_map(|(lifetime, it)| Some((lifetime.departed(self.timing.now)?, it)))
            .filter(|&(_, it): &(_, usize)| self.successor[it].is_none())
            .collect();
        missing.sort_by_key(|&(departed, it)| Reverse((departed, self.lifetimes[it].arrived)));
        missing
    }

    /// Returns the departure that `arrival` had been paired with.
    fn pair(&mut self, gone: usize, arrival: usize) -> Option<usize> {
        self.successor[gone] = Some(arrival);
        let former = self.predecessor[arrival].replace(gone)?;
        self.successor[former] = None;
        Some(former)
    }

    /// The latest departures are paired first, so that an earlier scale-down stays unpaired.
    fn pair_by_time(&mut self) {
        let (lifetimes, timing) = (self.lifetimes, self.timing);
        let mut waiting: BinaryHeap<(_, usize)> = (lifetimes.iter().zip(0..))
            .map(|(lifetime, it)| (lifetime.succeeds_those_before(timing.now, timing.ttl), it))
            .collect();
        let mut is_offered = vec![false; lifetimes.len()];
        // One heap for each power of two of TTL, since a longer TTL lets an earlier arrival qualify.
        let mut offered = BTreeMap::<_, BinaryHeap<_>>::new();
        for (departed, gone) in self.missing() {
            while let Some(&(before, it)) = waiting.peek()
                && departed < before
            {
                waiting.pop();
                if !std::mem::replace(&mut is_offered[it], true) {
                    let Lifetime { arrived, ttl, .. } = lifetimes[it];
                    let class = ttl.unwrap_or(timing.ttl).checked_ilog2();
                    offered.entry(class).or_default().push((arrived, it));
                }
            }
            let lifetime = &lifetimes[gone];
            let qualifies =
                |&(_, it): &(_, usize)| lifetime.can_be_replaced_by(&lifetimes[it], timing);
            let latest = (offered.values_mut())
                .filter(|heap| heap.peek().is_some_and(qualifies))
                .max_by_key(|heap| heap.peek().copied());
            let Some((_, arrival)) = latest.and_then(BinaryHeap::pop) else {
                continue;
            };
            self.pair(gone, arrival);
            // Where restarts change ids, this may be the middle one of three quick starts, and so
            // it need not have outlived the first by a whole TTL.
            if self.has_new_id[arrival] {
                let before = match lifetime.fate {
                    Fate::Silent => Moment::end_of(u64::MAX),
                    _ => lifetime.succeeds_those_before(timing.now, TOGETHER_SECONDS),
                };
                waiting.push((before, gone));
            }
        }
    }

    /// An instance that returns under its id takes its own place, rather than another's.
    fn prefer_same_ids(&mut self) {
        for (_, mut gone) in self.missing() {
            while let Some(former) = self.comeback[gone].and_then(|it| self.pair(gone, it)) {
                gone = former;
            }
        }
    }

    /// A new id within a TTL of a clean stop is a step of a deployment, and makes up for no crash.
    fn prefer_restarts(&mut self) {
        let (lifetimes, timing) = (self.lifetimes, self.timing);
        let has_stopped = |it: usize| matches!(lifetimes[it].fate, Fate::Stopped(_));
        let mut arrivals: BTreeSet<_> = (0..lifetimes.len())
            .filter(|&it| self.has_new_id[it])
            .filter(|&it| self.predecessor[it].is_some_and(|gone| !has_stopped(gone)))
            .map(|it| (lifetimes[it].arrived.seconds, it))
            .collect();
        for (stopped, gone) in self.missing() {
            let latest = (stopped.seconds + timing.ttl, usize::MAX);
            if has_stopped(gone)
                && let Some(&(arrived, it)) = arrivals.range(..=latest).next_back()
                && arrived + timing.ttl >= stopped.seconds
                && lifetimes[gone].can_be_replaced_by(&lifetimes[it], timing)
            {
                arrivals.remove(&(arrived, it));
                self.pair(gone, it);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Six machines start together. Then each stops, crashes and restarts at random, after a crash
    /// only once its lease has expired. Returns the lifetimes, and the last one of each machine.
    fn random_story(seed: u64, keeps_ids: bool) -> (Vec<Lifetime>, Vec<usize>, u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let start = |id: usize, arrived| Lifetime {
            identity: Identity::of(&id.to_le_bytes()),
            arrived,
            fate: Fate::Back,
            ttl: None,
            renewed: None,
        };
        let mut now = Moment::default();
        let mut lifetimes: Vec<_> = (0..6).map(|id| start(id, now)).collect();
        let mut latest: Vec<_> = (0..6).collect();
        for _ in 0..random.random_range(1..40) {
            now.seconds += random.random_range(0..12);
            now.revision += 1;
            let machine = random.random_range(0..6);
            match &mut lifetimes[latest[machine]].fate {
                fate @ Fate::Back if random.random() => *fate = Fate::Stopped(now),
                fate @ Fate::Back => *fate = Fate::Lost(now),
                _ => {
                    latest[machine] = lifetimes.len();
                    let id = if keeps_ids { machine } else { lifetimes.len() };
                    lifetimes.push(start(id, now));
                }
            }
        }
        (lifetimes, latest, now.seconds)
    }

    #[test]
    fn each_machine_counts_once_and_under_lasting_ids_with_its_last_fate() {
        for (seed, keeps_ids) in (0..5_000).flat_map(|seed| [(seed, true), (seed, false)]) {
            let (lifetimes, mut latest, now) = random_story(seed, keeps_ids);
            let timing = Timing {
                now,
                standstill: 0,
                ttl: 8,
                expiry_delay: 6,
            };
            let replaced = replaced(&lifetimes, timing);
            let counted: Vec<_> = (0..lifetimes.len()).filter(|&it| !replaced[it]).collect();
            assert_eq!(counted.len(), 6, "seed {seed}: {lifetimes:#?}");
            latest.sort_unstable();
            assert!(
                !keeps_ids || counted == latest,
                "seed {seed}: {lifetimes:#?}"
            );
        }
    }
}
