//! What a log entry says: how far the lease clock moves, and whose batches come next.

use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use tidewater_wire::NodeId;

use crate::{DecodeError, Entry, Membership, Position, Refusal, Seq, proto};

/// A committed entry. Advance the lease clock, apply the batches in order, then expire leases.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    pub position: Position,
    pub advance: Duration,
    /// Time that has passed besides, while holders were leaving a failed node. It counts only against
    /// leases that were abandoned before the fault.
    pub grace: Duration,
    /// Since 1970 by the leader's wall clock, in whole seconds. Only for people to read.
    pub date: Option<Duration>,
    /// Whether the leader has just seen that clock step, so that nearby dates may be wrong.
    pub date_has_stepped: bool,
    /// True if most voters' clocks did not share that one's date early in the term. False once they do.
    pub date_is_disputed: Option<bool>,
    /// In a sole voter's first entry, and after a step: the second, since 1970, in which its machine
    /// booted by that clock. It changes only with a step or a reboot.
    pub sole_clock: Option<i64>,
    pub batches: Vec<Batch>,
    /// Random in a leader's first entry, and zero in the rest. See [`TermNonces`](crate::TermNonces).
    pub nonce: u64,
    /// Only in a lineage's first entry.
    pub seed: Option<Seed>,
}

/// What sets a cluster apart from another that began with the same flags and files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seed {
    pub secret: [u8; 32],
    /// When the first leader started, since 1970.
    pub time: Duration,
}

impl std::fmt::Debug for Seed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Seed(..)")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub origin: Origin,
    pub seq: Seq,
    pub content: Content,
}

/// One run of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin {
    pub node: NodeId,
    pub boot: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Payload(Bytes),
    /// A change was accepted, and this is the membership from here on.
    Membership(Membership),
    /// A change was refused.
    Refused(Refusal),
}

impl Committed {
    pub fn decode(entry: &Entry) -> Result<Self, DecodeError> {
        let body = proto::EntryBody::decode(entry.data.clone())?;
        let time = Duration::from_micros(body.seed_time_us);
        let seed = body
            .seed
            .map(|seed| seed[..].try_into().map(|secret| Seed { secret, time }))
            .transpose();
        let batches = body
            .batches
            .into_iter()
            .map(Batch::try_from)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            position: Position {
                term: entry.term,
                index: entry.index,
            },
            advance: Duration::from_millis(body.advance_ms),
            grace: Duration::from_millis(body.grace_ms),
            date: (body.date_s > 0).then(|| Duration::from_secs(body.date_s)),
            date_has_stepped: body.date_has_stepped,
            sole_clock: body.sole_clock,
            date_is_disputed: body.date_is_disputed,
            batches,
            nonce: body.nonce,
            seed: seed.map_err(|_| DecodeError::Invalid("seed"))?,
        })
    }
}

impl TryFrom<proto::Batch> for Batch {
    type Error = DecodeError;

    fn try_from(batch: proto::Batch) -> Result<Self, DecodeError> {
        let content = match batch.content {
            Some(proto::Content::Payload(payload)) => Content::Payload(payload),
            Some(proto::Content::Membership(membership)) => Content::Membership(membership.into()),
            Some(proto::Content::Refused(code)) => Content::Refused(
                code.try_into()
                    .map_err(|_| DecodeError::Invalid("refusal"))?,
            ),
            Some(proto::Content::Change(_)) | None => return Err(DecodeError::Invalid("batch")),
        };
        Ok(Self {
            origin: batch.origin.into(),
            seq: Seq(batch.seq),
            content,
        })
    }
}
