//! Keeping a quiet watch's place ahead of compaction without a word to its client.
//!
//! The caller logs the [`QuietSpan`]s that the hub finds, and then shows it what the state holds. A
//! watch that no span serves gets a reminder instead.
//!
//! After a reply without events, some stock clients resume from the revision in its header, and not
//! after it. So a span must cover that revision too.

use std::collections::BTreeMap;

use tidewater_state::{QuietSpan, QuietSpans, WatchedId};
use tidewater_storage::{History, Query};
use tidewater_wire::{KeyRange, Revision};

use super::{Hub, Position, Watch};
use crate::Output;

/// The slots that are looked at in one go.
const SLOTS_PER_SLICE: usize = 8192;

/// One slice of the watches whose clients could soon not resume.
pub struct QuietWatches {
    horizon: Revision,
    head: Revision,
    /// Each with its slot and its client's place.
    watches: Vec<(usize, Revision, WatchedId)>,
    /// Where the next slice starts, if there is one.
    pub next_slot: Option<usize>,
}

impl QuietWatches {
    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
    }

    /// The spans to log. Another thread or node may have logged some as `known`.
    pub fn spans_beyond(&self, known: &QuietSpans) -> Vec<QuietSpan> {
        let mut earliest = BTreeMap::new();
        for &(_, told, watched) in &self.watches {
            if known.quiet_through(watched, told) < self.horizon {
                let after = earliest.entry(watched).or_insert(told);
                *after = told.min(*after);
            }
        }
        let span = |(watched, after)| QuietSpan::new(watched, after, self.head);
        earliest.into_iter().map(span).collect()
    }
}

impl<T> Hub<T> {
    /// The current watches, from `first_slot` on, that no span carries as far as `horizon`.
    pub fn quiet_before(&self, horizon: Revision, first_slot: usize) -> QuietWatches {
        let (horizon, end) = (horizon.min(self.head), first_slot + SLOTS_PER_SLICE);
        let watches = (first_slot..end.min(self.watches.capacity())).filter_map(|slot| {
            let watch = self.watches.get(slot)?;
            let is_due = watch.told.max(watch.spanned) < horizon
                && watch.options.rests_on_spans()
                && !watch.is_stranded()
                && matches!(watch.position, Position::Waiting(_));
            is_due.then(|| (slot, watch.told, self.watched_id(watch)))
        });
        QuietWatches {
            horizon,
            head: self.head,
            watches: watches.collect(),
            next_slot: (end < self.watches.capacity()).then_some(end),
        }
    }

    /// Call once the spans of `quiet` have been applied, or cannot be. Marks those that `spans` fail.
    pub fn settle_quiet(&mut self, quiet: &QuietWatches, spans: &QuietSpans) {
        for &(slot, told, watched) in &quiet.watches {
            // Meanwhile it may have been sent events, or have given its slot to another.
            let Some(watch) = self.watches.get(slot).filter(|it| it.told == told) else {
                continue;
            };
            let Position::Waiting(index) = watch.position else {
                continue;
            };
            if self.watched_id(watch) != watched {
                continue;
            }
            let watch = &mut self.watches[slot];
            watch.spanned = spans.quiet_through(watched, told);
            if watch.spanned < quiet.horizon {
                watch.stranded_at = told;
                self.queue_reminder(slot, index);
            }
        }
    }

    fn watched_id(&self, watch: &Watch) -> WatchedId {
        watch.options.watched_id(&self.groups[watch.group].range)
    }
}

impl Watch {
    /// For a current watch that has had nothing to report at `head`.
    pub(super) fn remind(&mut self, head: Revision, out: &mut Output) {
        self.notify(head, out);
        if self.options.rests_on_spans() {
            (self.told, self.spanned, self.stranded_at) = (head.previous(), head, super::NOWHERE);
        }
    }

    /// A watch "from now" resumes from the revision at which it was created. If that changed its range,
    /// no span may pass over it: another client could be asking for that very change.
    pub(super) fn settle_first_place(&mut self, range: &KeyRange, history: &History) {
        let query = Query {
            range: range.clone(),
            after: self.told.previous(),
            through: self.told,
            max_bytes: 1,
            want_prev: false,
        };
        let page = history.read_recent(&query);
        if page.is_some_and(|page| page.through == self.told && page.changes.is_empty()) {
            self.told = query.after;
        }
    }
}
