//! What one stream has asked for and has been sent. It takes the time as an argument, and does no I/O.
//!
//! xDS has no answer that means "not known yet". A list that the resolver cannot answer for is
//! therefore withheld, and the client keeps what it has. An empty assignment is never a guess.
//!
//! A response's version is the store's revision for its lists. A client repeats that when it
//! connects again, perhaps to a resolver that has only an older saved file. Such a stale list is
//! withheld too, so that the client does not go back in time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use tidewater_client::wire::{Code, Status};

use super::{
    messages::{Any, DiscoveryRequest, DiscoveryResponse},
    resources::{self, ResourceType, Target},
};
use crate::directory::{Directory, Selection, Unanswerable};

const MAX_NAMES: usize = 10_000;
const TOO_MANY_NAMES: Status = Status::constant(
    Code::ResourceExhausted,
    "a stream may name at most 10000 resources of a type",
);
/// A response ends once this many instances have been filtered for it. That takes a few milliseconds,
/// and about 250 KiB.
pub(super) const FILTERED_PER_RESPONSE: usize = 8192;
const WILDCARD: &str = "*";
/// Envoy parses a name that begins so, and rejects every cluster if it cannot.
const RESOURCE_URL: &str = "xdstp:";

#[derive(Default)]
pub struct Subscriptions {
    by_type: BTreeMap<ResourceType, Subscription>,
    responses_sent: u64,
}

#[derive(Default)]
struct Subscription {
    named: BTreeMap<String, Named>,
    /// Whether the client wants every resource, and not only those that it names.
    is_wildcard: bool,
    /// No names mean every resource only until a request has had some.
    has_had_names: bool,
    /// The names in the last response of listeners or clusters. `None` while a response is owed.
    sent_names: Option<BTreeSet<String>>,
    /// The directory's version of its names for which a wildcard's `sent_names` are up to date.
    names_version: Option<u64>,
    /// The version that the client had before the stream began, until a response replaces its set.
    known_version: i64,
    /// The latest version that the client has had, from any resolver.
    version: i64,
    /// The name after which the last response of assignments was cut short.
    cut_after: Option<String>,
}

struct Named {
    target: Target,
    /// The version of the list that was last sent on this stream.
    sent: Option<u64>,
    /// The version at which the client had this resource before the stream began, or zero.
    known_version: i64,
}

impl Subscriptions {
    /// Takes a request, which may also acknowledge or reject a response. Other types are ignored.
    pub fn handle_request(&mut self, request: DiscoveryRequest) -> Result<(), Status> {
        if request.resource_names.len() > MAX_NAMES {
            return Err(TOO_MANY_NAMES);
        }
        let mut types = ResourceType::ALL.into_iter();
        let Some(resource_type) = types.find(|it| it.url() == request.type_url) else {
            return Ok(());
        };
        let known_version = match self.by_type.contains_key(&resource_type) {
            true => 0,
            false => request.version_info.parse().unwrap_or(0),
        };
        let subscription = self.by_type.entry(resource_type).or_default();
        subscription.set_names(request.resource_names.into_iter().collect(), known_version);
        Ok(())
    }

    /// Whether the last poll may have left something for the next.
    pub fn has_more(&self) -> bool {
        self.by_type.values().any(|it| it.cut_after.is_some())
    }

    /// The responses that the client is owed.
    pub fn poll_responses(
        &mut self,
        directory: &Directory,
        now: Instant,
    ) -> Vec<DiscoveryResponse> {
        let (mut responses, mut added_clusters) = (Vec::new(), Vec::new());
        for (&resource_type, subscription) in &mut self.by_type {
            let resources = match resource_type {
                ResourceType::Assignment => {
                    // Envoy waits for a new cluster's list, even if another cluster has that one.
                    for name in &added_clusters {
                        if let Some(named) = subscription.named.get_mut(name) {
                            named.sent = None;
                        }
                    }
                    subscription.changed_assignments(directory, now)
                }
                ResourceType::Cluster => {
                    subscription.changed_set(directory, now, true).map(|added| {
                        added_clusters = added;
                        subscription.whole_set(resources::cluster)
                    })
                }
                ResourceType::Listener => (subscription.changed_set(directory, now, false))
                    .map(|_| subscription.whole_set(resources::listener)),
            };
            if let Some(resources) = resources {
                self.responses_sent += 1;
                responses.push(DiscoveryResponse {
                    version_info: subscription.version.to_string(),
                    resources,
                    type_url: resource_type.url().into(),
                    nonce: self.responses_sent.to_string(),
                });
            }
        }
        responses
    }
}

impl Subscription {
    fn set_names(&mut self, mut names: BTreeSet<String>, known_version: i64) {
        self.version = self.version.max(known_version);
        self.known_version = self.known_version.max(known_version);
        self.names_version = None;
        self.has_had_names |= !names.is_empty();
        self.is_wildcard = names.remove(WILDCARD) || !self.has_had_names;
        self.named.retain(|name, _| names.remove(name));
        for name in names {
            self.sent_names = self.sent_names.take().filter(|sent| !sent.contains(&name));
            if let Some(target) = Target::parse(&name) {
                self.named.insert(
                    name,
                    Named {
                        target,
                        sent: None,
                        known_version,
                    },
                );
            }
        }
    }

    /// A response of assignments need have only those that changed, and need not have them all.
    fn changed_assignments(&mut self, directory: &Directory, now: Instant) -> Option<Vec<Any>> {
        let (mut changed, mut filtered) = (Vec::new(), 0);
        // It goes on where it stopped, or a list that keeps changing would starve the later names.
        let cut_after = self.cut_after.take();
        let (done, rest): (Vec<_>, Vec<_>) =
            (self.named.iter_mut()).partition(|(name, _)| Some(*name) <= cut_after.as_ref());
        for (name, named) in rest.into_iter().chain(done) {
            let Ok(found) = directory.find(named.target.kind, &named.target.name, now) else {
                continue;
            };
            let revision = found.freshness.revision.0;
            let would_go_back = found.freshness.is_stale && revision < named.known_version;
            let version = found.list.version();
            if !would_go_back && named.sent.replace(version) != Some(version) {
                self.version = self.version.max(revision);
                changed.push(resources::assignment(name, &named.target, &found.list));
                if !named.target.is_shared(name) {
                    filtered += found.list.instances.len();
                }
                if filtered >= FILTERED_PER_RESPONSE {
                    self.cut_after = Some(name.clone());
                    break;
                }
            }
        }
        (!changed.is_empty()).then_some(changed)
    }

    /// Updates the set of listeners or clusters. If it is to be sent, returns the names that are new.
    fn changed_set(
        &mut self,
        directory: &Directory,
        now: Instant,
        is_of_clusters: bool,
    ) -> Option<Vec<String>> {
        let names_version = directory.names_version();
        if self.names_version == Some(names_version) {
            return None;
        }
        let is_followed = |Target { kind, name, .. }: &Target| {
            !matches!(
                directory.find(*kind, name, now),
                Err(Unanswerable::NotFollowed)
            )
        };
        let followed = self.named.iter().filter(|(_, it)| is_followed(&it.target));
        let mut names: BTreeSet<_> = followed.map(|(name, _)| name.clone()).collect();
        let mut version = self.version;
        if self.is_wildcard && is_of_clusters {
            let Selection { lists, freshness } = Selection::all(directory, now).ok()?;
            version = freshness.revision.0;
            if freshness.is_stale && version < self.known_version {
                return None;
            }
            // Leaving out a cluster that the client may have would delete its list.
            let may_have = |name: &&String| match &self.sent_names {
                Some(sent) => sent.contains(*name),
                None => self.version != 0,
            };
            let kept = directory.denied_services().filter(may_have).cloned();
            let is_plain = |name: &String| name != WILDCARD && !name.starts_with(RESOURCE_URL);
            names.extend(lists.into_keys().chain(kept).filter(is_plain));
            self.names_version = Some(names_version);
        }
        if self.sent_names.as_ref() == Some(&names) {
            return None;
        }
        (self.version, self.known_version) = (version, 0);
        let former = self.sent_names.take().unwrap_or_default();
        Some(
            self.sent_names
                .insert(names)
                .difference(&former)
                .cloned()
                .collect(),
        )
    }

    /// A response of listeners or clusters has them all, since one that is left out is deleted.
    fn whole_set(&self, build: fn(&str) -> Any) -> Vec<Any> {
        let names = self.sent_names.iter().flatten();
        names.map(|name| build(name)).collect()
    }
}
