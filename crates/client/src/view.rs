//! A local copy of a range, which knows how old it is.
//!
//! A quiet watch looks the same whether nothing has changed, the node has fallen behind or the
//! network has gone. So a view confirms itself: it asks for the cluster's revision with a
//! linearizable read, and once its watch has reached that revision, it holds every change that was
//! committed before the read was sent.

use std::{collections::BTreeMap, future::pending, time::Duration};

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::time::{Instant, sleep_until};

use crate::{
    Client, Event, EventType, KeyRange, KeyValue, Result, Revision, Watch,
    client::{Attempts, revision_of},
    clock::Moment,
    landmark::{Landmark, detached, first_key},
    task::Task,
    txn::range_request,
};

/// Two confirmations in a row must be late before the view is stale.
const CONFIRMATIONS_PER_LIMIT: u32 = 3;
/// etcd drops a request for progress that comes while the watch lags, so it is repeated.
const ASK_AGAIN: Duration = Duration::from_secs(1);

/// The keys of a range as they were at one revision, brought forward by [`View::changed`] or
/// [`View::updated`].
///
/// It lists the range and then watches it. If it falls behind compaction, or finds that the cluster
/// has been replaced, it lists it again.
pub struct View {
    client: Client,
    range: KeyRange,
    copy: Mirror,
    errand: Errand,
    /// What [`Self::is_stale`] was when [`Self::updated`] last returned.
    reported_stale: bool,
    logged_stale: bool,
}

struct Mirror {
    entries: BTreeMap<Bytes, KeyValue>,
    watch: Watch,
    /// Every change committed before this is in `entries`.
    confirmed: Moment,
}

/// What the view is doing besides watching.
enum Errand {
    Resting,
    AskingRevision(Task<Result<(pb::RangeResponse, Attempts)>>),
    CatchingUp {
        revision: Revision,
        read: Attempts,
        ask_for_progress: Instant,
    },
    Listing(Task<Result<Mirror>>),
}

impl Client {
    /// Reads a range, and keeps following it.
    pub async fn view(&self, range: KeyRange) -> Result<View> {
        Ok(View {
            copy: self.copy(range.clone()).await?,
            client: self.patient(),
            range,
            errand: Errand::Resting,
            reported_stale: false,
            logged_stale: false,
        })
    }

    async fn copy(&self, range: KeyRange) -> Result<Mirror> {
        loop {
            match self.try_to_copy(range.clone()).await {
                Err(error) if error.needs_listing() => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_to_copy(&self, range: KeyRange) -> Result<Mirror> {
        let link = self.route().await?.id();
        let confirmed = Moment::now();
        let listing = self.list(range.clone()).await?;
        let landmark = Landmark::of_listing(&listing.entries, listing.revision);
        Ok(Mirror {
            watch: self
                .watch_after(range, listing.revision, landmark, link)
                .await?,
            entries: listing.entries.iter().map(keyed).collect(),
            confirmed,
        })
    }
}

impl View {
    /// The keys, in order.
    pub fn entries(&self) -> &BTreeMap<Bytes, KeyValue> {
        &self.copy.entries
    }

    /// The revision that [`Self::entries`] shows.
    pub fn revision(&self) -> Revision {
        self.copy.watch.through()
    }

    /// [`Self::entries`] shows every change that was committed more than this long ago.
    /// It grows while the cluster is out of reach, and while nobody waits on the view.
    pub fn age(&self) -> Duration {
        self.copy.confirmed.elapsed()
    }

    /// Whether [`Self::age`] has passed the limit: 10 s, or [`Client::with_stale_after`].
    pub fn is_stale(&self) -> bool {
        self.age() >= self.client.stale_after
    }

    /// Waits until the keys have changed, through any outage. Cancelling the wait loses nothing.
    pub async fn changed(&mut self) -> Result<()> {
        while !self.step().await? {}
        Ok(())
    }

    /// Waits as [`Self::changed`] does, but also returns when the view turns stale or fresh.
    pub async fn updated(&mut self) -> Result<()> {
        let mut changed = false;
        while !self.has_turned() && !changed {
            changed = self.step().await?;
        }
        Ok(())
    }

    /// Whether the view has turned stale or fresh since this was last asked.
    pub(crate) fn has_turned(&mut self) -> bool {
        let is_stale = self.is_stale();
        std::mem::replace(&mut self.reported_stale, is_stale) != is_stale
    }

    /// Waits for one thing to happen, and says whether it changed the keys.
    pub(crate) async fn step(&mut self) -> Result<bool> {
        let (confirmed, limit) = (self.copy.confirmed, self.client.stale_after);
        let may_turn_stale = !self.logged_stale;
        let changed = tokio::select! {
            changed = self.work() => changed,
            () = confirmed.sleep_for(limit), if may_turn_stale => Ok(false),
        };
        self.settle();
        self.log_staleness();
        changed
    }

    async fn work(&mut self) -> Result<bool> {
        let Self { copy, errand, .. } = self;
        if let Errand::Listing(listing) = errand {
            let fresh = listing.output().await;
            *errand = Errand::Resting;
            return Ok(std::mem::replace(copy, fresh?).entries != copy.entries);
        }
        let confirmed = copy.confirmed;
        let pause = self.client.stale_after / CONFIRMATIONS_PER_LIMIT;
        let errand_is_due = async {
            match errand {
                Errand::Resting => confirmed.sleep_for(pause).await,
                Errand::AskingRevision(read) => return Some(read.output().await),
                Errand::CatchingUp {
                    ask_for_progress, ..
                } => sleep_until(*ask_for_progress).await,
                Errand::Listing(_) => pending().await,
            }
            None
        };
        tokio::select! {
            answer = errand_is_due => self.continue_errand(answer)?,
            changes = copy.watch.advance() => match changes {
                Ok(Some(changes)) => return Ok(self.apply(&changes.events)),
                Ok(None) => self.ask_for_progress(),
                Err(error) if error.needs_listing() => {
                    tracing::info!(range = ?self.range, cause = %error, "listing the view again");
                    let (client, range) = (self.client.clone(), self.range.clone());
                    let listing = Task::spawn(async move { client.copy(range).await });
                    self.errand = Errand::Listing(listing);
                }
                Err(error) => return Err(error),
            },
        }
        Ok(false)
    }

    fn continue_errand(
        &mut self,
        answer: Option<Result<(pb::RangeResponse, Attempts)>>,
    ) -> Result<()> {
        if let Some(answer) = answer {
            self.errand = Errand::Resting;
            let (reply, read) = answer?;
            // A connection that is being wound down says nothing of the cluster behind the next.
            self.copy.watch.leave_links_before(read.last_link);
            self.errand = Errand::CatchingUp {
                revision: revision_of(reply.header),
                read,
                ask_for_progress: Instant::now(),
            };
        } else if let Errand::Resting = self.errand {
            let client = self.client.clone();
            let request = pb::RangeRequest {
                count_only: true,
                ..range_request(first_key(&self.range))
            };
            let read = async move { client.read_traced(Method::Range, &request).await };
            self.errand = Errand::AskingRevision(Task::spawn(read));
        }
        self.ask_for_progress();
        Ok(())
    }

    fn ask_for_progress(&mut self) {
        if let Errand::CatchingUp {
            revision,
            ask_for_progress,
            ..
        } = &mut self.errand
        {
            *ask_for_progress = Instant::now() + ASK_AGAIN;
            if self.copy.watch.through() < *revision {
                self.copy.watch.ask_for_progress();
            }
        }
    }

    /// A watch that has yet to resume may be about to find another cluster, whose revisions cannot
    /// be compared with its own.
    fn settle(&mut self) {
        if let Errand::CatchingUp { revision, read, .. } = &self.errand
            && self.copy.watch.is_open()
            && self.copy.watch.through() >= *revision
        {
            self.copy.confirmed = read.last_sent;
            self.errand = Errand::Resting;
        }
    }

    fn apply(&mut self, events: &[Event]) -> bool {
        for event in events {
            let Some((key, entry)) = event.kv.as_ref().map(keyed) else {
                continue;
            };
            match event.r#type() {
                EventType::Put => self.copy.entries.insert(key, entry),
                EventType::Delete => self.copy.entries.remove(&key),
            };
        }
        !events.is_empty()
    }

    fn log_staleness(&mut self) {
        let is_stale = self.is_stale();
        match (
            std::mem::replace(&mut self.logged_stale, is_stale),
            is_stale,
        ) {
            (false, true) => {
                tracing::warn!(range = ?self.range, age = ?self.age(), "the view is stale");
            }
            (true, false) => tracing::info!(range = ?self.range, "the view is fresh again"),
            _ => {}
        }
    }
}

fn keyed(entry: &KeyValue) -> (Bytes, KeyValue) {
    let entry = detached(entry);
    (entry.key.clone(), entry)
}
