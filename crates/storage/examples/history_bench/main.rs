//! Times history by itself, on Linux. Each phase is a process, so that its memory is its own.
//!
//! ```text
//! cargo build --release -p tidewater-storage --example history_bench
//! for phase in fill resume compact; do
//!     target/release/examples/history_bench $phase /tmp/history --revisions 10800000
//! done
//! ```

mod traffic;

use std::{
    path::PathBuf,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use tidewater_storage::{History, HistoryOptions, Query, RealDisk};
use tidewater_wire::{KeyRange, Revision};
use traffic::{STORMS, Traffic};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Args {
    phase: Phase,
    folder: PathBuf,
    /// The same for every phase.
    #[arg(long, default_value_t = 10_800_000)]
    revisions: i64,
    /// Changes a second while filling.
    #[arg(long, default_value_t = 300_000)]
    rate: u32,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Phase {
    /// Appends to an empty folder, then times reads of the tail.
    Fill,
    /// Opens the folder, and resumes ranges of each shape on one thread.
    Resume,
    /// Drops the oldest third.
    Compact,
}

fn main() {
    let args = Args::parse();
    let started = Instant::now();
    let options = HistoryOptions {
        compaction_grace: Duration::ZERO,
        ..HistoryOptions::default()
    };
    let head = match args.phase {
        Phase::Fill => Revision(1),
        _ => Revision(args.revisions + 1),
    };
    let disk = RealDisk::open(&args.folder).unwrap();
    let history = &History::open(disk.clone(), options, head, Revision(0)).unwrap();
    println!("opened in {:.1?}", started.elapsed());
    match args.phase {
        Phase::Fill => fill(history, &args),
        Phase::Resume => storms(history),
        Phase::Compact => {
            history.compact(Revision(head.0 / 3));
            // Each call unlinks at most one segment.
            disk.list().unwrap().iter().for_each(|_| maintain(history));
        }
    }
    println!(
        "took {:.1?}; CPU {:.2} s; wrote {} MB; on disk {} MB; peak resident {} MiB",
        started.elapsed(),
        cpu_seconds(),
        proc_field("io", "write_bytes:") / 1_000_000,
        history.disk_bytes() / 1_000_000,
        proc_field("status", "VmHWM:") >> 10,
    );
}

fn fill(history: &History, args: &Args) {
    let group = (args.rate / 1000).max(1);
    let mut traffic = Traffic::new(1);
    let mut latency = Histogram::<u64>::new(3).unwrap();
    let (is_done, started) = (AtomicBool::new(false), Instant::now());
    let mut generating = Duration::ZERO;
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                maintain(history);
                thread::sleep(Duration::from_millis(20));
            }
        });
        for done in (0..args.revisions as u32).step_by(group as usize) {
            let due = Duration::from_secs(done.into()) / args.rate;
            thread::sleep(due.saturating_sub(started.elapsed()));
            while history.is_backlogged() {
                thread::sleep(Duration::from_millis(1));
            }
            let before = Instant::now();
            let count = group.min(args.revisions as u32 - done);
            let changes = (0..count).map(|_| traffic.next_change()).collect();
            let generated = Instant::now();
            generating += generated - before;
            history.append(changes);
            latency
                .record(generated.elapsed().as_nanos() as u64)
                .unwrap();
        }
        is_done.store(true, Ordering::Relaxed);
    });
    let at = |quantile| Duration::from_nanos(latency.value_at_quantile(quantile));
    println!(
        "append of {group}: p50 {:.1?}, p99 {:.1?}, max {:.1?}; generating took {generating:.1?}",
        at(0.5),
        at(0.99),
        at(1.0)
    );
    maintain(history);
    let (watches, before) = (20_000, Instant::now());
    let after = Revision((args.revisions - 100_000).max(1));
    for _ in 0..watches {
        catch_up(history, traffic.range(traffic::Shape::QuietPrefix), after);
    }
    println!(
        "a quiet prefix from 100,000 back: {:.1?}",
        before.elapsed() / watches
    );
    history.seal_through(Revision::MAX).unwrap();
}

fn storms(history: &History) {
    let head = history.head();
    for (shape, clients) in STORMS {
        let (mut traffic, started) = (Traffic::new(2), Instant::now());
        let resume = |_| catch_up(history, traffic.range(shape), traffic.resume_point(head));
        let events: usize = (0..clients).map(resume).sum();
        let took = started.elapsed();
        println!(
            "{:16} {clients:5} clients {events:9} events {took:9.1?} {:9.1?} a client {:9.1?} an event",
            format!("{shape:?}"),
            took / clients as u32,
            took / events.max(1) as u32,
        );
    }
}

/// Reads to the head, and counts the events.
fn catch_up(history: &History, range: KeyRange, after: Revision) -> usize {
    let mut query = Query {
        range,
        after,
        through: history.head(),
        max_bytes: 256 << 10,
        want_prev: false,
    };
    let mut events = 0;
    while query.after < query.through {
        let page = history.read(&query).unwrap();
        events += page.changes.len();
        query.after = page.through;
    }
    events
}

fn maintain(history: &History) {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    history.maintain(ORIGIN.elapsed()).unwrap();
}

fn proc_field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let mut words = text.split_whitespace().skip_while(|word| *word != name);
    words.nth(1).unwrap().parse().unwrap()
}

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let user_and_system = stat.split_whitespace().skip(13).take(2);
    let ticks: f64 = user_and_system
        .map(|ticks| ticks.parse::<f64>().unwrap())
        .sum();
    ticks / rustix::param::clock_ticks_per_second() as f64
}
