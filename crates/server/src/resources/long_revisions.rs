//! Revisions that are too long for a page of history. Each is read once for all the watches that want
//! it, on any shard, after its memory has been granted in the order of a [`Line`].

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::memory::{Budget, Claim, Claimant, Line, Pace};
use tidewater_storage::History;
use tidewater_watch::{LongRevision, Selection};
use tidewater_wire::{Revision, Status};
use tokio::{
    sync::{SetOnce, oneshot},
    task::spawn_local,
    time::sleep,
};

use super::read_workers::Workers;

const ROOM_RETRY: Duration = Duration::from_millis(20);

/// Why a watch could not read history.
#[derive(Clone)]
pub(crate) enum Failure {
    /// With the oldest start that is left.
    Compacted(Revision),
    Other(Status),
}

/// The long revisions that some watch is waiting for, or being sent.
pub(crate) struct LongRevisions {
    known: Mutex<HashMap<Key, Weak<SharedRevision>>>,
    line: Mutex<Line<Waiter>>,
    history: Arc<History>,
    workers: Arc<Workers>,
}

impl LongRevisions {
    pub fn new(budget: &Arc<Budget>, history: &Arc<History>, workers: &Arc<Workers>) -> Arc<Self> {
        Arc::new(Self {
            known: Mutex::default(),
            line: Mutex::new(Line::new(budget)),
            history: Arc::clone(history),
            workers: Arc::clone(workers),
        })
    }

    /// Also returns whether the caller is the first to want the revision, and so must read it.
    pub fn join(
        self: &Arc<Self>,
        selection: &Selection,
        pace: Pace,
        is_cheap: bool,
    ) -> (Arc<SharedRevision>, bool) {
        let key = (selection.clone(), is_cheap.then_some(pace));
        let mut known = self.known.lock();
        if let Some(shared) = known.get(&key).and_then(Weak::upgrade) {
            let mut best = shared.pace.lock();
            *best = pace.min(*best);
            return (Arc::clone(&shared), false);
        }
        let shared = Arc::new(SharedRevision {
            all: Arc::clone(self),
            key: key.clone(),
            pace: Mutex::new(pace),
            read: SetOnce::new(),
        });
        known.insert(key, Arc::downgrade(&shared));
        (shared, true)
    }

    pub async fn wait_for_room(
        self: &Arc<Self>,
        bytes: usize,
        wanted: Weak<SharedRevision>,
    ) -> Option<Claim> {
        let (claim, answer) = oneshot::channel();
        {
            let mut line = self.line.lock();
            let was_empty = line.is_empty();
            line.join(Waiter { wanted, claim }, bytes, Instant::now());
            if was_empty && !line.is_empty() {
                spawn_local(Arc::clone(self).serve_line());
            }
        }
        answer.await.ok()?
    }

    /// Nothing announces that there is room again.
    async fn serve_line(self: Arc<Self>) {
        loop {
            sleep(ROOM_RETRY).await;
            let mut line = self.line.lock();
            line.serve(Instant::now());
            if line.is_empty() {
                return;
            }
        }
    }
}

/// A revision that is cheap to read again is shared only by readers of one pace. Otherwise slow ones
/// would follow a prompt one into the room that is kept from them.
type Key = (Selection, Option<Pace>);

struct Waiter {
    wanted: Weak<SharedRevision>,
    claim: oneshot::Sender<Option<Claim>>,
}

impl Claimant for Waiter {
    fn pace(&self) -> Option<Pace> {
        Some(*self.wanted.upgrade()?.pace.lock())
    }

    fn answer(self, claim: Option<Claim>) {
        drop(self.claim.send(claim));
    }
}

pub(crate) struct SharedRevision {
    all: Arc<LongRevisions>,
    key: Key,
    /// The best of those who want it.
    pace: Mutex<Pace>,
    read: SetOnce<Result<(LongRevision, Claim), Failure>>,
}

impl SharedRevision {
    pub fn events(&self) -> &LongRevision {
        match self.read.get() {
            Some(Ok((events, _))) => events,
            _ => unreachable!("only one that has been read is fetched"),
        }
    }

    pub fn finish(&self, read: Result<(LongRevision, Claim), Failure>) {
        if read.is_err() {
            self.withdraw();
        }
        drop(self.read.set(read));
    }

    /// Returns the bytes that it holds, once it has been read.
    pub async fn wait(&self) -> Result<usize, Failure> {
        self.read
            .wait()
            .await
            .as_ref()
            .map(|(_, claim)| claim.bytes())
            .map_err(Failure::clone)
    }

    /// Whoever wants it from now on reads it anew.
    fn withdraw(&self) {
        let mut known = self.all.known.lock();
        if (known.get(&self.key)).is_some_and(|it| std::ptr::eq(it.as_ptr(), self)) {
            known.remove(&self.key);
        }
    }
}

/// To free millions of records would hold a shard up.
impl Drop for SharedRevision {
    fn drop(&mut self) {
        self.withdraw();
        if let Some(Ok(read)) = std::mem::take(&mut self.read).into_inner()
            && self.all.history.is_vast(read.0.event_count())
        {
            self.all.workers.discard(read);
        }
    }
}
