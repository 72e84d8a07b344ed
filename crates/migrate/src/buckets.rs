//! What etcd keeps in its bbolt file, from 3.4 to 3.7.
//!
//! | Bucket | Key | Value |
//! |---|---|---|
//! | `key` | revision, `_`, position within it, and `t` for a deletion | `mvccpb.KeyValue` |
//! | `meta` | `scheduledCompactRev`, `finishedCompactRev` | a revision |
//! | `lease` | id | id and TTL |
//! | `auth` | `authEnabled`, `authRevision` | a byte, a number |
//! | `authUsers`, `authRoles` | name | `authpb.User`, `authpb.Role` |
//!
//! Numbers are big-endian. Replaying `key` in order rebuilds the keys, and from the compaction
//! point on it is also the history.

use bytes::{Buf, Bytes};
use prost::Message;
use tidewater_wire::Revision;

use crate::{Error, error::damaged};

pub(crate) const KEYS: &str = "key";
pub(crate) const META: &str = "meta";
pub(crate) const LEASES: &str = "lease";
pub(crate) const AUTH: &str = "auth";
pub(crate) const USERS: &str = "authUsers";
pub(crate) const ROLES: &str = "authRoles";
/// They belong to one cluster, and never move.
pub(crate) const LOCAL: [&str; 4] = ["alarm", "cluster", "members", "members_removed"];

pub(crate) const SCHEDULED_COMPACTION: &str = "scheduledCompactRev";
pub(crate) const FINISHED_COMPACTION: &str = "finishedCompactRev";
pub(crate) const AUTH_ENABLED: &str = "authEnabled";
pub(crate) const AUTH_REVISION: &str = "authRevision";

#[derive(Message)]
pub(crate) struct Lease {
    #[prost(int64, tag = "1")]
    pub id: i64,
    #[prost(int64, tag = "2")]
    pub ttl: i64,
    /// If set, etcd starts the lease with this in place of its TTL.
    #[prost(int64, tag = "3")]
    pub remaining_ttl: i64,
}

/// The key of a deletion. That of a put lacks the last byte.
pub(crate) fn deletion_key(revision: Revision, position: u64) -> [u8; 18] {
    let mut key = *b"revision_positiont";
    key[..8].copy_from_slice(&revision.0.to_be_bytes());
    key[9..17].copy_from_slice(&position.to_be_bytes());
    key
}

/// The number that `bytes` starts with, or 0 for a setting that is not there.
pub(crate) fn number(bytes: Option<Bytes>) -> Result<i64, Error> {
    match bytes.map_or(Ok(0), |mut bytes| bytes.try_get_i64()) {
        // Far beyond any real revision, and far enough from the end for arithmetic to be safe.
        Ok(number @ 0..0x4000_0000_0000_0000) => Ok(number),
        _ => Err(damaged("a revision is out of range")),
    }
}
