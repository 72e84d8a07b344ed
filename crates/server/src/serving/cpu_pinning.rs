//! Keeps a shard to a core of its own, for as long as it gets that core.
//!
//! A shard that is left to the scheduler is often woken beside another while a core is idle, and
//! then waits out a whole time slice. So if there is a shard for every core, each keeps to one.
//! But something more urgent may settle on that core, such as the work of a saturated network. A
//! pinned shard would then answer nobody for seconds, so one that is starved lets go for a while.

use std::time::{Duration, Instant};

use rustix::{
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
    time::{ClockId, clock_gettime},
};

use crate::resources::load::BEAT;

/// A beat that comes this long after the last one is late.
const LATE_BEAT: Duration = BEAT.saturating_mul(2);
/// A late shard that has run for less than one part in this many was not late for its own work.
const STARVED_SHARE: u32 = 3;
const FREE_FOR: Duration = Duration::from_secs(10);

/// Belongs to the shard's thread.
pub(super) struct Pinning {
    own: CpuSet,
    allowed: CpuSet,
    pinned: bool,
    watch: Starvation,
}

struct Starvation {
    beat_at: Instant,
    cpu_at_beat: Duration,
    free_until: Instant,
}

impl Pinning {
    /// `None` unless there is a shard for every core.
    pub fn new(index: usize, shards: usize) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU)
            .filter(|&core| allowed.is_set(core))
            .collect();
        (cores.len() == shards).then(|| {
            let mut own = CpuSet::new();
            own.set(cores[index]);
            Self {
                own,
                allowed,
                pinned: false,
                watch: Starvation::new(Instant::now(), thread_cpu()),
            }
        })
    }

    /// Called every [`BEAT`].
    pub fn beat(&mut self) {
        let pin = self.watch.may_pin(Instant::now(), thread_cpu());
        if std::mem::replace(&mut self.pinned, pin) != pin
            && let Err(error) = sched_setaffinity(None, if pin { &self.own } else { &self.allowed })
        {
            tracing::debug!(%error, "cannot choose a shard's cores");
        }
    }
}

impl Starvation {
    fn new(now: Instant, cpu: Duration) -> Self {
        Self {
            beat_at: now,
            cpu_at_beat: cpu,
            free_until: now,
        }
    }

    fn may_pin(&mut self, now: Instant, cpu: Duration) -> bool {
        let passed = now - std::mem::replace(&mut self.beat_at, now);
        let ran = cpu - std::mem::replace(&mut self.cpu_at_beat, cpu);
        if passed >= LATE_BEAT && ran * STARVED_SHARE < passed {
            self.free_until = now + FREE_FOR;
        }
        now >= self.free_until
    }
}

fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shard_that_is_late_without_having_run_lets_go_of_its_core() {
        let (mut now, mut cpu) = (Instant::now(), Duration::ZERO);
        let mut watch = Starvation::new(now, cpu);
        let mut may_pin_after = |passed, ran| {
            (now, cpu) = (now + passed, cpu + ran);
            watch.may_pin(now, cpu)
        };
        assert!(may_pin_after(BEAT, Duration::ZERO), "idle");
        assert!(may_pin_after(10 * BEAT, 9 * BEAT), "busy");
        assert!(!may_pin_after(10 * BEAT, BEAT), "starved");
        assert!(!may_pin_after(FREE_FOR / 2, FREE_FOR / 2));
        assert!(may_pin_after(FREE_FOR / 2, FREE_FOR / 2));
    }
}
