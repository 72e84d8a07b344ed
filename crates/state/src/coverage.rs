//! Which ranges an edge has, how much of each, and where the state that feeds it stands.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use imbl::OrdMap;
use tidewater_wire::{KeyRange, Revision};

use crate::{QuietSpans, RulesMark};

/// What an edge's feed must know of a state at every step.
#[derive(Clone, Default)]
pub struct Bearings {
    pub revision: Revision,
    pub compacted: Revision,
    pub lease_clock: Duration,
    pub rules: RulesMark,
    pub quiet_spans: QuietSpans,
}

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
/// It has two layers, each of which is set without regard to the other. A key has the higher of its levels.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// Each holds from its key up to the next one's, and differs from the one before. They are few, and
    /// lie side by side, since every change of the store is looked up in them.
    bounds: Arc<Vec<(Bytes, Cover)>>,
    /// Those that were set as a [`KeyRange::Key`]. Every client may have some of its own.
    keys: OrdMap<Bytes, Cover>,
}

impl Coverage {
    /// The layer of ranges alone.
    pub fn without_keys(&self) -> Self {
        Self {
            bounds: Arc::clone(&self.bounds),
            keys: OrdMap::new(),
        }
    }

    /// The number of keys at which the layer of ranges changes.
    pub fn bound_count(&self) -> usize {
        self.bounds.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty() && self.keys.is_empty()
    }

    #[inline]
    pub fn level_of(&self, key: &[u8]) -> Level {
        match self.level_in_ranges(key) {
            Level::Keys => Level::Keys,
            level => level.max(self.level_alone(key)),
        }
    }

    #[inline]
    pub fn level_in_ranges(&self, key: &[u8]) -> Level {
        self.cover_of(key).level
    }

    /// Its level as a single key.
    pub fn level_alone(&self, key: &[u8]) -> Level {
        self.keys.get(key).map_or(Level::Nothing, |it| it.level)
    }

    /// The least level of any key in `range`. Single keys do not add up to a range.
    pub fn least(&self, range: &KeyRange) -> Level {
        if let KeyRange::Key(key) = range {
            return self.level_of(key);
        }
        let levels = self.covers(range).map(|it| it.level);
        levels.min().unwrap_or(Level::Keys)
    }

    /// The revision after which every change to `range` has been received, if it is covered.
    pub fn since(&self, range: &KeyRange) -> Option<Revision> {
        let in_ranges = (self.covers(range)).try_fold(Revision(0), |since, cover| {
            (cover.level > Level::Nothing).then(|| since.max(cover.since))
        });
        let alone = match range {
            KeyRange::Key(key) => self.keys.get(key).map(|it| it.since),
            _ => None,
        };
        in_ranges.into_iter().chain(alone).min()
    }

    /// Cuts `range` into adjacent parts of one level each, in its own layer.
    pub fn parts(&self, range: &KeyRange) -> Vec<(KeyRange, Level)> {
        if let KeyRange::Key(key) = range {
            return vec![(range.clone(), self.level_alone(key))];
        }
        let (mut start, end) = bounds(range);
        let (mut parts, mut level) = (Vec::new(), self.level_in_ranges(&start));
        if range.is_empty() {
            return parts;
        }
        for (next, cover) in self.within(&start, end.as_deref()) {
            if cover.level != level {
                let from = std::mem::replace(&mut start, next.clone());
                parts.push((KeyRange::Between(from, next.clone()), level));
                level = cover.level;
            }
        }
        parts.push((between(start, end), level));
        parts
    }

    /// Every part of a range that is covered at all, in order, and then the single keys.
    pub fn covered(&self) -> Vec<(KeyRange, Level)> {
        let mut parts = self.parts(&KeyRange::From(Bytes::new()));
        parts.retain(|(_, level)| *level > Level::Nothing);
        parts.extend((self.keys.iter()).map(|(key, it)| (KeyRange::Key(key.clone()), it.level)));
        parts
    }

    /// The least range that holds all that is covered.
    pub fn hull(&self) -> Option<KeyRange> {
        let (first_key, last_key) = (self.keys.get_min(), self.keys.get_max());
        let firsts = self.bounds.first().into_iter().chain(first_key);
        let start = firsts.map(|(key, _)| key).min()?.clone();
        let after_keys = last_key.and_then(|(key, _)| bounds(&KeyRange::Key(key.clone())).1);
        let end = match self.bounds.last() {
            Some((_, last)) if last.level > Level::Nothing => None,
            last => last.map(|(end, _)| end.clone()).max(after_keys),
        };
        Some(between(start, end))
    }

    /// Gives `range` this level in its layer. Whatever was not covered there has its changes after `revision`.
    pub fn set(&mut self, range: &KeyRange, level: Level, revision: Revision) {
        let changed = |old: Cover| {
            let since = match (level, old.level) {
                (Level::Nothing, _) => Revision(0),
                (_, Level::Nothing) => revision,
                _ => old.since,
            };
            Cover { level, since }
        };
        let (start, end) = match range.detached() {
            KeyRange::Key(key) if level == Level::Nothing => {
                self.keys.remove(&key);
                return;
            }
            KeyRange::Key(key) => {
                let cover = self.keys.entry(key).or_default();
                *cover = changed(*cover);
                return;
            }
            range if range.is_empty() => return,
            range => bounds(&range),
        };
        let first = self.bounds.partition_point(|(key, _)| *key < start);
        let last = (end.as_ref()).map_or(self.bounds.len(), |end| self.after(end));
        let inside = self.within(&start, end.as_deref()).iter();
        let mut entries = vec![(start.clone(), changed(self.cover_of(&start)))];
        entries.extend(inside.map(|(key, old)| (key.clone(), changed(*old))));
        entries.extend(end.map(|end| (end.clone(), self.cover_of(&end))));
        let mut previous = self.cover_before(first);
        entries.retain(|(_, cover)| std::mem::replace(&mut previous, *cover) != *cover);
        Arc::make_mut(&mut self.bounds).splice(first..last, entries);
    }

    /// Raises what is below `level` in `range`, and leaves the rest.
    pub fn raise(&mut self, range: &KeyRange, level: Level, revision: Revision) {
        for (part, _) in self.parts(range).iter().filter(|(_, old)| *old < level) {
            self.set(part, level, revision);
        }
    }

    /// The place of the first entry after `key`.
    #[inline]
    fn after(&self, key: &[u8]) -> usize {
        self.bounds.partition_point(|(bound, _)| bound[..] <= *key)
    }

    #[inline]
    fn cover_before(&self, place: usize) -> Cover {
        (place.checked_sub(1)).map_or_else(Cover::default, |place| self.bounds[place].1)
    }

    #[inline]
    fn cover_of(&self, key: &[u8]) -> Cover {
        self.cover_before(self.after(key))
    }

    fn covers(&self, range: &KeyRange) -> impl Iterator<Item = Cover> {
        let later = match range {
            KeyRange::Key(_) => &[],
            KeyRange::Between(start, end) => self.within(start, Some(end)),
            KeyRange::From(start) => self.within(start, None),
        };
        let first = (!range.is_empty()).then(|| self.cover_of(range.start()));
        first.into_iter().chain(later.iter().map(|(_, it)| *it))
    }

    /// The entries after `start` and before `end`.
    fn within(&self, start: &[u8], end: Option<&[u8]>) -> &[(Bytes, Cover)] {
        let later = &self.bounds[self.after(start)..];
        &later[..later.partition_point(|(key, _)| end.is_none_or(|end| key[..] < *end))]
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
