//! Reads at an old revision: the live keys, with later changes undone a batch of keys at a time.
//!
//! A read stops once it has its answer, and holds no more than that and one batch. Its count needs
//! no record: it is the live count, less what the range has grown by since. So a page costs what it
//! delivers, and nothing is kept from one to the next.

use std::{iter, ops::ControlFlow};

use bytes::Bytes;
use tidewater_wire::{KeyRange, Revision, Status, pb::range_request::SortTarget};

use super::{Budget, Query};
use crate::{Body, Past, Record, tree::Tree};

/// A batch has at most this many live keys, and as many changed ones.
pub(super) const MAX_BATCH_KEYS: usize = 4096;

/// Records, each with whether it came from history.
pub(super) type Batch<'a> = dyn Iterator<Item = (&'a Record, bool)> + 'a;

/// The keys as of `wanted`.
pub(super) struct Rewind<'a> {
    pub keys: &'a Tree,
    /// The revision that `keys` shows.
    pub current: Revision,
    pub wanted: Revision,
    pub past: &'a dyn Past,
}

impl Rewind<'_> {
    /// Gives `visit` the records of `range` in key order, a batch at a time, until it breaks. The
    /// first batch has about `size` keys, and each later one twice as many.
    pub fn walk(
        &self,
        range: &KeyRange,
        mut size: usize,
        mut visit: impl FnMut(&mut Batch) -> Result<ControlFlow<()>, Status>,
    ) -> Result<(), Status> {
        let mut rest = Some(range.clone());
        while let Some(range) = rest.take() {
            size = size.clamp(2, MAX_BATCH_KEYS);
            // History passes over keys that changed only at other times, so it needs an end too.
            let span = self.keys.span(&range);
            let next = (span.len() > size).then(|| self.key_at(span.start + size));
            let batch = split(&range, next.clone()).0;
            let undone = (self.past).undo(&batch, self.wanted, self.current, size)?;
            let (batch, later) = split(&range, undone.resume_at().or(next));
            let live = self.keys.records(self.keys.span(&batch));
            if visit(&mut overlay(live, &undone.keys))?.is_continue() {
                (rest, size) = (later, size * 2);
            }
        }
        Ok(())
    }

    pub fn read(&self, query: &Query, budget: &mut Budget) -> Result<Body, Status> {
        let mut chosen = Vec::new();
        let seen = match (query.count_only, query.target, query.descending) {
            (true, ..) => None,
            (false, SortTarget::Key, true) => self.choose_from_the_end(query, &mut chosen)?,
            (false, ..) => self.choose(query, &query.range, &mut chosen)?,
        };
        let count = seen.map_or_else(|| self.count(&query.range), Ok)?;
        query.load_and_select(chosen.iter(), count, budget, self.past)
    }

    pub fn count(&self, range: &KeyRange) -> Result<usize, Status> {
        let growth = self.past.growth(range, self.wanted, self.current)?;
        let live = self.keys.span(range).len();
        Ok(live.saturating_add_signed(-growth as isize))
    }

    /// Adds, in key order, the records of `range` that can be in the answer, and one more if there
    /// is one. Returns how many keys it had, unless it stopped short of the end.
    fn choose(
        &self,
        query: &Query,
        range: &KeyRange,
        chosen: &mut Vec<Record>,
    ) -> Result<Option<usize>, Status> {
        let needed = query.limit.saturating_add(1);
        let drops_values = query.keys_only && query.target != SortTarget::Value;
        // At least what the chosen records take that are not the store's.
        let (mut seen, mut kept) = (Some(0), 0);
        self.walk(range, needed, |records| {
            let before = kept;
            for (record, is_old) in records {
                seen = seen.map(|count| count + 1);
                if query.passes(record) {
                    let record = match drops_values {
                        true => without_value(record),
                        false => record.clone(),
                    };
                    if is_old || drops_values {
                        kept += record.memory_bytes();
                    }
                    chosen.push(record);
                }
            }
            let has_all = query.is_in_order() && chosen.len() >= needed;
            if !has_all && chosen.len() / 2 >= needed {
                self.keep_best(query, chosen, needed)?;
                kept = kept.min(chosen.iter().map(Record::memory_bytes).sum());
            }
            self.past.keep(kept.cast_signed() - before.cast_signed())?;
            if has_all {
                seen = None;
                return Ok(ControlFlow::Break(()));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(seen)
    }

    /// The same for descending keys, which are found in ever longer stretches from the end.
    fn choose_from_the_end(
        &self,
        query: &Query,
        chosen: &mut Vec<Record>,
    ) -> Result<Option<usize>, Status> {
        let (mut rest, mut size) = (query.range.clone(), query.limit.saturating_add(1));
        while chosen.len() <= query.limit {
            let span = self.keys.span(&rest);
            let cut = (span.len() > size).then(|| self.key_at(span.end - size));
            let (earlier, last) = split(&rest, cut);
            let mut found = Vec::new();
            let seen = self.choose(query, last.as_ref().unwrap_or(&earlier), &mut found)?;
            chosen.splice(..0, found);
            if last.is_none() {
                return Ok(seen.filter(|_| rest == query.range));
            }
            (rest, size) = (earlier, size.saturating_mul(2));
        }
        Ok(None)
    }

    /// Keeps the first `limit` in the order asked for, and leaves them in key order.
    fn keep_best(
        &self,
        query: &Query,
        chosen: &mut Vec<Record>,
        limit: usize,
    ) -> Result<(), Status> {
        if query.target == SortTarget::Value {
            let cold = chosen.iter().filter(|record| record.is_cold());
            self.past.load(&Vec::from_iter(cold.cloned()))?;
        }
        let mut best = query.sort(&Vec::from_iter(&*chosen), limit);
        best.sort_unstable_by_key(|record| record.key());
        *chosen = best.into_iter().cloned().collect();
        Ok(())
    }

    fn key_at(&self, position: usize) -> Bytes {
        let record = self.keys.records(position..position + 1).next();
        Bytes::copy_from_slice(record.expect("the position is within the tree").key())
    }
}

/// The keys before `at`, and those from there on. With no cut, or one key, all are in the first.
fn split(range: &KeyRange, at: Option<Bytes>) -> (KeyRange, Option<KeyRange>) {
    match (range.clone(), at) {
        (KeyRange::Between(start, end), Some(at)) => (
            KeyRange::Between(start, at.clone()),
            Some(KeyRange::Between(at, end)),
        ),
        (KeyRange::From(start), Some(at)) => (
            KeyRange::Between(start, at.clone()),
            Some(KeyRange::From(at)),
        ),
        (whole, _) => (whole, None),
    }
}

fn without_value(record: &Record) -> Record {
    let (created, modified) = (record.create_revision(), record.mod_revision());
    Record::new(
        record.key(),
        &[],
        created,
        modified,
        record.version(),
        record.lease(),
    )
}

/// The live records with the undone ones in their place, as a [`Batch`].
fn overlay<'a>(
    live: impl Iterator<Item = &'a Record>,
    undone: &'a [(Bytes, Option<Record>)],
) -> impl Iterator<Item = (&'a Record, bool)> {
    let mut live = live.peekable();
    let mut undone = undone.iter().peekable();
    let versions = iter::from_fn(move || {
        let due = |(key, _): &&(Bytes, _)| live.peek().is_none_or(|next| &key[..] <= next.key());
        match undone.next_if(due) {
            Some((key, old)) => {
                live.next_if(|next| next.key() == key);
                Some(old.as_ref().map(|old| (old, true)))
            }
            None => live.next().map(|live| Some((live, false))),
        }
    });
    versions.flatten()
}
