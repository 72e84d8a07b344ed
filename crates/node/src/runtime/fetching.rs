//! Reads values for clients that have come before the loader.
//!
//! Requests take turns a block at a time, so a read of one key never waits for a vast list.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tidewater_state::Record;
use tidewater_storage::Fill;
use tidewater_wire::{Status, errors};
use tokio::sync::oneshot;

use super::stop_signal::StopSignal;
use crate::{Fatal, machine::Store};

/// A cloud volume takes about a millisecond for each read, and does several at once.
pub const FETCH_THREADS: usize = 3;
/// How long a request waits for a peer to repair one value.
const REPAIR_PATIENCE: Duration = Duration::from_secs(3);
/// A thread with nothing to do looks this often for a stop, and at requests that wait for a peer.
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// One entry for each call that waits, so admission bounds both lists.
#[derive(Default)]
pub struct Fetches {
    queue: Mutex<VecDeque<Fetch>>,
    /// Those that wait for a peer, each with when to look again.
    parked: Mutex<VecDeque<(Instant, Fetch)>>,
    filled: Condvar,
}

struct Fetch {
    stubs: VecDeque<Record>,
    progressed: Instant,
    done: oneshot::Sender<()>,
}

impl Fetches {
    pub async fn load(&self, mut stubs: Vec<Record>) -> Result<(), Status> {
        stubs.retain(Record::is_cold);
        if stubs.is_empty() {
            return Ok(());
        }
        let (done, loaded) = oneshot::channel();
        self.queue.lock().push_back(Fetch {
            stubs: stubs.into(),
            progressed: Instant::now(),
            done,
        });
        self.filled.notify_one();
        // The caller may have written already, so this must not look like a refusal.
        loaded.await.map_err(|_| errors::TIMED_OUT)
    }

    fn next(&self) -> Option<Fetch> {
        let due = (self.parked.lock()).pop_front_if(|(at, _)| *at <= Instant::now());
        due.map(|(_, fetch)| fetch).or_else(|| {
            let mut queue = self.queue.lock();
            if queue.is_empty() {
                self.filled.wait_for(&mut queue, IDLE_INTERVAL);
            }
            queue.pop_front()
        })
    }
}

pub fn run(fetches: &Fetches, store: &Store, stop_signal: &StopSignal) -> Result<(), Fatal> {
    let values = store.history.values();
    while !stop_signal.is_raised() {
        let Some(mut fetch) = fetches.next().filter(|fetch| !fetch.done.is_closed()) else {
            continue;
        };
        let filled = fetch.stubs.front().map(|stub| values.fill(stub));
        match filled.transpose()? {
            Some(Fill::Later) if fetch.progressed.elapsed() < REPAIR_PATIENCE => {
                let at = Instant::now() + IDLE_INTERVAL;
                fetches.parked.lock().push_back((at, fetch));
            }
            Some(Fill::Later | Fill::Never) => {}
            Some(Fill::Done) | None => {
                while fetch.stubs.pop_front_if(|stub| !stub.is_cold()).is_some() {}
                fetch.progressed = Instant::now();
                match fetch.stubs.is_empty() {
                    true => _ = fetch.done.send(()),
                    false => fetches.queue.lock().push_back(fetch),
                }
            }
        }
    }
    Ok(())
}
