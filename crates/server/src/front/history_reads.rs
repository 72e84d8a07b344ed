//! What watches read from history on the workers, within the memory budget.
//!
//! A page is counted once it has been read, and is short while room is. A revision that is too long
//! for a page is measured, claimed, and only then read, once for all the watches that want it.

use std::{
    collections::HashMap,
    rc::Rc,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::memory::{Account, Claim, Use};
use tidewater_storage::{History, HistoryError, Long, Page, Query};
use tidewater_watch::{Fetch, LongRevision, Selection};
use tidewater_wire::{Code, Revision, Status};
use tokio::{sync::SetOnce, task::spawn_local, time::sleep};

use super::{connection::Connection, shard::Shard, workers::Length};
use crate::server::Server;

/// How long a cursor waits for history that this node is still getting from its peers, before its
/// client is sent to another node.
const GAP_PATIENCE: Duration = Duration::from_secs(2);
const GAP_RETRY: Duration = Duration::from_millis(100);
/// The same for room. Readers that have stopped are cut off well within it.
const ROOM_PATIENCE: Duration = Duration::from_secs(15);
const ROOM_RETRY: Duration = Duration::from_millis(20);
/// A page while room is short, and a revision that is then too long for one.
const SHORT_PAGE_BYTES: usize = 8 << 10;
const LONG_WHILE_SHORT: Long = Long {
    memory_bytes: 32 << 10,
    ..Long::USUAL
};

const NO_ROOM: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has no memory to spare for so large a revision; try again, or another",
);

pub(super) enum Fetched {
    Page(Page, Claim),
    Long(Arc<SharedRevision>),
}

#[derive(Clone)]
pub(super) enum Failure {
    /// With the oldest start that is left.
    Compacted(Revision),
    Other(Status),
}

/// The long revisions that some watch is waiting for, or being sent.
#[derive(Default)]
pub(crate) struct LongRevisions(Mutex<HashMap<Selection, Weak<SharedRevision>>>);

pub(super) struct SharedRevision {
    server: Arc<Server>,
    selection: Selection,
    read: SetOnce<Result<(LongRevision, Claim), Failure>>,
}

impl SharedRevision {
    pub fn events(&self) -> &LongRevision {
        match self.read.get() {
            Some(Ok((events, _))) => events,
            _ => unreachable!("only one that has been read is fetched"),
        }
    }

    /// Whoever wants it from now on reads it anew.
    fn withdraw(&self) {
        let mut known = self.server.long_revisions.0.lock();
        if (known.get(&self.selection)).is_some_and(|it| std::ptr::eq(it.as_ptr(), self)) {
            known.remove(&self.selection);
        }
    }
}

/// To free millions of records would hold a shard up.
impl Drop for SharedRevision {
    fn drop(&mut self) {
        self.withdraw();
        if let Some(Ok(read)) = std::mem::take(&mut self.read).into_inner()
            && self.server.node.history().is_vast(read.0.event_count())
        {
            self.server.workers.discard(read);
        }
    }
}

pub(super) async fn read(connection: Rc<Connection>, fetch: Fetch) -> Result<Fetched, Failure> {
    let shard = &connection.shard;
    let length = match fetch.first {
        true => Length::Unknown,
        false => Length::Long,
    };
    let (query, budget) = (fetch.query.clone(), Arc::clone(&shard.server.memory));
    let read_page = move |history: &History| {
        let page = match budget.has_plenty(Use::Events) {
            true => history.read_until(&query, Long::USUAL)?,
            false => {
                let max_bytes = query.max_bytes.min(SHORT_PAGE_BYTES);
                let short = Query {
                    max_bytes,
                    ..query.clone()
                };
                history.read_until(&short, LONG_WHILE_SHORT)?
            }
        };
        let mut claim = Claim::new(&budget, Use::Events);
        claim.resize(page.memory_bytes());
        Ok((page, claim))
    };
    let (mut page, claim) = on_worker(shard, length, read_page).await?;
    if page.through > fetch.query.after || fetch.query.after >= fetch.query.through {
        shard.hub.borrow_mut().share(&mut page);
        return Ok(Fetched::Page(page, claim));
    }
    // A stream that has no room stops polling this, and goes on holding the revision.
    let _owed = connection.memory.owe(Use::Events, 0);
    let shared = join(shard, fetch.first_revision());
    match shared.read.wait().await {
        Ok(_) => Ok(Fetched::Long(Arc::clone(&shared))),
        Err(failure) => Err(failure.clone()),
    }
}

/// It is read by a task of its own, so that no watch depends on another's client.
fn join(shard: &Rc<Shard>, selection: Selection) -> Arc<SharedRevision> {
    let mut known = shard.server.long_revisions.0.lock();
    if let Some(shared) = known.get(&selection).and_then(Weak::upgrade) {
        return shared;
    }
    let shared = Arc::new(SharedRevision {
        server: Arc::clone(&shard.server),
        selection: selection.clone(),
        read: SetOnce::new(),
    });
    let (shard, wanted) = (Rc::clone(shard), Arc::downgrade(&shared));
    known.insert(selection.clone(), wanted.clone());
    spawn_local(async move {
        let read = read_long(&shard, selection, &wanted).await;
        if let Some(shared) = wanted.upgrade() {
            if read.is_err() {
                shared.withdraw();
            }
            drop(shared.read.set(read));
        }
    });
    shared
}

async fn read_long(
    shard: &Shard,
    selection: Selection,
    wanted: &Weak<SharedRevision>,
) -> Result<(LongRevision, Claim), Failure> {
    let query = selection.query();
    let bytes = on_worker(shard, Length::Long, move |history| history.measure(&query)).await?;
    let mut claim = Claim::new(&shard.server.memory, Use::Events);
    let (started, mut waiting) = (Instant::now(), None);
    loop {
        if wanted.strong_count() == 0 || started.elapsed() >= ROOM_PATIENCE {
            return Err(Failure::Other(NO_ROOM));
        } else if claim.try_resize(bytes, 0) {
            break;
        }
        waiting.get_or_insert_with(|| Account::new(&shard.purse).wait(Use::Events));
        sleep(ROOM_RETRY).await;
    }
    drop(waiting);
    let fragment_bytes = shard.fragment_bytes();
    let read = move |history: &History| {
        let page = history.read(&selection.query())?;
        Ok(LongRevision::new(&selection, page, fragment_bytes))
    };
    Ok((on_worker(shard, Length::Long, read).await?, claim))
}

async fn on_worker<T: Send + 'static>(
    shard: &Shard,
    length: Length,
    read: impl Fn(&History) -> Result<T, HistoryError> + Send + Sync + 'static,
) -> Result<T, Failure> {
    let (read, started) = (Arc::new(read), Instant::now());
    loop {
        let (history, read) = (Arc::clone(shard.node().history()), Arc::clone(&read));
        let job = shard.server.workers.run(length, move || read(&history));
        match job.await.map_err(Failure::Other)? {
            Ok(answer) => return Ok(answer),
            Err(HistoryError::Compacted { oldest }) => return Err(Failure::Compacted(oldest)),
            Err(HistoryError::Missing) if started.elapsed() < GAP_PATIENCE => {
                sleep(GAP_RETRY).await;
            }
            Err(error) => {
                let message = format!("tidewater: this node cannot read that history now: {error}");
                return Err(Failure::Other(Status::new(Code::Unavailable, message)));
            }
        }
    }
}
