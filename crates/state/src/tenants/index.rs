//! Which limits count a key, in one binary search however they nest or overlap.
//!
//! The bounds of all ranges cut the keys into stretches, and the same limits count all of a stretch:
//!
//! ```text
//! limits 0: /a/ and 1: /a/b/     /a/ ... /a/b/ ... /a/b0 ... /a0 ...
//!                                   [0]     [0, 1]     [0]      []
//! ```

use std::ops::Bound;

use bytes::Bytes;
use tidewater_wire::KeyRange;

use crate::key_head::head;

#[derive(Default)]
pub(super) struct Index {
    /// Where each stretch starts, in order. No limit counts a key before the first.
    starts: Vec<Bytes>,
    /// The first 16 bytes of each start, as a number. These settle most comparisons.
    heads: Vec<u128>,
    /// For each stretch, in order and without repeats.
    limits: Vec<Vec<usize>>,
}

impl Index {
    /// Takes each limit's ranges, which may overlap, and indexes the limits that are wanted.
    pub fn new(ranges: &[Vec<KeyRange>], is_wanted: impl Fn(usize) -> bool) -> Self {
        let wanted = || (ranges.iter().enumerate()).filter(|(limit, _)| is_wanted(*limit));
        let bounds = wanted().flat_map(|(_, ranges)| ranges).flat_map(|range| {
            let start = Bytes::copy_from_slice(range.start());
            [start].into_iter().chain(end(range))
        });
        let mut starts: Vec<_> = bounds.collect();
        starts.sort();
        starts.dedup();
        let mut limits = vec![Vec::new(); starts.len()];
        for (limit, ranges) in wanted() {
            for range in ranges {
                let first = starts.partition_point(|start| &start[..] < range.start());
                let inside = starts[first..].partition_point(|start| range.contains(start));
                for stretch in &mut limits[first..first + inside] {
                    if stretch.last() != Some(&limit) {
                        stretch.push(limit);
                    }
                }
            }
        }
        let heads = starts.iter().map(|start| head(start)).collect();
        Self {
            starts,
            heads,
            limits,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// The limits that count `key`, in order.
    pub fn at(&self, key: &[u8]) -> &[usize] {
        self.counting(self.stretch_of(key))
    }

    /// Stretches are numbered from 1, and 0 stands for the keys before them.
    pub fn stretch_of(&self, key: &[u8]) -> usize {
        let wanted = head(key);
        let mut started = self.heads.partition_point(|head| *head < wanted);
        if self.heads.get(started) == Some(&wanted) {
            started += self.starts[started..].partition_point(|start| &start[..] <= key);
        }
        started
    }

    pub fn counting(&self, stretch: usize) -> &[usize] {
        self.limits[..stretch].last().map_or(&[], Vec::as_slice)
    }

    pub fn stretches(&self) -> impl Iterator<Item = (KeyRange, &[usize])> {
        self.limits.iter().enumerate().map(|(at, limits)| {
            let start = self.starts[at].clone();
            let range = match self.starts.get(at + 1) {
                Some(end) => KeyRange::Between(start, end.clone()),
                None => KeyRange::From(start),
            };
            (range, &limits[..])
        })
    }
}

/// The first key after `range`.
fn end(range: &KeyRange) -> Option<Bytes> {
    match range.end() {
        Bound::Included(key) => Some([key, &[0]].concat().into()),
        Bound::Excluded(end) => Some(Bytes::copy_from_slice(end)),
        Bound::Unbounded => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_whose_heads_tie_are_told_apart() {
        let pieces: [&[u8]; 5] = [b"", b"\0", b"a", b"/fifteen-bytes/", &[0xff; 16]];
        let keys: Vec<Bytes> = (0..125)
            .map(|n| {
                [n / 25, n / 5 % 5, n % 5]
                    .map(|at| pieces[at])
                    .concat()
                    .into()
            })
            .collect();
        let prefixes = keys.iter().skip(1).step_by(3).cloned();
        let ranges: Vec<_> = prefixes.map(|it| vec![KeyRange::prefix(it)]).collect();
        let index = Index::new(&ranges, |_| true);
        for key in &keys {
            let expected = (0..ranges.len()).filter(|at| ranges[*at][0].contains(key));
            assert!(index.at(key).iter().copied().eq(expected), "{key:?}");
        }
    }
}
