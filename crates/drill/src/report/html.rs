//! The report as one page that needs no script, font or network.

use std::fmt::{self, Display, Formatter};

use super::text::{number, tally_targets};
use super::{Report, Second};

const STYLE: &str = "\
:root{color-scheme:light dark}body{font:15px/1.5 system-ui,sans-serif;max-width:46rem;margin:2rem auto;padding:0 1rem}\
table{border-collapse:collapse;width:100%}td,th{padding:.2rem .6rem .2rem 0;text-align:left;border-bottom:1px solid #8884}\
svg{width:100%}svg text{font-size:12px;fill:currentColor}.passed{color:#188038}.failed{color:#d93025}";
const COLOURS: [&str; 6] = [
    "#0072b2", "#e69f00", "#009e73", "#cc79a7", "#888888", "#d55e00",
];

/// The plotted area of a chart, inside its labels.
const LEFT: f64 = 60.0;
const TOP: f64 = 10.0;
const WIDTH: f64 = 640.0;
const HEIGHT: f64 = 160.0;
const GRID_LINES: u32 = 4;

pub struct Page<'a>(pub &'a [Report]);

type Line = (&'static str, fn(&Second) -> Option<f64>);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        head(f)?;
        self.0.iter().try_for_each(|report| section(f, report))
    }
}

pub(super) fn head(f: &mut Formatter<'_>) -> fmt::Result {
    write!(
        f,
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>"
    )?;
    writeln!(
        f,
        "<title>Tidewater drill</title><style>{STYLE}</style><h1>Tidewater drill</h1>"
    )
}

pub(super) fn section(f: &mut Formatter<'_>, report: &Report) -> fmt::Result {
    writeln!(
        f,
        "<h2 class={}>{}</h2>",
        if report.passed { "passed" } else { "failed" },
        escape(&report.summary())
    )?;
    for doubt in report.doubt_lines() {
        writeln!(f, "<p>{}</p>", escape(&doubt))?;
    }
    if let Some((met, tally)) = tally_targets(&report.figures) {
        let class = if met { "passed" } else { "failed" };
        writeln!(f, "<h2 class={class}>{tally}</h2>")?;
    }
    writeln!(f, "<p>{}</p>", escape(&report.origin.to_string()))?;
    let figures = |headline| {
        let chosen = report
            .figures
            .iter()
            .filter(move |figure| figure.headline == headline);
        chosen.map(|figure| [figure.name.clone(), figure.shown(), figure.judgement()])
    };
    table(
        f,
        "Results",
        ["Figure", "Value", "Target"],
        figures(true).rev(),
    )?;
    report
        .notes
        .iter()
        .try_for_each(|note| writeln!(f, "<p>{}</p>", escape(note)))?;

    let timeline = &report.timeline;
    chart(
        f,
        "Instances",
        timeline,
        &[
            ("ready", |s| Some(s.ready as f64)),
            ("due", |s| Some(s.due as f64)),
        ],
    )?;
    chart(
        f,
        "Leaderships held by live instances",
        timeline,
        &[("services", |s| Some(s.leaderships as f64))],
    )?;
    let latencies: [Line; 5] = [
        ("ready", |s| s.ready_p99_ms),
        ("put", |s| s.put_p99_ms),
        ("event delivery", |s| s.delivery_p99_ms),
        ("renewal", |s| s.renewal_p99_ms),
        ("generator lag", |s| s.generator_lag_p99_ms),
    ];
    chart(f, "Latency p99, ms", timeline, &latencies)?;
    let cores: [Line; 2] = [
        ("all nodes", |s| {
            s.node_cores.iter().copied().reduce(|a, b| a + b)
        }),
        ("the drill", |s| Some(s.drill_cores)),
    ];
    // The last second is cut short, so it has no reading.
    chart(
        f,
        "Cores in use",
        &timeline[..timeline.len().saturating_sub(1)],
        &cores,
    )?;

    let checks = report.checks.iter().map(|check| {
        [
            check.name.into(),
            report.outcome_of(check).into(),
            [&[check.tally()], &check.examples[..]].concat().join("; "),
        ]
    });
    table(f, "Checks", ["Check", "Outcome", "Evidence"], checks)?;
    let stages = report.stages.iter().map(|stage| {
        let [p50, p90, p99, max] = [stage.p50_ms, stage.p90_ms, stage.p99_ms, stage.max_ms]
            .map(|ms| ms.map(number).unwrap_or_default());
        [stage.name.into(), p50, p90, p99, max]
    });
    table(
        f,
        "Time to ready, ms",
        ["Stage", "p50", "p90", "p99", "Max"],
        stages,
    )?;
    let nodes = report.nodes.iter().map(|node| {
        let name = format!(
            "{}{}",
            node.name,
            if node.leader { " (leader)" } else { "" }
        );
        [
            name,
            number(node.mean_cores),
            number(node.peak_cores),
            number(node.peak_resident_mib),
        ]
    });
    table(
        f,
        "Nodes",
        ["Node", "Mean cores", "Peak cores", "Peak MiB"],
        nodes,
    )?;
    table(
        f,
        "Other figures",
        ["Figure", "Value"],
        figures(false).map(|[name, value, _]| [name, value]),
    )?;
    table(
        f,
        "Errors that were retried",
        ["Error", "Times"],
        report
            .retried
            .0
            .iter()
            .map(|(error, count)| [error.clone(), count.to_string()]),
    )
}

pub(super) fn table<const N: usize>(
    f: &mut Formatter<'_>,
    title: &str,
    heads: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let rows: Vec<_> = rows
        .map(|row| row.map(|cell| escape(&cell)).join("<td>"))
        .collect();
    if rows.is_empty() {
        return Ok(());
    }
    writeln!(
        f,
        "<h3>{title}</h3><table><tr><th>{}<tr><td>{}</table>",
        heads.join("<th>"),
        rows.join("<tr><td>")
    )
}

fn chart(f: &mut Formatter<'_>, title: &str, timeline: &[Second], lines: &[Line]) -> fmt::Result {
    let points = |&(name, value): &Line| {
        let point = |second: &Second| Some((second.second as f64 + 1.0, value(second)?));
        (name, timeline.iter().filter_map(point).collect())
    };
    let axis = Axis {
        name: "the second",
        unit: " s",
        end: timeline.len() as f64,
        step: round_up(timeline.len() as f64 / 8.0).ceil(),
        marks_points: false,
    };
    plot(f, title, &axis, &Vec::from_iter(lines.iter().map(points)))
}

/// The one that runs from left to right.
pub(super) struct Axis {
    pub name: &'static str,
    pub unit: &'static str,
    pub end: f64,
    pub step: f64,
    pub marks_points: bool,
}

pub(super) fn plot(
    f: &mut Formatter<'_>,
    title: &str,
    axis: &Axis,
    lines: &[(&'static str, Vec<(f64, f64)>)],
) -> fmt::Result {
    let values = lines.iter().flat_map(|(_, points)| points).map(|it| it.1);
    let Some(highest) = values.reduce(f64::max) else {
        return Ok(());
    };
    let value_step = round_up(highest / f64::from(GRID_LINES));
    let x = |place: f64| LEFT + WIDTH * place / axis.end;
    let y = |value: f64| TOP + HEIGHT * (1.0 - value / (value_step * f64::from(GRID_LINES)));
    write!(
        f,
        "<h3>{title}</h3><svg viewBox='0 0 720 195' role=img aria-label='{title}, by {}'>",
        axis.name
    )?;
    for value in (0..=GRID_LINES).map(|line| f64::from(line) * value_step) {
        write!(
            f,
            "<path d='M{LEFT} {:.1}h{WIDTH}' stroke='#8884'/>",
            y(value)
        )?;
        write!(
            f,
            "<text x='{}' y='{:.1}' text-anchor='end'>{}</text>",
            LEFT - 6.0,
            y(value) + 4.0,
            value as f32
        )?;
    }
    for place in (0..=(axis.end / axis.step) as u32).map(|tick| f64::from(tick) * axis.step) {
        write!(
            f,
            "<text x='{:.1}' y='190' text-anchor='middle'>{}{}</text>",
            x(place),
            place as f32,
            axis.unit
        )?;
    }
    let mut legend = String::new();
    for ((name, points), colour) in lines.iter().zip(COLOURS) {
        let points = points.iter().map(|&(place, value)| (x(place), y(value)));
        for (x, y) in points.clone().filter(|_| axis.marks_points) {
            write!(f, "<circle cx='{x:.1}' cy='{y:.1}' r='3' fill='{colour}'/>")?;
        }
        let points: Vec<_> = points.map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
        if !points.is_empty() {
            write!(
                f,
                "<polyline points='{}' fill='none' stroke='{colour}' stroke-width='2'/>",
                points.join(" ")
            )?;
            legend += &format!("<b style='color:{colour}'>━</b> {name} ");
        }
    }
    writeln!(f, "</svg><p>{legend}</p>")
}

/// The next of 1, 2, 5, 10, 20 and so on, at any scale.
pub(super) fn round_up(value: f64) -> f64 {
    let value = value.max(0.01);
    let scale = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|step| step * scale)
        .find(|&step| step >= value)
        .unwrap_or(10.0 * scale)
}

/// For text between tags. Nothing from outside goes into an attribute.
pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Findings;

    #[test]
    fn a_servers_error_stays_text() {
        let mut findings = Findings::default();
        findings.failures.0.insert("<script>&".into(), 1);
        let page = Page(&[Report::new(&crate::fleet::tests::fleet(""), findings)]).to_string();
        assert!(page.contains("&lt;script&gt;&amp;") && !page.contains("<script"));
    }
}
