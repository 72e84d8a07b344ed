//! An instance's views on Attach streams. Of each key only two digests are kept.

use tidewater_wire::attach::{BadUpdate, Decoder, Entry, ViewUpdate};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::scan;

#[derive(Default)]
pub(super) struct Mirror {
    decoder: Decoder,
    slots: Vec<Slot>,
    /// The sum of its keys' digests.
    pub digest: u32,
}

/// All zeros while it is empty.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// Of the key and its revision.
    name: u64,
    digest: u32,
}

impl Mirror {
    /// The view that `update` begins, on another stream than this one's.
    pub fn begin(&self, update: &ViewUpdate, on_put: impl FnMut(&[u8])) -> Result<Self, BadUpdate> {
        let mut next = Self::default();
        next.set_slots(update, &self.slots, on_put)?;
        Ok(next)
    }

    /// Shows `on_put` each new value.
    pub fn apply(
        &mut self,
        update: &ViewUpdate,
        on_put: impl FnMut(&[u8]),
    ) -> Result<(), BadUpdate> {
        self.set_slots(update, &[], on_put)
    }

    fn set_slots(
        &mut self,
        update: &ViewUpdate,
        known: &[Slot],
        mut on_put: impl FnMut(&[u8]),
    ) -> Result<(), BadUpdate> {
        let name_of = |key: &[u8], revision: i64| xxh3_64_with_seed(key, revision as u64);
        self.decoder.read(update, |number, entry| {
            let slot = match entry {
                Entry::Empty => Slot::default(),
                Entry::Known { key, mod_revision } => {
                    let name = name_of(key, mod_revision);
                    *(known.iter().find(|it| it.name == name)).ok_or(BadUpdate::NotKnown)?
                }
                Entry::Whole(it) => {
                    on_put(it.value);
                    Slot {
                        name: name_of(it.key, it.mod_revision),
                        digest: scan::Entry::put(it.key, it.value, it.lease, it.mod_revision)
                            .digest(),
                    }
                }
            };
            (self.slots).resize(self.slots.len().max(number + 1), Slot::default());
            let old = std::mem::replace(&mut self.slots[number], slot);
            self.digest = (self.digest.wrapping_sub(old.digest)).wrapping_add(slot.digest);
            Ok(())
        })
    }
}
