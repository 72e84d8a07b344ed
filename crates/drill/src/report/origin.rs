//! When a report was made, by which build and on which machine.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::time::SystemTime;

use serde::Serialize;

/// These describe the drill. A cluster that it was pointed at may run another build, elsewhere.
#[derive(Serialize)]
pub struct Origin {
    date: String,
    version: &'static str,
    host: String,
    kernel: String,
    processor: Option<String>,
    /// The whole machine's, of which the drill may have been given only some.
    cores: usize,
}

impl Origin {
    pub fn now() -> Self {
        let system = rustix::system::uname();
        let cpuinfo = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        let values = |wanted: &'static str| {
            let fields = cpuinfo.lines().filter_map(|line| line.split_once(':'));
            fields.filter_map(move |(name, value)| (name.trim() == wanted).then_some(value.trim()))
        };
        Self {
            date: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
            version: env!("CARGO_PKG_VERSION"),
            host: system.nodename().to_string_lossy().into(),
            kernel: system.release().to_string_lossy().into(),
            processor: values("model name").next().map(String::from),
            cores: values("processor").count(),
        }
    }
}

impl Display for Origin {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            date,
            version,
            kernel,
            cores,
            ..
        } = self;
        let (host, processor) = (
            self.host.escape_debug(),
            self.processor.as_deref().unwrap_or("CPU"),
        );
        write!(
            f,
            "{date}, tidewater drill {version} on {host} ({cores} x {processor}, Linux {kernel})"
        )
    }
}
