//! `profile`, `drill --like` and `--find-limit`.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Stdio,
    time::Duration,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use tidewater_client::{
    KeyRange, Plan,
    wire::{Method, pb},
};
use tokio::task::spawn_blocking;

use crate::{
    drill::verdicts::{leader, outcome, until},
    support::{
        TestCluster, eventually, fail, heed_signals, prefix, spec, status, succeed, tidewater,
    },
};

const FLEET: &str = r#"
instances = 12
services = 3
candidates = 4
key-bytes = 30
config = { keys = 20, bytes = 100 }
data = { keys = 50, bytes = 500 }
writes = { per-second = 5, bytes = 100 }
[each-instance]
client = "etcd-go"
endpoints = 1
ttl = 6
keys = 5
bytes = 200
service-watches = 4
config-watches = 2
events-per-second = 1
"#;

fn like(folder: &Path, profile: &str, options: &str) -> std::process::Command {
    let file = tempfile::NamedTempFile::new_in(folder).unwrap();
    fs::write(&file, profile).unwrap();
    let timing = "--warm-up 0.2 --ramp 0.5 --patience 10 --seed 1";
    let mut command = tidewater(format!("drill {timing} {options} --like").split_whitespace());
    command.arg(file.keep().unwrap().1);
    command
}

async fn until_advertised(cluster: &TestCluster) {
    for node in cluster.nodes() {
        let client = cluster.client_of(&[node]);
        eventually(async || {
            let list: pb::MemberListResponse = client.read(Method::MemberList, &()).await.unwrap();
            list.members.iter().all(|it| !it.client_ur_ls.is_empty())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_is_described_through_a_failover_and_its_cluster_is_not_searched() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client();
    until_advertised(&cluster).await;
    let complaint = fail(&mut cluster.tidewater(&["profile"]), 1);
    assert!(complaint.contains("no fleet"), "{complaint}");

    for number in 0..10 {
        let (config, data) = (
            format!("/secret/config/{number}"),
            format!("/secret/data/{number}"),
        );
        client.put(config, [b'x'; 84]).await.unwrap();
        client.put(data, [b'x'; 986]).await.unwrap();
    }
    let mut fleet = Vec::new();
    for number in 10..22 {
        let service = |number: u32| format!("/secret/s{}/", number % 3);
        let mut plan = Plan::new(Duration::from_secs(9))
            .key(format!("{}{number}", service(number)), [b'x'; 187])
            .key(format!("/secret/up/{number}"), [b'x'; 187])
            .follow(KeyRange::prefix(service(number + 1).into()))
            .follow(KeyRange::prefix(service(number + 2).into()))
            .follow(KeyRange::Key("/secret/config/0".into()));
        if number < 14 {
            plan = plan.elect("/secret/election", "secret");
        }
        fleet.push(cluster.client().join(plan).await.unwrap());
    }

    let mut profile = cluster.tidewater(&["profile", "--interval=5", "--timeout=1m"]);
    let (node, mut child) = (
        leader(&cluster).await,
        profile
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut progress = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(progress.next().unwrap().unwrap().contains("counting"));
    client.put("/secret/config/0", [b'y'; 84]).await.unwrap();
    cluster.kill(node).unwrap();
    let (code, profile) = outcome(child).await;
    assert_eq!(code, Some(0), "{:?}", Vec::from_iter(progress));
    let settings = profile
        .lines()
        .filter_map(|line| Some(line.split_once('#')?.0.trim()));
    let settings =
        Vec::from_iter(settings.filter(|it| !it.is_empty() && !it.starts_with("key-bytes")));
    let expected = "instances = 12, services = 3, candidates = 4, client = \"attach\", endpoints = 1, ttl = 9, \
        keys = 2, bytes = 200, service-watches = 2, config-watches = 1, events-per-second = 0.20, \
        keys = 10, bytes = 100, keys = 10, bytes = 1000, per-second = 0.0, bytes = 0";
    assert_eq!(settings.join(", "), expected);
    assert!(!profile.contains("secret"));

    let revision = async || client.list(prefix("")).await.unwrap().revision;
    let (before, options) = (
        revision().await,
        format!("--find-limit --endpoints {}", cluster.endpoints().join(",")),
    );
    let complaint = fail(&mut like(cluster.dir(), &profile, &options), 1);
    assert!(
        complaint.contains("other users (leases: 12, watches: "),
        "{complaint}"
    );
    assert_eq!(revision().await, before);
}

#[test]
fn a_fleet_that_would_fill_the_quota_is_not_loaded() {
    let folder = tempfile::tempdir().unwrap();
    let server = format!(
        "{} serve --quota-backend-bytes 4000000",
        env!("CARGO_BIN_EXE_tidewater")
    );
    for (usual, large) in [
        ("keys = 20, bytes = 100", "keys = 10000, bytes = 1000"),
        (
            "per-second = 5, bytes = 100",
            "per-second = 5, bytes = 1000000",
        ),
    ] {
        let profile = FLEET.replace(usual, large);
        let output = like(folder.path(), &profile, "blip --find-limit --nodes 1")
            .args(["--server", &server])
            .output()
            .unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(
            report.contains("First to run out: the data quota"),
            "{report}"
        );
        assert!(
            !String::from_utf8_lossy(&output.stderr).contains("loading"),
            "{output:?}"
        );
    }

    let complaint = fail(
        &mut like(folder.path(), &FLEET.replace("ttl = 6", "ttl = 1"), ""),
        1,
    );
    assert!(complaint.contains("each-instance.ttl is 1"), "{complaint}");
}

#[tokio::test]
async fn every_client_plays_a_fleet_with_few_candidates_and_one_with_nothing_but_locks() {
    let mut bare = FLEET
        .replace("candidates = 4", "candidates = 8")
        .replace("keys = 5\n", "keys = 0\n");
    for setting in ["watches = 4", "watches = 2", "events-per-second = 1"] {
        bare = bare.replace(setting, &format!("{}0", &setting[..setting.len() - 1]));
    }
    let (folder, mut runs) = (tempfile::tempdir().unwrap(), Vec::new());
    for client in ["other", "library", "attach"] {
        for profile in [FLEET, &bare] {
            let mut command = like(
                folder.path(),
                &profile.replace("etcd-go", client),
                "--nodes 1 --cores-per-node 0",
            );
            runs.push(spawn_blocking(move || succeed(&mut command)));
        }
    }
    for run in runs {
        assert!(run.await.unwrap().contains("\nPASSED blip of 12 instances"));
    }
}

/// Its members have said where they serve, and no starved one begins an election.
async fn calm_cluster() -> TestCluster {
    let mut cluster = TestCluster::stopped(spec(3));
    cluster
        .extra_flags_mut()
        .push("--election-timeout=20000".into());
    cluster.start_all().await;
    until_advertised(&cluster).await;
    cluster
}

#[tokio::test]
async fn a_watch_on_an_unlisted_node_forbids_a_search() {
    let cluster = calm_cluster().await;
    let client = cluster.client_of(&[2]);
    let _watch = client.watch(prefix("/"), Default::default()).await.unwrap();
    let options = format!(
        "blip --find-limit --up-to 1 --endpoints {}",
        cluster.client_url(0)
    );
    let complaint = fail(&mut like(cluster.dir(), FLEET, &options), 1);
    assert!(
        complaint.contains("other users (watches: 1)"),
        "{complaint}"
    );
}

#[tokio::test]
async fn a_search_waits_for_a_node_that_is_down_and_cleans_up_when_interrupted() {
    let mut cluster = calm_cluster().await;
    let follower = (leader(&cluster).await + 1) % 3;
    cluster.kill(follower).unwrap();
    let options = format!("--find-limit --endpoints {}", cluster.endpoints().join(","));
    let mut search = like(cluster.dir(), FLEET, &options);
    heed_signals(&mut search);
    let search = until(search, "start 1 of the nodes that are down").await;
    let client = cluster.client();
    let keys = async || client.list(prefix("")).await.unwrap().entries.len();
    assert_eq!(keys().await, 0);
    cluster.restart(follower).unwrap();
    // More than its data and config, so the fleet has begun to register.
    eventually(async || keys().await > 80).await;
    kill(Pid::from_raw(search.id() as i32), Signal::SIGINT).unwrap();
    assert_eq!(outcome(search).await.0, Some(1));
    assert_eq!(keys().await, 0);
}

#[tokio::test]
async fn a_search_asks_for_a_bare_majority_and_leaves_nothing_behind() {
    let mut cluster = calm_cluster().await;
    let (json, html) = (cluster.dir().join("r.json"), cluster.dir().join("r.html"));
    let options = format!(
        "--find-limit --instances 15 --up-to 1 --ready-within 30 --endpoints {}",
        cluster.endpoints().join(",")
    );
    let mut command = like(
        cluster.dir(),
        &FLEET.replace("endpoints = 1", "endpoints = 2"),
        &options,
    );
    command.arg("--json").arg(&json).arg("--html").arg(&html);
    let search = until(command, "stop 1 of the followers now").await;
    let follower = (leader(&cluster).await + 1) % 3;
    cluster.kill(follower).unwrap();
    let (code, report) = outcome(search).await;
    assert_eq!(code, Some(0), "{report}");
    assert_eq!(
        report.matches("HOLDS at least 1.00 times").count(),
        2,
        "{report}"
    );

    let found: Value = serde_json::from_slice(&fs::read(json).unwrap()).unwrap();
    assert_eq!(
        (&found[1]["workload"], &found[1]["is_limit"]),
        (&"two-down".into(), &false.into())
    );
    let uses = found[1]["trials"][0]["uses"].as_array().unwrap();
    for resource in [
        "quota",
        "descriptors",
        "memory",
        "cpu",
        "client_thread",
        "link",
        "disk",
        "apply",
    ] {
        assert!(
            uses.iter().any(|it| it["resource"] == resource),
            "{resource}"
        );
    }
    assert!(fs::read_to_string(html).unwrap().contains("<circle"));

    let client = cluster.client();
    let list: pb::LeaseLeasesResponse = client.read(Method::LeaseLeases, &()).await.unwrap();
    assert_eq!(
        (list.leases.len(), status(&client).await.node.unwrap().keys),
        (0, 0)
    );
}
