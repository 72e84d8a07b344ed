//! The coordinator's own watches: the one that fills the record, and those that stop reading.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_wire::pb::{self, request_op::Request};
use tidewater_wire::{KeyRange, Method, Status};
use tokio::task::JoinSet;

use super::dataset::{BATCH_KEYS, BATCHES_IN_FLIGHT};
use super::{Run, wait_for};
use crate::access::{Backoff, Link};
use crate::check::{self, Check, Record};
use crate::clock::{Clock, Moment};
use crate::evidence::View;
use crate::keys::Topic;
use crate::requests::{self, STREAM_ENDED, revision_of};
use crate::scan::{Entry, WatchReply};

const CATCH_UP_LIMIT: Duration = Duration::from_secs(60);
const STALLED_WATCHERS: usize = 50;

pub struct Auditor {
    pub record: Arc<Mutex<Record>>,
    stalled: Vec<Arc<Mutex<View>>>,
    tasks: JoinSet<()>,
}

impl Auditor {
    /// Records every event after `revision`.
    pub fn start(run: &Run<'_>, revision: i64) -> Self {
        let record = Arc::new(Mutex::new(Record::new(&run.fleet, revision)));
        let (shared, pool, clock, range) = (
            record.clone(),
            run.pool.clone(),
            run.clock,
            run.fleet.keys.audited(),
        );
        let audit = async move {
            loop {
                let watch = requests::watch(range.clone(), shared.lock().revision + 1);
                let apply = |reply: &WatchReply<'_>| {
                    let (now, mut record) = (clock.now(), shared.lock());
                    reply.for_each_event(|event| record.apply(&event, now))
                };
                let job = |link| async move {
                    follow(&link, &watch, clock, Moment::default(), apply).await
                };
                let Err(failure) = pool.apart(job).await;
                Backoff::default().wait(&failure).await;
                pool.note(failure);
            }
        };
        Self {
            record,
            stalled: Vec::new(),
            tasks: JoinSet::from_iter([audit]),
        }
    }

    /// Opens watches of all the data, each on its own connection, that read nothing until `resume`.
    pub fn add_stalled_watchers(&mut self, run: &Run<'_>, resume: Moment) {
        for first_endpoint in 0..STALLED_WATCHERS {
            let view = Arc::new(Mutex::new(View::listed(
                Topic::Data,
                self.record.lock().revision,
                0,
            )));
            self.stalled.push(view.clone());
            let (pool, clock, range) = (
                run.pool.clone(),
                run.clock,
                run.fleet.keys.range(Topic::Data),
            );
            self.tasks.spawn(async move {
                let dialer = pool.dialer.clone().with_narrow_window();
                for endpoint in first_endpoint.. {
                    let watch = requests::watch(range.clone(), view.lock().through + 1);
                    let absorb = |reply: &WatchReply<'_>| {
                        let mut view = view.lock();
                        reply.for_each_event(|event| view.absorb(&event))
                    };
                    let Err(failure) = async {
                        follow(
                            &dialer.connect(endpoint).await?,
                            &watch,
                            clock,
                            resume,
                            absorb,
                        )
                        .await
                    }
                    .await;
                    Backoff::default().wait(&failure).await;
                    pool.note(failure);
                }
            });
        }
    }

    /// The stalled watchers' views, once they are current or have had their time.
    pub async fn stalled_views(&self) -> anyhow::Result<Vec<View>> {
        let last = self.record.lock().point(Topic::Data, i64::MAX).revision;
        wait_for(CATCH_UP_LIMIT, async || {
            Ok(self.stalled.iter().all(|view| view.lock().through >= last))
        })
        .await?;
        Ok(self.stalled.iter().map(|view| *view.lock()).collect())
    }

    /// Waits until the record holds everything that has happened so far.
    pub async fn catch_up(&self, run: &Run<'_>) -> anyhow::Result<()> {
        let marker = requests::put(run.fleet.keys.marker(), Bytes::new(), 0);
        let revision = revision_of(
            run.pool
                .call::<pb::PutResponse>(Method::Put, &marker)
                .await?
                .header,
        );
        let current = wait_for(CATCH_UP_LIMIT, async || {
            Ok(self.record.lock().revision >= revision)
        })
        .await?;
        current
            .then_some(())
            .ok_or_else(|| run.pool.last_failure())
            .with_context(|| {
                format!(
                    "the auditor's watch never delivered revision {revision}; the last error was"
                )
            })
    }

    /// Reads back every key that the record mentions, from nodes at random.
    pub async fn compare_with_store(&self, run: &Run<'_>) -> anyhow::Result<Check> {
        let (revision, recorded): (_, Vec<_>) = {
            let record = self.record.lock();
            (
                record.revision,
                record
                    .keys
                    .iter()
                    .map(|(key, state)| (key.clone(), state.digest))
                    .collect(),
            )
        };
        let compare = async |batch: &[(Bytes, Option<u32>)]| {
            let read = |(key, _): &(Bytes, _)| {
                Request::RequestRange(pb::RangeRequest {
                    revision,
                    ..requests::get(KeyRange::Key(key.clone()))
                })
            };
            let reply = run
                .pool
                .call(Method::Txn, &requests::batch(batch.iter().map(read)))
                .await?;
            let mut stored = requests::reads_of(reply).map(|read| {
                read.kvs
                    .first()
                    .map(|kv| Entry::put(&kv.key, &kv.value, kv.lease, kv.mod_revision).digest())
            });
            anyhow::Ok(
                batch
                    .iter()
                    .map(|(key, recorded)| {
                        check::stored_key(key, *recorded, stored.next().flatten())
                    })
                    .collect::<Vec<_>>(),
            )
        };
        let batches = stream::iter(recorded.chunks(BATCH_KEYS))
            .map(&compare)
            .buffer_unordered(BATCHES_IN_FLIGHT);
        batches
            .try_fold(
                Check::new("the store ends as the history says", "keys"),
                async |check, problems| Ok(check.judging(problems)),
            )
            .await
    }
}

/// Opens one watch, and hands over its replies from `resume` on, until it fails.
async fn follow(
    link: &Link,
    watch: &pb::WatchRequest,
    clock: Clock,
    resume: Moment,
    mut handle: impl FnMut(&WatchReply<'_>) -> Result<(), Status>,
) -> Result<Infallible, Status> {
    let (mut requests, mut replies) = link.stream(Method::Watch, true).await?;
    requests.send(watch);
    clock.sleep_until(resume).await;
    loop {
        let reply = replies.next_raw().await?.ok_or(STREAM_ENDED)?;
        let reply = WatchReply::parse(&reply)?;
        if reply.canceled {
            return Err(reply.cancellation());
        }
        handle(&reply)?;
    }
}
