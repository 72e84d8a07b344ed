//! What the resolver answers for one name.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};
use tidewater_client::{
    KeyValue, Revision,
    discovery::{Record, State},
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::dns::EncodedRecords;

const BAD_RECORDS_LOGGED_PER_BATCH: usize = 10;

/// The keys of one view.
pub type Entries = BTreeMap<Bytes, KeyValue>;
/// The lists of a scope, by name. A copy shares the original's memory.
pub type Lists = imbl::OrdMap<String, Arc<List>>;
/// The keys that were skipped, each with the reason.
pub type BadRecords = imbl::OrdMap<Bytes, String>;

/// When a scope last changed. A revision here may be too late, as after a listing, but never too early.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Changes {
    pub latest: Revision,
    /// Stands in for the last change of every name and key that is absent.
    pub removal: Revision,
    /// The last listing. It may be of a restored store, where a key has gone back to an old revision.
    pub listing: Revision,
}

impl Changes {
    /// Those of a listing, which says nothing of what came before it.
    pub fn listed_at(revision: Revision) -> Self {
        Self {
            latest: revision,
            removal: revision,
            listing: revision,
        }
    }
}

/// The instances of a service, or the leader of an election. A list never changes.
#[derive(Default)]
pub struct List {
    /// The instances in every state, ordered by id.
    pub instances: Vec<Instance>,
    /// When the held instances will be dropped, if there are any and the time is known.
    pub held_until: Option<Instant>,
    /// No key of the service has changed after this revision.
    pub changed: Revision,
    held_count: usize,
    /// Filled in by DNS queries.
    pub dns_records: EncodedRecords,
    /// The encoded xDS assignment without a filter, which every stream shares.
    pub xds_assignment: OnceLock<Bytes>,
    version: OnceLock<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instance {
    pub id: Arc<str>,
    pub record: Arc<Record>,
    /// Whether the instance has vanished from the store, and is kept by the rule in `hold`.
    pub held: bool,
}

impl List {
    pub fn new(instances: Vec<Instance>, held_until: Option<Instant>) -> Self {
        Self {
            held_count: instances.iter().filter(|instance| instance.held).count(),
            instances,
            held_until,
            ..Self::default()
        }
    }

    /// The instances that should get traffic.
    pub fn serving(&self) -> impl Iterator<Item = &Instance> {
        self.instances
            .iter()
            .filter(|instance| instance.record.state == State::Up)
    }

    pub fn is_held(&self) -> bool {
        self.held_count > 0
    }

    pub fn held_count(&self) -> usize {
        self.held_count
    }

    pub fn changed_at(self, changed: Revision) -> Self {
        Self { changed, ..self }
    }

    pub fn held_for(&self, now: Instant) -> Option<Duration> {
        self.held_until
            .map(|until| until.saturating_duration_since(now))
    }

    /// A hash of [`Self::serving`]. Unlike a counter, it means the same after a restart and on
    /// another resolver.
    pub fn version(&self) -> u64 {
        *self.version.get_or_init(|| {
            let mut hasher = Xxh3Default::new();
            for Instance { id, record, held } in self.serving() {
                (id, held, &record.address, record.port).hash(&mut hasher);
                (&record.site, record.weight, &record.tags).hash(&mut hasher);
            }
            hasher.finish()
        })
    }
}

/// Chooses the instances that have a site, and all of some tags.
#[derive(Default)]
pub struct Filter {
    pub site: Option<String>,
    pub tags: Vec<String>,
}

impl Filter {
    pub fn admits(&self, record: &Record) -> bool {
        self.site.as_ref().is_none_or(|site| *site == record.site)
            && self.tags.iter().all(|tag| record.tags.contains(tag))
    }
}

/// Logs the first few bad records that were not known before.
pub fn log_bad_records(known: &BadRecords, present: &BadRecords) {
    let added = known
        .diff(present)
        .filter_map(|difference| match difference {
            DiffItem::Add(key, reason) => Some((key, reason)),
            _ => None,
        });
    for (key, reason) in added.take(BAD_RECORDS_LOGGED_PER_BATCH) {
        tracing::warn!(?key, ?reason, "skipping a bad record");
    }
}
