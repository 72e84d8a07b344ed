//! One search for a cluster's limit: its trials, which size comes next, and what they add up to.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::{Serialize, Serializer};

use super::text::number;
use super::{Report, Verdict};
use crate::profile::Profile;
use crate::workload::Workload;

/// The search ends once the fleet that is not held is at most this much larger than the one that is.
const PRECISION: f64 = 1.1;
/// It tries nothing smaller than this share of the fleet.
const LEAST_TIMES: f64 = 1.0 / 64.0;
/// A resource has run out at this share.
const FULL: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Quota,
    Descriptors,
    Memory,
    Cpu,
    ClientThread,
    Link,
    Disk,
    Apply,
}

impl Resource {
    /// Causes before effects: a node without CPU also answers pings, syncs and applies late.
    pub const ALL: [Self; 8] = [
        Self::Quota,
        Self::Descriptors,
        Self::Memory,
        Self::Cpu,
        Self::ClientThread,
        Self::Link,
        Self::Disk,
        Self::Apply,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Quota => "the data quota",
            Self::Descriptors => "file descriptors",
            Self::Memory => "memory",
            Self::Cpu => "CPU",
            Self::ClientThread => "one client thread",
            Self::Link => "the network",
            Self::Disk => "the disk",
            Self::Apply => "the apply thread",
        }
    }
}

/// One resource at its fullest.
#[derive(Clone, Serialize)]
pub struct Use {
    pub resource: Resource,
    pub node: String,
    pub share: f64,
    pub detail: String,
}

impl Display for Use {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} on {} ({})",
            self.resource.name(),
            self.node,
            self.detail
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Held,
    NotHeld(String),
    /// It says nothing of the cluster.
    Unfair(String),
    /// The cluster gave a wrong answer.
    Wrong(String),
}

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Held => f.write_str("held"),
            Self::NotHeld(why) => write!(f, "not held: {why}"),
            Self::Unfair(_) => f.write_str("no fair test"),
            Self::Wrong(what) => write!(f, "WRONG: {what}"),
        }
    }
}

#[derive(Serialize)]
pub struct Trial {
    pub instances: u32,
    pub times: f64,
    pub outcome: Outcome,
    pub ready_p99_ms: Option<f64>,
    /// In the order of [`Resource::ALL`].
    pub uses: Vec<Use>,
    pub report: Option<Report>,
}

impl Trial {
    pub fn new(profile: &Profile, instances: u32, outcome: Outcome) -> Self {
        Self {
            instances,
            times: profile.times(instances),
            outcome,
            ready_p99_ms: None,
            uses: Vec::new(),
            report: None,
        }
    }

    pub fn with_report(self, report: Report) -> Self {
        Self {
            report: Some(report),
            ..self
        }
    }

    pub fn first_limit(&self) -> Option<&Use> {
        self.uses.iter().find(|it| it.share >= FULL)
    }

    /// What ran out, or else what came nearest.
    pub fn fullest(&self) -> Option<&Use> {
        let nearest = self.uses.iter().max_by(|a, b| a.share.total_cmp(&b.share));
        self.first_limit().or(nearest)
    }
}

impl Display for Trial {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "  {:.2} times, {} instances: {}",
            self.times, self.instances, self.outcome
        )?;
        if let Some(ms) = self.ready_p99_ms {
            write!(f, "; ready p99 {} ms", number(ms))?;
        }
        if let Some(fullest) = self.fullest() {
            write!(f, "; fullest: {fullest}")?;
        }
        writeln!(f)
    }
}

pub struct Headroom {
    pub workload: Workload,
    pub trials: Vec<Trial>,
    pub ready_within: Duration,
    fleet: u32,
    most: u32,
}

impl Headroom {
    pub fn new(workload: Workload, profile: &Profile, ready_within: Duration, most: u32) -> Self {
        Self {
            workload,
            trials: Vec::new(),
            ready_within,
            fleet: profile.instances,
            most,
        }
    }

    pub fn largest_held(&self) -> Option<&Trial> {
        let held = self.trials.iter().filter(|it| it.outcome == Outcome::Held);
        held.max_by_key(|it| it.instances)
    }

    pub fn smallest_not_held(&self) -> Option<&Trial> {
        let others = self.trials.iter().filter(|it| it.outcome != Outcome::Held);
        others.min_by_key(|it| it.instances)
    }

    /// Doubles or halves until the limit lies between two trials, and then halves the gap. A fleet that
    /// was too much for the drill bounds the search too, since the cluster's limit may lie below it.
    pub fn next_size(&self, first: u32) -> Option<u32> {
        let is_final = |trial: &Trial| match trial.outcome {
            Outcome::Wrong(_) => true,
            Outcome::Unfair(_) => trial
                .report
                .as_ref()
                .is_none_or(|it| it.doubts.missing_fault.is_some()),
            Outcome::Held | Outcome::NotHeld(_) => false,
        };
        if self.trials.iter().any(is_final) {
            return None;
        }
        let size = |trial: &Trial| trial.instances;
        match (
            self.largest_held().map(size),
            self.smallest_not_held().map(size),
        ) {
            (None, None) => Some(first.min(self.most)),
            (Some(held), None) => (held < self.most).then(|| self.most.min(2 * held)),
            (None, Some(not)) => Some(not / 2)
                .filter(|&half| f64::from(half) >= (LEAST_TIMES * f64::from(self.fleet)).max(1.0)),
            (Some(held), Some(not)) => {
                let between = (f64::from(held) * f64::from(not)).sqrt().round() as u32;
                (f64::from(not) > PRECISION * f64::from(held) && between > held).then_some(between)
            }
        }
    }

    /// The trial that says why the search ended, unless every fleet was held.
    fn bound(&self) -> Option<&Trial> {
        let wrong = self
            .trials
            .iter()
            .find(|it| matches!(it.outcome, Outcome::Wrong(_)));
        wrong.or(self.smallest_not_held())
    }

    /// Near the limit a run may fail before anything is full for long, so larger ones are asked too.
    fn first_limit(&self) -> Option<&Use> {
        let failed = (self.trials.iter()).filter(|it| matches!(it.outcome, Outcome::NotHeld(_)));
        let limits = failed.filter_map(|it| Some((it.instances, it.first_limit()?)));
        let is_found = matches!(self.bound()?.outcome, Outcome::NotHeld(_));
        Some(limits.min_by_key(|it| it.0).filter(|_| is_found)?.1)
    }

    fn instances(&self) -> u32 {
        self.largest_held().map_or(0, |it| it.instances)
    }

    fn times(&self) -> f64 {
        (100.0 * f64::from(self.instances()) / f64::from(self.fleet)).floor() / 100.0
    }

    /// A cluster that does not hold the fleet itself has failed.
    pub fn verdict(&self) -> Verdict {
        match self.bound().map(|it| &it.outcome) {
            Some(Outcome::Wrong(_)) => Verdict::Failed,
            Some(Outcome::Unfair(_)) => Verdict::Inconclusive,
            Some(_) if self.instances() < self.fleet => Verdict::Failed,
            _ => Verdict::Passed,
        }
    }

    pub(super) fn summary(&self) -> String {
        let when = match self.workload {
            Workload::Blip => "in a blip with all voters up".into(),
            Workload::TwoDown => "in a blip on a bare majority".into(),
            other => format!("in {other}"),
        };
        let size = format!(
            "{:.2} times the fleet ({} instances) {when}",
            self.times(),
            self.instances()
        );
        match (self.bound().map(|it| &it.outcome), self.largest_held()) {
            (Some(Outcome::Wrong(what)), _) => format!("FAILED {when}: {what}"),
            (Some(Outcome::Unfair(_)), None) => format!("INCONCLUSIVE {when}"),
            (Some(Outcome::Unfair(_)), Some(_)) => format!("INCONCLUSIVE: holds at least {size}"),
            (None, _) => format!("HOLDS at least {size}"),
            (_, None) => format!("FAILED {when}: no fleet was held"),
            _ if self.verdict() == Verdict::Failed => format!("FAILED: holds only {size}"),
            _ => format!("HOLDS {size}"),
        }
    }

    pub(super) fn reason(&self) -> Option<String> {
        Some(match self.bound().map(|it| (it, &it.outcome)) {
            None => "No limit was reached: --up-to sets how far the search goes.".into(),
            Some((_, Outcome::Unfair(why))) => why.clone(),
            Some((trial, Outcome::NotHeld(_))) => match (self.first_limit(), trial.fullest()) {
                (Some(limit), _) => format!("First to run out: {limit}."),
                (None, Some(nearest)) => {
                    format!("Nothing that the listed nodes measure ran out. Nearest: {nearest}.")
                }
                (None, None) => "The nodes gave no metrics, so what ran out is unknown.".into(),
            },
            Some(_) => return None,
        })
    }
}

impl Display for Headroom {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.summary())?;
        self.reason().map_or(Ok(()), |it| writeln!(f, "  {it}"))
    }
}

impl Serialize for Headroom {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let found = serde_json::json!({
            "workload": self.workload,
            "verdict": self.verdict(),
            "times": self.times(),
            "instances": self.instances(),
            "is_limit": self.bound().is_some_and(|it| matches!(it.outcome, Outcome::NotHeld(_))),
            "first_limit": self.first_limit(),
            "trials": self.trials,
        });
        found.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::tests::profile;
    use crate::report::Findings;

    /// Searches with a fleet of 1,000. Whatever is not held has filled its link, and then its disk.
    fn search(outcome: impl Fn(u32) -> Outcome) -> Headroom {
        let mut headroom = Headroom::new(Workload::Blip, &profile(), Duration::ZERO, 16_000);
        while let Some(size) = headroom.next_size(1000) {
            let mut trial = Trial::new(&profile(), size, outcome(size));
            let uses = [
                (Resource::Cpu, 0.5),
                (Resource::Link, 1.0),
                (Resource::Disk, 3.0),
            ];
            trial.uses.extend(uses.map(|(resource, share)| Use {
                resource,
                node: "<n3>".into(),
                share,
                detail: "so".into(),
            }));
            let report = Report::new(&crate::fleet::tests::fleet(""), Findings::default());
            headroom.trials.push(trial.with_report(report));
            assert!(headroom.trials.len() <= 10);
        }
        headroom
    }

    fn limit_at(limit: u32) -> impl Fn(u32) -> Outcome {
        move |size| match size <= limit {
            true => Outcome::Held,
            false => Outcome::NotHeld("late".into()),
        }
    }

    #[test]
    fn any_limit_is_found_within_a_tenth_and_never_overstated() {
        for limit in (20..16_000)
            .step_by(37)
            .chain([31, 999, 1000])
            .filter(|&it| it >= 31)
        {
            let found = search(limit_at(limit));
            let held = found.largest_held().unwrap().instances;
            assert!(
                held <= limit && f64::from(limit) <= PRECISION * f64::from(held),
                "{limit}: {held}"
            );
            assert_eq!(found.verdict() == Verdict::Passed, held >= 1000);
        }
        assert!(search(limit_at(0)).summary().ends_with("no fleet was held"));
        assert!(
            search(limit_at(20_000))
                .summary()
                .starts_with("HOLDS at least")
        );
    }

    #[test]
    fn the_cause_is_named_and_a_nodes_name_stays_text() {
        let found = search(limit_at(2100));
        let expected = "HOLDS 2.00 times the fleet (2000 instances) in a blip with all voters up\n  \
                        First to run out: the network on <n3> (so).\n";
        assert_eq!(found.to_string(), expected);
        let page = super::super::HeadroomPage(&[found]).to_string();
        assert!(page.contains("&lt;n3&gt;") && !page.contains("<n3>") && page.contains("<circle"));
    }

    #[test]
    fn the_drills_own_limit_is_inconclusive_unless_the_clusters_lies_below_it() {
        let starved_above = |most: u32, limit: u32| {
            search(move |size| match size > most {
                true => Outcome::Unfair("starved".into()),
                false => limit_at(limit)(size),
            })
        };
        let found = starved_above(3000, 9000);
        assert_eq!(
            (found.verdict(), found.first_limit().is_none()),
            (Verdict::Inconclusive, true)
        );
        assert_eq!(starved_above(3000, 2300).verdict(), Verdict::Passed);
    }

    #[test]
    fn a_wrong_answer_ends_the_search_and_fails_it() {
        let found = search(|size| match size {
            4000 => Outcome::Wrong("a stale read".into()),
            _ => Outcome::Held,
        });
        assert_eq!((found.trials.len(), found.verdict()), (3, Verdict::Failed));
    }
}
