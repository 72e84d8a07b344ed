//! Finds the watched ranges that hold a key.
//!
//! Every shard does this for every change. Nearly all ranges are single keys or short prefixes,
//! which cost a hash lookup for each length in use. The rest are in an interval tree.

use bytes::Bytes;
use foldhash::HashMap;
use rb_interval_map::{Interval, IntervalMap};
use smallvec::SmallVec;
use tidewater_wire::KeyRange;

/// Longer prefixes go in the tree, which bounds the lookups that one client can cause.
const MAX_HASHED_PREFIX: usize = 96;
/// With more lengths of prefix than this, a quick check does not look them up.
const MAX_CHECKED_LENGTHS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct RangeIndex {
    keys: HashMap<Bytes, usize>,
    /// Usual ones lie in the table itself, which spares each match a cache miss.
    prefixes: HashMap<SmallVec<[u8; 32]>, usize>,
    /// The lengths of prefixes, shortest first, and how many have each.
    prefix_lengths: Vec<(usize, usize)>,
    spans: IntervalMap<Edge, usize>,
}

/// One end of a span of keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Edge {
    Before(Box<[u8]>),
    End,
}

/// Where a range is indexed.
enum Place<'a> {
    Key(&'a Bytes),
    Prefix(&'a Bytes),
    Span(Interval<Edge>),
}

impl<'a> From<&'a KeyRange> for Place<'a> {
    fn from(range: &'a KeyRange) -> Self {
        let before = |key: &Bytes| Edge::Before(key[..].into());
        match range {
            KeyRange::Key(key) => Self::Key(key),
            KeyRange::Between(start, _)
                if start.len() <= MAX_HASHED_PREFIX && range.is_prefix() =>
            {
                Self::Prefix(start)
            }
            KeyRange::Between(start, end) => Self::Span(Interval::new(before(start), before(end))),
            KeyRange::From(start) => Self::Span(Interval::new(before(start), Edge::End)),
        }
    }
}

impl RangeIndex {
    pub fn get(&self, range: &KeyRange) -> Option<usize> {
        match range.into() {
            Place::Key(key) => self.keys.get(key).copied(),
            Place::Prefix(prefix) => self.prefixes.get(&prefix[..]).copied(),
            Place::Span(span) => self.spans.get(&span).copied(),
        }
    }

    /// Adds a range that is not in the index.
    pub fn insert(&mut self, range: &KeyRange, id: usize) {
        match range.into() {
            Place::Key(key) => self.keys.insert(key.clone(), id),
            Place::Prefix(prefix) => {
                match self.find_length(prefix) {
                    Ok(at) => self.prefix_lengths[at].1 += 1,
                    Err(at) => self.prefix_lengths.insert(at, (prefix.len(), 1)),
                }
                self.prefixes.insert(SmallVec::from_slice(prefix), id)
            }
            Place::Span(span) => self.spans.insert(span, id),
        };
    }

    /// Removes a range that is in the index.
    pub fn remove(&mut self, range: &KeyRange) {
        match range.into() {
            Place::Key(key) => self.keys.remove(key),
            Place::Prefix(prefix) => {
                let at = self.find_length(prefix).expect("it is in the index");
                self.prefix_lengths[at].1 -= 1;
                self.prefix_lengths.retain(|(_, count)| *count > 0);
                self.prefixes.remove(&prefix[..])
            }
            Place::Span(span) => self.spans.remove(&span),
        };
    }

    fn find_length(&self, prefix: &[u8]) -> Result<usize, usize> {
        (self.prefix_lengths).binary_search_by_key(&prefix.len(), |(len, _)| *len)
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.prefixes.is_empty() && self.spans.is_empty()
    }

    pub fn has_key(&self, key: &[u8]) -> bool {
        self.keys.contains_key(key)
    }

    /// A quick check, which is false only if no prefix or span holds `key`.
    pub fn may_have_range_with(&self, key: &[u8]) -> bool {
        !self.spans.is_empty()
            || self.prefix_lengths.len() > MAX_CHECKED_LENGTHS
            || self.prefixes_of(key).next().is_some()
    }

    fn prefixes_of(&self, key: &[u8]) -> impl Iterator<Item = &usize> {
        let prefixes = (self.prefix_lengths.iter()).map_while(|&(len, _)| key.get(..len));
        prefixes.filter_map(|prefix| self.prefixes.get(prefix))
    }

    /// Appends the ids of the ranges that hold `key`.
    pub fn matching(&self, key: &[u8], found: &mut Vec<usize>) {
        found.extend(self.keys.get(key));
        found.extend(self.prefixes_of(key));
        if !self.spans.is_empty() {
            let point = Interval::new(
                Edge::Before(key.into()),
                Edge::Before([key, &[0]].concat().into()),
            );
            let spans = self.spans.find_all_overlap(&point);
            found.extend(spans.into_iter().map(|(_, id)| id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_range_matches_exactly_its_keys_until_it_is_removed() {
        let long = vec![b'a'; MAX_HASHED_PREFIX + 1];
        let keys: [&[u8]; 8] = [
            b"a", b"ab", b"ac", b"a\xff", b"a\xff\0", b"b", b"\xff", &long,
        ];
        let keys = keys.map(Bytes::copy_from_slice);
        let mut ranges = Vec::new();
        for start in &keys {
            let ends = keys
                .iter()
                .map(|end| KeyRange::new(start.clone(), end.clone()));
            for range in ends.chain([
                KeyRange::Key(start.clone()),
                KeyRange::prefix(start.clone()),
            ]) {
                if !range.is_empty() && !ranges.contains(&range) {
                    ranges.push(range);
                }
            }
        }
        let mut index = RangeIndex::default();
        for (id, range) in ranges.iter().enumerate() {
            assert_eq!(index.get(range), None);
            index.insert(range, id);
            assert_eq!(index.get(range), Some(id));
        }
        while !ranges.is_empty() {
            for key in &keys {
                let mut found = Vec::new();
                index.matching(key, &mut found);
                found.sort_unstable();
                let holding = (0..ranges.len()).filter(|&id| ranges[id].contains(key));
                assert_eq!(found, Vec::from_iter(holding));
                assert!(found.is_empty() || index.has_key(key) || index.may_have_range_with(key));
            }
            index.remove(&ranges.pop().unwrap());
        }
        assert!(index.is_empty() && index.prefix_lengths.is_empty());
    }

    #[test]
    fn the_quick_check_rules_out_keys_beside_the_watched_keys_and_prefixes() {
        let mut index = RangeIndex::default();
        index.insert(&KeyRange::prefix(Bytes::from("/services/a/")), 0);
        index.insert(&KeyRange::Key("/config".into()), 1);
        let check = |key: &[u8]| (index.has_key(key), index.may_have_range_with(key));
        assert_eq!(check(b"/config"), (true, false));
        assert_eq!(check(b"/services/a/1"), (false, true));
        assert_eq!(check(b"/services/b/1"), (false, false));
    }
}
