//! Drives a cluster whose "server" is a shell that prints its flags and sleeps.

use std::path::Path;
use std::time::{Duration, Instant};

use tidewater_cluster::{Cluster, Error, Spec, allowed_cores};

fn sleeper(voters: usize) -> Spec {
    Spec::new(["sh", "-c", r#"echo "$@"; exec sleep 600"#, "sh"], voters)
}

fn eventually(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition never held");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn status_of(pid: u32) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap()
}

#[test]
fn voters_and_replicas_get_their_flags() {
    let cluster = Cluster::start(Spec {
        replicas: 1,
        ..sleeper(2)
    })
    .unwrap();
    let (first, second) = (cluster.peer_url(0), cluster.peer_url(1));
    eventually(|| {
        cluster
            .log_tail(1)
            .contains(&format!("--initial-cluster n1={first},n2={second} "))
    });
    eventually(|| {
        cluster
            .log_tail(2)
            .ends_with(&format!("--replica-of {first},{second}"))
    });
}

#[test]
fn nodes_outlive_the_starting_thread_but_not_the_cluster() {
    let mut cluster = std::thread::spawn(|| Cluster::start(sleeper(1)))
        .join()
        .unwrap()
        .unwrap();
    eventually(|| !cluster.log_tail(0).is_empty());
    cluster.check_alive().unwrap();
    let (pid, dir) = (cluster.pid(0).unwrap(), cluster.dir().to_owned());
    drop(cluster);
    assert!(!Path::new(&format!("/proc/{pid}")).exists());
    assert!(!dir.exists());
}

#[test]
fn a_node_is_pinned_paused_and_restarted() {
    let core = allowed_cores().unwrap()[0];
    let mut cluster = Cluster::start(Spec {
        cores: vec![vec![core]],
        ..sleeper(1)
    })
    .unwrap();
    let pid = cluster.pid(0).unwrap();
    assert!(status_of(pid).contains(&format!("Cpus_allowed_list:\t{core}\n")));
    cluster.pause(0).unwrap();
    eventually(|| status_of(pid).contains("(stopped)"));
    cluster.restart(0).unwrap();
    assert_ne!(cluster.pid(0), Some(pid));
    eventually(|| cluster.usage(0).unwrap().resident_bytes > 0);
}

#[test]
fn a_node_that_fails_to_start_is_reported_with_its_log() {
    let mut cluster = Cluster::start(Spec::new(["sh", "-c", "echo bad flag; exit 2"], 1)).unwrap();
    let error = cluster
        .wait_until_listening(Duration::from_secs(30))
        .unwrap_err();
    assert!(
        matches!(&error, Error::Exited { log, .. } if log == "bad flag"),
        "{error}"
    );
}

#[test]
fn a_kept_folder_keeps_its_addresses_and_size() {
    let dir = tempfile::tempdir().unwrap();
    let start = |voters| {
        Cluster::start(Spec {
            dir: Some(dir.path().into()),
            ..sleeper(voters)
        })
    };
    let endpoints = start(3).unwrap().endpoints();
    assert_eq!(start(3).unwrap().endpoints(), endpoints);
    assert!(matches!(start(5), Err(Error::BadSpec(_))));
}
