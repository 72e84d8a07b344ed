//! The course of every workload that has a fleet: bring it up, let the workload happen to it,
//! stop the writes, and collect what everyone saw.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use tidewater_cluster::Usage;
use tokio::net::TcpListener;

use super::auditor::Auditor;
use super::background::Background;
use super::catch_up::History;
use super::crew::Crew;
use super::outside_fault::OutsideFault;
use super::slow_disk::DiskSpeed;
use super::{Run, dataset, overload, upkeep, wait_for};
use crate::check::{self, Case, Check};
use crate::clock::Moment;
use crate::evidence::{Evidence, Stage};
use crate::fleet::{Campaign, Generation, Shape};
use crate::meeting::{Cue, Progress};
use crate::report::{Figure, Findings, GAVE_WAY, Meters, Observations, Report, Unit, starvation};
use crate::workload::{Fault, Workload};

/// Time for a cue to reach every generator before its moment.
const CUE_LEAD: Duration = Duration::from_millis(500);
/// Clocks are set once, and may then drift apart by some 20 µs a second.
const CLOCK_DRIFT: Duration = Duration::from_millis(5);
/// An election this soon after a fault is put down to the fault.
const ELECTION_WINDOW: Duration = Duration::from_secs(15);
/// A fault that is made from outside may come this much before its time.
const OUTSIDE_FAULT_SLACK: Duration = Duration::from_secs(3);
const COMPACTIONS: u32 = 4;

pub async fn run(run: &Run<'_>, listener: &TcpListener) -> anyhow::Result<Report> {
    let (shape, clock) = (&run.fleet.shape, run.clock);
    let history = fill_store(run).await?;
    let mut auditor = Auditor::start(run, dataset::wait_for_empty_fleet(run).await?);
    let config_writes = dataset::write_config(run).await?;
    let generators = run.machine.generators(run.args, shape);
    let mut crew = Crew::gather(run, listener, generators).await?;
    if shape.workload == Workload::TwoDown {
        run.site.leave_bare_majority(&run.pool)?;
    }

    run.status.announce(format!(
        "starting {} instances over {:?}, seed {}",
        shape.instances, shape.warm_up, run.fleet.seed
    ));
    let background = Background::start(run);
    crew.cue(&Cue::Start(clock.now() + CUE_LEAD)).await?;
    let (mut warm_up_meters, mut meters) = (Meters::default(), Meters::default());
    let came_up = tokio::select! {
        came_up = wait_for_fleet(run, &crew, &auditor, Generation::First, shape.warm_up) => came_up?,
        never = meter(run, clock.now(), &mut warm_up_meters) => match never {},
    };

    let mut outside_fault = None;
    let mut notes = Vec::new();
    let (origin, mut findings) = if came_up {
        notes.extend(slow_the_disks(run));
        // Most of it now, so that a blackout's outage is not spent on it.
        empty_page_cache(run)?;
        if !run.site.is_own() {
            outside_fault = Some(OutsideFault::expect(run).await?);
        }
        let origin = choose_origin(run)?;
        if !run.site.is_own() {
            let (workload, unix_time) = (shape.workload, origin.seconds_after(Moment(0)));
            (run.status).announce(format!("{workload} is due at Unix time {unix_time:.3}"));
        }
        clock.sleep_until(origin - CUE_LEAD).await;
        crew.cue(&Cue::Measure(origin)).await?;
        if shape.workload == Workload::SlowWatchers {
            auditor.add_stalled_watchers(run, origin + shape.duration);
        }
        let course = async {
            tokio::try_join!(
                play(run, &crew, &auditor, history, origin),
                inflict(run, origin)
            )
        };
        tokio::select! {
            outcome = course => (origin, outcome?.0),
            never = meter(run, origin, &mut meters) => match never {},
            Err(error) = run.site.starve_follower(&run.pool), if shape.workload == Workload::SlowNode => {
                return Err(error);
            }
            Err(error) = stutter_leader(run, origin) => return Err(error),
        }
    } else {
        let progress = describe(crew.progress(Generation::First)?, shape);
        let leased_keys = auditor.record.lock().leased_keys;
        let problem =
            format!("the workload never began: {progress}, {leased_keys} leased keys audited");
        // Stragglers may be ready by the time that evidence is taken, and pass every other check.
        let check =
            Check::new("the first fleet came up in time", "fleets").judging([Some(problem)]);
        (
            clock.now(),
            Findings {
                checks: vec![check.of_speed()],
                ..Findings::default()
            },
        )
    };

    findings.notes.extend(notes);
    run.status.announce("checking".into());
    let (end, leader) = (clock.now(), run.pool.leader());
    let mut puts = background.finish().await;
    if let Some(fault) = outside_fault {
        let from = fault_time(run, origin).map_or(origin, |at| at - OUTSIDE_FAULT_SLACK);
        findings.doubts.missing_fault = fault.missing(run, &puts.times, from..end).await;
    }
    puts.writes.extend(config_writes);
    auditor.catch_up(run).await?;
    let (final_revision, last_revisions) = {
        let record = auditor.record.lock();
        (record.revision, record.last_revisions())
    };
    let views = auditor.stalled_views().await?;
    crew.cue(&Cue::Settle(last_revisions)).await?;
    let mut evidence = crew.evidence().await?;
    auditor.catch_up(run).await?;
    let store = auditor.compare_with_store(run).await?;
    let excused = findings
        .handovers
        .iter()
        .cloned()
        .chain(election_window(run, origin));
    let elections = check::elections(&run.pool.elections(), excused, origin);
    // The record is held first. Ending the generators cancels their Campaign calls, and the keys
    // that those withdraw would pass for early expiries.
    let record = auditor.record.lock();
    drop(crew);

    let clock_error = 2 * evidence
        .iter()
        .map(|part| part.clock_error)
        .max()
        .unwrap_or_default();
    let mut instances: Vec<_> = evidence
        .iter_mut()
        .flat_map(|part| std::mem::take(&mut part.instances))
        .collect();
    if shape.campaign == Campaign::Call {
        for instance in &mut instances {
            let seen = instance
                .sessions
                .iter()
                .find_map(|session| record.lease(session.lease)?.entered);
            let entered = &mut instance.stages[Stage::Entered as usize];
            *entered = entered.zip(seen).map(|(sent, seen)| sent.max(seen.at));
        }
    }
    let case = Case {
        record: &record,
        instances: &instances,
        writes: &puts.writes,
        views: &views,
        final_revision,
        elections: shape.elections,
        clock_error: clock_error + CLOCK_DRIFT,
        shares_machine: run.site.is_own(),
    };
    let mut checks = case.checks();
    checks.extend([store, elections.of_node_speed(run.site.is_own())]);
    let (generator_cpu, mut measures) = Evidence::merge(evidence);
    measures.failures.merge(run.pool.failures());
    findings.doubts.starvation = starvation(&measures.pace, &[&warm_up_meters, &meters], shape.ttl);
    let fault_at = fault_time(run, origin);
    if let Some(at) = fault_at.filter(|_| shape.workload.fault().is_some_and(Fault::impairs_leader))
    {
        let elections = run.pool.elections();
        let next = elections.iter().find(|election| election.at >= at);
        let took = next.map(|election| election.at.seconds_after(at));
        findings
            .figures
            .push(Figure::new(GAVE_WAY, took, Unit::Seconds));
    }
    let observations = Observations {
        fleet: &run.fleet,
        origin,
        end,
        fault_at,
        instances,
        measures,
        generator_cpu,
        clock_error,
        puts,
        meters,
        leader,
        cold_cache: run.args.own.cold_cache,
    };
    Ok(observations.report(checks, findings))
}

/// Loads the data, and writes history if the workload or the user asks for it.
async fn fill_store(run: &Run<'_>) -> anyhow::Result<Option<History>> {
    let workload = run.fleet.shape.workload;
    if workload == Workload::CatchUp {
        dataset::load(run).await?;
        return Ok(Some(History::write(run).await?));
    }
    let mut history = None;
    if workload == Workload::Rebuild || run.args.fleet.history.is_some() {
        // History's values are small, so the data goes in afterwards to keep its size.
        dataset::disown(run).await?;
        history = Some(History::write(run).await?);
    }
    dataset::load(run).await?;
    Ok(history)
}

/// Leaves the fleet one round of renewals in peace, or as long as `--blip-at` asks.
fn choose_origin(run: &Run<'_>) -> anyhow::Result<Moment> {
    let now = run.clock.now();
    let Some(asked) = run.args.timing.blip_at else {
        return Ok(now + (run.fleet.shape.ttl / 3).clamp(CUE_LEAD, 6 * CUE_LEAD));
    };
    let asked = Moment(0) + Duration::from_secs(asked.into());
    ensure!(
        asked >= now + CUE_LEAD,
        "the fleet came up {:.1?} too late for --blip-at",
        now + CUE_LEAD - asked
    );
    Ok(asked)
}

/// Waits until all are ready, every service is led, and the dead are gone. Says whether they were.
async fn wait_for_fleet(
    run: &Run<'_>,
    crew: &Crew,
    auditor: &Auditor,
    generation: Generation,
    ramp: Duration,
) -> anyhow::Result<bool> {
    let (shape, keys) = (&run.fleet.shape, run.fleet.all_leased_keys(generation));
    wait_for(ramp.max(shape.ttl) + run.args.timing.give_up, async || {
        let progress = crew.progress(generation)?;
        run.status.show(describe(progress, shape));
        let only_the_living = auditor.record.lock().leased_keys == keys;
        Ok(progress.ready == shape.instances
            && progress.leaders == shape.elections
            && only_the_living)
    })
    .await
}

fn describe(progress: Progress, shape: &Shape) -> String {
    let Progress {
        ready,
        leaders,
        sessions_lost,
    } = progress;
    let (instances, services) = (shape.instances, shape.elections);
    format!(
        "{ready} of {instances} ready, {leaders} of {services} services led, {sessions_lost} sessions lost"
    )
}

/// The part of the run that is measured.
async fn play(
    run: &Run<'_>,
    crew: &Crew,
    auditor: &Auditor,
    history: Option<History>,
    origin: Moment,
) -> anyhow::Result<Findings> {
    let (shape, clock) = (&run.fleet.shape, run.clock);
    clock.sleep_until(origin).await;
    run.status.announce(format!("{} begins", shape.workload));
    match (shape.workload, history) {
        (Workload::CatchUp, Some(history)) => {
            let findings = history.resume_amid_compaction(run, auditor).await;
            clock.sleep_until(origin + shape.duration).await;
            return findings;
        }
        (Workload::Rebuild, Some(history)) => {
            return upkeep::rebuild(run, auditor, history, origin).await;
        }
        _ => {}
    }
    match shape.workload {
        Workload::Overload => return overload::run(run).await,
        Workload::Backup => return upkeep::back_up(run, origin).await,
        Workload::RollingRestart => return upkeep::restart_in_turn(run, origin).await,
        Workload::Steady => return compact_regularly(run, auditor, origin).await,
        Workload::RenewalStorm => clock.sleep_until(origin + shape.duration).await,
        workload => {
            wait_for_fleet(
                run,
                crew,
                auditor,
                Generation::Second,
                shape.outage + shape.ramp,
            )
            .await?;
            if workload == Workload::SlowWatchers {
                run.status
                    .announce("waiting for the slow watchers to resume".into());
                clock.sleep_until(clock.now() + shape.duration).await;
            }
        }
    }
    Ok(Findings::default())
}

/// Each compaction keeps what has happened since the one before.
async fn compact_regularly(
    run: &Run<'_>,
    auditor: &Auditor,
    origin: Moment,
) -> anyhow::Result<Findings> {
    let period = run.fleet.shape.duration / (COMPACTIONS + 1);
    for round in 1..=COMPACTIONS + 1 {
        let revision = auditor.record.lock().revision;
        run.clock.sleep_until(origin + period * round).await;
        if run.site.may_compact && round <= COMPACTIONS {
            run.pool.compact(revision).await?;
            run.status
                .show(format!("{round} of {COMPACTIONS} compactions"));
        }
    }
    Ok(if run.site.may_compact {
        Findings::default()
    } else {
        Findings::note("Nothing was compacted: see --allow-compaction.")
    })
}

fn fault_time(run: &Run<'_>, origin: Moment) -> Option<Moment> {
    let shape = &run.fleet.shape;
    let usual = match shape.workload.fault()? {
        Fault::KillAll => return Some(origin),
        Fault::LengthenPaths => Duration::ZERO,
        _ if shape.workload == Workload::RenewalStorm => shape.duration / 3,
        // The dead fleet's leases expire from 2/3 of a TTL on, and nothing is busier than that.
        _ => shape.ttl * 3 / 4,
    };
    Some(origin + run.args.timing.fault_at.unwrap_or(usual))
}

fn election_window(run: &Run<'_>, origin: Moment) -> Option<Range<Moment>> {
    let (at, shape) = (fault_time(run, origin)?, &run.fleet.shape);
    if !shape.workload.fault()?.excuses_election() {
        return None;
    }
    let slack = if run.site.is_own() {
        Duration::ZERO
    } else {
        OUTSIDE_FAULT_SLACK
    };
    let restart = if shape.workload.fault() == Some(Fault::KillAll) {
        shape.outage + run.args.timing.give_up
    } else {
        Duration::ZERO
    };
    Some(at - slack..at + restart + ELECTION_WINDOW)
}

async fn inflict(run: &Run<'_>, origin: Moment) -> anyhow::Result<()> {
    let Some((fault, at)) = run
        .fleet
        .shape
        .workload
        .fault()
        .zip(fault_time(run, origin))
    else {
        return Ok(());
    };
    run.clock.sleep_until(at).await;
    run.site.inflict(fault, &run.pool)?;
    run.status.announce(match fault {
        _ if !run.site.is_own() => "the fault is due now, from outside".into(),
        Fault::KillLeader => "killed the leader".into(),
        Fault::PauseLeader => "paused the leader".into(),
        Fault::DelayLeader => "delayed what the leader sends".into(),
        Fault::StutterLeader => "made the leader stutter".into(),
        Fault::CutTrafficToLeader => "cut what peers send to the leader".into(),
        Fault::PauseFollowers => "paused all followers that can be spared".into(),
        Fault::LengthenPaths => "lengthened the paths between the nodes".into(),
        Fault::KillAll => "killed every node".into(),
    });
    if fault == Fault::KillAll {
        empty_page_cache(run)?;
        run.clock.sleep_until(at + run.fleet.shape.outage).await;
        run.site.mend()?;
    }
    Ok(())
}

/// Keeps the leader stuttering from the fault's time on. Returns at once if that is not the drill's job.
async fn stutter_leader(run: &Run<'_>, origin: Moment) -> anyhow::Result<()> {
    if run.site.is_own()
        && run.fleet.shape.workload.fault() == Some(Fault::StutterLeader)
        && let Some(at) = fault_time(run, origin)
    {
        run.clock.sleep_until(at).await;
        run.site.stutter_leader(&run.pool).await?;
    }
    Ok(())
}

/// Returns a note for the report if the disks should be slow and are not.
fn slow_the_disks(run: &Run<'_>) -> Option<String> {
    if run.fleet.shape.workload != Workload::PowerCut {
        return None;
    }
    let slowed = run.site.slow_the_disks(DiskSpeed {
        bytes_per_second: u64::from(run.args.own.disk_speed) << 20,
        operations_per_second: run.args.own.disk_operations,
    });
    let error = slowed.err()?;
    Some(format!(
        "The disks ran at full speed, since they could not be slowed: {error:#}."
    ))
}

fn empty_page_cache(run: &Run<'_>) -> anyhow::Result<()> {
    if run.args.own.cold_cache || run.fleet.shape.workload == Workload::PowerCut {
        run.site.evict_files()?;
    }
    Ok(())
}

/// Reads the CPU and memory of the nodes and of this process every second.
async fn meter(run: &Run<'_>, mut due: Moment, meters: &mut Meters) -> Infallible {
    loop {
        run.clock.sleep_until(due).await;
        meters.add(
            run.site.usage(),
            Usage::of(std::process::id()).unwrap_or_default(),
            &run.machine.allowed_cores,
        );
        due = due + Duration::from_secs(1);
    }
}
