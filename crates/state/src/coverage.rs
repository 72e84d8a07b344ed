//! Which ranges an edge has, and how much of each.

use std::sync::Arc;

use bytes::Bytes;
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
/// Each entry holds from its key up to the next entry's, and differs from the one before. They lie side
/// by side, since every change of the store is looked up in them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(Arc<Vec<(Bytes, Cover)>>);

impl Coverage {
    /// The number of keys at which it changes.
    pub fn bound_count(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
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

    /// Every part that is covered at all, in order.
    pub fn covered(&self) -> Vec<(KeyRange, Level)> {
        let mut parts = self.parts(&KeyRange::From(Bytes::new()));
        parts.retain(|(_, level)| *level > Level::Nothing);
        parts
    }

    /// The least range that holds all that is covered.
    pub fn hull(&self) -> Option<KeyRange> {
        let ((start, _), (end, last)) = self.0.first().zip(self.0.last())?;
        let end = (last.level == Level::Nothing).then(|| end.clone());
        Some(between(start.clone(), end))
    }

    /// Gives `range` this level. Whatever was not covered has its changes after `revision`.
    pub fn set(&mut self, range: &KeyRange, level: Level, revision: Revision) {
        if range.is_empty() {
            return;
        }
        let (start, end) = bounds(&range.detached());
        let first = self.0.partition_point(|(key, _)| *key < start);
        let last = end.as_ref().map_or(self.0.len(), |end| self.after(end));
        let changed = |old: Cover| {
            let since = match (level, old.level) {
                (Level::Nothing, _) => Revision(0),
                (_, Level::Nothing) => revision,
                _ => old.since,
            };
            Cover { level, since }
        };
        let inside = self.within(&start, end.as_deref()).iter();
        let mut entries = vec![(start.clone(), changed(self.cover_of(&start)))];
        entries.extend(inside.map(|(key, old)| (key.clone(), changed(*old))));
        entries.extend(end.map(|end| (end.clone(), self.cover_of(&end))));
        let mut previous = self.cover_before(first);
        entries.retain(|(_, cover)| std::mem::replace(&mut previous, *cover) != *cover);
        Arc::make_mut(&mut self.0).splice(first..last, entries);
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
        self.0.partition_point(|(bound, _)| bound[..] <= *key)
    }

    #[inline]
    fn cover_before(&self, place: usize) -> Cover {
        (place.checked_sub(1)).map_or_else(Cover::default, |place| self.0[place].1)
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
        let later = &self.0[self.after(start)..];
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
