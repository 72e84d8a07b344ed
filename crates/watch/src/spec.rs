//! What a client asks a watch to do.

use bytes::Bytes;
use tidewater_state::Change;
use tidewater_wire::{KeyRange, Revision, pb, pb::watch_create_request::FilterType};

/// A request for one watch.
#[derive(Clone, Debug)]
pub struct WatchSpec {
    pub range: KeyRange,
    /// The first revision to deliver. `None` means the next one.
    pub start: Option<Revision>,
    /// Whether it asks to count against no tenant's limit.
    pub is_unlimited: bool,
    /// An id of the client's choosing.
    pub(crate) id: Option<i64>,
    pub(crate) options: Options,
}

/// What a client's library does about a broken stream, which decides what it must be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resumption {
    /// It may resume from the header of any reply, so none may be ahead of the watch. It gets no
    /// reply without events that it did not ask for, in case it takes one for a change.
    Unknown,
    /// It resumes by itself from the last revision that it was told of, and understands a progress
    /// notice that it did not ask for.
    Unprompted,
    /// It does not resume, and reads the header of "created" as the store's revision: if that is
    /// before its start, it gives the watch up.
    Never,
    /// A proxy has replaced its name, so only the request can tell.
    Hidden,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Options {
    pub puts: bool,
    pub deletes: bool,
    pub prev_kv: bool,
    /// The compaction point at the watch's creation. What was replaced there counts as gone,
    /// though history still has it: Kubernetes expects a watch from that point to lack it.
    pub compacted: Revision,
    pub fragment: bool,
    pub progress_notify: bool,
    pub resumption: Resumption,
}

impl Options {
    /// What nearly every watch asks for.
    pub const PLAIN: Self = Self {
        puts: true,
        deletes: true,
        prev_kv: false,
        compacted: Revision(0),
        fragment: false,
        progress_notify: false,
        resumption: Resumption::Unknown,
    };

    /// Whether its events are those of [`Options::PLAIN`].
    pub fn has_plain_events(self) -> bool {
        self.puts && self.deletes && !self.prev_kv
    }

    pub fn takes_reminders(self) -> bool {
        self.progress_notify || self.resumption == Resumption::Unprompted
    }

    pub fn wants(self, change: &Change) -> bool {
        if change.record.is_tombstone() {
            self.deletes
        } else {
            self.puts
        }
    }
}

impl WatchSpec {
    pub fn for_client(mut self, resumption: Resumption) -> Self {
        self.options.resumption = resumption;
        self
    }

    /// The revision in the header of "created".
    pub(crate) fn stamp(&self, head: Revision) -> Revision {
        let Options {
            puts,
            deletes,
            prev_kv,
            fragment,
            progress_notify,
            ..
        } = self.options;
        let is_as_cpp_asks = puts && deletes && prev_kv && !fragment && !progress_notify;
        let stamp = match (self.start, self.options.resumption) {
            (None, _) | (_, Resumption::Never) => head,
            // Of the libraries that can ask so, none resumes from after it.
            (Some(start), Resumption::Hidden) if is_as_cpp_asks => start,
            (Some(start), _) => start.previous(),
        };
        stamp.clamp(Revision(0), head)
    }

    pub fn wants_progress(&self) -> bool {
        self.options.progress_notify
    }
}

impl From<&pb::WatchCreateRequest> for WatchSpec {
    fn from(request: &pb::WatchCreateRequest) -> Self {
        let key = match &request.key[..] {
            [] => Bytes::from_static(&[0]),
            _ => request.key.clone(),
        };
        let allows = |filter: FilterType| !request.filters.contains(&(filter as i32));
        Self {
            range: KeyRange::new(key, request.range_end.clone()),
            start: (request.start_revision != 0).then_some(Revision(request.start_revision)),
            is_unlimited: request.unlimited,
            id: (request.watch_id != 0).then_some(request.watch_id),
            options: Options {
                puts: allows(FilterType::Noput),
                deletes: allows(FilterType::Nodelete),
                prev_kv: request.prev_kv,
                fragment: request.fragment,
                progress_notify: request.progress_notify,
                ..Options::PLAIN
            },
        }
    }
}
