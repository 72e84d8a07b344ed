//! Plays each trouble in `docs/runbook.md`. The `tidewater` command causes it, the metric behind its
//! alert shows it, and the page's own commands find and cure it.

mod page;

use std::time::Duration;

use nix::sys::signal::Signal;

use self::page::{Operator, PAGE, first_under};
use crate::{signals::metric, support::*};

const ALERTS: &str = include_str!("../../../../../deploy/prometheus/alerts.yml");

/// Waits until a metric that the alert is written in has a value that `holds`.
async fn reads(cluster: &TestCluster, alert: &str, series: &str, holds: impl Fn(f64) -> bool) {
    let (_, rule) = ALERTS.split_once(&format!("alert: {alert}\n")).unwrap();
    assert!(PAGE.contains(alert) && rule.lines().next().unwrap().contains(series));
    eventually(async || holds(metric(cluster.client_address(0), series).await)).await;
}

/// With the users `root`, `batch` and `shop`, whose passwords are their names.
async fn with_users(heading: &str, flags: &[&str]) -> (TestCluster, Operator) {
    let mut cluster = TestCluster::stopped(spec(1));
    let flags = flags.iter().chain(&["--bcrypt-cost=4"]);
    cluster.extra_flags_mut().extend(flags.map(Into::into));
    cluster.start_all().await;
    let mut operator = Operator::at(heading, &cluster);
    succeed(&mut operator.shell(
        "for name in root batch shop; do
            echo $name > password
            tidewater user add $name --new-password-file password
            tidewater role add $name
            tidewater role grant-permission $name readwrite '' --prefix
            tidewater user grant-role $name $name
        done
        tidewater auth enable
        yes | head -c 1000000 > megabyte",
    ));
    operator.set("TIDEWATER_USER", "root:root");
    (cluster, operator)
}

fn start_as(user: &str, cluster: &TestCluster, args: &[&str]) -> Background {
    let mut command = cluster.tidewater(args);
    command.env("TIDEWATER_USER", format!("{user}:{user}"));
    Background::start(command)
}

#[test]
fn it_names_only_alerts_that_exist_and_has_no_section_that_is_not_played() {
    for name in PAGE.split('`').filter(|it| it.starts_with("Tidewater")) {
        assert!(ALERTS.contains(&format!("alert: {name}\n")), "{name}");
    }
    assert_eq!(PAGE.matches("\n## ").count(), 6);
}

#[tokio::test]
async fn a_flood() {
    let (cluster, mut operator) = with_users("A flood", &["--quota-backend-bytes=16000000"]).await;
    let _flood = Background::start(operator.shell(
        "n=0; while :; do
            tidewater put dump/$((n += 1)) --user batch:batch < megabyte > /dev/null 2>&1 || :
        done",
    ));
    let size = "etcd_mvcc_db_total_size_in_bytes";
    let is_nearly_full = |bytes| bytes > 0.85 * 16e6;
    reads(&cluster, "TidewaterQuotaNearlyFull", size, is_nearly_full).await;

    let names_batch = |top: &str| first_under("USER", top) == Some("batch");
    let top = operator.step().run_until(true, names_batch).await;
    operator
        .set("user", "batch")
        .set("rate", 10)
        .set("size", "1MiB");
    let prefix = first_under("PREFIX", &top).unwrap();
    operator.set("prefix", prefix).step().run();
    operator.step().run();
    let is_held = |list: &str| {
        list.lines()
            .any(|it| it.contains("dump/") && !it.ends_with(" 0"))
    };
    operator.step().run_until(true, is_held).await;

    assert!(metric(cluster.client_address(0), size).await < 2e6);
    succeed(&mut operator.shell("tidewater put order --user shop:shop < megabyte"));
}

#[tokio::test]
async fn a_lagging_watcher() {
    const CHANGES: usize = 48;
    let (cluster, mut operator) = with_users("A lagging watcher", &[]).await;
    succeed(&mut operator.shell("tidewater put prices none"));
    let _healthy = start_as("batch", &cluster, &["watch", "other", "--rev=1"]);
    for _ in 0..CHANGES {
        succeed(&mut operator.shell("tr -d '\\n' < megabyte | tidewater put prices"));
    }
    let watch = ["watch", "prices", "--rev=1", "--user=shop:shop"];
    let stalled = Background::stalled_watcher(cluster.tidewater(&watch));
    let (alert, lag) = ("TidewaterWatchesLagging", "tidewater_watch_lag_seconds");
    reads(&cluster, alert, lag, |seconds| seconds > 1.0).await;

    let top = operator.step().run();
    assert!(
        first_under("USER", &top) == Some("shop") && top.contains("behind"),
        "{top}"
    );
    let address = first_under("ADDRESS", &top).unwrap();
    operator.set("address", address).step().run();
    let is_cured = |top: &str| !top.contains("behind");
    operator.step().run_until(true, is_cured).await;
    reads(&cluster, alert, lag, |seconds| seconds < 1.0).await;

    stalled.signal(Signal::SIGCONT);
    for revision in (3..).take(CHANGES) {
        assert!(stalled.line().starts_with(&format!("{revision}\tput")));
    }
}

#[tokio::test]
async fn a_stuck_lock() {
    let (cluster, mut operator) = with_users("A stuck lock", &[]).await;
    let job = "echo working; exec sleep 600";
    let lock = ["lock", "nightly", "--ttl=2m", "--", "sh", "-c", job];
    let holder = start_as("batch", &cluster, &lock);
    assert_eq!(holder.line(), "working");
    let waiter = start_as("shop", &cluster, &lock);

    operator.set("lock", "nightly").step();
    let locks = operator.run_until(true, |it| it.contains("waits")).await;
    assert_eq!(first_under("USER", &locks), Some("batch"));
    assert!(!locks.contains("unknown"), "{locks}");
    let lease = first_under("LEASE", &locks).unwrap();
    operator.set("lease", lease).step().run();
    assert_eq!(waiter.line(), "working");
    assert_ne!(holder.finish(), Some(0));

    let after = operator.step().run();
    assert_eq!(first_under("USER", &after), Some("shop"));
    assert!(after.contains("\trevoked\tnightly/"), "{after}");
    let data_dir = cluster.data_dir(0);
    let names_root = |record: &str| record.contains(r#""user":"root""#);
    operator.set("data_dir", data_dir.display()).step();
    operator.run_until(true, names_root).await;
    waiter.signal(Signal::SIGTERM);
    waiter.finish();
}

#[tokio::test]
async fn a_leadership_that_flapped() {
    let mut cluster = TestCluster::start(3).await;
    let stand = |name, ttl| Background::start(cluster.tidewater(&["elect", "boss", name, ttl]));
    let paused = stand("host-1", "--ttl=3");
    paused.line();
    let deployed = stand("host-2", "--ttl=2m");
    paused.signal(Signal::SIGSTOP);
    deployed.line();
    // Times are in whole seconds.
    tokio::time::sleep(Duration::from_secs(1)).await;
    deployed.signal(Signal::SIGTERM);
    deployed.finish();
    drop(paused);
    // By the time the operator looks, no process is left that saw it happen.
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.start_all().await;
    let elections = "etcd_server_leader_changes_seen_total";
    reads(&cluster, "TidewaterFrequentElections", elections, |count| {
        count > 0.0
    })
    .await;

    let mut operator = Operator::at("A leadership that flapped", &cluster);
    let history = operator.set("election", "boss").step().run();
    let changes = Vec::from_iter(history.lines().map(|line| Vec::from_iter(line.split('\t'))));
    let end_of = |name| {
        let key = changes.iter().find(|it| it.last() == Some(&name)).unwrap()[3];
        changes.iter().rfind(|it| it[3] == key).unwrap()
    };
    let (first, second) = (end_of("host-1"), end_of("host-2"));
    assert_eq!(first[2], "expired");
    // `elect` resigns and closes its session at once.
    assert!(matches!(second[2], "deleted" | "revoked"), "{history}");
    // It may have stood just after the expiry, on a slow machine.
    let stood = changes.iter().find(|it| it[3] == second[3]).unwrap()[0];
    let then = json_lines(&operator.set("time", first[0].max(stood)).step().run());
    assert!(then.len() == 1 && then[0]["value"] == "host-2", "{then:?}");
    assert_eq!(
        operator.set("time", first[0]).step().run(),
        first.join("\t") + "\n"
    );
    let log = operator
        .set("log", cluster.log_path(0).display())
        .step()
        .run();
    assert!(log.contains("the cluster has a leader"), "{log}");

    let patient = operator.set("candidate", "host-1").step().start();
    patient.line();
    patient.signal(Signal::SIGSTOP);
    // A session like the old one is paused later, and expires.
    let impatient = Background::start(cluster.tidewater(&["lock", "old", "--ttl=3"]));
    impatient.line();
    impatient.signal(Signal::SIGSTOP);
    eventually(async || cluster.run(&["get", "old/", "--prefix"]).is_empty()).await;
    assert!(
        cluster
            .run(&["get", "boss/", "--prefix"])
            .contains("host-1")
    );
}

#[tokio::test]
async fn a_wait_after_a_power_cut() {
    let mut cluster = TestCluster::start(3).await;
    let mut operator = Operator::at("A wait after a power cut", &cluster);
    cluster.run(&["put", "colour", "teal"]);
    cluster.cut_power(&[0, 1, 2]).unwrap();
    for node in [0, 1] {
        cluster.restart(node).unwrap();
    }
    let both_wait = |status: &str| {
        let wait = "waits for 1 more of the voters to confirm its log";
        status.matches(wait).count() == 2 && status.contains("tidewater vouch --data-dir")
    };
    operator.step().run_until(false, both_wait).await;
    operator.step();
    for node in [0, 1] {
        operator.set("data_dir", cluster.data_dir(node).display());
        operator
            .run_until(true, |said| said.contains("vouched"))
            .await;
    }
    operator.set("key", "colour").step();
    operator.run_until(true, |said| said.contains("teal")).await;
}

#[tokio::test]
async fn a_lost_majority() {
    let mut cluster = TestCluster::start(3).await;
    let mut operator = Operator::at("A lost majority", &cluster);
    operator
        .set("key", "colour")
        .set("survivor", cluster.client_url(0));
    succeed(&mut operator.shell("tidewater put $key teal --endpoints $survivor"));
    cluster.kill_together(&[1, 2]).unwrap();
    reads(
        &cluster,
        "TidewaterNoLeader",
        "etcd_server_has_leader",
        |has| has == 0.0,
    )
    .await;

    let says_so = |status: &str| status.contains("1 of 3 voters answer");
    operator.step().run_until(false, says_so).await;
    for node in [1, 2] {
        cluster.wipe(node).unwrap();
        cluster.restart(node).unwrap();
    }
    let says_why = |said: &str| said.contains("2 of 3 voters have empty disks");
    operator.run_until(false, says_why).await;
    operator.set("log", cluster.log_path(1).display()).step();
    operator.run_until(true, says_why).await;
    let is_stale = |read: &str| read.starts_with("teal") && read.contains("cut off");
    operator.step().run_until(true, is_stale).await;

    cluster.kill_together(&[1, 2]).unwrap();
    operator.set("survivors", cluster.peer_url(0)).step().run();
    operator
        .step()
        .run_until(true, |said| said.contains("teal"))
        .await;
    cluster.run(&["put", "colour", "blue"]);
}
