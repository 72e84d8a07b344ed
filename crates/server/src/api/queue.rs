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
use tidewater_host::uptime;
use tidewater_state::{
    Caller, Command, Op, Record, Reply, State, Withdrawal, deletion, guarded, has, still_there,
};
use tidewater_wire::{
    Code, KeyRange, LeaseId, Revision, Status, errors, lockpb,
    pb::{
        self, compare::TargetUnion, request_op::Request, response_op::Response,
        watch_create_request::FilterType,
    },
};
use tokio::{sync::oneshot, task::spawn_local};

use super::{CANCELLED, OVERDUE};
use crate::{
    audit::AuditedWrite,
    call::{Answer, Call, Outbound},
    front::{connection::Connection, shard::Service},
    watches::subscription::Subscription,
};

/// As in etcd, a candidate that brings no lease is given one of this many seconds.
const DEFAULT_TTL: i64 = 60;
/// The pause before a withdrawal that failed is tried again.
const WITHDRAWAL_RETRY_MS: Range<u64> = 100..1000;
const REPEAT_WITHIN: Duration = Duration::from_secs(1);
/// What a grant takes besides its header, name and key, at the most.
const GRANT_BYTES: usize = 48;

const TIED: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: this lease's key was created together with another's under that name, so they would share a fencing token; delete the key and call again",
);

const PLACE_LOST: Status = Status::constant(
    Code::Aborted,
    "tidewater: another call with this lease gave up, and took this one's place in line with it; call again",
);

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
    let grant = acquire(call, &request.name, lease, None, outbound).await?;
    let response = lockpb::LockResponse {
        header: call.header(grant.revision),
        key: grant.key,
        fencing_token: grant.token.0,
    };
    outbound.send(response).await
}

pub(super) async fn unlock(call: &Call, request: lockpb::UnlockRequest) -> Result<Answer, Status> {
    let header = call.header(release(call, request.key, None).await?);
    Ok(lockpb::UnlockResponse { header }.into())
}

/// Deletes the key, if it has `token`, and only as this node has seen it during the call. A lease has
/// the same key in every tenure, and a plain deletion that landed late would end the next one.
pub(super) async fn release(
    call: &Call,
    key: Bytes,
    token: Option<Revision>,
) -> Result<Revision, Status> {
    let began = uptime();
    loop {
        let seen = last_seen(call, &key).await.unwrap_or_default();
        let is_tenure = token.map(|token| TargetUnion::CreateRevision(token.0));
        let conditions = is_tenure
            .into_iter()
            .chain([TargetUnion::ModRevision(seen.0)]);
        let delete = Request::RequestDeleteRange(deletion(key.clone()));
        let op = guarded(conditions.map(|it| has(key.clone(), it)).collect(), delete);
        let reply = call.write(op).await?.value;
        if reply.succeeded() {
            return Ok(reply.revision);
        }
        let created = call
            .node()
            .read(|state| state.get(&key).map(Record::create_revision))
            .await;
        if created.is_none() || token.is_some_and(|token| created != Some(token)) {
            return Ok(reply.revision);
        }
        if !is_prompt(began) {
            return Err(errors::TIMED_OUT);
        }
    }
}

/// A write that found its key changed is made again only soon after the call `began`. Later, the
/// change may be the work of a client that has given up, though this node has yet to hear of that.
fn is_prompt(began: Duration) -> bool {
    uptime() < began + REPEAT_WITHIN
}

/// The key's mod revision on this node.
async fn last_seen(call: &Call, key: &[u8]) -> Option<Revision> {
    (call
        .node()
        .read(|state| state.get(key).map(Record::mod_revision)))
    .await
}

/// Joins the line, or keeps the place that the lease already has, and waits to reach its head.
/// From then on the key stays, so send the grant without waiting. `outbound` is clear for it.
///
/// A key that is already there keeps its value unless `value` gives one.
pub(super) async fn acquire(
    call: &Call,
    name: &[u8],
    lease: LeaseId,
    value: Option<Bytes>,
    outbound: &Outbound,
) -> Result<Grant, Status> {
    let prefix = prefix(name);
    let queue = KeyRange::prefix(prefix.clone());
    call.read(true, |state, caller| state.auth().may_read(caller, &queue))
        .await?;
    let mut attendants = Attendants::default();
    let lease = match lease.0 {
        0 => attendants.default_lease(call).await?,
        _ => lease,
    };
    let key: Bytes = [&prefix, lease.to_string().as_bytes()].concat().into();
    let line = Line { prefix, key };
    let mut withdrawn = None;
    loop {
        let place = attendants
            .join(call, &line, lease, value.as_ref(), withdrawn)
            .await?;
        withdrawn = Some(place.token);
        if let Some(revision) = reach_head(call, &line, place, outbound).await? {
            attendants.dismiss();
            return Ok(Grant {
                key: line.key,
                lease,
                token: place.token,
                revision,
            });
        }
    }
}

/// Returns a revision at which the key holds the name. `None` if another call with the same lease
/// gave up and took the key with it.
async fn reach_head(
    call: &Call,
    line: &Line,
    place: Place,
    outbound: &Outbound,
) -> Result<Option<Revision>, Status> {
    let rounds = &call.shard().rounds;
    let grant_bytes = GRANT_BYTES + line.prefix.len() + line.key.len();
    let mut confirmed = place.is_fresh;
    loop {
        let (caller, currency) = (call.caller()?, rounds.currency());
        let position = call
            .node()
            .read(|state| line.position(state, &caller, place));
        let Some(position) = position.await? else {
            return Ok(None);
        };
        // The key was put, so no failure from here on may say that nothing was done.
        match position.predecessor {
            Some(predecessor) => {
                let keys = [Bytes::copy_from_slice(predecessor.key()), line.key.clone()];
                any_deleted(call, &caller, keys, position.revision).await?;
                confirmed = false;
            }
            // While the grant waited for its client, the call or the lease could end.
            None if !outbound.is_clear(grant_bytes) => {
                outbound.clear(grant_bytes).await;
                confirmed = false;
            }
            // The lease may have run out since the state that shows it.
            None if position
                .lease_left
                .is_some_and(|left| currency.lasts_until(left) <= uptime()) =>
            {
                rounds
                    .read_lease_clock()
                    .await
                    .map_err(|_| errors::TIMED_OUT)?;
                confirmed = true;
            }
            // This node may be behind, and the lease may have been revoked in what it has not seen.
            None if !confirmed && !currency.is_current(uptime()) => {
                rounds.confirm().await.map_err(|_| errors::TIMED_OUT)?;
                confirmed = true;
            }
            None if call.is_overdue() => return Err(OVERDUE),
            None if outbound.closed().now_or_never().is_some() => return Err(CANCELLED),
            None => return Ok(Some(position.revision)),
        }
    }
}

/// The tasks that undo what a call has written, unless it ends with a grant.
#[derive(Default)]
struct Attendants(Vec<oneshot::Sender<()>>);

impl Attendants {
    fn hire(&mut self) -> oneshot::Receiver<()> {
        let (granted, outcome) = oneshot::channel();
        self.0.push(granted);
        outcome
    }

    fn dismiss(self) {
        self.0.into_iter().for_each(|granted| _ = granted.send(()));
    }

    async fn default_lease(&mut self, call: &Call) -> Result<LeaseId, Status> {
        let request = pb::LeaseGrantRequest {
            ttl: DEFAULT_TTL,
            id: 0,
        };
        let reply = call.write(Op::LeaseGrant(request)).await?.value;
        let pb::LeaseGrantResponse { id, .. } = call.body(reply).await?.decode()?;
        call.connection.usage.note_lease(LeaseId(id));
        let (connection, granted) = (Rc::clone(&call.connection), self.hire());
        spawn_local(async move {
            if granted.await.is_err() {
                // Nobody renews it, so if this fails it ends by itself.
                let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id });
                drop(write_as_server(&connection, revoke).await);
            }
        });
        Ok(LeaseId(id))
    }

    /// Puts the key. A value replaces only the one that the call has seen, so that a put which
    /// lands after its call has ended cannot undo a later one.
    ///
    /// A key that was `withdrawn` from under the call comes back only behind one that was already
    /// ahead of it. Without one, the client may have given up, won by another call, and released.
    async fn join(
        &mut self,
        call: &Call,
        line: &Line,
        lease: LeaseId,
        value: Option<&Bytes>,
        withdrawn: Option<Revision>,
    ) -> Result<Place, Status> {
        let (began, mut may_replace) = (uptime(), value.is_some() && withdrawn.is_none());
        loop {
            let seen = match may_replace {
                true => last_seen(call, &line.key).await,
                false => None,
            };
            let ahead = match withdrawn {
                Some(token) => Some(line.ahead_of(call, token).await.ok_or(PLACE_LOST)?),
                None => None,
            };
            let op = line.entry(lease, value.cloned().unwrap_or_default(), seen, ahead);
            let caller = call.admit_write(&op).await?;
            let audited = AuditedWrite::begin(call, &caller, &op);
            let (weight, (joined, place)) = (call.weigh(&op), oneshot::channel());
            spawn_local(line.clone().attend(
                Rc::clone(&call.connection),
                (Command { caller, op }, weight),
                audited,
                joined,
                self.hire(),
            ));
            let joined = place.await.unwrap_or(Err(errors::TIMED_OUT));
            may_replace &= is_prompt(began);
            match joined {
                Ok((place, kept))
                    if value.is_none() || kept.is_none() || kept.as_ref() == value =>
                {
                    return Ok(place);
                }
                // The key changed or went while the put was on its way.
                Ok(_) if may_replace => {}
                Ok(_) => return Err(errors::TIMED_OUT),
                Err(status) if status.is(&errors::KEY_NOT_FOUND) => {}
                Err(status) => {
                    call.note_refusal(&status);
                    return Err(status);
                }
            }
        }
    }
}

/// What one put of a candidate's key did.
#[derive(Clone, Copy)]
struct Place {
    token: Revision,
    modified: Revision,
    /// The put is recent enough to show the node current.
    is_fresh: bool,
}

/// Where a candidate stands at one revision.
struct Position {
    revision: Revision,
    /// The key that comes just before the candidate's.
    predecessor: Option<Record>,
    lease_left: Option<Duration>,
}

/// One candidate's key, and the prefix that it waits under.
#[derive(Clone)]
struct Line {
    prefix: Bytes,
    key: Bytes,
}

impl Line {
    /// `None` if the key has been withdrawn.
    fn position(
        &self,
        state: &State,
        caller: &Caller,
        place: Place,
    ) -> Result<Option<Position>, Status> {
        let own = (state.get(&self.key)).filter(|own| own.create_revision() == place.token);
        let Some(own) = own else {
            return match state.was_withdrawn(place.token) {
                true => Ok(None),
                false => Err(errors::SESSION_EXPIRED),
            };
        };
        let auth = state.auth();
        auth.may_read(caller, &KeyRange::prefix(self.prefix.clone()))?;
        auth.may_write(caller, &KeyRange::Key(self.key.clone()))?;
        if place.token != place.modified && state.is_tied(&self.prefix, own) {
            return Err(TIED);
        }
        Ok(Some(Position {
            revision: state.revision(),
            predecessor: state.newest_before(&self.prefix, place.token).cloned(),
            lease_left: state.lease_left(own.lease()),
        }))
    }

    /// The condition that a key which is older than `token` is still in line.
    async fn ahead_of(&self, call: &Call, token: Revision) -> Option<pb::Compare> {
        let ahead = |state: &State| state.newest_before(&self.prefix, token).map(still_there);
        call.node().read(ahead).await
    }

    /// Puts `value` if the key was last modified at `seen`, or is absent and was not seen, and if
    /// `ahead` holds. A key that is there is written in any case, since only a new mod revision
    /// disarms an earlier call's withdrawal.
    fn entry(
        &self,
        lease: LeaseId,
        value: Bytes,
        seen: Option<Revision>,
        ahead: Option<pb::Compare>,
    ) -> Op {
        let put = |value, ignore_value| {
            let put = pb::PutRequest {
                key: self.key.clone(),
                value,
                lease: lease.0,
                ignore_value,
                ..Default::default()
            };
            let read = pb::RangeRequest {
                key: self.key.clone(),
                keys_only: !ignore_value,
                ..Default::default()
            };
            let requests = [Request::RequestPut(put), Request::RequestRange(read)];
            Vec::from(requests.map(|request| pb::RequestOp {
                request: Some(request),
            }))
        };
        let is_as_seen = TargetUnion::ModRevision(seen.unwrap_or_default().0);
        Op::Txn(pb::TxnRequest {
            compare: [has(self.key.clone(), is_as_seen)]
                .into_iter()
                .chain(ahead)
                .collect(),
            success: put(value, false),
            failure: put(Bytes::new(), true),
        })
    }

    /// Puts the key, and takes it away again if the call ends without a grant. Otherwise a client
    /// that gave up would block the line for as long as its session lives. This is a task of its
    /// own because the call may be cancelled while the put is on its way.
    ///
    /// `joined` is also told the value that the key kept, if the put did not replace it.
    async fn attend(
        self,
        connection: Rc<Connection>,
        (entry, weight): (Command, u64),
        audited: Option<Box<AuditedWrite>>,
        joined: oneshot::Sender<Result<(Place, Option<Bytes>), Status>>,
        granted: oneshot::Receiver<()>,
    ) {
        let shard = &connection.shard;
        let _delays_stop = shard.server.stopping.subscribe();
        let (late, applied_late) = oneshot::channel();
        let place = |reply: Reply, is_fresh| {
            let (modified, has_value) = (reply.revision, reply.succeeded());
            let body = reply.into_body(&**shard.node().history())?;
            let last = body.decode::<pb::TxnResponse>()?.responses.pop();
            let Some(Response::ResponseRange(mut read)) = last.and_then(|last| last.response)
            else {
                return Err(errors::TIMED_OUT);
            };
            let own = read.kvs.pop().ok_or(errors::TIMED_OUT)?;
            let place = Place {
                token: Revision(own.create_revision),
                modified,
                is_fresh,
            };
            Ok((place, (!has_value).then_some(own.value)))
        };
        let reply = shard
            .rounds
            .write(&connection.writes, entry, weight, Some(late))
            .await;
        AuditedWrite::end(audited, &reply);
        let abandoned = match reply {
            Ok(reply) => {
                let place = place(reply.value, shard.rounds.is_fresh(reply.window));
                let modified = place.as_ref().ok().map(|(place, _)| place.modified);
                drop(joined.send(place));
                granted.await.err().and(modified)
            }
            // A put that timed out may still land. Only its reply tells it from a repeat's.
            Err(status) => {
                drop(joined.send(Err(status)));
                (applied_late.await.ok())
                    .and_then(|reply| Some(place(reply, false).ok()?.0.modified))
            }
        };
        if let Some(modified) = abandoned {
            Box::pin(self.withdraw(&connection, modified)).await;
        }
    }

    /// Tries for as long as the key is there: the overload or outage that made the client give up
    /// is likely to fail a withdrawal too. The delete is guarded, and so safe to repeat.
    async fn withdraw(self, connection: &Connection, modified: Revision) {
        let (shard, node) = (&connection.shard, connection.shard.node());
        let withdrawal = Withdrawal {
            prefix: self.prefix,
            key: self.key,
            modified: modified.0,
        };
        node.note_withdrawal(&withdrawal, true);
        loop {
            shard
                .service_becomes(|service| service != Service::NotCurrent)
                .await;
            let Some(op) = node.read(|state| withdrawal.op(state)).await else {
                return node.note_withdrawal(&withdrawal, false);
            };
            if let Err(error) = write_as_server(connection, op).await {
                tracing::debug!(%error, "a candidate's withdrawal will be tried again");
                let pause = Duration::from_millis(rand::random_range(WITHDRAWAL_RETRY_MS));
                tokio::time::sleep(pause).await;
            }
        }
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

/// For undoing a call, whose caller's password or permissions may have changed while it waited.
async fn write_as_server(connection: &Connection, op: Op) -> Result<(), Status> {
    let shard = &connection.shard;
    let (caller, weight) = (Caller::Server, credit::weight(op.encoded_len(), 0));
    let command = Command { caller, op };
    let written = shard
        .rounds
        .write(&connection.writes, command, weight, None);
    written.await.map(drop)
}

pub(super) fn prefix(name: &[u8]) -> Bytes {
    [name, b"/"].concat().into()
}
