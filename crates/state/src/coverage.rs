//! Which ranges an edge has, and how much of each.

use bytes::Bytes;
use imbl::OrdMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use tidewater_wire::{KeyRange, Revision};

/// Each level includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    #[default]
    Nothing,
    Changes,
    /// The live keys too.
    Keys,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Cover {
    level: Level,
    /// Every change after this revision has been received.
    since: Revision,
}

/// A [`Level`] for every key. A clone is a snapshot, and cheap.
///
/// Each entry holds from its key up to the next entry's, and differs from the one before.
#[derive(Clone, Debug, Default)]
pub struct Coverage(OrdMap<Bytes, Cover>);

impl Coverage {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn level_of(&self, key: &[u8]) -> Level {
        self.cover_of(key).level
    }

    /// The least level of any key in `range`.
    pub fn least(&self, range: &KeyRange) -> Level {
        let levels = self.covers(range).map(|it| it.level);
        levels.min().unwrap_or(Level::Keys)
    }

    /// The revision after which every change to `range` has been received, if it is covered.
    pub fn since(&self, range: &KeyRange) -> Option<Revision> {
        (self.covers(range)).try_fold(Revision(0), |since, cover| {
            (cover.level > Level::Nothing).then(|| since.max(cover.since))
        })
    }

    /// Cuts `range` into adjacent parts of one level each.
    pub fn parts(&self, range: &KeyRange) -> Vec<(KeyRange, Level)> {
        let (mut start, end) = bounds(range);
        let (mut parts, mut level) = (Vec::new(), self.level_of(&start));
        if range.is_empty() {
            return parts;
        }
        for (next, cover) in self.within(start.clone(), end.clone()) {
            if cover.level != level {
                let from = std::mem::replace(&mut start, next.clone());
                parts.push((KeyRange::Between(from, next.clone()), level));
                level = cover.level;
            }
        }
        parts.push((between(start, end), level));
        parts
    }

    /// Every part that is covered at all, in order.
    pub fn covered(&self) -> Vec<(KeyRange, Level)> {
        let mut parts = self.parts(&KeyRange::From(Bytes::new()));
        parts.retain(|(_, level)| *level > Level::Nothing);
        parts
    }

    /// The least range that holds all that is covered.
    pub fn hull(&self) -> Option<KeyRange> {
        let ((start, _), (end, last)) = self.0.get_min().zip(self.0.get_max())?;
        let end = (last.level == Level::Nothing).then(|| end.clone());
        Some(between(start.clone(), end))
    }

    /// Gives `range` this level. Whatever was not covered has its changes after `revision`.
    pub fn set(&mut self, range: &KeyRange, level: Level, revision: Revision) {
        if range.is_empty() {
            return;
        }
        let (start, end) = bounds(&range.detached());
        for key in [Some(&start), end.as_ref()].into_iter().flatten() {
            self.0.insert(key.clone(), self.cover_of(key));
        }
        let before = self.0.range(..start.clone()).next_back();
        let mut previous = before.map_or_else(Cover::default, |(_, cover)| *cover);
        let span = (Included(start), end.clone().map_or(Unbounded, Included));
        let entries = Vec::from_iter(self.0.range(span).map(|(key, it)| (key.clone(), *it)));
        for (key, old) in entries {
            let since = match (level, old.level) {
                (Level::Nothing, _) => Revision(0),
                (_, Level::Nothing) => revision,
                _ => old.since,
            };
            let new = match Some(&key) == end.as_ref() {
                true => old,
                false => Cover { level, since },
            };
            match std::mem::replace(&mut previous, new) == new {
                true => self.0.remove(&key),
                false => self.0.insert(key, new),
            };
        }
    }

    /// Raises what is below `level` in `range`, and leaves the rest.
    pub fn raise(&mut self, range: &KeyRange, level: Level, revision: Revision) {
        for (part, _) in self.parts(range).iter().filter(|(_, old)| *old < level) {
            self.set(part, level, revision);
        }
    }

    fn cover_of(&self, key: &[u8]) -> Cover {
        (self.0.get_prev(key)).map_or_else(Cover::default, |(_, cover)| *cover)
    }

    fn covers(&self, range: &KeyRange) -> impl Iterator<Item = Cover> {
        let later = match range {
            KeyRange::Between(start, end) if start < end => Some((start, Some(end.clone()))),
            KeyRange::From(start) => Some((start, None)),
            _ => None,
        };
        let later = (later.into_iter()).flat_map(|(start, end)| self.within(start.clone(), end));
        let first = (!range.is_empty()).then(|| self.cover_of(range.start()));
        first.into_iter().chain(later.map(|(_, cover)| *cover))
    }

    /// The entries after `start` and before `end`.
    fn within(&self, start: Bytes, end: Option<Bytes>) -> impl Iterator<Item = (&Bytes, &Cover)> {
        (self.0).range((Excluded(start), end.map_or(Unbounded, Excluded)))
    }
}

/// The first key of `range`, and the first after it.
pub fn bounds(range: &KeyRange) -> (Bytes, Option<Bytes>) {
    match range {
        KeyRange::Key(key) => (key.clone(), Some([key, &[0][..]].concat().into())),
        KeyRange::Between(start, end) => (start.clone(), Some(end.clone())),
        KeyRange::From(start) => (start.clone(), None),
    }
}

/// The inverse of [`bounds`].
pub fn between(start: Bytes, end: Option<Bytes>) -> KeyRange {
    match end {
        Some(end) => KeyRange::Between(start, end),
        None => KeyRange::From(start),
    }
}
