//! The copy of a prefix whose keys are served as they are.

use bytes::Bytes;
use tidewater_client::{Client, Event, EventType, KeyRange, KeyValue, Result, Revision, mirror};

use crate::list::{Changes, Entries};

/// The most that one prefix may have. It bounds both the copy and an answer.
const MAX_BYTES: usize = 32 << 20;
/// About what an entry takes besides its key and value.
const ENTRY_BYTES: usize = 200;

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

/// Whether a copy of the range would be within the limit. It keeps one page at a time.
pub async fn fit(client: &Client, range: KeyRange) -> Result<bool> {
    let (mut scan, mut bytes) = (client.scan(range, None), 0);
    while bytes <= MAX_BYTES
        && let Some(page) = scan.next_page().await?
    {
        bytes += page.entries.iter().map(size_of).sum::<usize>();
    }
    Ok(bytes <= MAX_BYTES)
}

fn size_of(entry: &KeyValue) -> usize {
    entry.key.len() + entry.value.len() + ENTRY_BYTES
}
