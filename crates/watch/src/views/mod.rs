//! Views: ranges whose readers want the present keys, and not every change.
//!
//! The readers of a range share a [topic](topic), which has its present keys in slots. A view is a
//! reading of that topic's clock, and is owed the slots that were set since. So a slow reader needs no
//! memory and no history, and one that comes from another node needs only the revision that it knows.
//!
//! As in the hub, [`Views::follow`] marks who is owed something, and [`Views::fill`] writes it.

mod filling;
mod following;
mod topic;

use std::{
    any::Any,
    collections::{BTreeMap, VecDeque},
};

use slab::Slab;
use tidewater_state::State;
use tidewater_wire::{KeyRange, Revision};

use self::topic::{Place, Topic};
use crate::{StreamId, WatchedRanges, audiences::Audiences};

const NO_ROOM: &str = "the node has no room for the view";

/// All views of one thread. `T` is whatever the caller needs to find a stream's reader.
pub struct Views<T> {
    /// Every topic has exactly the keys of this revision.
    head: Revision,
    subjects: Slab<Subject>,
    index: WatchedRanges,
    audiences: Audiences,
    views: Slab<View>,
    streams: Slab<Stream<T>>,
    due: VecDeque<(StreamId, Pace)>,
    /// Of all topics.
    bytes: usize,
    max_bytes: usize,
    entries: Vec<u8>,
}

/// How soon a stream should be filled. The soonest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pace {
    /// As [`Lane::Direct`](crate::Lane::Direct), or a view has ended.
    AtOnce,
    /// As [`Lane::Key`](crate::Lane::Key).
    Urgent,
    Usual,
    Patient,
}

impl Pace {
    /// Such changes are sent by themselves, and the stream's others go on waiting.
    pub fn presses(self) -> bool {
        self <= Self::Urgent
    }
}

/// A view to begin.
pub struct ViewSpec {
    pub number: u32,
    pub range: KeyRange,
    /// The reader has the range as of this revision, or of none if it is zero.
    pub known: Revision,
    pub is_patient: bool,
    /// Is kept for as long as the view runs.
    pub guard: Option<Box<dyn Any>>,
}

/// A topic and its views.
struct Subject {
    topic: Topic,
    /// The first `current` are owed nothing, so a burst of changes touches each once.
    members: Vec<usize>,
    current: usize,
}

struct View {
    stream: StreamId,
    number: u32,
    subject: usize,
    /// Its index among the subject's members.
    seat: usize,
    place: Place,
    /// Which base its reader has.
    base: u64,
    is_patient: bool,
    /// It is owed a change whose pace [presses](Pace::presses).
    is_pressed: bool,
    _guard: Option<Box<dyn Any>>,
}

struct Stream<T> {
    owner: T,
    by_number: BTreeMap<u32, usize>,
    owed: Vec<usize>,
    /// Views whose end the reader has yet to be told.
    ended: Vec<(u32, String)>,
    /// For the changes that can wait, and for those that press.
    due: [Option<Pace>; 2],
}

impl<T> Views<T> {
    /// The topics may take `max_bytes` in all. The last quarter is kept for those that exist to grow.
    pub fn new(head: Revision, max_bytes: usize) -> Self {
        Self {
            head,
            subjects: Slab::new(),
            index: WatchedRanges::default(),
            audiences: Audiences::default(),
            views: Slab::new(),
            streams: Slab::new(),
            due: VecDeque::new(),
            bytes: 0,
            max_bytes,
            entries: Vec::new(),
        }
    }

    pub fn head(&self) -> Revision {
        self.head
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn total_views(&self) -> usize {
        self.views.len()
    }

    /// Each range, and how many views it has.
    pub fn audiences(&self) -> impl Iterator<Item = (&KeyRange, u64)> + Clone {
        (self.subjects.iter()).map(|(_, it)| (&it.topic.range, it.members.len() as u64))
    }

    pub fn watched_ranges(&self) -> WatchedRanges {
        self.index.clone()
    }

    pub fn open(&mut self, owner: T) -> StreamId {
        StreamId(self.streams.insert(Stream {
            owner,
            by_number: BTreeMap::new(),
            owed: Vec::new(),
            ended: Vec::new(),
            due: [None; 2],
        }))
    }

    pub fn close(&mut self, stream: StreamId) {
        for view in self.streams.remove(stream.0).by_number.into_values() {
            self.remove(view);
        }
    }

    pub fn owners(&self) -> impl Iterator<Item = &T> {
        self.streams.iter().map(|(_, stream)| &stream.owner)
    }

    /// The number and the range of each running view of the stream.
    pub fn ranges(&self, stream: StreamId) -> impl ExactSizeIterator<Item = (u32, &KeyRange)> {
        let range_of = |view: usize| &self.subjects[self.views[view].subject].topic.range;
        let views = self.streams[stream.0].by_number.iter();
        views.map(move |(&number, &view)| (number, range_of(view)))
    }

    /// Begins views, or ends at once those that cannot be carried. Their numbers must be free, and
    /// `state` at [`Views::head`]. It stops making topics once they have `max_new_bytes` between them.
    pub fn begin(
        &mut self,
        stream: StreamId,
        specs: impl IntoIterator<Item = ViewSpec>,
        state: &State,
        mut max_new_bytes: usize,
    ) {
        assert_eq!(state.revision(), self.head);
        for spec in specs {
            let existing = (!spec.range.is_empty()).then(|| self.index.lock().get(&spec.range));
            let subject = match existing {
                None => Err("the range is empty"),
                Some(Some(subject)) => Ok(subject),
                Some(None) => self.add_subject(&spec.range, state, &mut max_new_bytes),
            };
            match subject {
                Ok(subject) => self.add_view(stream, subject, spec),
                Err(reason) => self.end(stream, spec.number, reason),
            }
        }
    }

    fn add_subject(
        &mut self,
        range: &KeyRange,
        state: &State,
        allowed: &mut usize,
    ) -> Result<usize, &'static str> {
        if *allowed == 0 || self.bytes > self.max_bytes / 4 * 3 {
            return Err(NO_ROOM);
        }
        let mut topic = Topic::new(range);
        let loaded = topic.load(state);
        *allowed = allowed.saturating_sub(topic.bytes());
        loaded?;
        self.bytes += topic.bytes();
        let id = self.subjects.insert(Subject {
            topic,
            members: Vec::new(),
            current: 0,
        });
        self.index.lock().insert(&self.subjects[id].topic.range, id);
        Ok(id)
    }

    fn add_view(&mut self, stream: StreamId, id: usize, spec: ViewSpec) {
        self.change_topic(id, Topic::renew_base);
        let subject = &mut self.subjects[id];
        // A reader that is ahead has been on another history.
        let known = Some(spec.known).filter(|&known| known <= self.head);
        let view = self.views.insert(View {
            stream,
            number: spec.number,
            subject: id,
            seat: subject.members.len(),
            place: Place::Knowing(known.unwrap_or(Revision(0))),
            base: 0,
            is_patient: spec.is_patient,
            is_pressed: false,
            _guard: spec.guard,
        });
        (self.audiences).join(&subject.topic.range, subject.members.len());
        subject.members.push(view);
        let stream = &mut self.streams[stream.0];
        let replaced = stream.by_number.insert(spec.number, view);
        assert!(replaced.is_none(), "the number is free");
        stream.owed.push(view);
    }

    /// Ends a view, if there is one, and tells its reader nothing.
    pub fn drop_view(&mut self, stream: StreamId, number: u32) {
        let stream = &mut self.streams[stream.0];
        stream.ended.retain(|(ended, _)| *ended != number);
        if let Some(view) = stream.by_number.remove(&number) {
            stream.owed.retain(|&owed| owed != view);
            self.remove(view);
        }
    }

    /// Ends a view, if it has begun, and has the next fill say why.
    pub fn end(&mut self, stream: StreamId, number: u32, reason: &str) {
        self.drop_view(stream, number);
        (self.streams[stream.0].ended).push((number, reason.to_owned()));
        self.make_due(stream, Pace::AtOnce);
    }

    fn remove(&mut self, view: usize) {
        let id = self.views[view].subject;
        if self.views[view].seat < self.subjects[id].current {
            self.subjects[id].current -= 1;
            self.reseat(view, self.subjects[id].current);
        }
        self.reseat(view, self.subjects[id].members.len() - 1);
        self.views.remove(view);
        let subject = &mut self.subjects[id];
        subject.members.pop();
        (self.audiences).leave(&subject.topic.range, subject.members.len());
        if subject.members.is_empty() {
            let topic = self.subjects.remove(id).topic;
            self.index.lock().remove(&topic.range);
            self.bytes -= topic.bytes();
        }
    }

    /// Swaps a view with whichever member of its subject has `seat`.
    fn reseat(&mut self, view: usize, seat: usize) {
        let former = std::mem::replace(&mut self.views[view].seat, seat);
        let members = &mut self.subjects[self.views[view].subject].members;
        members.swap(former, seat);
        self.views[members[former]].seat = former;
    }

    fn change_topic<R>(&mut self, id: usize, change: impl FnOnce(&mut Topic) -> R) -> R {
        let topic = &mut self.subjects[id].topic;
        self.bytes -= topic.bytes();
        let outcome = change(topic);
        self.bytes += topic.bytes();
        outcome
    }

    fn make_due(&mut self, id: StreamId, pace: Pace) {
        let due = &mut self.streams[id.0].due[usize::from(pace.presses())];
        if due.is_none_or(|due| pace < due) {
            *due = Some(pace);
            self.due.push_back((id, pace));
        }
    }

    /// The owner of a stream that has become due, or due sooner, since it was last filled.
    pub fn take_due(&mut self) -> Option<(&T, Pace)> {
        loop {
            let (id, pace) = self.due.pop_front()?;
            if (self.streams.get(id.0)).is_some_and(|stream| stream.due.contains(&Some(pace))) {
                return Some((&self.streams[id.0].owner, pace));
            }
        }
    }
}
