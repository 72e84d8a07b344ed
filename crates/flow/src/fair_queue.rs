//! The one queue in which a write waits: its shard's, until there is [`credit`](crate::credit).
//!
//! Half of what leaves is shared fairly by weight. Each write takes a place just after its
//! [`Flow`]'s last one, or at the front if that flow has nothing waiting. A flood therefore queues
//! behind itself, and a modest client passes it.
//!
//! The other half goes to those that have waited longest. Equal shares alone would hold a busy
//! service to the rate of one of a thousand flooders, and its backlog would grow without end.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::{Duration, Instant},
};

/// What a waiting write costs beyond its weight, its call and stream included.
const WAITER_BYTES: u64 = 2 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Past this a write is refused, unless its flow is modest: then the one with the last place is.
    pub most_bytes: u64,
    /// Longer than an election, which clients should feel only as a delay.
    pub longest_wait: Duration,
    /// A flow with no more than this waiting is modest.
    pub modest_bytes: u64,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        most_bytes: 64 << 20,
        longest_wait: Duration::from_secs(2),
        modest_bytes: 64 << 10,
    };
}

pub struct FairQueue<T> {
    tuning: Tuning,
    /// By the number of their arrival.
    waiters: BTreeMap<u64, Waiter<T>>,
    /// Where each ends in the fair order, and the number of its arrival.
    places: BTreeSet<(u64, u64)>,
    /// Those of the places that modest flows took.
    modest: BTreeSet<(u64, u64)>,
    /// Where the last write to leave in the fair order began.
    front: u64,
    /// How much more has left in the fair order than by age.
    fair_lead: i64,
    arrivals: u64,
    bytes: u64,
}

/// One source of writes, such as a connection.
#[derive(Clone, Debug, Default)]
pub struct Flow(Rc<FlowState>);

#[derive(Debug, Default)]
struct FlowState {
    last_end: Cell<u64>,
    bytes: Cell<u64>,
}

pub(crate) struct Waiter<T> {
    pub item: T,
    pub weight: u64,
    pub arrival: u64,
    end: u64,
    since: Instant,
    flow: Flow,
}

impl<T> FairQueue<T> {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            waiters: BTreeMap::new(),
            places: BTreeSet::new(),
            modest: BTreeSet::new(),
            front: 0,
            fair_lead: 0,
            arrivals: 0,
            bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Gives the item back if it is refused. It may crowd out others: see [`Self::pop_refused`].
    pub fn push(&mut self, flow: &Flow, item: T, weight: u64, now: Instant) -> Result<(), T> {
        let (cost, ahead) = (weight + WAITER_BYTES, flow.0.bytes.get());
        // Busy flows are refused alike. By place, the busiest would get every refusal.
        if ahead >= self.tuning.modest_bytes && self.bytes + cost > self.tuning.most_bytes {
            return Err(item);
        }
        // A flow is not made to wait out the places of writes that have left by another way.
        let end = cost + (flow.0.last_end.get()).clamp(self.front, self.front + ahead);
        flow.0.last_end.set(end);
        flow.0.bytes.set(ahead + cost);
        self.arrivals += 1;
        self.bytes += cost;
        let arrival = self.arrivals;
        self.places.insert((end, arrival));
        if ahead + cost <= self.tuning.modest_bytes {
            self.modest.insert((end, arrival));
        }
        let waiter = Waiter {
            item,
            weight,
            arrival,
            end,
            since: now,
            flow: flow.clone(),
        };
        self.waiters.insert(arrival, waiter);
        Ok(())
    }

    /// A write that has waited too long, or for which there is no room. One that waits alone has
    /// room, however large.
    pub fn pop_refused(&mut self, now: Instant) -> Option<T> {
        let arrival = if self.overdue_at()? <= now {
            *self.waiters.first_key_value()?.0
        } else if self.bytes > self.tuning.most_bytes && self.waiters.len() > 1 {
            self.places.last()?.1
        } else {
            return None;
        };
        Some(self.remove(arrival).item)
    }

    pub fn overdue_at(&self) -> Option<Instant> {
        Some(self.waiters.first_key_value()?.1.since + self.tuning.longest_wait)
    }

    /// The next to leave, of the two at the front that weigh no more than `heaviest`.
    pub(crate) fn pop(&mut self, heaviest: u64) -> Option<Waiter<T>> {
        let fairest = (true, self.places.first()?.1);
        let oldest = (false, *self.waiters.first_key_value()?.0);
        let (is_fair, arrival) = match self.fair_lead <= 0 {
            true => [fairest, oldest],
            false => [oldest, fairest],
        }
        .into_iter()
        .find(|(_, arrival)| self.waiters[arrival].weight <= heaviest)?;
        let waiter = self.remove(arrival);
        let cost = waiter.weight + WAITER_BYTES;
        if is_fair {
            self.front = self.front.max(waiter.end - cost);
        }
        // One heavy write must not cost its side many turns.
        let most = self.tuning.modest_bytes as i64;
        let lead = self.fair_lead + if is_fair { 1 } else { -1 } * cost as i64;
        self.fair_lead = lead.clamp(-most, most);
        Some(waiter)
    }

    pub(crate) fn pop_modest(&mut self) -> Option<Waiter<T>> {
        Some(self.remove(self.modest.first()?.1))
    }

    fn remove(&mut self, arrival: u64) -> Waiter<T> {
        let waiter = self.waiters.remove(&arrival).expect("it has a place");
        let cost = waiter.weight + WAITER_BYTES;
        self.places.remove(&(waiter.end, arrival));
        self.modest.remove(&(waiter.end, arrival));
        self.bytes -= cost;
        waiter.flow.0.bytes.update(|bytes| bytes - cost);
        waiter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: u64 = 64 << 10;

    /// It has room for four large writes.
    fn queue_of(writes: &[(&Flow, &str, u64)], now: Instant) -> FairQueue<char> {
        let mut queue = FairQueue::new(Tuning {
            most_bytes: 4 * (LARGE + WAITER_BYTES),
            ..Tuning::DEFAULT
        });
        for &(flow, items, weight) in writes {
            for item in items.chars() {
                queue.push(flow, item, weight, now).unwrap();
            }
        }
        queue
    }

    fn drain(queue: &mut FairQueue<char>) -> String {
        std::iter::from_fn(|| Some(queue.pop(u64::MAX)?.item)).collect()
    }

    #[test]
    fn a_bystander_passes_a_flood_and_the_flood_is_refused() {
        let (flood, bystander, now) = (Flow::default(), Flow::default(), Instant::now());
        let mut queue = queue_of(&[(&flood, "abcd", LARGE), (&bystander, "x", 10)], now);
        assert_eq!(queue.pop_refused(now), Some('d'));
        assert_eq!(queue.pop_refused(now), None);
        assert_eq!(drain(&mut queue), "xabc");
    }

    #[test]
    fn a_busy_client_is_not_held_to_the_share_of_those_who_came_after_it() {
        let now = Instant::now();
        let mut queue = queue_of(&[(&Flow::default(), "abcd", 10)], now);
        (0..8).for_each(|_| queue.push(&Flow::default(), 'x', 10, now).unwrap());
        assert_eq!(drain(&mut queue), "abxcxdxxxxxx");
    }

    #[test]
    fn a_full_queue_refuses_a_busy_flow_rather_than_the_busiest() {
        let (busiest, busy, now) = (Flow::default(), Flow::default(), Instant::now());
        let mut queue = queue_of(&[(&busiest, "abc", LARGE), (&busy, "x", LARGE)], now);
        assert_eq!(queue.push(&busy, 'y', LARGE, now), Err('y'));
        assert_eq!(drain(&mut queue), "abxc");
    }

    #[test]
    fn what_is_overdue_is_refused_and_one_write_alone_always_has_room() {
        let now = Instant::now();
        let mut queue = queue_of(&[(&Flow::default(), "a", 100 * LARGE)], now);
        assert_eq!(queue.pop_refused(now), None);
        let late = now + Tuning::DEFAULT.longest_wait;
        assert_eq!(queue.pop_refused(late), Some('a'));
        assert!(queue.is_empty());
    }
}
