//! The figures that have targets, and each workload's.

use crate::workload::Workload;

pub const READY_P99: &str = "ready p99";
pub const ALL_READY: &str = "all ready";
pub const LEADERSHIP_LAG: &str = "leadership lag";
pub const PUT_P99: &str = "put p99";
pub const DELIVERY_P99: &str = "event delivery p99";
pub const GLOBAL_KEY: &str = "global key, last watcher";
pub const RENEWAL_P99: &str = "renewal p99";
pub const WRITES_RESUME: &str = "writes resumed";
pub const SERVING: &str = "serving after the restart";
pub const LEADERS_BACK: &str = "leaders back";
pub const READY_AFTER_SERVING: &str = "all ready, after serving began";
pub const GAVE_WAY: &str = "the leader gave way";
pub const TIMED_OUT: &str = "calls that timed out";
pub const RECOVERY: &str = "normal latency after the overload";
pub const ALL_CAUGHT_UP: &str = "all caught up";
pub const RESIDENT: &str = "peak resident, largest node";
pub const GROWTH: &str = "resident growth, largest";

/// The upper limits that the full-sized workload is meant to keep on five nodes of three cores.
pub fn targets(workload: Workload, cold_cache: bool) -> Vec<(&'static str, f64)> {
    let blip = [
        (PUT_P99, 15.0),
        (DELIVERY_P99, 250.0),
        (GLOBAL_KEY, 300.0),
        (LEADERSHIP_LAG, 0.5),
        (READY_P99, 20.0),
        (TIMED_OUT, 0.0),
    ];
    let doubled = blip.map(|(name, limit)| (name, 2.0 * limit));
    match workload {
        Workload::Blip => blip.into(),
        Workload::BlipSilent => doubled.into(),
        Workload::SlowWatchers => [(GROWTH, 512.0)].into_iter().chain(doubled).collect(),
        Workload::BlipSecure | Workload::BlipPassword => doubled.into(),
        Workload::Burst => vec![(ALL_READY, 4.0)],
        Workload::Failover => vec![(WRITES_RESUME, 1.5), (LEADERSHIP_LAG, 3.0)],
        Workload::FailoverPause => vec![(WRITES_RESUME, 1.5), (LEADERSHIP_LAG, 1.0)],
        Workload::TwoDown => vec![(ALL_READY, 31.0)],
        Workload::PowerCut => vec![
            (SERVING, 1.5),
            (READY_P99, 5000.0),
            (ALL_READY, 32.0),
            (LEADERS_BACK, 12.0),
        ],
        Workload::LateStore => vec![(READY_AFTER_SERVING, 25.0)],
        Workload::BadLink => vec![(GAVE_WAY, 5.0), (READY_P99, 1500.0), (LEADERSHIP_LAG, 2.0)],
        Workload::StutteringLeader | Workload::OneWayCut => vec![(GAVE_WAY, 3.0)],
        Workload::TwoSilent => vec![(LEADERSHIP_LAG, 1.0)],
        Workload::SlowCommits | Workload::LongerPath => vec![(ALL_READY, 33.0)],
        Workload::Blackout => vec![(SERVING, 5.0), (ALL_READY, 31.0)],
        Workload::Tenfold => vec![(LEADERSHIP_LAG, 1.0), (READY_P99, 500.0)],
        Workload::Steady => vec![(PUT_P99, 8.0), (GLOBAL_KEY, 100.0), (RESIDENT, 3584.0)],
        Workload::RenewalStorm => vec![(RENEWAL_P99, 250.0)],
        Workload::CatchUp => vec![
            (PUT_P99, 25.0),
            (RESIDENT, 4096.0),
            (ALL_CAUGHT_UP, if cold_cache { 20.0 } else { 10.0 }),
        ],
        Workload::Overload => vec![(RECOVERY, 2.0)],
        Workload::SlowNode
        | Workload::Backup
        | Workload::RollingRestart
        | Workload::Rebuild
        | Workload::Raw => Vec::new(),
    }
}
