//! `--find-limit`: plays larger and smaller fleets until it has one that is held beside one that is not.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidewater_wire::{Method, Status, pb};

use super::pool::Pool;
use super::resources::{self, Gauges};
use super::{Stage, dataset, other_users, save, wait_for};
use crate::DrillArgs;
use crate::clock::Moment;
use crate::fleet::Shape;
use crate::profile::{MOST_INSTANCES, Profile};
use crate::report::headroom::{Headroom, Outcome, Resource, Trial, Use};
use crate::report::{HeadroomPage, READY_P99, Report};
use crate::workload::Workload;

/// A node may lengthen a lease to so many TTLs.
const LONGEST_LEASE_TTLS: u32 = 3;
/// Nodes that share their cores with the drill may have lacked what it used, once so much was in use.
const FULL_MACHINE: f64 = 0.85;

struct Search<'a> {
    args: &'a DrillArgs,
    stage: &'a Stage<'a>,
    profile: &'a Profile,
}

pub async fn run(args: &DrillArgs, stage: &Stage<'_>) -> anyhow::Result<ExitCode> {
    let profile = (args.fleet.profile.as_ref()).context("--find-limit needs --like")?;
    for workload in &args.workloads {
        ensure!(
            workload.has_blip(),
            "--find-limit needs a workload with a blip, which {workload} is not"
        );
        ensure!(
            stage.site.is_own() || workload.fault().is_none(),
            "{workload} needs its fault in every trial, so --find-limit plays it only on a cluster that the drill starts"
        );
    }
    let search = Search {
        args,
        stage,
        profile,
    };
    let most = ((f64::from(profile.instances) * args.search.up_to) as u32).clamp(1, MOST_INSTANCES);
    let mut first = args.fleet.instances.unwrap_or(profile.instances);
    let mut found = Vec::new();
    for &workload in &args.workloads {
        let mut headroom = Headroom::new(workload, profile, args.search.ready_within, most);
        while let Some(instances) = headroom.next_size(first) {
            let has_results = !(found.is_empty() && headroom.trials.is_empty());
            let trial = match search.try_size(workload, instances).await {
                // What has been found still stands, unless a node has crashed.
                Err(error) if has_results && !error.is::<tidewater_cluster::Error>() => {
                    let why = format!(
                        "The search was cut short: {}",
                        format!("{error:#}").escape_debug()
                    );
                    Trial::new(profile, instances, Outcome::Unfair(why))
                }
                trial => trial?,
            };
            stage.status.print(&trial)?;
            headroom.trials.push(trial);
        }
        first = headroom
            .largest_held()
            .map_or(first, |trial| trial.instances);
        stage.status.print(&headroom)?;
        found.push(headroom);
        save(args, &found, HeadroomPage(&found))?;
    }
    // So that the cluster is left as it was found, and the next search does not take these for a user's.
    if !stage.site.is_own() {
        stage
            .status
            .announce("waiting for the last fleet's leases to end".into());
        let (pool, _monitors) = stage.site.prepare(Workload::Blip, stage.clock).await?;
        if let Err(error) = other_users::refuse(&pool, search.time_to_leave()).await {
            stage.status.announce(format!("warning: {error:#}"));
        }
    }
    let worst = found.iter().map(Headroom::verdict).max();
    Ok(worst.map_or(0, |verdict| verdict.exit_code()).into())
}

/// How many of so many voters `two-down` stops.
fn spare(voters: usize) -> usize {
    (voters.saturating_sub(1) / 2).min(2)
}

impl Search<'_> {
    fn ttl(&self) -> Duration {
        Duration::from_secs(self.profile.each_instance.ttl.into())
    }

    fn time_to_leave(&self) -> Duration {
        LONGEST_LEASE_TTLS * self.ttl() + self.args.timing.give_up
    }

    async fn try_size(&self, workload: Workload, instances: u32) -> anyhow::Result<Trial> {
        let &Stage {
            site,
            status,
            clock,
            machine,
            ..
        } = self.stage;
        let mut args = self.args.clone();
        args.fleet.instances = Some(instances);
        // By then it is too late, whatever happens.
        let too_late = args.search.ready_within + (LONGEST_LEASE_TTLS - 1) * self.ttl();
        args.timing.give_up = args.timing.give_up.min(too_late);
        let shape = Shape {
            warm_up: args.shape(Workload::Blip, instances)?.ramp,
            ..args.shape(workload, instances)?
        };
        let unplayed = |outcome| Trial::new(self.profile, instances, outcome);
        if let Some(lack) = machine.lack(&args, &shape) {
            return Ok(unplayed(Outcome::Unfair(format!(
                "The drill's machine has too little {lack} for that fleet."
            ))));
        }

        let (pool, monitors) = site.prepare(workload, clock).await?;
        let nodes = pool.dialer.endpoints.len();
        if workload == Workload::TwoDown
            && site.fleet_access().endpoints.len() == nodes
            && let Some(each) = shape
                .go_endpoints
                .filter(|&each| usize::from(each) <= spare(nodes))
        {
            return Ok(unplayed(Outcome::Unfair(format!(
                "With endpoints = {each}, some instances would know only dead nodes, however small the fleet. \
                 Give them more, or if they go through a balancer, set client = \"other\"."
            ))));
        }
        if !site.is_own() {
            let patience = self.time_to_leave() * u32::from(site.claimed.get());
            other_users::refuse(&pool, patience).await?;
            if !self.await_nodes(&pool, workload).await? {
                let advice = match workload {
                    Workload::TwoDown => {
                        "The cluster was not left with a bare majority. List all voters in --endpoints, and stop two followers of five, or one of three."
                    }
                    _ => "A node of --endpoints is down. Start it, and search again.",
                };
                return Ok(unplayed(Outcome::Unfair(advice.into())));
            }
        }
        if let Some(quota) = self.lack_of_quota(&pool, &shape).await? {
            return Ok(Trial {
                uses: vec![quota],
                ..unplayed(Outcome::NotHeld("its keys would not fit".into()))
            });
        }
        let gauges = Gauges::new(&pool.dialer, clock).await;
        drop(monitors);

        status.announce(format!(
            "trying {:.2} times the fleet",
            self.profile.times(instances)
        ));
        let (began, longest_start) = (clock.now(), shape.warm_up + args.timing.give_up);
        match gauges.during(self.stage.play(&args, shape)).await {
            Ok(report) => {
                let during = match report.measured.clone() {
                    // The first fleet never came up.
                    measured if report.timeline.len() <= 1 => {
                        measured.end - longest_start..measured.end
                    }
                    measured => measured,
                };
                Ok(Trial {
                    uses: gauges.peaks(&during),
                    ready_p99_ms: report.figure(READY_P99),
                    ..unplayed(self.judge(&report))
                }
                .with_report(report))
            }
            // A cluster far past its limit may not even let the drill check it.
            Err(error) => {
                let trial = Trial {
                    uses: gauges.peaks(&(began..Moment(u64::MAX))),
                    ..unplayed(Outcome::NotHeld(
                        format!("{error:#}").escape_debug().to_string(),
                    ))
                };
                let has_limit = error.is::<Status>() && trial.first_limit().is_some();
                has_limit.then_some(trial).ok_or(error)
            }
        }
    }

    fn judge(&self, report: &Report) -> Outcome {
        if let Some(check) = report.checks.iter().find(|check| check.found_a_lie()) {
            return Outcome::Wrong(check.complaint());
        }
        if let Some(missing) = &report.doubts.missing_fault {
            return Outcome::Unfair(format!("The fault was not seen: {missing}."));
        }
        let bound = self.args.search.ready_within;
        let is_slow = report
            .figure(READY_P99)
            .is_none_or(|ms| ms > 1e3 * bound.as_secs_f64());
        let failure = match report.checks.iter().find(|check| !check.passed()) {
            Some(check) => check.complaint(),
            None if is_slow => format!("not ready within {bound:?}"),
            None => return Outcome::Held,
        };
        match self.own_limit(report) {
            Some(limit) => Outcome::Unfair(format!("The drill was the limit. {limit}")),
            None => Outcome::NotHeld(failure),
        }
    }

    fn own_limit(&self, report: &Report) -> Option<String> {
        let machine = self.stage.machine;
        let shares_cores = self.stage.site.is_own() && machine.node_cores.is_empty();
        let used = report
            .timeline
            .iter()
            .map(|it| it.drill_cores + it.node_cores.iter().sum::<f64>());
        let is_full = used.fold(0.0, f64::max) >= FULL_MACHINE * machine.allowed_cores.len() as f64;
        let shared = "It shared full cores with the nodes. Use a larger machine, or --endpoints.";
        (report.doubts.starvation.clone())
            .or_else(|| (shares_cores && is_full).then(|| shared.into()))
    }

    /// Finds that out without filling the store, which would raise an alarm that outlives the drill.
    async fn lack_of_quota(&self, pool: &Pool, shape: &Shape) -> anyhow::Result<Option<Use>> {
        let (site, needed) = (self.stage.site, shape.stored_bytes() as f64);
        let lack = async || {
            resources::room_for_data(&pool.dialer)
                .await
                .filter(|&room| room < needed)
        };
        if lack().await.is_some() && site.claimed.get() {
            dataset::delete_own(pool, &site.prefix).await?;
        }
        Ok(lack().await.map(|room| Use {
            resource: Resource::Quota,
            node: "the cluster".into(),
            share: needed / room.max(1.0),
            detail: format!(
                "{:.0} MiB needed, and {:.0} free",
                needed / 1_048_576.0,
                room / 1_048_576.0
            ),
        }))
    }

    /// Waits until as many nodes serve as `workload` needs, and says whether they did.
    async fn await_nodes(&self, pool: &Pool, workload: Workload) -> anyhow::Result<bool> {
        let mut wanted = pool.dialer.endpoints.len();
        if workload == Workload::TwoDown {
            let request = pb::MemberListRequest::default();
            let list: pb::MemberListResponse = pool.call(Method::MemberList, &request).await?;
            let voters = list.members.iter().filter(|it| !it.is_learner).count();
            if spare(voters) == 0 || wanted < voters {
                return Ok(false);
            }
            wanted -= spare(voters);
        }
        let (limit, mut asked) = (self.args.timing.give_up, None);
        wait_for(limit, async || {
            let serving = pool.serving(&self.stage.site.prefix).await;
            if serving != wanted && asked.replace(serving) != Some(serving) {
                let request = match serving.checked_sub(wanted) {
                    Some(more) => format!("stop {more} of the followers now, and leave them down"),
                    None => format!("start {} of the nodes that are down", wanted - serving),
                };
                (self.stage.status).announce(format!("{request}: waiting up to {limit:?}"));
            }
            Ok(serving == wanted)
        })
        .await
    }
}
