//! The CPU time, allocations and page faults of this process's shards, and a socket's packets.

#![allow(unsafe_code, reason = "an allocator and a socket option")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    fs,
    os::fd::RawFd,
    sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::Context;
use nix::libc;
use rustix::{
    param::clock_ticks_per_second,
    process::Pid,
    thread::{gettid, sched_getaffinity, sched_setaffinity},
};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

const MAX_THREADS: usize = 1024;

/// A thread's id and its count, on a cache line of their own.
#[repr(align(128))]
struct Counter(AtomicI32, AtomicU64);

static COUNTERS: [Counter; MAX_THREADS] =
    [const { Counter(AtomicI32::new(0), AtomicU64::new(0)) }; MAX_THREADS];
static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static OWN: Cell<Option<&'static Counter>> = const { Cell::new(None) };
}

struct Counting;

fn count() {
    let Counter(_, count) = OWN.get().unwrap_or_else(|| {
        let own = &COUNTERS[THREADS.fetch_add(1, Relaxed) % MAX_THREADS];
        own.0.store(gettid().as_raw_pid(), Relaxed);
        OWN.set(Some(own));
        own
    });
    count.store(count.load(Relaxed) + 1, Relaxed);
}

// SAFETY: each call goes to jemalloc as it came, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count();
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count();
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count();
        unsafe { Jemalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[derive(Default)]
pub struct Reading {
    pub shards: Duration,
    /// How the kernel's samples divide that.
    pub user: Duration,
    pub system: Duration,
    pub allocations: u64,
    pub page_faults: u64,
    /// Consensus, the log, apply and the rest of the node.
    pub others: Duration,
}

impl Reading {
    pub fn now() -> anyhow::Result<Self> {
        let mut reading = Self::default();
        let tick = Duration::from_secs(1) / clock_ticks_per_second() as u32;
        for thread in threads()? {
            let read = |file| fs::read_to_string(format!("/proc/self/task/{thread}/{file}"));
            let (Ok(stat), Ok(schedstat)) = (read("stat"), read("schedstat")) else {
                continue;
            };
            let (name, fields) = stat.rsplit_once(") ").context("a thread's name")?;
            let field = |text: &str, at| text.split(' ').nth(at)?.parse::<u64>().ok();
            let cpu = Duration::from_nanos(field(&schedstat, 0).context("a thread's time")?);
            if name.contains("(shard-") {
                reading.shards += cpu;
                reading.user += tick * field(fields, 11).context("user time")? as u32;
                reading.system += tick * field(fields, 12).context("system time")? as u32;
                reading.page_faults += field(fields, 7).context("page faults")?;
                let own = COUNTERS.iter().filter(|it| it.0.load(Relaxed) == thread);
                reading.allocations += own.map(|it| it.1.load(Relaxed)).sum::<u64>();
            } else if thread != gettid().as_raw_pid() && !name.ends_with(crate::rest::THREAD) {
                reading.others += cpu;
            }
        }
        Ok(reading)
    }

    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            shards: self.shards - earlier.shards,
            user: self.user - earlier.user,
            system: self.system - earlier.system,
            allocations: self.allocations - earlier.allocations,
            page_faults: self.page_faults - earlier.page_faults,
            others: self.others.saturating_sub(earlier.others),
        }
    }
}

fn threads() -> anyhow::Result<Vec<i32>> {
    let id =
        |entry: std::io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().parse()?);
    fs::read_dir("/proc/self/task")?.map(id).collect()
}

/// Lets the node's threads run wherever the caller may, so that a shard has a core to itself.
pub fn free_all_threads() -> anyhow::Result<()> {
    let everywhere = sched_getaffinity(None)?;
    for thread in threads()? {
        // It may have ended.
        let _ = sched_setaffinity(Pid::from_raw(thread), &everywhere);
    }
    Ok(())
}

/// The packets with data that a socket has had. On loopback a write of up to 64 KB is one.
pub fn packets_received(socket: RawFd) -> u64 {
    // SAFETY: `tcp_info` holds only numbers, and the kernel writes no more than `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut len = size_of_val(&info) as libc::socklen_t;
        let place = (&raw mut info).cast();
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            place,
            &raw mut len,
        );
        info.tcpi_data_segs_in.into()
    }
}
