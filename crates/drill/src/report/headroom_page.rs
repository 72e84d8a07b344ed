//! The page of `--find-limit`: each search, and then the runs on both sides of each limit.

use std::fmt::{self, Display, Formatter};

use super::Verdict;
use super::headroom::{Headroom, Resource, Trial};
use super::html::{Axis, escape, head, plot, round_up, section, table};
use super::text::number;

/// A queue has no upper end, and would flatten the other lines.
const FULLEST_PERCENT: f64 = 200.0;

pub struct HeadroomPage<'a>(pub &'a [Headroom]);

impl Display for HeadroomPage<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        head(f)?;
        self.0.iter().try_for_each(|headroom| search(f, headroom))?;
        let nearest = (self.0.iter()).flat_map(|it| [it.largest_held(), it.smallest_not_held()]);
        for trial in nearest.flatten() {
            if let Some(report) = &trial.report {
                let (workload, times) = (report.fleet.workload, trial.times);
                write!(
                    f,
                    "<details><summary>The {workload} at {times:.2} times the fleet</summary>"
                )?;
                section(f, report)?;
                writeln!(f, "</details>")?;
            }
        }
        Ok(())
    }
}

fn search(f: &mut Formatter<'_>, headroom: &Headroom) -> fmt::Result {
    let class = match headroom.verdict() {
        Verdict::Passed => "passed",
        Verdict::Inconclusive | Verdict::Failed => "failed",
    };
    writeln!(f, "<h2 class={class}>{}</h2>", escape(&headroom.summary()))?;
    if let Some(reason) = headroom.reason() {
        writeln!(f, "<p>{}</p>", escape(&reason))?;
    }
    let mut trials = Vec::from_iter(&headroom.trials);
    trials.sort_by_key(|trial| trial.instances);
    let end = trials.last().map_or(1.0, |trial| trial.times);
    let axis = Axis {
        name: "the fleet&apos;s size",
        unit: "×",
        end,
        step: round_up(end / 8.0),
        marks_points: true,
    };
    let line = |value: &dyn Fn(&Trial) -> Option<f64>| {
        Vec::from_iter(trials.iter().filter_map(|it| Some((it.times, value(it)?))))
    };
    let allowed = headroom.ready_within.as_secs_f64();
    let ready = [
        ("ready p99", line(&|trial| Some(trial.ready_p99_ms? / 1e3))),
        ("allowed", vec![(0.0, allowed), (end, allowed)]),
    ];
    plot(f, "Time to ready, s", &axis, &ready)?;
    let fullness = |resource: Resource| {
        let percent = |trial: &Trial| {
            let used = trial.uses.iter().find(|it| it.resource == resource)?;
            Some(FULLEST_PERCENT.min(100.0 * used.share))
        };
        (resource.name(), line(&percent))
    };
    // There are fewer colours than resources, so the emptiest are left out.
    let mut resources = Resource::ALL.map(fullness);
    resources
        .sort_by_key(|(_, points)| std::cmp::Reverse(points.iter().map(|it| it.1 as u32).max()));
    plot(f, "Resources on their fullest nodes, %", &axis, &resources)?;
    let rows = trials.iter().map(|trial| {
        [
            format!("{:.2}", trial.times),
            trial.instances.to_string(),
            trial.outcome.to_string(),
            trial.ready_p99_ms.map(number).unwrap_or_default(),
            trial.fullest().map(ToString::to_string).unwrap_or_default(),
        ]
    });
    table(
        f,
        "Trials",
        ["Times", "Instances", "Outcome", "Ready p99, ms", "Fullest"],
        rows,
    )
}
