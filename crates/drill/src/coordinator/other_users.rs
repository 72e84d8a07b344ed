//! Whether anybody else uses a cluster that is about to be loaded until it fails.

use std::time::Duration;

use anyhow::ensure;
use tidewater_client::transport::Endpoint;
use tidewater_wire::{Method, pb};
use tokio::time::{Instant, sleep};

use super::node_metrics::{self, Metrics};
use super::pool::Pool;
use crate::access::Dialer;
use crate::requests::revision_of;

const LISTEN_FOR: Duration = Duration::from_secs(2);

/// Fails unless the cluster falls quiet within `patience`, which is for the drill's own fleet to go.
pub async fn refuse(pool: &Pool, patience: Duration) -> anyhow::Result<()> {
    let deadline = Instant::now() + patience;
    loop {
        let is_last = Instant::now() >= deadline;
        let signs = signs(pool).await?;
        if signs.is_empty() {
            return Ok(());
        }
        ensure!(
            !is_last,
            "the cluster has other users ({}), and --find-limit would overload it. \
             Search on a copy with the same machines and settings",
            signs.join(", ")
        );
    }
}

/// The listed nodes, and the other members, replicas and edges.
async fn every_node(pool: &Pool) -> anyhow::Result<Dialer> {
    let request = pb::NodeListRequest {
        replicas: true,
        ..Default::default()
    };
    let list: pb::MemberListResponse = pool.call(Method::MemberList, &request).await?;
    let mut dialer = pool.dialer.clone();
    for member in &list.members {
        let urls = member.client_ur_ls.iter();
        let endpoints: Vec<Endpoint> = urls.filter_map(|url| url.parse().ok()).collect();
        if !endpoints.iter().any(|it| dialer.endpoints.contains(it)) {
            dialer.endpoints.extend(endpoints);
        }
    }
    Ok(dialer)
}

/// Leases and writes show on any node. Watches and reads show only on the one that serves them.
async fn signs(pool: &Pool) -> anyhow::Result<Vec<String>> {
    let nodes = every_node(pool).await?;
    let look = async || {
        let request = pb::LeaseLeasesRequest {};
        let list: pb::LeaseLeasesResponse = pool.call(Method::LeaseLeases, &request).await?;
        let metrics = node_metrics::read_all(&nodes).await;
        ensure!(
            metrics.iter().flatten().any(|it| watches(it).is_some()),
            "cannot tell whether the cluster has other users: no endpoint serves /metrics"
        );
        Ok((list, metrics))
    };
    let (first, before) = look().await?;
    sleep(LISTEN_FOR).await;
    let (last, after) = look().await?;
    let calls = |metrics: &Metrics| {
        let calls = metrics.matching("grpc_server_started_total", "\"etcdserverpb.KV\"");
        calls.unwrap_or(0.0)
    };
    let both = (before.iter().zip(&after))
        .filter_map(|(before, after)| before.as_ref().zip(after.as_ref()));
    let counts = [
        ("leases", last.leases.len() as f64),
        ("watches", after.iter().flatten().filter_map(watches).sum()),
        (
            "new revisions",
            (revision_of(last.header) - revision_of(first.header)) as f64,
        ),
        (
            "reads and writes",
            both.map(|(before, after)| calls(after) - calls(before))
                .sum(),
        ),
    ];
    let seen = counts.into_iter().filter(|&(_, count)| count > 0.0);
    Ok(seen
        .map(|(name, count)| format!("{name}: {count}"))
        .collect())
}

fn watches(metrics: &Metrics) -> Option<f64> {
    let names = [
        "tidewater_watches",
        "tidewater_views",
        "etcd_debugging_mvcc_watcher_total",
    ];
    names
        .into_iter()
        .filter_map(|name| metrics.get(name))
        .reduce(|a, b| a + b)
}
