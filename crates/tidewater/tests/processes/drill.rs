//! The drill end to end, on fleets too small to load anything.

mod client;
pub mod verdicts;

use std::{fs, process::Command};

use serde_json::Value;

use crate::support::{
    Background, TestCluster, eventually, fail, json_lines, prefix, succeed, tidewater,
};

const SMALL: &str = "--instances 20 --services 2 --config-keys 30 --warm-up 0.2 --ramp 0.5 \
                     --ttl 6 --duration 1 --patience 10 --clients 4 --seed 1";

fn drill(options: &str) -> Command {
    let mut command = tidewater(["drill"]);
    let small: Vec<_> = SMALL.split_whitespace().collect();
    let unless_given = |flag: &&[&str]| !options.split_whitespace().any(|word| word == flag[0]);
    command
        .args(small.chunks(2).filter(unless_given).flatten())
        .args(options.split_whitespace());
    command
}

fn passes(options: &str) -> usize {
    succeed(&mut drill(options)).matches("\nPASSED ").count()
}

#[test]
fn a_blip_passes_every_check_and_writes_its_reports() {
    let dir = tempfile::tempdir().unwrap();
    let (json, html) = (dir.path().join("r.json"), dir.path().join("r.html"));
    let mut command = drill("blip --nodes 1 --generators 2");
    let starts = dir.path().join("starts.csv");
    command.arg("--starts").arg(&starts);
    succeed(command.arg("--json").arg(&json).arg("--html").arg(&html));

    let reports: Value = serde_json::from_slice(&fs::read(json).unwrap()).unwrap();
    let checks = reports[0]["checks"].as_array().unwrap();
    let examined =
        |name| checks.iter().find(|check| check["name"] == name).unwrap()["examined"].clone();
    // Two fleets of 20, each instance watching the global key, 2 services and 11 config keys.
    assert_eq!(examined("watches are in order, without gaps"), 2 * 20 * 14);
    assert_eq!(examined("dead sessions expired"), 20);
    assert_eq!(examined("one leader at a time"), 2 * 2);
    let last_second = reports[0]["timeline"].as_array().unwrap().last().unwrap();
    assert_eq!(last_second["ready"], 20);
    assert_eq!(last_second["leaderships"], 2);
    assert!(fs::read_to_string(html).unwrap().contains("<polyline"));

    let starts = fs::read_to_string(starts).unwrap();
    let (header, rows) = starts.split_once('\n').unwrap();
    assert_eq!(rows.lines().count(), 20);
    for row in rows.lines() {
        let times = row.strip_prefix("blip,0,").unwrap().split(',');
        let times: Vec<u64> = times.map(|time| time.parse().unwrap()).collect();
        assert_eq!(times.len() + 2, header.split(',').count());
        assert!(times.is_sorted(), "{row}");
    }
}

#[tokio::test]
async fn a_nodes_log_is_structured_and_a_blip_adds_no_line_for_each_client() {
    let cluster = TestCluster::start(1).await;
    let log = || json_lines(&fs::read_to_string(cluster.log_path(0)).unwrap());
    let before = log().len();
    let options = format!("blip --endpoints {}", cluster.client_url(0));
    assert_eq!(passes(&options), 1);

    let lines = log();
    for field in ["timestamp", "level", "message"] {
        assert!(lines.iter().all(|line| line[field].is_string()), "{field}");
    }
    // 40 instances connected, and 20 of them were reset and expired.
    assert!(before > 0 && lines.len() - before < 10, "{lines:#?}");
}

#[test]
fn the_quick_start_passes_the_same_checks_through_a_blip_and_a_failover() {
    let report = succeed(&mut drill(
        "blip failover --nodes 3 --start quick --fault-at 0.2",
    ));
    let verdict = "of 20 instances with the quick start";
    assert_eq!(report.matches(verdict).count(), 2, "{report}");
    assert!(report.contains("txn, watches"), "{report}");

    let complaint = fail(&mut drill("--start quick --campaign call --nodes 1"), 1);
    assert!(complaint.contains("--start quick cannot"), "{complaint}");
}

#[test]
fn attach_passes_them_too_and_every_state_of_its_views_is_judged() {
    let report = succeed(&mut drill(
        "blip failover --nodes 3 --start attach --patient --values json --fault-at 0.2",
    ));
    let verdict = "of 20 instances with Attach";
    assert_eq!(report.matches(verdict).count(), 2, "{report}");
}

#[test]
fn an_unusual_fleet_survives_a_silent_blip() {
    let shape = "--campaign call --stream-per-watch --key-style deep --service-skew 1 --waves 2 \
                 --patient --values json";
    assert_eq!(passes(&format!("blip-silent --nodes 1 {shape}")), 1);
}

#[test]
fn clients_that_use_every_node_come_through_a_late_store_and_slow_commits() {
    let report = succeed(&mut drill(
        "late-store slow-commits --nodes 3 --go-client 3 --outage 1",
    ));
    assert_eq!(report.matches("\nPASSED ").count(), 2, "{report}");
    for figure in [
        "calls that timed out",
        "all ready, after serving began",
        "steal",
    ] {
        assert!(report.contains(figure), "{report}");
    }
    // No put can be quicker than the relay lets a commit be.
    let line = report
        .lines()
        .rfind(|line| line.contains("put p50"))
        .unwrap();
    let put_ms: f64 = line.split_whitespace().nth(2).unwrap().parse().unwrap();
    assert!(put_ms >= 130.0, "{line}");
}

/// Runs a workload that must pass, and returns the figure of that name.
fn figure_of(options: &str, name: &str) -> f64 {
    let report = succeed(&mut drill(options));
    let figure = || {
        report
            .split_once(name)?
            .1
            .split_whitespace()
            .next()?
            .parse()
            .ok()
    };
    figure().unwrap_or_else(|| panic!("{name} is missing from {report}"))
}

#[test]
fn after_a_failover_a_quick_start_costs_fewer_writes_than_a_stock_one() {
    let writes = |start| {
        let options = format!("steady --nodes 3 --after-failover --start {start}");
        figure_of(&options, "writes to an instance")
    };
    // The stock start alone awaits 21 answers in turn.
    let (stock, quick) = (writes("stock"), writes("quick"));
    assert!(
        stock >= 21.0 && (3.0..stock).contains(&quick),
        "{stock}, {quick}"
    );
}

#[test]
fn a_leader_that_hears_no_peer_is_replaced() {
    assert!(
        figure_of(
            "one-way-cut --nodes 3 --fault-at 0.2",
            "the leader gave way"
        ) > 0.0
    );
}

#[test]
fn a_stuttering_leader_is_replaced() {
    assert!(
        figure_of(
            "stuttering-leader --nodes 3 --fault-at 0.2",
            "the leader gave way"
        ) > 0.0
    );
}

#[test]
fn a_longer_path_delays_commits_and_causes_no_election() {
    assert!(figure_of("longer-path --nodes 3", "put p50") >= 65.0);
}

#[test]
fn a_fleet_comes_through_a_power_cut() {
    let report = succeed(&mut drill("power-cut --nodes 1 --outage 0.5"));
    assert!(
        report.contains("\nPASSED ") && report.contains("leaders back"),
        "{report}"
    );
}

#[test]
fn a_fleet_runs_through_compaction_and_catch_up() {
    assert_eq!(passes("catch-up steady --nodes 1 --history 3000"), 2);
}

#[test]
fn a_fleet_runs_through_a_backup_and_a_restart_of_every_node() {
    let report = succeed(&mut drill("backup rolling-restart --nodes 3"));
    assert_eq!(report.matches("\nPASSED ").count(), 2, "{report}");
    assert_eq!(report.matches("put p99, meanwhile").count(), 2, "{report}");
}

#[test]
fn clients_resume_on_a_wiped_node_and_a_fleet_outlives_a_cold_blackout() {
    let options = "rebuild blackout --nodes 3 --history 3000 --cold-cache";
    assert_eq!(passes(options), 2);
}

#[test]
fn certificates_are_issued_for_a_secure_blip() {
    assert_eq!(passes("blip-secure --nodes 1 --key-style uuid"), 1);
}

#[tokio::test]
async fn a_split_drill_leaves_a_given_cluster_as_it_found_it() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    client.put("/services/mine", "precious").await.unwrap();
    // A node that is never started lends its free address.
    let spare = TestCluster::stopped(crate::support::spec(1));
    let (meeting, endpoints) = (spare.client_address(0), cluster.client_url(0));
    let role = |role: String| drill(&format!("steady --endpoints {endpoints} {role}"));

    let generators =
        [1, 2].map(|part| Background::start(role(format!("--join {meeting} --part {part}/2"))));
    let report = succeed(&mut role(format!("--listen {meeting} --generators 2")));
    assert!(report.contains("PASSED steady of 20 instances"), "{report}");
    let origin = concat!("Z, tidewater drill ", env!("CARGO_PKG_VERSION"), " on ");
    assert!(
        report.contains(origin) && report.contains("\nTARGETS "),
        "{report}"
    );
    assert_eq!(generators.map(Background::finish), [Some(0); 2]);
    assert_eq!(
        json_lines(&cluster.run(&["get", "--prefix", "/", "--json"])).len(),
        1
    );

    let complaint = fail(&mut role("--prefix /services".into()), 1);
    assert!(complaint.contains("not the drill's"), "{complaint}");
    assert!(client.get("/services/mine").await.unwrap().is_some());
}

#[tokio::test]
async fn a_store_that_loses_keys_fails_the_drill() {
    let cluster = TestCluster::start(1).await;
    let mut command = drill(&format!(
        "blip --prefix /d --endpoints {}",
        cluster.client_url(0)
    ));
    let run = tokio::task::spawn_blocking(move || command.output().unwrap());
    eventually(async || {
        !cluster
            .run(&["get", "--prefix", "/d/fleet/services/", "--json"])
            .is_empty()
    })
    .await;
    cluster
        .client()
        .delete(prefix("/d/fleet/config/0"))
        .await
        .unwrap();

    let output = run.await.unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1), "{report}");
    assert!(
        report.contains("deleted a key that had no lease"),
        "{report}"
    );
}

#[tokio::test]
async fn others_keys_survive_under_a_prefix_that_a_drill_has_used() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    client.put("/d/~tidewater-drill", "").await.unwrap();
    client.put("/d/bulk/left-over", "").await.unwrap();
    client.put("/d/app/mine", "").await.unwrap();
    let options = format!("steady --prefix /d --endpoints {}", cluster.client_url(0));
    let complaint = fail(&mut drill(&options), 1);
    assert!(complaint.contains("already 1 keys"), "{complaint}");
    assert!(client.get("/d/app/mine").await.unwrap().is_some());
}
