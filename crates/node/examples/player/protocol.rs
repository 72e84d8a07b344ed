//! The messages between the player and its own voter processes: protobuf, each behind its length.
//!
//! Times are microseconds of [`tidewater_host::uptime`], which all processes share.

use std::io::{Read, Write};

use anyhow::Result;
use bytes::{Buf, Bytes, BytesMut};
use prost::{Message, Oneof};

#[derive(Message)]
pub struct Request {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(oneof = "Call", tags = "2, 3, 4, 5")]
    pub call: Option<Call>,
}

#[derive(Clone, Oneof)]
pub enum Call {
    /// An encoded proposal.
    #[prost(bytes = "bytes", tag = "2")]
    Write(Bytes),
    #[prost(message, tag = "3")]
    Status(()),
    /// Starts timing the end of these leases. Later statuses carry the findings.
    #[prost(message, tag = "4")]
    WatchExpiry(DeadLeases),
    /// A linearizable listing of the store.
    #[prost(message, tag = "5")]
    List(()),
}

#[derive(Clone, Message)]
pub struct DeadLeases {
    /// Sorted by `safe_until_us`.
    #[prost(message, repeated, tag = "1")]
    pub leases: Vec<DeadLease>,
}

#[derive(Clone, Copy, Message)]
pub struct DeadLease {
    #[prost(sfixed64, tag = "1")]
    pub id: i64,
    /// A TTL after the last acknowledged renewal was sent.
    #[prost(uint64, tag = "2")]
    pub safe_until_us: u64,
}

#[derive(Message)]
pub struct Response {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    /// Why the whole call failed. A write may still have been applied.
    #[prost(string, optional, tag = "2")]
    pub error: Option<String>,
    /// For each renewal, the lease's TTL, or 0 if it is gone.
    #[prost(int64, repeated, tag = "3")]
    pub ttls: Vec<i64>,
    #[prost(message, repeated, tag = "4")]
    pub answers: Vec<Answer>,
    /// The write rate that the leader now allows, in weight a second.
    #[prost(uint64, optional, tag = "5")]
    pub rate: Option<u64>,
    #[prost(message, optional, tag = "6")]
    pub status: Option<VoterStatus>,
    #[prost(message, optional, tag = "7")]
    pub listing: Option<Listing>,
}

/// The outcome of one command.
#[derive(Message)]
pub struct Answer {
    /// A grant's lease id, a put's revision, or a campaign's token.
    #[prost(int64, tag = "1")]
    pub number: i64,
    /// Whether a campaign found its key already there.
    #[prost(bool, tag = "2")]
    pub existed: bool,
    #[prost(bool, tag = "3")]
    pub lease_not_found: bool,
    #[prost(string, optional, tag = "4")]
    pub error: Option<String>,
    /// A join's lease. Its `number` is its revision.
    #[prost(int64, optional, tag = "5")]
    pub joined: Option<i64>,
}

#[derive(Clone, Copy, Message)]
pub struct VoterStatus {
    #[prost(bool, tag = "1")]
    pub is_serving: bool,
    #[prost(bool, tag = "2")]
    pub is_leader: bool,
    #[prost(uint64, tag = "3")]
    pub term: u64,
    #[prost(message, required, tag = "4")]
    pub position: Position,
    #[prost(fixed64, tag = "5")]
    pub hash: u64,
    #[prost(uint64, tag = "6")]
    pub auth_revision: u64,
    #[prost(message, required, tag = "7")]
    pub expiry: Expiry,
}

/// How far a voter has come. Idle voters at one position must have one hash.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Position {
    #[prost(uint64, tag = "1")]
    pub committed: u64,
    #[prost(uint64, tag = "2")]
    pub applied: u64,
    #[prost(uint64, tag = "3")]
    pub lease_clock_us: u64,
}

/// What one voter has seen of the dead fleet's leases.
#[derive(Clone, Copy, Message)]
pub struct Expiry {
    /// Leases that were looked up just before they could legally end.
    #[prost(uint64, tag = "1")]
    pub probed: u64,
    /// Those of them that were already gone.
    #[prost(uint64, tag = "2")]
    pub early: u64,
    #[prost(uint64, tag = "3")]
    pub ended: u64,
    #[prost(uint64, optional, tag = "4")]
    pub all_ended_at_us: Option<u64>,
}

#[derive(Message)]
pub struct Listing {
    #[prost(uint64, tag = "1")]
    pub data_keys: u64,
    /// Every key outside `/data/`.
    #[prost(message, repeated, tag = "2")]
    pub keys: Vec<StoredKey>,
}

#[derive(Clone, Copy, Message)]
pub struct StoredKey {
    /// See [`crate::workload::digest`].
    #[prost(fixed64, tag = "1")]
    pub digest: u64,
    #[prost(sfixed64, tag = "2")]
    pub lease: i64,
    #[prost(int64, tag = "3")]
    pub create_revision: i64,
    #[prost(int64, tag = "4")]
    pub mod_revision: i64,
}

const HEADER_BYTES: usize = size_of::<u64>();

pub fn push_frame(message: &impl Message, output: &mut BytesMut) {
    output.extend_from_slice(&(message.encoded_len() as u64).to_le_bytes());
    message.encode(output).expect("the buffer grows");
}

/// Takes the first message from `input`, if all of it has come.
pub fn pop_frame<M: Message + Default>(input: &mut BytesMut) -> Option<M> {
    let length = u64::from_le_bytes(*input.first_chunk()?) as usize;
    if input.len() - HEADER_BYTES < length {
        return None;
    }
    input.advance(HEADER_BYTES);
    Some(M::decode(input.split_to(length).freeze()).expect("this program wrote the frame"))
}

/// Makes one call on a blocking stream.
pub fn call(stream: &mut (impl Read + Write), call: Call) -> Result<Response> {
    let mut output = BytesMut::new();
    push_frame(
        &Request {
            id: 0,
            call: Some(call),
        },
        &mut output,
    );
    stream.write_all(&output)?;
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header)?;
    let mut body = vec![0; u64::from_le_bytes(header) as usize];
    stream.read_exact(&mut body)?;
    Ok(Response::decode(&body[..])?)
}
