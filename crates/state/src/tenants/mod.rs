//! Limits for a tenant, which is a user or a prefix.
//!
//! The limits are part of the access rules, so only root changes them and every front end has them
//! without a lock. Apply enforces those on what the state holds, and so decides alike on every node:
//!
//! | Resource | A prefix counts | A user counts | Enforced by |
//! |---|---|---|---|
//! | Bytes | The keys under it | The keys that the user may write | [`usage`] |
//! | Leases | Those with a key under it | Those granted to the user under the limit | [`usage`], [`owners`] |
//! | Writes, watches | | | Each front end |
//!
//! A limit on a prefix binds every caller. A limit on a user binds that user alone.

mod grantees;
mod index;
mod owners;
mod usage;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message;
use tidewater_wire::{
    Code, KeyRange, Status,
    operatorpb::{Limit, Resource, limit::Tenant},
};
use xxhash_rust::xxh3::xxh3_64;

use self::index::Index;
pub(crate) use self::{
    grantees::{Grantee, Grantees},
    owners::Owners,
    usage::{ByteGrowth, Usage},
};
use crate::{Caller, requests::require};

/// Each is a row in a list and three series in the metrics.
const MAX_LIMITS: usize = 1024;
const MAX_PREFIX_BYTES: usize = 1024;

const TOO_MANY: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: a cluster may have at most 1024 limits",
);
const MALFORMED: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a limit needs a resource, and a user or a prefix of 1 to 1024 bytes",
);
const NOT_FOUND: Status = Status::constant(Code::NotFound, "tidewater: there is no such limit");

/// Some limits, as the log and checkpoints carry them.
#[derive(Clone, PartialEq, Message)]
pub struct LimitList {
    #[prost(message, repeated, tag = "1")]
    pub limits: Vec<Limit>,
}

/// Every limit. A limit is known by its position in [`TenantLimits::all`].
#[derive(Default)]
pub struct TenantLimits {
    /// Sorted by [`name`].
    limits: Vec<Limit>,
    /// The keys that each one counts.
    ranges: Vec<Vec<KeyRange>>,
    /// For each limit, the limit whose tally it reads. Limits on the bytes of the same keys, such as
    /// those of users with the same roles, share the tally of the first.
    tally_of: Vec<usize>,
    /// These find the limits on prefixes, and the tallies of bytes and of leases, that count a key.
    prefix_index: Index,
    byte_index: Index,
    lease_index: Index,
    /// The positions of each user's limits.
    by_user: HashMap<String, Range<usize>>,
    digest: u64,
}

impl TenantLimits {
    /// `writable` gives the ranges that a user may write.
    pub(crate) fn new(limits: Vec<Limit>, writable: impl Fn(&str) -> Vec<KeyRange>) -> Arc<Self> {
        let counted = |limit: &Limit| match (&limit.tenant, limit.resource()) {
            (Some(Tenant::Prefix(prefix)), _) => vec![KeyRange::prefix(prefix.clone())],
            (Some(Tenant::User(user)), Resource::Bytes) => writable(user),
            _ => Vec::new(),
        };
        let ranges: Vec<_> = limits.iter().map(counted).collect();
        let mut first_with = HashMap::default();
        let tally_of: Vec<_> = (limits.iter().enumerate())
            .map(|(at, limit)| match limit.resource() {
                Resource::Bytes => *first_with.entry(&ranges[at]).or_insert(at),
                _ => at,
            })
            .collect();
        let [byte_index, lease_index] = [Resource::Bytes, Resource::Leases].map(|resource| {
            Index::new(&ranges, |at| {
                tally_of[at] == at && limits[at].resource() == resource
            })
        });
        let user_limits = limits.partition_point(|limit| !name(limit).0);
        let mut by_user = HashMap::default();
        for (at, limit) in limits.iter().enumerate() {
            if let Some(Tenant::User(user)) = &limit.tenant {
                by_user.entry(user.clone()).or_insert(at..at).end = at + 1;
            }
        }
        let list = LimitList { limits };
        Arc::new(Self {
            // A state without limits hashes as it does in format 1.
            digest: if list.limits.is_empty() {
                0
            } else {
                xxh3_64(&list.encode_to_vec())
            },
            limits: list.limits,
            prefix_index: Index::new(&ranges, |at| at >= user_limits),
            tally_of,
            byte_index,
            lease_index,
            by_user,
            ranges,
        })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.limits.is_empty()
    }

    /// Users' limits by name, and then prefixes'.
    pub fn all(&self) -> &[Limit] {
        &self.limits
    }

    /// The position of the limit with the tenant and the resource of `limit`.
    pub fn position(&self, limit: &Limit) -> Option<usize> {
        (self.limits.binary_search_by_key(&name(limit), name)).ok()
    }

    /// The limit on `resource` that `caller` has as a user.
    pub fn of_user(&self, caller: &Caller, resource: Resource) -> Option<usize> {
        let mut own = self.by_user.get(&**user_of(caller)?)?.clone();
        own.find(|at| self.limits[*at].resource == i32::from(resource))
    }

    /// The limits on `resource` of the prefixes that `key` has.
    pub fn of_prefixes(&self, key: &[u8], resource: Resource) -> impl Iterator<Item = usize> {
        let is_wanted = move |at: &usize| self.limits[*at].resource == i32::from(resource);
        self.prefix_index.at(key).iter().copied().filter(is_wanted)
    }

    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    /// These limits, with `added` in place of any of the same name.
    pub(crate) fn with(&self, added: &[Limit]) -> Result<Vec<Limit>, Status> {
        require(!added.is_empty(), MALFORMED)?;
        added.iter().try_for_each(check)?;
        let both = self.limits.iter().chain(added);
        let by_name: BTreeMap<_, _> = both.map(|limit| (name(limit), limit)).collect();
        require(by_name.len() <= MAX_LIMITS, TOO_MANY)?;
        Ok(by_name.into_values().map(detached).collect())
    }

    /// These limits, less those named in `removed`, of which one at least must exist.
    pub(crate) fn without(&self, removed: &[Limit]) -> Result<Vec<Limit>, Status> {
        let mut kept: Vec<_> = self.limits.iter().map(Some).collect();
        for at in removed.iter().filter_map(|limit| self.position(limit)) {
            kept[at] = None;
        }
        require(kept.contains(&None), NOT_FOUND)?;
        Ok(kept.into_iter().flatten().cloned().collect())
    }

    fn positions(&self) -> Range<usize> {
        0..self.limits.len()
    }
}

pub(crate) fn user_of(caller: &Caller) -> Option<&Arc<str>> {
    match caller {
        Caller::Token { user, .. } | Caller::Certificate { user } => Some(user),
        Caller::Anonymous | Caller::Server => None,
    }
}

/// What tells one limit from another: whether it is on a prefix, its tenant and its resource.
fn name(limit: &Limit) -> (bool, &[u8], i32) {
    match &limit.tenant {
        Some(Tenant::User(user)) => (false, user.as_bytes(), limit.resource),
        Some(Tenant::Prefix(prefix)) => (true, prefix, limit.resource),
        None => (false, &[], limit.resource),
    }
}

fn check(limit: &Limit) -> Result<(), Status> {
    let (is_prefix, tenant, _) = name(limit);
    let is_named = !tenant.is_empty() && (!is_prefix || tenant.len() <= MAX_PREFIX_BYTES);
    require(is_named && limit.resource() != Resource::None, MALFORMED)
}

/// A copy that does not keep a whole log entry in memory.
fn detached(limit: &Limit) -> Limit {
    let mut limit = limit.clone();
    if let Some(Tenant::Prefix(prefix)) = &mut limit.tenant {
        *prefix = Bytes::copy_from_slice(prefix);
    }
    limit
}
