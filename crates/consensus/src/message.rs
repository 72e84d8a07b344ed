//! A message between two cores, and its versioned encoding.

use bytes::{Buf, BufMut, Bytes};
use prost::Message as _;

use crate::proto::{self, Body, Content, Envelope};
use crate::raft::Kind;
use crate::{Committed, Entry, FORMAT};

#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    /// Of the sender's membership, as is the lineage. It is the first byte, so a release that does
    /// not know the format takes no part in a cluster that has moved to it.
    pub(crate) format: u8,
    pub(crate) lineage: u64,
    pub(crate) body: Body,
}

/// Each lane has its own connection, so that a heartbeat never waits behind entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Control,
    Bulk,
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the peer speaks version {0} of the consensus protocol, not {FORMAT}")]
    Version(u8),
    #[error("invalid {0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
}

impl Message {
    pub fn lane(&self) -> Lane {
        match &self.body {
            Body::Raft(raft) if raft.kind == Kind::Append as i32 => Lane::Bulk,
            // A commit that overtook its entry would be ignored.
            Body::Commit(_) | Body::Forward(_) | Body::Feed(_) => Lane::Bulk,
            Body::Topology(_) | Body::LogPiece(_) => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// Such a message carries part of an entry, though it takes the control lane.
    pub fn is_log_slice(&self) -> bool {
        matches!(self.body, Body::LogSlice(_))
    }

    pub fn encoded_len(&self) -> usize {
        size_of_val(&self.format) + size_of_val(&self.lineage) + self.body.encoded_len()
    }

    /// Appends [`encoded_len`](Self::encoded_len) bytes. Framing is the caller's.
    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u8(self.format);
        out.put_u64_le(self.lineage);
        self.body.encode(out);
    }

    /// Entries and batches in the message share `bytes` rather than copy them.
    pub fn decode(mut bytes: Bytes) -> Result<Self, DecodeError> {
        let format = match bytes.try_get_u8() {
            Ok(format @ 1..=FORMAT) => format,
            Ok(version) => return Err(DecodeError::Version(version)),
            Err(_) => return Err(DecodeError::Invalid("empty message")),
        };
        let lineage = bytes
            .try_get_u64_le()
            .map_err(|_| DecodeError::Invalid("lineage"))?;
        let body = Envelope::decode(bytes)?
            .body
            .ok_or(DecodeError::Invalid("kind of message"))?;
        match &body {
            Body::Raft(raft) => check_entries(raft.index, &raft.entries)?,
            Body::Feed(feed) => check_entries(feed.after, &feed.entries)?,
            Body::LogPiece(piece) => check_entries(piece.previous.index, &piece.entries)?,
            Body::Forward(forward) => {
                let mut batches = forward.runs.iter().flat_map(|run| &run.batches);
                if !batches.all(|batch| {
                    matches!(
                        batch.content,
                        Some(Content::Payload(_) | Content::Change(_))
                    )
                }) {
                    return Err(DecodeError::Invalid("batch"));
                }
            }
            _ => {}
        }
        Ok(Self {
            format,
            lineage,
            body,
        })
    }
}

/// Reads a piece that has come in slices.
pub(crate) fn decode_piece(bytes: Bytes) -> Result<proto::LogPiece, DecodeError> {
    let piece = proto::LogPiece::decode(bytes)?;
    check_entries(piece.previous.index, &piece.entries)?;
    Ok(piece)
}

/// An entry that cannot be read must never reach the log, where it would stop every start.
fn check_entries(after: u64, entries: &[proto::Entry]) -> Result<(), DecodeError> {
    i64::try_from(after).map_err(|_| DecodeError::Invalid("index"))?;
    for entry in entries {
        Committed::decode(&Entry {
            index: Default::default(),
            term: Default::default(),
            data: entry.data.clone(),
        })?;
    }
    Ok(())
}
