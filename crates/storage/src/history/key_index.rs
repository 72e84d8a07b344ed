//! Sorted keys, each with the places where it changed.

mod order;

use std::ops::Range;

use tidewater_wire::KeyRange;

use self::order::order;

/// Keys and places lie in flat arrays, so a search touches a few cache lines and no record.
pub(super) struct KeyIndex<P> {
    keys: Vec<u8>,
    places: Vec<P>,
    /// Where each key starts in both arrays, and then where the last one ends.
    starts: Vec<(usize, usize)>,
}

impl<P: Copy> KeyIndex<P> {
    fn empty() -> Self {
        Self {
            keys: Vec::new(),
            places: Vec::new(),
            starts: vec![(0, 0)],
        }
    }

    /// Each key's places keep the order in which they are given.
    pub fn build<'a>(changes: impl Iterator<Item = (&'a [u8], P)>) -> Self {
        // Sorting copies that lie side by side avoids a cache miss in every comparison.
        let mut given = Self::empty();
        for (key, place) in changes {
            given.push(key, [&[place][..]]);
        }
        let mut index = Self::empty();
        index.places.reserve(given.len());
        let order = order(given.len(), |number| given.key(number));
        for same_key in order.chunk_by(|_, next| next.is_repeat) {
            let places = (same_key.iter()).map(|it| &given.places[it.number..=it.number]);
            index.push(given.key(same_key[0].number), places);
        }
        index
    }

    fn push<'a>(&mut self, key: &[u8], places: impl IntoIterator<Item = &'a [P]>)
    where
        P: 'a,
    {
        self.keys.extend_from_slice(key);
        for places in places {
            self.places.extend_from_slice(places);
        }
        self.starts.push((self.keys.len(), self.places.len()));
    }

    /// Each key's places are those of the first part, then those of the second, and so on.
    pub fn merge<'a>(parts: impl Iterator<Item = &'a Self>) -> Self
    where
        P: 'a,
    {
        let mut entries: Vec<_> = parts.flat_map(Self::iter).collect();
        // Stable, and linear in the number of parts because each is sorted already.
        entries.sort_by_key(|&(key, _)| key);
        let mut index = Self::empty();
        for same_key in entries.chunk_by(|a, b| a.0 == b.0) {
            index.push(same_key[0].0, same_key.iter().map(|(_, places)| *places));
        }
        index
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[P])> {
        self.entries(0..self.len())
    }

    /// The places of every key in `range`, key by key.
    pub fn find(&self, range: &KeyRange) -> &[P] {
        self.places(self.numbers(range))
    }

    /// The keys in `range`, in order, each with its places.
    pub fn within(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], &[P])> {
        self.entries(self.numbers(range))
    }

    fn entries(&self, numbers: Range<usize>) -> impl Iterator<Item = (&[u8], &[P])> {
        numbers.map(|number| (self.key(number), self.places(number..number + 1)))
    }

    fn numbers(&self, range: &KeyRange) -> Range<usize> {
        let start = partition_point(0..self.len(), |number| self.key(number) < range.start());
        let is_inside = |number| number < self.len() && range.contains(self.key(number));
        // Most ranges are narrow, so gallop.
        let (mut inside, mut step) = (start, 1);
        while is_inside(inside + step - 1) {
            inside += step;
            step *= 2;
        }
        start..partition_point(inside..inside + step - 1, is_inside)
    }

    fn len(&self) -> usize {
        self.starts.len() - 1
    }

    fn key(&self, number: usize) -> &[u8] {
        &self.keys[self.starts[number].0..self.starts[number + 1].0]
    }

    fn places(&self, numbers: Range<usize>) -> &[P] {
        &self.places[self.starts[numbers.start].1..self.starts[numbers.end].1]
    }
}

/// The first number for which `is_before` is false, given that it is true of a prefix.
pub(super) fn partition_point(
    mut numbers: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        if is_before(middle) {
            numbers.start = middle + 1;
        } else {
            numbers.end = middle;
        }
    }
    numbers.start
}
