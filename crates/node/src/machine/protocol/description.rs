//! What a node tells a peer that has yet to find its own place.

use prost::Message;
use tidewater_wire::NodeId;

use crate::{Fatal, machine::disk::identity::Identity};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Description {
    /// Of a founder: its founding record, or else what its flags and its data give.
    pub identity: Identity,
    pub incarnation: NodeId,
    pub stage: Stage,
    /// Its log is a copy, which it has not yet shown to be current.
    pub copied: bool,
    /// Nothing in its folders suggests that its log has lost entries. Builds before format 4 never
    /// say so.
    pub has_whole_log: bool,
    /// Of a founder: a hash of its `--initial-cluster` and token.
    pub flags: u64,
    /// Of a founder: it was restored or imported.
    pub has_data: bool,
    /// Of a founder: a hash of the founders' incarnations, as of its last round of asking.
    pub founders_seen: Option<u64>,
    /// Of a node that is asking its peers: a random number, by which it knows its own answer.
    pub run: u64,
    /// Of the founder of a takeover: it may still be cancelled, so it supersedes nobody yet.
    pub is_unopened: bool,
    /// No cluster has used its folders, and they hold no part in a takeover. Builds before format 6
    /// never say so.
    pub is_blank: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum Stage {
    /// Part of a cluster that has a leader.
    Led = 0,
    Leaderless = 1,
    /// It has never been part of a cluster, and its flags let it found one.
    Founding = 2,
    /// It will found nothing, and is looking for its cluster.
    Searching = 3,
}

/// The fields of a description that follow its identity's, in the same protobuf message.
#[derive(Message)]
struct Encoded {
    #[prost(fixed64, optional, tag = "100")]
    incarnation: Option<u64>,
    #[prost(enumeration = "Stage", tag = "101")]
    stage: i32,
    #[prost(bool, tag = "102")]
    copied: bool,
    #[prost(bool, tag = "120")]
    has_whole_log: bool,
    #[prost(fixed64, tag = "103")]
    flags: u64,
    #[prost(bool, tag = "104")]
    has_data: bool,
    #[prost(fixed64, optional, tag = "105")]
    founders_seen: Option<u64>,
    #[prost(fixed64, tag = "106")]
    run: u64,
    #[prost(bool, tag = "130")]
    is_unopened: bool,
    #[prost(bool, tag = "131")]
    is_blank: bool,
}

impl Identity {
    /// What to say if `lost` empty voters leave this cluster without a majority.
    pub fn lost_disks(&self, lost: usize) -> Option<String> {
        let voters = self.membership.voters().count();
        (voters < lost + self.membership.majority()).then(|| {
            format!(
                "{lost} of {voters} voters have empty disks, so waiting will not help: mount \
                 them, or {}",
                tidewater_wire::errors::LOST_MAJORITY_CURE
            )
        })
    }
}

impl Description {
    pub fn is_founded(&self) -> bool {
        matches!(self.stage, Stage::Led | Stage::Leaderless)
    }

    pub fn is_empty(&self) -> bool {
        !self.is_founded() && !self.has_data
    }

    pub fn encode(&self) -> Vec<u8> {
        let encoded = Encoded {
            incarnation: Some(self.incarnation.0),
            stage: self.stage.into(),
            copied: self.copied,
            has_whole_log: self.has_whole_log,
            flags: self.flags,
            has_data: self.has_data,
            founders_seen: self.founders_seen,
            run: self.run,
            is_unopened: self.is_unopened,
            is_blank: self.is_blank,
        };
        [self.identity.encode(), encoded.encode_to_vec()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Fatal> {
        let identity = Identity::decode(bytes)?;
        let encoded =
            Encoded::decode(bytes).map_err(|error| Fatal::unreadable("a description", error))?;
        Ok(Self {
            incarnation: NodeId(encoded.incarnation()),
            stage: Stage::try_from(encoded.stage).unwrap_or(Stage::Searching),
            copied: encoded.copied,
            has_whole_log: encoded.has_whole_log,
            flags: encoded.flags,
            has_data: encoded.has_data,
            founders_seen: encoded.founders_seen,
            run: encoded.run,
            is_unopened: encoded.is_unopened,
            is_blank: encoded.is_blank,
            identity,
        })
    }
}
