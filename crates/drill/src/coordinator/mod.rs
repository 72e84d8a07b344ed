//! The coordinator: prepares the cluster, runs each workload, and reports.

mod auditor;
mod background;
mod catch_up;
mod crew;
mod dataset;
mod machine;
mod node_metrics;
mod other_users;
mod outside_fault;
mod overload;
mod pool;
mod raw;
mod rehearsal;
mod relay;
mod resources;
mod search;
mod security;
mod site;
pub(crate) mod slow_disk;
mod upkeep;

pub use security::require_certificates;

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use indicatif::ProgressBar;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::DrillArgs;
use crate::clock::Clock;
use crate::fleet::{Fleet, Shape};
use crate::report::{self, Report, Verdict};
use crate::workload::Workload;
use machine::Machine;
use pool::Pool;
use site::Site;

/// What the parts of one workload's run share.
struct Run<'a> {
    args: &'a DrillArgs,
    machine: &'a Machine,
    site: &'a Site,
    fleet: Arc<Fleet>,
    pool: Arc<Pool>,
    clock: Clock,
    status: &'a Status,
}

pub fn run(args: DrillArgs) -> anyhow::Result<ExitCode> {
    let machine = Machine::survey(&args)?;
    let shapes = args
        .workloads
        .iter()
        .map(|&workload| args.shape(workload, machine.instances));
    let shapes: Vec<_> = shapes.collect::<anyhow::Result<_>>()?;
    let site = Site::new(&args, &machine)?;
    // A path that cannot be written should not cost a run.
    for path in args.json.iter().chain(&args.html).chain(&args.starts) {
        write_file(path, "", File::options().append(true))?;
    }
    eprintln!("{}", machine.describe(&args));
    tidewater_cluster::pin_this_thread(&machine.drill_cores)
        .context("cannot pin the drill to its cores")?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let (clock, status) = (Clock::system(), Status::new());
        let mut terminate = signal(SignalKind::terminate())?;
        let outcome = tokio::select! {
            outcome = run_all(&args, &machine, &site, shapes, clock, &status) => outcome,
            _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
        };
        let cleaned = tokio::select! {
            cleaned = site.clean_up(clock, &status) => cleaned,
            _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
        };
        status.0.finish_and_clear();
        if let Err(error) = cleaned {
            eprintln!("warning: keys remain under {}: {error:#}", site.prefix);
        }
        outcome
    })
}

async fn run_all(
    args: &DrillArgs,
    machine: &Machine,
    site: &Site,
    shapes: Vec<Shape>,
    clock: Clock,
    status: &Status,
) -> anyhow::Result<ExitCode> {
    let address = args.split.listen.unwrap_or(([127, 0, 0, 1], 0).into());
    let listener = crew::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let stage = Stage {
        machine,
        site,
        listener,
        clock,
        status,
    };
    if args.search.find_limit {
        return search::run(args, &stage).await;
    }
    let mut reports = Vec::new();
    for shape in shapes {
        let report = stage.play(args, shape).await?;
        status.print(&report)?;
        reports.push(report);
        save(args, &reports, report::Page(&reports))?;
        if let Some(path) = &args.starts {
            let starts = report::Starts(&reports).to_string();
            write_file(path, &starts, File::options().truncate(true))?;
        }
    }
    let worst = reports.iter().map(|report| report.verdict).max();
    Ok(worst.map_or(0, Verdict::exit_code).into())
}

/// What all runs of one command share.
struct Stage<'a> {
    machine: &'a Machine,
    site: &'a Site,
    listener: TcpListener,
    clock: Clock,
    status: &'a Status,
}

impl Stage<'_> {
    async fn play(&self, args: &DrillArgs, shape: Shape) -> anyhow::Result<Report> {
        let &Self {
            machine,
            site,
            clock,
            status,
            ..
        } = self;
        let workload = shape.workload;
        let fleet = Arc::new(Fleet::new(
            shape,
            &site.prefix,
            args.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        ));
        status.announce(format!("{workload}: waiting for the cluster"));
        let mut connections = site.prepare(workload, clock).await?;
        if args.own.after_failover {
            status.announce("replacing the leader".into());
            connections = site.fail_over(clock).await?;
        }
        let (pool, _monitors) = connections;
        let run = Run {
            args,
            machine,
            site,
            fleet,
            pool,
            clock,
            status,
        };
        let play = async {
            dataset::claim_prefix(&run).await?;
            match workload {
                Workload::Raw => raw::run(&run).await,
                _ => rehearsal::run(&run, &self.listener).await,
            }
        };
        site.while_alive(play)
            .await
            .with_context(|| format!("{workload}, seed {}", run.fleet.seed))
    }
}

fn save(args: &DrillArgs, results: &impl Serialize, page: impl Display) -> anyhow::Result<()> {
    if let Some(path) = &args.json {
        let json = serde_json::to_string_pretty(results)?;
        write_file(path, &json, File::options().truncate(true))?;
    }
    if let Some(path) = &args.html {
        write_file(path, &page.to_string(), File::options().truncate(true))?;
    }
    Ok(())
}

fn write_file(path: &Path, text: &str, options: &mut std::fs::OpenOptions) -> anyhow::Result<()> {
    let written = options
        .create(true)
        .write(true)
        .open(path)
        .and_then(|mut file| file.write_all(text.as_bytes()));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Progress on standard error: a line for each phase, and on a terminal a live line below them.
struct Status(ProgressBar);

impl Status {
    fn new() -> Self {
        Self(ProgressBar::new_spinner())
    }

    fn announce(&self, phase: String) {
        self.0.set_message("");
        let seconds = self.0.elapsed().as_secs();
        self.0.suspend(|| eprintln!("[{seconds:>4} s] {phase}"));
    }

    fn print(&self, result: impl Display) -> std::io::Result<()> {
        self.0
            .suspend(|| std::io::stdout().write_all(result.to_string().as_bytes()))
    }

    fn show(&self, detail: String) {
        self.0.set_message(detail);
        self.0.tick();
    }
}

/// Polls until `condition` holds, and says whether it did within `limit`.
async fn wait_for(
    limit: Duration,
    mut condition: impl AsyncFnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    const POLL_INTERVAL: Duration = Duration::from_millis(100);
    let deadline = tokio::time::Instant::now() + limit;
    while !condition().await? {
        if tokio::time::Instant::now() >= deadline {
            return Ok(false);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(true)
}
