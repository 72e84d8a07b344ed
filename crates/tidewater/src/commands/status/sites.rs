//! What `status` says of each site: how far behind it is, and whether the cluster would outlive it.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_client::wire::pb;

use crate::output::{escape, table};

/// Empty if no node names a site.
pub struct Sites {
    by_node: BTreeMap<u64, String>,
    by_name: BTreeMap<String, Site>,
    /// Flags that probably do not do what was meant.
    pub warnings: Vec<String>,
}

pub struct Site {
    voters: usize,
    voters_up: usize,
    replicas_up: usize,
    edges_up: usize,
    /// Log entries by which its best node is behind the best of all. `None` if none of its nodes answers.
    pub lag: Option<u64>,
    /// Whether the voters that are up elsewhere are no majority. `None` if the members were not listed.
    pub loss_stops_cluster: Option<bool>,
}

impl Sites {
    /// Takes the answers that came, and the ids of all the voters.
    pub fn new<'a>(answers: impl Iterator<Item = &'a pb::StatusResponse>, voters: &[u64]) -> Self {
        let nodes = BTreeMap::from_iter(answers.filter_map(|status| {
            Some((status.header?.member_id, (status, status.node.as_ref()?)))
        }));
        let hearsay = nodes.values().flat_map(|(_, node)| &node.member_sites);
        let mut by_node = BTreeMap::from_iter(hearsay.map(|it| (it.member, it.site.clone())));
        by_node.extend(nodes.iter().map(|(id, (_, node))| (*id, node.site.clone())));
        by_node.retain(|_, site| !site.is_empty());

        // A voter that knows no leader may answer, but is cut off from the others.
        let is_up = |id: &&u64| nodes.get(*id).is_some_and(|(status, _)| status.leader != 0);
        let applied = |id: &u64| nodes[id].0.raft_applied_index;
        let furthest = nodes.keys().map(applied).max().unwrap_or_default();
        let summarize = |name: &String| {
            let is_here = |id: &&u64| by_node.get(*id) == Some(name);
            let answering = nodes.keys().filter(is_here);
            let voters_up = voters.iter().filter(is_here).filter(is_up).count();
            let up_elsewhere = voters.iter().filter(is_up).count() - voters_up;
            let count = |is_one: fn(&pb::NodeStatus) -> bool| {
                answering.clone().filter(|id| is_one(nodes[*id].1)).count()
            };
            let site = Site {
                voters: voters.iter().filter(is_here).count(),
                voters_up,
                replicas_up: count(|node| node.is_replica && !node.is_edge),
                edges_up: count(|node| node.is_edge),
                lag: answering.map(|id| furthest - applied(id)).min(),
                loss_stops_cluster: (!voters.is_empty())
                    .then_some(up_elsewhere <= voters.len() / 2),
            };
            (name.clone(), site)
        };
        let names = BTreeSet::from_iter(by_node.values());
        let by_name = BTreeMap::from_iter(names.into_iter().map(summarize));

        let preferences = voters
            .iter()
            .filter_map(|id| Some(&nodes.get(id)?.1.leader_sites));
        let preferences = BTreeSet::from_iter(preferences);
        let mut warnings = Vec::new();
        if preferences.len() > 1 {
            warnings.push("the voters' --leader-sites differ: give them all the same list".into());
        }
        let knows_all = voters.iter().all(|id| by_node.contains_key(id));
        for name in BTreeSet::from_iter(preferences.into_iter().flatten()) {
            if knows_all && by_name.get(name).is_none_or(|site| site.voters == 0) {
                warnings.push(format!(
                    "--leader-sites names {name:?}, and no voter has that --site"
                ));
            }
        }
        Self {
            by_node,
            by_name,
            warnings,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    /// The name of a node's site, and its summary.
    pub fn of(&self, node: u64) -> Option<(&String, &Site)> {
        self.by_name.get_key_value(self.by_node.get(&node)?)
    }

    pub fn table(&self) -> String {
        let headings = [
            "SITE",
            "VOTERS UP",
            "REPLICAS",
            "EDGES",
            "LAG",
            "WITHOUT IT",
        ];
        let mut rows = vec![headings.map(String::from).to_vec()];
        rows.extend(self.by_name.iter().map(|(name, site)| {
            let voters = format!("{} of {}", site.voters_up, site.voters);
            let (voters, outcome) = match site.loss_stops_cluster {
                Some(true) => (voters, "the cluster stops"),
                Some(false) => (voters, "the cluster goes on"),
                None => ("-".into(), "-"),
            };
            vec![
                escape(name.as_bytes()),
                voters,
                site.replicas_up.to_string(),
                site.edges_up.to_string(),
                site.lag.map_or("-".into(), |lag| lag.to_string()),
                outcome.into(),
            ]
        }));
        table(&rows)
    }
}
