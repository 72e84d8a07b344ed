//! `catch-up`: writes hours of history, then has clients resume from far back while its oldest
//! third is compacted.
//!
//! History is Zipf puts on the data keys, the most popular first. A client watches one key, 20 or
//! 1,000, placed either where that owes it some thousands of events or among the quietest keys. At
//! full size, 5,000 clients are owed about 10 million events.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use rand::RngExt;
use tidewater_wire::{KeyRange, Method, Status, pb};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Run;
use super::auditor::Auditor;
use crate::access::{Backoff, Link};
use crate::check::{Check, Resumption};
use crate::clock::Clock;
use crate::evidence::{Chain, Write};
use crate::fleet::{Fleet, Zipf};
use crate::keys;
use crate::latency::Latencies;
use crate::report::{ALL_CAUGHT_UP, Figure, Findings, Unit};
use crate::requests::{self, STREAM_ENDED, revision_of};
use crate::scan::{Entry, WatchReply};
use crate::workload::Workload;

const HOUR_SECONDS: u32 = 3600;
const VALUE_BYTES: u32 = 100;
const INSTANCES_PER_CLIENT: u32 = 8;
const MAX_CLIENTS: u32 = 5_000;
const WIDTHS: [u32; 3] = [1, 20, 1_000];
/// A busy range starts about this many times its width into every 2,000,000 keys.
const BUSY_OFFSET: Range<f64> = 250.0..500.0;
const WRITERS: usize = 128;
const PUTS_PER_WRITER: usize = 32;
/// Compaction comes once this many of the watches exist. It meets those on their way, and the
/// stragglers find their start gone. Any sooner, most of the load would be turned away.
const WATCHING_PERCENT: usize = 90;
/// As often as Kubernetes asks, since etcd ignores the question while a watch lags.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The resuming clients give way to the puts and the fleet, whose delays are measured in milliseconds.
const CLIENT_NICENESS: i32 = 10;

pub struct History {
    revisions: Range<i64>,
    clients: Vec<Client>,
    /// Gains a permit for each watch that is created.
    watching: Arc<Semaphore>,
}

struct Client {
    keys: Range<u32>,
    from: i64,
    owed: Vec<Write>,
    watching: Arc<Semaphore>,
}

impl History {
    pub async fn write(run: &Run<'_>) -> anyhow::Result<Self> {
        let (fleet, mut rng) = (&run.fleet, run.fleet.rng("catch-up"));
        let hours = match fleet.shape.workload {
            Workload::CatchUp => 3,
            _ => 1,
        };
        let length = run
            .args
            .fleet
            .history
            .unwrap_or(fleet.shape.put_rate.saturating_mul(hours * HOUR_SECONDS));
        run.status
            .announce(format!("writing {length} revisions of history"));
        let ranges: Vec<_> = (0..fleet
            .shape
            .instances
            .div_ceil(INSTANCES_PER_CLIENT)
            .min(MAX_CLIENTS))
            .map(|client| choose_keys(fleet, client, &mut rng))
            .collect();
        let mut puts = write_puts(run, length)
            .await
            .context("cannot write the history")?;
        let revisions = || puts.iter().map(|(_, write)| write.revision);
        let revisions = revisions().min().unwrap_or(0)..revisions().max().unwrap_or(0) + 1;
        // Seconds of work, during which this thread has nothing else to do.
        puts.sort_unstable_by_key(|&(key, _)| key);
        let watching = Arc::new(Semaphore::new(0));
        let client = |keys: Range<u32>| {
            let from =
                revisions.start + rng.random_range(0..=(revisions.end - revisions.start) * 2 / 3);
            let place = |key| puts.partition_point(|&(other, _)| other < key);
            let mut owed: Vec<_> = puts[place(keys.start)..place(keys.end)]
                .iter()
                .map(|&(_, write)| write)
                .filter(|write| write.revision >= from)
                .collect();
            owed.sort_unstable_by_key(|write| write.revision);
            Client {
                keys,
                from,
                owed,
                watching: watching.clone(),
            }
        };
        Ok(Self {
            clients: ranges.into_iter().map(client).collect(),
            revisions,
            watching,
        })
    }

    /// Resumes all clients at once on all nodes, and compacts the oldest third under them.
    pub async fn resume_amid_compaction(
        self,
        run: &Run<'_>,
        auditor: &Auditor,
    ) -> anyhow::Result<Findings> {
        let compact_at = self.revisions.start + (self.revisions.end - self.revisions.start) / 3;
        let watching = self.watching.clone();
        let most = (self.clients.len() * WATCHING_PERCENT / 100) as u32;
        let compact = async {
            // If they never come, their own checks fail.
            drop(timeout(run.args.timing.give_up, watching.acquire_many(most)).await);
            Ok(run.pool.compact(compact_at).await?)
        };
        let (findings, ()) =
            tokio::try_join!(self.resume(run, auditor, None, compact_at), compact)?;
        Ok(findings)
    }

    /// Resumes one node's share of the clients on that node. None may be told "compacted".
    pub async fn resume_on(
        mut self,
        node: usize,
        run: &Run<'_>,
        auditor: &Auditor,
    ) -> anyhow::Result<Findings> {
        let nodes = run.pool.dialer.endpoints.len();
        self.clients.truncate(self.clients.len().div_ceil(nodes));
        self.resume(run, auditor, Some(node), 0).await
    }

    async fn resume(
        self,
        run: &Run<'_>,
        auditor: &Auditor,
        only_node: Option<usize>,
        compact_at: i64,
    ) -> anyhow::Result<Findings> {
        let (clock, history_end, present) = (
            run.clock,
            self.revisions.end,
            auditor.record.lock().revision,
        );
        let (runtime, _running) = start_client_runtime()?;
        let (started, limit) = (clock.now(), run.args.timing.give_up);
        let owed: usize = self.clients.iter().map(|client| client.owed.len()).sum();
        let mut tasks = JoinSet::new();
        for (number, client) in self.clients.into_iter().enumerate() {
            let (pool, fleet) = (run.pool.clone(), run.fleet.clone());
            let course = async move {
                let mut seen = Resumption {
                    from: client.from,
                    through: client.from - 1,
                    events: Chain::default(),
                    compacted: None,
                    current: false,
                };
                let resume = async {
                    let mut backoff = Backoff::default();
                    for endpoint in (number..).map(|next| only_node.unwrap_or(next)) {
                        let attempt = async {
                            client
                                .resume(
                                    &pool.dialer.connect(endpoint).await?,
                                    &fleet,
                                    history_end,
                                    present,
                                    &mut seen,
                                )
                                .await
                        };
                        let Err(failure) = attempt.await else { return };
                        backoff.wait(&failure).await;
                        pool.note(failure);
                    }
                };
                // Running out of time leaves it neither current nor compacted, which fails the check.
                let _ = timeout(limit, resume).await;
                (
                    clock.now() - started,
                    seen.flaw(&client.owed, compact_at),
                    seen,
                )
            };
            tasks.spawn_on(course, &runtime);
        }
        let outcomes = tasks.join_all().await;

        let times: Latencies = outcomes.iter().map(|&(took, ..)| took).collect();
        let delivered: u64 = outcomes
            .iter()
            .map(|(.., seen)| u64::from(seen.events.len))
            .sum();
        let compacted = outcomes
            .iter()
            .filter(|(.., seen)| seen.compacted.is_some())
            .count();
        let seconds = |quantile| times.quantile_ms(quantile).map(|ms| ms / 1e3);
        Ok(Findings {
            figures: vec![
                Figure::new("events owed", owed as f64, Unit::Count),
                Figure::new("events caught up on", delivered as f64, Unit::Count),
                Figure::new("clients told \"compacted\"", compacted as f64, Unit::Count),
                Figure::new("caught up p50", seconds(0.5), Unit::Seconds),
                Figure::new(ALL_CAUGHT_UP, seconds(1.0), Unit::Seconds).headline(),
            ],
            checks: vec![
                Check::new("resumed watches got their history", "clients")
                    .judging(outcomes.into_iter().map(|(_, flaw, _)| flaw)),
            ],
            ..Findings::default()
        })
    }
}

/// Threads for the resuming clients, which run until the sender is dropped. On the coordinator's
/// own, the background puts would wait behind thousands of `connect` calls, and that wait would
/// pass for the store's.
fn start_client_runtime() -> anyhow::Result<(Handle, oneshot::Sender<()>)> {
    let runtime = Builder::new_multi_thread()
        .enable_all()
        .thread_name("resuming")
        .on_thread_start(|| _ = rustix::process::nice(CLIENT_NICENESS))
        .build()?;
    let (handle, (running, ended)) = (runtime.handle().clone(), oneshot::channel());
    // A runtime cannot be dropped from within another.
    std::thread::spawn(move || runtime.block_on(ended));
    Ok((handle, running))
}

fn choose_keys(fleet: &Fleet, client: u32, rng: &mut impl RngExt) -> Range<u32> {
    let keys = fleet.shape.data_keys;
    let width = WIDTHS[client as usize / 2 % WIDTHS.len()].min(keys);
    let start = if client.is_multiple_of(2) {
        (f64::from(width) * rng.random_range(BUSY_OFFSET) * f64::from(keys) / 2e6) as u32
    } else {
        rng.random_range(keys / 2..keys)
    };
    let start = start.min(keys - width);
    start..start + width
}

/// Returns each put with the number of its key.
async fn write_puts(run: &Run<'_>, length: u32) -> anyhow::Result<Vec<(u32, Write)>> {
    let remaining = Arc::new(AtomicU32::new(length));
    let mut writers = JoinSet::new();
    for endpoint in 0..WRITERS.min(length as usize / 1000 + 1) {
        let link = run.pool.dialer.connect(endpoint).await?;
        link.log_in().await?;
        let (fleet, clock, remaining) = (run.fleet.clone(), run.clock, remaining.clone());
        writers.spawn(async move {
            try_join_all(
                (0..PUTS_PER_WRITER).map(|_| write_share(&link, &fleet, clock, &remaining)),
            )
            .await
        });
    }
    let mut puts = Vec::with_capacity(length as usize);
    loop {
        match timeout(PROGRESS_INTERVAL, writers.join_next()).await {
            Ok(Some(shares)) => puts.extend(shares??.into_iter().flatten()),
            Ok(None) => return Ok(puts),
            Err(_) => run
                .status
                .show(format!("{} revisions to go", remaining.load(Relaxed))),
        }
    }
}

async fn write_share(
    link: &Link,
    fleet: &Fleet,
    clock: Clock,
    remaining: &AtomicU32,
) -> Result<Vec<(u32, Write)>, Status> {
    let (popularity, mut puts) = (
        Zipf::new(fleet.shape.data_keys, fleet.shape.skew),
        Vec::new(),
    );
    while remaining
        .try_update(Relaxed, Relaxed, |count| count.checked_sub(1))
        .is_ok()
    {
        let key = popularity.draw(&mut rand::rng());
        let put = requests::put(
            fleet.keys.data(key),
            keys::value(clock.now(), VALUE_BYTES),
            0,
        );
        let mut backoff = Backoff::default();
        let reply: pb::PutResponse = loop {
            match link.call(Method::Put, &put).await {
                // After any other failure we would not know what the history holds.
                Err(refusal) if link.was_turned_away(&refusal) => backoff.wait(&refusal).await,
                outcome => break outcome?,
            }
        };
        puts.push((
            key,
            Entry::put(&put.key, &put.value, 0, revision_of(reply.header)).into(),
        ));
    }
    Ok(puts)
}

impl Client {
    /// Watches until it has reached `present`, or is told that its place is compacted.
    async fn resume(
        &self,
        link: &Link,
        fleet: &Fleet,
        history_end: i64,
        present: i64,
        seen: &mut Resumption,
    ) -> Result<(), Status> {
        let first = fleet.keys.data(self.keys.start);
        let range = if self.keys.len() == 1 {
            KeyRange::Key(first)
        } else {
            KeyRange::Between(first, fleet.keys.data(self.keys.end))
        };
        let (mut requests, mut replies) = link.stream(Method::Watch, false).await?;
        requests.send(&requests::watch(range, seen.through + 1));
        while !seen.current {
            // Asking while events are still owed would only add load; asking now and then anyway
            // tells a watch that skipped them from one that is slow.
            let interval = if seen.events.len as usize >= self.owed.len() {
                PROGRESS_INTERVAL
            } else {
                20 * PROGRESS_INTERVAL
            };
            let Ok(reply) = timeout(interval, replies.next_raw()).await else {
                requests.send(&requests::watch_progress());
                continue;
            };
            let reply = reply?.ok_or(STREAM_ENDED)?;
            let reply = WatchReply::parse(&reply)?;
            self.watching.add_permits(reply.created.into());
            if reply.compact_revision > 0 {
                seen.compacted = Some(reply.compact_revision);
                return Ok(());
            } else if reply.canceled {
                return Err(reply.cancellation());
            }
            reply.for_each_event(|event| {
                seen.through = event.revision;
                if event.revision < history_end {
                    seen.events.push(event.digest());
                }
            })?;
            let is_progress = !reply.created && !reply.has_events;
            seen.current = seen.through >= present || (is_progress && reply.revision()? >= present);
        }
        Ok(())
    }
}
