//! What keeps one tenant from harming the others: limits, the sessions' reserve, and the alarm on a flood.

use std::fs;

use crate::{signals::metric, support::*};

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
