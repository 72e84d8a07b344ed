//! What keeps one tenant from harming the others: limits, the sessions' reserve, and the alarm on a flood.

use std::fs;

use tidewater_client::{Error, wire::errors};

use crate::{signals::metric, support::*};

#[tokio::test]
async fn instances_start_while_a_job_has_filled_the_quota() {
    let mut cluster = TestCluster::stopped(spec(1));
    (cluster.extra_flags_mut()).push("--quota-backend-bytes=1000000".into());
    cluster.start_all().await;
    let (client, mut keys) = (cluster.client(), 0);
    for value_bytes in [100_000, 10_000, 1000, 0] {
        while (client
            .put(format!("fill/{keys}"), vec![0; value_bytes])
            .await)
            .is_ok()
        {
            keys += 1;
        }
    }
    // The job goes on with small keys under one lease, and is stopped again.
    let job = client.session(LONG_TTL).await.unwrap();
    while job.put(format!("fill/{keys}"), "").await.is_ok() {
        keys += 1;
    }
    let refusal = client.put("one more", "").await;
    assert_eq!(refusal, Err(Error::Rejected(errors::NO_SPACE)));

    let mut running = Vec::new();
    for id in 0..20 {
        let session = client.session(LONG_TTL).await.unwrap();
        (session.put(format!("services/{id}"), [0; 200]).await).unwrap();
        running.push(session.lock(format!("locks/{id}")).await.unwrap());
    }
    let status = status(&client).await;
    assert!((1_000_000..=1_062_500).contains(&status.db_size));
}

#[tokio::test]
async fn a_flood_that_cuts_the_history_short_is_logged_and_counted() {
    const SERIES: &str = "tidewater_history_cut_short_total";
    let mut cluster = TestCluster::stopped(spec(1));
    (cluster.extra_flags_mut()).push("--history-budget-bytes=1048576".into());
    cluster.start_all().await;
    let (client, address) = (cluster.client(), cluster.client_address(0));
    assert_eq!(metric(address, SERIES).await, 0.0);
    eventually(async || {
        client.put("flood", vec![b'x'; 1 << 20]).await.unwrap();
        metric(address, SERIES).await > 0.0
    })
    .await;
    let log = || fs::read_to_string(cluster.log_path(0)).unwrap();
    eventually(async || log().contains("history was cut short")).await;
}
