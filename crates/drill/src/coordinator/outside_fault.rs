//! Gathers what shows whether someone made the workload's fault on a cluster that was given.

use std::ops::Range;

use tidewater_wire::{Method, pb};

use super::{Run, node_metrics};
use crate::check::{NodeLife, Sightings};
use crate::clock::Moment;
use crate::workload::Fault;

/// The cluster as it was before the workload.
pub struct OutsideFault {
    voters: usize,
    start_times: Vec<Option<f64>>,
}

impl OutsideFault {
    pub async fn expect(run: &Run<'_>) -> anyhow::Result<Self> {
        let request = pb::MemberListRequest::default();
        let list: pb::MemberListResponse = run.pool.call(Method::MemberList, &request).await?;
        Ok(Self {
            voters: list.members.iter().filter(|it| !it.is_learner).count(),
            start_times: read_start_times(run).await,
        })
    }

    /// Says what was not seen of it `during` that time.
    pub async fn missing(
        self,
        run: &Run<'_>,
        puts: &[Range<Moment>],
        during: Range<Moment>,
    ) -> Option<String> {
        // An unlisted node may have run on, and a balancer gives the start time of any node.
        let (listed, voters) = (run.pool.dialer.endpoints.len(), self.voters);
        if restarts_nodes(run) && listed < voters {
            return Some(format!("--endpoints lists {listed} of the {voters} voters"));
        }
        let times = self
            .start_times
            .into_iter()
            .zip(read_start_times(run).await);
        let life = |(life, (before, after)): (_, (Option<_>, Option<_>))| NodeLife {
            restarted: before.zip(after).map(|(before, after)| before != after),
            ..life
        };
        let sightings = Sightings {
            nodes: &Vec::from_iter(run.pool.lives().into_iter().zip(times).map(life)),
            elections: &run.pool.elections(),
            puts,
            during,
        };
        sightings.missing_fault(run.fleet.shape.workload)
    }
}

fn restarts_nodes(run: &Run<'_>) -> bool {
    let fault = run.fleet.shape.workload.fault();
    matches!(fault, Some(Fault::KillAll | Fault::KillLeader))
}

/// A silent node keeps this waiting, so it asks only if a node is to restart.
async fn read_start_times(run: &Run<'_>) -> Vec<Option<f64>> {
    match restarts_nodes(run) {
        true => (node_metrics::read_all(&run.pool.dialer).await.into_iter())
            .map(|metrics| metrics?.get("process_start_time_seconds"))
            .collect(),
        false => vec![None; run.pool.dialer.endpoints.len()],
    }
}
