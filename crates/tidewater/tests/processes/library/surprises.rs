//! Keys, clusters and certificates that change behind a client's back.

use tidewater_client::{Error, KeyRange, Operation, Txn, WatchOptions};
use tidewater_cluster::Spec;

use super::{queue_reaches, relay::Relay};
use crate::support::*;

#[tokio::test]
async fn an_instance_returns_after_its_key_is_deleted_or_its_double_leaves() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let listed_as = async |value: &str| {
        let instances = client.discover("api").await.unwrap().instances();
        instances.iter().any(|instance| instance.value == value)
    };
    let register = async |value| client.register("api", "one", value, LONG_TTL).await;
    let first = register("first").await.unwrap();
    let key = KeyRange::Key(first.key().clone());
    client.delete(key).await.unwrap();
    eventually(async || listed_as("first").await).await;

    let second = register("second").await.unwrap();
    assert!(listed_as("second").await);
    second.deregister().await.unwrap();
    eventually(async || listed_as("first").await).await;
}

/// The new cluster has the same flags, and is written to before the client can reach it.
async fn start_again(cluster: &mut TestCluster, relay: &Relay, keys: &[&'static str]) {
    relay.cut();
    cluster.kill(0).unwrap();
    cluster.wipe(0).unwrap();
    cluster.start_all().await;
    for &key in keys {
        cluster.client().put(key, "new").await.unwrap();
    }
    relay.heal();
}

#[tokio::test]
async fn a_view_lists_a_cluster_again_whether_its_revision_has_fallen_or_not() {
    let mut cluster = TestCluster::start(1).await;
    let relay = Relay::to(&cluster).await;
    let client = client_at(relay.endpoints.clone());
    for key in ["v/a", "v/b"] {
        client.put(key, "old").await.unwrap();
    }
    let mut view = client.view(prefix("v/")).await.unwrap();
    for keys in [&["v/c"][..], &["v/d", "v/e", "v/f"]] {
        start_again(&mut cluster, &relay, keys).await;
        soon(view.changed()).await.unwrap();
        assert!(view.entries().keys().eq(keys), "{:?}", view.entries());
    }
}

#[tokio::test]
async fn a_watch_does_not_carry_on_in_another_history() {
    let mut cluster = TestCluster::start(1).await;
    let relay = Relay::to(&cluster).await;
    let client = client_at(relay.endpoints.clone());
    let options = WatchOptions::default();
    let mut watch = client.watch(prefix("v/"), options).await.unwrap();
    client.put("v/a", "old").await.unwrap();
    soon(watch.next()).await.unwrap();
    start_again(&mut cluster, &relay, &["v/a", "v/b"]).await;
    let error = soon(watch.next()).await.unwrap_err();
    assert!(error.to_string().contains("replaced"), "{error}");
}

#[tokio::test]
async fn a_watch_knows_its_own_cluster_again_whatever_it_last_saw() {
    let mut cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let options = WatchOptions::default();
    let mut watch = client.watch(prefix("v/"), options).await.unwrap();
    // It resumes after nothing, a leased key that has since changed, and a deletion.
    for step in 0..4 {
        cluster.start_all().await;
        client.get("v/a").await.unwrap();
        match step {
            2 => _ = client.delete(prefix("v/")).await.unwrap(),
            _ => _ = session.put("v/a", [step]).await.unwrap(),
        }
        assert_eq!(soon(watch.next()).await.unwrap().events.len(), 1);
    }
}

#[tokio::test]
async fn a_key_without_a_lease_is_kept_out_of_a_queue_or_named() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let grant = session.lock("nightly").await.unwrap();
    let nested = Txn::new().then(Operation::put("nightly/last-run", "ok"));
    let refused = grant
        .txn(Txn::new().otherwise(Operation::txn(nested)))
        .await;
    assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
    grant.put("nightly-last-run", "ok").await.unwrap();
    grant.proclaim("still here").await.unwrap();

    // It is neither the holder nor the key just ahead.
    client.put("nightly/last-run", "ok").await.unwrap();
    session.put("nightly/waiter", "").await.unwrap();
    let waited = soon(session.lock("nightly")).await.unwrap_err();
    assert!(waited.to_string().contains("nightly/last-run"), "{waited}");
    assert_eq!(session.try_lock("nightly").await.unwrap_err(), waited);
    queue_reaches(&client, "nightly", 3).await;
}

#[tokio::test]
async fn a_running_client_reads_renewed_certificates() {
    let mut cluster = TestCluster::stopped(Spec {
        client_tls: true,
        ..spec(1)
    });
    let files = cluster.require_certificates();
    let client = cluster.client_with(&files);
    cluster.restart(0).unwrap();
    client.get("k").await.unwrap();

    cluster.kill(0).unwrap();
    cluster.require_certificates();
    cluster.restart(0).unwrap();
    client.get("k").await.unwrap();

    // Half-way through the next renewal.
    std::fs::write(cluster.dir().join("app.key"), "").unwrap();
    cluster.restart(0).unwrap();
    client.get("k").await.unwrap();
}
