//! Writes what a stream is owed, a budget at a time, and moves its cursors.

use tidewater_state::Record;
use tidewater_storage::{History, Long, Page, Query};
use tidewater_wire::{Revision, planted::Bug};

use super::{Hub, Position, StreamId};
use crate::{
    LongRevision, Output, Selection,
    event::{event_len, wanted_prev},
    latest::Latest,
    output::NO_WATCH,
    spec::Options,
};

/// A fill stops after this many watches, since a filtered one writes nothing.
const FILL_WATCHES: usize = 256;
/// Or once it has looked at this many changes, whether or not it wrote them.
const FILL_EFFORT: usize = 2048;
/// The size of one read from the disk, far below the 4 MiB that stock clients accept.
const FETCH_BYTES: usize = 256 << 10;
/// First reads go ahead of later ones. At full size, those of busy ranges would hold up the quiet
/// ranges that need only one.
const FIRST_FETCH_BYTES: usize = 4 << 10;

/// A read from the disk that one of a stream's watches waits for.
#[derive(Debug)]
pub struct Fetch {
    pub query: Query,
    /// The watch's first read. Serving these first keeps short catch-ups ahead of long ones.
    pub first: bool,
    options: Options,
}

impl Fetch {
    /// What to read instead, if the first revision that it asks for is long.
    pub fn first_revision(&self) -> Selection {
        Selection::new(
            self.query.after.next(),
            self.query.range.clone(),
            self.options,
        )
    }
}

impl<T> Hub<T> {
    /// Writes some of what the stream is owed. Returns whether to call again without waiting.
    /// Follow it with [`Hub::next_fetch`].
    pub fn fill(&mut self, stream: StreamId, history: &History, out: &mut Output) -> bool {
        self.streams[stream.0].due = None;
        let mut effort = 0;
        for _ in 0..FILL_WATCHES {
            if out.len() >= out.step_bytes() || effort >= FILL_EFFORT {
                break;
            }
            let Some(slot) = self.streams[stream.0].owed.pop_front() else {
                break;
            };
            if !self.free_if_ended(slot) {
                self.advance(slot, history, out, &mut effort);
            }
        }
        while !self.streams[stream.0].fetching
            && let Some(&slot) = self.streams[stream.0].behind.front()
            && self.free_if_ended(slot)
        {
            self.streams[stream.0].behind.pop_front();
        }
        self.answer_progress_request(stream, out);
        !self.streams[stream.0].owed.is_empty()
    }

    /// Whether any of the stream's watches needs the disk.
    pub fn is_behind(&self, stream: StreamId) -> bool {
        !self.streams[stream.0].behind.is_empty()
    }

    /// The stream's next read from the disk, unless one is under way. Call it straight after
    /// [`Hub::fill`], and answer it with [`Hub::fetched`].
    pub fn next_fetch(&mut self, stream: StreamId) -> Option<Fetch> {
        let stream = &mut self.streams[stream.0];
        let slot = *stream.behind.front().filter(|_| !stream.fetching)?;
        stream.fetching = true;
        let first = !std::mem::replace(&mut self.watches[slot].fetched, true);
        let max_bytes = if first {
            FIRST_FETCH_BYTES
        } else {
            FETCH_BYTES
        };
        let query = self.query(slot, max_bytes);
        let options = self.watches[slot].options;
        Some(Fetch {
            query,
            first,
            options,
        })
    }

    /// Takes the answer to a [`Fetch`]: the page, or the oldest start that compaction has left.
    /// Follow it with [`Hub::fill`].
    pub fn fetched(&mut self, stream: StreamId, page: Result<Page, Revision>, out: &mut Output) {
        let Some(slot) = self.end_fetch(stream) else {
            return;
        };
        match page {
            Ok(page) => self.write_page(slot, &page, out),
            Err(oldest) => {
                let id = self.watches[slot].id;
                out.compacted(id, self.head, oldest);
                self.streams[stream.0].by_id.remove(&id);
                self.end(slot);
            }
        }
    }

    /// The same for [`Fetch::first_revision`].
    pub fn fetched_long(&mut self, stream: StreamId, long: &LongRevision, out: &mut Output) {
        if let Some(slot) = self.end_fetch(stream) {
            let watch = &mut self.watches[slot];
            assert_eq!(long.revision, watch.sent.next(), "it is what was asked for");
            watch.note_events(out.long_events(watch.id, watch.options, long));
            watch.sent = long.revision;
        }
    }

    /// Returns the watch that fetched, unless it has ended meanwhile.
    fn end_fetch(&mut self, stream: StreamId) -> Option<usize> {
        let stream = &mut self.streams[stream.0];
        assert!(std::mem::take(&mut stream.fetching), "nothing was fetched");
        let slot = stream.behind.pop_front().expect("the watch that fetched");
        stream.owed.push_back(slot);
        (self.watches[slot].position != Position::Ended).then_some(slot)
    }

    /// Asks for one progress notice for the whole stream. [`Hub::fill`] writes it as soon as every
    /// watch is current, so that it never overtakes an event that it covers.
    pub fn request_progress(&mut self, stream: StreamId) {
        self.streams[stream.0].progress_requested = true;
    }

    /// Writes a progress notice for each current watch that asked for them and has had no event
    /// since the last call.
    pub fn notify_idle(&mut self, stream: StreamId, out: &mut Output) {
        for &slot in self.streams[stream.0].by_id.values() {
            let watch = &mut self.watches[slot];
            let current = matches!(watch.position, Position::Waiting(_)) && watch.sent <= self.head;
            if std::mem::replace(&mut watch.idle, true) && current && watch.options.progress_notify
            {
                watch.notify(self.head, out);
            }
        }
    }

    /// Moves one cursor forward from memory, and puts the watch where it now belongs.
    fn advance(&mut self, slot: usize, history: &History, out: &mut Output, effort: &mut usize) {
        let watch = &self.watches[slot];
        let stream = watch.stream;
        if watch.sent < self.groups[watch.group].floor || !self.write_latest(slot, out, effort) {
            let query = self.query(slot, out.step_bytes());
            let Some(page) = history.read_recent_counting(&query, effort) else {
                return self.streams[stream.0].behind.push_back(slot);
            };
            self.write_page(slot, &page, out);
        }
        let watch = &mut self.watches[slot];
        let passing = &mut self.streams[stream.0].passing;
        if let Some(passed) = passing.take_if(|it| it.slot == slot && it.last <= watch.sent) {
            let id = watch.id;
            watch.notify(watch.sent.min(self.head), out);
            // An ended watch is freed from the queue.
            self.streams[stream.0].owed.push_back(slot);
            self.cancel(stream, id, &passed.reason, out);
        } else if watch.sent < self.head {
            self.streams[stream.0].owed.push_back(slot);
        } else {
            if watch.needs_reminder(self.horizon) {
                watch.remind(self.head, out);
            } else if watch.is_stranded() {
                watch.settle_first_place(&self.groups[watch.group].range, history);
            }
            let waiting = &mut self.groups[watch.group].waiting;
            watch.position = Position::Waiting(waiting.len());
            waiting.push(slot);
        }
    }

    /// False, with nothing written, if the next revision is long, or a previous value that the watch
    /// wants is not loaded yet.
    fn write_latest(&mut self, slot: usize, out: &mut Output, effort: &mut usize) -> bool {
        let watch = &mut self.watches[slot];
        let latest = &self.groups[watch.group].latest;
        let start = latest.first_after(watch.sent);
        let end = if start == latest.len() {
            start
        } else if let Some(events) = latest.encoded(start, out.step_bytes())
            && out.try_copy(watch.id, watch.options, &events)
        {
            watch.note_events(Some(events.last));
            start + events.count
        } else {
            let Some(end) = end_of_fill(latest, start, watch.options, out.step_bytes()) else {
                return false;
            };
            watch.note_events(out.events(watch.id, watch.options, latest.changes(start..end)));
            *effort += end - start;
            end
        };
        watch.sent = if end < latest.len() {
            latest.revision(end - 1)
        } else {
            watch.sent.max(self.head)
        };
        true
    }

    fn write_page(&mut self, slot: usize, page: &Page, out: &mut Output) {
        let watch = &mut self.watches[slot];
        let dropped =
            Bug::DroppedEvent.is_planted() && page.through >= self.groups[watch.group].floor;
        let changes = page
            .changes
            .iter()
            .take(page.changes.len().saturating_sub(dropped.into()));
        watch.note_events(out.events(watch.id, watch.options, changes));
        let after = std::mem::replace(&mut watch.sent, page.through);
        // Most who resume were current, so the next one on this range need not read the quiet stretch.
        let floor = &mut self.groups[watch.group].floor;
        if (after..=page.through).contains(floor) {
            let revisions = page.changes.iter().map(|it| it.record.mod_revision());
            *floor = revisions
                .take_while(|it| it <= floor)
                .last()
                .unwrap_or(after);
        }
    }

    fn query(&self, slot: usize, max_bytes: usize) -> Query {
        let watch = &self.watches[slot];
        Query {
            range: self.groups[watch.group].range.clone(),
            after: watch.sent,
            through: self.head,
            max_bytes,
            want_prev: watch.options.prev_kv,
        }
    }

    fn answer_progress_request(&mut self, stream: StreamId, out: &mut Output) {
        let stream = &mut self.streams[stream.0];
        if !stream.progress_requested || !stream.owed.is_empty() || !stream.behind.is_empty() {
            return;
        }
        stream.progress_requested = false;
        // Clients move every cursor to the notice, which would move a future start backwards.
        let started = |&slot: &usize| self.watches[slot].sent <= self.head;
        if !stream.by_id.is_empty() && stream.by_id.values().all(started) {
            out.progress(NO_WATCH, self.head);
        }
    }

    fn free_if_ended(&mut self, slot: usize) -> bool {
        let ended = self.watches[slot].position == Position::Ended;
        if ended {
            let stream = self.watches.remove(slot).stream;
            self.streams[stream.0].ended -= 1;
        }
        ended
    }
}

/// Where a fill that begins at `start` ends, which is before any long revision. `None` if it begins
/// with one, or a previous value in it is not loaded yet.
fn end_of_fill(latest: &Latest, start: usize, options: Options, most: usize) -> Option<usize> {
    let (mut end, mut bytes) = (start, 0);
    while end < latest.len() && bytes < most {
        let (first, bytes_before) = (end, bytes);
        while end < latest.len() && latest.revision(end) == latest.revision(first) {
            if wanted_prev(latest.change(end), options).is_some_and(Record::is_cold) {
                return None;
            }
            bytes += event_len(latest.change(end), options);
            end += 1;
            if Long::USUAL.is_passed_by(end - first, bytes - bytes_before) {
                return (first > start).then_some(first);
            }
        }
    }
    Some(end)
}
