//! The present keys of one range, each in a slot, and encoded once for all of the range's readers.

use std::{
    borrow::Borrow,
    cell::OnceCell,
    hash::{Hash, Hasher},
};

use bytes::Bytes;
use foldhash::HashMap;
use tidewater_state::{Record, State};
use tidewater_wire::{
    KeyRange, Revision,
    attach::{self, MAX_VIEW_BYTES, MAX_VIEW_KEYS, Version},
    mvccpb::KeyValue,
};

/// What a slot takes beside its record's bytes. It is more than an entry adds to them.
const SLOT_BYTES: usize = 96;
const TOPIC_BYTES: usize = 512;
/// A reader that resumes is sent the base, whatever has changed.
const BASE_VALUE_BYTES: usize = 1024;

const TOO_LARGE: &str = "the range has too many keys or bytes for a view";
const NOT_HELD: &str = "this edge does not hold the range's keys";
const NOT_LOADED: &str = "the range's values are still on disk";

#[derive(Debug)]
pub(super) struct Topic {
    pub range: KeyRange,
    slots: Vec<Slot>,
    /// The [`Topic::clock`] at which each slot was last set. Apart, since each delivery scans it.
    set_at: Vec<u64>,
    free: Vec<usize>,
    by_key: HashMap<ByKey, usize>,
    /// Counts the changes of slots, and of the base.
    clock: u64,
    base: KeyValue,
    /// Zero while the base is all zeros.
    base_set_at: u64,
    record_bytes: usize,
}

#[derive(Debug, Default)]
struct Slot {
    record: Option<Record>,
    /// Made for the first reader that needs it. Nobody needs an instance's own keys.
    entry: OnceCell<Box<[u8]>>,
}

#[derive(Debug)]
struct ByKey(Record);

/// How much of a topic a reader has.
#[derive(Clone, Copy, Debug)]
pub(super) enum Place {
    /// It has been sent nothing, and knows the range as of this revision.
    Knowing(Revision),
    /// It has all up to this reading of the topic's clock.
    At(u64),
}

impl Topic {
    pub fn new(range: &KeyRange) -> Self {
        Self {
            base: KeyValue::default(),
            range: range.detached(),
            slots: Vec::new(),
            set_at: Vec::new(),
            free: Vec::new(),
            by_key: HashMap::default(),
            clock: 0,
            base_set_at: 0,
            record_bytes: 0,
        }
    }

    /// Its memory. No update of it is longer.
    pub fn bytes(&self) -> usize {
        let fixed = TOPIC_BYTES + self.range.byte_len() + self.base.key.len();
        fixed + self.base.value.len() + self.slots.len() * SLOT_BYTES + self.record_bytes
    }

    pub fn place(&self) -> Place {
        Place::At(self.clock)
    }

    /// Makes it equal to the state, and says whether that changed it. After an error it is wrong.
    pub fn load(&mut self, state: &State) -> Result<bool, &'static str> {
        let before = self.clock;
        if !state.has_keys_of(&self.range) {
            return Err(NOT_HELD);
        }
        if !matches!(self.range, KeyRange::Key(_)) && state.count(&self.range) > MAX_VIEW_KEYS {
            return Err(TOO_LARGE);
        }
        for slot in 0..self.slots.len() {
            let record = self.slots[slot].record.as_ref();
            if let Some(gone) = record.filter(|it| state.get(it.key()).is_none()).cloned() {
                self.delete(gone.key());
            }
        }
        for record in state.records(&self.range) {
            let had = self.get(record.key()).map(Record::mod_revision);
            if had != Some(record.mod_revision()) {
                self.put(record)?;
            }
        }
        Ok(self.clock > before)
    }

    /// After an error it is wrong.
    pub fn apply(&mut self, record: &Record) -> Result<(), &'static str> {
        if record.is_tombstone() {
            self.delete(record.key());
            return Ok(());
        }
        self.put(record)
    }

    fn get(&self, key: &[u8]) -> Option<&Record> {
        self.by_key.get_key_value(key).map(|(record, _)| &record.0)
    }

    fn delete(&mut self, key: &[u8]) {
        if let Some(slot) = self.by_key.remove(key) {
            self.set(slot, None);
            self.free.push(slot);
        }
    }

    fn put(&mut self, record: &Record) -> Result<(), &'static str> {
        if record.is_cold() {
            return Err(NOT_LOADED);
        }
        let reused = self.by_key.remove(record.key()).or_else(|| self.free.pop());
        let slot = reused.unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.set_at.push(0);
            self.slots.len() - 1
        });
        self.by_key.insert(ByKey(record.clone()), slot);
        self.set(slot, Some(record.clone()));
        if self.slots.len() > MAX_VIEW_KEYS || self.record_bytes > MAX_VIEW_BYTES {
            return Err(TOO_LARGE);
        }
        if self.base_set_at == 0 {
            self.renew_base();
        }
        Ok(())
    }

    fn set(&mut self, slot: usize, record: Option<Record>) {
        let len = |record: &Option<Record>| record.as_ref().map_or(0, Record::wire_len);
        self.record_bytes = self.record_bytes + len(&record) - len(&self.slots[slot].record);
        let entry = OnceCell::new();
        self.slots[slot] = Slot { record, entry };
        self.clock += 1;
        self.set_at[slot] = self.clock;
    }

    /// Makes the base a present record, unless it is one. Call it for each new reader, who may have no
    /// right to what was deleted before. A range of one key gains nothing from a base.
    pub fn renew_base(&mut self) {
        let is_present = |it: &Record| it.mod_revision().0 == self.base.mod_revision;
        if (self.base_set_at > 0 && self.get(&self.base.key).is_some_and(is_present))
            || (self.base_set_at == 0 && self.by_key.len() < 2)
        {
            return;
        }
        // The newest is the most like those to come, and the last to go.
        let records = self.slots.iter().filter_map(|slot| slot.record.as_ref());
        let Some(newest) = records.max_by_key(|record| record.mod_revision()) else {
            (self.base, self.base_set_at) = (KeyValue::default(), 0);
            return;
        };
        self.base = KeyValue {
            key: Bytes::copy_from_slice(newest.key()),
            value: Bytes::copy_from_slice(
                &newest.value()[..newest.value_len().min(BASE_VALUE_BYTES)],
            ),
            mod_revision: newest.mod_revision().0,
            lease: newest.lease().0,
            ..KeyValue::default()
        };
        self.clock += 1;
        self.base_set_at = self.clock;
        self.slots.iter_mut().for_each(|it| drop(it.entry.take()));
    }

    /// Writes the entries that a reader at `place` lacks.
    pub fn write(&self, place: Place, out: &mut Vec<u8>) {
        let (after, known) = match place {
            Place::Knowing(known) => (0, Some(known)),
            Place::At(clock) => (clock, None),
        };
        let changed = (self.set_at.iter().enumerate()).filter(|(_, at)| **at > after);
        for (number, _) in changed {
            let Slot { record, entry } = &self.slots[number];
            match record {
                None if known.is_some() => {}
                None => attach::put_empty(number, out),
                Some(record) if Some(record.mod_revision()) <= known => {
                    attach::put_known(number, &version(record), &self.base, out);
                }
                Some(record) => match entry.get() {
                    Some(entry) => out.extend_from_slice(entry),
                    None => {
                        let start = out.len();
                        attach::put_whole(number, &version(record), &self.base, out);
                        entry.get_or_init(|| out[start..].into());
                    }
                },
            }
        }
    }

    /// The base, and a number that differs for each that the topic has.
    pub fn base(&self) -> (&KeyValue, u64) {
        (&self.base, self.base_set_at)
    }
}

fn version(record: &Record) -> Version<'_> {
    Version {
        key: record.key(),
        value: record.value(),
        create_revision: record.create_revision().0,
        mod_revision: record.mod_revision().0,
        version: record.version(),
        lease: record.lease().0,
    }
}

impl Borrow<[u8]> for ByKey {
    fn borrow(&self) -> &[u8] {
        self.0.key()
    }
}

impl Hash for ByKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.key().hash(hasher);
    }
}

impl PartialEq for ByKey {
    fn eq(&self, other: &Self) -> bool {
        self.0.key() == other.0.key()
    }
}

impl Eq for ByKey {}
