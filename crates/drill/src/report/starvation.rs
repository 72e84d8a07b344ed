//! Whether the drill had the CPU to be a fair judge. A generator that cannot run renews nothing,
//! and the sessions that it loses are not the cluster's doing.

use std::time::Duration;

use super::Meters;
use crate::evidence::Pace;

/// Timers this late at p99 make an instance take a healthy node for frozen.
const CHRONIC_LAG_MS: f64 = 250.0;
pub(super) const SATURATED_CORE: f64 = 0.9;
/// The nodes are starved if others have this share of the cores, and less than this is idle.
const CONTESTED_SHARE: f64 = 0.25;

/// Says what starved the generators, or nodes that share their machine, and what to do about it.
/// `meters` cover the run from the first fleet's start.
pub fn starvation(pace: &Pace, meters: &[&Meters], ttl: Duration) -> Option<String> {
    let (lag_ms, longest_ms) = (
        pace.lag.p99_ms().unwrap_or(0.0),
        pace.lag.quantile_ms(1.0).unwrap_or(0.0),
    );
    let seconds = || meters.iter().flat_map(|meters| &meters.host);
    let all: f64 = seconds().map(|second| second.all_cpu_s).sum();
    let idle: f64 = seconds().map(|second| second.idle_cpu_s).sum();
    let ours = pace.cpu_s + meters.iter().map(|it| it.cpu_s()).sum::<f64>();
    let has_own_nodes = meters.iter().any(|meters| !meters.nodes.is_empty());
    let others = (all - idle - ours) / all;

    if has_own_nodes && others >= CONTESTED_SHARE && idle / all < CONTESTED_SHARE {
        Some(format!(
            "Other programs and the host took {:.0}% of the cores that the nodes and the drill share. \
             Use a quieter machine, or fewer --instances.",
            100.0 * others
        ))
    } else if lag_ms < CHRONIC_LAG_MS && longest_ms < ttl.as_secs_f64() * 1e3 / 4.0 {
        None
    } else {
        let cause = match pace.busiest >= SATURATED_CORE {
            true => "It used all of a core. Use more --generators, or fewer --instances.",
            false => "It was kept waiting for a core. Give it more, or use fewer --instances.",
        };
        Some(format!(
            "A generator ran up to {:.1} s late. {cause}",
            longest_ms / 1e3
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::host::Disturbance;

    const TTL: Duration = Duration::from_secs(8);

    /// A generator that was on time but for one pause.
    fn pace(pause_ms: u64, busiest: f64) -> Pace {
        let lags = [1; 999].into_iter().chain([pause_ms]);
        Pace {
            lag: lags.map(Duration::from_millis).collect(),
            busiest,
            cpu_s: 0.5,
        }
    }

    /// One second on four full cores.
    fn machine(nodes_cpu_s: Option<f64>) -> Meters {
        let mut meters = Meters::default();
        meters.host.push(Disturbance {
            all_cpu_s: 4.0,
            ..Disturbance::default()
        });
        if let Some(used) = nodes_cpu_s {
            meters.nodes.push(Default::default());
            meters.nodes[0].cores.push(used);
        }
        meters
    }

    #[test]
    fn the_hint_names_what_was_short() {
        let hint = |pace, nodes| starvation(&pace, &[&machine(nodes)], TTL).unwrap_or_default();
        assert!(hint(pace(3000, 1.0), None).contains("all of a core"));
        assert!(hint(pace(3000, 0.1), None).contains("kept waiting"));
        assert!(hint(pace(1, 0.1), Some(1.5)).contains("took 50%"));
    }

    #[test]
    fn nodes_that_fill_the_machine_or_run_elsewhere_have_no_excuse() {
        for nodes in [Some(3.4), None] {
            assert_eq!(starvation(&pace(500, 0.95), &[&machine(nodes)], TTL), None);
        }
    }
}
