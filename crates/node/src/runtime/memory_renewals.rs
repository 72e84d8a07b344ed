//! An experiment: renewals in the leader's memory, chosen by `TIDEWATER_RENEWALS=memory`.
//!
//! Each node sends its batch of renewals to the leader. The leader answers after a read round
//! that began after the batch arrived, and logs nothing. The lease clock in the log stands still.
//! Expiry is the leader's decision: it logs revocations, which count only in its own term. A new
//! leader has seen no renewals, so it restarts every TTL.
//!
//! Left out, since none of it bears on the comparison: checkpoints of long leases, the remaining
//! time in `LeaseTimeToLive`, waiting for a node that lags, and relaying for replicas.

use std::{
    collections::{BTreeSet, HashMap},
    sync::LazyLock,
    time::{Duration, Instant},
};

use bytes::{Buf, BufMut, Bytes};
use futures_util::{StreamExt, stream::FuturesOrdered};
use prost::Message;
use tidewater_state::{Caller, Command, Op, Proposal};
use tidewater_wire::{LeaseId, NodeId, Term, errors, pb};
use tokio::sync::{mpsc::UnboundedReceiver, oneshot};

use super::{Answer, Input, Shared, waiters::reply};
use crate::{Applied, Fatal, Role};

pub static ENABLED: LazyLock<bool> =
    LazyLock::new(|| std::env::var("TIDEWATER_RENEWALS").is_ok_and(|design| design == "memory"));

/// Starts a peer message of this module's. Consensus's start with their version.
pub const MESSAGE_MARK: u8 = 0xff;
/// Starts a payload that counts only in the term that follows. No protobuf field has number 0.
const TERM_MARK: u8 = 0;
const TICK: Duration = Duration::from_millis(50);
const RESEND_AFTER: Duration = Duration::from_millis(300);
const GIVE_UP_AFTER: Duration = Duration::from_secs(7);
const GRANT_SLACK: Duration = Duration::from_millis(150);
const REVOKES_PER_PROPOSAL: usize = 2048;

pub enum Event {
    Renew(Proposal, Answer<Applied>),
    Message(NodeId, Bytes),
    /// Applied here, with its TTL and slack.
    Granted(LeaseId, i64, Duration),
}

#[derive(Clone, Message)]
struct Batch {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(uint64, tag = "2")]
    slack_ms: u64,
    #[prost(sfixed64, repeated, tag = "3")]
    leases: Vec<i64>,
    /// Only in the answer.
    #[prost(int64, repeated, tag = "4")]
    ttls: Vec<i64>,
}

struct Asked {
    batch: Batch,
    first: Instant,
    last: Option<(Instant, NodeId)>,
    answer: Answer<Applied>,
}

/// What the leader of one term knows.
#[derive(Default)]
struct Deadlines {
    term: Term,
    by_id: HashMap<LeaseId, (i64, Instant)>,
    by_time: BTreeSet<(Instant, LeaseId)>,
}

impl Deadlines {
    fn extend(&mut self, id: LeaseId, ttl: i64, from: Instant) {
        let deadline = from + Duration::from_secs(ttl as u64);
        let known = &mut self.by_id.entry(id).or_insert((ttl, from)).1;
        if deadline > *known {
            self.by_time.remove(&(*known, id));
            self.by_time.insert((deadline, id));
            *known = deadline;
        }
    }
}

/// Strips the term from a payload. `None` if it was decided in another term than its entry's.
pub fn admit(mut payload: Bytes, term: Term) -> Option<Bytes> {
    if payload.first() != Some(&TERM_MARK) {
        return Some(payload);
    }
    payload.advance(1);
    (payload.get_u64_le() == term.0).then_some(payload)
}

pub async fn run(shared: &Shared, mut events: UnboundedReceiver<Event>) -> Result<(), Fatal> {
    let me = shared.store.id;
    let mut asked: HashMap<u64, Asked> = HashMap::new();
    let mut next_number: u64 = rand::random();
    let mut deadlines = Deadlines::default();
    let mut confirming = FuturesOrdered::new();
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut health = shared.health.subscribe();
    let leads = || {
        let term = Term(shared.term.load(std::sync::atomic::Ordering::Relaxed));
        (shared.health.borrow().role == Role::Leader).then_some(term)
    };
    // `None` only proves leadership, for expiry.
    let confirm = |request: Option<(NodeId, Batch)>| {
        let (answer, confirmed) = oneshot::channel();
        let (term, arrived) = (leads(), Instant::now());
        shared.send(Input::Read(answer));
        async move {
            (
                matches!(confirmed.await, Ok(Ok(())))
                    .then_some(term)
                    .flatten(),
                arrived,
                request,
            )
        }
    };

    while !shared.is_stopping() {
        let mut answered = None;
        tokio::select! {
            biased;
            Some(event) = events.recv() => match event {
                Event::Renew(proposal, answer) => {
                    next_number = next_number.wrapping_add(1);
                    let batch = Batch {
                        number: next_number,
                        slack_ms: proposal.slack.as_millis() as u64,
                        leases: proposal.renewals.iter().map(|id| id.0).collect(),
                        ttls: Vec::new(),
                    };
                    asked.insert(next_number, Asked { batch, first: Instant::now(), last: None, answer });
                }
                Event::Message(peer, bytes) => match Batch::decode(bytes) {
                    Ok(batch) if batch.leases.is_empty() => answered = Some(batch),
                    Ok(batch) if leads().is_some() => confirming.push_back(confirm(Some((peer, batch)))),
                    _ => {}
                },
                Event::Granted(id, ttl, slack) => {
                    if leads() == Some(deadlines.term) {
                        deadlines.extend(id, ttl, Instant::now() + slack);
                    }
                }
            },
            Some((term, arrived, request)) = confirming.next() => {
                if let Some(term) = term.filter(|term| leads() == Some(*term)) {
                    if deadlines.term != term {
                        deadlines = restart(shared, term);
                    }
                    match request {
                        Some((peer, batch)) => match renew(shared, &mut deadlines, batch) {
                            Some(batch) if peer == me => answered = Some(batch),
                            Some(batch) => send(shared, peer, &batch),
                            None => {}
                        },
                        None => expire(shared, &mut deadlines, arrived),
                    }
                }
            }
            _ = ticks.tick() => {
                let due = deadlines.by_time.first().is_some_and(|(at, _)| *at < Instant::now());
                if leads().is_some_and(|term| due || term != deadlines.term) {
                    confirming.push_back(confirm(None));
                }
            }
            _ = health.changed() => {}
        }
        if let Some(batch) = answered
            && let Some(done) = asked.remove(&batch.number)
        {
            reply(
                done.answer,
                Ok(Applied {
                    ttls: batch.ttls,
                    ..Applied::default()
                }),
            );
        }

        let now = Instant::now();
        for (_, late) in asked.extract_if(|_, one| now - one.first > GIVE_UP_AFTER) {
            reply(late.answer, Err(errors::TIMED_OUT));
        }
        let Some(leader) = health.borrow_and_update().leader else {
            continue;
        };
        for one in asked.values_mut() {
            if one
                .last
                .is_none_or(|(at, to)| to != leader || now - at > RESEND_AFTER)
            {
                one.last = Some((now, leader));
                if leader == me {
                    confirming.push_back(confirm(Some((me, one.batch.clone()))));
                } else {
                    send(shared, leader, &one.batch);
                }
            }
        }
    }
    Ok(())
}

fn send(shared: &Shared, to: NodeId, batch: &Batch) {
    let bytes = [&[MESSAGE_MARK][..], &batch.encode_to_vec()].concat();
    shared.send(Input::Send(to, bytes));
}

/// Our predecessor may have acknowledged a renewal of any lease just before it fell.
fn restart(shared: &Shared, term: Term) -> Deadlines {
    let mut deadlines = Deadlines {
        term,
        ..Deadlines::default()
    };
    let (state, from) = (shared.store.state().clone(), Instant::now() + GRANT_SLACK);
    for (id, ttl) in state.lease_ttls() {
        deadlines.extend(id, ttl, from);
    }
    deadlines
}

/// `None` while one of the leases is being expired: the sender asks again once that has committed.
fn renew(shared: &Shared, deadlines: &mut Deadlines, mut batch: Batch) -> Option<Batch> {
    let from = Instant::now() + Duration::from_millis(batch.slack_ms);
    let state = shared.store.state();
    let mut undecided = false;
    for id in std::mem::take(&mut batch.leases).into_iter().map(LeaseId) {
        let ttl = state.lease_ttl(id);
        match ttl {
            Some(ttl) if deadlines.by_id.contains_key(&id) => deadlines.extend(id, ttl, from),
            Some(_) => undecided = true,
            None => {}
        }
        batch.ttls.push(ttl.unwrap_or(0));
    }
    (!undecided).then_some(batch)
}

/// Revokes what was due at `now`, a moment after which this node was confirmed as the leader.
fn expire(shared: &Shared, deadlines: &mut Deadlines, now: Instant) {
    let later = deadlines.by_time.split_off(&(now, LeaseId(i64::MIN)));
    let due: Vec<_> = std::mem::replace(&mut deadlines.by_time, later)
        .into_iter()
        .collect();
    for slice in due.chunks(REVOKES_PER_PROPOSAL) {
        let revoke = |(_, id): &(Instant, LeaseId)| {
            deadlines.by_id.remove(id);
            let op = Op::LeaseRevoke(pb::LeaseRevokeRequest { id: id.0 });
            Command {
                caller: Caller::Server,
                op,
            }
        };
        let proposal = Proposal {
            commands: slice.iter().map(revoke).collect(),
            ..Proposal::default()
        };
        let mut payload = vec![TERM_MARK];
        payload.put_u64_le(deadlines.term.0);
        payload.put(proposal.encode());
        // Counted as no commands, so that it overtakes queued writes.
        shared.queue_payload(payload.into(), 0, oneshot::channel().0);
    }
}
