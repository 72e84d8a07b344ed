//! A verdict must be about the cluster: no pass without the fault, and no failure of the drill's own.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use nix::sys::signal::Signal;
use tokio::task::spawn_blocking;

use super::drill;
use crate::support::{Background, TestCluster, eventually, prefix, spec, status};

const INCONCLUSIVE: Option<i32> = Some(3);

/// Starts a drill, and returns when it has announced `cue`.
async fn run_until(options: String, cue: &'static str) -> Child {
    until(drill(&options), cue).await
}

pub async fn until(mut command: Command, cue: &'static str) -> Child {
    let run = move || {
        let mut child = (command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn())
        .unwrap();
        let mut progress = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(progress.any(|line| line.unwrap().contains(cue)), "{cue}");
        std::thread::spawn(|| progress.for_each(|line| eprintln!("{}", line.unwrap())));
        child
    };
    spawn_blocking(run).await.unwrap()
}

pub async fn outcome(child: Child) -> (Option<i32>, String) {
    let output = spawn_blocking(|| child.wait_with_output())
        .await
        .unwrap()
        .unwrap();
    (
        output.status.code(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

async fn when_the_fault_is_due(cluster: &TestCluster, workload: &str) -> Child {
    let endpoints = cluster.endpoints().join(",");
    let options = format!("{workload} --fault-at 0.2 --endpoints {endpoints}");
    run_until(options, "the fault is due now").await
}

pub async fn leader(cluster: &TestCluster) -> usize {
    let mut found = None;
    eventually(async || {
        for node in cluster.nodes() {
            let status = status(&cluster.client_of(&[node])).await;
            if status.header.unwrap().member_id == status.leader {
                found = Some(node);
            }
        }
        found.is_some()
    })
    .await;
    found.unwrap()
}

#[tokio::test]
async fn a_fault_that_nobody_makes_is_not_passed() {
    let play = async |workload, missing| {
        let cluster = TestCluster::start(1).await;
        let (code, report) = outcome(when_the_fault_is_due(&cluster, workload).await).await;
        assert_eq!(code, INCONCLUSIVE, "{report}");
        assert!(
            report.contains("\nINCONCLUSIVE ") && report.contains(missing),
            "{report}"
        );
        assert!(
            !report.contains("PASSED") && !report.contains(": met"),
            "{report}"
        );
    };
    tokio::join!(
        play("blackout", "did not restart"),
        play("failover", "no new term began")
    );
}

#[tokio::test]
async fn faults_that_are_made_from_outside_are_seen() {
    let mut cluster = TestCluster::start(1).await;
    let run = when_the_fault_is_due(&cluster, "blackout").await;
    cluster.kill(0).unwrap();
    cluster.start_all().await;
    let (code, report) = outcome(run).await;
    assert_eq!(code, Some(0), "{report}");

    let mut cluster = TestCluster::start(3).await;
    let run = when_the_fault_is_due(&cluster, "failover").await;
    let node = leader(&cluster).await;
    cluster.kill(node).unwrap();
    // On a busy machine three nodes may hold a second election, which is not this test's subject.
    let (_, report) = outcome(run).await;
    assert!(
        report.contains("\nTARGETS ") && !report.contains("was not seen"),
        "{report}"
    );
}

#[tokio::test]
async fn the_restart_of_the_only_listed_node_is_no_blackout() {
    let mut cluster = TestCluster::start(3).await;
    let node = leader(&cluster).await;
    let options = format!("blackout --endpoints {}", cluster.client_url(node));
    let run = run_until(options, "the fault is due now").await;
    cluster.kill(node).unwrap();
    cluster.restart(node).unwrap();
    let (_, report) = outcome(run).await;
    assert!(
        !report.contains("PASSED") && report.contains("lists 1 of the 3 voters"),
        "{report}"
    );
}

/// Stops the generator until its sessions have expired, and perhaps has the store lose a key.
async fn starve_the_generator(loses_a_key: bool) -> (Option<i32>, String) {
    let cluster = TestCluster::start(1).await;
    let meeting = TestCluster::stopped(spec(1)).client_address(0);
    let options = format!(
        "steady --ttl 4 --duration 12 --endpoints {}",
        cluster.client_url(0)
    );
    let generator = Background::start(drill(&format!("{options} --join {meeting} --part 1/1")));
    let lead = format!("{options} --prefix /d --listen {meeting} --generators 1");
    let run = run_until(lead, "steady begins").await;

    generator.signal(Signal::SIGSTOP);
    let client = cluster.client();
    eventually(async || {
        client
            .list(prefix("/d/fleet/status/"))
            .await
            .unwrap()
            .entries
            .is_empty()
    })
    .await;
    if loses_a_key {
        client.delete(prefix("/d/fleet/config/0")).await.unwrap();
    }
    generator.signal(Signal::SIGCONT);
    outcome(run).await
}

#[tokio::test]
async fn a_starved_drill_excuses_lost_sessions_but_no_wrong_answer() {
    let (starved, wrong) = tokio::join!(starve_the_generator(false), starve_the_generator(true));
    let (code, report) = starved;
    assert_eq!(code, INCONCLUSIVE, "{report}");
    assert!(report.contains("kept waiting for a core"), "{report}");
    let (code, report) = wrong;
    assert_eq!(code, Some(1), "{report}");
    assert!(report.contains("\nFAILED "), "{report}");
}
