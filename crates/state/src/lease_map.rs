//! A copy-on-write map by lease id, for ids that are mostly consecutive, as picked ones are.
//!
//! Ids that differ only in their last six bits share a page, pages that differ only in the six
//! before share a book, and an [`IndexedMap`] holds the books. So each step is indexed rather than
//! searched, and can be prefetched. A scattered id has a book to itself, which is found by a search.

mod page;

use tidewater_wire::LeaseId;

use self::page::{PAGE_BITS, Page};
use crate::indexed_map::IndexedMap;

#[derive(Clone)]
pub(crate) struct LeaseMap<T> {
    /// No book or page is empty.
    books: IndexedMap<Page<Page<T>>>,
    len: usize,
}

impl<T> Default for LeaseMap<T> {
    fn default() -> Self {
        Self {
            books: IndexedMap::default(),
            len: 0,
        }
    }
}

impl<T: Clone> LeaseMap<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// In id order.
    pub fn iter(&self) -> impl Iterator<Item = (LeaseId, &T)> {
        self.starting_at(LeaseId(i64::MIN))
    }

    /// Brings the entries of `ids` into the cache.
    pub fn warm(&self, ids: &[LeaseId]) {
        if !self.is_empty() {
            drop(self.get_all(ids.iter().copied()));
        }
    }

    pub fn get(&self, id: LeaseId) -> Option<&T> {
        self.books.get(book_of(id))?.get(page_of(id))?.get(id.0)
    }

    pub fn get_mut(&mut self, id: LeaseId) -> Option<&mut T> {
        let book = self.books.get_mut(book_of(id))?;
        book.get_mut(page_of(id))?.get_mut(id.0)
    }

    /// # Panics
    /// If `id` is present.
    pub fn insert(&mut self, id: LeaseId, value: T) {
        let book = self.books.get_or_default(book_of(id));
        match book.get_mut(page_of(id)) {
            Some(page) => page.insert(id.0, value),
            None => book.insert(page_of(id), Page::of(id.0, value)),
        }
        self.len += 1;
    }

    pub fn remove(&mut self, id: LeaseId) -> Option<T> {
        let book = self.books.get_mut(book_of(id))?;
        let page = book.get_mut(page_of(id))?;
        let value = page.remove(id.0)?;
        if page.is_empty() {
            book.remove(page_of(id));
        }
        if book.is_empty() {
            self.books.remove(book_of(id));
        }
        self.len -= 1;
        Some(value)
    }

    /// Those with an id of `first` or more, in id order.
    pub fn starting_at(&self, first: LeaseId) -> impl Iterator<Item = (LeaseId, &T)> {
        let books = self.books.range(book_of(first)..);
        let pages = books.flat_map(|(number, book)| book.iter(number));
        let all = pages.flat_map(|(number, page)| page.iter(number));
        all.map(|(id, value)| (LeaseId(id), value))
            .skip_while(move |(id, _)| *id < first)
    }

    /// Those of `ids` that are present, found with the cache misses overlapping.
    pub fn get_all(&self, ids: impl Iterator<Item = LeaseId>) -> impl Iterator<Item = &T> {
        let books = ids.filter_map(|id| Some((self.books.get(book_of(id))?, id)));
        let pages = Page::get_all(books.collect(), page_of).collect();
        Page::get_all(pages, |id| id.0).map(|(value, _)| value)
    }
}

fn page_of(id: LeaseId) -> i64 {
    id.0 >> PAGE_BITS
}

fn book_of(id: LeaseId) -> i64 {
    page_of(id) >> PAGE_BITS
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn id() -> impl Strategy<Value = LeaseId> {
        prop_oneof![
            -140..140i64,
            (-70..70i64).prop_map(|page| page << PAGE_BITS),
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
                prop_assert!(map.get_all([id, other].into_iter()).eq([id, other].iter().filter_map(|id| model.get(id))));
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
