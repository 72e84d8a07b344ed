//! Reading one instance's three keys together, and writing on the condition that none has changed.

use tidewater_wire::pb;

use crate::{
    KeyRange, KeyValue, Revision,
    client::calls::Client,
    error::Result,
    registry::keys::InstanceKeys,
    txn::{Condition, Operation, Txn, entries_read},
};

/// The entries of one instance.
#[derive(Debug, PartialEq)]
pub(super) struct Stored {
    pub listing: Option<KeyValue>,
    pub record: Option<KeyValue>,
    pub drain: Option<KeyValue>,
}

impl Stored {
    pub fn among(entries: &[KeyValue], keys: &InstanceKeys) -> Self {
        let find = |key| entries.iter().find(|entry| entry.key == key).cloned();
        Self {
            listing: find(&keys.listing),
            record: find(&keys.record),
            drain: find(&keys.drain),
        }
    }

    pub fn in_reply(reply: pb::TxnResponse, keys: &InstanceKeys) -> Self {
        Self::among(&entries_read(reply), keys)
    }

    pub async fn read(client: &Client, keys: &InstanceKeys) -> Result<Self> {
        let txn = keys.reads().fold(Txn::new(), Txn::then);
        Ok(Self::in_reply(client.txn(txn).await?, keys))
    }

    /// A transaction that succeeds only while the store still has these entries.
    pub fn if_unchanged(&self, keys: &InstanceKeys) -> Txn {
        let unchanged = |key, entry: &Option<KeyValue>| {
            Condition::modified_at(
                key,
                Revision(entry.as_ref().map_or(0, |entry| entry.mod_revision)),
            )
        };
        Txn::new()
            .when(unchanged(&keys.listing, &self.listing))
            .when(unchanged(&keys.record, &self.record))
            .when(unchanged(&keys.drain, &self.drain))
    }
}

impl InstanceKeys {
    pub(super) fn ranges(&self) -> [KeyRange; 3] {
        [&self.listing, &self.record, &self.drain].map(|key| KeyRange::Key(key.clone()))
    }

    pub(super) fn reads(&self) -> impl Iterator<Item = Operation> {
        self.ranges().into_iter().map(Operation::get)
    }
}
