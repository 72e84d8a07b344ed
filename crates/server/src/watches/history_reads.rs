//! What watches read from history on the workers, within the memory budget.
//!
//! A page is counted once it has been read, and is short while room is. A revision that is too long
//! for a page is measured, claimed, and only then read, once for all the watches that want it.
//! Claims are granted in the order of a [`Line`].

use std::{
    rc::Rc,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::memory::{Account, Budget, Claim, Pace, Standing, Use};
use tidewater_storage::{History, HistoryError, Long, Page};
use tidewater_watch::{Fetch, LongRevision, Output, Selection};
use tidewater_wire::{Code, Status};
use tokio::{sync::oneshot, task::spawn_local, time::sleep};

use crate::{
    front::{connection::Connection, shard::Shard},
    resources::{
        long_revisions::{Failure, SharedRevision},
        read_workers::Length,
    },
};

/// How long a cursor waits for history that this node is still getting from its peers, before its
/// client is sent to another node.
const GAP_PATIENCE: Duration = Duration::from_secs(2);
const GAP_RETRY: Duration = Duration::from_millis(100);
/// A page while room is short, and a revision that is then too long for one.
const SHORT_PAGE_BYTES: usize = 8 << 10;
const LONG_WHILE_SHORT: Long = Long {
    memory_bytes: 32 << 10,
    ..Long::USUAL
};

pub(crate) const NO_ROOM: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has no memory to spare for so large a revision; try again, or another",
);

pub(super) enum Fetched {
    Page(Page, Claim),
    /// It counts against its client until the sender is dropped.
    Long(Arc<SharedRevision>, oneshot::Sender<()>),
}

/// What the first look at history finds.
enum Found {
    Page(Page, Claim),
    /// A revision of so many bytes that is long only because room is short.
    Crowded(usize),
    Long,
}

/// How one stream did with what it has had to hold.
#[derive(Clone, Default)]
pub(super) struct Pacer(Arc<Mutex<Standing>>);

impl Pacer {
    /// Keeps what was fetched for as long as `out` needs it, and times that. A little leaves at
    /// once however slow its reader.
    pub fn keep(&self, fetched: impl Send + Sync + 'static, out: &mut Output) {
        let is_telling = out.encoded().is_none() && out.len() > LONG_WHILE_SHORT.memory_bytes;
        out.keep(Arc::new(Kept {
            _fetched: fetched,
            timing: is_telling.then(|| (self.clone(), out.len(), Instant::now())),
        }));
    }
}

struct Kept<T> {
    _fetched: T,
    timing: Option<(Pacer, usize, Instant)>,
}

impl<T> Drop for Kept<T> {
    fn drop(&mut self) {
        if let Some((pacer, bytes, since)) = &self.timing {
            pacer.0.lock().note_claim(*bytes, since.elapsed());
        }
    }
}

pub(super) async fn read(
    connection: Rc<Connection>,
    fetch: Fetch,
    pacer: Pacer,
) -> Result<Fetched, Failure> {
    let shard = &connection.shard;
    if let Some(page) = shard.backend().history_elsewhere(&fetch.query) {
        let page = (page.await)
            .map_err(|it| (it.oldest_revision).map_or(Failure::Other(it), Failure::Compacted))?;
        let mut claim = Claim::new(&shard.server.memory, Use::Events);
        claim.resize(page.memory_bytes());
        return Ok(Fetched::Page(page, claim));
    }
    let length = match fetch.first {
        true => Length::Unknown,
        false => Length::Long,
    };
    let (selection, budget) = (fetch.first_revision(), Arc::clone(&shard.server.memory));
    let look = move |history: &History| look(history, &fetch, &budget);
    let bytes = match on_worker(shard, length, look).await? {
        Found::Page(mut page, claim) => {
            shard.hub.borrow_mut().share(&mut page);
            return Ok(Fetched::Page(page, claim));
        }
        Found::Crowded(bytes) => Some(bytes),
        Found::Long => None,
    };
    // A stream whose window is shut gives up its place in line.
    let _owed = connection.memory.owe(Use::Events, 0);
    // Only now has the stream's last revision been sent, and timed.
    let pace = pacer.0.lock().pace();
    let shared = join(shard, selection, pace, bytes);
    let (booking, let_go) = oneshot::channel();
    spawn_local(book(
        Rc::clone(&connection.memory),
        Arc::clone(&shared),
        let_go,
    ));
    shared.wait().await?;
    Ok(Fetched::Long(shared, booking))
}

/// Counts a revision against a client from the moment that it is read. A stream that has no room
/// does not take it, and goes on holding it until it is cut off for that.
async fn book(memory: Rc<Account>, shared: Arc<SharedRevision>, mut let_go: oneshot::Receiver<()>) {
    let bytes = tokio::select! {
        Ok(bytes) = shared.wait() => bytes,
        _ = &mut let_go => return,
    };
    let _owed = memory.owe(Use::Events, bytes);
    let _ = let_go.await;
}

fn look(history: &History, fetch: &Fetch, budget: &Arc<Budget>) -> Result<Found, HistoryError> {
    let (mut query, mut long) = (fetch.query.clone(), Long::USUAL);
    let is_short = !budget.has_plenty(Use::Events);
    if is_short {
        query.max_bytes = query.max_bytes.min(SHORT_PAGE_BYTES);
        long = LONG_WHILE_SHORT;
    }
    let page = history.read_until(&query, long)?;
    if page.through > query.after || query.after >= query.through {
        let mut claim = Claim::new(budget, Use::Events);
        claim.resize(page.memory_bytes());
        return Ok(Found::Page(page, claim));
    }
    if is_short {
        let usual = history.read_until(&fetch.first_revision().query(), Long::USUAL)?;
        if usual.through > query.after {
            return Ok(Found::Crowded(usual.memory_bytes()));
        }
    }
    Ok(Found::Long)
}

/// It is read by a task of its own, so that no watch depends on another's client. `bytes` is known
/// for one that is [crowded](Found::Crowded).
fn join(
    shard: &Rc<Shard>,
    selection: Selection,
    pace: Pace,
    bytes: Option<usize>,
) -> Arc<SharedRevision> {
    let (shared, is_new) = shard
        .server
        .long_revisions
        .join(&selection, pace, bytes.is_some());
    if is_new {
        let (shard, wanted) = (Rc::clone(shard), Arc::downgrade(&shared));
        spawn_local(async move {
            let read = read_long(&shard, selection, bytes, wanted.clone()).await;
            if let Some(shared) = wanted.upgrade() {
                shared.finish(read);
            }
        });
    }
    shared
}

async fn read_long(
    shard: &Shard,
    selection: Selection,
    bytes: Option<usize>,
    wanted: Weak<SharedRevision>,
) -> Result<(LongRevision, Claim), Failure> {
    let query = selection.query();
    let bytes = match bytes {
        Some(bytes) => bytes,
        None => on_worker(shard, Length::Long, move |history| history.measure(&query)).await?,
    };
    let claim = shard
        .server
        .long_revisions
        .wait_for_room(bytes, wanted)
        .await;
    let claim = claim.ok_or(Failure::Other(NO_ROOM))?;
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
        let (history, read) = (Arc::clone(shard.backend().history()), Arc::clone(&read));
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
