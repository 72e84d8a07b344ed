//! How the commands that follow a view say that it is out of date.

use std::{io, time::Duration};

use serde_json::json;

use crate::{connect::parse_duration, output::Format};

#[derive(clap::Args)]
pub struct StaleAfter {
    /// Print `stale` when the cluster has not confirmed what is shown for this long
    #[arg(long, default_value = "5s", value_parser = parse_duration, value_name = "TIME")]
    pub stale_after: Duration,
}

#[derive(Default)]
pub struct Staleness {
    was_stale: bool,
}

impl Staleness {
    /// Call it after printing the view's changes, so that `current` is true of what is above it.
    pub fn report(&mut self, is_stale: bool, age: Duration, format: Format) -> io::Result<()> {
        let seconds = age.as_secs_f64();
        match (std::mem::replace(&mut self.was_stale, is_stale), is_stale) {
            (false, true) => format.print(
                || format!("stale\t{seconds:.1}"),
                || json!({ "state": "stale", "age_seconds": seconds }),
            ),
            (true, false) => format.print(|| "current".into(), || json!({ "state": "current" })),
            _ => Ok(()),
        }
    }
}
