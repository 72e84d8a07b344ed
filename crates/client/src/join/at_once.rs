//! An instance's first start, in one round trip of the Attach call.
//!
//! It is repeated while nodes refuse it, and a few times if they leave it unanswered. Whatever else goes
//! wrong, the start is made over etcd's API, which has the rules for splitting it, and gives each error
//! its usual form.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{
    Status,
    attach::{Join, OF_THE_GRANT},
    pb::{self, response_op::Response},
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    Event, EventType, KeyRange, LeaseId, Revision,
    client::calls::{Attempts, Client, revision_of},
    join::plan::Plan,
    recipes::queue::first_entry,
    registry::registration::put_unless_newer,
    routing::{
        attachment::{Following, Stream, Wish},
        failure::Failure,
        retry::Backoff,
    },
    session::{
        handle::Session,
        lease::{Renewal, delete_claim},
    },
    task::Task,
    transport::NO_ANSWER,
    txn::{Operation, Txn},
    watch::{attached::Follower, board::Scribe},
};

/// A join that is given up is heard out for this long, so that its session can be revoked. One that
/// still waits in a node's line is then withdrawn.
const HEAR_OUT: Duration = Duration::from_secs(1);
/// After so many unanswered joins, something on the way may be unable to carry the call.
pub(crate) const MAX_UNANSWERED: u32 = 5;
/// For how long an unanswered join is expected to land.
const GHOSTS_LAST: Duration = Duration::from_mins(2);

pub(crate) enum Start {
    Made(Made),
    /// With the candidacies that may have been made all the same, under a lease that nobody renews.
    Unanswered(Vec<Bytes>),
    NotMade,
}

pub(crate) struct Made {
    pub session: Session,
    /// Its grant.
    pub before: Renewal,
    /// For the plan's elections.
    pub claim_keys: Vec<Bytes>,
    /// For its keys and then its elections, each with its revision.
    pub replies: Vec<(Revision, Response)>,
}

/// The `scribe` is given the plan's views if they begin, and is dropped in any case.
pub(crate) async fn start(client: &Client, plan: &Plan, mut scribe: Scribe) -> Start {
    let (patient, mut backoff) = (client.patient(), Backoff::default());
    // A candidacy is usually named after its lease, which there is none of yet.
    let name = LeaseId(rand::random_range(1..i64::MAX));
    let key_for = |election: &Bytes| [election, format!("/{name}-0").as_bytes()].concat().into();
    let claim_keys: Vec<Bytes> = plan.elections.keys().map(key_for).collect();
    let mut join = Join {
        id: name.0.cast_unsigned(),
        ..request(plan, &claim_keys)
    };
    while join.attempt < MAX_UNANSWERED
        && let Ok(route) = patient.route_after(&mut backoff).await
        && let Some(stream) = (client.attachment.as_ref()).and_then(|it| it.stream(&route))
    {
        let status = match attempt(client.clone(), stream, join.clone(), scribe.wish()).await {
            Ok((session, before, replies, following)) => {
                scribe.hand_over(following);
                return Start::Made(Made {
                    session,
                    before,
                    claim_keys,
                    replies,
                });
            }
            Err(status) => status,
        };
        let is_final = backoff
            .failed(patient.caller(), Some(&route), &status)
            .is_err();
        match Failure::of(&status) {
            Failure::Broken => {
                (join.attempt, join.witnesses) = (join.attempt + 1, claim_keys.clone())
            }
            _ if is_final || status.is_limited => break,
            _ => {}
        }
    }
    match join.attempt {
        0 => Start::NotMade,
        _ => Start::Unanswered(claim_keys),
    }
}

/// Deletes the candidacy of an unanswered join if it turns up after revision `seen`. Nobody works under
/// it, so it would leave its election without a leader until its lease expired.
pub(crate) fn sweep(client: &Client, orphan: Bytes, seen: Revision) -> Task<()> {
    let client = client.patient();
    let sweep = async move {
        let (range, mut seen) = (KeyRange::Key(orphan.clone()), seen);
        // Each attempt puts it at most once.
        for _ in 0..MAX_UNANSWERED {
            let put_at = AtomicI64::new(seen.0);
            let is_put = |event: &Event| {
                put_at.fetch_max(event.kv.as_ref().map_or(0, |it| it.mod_revision), Relaxed);
                event.r#type() == EventType::Put
            };
            // If it cannot be watched, it may be there by now.
            drop(client.wait_for_event(range.clone(), seen, is_put).await);
            seen = Revision(put_at.into_inner());
            if let Err(error) = delete_claim(&client, orphan.clone()).await {
                tracing::warn!(%error, "cannot delete an earlier attempt's candidacy");
            }
        }
    };
    Task::spawn(async { _ = timeout(GHOSTS_LAST, sweep).await })
}

fn request(plan: &Plan, claim_keys: &[Bytes]) -> Join {
    let (lease, granted_at) = (LeaseId(OF_THE_GRANT), Revision(OF_THE_GRANT).previous());
    let puts = plan.keys.iter().map(|(key, value)| {
        put_unless_newer(
            (key, value),
            plan.drains.get(key),
            lease,
            granted_at,
            Txn::new(),
        )
    });
    let entries = (plan.elections.iter().zip(claim_keys))
        .map(|((name, value), key)| first_entry(name, key, value.clone(), lease));
    let txn = (puts.chain(entries).map(Operation::txn)).fold(Txn::new(), Txn::then);
    Join {
        ttl: plan.ttl.as_secs_f64().ceil() as i64,
        txn: Some(txn.0).filter(|txn| !txn.success.is_empty()),
        ..Join::default()
    }
}

type Attempt = (Session, Renewal, Vec<(Revision, Response)>, Following);

async fn attempt(
    client: Client,
    stream: Arc<Stream>,
    join: Join,
    wish: Wish,
) -> Result<Attempt, Status> {
    let (mut done, outcome) = oneshot::channel();
    tokio::spawn(async move {
        let given_up = async {
            done.closed().await;
            sleep(HEAR_OUT).await;
        };
        let opened = tokio::select! {
            opened = stream.open(Some(join), wish) => opened,
            () = given_up => return,
        };
        drop(done.send(opened.and_then(|(following, (answer, sent))| {
            let joined = answer.joined.ok_or(NO_ANSWER)?;
            let header = answer.header.map(|header| pb::ResponseHeader {
                revision: joined.granted_at,
                ..header
            });
            let granted = pb::LeaseGrantResponse {
                header,
                id: joined.lease,
                ttl: answer.ttl,
                ..Default::default()
            };
            let attempts = Attempts {
                last_sent: sent,
                last_link: stream.route.id(),
                any_unanswered: false,
            };
            let txn = joined.txn.unwrap_or_default();
            let replies = txn.responses.into_iter().filter_map(|op| op.response);
            let replies = replies.map(|it| (revision_of(txn.header), it)).collect();
            let session = Session::of_grant(client, &granted, &attempts);
            Ok((
                session,
                Renewal::of_grant(&granted, &attempts),
                replies,
                following,
            ))
        })));
    });
    outcome.await.unwrap_or(Err(NO_ANSWER))
}
