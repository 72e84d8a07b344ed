//! The streams and watches of one thread: creating and ending them.
//!
//! `marking` finds out who is owed something, and `filling` writes it.

mod filling;
mod marking;
mod quiet;
mod tally;

use std::{
    any::Any,
    collections::{BTreeMap, VecDeque},
};

use slab::Slab;
use tidewater_storage::Page;
use tidewater_wire::{KeyRange, Revision};

pub use filling::Fetch;
pub use marking::Lane;
pub use quiet::QuietWatches;
pub use tally::Tally;

use crate::{
    Output, WatchSpec,
    groups::{GroupId, Groups},
    large_records::LargeRecords,
    output::NO_WATCH,
    spec::Options,
};

/// A watch weighs one more for each this many bytes of its range, of which it may keep two copies.
const RANGE_BYTES_PER_WEIGHT: usize = 256;

/// At the peak of a restart of 40,000 instances, several seconds' worth of changes.
const USUAL_KEPT_BYTES: usize = 16 << 20;

/// No client has this place.
const NOWHERE: Revision = Revision(-1);

const EMPTY_RANGE: &str = "mvcc: watcher range is empty";
const DUPLICATE_ID: &str = "mvcc: duplicate watch ID provided on the WatchStream";

/// All watch streams of one thread. `T` is whatever the caller needs to find a stream's reader.
#[derive(Debug)]
pub struct Hub<T> {
    /// Every change up to here has been matched against the groups. No watch is sent a later one.
    head: Revision,
    /// A client whose place is before this is owed a progress notice.
    horizon: Revision,
    groups: Groups,
    large_records: LargeRecords,
    watches: Slab<Watch>,
    /// What is dropped when the watch in a slot ends. Few have any.
    guards: BTreeMap<usize, Box<dyn Any + Send>>,
    streams: Slab<Stream<T>>,
    /// The streams that are owed something, by [`Lane`].
    due: [VecDeque<StreamId>; 3],
}

/// Names an open stream. It may be reused once the stream is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamId(pub(crate) usize);

#[derive(Debug)]
struct Stream<T> {
    owner: T,
    by_id: BTreeMap<i64, usize>,
    next_id: i64,
    /// Watches that are owed something, in the order in which they are served.
    owed: VecDeque<usize>,
    /// Watches that need the disk. While `fetching`, the first one's read is under way.
    behind: VecDeque<usize>,
    fetching: bool,
    /// Ended watches that `owed` or `behind` still name.
    ended: usize,
    /// What its running watches weigh beyond one each.
    extra_weight: usize,
    due: Option<Lane>,
    progress_requested: bool,
    passing: Option<Box<Passing>>,
}

/// A watch that is sent only the past.
#[derive(Debug)]
struct Passing {
    slot: usize,
    last: Revision,
    reason: String,
}

#[derive(Debug)]
struct Watch {
    /// Every matching change up to here is on the stream, or precedes the watch's start.
    sent: Revision,
    /// The client's place: the last revision that it was told of, after which it would resume.
    told: Revision,
    /// How far a quiet span would carry the client beyond that place.
    spanned: Revision,
    /// A place from which no span can carry it, so that it needs a reminder after all.
    stranded_at: Revision,
    id: i64,
    stream: StreamId,
    group: GroupId,
    position: Position,
    options: Options,
    /// No event has been sent since the last periodic progress notice.
    idle: bool,
    /// Has read from the disk before, and so is not a short catch-up.
    fetched: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Position {
    /// At this index of its group's `waiting`. It is current, however old `sent` is.
    Waiting(usize),
    /// In its stream's `owed` or `behind`.
    Queued,
    /// Still in one of those, and freed when it reaches the front. Searching for it would make
    /// cancelling many watches quadratic.
    Ended,
}

impl<T> Hub<T> {
    /// A hub that will deliver the changes after `head`.
    pub fn new(head: Revision) -> Self {
        Self::keeping(head, USUAL_KEPT_BYTES)
    }

    /// One that keeps `kept_bytes` of the latest changes. A cursor that is further back reads
    /// history, which costs several times as much.
    pub fn keeping(head: Revision, kept_bytes: usize) -> Self {
        Self {
            head,
            horizon: Revision(0),
            groups: Groups::new(kept_bytes),
            large_records: LargeRecords::default(),
            watches: Slab::new(),
            guards: BTreeMap::new(),
            streams: Slab::new(),
            due: Default::default(),
        }
    }

    pub fn head(&self) -> Revision {
        self.head
    }

    /// How many watches the hub holds memory for.
    pub fn total_watches(&self) -> usize {
        self.watches.len()
    }

    pub fn open(&mut self, owner: T) -> StreamId {
        StreamId(self.streams.insert(Stream {
            owner,
            by_id: BTreeMap::new(),
            next_id: 0,
            owed: VecDeque::new(),
            behind: VecDeque::new(),
            fetching: false,
            ended: 0,
            extra_weight: 0,
            due: None,
            progress_requested: false,
            passing: None,
        }))
    }

    pub fn close(&mut self, stream: StreamId) {
        for slot in std::mem::take(&mut self.streams[stream.0].by_id).into_values() {
            self.end(slot);
        }
        let closed = self.streams.remove(stream.0);
        for slot in closed.owed.into_iter().chain(closed.behind) {
            self.watches.remove(slot);
        }
    }

    /// Ends up to `count` watches of a stream whose client has gone. Returns whether any are left.
    pub fn shed(&mut self, stream: StreamId, count: usize) -> bool {
        for _ in 0..count {
            let Some((_, slot)) = self.streams[stream.0].by_id.pop_first() else {
                return false;
            };
            self.end(slot);
        }
        !self.streams[stream.0].by_id.is_empty()
    }

    pub fn owners(&self) -> impl Iterator<Item = &T> {
        self.streams.iter().map(|(_, stream)| &stream.owner)
    }

    /// How many watches the stream holds memory for.
    pub fn watch_count(&self, stream: StreamId) -> usize {
        let stream = &self.streams[stream.0];
        stream.by_id.len() + stream.ended
    }

    /// The stream's memory, in ordinary watches. One on very long keys counts as several.
    pub fn weight(&self, stream: StreamId) -> usize {
        self.watch_count(stream) + self.streams[stream.0].extra_weight
    }

    /// Answers a request for a watch. `oldest` is the oldest start that compaction has left.
    pub fn create(
        &mut self,
        stream: StreamId,
        spec: &WatchSpec,
        oldest: Revision,
        out: &mut Output,
    ) {
        self.create_guarded(stream, spec, oldest, None, out);
    }

    /// As [`Hub::create`], and keeps `guard` for as long as the watch runs.
    pub fn create_guarded(
        &mut self,
        stream: StreamId,
        spec: &WatchSpec,
        oldest: Revision,
        guard: Option<Box<dyn Any + Send>>,
        out: &mut Output,
    ) {
        let id = match self.streams[stream.0].take_id(spec) {
            Ok(id) => id,
            Err(reason) => return self.refuse(reason, out),
        };
        let told = spec.start.map_or(self.head, Revision::previous);
        let sent = spec.quiet_through.unwrap_or(told);
        out.created(id, spec.stamp(self.head));
        if sent < Revision(0) || sent.next() < oldest {
            return out.compacted(id, self.head, oldest.max(Revision(1)));
        }
        let slot = self.watches.insert(Watch {
            sent,
            told,
            spanned: sent,
            // Until `fill` has looked at that revision.
            stranded_at: if spec.start.is_none() { told } else { NOWHERE },
            id,
            stream,
            group: self.groups.join(&spec.range, self.head),
            position: Position::Queued,
            options: Options {
                compacted: oldest,
                ..spec.options
            },
            idle: true,
            fetched: false,
        });
        let stream = &mut self.streams[stream.0];
        self.guards.extend(guard.map(|guard| (slot, guard)));
        stream.by_id.insert(id, slot);
        stream.extra_weight += extra_weight(&spec.range);
        stream.owed.push_back(slot);
    }

    /// Has the stream's only watch cancelled for `reason`, once it has reached the present head.
    pub fn end_at_head(&mut self, stream: StreamId, reason: String) {
        let (stream, last) = (&mut self.streams[stream.0], self.head);
        let only = stream.by_id.values().next();
        stream.passing = only.map(|&slot| Box::new(Passing { slot, last, reason }));
    }

    /// Spares the stream's newest watch a read of history, if it is on one key that has not changed
    /// since. `unchanged` gives the revisions `(after, through]` in which a key did not change.
    pub fn skip_unchanged(
        &mut self,
        stream: StreamId,
        unchanged: impl FnOnce(&[u8]) -> Option<(Revision, Revision)>,
    ) {
        let newest = self.streams[stream.0].owed.back();
        if let Some(watch) = newest.map(|&slot| &self.watches[slot])
            && watch.position == Position::Queued
            && let group = &mut self.groups[watch.group]
            && watch.sent < group.floor
            && let KeyRange::Key(key) = &group.range
            && let Some((after, through)) = unchanged(key)
            && (after..=through).contains(&group.floor)
        {
            group.floor = after;
        }
    }

    /// Answers a request for a watch with a refusal.
    pub fn refuse(&self, reason: &str, out: &mut Output) {
        out.refused(self.head, reason);
    }

    /// Ends a watch and tells its client. An unknown id is ignored, as in etcd.
    pub fn cancel(&mut self, stream: StreamId, id: i64, reason: &str, out: &mut Output) {
        if let Some(slot) = self.streams[stream.0].by_id.remove(&id) {
            self.end(slot);
            out.cancelled(id, self.head, reason);
        }
    }

    /// The id and the range of each running watch of the stream.
    pub fn ranges(&self, stream: StreamId) -> impl Iterator<Item = (i64, &KeyRange)> {
        let by_id = self.streams[stream.0].by_id.iter();
        by_id.map(|(&id, &slot)| (id, &self.groups[self.watches[slot].group].range))
    }

    /// Call it on a page as soon as it has been read from the disk, so that watches that wait to
    /// be sent the same large value hold one copy of it.
    pub fn share(&mut self, page: &mut Page) {
        for change in &mut page.changes {
            for record in change.prev.iter_mut().chain([&mut change.record]) {
                self.large_records.share(record);
            }
        }
    }

    /// Takes the watch at `index` out of its group's `waiting`.
    fn stop_waiting(&mut self, group: GroupId, index: usize) {
        let waiting = &mut self.groups[group].waiting;
        waiting.swap_remove(index);
        if let Some(&moved) = waiting.get(index) {
            self.watches[moved].position = Position::Waiting(index);
        }
    }

    fn end(&mut self, slot: usize) {
        self.guards.remove(&slot);
        let watch = &mut self.watches[slot];
        let group = watch.group;
        (self.streams[watch.stream.0].passing).take_if(|it| it.slot == slot);
        self.streams[watch.stream.0].extra_weight -= extra_weight(&self.groups[group].range);
        if let Position::Waiting(index) = watch.position {
            self.watches.remove(slot);
            self.stop_waiting(group, index);
        } else {
            watch.position = Position::Ended;
            self.streams[watch.stream.0].ended += 1;
        }
        self.groups.leave(group);
    }
}

impl Watch {
    fn needs_reminder(&self, horizon: Revision) -> bool {
        self.told < horizon && (self.options.takes_reminders() || self.is_stranded())
    }

    fn is_stranded(&self) -> bool {
        self.told == self.stranded_at && self.options.rests_on_spans()
    }

    /// Takes note of the last revision of the events that were written, if any were.
    fn note_events(&mut self, last: Option<Revision>) {
        if let Some(last) = last {
            (self.told, self.idle) = (last, false);
        }
    }

    fn notify(&mut self, head: Revision, out: &mut Output) {
        out.progress(self.id, head);
        self.told = head;
    }
}

fn extra_weight(range: &KeyRange) -> usize {
    range.byte_len() / RANGE_BYTES_PER_WEIGHT
}

impl<T> Stream<T> {
    /// The id for a new watch, or the reason to refuse it.
    fn take_id(&mut self, spec: &WatchSpec) -> Result<i64, &'static str> {
        if spec.range.is_empty() {
            return Err(EMPTY_RANGE);
        }
        match spec.id {
            Some(id) if id == NO_WATCH || self.by_id.contains_key(&id) => Err(DUPLICATE_ID),
            Some(id) => Ok(id),
            None => {
                while self.by_id.contains_key(&self.next_id) {
                    self.next_id += 1;
                }
                self.next_id += 1;
                Ok(self.next_id - 1)
            }
        }
    }
}
