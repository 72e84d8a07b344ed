//! Brings lists to a fresh listing, across changes that were not followed.
//!
//! A listing shows that an instance is gone, but neither when nor why, and a hold depends on both.
//! So the missed changes are read from the store's history, and go through the same rule as others.

use std::time::{Duration, Instant};

use tidewater_client::{
    Client, Error, Result, Revision,
    discovery::{InstanceKeys, RECORDS},
};

use super::{Occasion, ServiceLists};
use crate::{
    history::{self, History, Step},
    hold::{Times, WINDOW},
    list::Entries,
};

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

impl ServiceLists {
    /// Whether an instance that gets traffic is missing from `listing`, and might be held.
    pub fn needs_history(&self, listing: &Listing) -> bool {
        !self.hold.is_zero()
            && self.lists.iter().any(|(service, list)| {
                list.serving().any(|instance| {
                    let keys = InstanceKeys::new(service.as_bytes(), instance.id.as_bytes());
                    !listing.entries.contains_key(&keys.listing)
                })
            })
    }

    /// Takes in the changes that led to `listing`, as far as the store still has them.
    pub async fn read_history(&mut self, client: &Client, listing: &Listing) -> Result<()> {
        let found = match history::find_time(client, self.hold + WINDOW).await {
            Err(error) if history::is_undated(&error) => return Ok(()),
            found => found?,
        };
        let now = Instant::now();
        let instant_of = |time| now - Duration::from_secs(found.now.saturating_sub(time));
        let (start, mut at) = (
            history::start_of(&found).min(listing.revision),
            instant_of(found.time),
        );
        if self.cluster != Some(listing.cluster)
            || !(start..=listing.revision).contains(&self.revision)
        {
            let entries = history::list_at(client, &listing.prefixes, start).await?;
            // Whoever is missing already left too long ago to be held, unless the history is short.
            let mut occasion = Occasion::Removal;
            if found.earliest < found.oldest || found.earliest == EMPTY_STORE {
                occasion = Occasion::Change;
                let first = history::time_after(client, start, listing.revision).await?;
                at = first.map_or(now, instant_of);
            }
            self.move_to(listing, start);
            self.replace_entries(entries, occasion, at);
        }
        let mut history = History::after(client, &listing.prefixes, self.revision).await?;
        if history.cluster() != listing.cluster {
            return Err(Error::Replaced);
        }
        let times = |now| Times {
            now,
            confirmed: now,
        };
        let apply = |step: Step| {
            let next = if step.time == 0 {
                now
            } else {
                instant_of(step.time)
            };
            if next > at {
                self.settle_quietly(times(std::mem::replace(&mut at, next)));
            }
            self.apply(&step, at);
        };
        let outcome = history.catch_up(listing.revision, PATIENCE, apply).await;
        self.settle_quietly(times(at));
        outcome
    }

    /// Takes in a listing. Instances that have gone for no known cause count as vanishing `now`.
    pub fn take_listing(&mut self, listing: Listing, now: Instant) {
        self.move_to(&listing, listing.revision);
        self.replace_entries(listing.entries, Occasion::Change, now);
    }

    fn move_to(&mut self, source: &Listing, revision: Revision) {
        (self.cluster, self.revision) = (Some(source.cluster), revision);
        self.sees_records = source.prefixes.iter().any(|it| it.starts_with(RECORDS));
    }
}
