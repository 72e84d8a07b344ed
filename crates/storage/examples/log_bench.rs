//! Times the log's sync, alone and while a checkpoint is written and removed beside it.
//!
//! ```text
//! cargo run --release -p tidewater-storage --example log_bench -- /tmp/log
//! ```

use std::{
    fs,
    io::Write,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use hdrhistogram::Histogram;
use tidewater_storage::{Checkpoints, Entry, Log, LogOptions, RealDisk};
use tidewater_wire::{LogIndex, Term};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ENTRY_BYTES: usize = 1000;
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Parser)]
struct Args {
    /// An empty folder on the disk to measure.
    folder: PathBuf,
    #[arg(long, default_value_t = 1000)]
    checkpoint_mib: usize,
}

fn main() {
    let args = Args::parse();
    let disk = RealDisk::open(&args.folder).unwrap();
    let open = |name| Log::open(disk.folder(name).unwrap(), LogOptions::default()).unwrap();
    let idle = || thread::sleep(Duration::from_secs(3));
    measure("a growing file", &mut open("growing"), idle);

    let log = &mut open("log");
    log.keeper().maintain().unwrap();
    measure("a zero-filled file", log, idle);

    let chunks = || std::iter::repeat_n(&[7; CHUNK_BYTES], args.checkpoint_mib);
    let checkpoints = Checkpoints::open(disk.folder("checkpoints").unwrap()).unwrap();
    measure("writing a checkpoint", log, || {
        let mut writer = checkpoints.create(LogIndex(1)).unwrap();
        chunks().for_each(|chunk| writer.push(chunk).unwrap());
        writer.finish(&[]).unwrap();
    });
    measure("removing it", log, || {
        checkpoints.remove_before(LogIndex(2)).unwrap();
    });

    let mut long = open("long");
    for chunk in chunks() {
        append(&mut long, chunk);
    }
    let started = Instant::now();
    open("long");
    println!("opening a log of that size took {:.1?}", started.elapsed());

    let plain = args.folder.join("plain");
    measure("writing as much, synced once", log, || {
        let mut file = fs::File::create(&plain).unwrap();
        chunks().for_each(|chunk| file.write_all(chunk).unwrap());
        file.sync_all().unwrap();
    });
    measure("unlinking that", log, || {
        fs::remove_file(&plain).unwrap();
        disk.sync_folder().unwrap();
    });
}

fn append(log: &mut Log, data: &'static [u8]) {
    log.append(Entry {
        index: log.last().index.next(),
        term: Term(1),
        data: data.into(),
    });
    log.sync().unwrap();
}

/// Syncs one entry a millisecond for as long as `beside` runs.
fn measure(name: &str, log: &mut Log, beside: impl FnOnce() + Send) {
    let mut latency = Histogram::<u64>::new(3).unwrap();
    let started = Instant::now();
    thread::scope(|scope| {
        let beside = scope.spawn(beside);
        while !beside.is_finished() {
            let before = Instant::now();
            append(log, &[1; ENTRY_BYTES]);
            latency.record(before.elapsed().as_micros() as u64).unwrap();
            thread::sleep(Duration::from_millis(1).saturating_sub(before.elapsed()));
        }
    });
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| latency.value_at_quantile(at) as f64 / 1e3);
    let took = started.elapsed();
    println!("{name:30} {took:7.1?}  sync p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.2} ms");
}
