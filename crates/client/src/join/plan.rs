//! What an instance asks of [`Client::join`](crate::Client::join).

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use bytes::Bytes;

use crate::{
    KeyRange,
    error::{Error, Result},
    registry::{
        keys::{InstanceKeys, prefix_of},
        record::{Record, State},
    },
    txn::owned,
};

/// Below this, a file would be written almost without pause.
const LEAST_FILE_AGE: Duration = Duration::from_secs(1);

/// The keys that an instance keeps, the ranges that it follows and the elections that it enters.
///
/// ```
/// use std::time::Duration;
/// use tidewater_client::{KeyRange, Plan};
///
/// let plan = Plan::new(Duration::from_secs(8))
///     .register("api", "api-17", "10.0.0.17:8080")
///     .discover("ledger")
///     .follow(KeyRange::prefix("/config/api/".into()))
///     .elect("/election/api", "api-17");
/// ```
#[derive(Clone, Debug)]
#[must_use]
pub struct Plan {
    pub(crate) ttl: Duration,
    pub(crate) keys: BTreeMap<Bytes, Bytes>,
    /// For each listing that can be drained, the key of its drain.
    pub(crate) drains: BTreeMap<Bytes, Bytes>,
    /// For each of those, the key of its record.
    pub(crate) records: BTreeMap<Bytes, Bytes>,
    pub(crate) ranges: BTreeSet<KeyRange>,
    pub(crate) elections: BTreeMap<Bytes, Bytes>,
    pub(crate) is_standby: bool,
    pub(crate) learns_nodes: bool,
    pub(crate) view_file: Option<(PathBuf, Duration)>,
    /// The first wrong argument, which `join` reports.
    mistake: Option<Error>,
}

impl Plan {
    /// A plan for a session with this TTL, and nothing else.
    pub fn new(ttl: Duration) -> Self {
        Self {
            ttl,
            keys: BTreeMap::new(),
            drains: BTreeMap::new(),
            records: BTreeMap::new(),
            ranges: BTreeSet::new(),
            elections: BTreeMap::new(),
            is_standby: false,
            learns_nodes: true,
            view_file: None,
            mistake: None,
        }
    }

    /// Keeps a key for as long as the instance runs, as a [`Registration`](crate::Registration) does.
    pub fn key(mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.keys.insert(owned(key), owned(value));
        self
    }

    /// Keeps the key that lists an instance of `service`.
    pub fn register(self, service: &str, id: &str, value: impl AsRef<[u8]>) -> Self {
        self.with_prefix_of(service, |plan, prefix| plan.key(prefix + id, value))
    }

    /// Keeps an instance's record, and lists the instance unless it is drained. For an instance whose
    /// health changes, use [`Client::register_record`](crate::Client::register_record).
    pub fn register_record(mut self, service: &str, id: &str, record: &Record) -> Self {
        let keys = match record.check() {
            Ok(()) if record.state == State::Up => InstanceKeys::checked(service, id),
            Ok(()) => Err(Error::Invalid(
                "a plan's instance is always up: use `standby` until it is ready".into(),
            )),
            Err(invalid) => Err(invalid.into()),
        };
        match keys {
            Ok(keys) => {
                self.drains.insert(keys.listing.clone(), keys.drain);
                self.records
                    .insert(keys.listing.clone(), keys.record.clone());
                self.key(keys.record, record.to_json())
                    .key(keys.listing, record.endpoint())
            }
            Err(error) => {
                self.mistake.get_or_insert(error);
                self
            }
        }
    }

    /// Follows a key or a prefix, for [`Joined::view`](crate::Joined::view).
    pub fn follow(mut self, range: KeyRange) -> Self {
        self.ranges.insert(range);
        self
    }

    /// Follows the instances of `service`, for [`Joined::service`](crate::Joined::service).
    pub fn discover(self, service: &str) -> Self {
        self.with_prefix_of(service, |plan, prefix| {
            plan.follow(KeyRange::prefix(prefix.into()))
        })
    }

    /// Enters an election, for [`Joined::lead`](crate::Joined::lead). Observers see `value` while
    /// the instance leads.
    pub fn elect(mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.elections.insert(owned(name), owned(value));
        self
    }

    /// Takes only the views at first. The rest waits for [`Joined::register`](crate::Joined::register).
    pub fn standby(mut self) -> Self {
        self.is_standby = true;
        self
    }

    /// Keeps the views in a private file. If the cluster is out of reach at a later start, they
    /// begin with what the file holds, provided that it is no older than `max_age`.
    pub fn view_file(mut self, path: impl Into<PathBuf>, max_age: Duration) -> Self {
        self.view_file = Some((path.into(), max_age));
        self
    }

    /// Does not learn of other nodes from the cluster. This suits endpoints that are proxies.
    pub fn only_given_endpoints(mut self) -> Self {
        self.learns_nodes = false;
        self
    }

    fn with_prefix_of(mut self, service: &str, add: impl FnOnce(Self, String) -> Self) -> Self {
        match prefix_of(service) {
            Ok(prefix) => return add(self, prefix),
            Err(error) => _ = self.mistake.get_or_insert(error),
        }
        self
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.mistake.clone().map_or(Ok(()), Err)?;
        if self
            .view_file
            .as_ref()
            .is_some_and(|(_, age)| *age < LEAST_FILE_AGE)
        {
            return Err(Error::Invalid(
                "the view file's largest age must be at least 1 s".into(),
            ));
        }
        for name in self.elections.keys() {
            let queue = [name, &b"/"[..]].concat();
            let mut others = self.keys.keys().chain(self.elections.keys());
            if let Some(inside) = others.find(|other| other.starts_with(&queue)) {
                return Err(Error::Invalid(format!(
                    "\"{}\" would stand in the queue of the election \"{}\": choose a name outside it",
                    inside.escape_ascii(),
                    name.escape_ascii(),
                )));
            }
        }
        Ok(())
    }
}
