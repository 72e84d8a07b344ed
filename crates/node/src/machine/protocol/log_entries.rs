//! The messages with which a node asks its peers for entries that its log has lost.

use bytes::Bytes;
use prost::Message;
use tidewater_storage::{Entry, LogGap, Position};
use tidewater_wire::{LogIndex, Term};

use crate::machine::disk::identity::Identity;

/// A [`LogGap`], and whose it is.
#[derive(Clone, Message)]
pub(crate) struct Wanted {
    #[prost(fixed64, tag = "1")]
    pub cluster: u64,
    #[prost(fixed64, tag = "2")]
    pub lineage: u64,
    #[prost(uint64, tag = "3")]
    pub after: u64,
    #[prost(uint64, tag = "4")]
    pub through: u64,
    #[prost(message, required, tag = "5")]
    pub anchor: Item,
}

#[derive(Message)]
pub(crate) struct Offer {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<Item>,
    #[prost(message, optional, tag = "2")]
    pub applied: Option<Item>,
}

/// An entry, or only its position.
#[derive(Clone, Message)]
pub(crate) struct Item {
    #[prost(uint64, tag = "1")]
    pub index: u64,
    #[prost(uint64, tag = "2")]
    pub term: u64,
    #[prost(bytes = "bytes", tag = "3")]
    pub data: Bytes,
}

impl Wanted {
    /// `None` if the caller is of another cluster, since equal terms mean nothing between clusters.
    pub fn gap_for(&self, own: &Identity) -> Option<LogGap> {
        if self.cluster != own.cluster.0 || own.membership.is_foreign(self.lineage) {
            return None;
        }
        Some(LogGap {
            after: LogIndex(self.after),
            through: LogIndex(self.through),
            anchor: Entry::from(self.anchor.clone()).position(),
        })
    }
}

impl Offer {
    pub fn of(entries: Vec<Entry>, applied: Option<Position>) -> Bytes {
        let item = |entry: Entry| Item {
            data: entry.data.clone(),
            ..entry.position().into()
        };
        let offer = Self {
            entries: entries.into_iter().map(item).collect(),
            applied: applied.map(Item::from),
        };
        offer.encode_to_vec().into()
    }
}

impl From<Position> for Item {
    fn from(Position { index, term }: Position) -> Self {
        Self {
            index: index.0,
            term: term.0,
            data: Bytes::new(),
        }
    }
}

impl From<Item> for Entry {
    fn from(Item { index, term, data }: Item) -> Self {
        Self {
            index: LogIndex(index),
            term: Term(term),
            data,
        }
    }
}
