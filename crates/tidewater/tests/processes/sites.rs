//! Nodes in several sites: where the leader and the clients go, and what `status` says.

use serde_json::{Value, json};
use tidewater_client::Client;

use crate::support::*;

async fn start_in(sites: &[&str], leader_sites: &str) -> TestCluster {
    let mut cluster = TestCluster::stopped(spec(sites.len()));
    for (node, site) in sites.iter().enumerate() {
        let mut command = cluster.command(node);
        command.args(["--site", site, "--leader-sites", leader_sites]);
        cluster.restart_as(node, command).unwrap();
    }
    for node in cluster.nodes() {
        cluster.wait_for(node).await;
    }
    cluster
}

/// These fields of each node's status, in the order of the nodes' names.
fn fields(cluster: &TestCluster, names: &[&str]) -> Value {
    let output = cluster.tidewater(&["status", "--json"]).output().unwrap();
    let mut nodes = json_lines(&String::from_utf8(output.stdout).unwrap());
    nodes.sort_by_key(|node| node["name"].to_string());
    let pick = |node: &Value| Value::from_iter(names.iter().map(|name| node[name].clone()));
    nodes.iter().map(pick).collect()
}

#[tokio::test]
async fn status_shows_the_leaders_site_and_which_sites_the_cluster_needs() {
    let mut cluster = start_in(&["east", "east", "west"], "west").await;
    let expected = json!([
        ["east", "follower", true],
        ["east", "follower", true],
        ["west", "leader", false]
    ]);
    eventually(async || fields(&cluster, &["site", "role", "site_loss_stops_cluster"]) == expected)
        .await;
    let survivor = cluster.client_of(&[2]);
    eventually(async || status(&survivor).await.node.unwrap().member_sites.len() == 3).await;

    cluster.kill(0).unwrap();
    let expected = json!([["east", 0, true], ["east", 0, true], ["west", 0, true]]);
    eventually(async || {
        fields(&cluster, &["site", "site_lag", "site_loss_stops_cluster"]) == expected
    })
    .await;
    eventually(async || {
        let text = cluster.tidewater(&["status"]).output().unwrap().stdout;
        let text = String::from_utf8(text).unwrap();
        text.contains("\neast  1 of 2     0         0      0    the cluster stops\n")
    })
    .await;
}

#[tokio::test]
async fn a_client_turns_to_a_remote_node_only_once_its_own_is_down() {
    let mut cluster = TestCluster::start(3).await;
    let client: Client = cluster.client_of(&[0]);
    let remote = cluster.client_url(1).parse().unwrap();
    client.add_remote_endpoints(vec![remote]).unwrap();
    assert_eq!(cluster.node_of(&client).await, 0);
    cluster.kill(0).unwrap();
    assert_eq!(cluster.node_of(&client).await, 1);
}
