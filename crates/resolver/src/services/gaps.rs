//! Brings lists to a fresh listing, across changes that were not followed.
//!
//! A listing shows that an instance is gone, but neither when nor why, and a hold depends on both.
//! So the missed changes are read from the store's history, and go through the same rule as others.
//! Their dates say who vanished together, but a hold's time runs only once the lists know of it.

use std::time::{Duration, Instant};

use tidewater_client::{
    Client, Error, Event, EventType, Result, Revision,
    discovery::{InstanceKeys, RECORDS},
    wire::operatorpb::FindTimeResponse,
};
use tokio::time::timeout;

use super::{LATE_AFTER, Occasion, ServiceLists};
use crate::{
    history::{self, Backlog, History, Step},
    hold::{Times, WINDOW},
    list::{Entries, Lists},
};

/// Fresh lists wait no longer than this for the history that says why instances have gone.
const HISTORY_TIME: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(10);
/// The revision of a store that has never been written to.
const EMPTY_STORE: i64 = 1;

/// The listings, records and drains under some prefixes, at one revision.
pub struct Listing {
    pub prefixes: Vec<String>,
    pub entries: Entries,
    pub cluster: u64,
    pub revision: Revision,
}

/// Turns the store's dates into instants.
struct Clock {
    now: Instant,
    /// The store's Unix time at `now`.
    store_now: u64,
    /// How far the replay has come.
    at: Instant,
    /// Whether the changes are news to lists that have been given out, and not their own past.
    is_news: bool,
}

impl Clock {
    fn starting_at(found: &FindTimeResponse) -> Self {
        let now = Instant::now();
        let mut clock = Self {
            now,
            store_now: found.now,
            at: now,
            is_news: false,
        };
        clock.at = clock.instant_of(found.time);
        clock
    }

    /// Returns where the replay was, if it has moved. A change without a date does not move it.
    fn advance_to(&mut self, time: u64) -> Option<Instant> {
        let next = (time != 0).then(|| self.instant_of(time))?;
        (next > self.at).then(|| std::mem::replace(&mut self.at, next))
    }

    fn times(&self, at: Instant) -> Times {
        Times {
            now: at,
            confirmed: at,
            learnt: self.is_news.then_some(self.now),
        }
    }

    /// Moves to the first change after `start`.
    async fn move_after(&mut self, client: &Client, start: Revision, head: Revision) -> Result<()> {
        let first = history::time_after(client, start, head).await?;
        self.at = first.map_or(self.now, |time| self.instant_of(time));
        Ok(())
    }

    fn instant_of(&self, time: u64) -> Instant {
        self.now - Duration::from_secs(self.store_now.saturating_sub(time))
    }
}

impl ServiceLists {
    /// Takes in a listing. Lists that cannot read the history still move on, since a limit on watches
    /// or a compaction may keep it from them for good.
    pub async fn catch_up(&mut self, client: &Client, listing: Listing) {
        if self.needs_history(&listing.entries) {
            let outcome = timeout(HISTORY_TIME, self.read_history(client, &listing)).await;
            if !matches!(outcome, Ok(Ok(()))) {
                tracing::warn!(
                    ?outcome,
                    "cannot read why instances have gone; they count as vanished"
                );
            }
        }
        self.move_to(&listing, listing.revision);
        self.replace_entries(listing.entries, Occasion::Change, Instant::now());
    }

    /// Whether an instance that gets traffic is missing from `entries`, and might be held.
    fn needs_history(&self, entries: &Entries) -> bool {
        !self.hold.is_zero()
            && self.lists.iter().any(|(service, list)| {
                list.serving().any(|instance| {
                    let keys = InstanceKeys::new(service.as_bytes(), instance.id.as_bytes());
                    !entries.contains_key(&keys.listing)
                })
            })
    }

    /// Takes in the changes that led to `listing`, as far as the store still has them.
    pub async fn read_history(&mut self, client: &Client, listing: &Listing) -> Result<()> {
        let found = match history::find_time(client, self.hold + WINDOW).await {
            Err(error) if history::is_undated(&error) => return Ok(()),
            found => found?,
        };
        let mut clock = Clock::starting_at(&found);
        let mut start = history::start_of(&found).min(listing.revision);
        let mut is_history_short = found.earliest < found.oldest || found.earliest == EMPTY_STORE;
        // A file of 0.4.0 has no revision. Its lists count only if the history may lack something.
        let is_dated = self.revision != Revision::default();
        // Older lists skip to `start`, unless they would miss why an instance left.
        let mut skipped_to = None;
        if is_dated && self.revision < start {
            let entries = history::list_at(client, &listing.prefixes, start).await?;
            if self.needs_history(&entries) {
                start = self.revision.max(Revision(found.oldest)).min(start);
                is_history_short = start > self.revision;
                clock.move_after(client, start, listing.revision).await?;
            } else {
                skipped_to = Some((start, entries));
            }
        }
        // Changes without dates, such as those from etcd, may be of any age.
        let latest = Revision(found.latest).min(listing.revision);
        if start < latest && history::time_after(client, start, latest).await?.is_none() {
            (start, is_history_short) = (latest, true);
        }
        let saved = if is_dated { self.revision } else { start };
        let is_covered = (start..=listing.revision).contains(&saved);
        if is_covered && self.is_continued_by(client, listing).await {
            self.cluster = Some(listing.cluster);
        }
        let mut before_saved = None;
        if self.cluster != Some(listing.cluster) || !is_covered {
            let entries = match skipped_to {
                Some((revision, entries)) if revision == start => entries,
                _ => history::list_at(client, &listing.prefixes, start).await?,
            };
            // Whoever is missing already left too long ago to be held, unless the history is short.
            let mut occasion = Occasion::Removal;
            if is_history_short {
                occasion = Occasion::Change;
                clock.move_after(client, start, listing.revision).await?;
            }
            // Lists that are newer than `start` must not be taken back to it: their instances would
            // seem to leave there, and to return when they first came.
            let lists = match is_covered {
                true => before_saved.insert(Self::new(&Lists::new(), start, self.hold, clock.now)),
                false => &mut *self,
            };
            lists.move_to(listing, start);
            lists.replace_entries(entries, occasion, clock.at);
            // At once, since what follows may fail, and an old departure begins no hold later.
            clock.is_news = is_dated && !is_covered;
            lists.settle_quietly(clock.times(clock.at));
        }
        let from = before_saved.as_ref().unwrap_or(self).revision;
        let mut history = History::after(client, &listing.prefixes, from).await?;
        if history.cluster() != listing.cluster {
            return Err(Error::Replaced);
        }
        if let Some(mut past) = before_saved {
            past.replay(&mut history, saved, &mut clock).await?;
            for (service, list) in self.lists.iter().filter(|_| is_dated || is_history_short) {
                let state = past.states.entry(service.clone()).or_default();
                state.add_saved(list, clock.at, clock.now);
                past.unsettled.insert(service.clone());
            }
            *self = past;
        }
        clock.is_news = is_dated;
        self.replay(&mut history, listing.revision, &mut clock)
            .await
    }

    /// Whether the listing's cluster is another that has the same past, as after a takeover.
    async fn is_continued_by(&self, client: &Client, listing: &Listing) -> bool {
        // A takeover changes the keys' leases.
        fn writes(entries: &Entries) -> impl Iterator<Item = impl PartialEq> {
            (entries.values()).map(|it| (&it.key, &it.value, it.mod_revision))
        }
        self.cluster.is_some_and(|own| own != listing.cluster)
            && (history::list_at(client, &listing.prefixes, self.revision).await)
                .is_ok_and(|theirs| writes(&theirs).eq(writes(&self.entries)))
    }

    /// Takes in a watch's events up to `through`. Every change before `confirmed` has been taken in.
    /// If that is long ago, as after a cut, their dates say who vanished together.
    pub(crate) async fn apply_backlog(
        &mut self,
        client: &Client,
        backlog: &mut Backlog,
        through: Revision,
        confirmed: Instant,
    ) -> Result<()> {
        let is_late = confirmed.elapsed() > LATE_AFTER && !backlog.0.is_empty();
        let found = match is_late {
            true => history::find_time(client, confirmed.elapsed()).await.ok(),
            false => None,
        };
        let Some(mut clock) = found.as_ref().map(Clock::starting_at) else {
            let is_deletion = |event: &Event| event.r#type() == EventType::Delete;
            let mut apply = |step: Step| self.apply(&step, Instant::now());
            return (backlog.apply(client, through, is_deletion, &mut apply)).await;
        };
        (clock.at, clock.is_news) = (confirmed, true);
        let mut apply = |mut step: Step| {
            // Taking it for old could end a hold early.
            if step.time == 0 {
                step.time = clock.store_now;
            }
            self.apply_dated(&step, &mut clock);
        };
        let outcome = backlog.apply(client, through, |_| true, &mut apply).await;
        self.settle_quietly(clock.times(clock.at));
        outcome
    }

    fn apply_dated(&mut self, step: &Step, clock: &mut Clock) {
        if let Some(before) = clock.advance_to(step.time) {
            self.settle_quietly(clock.times(before));
        }
        self.apply(step, clock.at);
    }

    async fn replay(
        &mut self,
        history: &mut History,
        to: Revision,
        clock: &mut Clock,
    ) -> Result<()> {
        let apply = |step: Step| self.apply_dated(&step, clock);
        let outcome = history.catch_up(to, PATIENCE, apply).await;
        self.settle_quietly(clock.times(clock.at));
        outcome
    }

    fn move_to(&mut self, source: &Listing, revision: Revision) {
        (self.cluster, self.revision) = (Some(source.cluster), revision);
        self.sees_records = source.prefixes.iter().any(|it| it.starts_with(RECORDS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_after_one_without_a_date_keep_their_distance() {
        let mut clock = Clock::starting_at(&FindTimeResponse {
            time: 900,
            now: 1000,
            ..Default::default()
        });
        let ages = [0, 910, 0, 980].map(|time| {
            clock.advance_to(time);
            (clock.now - clock.at).as_secs()
        });
        assert_eq!(ages, [100, 90, 90, 20]);
    }
}
