//! What a client asks a watch to do.

use aws_lc_rs::digest;
use bytes::Bytes;
use tidewater_state::{Change, QuietSpans, WatchedId};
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
    /// See [`WatchSpec::past_quiet_span`].
    pub(crate) quiet_through: Option<Revision>,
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
    /// It resumes so too, but would hand such a notice to a program that expects events.
    Exposed,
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

    /// Whether [quiet spans](tidewater_state::QuietSpans) keep its place, in place of reminders.
    pub fn rests_on_spans(self) -> bool {
        !self.progress_notify && self.resumption == Resumption::Exposed
    }

    /// The hash is a cryptographic one, or a tenant could pass its quiet range off as another's.
    pub fn watched_id(self, range: &KeyRange) -> WatchedId {
        let (kind, key, end): (u8, &[u8], &[u8]) = match range {
            KeyRange::Key(key) => (0, key, &[]),
            KeyRange::Between(key, end) => (1, key, end),
            KeyRange::From(key) => (2, key, &[]),
        };
        let mut hash = digest::Context::new(&digest::SHA256);
        hash.update(&[kind, self.puts.into(), self.deletes.into()]);
        hash.update(&(key.len() as u64).to_le_bytes());
        hash.update(key);
        hash.update(end);
        let hash = hash.finish();
        let half = hash.as_ref().first_chunk().expect("it has 32 bytes");
        WatchedId(u128::from_le_bytes(*half))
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

    /// The same watch, if it starts before `oldest` and a quiet span may carry it beyond.
    pub fn past_quiet_span(
        &self,
        oldest: Revision,
        spans: impl FnOnce() -> QuietSpans,
    ) -> Option<Self> {
        let is_compacted = |start: &Revision| (Revision(1)..oldest).contains(start);
        let start = (self.start.filter(is_compacted)).filter(|_| self.options.rests_on_spans())?;
        let watched = self.options.watched_id(&self.range);
        Some(Self {
            quiet_through: Some(spans().quiet_through(watched, start.previous())),
            ..self.clone()
        })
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
            quiet_through: None,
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
