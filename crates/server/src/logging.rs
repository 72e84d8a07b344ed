//! Where log lines go, and in what form.

use std::{
    fs::File,
    io::{self, IsTerminal},
    sync::Arc,
};

use anyhow::Context;
use tracing::Level;
use tracing_subscriber::{
    Layer,
    filter::Targets,
    fmt::{self, writer::BoxMakeWriter},
    layer::SubscriberExt,
    util::SubscriberInitExt,
};

use crate::config::LogConfig;

pub fn init(config: &LogConfig) -> anyhow::Result<()> {
    let mut layers = Vec::new();
    let default = config.outputs.is_empty().then_some("stderr");
    for output in config.outputs.iter().map(String::as_str).chain(default) {
        let (writer, is_terminal) = open(output)?;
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
    Ok(tracing_subscriber::registry()
        .with(layers)
        .with(filter)
        .try_init()?)
}

fn open(output: &str) -> anyhow::Result<(BoxMakeWriter, bool)> {
    Ok(match output {
        "stderr" | "default" | "systemd/journal" => {
            (BoxMakeWriter::new(io::stderr), io::stderr().is_terminal())
        }
        "stdout" => (BoxMakeWriter::new(io::stdout), io::stdout().is_terminal()),
        path => {
            let file = File::options()
                .create(true)
                .append(true)
                .open(path)
                .with_context(|| format!("--log-outputs: cannot open {path}"))?;
            (BoxMakeWriter::new(Arc::new(file)), false)
        }
    })
}
