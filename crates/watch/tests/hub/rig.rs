//! A store small enough that cursors reach its disk, and a client that decodes what it is sent.

use std::{collections::BTreeMap, time::Duration};

use prost::Message;
use tidewater_state::{Change, Record};
use tidewater_storage::{History, HistoryError, HistoryOptions, Long, MemDisk};
use tidewater_watch::{Hub, LongRevision, Output, StreamId};
use tidewater_wire::{LeaseId, Revision, frame::Deframer, pb};

pub const FRAGMENT_BYTES: usize = 1000;

pub struct Rig {
    pub history: History,
    pub hub: Hub<StreamNumber>,
    pub log: Vec<Change>,
    live: BTreeMap<String, Record>,
    now: Duration,
    /// Which revisions from the disk count as long.
    pub long: Long,
}

pub type StreamNumber = usize;

impl Rig {
    pub fn new() -> Self {
        Self::keeping(16 << 20)
    }

    pub fn keeping(kept_bytes: usize) -> Self {
        let options = HistoryOptions {
            segment_bytes: 16 << 10,
            recent_bytes: 8 << 10,
            chunk_changes: 4,
            compaction_grace: Duration::ZERO,
            ..HistoryOptions::default()
        };
        Self::with(options, kept_bytes)
    }

    pub fn with(options: HistoryOptions, kept_bytes: usize) -> Self {
        let history = History::open(MemDisk::new().disk(), options, Revision(1), Revision(-1));
        Self {
            history: history.unwrap(),
            hub: Hub::keeping(Revision(1), kept_bytes),
            log: Vec::new(),
            live: BTreeMap::new(),
            now: Duration::from_secs(1),
            long: Long::USUAL,
        }
    }

    /// One revision. A size of zero deletes the key, if it exists.
    pub fn write<'a>(&mut self, writes: impl IntoIterator<Item = (&'a str, usize)>) -> Revision {
        let revision = self.history.head().next();
        let mut changes = Vec::new();
        for (key, size) in writes {
            let prev = self.live.remove(key);
            let record = match size {
                0 if prev.is_none() => continue,
                0 => Record::tombstone(key.as_bytes(), revision),
                _ => Record::new(
                    key.as_bytes(),
                    &vec![b'v'; size],
                    revision,
                    revision,
                    1,
                    LeaseId(0),
                ),
            };
            if size > 0 {
                self.live.insert(key.to_owned(), record.clone());
            }
            changes.push(Change { record, prev });
        }
        self.log.extend(changes.iter().cloned());
        self.history.append(changes);
        self.history.head()
    }

    pub fn follow(&mut self) {
        while self.hub.follow(&self.history) {}
    }

    /// Seals, and unlinks what is compacted.
    pub fn maintain(&mut self) {
        for _ in 0..4 {
            self.now += Duration::from_secs(1);
            self.history.maintain(self.now).unwrap();
        }
    }

    pub fn create(
        &mut self,
        stream: StreamId,
        request: &pb::WatchCreateRequest,
    ) -> Vec<pb::WatchResponse> {
        let oldest = self.history.oldest();
        responses(|out| self.hub.create(stream, &request.into(), oldest, out))
    }

    /// Tells the hub what the live keys say of the stream's newest watch.
    pub fn skip_unchanged(&mut self, stream: StreamId) {
        self.hub.skip_unchanged(stream, |key| {
            let live = self.live.get(str::from_utf8(key).unwrap())?;
            Some((live.mod_revision(), self.history.head()))
        });
    }

    /// Fills the stream, with every read from the disk, until it is owed nothing.
    pub fn drain(&mut self, stream: StreamId) -> Vec<pb::WatchResponse> {
        let (mut sent, mut more) = (Vec::new(), true);
        while more {
            sent.extend(responses(|out| {
                more = self.hub.fill(stream, &self.history, out);
                if let Some(fetch) = self.hub.next_fetch(stream) {
                    match self.history.read_until(&fetch.query, self.long) {
                        Ok(page) if page.through == fetch.query.after => {
                            let selection = fetch.first_revision();
                            let page = self.history.read(&selection.query()).unwrap();
                            let long = LongRevision::new(&selection, page, FRAGMENT_BYTES);
                            self.hub.fetched_long(stream, &long, out);
                        }
                        page => self.hub.fetched(stream, page.map_err(oldest_left), out),
                    }
                    more = true;
                }
            }));
        }
        sent
    }
}

pub fn read(
    history: &History,
    fetch: &tidewater_watch::Fetch,
) -> Result<tidewater_storage::Page, Revision> {
    history.read(&fetch.query).map_err(oldest_left)
}

fn oldest_left(error: HistoryError) -> Revision {
    match error {
        HistoryError::Compacted { oldest } => oldest,
        other => panic!("{other}"),
    }
}

pub fn responses(write: impl FnOnce(&mut Output)) -> Vec<pb::WatchResponse> {
    let mut out = Output::new(pb::ResponseHeader::default(), FRAGMENT_BYTES);
    write(&mut out);
    let mut messages = Deframer::new(usize::MAX);
    messages.push(out.into_bytes().freeze());
    let decoded = std::iter::from_fn(|| messages.next_message().unwrap())
        .map(|message| pb::WatchResponse::decode(message).unwrap())
        .collect();
    assert!(messages.is_empty());
    decoded
}

pub fn watch(key: &str, range_end: &str, start_revision: i64) -> pb::WatchCreateRequest {
    pb::WatchCreateRequest {
        key: key.to_owned().into(),
        range_end: range_end.to_owned().into(),
        start_revision,
        ..Default::default()
    }
}

pub fn revisions(responses: &[pb::WatchResponse]) -> Vec<i64> {
    let events = responses.iter().flat_map(|response| &response.events);
    events
        .map(|event| event.kv.as_ref().unwrap().mod_revision)
        .collect()
}
