//! Keeps the topics current, and marks the views that are owed something.

use tidewater_state::{Change, State};
use tidewater_storage::History;
use tidewater_wire::KeyRange;

use super::{NO_ROOM, Pace, Views};
use crate::Lane;

/// Changes matched in one call, so that a burst of them cannot keep the thread from its requests.
const FEED_SLICE: usize = 256;
/// Matches made in one call. Past this, it is cheaper to read every topic from the state.
const MAX_MATCHES: usize = 100_000;

impl<T> Views<T> {
    /// Applies a slice of the changes that history has gained, and says whether more are left. If it
    /// cannot give them, `state` is asked for, and must not be behind history for long.
    pub fn follow<S: std::ops::Deref<Target = State>>(
        &mut self,
        history: &History,
        state: impl FnOnce() -> S,
    ) -> bool {
        let newest = history.head();
        if newest <= self.head || self.subjects.is_empty() {
            self.head = self.head.max(newest);
            return false;
        }
        let applied = history.feed(self.head, FEED_SLICE, |changes, through| {
            self.apply_all(changes).then_some(through)
        });
        match applied.flatten() {
            Some(through) => self.head = through,
            None => self.reload(&state()),
        }
        self.head < newest
    }

    /// Returns false, having changed nothing, if they match too many topics.
    fn apply_all(&mut self, changes: &[&Change]) -> bool {
        let (mut ids, mut records) = (Vec::new(), Vec::new());
        let index = self.index.lock();
        for change in changes {
            index.matching(change.record.key(), &mut ids);
            if ids.len() > MAX_MATCHES {
                return false;
            }
            records.resize(ids.len(), &change.record);
        }
        drop(index);
        for (id, record) in ids.into_iter().zip(records) {
            // An earlier change may have ended it.
            if self.subjects.contains(id) {
                let applied = self.change_topic(id, |topic| topic.apply(record));
                let may_be_lock = record.is_tombstone() || record.lease().0 != 0;
                self.note_change(id, applied, may_be_lock);
            }
        }
        true
    }

    fn reload(&mut self, state: &State) {
        if state.revision() <= self.head {
            return;
        }
        for id in 0..self.subjects.capacity() {
            if self.subjects.contains(id) {
                match self.change_topic(id, |topic| topic.load(state)) {
                    Ok(false) => {}
                    loaded => self.note_change(id, loaded.map(drop), true),
                }
            }
        }
        self.head = state.revision();
    }

    fn note_change(&mut self, id: usize, outcome: Result<(), &str>, may_be_lock: bool) {
        let fits = (self.bytes <= self.max_bytes).then_some(()).ok_or(NO_ROOM);
        if let Err(reason) = outcome.and(fits) {
            for view in self.subjects[id].members.clone() {
                self.end(self.views[view].stream, self.views[view].number, reason);
            }
            return;
        }
        let subject = &mut self.subjects[id];
        let (range, members) = (&subject.topic.range, subject.members.len());
        let lane = self.audiences.lane(range, members, || may_be_lock);
        let current = std::mem::take(&mut subject.current);
        // Those who wait with an earlier change to a single key may not wait with this one.
        let is_pressing = matches!(range, KeyRange::Key(_)) && may_be_lock;
        for seat in 0..if is_pressing { members } else { current } {
            let member = self.subjects[id].members[seat];
            let view = &mut self.views[member];
            let pace = match lane {
                Lane::Direct => Pace::AtOnce,
                Lane::Key => Pace::Urgent,
                Lane::FanOut if view.is_patient => Pace::Patient,
                Lane::FanOut => Pace::Usual,
            };
            view.is_pressed |= pace.presses();
            let stream = view.stream;
            if seat < current {
                self.streams[stream.0].owed.push(member);
            }
            self.make_due(stream, pace);
        }
    }
}
