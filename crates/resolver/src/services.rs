//! Turns changed listings, records and drains into lists. Only the changed instances are parsed,
//! and only their services' lists are built again.

mod gaps;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_client::{
    EventType, Revision,
    discovery::{InstanceKeys, read_instance, split_key},
    mirror,
};

pub use self::gaps::Listing;
use crate::{
    history::Step,
    hold::{ServiceState, Sighting, Times},
    list::{BadRecords, Changes, Entries, Lists, log_bad_records},
};

/// Lists that have not been confirmed for this long have lost the store.
pub const LATE_AFTER: Duration = Duration::from_secs(10);

/// The lists of some services, with the instances that are held.
#[derive(Default)]
pub struct ServiceLists {
    lists: Lists,
    pub(crate) bad_records: BadRecords,
    /// The listings, records and drains at `revision`.
    entries: Entries,
    revision: Revision,
    changes: Changes,
    /// Whose revision that is, once the store has been read.
    cluster: Option<u64>,
    /// Without records, the deletion of a listing may as well be a restart as a clean stop.
    sees_records: bool,
    states: BTreeMap<String, ServiceState>,
    /// The services whose lists are behind their states.
    unsettled: BTreeSet<String>,
    /// By service, when time alone may change its state.
    reviews: BTreeMap<String, Instant>,
    held: BTreeSet<String>,
    logged_held: BTreeSet<String>,
    logged_bad: BadRecords,
    hold: Duration,
}

/// Why a key is read again.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    FirstListing,
    /// It was put, it expired, or nobody knows.
    Change,
    /// If it is gone, its instance is not to be held.
    Removal,
}

impl ServiceLists {
    /// Starts from lists that were saved at `revision`, so that the first read of the store is
    /// compared with them.
    pub fn new(saved: &Lists, revision: Revision, hold: Duration, now: Instant) -> Self {
        let state = |list| ServiceState::from_saved(list, hold, now);
        Self {
            lists: saved.clone(),
            revision,
            states: (saved.iter())
                .map(|(name, list)| (name.clone(), state(list)))
                .collect(),
            unsettled: saved.keys().cloned().collect(),
            hold,
            ..Self::default()
        }
    }

    pub fn lists(&self) -> &Lists {
        &self.lists
    }

    pub(crate) fn changes(&self) -> Changes {
        Changes {
            latest: self.revision,
            ..self.changes
        }
    }

    pub(crate) fn entries(&self) -> &Entries {
        &self.entries
    }

    /// When time alone may first take a held instance out of a list.
    pub fn next_release(&self) -> Option<Instant> {
        let reviews = self.held.iter().filter_map(|it| self.reviews.get(it));
        reviews.min().copied()
    }

    /// Call it when the store answers after [`LATE_AFTER`] without it, before taking in any news. The
    /// held instances may have been cut off too, and what was left of a hold may be too short for
    /// their return.
    pub fn restart_holds(&mut self, returned: Instant) {
        for (service, state) in &mut self.states {
            if self.held.contains(service) || self.unsettled.contains(service) {
                state.restart_hold(returned);
                self.unsettled.insert(service.clone());
            }
        }
    }

    /// Takes in one revision. Call [`Self::settle`] after a batch.
    pub(crate) fn apply(&mut self, step: &Step, now: Instant) {
        self.revision = step.revision;
        let mut changed = Vec::new();
        for event in step.events {
            let occasion = match event.r#type() {
                EventType::Delete if step.is_deliberate && self.sees_records => Occasion::Removal,
                _ => Occasion::Change,
            };
            changed.extend(mirror::apply(&mut self.entries, event).map(|key| (key, occasion)));
        }
        for (key, occasion) in changed {
            self.read(&key, occasion, now);
        }
    }

    /// Brings the lists up to date with what has been taken in, which is every change from more than
    /// `age` ago. Logs new bad records, and holds that begin or end.
    pub fn settle(&mut self, now: Instant, age: Duration) {
        self.settle_quietly(Times {
            now,
            confirmed: now - age,
            learnt: None,
        });
        log_bad_records(&self.logged_bad, &self.bad_records);
        for service in self.held.difference(&self.logged_held) {
            tracing::warn!(
                ?service,
                "most instances have vanished; holding the last list"
            );
        }
        for service in self.logged_held.difference(&self.held) {
            tracing::info!(?service, "no longer holding the last list");
        }
        (self.logged_held, self.logged_bad) = (self.held.clone(), self.bad_records.clone());
    }

    fn settle_quietly(&mut self, times: Times) {
        let mut due = std::mem::take(&mut self.unsettled);
        let reviews = self.reviews.extract_if(.., |_, at| *at <= times.confirmed);
        due.extend(reviews.map(|(service, _)| service));
        for service in due {
            let state = self.states.entry(service.clone()).or_default();
            let list = state.settle(self.hold, times).changed_at(self.revision);
            match list.held_until {
                Some(_) => self.held.insert(service.clone()),
                None => self.held.remove(&service),
            };
            match state.review_at(self.hold) {
                Some(at) => self.reviews.insert(service.clone(), at),
                None => self.reviews.remove(&service),
            };
            if !list.instances.is_empty() {
                self.lists.insert(service, Arc::new(list));
                continue;
            }
            self.lists.remove(&service);
            self.changes.removal = self.revision;
            if !self.reviews.contains_key(&service) {
                self.states.remove(&service);
            }
        }
    }

    /// Reads every key that exists, and those that may have been deleted unseen.
    fn replace_entries(&mut self, entries: Entries, mut occasion: Occasion, now: Instant) {
        if self.states.is_empty() {
            occasion = Occasion::FirstListing;
        }
        self.entries = entries;
        self.changes = Changes::listed_at(self.revision);
        self.bad_records.clear();
        let listing_of = |(service, id): (&str, &str)| {
            InstanceKeys::new(service.as_bytes(), id.as_bytes()).listing
        };
        let known = (self.states.iter())
            .flat_map(|(service, state)| state.ids().map(|id| listing_of((service, id))));
        let present =
            (self.entries.keys()).map(|key| names_in(key).map_or(key.clone(), listing_of));
        for key in known.chain(present).collect::<BTreeSet<_>>() {
            self.read(&key, occasion, now);
        }
    }

    /// Reads the instance that `key` belongs to.
    fn read(&mut self, key: &Bytes, occasion: Occasion, now: Instant) {
        let Some((service, id)) = names_in(key) else {
            let reason = "the key does not end in SERVICE/ID, in UTF-8";
            match self.entries.contains_key(key) {
                true => self.bad_records.insert(key.clone(), reason.into()),
                false => self.bad_records.remove(key),
            };
            return;
        };
        let keys = InstanceKeys::new(service.as_bytes(), id.as_bytes());
        self.bad_records.remove(&keys.listing);
        self.bad_records.remove(&keys.record);
        let [listing, record, drain] =
            [&keys.listing, &keys.record, &keys.drain].map(|key| self.entries.get(key));
        // A process that restarts deletes the former listing as it writes its own record.
        let has_deregistered = occasion == Occasion::Removal
            && *key != keys.drain
            && record.is_none_or(|record| record.mod_revision != self.revision.0);
        let record = read_instance(listing, record, drain, |bad| {
            self.bad_records.insert(bad.key, bad.error.to_string());
        });
        let sighting = Sighting {
            record: record.map(Arc::new),
            is_withdrawn: has_deregistered || drain.is_some(),
            is_old: occasion == Occasion::FirstListing,
        };
        let state = self.states.entry(service.into()).or_default();
        state.set(id.into(), sighting, now);
        self.unsettled.insert(service.into());
    }

    pub fn clear(&mut self) {
        *self = Self {
            hold: self.hold,
            ..Self::default()
        };
    }
}

fn names_in(key: &[u8]) -> Option<(&str, &str)> {
    let (service, id) = split_key(key)?;
    str::from_utf8(service).ok().zip(str::from_utf8(id).ok())
}
