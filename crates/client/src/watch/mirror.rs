//! Following ranges from a listing, and knowing how old the result is.
//!
//! A quiet watch looks the same whether nothing has changed, the node has fallen behind or the
//! network has gone. So a mirror confirms itself: it asks for the cluster's revision with a
//! linearizable read, and once its watches have reached that revision, it has passed on every change
//! that was committed before the read was sent. One such read serves all its ranges.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::time::{Instant, sleep_until};

use crate::{
    Event, EventType, KeyRange, KeyValue, Revision,
    client::calls::{Attempts, Client, revision_of},
    clock::Moment,
    error::{Error, Result},
    task::Task,
    txn::range_request,
    watch::{
        landmark::{detached, first_key},
        watches::Watches,
    },
};

/// A confirmation leaves with the first renewal between these shares of the limit. Two in a row must
/// be late before a view is stale.
const CONFIRMATION_SHARES: [f64; 2] = [1.0 / 3.0, 0.42];
/// etcd drops a request for progress that comes while a watch lags, so it is repeated.
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(crate) type Entries = BTreeMap<Bytes, KeyValue>;

/// If it falls behind compaction, finds that the cluster has been replaced, or gets nothing from
/// its watches, it lists all its ranges again, without the values that it has.
pub struct Mirror {
    client: Client,
    ranges: Vec<KeyRange>,
    watches: Watches,
    /// The cluster that the copies came from. The watches may since have met another.
    origin: u64,
    /// Every change committed before this has been passed on.
    confirmed: Moment,
    /// What the last confirmation read, and whether that differed from the one before.
    last_read: Revision,
    is_store_busy: bool,
    errand: Errand,
}

/// What the holder of a mirror must do to its copies.
pub enum Update {
    /// No key has changed.
    Nothing,
    /// For the range in this place.
    Apply(usize, Vec<Event>),
    /// Every range has been listed again, at one revision.
    Replace(Vec<Entries>),
}

/// What the mirror is doing besides watching.
enum Errand {
    Resting,
    AskingRevision(Task<Result<(pb::RangeResponse, Attempts)>>),
    CatchingUp {
        revision: Revision,
        read: Attempts,
        ask_for_progress: Instant,
    },
    Listing(Task<Result<(Mirror, Vec<Entries>)>>),
}

impl Mirror {
    /// Lists and watches at least one range, and calls `on_listed` between the two.
    pub async fn start(
        client: &Client,
        ranges: &[KeyRange],
        on_listed: impl Fn(),
    ) -> Result<(Self, Vec<Entries>)> {
        Self::start_from(client, ranges, (0, Vec::new()), on_listed).await
    }

    /// As [`Self::start`], with any earlier copies and the id of the cluster that they came from.
    pub(crate) async fn start_from(
        client: &Client,
        ranges: &[KeyRange],
        (origin, mut earlier): (u64, Vec<Entries>),
        on_listed: impl Fn(),
    ) -> Result<(Self, Vec<Entries>)> {
        loop {
            let attempt = async {
                let (link, began) = (client.route().await?.id(), Moment::now());
                let listings = client.list_from(ranges, &earlier).await?;
                on_listed();
                let watches = client.watch_after(ranges, &listings, link).await?;
                if !earlier.is_empty() && watches.cluster() != origin {
                    return Err(Error::Replaced);
                }
                Ok((watches, listings, began))
            };
            let (watches, listings, began) = match attempt.await {
                Err(Error::Replaced) => {
                    earlier.clear();
                    continue;
                }
                Err(error) if error.needs_listing() => continue,
                outcome => outcome?,
            };
            let mirror = Self {
                client: client.patient(),
                ranges: ranges.to_vec(),
                origin: watches.cluster(),
                watches,
                confirmed: began,
                last_read: listings[0].revision,
                is_store_busy: false,
                errand: Errand::Resting,
            };
            let copies = listings.iter().map(|listing| index(&listing.entries));
            return Ok((mirror, copies.collect()));
        }
    }

    /// Every change that was committed more than this long ago has been passed on.
    pub fn age(&self) -> Duration {
        self.confirmed.elapsed()
    }

    /// Has the node bring quiet ranges to the revision of the others.
    pub fn ask_to_level(&mut self) {
        self.watches.ask_for_progress();
    }

    /// Begins the next confirmation at once, unless one is under way.
    pub fn confirm_now(&mut self) -> Result<()> {
        match self.errand {
            Errand::Resting => self.continue_errand(None),
            _ => Ok(()),
        }
    }

    pub(crate) fn confirmed(&self) -> Moment {
        self.confirmed
    }

    /// The revision that the range in this place has reached.
    pub fn revision(&self, place: usize) -> Revision {
        self.watches.through(place)
    }

    /// The id of the cluster whose revisions these are.
    pub fn cluster(&self) -> u64 {
        self.watches.cluster()
    }

    /// Waits for one thing to happen. Cancelling the wait loses nothing.
    ///
    /// Before it lists again, it asks for the holder's `copies` of the ranges, which may be behind.
    pub async fn step(&mut self, copies: impl FnOnce() -> Vec<Entries>) -> Result<Update> {
        let update = self.work(copies).await;
        self.settle();
        update
    }

    async fn work(&mut self, copies: impl FnOnce() -> Vec<Entries>) -> Result<Update> {
        let Self {
            watches,
            errand,
            confirmed,
            ..
        } = self;
        if let Errand::Listing(listing) = errand {
            let fresh = listing.output().await;
            *errand = Errand::Resting;
            let listed;
            (*self, listed) = fresh?;
            return Ok(Update::Replace(listed));
        }
        let [earliest, latest] =
            CONFIRMATION_SHARES.map(|share| self.client.stale_after.mul_f64(share));
        let beat = &self.client.router.beat;
        let errand_is_due = async {
            match errand {
                Errand::AskingRevision(read) => return Some(read.output().await),
                Errand::CatchingUp {
                    ask_for_progress, ..
                } => sleep_until(*ask_for_progress).await,
                Errand::Resting | Errand::Listing(_) => {
                    beat.ride(*confirmed, earliest, latest).await
                }
            }
            None
        };
        let changes = tokio::select! {
            answer = errand_is_due => return self.continue_errand(answer).map(|()| Update::Nothing),
            changes = watches.advance() => changes,
        };
        match changes {
            Ok(Some((place, changes))) => return Ok(Update::Apply(place, changes.events)),
            Ok(None) if self.watches.mute_for() >= self.client.stale_after => {
                self.list_again(&"watches are accepted, but bring nothing", copies());
            }
            Ok(None) => {
                self.is_store_busy = false;
                self.ask_for_progress();
            }
            Err(Error::Replaced) => self.list_again(&Error::Replaced, Vec::new()),
            Err(error) if error.needs_listing() => self.list_again(&error, copies()),
            Err(error) => return Err(error),
        }
        Ok(Update::Nothing)
    }

    fn list_again(&mut self, cause: &dyn std::fmt::Display, copies: Vec<Entries>) {
        tracing::info!(ranges = ?self.ranges, %cause, "listing the view again");
        let (client, ranges, earlier) = (
            self.client.clone(),
            self.ranges.clone(),
            (self.origin, copies),
        );
        let listing = async move { Self::start_from(&client, &ranges, earlier, || {}).await };
        self.errand = Errand::Listing(Task::spawn(listing));
    }

    fn continue_errand(
        &mut self,
        answer: Option<Result<(pb::RangeResponse, Attempts)>>,
    ) -> Result<()> {
        if let Some(answer) = answer {
            self.errand = Errand::Resting;
            let (reply, read) = answer?;
            // A proxy may leave the watches with one cluster, and take new calls to another.
            if reply.header.unwrap_or_default().cluster_id != self.cluster() {
                self.list_again(&"another cluster answers the reads", Vec::new());
                return Ok(());
            }
            // A connection that is being wound down says nothing of the cluster behind the next.
            self.watches.leave_links_before(read.last_link);
            let revision = revision_of(reply.header);
            self.is_store_busy = std::mem::replace(&mut self.last_read, revision) != revision;
            self.errand = Errand::CatchingUp {
                revision,
                read,
                ask_for_progress: Instant::now(),
            };
        } else if let Errand::Resting = self.errand {
            let client = self.client.clone();
            let request = pb::RangeRequest {
                count_only: true,
                ..range_request(first_key(&self.ranges[0]))
            };
            let read = async move { client.read_traced(Method::Range, &request).await };
            self.errand = Errand::AskingRevision(Task::spawn(read));
            // Unless a write comes between the two answers, this saves asking after the read.
            // An idle etcd would not answer.
            if self.is_store_busy {
                self.watches.ask_for_progress();
            }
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
            if !self.watches.have_reached(*revision) {
                self.watches.ask_for_progress();
            }
        }
    }

    /// A watch that has yet to resume may be about to find another cluster, whose revisions cannot
    /// be compared with its own.
    fn settle(&mut self) {
        if let Errand::CatchingUp { revision, read, .. } = &self.errand
            && self.watches.is_open()
            && self.watches.have_reached(*revision)
        {
            self.confirmed = read.last_sent;
            self.errand = Errand::Resting;
        }
    }
}

/// Copies the entries out of their reply, so that they do not keep it in memory.
pub fn index(entries: &[KeyValue]) -> Entries {
    entries.iter().map(keyed).collect()
}

/// Returns the key that the event changed.
pub fn apply(entries: &mut Entries, event: &Event) -> Option<Bytes> {
    let (key, entry) = keyed(event.kv.as_ref()?);
    match event.r#type() {
        EventType::Put => entries.insert(key.clone(), entry),
        EventType::Delete => entries.remove(&key),
    };
    Some(key)
}

fn keyed(entry: &KeyValue) -> (Bytes, KeyValue) {
    let entry = detached(entry);
    (entry.key.clone(), entry)
}
