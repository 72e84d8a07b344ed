//! Writes what a stream's views are owed, as the `updates` of an `AttachResponse`.

use prost::{Message, encoding};
use tidewater_wire::{attach::ViewUpdate, frame};

use super::{NO_ROOM, Views, topic::Place};
use crate::StreamId;

/// `AttachResponse.updates`.
const UPDATES: u32 = 5;
/// `AttachResponse.partial`.
const PARTIAL: u32 = 6;
/// `ViewUpdate.entries`.
const ENTRIES: u32 = 3;

impl<T> Views<T> {
    /// Brings the stream's views to [`Views::head`]: all, or `only_pressed` ones. It ends those whose updates
    /// would take `out` past `max_bytes`. Returns how many have ended, for any reason, since the last call.
    pub fn fill(
        &mut self,
        id: StreamId,
        only_pressed: bool,
        max_bytes: usize,
        out: &mut Vec<u8>,
    ) -> usize {
        let (mut owed, bare) = (std::mem::take(&mut self.streams[id.0].owed), out.len());
        let mut left = 0;
        for place in 0..owed.len() {
            let view = owed[place];
            if !std::mem::take(&mut self.views[view].is_pressed) && only_pressed {
                owed[left] = view;
                left += 1;
                continue;
            }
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
        owed.truncate(left);
        (stream.owed, stream.due) = (owed, [stream.due[0].filter(|_| left > 0), None]);
        let count = stream.ended.len();
        for (view, ended) in stream.ended.drain(..) {
            let update = ViewUpdate {
                view,
                ended,
                ..ViewUpdate::default()
            };
            encoding::message::encode(UPDATES, &update, out);
        }
        if left > 0 && out.len() > bare {
            encoding::bool::encode(PARTIAL, &true, out);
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
