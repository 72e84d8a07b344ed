//! The copy of a prefix whose keys are served as they are.

use bytes::Bytes;
use tidewater_client::{Event, EventType, KeyValue, Revision, mirror};

use crate::list::{Changes, Entries};

/// A copy shares the original's memory.
pub type Keys = imbl::OrdMap<Bytes, KeyValue>;

#[derive(Default)]
pub struct KeyCopy {
    pub entries: Keys,
    pub changes: Changes,
}

impl KeyCopy {
    pub fn listed(entries: Entries, revision: Revision) -> Self {
        Self {
            entries: entries.into_iter().collect(),
            changes: Changes::listed_at(revision),
        }
    }

    pub fn apply(&mut self, events: &[Event]) {
        for event in events {
            let Some(entry) = &event.kv else { continue };
            self.changes.latest = Revision(entry.mod_revision);
            match event.r#type() {
                EventType::Put => (self.entries).extend(mirror::index(std::slice::from_ref(entry))),
                EventType::Delete => {
                    self.entries.remove(&entry.key);
                    self.changes.removal = self.changes.latest;
                }
            }
        }
    }
}
