//! What the store shows of a fleet: samples of its leased and its watched keys, and its writes.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Bound,
    time::Duration,
};

use anyhow::ensure;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::seq::IteratorRandom;
use tidewater_client::{
    Client, EventType, KeyRange, KeyValue, WatchOptions,
    wire::{
        Method,
        operatorpb::{LocksRequest, LocksResponse, SpaceRequest, SpaceResponse, WatchedRange},
        pb,
    },
};
use tokio::time::{Instant, timeout_at};

use super::census::Census;

const SAMPLED_SESSIONS: usize = 200;
/// The keys of a lease or a range whose sizes are read. The others are taken to be like them.
const SAMPLED_KEYS: usize = 16;
const READS_AT_ONCE: usize = 8;
/// What the Space call counts for a key beyond its own bytes and its value's.
const QUOTA_OVERHEAD_BYTES: f64 = 64.0;

/// Some keys or puts, and the bytes of their keys and values.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub count: f64,
    pub bytes: f64,
}

impl Tally {
    fn of(entry: &KeyValue) -> Self {
        Self {
            count: 1.0,
            bytes: (entry.key.len() + entry.value.len()) as f64,
        }
    }

    fn add(&mut self, other: Self, times: f64) {
        self.count += other.count * times;
        self.bytes += other.bytes * times;
    }

    fn sum(tallies: impl Iterator<Item = Self>) -> Self {
        let mut sum = Self::default();
        tallies.for_each(|tally| sum.add(tally, 1.0));
        sum
    }

    pub fn without(self, part: Self) -> Self {
        Self {
            count: (self.count - part.count).max(0.0),
            bytes: (self.bytes - part.bytes).max(0.0),
        }
    }

    pub fn mean(self) -> f64 {
        if self.count < 0.5 {
            0.0
        } else {
            self.bytes / self.count
        }
    }
}

pub async fn all(client: &Client) -> anyhow::Result<Tally> {
    let reply: SpaceResponse = client.read(Method::Space, &SpaceRequest::default()).await?;
    let total = reply.total.unwrap_or_default();
    let count = total.keys as f64;
    Ok(Tally {
        count,
        bytes: total.bytes as f64 - count * QUOTA_OVERHEAD_BYTES,
    })
}

/// All keys of `range`, judged by its first few, and whether most of those have a lease.
async fn look(client: &Client, range: &KeyRange) -> anyhow::Result<(Tally, bool)> {
    let (key, range_end) = range.clone().into_wire();
    let request = pb::RangeRequest {
        key,
        range_end,
        limit: SAMPLED_KEYS as i64,
        ..Default::default()
    };
    let reply: pb::RangeResponse = client.read(Method::Range, &request).await?;
    let (count, read) = (
        reply.count as f64,
        Tally::sum(reply.kvs.iter().map(Tally::of)),
    );
    let leased = reply.kvs.iter().filter(|it| it.lease != 0).count();
    Ok((
        Tally {
            count,
            bytes: count * read.mean(),
        },
        2 * leased > reply.kvs.len(),
    ))
}

/// The key up to its last slash.
fn folder(key: &Bytes) -> Bytes {
    key.slice(
        ..key
            .iter()
            .rposition(|&byte| byte == b'/')
            .map_or(0, |slash| slash + 1),
    )
}

pub struct Puts {
    by_key: BTreeMap<Vec<u8>, Tally>,
    pub seconds: f64,
}

impl Puts {
    pub async fn count(client: &Client, interval: Duration) -> anyhow::Result<Self> {
        let everything = KeyRange::prefix(Bytes::new());
        let mut watch = client
            .watch_unlimited(everything, WatchOptions::default())
            .await?;
        eprintln!(
            "counting writes for {}",
            humantime::format_duration(interval)
        );
        let (began, mut by_key) = (Instant::now(), BTreeMap::<_, Tally>::new());
        while let Ok(changes) = timeout_at(began + interval, watch.next()).await {
            let events = changes?.events.into_iter();
            for entry in events
                .filter(|it| it.r#type() == EventType::Put)
                .filter_map(|it| it.kv)
            {
                by_key
                    .entry(entry.key.to_vec())
                    .or_default()
                    .add(Tally::of(&entry), 1.0);
            }
        }
        Ok(Self {
            by_key,
            seconds: interval.as_secs_f64(),
        })
    }

    pub fn all(&self) -> Tally {
        Tally::sum(self.by_key.values().copied())
    }

    fn within(&self, range: &KeyRange) -> Tally {
        let from = self
            .by_key
            .range::<[u8], _>((Bound::Included(range.start()), Bound::Unbounded));
        Tally::sum(
            from.take_while(|(key, _)| range.contains(key))
                .map(|(_, puts)| *puts),
        )
    }
}

/// The keys of all sessions.
#[derive(Default)]
pub struct Leased {
    pub all: Tally,
    /// Without the candidacies.
    pub own: Tally,
    pub key_lengths: Tally,
    pub candidates: f64,
    pub elections: f64,
    /// The median of those that were granted, which a node does not lengthen.
    pub ttl: u32,
}

impl Leased {
    pub async fn sample(client: &Client, census: &Census) -> anyhow::Result<Self> {
        let request = LocksRequest {
            limit: u32::MAX,
            ..Default::default()
        };
        let locks: LocksResponse = client.read(Method::Locks, &request).await?;
        let names: HashSet<_> = locks
            .queues
            .iter()
            .map(|it| [&it.name[..], b"/"].concat())
            .collect();
        let is_candidacy = |key: &Bytes| names.contains(&folder(key)[..]);

        let read = async |&id: &i64| {
            let request = pb::LeaseTimeToLiveRequest { id, keys: true };
            let lease: pb::LeaseTimeToLiveResponse =
                client.read(Method::LeaseTimeToLive, &request).await?;
            let mut entries = Vec::new();
            for key in lease.keys.iter().take(SAMPLED_KEYS) {
                entries.extend(client.get(key).await?);
            }
            anyhow::Ok((lease, entries))
        };
        let chosen = census
            .sessions
            .iter()
            .sample(&mut rand::rng(), SAMPLED_SESSIONS);
        let mut leases: Vec<_> = stream::iter(chosen)
            .map(&read)
            .buffered(READS_AT_ONCE)
            .try_collect()
            .await?;
        leases.retain(|(lease, _)| lease.granted_ttl > 0);
        ensure!(
            !leases.is_empty(),
            "the sessions ended before they could be read"
        );
        leases.sort_by_key(|(lease, _)| lease.granted_ttl);

        let mut found = Self {
            ttl: leases[leases.len() / 2]
                .0
                .granted_ttl
                .try_into()
                .unwrap_or(u32::MAX),
            candidates: locks
                .queues
                .iter()
                .map(|it| (1 + it.other_holders + it.waiting) as f64)
                .sum(),
            elections: names.len() as f64,
            ..Self::default()
        };
        for (lease, entries) in &leases {
            let times = (census.sessions.len() * lease.keys.len()) as f64
                / (leases.len() * entries.len()) as f64;
            for entry in entries {
                found.all.add(Tally::of(entry), times);
                found.key_lengths.add(
                    Tally {
                        count: 1.0,
                        bytes: entry.key.len() as f64,
                    },
                    times,
                );
                if !is_candidacy(&entry.key) {
                    found.own.add(Tally::of(entry), times);
                }
            }
        }
        Ok(found)
    }
}

/// All watches of one kind, and what they would list together.
#[derive(Default)]
pub struct Audience {
    pub watches: f64,
    pub listed: Tally,
}

#[derive(Default)]
pub struct Watched {
    pub services: Audience,
    pub config: Audience,
    /// What the counted puts came to, for all those watches.
    pub events: f64,
    /// The folder that has most of the config watches.
    pub config_keys: Tally,
    pub config_puts: Tally,
}

impl Watched {
    pub async fn sample(client: &Client, census: &Census, puts: &Puts) -> anyhow::Result<Self> {
        let sample = WatchedRange::sample(
            census
                .ranges
                .iter()
                .map(|(range, &watches)| (range, watches)),
        );
        let read = async |(range, watches)| {
            anyhow::Ok((range, watches as f64, look(client, range).await?))
        };
        let ranges: Vec<_> = stream::iter(sample)
            .map(&read)
            .buffered(READS_AT_ONCE)
            .try_collect()
            .await?;
        let (mut found, mut folders) = (Self::default(), BTreeMap::<_, f64>::new());
        for (range, watches, (listed, is_leased)) in ranges {
            let audience = match (range, is_leased) {
                // An instance's own key, or the candidate's ahead of it. The drill watches those by itself.
                (KeyRange::Key(_), true) => continue,
                (_, true) => &mut found.services,
                (_, false) => {
                    *folders
                        .entry(folder(&range.clone().into_wire().0))
                        .or_default() += watches;
                    &mut found.config
                }
            };
            audience.watches += watches;
            audience.listed.add(listed, watches);
            found.events += watches * puts.within(range).count;
        }
        // A key at the top has the whole store for its folder.
        let named = folders.into_iter().filter(|(folder, _)| folder.len() > 1);
        if let Some((folder, _)) = named.max_by(|a, b| a.1.total_cmp(&b.1)) {
            let range = KeyRange::prefix(folder);
            (found.config_keys, found.config_puts) =
                (look(client, &range).await?.0, puts.within(&range));
        }
        Ok(found)
    }
}
