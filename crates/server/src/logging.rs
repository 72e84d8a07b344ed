//! Where log lines go, and in what form.

mod file;
mod outlet;

use std::{
    backtrace::Backtrace,
    io::{self, IsTerminal},
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use tracing::Level;
use tracing_subscriber::{
    Layer, filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt,
};

use self::file::LogFile;
pub use self::outlet::Outlet;
pub(crate) use self::{file::reopen_files, outlet::dropped_lines};
use crate::config::LogConfig;

/// How long a process that is ending waits for its last words to be read.
const LAST_WORDS: Duration = Duration::from_secs(1);

static OUTLETS: OnceLock<Vec<Arc<Outlet>>> = OnceLock::new();

pub fn init(config: &LogConfig) -> anyhow::Result<()> {
    let (mut layers, mut outlets) = (Vec::new(), Vec::new());
    let default = config.outputs.is_empty().then_some("stderr");
    for output in config.outputs.iter().map(String::as_str).chain(default) {
        let (writer, is_terminal) = open(output)?;
        outlets.push(Arc::clone(&writer));
        let layer = fmt::layer().with_writer(writer).with_target(false);
        layers.push(if config.json.unwrap_or(!is_terminal) {
            layer.json().flatten_event(true).boxed()
        } else {
            layer.with_ansi(is_terminal).boxed()
        });
    }
    // Libraries may log single frames, with their tokens, and once per connection in a storm.
    let filter = Targets::new()
        .with_default(Level::ERROR)
        .with_target("tidewater", config.level);
    tracing_subscriber::registry()
        .with(layers)
        .with(filter)
        .try_init()?;
    OUTLETS.get_or_init(|| outlets);
    // The usual hook writes to stderr itself, and a thread that is stuck there never aborts.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        tracing::error!(thread = thread.name(), %backtrace, "{panic}");
        drain();
    }));
    Ok(())
}

/// Call it last. After a failure the caller goes on to print the error, and if nobody reads that,
/// the process ends without it.
pub fn finish(failed: bool) {
    drain();
    if failed {
        thread::spawn(|| {
            thread::sleep(LAST_WORDS);
            std::process::exit(1);
        });
    }
}

fn drain() {
    let deadline = Instant::now() + LAST_WORDS;
    for outlet in OUTLETS.get().into_iter().flatten() {
        outlet.drain(deadline);
    }
}

fn open(output: &str) -> anyhow::Result<(Arc<Outlet>, bool)> {
    Ok(match output {
        "stderr" | "default" | "systemd/journal" => {
            (Outlet::start(io::stderr())?, io::stderr().is_terminal())
        }
        "stdout" => (Outlet::start(io::stdout())?, io::stdout().is_terminal()),
        path => {
            let file = LogFile::open(path.into())
                .with_context(|| format!("--log-outputs: cannot open {path}"))?;
            (Outlet::start(file)?, false)
        }
    })
}
