//! A process's CPU by thread name and its peak memory, read from `/proc`.

use std::{collections::BTreeMap, ffi::OsString, fs, time::Duration};

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Usage {
    pub peak_memory_bytes: u64,
    pub threads: BTreeMap<String, ThreadUsage>,
    #[serde(skip)]
    sampled_at: Option<Duration>,
    /// The seconds that each thread id had run and waited at the last sample.
    #[serde(skip)]
    counters: BTreeMap<OsString, [f64; 2]>,
}

/// The use of all the threads with one name, since the first sample.
#[derive(Default, Serialize)]
pub struct ThreadUsage {
    pub cpu_s: f64,
    /// Time spent ready to run, but without a core.
    pub waited_s: f64,
    /// The largest part of a core that one of the threads used between two samples.
    pub peak_cores: f64,
}

impl Usage {
    /// Call it about once a second. A thread that ends loses its time since the last call.
    pub fn sample(&mut self, pid: u32, now: Duration) {
        self.peak_memory_bytes = self.peak_memory_bytes.max(peak_memory(pid).unwrap_or(0));
        let interval = self
            .sampled_at
            .replace(now)
            .map(|last| (now - last).as_secs_f64());
        for task in fs::read_dir(format!("/proc/{pid}/task"))
            .into_iter()
            .flatten()
            .flatten()
        {
            let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
            let schedstat = read("schedstat");
            let mut seconds = schedstat
                .split(' ')
                .flat_map(str::parse)
                .map(|nanos: f64| nanos / 1e9);
            let (Some(ran), Some(waited)) = (seconds.next(), seconds.next()) else {
                continue;
            };
            let before = self.counters.insert(task.file_name(), [ran, waited]);
            let [ran_before, waited_before] = before.unwrap_or_default();
            if let Some(interval) = interval {
                let usage = self.threads.entry(read("comm").trim().into()).or_default();
                usage.cpu_s += ran - ran_before;
                usage.waited_s += waited - waited_before;
                // The counters are too coarse for an interval of less than a second.
                usage.peak_cores = usage.peak_cores.max((ran - ran_before) / interval.max(1.0));
            }
        }
    }

    pub fn peak_cores(&self, thread: &str) -> f64 {
        self.threads
            .get(thread)
            .map_or(0.0, |usage| usage.peak_cores)
    }
}

fn peak_memory(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The machine's load average over the last minute.
pub fn load_average() -> Option<f64> {
    fs::read_to_string("/proc/loadavg")
        .ok()?
        .split(' ')
        .next()?
        .parse()
        .ok()
}
