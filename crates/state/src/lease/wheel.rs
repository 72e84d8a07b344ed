//! Leases in the order of their deadlines, and of their ids where those are equal.
//!
//! Nearly every deadline is replaced long before it comes, so only the nearest are kept in order.
//! The others are appended to a *slot* of 32 ms. A renewal leaves its old item behind, stale, and
//! only counts it. A slot goes when none of its items is live, and is sorted only if it comes due:
//!
//! ```text
//!   near, in order   horizon   slot         slot         slot
//!   (7, b) (9, c')      |      a' c d'      e' f'        a e f          ' is stale
//! ```
//!
//! An item is live if its lease has that deadline, which the caller tells with `is_live`.

use tidewater_wire::LeaseId;
use triomphe::Arc;

use crate::indexed_map::IndexedMap;

const SLOT_MS: u64 = 32;
/// With more stale items than this for each live one, a slot that is half stale is tidied. Clients
/// renew three times in a TTL, or nine times in a lengthened one, so only unusual ones get there.
const STALE_PER_LIVE: usize = 10;
/// A sample looks at this many items of a slot. A fleet of a million puts 12,000 in each.
const SAMPLE_ITEMS: usize = 128;

/// A deadline in milliseconds, and whose it is.
pub(super) type Item = (u64, LeaseId);

#[derive(Clone, Default)]
pub(super) struct Wheel {
    /// Those of the slots before `horizon`, in order, of which the first `passed` are gone.
    near: Arc<Vec<Item>>,
    passed: usize,
    horizon: i64,
    slots: IndexedMap<Slot>,
    /// Items in the slots.
    live: usize,
    filed: usize,
}

#[derive(Clone, Default)]
struct Slot {
    live: usize,
    items: Arc<Vec<Item>>,
}

impl Slot {
    fn in_order(&self, is_live: impl Fn(Item) -> bool) -> Vec<Item> {
        let mut items = self.items.to_vec();
        if items.len() > self.live {
            items.retain(|item| is_live(*item));
        }
        items.sort_unstable();
        // A lease can be revoked and granted again with the same deadline.
        items.dedup();
        items
    }

    /// Some items in order, among which the live ones are shared out. They are live if any that was
    /// looked at is.
    fn sample(&self, is_live: impl Fn(Item) -> bool) -> impl Iterator<Item = (Item, usize)> {
        let stride = self.items.len().div_ceil(SAMPLE_ITEMS);
        let drawn = self.items.iter().copied().step_by(stride);
        let mut items: Vec<_> = drawn.clone().filter(|item| is_live(*item)).collect();
        if items.is_empty() {
            items.extend(drawn);
        }
        items.sort_unstable();
        items.dedup();
        let (live, count) = (self.live, items.len());
        let share = move |rank: usize| live * (rank + 1) / count - live * rank / count;
        (items.into_iter().enumerate()).map(move |(rank, item)| (item, share(rank)))
    }
}

impl Wheel {
    pub fn insert(&mut self, item: Item) {
        let number = slot_of(item.0);
        if number < self.horizon {
            // No TTL is this short.
            if let Err(at) = self.near[self.passed..].binary_search(&item) {
                Arc::make_mut(&mut self.near).insert(self.passed + at, item);
            }
            return;
        }
        let slot = self.slots.get_or_default(number);
        Arc::make_mut(&mut slot.items).push(item);
        slot.live += 1;
        (self.live, self.filed) = (self.live + 1, self.filed + 1);
    }

    /// Call once `item` has stopped being live.
    pub fn remove(&mut self, item: Item, is_live: impl Fn(Item) -> bool) {
        let number = slot_of(item.0);
        if number < self.horizon {
            return;
        }
        let slot = self.slots.get_mut(number).expect("it was filed");
        (slot.live, self.live) = (slot.live - 1, self.live - 1);
        let stale = slot.items.len() - slot.live;
        if slot.live == 0 {
            self.filed -= stale;
            self.slots.remove(number);
        } else if stale > slot.live && self.filed - self.live > self.live * STALE_PER_LIVE {
            // A stale item can pass for live, if its lease is being renewed to that very deadline.
            let items = slot.in_order(is_live);
            self.filed -= slot.items.len() - items.len();
            slot.items = Arc::new(items);
        }
    }

    /// Some of the first `max` with a deadline before `end_ms`, if there are any, stale or live.
    /// `end_ms` must never be far ahead of the clock.
    pub fn first_before(&mut self, end_ms: u64, max: usize) -> &[Item] {
        if self.passed == self.near.len()
            && let Some(number) = self.slots.first_number()
            && number < slots_before(end_ms)
        {
            let slot = self.slots.remove(number).expect("it is the first");
            (self.near, self.passed) = (Arc::new(slot.in_order(|_| true)), 0);
            (self.live, self.filed) = (self.live - slot.live, self.filed - slot.items.len());
            self.horizon = number + 1;
        }
        let near = &self.near[self.passed..];
        let due = near.iter().take(max).take_while(|item| item.0 < end_ms);
        &near[..due.count()]
    }

    /// Drops the first `count` of those.
    pub fn pass(&mut self, count: usize) {
        self.passed += count;
    }

    /// All with a deadline before `end_ms`.
    pub fn before(
        &self,
        end_ms: u64,
        is_live: impl Fn(Item) -> bool + Copy,
    ) -> impl Iterator<Item = Item> {
        let near = self.near[self.passed..].iter().copied();
        let near = near.take_while(move |item| item.0 < end_ms);
        let near = near.filter(move |item| is_live(*item));
        let slots = self.slots.range(..slots_before(end_ms));
        let later = slots.flat_map(move |(_, slot)| slot.in_order(is_live));
        let all = near.chain(later);
        all.take_while(move |item| item.0 < end_ms)
    }

    /// A sample of the leases with a deadline before `end_ms`, in order, each with the number of
    /// leases that it stands for. A slot with few items is given whole.
    pub fn sample_before(
        &self,
        end_ms: u64,
        is_live: impl Fn(Item) -> bool + Copy,
    ) -> impl Iterator<Item = (Item, usize)> {
        let near = &self.near[self.passed..];
        let near = (near.chunks(near.len().div_ceil(SAMPLE_ITEMS).max(1)))
            .map(|stretch| (stretch[0], stretch.len()))
            .filter(move |(item, _)| is_live(*item));
        let slots = self.slots.range(..slots_before(end_ms));
        let later = slots.flat_map(move |(_, slot)| slot.sample(is_live));
        let all = near.chain(later);
        all.take_while(move |(item, _)| item.0 < end_ms)
    }
}

fn slot_of(deadline_ms: u64) -> i64 {
    (deadline_ms / SLOT_MS).cast_signed()
}

/// How many slots begin before `end_ms`.
fn slots_before(end_ms: u64) -> i64 {
    end_ms.div_ceil(SLOT_MS).cast_signed()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_stale_item_that_comes_to_life_again_is_counted_once() {
        let (mut wheel, id) = (Wheel::default(), LeaseId(1));
        wheel.insert((9, LeaseId(2)));
        for at in [5, 0, 1, 2] {
            wheel.insert((at, id));
            wheel.remove((at, id), |item| item.1 != id);
        }
        // Granted again, and renewed to the deadline that it had at first.
        wheel.insert((4, id));
        wheel.remove((4, id), |item| item.1 != id || item.0 == 5);
        wheel.insert((5, id));
        let due = wheel.first_before(10, 9);
        assert_eq!(due.iter().filter(|item| **item == (5, id)).count(), 1);
        assert!(due.ends_with(&[(5, id), (9, LeaseId(2))]));
        assert_eq!(wheel.filed, 0);
    }

    proptest! {
        #[test]
        fn it_orders_like_a_sorted_set_and_stays_small(
            steps in prop::collection::vec((0..4u8, 0..30i64, prop_oneof![0..90u64, 9000..9040u64]), 0..1500),
        ) {
            let (mut wheel, mut deadlines, mut clock) = (Wheel::default(), BTreeMap::new(), 0);
            for (kind, id, ahead) in steps {
                let mut leaving = vec![LeaseId(id)];
                if kind == 0 {
                    clock += ahead % 7;
                    let is_live = |(at, id)| deadlines.get(&id) == Some(&at);
                    let sorted: BTreeSet<_> = deadlines.iter().map(|(id, at)| (*at, *id)).collect();
                    let before = |end| sorted.iter().copied().filter(move |item| item.0 < end);
                    prop_assert!(wheel.before(clock + ahead, is_live).eq(before(clock + ahead)));
                    leaving.clear();
                    while leaving.len() < 2 && let [item, ..] = *wheel.first_before(clock, 2) {
                        wheel.pass(1);
                        leaving.extend(is_live(item).then_some(item.1));
                    }
                    prop_assert!(leaving.iter().copied().eq(before(clock).take(2).map(|item| item.1)));
                }
                for id in leaving {
                    if let Some(at) = deadlines.remove(&id) {
                        wheel.remove((at, id), |(at, id)| deadlines.get(&id) == Some(&at));
                    }
                }
                if kind > 1 {
                    deadlines.insert(LeaseId(id), clock + ahead);
                    wheel.insert((clock + ahead, LeaseId(id)));
                }
                let filed = wheel.slots.range(..).map(|(_, slot)| slot.items.len());
                prop_assert_eq!(filed.sum::<usize>(), wheel.filed);
                prop_assert!(wheel.filed <= 30 * (STALE_PER_LIVE + 2));
            }
        }
    }
}
