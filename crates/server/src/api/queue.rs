//! Waiting in line under a name, which is what both a lock and an election are; and the Lock
//! service.
//!
//! A candidate puts a key under the name (see [`Join`]). The oldest key there holds the name, and
//! that key's create revision is the fencing token. Each waiter watches only one key ahead of its
//! own, so a release wakes two at most. The state crate makes the decisions, and this module waits.

use std::{ops::Range, rc::Rc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use tidewater_flow::credit;
use tidewater_host::uptime;
use tidewater_node::Node;
use tidewater_state::{
    CallId, Caller, Command, Join, Op, Place, Record, Release, Rules, State, Withdrawal,
    still_there,
};
use tidewater_wire::{KeyRange, LeaseId, Revision, Status, errors, lockpb, pb};
use tokio::{sync::oneshot, task::spawn_local};

use super::{
    CANCELLED, OVERDUE,
    events::{await_events, deletions_after},
};
use crate::{
    call::{Answer, Call, FullCall, Outbound, audit_trail::AuditedWrite},
    front::{connection::Connection, shard::Service},
};

/// As in etcd, a candidate that brings no lease is given one of this many seconds.
const DEFAULT_TTL: i64 = 60;
/// The pause before a withdrawal that failed is tried again.
const WITHDRAWAL_RETRY_MS: Range<u64> = 100..1000;
const REPEAT_WITHIN: Duration = Duration::from_secs(1);
/// What a grant takes besides its header, name and key, at the most.
const GRANT_BYTES: usize = 48;

/// A place at the head of a line.
pub(super) struct Grant {
    pub key: Bytes,
    pub lease: LeaseId,
    pub token: Revision,
    /// A revision at which the key held the name.
    pub revision: Revision,
}

pub(super) async fn lock(
    call: &FullCall<'_>,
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
    let header = call.header(release(call, Release::unlock(request.key)).await?);
    Ok(lockpb::UnlockResponse { header }.into())
}

/// Deletes the key, and returns a revision at which it is gone.
pub(super) async fn release(call: &Call, mut release: Release) -> Result<Revision, Status> {
    let (backend, began) = (call.backend(), uptime());
    loop {
        let op = backend.read(|state| release.attempt(state)).await;
        let reply = call.write(op).await?.value;
        if release.has_deleted(&reply) || backend.read(|state| release.is_done(&reply, state)).await
        {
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

/// Joins the line, or keeps the place that the lease already has, and waits to reach its head.
/// From then on the key stays, so send the grant without waiting. `outbound` is clear for it.
///
/// A key that is already there keeps its value unless `value` gives one.
pub(super) async fn acquire(
    call: &FullCall<'_>,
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
    let request = Join {
        prefix,
        lease: lease.0,
        // Resign names its tenure's token, so only a Lock's key has to.
        names_token: value.is_none(),
        value: value.clone().unwrap_or_default(),
        ..Join::default()
    };
    let candidacy = call.candidacy.take();
    // A call that resumes may take its own key again, or else joins as one that was withdrawn.
    let mut withdrawn = (candidacy.as_ref()).and_then(|it| it.resumes.map(Revision::next));
    loop {
        let (place, is_fresh) = attendants
            .join(call, &request, value.as_ref(), withdrawn)
            .await?;
        withdrawn = Some(place.token);
        if let Some(candidacy) = &candidacy {
            _ = candidacy.joined.send(place.token);
        }
        if let Some(revision) = reach_head(call, &place, is_fresh, outbound).await? {
            match candidacy {
                Some(candidacy) => attendants.dismiss_unless(candidacy.abandoned),
                None => attendants.dismiss(),
            }
            return Ok(Grant {
                key: place.key,
                lease,
                token: place.token,
                revision,
            });
        }
    }
}

/// Returns a revision at which the key holds the name. `None` if a node has withdrawn the key.
/// `confirmed` says that the put is recent enough to show this node current.
async fn reach_head(
    call: &FullCall<'_>,
    place: &Place,
    mut confirmed: bool,
    outbound: &Outbound,
) -> Result<Option<Revision>, Status> {
    let rounds = &call.shard().rounds;
    let grant_bytes = GRANT_BYTES + place.prefix.len() + place.key.len();
    let hails = call.node().listen_for_hails(place.token);
    loop {
        let (caller, currency) = (call.caller()?, rounds.currency());
        let position = call.backend().read(|state| place.position(state, &caller));
        let Some(position) = position.await? else {
            return Ok(None);
        };
        match position.predecessor {
            Some(predecessor) => {
                confirmed = false;
                let keys = [Bytes::copy_from_slice(predecessor.key()), place.key.clone()];
                let watches =
                    keys.map(|key| deletions_after(KeyRange::Key(key), position.revision));
                // As at the head, only a call that could send its grant may claim.
                let may_claim = || {
                    call.node().rules() >= Rules::Format7
                        && !call.connection.has_hung_up()
                        && outbound.is_clear(grant_bytes)
                };
                let is_hailed = tokio::select! {
                    biased;
                    ended = await_events(call, watches, 1) => ended.map(|()| false)?,
                    () = hails.hailed() => true,
                };
                if is_hailed && may_claim() {
                    try_claim(call, place.claim_if_first()).await?;
                }
            }
            // A connection may wait seconds for its turn to be read or torn down, so ask the socket.
            None if call.connection.has_hung_up() => return Err(CANCELLED),
            // While the grant waited for its client, the call or the lease could end.
            None if !outbound.is_clear(grant_bytes) => {
                outbound.clear(grant_bytes).await;
                confirmed = false;
            }
            None if position.is_unclaimed => {
                try_claim(call, place.claim()).await?;
                confirmed = false;
            }
            // The lease may have run out since the state that shows it.
            None if position
                .lease_left
                .is_some_and(|left| currency.lasts_until(left) <= uptime()) =>
            {
                rounds.read_lease_clock().await?;
                confirmed = true;
            }
            // This node may be behind, and the lease may have been revoked in what it has not seen.
            None if !confirmed && !currency.is_current(uptime()) => {
                rounds.confirm().await?;
                confirmed = true;
            }
            None if call.is_overdue() => return Err(OVERDUE),
            None if outbound.closed().now_or_never().is_some() => return Err(CANCELLED),
            None => return Ok(Some(position.revision)),
        }
    }
}

/// Fails only if the call should not look at its key and try again.
async fn try_claim(call: &Call, claim: Op) -> Result<(), Status> {
    let claimed = Box::pin(write_as_server(&call.connection, claim)).await;
    if claimed.is_err() {
        if call.shard().service() != Service::Open {
            return Err(errors::TIMED_OUT);
        }
        pause_before_retry().await;
    }
    Ok(())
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

    /// Has the latest attendant undo its write, as if the call had ended.
    fn undo_last(&mut self) {
        self.0.pop();
    }

    fn dismiss(self) {
        self.0.into_iter().for_each(|granted| _ = granted.send(()));
    }

    /// An edge may yet fail to pass the grant on. If its link breaks before it says, the key stays.
    fn dismiss_unless(self, abandoned: oneshot::Receiver<()>) {
        spawn_local(async move {
            if abandoned.await.is_err() {
                self.dismiss();
            }
        });
    }

    async fn default_lease(&mut self, call: &Call) -> Result<LeaseId, Status> {
        let request = pb::LeaseGrantRequest {
            ttl: DEFAULT_TTL,
            id: 0,
        };
        let reply = call.write(Op::LeaseGrant(request)).await?.value;
        let pb::LeaseGrantResponse { id, .. } = call.body(reply).await?.decode()?;
        call.connection.usage.note_lease(LeaseId(id), DEFAULT_TTL);
        let (connection, granted) = (Rc::clone(&call.connection), self.hire());
        spawn_local(async move {
            if granted.await.is_err() {
                // Nobody renews it, so if this fails it ends by itself.
                let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id });
                drop(write_as_server(&connection, revoke).await);
            }
        });
        call.forget_proposals();
        Ok(LeaseId(id))
    }

    /// Puts the key. A value replaces only the one that the call has seen, so that a put which
    /// lands after its call has ended cannot undo a later one.
    ///
    /// A key that was `withdrawn` from under the call comes back only behind one that was already
    /// ahead of it. Without one, the client may have given up, won by another call, and released.
    async fn join(
        &mut self,
        call: &FullCall<'_>,
        request: &Join,
        value: Option<&Bytes>,
        withdrawn: Option<Revision>,
    ) -> Result<(Place, bool), Status> {
        let (node, backend) = (call.node(), call.backend());
        let (began, mut may_replace) = (uptime(), value.is_some() && withdrawn.is_none());
        loop {
            let mut join = Box::new(request.clone());
            join.call = CallId {
                run: node.run(),
                number: rand::random(),
            };
            if may_replace {
                let seen = |state: &State| request.existing(state).map(Record::mod_revision);
                join.seen = backend.read(seen).await.unwrap_or_default().0;
            }
            if let Some(token) = withdrawn {
                let ahead =
                    |state: &State| state.newest_before(&request.prefix, token).map(still_there);
                join.condition = Some(backend.read(ahead).await.ok_or(Place::LOST)?);
            }
            // Limits, rights and pacing are those of the transaction that the command stands for.
            let txn = Op::Txn(join.txn(join.lease_key()));
            let caller = call.admit_write(&txn).await?;
            // A call that rejoins has waited for long by design, and its condition guards it.
            let since = match withdrawn {
                Some(_) => node.write_clock(),
                None => call.require_timely()?,
            };
            let audited = AuditedWrite::begin(call, &caller, &txn);
            let (weight, (joined, place)) = (call.weigh(&txn), oneshot::channel());
            let rules = node.rules();
            let op = join.op(rules);
            spawn_local(attend(
                join,
                (Rc::clone(&call.connection), node.clone()),
                (Command { caller, op }, weight, since),
                audited,
                joined,
                self.hire(),
            ));
            let joined = place.map(|it| it.unwrap_or(Err(errors::TIMED_OUT)));
            let joined = call.proposing(joined).await;
            may_replace &= is_prompt(began);
            // If this node learned late of the move to format 4, an earlier call may have given the lease
            // a key that the transaction could not find. This call would wait behind that key for ever.
            if let Ok(Joined { place, .. }) = &joined
                && rules != node.rules()
            {
                let has_another = |state: &State| {
                    (request.existing(state)).is_some_and(|own| own.key() != place.key)
                };
                if backend.read(has_another).await {
                    self.undo_last();
                    continue;
                }
            }
            match joined {
                Ok(Joined {
                    place,
                    kept,
                    is_fresh,
                }) if value.is_none() || kept.is_none() || kept.as_ref() == value => {
                    return Ok((place, is_fresh));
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
struct Joined {
    place: Place,
    /// The value that the key kept, if the put did not replace it.
    kept: Option<Bytes>,
    /// The put is recent enough to show the node current.
    is_fresh: bool,
}

/// Puts the key, and takes it away again if the call ends without a grant. Otherwise a client
/// that gave up would block the line for as long as its session lives. This is a task of its
/// own because the call may be cancelled while the put is on its way.
async fn attend(
    join: Box<Join>,
    (connection, node): (Rc<Connection>, Node),
    (command, weight, since): (Command, u64, Duration),
    mut audited: Option<Box<AuditedWrite>>,
    joined: oneshot::Sender<Result<Joined, Status>>,
    granted: oneshot::Receiver<()>,
) {
    let shard = &connection.shard;
    let _delays_stop = shard.server.stopping.subscribe();
    let (late, applied_late) = oneshot::channel();
    let reply = shard
        .rounds
        .write(&connection.writes, command, weight, since, Some(late))
        .await;
    AuditedWrite::end(audited.take_if(|_| reply.is_err()), &reply);
    let abandoned = match reply {
        Ok(reply) => {
            let is_fresh = shard.rounds.is_fresh(reply.window);
            let outcome = join.place(reply.value, &**node.history());
            let place = outcome.as_ref().ok().map(|(place, _)| place.clone());
            if let Some((audited, place)) = audited.zip(place.as_ref()) {
                audited.end_join(place, join.lease);
            }
            drop(join);
            drop(joined.send(outcome.map(|(place, kept)| Joined {
                place,
                kept,
                is_fresh,
            })));
            granted.await.err().and(place)
        }
        // A put that timed out may still land, and may do so inside a snapshot, without a reply.
        Err(status) => {
            let may_land = status.is(&errors::TIMED_OUT);
            drop(joined.send(Err(status)));
            match applied_late.await {
                Ok(reply) => (join.place(reply, &**node.history()).ok()).map(|(place, _)| place),
                Err(_) if may_land => Box::pin(find_place(&connection, &join)).await,
                Err(_) => None,
            }
        }
    };
    if let Some(place) = abandoned {
        Box::pin(withdraw(&connection, &node, place.into_withdrawal())).await;
    }
}

/// Looks for the key that `join` put, once this node has caught up. If the node stops first, the key
/// is withdrawn as that of a call whose node is down.
async fn find_place(connection: &Connection, join: &Join) -> Option<Place> {
    let shard = &connection.shard;
    let catch_up = async {
        while shard.rounds.confirm().await.is_err() {
            pause_before_retry().await;
        }
    };
    let mut stopping = shard.server.stopping.subscribe();
    tokio::select! {
        () = catch_up => {}
        _ = stopping.wait_for(|is_stopping| *is_stopping) => {}
    }
    shard.backend().read(|state| join.place_in(state)).await
}

/// Tries for as long as the key is there: the overload or outage that made the client give up
/// is likely to fail a withdrawal too. The delete is guarded, and so safe to repeat.
async fn withdraw(connection: &Connection, node: &Node, withdrawal: Withdrawal) {
    let shard = &connection.shard;
    node.note_withdrawal(&withdrawal, true);
    loop {
        shard
            .service_becomes(|service| service != Service::NotCurrent)
            .await;
        let Some(op) = shard.backend().read(|state| withdrawal.op(state)).await else {
            return node.note_withdrawal(&withdrawal, false);
        };
        if let Err(error) = write_as_server(connection, op).await {
            tracing::debug!(%error, "a candidate's withdrawal will be tried again");
            pause_before_retry().await;
        }
    }
}

async fn pause_before_retry() {
    let pause = Duration::from_millis(rand::random_range(WITHDRAWAL_RETRY_MS));
    tokio::time::sleep(pause).await;
}

/// For claiming a key or undoing a call. The caller's password or permissions may have changed while it waited.
async fn write_as_server(connection: &Connection, op: Op) -> Result<(), Status> {
    let shard = &connection.shard;
    let (caller, weight) = (Caller::Server, credit::weight(op.encoded_len(), 0));
    let command = Command { caller, op };
    let written = shard.rounds.write(
        &connection.writes,
        command,
        weight,
        shard.backend().write_clock(),
        None,
    );
    written.await.map(drop)
}

pub(super) fn prefix(name: &[u8]) -> Bytes {
    [name, b"/"].concat().into()
}
