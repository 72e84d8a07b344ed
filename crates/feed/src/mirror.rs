//! An edge's state and history, as its feed leaves them.

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use bytes::Bytes;
use parking_lot::RwLock;
use prost::Message;
use tidewater_state::{
    Auth, Change, QuietSpanList, QuietSpans, Record, State,
    coverage::{Coverage, Level},
};
use tidewater_storage::History;
use tidewater_wire::{KeyRange, Revision, planted::Bug};

use crate::{Malformed, changes, convert::range_of, feeder::RECORD_OVERHEAD_BYTES, proto};

/// Changes that are applied under one hold of the state's lock, unless a revision has more.
const SLICE: usize = 64;

/// One thread applies updates, and any may read.
pub struct Mirror {
    pub state: RwLock<State>,
    pub history: Arc<History>,
    auth: ArcSwap<Auth>,
    coverage: Arc<ArcSwap<Coverage>>,
}

impl Mirror {
    /// It keeps the last `history_bytes` of changes, and up to half as much again.
    pub fn new(history_bytes: u64) -> Self {
        let coverage = Arc::<ArcSwap<Coverage>>::default();
        Self {
            state: RwLock::new(State::partial()),
            history: Arc::new(History::partial(history_bytes, Arc::clone(&coverage))),
            auth: ArcSwap::default(),
            coverage,
        }
    }

    pub fn auth(&self) -> Guard<Arc<Auth>> {
        self.auth.load()
    }

    pub fn coverage(&self) -> Guard<Arc<Coverage>> {
        self.coverage.load()
    }

    /// The keys held, and about the memory that they take.
    pub fn size(&self) -> (u64, u64) {
        let state = self.state.read();
        let keys = state.key_count();
        (
            keys as u64,
            state.live_bytes() + (keys * RECORD_OVERHEAD_BYTES) as u64,
        )
    }

    /// Where a new link is to go on from.
    pub fn resume(&self, hello: proto::Hello) -> proto::Hello {
        let covered = self.coverage().covered();
        proto::Hello {
            revision: self.history.head().0,
            covers: Vec::from_iter(
                covered
                    .iter()
                    .map(|(it, level)| proto::Cover::new(it, *level)),
            ),
            ..hello
        }
    }

    /// Changes nothing if it fails.
    pub fn apply(&self, update: proto::Update) -> Result<(), Malformed> {
        let (head, revision) = (self.history.head(), Revision(update.revision));
        let mut changes = changes::decode(&update.changes)?;
        let key_changes = changes::decode(&update.key_changes)?;
        let is_ordered = |changes: &[Change]| {
            let mut revisions = changes.iter().map(|it| it.record.mod_revision());
            revisions.clone().is_sorted()
                && revisions.all(|it| head < it && it <= revision)
                && (changes.is_empty() || !update.is_reset)
        };
        if head > revision || !is_ordered(&changes) || !is_ordered(&key_changes) {
            return Err(Malformed("its revisions are out of order"));
        }
        if !key_changes.is_empty() {
            changes.extend(key_changes);
            changes.sort_by_key(|it| it.record.mod_revision());
        }
        let rules = (update.rules.as_deref().map(State::decode_rules).transpose())
            .map_err(|_| Malformed("its access rules are unreadable"))?;
        let extended = (update.extensions).map(|it| Auth::clone(&self.auth()).with_extensions(&it));
        let extended =
            (extended.transpose()).map_err(|_| Malformed("its tokens are unreadable"))?;
        let spans = (update.quiet_spans.map(QuietSpanList::decode).transpose())
            .map_err(|_| Malformed("its quiet spans are unreadable"))?
            .map(|list| QuietSpans::load(&list.spans));
        let covers = update.covers.iter().map(|cover| {
            let records = changes::decode(&cover.records)?;
            Ok((range_of(&cover.range), Level::from(cover.level()), records))
        });
        let covers = covers.collect::<Result<Vec<_>, _>>()?;

        let (mut coverage, mut forgotten) = (Coverage::clone(&self.coverage()), Vec::new());
        if rules.is_some() || extended.is_some() || spans.is_some() {
            let mut state = self.state.write();
            if let Some(rules) = rules {
                self.auth.store(Arc::new(rules.auth().clone()));
                state.take_rules(rules);
            } else if let Some(auth) = extended {
                self.auth.store(Arc::new(auth.clone()));
                state.take_auth(auth);
            }
            if let Some(spans) = spans {
                state.take_quiet_spans(spans);
            }
        }
        self.take_changes(changes, &coverage);
        let mut state = self.state.write();
        if update.is_reset {
            forgotten.push(state.forget_keys(&KeyRange::From(Bytes::new())));
            for (range, _) in coverage.covered() {
                coverage.set(&range, Level::Changes, revision);
            }
            self.history.jump(revision);
        }
        self.history.pass_to(revision);
        state.take_position(revision, Revision(update.compacted), update.lease_clock_ms);
        self.history.compact(state.oldest_start());

        if update.is_reset || !covers.is_empty() {
            let since = match Bug::BackdatedRange.is_planted() {
                true => Revision(0),
                false => revision,
            };
            for (range, level, records) in covers {
                coverage.set(&range, level, since);
                let old = state.forget_keys(&range);
                // The other layer may still hold them.
                let is_held = |it: &&Record| {
                    level < Level::Keys && coverage.level_of(it.key()) == Level::Keys
                };
                let kept = old.iter().filter(is_held).cloned();
                for record in kept.chain(records.into_iter().map(|it| it.record)) {
                    state.take_record(record);
                }
                forgotten.push(old);
            }
            state.take_coverage(coverage.clone());
            self.coverage.store(Arc::new(coverage));
        }
        drop(state);
        Ok(())
    }

    /// Readers get the state between slices, at the revision that each ends with.
    fn take_changes(&self, changes: Vec<Change>, coverage: &Coverage) {
        let revision = |change: &Change| change.record.mod_revision();
        let mut changes = changes.into_iter();
        while let rest @ [_, ..] = changes.as_slice() {
            let last = revision(&rest[rest.len().min(SLICE) - 1]);
            let count = rest.partition_point(|it| revision(it) <= last);
            let mut slice = Vec::from_iter(changes.by_ref().take(count));
            let is_held =
                |change: &&mut Change| coverage.level_of(change.record.key()) == Level::Keys;
            let held = Vec::from_iter(slice.iter_mut().filter(is_held));
            // Their searches miss the cache together, and while readers still may read.
            let keys = Vec::from_iter(held.iter().take(2 * SLICE).map(|it| it.record.key()));
            self.state.read().look_ahead_to_keys(&keys);
            let mut state = self.state.write();
            for change in held {
                change.prev = state.take_record(change.record.clone()).prev;
            }
            self.history.append(slice);
            state.take_position(last, Revision(0), 0);
        }
    }
}
