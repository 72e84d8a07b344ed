//! Values by the last six bits of a number. A clone shares them until either is changed.

use triomphe::Arc;

use crate::prefetch::{prefetch, prefetch_at};

pub(super) const PAGE_BITS: u32 = u64::BITS.ilog2();

#[derive(Clone)]
pub(super) struct Page<T> {
    /// A bit for each number that has a value.
    present: u64,
    values: Values<T>,
}

#[derive(Clone)]
enum Values<T> {
    One(Option<T>),
    /// A bit for each number that has a slot, and the slots in order. A removal leaves its slot
    /// empty, since closing the gap would read half of the others.
    Many(u64, Arc<Vec<Option<T>>>),
}

impl<T> Default for Page<T> {
    fn default() -> Self {
        Self {
            present: 0,
            values: Values::One(None),
        }
    }
}

impl<T: Clone> Page<T> {
    pub fn of(number: i64, value: T) -> Self {
        Self {
            present: bit(number),
            values: Values::One(Some(value)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.present == 0
    }

    pub fn get(&self, number: i64) -> Option<&T> {
        self.slot(number)?.as_ref()
    }

    pub fn get_mut(&mut self, number: i64) -> Option<&mut T> {
        self.slot_mut(number)?.as_mut()
    }

    /// Looks in each page for the `number` of what is beside it.
    pub fn get_all<K: Copy>(
        wanted: Vec<(&Self, K)>,
        number: impl Fn(K) -> i64,
    ) -> impl Iterator<Item = (&T, K)> {
        for (page, _) in &wanted {
            if let Values::Many(_, slots) = &page.values {
                prefetch_at(slots.heap_ptr(), size_of::<(usize, Vec<T>)>());
            }
        }
        for (page, key) in &wanted {
            page.slot(number(*key)).into_iter().for_each(prefetch);
        }
        (wanted.into_iter()).filter_map(move |(page, key)| Some((page.get(number(key))?, key)))
    }

    /// # Panics
    /// If `number` is present.
    pub fn insert(&mut self, number: i64, value: T) {
        assert!(self.present & bit(number) == 0, "the id is new");
        match &mut self.values {
            _ if self.present == 0 => return *self = Self::of(number, value),
            Values::One(only) => {
                self.values = Values::Many(self.present, Arc::new(vec![only.take()]));
                return self.insert(number, value);
            }
            Values::Many(filed, slots) => {
                let (at, slots) = (rank(*filed, number), Arc::make_mut(slots));
                if *filed & bit(number) == 0 {
                    slots.insert(at, None);
                    *filed |= bit(number);
                }
                slots[at] = Some(value);
            }
        }
        self.present |= bit(number);
    }

    pub fn remove(&mut self, number: i64) -> Option<T> {
        let value = self.slot_mut(number)?.take();
        self.present &= !bit(number);
        // A few long-lived leases must not each keep a whole page.
        if let Values::Many(filed, slots) = &mut self.values
            && self.present.count_ones() <= filed.count_ones() / 8
        {
            let slots = Arc::make_mut(slots);
            slots.retain(Option::is_some);
            slots.shrink_to_fit();
            *filed = self.present;
        }
        value
    }

    /// In order, each with its whole number, given the bits of that before the last six.
    pub fn iter(&self, high: i64) -> impl Iterator<Item = (i64, &T)> {
        let mut left = self.present;
        std::iter::from_fn(move || {
            let number = high << PAGE_BITS | i64::from((left != 0).then(|| left.trailing_zeros())?);
            left &= !bit(number);
            Some((number, self.get(number)?))
        })
    }

    /// Does not read it.
    fn slot(&self, number: i64) -> Option<&Option<T>> {
        (self.present & bit(number) != 0).then(|| match &self.values {
            Values::One(only) => only,
            Values::Many(filed, slots) => &slots[rank(*filed, number)],
        })
    }

    fn slot_mut(&mut self, number: i64) -> Option<&mut Option<T>> {
        (self.present & bit(number) != 0).then(|| match &mut self.values {
            Values::One(only) => only,
            Values::Many(filed, slots) => &mut Arc::make_mut(slots)[rank(*filed, number)],
        })
    }
}

fn bit(number: i64) -> u64 {
    1 << (number as u32 % u64::BITS)
}

/// How many of `bits` come before that of `number`.
fn rank(bits: u64, number: i64) -> usize {
    (bits & (bit(number) - 1)).count_ones() as usize
}
