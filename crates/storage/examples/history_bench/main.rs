//! Times history by itself, on Linux. Each phase is a process, so that its memory is its own.
//!
//! ```text
//! cargo build --release -p tidewater-storage --example history_bench
//! for phase in fill resume compact; do
//!     target/release/examples/history_bench $phase /tmp/history --revisions 10800000
//! done
//! ```

mod lsm;
mod traffic;

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use tidewater_state::Change;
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
    #[arg(long)]
    lsm: bool,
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

trait Store: Sync {
    fn append(&self, changes: Vec<Change>);
    fn maintain(&self);
    fn flush(&self);
    /// Reads to the head, and counts the events.
    fn resume(&self, range: KeyRange, after: Revision) -> usize;
    fn compact(&self, oldest: Revision);
}

impl Store for History {
    fn append(&self, changes: Vec<Change>) {
        while self.is_backlogged() {
            thread::sleep(Duration::from_millis(1));
        }
        self.append(changes);
    }

    fn maintain(&self) {
        self.maintain(UNIX_EPOCH.elapsed().unwrap()).unwrap();
    }

    fn flush(&self) {
        self.seal_through(Revision::MAX).unwrap();
    }

    fn resume(&self, range: KeyRange, after: Revision) -> usize {
        let mut query = Query {
            range,
            after,
            through: self.head(),
            max_bytes: 256 << 10,
            want_prev: false,
        };
        let mut events = 0;
        while query.after < query.through {
            let page = self.read(&query).unwrap();
            events += page.changes.len();
            query.after = page.through;
        }
        events
    }

    fn compact(&self, oldest: Revision) {
        self.compact(oldest);
        // Each call unlinks one segment.
        for _ in 0..1000 {
            Store::maintain(self);
        }
    }
}

fn main() {
    let args = Args::parse();
    let (head, started) = (Revision(args.revisions + 1), Instant::now());
    let store: Box<dyn Store> = if args.lsm {
        Box::new(lsm::Lsm::open(&args.folder))
    } else {
        let options = HistoryOptions {
            compaction_grace: Duration::ZERO,
            ..HistoryOptions::default()
        };
        let head = if args.phase == Phase::Fill {
            Revision(1)
        } else {
            head
        };
        let disk = RealDisk::open(&args.folder).unwrap();
        Box::new(History::open(disk, options, head, Revision(0)).unwrap())
    };
    println!("opened in {:.1?}", started.elapsed());
    match args.phase {
        Phase::Fill => fill(&*store, &args),
        Phase::Resume => resume(&*store, head),
        Phase::Compact => store.compact(Revision(head.0 / 3)),
    }
    println!(
        "took {:.1?}; CPU {:.2} s; wrote {} MB; on disk {} MB; peak resident {} MiB",
        started.elapsed(),
        cpu_seconds(),
        proc_field("io", "write_bytes:") / 1_000_000,
        size(&args.folder) / 1_000_000,
        proc_field("status", "VmHWM:") >> 10,
    );
}

fn fill(store: &dyn Store, args: &Args) {
    let group = (args.rate / 1000).max(1);
    let mut traffic = Traffic::new(1);
    let mut latency = Histogram::<u64>::new(3).unwrap();
    let (is_done, started) = (AtomicBool::new(false), Instant::now());
    let mut generating = Duration::ZERO;
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                store.maintain();
                thread::sleep(Duration::from_millis(20));
            }
        });
        for done in (0..args.revisions as u32).step_by(group as usize) {
            let due = Duration::from_secs(done.into()) / args.rate;
            thread::sleep(due.saturating_sub(started.elapsed()));
            let before = Instant::now();
            let count = group.min(args.revisions as u32 - done);
            let changes = (0..count).map(|_| traffic.next_change()).collect();
            let generated = Instant::now();
            generating += generated - before;
            store.append(changes);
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
    store.maintain();
    let (watches, before) = (20_000, Instant::now());
    let after = Revision((args.revisions - 100_000).max(1));
    for _ in 0..watches {
        store.resume(traffic.range(traffic::Shape::QuietPrefix), after);
    }
    println!(
        "a quiet prefix from 100,000 back: {:.1?}",
        before.elapsed() / watches
    );
    store.flush();
}

fn resume(store: &dyn Store, head: Revision) {
    for (shape, clients) in STORMS {
        let (mut traffic, started) = (Traffic::new(2), Instant::now());
        let resume = |_| store.resume(traffic.range(shape), traffic.resume_point(head));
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

fn size(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}
