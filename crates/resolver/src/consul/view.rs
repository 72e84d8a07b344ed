//! The snapshots that one query is judged by and answered from.

use std::{sync::Arc, time::Instant};

use hyper::StatusCode;
use tidewater_client::Revision;

use super::{
    catalog,
    index::{MAX_REVISION, Standing, index_of},
    kv,
    request::{Resource, Services},
};
use crate::{
    directory::{Directory, Freshness, Part},
    list::List,
    scope::Kind,
    web::Reply,
};

pub struct View<'a> {
    resource: &'a Resource,
    /// At least one.
    parts: Vec<Part>,
}

impl<'a> View<'a> {
    pub fn of(directory: &Directory, resource: &'a Resource, now: Instant) -> Result<Self, Reply> {
        let parts = match resource {
            Resource::Services(Services { name: None, .. }) => directory.all_services(now)?,
            Resource::Services(Services {
                name: Some(name), ..
            }) => vec![directory.part(directory.index_of(Kind::Service, name)?, now)?],
            Resource::Keys(keys) => kv::parts(directory, keys, now)?,
        };
        if parts.iter().any(|it| it.snapshot.revision > MAX_REVISION) {
            let message = "the store's revision is too high for Consul's index";
            return Err(Reply::error(StatusCode::SERVICE_UNAVAILABLE, message));
        }
        Ok(Self { resource, parts })
    }

    /// For a query that `began` then, and gave the index `known`.
    pub fn standing(&self, began: Instant, known: u64) -> Standing {
        let snapshots = || self.parts.iter().map(|part| &part.snapshot);
        let newest =
            |of: &dyn Fn(&Part) -> Revision| self.parts.iter().map(of).max().unwrap_or_default();
        let latest = newest(&|part| part.snapshot.changes.latest);
        let (changed, held) = match self.resource {
            Resource::Services(Services { name, .. }) => {
                let changed = match name {
                    Some(name) => (self.parts[0].snapshot.lists.get(name))
                        .map_or(self.parts[0].snapshot.changes.removal, |list| list.changed),
                    None => latest,
                };
                let held = self.lists(name).map(|(_, list)| list.held_count());
                (changed, held.sum())
            }
            // Saves going through a prefix whenever something else changes.
            Resource::Keys(_) if index_of(latest, 0) <= known => (latest, 0),
            Resource::Keys(keys) => (newest(&|part| kv::changed(&part.snapshot, keys)), 0),
        };
        Standing {
            changed,
            latest,
            reached: self.freshness().revision,
            held,
            is_confirmed: snapshots().all(|snapshot| snapshot.is_confirmed_at(began)),
        }
    }

    pub fn demand_confirmation(&self, directory: &Directory, time: Instant) {
        for part in &self.parts {
            directory.demand_confirmation(part.index, time);
        }
    }

    /// The answer, with the headers that Consul's clients require.
    pub fn reply(&self, datacenter: &str, index: u64) -> Reply {
        let reply = match self.resource {
            Resource::Services(asked) => catalog::body(self.lists(&asked.name), asked, datacenter),
            Resource::Keys(keys) => kv::body(&self.parts, keys),
        };
        let freshness = self.freshness();
        reply
            .with_age(freshness)
            .with_header("x-consul-index", index)
            .with_header("x-consul-knownleader", !freshness.is_stale)
            .with_header("x-consul-lastcontact", freshness.age.as_millis())
    }

    fn freshness(&self) -> Freshness {
        let each = self.parts.iter().map(|part| part.freshness);
        each.fold(Freshness::default(), Freshness::or_older)
    }

    /// The named list if there is one, or with no name every list.
    fn lists(&self, name: &Option<String>) -> impl Iterator<Item = (&String, &Arc<List>)> {
        self.parts.iter().flat_map(move |part| {
            let lists = &part.snapshot.lists;
            let named = name.as_ref().and_then(|name| lists.get_key_value(name));
            let all = name.is_none().then(|| lists.iter());
            named.into_iter().chain(all.into_iter().flatten())
        })
    }
}
