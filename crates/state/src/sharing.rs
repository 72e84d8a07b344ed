//! Names that several clients hold at once: read-write locks, semaphores and partitions.
//!
//! A claim is an ordinary leased key in a lock's queue, whose name ends in its [`Kind`]. It holds once
//! every older key is of that kind, and there is room. Nothing can come in ahead of a key, so a claim
//! that holds goes on holding for as long as it exists. That is why any node can decide by reading,
//! and apply knows nothing of this. A plain lock waits for every older key, so it is the writer.

mod assignment;
mod balance;
mod idleness;

use bytes::Bytes;
use tidewater_wire::{
    Code, KeyRange, LeaseId, Revision, Status,
    claim_keys::{Kind, split_partition},
    pb::{self, compare::TargetUnion, request_op::Request},
    sharingpb::{self, Standing},
};

pub use self::{
    assignment::{Assignment, Capacity, Worker},
    idleness::{Laggards, Progress},
};
use crate::{Caller, Limits, Op, Record, State, has, requests::require};

/// A transaction names a claim's key in each partition that it takes, and must stay small.
const MAX_KEY_BYTES: usize = 1024;

const MALFORMED: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a claim needs a lease, a token, and a key of up to 1,024 bytes: NAME/ID+shared, NAME/ID+limit=N with N from 1, or NAME/ID+partitions=N with N from 1 to 4,096",
);

/// A key in a name's queue that can hold the name together with others.
#[derive(Clone, Debug)]
pub struct Claim {
    key: Bytes,
    /// The name and a slash.
    prefix: Bytes,
    id: Bytes,
    kind: Kind,
    token: Revision,
    lease: LeaseId,
}

/// Where a [`Claim`] stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    Holding,
    /// It cannot hold before this many more keys in `range` have been deleted.
    Waiting {
        range: KeyRange,
        deletions: usize,
    },
    /// Its key is gone, or is of no use because another has the same token.
    Gone,
}

impl TryFrom<sharingpb::Claim> for Claim {
    type Error = Status;

    fn try_from(sharingpb::Claim { key, token, lease }: sharingpb::Claim) -> Result<Self, Status> {
        require(
            key.len() <= MAX_KEY_BYTES && token > 0 && lease != 0,
            MALFORMED,
        )?;
        let slash = key
            .iter()
            .rposition(|&byte| byte == b'/')
            .ok_or(MALFORMED)?;
        let (id, kind) = Kind::split(&key[slash + 1..]).ok_or(MALFORMED)?;
        Ok(Self {
            prefix: key.slice(..=slash),
            id: key.slice_ref(id),
            key,
            kind,
            token: Revision(token),
            lease: LeaseId(lease),
        })
    }
}

impl Claim {
    /// Every key under the name. Each decision looks at all of them.
    pub fn queue(&self) -> KeyRange {
        KeyRange::prefix(self.prefix.clone())
    }

    /// Fails if the claim disagrees with the name's number, or would wait behind a key without a lease.
    pub fn turn(&self, state: &State, caller: &Caller) -> Result<Turn, Status> {
        state.auth().may_read(caller, &self.queue())?;
        (state.auth()).may_write(caller, &KeyRange::Key(self.key.clone()))?;
        let is_own =
            |own: &Record| (own.create_revision(), own.lease()) == (self.token, self.lease);
        let ahead = self.ahead(state);
        let is_tied = ahead.iter().any(|it| it.create_revision() == self.token);
        if is_tied || !state.get(&self.key).is_some_and(is_own) {
            return Ok(Turn::Gone);
        }
        require_leases(&ahead)?;
        let other_kinds = ahead
            .iter()
            .filter(|it| self.kind_of(it) != Some(self.kind));
        if let Some(last) = other_kinds.max_by_key(|it| it.create_revision()) {
            self.require_agreement(&ahead)?;
            return Ok(Turn::Waiting {
                range: KeyRange::Key(Bytes::copy_from_slice(last.key())),
                deletions: 1,
            });
        }
        Ok(match self.kind {
            Kind::Limit(limit) if ahead.len() >= limit as usize => Turn::Waiting {
                range: self.queue(),
                deletions: ahead.len() - limit as usize + 1,
            },
            _ => Turn::Holding,
        })
    }

    /// The transaction that deletes a waiting claim, and fails if keys that make it wait have gone. A
    /// claim that was refused, and deleted only later, could meanwhile seem to hold.
    pub fn give_up(&self, state: &State, limits: &Limits) -> Op {
        let mut ahead = self.ahead(state);
        // Any one key of another kind is enough. It names the oldest, since newer ones may be leaving too.
        ahead.sort_by_key(|it| (self.kind_of(it) == Some(self.kind), it.create_revision()));
        let needed = match (self.kind, ahead.first().map(|it| self.kind_of(it))) {
            (Kind::Limit(limit), Some(first)) if first == Some(self.kind) => limit as usize,
            _ => 1,
        };
        let is_there = |key: &[u8], token: Revision| {
            let created = TargetUnion::CreateRevision(token.0);
            has(Bytes::copy_from_slice(key), created)
        };
        let blockers = (ahead.iter())
            .take(needed.min(limits.max_txn_ops.saturating_sub(1)))
            .map(|it| is_there(it.key(), it.create_revision()));
        let delete = Request::RequestDeleteRange(pb::DeleteRangeRequest {
            key: self.key.clone(),
            ..Default::default()
        });
        Op::Txn(pb::TxnRequest {
            compare: blockers.chain([is_there(&self.key, self.token)]).collect(),
            success: vec![pb::RequestOp {
                request: Some(delete),
            }],
            failure: Vec::new(),
        })
    }

    /// The other keys of its line that are no newer than this one.
    fn ahead<'a>(&self, state: &'a State) -> Vec<&'a Record> {
        let is_ahead = |it: &&Record| it.create_revision() <= self.token && it.key() != self.key;
        self.line(state).filter(is_ahead).collect()
    }

    /// The keys that contend with this claim, in key order. Partitions do not contend with their workers.
    fn line<'a>(&self, state: &'a State) -> impl Iterator<Item = &'a Record> {
        let is_worker = matches!(self.kind, Kind::Partitions(_));
        let is_partition = |it: &Record| split_partition(&it.key()[self.prefix.len()..]).is_some();
        (state.records(&self.queue())).filter(move |it| !(is_worker && is_partition(it)))
    }

    /// `None` for a plain lock's key, and for any key of a name that is nested in this one.
    fn kind_of(&self, record: &Record) -> Option<Kind> {
        Kind::split(&record.key()[self.prefix.len()..]).map(|(_, kind)| kind)
    }

    /// The oldest claim sets the number, so one that is about to be refused gets nobody else refused.
    fn require_agreement(&self, ahead: &[&Record]) -> Result<(), Status> {
        let kinds = ahead
            .iter()
            .filter_map(|it| Some((it.create_revision(), self.kind_of(it)?)));
        let alike = kinds.filter(|(_, kind)| kind.is_like(self.kind));
        match alike.min_by_key(|(created, _)| *created) {
            Some((_, in_use)) if in_use != self.kind => {
                let name = String::from_utf8_lossy(&self.prefix[..self.prefix.len() - 1]);
                let message = format!(
                    "tidewater: {name:?} is in use with {in_use}, not {}; to change that, first stop all who use it",
                    self.kind
                );
                Err(Status::new(Code::FailedPrecondition, message))
            }
            _ => Ok(()),
        }
    }
}

impl Turn {
    pub fn standing(&self) -> Standing {
        match self {
            Self::Holding => Standing::Holding,
            Self::Waiting { .. } => Standing::Waiting,
            Self::Gone => Standing::Gone,
        }
    }
}

fn require_leases(ahead: &[&Record]) -> Result<(), Status> {
    let Some(plain) = ahead.iter().find(|it| it.lease().0 == 0) else {
        return Ok(());
    };
    let key = String::from_utf8_lossy(&plain.key()[..plain.key().len().min(MAX_KEY_BYTES)]);
    let message =
        format!("tidewater: {key:?} has no lease, and blocks the queue until it is deleted");
    Err(Status::new(Code::FailedPrecondition, message))
}
