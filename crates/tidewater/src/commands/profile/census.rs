//! What the nodes know of their clients: sessions, watches and kinds.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{bail, ensure};
use tidewater_client::{
    Client, KeyRange,
    wire::{
        Method,
        operatorpb::{HabitsRequest, HabitsResponse, SessionsRequest, SessionsResponse},
        pb::ResponseHeader,
    },
};
use tidewater_drill::profile::ClientKind;
use tokio::time::sleep;

use crate::{
    commands::nodes::{self, Node, Signed},
    output::escape,
};

/// Longer than clients take to leave a node that has died.
const BETWEEN_COUNTS: Duration = Duration::from_secs(2);
const MOST_COUNTS: u32 = 15;
/// Two counts agree if they differ by at most this share.
const SETTLED: f64 = 0.02;

pub struct Census {
    /// Those whose holders are still renewing them, or have only just lost their node.
    pub sessions: BTreeSet<i64>,
    /// A sample, each with the number of watches that it stands for.
    pub ranges: BTreeMap<KeyRange, u64>,
    /// As if every node had answered.
    pub rotating_connections: f64,
    pub warnings: Vec<String>,
    habits: HabitsResponse,
    /// The longest that a session's holder may wait before it renews on another node.
    renewal_period: Duration,
    silent_nodes: usize,
}

impl Signed for HabitsResponse {
    fn header(&self) -> Option<ResponseHeader> {
        self.header
    }
}

impl Signed for SessionsResponse {
    fn header(&self) -> Option<ResponseHeader> {
        self.header
    }
}

impl Census {
    pub async fn take(client: &Client, nodes: &[Node]) -> anyhow::Result<Self> {
        let (habits, sessions) = tokio::try_join!(
            nodes::ask::<HabitsResponse>(client, nodes, Method::Habits, &HabitsRequest {}),
            nodes::ask::<SessionsResponse>(client, nodes, Method::Sessions, &SessionsRequest {}),
        )?;
        let mut warnings = Vec::from_iter(habits.silent.iter().map(|(node, reason)| {
            escape(
                format!(
                    "{} did not answer, so clients that are still on it are missing: {reason}",
                    node.name
                )
                .as_bytes(),
            )
        }));
        if let ([], [first, ..]) = (&habits.replies[..], &habits.silent[..]) {
            bail!(
                "no node described its clients: {}",
                escape(first.1.as_bytes())
            );
        }
        if sessions.replies.iter().any(|(_, reply)| reply.is_partial) {
            warnings.push("a node has more sessions than it keeps track of".into());
        }
        let all = sessions
            .replies
            .iter()
            .flat_map(|(_, reply)| &reply.sessions);
        let live = all.filter(|it| !it.has_hung_up);
        let mut ttls = Vec::from_iter(live.clone().map(|it| it.ttl.unsigned_abs()));
        ensure!(
            !ttls.is_empty(),
            "no client holds a session, so there is no fleet to describe"
        );
        ttls.sort_unstable();

        let (answered, silent_nodes) = (habits.replies.len(), habits.silent.len());
        let mut sum = HabitsResponse::default();
        habits
            .replies
            .into_iter()
            .for_each(|(_, reply)| sum.absorb(reply));
        let mut ranges = BTreeMap::new();
        for range in sum.ranges.drain(..) {
            *ranges
                .entry(KeyRange::new(range.key, range.range_end))
                .or_default() += range.watches;
        }
        Ok(Self {
            sessions: live.map(|it| it.lease).collect(),
            ranges,
            rotating_connections: sum.rotating_connections as f64
                * (answered + silent_nodes) as f64
                / answered as f64,
            warnings,
            habits: sum,
            renewal_period: Duration::from_secs(ttls[ttls.len() / 2]) / 3,
            silent_nodes,
        })
    }

    /// Counts until two counts agree, so that the clients of a node that has just failed are not missed.
    pub async fn once_settled(client: &Client, nodes: &[Node]) -> anyhow::Result<Self> {
        let mut last = Self::take(client, nodes).await?;
        for _ in 1..MOST_COUNTS {
            let to_move = last.renewal_period.min(MOST_COUNTS * BETWEEN_COUNTS)
                * u32::from(last.silent_nodes > 0);
            sleep(BETWEEN_COUNTS + to_move).await;
            let before = std::mem::replace(&mut last, Self::take(client, nodes).await?);
            let agrees = |(a, b): (f64, f64)| (a - b).abs() <= SETTLED * a;
            if before.silent_nodes == last.silent_nodes
                && last.counts().into_iter().zip(before.counts()).all(agrees)
            {
                return Ok(last);
            }
        }
        last.warnings
            .push("the fleet kept changing, and this is how it was at the end".into());
        Ok(last)
    }

    fn counts(&self) -> [f64; 2] {
        [
            self.sessions.len() as f64,
            (self.habits.watches + self.habits.views) as f64,
        ]
    }

    /// That of most instances.
    pub fn client(&self) -> ClientKind {
        let half = self.sessions.len() as f64 / 2.0;
        if self.habits.views > self.habits.watches {
            ClientKind::Attach
        } else if self.habits.library_connections as f64 > half {
            ClientKind::Library
        } else if self.rotating_connections > half {
            ClientKind::EtcdGo
        } else {
            ClientKind::Other
        }
    }
}
