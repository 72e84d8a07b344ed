//! Gathers what shows whether someone made the workload's fault on a cluster that was given.

use std::ops::Range;

use super::{Run, start_times};
use crate::check::{NodeLife, Sightings};
use crate::clock::Moment;
use crate::workload::Fault;

/// The cluster as it was before the workload.
pub struct OutsideFault {
    start_times: Vec<Option<String>>,
}

impl OutsideFault {
    pub async fn expect(run: &Run<'_>) -> Self {
        Self {
            start_times: read_start_times(run).await,
        }
    }

    /// Says what was not seen of it `during` that time.
    pub async fn missing(
        self,
        run: &Run<'_>,
        puts: &[Range<Moment>],
        during: Range<Moment>,
    ) -> Option<String> {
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

/// A silent node keeps this waiting, so it asks only if a node is to restart.
async fn read_start_times(run: &Run<'_>) -> Vec<Option<String>> {
    match run.fleet.shape.workload.fault() {
        Some(Fault::KillAll | Fault::KillLeader) => start_times::read(&run.pool.dialer).await,
        _ => vec![None; run.pool.dialer.endpoints.len()],
    }
}
