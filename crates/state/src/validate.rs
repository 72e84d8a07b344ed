//! The checks that need only the request. Front ends run them, so bad requests never reach the log.

use std::{cell::LazyCell, collections::BTreeSet, ops::Deref};

use prost::Message;
use tidewater_wire::operatorpb::move_step_request::Step;
use tidewater_wire::{
    Code, KeyRange, Status, errors,
    pb::{
        self,
        alarm_request::AlarmAction,
        range_request::{SortOrder, SortTarget},
        request_op::Request,
    },
};

use crate::{
    Op, Record, State,
    costs::{SESSION_KEY_BYTES, SESSION_TTL, cost},
    range::key_range,
    requests::{both_branches, requests, require},
};

/// How deep transactions may nest. Each level is two messages, and decoders stop at 100.
pub const MAX_TXN_DEPTH: usize = 32;

/// etcd's `--max-txn-ops` and `--max-request-bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub max_txn_ops: usize,
    pub max_request_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_txn_ops: 128,
            max_request_bytes: 1536 << 10,
        }
    }
}

pub fn validate(op: &Op, limits: &Limits) -> Result<(), Status> {
    match op {
        Op::Put(put) => validate_put(put)?,
        Op::DeleteRange(delete) => require_key(&delete.key)?,
        Op::Txn(txn) => return validate_txn(txn, limits),
        Op::LeasedTxn(leased) => {
            validate_txn(&leased.txn, limits)?;
            require(
                leased.witnesses.len() <= limits.max_txn_ops,
                errors::TOO_MANY_OPS,
            )?;
        }
        Op::Push(push) => return push.validate(),
        // One of etcd's revisions may be a little larger than its request. The transport has a limit too.
        Op::Move(_) => return Ok(()),
        Op::Alarm(request) => _ = alarm_of(request)?,
        _ => {}
    }
    require(
        op.encoded_len() <= limits.max_request_bytes,
        errors::REQUEST_TOO_LARGE,
    )
}

pub(crate) fn alarm_of(request: &pb::AlarmRequest) -> Result<(AlarmAction, pb::AlarmType), Status> {
    let unknown = |_| Status::new(Code::InvalidArgument, "unknown alarm type or action");
    let action = AlarmAction::try_from(request.action).map_err(unknown)?;
    Ok((action, request.alarm.try_into().map_err(unknown)?))
}

pub fn validate_range(range: &pb::RangeRequest) -> Result<(), Status> {
    require_key(&range.key)?;
    let known = SortOrder::try_from(range.sort_order).is_ok()
        && SortTarget::try_from(range.sort_target).is_ok();
    require(known, errors::INVALID_SORT_OPTION)
}

pub fn validate_txn(txn: &pb::TxnRequest, limits: &Limits) -> Result<(), Status> {
    validate_level(txn, limits.max_txn_ops, MAX_TXN_DEPTH)?;
    Writes::of_txn(txn)?;
    require(
        txn.encoded_len() <= limits.max_request_bytes,
        errors::REQUEST_TOO_LARGE,
    )
}

/// Whether no branch at any depth can write, so that [`crate::State::read_txn`] can answer.
pub fn is_read_only(txn: &pb::TxnRequest) -> bool {
    all_ranges(txn, |_| true)
}

/// Whether the transaction only reads, and each of its ranges allows a stale answer.
pub fn is_serializable(txn: &pb::TxnRequest) -> bool {
    // etcd also takes a transaction with no operations for serializable, and then answers its
    // comparisons from stale data although nobody asked for that.
    let asks = |op: &pb::RequestOp| matches!(op.request, Some(Request::RequestRange(_)));
    txn.success.iter().chain(&txn.failure).any(asks) && all_ranges(txn, |range| range.serializable)
}

/// Whether `op` may add a key, a value or a lease.
pub fn may_grow(op: &Op) -> bool {
    fn puts(txn: &pb::TxnRequest) -> bool {
        both_branches(txn).any(|request| match request {
            Request::RequestPut(_) => true,
            Request::RequestTxn(nested) => puts(nested),
            Request::RequestRange(_) | Request::RequestDeleteRange(_) => false,
        })
    }
    match op {
        Op::Txn(txn) => puts(txn),
        Op::Move(request) => matches!(request.step, Some(Step::Changes(_))),
        op => matches!(op, Op::Put(_) | Op::Join(_) | Op::Push(_)) || op.asked_ttl().is_some(),
    }
}

/// Whether it compares anything, at any depth. A join's candidacies are nested.
pub(crate) fn has_condition(txn: &pb::TxnRequest) -> bool {
    let is_conditional =
        |request: &Request| matches!(request, Request::RequestTxn(it) if has_condition(it));
    !txn.compare.is_empty() || both_branches(txn).any(is_conditional)
}

/// Whether either branch deletes, outside nested transactions.
pub fn has_deletion(txn: &pb::TxnRequest) -> bool {
    both_branches(txn).any(|request| matches!(request, Request::RequestDeleteRange(_)))
}

impl State {
    /// Whether each branch would now delete at least twice what it may put.
    pub fn mostly_deletes(&self, txn: &pb::TxnRequest) -> bool {
        [&txn.success, &txn.failure].into_iter().all(|branch| {
            let put: u64 = requests(branch).map(|it| self.most_put_by(it)).sum();
            let (mut owed, mut counted) = (2 * put, BTreeSet::new());
            for request in requests(branch) {
                if let Request::RequestDeleteRange(delete) = request {
                    let range = key_range(&delete.key, &delete.range_end);
                    let mut records = self.records(&range);
                    while owed > 0
                        && let Some(record) = records.next()
                    {
                        if counted.insert(record.key().to_vec()) {
                            owed = owed.saturating_sub(cost(record.key(), record.value_len()));
                        }
                    }
                }
            }
            owed == 0
        })
    }

    fn most_put_by(&self, request: &Request) -> u64 {
        match request {
            Request::RequestPut(put) => {
                let kept = self.get(&put.key).filter(|_| put.ignore_value);
                cost(&put.key, kept.map_or(put.value.len(), Record::value_len))
            }
            Request::RequestTxn(txn) => both_branches(txn).map(|it| self.most_put_by(it)).sum(),
            Request::RequestRange(_) | Request::RequestDeleteRange(_) => 0,
        }
    }
}

/// Visits each put that a put or a transaction may make, whichever branches it takes.
fn for_each_put<'a>(op: &'a Op, mut visit: impl FnMut(&'a pb::PutRequest)) {
    fn in_txn<'a>(txn: &'a pb::TxnRequest, visit: &mut impl FnMut(&'a pb::PutRequest)) {
        for request in both_branches(txn) {
            match request {
                Request::RequestPut(put) => visit(put),
                Request::RequestTxn(nested) => in_txn(nested, visit),
                Request::RequestRange(_) | Request::RequestDeleteRange(_) => {}
            }
        }
    }
    match op {
        Op::Put(put) => visit(put),
        _ => op.txn().into_iter().for_each(|txn| in_txn(txn, &mut visit)),
    }
}

impl Op {
    /// The most bytes of values that it keeps, and so copies. Few keep any, and the rest do not
    /// ask for the `state`.
    pub fn kept_bytes<S: Deref<Target = State>>(&self, state: impl FnOnce() -> S) -> usize {
        if let Op::Push(push) = self {
            return push.copied_bytes(&state());
        }
        let (state, mut bytes) = (LazyCell::new(state), 0);
        for_each_put(self, |put| {
            if put.ignore_value {
                bytes += state.get(&put.key).map_or(0, Record::value_len);
            }
        });
        bytes
    }

    /// Whether it adds only short leases, and small keys with leases. Whether those keys' leases
    /// are sessions is known only when it is applied.
    pub fn looks_like_a_session<S: Deref<Target = State>>(
        &self,
        state: impl FnOnce() -> S,
    ) -> bool {
        let mut fits = match self {
            Op::Join(join) => join.prefix.len() + join.value.len() <= SESSION_KEY_BYTES,
            Op::Push(_) | Op::Move(_) => false,
            _ => self.asked_ttl().is_none_or(|ttl| ttl <= SESSION_TTL),
        };
        for_each_put(self, |put| {
            fits &= (put.lease != 0 || put.ignore_lease)
                && put.key.len() + put.value.len() <= SESSION_KEY_BYTES;
        });
        fits && self.kept_bytes(state) <= SESSION_KEY_BYTES
    }
}

/// The ranges that comparisons cover, at every depth. Those of single keys are left out.
pub fn compared_ranges(txn: &pb::TxnRequest) -> Vec<KeyRange> {
    let mut ranges = Vec::from_iter(own_compared_ranges(txn));
    for request in both_branches(txn) {
        if let Request::RequestTxn(nested) = request {
            ranges.extend(compared_ranges(nested));
        }
    }
    ranges
}

pub(crate) fn own_compared_ranges(txn: &pb::TxnRequest) -> impl Iterator<Item = KeyRange> {
    let over_ranges = txn
        .compare
        .iter()
        .filter(|compare| !compare.range_end.is_empty());
    over_ranges.map(|compare| key_range(&compare.key, &compare.range_end))
}

fn all_ranges(txn: &pb::TxnRequest, test: fn(&pb::RangeRequest) -> bool) -> bool {
    both_branches(txn).all(|request| match request {
        Request::RequestRange(range) => test(range),
        Request::RequestTxn(nested) => all_ranges(nested, test),
        Request::RequestPut(_) | Request::RequestDeleteRange(_) => false,
    })
}

fn require_key(key: &[u8]) -> Result<(), Status> {
    require(!key.is_empty(), errors::EMPTY_KEY)
}

fn validate_put(put: &pb::PutRequest) -> Result<(), Status> {
    require_key(&put.key)?;
    require(
        !put.ignore_value || put.value.is_empty(),
        errors::VALUE_PROVIDED,
    )?;
    require(!put.ignore_lease || put.lease == 0, errors::LEASE_PROVIDED)
}

/// A nested transaction may use the operations that its parent's longest list leaves over.
fn validate_level(txn: &pb::TxnRequest, max_ops: usize, depth_left: usize) -> Result<(), Status> {
    let longest = txn
        .compare
        .len()
        .max(txn.success.len())
        .max(txn.failure.len());
    let ops_left = max_ops.checked_sub(longest).ok_or(errors::TOO_MANY_OPS)?;
    let depth_left = depth_left.checked_sub(1).ok_or_else(|| {
        let message = format!("transactions are nested more than {MAX_TXN_DEPTH} deep");
        Status::new(Code::InvalidArgument, message)
    })?;
    for compare in &txn.compare {
        require_key(&compare.key)?;
    }
    for op in txn.success.iter().chain(&txn.failure) {
        match op.request.as_ref().ok_or(errors::KEY_NOT_FOUND)? {
            Request::RequestRange(range) => validate_range(range)?,
            Request::RequestPut(put) => validate_put(put)?,
            Request::RequestDeleteRange(delete) => require_key(&delete.key)?,
            Request::RequestTxn(nested) => validate_level(nested, ops_left, depth_left)?,
        }
    }
    Ok(())
}

/// What a part of a transaction may write. No key may change twice in one revision.
#[derive(Default)]
struct Writes<'a> {
    puts: Vec<&'a [u8]>,
    deletes: Vec<KeyRange>,
}

impl<'a> Writes<'a> {
    /// Only one branch runs, so the two cannot clash with each other.
    fn of_txn(txn: &'a pb::TxnRequest) -> Result<Self, Status> {
        let mut either = Self::of_branch(&txn.success)?;
        either.absorb(Self::of_branch(&txn.failure)?);
        Ok(either)
    }

    /// No put may meet a put or a deletion of another of the branch's requests.
    fn of_branch(branch: &'a [pb::RequestOp]) -> Result<Self, Status> {
        // Each with the number of its request.
        let (mut puts, mut deletes) = (Vec::new(), Vec::new());
        for (number, request) in requests(branch).enumerate() {
            match request {
                Request::RequestRange(_) => {}
                Request::RequestPut(put) => puts.push((&put.key[..], number)),
                Request::RequestDeleteRange(delete) => {
                    deletes.push((key_range(&delete.key, &delete.range_end), number));
                }
                Request::RequestTxn(nested) => {
                    let nested = Self::of_txn(nested)?;
                    puts.extend(nested.puts.into_iter().map(|key| (key, number)));
                    deletes.extend(nested.deletes.into_iter().map(|range| (range, number)));
                }
            }
        }
        puts.sort_unstable();
        puts.dedup();
        let is_put_twice = puts.array_windows().any(|[a, b]| a.0 == b.0);
        // Where a put belongs to another request than the one before it.
        let turns: Vec<_> = (1..puts.len())
            .filter(|&at| puts[at].1 != puts[at - 1].1)
            .collect();
        let deletes_anothers_put = |(range, number): &(KeyRange, usize)| {
            let mut at = puts.partition_point(|(key, _)| *key < range.start());
            if puts.get(at).is_some_and(|put| put.1 == *number) {
                let next = turns.get(turns.partition_point(|&turn| turn <= at));
                at = next.copied().unwrap_or(puts.len());
            }
            puts.get(at).is_some_and(|(key, _)| range.contains(key))
        };
        let clash = is_put_twice || deletes.iter().any(deletes_anothers_put);
        require(!clash, errors::DUPLICATE_KEY)?;
        Ok(Self {
            puts: puts.into_iter().map(|(key, _)| key).collect(),
            deletes: deletes.into_iter().map(|(range, _)| range).collect(),
        })
    }

    fn absorb(&mut self, other: Self) {
        self.puts.extend(other.puts);
        self.deletes.extend(other.deletes);
    }
}
