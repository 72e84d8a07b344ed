//! What the library takes for its own, and whom it believes, with and without a restore.

use std::time::Duration;

use tidewater_client::{
    Client, RegistrationState,
    discovery::{Record, RecordRegistration, State},
    wire::{Method, pb},
};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::support::*;

/// Takes a backup, kills the old cluster once `meanwhile` is done, and restores the backup.
async fn restore(old: &mut TestCluster, successor: &TestCluster, meanwhile: impl Future) {
    restore_with("--hold-grants=10m", old, successor, meanwhile).await;
}

async fn restore_with(
    hold: &str,
    old: &mut TestCluster,
    successor: &TestCluster,
    meanwhile: impl Future,
) {
    let backup = old.dir().join("backup");
    old.run(&["backup", backup.to_str().unwrap()]);
    meanwhile.await;
    old.kill(0).unwrap();
    let mut restore = tidewater(["restore", "--no-rehearsal", hold]);
    succeed(
        restore
            .arg(backup)
            .args(successor.command(0).get_args().skip(1)),
    );
}

async fn register(client: &Client) -> RecordRegistration {
    let record = Record::at("127.0.0.1:80").unwrap();
    let registration = client
        .register_record("api", "a", record, Duration::from_secs(20))
        .unwrap();
    registration.status().await.unwrap();
    registration
}

#[tokio::test]
async fn a_replaced_record_with_the_same_address_stays_replaced_in_a_new_session() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let (older, _newer) = (register(&client).await, register(&client).await);
    let status = async || older.status().await.unwrap();
    let lost = status().await.lease;
    let request = pb::LeaseRevokeRequest { id: lost.0 };
    let _: pb::LeaseRevokeResponse = client.read(Method::LeaseRevoke, &request).await.unwrap();
    eventually(async || status().await.lease != lost).await;
    assert_eq!(status().await.registration, RegistrationState::Replaced);
}

#[tokio::test]
async fn a_record_that_can_get_no_watch_still_lists_itself_again() {
    let mut cluster = TestCluster::start(1).await;
    let (client, record) = (cluster.client(), Record::at("127.0.0.1:80").unwrap());
    let _registration = client
        .register_record("api", "a", record, Duration::from_secs(3))
        .unwrap();
    let is_listed = async || client.get("/services/api/a").await.unwrap().is_some();
    eventually(is_listed).await;
    cluster.run(&["limit", "set", "--prefix=/services/", "--watches=0"]);
    cluster.kill(0).unwrap();
    cluster.start_all().await;
    cluster.run(&["del", "/services/", "--prefix"]);
    eventually(is_listed).await;
}

#[tokio::test]
async fn an_instance_that_sleeps_through_a_restore_leaves_its_id_to_a_newer_one() {
    let (mut old, mut successor) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let path = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let older = register(&client_at([
        old.client_url(0).to_string(),
        path.local_addr().unwrap().to_string(),
    ]))
    .await;
    restore_with("--hold-grants=0s", &mut old, &successor, async {}).await;
    successor.start_all().await;
    let _newer = register(&successor.client()).await;
    let status = async || older.status().await.unwrap();
    let lost = status().await.lease;
    let node = successor.client_url(0).to_string().replace("http://", "");
    tokio::spawn(async move {
        while let Ok((mut near, _)) = path.accept().await {
            let mut far = TcpStream::connect(&node).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    eventually(async || status().await.lease != lost).await;
    assert_eq!(status().await.registration, RegistrationState::Replaced);
}

#[tokio::test]
async fn an_instance_that_fails_or_stops_in_a_hold_is_unlisted() {
    let (mut old, mut successor) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let client = client_at([old.client_url(0), successor.client_url(0)].map(|url| url.to_string()));
    let registration = register(&client).await;
    restore(&mut old, &successor, async {}).await;
    successor.start_all().await;
    let count = async || client.list(prefix("/")).await.unwrap().entries.len();
    assert_eq!(count().await, 2);
    registration.set_state(State::Failing, "");
    eventually(async || count().await == 1).await;
    registration.deregister().await.unwrap();
    assert_eq!(count().await, 0);
}

#[tokio::test]
async fn an_instance_that_has_failed_since_the_backup_is_unlisted() {
    let (mut old, mut successor) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let client = client_at([old.client_url(0), successor.client_url(0)].map(|url| url.to_string()));
    let registration = register(&client).await;
    let is_unlisted = async || client.get("/services/api/a").await.unwrap().is_none();
    let fail = async {
        registration.set_state(State::Failing, "");
        eventually(async || registration.status().await.unwrap().record.state == State::Failing)
            .await;
    };
    restore(&mut old, &successor, fail).await;
    successor.start_all().await;
    eventually(is_unlisted).await;
}

#[tokio::test]
async fn a_serializable_read_never_goes_back_from_a_successor() {
    let (mut old, mut successor) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let client = client_at([old.client_url(0), successor.client_url(0)].map(|url| url.to_string()));
    restore(&mut old, &successor, async {}).await;
    successor.start_all().await;
    client.put("key", "in the successor").await.unwrap();
    successor.kill(0).unwrap();
    old.start_all().await;
    let read = async {
        client
            .scan_serializable(prefix("key"), None)
            .await?
            .next_page()
            .await
    };
    assert!(read.await.is_err());
}
