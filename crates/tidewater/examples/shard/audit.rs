//! Every change to the watched topics, as the other node gave it, and what each watch must then have seen.

use std::{cell::RefCell, collections::HashMap, rc::Rc, sync::Mutex};

use anyhow::ensure;
use bytes::Bytes;
use tidewater_drill::parts::Entry;

/// What one instance has been told.
#[derive(Default)]
pub struct Told {
    pub watches: Vec<Seen>,
    /// Its service's prefix, and the revision and the digest of its put there.
    pub registration: Option<(Bytes, i64, u64)>,
}

/// A list, and the events after it. The digests of entries are added up.
#[derive(Debug, Default)]
pub struct Seen {
    /// The key, or the prefix.
    pub topic: Bytes,
    pub listed_at: i64,
    pub listed: u64,
    pub last_event: i64,
    pub events: u64,
}

/// The sums after a change.
#[derive(Clone, Copy, Default)]
struct Sums {
    revision: i64,
    live: u64,
    events: u64,
}

#[derive(Default)]
pub struct Audit(Mutex<Record>);

#[derive(Default)]
struct Record {
    live: HashMap<Vec<u8>, u64>,
    topics: HashMap<Vec<u8>, Vec<Sums>>,
}

impl Audit {
    pub fn note(&self, topic: &[u8], event: Entry) {
        let Record { live, topics } = &mut *self.0.lock().unwrap();
        let digest = u64::from(event.digest());
        let now = if event.deleted { 0 } else { digest };
        let before = live.insert(event.key.to_vec(), now).unwrap_or(0);
        let changes = topics.entry(topic.to_vec()).or_default();
        let last = changes.last().copied().unwrap_or_default();
        changes.push(Sums {
            revision: event.revision,
            live: last.live - before + now,
            events: last.events + digest,
        });
    }

    /// Fails until every instance has had every change.
    pub fn check(&self, instances: &[Rc<RefCell<Told>>]) -> anyhow::Result<()> {
        let record = self.0.lock().unwrap();
        let at = |topic: &[u8], revision: i64| {
            let changes = record.topics.get(topic).map_or(&[][..], Vec::as_slice);
            let count = changes.partition_point(|it| it.revision <= revision);
            changes[..count].last().copied().unwrap_or_default()
        };
        for told in instances {
            let told = told.borrow();
            for seen in &told.watches {
                let [listed, last] = [seen.listed_at, i64::MAX].map(|it| at(&seen.topic, it));
                ensure!(seen.listed == listed.live, "a wrong list: {seen:?}");
                ensure!(
                    seen.events == last.events - listed.events,
                    "wrong events: {seen:?}"
                );
            }
            let is_recorded = |(topic, revision, digest): &(Bytes, i64, u64)| {
                at(topic, *revision).events - at(topic, revision - 1).events == *digest
            };
            ensure!(
                told.registration.as_ref().is_some_and(is_recorded),
                "a put is not where its reply said"
            );
        }
        Ok(())
    }
}
