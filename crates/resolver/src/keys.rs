//! The copy of a prefix whose keys are served as they are.

use bytes::Bytes;
use tidewater_client::{
    Client, Event, EventType, KeyRange, KeyValue, Result, Revision, mirror,
    wire::{Method, pb},
};

use crate::list::{Changes, Entries};

/// The most that one prefix may have. It bounds both the copy and an answer.
const MAX_BYTES: usize = 32 << 20;
/// About what an entry takes besides its key and value.
const ENTRY_BYTES: usize = 200;
const LEAST_PAGE_KEYS: i64 = 8;
const MOST_PAGE_KEYS: i64 = 128;
const SMALL_PAGE_BYTES: usize = 1 << 20;

/// A copy shares the original's memory.
pub type Keys = imbl::OrdMap<Bytes, KeyValue>;

#[derive(Default)]
pub struct KeyCopy {
    pub entries: Keys,
    pub changes: Changes,
    bytes: usize,
}

impl KeyCopy {
    pub fn listed(entries: Entries, revision: Revision) -> Self {
        Self {
            bytes: entries.values().map(size_of).sum(),
            entries: entries.into_iter().collect(),
            changes: Changes::listed_at(revision),
        }
    }

    pub fn apply(&mut self, events: &[Event]) {
        for event in events {
            let Some(entry) = &event.kv else { continue };
            self.changes.latest = Revision(entry.mod_revision);
            if let Some(former) = self.entries.remove(&entry.key) {
                self.bytes -= size_of(&former);
            }
            match event.r#type() {
                EventType::Put => {
                    self.bytes += size_of(entry);
                    (self.entries).extend(mirror::index(std::slice::from_ref(entry)));
                }
                EventType::Delete => self.changes.removal = self.changes.latest,
            }
        }
    }

    pub fn is_too_large(&self) -> bool {
        self.bytes > MAX_BYTES
    }
}

/// Whether a copy of the range would be within the limit. A scan's first page alone may be far
/// past it, so these pages grow only while they are small.
pub async fn fit(client: &Client, range: KeyRange) -> Result<bool> {
    let (key, range_end) = range.into_wire();
    let mut request = pb::RangeRequest {
        key,
        range_end,
        limit: LEAST_PAGE_KEYS,
        ..Default::default()
    };
    let mut total = 0;
    loop {
        let page: pb::RangeResponse = client.read(Method::Range, &request).await?;
        let bytes: usize = page.kvs.iter().map(size_of).sum();
        total += bytes;
        let Some(last) = page.kvs.last().filter(|_| page.more && total <= MAX_BYTES) else {
            return Ok(total <= MAX_BYTES);
        };
        request.key = [&last.key[..], &[0]].concat().into();
        request.limit = match bytes < SMALL_PAGE_BYTES {
            true => MOST_PAGE_KEYS.min(request.limit * 2),
            false => LEAST_PAGE_KEYS,
        };
    }
}

fn size_of(entry: &KeyValue) -> usize {
    entry.key.len() + entry.value.len() + ENTRY_BYTES
}
