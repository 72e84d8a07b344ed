//! The protocol's rules, without sockets. `tests/go/discovery` runs a real gRPC client.

use std::time::{Duration, Instant};

use prost::Message;

use super::{
    DiscoveryRequest,
    ResourceType::{self, Assignment, Cluster, Listener},
    Subscriptions,
    messages::{self, ClusterLoadAssignment},
    subscriptions::FILTERED_PER_RESPONSE,
};
use crate::{
    Scope,
    decoders::{directory_with, unloaded_directory, xds_request},
    directory::{Directory, Unanswerable},
};

/// That of the samples' lists.
const REVISION: i64 = 1000;

struct Stream {
    subscriptions: Subscriptions,
    start: Instant,
    elapsed: Duration,
}

impl Stream {
    fn new() -> Self {
        Self {
            subscriptions: Subscriptions::default(),
            start: Instant::now(),
            elapsed: Duration::ZERO,
        }
    }

    fn ask(&mut self, resource_type: ResourceType, names: &[&str]) -> &mut Self {
        self.subscriptions
            .handle_request(xds_request(resource_type, names))
            .unwrap();
        self
    }

    /// Each response in brackets, with its resources' names and its assignments' addresses.
    fn receive(&mut self, directory: &Directory) -> String {
        let responses = self
            .subscriptions
            .poll_responses(directory, self.start + self.elapsed);
        let texts = responses.iter().map(|response| {
            let resources: Vec<_> = response.resources.iter().map(describe).collect();
            format!("[{}]", resources.join(", "))
        });
        texts.collect()
    }
}

fn describe(resource: &messages::Any) -> String {
    if resource.type_url != Assignment.url() {
        return messages::Listener::decode(&*resource.value).unwrap().name;
    }
    let assignment = ClusterLoadAssignment::decode(&*resource.value).unwrap();
    let endpoints = assignment.endpoints.iter().flat_map(|it| &it.lb_endpoints);
    endpoints.fold(assignment.cluster_name, |text, it| {
        let socket = &it.endpoint.address.socket_address;
        format!("{text} {}:{}", socket.address, socket.port_value)
    })
}

#[test]
fn nothing_is_called_empty_or_absent_before_the_store_has_been_read() {
    let mut stream = Stream::new();
    stream.ask(Cluster, &[]).ask(Assignment, &["api", "none"]);
    assert_eq!(stream.receive(&unloaded_directory()), "");
    assert_eq!(
        stream
            .ask(Listener, &["api"])
            .receive(&unloaded_directory()),
        "[api]"
    );
    let directory = directory_with("api", ["10.0.0.1:80"], stream.start);
    assert_eq!(stream.receive(&directory), "[api][api 10.0.0.1:80, none]");
}

#[test]
fn a_resource_is_sent_again_only_if_it_changed_or_was_subscribed_to_again() {
    for (resource_type, sent) in [(Assignment, "[api 10.0.0.1:80]"), (Cluster, "[api]")] {
        let mut stream = Stream::new();
        let directory = directory_with("api", ["10.0.0.1:80"], stream.start);
        let names = ["api", "api/tga=v2"];
        assert_eq!(stream.ask(resource_type, &names).receive(&directory), sent);
        assert_eq!(stream.ask(resource_type, &names).receive(&directory), "");
        stream.ask(resource_type, &[]).ask(resource_type, &names);
        assert_eq!(stream.receive(&directory), sent);
        assert!(
            !stream
                .ask(resource_type, &[])
                .receive(&directory)
                .contains("api")
        );
    }
}

#[test]
fn instances_that_a_client_would_reject_are_left_out() {
    let mut stream = Stream::new();
    let addresses = [
        "10.0.0.1:80",
        "[::ffff:10.0.0.1]:80",
        "10.0.0.2",
        "db.example:80",
    ];
    let directory = directory_with("api", addresses, stream.start);
    stream.ask(Assignment, &["api", "api/tag=v2"]);
    assert_eq!(stream.receive(&directory), "[api 10.0.0.1:80, api/tag=v2]");
}

#[test]
fn a_client_that_connects_again_gets_no_stale_list_older_than_its_own() {
    for (known, from_stale) in [(REVISION + 1, ""), (REVISION, "[api 10.0.0.1:80]")] {
        let mut stream = Stream::new();
        let request = DiscoveryRequest {
            version_info: known.to_string(),
            ..xds_request(Assignment, &["api"])
        };
        stream.subscriptions.handle_request(request).unwrap();
        stream.elapsed = Duration::from_secs(60);
        let stale = directory_with("api", ["10.0.0.1:80"], stream.start);
        assert_eq!(stream.receive(&stale), from_stale);
        let fresh = directory_with("api", ["10.0.0.2:80"], stream.start + stream.elapsed);
        assert_eq!(stream.receive(&fresh), "[api 10.0.0.2:80]");
    }
}

#[test]
fn an_older_stale_copy_deletes_no_cluster_from_a_client_that_connects_again() {
    for (known, from_stale) in [(REVISION + 1, ""), (REVISION, "[old]")] {
        let mut stream = Stream::new();
        let request = DiscoveryRequest {
            version_info: known.to_string(),
            ..xds_request(Cluster, &[])
        };
        stream.subscriptions.handle_request(request).unwrap();
        stream.elapsed = Duration::from_secs(60);
        let directory = directory_with("old", ["10.0.0.1:80"], stream.start);
        assert_eq!(stream.receive(&directory), from_stale);
        for (service, sent) in [("new", "[new]"), ("new", ""), ("newer", "[newer]")] {
            let fresh = directory_with(service, ["10.0.0.2:80"], stream.start + stream.elapsed);
            directory.publish(0, (*fresh.sections().next().unwrap().1).clone());
            assert_eq!(stream.receive(&directory), sent);
        }
    }
}

#[test]
fn many_filters_of_a_large_list_are_sent_a_few_at_a_time_and_none_starves() {
    let mut stream = Stream::new();
    let start = stream.start;
    let directory_on = |host| {
        let ports = 1..=FILTERED_PER_RESPONSE / 2;
        directory_with("api", ports.map(|port| format!("{host}:{port}")), start)
    };
    stream.ask(Assignment, &["api/tag=a", "api/tag=b", "api/tag=c"]);
    assert_eq!(
        stream.receive(&directory_on("10.0.0.1")),
        "[api/tag=a, api/tag=b]"
    );
    let directory = directory_on("10.0.0.2");
    assert_eq!(stream.receive(&directory), "[api/tag=c, api/tag=a]");
    assert!(stream.subscriptions.has_more());
    assert_eq!(stream.receive(&directory), "[api/tag=b]");
    assert!(!stream.subscriptions.has_more());
}

#[test]
fn a_new_cluster_gets_its_list_although_the_client_has_that_already() {
    let mut stream = Stream::new();
    let directory = directory_with("api", ["10.0.0.1:80"], stream.start);
    stream.ask(Assignment, &["api"]).receive(&directory);
    let sent = stream.ask(Cluster, &[]).receive(&directory);
    assert_eq!(sent, "[api][api 10.0.0.1:80]");
}

#[test]
fn a_name_that_envoy_would_parse_is_no_cluster() {
    let mut stream = Stream::new();
    let directory = directory_with("xdstp:x", ["10.0.0.1:80"], stream.start);
    assert_eq!(stream.ask(Cluster, &[]).receive(&directory), "[]");
}

#[test]
fn a_denied_service_stays_a_cluster_only_for_a_client_that_may_have_it() {
    let [mut early, mut returning, mut new] = [(); 3].map(|()| Stream::new());
    let scopes = ["a", "b"].map(|name| Scope::Service(name.into()));
    let directory = Directory::new(&scopes, Duration::MAX).unwrap();
    for (index, name) in ["a", "b"].into_iter().enumerate() {
        let loaded = directory_with(name, ["10.0.0.1:80"], new.start);
        directory.publish(index, (*loaded.sections().next().unwrap().1).clone());
    }
    assert_eq!(early.ask(Cluster, &[]).receive(&directory), "[a, b]");
    directory.publish(1, Err(Unanswerable::Denied));
    assert_eq!(early.receive(&directory), "");
    assert_eq!(new.ask(Cluster, &[]).receive(&directory), "[a]");
    let request = DiscoveryRequest {
        version_info: REVISION.to_string(),
        ..xds_request(Cluster, &[])
    };
    returning.subscriptions.handle_request(request).unwrap();
    assert_eq!(returning.receive(&directory), "[a, b]");
}
