//! Services' lists, which keep their instances when most vanish at once, by the resolver's rule.
//!
//! That rule compares a list with the one before it. After a power cut this process has seen no
//! earlier list, and would replace a good file with an empty one. So it first takes, from the
//! store's history, each service as it was when it had the most instances within the hold.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream};
use tidewater_client::{
    ChangedKeys, Error, EventType, KeyRange, Result, Revision, WatchOptions,
    discovery::{DRAINS, LISTINGS, RECORDS, split_key},
    wire::{
        Code, Method, Status,
        operatorpb::{FindTimeRequest, FindTimeResponse},
    },
};
use tidewater_resolver::{Entries, Lists, ServiceLists};
use tokio::time::timeout;

use crate::snapshot::Snapshot;

/// A request for progress is lost if its stream breaks.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
const MAX_UNANSWERED_ASKS: usize = 40;
const CONCURRENT_READS: usize = 8;
const NO_HISTORY: Status =
    Status::constant(Code::Unavailable, "no node sent the recent history in time");

/// The lists that are carried from one rendering to the next.
pub struct Services {
    hold: Duration,
    /// Whether there is an earlier file to protect, so that a first list needs the history.
    looks_back: bool,
    /// By what follows `/services/` in the prefix: `NAME/`, or nothing for every service.
    tracked: BTreeMap<String, Tracked>,
}

struct Tracked {
    lists: ServiceLists,
    /// Whether the present rendering has brought the lists up to date.
    is_current: bool,
}

impl Services {
    pub fn new(hold: Duration, looks_back: bool) -> Self {
        Self {
            hold,
            looks_back: looks_back && !hold.is_zero(),
            tracked: BTreeMap::new(),
        }
    }

    pub fn begin_rendering(&mut self) {
        self.tracked
            .values_mut()
            .for_each(|it| it.is_current = false);
    }

    /// Forgets the lists that the rendering did not use, and returns when the first hold ends.
    pub fn end_rendering(&mut self) -> Option<Instant> {
        self.tracked.retain(|_, tracked| tracked.is_current);
        let lists = self
            .tracked
            .values()
            .flat_map(|it| it.lists.lists().values());
        lists.filter_map(|list| list.held_until).min()
    }

    /// Lists that include that of `service`, or those of every service.
    pub async fn lists(&mut self, snapshot: &mut Snapshot, service: Option<&str>) -> Result<Lists> {
        let has_all = self.tracked.get("").is_some_and(|all| all.is_current);
        let suffix = service
            .filter(|_| !has_all)
            .map_or_else(String::new, |name| format!("{name}/"));
        let tracked = match self.tracked.entry(suffix.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut lists = ServiceLists::new(&Lists::new(), self.hold, Instant::now());
                if self.looks_back {
                    let views = views_at_peaks(snapshot, &suffix, self.hold).await?;
                    lists.update(
                        views.each_ref(),
                        ChangedKeys::Any,
                        Instant::now(),
                        Duration::ZERO,
                    );
                }
                entry.insert(Tracked {
                    lists,
                    is_current: false,
                })
            }
        };
        if !tracked.is_current {
            update(&mut tracked.lists, snapshot, &suffix).await?;
            tracked.is_current = true;
        }
        Ok(tracked.lists.lists().clone())
    }
}

async fn update(lists: &mut ServiceLists, snapshot: &mut Snapshot, suffix: &str) -> Result<()> {
    let prefixes = [LISTINGS, RECORDS, DRAINS].map(|root| format!("{root}{suffix}"));
    let views = snapshot.prefixes(&prefixes).await?;
    lists.update(
        [&views[0], &views[1], &views[2]],
        ChangedKeys::Any,
        Instant::now(),
        Duration::ZERO,
    );
    Ok(())
}

/// The listings, records and drains of each service that has shrunk, as they were at its peak.
async fn views_at_peaks(
    snapshot: &mut Snapshot,
    suffix: &str,
    window: Duration,
) -> Result<[Entries; 3]> {
    let peaks = recent_peaks(snapshot, suffix, window).await?;
    let shrunk = || peaks.iter().filter(|(_, peak)| peak.missing > 0);
    let (mut views, client) = (<[Entries; 3]>::default(), &snapshot.client);
    for (view, root) in views.iter_mut().zip([LISTINGS, RECORDS, DRAINS]) {
        let reads = shrunk().map(|(name, peak)| async move {
            let mut past = Snapshot::new(client, Some(peak.revision));
            past.prefix(&format!("{root}{name}/")).await
        });
        let mut reads = stream::iter(reads).buffer_unordered(CONCURRENT_READS);
        while let Some(entries) = reads.next().await {
            view.extend(Arc::unwrap_or_clone(entries?));
        }
    }
    Ok(views)
}

/// The latest revision at which a service had the most listings.
#[derive(Default)]
struct Peak {
    revision: Revision,
    /// How many fewer it has now.
    missing: u64,
}

/// By service. One peak for all would let a service that grows hide another that has vanished.
async fn recent_peaks(
    snapshot: &mut Snapshot,
    suffix: &str,
    window: Duration,
) -> Result<BTreeMap<String, Peak>> {
    let prefix = format!("{LISTINGS}{suffix}");
    snapshot.prefix(&prefix).await?;
    let (client, present) = (&snapshot.client, snapshot.revision.expect("a read sets it"));
    let request = FindTimeRequest {
        seconds: window.as_secs(),
        is_age: true,
        at_end: false,
    };
    let found: FindTimeResponse = client.read(Method::FindTime, &request).await?;
    let options = WatchOptions {
        from: Some(
            Revision(found.earliest.max(found.oldest))
                .min(present)
                .next(),
        ),
        previous_values: false,
    };
    let mut watch = client
        .watch(KeyRange::prefix(prefix.into()), options)
        .await?;
    let (mut peaks, mut unanswered) = (BTreeMap::<String, Peak>::new(), 0);
    while watch.through() < present {
        watch.ask_for_progress();
        let Ok(changes) = timeout(ASK_AGAIN_AFTER, watch.next()).await else {
            unanswered += 1;
            if unanswered == MAX_UNANSWERED_ASKS {
                return Err(Error::Unavailable(NO_HISTORY));
            }
            continue;
        };
        unanswered = 0;
        for event in changes?.events {
            let Some(entry) = event.kv.as_ref().filter(|it| it.mod_revision <= present.0) else {
                break;
            };
            let name = split_key(&entry.key).and_then(|(name, _)| str::from_utf8(name).ok());
            let Some(peak) = name.map(|name| peaks.entry(name.into()).or_default()) else {
                continue;
            };
            if event.r#type() == EventType::Delete {
                if peak.missing == 0 {
                    peak.revision = Revision(entry.mod_revision).previous();
                }
                peak.missing += 1;
            } else if entry.version == 1 {
                peak.missing = peak.missing.saturating_sub(1);
            }
        }
    }
    Ok(peaks)
}
