//! The instances and candidates that the store has, and those that it had lately.

use std::collections::{BTreeMap, VecDeque};

use tidewater_client::{
    KeyValue,
    discovery::{LISTINGS, RECORDS, Record, split_key},
    leader_among,
};
use tidewater_resolver::succession::{self, Fate, Identity, Lifetime, Moment, Timing};

use crate::{
    liveness::Liveness,
    report::{self, ElectionState, InstanceCounts, Report, name_as_text},
};

/// How the reason in a record begins when `register` is about to remove an instance that crashed.
pub const CRASHED: &str = "the command crashed: ";
/// The TTL that is assumed for a service when no node knows any of its leases.
const DEFAULT_TTL_SECONDS: u64 = 10;
/// Beside slow or dead nodes a lease lasts up to 5.3 s longer than its TTL.
const EXPIRY_DELAY_SECONDS: u64 = 6;
/// The store gives each lag to within 2 s, and each time in whole seconds.
const LAG_ERROR_SECONDS: u64 = 5;
/// A low estimate of how fast an overloaded cluster ends a whole fleet's leases.
const EXPIRIES_PER_SECOND: usize = 5_000;
/// Instances that stopped this shortly before their service became empty were no scale-down.
const SHUTDOWN_SECONDS: u64 = 300;

#[derive(Default)]
pub struct Ledger {
    services: BTreeMap<Vec<u8>, Service>,
    elections: BTreeMap<Vec<u8>, Election>,
    /// When the change that is being applied was committed. It is zero for the first listing.
    moment: Moment,
    /// The store's latest `lease_lag`, once it is known, and the Unix time at which it held.
    lease_lag: Option<(i64, u64)>,
}

#[derive(Default)]
struct Service {
    registered: BTreeMap<Vec<u8>, Instance>,
    /// Oldest departure first. Each takes 96 bytes until [`Ledger::forget_before`] drops it.
    departed: VecDeque<Lifetime>,
    last_emptied: Moment,
}

struct Instance {
    arrived: Moment,
    listing_lease: Option<i64>,
    record_lease: Option<i64>,
    /// The Unix time of the last renewal that a report saw. The nodes forget it with the lease.
    renewed: Option<u64>,
    has_crashed: bool,
}

#[derive(Default)]
struct Election {
    /// By the key's last segment. The entries have only a lease and a create revision.
    queue: BTreeMap<Vec<u8>, KeyValue>,
    /// The Unix time at which a candidate last left.
    last_departure: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    Put,
    Expired,
    /// A client deleted the key or revoked its lease.
    Removed,
}

impl Ledger {
    /// Dates the changes that follow. Time never goes back here, although a leader's clock may.
    pub fn advance_to(&mut self, seconds: u64, revision: i64) {
        self.moment.seconds = self.moment.seconds.max(seconds);
        self.moment.revision = revision;
    }

    /// Takes the store's `lease_lag` at a Unix time, for the changes that follow.
    pub fn note_lease_lag(&mut self, lag: i64, seconds: u64) {
        if lag != 0
            && let Some((former, then)) = self.lease_lag.replace((lag, seconds))
        {
            let growth = lag.saturating_sub(former).max(0).cast_unsigned();
            // No standstill is longer than the time that has passed. A takeover has restarted the clock.
            if growth <= seconds.saturating_sub(then) + LAG_ERROR_SECONDS {
                self.moment.standstill = self.moment.standstill.saturating_add(growth);
            }
        }
    }

    /// Takes a change to a listing, to a record, or to a key of an election.
    pub fn apply(&mut self, change: Change, entry: &KeyValue) {
        let is_under = |root: &str| entry.key.starts_with(root.as_bytes());
        if is_under(LISTINGS) || is_under(RECORDS) {
            self.apply_to_instance(change, entry, is_under(LISTINGS));
        } else {
            self.apply_to_election(change, entry);
        }
    }

    fn apply_to_instance(&mut self, change: Change, entry: &KeyValue, is_listing: bool) {
        let Some((name, id)) = split_key(&entry.key) else {
            return;
        };
        let service = self.services.entry(name.into()).or_default();
        let instance = service.registered.entry(id.into()).or_insert(Instance {
            arrived: self.moment,
            listing_lease: None,
            record_lease: None,
            renewed: None,
            has_crashed: false,
        });
        let lease = (change == Change::Put).then_some(entry.lease);
        if change == Change::Put {
            instance.has_crashed = !is_listing
                && Record::parse(&entry.value).is_ok_and(|it| it.reason.starts_with(CRASHED));
        }
        if is_listing {
            instance.listing_lease = lease;
        } else {
            instance.record_lease = lease;
        }
        if instance.lease().is_none() {
            service.departed.push_back(Lifetime {
                identity: Identity::of(id),
                arrived: instance.arrived,
                fate: match change == Change::Expired || instance.has_crashed {
                    true => Fate::Lost(self.moment),
                    false => Fate::Stopped(self.moment),
                },
                ttl: None,
                // In a deployment, an instance runs on for a while beside its replacement.
                renewed: instance.renewed.filter(|_| change == Change::Expired),
            });
            service.registered.remove(id);
            if service.registered.is_empty() {
                service.count_shutdown_as_loss(self.moment.seconds);
                service.last_emptied = self.moment;
            }
        }
    }

    fn apply_to_election(&mut self, change: Change, entry: &KeyValue) {
        let Some(slash) = entry.key.iter().rposition(|&byte| byte == b'/') else {
            return;
        };
        let (name, id) = entry.key.split_at(slash);
        let election = self.elections.entry(name.into()).or_default();
        if change == Change::Put {
            let candidate = KeyValue {
                create_revision: entry.create_revision,
                lease: entry.lease,
                ..KeyValue::default()
            };
            election.queue.insert(id.into(), candidate);
        } else if election.queue.remove(id).is_some_and(|key| key.lease != 0) {
            election.last_departure = Some(self.moment.seconds);
        }
    }

    /// Stops expecting the instances and elections that departed before this Unix time.
    pub fn forget_before(&mut self, seconds: u64) {
        self.services.retain(|_, service| {
            let is_old =
                |it: &Lifetime| it.departed(seconds).is_some_and(|at| at.seconds < seconds);
            service
                .departed
                .drain(..service.departed.partition_point(is_old));
            !service.registered.is_empty() || !service.departed.is_empty()
        });
        self.elections.retain(|_, election| {
            election.last_departure.take_if(|at| *at < seconds);
            !election.queue.is_empty() || election.last_departure.is_some()
        });
    }

    /// `now` is the Unix time by the cluster's clock.
    pub fn report(&mut self, liveness: &Liveness, now: u64) -> Report {
        let now = now.max(self.moment.seconds);
        let registered: usize = self.services.values().map(|it| it.registered.len()).sum();
        let mut report = Report::default();
        for (name, service) in &mut self.services {
            let instances = service.registered.values();
            let heard = instances.filter_map(|it| liveness.get(it.lease()?));
            let longest_ttl = heard.map(|heard| heard.ttl_seconds).max();
            let timing = Timing {
                now,
                standstill: self.moment.standstill,
                ttl: longest_ttl.unwrap_or(DEFAULT_TTL_SECONDS),
                expiry_delay: EXPIRY_DELAY_SECONDS + (registered / EXPIRIES_PER_SECOND) as u64,
            };
            let lifetimes: Vec<_> = (service.registered.iter_mut())
                .map(|(id, instance)| instance.observe(id, liveness, now))
                .chain(service.departed.iter().copied())
                .collect();
            let instances = count(&lifetimes, timing);
            let name = name_as_text(name);
            report.instances += instances;
            report.services.push(report::Service { name, instances });
        }
        for (name, election) in &self.elections {
            let Some(state) = election.state(self.first_below(name), liveness) else {
                continue;
            };
            report.elections.add(state);
            if state != ElectionState::Led {
                let name = name_as_text(name);
                report.leaderless.push(report::Election { name, state });
            }
        }
        report
    }

    /// The create revision of the oldest key in the elections below this one, which queue with it.
    fn first_below(&self, name: &[u8]) -> Option<i64> {
        let prefix = [name, b"/"].concat();
        let below = self.elections.range(prefix.clone()..);
        below
            .take_while(|(name, _)| name.starts_with(&prefix))
            .flat_map(|(_, election)| election.queue.values())
            .map(|key| key.create_revision)
            .min()
    }
}

/// A service should have its live instances, and one more for each that has gone and is not replaced.
fn count(lifetimes: &[Lifetime], timing: Timing) -> InstanceCounts {
    let mut counts = InstanceCounts::default();
    let replaced = succession::replaced(lifetimes, timing);
    for (lifetime, _) in lifetimes.iter().zip(replaced).filter(|(_, it)| !it) {
        counts.expected += 1;
        *match lifetime.fate {
            Fate::Back => &mut counts.back,
            Fate::Unlisted => &mut counts.unlisted,
            Fate::Silent => &mut counts.silent,
            Fate::Lost(_) => &mut counts.lost,
            Fate::Stopped(_) => &mut counts.stopped,
        } += 1;
    }
    counts
}

impl Service {
    /// A UPS stops a fleet cleanly, so a service whose instances have all stopped counts as lost.
    /// If most of the last instances expired, it was a blip, and the stops before it a scale-down.
    fn count_shutdown_as_loss(&mut self, now: u64) {
        let is_earlier =
            |at: Moment| at <= self.last_emptied || at.seconds + SHUTDOWN_SECONDS < now;
        let first = (self.departed).partition_point(|it| it.departed(now).is_some_and(is_earlier));
        let recent = self.departed.range(first..);
        let stops = recent
            .clone()
            .filter(|it| matches!(it.fate, Fate::Stopped(_)));
        if stops.count() * 2 <= recent.len() {
            return;
        }
        for lifetime in self.departed.range_mut(first..) {
            if let Fate::Stopped(moment) = lifetime.fate {
                lifetime.fate = Fate::Lost(moment);
            }
        }
    }
}

impl Instance {
    fn lease(&self) -> Option<i64> {
        self.listing_lease.or(self.record_lease)
    }

    fn observe(&mut self, id: &[u8], liveness: &Liveness, now: u64) -> Lifetime {
        // An address that was put without a lease has no session to hear from.
        let fate = match self.lease() {
            Some(lease) if lease != 0 && !liveness.is_alive(lease) => Fate::Silent,
            _ if self.listing_lease.is_some() => Fate::Back,
            _ => Fate::Unlisted,
        };
        let heard = self.lease().and_then(|lease| liveness.get(lease));
        let renewed = heard.map(|it| now.saturating_sub(it.idle_ms.div_ceil(1000)));
        self.renewed = self.renewed.max(renewed);
        Lifetime {
            identity: Identity::of(id),
            arrived: self.arrived,
            fate,
            ttl: heard.map(|heard| heard.ttl_seconds),
            renewed: self.renewed,
        }
    }
}

impl Election {
    /// `None` if the name has had only keys without a lease, and so is no election.
    fn state(&self, first_below: Option<i64>, liveness: &Liveness) -> Option<ElectionState> {
        if self.queue.values().all(|key| key.lease == 0) {
            // A candidate that finds a key without a lease ahead of it gives up.
            return self.last_departure.map(|_| match self.queue.is_empty() {
                true => ElectionState::Vacant,
                false => ElectionState::Blocked,
            });
        }
        let leader = leader_among(self.queue.values())
            .filter(|it| first_below.is_none_or(|first| it.create_revision <= first));
        Some(match leader {
            Some(leader) if liveness.is_alive(leader.lease) => ElectionState::Led,
            Some(_) => ElectionState::Silent,
            None => ElectionState::Blocked,
        })
    }
}
