//! The figures that every Prometheus client reports about its process.

use std::{fs, path::Path};

use rustix::{
    process::{Resource, getrlimit},
    time::{ClockId, clock_gettime},
};

use crate::config::memory::control_groups;

pub fn cpu_seconds() -> f64 {
    let spent = clock_gettime(ClockId::ProcessCPUTime);
    spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9
}

/// The cores that the process may run on, or its quota, which may be part of a core.
pub fn cpu_limit() -> f64 {
    // This thread may be pinned, so it is the first one's that count.
    let allowed = rustix::thread::sched_getaffinity(Some(rustix::process::getpid()));
    let cores = allowed.map_or(f64::INFINITY, |allowed| allowed.count().into());
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    cpu_quotas(&groups, Path::new("/sys/fs/cgroup")).fold(cores, f64::min)
}

fn cpu_quotas(groups: &str, mounts: &Path) -> impl Iterator<Item = f64> {
    control_groups(groups, mounts, "cpu").filter_map(|folder| {
        let files = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"];
        let text = String::from_iter(
            files
                .iter()
                .flat_map(|it| fs::read_to_string(folder.join(it))),
        );
        let mut numbers = text.split_whitespace().map(str::parse::<u64>);
        let (quota, period) = (numbers.next()?.ok()?, numbers.next()?.ok()?);
        Some(quota as f64 / period as f64)
    })
}

pub fn resident_bytes() -> Option<u64> {
    let sizes = fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

pub fn open_descriptors() -> Option<u64> {
    Some(fs::read_dir("/proc/self/fd").ok()?.count() as u64)
}

pub fn max_descriptors() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_may_be_part_of_a_core_in_both_versions_of_control_groups() {
        let mounts = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("a/cpu.max", "250000 100000\n"),
            ("a/b/cpu.max", "max 100000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/c/cpu.cfs_quota_us", "2500\n"),
            ("cpu/c/cpu.cfs_period_us", "10000\n"),
        ] {
            let path = mounts.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let quotas = cpu_quotas("0::/a/b\n3:cpuset:/\n2:cpu,cpuacct:/c\n", mounts.path());
        assert_eq!(Vec::from_iter(quotas), [2.5, 0.25]);
    }
}
