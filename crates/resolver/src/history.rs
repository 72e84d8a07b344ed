//! The changes to several prefixes, one whole revision at a time, each with its date and cause.
//!
//! An instance's listing, record and drain are under different prefixes, so one transaction arrives
//! in parts on separate watches. Applying a part alone would show a state that the store never had.

use std::time::Duration;

use futures_util::future::select_all;
use tidewater_client::{
    Client, Error, Event, KeyRange, Result, Revision, Watch, WatchOptions, mirror,
    wire::{
        Code, Method, Status,
        operatorpb::{
            Cause, Date, DateRevisionsRequest, DateRevisionsResponse, FindTimeRequest,
            FindTimeResponse,
        },
    },
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::list::Entries;

/// The most that one DateRevisions call takes.
const REVISIONS_PER_CALL: usize = 4096;
/// With this many events unapplied, only the watch that is furthest behind is read.
const MAX_UNAPPLIED: usize = 16_384;
/// A request for progress is lost if its stream breaks.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
const NO_PROGRESS: Status = Status::constant(Code::Unavailable, "no node sent the changes in time");

/// What one revision did to the followed keys.
pub struct Step<'a> {
    pub revision: Revision,
    pub events: &'a [Event],
    /// Unix time, or zero if it is unknown.
    pub time: u64,
    /// It grows by the seconds for which leases do not age. It is zero if it is unknown.
    pub lease_lag: i64,
    /// Whether a client deleted the deleted keys or revoked their lease. Otherwise they expired, or
    /// the store does not know.
    pub is_deliberate: bool,
}

/// Events that have arrived ahead of some other watch, or have yet to be dated.
#[derive(Default)]
pub(crate) struct Backlog(pub Vec<Event>);

/// Watches that start in the past.
pub struct History {
    client: Client,
    watches: Vec<Watch>,
    backlog: Backlog,
}

impl Backlog {
    /// Applies the events up to `through`. The store is asked for dates only if some event
    /// `needs_date`. Those that cannot be dated stay for the next try.
    pub async fn apply(
        &mut self,
        client: &Client,
        through: Revision,
        needs_date: fn(&Event) -> bool,
        apply: &mut impl FnMut(Step),
    ) -> Result<()> {
        self.0.sort_by_key(revision_of);
        loop {
            let batch: Vec<_> = (self.0)
                .chunk_by(|a, b| revision_of(a) == revision_of(b))
                .take_while(|events| revision_of(&events[0]) <= through)
                .take(REVISIONS_PER_CALL)
                .collect();
            let count: usize = batch.iter().map(|events| events.len()).sum();
            if count == 0 {
                return Ok(());
            }
            let mut dates = Vec::new().into_iter();
            if self.0[..count].iter().any(needs_date) {
                let revisions = batch.iter().map(|it| revision_of(&it[0]).0).collect();
                dates = dates_of(client, revisions).await?.into_iter();
            }
            for events in batch {
                let date = dates.next().unwrap_or_default();
                apply(Step {
                    revision: revision_of(&events[0]),
                    events,
                    time: date.time,
                    lease_lag: date.lease_lag,
                    is_deliberate: matches!(date.cause(), Cause::Deleted | Cause::Revoked),
                });
            }
            self.0.drain(..count);
        }
    }
}

impl History {
    pub async fn after(client: &Client, prefixes: &[String], start: Revision) -> Result<Self> {
        let options = WatchOptions {
            from: Some(start.next()),
            previous_values: false,
        };
        let mut watches = Vec::new();
        for prefix in prefixes {
            watches.push(client.watch(range_of(prefix), options).await?);
        }
        Ok(Self {
            client: client.clone(),
            watches,
            backlog: Backlog::default(),
        })
    }

    pub fn cluster(&self) -> u64 {
        self.watches[0].cluster()
    }

    /// Reads events until `deadline`, so that no node has to hold them back.
    pub async fn follow_until(
        &mut self,
        deadline: Instant,
        mut apply: impl FnMut(Step),
    ) -> Result<()> {
        while Instant::now() < deadline
            && let Ok(received) = timeout_at(deadline, self.receive()).await
        {
            received?;
            if self.is_full() {
                self.apply(self.through(), &mut apply).await?;
            }
        }
        Ok(())
    }

    /// Applies every change up to `head`. Fails if the watches stand still for `patience`.
    pub async fn catch_up(
        &mut self,
        head: Revision,
        patience: Duration,
        mut apply: impl FnMut(Step),
    ) -> Result<()> {
        let (mut advanced, mut ask_at) = (Instant::now(), Instant::now());
        while self.through() < head {
            if self.is_full() {
                self.apply(self.through(), &mut apply).await?;
            }
            if ask_at <= Instant::now() {
                let behind = self.watches.iter_mut().filter(|it| it.through() < head);
                behind.for_each(Watch::ask_for_progress);
                ask_at = Instant::now() + ASK_AGAIN_AFTER;
            }
            let before = self.through();
            if let Ok(received) = timeout(ASK_AGAIN_AFTER, self.receive()).await {
                received?;
            }
            if self.through() > before {
                advanced = Instant::now();
            } else if advanced.elapsed() > patience {
                return Err(Error::Unavailable(NO_PROGRESS));
            }
        }
        self.apply(head, &mut apply).await
    }

    /// The revision that every watch has reached.
    fn through(&self) -> Revision {
        let positions = self.watches.iter().map(Watch::through);
        positions.min().expect("the listings are always watched")
    }

    fn is_full(&self) -> bool {
        self.backlog.0.len() >= MAX_UNAPPLIED
    }

    /// Waits for one watch's next events. Cancelling the wait loses nothing.
    async fn receive(&mut self) -> Result<()> {
        let (through, has_room) = (self.through(), !self.is_full());
        let watches = self.watches.iter_mut();
        let readable = watches.filter(|watch| has_room || watch.through() == through);
        let next: Vec<_> = readable.map(|it| Box::pin(it.next())).collect();
        self.backlog.0.extend(select_all(next).await.0?.events);
        Ok(())
    }

    async fn apply(&mut self, through: Revision, apply: &mut impl FnMut(Step)) -> Result<()> {
        (self.backlog.apply(&self.client, through, |_| true, apply)).await
    }
}

/// Where the store stood `age` ago.
pub async fn find_time(client: &Client, age: Duration) -> Result<FindTimeResponse> {
    let request = FindTimeRequest {
        seconds: age.as_secs(),
        is_age: true,
        at_end: false,
    };
    client.read(Method::FindTime, &request).await
}

/// The revision that was found, or where the retained history starts if that is later.
pub fn start_of(found: &FindTimeResponse) -> Revision {
    Revision(found.earliest.max(found.oldest)).min(head_of(found))
}

pub fn head_of(found: &FindTimeResponse) -> Revision {
    Revision(found.header.unwrap_or_default().revision)
}

/// The Unix time of the first change after `start`, if there is one up to `head` and it is dated.
pub(crate) async fn time_after(
    client: &Client,
    start: Revision,
    head: Revision,
) -> Result<Option<u64>> {
    let dates = dates_of(client, (start.next().0..=head.0).take(1).collect()).await?;
    Ok(dates
        .first()
        .map(|date| date.time)
        .filter(|&time| time != 0))
}

pub async fn list_at(client: &Client, prefixes: &[String], at: Revision) -> Result<Entries> {
    let mut entries = Entries::new();
    for prefix in prefixes {
        let mut scan = client.scan(range_of(prefix), Some(at));
        while let Some(page) = scan.next_page().await? {
            entries.extend(mirror::index(&page.entries));
        }
    }
    Ok(entries)
}

pub(crate) fn range_of(prefix: &str) -> KeyRange {
    KeyRange::prefix(prefix.to_owned().into())
}

/// Whether the store keeps no dates, as etcd does not.
pub(crate) fn is_undated(error: &Error) -> bool {
    matches!(error, Error::Rejected(status) if status.code == Code::Unimplemented)
}

async fn dates_of(client: &Client, revisions: Vec<i64>) -> Result<Vec<Date>> {
    let request = DateRevisionsRequest { revisions };
    match client.read(Method::DateRevisions, &request).await {
        Ok(DateRevisionsResponse { dates, .. }) => Ok(dates),
        Err(error) if is_undated(&error) => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

fn revision_of(event: &Event) -> Revision {
    Revision(event.kv.as_ref().map_or(0, |entry| entry.mod_revision))
}
