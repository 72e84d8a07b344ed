//! The report for a terminal: details first, so that the verdict is what stays on the screen.

use std::fmt::{self, Display, Formatter};

use super::{Figure, Report, Target, Unit, Verdict};
use crate::check::Check;
use crate::fleet::Start;
use crate::workload::Workload;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f)?;
        if !self.stages.is_empty() {
            writeln!(
                f,
                "  {:<12}{:>9}{:>9}{:>9}{:>9}",
                "start, ms", "p50", "p90", "p99", "max"
            )?;
        }
        for stage in &self.stages {
            let [p50, p90, p99, max] = [stage.p50_ms, stage.p90_ms, stage.p99_ms, stage.max_ms]
                .map(|ms| ms.map_or("-".into(), number));
            writeln!(f, "  {:<12}{p50:>9}{p90:>9}{p99:>9}{max:>9}", stage.name)?;
        }
        // A stall shows here as one peak, where the overall figure only grows.
        let by_second = self
            .timeline
            .iter()
            .filter_map(|second| second.ready_p99_ms);
        let by_second: Vec<_> = by_second.map(number).collect();
        if self.fleet.workload.has_blip() && !by_second.is_empty() {
            writeln!(f, "  ready p99 by the second, ms: {}", by_second.join(" "))?;
        }
        for node in &self.nodes {
            let (name, mean, peak, resident) = (
                &node.name,
                node.mean_cores,
                node.peak_cores,
                node.peak_resident_mib,
            );
            let role = if node.leader { ", leader" } else { "" };
            writeln!(
                f,
                "  {name}: {mean:.2} cores, {peak:.2} at the peak, {resident:.0} MiB{role}"
            )?;
        }
        for figure in self.figures.iter().filter(|figure| !figure.headline) {
            writeln!(f, "  {figure}")?;
        }
        for (error, count) in &self.retried.0 {
            writeln!(f, "  retried {count} times: {}", error.escape_debug())?;
        }
        for note in &self.notes {
            writeln!(f, "  {note}")?;
        }
        writeln!(f, "  {}\n", self.origin)?;
        if let Some((_, tally)) = tally_targets(&self.figures) {
            writeln!(f, "{tally}")?;
        }
        writeln!(f, "{}", self.summary())?;
        for doubt in self.doubt_lines() {
            writeln!(f, "  {doubt}")?;
        }
        for check in self.checks.iter().filter(|check| !check.passed()) {
            writeln!(
                f,
                "  {} {}: {}",
                self.outcome_of(check),
                check.name,
                check.tally()
            )?;
            check
                .examples
                .iter()
                .try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        self.figures
            .iter()
            .filter(|figure| figure.headline)
            .try_for_each(|figure| writeln!(f, "  {figure}"))
    }
}

impl Report {
    pub(super) fn outcome_of(&self, check: &Check) -> &'static str {
        match self.verdict {
            _ if check.passed() => "passed",
            Verdict::Inconclusive => "UNPROVEN",
            _ => "FAILED",
        }
    }

    pub(super) fn doubt_lines(&self) -> impl Iterator<Item = String> {
        let missing = (self.doubts.missing_fault.iter())
            .map(|missing| format!("The fault was not seen: {missing}. Make it when it is due."));
        let starved = (self.doubts.starvation.iter())
            .filter(|_| !self.checks.iter().all(Check::passed))
            .map(|hint| format!("The drill was starved. {hint}"));
        missing.chain(starved)
    }

    pub(super) fn summary(&self) -> String {
        let (workload, checks, seed) = (self.fleet.workload, self.checks.len(), self.seed);
        let size = if workload == Workload::Raw {
            String::new()
        } else {
            format!(" of {} instances", self.fleet.instances)
        };
        let size = match self.fleet.start {
            Start::Stock => size,
            Start::Quick => format!("{size} with the quick start"),
            Start::Attach => format!("{size} with Attach"),
        };
        let failed = self.checks.iter().filter(|check| !check.passed()).count();
        let run = format!("{workload}{size}, seed {seed}");
        match self.verdict {
            Verdict::Passed => format!("PASSED {run}: all {checks} checks"),
            Verdict::Inconclusive => {
                format!("INCONCLUSIVE {run}: no wrong answer, but no fair test")
            }
            Verdict::Failed => format!("FAILED {run}: {failed} of {checks} checks"),
        }
    }
}

/// Whether every target was met, and a line that says so. None if there are no targets.
pub(super) fn tally_targets(figures: &[Figure]) -> Option<(bool, String)> {
    let outcomes = figures.iter().filter_map(Figure::meets_target);
    match (
        outcomes.clone().filter(|met| !met).count(),
        outcomes.count(),
    ) {
        (_, 0) => None,
        (0, all) => Some((true, format!("TARGETS MET: all {all}"))),
        (missed, all) => Some((false, format!("TARGETS NOT MET: {missed} of {all}"))),
    }
}

impl Check {
    pub fn complaint(&self) -> String {
        format!(
            "\"{}\" failed for {} of {} {}",
            self.name, self.failed, self.examined, self.unit
        )
    }

    pub(super) fn tally(&self) -> String {
        format!("{} of {} {} wrong", self.failed, self.examined, self.unit)
    }
}

impl Display for Figure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let line = format!(
            "{:<36}{:>14}   {}",
            self.name,
            self.shown(),
            self.judgement()
        );
        f.write_str(line.trim_end())
    }
}

impl Figure {
    pub(super) fn shown(&self) -> String {
        self.value
            .map_or("none".into(), |value| self.unit.show(value))
    }

    pub(super) fn judgement(&self) -> String {
        let (sign, limit) = match self.target {
            None => return String::new(),
            Some(Target::AtMost(limit)) => ('≤', limit),
            Some(Target::AtLeast(limit)) => ('≥', limit),
        };
        format!(
            "target {sign} {limit}{}: {}",
            self.unit.suffix(),
            if self.meets_target() == Some(true) {
                "met"
            } else {
                "MISSED"
            }
        )
    }
}

impl Unit {
    fn show(self, value: f64) -> String {
        let whole = matches!(self, Self::Count | Self::PerSecond | Self::Mebibytes);
        (if whole {
            format!("{value:.0}")
        } else {
            number(value)
        }) + self.suffix()
    }

    fn suffix(self) -> &'static str {
        match self {
            Self::Milliseconds => " ms",
            Self::Seconds => " s",
            Self::PerSecond => "/s",
            Self::Percent => "%",
            Self::Mebibytes => " MiB",
            Self::Cores => " cores",
            Self::Count => "",
        }
    }
}

/// About three significant digits.
pub(super) fn number(value: f64) -> String {
    let decimals = [10.0, 100.0]
        .into_iter()
        .filter(|&bound| value.abs() < bound)
        .count();
    format!("{value:.decimals$}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_is_missed_by_a_bad_figure_or_by_none() {
        let figure = |value| Figure::new("figure", value, Unit::Count);
        let figures = [
            figure(Some(9.0)),
            figure(Some(1.0)).at_most(1.0),
            figure(Some(1.0)).at_least(2.0),
            figure(None).at_most(1.0),
        ];
        assert_eq!(tally_targets(&figures[..1]), None);
        assert_eq!(
            tally_targets(&figures[..2]),
            Some((true, "TARGETS MET: all 1".into()))
        );
        assert_eq!(
            tally_targets(&figures),
            Some((false, "TARGETS NOT MET: 2 of 3".into()))
        );
    }
}
