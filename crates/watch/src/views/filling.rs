//! Writes what a stream's views are owed, as the `updates` of an `AttachResponse`.

use prost::{Message, encoding};
use tidewater_wire::{attach::ViewUpdate, frame};

use super::{NO_ROOM, Views, topic::Place};
use crate::StreamId;

/// `AttachResponse.updates`.
const UPDATES: u32 = 5;
/// `ViewUpdate.entries`.
const ENTRIES: u32 = 3;

impl<T> Views<T> {
    /// Brings each of the stream's views to [`Views::head`]. It ends those whose updates would take
    /// `out` past `max_bytes`. Returns how many it has ended, for any reason, since the last call.
    pub fn fill(&mut self, id: StreamId, max_bytes: usize, out: &mut Vec<u8>) -> usize {
        let mut owed = std::mem::take(&mut self.streams[id.0].owed);
        for view in owed.drain(..) {
            let start = out.len();
            self.write_update(view, out);
            if out.len() > max_bytes {
                out.truncate(start);
                self.end(id, self.views[view].number, NO_ROOM);
                continue;
            }
            let subject = &mut self.subjects[self.views[view].subject];
            subject.current += 1;
            let seat = subject.current - 1;
            self.reseat(view, seat);
        }
        let stream = &mut self.streams[id.0];
        (stream.owed, stream.due) = (owed, None);
        let count = stream.ended.len();
        for (view, ended) in stream.ended.drain(..) {
            let update = ViewUpdate {
                view,
                ended,
                ..ViewUpdate::default()
            };
            encoding::message::encode(UPDATES, &update, out);
        }
        count
    }

    fn write_update(&mut self, view: usize, out: &mut Vec<u8>) {
        let view = &mut self.views[view];
        let (topic, entries) = (&self.subjects[view.subject].topic, &mut self.entries);
        let place = std::mem::replace(&mut view.place, topic.place());
        entries.clear();
        topic.write(place, entries);
        if entries.is_empty() && matches!(place, Place::At(_)) {
            return;
        }
        let (base, base_number) = topic.base();
        let has_base = std::mem::replace(&mut view.base, base_number) == base_number;
        let update = ViewUpdate {
            view: view.number,
            base: (!has_base).then(|| base.clone()),
            ..ViewUpdate::default()
        };
        let entries_len = 1 + encoding::encoded_len_varint(entries.len() as u64) + entries.len();
        frame::open_field(UPDATES, update.encoded_len() + entries_len, out);
        update.encode_raw(out);
        frame::open_field(ENTRIES, entries.len(), out);
        out.extend_from_slice(entries);
    }
}
