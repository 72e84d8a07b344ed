//! Building transactions.

use bytes::Bytes;
use tidewater_wire::pb::{
    self,
    compare::{CompareResult, CompareTarget, TargetUnion},
    request_op::Request,
    response_op::Response,
};

use crate::{KeyRange, KeyValue, LeaseId, Revision};

/// Operations that run as one step, chosen by conditions.
///
/// ```
/// use tidewater_client::{Condition, KeyRange, Operation, Txn};
///
/// let create = Txn::new()
///     .when(Condition::absent("owner"))
///     .then(Operation::put("owner", "me"))
///     .otherwise(Operation::get(KeyRange::Key("owner".into())));
/// ```
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Txn(pub pb::TxnRequest);

/// Something that a [`Txn`] checks about a key.
#[derive(Clone, Debug)]
pub struct Condition(pub pb::Compare);

/// Something that a [`Txn`] does.
#[derive(Clone, Debug)]
pub struct Operation(pub Request);

impl Txn {
    /// A transaction with no conditions, which does nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a condition. All must hold.
    pub fn when(mut self, condition: Condition) -> Self {
        self.0.compare.push(condition.0);
        self
    }

    /// Adds an operation for when the conditions hold.
    pub fn then(mut self, operation: Operation) -> Self {
        self.0.success.push(operation.into_wire());
        self
    }

    /// Adds an operation for when they do not.
    pub fn otherwise(mut self, operation: Operation) -> Self {
        self.0.failure.push(operation.into_wire());
        self
    }

    pub(crate) fn only_reads(&self) -> bool {
        only_reads(&self.0)
    }

    /// The puts of both branches, at any depth.
    pub(crate) fn puts(&self) -> Vec<&pb::PutRequest> {
        puts(&self.0)
    }

    /// The puts that could create their keys, in the branches that `reply` shows to have been taken,
    /// or else in all. An update that depends on its key being there is left out.
    pub(crate) fn creations(&self, reply: Option<&pb::TxnResponse>) -> Vec<&pb::PutRequest> {
        creations(&self.0, reply)
    }
}

fn puts(txn: &pb::TxnRequest) -> Vec<&pb::PutRequest> {
    let mut found = Vec::new();
    for operation in txn.success.iter().chain(&txn.failure) {
        match &operation.request {
            Some(Request::RequestTxn(nested)) => found.extend(puts(nested)),
            Some(Request::RequestPut(put)) => found.push(put),
            _ => {}
        }
    }
    found
}

fn creations<'a>(
    txn: &'a pb::TxnRequest,
    reply: Option<&pb::TxnResponse>,
) -> Vec<&'a pb::PutRequest> {
    let of_branch = |operations: &'a [pb::RequestOp], succeeded| {
        let mut found = Vec::new();
        if reply.is_some_and(|reply| reply.succeeded != succeeded) {
            return found;
        }
        for (place, operation) in operations.iter().enumerate() {
            let reply = reply.and_then(|reply| reply.responses.get(place)?.response.as_ref());
            match (&operation.request, reply) {
                (Some(Request::RequestTxn(nested)), Some(Response::ResponseTxn(reply))) => {
                    found.extend(creations(nested, Some(reply)));
                }
                (Some(Request::RequestTxn(nested)), _) => found.extend(creations(nested, None)),
                (Some(Request::RequestPut(put)), _) => found.push(put),
                _ => {}
            }
        }
        found
    };
    let mut found = of_branch(&txn.success, true);
    found.retain(|put| !txn.compare.iter().any(|one| requires(one, &put.key)));
    found.extend(of_branch(&txn.failure, false));
    found
}

/// Whether a condition fails unless `key` exists. A missing key has no value, and its numbers are 0.
fn requires(condition: &pb::Compare, key: &[u8]) -> bool {
    use TargetUnion::{CreateRevision, Lease, ModRevision, Value, Version};
    let number = match condition.target_union {
        _ if condition.key != key || !condition.range_end.is_empty() => return false,
        Some(Value(_)) => return true,
        Some(Version(n) | CreateRevision(n) | ModRevision(n) | Lease(n)) => n,
        None => 0,
    };
    match condition.result() {
        CompareResult::Equal => number != 0,
        CompareResult::NotEqual => number == 0,
        CompareResult::Greater => number >= 0,
        CompareResult::Less => number <= 0,
    }
}

pub(crate) fn owned(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}

fn only_reads(txn: &pb::TxnRequest) -> bool {
    let mut operations = txn.success.iter().chain(&txn.failure);
    operations.all(|operation| match &operation.request {
        Some(Request::RequestTxn(nested)) => only_reads(nested),
        request => matches!(request, Some(Request::RequestRange(_))),
    })
}

impl Condition {
    /// The key does not exist.
    pub fn absent(key: impl AsRef<[u8]>) -> Self {
        Self::created_at(key, Revision(0))
    }

    /// The key was created at `revision`, and has existed ever since.
    pub fn created_at(key: impl AsRef<[u8]>, revision: Revision) -> Self {
        let value = TargetUnion::CreateRevision(revision.0);
        Self::equal(owned(key), CompareTarget::Create, value)
    }

    /// The key was last changed at `revision`.
    pub fn modified_at(key: impl AsRef<[u8]>, revision: Revision) -> Self {
        let value = TargetUnion::ModRevision(revision.0);
        Self::equal(owned(key), CompareTarget::Mod, value)
    }

    /// The key does not exist, or has not been put since `revision`.
    pub(crate) fn not_put_since(key: impl AsRef<[u8]>, revision: Revision) -> Self {
        Self(pb::Compare {
            result: CompareResult::Less.into(),
            ..Self::modified_at(key, revision.next()).0
        })
    }

    /// The key does not exist, or was created by `revision`.
    pub(crate) fn not_created_since(key: impl AsRef<[u8]>, revision: Revision) -> Self {
        Self(pb::Compare {
            result: CompareResult::Less.into(),
            ..Self::created_at(key, revision.next()).0
        })
    }

    /// The key exists and holds `value`.
    pub fn holds(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        let value = TargetUnion::Value(owned(value));
        Self::equal(owned(key), CompareTarget::Value, value)
    }

    /// The key is attached to `lease`.
    pub fn leased_to(key: impl AsRef<[u8]>, lease: LeaseId) -> Self {
        let value = TargetUnion::Lease(lease.0);
        Self::equal(owned(key), CompareTarget::Lease, value)
    }

    fn equal(key: Bytes, target: CompareTarget, value: TargetUnion) -> Self {
        Self(pb::Compare {
            result: CompareResult::Equal.into(),
            target: target.into(),
            key,
            target_union: Some(value),
            range_end: Bytes::new(),
        })
    }
}

impl Operation {
    /// Reads keys.
    pub fn get(range: KeyRange) -> Self {
        Self(Request::RequestRange(range_request(range)))
    }

    /// Sets a key.
    pub fn put(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        Self::put_leased(key, value, LeaseId(0))
    }

    /// Sets a key that is deleted when `lease` ends.
    pub fn put_leased(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, lease: LeaseId) -> Self {
        let request = put_request(key, value, lease);
        Self(Request::RequestPut(request))
    }

    /// Deletes keys.
    pub fn delete(range: KeyRange) -> Self {
        Self(Request::RequestDeleteRange(delete_request(range)))
    }

    /// Runs a nested transaction.
    pub fn txn(txn: Txn) -> Self {
        Self(Request::RequestTxn(txn.0))
    }

    fn into_wire(self) -> pb::RequestOp {
        pb::RequestOp {
            request: Some(self.0),
        }
    }
}

pub(crate) fn range_request(range: KeyRange) -> pb::RangeRequest {
    let (key, range_end) = range.into_wire();
    pb::RangeRequest {
        key,
        range_end,
        ..Default::default()
    }
}

pub(crate) fn put_request(
    key: impl AsRef<[u8]>,
    value: impl AsRef<[u8]>,
    lease: LeaseId,
) -> pb::PutRequest {
    pb::PutRequest {
        key: owned(key),
        value: owned(value),
        lease: lease.0,
        ..Default::default()
    }
}

pub(crate) fn delete_request(range: KeyRange) -> pb::DeleteRangeRequest {
    let (key, range_end) = range.into_wire();
    pb::DeleteRangeRequest {
        key,
        range_end,
        prev_kv: false,
    }
}

/// The reply to a transaction's first operation.
pub(crate) fn first_reply(reply: pb::TxnResponse) -> Option<Response> {
    reply.responses.into_iter().next()?.response
}

/// What a transaction's reads found, at any depth, in order.
pub(crate) fn entries_read(reply: pb::TxnResponse) -> Vec<KeyValue> {
    let replies = reply.responses.into_iter().filter_map(|op| op.response);
    replies.flat_map(entries_in).collect()
}

/// What one operation's reads found.
pub(crate) fn entries_in(reply: Response) -> Vec<KeyValue> {
    match reply {
        Response::ResponseRange(range) => range.kvs,
        Response::ResponseTxn(nested) => entries_read(nested),
        _ => Vec::new(),
    }
}
