//! `raw`: the speed of single operations, from one client and from many, each in a closed loop.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tidewater_wire::pb::compare::{CompareTarget, TargetUnion};
use tidewater_wire::pb::request_op::Request;
use tidewater_wire::{KeyRange, Method, Status, lockpb, pb};
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use super::Run;
use crate::access::Link;
use crate::check::{self, Check};
use crate::clock::{Clock, Moment};
use crate::keys;
use crate::latency::Latencies;
use crate::report::{Figure, Findings, Report, Unit};
use crate::requests::{self, revision_of};

/// Lock leases are not renewed, so they outlast their test by this much.
const LEASE_MARGIN: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Put,
    Get,
    Transaction,
    HandOver,
}

const OPERATIONS: [(Operation, &str); 4] = [
    (Operation::Put, "puts"),
    (Operation::Get, "gets"),
    (Operation::Transaction, "transactions"),
    (Operation::HandOver, "lock hand-overs"),
];

struct Client {
    link: Link,
    clock: Clock,
    key: Bytes,
    value_bytes: u32,
    /// The revision of its key's last write.
    revision: i64,
    /// All the clients of a test contend for one lock.
    lock: lockpb::LockRequest,
    lock_held: Arc<AtomicBool>,
}

pub async fn run(run: &Run<'_>) -> anyhow::Result<Report> {
    let (origin, duration) = (run.clock.now(), run.fleet.shape.duration);
    let mut findings = Findings::default();
    let mut answers = Check::new("every answer was right", "operations");
    for count in [1, run.args.fleet.clients] {
        for (operation, name) in OPERATIONS {
            let name = format!(
                "{name}, {count} client{}",
                if count == 1 { "" } else { "s" }
            );
            run.status.announce(name.clone());
            // A lone client is quicker on the leader, so it spends equal time on every node.
            let nodes = run.pool.dialer.endpoints.len() as u32;
            let turns = if count == 1 { nodes } else { 1 };
            let (mut latencies, mut wrong) = (Latencies::default(), 0);
            for turn in 0..turns {
                let numbers = turn..turn + count;
                for (theirs, their_wrong) in play(run, numbers, operation, duration / turns).await?
                {
                    latencies.merge(&theirs);
                    wrong += their_wrong;
                }
            }
            answers = answers.judging(
                (0..latencies.count())
                    .map(|number| (number < wrong).then(|| format!("a wrong answer in {name}"))),
            );
            let rate = latencies.count() as f64 / duration.as_secs_f64();
            findings.figures.push(Figure::new(
                format!("{name}: p50"),
                latencies.quantile_ms(0.5),
                Unit::Milliseconds,
            ));
            findings.figures.push(Figure::new(
                format!("{name}: p99"),
                latencies.p99_ms(),
                Unit::Milliseconds,
            ));
            findings
                .figures
                .push(Figure::new(name, rate, Unit::PerSecond).headline());
        }
    }
    findings.checks = vec![
        answers,
        check::elections(&run.pool.elections(), None, origin),
    ];
    Ok(Report::new(&run.fleet, findings))
}

/// Returns each client's latencies, and how many of its answers were wrong.
async fn play(
    run: &Run<'_>,
    numbers: Range<u32>,
    operation: Operation,
    duration: Duration,
) -> Result<Vec<(Latencies, u64)>, Status> {
    let lock_held = Arc::default();
    let clients = numbers.map(|number| Client::new(run, number, operation, &lock_held));
    let clients = try_join_all(clients).await?;
    let leases: Vec<_> = clients
        .iter()
        .map(|client| client.lock.lease)
        .filter(|&lease| lease != 0)
        .collect();
    let deadline = run.clock.now() + duration;
    let tasks: JoinSet<_> = clients
        .into_iter()
        .map(|client| client.repeat(operation, deadline))
        .collect();
    let outcomes = tasks.join_all().await;
    try_join_all(leases.into_iter().map(|lease| run.pool.revoke(lease))).await?;
    outcomes.into_iter().collect()
}

impl Client {
    async fn new(
        run: &Run<'_>,
        number: u32,
        operation: Operation,
        lock_held: &Arc<AtomicBool>,
    ) -> Result<Self, Status> {
        let link = run.pool.dialer.connect(number as usize).await?;
        link.log_in().await?;
        let mut lock = lockpb::LockRequest {
            name: run.fleet.keys.unaudited("lock"),
            lease: 0,
        };
        if operation == Operation::HandOver {
            let grant = requests::grant(run.fleet.shape.duration + LEASE_MARGIN);
            lock.lease = link
                .call::<pb::LeaseGrantResponse>(Method::LeaseGrant, &grant)
                .await?
                .id;
        }
        let key = run.fleet.keys.unaudited(format_args!("raw/{number}"));
        let mut client = Self {
            link,
            clock: run.clock,
            key,
            value_bytes: run.fleet.shape.put_bytes,
            revision: 0,
            lock,
            lock_held: lock_held.clone(),
        };
        client.perform(Operation::Put).await?;
        Ok(client)
    }

    /// Returns the latencies, and how many answers were wrong.
    async fn repeat(
        mut self,
        operation: Operation,
        deadline: Moment,
    ) -> Result<(Latencies, u64), Status> {
        let (clock, mut latencies, mut wrong) = (self.clock, Latencies::default(), 0);
        let repeat = async {
            loop {
                let started = clock.now();
                match self.perform(operation).await {
                    Ok(right) => wrong += u64::from(!right),
                    Err(failure) => return failure,
                }
                latencies.record(clock.now() - started);
            }
        };
        match timeout_at(clock.instant(deadline), repeat).await {
            Ok(failure) => Err(failure),
            Err(_) => Ok((latencies, wrong)),
        }
    }

    /// Says whether the answer was right.
    async fn perform(&mut self, operation: Operation) -> Result<bool, Status> {
        let put = || {
            requests::put(
                self.key.clone(),
                keys::value(self.clock.now(), self.value_bytes),
                0,
            )
        };
        let (header, applied) = match operation {
            Operation::Put => (
                self.link
                    .call::<pb::PutResponse>(Method::Put, &put())
                    .await?
                    .header,
                true,
            ),
            Operation::Transaction => {
                let unchanged = requests::equals(
                    self.key.clone(),
                    CompareTarget::Mod,
                    TargetUnion::ModRevision(self.revision),
                );
                let swap = pb::TxnRequest {
                    compare: vec![unchanged],
                    ..requests::batch([Request::RequestPut(put())])
                };
                let reply: pb::TxnResponse = self.link.call(Method::Txn, &swap).await?;
                (reply.header, reply.succeeded)
            }
            Operation::Get => {
                let reply: pb::RangeResponse = self
                    .link
                    .call(
                        Method::Range,
                        &requests::get(KeyRange::Key(self.key.clone())),
                    )
                    .await?;
                return Ok(reply
                    .kvs
                    .first()
                    .is_some_and(|kv| kv.mod_revision == self.revision));
            }
            Operation::HandOver => {
                let grant: lockpb::LockResponse = self.link.call(Method::Lock, &self.lock).await?;
                let alone = !self.lock_held.swap(true, Ordering::SeqCst);
                // Gives a second holder, if there is one, the chance to be seen.
                tokio::task::yield_now().await;
                self.lock_held.store(false, Ordering::SeqCst);
                self.link
                    .call_raw(Method::Unlock, &lockpb::UnlockRequest { key: grant.key })
                    .await?;
                return Ok(alone);
            }
        };
        let before = std::mem::replace(&mut self.revision, revision_of(header));
        Ok(applied && self.revision > before)
    }
}
