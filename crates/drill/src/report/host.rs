//! What else went on in this machine. A host that takes CPU away, or another program that flushes
//! the disk, makes a run look like a slow store.

use std::fs;

const MEBIBYTE: f64 = (1 << 20) as f64;

/// Totals since boot.
#[derive(Clone, Copy, Default)]
pub struct Host {
    ticks: u64,
    stolen_ticks: u64,
    written_bytes: u64,
}

/// What happened between two readings.
#[derive(Clone, Copy, Default)]
pub struct Disturbance {
    pub steal_percent: f64,
    /// By every program, the nodes included.
    pub disk_written_mib: f64,
}

impl Host {
    pub fn read() -> Self {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        Self::parse(&read("/proc/stat"), &read("/proc/vmstat"))
    }

    fn parse(stat: &str, vmstat: &str) -> Self {
        // User, nice, system, idle, I/O wait, interrupts, soft interrupts, steal.
        let times = stat.split_whitespace().skip(1).take(8);
        let times: Vec<u64> = times.map_while(|time| time.parse().ok()).collect();
        let written = vmstat
            .lines()
            .find_map(|line| line.strip_prefix("pgpgout "));
        let written_kib: u64 = written.and_then(|kib| kib.parse().ok()).unwrap_or(0);
        Self {
            ticks: times.iter().sum(),
            stolen_ticks: times.get(7).copied().unwrap_or(0),
            written_bytes: written_kib << 10,
        }
    }

    pub fn since(self, earlier: Self) -> Disturbance {
        let ticks = self.ticks.saturating_sub(earlier.ticks).max(1);
        let stolen = self.stolen_ticks.saturating_sub(earlier.stolen_ticks);
        let written = self.written_bytes.saturating_sub(earlier.written_bytes);
        Disturbance {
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
            "cpu  10 0 10 80 0 0 0 0 7 7\ncpu0 1",
            "pgpgin 5\npgpgout 1024\n",
        );
        let later = Host::parse(
            "cpu  60 0 30 100 0 0 0 10 9 9\ncpu0 1",
            "pgpgin 9\npgpgout 4096\n",
        );
        let between = later.since(earlier);
        assert_eq!(
            (between.steal_percent, between.disk_written_mib),
            (10.0, 3.0)
        );
    }
}
