//! Reads list and watch replies in place, without allocating.
//!
//! A full blip delivers tens of millions of events and gigabytes of lists. Decoding them into
//! messages would cost the generators about as much as serving them costs the nodes.

use prost::encoding::decode_varint;
use tidewater_wire::{Code, Status};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MALFORMED: Status = Status::constant(Code::DataLoss, "a reply is not valid protobuf");

/// A key as a list or an event shows it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub lease: i64,
    pub revision: i64,
    pub deleted: bool,
}

impl<'a> Entry<'a> {
    /// What a put should look like to those who read it.
    pub fn put(key: &'a [u8], value: &'a [u8], lease: i64, revision: i64) -> Self {
        Self {
            key,
            value,
            lease,
            revision,
            deleted: false,
        }
    }

    pub fn digest(&self) -> u32 {
        let numbers = (self.revision << 1 | i64::from(self.deleted)) ^ self.lease.rotate_left(32);
        xxh3_64_with_seed(self.value, xxh3_64_with_seed(self.key, numbers as u64)) as u32
    }

    fn from_key_value(message: &'a [u8]) -> Result<Self, Status> {
        let mut entry = Self::default();
        for_each_field(message, |tag, field| {
            match (tag, field) {
                (1, Field::Bytes(key)) => entry.key = key,
                (3, Field::Number(revision)) => entry.revision = revision,
                (5, Field::Bytes(value)) => entry.value = value,
                (6, Field::Number(lease)) => entry.lease = lease,
                _ => {}
            }
            Ok(())
        })?;
        Ok(entry)
    }

    fn from_event(message: &'a [u8]) -> Result<Self, Status> {
        let (mut entry, mut deleted) = (Self::default(), false);
        for_each_field(message, |tag, field| {
            match (tag, field) {
                (1, Field::Number(kind)) => deleted = kind == 1,
                (2, Field::Bytes(key_value)) => entry = Self::from_key_value(key_value)?,
                _ => {}
            }
            Ok(())
        })?;
        Ok(Self { deleted, ..entry })
    }
}

/// Visits the keys of a `RangeResponse`, and returns the revision in its header.
pub fn list<'a>(message: &'a [u8], mut visit: impl FnMut(Entry<'a>)) -> Result<i64, Status> {
    let mut revision = 0;
    for_each_field(message, |tag, field| {
        match (tag, field) {
            (1, Field::Bytes(header)) => revision = header_revision(header)?,
            (2, Field::Bytes(key_value)) => visit(Entry::from_key_value(key_value)?),
            _ => {}
        }
        Ok(())
    })?;
    Ok(revision)
}

/// The revision of a `TxnResponse`, and each `RangeResponse` in it.
pub fn lists(message: &[u8]) -> Result<(i64, Vec<&[u8]>), Status> {
    let (mut revision, mut lists) = (0, Vec::new());
    for_each_field(message, |tag, field| {
        match (tag, field) {
            (1, Field::Bytes(header)) => revision = header_revision(header)?,
            (3, Field::Bytes(result)) => for_each_field(result, |tag, field| {
                if let (1, Field::Bytes(list)) = (tag, field) {
                    lists.push(list);
                }
                Ok(())
            })?,
            _ => {}
        }
        Ok(())
    })?;
    Ok((revision, lists))
}

/// A `WatchResponse`.
#[derive(Debug, Default)]
pub struct WatchReply<'a> {
    message: &'a [u8],
    header: &'a [u8],
    cancel_reason: &'a [u8],
    pub watch_id: i64,
    pub created: bool,
    pub canceled: bool,
    pub has_events: bool,
    pub compact_revision: i64,
}

impl<'a> WatchReply<'a> {
    pub fn parse(message: &'a [u8]) -> Result<Self, Status> {
        let mut reply = Self {
            message,
            ..Self::default()
        };
        for_each_field(message, |tag, field| {
            match (tag, field) {
                (1, Field::Bytes(header)) => reply.header = header,
                (2, Field::Number(id)) => reply.watch_id = id,
                (3, Field::Number(created)) => reply.created = created != 0,
                (4, Field::Number(canceled)) => reply.canceled = canceled != 0,
                (5, Field::Number(revision)) => reply.compact_revision = revision,
                (6, Field::Bytes(reason)) => reply.cancel_reason = reason,
                (11, _) => reply.has_events = true,
                _ => {}
            }
            Ok(())
        })?;
        Ok(reply)
    }

    pub fn revision(&self) -> Result<i64, Status> {
        header_revision(self.header)
    }

    /// Why the watch was cancelled, as an error.
    pub fn cancellation(&self) -> Status {
        if self.compact_revision > 0 {
            return tidewater_wire::errors::COMPACTED;
        }
        Status::new(
            Code::Aborted,
            format!(
                "watch cancelled: {}",
                String::from_utf8_lossy(self.cancel_reason)
            ),
        )
    }

    pub fn for_each_event(&self, mut visit: impl FnMut(Entry<'a>)) -> Result<(), Status> {
        for_each_field(self.message, |tag, field| {
            if let (11, Field::Bytes(event)) = (tag, field) {
                visit(Entry::from_event(event)?);
            }
            Ok(())
        })
    }
}

fn header_revision(header: &[u8]) -> Result<i64, Status> {
    let mut revision = 0;
    for_each_field(header, |tag, field| {
        if let (3, Field::Number(number)) = (tag, field) {
            revision = number;
        }
        Ok(())
    })?;
    Ok(revision)
}

enum Field<'a> {
    Number(i64),
    Bytes(&'a [u8]),
}

/// etcd's messages hold only varints and length-prefixed fields.
fn for_each_field<'a>(
    mut message: &'a [u8],
    mut visit: impl FnMut(u64, Field<'a>) -> Result<(), Status>,
) -> Result<(), Status> {
    while !message.is_empty() {
        let mut varint = || decode_varint(&mut message).map_err(|_| MALFORMED);
        let (key, number) = (varint()?, varint()?);
        let field = match key & 7 {
            0 => Field::Number(number as i64),
            2 => Field::Bytes(message.split_off(..number as usize).ok_or(MALFORMED)?),
            _ => return Err(MALFORMED),
        };
        visit(key >> 3, field)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tidewater_wire::{mvccpb, pb};

    use super::*;

    fn key_value() -> mvccpb::KeyValue {
        mvccpb::KeyValue {
            key: "k".into(),
            create_revision: 2,
            mod_revision: 300,
            version: 4,
            value: "v".into(),
            lease: -5,
        }
    }

    fn header() -> Option<pb::ResponseHeader> {
        Some(pb::ResponseHeader {
            cluster_id: u64::MAX,
            member_id: 1,
            revision: 301,
            raft_term: 9,
        })
    }

    #[test]
    fn a_list_is_read_as_it_was_encoded() {
        let reply = pb::RangeResponse {
            header: header(),
            kvs: vec![key_value(); 2],
            more: false,
            count: 2,
        };
        let (reply, mut entries) = (reply.encode_to_vec(), Vec::new());
        assert_eq!(list(&reply, |entry| entries.push(entry)), Ok(301));
        assert_eq!(entries, [Entry::put(b"k", b"v", -5, 300); 2]);
    }

    #[test]
    fn events_are_read_and_a_cut_reply_is_an_error() {
        let events = [0, 1].map(|r#type| mvccpb::Event {
            r#type,
            kv: Some(key_value()),
            prev_kv: None,
        });
        let reply = pb::WatchResponse {
            header: header(),
            watch_id: 3,
            events: events.into(),
            ..Default::default()
        };
        let (bytes, mut entries) = (reply.encode_to_vec(), Vec::new());
        let reply = WatchReply::parse(&bytes).unwrap();
        reply.for_each_event(|entry| entries.push(entry)).unwrap();
        let put = Entry::put(b"k", b"v", -5, 300);
        assert_eq!(
            entries,
            [
                put,
                Entry {
                    deleted: true,
                    ..put
                }
            ]
        );
        assert_eq!((reply.watch_id, reply.revision()), (3, Ok(301)));
        assert!(WatchReply::parse(&bytes[..bytes.len() - 1]).is_err());
    }
}
