//! Learning of other nodes from the cluster, to fall back on when the given ones fail.

use std::{net::IpAddr, time::Duration};

use rand::seq::SliceRandom;
use tidewater_wire::{Method, pb};
use tokio::time::sleep;

use crate::{client::calls::Client, error::Result, transport::Endpoint};

/// A client that was given this many has others to turn to, and does not ask while a fleet starts.
const ENOUGH_ENDPOINTS: usize = 3;
const USUAL_FIRST_WAIT: Duration = Duration::from_secs(60);
const INTERVAL: Duration = Duration::from_secs(300);
/// Each client keeps a random few, so that an outage does not have it dial a hundred.
const MOST_REPLICAS: usize = 8;

impl Client {
    /// Whether `cluster`, which has just answered, goes on from the cluster `first` after a move from
    /// etcd, a takeover or a restore. It then refuses those of `first`'s revisions that it lacks.
    pub fn descends_from(&self, cluster: u64, first: u64) -> bool {
        let first = tidewater_wire::Generation::of(tidewater_wire::ClusterId(first), None);
        self.router.dialler.generation.of(cluster).supersedes(first)
    }

    pub(crate) async fn keep_learning_nodes(self) {
        let jittered = |usual: Duration| usual.mul_f64(rand::random_range(0.5..1.5));
        if self.router.dialler.given().len() >= ENOUGH_ENDPOINTS {
            sleep(jittered(USUAL_FIRST_WAIT)).await;
        }
        loop {
            if let Err(error) = self.learn_nodes().await {
                tracing::warn!(%error, "cannot learn of other nodes");
            }
            sleep(jittered(INTERVAL)).await;
        }
    }

    /// Asks the cluster for its members and replicas, and returns those that the client will fall
    /// back on when its given endpoints fail. [`Self::join`] does this by itself, every few minutes.
    pub async fn learn_nodes(&self) -> Result<Vec<Endpoint>> {
        let request = pb::NodeListRequest {
            replicas: true,
            // Some may be among those that it was given.
            most_replicas: 2 * MOST_REPLICAS as u32,
            ..Default::default()
        };
        let reply: pb::MemberListResponse = self.read(Method::MemberList, &request).await?;
        let dialler = &self.router.dialler;
        let learned = fallbacks(reply.members, &dialler.given());
        dialler
            .nodes()
            .learn(reply.header.unwrap_or_default().cluster_id, &learned);
        Ok(learned)
    }
}

/// Replicas come first, since a fleet should keep off the voters.
fn fallbacks(mut nodes: Vec<pb::Member>, given: &[Endpoint]) -> Vec<Endpoint> {
    nodes.shuffle(&mut rand::rng());
    let is_usable = |endpoint: &Endpoint| {
        // A node that advertises loopback means its own machine, which need not be ours.
        given.iter().all(|ours| {
            ours.is_tls() == endpoint.is_tls() && (is_local(ours) || !is_local(endpoint))
        })
    };
    let endpoint_of = |node: &pb::Member| {
        let mut urls = node.client_ur_ls.iter().filter_map(|url| url.parse().ok());
        urls.find(is_usable)
            .filter(|found| !node.is_learner && !given.contains(found))
    };
    let (replicas, members): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.peer_ur_ls.is_empty());
    let replicas = replicas
        .into_iter()
        .filter_map(endpoint_of)
        .take(MOST_REPLICAS);
    replicas
        .chain(members.into_iter().filter_map(endpoint_of))
        .collect()
}

fn is_local(endpoint: &Endpoint) -> bool {
    let is_here = |ip: IpAddr| ip.is_loopback() || ip.is_unspecified();
    endpoint.host() == "localhost" || endpoint.host().parse().is_ok_and(is_here)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_that_can_serve_this_client_are_learned_and_replicas_come_first() {
        let replica = |url: &str| pb::Member {
            client_ur_ls: vec![url.into()],
            ..Default::default()
        };
        let member = |url| pb::Member {
            peer_ur_ls: vec!["peer".into()],
            ..replica(url)
        };
        let nodes = vec![
            member("https://given.test:1"),
            member("https://member.test:1"),
            member("http://plain.test:1"),
            member("https://localhost:1"),
            member("https://0.0.0.0:1"),
            pb::Member {
                is_learner: true,
                ..member("https://learner.test:1")
            },
            replica("https://replica.test:1"),
        ];
        let learned = fallbacks(nodes, &["https://given.test:1".parse().unwrap()]);
        assert!(
            learned
                .iter()
                .map(Endpoint::host)
                .eq(["replica.test", "member.test"])
        );
    }
}
