//! The process that resets a frozen node's client connections.

use std::{fs::File, io::ErrorKind, net::TcpListener, time::Duration};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tidewater_client::wire::{Method, pb};
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{signals::metric, support::*};

/// Longer than any of the guard's timeouts.
const LONG_FREEZE: Duration = Duration::from_secs(2);

fn node_pid(cluster: &TestCluster) -> Pid {
    Pid::from_raw(cluster.pid(0).unwrap() as i32)
}

fn guard_pid(cluster: &TestCluster) -> Option<Pid> {
    let child = tidewater_host::children_of(cluster.pid(0).unwrap()).pop();
    child.map(|pid| Pid::from_raw(pid as i32))
}

fn is_gone(pid: Pid) -> bool {
    tidewater_host::has_exited(pid.as_raw() as u32)
}

async fn await_armed(cluster: &TestCluster) {
    let address = cluster.client_address(0);
    eventually(async || metric(address, "tidewater_freeze_guard_armed").await == 1.0).await;
}

async fn dial(cluster: &TestCluster) -> TcpStream {
    TcpStream::connect(cluster.client_address(0)).await.unwrap()
}

async fn await_reset(stream: &mut TcpStream) {
    let error = stream.read_u8().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

async fn assert_stays_open(stream: &mut TcpStream) {
    let outcome = timeout(LONG_FREEZE, stream.read_u8()).await;
    assert!(outcome.is_err(), "{outcome:?}");
}

#[tokio::test]
async fn a_frozen_node_loses_its_clients_and_serves_again_when_it_thaws() {
    let cluster = TestCluster::start(3).await;
    let address = cluster.client_address(0);
    await_armed(&cluster).await;
    let connection = cluster.connection(0).await;
    let status = async || -> Result<pb::StatusResponse, _> {
        connection
            .unary(Method::Status, &pb::StatusRequest {}, &Default::default())
            .await
    };
    status().await.unwrap();

    cluster.pause(0).unwrap();
    let mut queued = dial(&cluster).await;
    kill(guard_pid(&cluster).unwrap(), Signal::SIGCONT).unwrap();
    soon(status()).await.unwrap_err();
    soon(await_reset(&mut queued)).await;

    cluster.client_of(&[1, 2]).put("k", "v").await.unwrap();
    cluster.resume(0).unwrap();
    assert!(cluster.client_of(&[0]).get("k").await.unwrap().is_some());
    eventually(async || metric(address, "tidewater_freezes_total").await == 1.0).await;
}

#[tokio::test]
async fn a_pause_of_both_processes_resets_nothing() {
    let cluster = TestCluster::start(3).await;
    await_armed(&cluster).await;
    let mut stream = dial(&cluster).await;
    cluster.pause(0).unwrap();
    assert_stays_open(&mut stream).await;
    cluster.resume(0).unwrap();
    assert_stays_open(&mut stream).await;
}

#[tokio::test]
async fn a_lone_node_keeps_its_clients_through_a_freeze() {
    let cluster = TestCluster::start(1).await;
    let mut stream = dial(&cluster).await;
    kill(node_pid(&cluster), Signal::SIGSTOP).unwrap();
    assert_stays_open(&mut stream).await;
}

#[tokio::test]
async fn even_a_frozen_guard_dies_with_its_node() {
    let mut cluster = TestCluster::start(1).await;
    let guard = guard_pid(&cluster).unwrap();
    cluster.pause(0).unwrap();
    let mut stream = dial(&cluster).await;
    kill(node_pid(&cluster), Signal::SIGKILL).unwrap();
    soon(await_reset(&mut stream)).await;
    eventually(async || is_gone(guard)).await;

    cluster.kill(0).unwrap();
    cluster.start_all().await;
    let guard = guard_pid(&cluster).unwrap();
    assert!(cluster.terminate(0).unwrap().success());
    assert!(is_gone(guard));
}

#[tokio::test]
async fn a_node_serves_without_its_guard() {
    let mut cluster = TestCluster::start(1).await;
    kill(guard_pid(&cluster).unwrap(), Signal::SIGKILL).unwrap();
    eventually(async || cluster.log_tail(0).contains("the freeze guard has exited")).await;
    cluster.client().put("k", "v").await.unwrap();

    cluster.terminate(0).unwrap();
    cluster
        .extra_flags_mut()
        .push("--freeze-guard=false".into());
    cluster.start_all().await;
    assert_eq!(guard_pid(&cluster), None);
}

#[tokio::test]
async fn a_start_waits_for_what_a_dying_guard_still_holds() {
    const HELD_FOR: Duration = Duration::from_millis(200);
    let mut cluster = TestCluster::start(1).await;
    cluster.kill(0).unwrap();
    let port = TcpListener::bind(cluster.client_address(0)).unwrap();
    let folder = File::open(cluster.data_dir(0)).unwrap();
    folder.lock().unwrap();

    cluster.restart(0).unwrap();
    sleep(HELD_FOR).await;
    drop(port);
    sleep(HELD_FOR).await;
    drop(folder);
    cluster.check_alive().unwrap();
    cluster.wait_for(0).await;
}

/// The node's children, whichever thread started them.
fn guards(cluster: &TestCluster) -> Vec<Pid> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", node_pid(cluster))).unwrap();
    let lists = threads.flatten().map(|it| it.path().join("children"));
    let list = String::from_iter(lists.flat_map(std::fs::read_to_string));
    Vec::from_iter((list.split_whitespace()).map(|pid| Pid::from_raw(pid.parse().unwrap())))
}

#[tokio::test]
async fn a_killed_guard_is_replaced_by_one_that_acts_and_dies_with_its_node() {
    let cluster = TestCluster::start(3).await;
    await_armed(&cluster).await;
    let mut guard = guard_pid(&cluster).unwrap();
    for _ in 0..2 {
        let killed = guard;
        kill(killed, Signal::SIGKILL).unwrap();
        eventually(async || {
            guard = guards(&cluster).pop().unwrap_or(guard);
            guard != killed
        })
        .await;
    }
    let mut stream = dial(&cluster).await;
    kill(node_pid(&cluster), Signal::SIGSTOP).unwrap();
    soon(await_reset(&mut stream)).await;
    kill(node_pid(&cluster), Signal::SIGCONT).unwrap();
    cluster.client_of(&[0]).get("k").await.unwrap();
    kill(node_pid(&cluster), Signal::SIGKILL).unwrap();
    eventually(async || is_gone(guard)).await;
}
