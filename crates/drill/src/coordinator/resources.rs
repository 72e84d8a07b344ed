//! How full each node's resources were during a run, by the nodes' own metrics.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_wire::{Method, pb};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::node_metrics::{self, Metrics};
use crate::access::Dialer;
use crate::clock::{Clock, Moment};
use crate::report::headroom::{Resource, Use};

/// A page of metrics costs a node some milliseconds, and takes room on its link.
const READ_INTERVAL: Duration = Duration::from_secs(2);
const NAME_LIMIT: Duration = Duration::from_secs(2);
/// A peak must last this many intervals.
const PEAK_INTERVALS: usize = 2;
/// A link's or a disk's capacity is unknown, so these count as full when work waits this long.
const FULL_LINK_S: f64 = 0.02;
const FULL_DISK_S: f64 = 0.25;
const FULL_APPLY_S: f64 = 1.0;
const MEBIBYTE: f64 = (1 << 20) as f64;

type Reading = (Moment, Metrics);

pub struct Gauges {
    dialer: Dialer,
    clock: Clock,
    nodes: Vec<(String, RefCell<Vec<Reading>>)>,
}

impl Gauges {
    pub async fn new(dialer: &Dialer, clock: Clock) -> Self {
        let name = async |node: usize| {
            let link = dialer.connect(node).await.ok()?;
            let request = pb::StatusRequest {};
            let status = timeout(
                NAME_LIMIT,
                link.call::<pb::StatusResponse>(Method::Status, &request),
            );
            Some(
                status
                    .await
                    .ok()?
                    .ok()?
                    .node?
                    .name
                    .escape_debug()
                    .to_string(),
            )
        };
        let names = join_all((0..dialer.endpoints.len()).map(name)).await;
        let node = |(name, url): (Option<String>, &_)| {
            (name.unwrap_or_else(|| format!("{url}")), RefCell::default())
        };
        Self {
            dialer: dialer.clone(),
            clock,
            nodes: names.into_iter().zip(&dialer.endpoints).map(node).collect(),
        }
    }

    /// Reads them for as long as `work` takes.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let keep_reading = async |node: usize| {
            let mut ticks = interval(READ_INTERVAL);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                ticks.tick().await;
                let metrics = node_metrics::read(&self.dialer, &self.dialer.endpoints[node]).await;
                (self.nodes[node].1.borrow_mut()).extend(metrics.map(|it| (self.clock.now(), it)));
            }
        };
        tokio::select! {
            outcome = work => outcome,
            _ = join_all((0..self.nodes.len()).map(keep_reading)) => unreachable!("there is a node"),
        }
    }

    /// Each resource at its fullest, on whichever node that was.
    pub fn peaks(&self, during: &Range<Moment>) -> Vec<Use> {
        let peak = |resource| {
            let on_node = |(name, readings): &(String, RefCell<Vec<Reading>>)| {
                let readings = readings.borrow();
                let readings =
                    Vec::from_iter(readings.iter().filter(|(at, _)| during.contains(at)));
                let stretches = readings.windows((PEAK_INTERVALS + 1).min(readings.len()).max(2));
                let uses = stretches.filter_map(|stretch| measure(resource, stretch));
                Vec::from_iter(uses.map(|(share, detail)| Use {
                    resource,
                    node: name.clone(),
                    share,
                    detail,
                }))
            };
            self.nodes
                .iter()
                .flat_map(on_node)
                .max_by(|a, b| a.share.total_cmp(&b.share))
        };
        Resource::ALL.into_iter().filter_map(peak).collect()
    }
}

/// The least quota among the nodes with their whole data, less what is stored.
pub async fn room_for_data(dialer: &Dialer) -> Option<f64> {
    let room = |metrics: Metrics| {
        let quota = metrics.get("etcd_server_quota_backend_bytes")?;
        Some(quota - metrics.get("etcd_mvcc_db_total_size_in_use_in_bytes")?)
    };
    let all = node_metrics::read_all(dialer).await.into_iter().flatten();
    all.filter_map(room).reduce(f64::min)
}

/// The share of `resource` that was used over a stretch of readings, and that in words.
fn measure(resource: Resource, stretch: &[&Reading]) -> Option<(f64, String)> {
    let ((began, first), (ended, last)) = (stretch.first()?, stretch.last()?);
    // A counter that fell is that of a node that restarted.
    let growth = |name| Some(last.get(name)? - first.get(name)?).filter(|&growth| growth >= 0.0);
    let rate = |name| Some(growth(name)? / ended.seconds_after(*began));
    let level = |name| {
        let levels = stretch[1..].iter().map(|(_, metrics)| metrics.get(name));
        Some(levels.sum::<Option<f64>>()? / (stretch.len() - 1) as f64)
    };
    let (used, limit, detail) = match resource {
        Resource::Cpu => {
            let (used, limit) = (
                rate("process_cpu_seconds_total")?,
                last.get("tidewater_cpu_limit_cores")?,
            );
            (used, limit, format!("{used:.2} of {limit:.2} cores"))
        }
        Resource::Memory => {
            let used = level("process_resident_memory_bytes")? / MEBIBYTE;
            let limit = last.get("tidewater_memory_limit_bytes")? / MEBIBYTE;
            (used, limit, format!("{used:.0} of {limit:.0} MiB"))
        }
        Resource::Descriptors => {
            let (used, limit) = (level("process_open_fds")?, last.get("process_max_fds")?);
            (used, limit, format!("{used:.0} of {limit:.0} open"))
        }
        Resource::Quota => {
            let used = level("etcd_mvcc_db_total_size_in_bytes")? / MEBIBYTE;
            let limit = last.get("etcd_server_quota_backend_bytes")? / MEBIBYTE;
            (used, limit, format!("{used:.0} of {limit:.0} MiB"))
        }
        Resource::Link => {
            let queue = level("tidewater_network_queue_seconds")?;
            let sent = rate("etcd_network_client_grpc_sent_bytes_total")?
                + rate("etcd_network_peer_sent_bytes_total").unwrap_or(0.0);
            let detail = format!(
                "a queue of {:.0} ms at {:.2} MB/s sent",
                1e3 * queue,
                sent / 1e6
            );
            (queue, FULL_LINK_S, detail)
        }
        Resource::ClientThread => {
            let busy = level("tidewater_shard_busy_percent")?;
            (busy, 100.0, format!("busy {busy:.0}% of the time"))
        }
        Resource::Disk => {
            let sync = growth("etcd_disk_wal_fsync_duration_seconds_sum")?
                / growth("etcd_disk_wal_fsync_duration_seconds_count")?;
            (
                sync,
                FULL_DISK_S,
                format!("{:.0} ms for a sync", 1e3 * sync),
            )
        }
        Resource::Apply => {
            let lag = level("tidewater_apply_lag_seconds")?;
            (
                lag,
                FULL_APPLY_S,
                format!("{:.0} ms behind the log", 1e3 * lag),
            )
        }
    };
    Some((used / limit, detail)).filter(|(share, _)| share.is_finite())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_is_a_rate_against_the_limit_and_a_restart_counts_for_nothing() {
        let reading = |second: u64, used: f64| {
            let page = format!(
                "process_cpu_seconds_total {used}\nprocess_cpu_seconds_total_more 9\ntidewater_cpu_limit_cores 0.5\n"
            );
            (Moment(second * 1_000_000), Metrics::of(&page))
        };
        let (first, second, restarted) = (reading(10, 7.0), reading(14, 8.0), reading(16, 0.1));
        assert_eq!(
            measure(Resource::Cpu, &[&first, &second]),
            Some((0.5, "0.25 of 0.50 cores".into()))
        );
        assert_eq!(measure(Resource::Cpu, &[&second, &restarted]), None);
        assert_eq!(measure(Resource::Memory, &[&first, &second]), None);
    }
}
