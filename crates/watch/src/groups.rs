//! The watched ranges, and the latest changes to each.

use std::{collections::VecDeque, ops};

use bytes::Bytes;
use slab::Slab;
use tidewater_state::{Change, prefetch::prefetch};
use tidewater_wire::{KeyRange, Revision};

use crate::{WatchedRanges, audiences::Audiences, latest::Latest};

/// The cost of keeping a change, beyond its records.
const KEPT_OVERHEAD_BYTES: usize = 128;

pub(crate) type GroupId = usize;

/// All watches on one range.
#[derive(Debug)]
pub(crate) struct Group {
    pub range: KeyRange,
    /// `latest` holds every change to the range after this revision.
    pub floor: Revision,
    pub latest: Latest,
    /// The watches that are owed nothing. The next change empties this list, so a burst of changes
    /// touches each watch once.
    pub waiting: Vec<usize>,
    pub members: usize,
}

#[derive(Debug)]
pub(crate) struct Groups {
    groups: Slab<Group>,
    pub index: WatchedRanges,
    /// The owner and the size of each kept change, oldest first.
    kept: VecDeque<(GroupId, usize)>,
    kept_bytes: usize,
    max_bytes: usize,
    pub audiences: Audiences,
}

impl Groups {
    /// All groups together keep `max_bytes` of changes. The oldest goes first.
    pub fn new(max_bytes: usize) -> Self {
        Self {
            groups: Slab::new(),
            index: WatchedRanges::default(),
            kept: VecDeque::new(),
            kept_bytes: 0,
            max_bytes,
            audiences: Audiences::default(),
        }
    }

    /// Adds a member to the group of `range`, which starts at `head` if it is new.
    pub fn join(&mut self, range: &KeyRange, head: Revision) -> GroupId {
        let existing = self.index.lock().get(range);
        let id = existing.unwrap_or_else(|| {
            let id = self.groups.insert(Group {
                range: range.detached(),
                floor: head,
                latest: Latest::default(),
                waiting: Vec::new(),
                members: 0,
            });
            self.index.lock().insert(&self.groups[id].range, id);
            id
        });
        let group = &mut self.groups[id];
        self.audiences.join(&group.range, group.members);
        group.members += 1;
        id
    }

    pub fn leave(&mut self, id: GroupId) {
        let group = &mut self.groups[id];
        group.members -= 1;
        self.audiences.leave(&group.range, group.members);
        if group.members == 0 {
            self.index.lock().remove(&group.range);
            // The group may linger, and nobody would be charged for a long range.
            group.range = KeyRange::Key(Bytes::new());
            group.latest.forget_events();
            self.free_if_unused(id);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Group> + Clone {
        self.groups.iter().map(|(_, group)| group)
    }

    pub fn is_empty(&self) -> bool {
        self.index.lock().is_empty()
    }

    pub fn prefetch(&self, id: GroupId) {
        prefetch(&self.groups[id]);
    }

    pub fn keep(&mut self, id: GroupId, change: &Change) {
        let prev_len = change.prev.as_ref().map_or(0, |prev| prev.wire_len());
        let bytes = KEPT_OVERHEAD_BYTES + change.record.wire().len() + prev_len;
        let bytes = bytes + self.groups[id].latest.push(change);
        self.kept.push_back((id, bytes));
        self.kept_bytes += bytes;
        while self.kept_bytes > self.max_bytes && self.drop_oldest() {}
    }

    /// Forgets every kept change, because those up to `head` were not all seen. Returns the groups.
    pub fn restart_at(&mut self, head: Revision) -> Vec<GroupId> {
        while self.drop_oldest() {}
        let restart = |(id, group): (GroupId, &mut Group)| {
            group.floor = head;
            id
        };
        self.groups.iter_mut().map(restart).collect()
    }

    fn drop_oldest(&mut self) -> bool {
        let Some((id, bytes)) = self.kept.pop_front() else {
            return false;
        };
        self.kept_bytes -= bytes;
        self.prefetch_oldest();
        let group = &mut self.groups[id];
        group.floor = group.latest.pop().expect("each kept change is listed");
        self.free_if_unused(id);
        true
    }

    /// Dropping a change follows three links. Each is asked for a few drops before the next.
    fn prefetch_oldest(&self) {
        let latest = |ahead| (self.kept.get(ahead)).map(|(id, _)| &self.groups[*id].latest);
        latest(8).into_iter().for_each(Latest::prefetch_oldest);
        latest(4)
            .into_iter()
            .for_each(Latest::prefetch_oldest_records);
        if let Some((id, _)) = self.kept.get(12) {
            self.prefetch(*id);
        }
    }

    /// A group outlives its members while `kept` names it, so that its id is not reused early.
    fn free_if_unused(&mut self, id: GroupId) {
        let group = &self.groups[id];
        if group.members == 0 && group.latest.len() == 0 {
            self.groups.remove(id);
        }
    }
}

impl ops::Index<GroupId> for Groups {
    type Output = Group;

    fn index(&self, id: GroupId) -> &Group {
        &self.groups[id]
    }
}

impl ops::IndexMut<GroupId> for Groups {
    fn index_mut(&mut self, id: GroupId) -> &mut Group {
        &mut self.groups[id]
    }
}
