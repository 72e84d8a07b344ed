//! A local copy of a range.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{Client, Error, EventType, KeyRange, KeyValue, Result, Revision, Watch, WatchOptions};

/// The keys of a range as they were at one revision, brought forward by [`View::changed`].
///
/// It lists the range and then watches it. If it falls behind compaction, it lists it again.
pub struct View {
    client: Client,
    range: KeyRange,
    entries: BTreeMap<Bytes, KeyValue>,
    watch: Watch,
}

impl Client {
    /// Reads a range, and keeps following it.
    pub async fn view(&self, range: KeyRange) -> Result<View> {
        let listing = self.list(range.clone()).await?;
        let options = WatchOptions {
            from: Some(listing.revision.next()),
            previous_values: false,
        };
        Ok(View {
            client: self.patient(),
            watch: self.watch(range.clone(), options).await?,
            range,
            entries: listing.entries.into_iter().map(keyed).collect(),
        })
    }
}

impl View {
    /// The keys, in order.
    pub fn entries(&self) -> &BTreeMap<Bytes, KeyValue> {
        &self.entries
    }

    /// The revision that [`Self::entries`] shows.
    pub fn revision(&self) -> Revision {
        self.watch.through()
    }

    /// Waits until the keys have changed, through any outage. Cancelling the wait loses nothing.
    pub async fn changed(&mut self) -> Result<()> {
        loop {
            let changed = match self.watch.next().await {
                Ok(changes) => {
                    let any = !changes.events.is_empty();
                    for event in changes.events {
                        let kind = event.r#type();
                        let (key, entry) = keyed(event.kv.unwrap_or_default());
                        match kind {
                            EventType::Put => self.entries.insert(key, entry),
                            EventType::Delete => self.entries.remove(&key),
                        };
                    }
                    any
                }
                Err(Error::Compacted { .. }) => {
                    let fresh = self.client.view(self.range.clone()).await?;
                    std::mem::replace(self, fresh).entries != self.entries
                }
                Err(error) => return Err(error),
            };
            if changed {
                return Ok(());
            }
        }
    }
}

/// Copies the bytes, so that one long-lived key does not pin the whole reply that it came in.
fn keyed(entry: KeyValue) -> (Bytes, KeyValue) {
    let key = Bytes::copy_from_slice(&entry.key);
    let entry = KeyValue {
        key: key.clone(),
        value: Bytes::copy_from_slice(&entry.value),
        ..entry
    };
    (key, entry)
}
