//! Waiting in line under a name, which is what both a lock and an election are; and the Lock
//! service.
//!
//! A candidate puts the key `<name>/<lease in hex>`. The oldest key under the name holds it, and
//! that key's create revision is the fencing token. Each waiter watches only the key before its
//! own, so a release wakes one of them.

use std::{ops::Range, rc::Rc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use tidewater_flow::credit;
use tidewater_state::{Caller, Command, Op, Record, Reply, State};
use tidewater_wire::{
    KeyRange, LeaseId, Revision, Status, errors, lockpb,
    pb::{self, compare::TargetUnion, request_op::Request, watch_create_request::FilterType},
};
use tokio::{sync::oneshot, task::spawn_local};

use super::{CANCELLED, OVERDUE};
use crate::{
    audit::AuditedWrite,
    call::{Answer, Call, Outbound},
    front::{connection::Connection, shard::Service, subscription::Subscription},
};

/// As in etcd, a candidate that brings no lease is given one of this many seconds.
const DEFAULT_TTL: i64 = 60;
/// The pause before a withdrawal that failed is tried again.
const WITHDRAWAL_RETRY_MS: Range<u64> = 100..1000;

/// A place at the head of a line.
pub(super) struct Grant {
    pub key: Bytes,
    pub lease: LeaseId,
    pub token: Revision,
    /// A revision at which the key held the name.
    pub revision: Revision,
}

pub(super) async fn lock(
    call: &Call,
    request: lockpb::LockRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    let lease = LeaseId(request.lease);
    let grant = acquire(call, &request.name, lease, Bytes::new(), outbound).await?;
    let response = lockpb::LockResponse {
        header: call.header(grant.revision),
        key: grant.key,
        fencing_token: grant.token.0,
    };
    outbound.send(response).await
}

pub(super) async fn unlock(call: &Call, request: lockpb::UnlockRequest) -> Result<Answer, Status> {
    let reply = call
        .write(Op::DeleteRange(deletion(request.key)))
        .await?
        .value;
    let header = call.header(reply.revision);
    Ok(lockpb::UnlockResponse { header }.into())
}

/// Joins the line, or keeps the place that the lease already has, and waits to reach its head.
/// From then on the key stays, so send the grant without waiting. `outbound` has room for it.
pub(super) async fn acquire(
    call: &Call,
    name: &[u8],
    lease: LeaseId,
    value: Bytes,
    outbound: &Outbound,
) -> Result<Grant, Status> {
    let prefix = prefix(name);
    let queue = KeyRange::prefix(prefix.clone());
    call.read(true, |state, caller| state.auth().may_read(caller, &queue))
        .await?;
    let lease = if lease.0 == 0 {
        default_lease(call).await?
    } else {
        lease
    };
    let key: Bytes = [&prefix, lease.to_string().as_bytes()].concat().into();
    let put = Op::Put(pb::PutRequest {
        key: key.clone(),
        value,
        lease: lease.0,
        prev_kv: true,
        ..Default::default()
    });
    let caller = call.admit_write(&put).await?;
    let audited = AuditedWrite::begin(call, &caller, &put);
    let command = Command {
        caller: caller.clone(),
        op: put,
    };
    let (joined, place) = oneshot::channel();
    let (granted, outcome) = oneshot::channel();
    let line = Line { prefix, key };
    spawn_local(line.clone().attend(
        Rc::clone(&call.connection),
        command,
        audited,
        joined,
        outcome,
    ));
    let (token, mut confirmed) = place
        .await
        .unwrap_or(Err(errors::TIMED_OUT))
        .inspect_err(|status| call.note_refusal(status))?;
    loop {
        let position = call.node().read(|state| line.position(state, token));
        let (revision, predecessor) = position.await?;
        match predecessor {
            Some(predecessor) => {
                let keys = [Bytes::copy_from_slice(predecessor.key()), line.key.clone()];
                any_deleted(call, &caller, keys, revision).await?;
                confirmed = false;
            }
            // While the grant waited for its client, the call or the lease could end.
            None if !outbound.has_room() => {
                outbound.room().await;
                confirmed = false;
            }
            // This node may be behind, and the lease may have ended in what it has not seen.
            None if !confirmed && !call.shard().rounds.is_current() => {
                // The key was put, so no failure from here on may say that nothing was done.
                call.shard()
                    .confirm()
                    .await
                    .map_err(|_| errors::TIMED_OUT)?;
                confirmed = true;
            }
            None if call.is_overdue() => return Err(OVERDUE),
            None if outbound.closed().now_or_never().is_some() => return Err(CANCELLED),
            None => {
                let _ = granted.send(());
                return Ok(Grant {
                    key: line.key,
                    lease,
                    token,
                    revision,
                });
            }
        }
    }
}

/// One candidate's key, and the prefix that it waits under.
#[derive(Clone)]
struct Line {
    prefix: Bytes,
    key: Bytes,
}

impl Line {
    /// The state's revision, and the key that comes just before the candidate's.
    fn position(
        &self,
        state: &State,
        token: Revision,
    ) -> Result<(Revision, Option<Record>), Status> {
        let own = state
            .get(&self.key)
            .filter(|own| own.create_revision() == token);
        own.ok_or(errors::SESSION_EXPIRED)?;
        Ok((
            state.revision(),
            state.newest_before(&self.prefix, token).cloned(),
        ))
    }

    /// Puts the key, and takes it away again if the call ends without a grant. Otherwise a client
    /// that gave up would block the line for as long as its session lives. This is a task of its
    /// own because the call may be cancelled while the put is on its way.
    ///
    /// `joined` gets the token, and whether the put is recent enough to show the node current.
    async fn attend(
        self,
        connection: Rc<Connection>,
        put: Command,
        audited: Option<Box<AuditedWrite>>,
        joined: oneshot::Sender<Result<(Revision, bool), Status>>,
        granted: oneshot::Receiver<()>,
    ) {
        let shard = &connection.shard;
        let _delays_stop = shard.server.stopping.subscribe();
        let weight = credit::weight(put.op.encoded_len(), 0);
        let (late, applied_late) = oneshot::channel();
        let place = |reply: Reply| {
            let modified = reply.revision;
            let body = reply.into_body(&**shard.node().history())?;
            // A stub is enough, and the shard must not wait for the disk.
            let created = match body.cold().first() {
                Some(stub) => Some(stub.create_revision()),
                None => (body.decode::<pb::PutResponse>()?.prev_kv)
                    .map(|earlier| Revision(earlier.create_revision)),
            };
            Ok::<_, Status>((created.unwrap_or(modified), modified))
        };
        let reply = shard
            .rounds
            .write(&connection.writes, put, weight, Some(late))
            .await;
        AuditedWrite::end(audited, &reply);
        let abandoned = match reply {
            Ok(reply) => {
                let (fresh, place) = (shard.rounds.is_fresh(reply.window), place(reply.value));
                drop(joined.send(place.clone().map(|(token, _)| (token, fresh))));
                granted.await.err().and(place.ok())
            }
            // A put that timed out may still land. Only its reply tells it from a repeat's.
            Err(status) => {
                drop(joined.send(Err(status)));
                applied_late.await.ok().and_then(|reply| place(reply).ok())
            }
        };
        if let Some((token, modified)) = abandoned {
            Box::pin(self.withdraw(&connection, token, modified)).await;
        }
    }

    /// Tries for as long as the key is there: the overload or outage that made the client give up
    /// is likely to fail a withdrawal too. The delete is guarded, and so safe to repeat.
    async fn withdraw(&self, connection: &Connection, token: Revision, modified: Revision) {
        let (shard, node) = (&connection.shard, connection.shard.node());
        loop {
            shard
                .service_becomes(|service| service != Service::NotCurrent)
                .await;
            let withdrawal = node.read(|state| self.withdrawal(state, token, modified));
            let Some(op) = withdrawal.await else {
                return;
            };
            // The caller's password or permissions may have changed while it waited.
            let (caller, weight) = (Caller::Server, credit::weight(op.encoded_len(), 0));
            if let Err(error) = shard
                .rounds
                .write(&connection.writes, Command { caller, op }, weight, None)
                .await
            {
                tracing::debug!(%error, "a candidate's withdrawal will be tried again");
                let pause = Duration::from_millis(rand::random_range(WITHDRAWAL_RETRY_MS));
                tokio::time::sleep(pause).await;
            }
        }
    }

    /// What deletes the key that a call put at `modified`, unless it is gone or must stay.
    fn withdrawal(&self, state: &State, token: Revision, modified: Revision) -> Option<Op> {
        // A repeat of the call, perhaps on another node, puts the key again and keeps its place.
        state
            .get(&self.key)
            .filter(|own| own.mod_revision() == modified)?;
        let mut conditions = vec![has(self.key.clone(), TargetUnion::ModRevision(modified.0))];
        if token != modified {
            // This call is the repeat. Once nobody is ahead, the earlier one may have been told
            // that it won, on a node that is further on, and must keep what it holds.
            let ahead = state.newest_before(&self.prefix, token)?;
            let still_there = TargetUnion::CreateRevision(ahead.create_revision().0);
            conditions.push(has(Bytes::copy_from_slice(ahead.key()), still_there));
        }
        let delete = Request::RequestDeleteRange(deletion(self.key.clone()));
        Some(guarded(conditions, delete))
    }
}

/// Returns when one of `keys` has been deleted after `revision`, or may have been.
async fn any_deleted(
    call: &Call,
    caller: &Caller,
    keys: [Bytes; 2],
    revision: Revision,
) -> Result<(), Status> {
    let mut subscription = Subscription::open(&call.connection, Ok(caller.clone()));
    subscription.catch_up();
    let mut out = subscription.output();
    let watched = keys.len();
    for key in keys {
        let request = pb::WatchCreateRequest {
            key,
            start_revision: revision.next().0,
            filters: vec![FilterType::Noput.into()],
            ..Default::default()
        };
        subscription.try_create(&(&request).into(), &mut out)?;
    }
    loop {
        subscription.fill(&mut out);
        if out.event_count() > 0 || subscription.watch_count() < watched {
            return Ok(());
        }
        subscription.ready().await?;
    }
}

async fn default_lease(call: &Call) -> Result<LeaseId, Status> {
    let request = pb::LeaseGrantRequest {
        ttl: DEFAULT_TTL,
        id: 0,
    };
    let reply = call.write(Op::LeaseGrant(request)).await?.value;
    let granted: pb::LeaseGrantResponse = call.body(reply).await?.decode()?;
    call.connection.usage.note_lease(LeaseId(granted.id));
    Ok(LeaseId(granted.id))
}

pub(super) fn prefix(name: &[u8]) -> Bytes {
    [name, b"/"].concat().into()
}

pub(super) fn deletion(key: Bytes) -> pb::DeleteRangeRequest {
    pb::DeleteRangeRequest {
        key,
        ..Default::default()
    }
}

/// The condition that one of the revisions of `key` is as `expected`.
pub(super) fn has(key: Bytes, expected: TargetUnion) -> pb::Compare {
    let target = match expected {
        TargetUnion::CreateRevision(_) => pb::compare::CompareTarget::Create,
        _ => pb::compare::CompareTarget::Mod,
    };
    pb::Compare {
        target: target.into(),
        key,
        target_union: Some(expected),
        ..Default::default()
    }
}

/// A transaction that makes `request` only if all `conditions` hold.
pub(super) fn guarded(conditions: Vec<pb::Compare>, request: Request) -> Op {
    Op::Txn(pb::TxnRequest {
        compare: conditions,
        success: vec![pb::RequestOp {
            request: Some(request),
        }],
        failure: Vec::new(),
    })
}
