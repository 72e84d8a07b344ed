//! The message inside a view file.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use prost::Message;

use crate::{KeyRange, KeyValue, Revision};

#[derive(Message)]
pub(crate) struct Saved {
    #[prost(fixed64, tag = "1")]
    pub cluster: u64,
    #[prost(string, repeated, tag = "2")]
    pub endpoints: Vec<String>,
    /// The views hold every change before this Unix time.
    #[prost(uint64, tag = "3")]
    pub confirmed_ms: u64,
    #[prost(message, repeated, tag = "4")]
    pub views: Vec<SavedView>,
}

#[derive(Message)]
pub(crate) struct SavedView {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    range_end: Bytes,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(message, repeated, tag = "4")]
    pub entries: Vec<KeyValue>,
}

impl Saved {
    pub fn new(cluster: u64, confirmed: SystemTime, views: Vec<SavedView>) -> Self {
        let confirmed = confirmed.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            cluster,
            endpoints: Vec::new(),
            confirmed_ms: confirmed.as_millis() as u64,
            views,
        }
    }

    /// `None` if it is from the future.
    pub fn age(&self) -> Option<Duration> {
        UNIX_EPOCH
            .elapsed()
            .ok()?
            .checked_sub(Duration::from_millis(self.confirmed_ms))
    }

    pub fn view(&self, range: &KeyRange) -> Option<&SavedView> {
        let (key, range_end) = range.clone().into_wire();
        self.views
            .iter()
            .find(|view| view.key == key && view.range_end == range_end)
    }
}

impl SavedView {
    pub fn new(range: &KeyRange, revision: Revision, entries: Vec<KeyValue>) -> Self {
        let (key, range_end) = range.clone().into_wire();
        Self {
            key,
            range_end,
            revision: revision.0,
            entries,
        }
    }
}
