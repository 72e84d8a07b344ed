//! Changes on the link. Records are kept in wire form, so a source only copies them.
//!
//! A key is mostly one of the last few again, and a deletion is little else. So a change is:
//!
//! | Part | Form |
//! |---|---|
//! | Head | A number: the bytes that its key shares with an earlier one, times 8; how many changes lie between the two, times 2; and 1 if the record that it replaced follows |
//! | The rest of its key | A length, and bytes |
//! | Its record, from after the key | Likewise |
//! | The replaced record, from after the key | Likewise, if any |
//!
//! Numbers are varints. Nothing refers to a change before its encoder's first, so encodings can be joined.

use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};
use tidewater_state::{Change, Record};

use crate::Malformed;

/// How many earlier keys one may start like. A lease's keys end together, each in its own directory.
const RECENT_KEYS: usize = 4;
/// The tag of `mvccpb.KeyValue.key`.
const KEY_TAG: u8 = 1 << 3 | 2;

pub struct Encoder<'a> {
    out: &'a mut Vec<u8>,
    /// From the latest.
    recent: [&'a [u8]; RECENT_KEYS],
}

impl<'a> Encoder<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        let recent = [&[][..]; RECENT_KEYS];
        Self { out, recent }
    }

    /// All that its buffer holds.
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    /// No record may be [cold](Record::is_cold).
    pub fn push(&mut self, record: &'a Record, prev: Option<&Record>) {
        let (key, mut shared, mut back) = (record.key(), 0, 0);
        for (place, earlier) in self.recent.iter().enumerate() {
            // Only one that matches further is worth counting.
            if earlier.get(shared) == key.get(shared)
                && let len = shared_len(earlier, key)
                && len > shared
            {
                (shared, back) = (len, place);
            }
        }
        self.recent.copy_within(..RECENT_KEYS - 1, 1);
        self.recent[0] = key;
        let head = shared << 3 | back << 1 | usize::from(prev.is_some());
        encode_varint(head as u64, self.out);
        self.push_bytes(&key[shared..]);
        let key_field = 1 + encoded_len_varint(key.len() as u64) + key.len();
        self.push_bytes(&record.wire()[key_field..]);
        if let Some(prev) = prev {
            self.push_bytes(&prev.wire()[key_field..]);
        }
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        encode_varint(bytes.len() as u64, self.out);
        self.out.extend_from_slice(bytes);
    }
}

fn shared_len(a: &[u8], b: &[u8]) -> usize {
    let words = std::iter::zip(a.as_chunks::<8>().0, b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    let rest = std::iter::zip(&a[whole..], &b[whole..]);
    whole + rest.take_while(|(a, b)| a == b).count()
}

pub fn encode(changes: &[Change]) -> Vec<u8> {
    let mut out = Vec::new();
    let mut encoder = Encoder::new(&mut out);
    (changes.iter()).for_each(|it| encoder.push(&it.record, it.prev.as_ref()));
    out
}

pub fn decode(mut rest: &[u8]) -> Result<Vec<Change>, Malformed> {
    let (mut changes, mut wire) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let change = decode_next(&mut rest, &changes, &mut wire);
        changes.push(change.ok_or(Malformed("a change is unreadable"))?);
    }
    Ok(changes)
}

fn decode_next(rest: &mut &[u8], earlier: &[Change], wire: &mut Vec<u8>) -> Option<Change> {
    let head = usize::try_from(decode_varint(rest).ok()?).ok()?;
    let start = match head >> 3 {
        0 => &[],
        shared => {
            let like = earlier.iter().nth_back(head >> 1 & (RECENT_KEYS - 1))?;
            like.record.key().get(..shared)?
        }
    };
    let end = take_bytes(rest)?;
    wire.clear();
    wire.push(KEY_TAG);
    encode_varint((start.len() + end.len()) as u64, wire);
    wire.extend_from_slice(start);
    wire.extend_from_slice(end);
    let key_field = wire.len();
    let mut take_record = || {
        wire.truncate(key_field);
        wire.extend_from_slice(take_bytes(rest)?);
        Record::from_wire(wire).ok()
    };
    let record = take_record()?;
    let prev = match head & 1 {
        0 => None,
        _ => Some(take_record()?),
    };
    Some(Change { record, prev })
}

fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = usize::try_from(decode_varint(rest).ok()?).ok()?;
    rest.split_off(..len)
}

#[cfg(test)]
mod tests {
    use tidewater_wire::{LeaseId, Revision};

    use super::*;

    fn deletions(lease: i64) -> [Change; 2] {
        ["/fleet/election", "/fleet/services"].map(|directory| {
            let key = format!("{directory}/{:08}/{lease:016x}", lease % 7);
            let at = Revision(lease);
            let prev = Record::new(key.as_bytes(), &[7; 200], at, at, 1, LeaseId(lease));
            Change::deletion(prev, Revision(1_000_000 + lease))
        })
    }

    #[test]
    fn joined_encodings_decode_to_the_same_changes_and_no_part_of_one_panics() {
        let changes = Vec::from_iter((1..20).flat_map(deletions));
        let joined = [encode(&changes[..9]), encode(&changes[9..])].concat();
        assert_eq!(decode(&joined), Ok(changes.clone()));
        for cut in 0..joined.len() {
            assert_ne!(decode(&joined[..cut]).as_ref(), Ok(&changes));
            drop(decode(&joined[cut..]));
        }
    }

    #[test]
    fn a_deletion_does_not_repeat_its_directory() {
        let changes = (1..=100).flat_map(deletions);
        let bare = Vec::from_iter(changes.map(|it| Change { prev: None, ..it }));
        assert!(encode(&bare).len() < 27 * bare.len());
    }
}
