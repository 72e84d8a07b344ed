//! The one history against which everything else is checked: what the auditor's watch delivered.
//!
//! It comes from the cluster under test, so it is not trusted by itself. It must hold every
//! acknowledged write, delete only leased keys, and end in what the nodes finally hold.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::Check;
use crate::clock::Moment;
use crate::evidence::{Chain, Session, Write};
use crate::fleet::{Campaign, Fleet};
use crate::keys::Topic;
use crate::scan::Entry;

pub struct Record {
    /// Topics by their key or prefix.
    names: HashMap<Bytes, Topic>,
    data_prefix: Bytes,
    /// The revision of the last event.
    pub revision: i64,
    pub keys: HashMap<Bytes, KeyState>,
    pub topics: HashMap<Topic, Vec<Point>>,
    pub writes: HashSet<Write>,
    pub leases: HashMap<i64, LeaseState>,
    /// Each service's candidates, oldest first.
    candidates: HashMap<u32, Vec<Candidacy>>,
    /// A server takes a candidate's key away when its Campaign call is cut off, as etcd does.
    may_withdraw: bool,
    /// Live keys with a lease.
    pub leased_keys: u64,
    pub coherence: Check,
}

#[derive(Clone, Copy, Default)]
pub struct KeyState {
    /// None once it is deleted.
    pub digest: Option<u32>,
    lease: i64,
    revision: i64,
}

/// A topic just after one of its events.
#[derive(Clone, Copy, Default)]
pub struct Point {
    pub revision: i64,
    pub list_digest: u32,
    pub events: Chain,
}

#[derive(Clone, Copy, Default)]
pub struct LeaseState {
    /// The first creation of its election key.
    pub entered: Option<Sighting>,
    /// The deletion of its keys.
    pub expired: Option<Sighting>,
}

/// One election key, from its creation to its deletion.
#[derive(Clone, Copy)]
pub struct Candidacy {
    pub lease: i64,
    pub token: i64,
    pub left: Option<Sighting>,
}

impl Candidacy {
    /// Whether the session was told that this very key had won.
    pub fn was_won_by(&self, session: &Session) -> bool {
        session.win.is_some_and(|win| win.token == self.token)
    }
}

#[derive(Clone, Copy)]
pub struct Sighting {
    pub revision: i64,
    pub at: Moment,
}

impl Record {
    /// A record of the events after `revision`.
    pub fn new(fleet: &Fleet, revision: i64) -> Self {
        let services = (0..fleet.shape.services)
            .flat_map(|service| [Topic::Service(service), Topic::Election(service)]);
        let topics = services
            .chain((0..fleet.shape.config_keys).map(Topic::Config))
            .chain([Topic::Global]);
        Self {
            names: topics
                .map(|topic| (fleet.keys.start_of(topic), topic))
                .collect(),
            data_prefix: fleet.keys.start_of(Topic::Data),
            revision,
            keys: HashMap::default(),
            topics: HashMap::default(),
            writes: HashSet::default(),
            leases: HashMap::default(),
            candidates: HashMap::default(),
            may_withdraw: matches!(fleet.shape.campaign, Campaign::Call),
            leased_keys: 0,
            coherence: Check::new("the audited history is coherent", "events"),
        }
    }

    pub fn apply(&mut self, event: &Entry<'_>, seen_at: Moment) {
        let digest = event.digest();
        let after = KeyState {
            digest: (!event.deleted).then_some(digest),
            lease: event.lease,
            revision: event.revision,
        };
        let before = self
            .keys
            .insert(Bytes::copy_from_slice(event.key), after)
            .unwrap_or_default();
        let sighting = Sighting {
            revision: event.revision,
            at: seen_at,
        };
        self.check_coherence(event, before);
        self.revision = self.revision.max(event.revision);
        self.leased_keys =
            self.leased_keys + u64::from(after.lease != 0) - u64::from(before.lease != 0);
        let topic = self.topic_of(event.key);
        if event.deleted {
            let lease = self.leases.entry(before.lease).or_default();
            if !(self.may_withdraw && matches!(topic, Some(Topic::Election(_)))) {
                lease.expired.get_or_insert(sighting);
            }
        } else {
            self.writes.insert(Write {
                revision: event.revision,
                digest,
            });
            self.leases.entry(event.lease).or_default();
        }

        let Some(topic) = topic else {
            return;
        };
        let points = self.topics.entry(topic).or_default();
        let mut point = points.last().copied().unwrap_or_default();
        point.revision = event.revision;
        point.list_digest = point
            .list_digest
            .wrapping_sub(before.digest.unwrap_or(0))
            .wrapping_add(after.digest.unwrap_or(0));
        point.events.push(digest);
        points.push(point);
        let Topic::Election(service) = topic else {
            return;
        };
        let candidates = self.candidates.entry(service).or_default();
        if event.deleted {
            if let Some(last) = candidates
                .iter_mut()
                .rfind(|other| other.lease == before.lease)
            {
                last.left = Some(sighting);
            }
        } else if before.digest.is_none() {
            candidates.push(Candidacy {
                lease: event.lease,
                token: event.revision,
                left: None,
            });
            self.leases
                .entry(event.lease)
                .or_default()
                .entered
                .get_or_insert(sighting);
        }
    }

    fn check_coherence(&mut self, event: &Entry<'_>, before: KeyState) {
        let problem = if event.revision < self.revision || event.revision <= before.revision {
            Some("came out of order")
        } else if !event.deleted {
            self.expiry(event.lease)
                .filter(|_| event.lease != 0)
                .map(|_| "used a lease that had expired")
        } else if before.lease == 0 {
            Some("deleted a key that had no lease")
        } else {
            self.expiry(before.lease)
                .filter(|first| first.revision != event.revision)
                .map(|_| "split an expiry over two revisions")
        };
        let key = event.key.escape_ascii();
        self.coherence.judge(problem.map(|problem| {
            format!(
                "the event for {key} at revision {} {problem}",
                event.revision
            )
        }));
    }

    fn topic_of(&self, key: &[u8]) -> Option<Topic> {
        if key.starts_with(&self.data_prefix) {
            return Some(Topic::Data);
        }
        let folder = &key[..=key.iter().rposition(|&byte| byte == b'/')?];
        self.names
            .get(folder)
            .or_else(|| self.names.get(key))
            .copied()
    }

    /// The topic as it stood at `revision`.
    pub fn point(&self, topic: Topic, revision: i64) -> Point {
        let points = self.topics.get(&topic).map_or(&[][..], Vec::as_slice);
        points[..points.partition_point(|point| point.revision <= revision)]
            .last()
            .copied()
            .unwrap_or_default()
    }

    pub fn lease(&self, lease: i64) -> Option<LeaseState> {
        self.leases.get(&lease).copied()
    }

    /// The deletion of the lease's keys.
    pub fn expiry(&self, lease: i64) -> Option<Sighting> {
        self.lease(lease)?.expired
    }

    /// A service's candidates, oldest first.
    pub fn line(&self, service: u32) -> &[Candidacy] {
        self.candidates.get(&service).map_or(&[], Vec::as_slice)
    }

    /// The deletion of a candidate's key, if that was not the end of its lease.
    pub fn withdrawal(&self, candidacy: &Candidacy) -> Option<Sighting> {
        let expired_at = self.expiry(candidacy.lease).map(|end| end.revision);
        candidacy
            .left
            .filter(|left| Some(left.revision) != expired_at)
    }

    /// The revision of each topic's last event.
    pub fn last_revisions(&self) -> Vec<(Topic, i64)> {
        self.topics
            .keys()
            .map(|&topic| (topic, self.point(topic, i64::MAX).revision))
            .collect()
    }
}
