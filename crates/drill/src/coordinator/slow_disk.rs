//! Gives each of the drill's own nodes a disk of a set speed, through a control group of its own.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use rustix::fs::{major, minor};

#[derive(Clone, Copy)]
pub struct DiskSpeed {
    /// For reads, and again for writes.
    pub bytes_per_second: u64,
    pub operations_per_second: u32,
}

/// Drop it after the process that it holds has ended.
pub struct SlowDisk(PathBuf);

impl SlowDisk {
    pub fn create(name: &str, folder: &Path, speed: DiskSpeed) -> anyhow::Result<Self> {
        let disk = whole_disk(folder).context("the data is not on a block device")?;
        let (bytes, operations) = (speed.bytes_per_second, speed.operations_per_second);
        let ours = fs::read_to_string("/proc/self/cgroup")?;
        let own_group = |controller| {
            ours.lines()
                .find_map(|line| Some(line.split_once(controller)?.1))
        };
        let (parent, limits) = match own_group(":blkio:") {
            Some(own) => (
                format!("/sys/fs/cgroup/blkio{own}"),
                vec![
                    ("blkio.throttle.read_bps_device", bytes.to_string()),
                    ("blkio.throttle.write_bps_device", bytes.to_string()),
                    ("blkio.throttle.read_iops_device", operations.to_string()),
                    ("blkio.throttle.write_iops_device", operations.to_string()),
                ],
            ),
            // In version 2 a group with processes cannot give limits to its children.
            None => {
                let own = own_group("0::").context("this process is in no control group")?;
                let parent = own.rsplit_once('/').unwrap_or_default().0;
                let limit =
                    format!("rbps={bytes} wbps={bytes} riops={operations} wiops={operations}");
                (format!("/sys/fs/cgroup{parent}"), vec![("io.max", limit)])
            }
        };
        let path = Path::new(&parent).join(format!("tidewater-{}-{name}", std::process::id()));
        fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let group = Self(path);
        for (file, limit) in limits {
            group.write(file, &format!("{disk} {limit}"))?;
        }
        Ok(group)
    }

    /// Joining takes tens of milliseconds, in which a program that was already running would read
    /// at full speed. So a shell joins, and then becomes the program.
    pub fn wrap(&self, command: &Command) -> Command {
        let mut shell = Command::new("sh");
        shell
            .args(["-c", r#"echo $$ >"$0" && exec "$@""#])
            .arg(self.0.join("cgroup.procs"))
            .arg(command.get_program())
            .args(command.get_args());
        shell
    }

    fn write(&self, file: &str, text: &str) -> anyhow::Result<()> {
        let path = self.0.join(file);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Drop for SlowDisk {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}

/// The number of the disk under `folder`. A partition cannot be given limits.
fn whole_disk(folder: &Path) -> anyhow::Result<String> {
    let device = fs::metadata(folder)?.dev();
    let mut path = fs::canonicalize(format!(
        "/sys/dev/block/{}:{}",
        major(device),
        minor(device)
    ))?;
    if path.join("partition").exists() {
        path.pop();
    }
    Ok(fs::read_to_string(path.join("dev"))?.trim().to_owned())
}
