//! A copy-on-write map by lease id, for ids that are mostly consecutive, as picked ones are.
//!
//! Ids that differ only in their last bits share a page, and an ordered map holds the pages. That
//! map is then small enough to stay in the cache, and a page is indexed rather than searched, so
//! finding a lease takes two misses. Scattered ids get a page each, and cost those two more than
//! the ordered map alone would.

use imbl::OrdMap;
use tidewater_wire::LeaseId;
use triomphe::Arc;

use crate::touch::touch;

const PAGE_BITS: u32 = u128::BITS.ilog2();

#[derive(Clone)]
pub(crate) struct LeaseMap<T> {
    /// None is empty.
    pages: OrdMap<i64, Page<T>>,
    len: usize,
}

#[derive(Clone)]
struct Page<T> {
    /// A bit for each id that is present.
    present: u128,
    /// In id order.
    values: Arc<Vec<T>>,
}

impl<T> Default for LeaseMap<T> {
    fn default() -> Self {
        Self {
            pages: OrdMap::new(),
            len: 0,
        }
    }
}

impl<T: Clone> LeaseMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, id: LeaseId) -> Option<&T> {
        let page = self.pages.get(&page_of(id))?;
        Some(&page.values[page.find(id).ok()?])
    }

    pub fn get_mut(&mut self, id: LeaseId) -> Option<&mut T> {
        let page = self.pages.get_mut(&page_of(id))?;
        let at = page.find(id).ok()?;
        Some(&mut Arc::make_mut(&mut page.values)[at])
    }

    /// # Panics
    /// If `id` is present.
    pub fn insert(&mut self, id: LeaseId, value: T) {
        let page = self.pages.entry(page_of(id)).or_insert_with(|| Page {
            present: 0,
            values: Arc::new(Vec::with_capacity(1)),
        });
        let at = page.find(id).expect_err("the id is new");
        Arc::make_mut(&mut page.values).insert(at, value);
        page.present |= bit_of(id);
        self.len += 1;
    }

    pub fn remove(&mut self, id: LeaseId) -> Option<T> {
        let page = self.pages.get_mut(&page_of(id))?;
        let at = page.find(id).ok()?;
        let values = Arc::make_mut(&mut page.values);
        let value = values.remove(at);
        page.present &= !bit_of(id);
        if values.is_empty() {
            self.pages.remove(&page_of(id));
        } else if values.len() <= values.capacity() / 8 {
            // A few long-lived leases must not each keep a whole page.
            values.shrink_to_fit();
        }
        self.len -= 1;
        Some(value)
    }

    /// Those with an id of `first` or more, in id order.
    pub fn starting_at(&self, first: LeaseId) -> impl Iterator<Item = (LeaseId, &T)> {
        let all = self
            .pages
            .range(page_of(first)..)
            .flat_map(|(number, page)| {
                let ids =
                    (0..u128::BITS).map(move |low| LeaseId(number << PAGE_BITS | i64::from(low)));
                ids.filter(|id| page.present & bit_of(*id) != 0)
                    .zip(page.values.iter())
            });
        all.skip_while(move |(id, _)| *id < first)
    }

    /// Brings these into the cache, with the misses overlapping. `read` looks at a value.
    pub fn warm<U: Copy>(&self, ids: impl Iterator<Item = LeaseId>, read: impl Fn(&T) -> U) {
        let locate = |id| {
            let page = self.pages.get(&page_of(id))?;
            Some((&page.values, page.find(id).ok()?))
        };
        let places: Vec<_> = ids.filter_map(locate).collect();
        places.iter().for_each(|(values, _)| touch(values.len()));
        (places.iter()).for_each(|(values, at)| touch(read(&values[*at])));
    }
}

impl<T> Page<T> {
    /// Where the value of `id` is, or else where it belongs.
    fn find(&self, id: LeaseId) -> Result<usize, usize> {
        let at = (self.present & (bit_of(id) - 1)).count_ones() as usize;
        if self.present & bit_of(id) != 0 {
            Ok(at)
        } else {
            Err(at)
        }
    }
}

fn page_of(id: LeaseId) -> i64 {
    id.0 >> PAGE_BITS
}

fn bit_of(id: LeaseId) -> u128 {
    1 << (id.0 as u32 % u128::BITS)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn id() -> impl Strategy<Value = LeaseId> {
        prop_oneof![
            -140..140i64,
            i64::MIN..i64::MIN + 40,
            i64::MAX - 40..=i64::MAX
        ]
        .prop_map(LeaseId)
    }

    proptest! {
        #[test]
        fn a_map_and_its_snapshots_match_a_sorted_map(
            steps in prop::collection::vec((id(), any::<bool>(), id()), 0..600),
        ) {
            let (mut map, mut model) = (LeaseMap::default(), BTreeMap::new());
            let mut snapshots = Vec::new();
            for (number, (id, removes, other)) in steps.into_iter().enumerate() {
                if removes {
                    prop_assert_eq!(map.remove(id), model.remove(&id));
                } else {
                    match map.get_mut(id) {
                        Some(value) => *value = number,
                        None => map.insert(id, number),
                    }
                    model.insert(id, number);
                }
                prop_assert_eq!((map.get(other), map.len()), (model.get(&other), model.len()));
                if number % 20 == 0 {
                    snapshots.push((map.clone(), model.clone(), other));
                }
            }
            for (map, model, first) in snapshots {
                prop_assert!(map.starting_at(first).eq(model.range(first..).map(|(id, value)| (*id, value))));
            }
        }
    }
}
