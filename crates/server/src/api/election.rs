//! The Election service: a lock (see `queue`) whose holder publishes a value.

use bytes::Bytes;
use tidewater_state::{Body, Caller, Record, Release, State};
use tidewater_watch::Output;
use tidewater_wire::{
    KeyRange, LeaseId, Revision, Status, electionpb, errors,
    pb::{self, compare::TargetUnion, request_op::Request},
};

use super::queue;
use crate::{
    call::{Answer, Call, FullCall, Outbound},
    front::scheduling::event_outbox::Purpose,
    watches::subscription::Subscription,
};

/// `LeaderResponse.kv`.
const KV: u32 = 2;

pub(super) async fn campaign(
    call: &FullCall<'_>,
    request: electionpb::CampaignRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    let lease = LeaseId(request.lease);
    let grant = queue::acquire(call, &request.name, lease, Some(request.value), outbound).await?;
    let response = electionpb::CampaignResponse {
        header: call.header(grant.revision),
        leader: Some(electionpb::LeaderKey {
            name: request.name,
            key: grant.key,
            rev: grant.token.0,
            lease: grant.lease.0,
        }),
    };
    outbound.send(response).await
}

pub(super) async fn proclaim(
    call: &Call,
    request: electionpb::ProclaimRequest,
) -> Result<Answer, Status> {
    let leader = request.leader.ok_or(errors::ELECTION_MISSING_LEADER_KEY)?;
    // Revision 0 would compare equal to a missing key, and so create one.
    if leader.rev == 0 {
        return Err(errors::ELECTION_NOT_LEADER);
    }
    let put = Request::RequestPut(pb::PutRequest {
        key: leader.key.clone(),
        value: request.value,
        lease: leader.lease,
        ignore_lease: leader.lease == 0,
        ..Default::default()
    });
    let leads = tidewater_state::has(leader.key, TargetUnion::CreateRevision(leader.rev));
    let reply = call
        .write(tidewater_state::guarded(vec![leads], put))
        .await?
        .value;
    if !reply.succeeded() {
        return Err(errors::ELECTION_NOT_LEADER);
    }
    let header = call.header(reply.revision);
    Ok(electionpb::ProclaimResponse { header }.into())
}

pub(super) async fn resign(
    call: &Call,
    request: electionpb::ResignRequest,
) -> Result<Answer, Status> {
    let leader = request.leader.ok_or(errors::ELECTION_MISSING_LEADER_KEY)?;
    let release = Release::resign(leader.key, Revision(leader.rev));
    let header = call.header(queue::release(call, release).await?);
    Ok(electionpb::ResignResponse { header }.into())
}

pub(super) async fn leader(
    call: &Call,
    request: electionpb::LeaderRequest,
) -> Result<Answer, Status> {
    let prefix = queue::prefix(&request.name);
    let (revision, holder) = call
        .read(false, |state, caller| holder(state, caller, &prefix))
        .await?;
    let holder = holder.ok_or(errors::ELECTION_NO_LEADER)?;
    Ok(announcement(call, revision, &loaded(call, holder).await?))
}

async fn loaded(call: &Call, record: Record) -> Result<Record, Status> {
    call.backend().load(vec![record.clone()]).await?;
    Ok(record)
}

/// Sends the leader's key, then each value that it proclaims, then the same for its successors.
pub(super) async fn observe(
    call: &Call,
    request: electionpb::LeaderRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    let prefix = queue::prefix(&request.name);
    let caller = call.read(false, |_, caller| Ok(caller.clone())).await?;
    // One transaction may write several candidates' keys, so a revision alone names no value.
    let mut announced = None;
    loop {
        let (revision, holder) = holder(&call.backend().state(), &caller, &prefix)?;
        let (revision, kv) = match holder {
            Some(holder) => (revision, loaded(call, holder).await?),
            // The first key to be put leads, and may be gone by the time that the state is read.
            None => {
                let queue = KeyRange::prefix(prefix.clone());
                match Puts::open(call, &caller, queue, revision)?.next().await? {
                    Some(kv) => (kv.mod_revision(), kv),
                    None => continue,
                }
            }
        };
        let key = Bytes::copy_from_slice(kv.key());
        let mut puts = Puts::open(call, &caller, KeyRange::Key(key.clone()), revision)?;
        let mut next = Some((revision, kv));
        while let Some((revision, kv)) = next {
            let version = Some((kv.mod_revision(), key.clone()));
            if announced != version {
                announced = version;
                outbound.send(announcement(call, revision, &kv)).await?;
            }
            next = puts.next().await?.map(|kv| (kv.mod_revision(), kv));
        }
    }
}

fn holder(
    state: &State,
    caller: &Caller,
    prefix: &Bytes,
) -> Result<(Revision, Option<Record>), Status> {
    state
        .auth()
        .may_read(caller, &KeyRange::prefix(prefix.clone()))?;
    Ok((state.revision(), state.oldest(prefix).cloned()))
}

/// A long value is not copied, since thousands may be told it at once.
fn announcement(call: &Call, revision: Revision, kv: &Record) -> Answer {
    Answer::with_header(call.shard().header(revision), Body::of_record(KV, kv))
}

/// The values put in a range, until a key in it is deleted or the watch ends.
struct Puts {
    subscription: Subscription,
    unread: Output,
    filled: bool,
}

impl Puts {
    fn open(
        call: &Call,
        caller: &Caller,
        range: KeyRange,
        after: Revision,
    ) -> Result<Self, Status> {
        let (key, range_end) = range.into_wire();
        let request = pb::WatchCreateRequest {
            key,
            range_end,
            start_revision: after.next().0,
            ..Default::default()
        };
        let mut subscription =
            Subscription::open(&call.connection, Ok(caller.clone()), Purpose::Waiting);
        subscription.catch_up();
        subscription.try_create(&(&request).into(), &mut subscription.output())?;
        Ok(Self {
            unread: subscription.output().unencoded(),
            subscription,
            filled: false,
        })
    }

    async fn next(&mut self) -> Result<Option<Record>, Status> {
        loop {
            if let Some(change) = self.unread.take_change() {
                return Ok(Some(change.record).filter(|record| !record.is_tombstone()));
            }
            self.unread = self.subscription.output().unencoded();
            if self.subscription.watch_count() == 0 {
                return Ok(None);
            }
            if std::mem::replace(&mut self.filled, true) {
                self.subscription.ready().await?;
            }
            self.subscription.fill(&mut self.unread);
        }
    }
}
