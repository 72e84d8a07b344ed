//! The writes that go on whatever the fleet does: data, config keys and the global key.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use tidewater_wire::{Method, pb};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::Run;
use super::pool::Pool;
use crate::clock::{Clock, Moment};
use crate::evidence::Write;
use crate::fleet::{Fleet, Zipf};
use crate::keys::{self, Topic};
use crate::report::PutLog;
use crate::requests::{self, revision_of};
use crate::scan::Entry;

/// No run is long enough for a slower one.
const LEAST_RATE: f64 = 1e-5;
/// Puts that fall due beyond this many unanswered ones are counted as failed: some 100 MB.
const MAX_IN_FLIGHT: u32 = 50_000;

pub struct Background {
    writer: Arc<Writer>,
    /// Dropping these ends the pacing threads.
    pacers: Vec<mpsc::Sender<()>>,
}

struct Writer {
    pool: Arc<Pool>,
    fleet: Arc<Fleet>,
    clock: Clock,
    room: Arc<Semaphore>,
    log: Mutex<PutLog>,
}

impl Background {
    pub fn start(run: &Run<'_>) -> Self {
        let (pool, fleet, room) = (
            run.pool.clone(),
            run.fleet.clone(),
            Arc::new(Semaphore::new(MAX_IN_FLIGHT as usize)),
        );
        let writer = Arc::new(Writer {
            pool,
            fleet,
            clock: run.clock,
            room,
            log: Mutex::default(),
        });
        let shape = &run.fleet.shape;
        let (data, config) = (
            Zipf::new(shape.data_keys, shape.skew),
            Zipf::new(shape.config_keys, shape.skew),
        );
        let pacers = [
            writer.pace(
                shape.put_rate.into(),
                shape.put_bytes,
                move |fleet, mut rng| fleet.keys.data(data.draw_scattered(&mut rng)),
            ),
            writer.pace(
                shape.config_rate,
                shape.config_bytes,
                move |fleet, mut rng| fleet.keys.start_of(Topic::Config(config.draw(&mut rng))),
            ),
            writer.pace(shape.global_rate, shape.config_bytes, |fleet, _| {
                fleet.keys.start_of(Topic::Global)
            }),
        ];
        let pacers = pacers.into_iter().flatten().collect();
        Self { writer, pacers }
    }

    /// Stops writing, and waits for every put to be answered or given up.
    pub async fn finish(self) -> PutLog {
        drop(self.pacers);
        let _all = self.writer.room.acquire_many(MAX_IN_FLIGHT).await;
        self.writer.room.close();
        std::mem::take(&mut self.writer.log.lock())
    }
}

impl Writer {
    /// Uses a thread, because the runtime's timers would add a millisecond or two to every put.
    fn pace(
        self: &Arc<Self>,
        per_second: f64,
        bytes: u32,
        key: impl Fn(&Fleet, &mut dyn Rng) -> Bytes + Send + 'static,
    ) -> Option<mpsc::Sender<()>> {
        let interval =
            (per_second >= LEAST_RATE).then(|| Duration::from_secs_f64(per_second.recip()))?;
        let (writer, runtime, (stop, stopped)) = (self.clone(), Handle::current(), mpsc::channel());
        std::thread::spawn(move || {
            let (mut rng, start) = (
                writer.fleet.rng(("background", interval)),
                writer.clock.now(),
            );
            for due in (0..).map(|count| start + interval * count) {
                if stopped.recv_timeout(due - writer.clock.now()) != Err(RecvTimeoutError::Timeout)
                {
                    return;
                }
                let Ok(room) = writer.room.clone().try_acquire_owned() else {
                    // `finish` takes all the room, and may have begun since this put fell due.
                    if stopped.try_recv() == Err(TryRecvError::Disconnected) {
                        return;
                    }
                    writer.log.lock().failed += 1;
                    continue;
                };
                let put = writer.clone().put(key(&writer.fleet, &mut rng), bytes, due);
                runtime.spawn(async move {
                    put.await;
                    drop(room);
                });
            }
        });
        Some(stop)
    }

    async fn put(self: Arc<Self>, key: Bytes, bytes: u32, due: Moment) {
        let put = requests::put(key, keys::value(due, bytes), 0);
        let started = self.clock.now();
        let reply = self.pool.call::<pb::PutResponse>(Method::Put, &put).await;
        let (done, mut log) = (self.clock.now(), self.log.lock());
        log.lag.record(started - due);
        match reply {
            Ok(reply) => {
                log.writes.push(Write::from(Entry::put(
                    &put.key,
                    &put.value,
                    0,
                    revision_of(reply.header),
                )));
                log.times.push(due..done);
            }
            Err(failure) => {
                log.failed += 1;
                self.pool.note(failure);
            }
        }
    }
}
