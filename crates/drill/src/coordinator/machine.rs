//! Shares this machine's cores between the nodes and the drill, and sizes the fleet to it.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{Resource, getrlimit};
use tidewater_cluster::Usage;

use crate::DrillArgs;
use crate::fleet::{FULL_SIZE, Shape};

/// The full fleet is meant for 32 cores, of which five nodes take three each.
const INSTANCES_PER_CORE: u64 = FULL_SIZE as u64 / 32;
const MAX_CORES_PER_NODE: usize = 3;
/// Five nodes of 4 GiB and the generators, with as much again to spare, over 40,000 instances.
const MEMORY_PER_INSTANCE: u64 = 1 << 20;
/// At both of its ends, with the kernel's buffers.
const MEMORY_PER_CONNECTION: u64 = 128 << 10;
/// An instance's 50 KiB of data, in one node's history and checkpoints.
const DISK_PER_INSTANCE_AND_NODE: u64 = 128 << 10;
/// Where there are cores to spare. A lightly loaded cluster sends each event in a packet of its
/// own, so a small fleet costs the generators more for each instance than a large one.
const INSTANCES_PER_GENERATOR: u32 = 500;
/// A silent blip keeps the dead fleet's sockets open, and two handles on each of the new fleet's.
const FILES_PER_INSTANCE: u64 = 4;
const SPIN_TIME: Duration = Duration::from_secs(1);
/// A machine that gives this share of its cores counts as free, so that its fleet is always the same.
const QUIET_SHARE: f64 = 0.85;

pub struct Machine {
    /// The fleet that it can hold.
    pub instances: u32,
    /// Empty if nothing is pinned.
    pub node_cores: Vec<Vec<usize>>,
    pub drill_cores: Vec<usize>,
    pub allowed_cores: Vec<usize>,
    cores: usize,
    /// The share of them that other programs leave.
    free_share: f64,
    free_bytes: u64,
    free_disk: u64,
    open_files: u64,
}

impl Machine {
    pub fn survey(args: &DrillArgs) -> anyhow::Result<Self> {
        let allowed =
            tidewater_cluster::allowed_cores().context("cannot list this machine's cores")?;
        // Unlike the list, this counts a container's CPU quota.
        let cores = std::thread::available_parallelism()?.get();
        let free_bytes = free_memory().context("cannot read /proc/meminfo")?;
        let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let nodes = if args.given.endpoints.is_empty() {
            [args.own.nodes, args.own.replicas, args.own.edges]
                .map(usize::from)
                .iter()
                .sum()
        } else {
            0
        };
        let usual = (cores / 2)
            .checked_div(nodes)
            .unwrap_or(0)
            .min(MAX_CORES_PER_NODE);
        let per_node = args.own.cores_per_node.map_or(usual, usize::from);
        ensure!(
            per_node * nodes < allowed.len(),
            "{nodes} nodes of {per_node} cores leave none of {} for the drill",
            allowed.len()
        );
        let (for_nodes, for_drill) = allowed.split_at(per_node * nodes);
        let free_disk = free_disk().context("cannot measure the free space for temporary files")?;
        // A kept folder may already hold the data, so its free space says little.
        let nodes_on_disk = if args.own.data_dir.is_none() {
            nodes as u64
        } else {
            0
        };
        let free_share = match args.fleet.instances {
            Some(_) => 1.0,
            None => free_share(cores),
        };
        // A node holds a fifth of the fleet, and after a silent blip the dead fifth as well.
        let limits = [
            ((cores as u64 * INSTANCES_PER_CORE) as f64 * free_share.powi(2)) as u64,
            free_bytes / MEMORY_PER_INSTANCE,
            open_files.saturating_mul(2),
            free_disk
                .checked_div(nodes_on_disk * DISK_PER_INSTANCE_AND_NODE)
                .unwrap_or(u64::MAX),
        ];
        let instances = limits.into_iter().fold(FULL_SIZE.into(), u64::min) as u32;
        Ok(Self {
            instances: (instances / 50).max(1) * 50,
            node_cores: for_nodes
                .chunks(per_node.max(1))
                .map(<[_]>::to_vec)
                .collect(),
            drill_cores: for_drill.to_vec(),
            allowed_cores: allowed.clone(),
            cores,
            free_share,
            free_bytes,
            free_disk,
            open_files,
        })
    }

    pub fn generators(&self, args: &DrillArgs, shape: &Shape) -> u32 {
        let for_speed = shape
            .instances
            .div_ceil(INSTANCES_PER_GENERATOR)
            .min(self.drill_cores.len() as u32);
        let files = FILES_PER_INSTANCE.max(2 * u64::from(shape.go_endpoints.unwrap_or(1)));
        let for_files = (u64::from(shape.instances) * files).div_ceil(self.open_files) as u32;
        args.split.generators.unwrap_or(for_speed.max(for_files))
    }

    /// Says what this machine lacks to play `shape`, with the nodes that the drill starts on it.
    pub fn lack(&self, args: &DrillArgs, shape: &Shape) -> Option<&'static str> {
        let copies = match args.given.endpoints.is_empty() {
            true => u64::from(args.own.nodes) + u64::from(args.own.replicas),
            false => 0,
        };
        let connections = u64::from(shape.instances) * u64::from(shape.go_endpoints.unwrap_or(1));
        let data = copies * shape.stored_bytes();
        if connections * MEMORY_PER_CONNECTION + 2 * data > self.free_bytes {
            Some("memory")
        } else if args.own.data_dir.is_none() && 4 * data > self.free_disk {
            Some("disk space")
        } else {
            None
        }
    }

    pub fn describe(&self, args: &DrillArgs) -> String {
        let mut text = format!(
            "This machine has {} cores, {} GiB of free memory and {} GiB for temporary files.",
            self.cores,
            self.free_bytes >> 30,
            self.free_disk >> 30
        );
        if let Some(cores) = self.node_cores.first() {
            text += &format!(
                " Each node gets {}, and the drill the other {}.",
                cores.len(),
                self.drill_cores.len()
            );
        }
        if self.free_share < 1.0 {
            text += &format!(
                " Other programs take {:.0}% of its CPU.",
                100.0 * (1.0 - self.free_share)
            );
        }
        if args.fleet.instances.is_none() {
            text += &format!(
                " That suits a fleet of {} of the full {FULL_SIZE}; --instances sets another.",
                self.instances
            );
        }
        text
    }
}

/// The share of so many cores that this process gets when it asks for them all. A fleet is sized by
/// its square, since a busy machine also keeps each of the drill's many short turns waiting.
fn free_share(cores: usize) -> f64 {
    let used = || Usage::of(std::process::id()).unwrap_or_default().cpu;
    let (began, before) = (Instant::now(), used());
    std::thread::scope(|threads| {
        for _ in 0..cores {
            threads.spawn(|| while began.elapsed() < SPIN_TIME {});
        }
    });
    let share = (used() - before).div_duration_f64(began.elapsed()) / cores as f64;
    if share < QUIET_SHARE { share } else { 1.0 }
}

fn free_memory() -> Option<u64> {
    let info = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes: u64 = info
        .split_once("MemAvailable:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()?;
    Some(kibibytes << 10)
}

fn free_disk() -> rustix::io::Result<u64> {
    let space = rustix::fs::statvfs(std::env::temp_dir())?;
    Ok(space.f_bavail * space.f_frsize)
}
