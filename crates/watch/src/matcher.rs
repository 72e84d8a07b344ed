//! Matches each change once for all of a node's hubs. Whichever hub comes first does it.

use std::sync::{Arc, Mutex, MutexGuard};

use slab::Slab;
use tidewater_state::Change;
use tidewater_storage::History;
use tidewater_wire::{KeyRange, Revision};

use crate::{groups::GroupId, index::RangeIndex};

const FEED_SLICE: usize = 1024;
/// A hub that is owed more than this reads them from history.
const MAX_MATCHES: usize = 100_000;

#[derive(Debug)]
pub struct Matcher(Mutex<Ranges>);

#[derive(Debug)]
struct Ranges {
    head: Revision,
    index: RangeIndex,
    /// For each range, the hubs that watch it and their groups.
    watchers: Slab<Vec<(usize, GroupId)>>,
    inboxes: Vec<Inbox>,
    found: Vec<usize>,
}

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub matches: Vec<(GroupId, Change)>,
    pub has_skipped: bool,
}

/// One hub's place at the matcher.
#[derive(Debug)]
pub(crate) struct Seat(Arc<Matcher>, usize);

impl Matcher {
    pub fn new(head: Revision) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Ranges {
            head,
            index: RangeIndex::default(),
            watchers: Slab::new(),
            inboxes: Vec::new(),
            found: Vec::new(),
        })))
    }

    fn lock(&self) -> MutexGuard<'_, Ranges> {
        self.0.lock().expect("a panic stops the node")
    }
}

impl Seat {
    pub fn take(matcher: &Arc<Matcher>) -> (Self, Revision) {
        let mut ranges = matcher.lock();
        ranges.inboxes.push(Inbox::default());
        (
            Self(Arc::clone(matcher), ranges.inboxes.len() - 1),
            ranges.head,
        )
    }

    /// Swaps `inbox` for all that has matched up to the revision returned.
    pub fn follow(&self, history: &History, inbox: &mut Inbox) -> Revision {
        let mut ranges = self.0.lock();
        ranges.follow(history);
        std::mem::swap(&mut ranges.inboxes[self.1], inbox);
        ranges.head
    }

    /// The group gets every change after the revision returned, and `inbox` those before.
    pub fn join(&self, range: &KeyRange, group: GroupId, inbox: &mut Inbox) -> Revision {
        let ranges = &mut *self.0.lock();
        let id = ranges.index.get(range).unwrap_or_else(|| {
            let id = ranges.watchers.insert(Vec::new());
            ranges.index.insert(range, id);
            id
        });
        ranges.watchers[id].push((self.1, group));
        std::mem::swap(&mut ranges.inboxes[self.1], inbox);
        ranges.head
    }

    pub fn leave(&self, range: &KeyRange) {
        let ranges = &mut *self.0.lock();
        let id = ranges.index.get(range).expect("it has joined");
        ranges.watchers[id].retain(|&(hub, _)| hub != self.1);
        if ranges.watchers[id].is_empty() {
            ranges.watchers.remove(id);
            ranges.index.remove(range);
        }
    }
}

impl Ranges {
    fn follow(&mut self, history: &History) {
        let newest = history.head();
        if newest <= self.head {
            return;
        }
        let through = history.feed(self.head, FEED_SLICE, |changes, through| {
            for &change in changes {
                self.index.matching(change.record.key(), &mut self.found);
                for &(hub, group) in self.found.drain(..).flat_map(|id| &self.watchers[id]) {
                    let inbox = &mut self.inboxes[hub];
                    inbox.has_skipped |= inbox.matches.len() == MAX_MATCHES;
                    if !inbox.has_skipped {
                        inbox.matches.push((group, change.clone()));
                    }
                }
            }
            through
        });
        self.head = through.unwrap_or_else(|| {
            self.inboxes.iter_mut().for_each(|it| it.has_skipped = true);
            newest
        });
    }
}
