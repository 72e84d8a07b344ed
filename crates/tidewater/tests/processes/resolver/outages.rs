//! Answers while the store, the resolver or the fleet is down.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use nix::sys::signal::Signal;
use serde_json::Value;
use tidewater_client::{Operation, Txn};

use super::{Listeners, dig, saved_state, start, start_at};
use crate::{
    shortcuts::compact,
    support::{Background, TestCluster, eventually, prefix, spec, succeed, tidewater},
};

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
    cluster.expire("/services/").await;
    eventually(async || short.dig("api.service").contains("NXDOMAIN")).await;
    eventually(async || live_and_held(&long) == (0, 1)).await;
    cluster.run(&["drain", "api", "1", "--force"]);
    eventually(async || long.dig("api.service").contains("NXDOMAIN")).await;
}

#[tokio::test]
async fn a_service_that_stops_cleanly_is_not_held_even_by_a_resolver_that_was_down() {
    let cluster = TestCluster::start(1).await;
    let instance = register(&cluster, 1, "120s");
    let (absent, _) = start(&cluster, &[]);
    let (_present, at) = start(&cluster, &["--state-file=second"]);
    eventually(async || live_and_held(&at) == (1, 0)).await;
    eventually(async || saved_state(&cluster).contains("127.0.2.1\"")).await;
    drop(absent);
    instance.signal(Signal::SIGTERM);
    eventually(async || at.dig("api.service").contains("NXDOMAIN")).await;

    let (_returned, at) = start(&cluster, &[]);
    eventually(async || at.get("services/api").1["stale"] == false).await;
    assert_eq!(live_and_held(&at), (0, 0));
}

/// Takes every version of the list, and fails if the filter leaves fewer than `least` instances.
fn follow_tagged(at: Listeners, least: usize, stop: &mpsc::Receiver<()>) {
    let mut known = String::new();
    while stop.recv_timeout(Duration::ZERO) == Err(RecvTimeoutError::Timeout) {
        let (_, list) = at.get(&format!("services/api?tag=v2&wait=1s{known}"));
        assert!(
            list["instances"].as_array().unwrap().len() >= least,
            "{list}"
        );
        known = format!("&version={}", list["version"].as_str().unwrap());
    }
}

#[tokio::test]
async fn a_listing_never_shows_without_the_record_that_was_written_with_it() {
    let mut cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let move_to = async |port: u16| {
        let record = format!(r#"{{"address": "h", "port": {port}, "tags": ["v2"]}}"#);
        let txn = Txn::new()
            .then(Operation::put("/services/api/1", format!("h:{port}")))
            .then(Operation::put("/instances/api/1", record));
        eventually(async || client.txn(txn.clone()).await.is_ok()).await;
    };
    move_to(1).await;
    let (resolver, at) = start(&cluster, &[]);
    at.get("services/api?wait=50s");
    let (stop, stopped) = mpsc::channel();
    let consumer = thread::spawn(move || follow_tagged(at, 1, &stopped));
    for port in 2..8 {
        resolver.signal(Signal::SIGSTOP);
        cluster.kill(0).unwrap();
        cluster.start_all().await;
        move_to(port).await;
        resolver.signal(Signal::SIGCONT);
        eventually(async || at.get("services/api").1["instances"][0]["port"] == port).await;
    }
    for port in 8..500 {
        move_to(port).await;
    }
    drop(stop);
    consumer.join().unwrap();
}

/// Waits until `fleet` exits with `code`, and finds `back` of four instances.
async fn fleet_finds(cluster: &TestCluster, back: u64, code: i32) {
    eventually(async || {
        let output = cluster.tidewater(&["fleet", "--json"]).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        println!("{report}");
        let counts = &report["instances"];
        assert!(!output.status.success() || counts["back"] == 4);
        output.status.code() == Some(code) && counts["back"] == back && counts["expected"] == 4
    })
    .await;
}

#[tokio::test]
async fn fleet_and_a_filtered_list_stay_right_through_a_rolling_restart_and_two_blips() {
    let boot = |cluster: &TestCluster, host: u8, port: u16| {
        let (address, id) = (format!("127.0.2.{host}:{port}"), format!("--id={host}"));
        Background::start(
            cluster.tidewater(&["register", "api", &address, &id, "--tag=v2", "--ttl=6"]),
        )
    };
    let mut cluster = TestCluster::start(3).await;
    // In one revision, so that no slow starter passes for another's replacement.
    let puts = (1..=4).map(|host| Operation::put(format!("/services/api/{host}"), "booting:1"));
    cluster
        .client()
        .txn(puts.fold(Txn::new(), Txn::then))
        .await
        .unwrap();
    let mut instances: Vec<_> = (1..=4).map(|host| boot(&cluster, host, 80)).collect();
    let (_resolver, at) = start(&cluster, &[]);
    eventually(async || at.get("services/api?tag=v2").1["instances"][3].is_object()).await;
    let (stop, stopped) = mpsc::channel();
    // A hold ends when half are back.
    let consumer = thread::spawn(move || follow_tagged(at, 2, &stopped));

    for node in cluster.nodes() {
        cluster.terminate(node).unwrap();
        cluster.restart(node).unwrap();
        cluster.wait_for(node).await;
        fleet_finds(&cluster, 4, 0).await;
    }
    for port in [81, 82] {
        cluster.cut_power(&[0, 1, 2]).unwrap();
        instances.clear();
        cluster.start_all().await;
        fleet_finds(&cluster, 0, 3).await;
        instances.push(boot(&cluster, 1, port));
        eventually(async || live_and_held(&at) == (1, 3)).await;
        fleet_finds(&cluster, 1, 3).await;
    }
    instances.extend((2..=4).map(|host| boot(&cluster, host, 82)));
    fleet_finds(&cluster, 4, 0).await;
    eventually(async || live_and_held(&at) == (4, 0)).await;
    drop(stop);
    consumer.join().unwrap();
}

/// Writes the listings in one revision, each with an address of its own.
async fn list_together(cluster: &TestCluster, ids: &[&str]) {
    let put = |id| Operation::put(format!("/services/api/{id}"), format!("{id}:80"));
    let txn = ids.iter().map(put).fold(Txn::new(), Txn::then);
    cluster.client().txn(txn).await.unwrap();
}

/// Restarts the resolver once it has saved `expected`, and checks that it still answers so.
async fn restart_keeps(cluster: &TestCluster, resolver: Background, expected: (usize, usize)) {
    stop_once_saved(cluster, resolver, expected).await;
    start_gives(cluster, expected).await;
}

async fn stop_once_saved(cluster: &TestCluster, resolver: Background, expected: (usize, usize)) {
    let saved = |held| {
        saved_state(cluster)
            .matches(&format!("\"held\":{held}"))
            .count()
    };
    eventually(async || (saved(false), saved(true)) == expected).await;
    drop(resolver);
}

async fn start_gives(cluster: &TestCluster, expected: (usize, usize)) {
    let (_resolver, at) = start(cluster, &[]);
    eventually(async || at.get("services/api").1["stale"] == false).await;
    assert_eq!(live_and_held(&at), expected);
}

#[tokio::test]
async fn a_hold_that_follows_a_deployment_outlasts_a_takeover() {
    let mut cluster = TestCluster::start(3).await;
    list_together(&cluster, &["old1", "old2", "old3"]).await;
    let (_resolver, at) = start(&cluster, &[]);
    eventually(async || live_and_held(&at) == (3, 0)).await;
    // Dates are whole seconds, and instances that start together cannot replace each other.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.run(&["del", "/services/", "--prefix"]);
    list_together(&cluster, &["doomed1", "doomed2", "kept"]).await;
    cluster.expire("/services/api/doomed").await;
    eventually(async || live_and_held(&at) == (1, 2)).await;
    let survivor = cluster.client_of(&[0]);
    eventually(async || survivor.get("caught up").await.is_ok()).await;
    cluster.kill_together(&[1, 2]).unwrap();
    let survivors = format!("--survivors={}", cluster.peer_url(0));
    succeed(&mut tidewater(["takeover", "--no-rehearsal", &survivors]));
    eventually(async || survivor.put("/services/next/a", "a:80").await.is_ok()).await;
    eventually(async || at.get("services/next").1["instances"][0].is_object()).await;
    assert_eq!(live_and_held(&at), (1, 2));
}

/// Waits until the resolver has caught up with the departures that leave `live` instances.
async fn held_beside(at: &Listeners, live: usize) -> usize {
    let is_current = || at.get("services/api").1["stale"] == false;
    eventually(async || live_and_held(at).0 == live && is_current()).await;
    live_and_held(at).1
}

#[tokio::test]
async fn a_resolver_that_was_paused_or_stopped_counts_a_hold_from_its_return() {
    let miss_an_expiry = async |is_restarted: bool| {
        let cluster = TestCluster::start(1).await;
        list_together(&cluster, &["a"]).await;
        let (mut resolver, mut at) = start(&cluster, &["--hold=10s"]);
        eventually(async || saved_state(&cluster).contains("\"held\":false")).await;
        resolver.signal(Signal::SIGSTOP);
        cluster.expire("/services/").await;
        tokio::time::sleep(Duration::from_secs(12)).await;
        if is_restarted {
            drop(resolver);
            (resolver, at) = start(&cluster, &["--hold=10s"]);
        }
        resolver.signal(Signal::SIGCONT);
        assert_eq!(held_beside(&at, 0).await, 1, "restarted: {is_restarted}");
        eventually(async || live_and_held(&at) == (0, 0)).await;
    };
    tokio::join!(miss_an_expiry(false), miss_an_expiry(true));
}

#[tokio::test]
async fn a_hold_that_began_before_a_cut_starts_again_when_the_store_returns() {
    let cluster = TestCluster::start(1).await;
    list_together(&cluster, &["a"]).await;
    std::fs::write(
        cluster.dir().join("in"),
        "{{ service('api') | map(attribute='held') | list }}",
    )
    .unwrap();
    let mut render = cluster.tidewater(&["render", "in:out", "--watch", "--hold=12s"]);
    render.current_dir(cluster.dir());
    let _render = Background::start(render);
    let rendered = || {
        std::fs::read_to_string(cluster.dir().join("out"))
            .unwrap_or_default()
            .to_lowercase()
    };
    let (_resolver, at) = start(&cluster, &["--hold=12s"]);
    eventually(async || live_and_held(&at) == (1, 0) && rendered() == "[false]").await;
    cluster.expire("/services/").await;
    eventually(async || live_and_held(&at) == (0, 1) && rendered() == "[true]").await;

    cluster.pause(0).unwrap();
    tokio::time::sleep(Duration::from_secs(13)).await;
    cluster.resume(0).unwrap();
    let returned = std::time::Instant::now();

    let resolved = async {
        eventually(async || live_and_held(&at) == (0, 0)).await;
        returned.elapsed()
    };
    let written = async {
        eventually(async || rendered() == "[]").await;
        returned.elapsed()
    };
    let held = <[Duration; 2]>::from(tokio::join!(resolved, written));
    assert!(held.iter().all(|it| it.as_secs() >= 11), "{held:?}");
}

/// The pause outlasts `--hold` and the minute within which instances vanish together.
#[tokio::test]
async fn after_a_long_pause_only_those_that_vanished_together_are_held() {
    let cluster = TestCluster::start(1).await;
    list_together(&cluster, &["early", "kept", "late"]).await;
    cluster.run(&["put", "/services/web/a", "a:80"]);
    cluster.run(&["put", "/services/retired/a", "a:80"]);
    let template =
        "{% for it in ['api', 'web', 'retired'] %}{{ service(it) | length }}{% endfor %}";
    std::fs::write(cluster.dir().join("in"), template).unwrap();
    let mut render = cluster.tidewater(&["render", "in:out", "--watch", "--hold=10s"]);
    render.current_dir(cluster.dir());
    let render = Background::start(render);
    let counts = || std::fs::read_to_string(cluster.dir().join("out")).unwrap_or_default();
    let (resolver, at) = start(&cluster, &["--hold=10s"]);
    eventually(async || live_and_held(&at) == (3, 0) && counts() == "311").await;
    let signal_both = |signal| [&resolver, &render].map(|it| it.signal(signal));

    signal_both(Signal::SIGSTOP);
    cluster.run(&["del", "/services/retired/a"]);
    cluster.expire("/services/web/").await;
    cluster.expire("/services/api/early").await;
    tokio::time::sleep(Duration::from_secs(70)).await;
    cluster.expire("/services/api/late").await;
    signal_both(Signal::SIGCONT);

    assert_eq!(held_beside(&at, 1).await, 0);
    assert_eq!(at.get("services/web").1["instances"][0]["held"], true);
    eventually(async || counts() != "311").await;
    assert_eq!(counts(), "110");
    eventually(async || counts() == "100").await;
}

#[tokio::test]
async fn a_hold_that_follows_a_deployment_outlasts_a_restart_of_the_resolver() {
    let cluster = TestCluster::start(1).await;
    list_together(&cluster, &["doomed1", "doomed2", "old"]).await;
    let (resolver, at) = start(&cluster, &[]);
    eventually(async || live_and_held(&at) == (3, 0)).await;
    // Dates are whole seconds, and instances that start together cannot replace each other.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let deployment = Txn::new()
        .then(Operation::delete(prefix("/services/api/old")))
        .then(Operation::put("/services/api/renewed", "renewed:80"));
    cluster.client().txn(deployment).await.unwrap();
    cluster.expire("/services/api/doomed").await;
    stop_once_saved(&cluster, resolver, (1, 2)).await;
    start_gives(&cluster, (1, 2)).await;
    forget_saved_revisions(&cluster);
    start_gives(&cluster, (1, 2)).await;
}

/// Makes the state file one of 0.4.0, which has no revisions.
fn forget_saved_revisions(cluster: &TestCluster) {
    let path = cluster.dir().join("tidewater-resolver.state");
    let bytes = std::fs::read(&path).unwrap();
    let text = str::from_utf8(&bytes[..bytes.len() - 8]).unwrap();
    let (magic, json) = text.split_once('\n').unwrap();
    let json = json.replace("\"revision\":", "\"unknown\":");
    let checksum = xxhash_rust::xxh3::xxh3_64(json.as_bytes()).to_le_bytes();
    std::fs::write(
        path,
        [format!("{magic}\n{json}").as_bytes(), &checksum].concat(),
    )
    .unwrap();
}

#[tokio::test]
async fn a_hold_that_is_older_than_the_history_outlasts_a_restart_of_the_resolver() {
    let cluster = TestCluster::start(1).await;
    list_together(&cluster, &["a", "b", "c"]).await;
    let (resolver, at) = start(&cluster, &[]);
    eventually(async || live_and_held(&at) == (3, 0)).await;
    cluster.expire("/services/").await;
    eventually(async || live_and_held(&at) == (0, 3)).await;
    let client = cluster.client();
    compact(&client, client.list(prefix("/")).await.unwrap().revision).await;
    list_together(&cluster, &["new"]).await;
    restart_keeps(&cluster, resolver, (1, 2)).await;
}

#[tokio::test]
async fn a_hold_that_is_partly_in_the_history_outlasts_a_restart_of_the_resolver() {
    let cluster = TestCluster::start(1).await;
    list_together(&cluster, &["a", "b", "c", "d"]).await;
    let (resolver, at) = start(&cluster, &[]);
    eventually(async || live_and_held(&at) == (4, 0)).await;
    cluster.expire("/services/").await;
    list_together(&cluster, &["brief"]).await;
    eventually(async || live_and_held(&at) == (1, 3)).await;
    let client = cluster.client();
    compact(&client, client.list(prefix("/")).await.unwrap().revision).await;
    cluster.expire("/services/").await;
    restart_keeps(&cluster, resolver, (0, 4)).await;
}
