//! The disk's budget, on a slow disk in simulated time.

use std::{sync::Arc, time::Duration};

use tidewater_storage::{Disk, DiskFile, DiskSpeed, Io, MemDisk};

const MIB: u64 = 1 << 20;
const RUN: Duration = Duration::from_secs(30);

/// A thread that reads one size again and again, or with size 0 syncs 4 KiB every 2 ms.
struct Worker {
    io: Io,
    len: usize,
    next: Duration,
    took: Vec<Duration>,
}

impl Worker {
    fn mib_per_second(&self) -> u64 {
        (self.took.len() * self.len) as u64 / RUN.as_secs() / MIB
    }

    fn percentile(&mut self, percent: usize) -> Duration {
        self.took.sort();
        self.took[self.took.len() * percent / 100]
    }
}

fn run<const N: usize>(mib: u64, operations: u64, workers: [(Io, usize); N]) -> [Worker; N] {
    let disk = MemDisk::new();
    let file = |name: &str| -> Arc<dyn DiskFile> { disk.create(name).unwrap() };
    let (data, log) = (file("data"), file("log"));
    data.write(0, &[1; MIB as usize]).unwrap();
    data.sync().unwrap();
    disk.sync_folder().unwrap();
    disk.power_loss(0);
    let bytes = mib * MIB;
    disk.set_speed(Some(DiskSpeed { bytes, operations }));
    // A start reads its index and its log first.
    let mut started = Duration::ZERO;
    for _ in 0..70 {
        started += disk
            .timed(started, || data.read(0, MIB as usize).unwrap())
            .1;
    }

    let mut workers = workers.map(|(io, len)| Worker {
        io,
        len,
        next: started,
        took: Vec::new(),
    });
    let mut buffer = Vec::new();
    loop {
        let worker = workers.iter_mut().min_by_key(|w| w.next).unwrap();
        if worker.next > started + RUN {
            return workers;
        }
        let _io = worker.io.enter();
        let (done, took) = disk.timed(worker.next, || match worker.len {
            0 => log.write(0, &[2; 4096]).and_then(|()| log.sync()),
            len => data.read_into(0, len, &mut buffer),
        });
        done.unwrap();
        worker.took.push(took);
        worker.next += took + Duration::from_millis(if worker.len == 0 { 2 } else { 0 });
    }
}

const LOG: (Io, usize) = (Io::Awaited, 0);

#[test]
fn loading_finds_the_speed_of_the_disk_and_leaves_room_for_the_log() {
    for mib in [60, 125, 500] {
        let [mut log, loader] = run(mib, 3000, [LOG, (Io::Loading, 256 << 10)]);
        let [mut crowded, _] = run(mib, 3000, [LOG, (Io::Awaited, 256 << 10)]);
        if mib <= 125 {
            // The fleet's calls, which a search for the disk's speed must not hold up.
            let first = log.took[100..].iter().max().unwrap();
            assert!(*first < Duration::from_millis(1), "{first:?}");
        }
        let (loaded, waited) = (loader.mib_per_second(), log.percentile(95));
        let crowded = crowded.percentile(50);
        println!("{mib} MiB/s: loaded {loaded}, log p95 {waited:?}, unpaced median {crowded:?}");
        assert!((mib * 4 / 10..mib * 3 / 4).contains(&loaded));
        assert!(waited < crowded);
    }
}

#[test]
fn small_reads_leave_operations_for_the_log() {
    let [mut log, loader] = run(125, 1000, [LOG, (Io::Loading, 4096)]);
    let reads = loader.took.len() as u64 / RUN.as_secs();
    assert!((200..550).contains(&reads), "{reads}");
    assert!(log.percentile(80) < Duration::from_micros(500));
}
