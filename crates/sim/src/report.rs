//! Running many seeds, and adding up what happened in them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use parking_lot::Mutex;

use crate::scenario::Scenario;
use crate::world::World;

/// How often each thing happened in one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    pub counts: BTreeMap<String, u64>,
    pub simulated: Duration,
}

impl Coverage {
    pub(crate) fn add(&mut self, what: &str, times: u64) {
        match self.counts.get_mut(what) {
            Some(count) => *count += times,
            None if times > 0 => _ = self.counts.insert(what.into(), times),
            None => {}
        }
    }
}

#[derive(Debug, Default)]
pub struct Report {
    pub passed: u64,
    /// Each seed that failed, and why.
    pub failures: BTreeMap<u64, String>,
    /// For each thing: in how many seeds it happened, and how many times in all.
    pub coverage: BTreeMap<String, (u64, u64)>,
    pub simulated: Duration,
}

/// Runs one seed on this thread. The error is the broken promise or invariant.
pub fn run_seed(scenario: Scenario, seed: u64) -> Result<Coverage, String> {
    catch_unwind(|| World::new(scenario, seed).run()).map_err(|panic| {
        match panic.downcast::<String>() {
            Ok(message) => *message,
            Err(panic) => panic
                .downcast_ref::<&str>()
                .unwrap_or(&"a panic")
                .to_string(),
        }
    })
}

pub fn run_seeds(scenario: Scenario, seeds: Range<u64>, threads: usize) -> Report {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(Report::default()));
    let next_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let result = run_seed(scenario, seed);
                    if result.is_err() {
                        // A long run may be cut short before it reports.
                        eprintln!("seed {seed} failed");
                    }
                    report.lock().add(seed, result);
                }
            });
        }
    });
    report.into_inner()
}

impl Report {
    fn add(&mut self, seed: u64, result: Result<Coverage, String>) {
        match result {
            Ok(coverage) => {
                self.passed += 1;
                self.simulated += coverage.simulated;
                for (what, times) in coverage.counts {
                    let (seeds, total) = self.coverage.entry(what).or_default();
                    *seeds += 1;
                    *total += times;
                }
            }
            Err(reason) => _ = self.failures.insert(seed, reason),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<52}{:>9}{:>12}", "what happened", "seeds", "times")?;
        for (what, (seeds, times)) in &self.coverage {
            writeln!(f, "{what:<52}{seeds:>9}{times:>12}")?;
        }
        for (seed, reason) in &self.failures {
            writeln!(f, "seed {seed} failed: {reason}")?;
        }
        let hours = self.simulated.as_secs_f64() / 3600.0;
        write!(
            f,
            "{} seeds passed in {hours:.1} simulated hours; {} failed",
            self.passed,
            self.failures.len()
        )
    }
}
