//! The client's example of a whole service, as processes that share a database.

#[path = "../../../client/examples/service.rs"]
mod example;

use std::{
    env,
    process::{Command, Stdio},
    thread,
};

use nix::sys::signal::{Signal, kill};
use rusqlite::Connection;
use tidewater_client::KeyRange;
use tidewater_cluster::{Spec, die_with_parent};

use crate::support::*;

/// Makes this test's process an instance of the service, which no test target is sure to have built.
const BE_THE_SERVICE: &str = "RUN_AS_EXAMPLE_SERVICE";

#[test]
fn the_example_service_fences_its_database_and_stops_in_order() {
    match env::var_os(BE_THE_SERVICE) {
        Some(_) => example::main().unwrap(),
        None => hand_over_twice(thread::current().name().unwrap()),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn hand_over_twice(test: &str) {
    let mut cluster = TestCluster::stopped(Spec {
        client_tls: true,
        ..spec(1)
    });
    let files = cluster.require_certificates();
    cluster.restart(0).unwrap();
    let client = cluster.client_with(&files);
    let database = cluster.dir().join("ledger.db");
    let db = Connection::open(&database).unwrap();
    db.execute_batch(
        "PRAGMA journal_mode = WAL;
         CREATE TABLE fence (token INTEGER); INSERT INTO fence VALUES (0);
         CREATE TABLE ledger (token INTEGER, leader TEXT);",
    )
    .unwrap();
    let start = |name: &str| {
        let (cert, key) = files.identity.clone().unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command
            .args(["--exact", test])
            .env(BE_THE_SERVICE, "")
            .env("NAME", name)
            .env("DATABASE", &database)
            .env("TIDEWATER_ENDPOINTS", cluster.client_url(0))
            .env("TIDEWATER_CACERT", files.ca.clone().unwrap())
            .env("TIDEWATER_CERT", cert)
            .env("TIDEWATER_KEY", key)
            .stdout(Stdio::null());
        die_with_parent(&mut command);
        command.spawn().unwrap()
    };
    let ledger = || -> Vec<(i64, String)> {
        let mut rows = db
            .prepare("SELECT token, leader FROM ledger ORDER BY rowid")
            .unwrap();
        let rows = rows.query_map([], |row| row.try_into()).unwrap();
        rows.map(Result::unwrap).collect()
    };
    let writes = async |name: &str| {
        eventually(async || ledger().last().is_some_and(|(_, leader)| leader == name)).await;
    };
    let contenders = async |count: usize| {
        let read = async || client.contenders("/election/settlement").await.unwrap();
        eventually(async || read().await.len() == count).await;
        read().await
    };
    let stop = |mut instance: std::process::Child| {
        let id = nix::unistd::Pid::from_raw(instance.id().cast_signed());
        kill(id, Signal::SIGTERM).unwrap();
        assert!(instance.wait().unwrap().success());
    };

    let first = start("a");
    writes("a").await;
    let second = start("b");
    let leader = contenders(2).await.remove(0);
    client.delete(KeyRange::Key(leader.key)).await.unwrap();
    writes("b").await;
    contenders(2).await;
    stop(second);
    assert_eq!(client.get("/services/settlement/b").await, Ok(None));
    writes("a").await;
    stop(first);

    assert!(client.list(prefix("/")).await.unwrap().entries.is_empty());
    assert!(
        ledger().is_sorted_by_key(|&(token, _)| token),
        "{:?}",
        ledger()
    );
}
