//! What an operator does to a cluster under a running fleet: backups, restarts in turn, and
//! replacing a disk.
//!
//! Each begins after a third of the duration, so that the report can set the latencies during
//! the work beside those of the same fleet left alone.

use std::ffi::OsString;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use tempfile::TempDir;
use tokio::process::Command;

use super::auditor::Auditor;
use super::catch_up::History;
use super::site::OWN_START_LIMIT;
use super::{Run, wait_for};
use crate::clock::Moment;
use crate::report::{Figure, Findings, Unit};

/// Saves one backup from the leader, which has the most to lose by it.
pub async fn back_up(run: &Run<'_>, origin: Moment) -> anyhow::Result<Findings> {
    let command: Vec<OsString> = match &run.args.backup_with {
        Some(command) => command.split_whitespace().map(Into::into).collect(),
        None => vec![std::env::current_exe()?.into(), "backup".into()],
    };
    let (program, options) = command.split_first().context("--backup-with is empty")?;
    let folder = TempDir::with_prefix("tidewater-")?;
    let file = folder.path().join("backup");

    let began = leave_alone(run, origin).await;
    let leader = run.pool.leader().context("there is no leader")?;
    let endpoint = run.pool.dialer.endpoints[leader].to_string();
    run.status.announce(format!("backing up {endpoint}"));
    let output = Command::new(program)
        .args(options)
        .args(["--endpoints", &endpoint])
        .arg(&file)
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await
        .with_context(|| format!("cannot run {}", program.display()))?;
    let ended = run.clock.now();
    ensure!(
        output.status.success(),
        "the backup failed: {}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    let bytes = file.metadata().context("no backup was saved")?.len();

    run.clock
        .sleep_until(origin + run.fleet.shape.duration)
        .await;
    // Freeing gigabytes stalls a disk, and is no part of a backup.
    run.site.delete_later(folder);
    let mebibytes = bytes as f64 / f64::from(1 << 20);
    Ok(Findings {
        figures: vec![
            Figure::new("backup size", mebibytes, Unit::Mebibytes),
            Figure::new("backup took", ended.seconds_after(began), Unit::Seconds).headline(),
        ],
        upkeep: Some(began..ended),
        ..Findings::default()
    })
}

/// Stops each node with SIGTERM, starts it again, and goes on as soon as it serves.
pub async fn restart_in_turn(run: &Run<'_>, origin: Moment) -> anyhow::Result<Findings> {
    let (clock, nodes) = (run.clock, run.pool.dialer.endpoints.len());
    let mut findings = Findings::default();
    let (mut longest_stop, mut longest_start) = (Duration::ZERO, Duration::ZERO);
    let began = leave_alone(run, origin).await;
    for node in 0..nodes {
        let (asked, leads) = (clock.now(), run.pool.leader() == Some(node));
        let name = run.site.stop(node).await?;
        let stopped = clock.now();
        run.site.mend()?;
        let serves = all_serve(run);
        ensure!(serves.await?, "{name} does not serve after its restart");
        let served = clock.now();
        run.status.announce(format!("restarted {name}"));
        longest_stop = longest_stop.max(stopped - asked);
        longest_start = longest_start.max(served - stopped);
        findings.handovers.extend(leads.then_some(asked..served));
    }
    let ended = clock.now();
    see_out(run, origin, ended).await;

    let seconds = |name, time: Duration| Figure::new(name, time.as_secs_f64(), Unit::Seconds);
    findings.figures = vec![
        seconds("slowest stop", longest_stop),
        seconds("slowest start", longest_start),
        seconds("all restarted in", ended - began).headline(),
    ];
    findings.upkeep = Some(began..ended);
    Ok(findings)
}

/// Wipes a follower. Once it serves again, clients resume their old watches on it alone.
pub async fn rebuild(
    run: &Run<'_>,
    auditor: &Auditor,
    history: History,
    origin: Moment,
) -> anyhow::Result<Findings> {
    let clock = run.clock;
    let began = leave_alone(run, origin).await;
    let node = run.site.wipe_follower(&run.pool)?;
    run.status.announce("wiped a follower".into());
    let serves = all_serve(run);
    ensure!(serves.await?, "the wiped node does not serve");
    let served = clock.now().seconds_after(began);
    run.status.announce("it serves again".into());
    let mut findings = history.resume_on(node, run, auditor).await?;
    let ended = clock.now();
    see_out(run, origin, ended).await;

    let served = Figure::new("serving after the wipe", served, Unit::Seconds);
    findings.figures.push(served.headline());
    findings.upkeep = Some(began..ended);
    Ok(findings)
}

async fn leave_alone(run: &Run<'_>, origin: Moment) -> Moment {
    let until = origin + run.fleet.shape.duration / 3;
    run.clock.sleep_until(until).await;
    until
}

/// Says whether every node came to serve in time.
async fn all_serve(run: &Run<'_>) -> anyhow::Result<bool> {
    let nodes = run.pool.dialer.endpoints.len();
    wait_for(OWN_START_LIMIT, async || {
        Ok(run.pool.serving(&run.site.prefix).await == nodes)
    })
    .await
}

/// A session that was harmed by work that `ended` then shows it only when its TTL runs out.
async fn see_out(run: &Run<'_>, origin: Moment, ended: Moment) {
    let shape = &run.fleet.shape;
    let until = (origin + shape.duration).max(ended + shape.ttl);
    run.clock.sleep_until(until).await;
}
