//! Waits that are dropped and made again, as a busy `select!` or a short timeout does.

use std::time::Duration;

use futures_util::{FutureExt, future::join_all};
use tidewater_client::{Client, KeyRange};
use tokio::{runtime::Handle, task::yield_now, time::timeout};

use super::queue_reaches;
use crate::support::*;

/// Gives each wait one poll, and makes it again until one is ready.
async fn busily<T>(mut wait: impl AsyncFnMut() -> T) -> T {
    soon(async {
        loop {
            match wait().now_or_never() {
                Some(outcome) => return outcome,
                None => yield_now().await,
            }
        }
    })
    .await
}

#[tokio::test]
async fn a_busy_holder_learns_that_its_key_is_gone() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let grant = session.lock("l").await.unwrap();
    let key = KeyRange::Key(grant.fence().key.clone());
    assert!(grant.ended().now_or_never().is_none());
    client.delete(key).await.unwrap();
    busily(async || grant.ended().await).await;
    assert!(grant.ended().now_or_never().is_some(), "it remembers");
}

#[tokio::test]
async fn a_busy_reader_of_a_view_gets_through_a_restart() {
    let mut cluster = TestCluster::start(1).await;
    let mut view = cluster.client().view(prefix("v/")).await.unwrap();
    cluster.start_all().await;
    cluster.client().put("v/new", "1").await.unwrap();
    busily(async || view.changed().await).await.unwrap();
    assert!(view.entries().keys().eq(["v/new"]));
}

#[tokio::test]
async fn lock_waits_that_time_out_in_an_outage_leave_nothing_behind() {
    let mut cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let tasks = || Handle::current().metrics().num_alive_tasks();
    let at_rest = tasks();
    let ask_for_all = async || {
        let ask = |n| {
            timeout(
                Duration::from_millis(100),
                session.lock(format!("part/{n}")),
            )
        };
        join_all((0..64).map(ask)).await;
    };
    // Some requests reach a node that does not answer, and the rest are never sent.
    cluster.pause(0).unwrap();
    ask_for_all().await;
    cluster.kill(0).unwrap();
    for _ in 0..10 {
        ask_for_all().await;
    }
    cluster.start_all().await;
    ask_for_all().await;

    queue_reaches(&client, "part", 0).await;
    eventually(async || tasks() <= at_rest).await;
    drop(soon(session.lock("part/0")).await.unwrap());
}

#[tokio::test]
async fn a_session_that_is_dropped_or_closed_in_a_long_outage_frees_its_locks_at_its_end() {
    let mut cluster = TestCluster::start(1).await;
    let hasty = Duration::from_secs(2);
    let hold = async |client: Client, name: &str| loop {
        if let Ok(session) = client.session(LONG_TTL).await {
            let grant = session.lock(name).await.unwrap();
            let only_revoked =
                tidewater_client::Operation::put_leased(format!("leased/{name}"), "", session.id());
            client
                .txn(tidewater_client::Txn::new().then(only_revoked))
                .await
                .unwrap();
            return (session, grant);
        }
    };
    let dropped = soon(hold(cluster.client().with_timeout(hasty), "dropped")).await;
    let (closed, grant) = soon(hold(cluster.client().with_timeout(hasty), "closed")).await;
    cluster.kill(0).unwrap();
    drop(dropped);
    assert!(closed.close().now_or_never().is_none());
    drop(grant);
    tokio::time::sleep(hasty * 2).await;
    cluster.start_all().await;
    for name in ["dropped", "closed"] {
        queue_reaches(&cluster.client(), name, 0).await;
    }
    let client = cluster.client();
    eventually(async || {
        client
            .list(prefix("leased/"))
            .await
            .unwrap()
            .entries
            .is_empty()
    })
    .await;
}
