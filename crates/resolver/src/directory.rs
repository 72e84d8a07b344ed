//! The snapshots from which every query is answered.
//!
//! A look-up gives either a list with its age, or the reason why there is none. An empty list
//! therefore always means that the store had no instance, and never that it has not been read.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use arc_swap::ArcSwap;
use tidewater_client::Revision;
use tokio::sync::watch;

use crate::{
    keys::Keys,
    list::{BadRecords, Changes, List, Lists},
    scope::{Kind, Scope},
};

/// Views are confirmed about every 3 s, so two confirmations in a row are late at this age.
const STALE_AFTER: Duration = Duration::from_secs(10);

pub struct Directory {
    sections: Vec<(Scope, ArcSwap<Section>)>,
    /// For each [`Kind`], where its names are in `sections`.
    routes: [Routes; 3],
    max_age: Duration,
    changes: watch::Sender<()>,
    publications: watch::Sender<()>,
    /// For each section, the time after which some query wants it confirmed.
    demands: Vec<watch::Sender<Instant>>,
    names_version: AtomicU64,
}

#[derive(Default)]
struct Routes {
    by_name: HashMap<String, usize>,
    /// The scope that may have any other name.
    open_ended: Option<usize>,
}

/// What is known of one scope.
pub type Section = Result<Snapshot, Unanswerable>;

#[derive(Clone)]
pub struct Snapshot {
    pub lists: Lists,
    pub keys: Keys,
    pub changes: Changes,
    pub bad_records: BadRecords,
    /// The lists are those of this revision.
    pub revision: Revision,
    pub taken: Instant,
    /// The lists had every change that was committed more than this long before `taken`.
    pub age_when_taken: Duration,
    /// For lists from the state file, the time up to which they have every change.
    pub saved: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswerable {
    NotLoaded,
    TooOld,
    Denied,
    NotFollowed,
    TooLarge,
}

#[derive(Clone, Copy, Debug)]
pub struct Freshness {
    pub age: Duration,
    pub is_stale: bool,
    pub revision: Revision,
}

/// A section that can be answered from.
pub struct Part {
    pub index: usize,
    pub snapshot: Snapshot,
    pub freshness: Freshness,
}

pub struct Found {
    pub list: Arc<List>,
    pub freshness: Freshness,
}

impl Directory {
    /// A directory with nothing loaded. Fails if two scopes claim one name.
    pub fn new(scopes: &[Scope], max_age: Duration) -> anyhow::Result<Self> {
        let (mut sections, mut routes) = (Vec::new(), <[Routes; 3]>::default());
        for (position, scope) in scopes.iter().enumerate() {
            if scopes[..position].contains(scope) {
                continue;
            }
            let routes = &mut routes[scope.kind() as usize];
            match scope.only_name() {
                Some(name) if scope.kind() == Kind::Keys => {
                    let overlaps = |it: &&String| it.starts_with(name) || name.starts_with(*it);
                    if let Some(other) = routes.by_name.keys().find(overlaps) {
                        anyhow::bail!("the --consul-kv prefixes {other:?} and {name:?} overlap");
                    }
                    routes.by_name.insert(name.into(), sections.len());
                }
                Some(name) => anyhow::ensure!(
                    routes.by_name.insert(name.into(), sections.len()).is_none(),
                    "two elections would both be called {name:?}"
                ),
                None => anyhow::ensure!(
                    routes.open_ended.replace(sections.len()).is_none(),
                    "elections under two prefixes could have one name; give --election only one prefix, and name the other elections"
                ),
            }
            sections.push((
                scope.clone(),
                ArcSwap::from_pointee(Err(Unanswerable::NotLoaded)),
            ));
        }
        let demand = |_| watch::Sender::new(Instant::now());
        Ok(Self {
            demands: sections.iter().map(demand).collect(),
            publications: watch::Sender::new(()),
            sections,
            routes,
            max_age,
            changes: watch::Sender::new(()),
            names_version: AtomicU64::new(0),
        })
    }

    /// Each scope with what is known of it. A scope's position here is its index.
    pub fn sections(&self) -> impl Iterator<Item = (&Scope, Arc<Section>)> {
        self.sections
            .iter()
            .map(|(scope, section)| (scope, section.load_full()))
    }

    /// Replaces a section, and signals a change unless only its age is new.
    pub fn publish(&self, index: usize, section: Section) {
        let section = Arc::new(section);
        let previous = self.sections[index].1.swap(Arc::clone(&section));
        self.publications.send_replace(());
        let is_same = match (&*previous, &*section) {
            (Ok(old), Ok(new)) => {
                old.lists.ptr_eq(&new.lists)
                    && old.keys.ptr_eq(&new.keys)
                    && old.changes == new.changes
                    && old.saved.is_none()
                    && self.freshness(old, new.taken).is_ok()
            }
            (Err(old), Err(new)) => old == new,
            _ => false,
        };
        if is_same {
            return;
        }
        if !matches!((&*previous, &*section), (Ok(old), Ok(new)) if old.lists.keys().eq(new.lists.keys()))
        {
            self.names_version.fetch_add(1, Ordering::Release);
        }
        self.changes.send_replace(());
    }

    /// Changes whenever a name comes or goes. Read it before the names, so that no change is missed.
    pub fn names_version(&self) -> u64 {
        self.names_version.load(Ordering::Acquire)
    }

    /// Subscribe before a look-up, so that no later change is missed.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// As [`Self::subscribe`], but it also signals a new age or revision.
    pub fn subscribe_to_confirmations(&self) -> watch::Receiver<()> {
        self.publications.subscribe()
    }

    /// Has the section's follower confirm, without delay, that it has every change before `time`.
    pub fn demand_confirmation(&self, index: usize, time: Instant) {
        self.demands[index].send_if_modified(|latest| {
            let is_later = time > *latest;
            *latest = time.max(*latest);
            is_later
        });
    }

    pub fn demands(&self, index: usize) -> watch::Receiver<Instant> {
        self.demands[index].subscribe()
    }

    /// The scope that has exactly this name, or else the one that has any.
    pub fn index_of(&self, kind: Kind, name: &str) -> Result<usize, Unanswerable> {
        let routes = &self.routes[kind as usize];
        let index = routes.by_name.get(name).copied().or(routes.open_ended);
        index.ok_or(Unanswerable::NotFollowed)
    }

    /// Each scope of keys, as its index and its prefix in Consul's form.
    pub fn key_prefixes(&self) -> impl Iterator<Item = (usize, &str)> {
        let named = self.routes[Kind::Keys as usize].by_name.iter();
        named.map(|(prefix, &index)| (index, prefix.as_str()))
    }

    pub fn part(&self, index: usize, now: Instant) -> Result<Part, Unanswerable> {
        let snapshot = Section::clone(&self.sections[index].1.load())?;
        Ok(Part {
            index,
            freshness: self.freshness(&snapshot, now)?,
            snapshot,
        })
    }

    /// Every scope of services that the user may read. It is an error if there is none.
    pub fn all_services(&self, now: Instant) -> Result<Vec<Part>, Unanswerable> {
        let parts: Vec<_> = (0..self.sections.len())
            .filter(|&index| self.sections[index].0.kind() == Kind::Service)
            .map(|index| self.part(index, now))
            .filter(|part| !matches!(part, Err(Unanswerable::Denied)))
            .collect::<Result<_, _>>()?;
        match parts.is_empty() {
            true => Err(Unanswerable::Denied),
            false => Ok(parts),
        }
    }

    pub fn find(&self, kind: Kind, name: &str, now: Instant) -> Result<Found, Unanswerable> {
        let section = self.sections[self.index_of(kind, name)?].1.load();
        let snapshot = Result::as_ref(&section).map_err(|reason| *reason)?;
        Ok(Found {
            freshness: self.freshness(snapshot, now)?,
            list: snapshot.lists.get(name).cloned().unwrap_or_default(),
        })
    }

    /// Whether some name ends with a dot and `parent`, and so lies below that in DNS.
    pub fn has_name_below(&self, kind: Kind, parent: &str) -> bool {
        let routes = &self.routes[kind as usize];
        let is_below = |name: &String| {
            name.strip_suffix(parent)
                .is_some_and(|it| it.ends_with('.'))
        };
        routes.by_name.keys().any(is_below)
            || routes.open_ended.is_some_and(|index| {
                let section = self.sections[index].1.load();
                Result::as_ref(&section).is_ok_and(|it| it.lists.keys().any(is_below))
            })
    }

    /// The services that are followed by name, but may not be read.
    pub fn denied_services(&self) -> impl Iterator<Item = &String> {
        let named = self.routes[Kind::Service as usize].by_name.iter();
        named
            .filter(|&(_, &index)| {
                matches!(**self.sections[index].1.load(), Err(Unanswerable::Denied))
            })
            .map(|(name, _)| name)
    }

    pub fn freshness(&self, snapshot: &Snapshot, now: Instant) -> Result<Freshness, Unanswerable> {
        let age = snapshot.age(now);
        let is_stale = snapshot.saved.is_some() || age >= STALE_AFTER;
        if is_stale && age > self.max_age {
            return Err(Unanswerable::TooOld);
        }
        Ok(Freshness {
            age,
            is_stale,
            revision: snapshot.revision,
        })
    }
}

impl Snapshot {
    /// Whether it has every change that was committed before `time`.
    pub fn is_confirmed_at(&self, time: Instant) -> bool {
        self.saved.is_none() && self.taken >= time + self.age_when_taken
    }

    pub fn age(&self, now: Instant) -> Duration {
        let age = self.age_when_taken + now.saturating_duration_since(self.taken);
        // A clock that was behind at boot may have been set since.
        let by_date = self.saved.and_then(|saved| saved.elapsed().ok());
        age.max(by_date.unwrap_or_default())
    }
}

/// That of an answer that draws on nothing.
impl Default for Freshness {
    fn default() -> Self {
        Self {
            age: Duration::ZERO,
            is_stale: false,
            revision: Revision(i64::MAX),
        }
    }
}

impl Freshness {
    /// The freshness of an answer that draws on both.
    pub fn or_older(self, other: Self) -> Self {
        Self {
            age: self.age.max(other.age),
            is_stale: self.is_stale || other.is_stale,
            revision: self.revision.min(other.revision),
        }
    }
}

impl Unanswerable {
    /// Whether the resolver's settings, its permissions or the data must change before it can answer.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Denied | Self::NotFollowed | Self::TooLarge)
    }

    pub fn message(self) -> &'static str {
        match self {
            Self::NotLoaded => "the resolver has not read the store yet",
            Self::TooOld => "the resolver's copy is older than --max-age",
            Self::Denied => "the resolver's user may not read this",
            Self::NotFollowed => "the resolver does not follow this name",
            Self::TooLarge => {
                "this --consul-kv prefix has over 32 MiB; delete keys, or name narrower prefixes"
            }
        }
    }
}

/// The lists of several services. There is no selection while one of them is not loaded, since a
/// consumer would take that service for empty.
#[derive(Default)]
pub struct Selection {
    pub lists: BTreeMap<String, Arc<List>>,
    pub freshness: Freshness,
}

impl Selection {
    /// Every service that the user may read. It is an error if there can be none.
    pub fn all(directory: &Directory, now: Instant) -> Result<Self, Unanswerable> {
        let mut selection = Self::default();
        for part in directory.all_services(now)? {
            selection.freshness = selection.freshness.or_older(part.freshness);
            selection.lists.extend(part.snapshot.lists);
        }
        Ok(selection)
    }

    pub fn named(
        directory: &Directory,
        names: &[String],
        now: Instant,
    ) -> Result<Self, Unanswerable> {
        let mut selection = Self::default();
        for name in names {
            let found = directory.find(Kind::Service, name, now)?;
            selection.freshness = selection.freshness.or_older(found.freshness);
            selection.lists.insert(name.clone(), found.list);
        }
        Ok(selection)
    }
}
