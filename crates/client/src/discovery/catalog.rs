//! Reading instances in every state, from their listings, records and drains.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tokio::time::{Instant, timeout_at};

use crate::{
    KeyRange, KeyValue,
    client::calls::Client,
    error::Result,
    join::{joined::Joined, plan::Plan},
    registry::{
        keys::{ranges, split_key},
        record::{InvalidRecord, Record, State},
    },
    watch::view::View,
};

const SETTLE: Duration = Duration::from_millis(25);

/// The instances of one service or of all, including those that should get no traffic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    /// The instances, by service and id.
    pub instances: BTreeMap<(Bytes, Bytes), Record>,
    /// The reasons of the drains whose instances are not registered now, by service and id.
    pub absent_drains: BTreeMap<(Bytes, Bytes), Bytes>,
    /// The keys that were skipped.
    pub bad_records: Vec<BadRecord>,
}

/// A key whose value could not be read. Its text comes from the store, so escape it for display.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BadRecord {
    /// The key that was skipped.
    pub key: Bytes,
    /// What is wrong with it.
    pub error: InvalidRecord,
}

/// A [`Catalog`] that follows the store.
pub struct CatalogView {
    /// The listings, the records and the drains.
    pub(super) views: [View; 3],
    _joined: Joined,
}

/// Combines the entries of one instance's [keys](super::InstanceKeys).
///
/// The instance is up exactly if it has a listing, so this agrees with programs that read nothing
/// else. A value that cannot be read is passed to `report` and treated as missing.
pub fn read_instance(
    listing: Option<&KeyValue>,
    record: Option<&KeyValue>,
    drain: Option<&KeyValue>,
    mut report: impl FnMut(BadRecord),
) -> Option<Record> {
    let mut parse = |entry: &KeyValue| {
        let bad = |error| BadRecord {
            key: entry.key.clone(),
            error,
        };
        Record::parse(&entry.value)
            .map_err(|error| report(bad(error)))
            .ok()
    };
    let (listed, described) = (listing.and_then(&mut parse), record.and_then(&mut parse));
    if let Some(listed) = listed {
        // A record under another lease was left by an earlier process with the same id.
        let has_same_lease = listing.map(|entry| entry.lease) == record.map(|entry| entry.lease);
        let described = described.filter(|described| {
            has_same_lease && described.address == listed.address && described.port == listed.port
        });
        let mut instance = described.unwrap_or(listed);
        instance.set_state(State::Up, "");
        return Some(instance);
    }
    let mut instance = described?;
    match drain {
        Some(drain) => instance.set_state(State::Drained, &String::from_utf8_lossy(&drain.value)),
        None if instance.state == State::Up => instance.set_state(State::Starting, "not listed"),
        None => {}
    }
    Some(instance)
}

impl Catalog {
    /// Combines the entries of the listings, the records and the drains, given in that order.
    pub fn new<'a>(entries: [impl IntoIterator<Item = &'a KeyValue>; 3]) -> Self {
        let mut catalog = Self::default();
        let mut by_instance = BTreeMap::<_, [Option<&KeyValue>; 3]>::new();
        for (kind, entries) in entries.into_iter().enumerate() {
            for entry in entries {
                let Some((service, id)) = split_key(&entry.key) else {
                    catalog.bad_records.push(BadRecord {
                        key: entry.key.clone(),
                        error: InvalidRecord("the key does not end in SERVICE/ID".into()),
                    });
                    continue;
                };
                let name = (entry.key.slice_ref(service), entry.key.slice_ref(id));
                by_instance.entry(name).or_default()[kind] = Some(entry);
            }
        }
        for (name, [listing, record, drain]) in by_instance {
            let report = |bad| catalog.bad_records.push(bad);
            if let Some(instance) = read_instance(listing, record, drain, report) {
                catalog.instances.insert(name, instance);
            } else if let Some(drain) = drain {
                catalog.absent_drains.insert(name, drain.value.clone());
            }
        }
        catalog
    }
}

impl Client {
    /// Reads the instances of `service`, or of all services, at one revision.
    pub async fn catalog(&self, service: Option<&str>) -> Result<Catalog> {
        let (mut entries, mut revision) = ([const { Vec::new() }; 3], None);
        for (range, entries) in ranges(service)?.into_iter().zip(&mut entries) {
            let mut scan = self.scan(range, revision);
            while let Some(page) = scan.next_page().await? {
                revision.get_or_insert(page.revision);
                entries.extend(page.entries);
            }
        }
        Ok(Catalog::new(entries.each_ref()))
    }

    /// Reads as [`Self::catalog`] does, through any outage, and keeps following the instances.
    /// That takes three watches, where [`Self::discover`] takes one.
    pub async fn follow_catalog(&self, service: Option<&str>) -> Result<CatalogView> {
        CatalogView::open(self, ranges(service)?).await
    }
}

impl CatalogView {
    pub(super) async fn open(client: &Client, ranges: [KeyRange; 3]) -> Result<Self> {
        // A plan on standby opens no session, so its TTL is not used.
        let plan = Plan::new(Duration::ZERO).standby().only_given_endpoints();
        let joined = client
            .join(ranges.iter().cloned().fold(plan, Plan::follow))
            .await?;
        let [listings, records, drains] = ranges.map(|range| joined.view(&range));
        Ok(Self {
            views: [listings?, records?, drains?],
            _joined: joined,
        })
    }

    /// The instances now. Each call reads every record again.
    pub fn catalog(&self) -> Catalog {
        Catalog::new(self.views.each_ref().map(|view| view.entries().values()))
    }

    /// Waits until a key has changed, or a view has turned stale or fresh, as [`View::updated`] does.
    pub async fn updated(&mut self) -> Result<()> {
        let [listings, records, drains] = &mut self.views;
        tokio::select! {
            updated = listings.updated() => updated,
            updated = records.updated() => updated,
            updated = drains.updated() => updated,
        }
    }

    /// Waits as [`Self::updated`] does, and then takes in the changes of the next 25 ms. An instance's
    /// keys arrive on separate watches, so this usually shows them as one change.
    pub async fn settled(&mut self) -> Result<()> {
        self.updated().await?;
        let deadline = Instant::now() + SETTLE;
        while Instant::now() < deadline
            && let Ok(updated) = timeout_at(deadline, self.updated()).await
        {
            updated?;
        }
        Ok(())
    }

    /// How old the catalog may be, as [`View::age`].
    pub fn age(&self) -> Duration {
        self.views.iter().map(View::age).max().unwrap_or_default()
    }

    /// Whether the catalog may have missed changes for too long, as [`View::is_stale`].
    pub fn is_stale(&self) -> bool {
        self.views.iter().any(View::is_stale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::registry::keys::{DRAINS, LISTINGS, RECORDS};

    #[test]
    fn only_a_listed_instance_is_up_and_a_bad_record_spoils_nothing() {
        let heavy = r#"{"address": "h", "port": 1, "weight": 5}"#;
        let entries = [
            ("/services/api/bare", "h:1", 1),
            ("/services/api/described", "h:1", 1),
            ("/instances/api/described", heavy, 1),
            ("/instances/api/drained", heavy, 1),
            ("/drains/api/drained", "deploy", 0),
            ("/drains/api/stopped", "repair", 0),
            (
                "/instances/api/failing",
                r#"{"address": "h", "state": "failing", "reason": "503"}"#,
                1,
            ),
            ("/services/api/garbled", "h:1", 1),
            ("/instances/api/garbled", "{", 1),
            ("/services/api/junk", "not an address", 1),
            ("/services/api/successor", "h:1", 2),
            ("/instances/api/successor", heavy, 1),
            ("/instances/api/unlisted", heavy, 1),
            ("/services/stray", "h:1", 0),
        ]
        .map(|(key, value, lease)| KeyValue {
            key: key.into(),
            value: value.into(),
            lease,
            ..KeyValue::default()
        });
        let under = |root: &'static str| {
            entries
                .iter()
                .filter(|entry| entry.key.starts_with(root.as_bytes()))
        };
        let catalog = Catalog::new([LISTINGS, RECORDS, DRAINS].map(under));
        let lines = catalog.instances.iter().map(|((_, id), record)| {
            let Record {
                state,
                weight,
                reason,
                ..
            } = record;
            format!("{} {state:?} {weight} {reason}", id.escape_ascii())
        });
        assert_eq!(
            lines.collect::<Vec<_>>(),
            [
                "bare Up 1 ",
                "described Up 5 ",
                "drained Drained 5 deploy",
                "failing Failing 1 503",
                "garbled Up 1 ",
                "successor Up 1 ",
                "unlisted Starting 5 not listed"
            ]
        );
        let skipped: Vec<_> = catalog.bad_records.into_iter().map(|bad| bad.key).collect();
        assert_eq!(
            skipped,
            [
                "/services/stray",
                "/instances/api/garbled",
                "/services/api/junk"
            ]
        );
        assert_eq!(
            catalog.absent_drains.into_values().collect::<Vec<_>>(),
            ["repair"]
        );
    }
}
