//! What an instance costs one shard: `cargo run --release --example shard -- [burst] [OPTIONS]`.
//!
//! A node runs in this process, with one shard and that shard's share of the fleet. Its clients send
//! raw frames, so that they cost little, and every list and event is checked. It is a replica of a
//! second node, through which the rest of the fleet writes. Options for the fleet are the drill's.

#[path = "../../src/allocator_options.rs"]
mod allocator_options;
mod audit;
mod frames;
mod instance;
mod meter;
mod rest;

use std::{cell::RefCell, env, rc::Rc, sync::Arc, thread, time::Duration};

use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use rustix::process::{Signal, getpid, kill_process};
use tidewater_client::transport::TlsFiles;
use tidewater_cluster::{Cluster, Spec, allowed_cores, pin_this_thread};
use tidewater_drill::{
    DrillArgs,
    parts::{self, Access, Clock, Dialer, Generation},
};
use tidewater_server::ServeArgs;
use tokio::{
    runtime::{Builder, LocalOptions},
    task::spawn_local,
    time::{Instant, sleep},
};

use crate::{instance::World, meter::Reading, rest::Rest};

const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Args {
    /// Shards of the measured node
    #[arg(long, default_value_t = 1)]
    shards: usize,
    /// It holds one in this many of the fleet's instances
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    share: u32,
    /// Require mutual TLS
    #[arg(long)]
    tls: bool,
    /// Read all topics in one transaction, and create their watches together
    #[arg(long)]
    read_together: bool,
    #[command(flatten)]
    drill: DrillArgs,
}

fn main() -> anyhow::Result<()> {
    if env::args().nth(1).is_some_and(|first| first == "serve") {
        return tidewater_server::serve(
            ServeArgs::parse(env::args().skip(2))?,
            &tidewater_edge::Edges,
        );
    }
    let args = Args::parse();
    let mut cluster = Cluster::create(Spec {
        replicas: 1,
        client_tls: args.tls,
        extra_flags: vec!["--log-level=error".into()],
        ..Spec::new([env::current_exe()?.into_os_string(), "serve".into()], 1)
    })?;
    let mut access = Access {
        endpoints: cluster
            .nodes()
            .map(|node| cluster.client_url(node))
            .collect(),
        ..Access::default()
    };
    if args.tls {
        parts::require_certificates(&mut cluster, &mut access)?;
    }
    cluster.restart(0)?;
    let flags = ServeArgs::parse(cluster.command(1).get_args().skip(1))?;
    // A node has a shard for each core that it starts on.
    let cores = allowed_cores()?;
    let first = cores.get(..args.shards).context("too few cores")?.to_vec();
    let (stop, mut stopped) = tokio::sync::oneshot::channel();
    thread::spawn(move || {
        pin_this_thread(&first).expect("these cores are allowed");
        drop(stop.send(tidewater_server::serve(flags, &tidewater_edge::Edges)));
    });
    let runtime = Builder::new_current_thread()
        .enable_all()
        .build_local(LocalOptions::default())?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            outcome = run(&args, &cluster, access) => Ok(outcome),
            outcome = &mut stopped => outcome?.and(Err(anyhow!("the node was stopped"))),
        }
    })?;
    // Its folder is about to go.
    drop(runtime);
    kill_process(getpid(), Signal::TERM)?;
    outcome.and(stopped.blocking_recv()?)
}

async fn run(args: &Args, cluster: &Cluster, access: Access) -> anyhow::Result<()> {
    let fleet = Arc::new(parts::fleet(&args.drill)?);
    let dialer = Dialer::new(&access)?;
    let rest = Rest::start(Arc::clone(&fleet), &dialer).await?;
    meter::free_all_threads()?;
    rest.load().await?;
    rest.wait_for_replica(&dialer).await?;

    let files = TlsFiles {
        ca: access.ca,
        identity: access.identity,
    };
    let (turns, others_each) = (Arc::clone(&rest.turns), args.share as usize - 1);
    let world = Rc::new(World {
        address: cluster.client_address(1),
        tls: args
            .tls
            .then(|| files.load())
            .transpose()?
            .map(instance::connector),
        read_together: args.read_together,
        clock: Clock::system(),
        on_admission: Box::new(move || turns.add_permits(others_each)),
        fleet: Arc::clone(&fleet),
        tally: RefCell::default(),
    });
    let roles = fleet.roles(Generation::Second, 0..fleet.shape.instances);
    let (own, others): (Vec<_>, _) =
        (roles.into_iter()).partition(|role| role.number % args.share == 0);
    let count = own.len();

    let (before, start) = (Reading::now()?, Instant::now());
    let playing = rest.play(others, start);
    for role in own {
        spawn_local(instance::run(Rc::clone(&world), role, start));
    }
    while world.tally.borrow().ready_after.len() < count || !playing.is_finished() {
        let late = start.elapsed() > fleet.shape.ramp + PATIENCE;
        ensure!(
            !late,
            "not all got ready: {:?}",
            world.tally.borrow().failures.last()
        );
        sleep(POLL).await;
    }
    let (used, took) = (Reading::now()?.since(&before), start.elapsed());
    let traffic = world.tally.borrow().traffic();
    playing.await??;

    rest.finish().await?;
    let finished = Instant::now();
    loop {
        let verdict = rest.audit.check(&world.tally.borrow().instances);
        match verdict {
            Ok(()) => break,
            Err(error) if finished.elapsed() > PATIENCE / 6 => return Err(error),
            Err(_) => sleep(10 * POLL).await,
        }
    }

    let mut tally = world.tally.borrow_mut();
    let each = |total: u64| total as f64 / count as f64;
    let ms = |time: Duration| each(time.as_micros() as u64) / 1000.0;
    println!(
        "{count} instances in {took:.1?}, seed {}; every answer was right; {} starts were repeated",
        fleet.seed,
        tally.failures.len()
    );
    println!(
        "ready p50 {:.1?}, p99 {:.1?}; delivery p99 {:.0?}",
        percentile(&mut tally.ready_after, 50),
        percentile(&mut tally.ready_after, 99),
        percentile(&mut tally.delays, 99),
    );
    println!(
        "each: {:.1} writes, {:.0} KB, {:.0} events, {:.0} allocations, {:.2} page faults",
        each(traffic.packets),
        each(traffic.bytes) / 1000.0,
        each(traffic.events),
        each(used.allocations),
        each(used.page_faults),
    );
    println!("the node's other threads {:.2} ms", ms(used.others));
    println!(
        "user {:.2} ms, system {:.2} ms: {:.3} ms of a shard for each instance",
        ms(used.user),
        ms(used.system),
        ms(used.shards),
    );
    Ok(())
}

fn percentile(times: &mut [Duration], percent: usize) -> Duration {
    times.sort_unstable();
    let at = times.len() * percent / 100;
    times.get(at).copied().unwrap_or_default()
}
