//! Turns changed listings, records and drains into lists. Only the changed instances are parsed,
//! and only their services' lists are built again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_client::{
    ChangedKeys,
    discovery::{InstanceKeys, read_instance, split_key},
};

use crate::{
    hold::{ServiceState, Times},
    list::{BadRecords, Entries, Lists, log_bad_records},
};

/// The lists of some services, with the instances that are held.
pub struct ServiceLists {
    lists: Lists,
    pub(crate) bad_records: BadRecords,
    states: BTreeMap<String, ServiceState>,
    /// When each running hold ends, by service.
    holds: BTreeMap<String, Instant>,
    hold: Duration,
}

impl ServiceLists {
    /// Starts from saved lists, so that the first read of the store is compared with them.
    pub fn new(saved: &Lists, hold: Duration, now: Instant) -> Self {
        let mut states = BTreeMap::new();
        for (name, list) in saved {
            let mut state = ServiceState::default();
            for instance in list.instances.iter().cloned() {
                state.set(instance.id, Some(instance.record), false, now);
            }
            state.settle(
                hold,
                Times {
                    now,
                    confirmed: now,
                },
            );
            states.insert(name.clone(), state);
        }
        Self {
            lists: saved.clone(),
            bad_records: BadRecords::new(),
            states,
            holds: BTreeMap::new(),
            hold,
        }
    }

    pub fn lists(&self) -> &Lists {
        &self.lists
    }

    /// Brings the lists up to date with the listings, records and drains in `views`, which have every
    /// change from more than `age` ago. Logs new bad records, and holds that begin or end.
    pub fn update(
        &mut self,
        views: [&Entries; 3],
        changed: ChangedKeys,
        now: Instant,
        age: Duration,
    ) {
        let (held_before, known_bad) = (self.held(), self.bad_records.clone());
        let confirmed = now - age;
        self.apply(views, changed, Times { now, confirmed });
        log_bad_records(&known_bad, &self.bad_records);
        let held = self.held();
        for service in held.difference(&held_before) {
            tracing::warn!(
                ?service,
                "most instances have vanished; holding the last list"
            );
        }
        for service in held_before.difference(&held) {
            tracing::info!(?service, "no longer holding the last list");
        }
    }

    fn apply(&mut self, views: [&Entries; 3], changed: ChangedKeys, times: Times) {
        let keys = match changed {
            ChangedKeys::Only(keys) => keys,
            ChangedKeys::Any => self.every_key(views),
        };
        let mut instances = BTreeMap::<&str, BTreeSet<&str>>::new();
        for key in &keys {
            if let Some((service, id)) = names_in(key) {
                instances.entry(service).or_default().insert(id);
            } else if views.iter().any(|view| view.contains_key(key)) {
                self.bad_records.insert(
                    key.clone(),
                    "the key does not end in SERVICE/ID, in UTF-8".into(),
                );
            } else {
                self.bad_records.remove(key);
            }
        }
        for (service, ids) in instances {
            let state = self.states.entry(service.into()).or_default();
            for id in ids {
                let keys = InstanceKeys::new(service.as_bytes(), id.as_bytes());
                self.bad_records.remove(&keys.listing);
                self.bad_records.remove(&keys.record);
                let [listings, records, drains] = views;
                let drain = drains.get(&keys.drain);
                let record = read_instance(
                    listings.get(&keys.listing),
                    records.get(&keys.record),
                    drain,
                    |bad| {
                        self.bad_records.insert(bad.key, bad.error.to_string());
                    },
                );
                state.set(id.into(), record.map(Arc::new), drain.is_some(), times.now);
            }
            self.settle(service, times);
        }
        let ended: Vec<_> = self
            .holds
            .extract_if(.., |_, until| *until <= times.confirmed)
            .collect();
        for (service, _) in ended {
            self.settle(&service, times);
        }
    }

    fn settle(&mut self, service: &str, times: Times) {
        let state = self
            .states
            .get_mut(service)
            .expect("a changed or held service has a state");
        let list = state.settle(self.hold, times);
        match list.held_until {
            Some(until) => self.holds.insert(service.into(), until),
            None => self.holds.remove(service),
        };
        if list.instances.is_empty() {
            self.states.remove(service);
            self.lists.remove(service);
        } else {
            self.lists.insert(service.into(), Arc::new(list));
        }
    }

    /// The keys that exist, and those that may have been deleted unseen.
    fn every_key(&self, views: [&Entries; 3]) -> Vec<Bytes> {
        let known = self.states.iter().flat_map(|(service, state)| {
            state
                .ids()
                .map(|id| InstanceKeys::new(service.as_bytes(), id.as_bytes()).listing)
        });
        let present = views.into_iter().flat_map(Entries::keys);
        present
            .chain(self.bad_records.keys())
            .cloned()
            .chain(known)
            .collect()
    }

    pub fn clear(&mut self) {
        self.states.clear();
        self.holds.clear();
        self.lists.clear();
        self.bad_records.clear();
    }

    /// The services whose lists are being held.
    fn held(&self) -> BTreeSet<String> {
        self.holds.keys().cloned().collect()
    }
}

fn names_in(key: &[u8]) -> Option<(&str, &str)> {
    let (service, id) = split_key(key)?;
    str::from_utf8(service).ok().zip(str::from_utf8(id).ok())
}
