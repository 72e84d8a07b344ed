//! Writes under the prefixes of `--audit-writes`: a record for each key or range.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_flow::freshness::Fresh;
use tidewater_state::{Caller, Op, Place, Reply, fill_in_grant};
use tidewater_wire::{
    KeyRange, LeaseId, Revision, Status,
    pb::{self, request_op::Request},
};

use super::name_of;
use crate::{
    audit::{Audit, Event, Kind, Line, Outcome},
    call::Call,
};

/// Nesting lets one transaction write 100,000 keys, whose records would hold up its shard. The
/// rest are counted as dropped.
const MAX_RECORDS: usize = 1024;

/// A write on its way. If it is dropped before its end, nobody will learn the outcome.
pub(crate) struct AuditedWrite {
    audit: Arc<Audit>,
    event: Event,
    /// `None` once it has been recorded.
    request: Option<Request>,
    /// The request names a lease that only its reply tells.
    is_leased: bool,
}

#[derive(Clone, Copy)]
enum Change<'a> {
    Put(&'a pb::PutRequest),
    Delete(&'a pb::DeleteRangeRequest),
}

impl AuditedWrite {
    /// `None` unless `op` may touch an audited prefix.
    #[inline]
    pub fn begin(call: &Call, caller: &Caller, op: &Op) -> Option<Box<Self>> {
        let audit = &call.server().audit;
        let prefixes = &audit.config.write_prefixes;
        if prefixes.is_empty() {
            return None;
        }
        let request = match op {
            Op::Put(put) if Change::Put(put).touches(prefixes) => Request::RequestPut(put.clone()),
            Op::DeleteRange(delete) if Change::Delete(delete).touches(prefixes) => {
                Request::RequestDeleteRange(delete.clone())
            }
            Op::Push(push) => {
                Request::RequestTxn(Some(push.txn()).filter(|txn| may_touch(txn, prefixes))?)
            }
            _ => Request::RequestTxn(op.txn().filter(|txn| may_touch(txn, prefixes))?.clone()),
        };
        Some(Box::new(Self {
            audit: Arc::clone(audit),
            event: Event {
                kind: Kind::Writes,
                user: name_of(caller),
                address: call.connection.credentials.address,
                call: call.method.name(),
            },
            request: Some(request),
            is_leased: matches!(op, Op::LeasedTxn(_)),
        }))
    }

    /// Records the put of a Lock or Campaign call, whose key is known only once it is applied.
    pub fn end_join(mut self, place: &Place, lease: i64) {
        self.request = None;
        let put = pb::PutRequest {
            key: place.key.clone(),
            lease,
            ..Default::default()
        };
        let details = |line: &mut Line| Change::Put(&put).describe(Some(place.modified), line);
        self.audit.record(&self.event, Outcome::Ok, details);
    }

    #[inline]
    pub fn end(write: Option<Box<Self>>, result: &Result<Fresh<Reply>, Status>) {
        let Some(mut write) = write else {
            return;
        };
        match result.as_ref().map_err(|status| Outcome::of(status, true)) {
            Ok(reply) => write.record(Outcome::Ok, Some(&reply.value)),
            // The end of the call records it.
            Err(Outcome::Denied(_)) => write.request = None,
            Err(outcome) => write.record(outcome, None),
        }
    }

    fn record(&mut self, outcome: Outcome, reply: Option<&Reply>) {
        let Some(mut request) = self.request.take() else {
            return;
        };
        if let Request::RequestTxn(txn) = &mut request
            && let Some(grant) = reply.filter(|_| self.is_leased).and_then(Reply::granted)
        {
            fill_in_grant(txn, LeaseId(grant.lease), Revision(grant.revision));
        }
        let (prefixes, revision) = (
            &self.audit.config.write_prefixes,
            reply.map(|it| it.revision),
        );
        let (mut room, mut dropped) = (MAX_RECORDS, 0);
        // That put is the only change in either branch.
        let branches = reply.filter(|reply| !reply.took_over());
        each_change(&request, branches, &mut |change| {
            if !change.touches(prefixes) {
                return;
            }
            let details = |line: &mut Line| change.describe(revision, line);
            match room {
                0 => dropped += 1,
                _ if self.audit.record(&self.event, outcome, details) => room -= 1,
                _ => room = 0,
            }
        });
        if dropped > 0 {
            self.audit.note_dropped(&self.event, dropped);
        }
    }
}

impl Drop for AuditedWrite {
    fn drop(&mut self) {
        self.record(Outcome::Unknown("the call ended first"), None);
    }
}

impl Change<'_> {
    fn touches(self, prefixes: &[Bytes]) -> bool {
        let (key, range) = match self {
            Self::Put(put) => (&put.key, None),
            Self::Delete(it) => (
                &it.key,
                Some(KeyRange::new(it.key.clone(), it.range_end.clone())),
            ),
        };
        // A range that starts before a prefix reaches it only by holding the prefix itself.
        let touches = |prefix: &Bytes| {
            key.starts_with(prefix) || range.as_ref().is_some_and(|range| range.contains(prefix))
        };
        prefixes.iter().any(touches)
    }

    fn describe(self, revision: Option<Revision>, line: &mut Line) {
        match self {
            Self::Put(put) => {
                line.text("op", "put").bytes("key", &put.key);
                if put.lease != 0 {
                    line.formatted("lease", LeaseId(put.lease));
                }
            }
            Self::Delete(delete) => {
                line.text("op", "delete")
                    .range(&delete.key, &delete.range_end);
            }
        }
        if let Some(revision) = revision {
            line.number("revision", revision.0);
        }
    }
}

fn may_touch(txn: &pb::TxnRequest, prefixes: &[Bytes]) -> bool {
    let mut found = false;
    for request in requests(&txn.success).chain(requests(&txn.failure)) {
        each_change(request, None, &mut |change| {
            found |= change.touches(prefixes)
        });
    }
    found
}

/// Visits the changes of the branches that were taken, or without a reply those of all.
fn each_change<'a>(
    request: &'a Request,
    reply: Option<&Reply>,
    visit: &mut impl FnMut(Change<'a>),
) {
    match request {
        Request::RequestRange(_) => {}
        Request::RequestPut(put) => visit(Change::Put(put)),
        Request::RequestDeleteRange(delete) => visit(Change::Delete(delete)),
        Request::RequestTxn(txn) => {
            let taken = reply.map(Reply::succeeded);
            let mut steps = reply.into_iter().flat_map(Reply::steps);
            for (branch, condition) in [(&txn.success, true), (&txn.failure, false)] {
                if taken.is_none_or(|taken| taken == condition) {
                    requests(branch).for_each(|request| each_change(request, steps.next(), visit));
                }
            }
        }
    }
}

pub(super) fn requests(branch: &[pb::RequestOp]) -> impl Iterator<Item = &Request> {
    branch.iter().filter_map(|op| op.request.as_ref())
}
