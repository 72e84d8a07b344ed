//! What else went on in this machine. A host that takes CPU away, or another program that flushes
//! the disk, makes a run look like a slow store.

use std::fs;

use rustix::param::clock_ticks_per_second;

const MEBIBYTE: f64 = (1 << 20) as f64;

/// Totals since boot, for the cores that the drill and its nodes may use.
#[derive(Clone, Copy, Default)]
pub struct Host {
    ticks: u64,
    stolen_ticks: u64,
    idle_ticks: u64,
    written_bytes: u64,
}

/// What happened between two readings.
#[derive(Clone, Copy, Default)]
pub struct Disturbance {
    pub steal_percent: f64,
    pub all_cpu_s: f64,
    /// Time at a low priority is not idle: a program of another session or group yields none of it.
    pub idle_cpu_s: f64,
    /// By every program, the nodes included.
    pub disk_written_mib: f64,
}

impl Host {
    pub fn read(cores: &[usize]) -> Self {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        Self::parse(&read("/proc/stat"), &read("/proc/vmstat"), cores)
    }

    fn parse(stat: &str, vmstat: &str, cores: &[usize]) -> Self {
        // User, nice, system, idle, I/O wait, interrupts, soft interrupts, steal.
        let mut times = [0; 8];
        for mut row in stat.lines().map(str::split_whitespace) {
            let core = row
                .next()
                .and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| cores.contains(&core)) {
                for (total, time) in times.iter_mut().zip(row) {
                    *total += time.parse::<u64>().unwrap_or(0);
                }
            }
        }
        let written = vmstat
            .lines()
            .find_map(|line| line.strip_prefix("pgpgout "));
        let written_kib: u64 = written.and_then(|kib| kib.parse().ok()).unwrap_or(0);
        Self {
            ticks: times.iter().sum(),
            stolen_ticks: times[7],
            idle_ticks: times[3] + times[4],
            written_bytes: written_kib << 10,
        }
    }

    pub fn since(self, earlier: Self) -> Disturbance {
        let ticks = self.ticks.saturating_sub(earlier.ticks).max(1);
        let stolen = self.stolen_ticks.saturating_sub(earlier.stolen_ticks);
        let written = self.written_bytes.saturating_sub(earlier.written_bytes);
        let seconds = |ticks: u64| ticks as f64 / clock_ticks_per_second() as f64;
        Disturbance {
            all_cpu_s: seconds(ticks),
            idle_cpu_s: seconds(self.idle_ticks.saturating_sub(earlier.idle_ticks)),
            steal_percent: 100.0 * stolen as f64 / ticks as f64,
            disk_written_mib: written as f64 / MEBIBYTE,
        }
    }
}

/// What a process has sent to the disk, less what it deleted before that was written.
pub fn written_mib(process: u32) -> Option<f64> {
    let io = fs::read_to_string(format!("/proc/{process}/io")).ok()?;
    let field = |name| {
        io.lines()
            .find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok())
    };
    Some((field("write_bytes: ")? - field("cancelled_write_bytes: ")?) / MEBIBYTE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_is_a_share_of_all_time_and_writes_are_in_kibibytes() {
        let earlier = Host::parse(
            "cpu  9\ncpu0 1\ncpu1 10 0 10 80 0 0 0 0 7 7",
            "pgpgin 5\npgpgout 1024\n",
            &[1],
        );
        let later = Host::parse(
            "cpu  99\ncpu0 50\ncpu1 60 0 30 100 0 0 0 10 9 9",
            "pgpgin 9\npgpgout 4096\n",
            &[1],
        );
        let between = later.since(earlier);
        assert_eq!(
            (between.steal_percent, between.disk_written_mib),
            (10.0, 3.0)
        );
    }
}
