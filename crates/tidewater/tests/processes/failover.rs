//! Followers learn from their sockets that the leader's process has gone.

use crate::support::*;

#[tokio::test]
async fn a_killed_leader_is_replaced_because_its_port_refuses() {
    let mut cluster = TestCluster::stopped(spec(3));
    // No wait for a silent leader can end first, even on a starved machine.
    let flags = ["--heartbeat-interval=2000", "--election-timeout=20000"];
    cluster.extra_flags_mut().extend(flags.map(Into::into));
    cluster.start_all().await;
    let mut leader = 0;
    for node in cluster.nodes() {
        let client = cluster.client_of(&[node]);
        if status(&client).await.leader == member_id(&client).await {
            leader = node;
        }
    }
    let survivors = [1, 2].map(|step| (leader + step) % 3);

    cluster.kill(leader).unwrap();
    let has_given_up = |node: &usize| {
        let log = std::fs::read_to_string(cluster.log_path(*node)).unwrap();
        log.contains("given up on the leader: its port refuses connections")
    };
    eventually(async || survivors.iter().any(has_given_up)).await;
    cluster
        .client_of(&survivors)
        .put("key", "value")
        .await
        .unwrap();
}
