//! Writes records and other small messages as JSON, each in one piece.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use prost::Message;
use prost_reflect::{DynamicMessage, MessageDescriptor, SerializeOptions};
use tidewater_wire::{Code, Status, mvccpb::KeyValue};

/// Records are most of any long reply, and reflection takes several times as long over each.
pub(super) fn write_record(message: Bytes, out: &mut Vec<u8>) -> Result<(), Status> {
    let record = KeyValue::decode(message)?;
    out.push(b'{');
    write_bytes("key", &record.key, out);
    write_number("create_revision", record.create_revision, out);
    write_number("mod_revision", record.mod_revision, out);
    write_number("version", record.version, out);
    write_bytes("value", &record.value, out);
    write_number("lease", record.lease, out);
    out.pop_if(|last| *last == b',');
    out.push(b'}');
    Ok(())
}

fn write_bytes(name: &str, bytes: &[u8], out: &mut Vec<u8>) {
    if !bytes.is_empty() {
        write_name(name, out);
        out.push(b'"');
        let start = out.len();
        out.resize(start + bytes.len().div_ceil(3) * 4, 0);
        (BASE64_STANDARD.encode_slice(bytes, &mut out[start..])).expect("there is room");
        out.extend(b"\",");
    }
}

fn write_number(name: &str, number: i64, out: &mut Vec<u8>) {
    if number != 0 {
        write_name(name, out);
        write!(out, "\"{number}\",").expect("a vector grows");
    }
}

pub(super) fn write_name(name: &str, out: &mut Vec<u8>) {
    out.push(b'"');
    out.extend(name.as_bytes());
    out.extend(b"\":");
}

pub(super) fn write_whole(
    kind: &MessageDescriptor,
    message: Bytes,
    out: &mut Vec<u8>,
) -> Result<(), Status> {
    let options = SerializeOptions::new().use_proto_field_name(true);
    DynamicMessage::decode(kind.clone(), message)?
        .serialize_with_options(&mut serde_json::Serializer::new(out), &options)
        .map_err(|error| Status::new(Code::Internal, error.to_string()))
}
