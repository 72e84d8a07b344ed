//! A segment: consecutive log entries, as one stored object.
//!
//! ```text
//! magic | protobuf of (link, body) | CRC-32 of everything before, little-endian
//! ```
//!
//! Only the body is encrypted, so an uploader resumes from the link without the private key.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use prost::Message;
use tidewater_wire::operatorpb::{LogPosition, ReadLogResponse};

use crate::{Identities, Recipients};

const MAGIC: &[u8] = b"Tidewater log 1\n";

#[derive(Clone, PartialEq, Message)]
pub struct Segment {
    /// The entry before its first. A segment without one has no entries, and starts a *chain*: a
    /// series of segments that misses no entry and is encrypted to one set of keys.
    #[prost(message, optional, tag = "1")]
    pub after: Option<LogPosition>,
    #[prost(message, required, tag = "2")]
    pub log: ReadLogResponse,
}

/// What an uploader needs to write the next segment.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Link {
    #[prost(message, required, tag = "1")]
    pub last: LogPosition,
    /// The number of the chain's first segment.
    #[prost(uint64, tag = "2")]
    pub chain: u64,
    /// See [`Recipients::fingerprint`].
    #[prost(fixed32, tag = "3")]
    pub recipients: u32,
}

#[derive(Message)]
struct Stored {
    #[prost(message, required, tag = "1")]
    link: Link,
    #[prost(bytes = "bytes", tag = "2")]
    body: Bytes,
}

impl Stored {
    fn parse(object: &[u8]) -> Result<Self> {
        let (summed, checksum) = object
            .split_last_chunk()
            .context("it is damaged: it ends too soon")?;
        ensure!(
            crc32fast::hash(summed) == u32::from_le_bytes(*checksum),
            "it is damaged: its contents do not match its checksum"
        );
        let message = summed
            .strip_prefix(MAGIC)
            .context("this build does not know its format")?;
        Ok(Self::decode(message)?)
    }
}

impl Link {
    pub fn of(object: &[u8]) -> Result<Self> {
        Ok(Stored::parse(object)?.link)
    }
}

impl Segment {
    /// The object to store. `chain` is the number of its chain's first segment.
    pub fn seal(&self, chain: u64, recipients: &Recipients) -> Result<Vec<u8>> {
        let mut encryptor = recipients.encryptor()?;
        let mut body = encryptor.update(&self.encode_to_vec())?;
        body.extend(encryptor.finish()?);
        let stored = Stored {
            link: Link {
                last: self.log.last.unwrap_or_default(),
                chain,
                recipients: recipients.fingerprint(),
            },
            body: body.into(),
        };
        let mut object = [MAGIC, &stored.encode_to_vec()].concat();
        object.extend(crc32fast::hash(&object).to_le_bytes());
        Ok(object)
    }

    pub fn open(object: &[u8], identities: &Identities) -> Result<Self> {
        let stored = Stored::parse(object)?;
        let mut body = Vec::new();
        identities
            .reader(&stored.body[..])?
            .read_to_end(&mut body)?;
        Ok(Self::decode(Bytes::from(body))?)
    }

    /// The last second, since 1970, whose acknowledged writes are all in this segment or before
    /// it. `None` if the node had more entries to give.
    pub(crate) fn complete_seconds(&self) -> Option<u64> {
        (self.log.state_hash).and(self.log.began_seconds.checked_sub(1))
    }
}
