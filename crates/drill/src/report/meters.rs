//! The CPU and memory of the nodes and the coordinator, second by second.

use serde::Serialize;
use tidewater_cluster::Usage;

use super::host::{self, Disturbance, Host};

const MEBIBYTE: f64 = (1 << 20) as f64;

#[derive(Default)]
pub struct Meters {
    pub nodes: Vec<Meter>,
    pub coordinator: Meter,
    /// For each second.
    pub host: Vec<Disturbance>,
    last_host: Option<Host>,
}

#[derive(Default)]
pub struct Meter {
    name: String,
    /// The last reading, and the process that it came from.
    last: Option<(u32, Usage)>,
    first_resident_bytes: Option<u64>,
    peak_resident_bytes: u64,
    /// By the last process at its last reading, and by all since the first.
    last_written_mib: f64,
    pub written_mib: f64,
    /// Cores used in each second.
    pub cores: Vec<f64>,
}

#[derive(Serialize)]
pub struct NodeUsage {
    pub name: String,
    /// At the end of the run.
    pub leader: bool,
    pub mean_cores: f64,
    pub peak_cores: f64,
    pub peak_resident_mib: f64,
    pub resident_growth_mib: f64,
}

impl Meters {
    /// Takes one second's readings. A node that is down has none.
    pub fn add(
        &mut self,
        nodes: Vec<(String, Option<(u32, Usage)>)>,
        coordinator: Usage,
        cores: &[usize],
    ) {
        self.nodes.resize_with(nodes.len(), Meter::default);
        for (meter, (name, reading)) in self.nodes.iter_mut().zip(nodes) {
            meter.name = name;
            meter.add(reading);
        }
        self.coordinator.add(Some((0, coordinator)));
        let now = Host::read(cores);
        self.host
            .extend(self.last_host.replace(now).map(|last| now.since(last)));
    }

    /// What the nodes and the coordinator have used.
    pub fn cpu_s(&self) -> f64 {
        let all = self.nodes.iter().chain([&self.coordinator]);
        all.flat_map(|meter| &meter.cores).sum()
    }
}

impl Meter {
    fn add(&mut self, reading: Option<(u32, Usage)>) {
        let (process, now) = reading.unwrap_or_default();
        let before = self
            .last
            .filter(|&(last, _)| last == process)
            .unwrap_or_default()
            .1;
        let written = host::written_mib(process).unwrap_or(0.0);
        let written_before = std::mem::replace(&mut self.last_written_mib, written);
        if self.first_resident_bytes.is_some() {
            let is_same = self.last.is_some_and(|(last, _)| last == process);
            self.written_mib += written - if is_same { written_before } else { 0.0 };
            self.cores
                .push(now.cpu.saturating_sub(before.cpu).as_secs_f64());
        }
        self.first_resident_bytes.get_or_insert(now.resident_bytes);
        self.peak_resident_bytes = self.peak_resident_bytes.max(now.resident_bytes);
        self.last = reading;
    }

    pub fn summary(&self, leader: bool) -> NodeUsage {
        NodeUsage {
            name: self.name.clone(),
            leader,
            mean_cores: mean(&self.cores),
            peak_cores: self.cores.iter().copied().fold(0.0, f64::max),
            peak_resident_mib: self.peak_resident_bytes as f64 / MEBIBYTE,
            resident_growth_mib: (self.peak_resident_bytes - self.first_resident_bytes.unwrap_or(0))
                as f64
                / MEBIBYTE,
        }
    }
}

pub fn mean(values: &[f64]) -> f64 {
    values.iter().fold(0.0, |sum, value| sum + value) / values.len().max(1) as f64
}
