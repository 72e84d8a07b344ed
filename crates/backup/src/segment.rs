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

use crate::{Identities, Recipients, leaps::Leaps, timeline::Timeline};

const MAGIC: &[u8] = b"Tidewater log 1\n";

#[derive(Clone, PartialEq, Message)]
pub struct Segment {
    /// The entry before its first. A segment without one has no entries, and starts a *chain*: a
    /// series of segments that misses no entry and is encrypted to one set of keys.
    #[prost(message, optional, tag = "1")]
    pub after: Option<LogPosition>,
    /// Its times are those on which the clocks agreed, or else its node's.
    #[prost(message, required, tag = "2")]
    pub log: ReadLogResponse,
    /// Whether the clocks did not agree. 0.4.0 passes over this, and believes the node.
    #[prost(bool, tag = "3")]
    pub is_in_doubt: bool,
}

/// What an uploader needs to write the next segment.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Link {
    #[prost(message, required, tag = "1")]
    pub(crate) last: LogPosition,
    /// The number of the chain's first segment.
    #[prost(uint64, tag = "2")]
    pub(crate) chain: u64,
    /// See [`Recipients::fingerprint`].
    #[prost(fixed32, tag = "3")]
    pub(crate) recipients: u32,
    /// As it stands after this segment. Absent if the uploader took one node's word for the time, as
    /// 0.4.0 did.
    #[prost(message, optional, tag = "4")]
    pub(crate) timeline: Option<Timeline>,
    /// The number of the last segment at which the agreed time ran backwards, or 0.
    #[prost(uint64, tag = "5")]
    pub(crate) reversal: u64,
    /// A running total of the segments' sizes.
    #[prost(uint64, tag = "6")]
    pub(crate) log_bytes: u64,
    /// See [`Uploader::id`](crate::Uploader::id).
    #[prost(fixed64, tag = "7")]
    pub(crate) uploader: u64,
    #[prost(message, required, tag = "8")]
    pub(crate) leaps: Leaps,
    /// What the uploader's own clock showed, since 1970.
    #[prost(uint64, tag = "9")]
    pub(crate) uploaders_seconds: u64,
    /// The id of its first uploader, by which the nodes keep log for the archive.
    #[prost(fixed64, optional, tag = "10")]
    pub(crate) archive: Option<u64>,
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
    pub(crate) fn of(object: &[u8]) -> Result<Self> {
        Ok(Stored::parse(object)?.link)
    }

    /// Makes this the link of `segment`, which comes next and has that `number`.
    pub(crate) fn extend(&mut self, number: u64, segment: &Segment) {
        let timeline = self.timeline.get_or_insert_default();
        if (segment.ended_seconds()).is_some_and(|ended| timeline.is_past(ended)) {
            self.reversal = number;
        }
        timeline.note(segment);
        if segment.after.is_none() {
            self.chain = number;
        }
        self.last = segment.log.last.unwrap_or_default();
        if !segment.is_in_doubt {
            self.leaps = self.leaps.after(&segment.log);
        }
        self.log_bytes += segment.encoded_len() as u64;
    }
}

impl Segment {
    pub fn new(after: Option<LogPosition>, log: ReadLogResponse) -> Self {
        Self {
            after,
            log,
            is_in_doubt: false,
        }
    }

    /// The object to store.
    pub fn seal(&self, link: Link, recipients: &Recipients) -> Result<Vec<u8>> {
        let mut encryptor = recipients.encryptor()?;
        let mut body = encryptor.update(&self.encode_to_vec())?;
        body.extend(encryptor.finish()?);
        let stored = Stored {
            link: Link {
                recipients: recipients.fingerprint(),
                ..link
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

    /// A second, since 1970, that had begun when it was read. `None` if the time was in doubt.
    pub(crate) fn began_seconds(&self) -> Option<u64> {
        self.ended_seconds().map(|_| self.log.began_seconds)
    }

    /// The second, since 1970, by whose end its entries had committed. `None` if the time was in doubt.
    pub(crate) fn ended_seconds(&self) -> Option<u64> {
        (!self.is_in_doubt).then_some(self.log.ended_seconds)
    }

    /// The last second, since 1970, whose acknowledged writes are all in this segment or before
    /// it. `None` if the node had more entries to give, or the time was in doubt.
    pub(crate) fn complete_seconds(&self) -> Option<u64> {
        (self.log.state_hash).and(self.began_seconds()?.checked_sub(1))
    }
}
