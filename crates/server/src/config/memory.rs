//! How much memory this process may use, and how much of that is for live data.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::process::{Resource, getrlimit};

/// For history in memory, caches, buffers and 5,000 clients.
const RESERVE_BYTES: u64 = 768 << 20;
/// With 6,000 more, at 64 KiB for each one's connections.
const FULL_RESERVE_BYTES: u64 = 1152 << 20;
/// The reserve grows only once this is left, which holds 2,000,000 values of 1 KiB.
const USUAL_DATA_BYTES: u64 = 5376 << 20;
/// One that has listed and watched 20 ranges.
const CONNECTION_BYTES: u64 = 32 << 10;

/// What is left for live data on a node with `memory` bytes.
pub fn for_data(memory: u64) -> u64 {
    let reserve =
        (memory.saturating_sub(USUAL_DATA_BYTES)).clamp(RESERVE_BYTES, FULL_RESERVE_BYTES);
    memory - reserve.min(memory / 4 * 3)
}

/// How many connections fit beside a store that is at rest at its default quota.
pub fn connections(memory: u64) -> u64 {
    memory / 8 * 3 / CONNECTION_BYTES
}

/// What is for the watches and lasting calls of connections that have more than a few.
pub fn for_watches(memory: u64) -> u64 {
    memory / 4
}

/// What is for the ranges of views, with the records that those share with the state.
pub fn for_views(memory: u64) -> u64 {
    memory / 8
}

/// The least of the machine's memory, the control groups' limits and the process's own.
pub fn available() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = [
        group_limit(&groups, Path::new("/sys/fs/cgroup")),
        resident_within(Resource::Data),
        resident_within(Resource::As),
    ];
    let installed = machine.totalram * u64::from(machine.mem_unit);
    limits.into_iter().flatten().fold(installed, u64::min)
}

/// These limits count mapped memory, of which about two thirds is in use.
fn resident_within(limit: Resource) -> Option<u64> {
    getrlimit(limit).current.map(|mapped| mapped / 3 * 2)
}

/// The folders of the control groups that limit us. `groups` is the text of `/proc/self/cgroup`. Every
/// group above ours limits us too. A container may see its own group mounted at the top, under a path
/// that then leads nowhere.
pub(crate) fn control_groups(
    groups: &str,
    mounts: &Path,
    controller: &str,
) -> impl Iterator<Item = PathBuf> {
    let ours = groups.lines().filter_map(move |line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let mount = match controllers {
            "" => mounts.to_owned(),
            _ => mounts.join(controllers.split(',').find(|&it| it == controller)?),
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors();
        Some(folders.map(move |folder| mount.join(folder)))
    });
    ours.flatten()
}

fn group_limit(groups: &str, mounts: &Path) -> Option<u64> {
    let files = ["memory.max", "memory.high", "memory.limit_in_bytes"];
    let folders = control_groups(groups, mounts, "memory");
    let paths = folders.flat_map(|folder| files.map(|file| folder.join(file)));
    let read = |path| fs::read_to_string(path).ok()?.trim().parse().ok();
    paths.filter_map(read).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(groups: &str, files: &[(&str, &str)]) -> Option<u64> {
        let mounts = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mounts.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        group_limit(groups, mounts.path())
    }

    #[test]
    fn the_tightest_group_counts_in_either_version() {
        let nested = [
            ("pod/node/memory.max", "max\n"),
            ("pod/memory.max", "700\n"),
            ("other/memory.max", "1\n"),
        ];
        assert_eq!(limit("0::/pod/node\n", &nested), Some(700));
        assert_eq!(limit("0::/\n", &[("memory.max", "max\n")]), None);
        assert_eq!(limit("0::/\n", &[("memory.high", "5\n")]), Some(5));
        let at_the_top = [("memory/memory.limit_in_bytes", "900\n")];
        let groups = "5:cpu:/docker/1\n4:memory:/docker/1\n0::/\n";
        assert_eq!(limit(groups, &at_the_top), Some(900));
    }

    #[test]
    fn a_large_node_keeps_room_for_the_clients_of_one_that_is_down() {
        let more_clients = (8000 * 4 / 3 - 5000) * (64 << 10);
        for memory in [6528 << 20, 8 << 30, 16 << 30] {
            assert!(for_data(memory) + RESERVE_BYTES + more_clients <= memory);
            assert!(for_data(memory) >= for_data(6 << 30));
        }
    }

    #[test]
    fn each_size_of_node_takes_a_connection_from_every_instance_of_its_fleet() {
        for (gibibytes, instances) in [(1, 1000), (2, 10_000), (6, 40_000)] {
            assert!(connections(gibibytes << 30) >= instances * 3 / 2);
        }
    }

    #[test]
    fn six_gibibytes_hold_two_million_values_of_a_kibibyte() {
        let node = tidewater_node::NodeConfig {
            data_memory_bytes: Some(for_data(6 << 30)),
            ..Default::default()
        };
        assert!(node.quota_with(2_000_000) > 2_000_000 * (1024 + 128));
    }
}
