//! What a transaction deletes, to be set against what it puts when that alone does not fit.

use std::{cell::Cell, collections::BTreeSet};

use tidewater_wire::{KeyRange, pb};

use crate::{Record, State, tree::Span};

#[derive(Default)]
pub(crate) struct Deletions {
    ranges: Vec<KeyRange>,
    /// How many keys have been looked at.
    pub looked_at: Cell<usize>,
}

impl Deletions {
    pub fn of(ranges: Vec<KeyRange>) -> Self {
        Self {
            ranges,
            ..Self::default()
        }
    }

    /// Each deleted record once, apart from those that `puts` replace.
    pub fn records<'a>(
        &'a self,
        state: &'a State,
        puts: &[&'a pb::PutRequest],
    ) -> impl Iterator<Item = &'a Record> + use<'a> {
        let tree = &state.keys.tree;
        let mut spans: Vec<Span> = self.ranges.iter().map(|range| tree.span(range)).collect();
        spans.sort_unstable_by_key(|span| span.start);
        let mut covered = 0;
        for span in &mut spans {
            *span = span.start.max(covered)..span.end.max(covered);
            covered = span.end;
        }
        let replaced = puts.iter().filter(|_| covered > 0).map(|put| &put.key[..]);
        let replaced: BTreeSet<_> = replaced.collect();
        (spans.into_iter().flat_map(|span| tree.records(span)))
            .inspect(|_| self.looked_at.update(|keys| keys + 1))
            .filter(move |record| !replaced.contains(record.key()))
    }
}
