use std::process::ExitCode;

use clap::Parser;
use tidewater_sim::Scenario;
use tracing::Level;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs simulated Tidewater clusters under faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// Fix the cluster's layout and the kinds of fault.
    #[arg(long, value_enum, default_value_t)]
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Print what happens: `info` for faults and roles, `debug` for answers, `trace` for messages.
    #[arg(long, value_name = "LEVEL")]
    trace: Option<Level>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(level) = args.trace {
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .init();
    }
    let report = tidewater_sim::run_seeds(
        args.scenario,
        args.seed..args.seed.saturating_add(args.count),
        args.threads.into(),
    );
    println!("{report}");
    if report.failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
