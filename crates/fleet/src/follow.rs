//! Fills a ledger from the store's history, and keeps it current.
//!
//! Each prefix is listed at the start of the window and watched from there. The watches' events are
//! applied in revision order, because an instance's listing and record are under different prefixes.

use std::time::Duration;

use futures_util::future::select_all;
use tidewater_client::{
    Client, Error, Event, EventType, KeyRange, Result, Revision, Watch, WatchOptions,
    wire::{
        Code, Method, Status,
        operatorpb::{
            Cause, Date, DateRevisionsRequest, DateRevisionsResponse, FindTimeRequest,
            FindTimeResponse,
        },
    },
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{
    baseline::Moment,
    ledger::{Change, Ledger},
};

/// The most that one DateRevisions call takes.
const REVISIONS_PER_CALL: usize = 4096;
/// With this many events unapplied, only the watch that is furthest behind is read.
const MAX_UNAPPLIED: usize = 16_384;
/// A request for progress is lost if its stream breaks.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
const NO_PROGRESS: Status = Status::constant(Code::Unavailable, "no node sent the changes in time");

pub struct Follower {
    pub ledger: Ledger,
    client: Client,
    watches: Vec<Watch>,
    /// Events that have arrived ahead of some other watch, or have yet to be dated.
    unapplied: Vec<Event>,
}

impl Follower {
    /// Starts `window` ago, or where the retained history does if that is later.
    pub async fn start(client: &Client, prefixes: &[String], window: Duration) -> Result<Self> {
        let found = find_time(client, window).await?;
        let start = Revision(found.earliest.max(found.oldest)).min(head_of(&found));
        let options = WatchOptions {
            from: Some(start.next()),
            previous_values: false,
        };
        let (mut ledger, mut watches) = (Ledger::default(), Vec::new());
        let ranges = prefixes
            .iter()
            .map(|it| KeyRange::prefix(it.clone().into()));
        for range in ranges.clone() {
            let mut scan = client.scan(range, Some(start));
            while let Some(page) = scan.next_page().await? {
                for entry in &page.entries {
                    ledger.apply(Change::Put, entry);
                }
            }
        }
        for range in ranges {
            watches.push(client.watch(range, options).await?);
        }
        Ok(Self {
            ledger,
            client: client.clone(),
            watches,
            unapplied: Vec::new(),
        })
    }

    /// Reads events until `deadline`, so that no node has to hold them back between two reports.
    pub async fn follow_until(&mut self, deadline: Instant) -> Result<()> {
        while Instant::now() < deadline
            && let Ok(received) = timeout_at(deadline, self.receive()).await
        {
            received?;
            self.apply_if_full().await?;
        }
        Ok(())
    }

    /// Applies every change that was committed before the call, and returns the cluster's Unix time.
    /// Fails if the watches stand still for `patience`.
    pub async fn catch_up(&mut self, patience: Duration) -> Result<u64> {
        let present = find_time(&self.client, Duration::ZERO).await?;
        if present.header.unwrap_or_default().cluster_id != self.watches[0].cluster() {
            return Err(Error::Replaced);
        }
        let head = head_of(&present);
        let (mut advanced, mut ask_at) = (Instant::now(), Instant::now());
        while self.through() < head {
            if ask_at <= Instant::now() {
                let behind = self.watches.iter_mut().filter(|it| it.through() < head);
                behind.for_each(Watch::ask_for_progress);
                ask_at = Instant::now() + ASK_AGAIN_AFTER;
            }
            let before = self.through();
            if let Ok(received) = timeout(ASK_AGAIN_AFTER, self.receive()).await {
                received?;
                self.apply_if_full().await?;
            }
            if self.through() > before {
                advanced = Instant::now();
            } else if advanced.elapsed() > patience {
                return Err(Error::Unavailable(NO_PROGRESS));
            }
        }
        self.apply().await?;
        Ok(present.now)
    }

    /// The revision that every watch has reached.
    fn through(&self) -> Revision {
        let positions = self.watches.iter().map(Watch::through);
        positions.min().expect("the listings are always watched")
    }

    /// Waits for one watch's next events. Cancelling the wait loses nothing.
    async fn receive(&mut self) -> Result<()> {
        let (through, has_room) = (self.through(), self.unapplied.len() < MAX_UNAPPLIED);
        let watches = self.watches.iter_mut();
        let readable = watches.filter(|watch| has_room || watch.through() == through);
        let changes = select_all(readable.map(|it| Box::pin(it.next()))).await.0?;
        self.unapplied.extend(changes.events);
        Ok(())
    }

    async fn apply_if_full(&mut self) -> Result<()> {
        if self.unapplied.len() >= MAX_UNAPPLIED {
            self.apply().await?;
        }
        Ok(())
    }

    /// Applies the events up to [`Self::through`]. Those that cannot be dated stay for the next try.
    async fn apply(&mut self) -> Result<()> {
        let through = self.through().0;
        self.unapplied.sort_by_key(revision_of);
        loop {
            let batch: Vec<_> = (self.unapplied)
                .chunk_by(|a, b| revision_of(a) == revision_of(b))
                .take_while(|events| revision_of(&events[0]) <= through)
                .take(REVISIONS_PER_CALL)
                .collect();
            if batch.is_empty() {
                return Ok(());
            }
            let request = DateRevisionsRequest {
                revisions: batch.iter().map(|events| revision_of(&events[0])).collect(),
            };
            let reply: DateRevisionsResponse =
                self.client.read(Method::DateRevisions, &request).await?;
            let mut dates = reply.dates.into_iter();
            for events in &batch {
                apply_revision(&mut self.ledger, events, dates.next().unwrap_or_default());
            }
            let applied: usize = batch.iter().map(|events| events.len()).sum();
            self.unapplied.drain(..applied);
        }
    }
}

fn apply_revision(ledger: &mut Ledger, events: &[Event], date: Date) {
    ledger.advance_to(Moment {
        seconds: date.time,
        revision: revision_of(&events[0]),
    });
    for event in events {
        let change = match (event.r#type(), date.cause()) {
            (EventType::Put, _) => Change::Put,
            (_, Cause::Deleted | Cause::Revoked) => Change::Removed,
            (_, Cause::Expired | Cause::Unknown) => Change::Expired,
        };
        if let Some(entry) = &event.kv {
            ledger.apply(change, entry);
        }
    }
}

async fn find_time(client: &Client, age: Duration) -> Result<FindTimeResponse> {
    let request = FindTimeRequest {
        seconds: age.as_secs(),
        is_age: true,
        at_end: false,
    };
    client.read(Method::FindTime, &request).await
}

fn head_of(found: &FindTimeResponse) -> Revision {
    Revision(found.header.unwrap_or_default().revision)
}

fn revision_of(event: &Event) -> i64 {
    event.kv.as_ref().map_or(0, |entry| entry.mod_revision)
}
