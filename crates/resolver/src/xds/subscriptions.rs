//! What one stream has asked for and has been sent. It takes the time as an argument, and does no I/O.
//!
//! xDS has no answer that means "not known yet". A list that the resolver cannot answer for is
//! therefore withheld, and the client keeps what it has. An empty assignment is never a guess.
//!
//! A response's version is the Unix time, in milliseconds, at which its lists were known to be
//! current. A client repeats that when it connects again, perhaps to a resolver that has only an
//! older saved file. Such a stale list is withheld too, so that the client does not go back in time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use tidewater_client::wire::{Code, Status};

use super::{
    messages::{Any, DiscoveryRequest, DiscoveryResponse},
    resources::{self, ResourceType, Target},
};
use crate::directory::{Directory, Freshness, Selection, Unanswerable};

const MAX_NAMES: usize = 10_000;
const TOO_MANY_NAMES: Status = Status::constant(
    Code::ResourceExhausted,
    "a stream may name at most 10000 resources of a type",
);
/// A response ends once this many instances have been filtered for it. That takes a few milliseconds,
/// and about 250 KiB.
pub(super) const FILTERED_PER_RESPONSE: usize = 8192;
const WILDCARD: &str = "*";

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
    known_at_ms: u64,
    /// The latest version that the client has had, from any resolver.
    version_ms: u64,
    /// The name after which the last response of assignments was cut short.
    cut_after: Option<String>,
}

struct Named {
    target: Target,
    /// The version of the list that was last sent on this stream.
    sent: Option<u64>,
    /// The version at which the client had this resource before the stream began, or zero.
    known_at_ms: u64,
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
        let known_at_ms = match self.by_type.contains_key(&resource_type) {
            true => 0,
            false => request.version_info.parse().unwrap_or(0),
        };
        let subscription = self.by_type.entry(resource_type).or_default();
        subscription.set_names(request.resource_names.into_iter().collect(), known_at_ms);
        Ok(())
    }

    /// Whether the last poll may have left something for the next.
    pub fn has_more(&self) -> bool {
        self.by_type.values().any(|it| it.cut_after.is_some())
    }

    /// The responses that the client is owed. `unix_time` is the same moment as `now`.
    pub fn poll_responses(
        &mut self,
        directory: &Directory,
        now: Instant,
        unix_time: Duration,
    ) -> Vec<DiscoveryResponse> {
        let mut responses = Vec::new();
        for (&resource_type, subscription) in &mut self.by_type {
            let resources = match resource_type {
                ResourceType::Assignment => {
                    subscription.changed_assignments(directory, now, unix_time)
                }
                _ => subscription.changed_set(resource_type, directory, now, unix_time),
            };
            if let Some(resources) = resources {
                self.responses_sent += 1;
                responses.push(DiscoveryResponse {
                    version_info: subscription.version_ms.to_string(),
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
    fn set_names(&mut self, mut names: BTreeSet<String>, known_at_ms: u64) {
        self.version_ms = self.version_ms.max(known_at_ms);
        self.known_at_ms = self.known_at_ms.max(known_at_ms);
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
                        known_at_ms,
                    },
                );
            }
        }
    }

    /// A response of assignments need have only those that changed, and need not have them all.
    fn changed_assignments(
        &mut self,
        directory: &Directory,
        now: Instant,
        unix_time: Duration,
    ) -> Option<Vec<Any>> {
        let (mut changed, mut filtered) = (Vec::new(), 0);
        // It goes on where it stopped, or a list that keeps changing would starve the later names.
        let cut_after = self.cut_after.take();
        let (done, rest): (Vec<_>, Vec<_>) =
            (self.named.iter_mut()).partition(|(name, _)| Some(*name) <= cut_after.as_ref());
        for (name, named) in rest.into_iter().chain(done) {
            let Ok(found) = directory.find(named.target.kind, &named.target.name, now) else {
                continue;
            };
            let current_at_ms = current_at_ms(found.freshness, unix_time);
            let would_go_back = found.freshness.is_stale && current_at_ms < named.known_at_ms;
            let version = found.list.version();
            if !would_go_back && named.sent.replace(version) != Some(version) {
                self.version_ms = self.version_ms.max(current_at_ms);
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

    /// A response of listeners or clusters has them all, since one that is left out is deleted.
    fn changed_set(
        &mut self,
        resource_type: ResourceType,
        directory: &Directory,
        now: Instant,
        unix_time: Duration,
    ) -> Option<Vec<Any>> {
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
        let mut version_ms = unix_time.as_millis() as u64;
        if self.is_wildcard && resource_type == ResourceType::Cluster {
            let Selection { lists, freshness } = Selection::all(directory, now).ok()?;
            version_ms = current_at_ms(freshness, unix_time);
            if freshness.is_stale && version_ms < self.known_at_ms {
                return None;
            }
            names.extend(lists.into_keys().filter(|name| name != WILDCARD));
            self.names_version = Some(names_version);
        }
        if self.sent_names.as_ref() == Some(&names) {
            return None;
        }
        (self.version_ms, self.known_at_ms) = (version_ms, 0);
        let build = match resource_type {
            ResourceType::Listener => resources::listener,
            _ => resources::cluster,
        };
        Some(
            self.sent_names
                .insert(names)
                .iter()
                .map(|name| build(name))
                .collect(),
        )
    }
}

/// The Unix time at which a list was known to be current. One that is not stale has each change
/// within moments, whatever its confirmed age.
fn current_at_ms(freshness: Freshness, unix_time: Duration) -> u64 {
    let stale_for = freshness.is_stale.then_some(freshness.age);
    unix_time
        .saturating_sub(stale_for.unwrap_or_default())
        .as_millis() as u64
}
