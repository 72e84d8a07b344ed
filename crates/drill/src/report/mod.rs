//! What a run found, as text, JSON or a page.

pub mod headroom;
mod headroom_page;
mod host;
mod html;
mod meters;
mod observations;
mod origin;
mod put_log;
mod starts;
mod starvation;
mod targets;
mod text;
mod verdict;

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::check::Check;
use crate::clock::Moment;
use crate::evidence::Failures;
use crate::fleet::{Fleet, Shape};
pub use headroom_page::HeadroomPage;
pub use html::Page;
pub use meters::{Meters, NodeUsage};
pub use observations::Observations;
use origin::Origin;
pub use put_log::PutLog;
use starts::InstanceStart;
pub use starts::Starts;
pub use starvation::starvation;
pub use targets::{ALL_CAUGHT_UP, GAVE_WAY, READY_P99, RECOVERY};
pub use verdict::{Doubts, Verdict};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Report {
    /// Whether that is the verdict. A missed target does not fail a run.
    pub passed: bool,
    pub verdict: Verdict,
    pub doubts: Doubts,
    pub origin: Origin,
    pub seed: u64,
    pub fleet: Shape,
    pub figures: Vec<Figure>,
    pub checks: Vec<Check>,
    pub notes: Vec<String>,
    /// The errors after which a client tried again.
    pub retried: Failures,
    pub stages: Vec<StageTimes>,
    pub nodes: Vec<NodeUsage>,
    pub timeline: Vec<Second>,
    #[serde(skip)]
    pub starts: Vec<InstanceStart>,
    #[serde(skip)]
    pub measured: Range<Moment>,
}

impl Report {
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures.iter().find(|it| it.name == name)?.value
    }

    pub fn new(fleet: &Fleet, mut findings: Findings) -> Self {
        let verdict = Verdict::of(&findings.checks, &findings.doubts);
        if findings.doubts.missing_fault.is_some() {
            // They would be met by a cluster that nothing had happened to.
            for figure in &mut findings.figures {
                (figure.target, figure.headline) = (None, false);
            }
        }
        Self {
            passed: verdict == Verdict::Passed,
            verdict,
            doubts: findings.doubts,
            origin: Origin::now(),
            seed: fleet.seed,
            fleet: fleet.shape.clone(),
            figures: findings.figures,
            checks: findings.checks,
            notes: findings.notes,
            retried: findings.failures,
            stages: Vec::new(),
            nodes: Vec::new(),
            timeline: Vec::new(),
            starts: Vec::new(),
            measured: Range::default(),
        }
    }
}

/// What one workload adds to a report.
#[derive(Default)]
pub struct Findings {
    pub figures: Vec<Figure>,
    pub checks: Vec<Check>,
    pub notes: Vec<String>,
    pub failures: Failures,
    pub doubts: Doubts,
    /// From when each time to normal latency is counted, and the name of its figure.
    pub overloads_ended: Vec<(&'static str, Moment)>,
    /// When a backup or the restarts went on.
    pub upkeep: Option<Range<Moment>>,
    /// When a leader was told to stop. Each excuses one election.
    pub handovers: Vec<Range<Moment>>,
}

impl Findings {
    pub fn note(note: &str) -> Self {
        Self {
            notes: vec![note.into()],
            ..Self::default()
        }
    }
}

#[derive(Serialize)]
pub struct Figure {
    pub name: String,
    /// None if it never happened.
    pub value: Option<f64>,
    pub unit: Unit,
    pub headline: bool,
    pub target: Option<Target>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Milliseconds,
    Seconds,
    PerSecond,
    Percent,
    Mebibytes,
    Cores,
    Count,
}

impl Figure {
    pub fn new(name: impl Into<String>, value: impl Into<Option<f64>>, unit: Unit) -> Self {
        Self {
            name: name.into(),
            value: value.into(),
            unit,
            headline: false,
            target: None,
        }
    }

    /// None without a target. What never happened has missed its target.
    pub fn meets_target(&self) -> Option<bool> {
        Some(match self.target? {
            Target::AtMost(limit) => self.value.is_some_and(|value| value <= limit),
            Target::AtLeast(limit) => self.value.is_some_and(|value| value >= limit),
        })
    }

    pub fn headline(self) -> Self {
        Self {
            headline: true,
            ..self
        }
    }

    pub fn at_most(self, limit: f64) -> Self {
        Self {
            target: Some(Target::AtMost(limit)),
            ..self.headline()
        }
    }

    pub fn at_least(self, limit: f64) -> Self {
        Self {
            target: Some(Target::AtLeast(limit)),
            ..self.headline()
        }
    }
}

/// How long one step of starting took.
#[derive(Serialize)]
pub struct StageTimes {
    pub name: &'static str,
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// One second of the run. Counts are as of its end; latencies are of the work due within it.
#[derive(Serialize)]
pub struct Second {
    pub second: usize,
    pub due: usize,
    pub ready: usize,
    pub leaderships: usize,
    pub events: u64,
    pub ready_p99_ms: Option<f64>,
    pub put_p99_ms: Option<f64>,
    pub delivery_p99_ms: Option<f64>,
    pub renewal_p99_ms: Option<f64>,
    pub generator_lag_p99_ms: Option<f64>,
    pub node_cores: Vec<f64>,
    pub drill_cores: f64,
    pub steal_percent: f64,
    /// By every program on this machine.
    pub disk_written_mib: f64,
}
