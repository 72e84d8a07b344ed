//! The Sharing service: read-write locks, semaphores and partitions.
//!
//! The state crate makes the decisions, and this module waits. A call has nothing to undo:
//! its client puts the claim, and deletes whatever it gives up.

use std::time::Duration;

use prost::Message;
use tidewater_state::{Assignment, Caller, Claim, Progress, State, Turn, Worker};
use tidewater_wire::{
    Revision, Status,
    sharingpb::{AssignRequest, AssignResponse, Standing, TurnRequest, TurnResponse},
};
use tokio::time::{Instant, sleep, timeout_at};

use super::events::{await_events, changes_after, deletions_after};
use crate::{
    call::{Answer, Call, FullCall, Outbound},
    front::connection::refusal::reply_permit,
};

/// A waiter does not watch its own key, and learns within this time that it is gone.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A name with more keys than this is examined on a worker thread.
const QUICK_LOOK_KEYS: usize = 1024;
/// Every change under a name wakes all its workers. So each rests between looks, this long for each key
/// that it looked at.
const REST_PER_KEY: Duration = Duration::from_micros(50);

/// How often a worker looks again while others leave partitions free.
const LAGGARD_POLL: Duration = Duration::from_secs(1);

/// What a linearizable read of a name's keys found.
struct Look<T> {
    found: T,
    revision: Revision,
    keys: usize,
    lease_clock: Duration,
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
            Turn::Waiting { .. } if request.gives_up => {
                let revision = match give_up(call, &claim).await {
                    Ok(Some(deleted_at)) => deleted_at,
                    Ok(None) => continue,
                    // The client deletes its claim in any case.
                    Err(_) => revision,
                };
                let (header, standing) = (call.header(revision), Standing::Waiting.into());
                return outbound.send(TurnResponse { header, standing }).await;
            }
            turn => {
                let (header, standing) = (call.header(revision), turn.standing().into());
                return outbound.send(TurnResponse { header, standing }).await;
            }
        }
    }
}

/// Deletes a claim that is still waiting, and returns the revision. `None` if its line has moved.
async fn give_up(call: &Call, claim: &Claim) -> Result<Option<Revision>, Status> {
    let subject = (claim.clone(), call.server().config.limits.requests);
    let planned = look(call, claim, subject, |(claim, limits), state, caller| {
        let is_waiting = claim.turn(state, caller)?.standing() == Standing::Waiting;
        Ok(is_waiting.then(|| claim.give_up(state, limits)))
    });
    let Some(deletion) = planned.await?.found else {
        return Ok(None);
    };
    let reply = call.write(deletion).await?.value;
    Ok(reply.succeeded().then_some(reply.revision))
}

pub(super) async fn assign(
    call: &FullCall<'_>,
    request: AssignRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    let claim = Claim::try_from(request.claim.unwrap_or_default())?;
    let worker = Worker::new(claim.clone(), request.value)?;
    let answer_by = answer_by(request.wait_ms);
    let gathered_at = Instant::now() + Duration::from_millis(request.gather_ms.into());
    let mut has_written = false;
    let permit = |bytes| reply_permit(&call.connection, bytes, bytes);
    loop {
        let Look {
            found,
            revision,
            keys,
            lease_clock,
        } = look(
            call,
            &claim,
            (worker.clone(), call.node().capacity()),
            |(worker, capacity), state, caller| worker.assignment(state, caller, *capacity),
        )
        .await?;
        let digest = found.digest();
        let has_news = digest != request.known_digest;
        let is_gathering = !found.has_begun && Instant::now() < gathered_at;
        // Nobody lags while the workers gather.
        let toggle = match is_gathering {
            true => None,
            false => next_toggle(call, &claim, &found, lease_clock).map(|it| it.toggle_idleness()),
        };
        let limits = &call.server().config.limits.requests;
        let take = (!found.due.is_empty()).then(|| worker.take(&found.due, rand::random(), limits));
        // The worker hears of each batch before the next, which a tenant's limits may delay or refuse.
        if let Some(write) = take.or(toggle)
            && !(is_gathering || (has_written && has_news))
        {
            let listed = (found.partitions.iter()).map(|it| size_of_val(it) + it.encoded_len());
            let kept = listed.sum::<usize>() + size_of_val(&found.due[..]) + write.encoded_len();
            let written = match permit(kept) {
                Ok(_memory) => call.write(write).await,
                Err(status) => Err(status),
            };
            match written {
                Ok(_) => {
                    has_written = true;
                    continue;
                }
                Err(_) if has_news => {}
                Err(status) => return Err(status),
            }
        }
        if has_news || Instant::now() >= answer_by {
            let response = Answer::from(AssignResponse {
                header: call.header(revision),
                standing: found.standing.into(),
                partitions: found.partitions,
                digest,
            });
            drop(found.due);
            let _memory = permit(response.len())?;
            return outbound.send(response).await;
        }
        let look_by = if is_gathering {
            answer_by.min(gathered_at)
        } else if found.lagging.is_empty() {
            answer_by
        } else {
            answer_by.min(Instant::now() + LAGGARD_POLL)
        };
        drop(found);
        let changed = async {
            sleep(REST_PER_KEY * keys as u32).await;
            await_events(call, [changes_after(claim.queue(), revision)], 1).await
        };
        timeout_at(look_by, changed).await.unwrap_or(Ok(()))?;
    }
}

/// The claim whose idleness should change next: the caller's own, or that of a worker who is overdue.
fn next_toggle(
    call: &FullCall<'_>,
    claim: &Claim,
    found: &Assignment,
    lease_clock: Duration,
) -> Option<Progress> {
    let mut laggards = call.server().laggards.lock();
    let mut overdue = laggards.overdue(claim, found, lease_clock);
    (found.comeback.clone()).or(overdue.pop())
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
    let keys = call
        .backend()
        .read(|state| state.count(&claim.queue()))
        .await;
    let read = move |state: &State, caller: &Caller| {
        let (found, revision) = (decide(&subject, state, caller)?, state.revision());
        Ok(Look {
            found,
            revision,
            keys,
            lease_clock: state.lease_clock(),
        })
    };
    match keys > QUICK_LOOK_KEYS {
        true => call.read_slowly(false, read).await,
        false => call.read(false, read).await,
    }
}
