//! Changes on the link. Records are kept in wire form, so a source only copies them.
//!
//! Each is the length of its record times two, plus one if the record that it replaced follows; the
//! record; and then perhaps that other's length and bytes. Lengths are varints.

use prost::encoding::{decode_varint, encode_varint};
use tidewater_state::{Change, Record};

use crate::Malformed;

/// No record may be [cold](Record::is_cold).
pub fn encode(record: &Record, prev: Option<&Record>, out: &mut Vec<u8>) {
    let wire = record.wire();
    encode_varint((wire.len() as u64) << 1 | u64::from(prev.is_some()), out);
    out.extend_from_slice(wire);
    if let Some(prev) = prev {
        encode_varint(prev.wire_len() as u64, out);
        out.extend_from_slice(prev.wire());
    }
}

pub fn decode(mut rest: &[u8]) -> Result<Vec<Change>, Malformed> {
    const BAD: Malformed = Malformed("a change is unreadable");
    let number = |rest: &mut &[u8]| decode_varint(rest).map_err(|_| BAD);
    let take = |rest: &mut &[u8], len: u64| {
        Record::from_wire(rest.split_off(..len as usize).ok_or(BAD)?).map_err(|_| BAD)
    };
    let mut changes = Vec::new();
    while !rest.is_empty() {
        let head = number(&mut rest)?;
        let (record, mut prev) = (take(&mut rest, head >> 1)?, None);
        if head & 1 == 1 {
            let len = number(&mut rest)?;
            prev = Some(take(&mut rest, len)?);
        }
        changes.push(Change { record, prev });
    }
    Ok(changes)
}
