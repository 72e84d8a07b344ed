//! The Sharing service: read-write locks, semaphores and partitions.
//!
//! The state crate makes the decisions, and this module waits. A call keeps nothing and has nothing to
//! undo: its client puts the claim, and deletes whatever it gives up.

use std::time::Duration;

use tidewater_state::{Caller, Claim, State, Turn, Worker};
use tidewater_wire::{
    Revision, Status,
    sharingpb::{AssignRequest, AssignResponse, TurnRequest, TurnResponse},
};
use tokio::time::{Instant, sleep, timeout_at};

use super::events::{await_events, changes_after, deletions_after};
use crate::call::{Call, Outbound};

/// A waiter does not watch its own key, and learns within this time that it is gone.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A name with more keys than this is examined on a worker thread.
const QUICK_LOOK_KEYS: usize = 1024;
/// Every change under a name wakes all its workers. So each rests between looks, this long for each key
/// that it looked at.
const REST_PER_KEY: Duration = Duration::from_micros(50);

/// What a linearizable read of a name's keys found.
struct Look<T> {
    found: T,
    revision: Revision,
    keys: usize,
}

pub(super) async fn turn(
    call: &Call,
    request: TurnRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    let claim = Claim::try_from(request.claim.unwrap_or_default())?;
    let answer_by = answer_by(request.wait_ms);
    loop {
        let Look {
            found, revision, ..
        } = look(call, &claim, claim.clone(), Claim::turn).await?;
        match found {
            Turn::Waiting { range, deletions } if Instant::now() < answer_by => {
                let deleted = await_events(call, [deletions_after(range, revision)], deletions);
                timeout_at(answer_by, deleted).await.unwrap_or(Ok(()))?;
            }
            turn => {
                let (header, standing) = (call.header(revision), turn.standing().into());
                return outbound.send(TurnResponse { header, standing }).await;
            }
        }
    }
}

pub(super) async fn assign(
    call: &Call,
    request: AssignRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    let claim = Claim::try_from(request.claim.unwrap_or_default())?;
    let worker = Worker::new(claim.clone(), request.value)?;
    let answer_by = answer_by(request.wait_ms);
    let gathered_at = Instant::now() + Duration::from_millis(request.gather_ms.into());
    let mut has_taken = false;
    loop {
        let Look {
            found,
            revision,
            keys,
        } = look(call, &claim, worker.clone(), Worker::assignment).await?;
        let digest = found.digest();
        let has_news = digest != request.known_digest;
        let is_gathering = !found.has_begun && Instant::now() < gathered_at;
        // The worker hears of each batch before the next, which a tenant's limits may delay or refuse.
        if !(found.due.is_empty() || is_gathering || (has_taken && has_news)) {
            let take = worker.take(
                &found.due,
                rand::random(),
                &call.server().config.limits.requests,
            );
            match call.write(take).await {
                Ok(_) => {
                    has_taken = true;
                    continue;
                }
                Err(_) if has_news => {}
                Err(status) => return Err(status),
            }
        }
        if has_news || Instant::now() >= answer_by {
            let response = AssignResponse {
                header: call.header(revision),
                standing: found.standing.into(),
                partitions: found.partitions,
                digest,
            };
            let sent = outbound.send(response).await;
            return sent.map_err(|status| call.never_denying_a_write(status));
        }
        let look_by = if is_gathering {
            answer_by.min(gathered_at)
        } else {
            answer_by
        };
        let changed = async {
            sleep(REST_PER_KEY * keys as u32).await;
            await_events(call, [changes_after(claim.queue(), revision)], 1).await
        };
        timeout_at(look_by, changed).await.unwrap_or(Ok(()))?;
    }
}

fn answer_by(wait_ms: u32) -> Instant {
    Instant::now() + Duration::from_millis(wait_ms.into()).min(LONGEST_WAIT)
}

async fn look<S: Send + 'static, T: Send + 'static>(
    call: &Call,
    claim: &Claim,
    subject: S,
    decide: fn(&S, &State, &Caller) -> Result<T, Status>,
) -> Result<Look<T>, Status> {
    let keys = call.node().read(|state| state.count(&claim.queue())).await;
    let read = move |state: &State, caller: &Caller| {
        let (found, revision) = (decide(&subject, state, caller)?, state.revision());
        Ok(Look {
            found,
            revision,
            keys,
        })
    };
    match keys > QUICK_LOOK_KEYS {
        true => call.read_slowly(false, read).await,
        false => call.read(false, read).await,
    }
}
