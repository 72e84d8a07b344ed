//! Answers while the store, the resolver or the fleet is down.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use super::{Listeners, dig, saved_state, start, start_at};
use crate::support::{Background, TestCluster, eventually, prefix, spec};

fn register(cluster: &TestCluster, id: u8, ttl: &str) -> Background {
    Background::start(cluster.tidewater(&[
        "register",
        "api",
        &format!("127.0.2.{id}:80"),
        "--ttl",
        ttl,
    ]))
}

/// How many of the listed instances are live, and how many are held.
fn live_and_held(at: &Listeners) -> (usize, usize) {
    let (_, list) = at.get("services/api");
    let instances = list["instances"].as_array().map_or(&[][..], Vec::as_slice);
    let held = instances
        .iter()
        .filter(|instance| instance["held"] == true)
        .count();
    (instances.len() - held, held)
}

/// Asks in every way until `stop` is dropped, and fails on any answer that lacks instances. Returns
/// the number of answers.
fn consume(at: Listeners, stop: &mpsc::Receiver<()>) -> usize {
    let mut answers = 0;
    while stop.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
        for kind in ["A", "SRV +tcp"] {
            let reply = dig(
                at.dns,
                &format!("+tries=1 +time=1 api.service.tidewater.internal {kind}"),
            );
            if reply.contains("status:") {
                assert!(reply.contains("ANSWER SECTION"), "{reply}");
                answers += 1;
            }
        }
        for (path, first) in [("services/api", "/instances/0"), ("prometheus", "/0")] {
            let (status, body) = at.get(path);
            if status != 0 {
                assert!(body.pointer(first).is_some(), "{path}: {status} {body}");
                answers += 1;
            }
        }
    }
    answers
}

#[tokio::test]
async fn no_consumer_gets_an_empty_list_through_a_power_cut() {
    let mut cluster = TestCluster::start(3).await;
    let fleet: Vec<_> = (1..=6).map(|id| register(&cluster, id, "5s")).collect();
    let (resolver, at) = start(&cluster, &[]);
    eventually(async || saved_state(&cluster).matches("\"address\"").count() == 6).await;
    let (stop, stopped) = mpsc::channel();
    let consumer = thread::spawn(move || consume(at, &stopped));

    cluster.cut_power(&[0, 1, 2]).unwrap();
    drop((fleet, resolver));

    // The resolver is back first, and has only its file.
    let (resolver, _) = start_at(&cluster, at.dns, at.http, &[]);
    assert_eq!(live_and_held(&at), (6, 0));
    let (_, list) = at.get("services/api");
    assert!(
        list["stale"] == true && list["age_seconds"].as_f64() > Some(0.0),
        "{list}"
    );
    let reply = at.dig("api.service");
    assert!(reply.contains("(Stale Answer): (age="), "{reply}");

    // The store is back, and every lease expires before the fleet has booted.
    cluster.start_all().await;
    let client = cluster.client();
    eventually(async || {
        client
            .list(prefix("/services/"))
            .await
            .unwrap()
            .entries
            .is_empty()
    })
    .await;
    eventually(async || {
        at.get("services/api").1["held_for_seconds"].is_number() && live_and_held(&at) == (0, 6)
    })
    .await;

    // The resolver crashes during the hold, and then reads a store that has no instance.
    eventually(async || saved_state(&cluster).matches("\"held\":true").count() == 6).await;
    drop(resolver);
    let (_resolver, _) = start_at(&cluster, at.dns, at.http, &[]);
    eventually(async || at.get("services/api").1["stale"] == false).await;
    assert_eq!(live_and_held(&at), (0, 6));
    assert!(at.records("api.service", "TXT")[0].contains("held-for="));

    // The fleet returns at new addresses. The first instance does not get all the traffic.
    let _first = register(&cluster, 11, "120s");
    eventually(async || live_and_held(&at) == (1, 5)).await;
    let _rest: Vec<_> = (12..=16).map(|id| register(&cluster, id, "120s")).collect();
    let addresses: Vec<_> = (11..=16).map(|id| format!("127.0.2.{id}")).collect();
    eventually(async || at.records("api.service", "A") == addresses).await;

    drop(stop);
    assert!(consumer.join().unwrap() > 0);
}

#[tokio::test]
async fn without_store_or_file_the_answer_is_a_failure_and_not_an_empty_list() {
    let mut cluster = TestCluster::stopped(spec(1));
    let (_resolver, at) = start(&cluster, &[]);
    assert!(at.dig("api.service").contains("status: SERVFAIL"));
    for path in [
        "services/api",
        "services",
        "leaders/ledger",
        "prometheus",
        "status",
    ] {
        assert_eq!(at.get(path).0, 503, "{path}");
    }
    cluster.start_all().await;
    eventually(async || at.get("status").0 == 200).await;
    assert!(at.dig("api.service").contains("status: NXDOMAIN"));
}

#[tokio::test]
async fn a_hold_ends_after_its_time_or_with_a_drain() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "/services/api/1", "127.0.0.2:80"]);
    let (_first, long) = start(&cluster, &[]);
    let (_second, short) = start(&cluster, &["--hold=1s", "--state-file=second"]);
    eventually(async || [long, short].iter().all(|at| live_and_held(at) == (1, 0))).await;
    cluster.run(&["del", "/services/api/1"]);
    eventually(async || short.dig("api.service").contains("NXDOMAIN")).await;
    eventually(async || live_and_held(&long) == (0, 1)).await;
    cluster.run(&["drain", "api", "1", "--force"]);
    eventually(async || long.dig("api.service").contains("NXDOMAIN")).await;
}
