//! A reader's side of one view: turns the updates of its slots into edits of its keys.

use bytes::Bytes;

use super::{BadUpdate, Decoder, Entry, Version, ViewUpdate};
use crate::mvccpb::KeyValue;

/// Make a new one each time that a view is followed.
#[derive(Debug, Default)]
pub struct Table {
    decoder: Decoder,
    /// The key in each slot.
    slots: Vec<Option<Bytes>>,
}

/// What one update does. The first of a view has all of its keys.
#[derive(Debug, Default, PartialEq)]
pub struct Edit {
    /// None of them is in `put`.
    pub deleted: Vec<Bytes>,
    /// In the order of their keys.
    pub put: Vec<KeyValue>,
}

impl Table {
    /// `known` finds a key in the copy that the reader had when it followed the view. After an error
    /// the table is of no more use.
    pub fn apply(
        &mut self,
        update: &ViewUpdate,
        known: impl Fn(&[u8]) -> Option<KeyValue>,
    ) -> Result<Edit, BadUpdate> {
        let mut edit = Edit::default();
        self.decoder.read(update, |slot, entry| {
            let new = match entry {
                Entry::Empty => None,
                Entry::Whole(whole) => Some(owned(whole)),
                Entry::Known { key, mod_revision } => {
                    let found = known(key).filter(|it| it.mod_revision == mod_revision);
                    Some(found.ok_or(BadUpdate::NotKnown)?)
                }
            };
            self.slots.resize(self.slots.len().max(slot + 1), None);
            let key = new.as_ref().map(|it| it.key.clone());
            edit.deleted
                .extend(std::mem::replace(&mut self.slots[slot], key));
            edit.put.extend(new);
            Ok(())
        })?;
        edit.put.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        (edit.deleted).retain(|key| edit.put.binary_search_by(|it| it.key.cmp(key)).is_err());
        Ok(edit)
    }
}

fn owned(version: Version) -> KeyValue {
    let mut value = Bytes::from([version.key, version.value].concat());
    KeyValue {
        key: value.split_to(version.key.len()),
        create_revision: version.create_revision,
        mod_revision: version.mod_revision,
        version: version.version,
        value,
        lease: version.lease,
    }
}
