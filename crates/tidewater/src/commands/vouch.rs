//! `vouch`: the operator's word that a waiting node's disk has lost nothing.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Context;
use serde_json::json;
use tidewater_node::Despite;

use crate::{connect::parse_duration, output::Format};

#[derive(clap::Args)]
#[command(
    after_help = "Run it on the node's machine, as the node's user or as root. It holds for this \
    start of this node. If the disk was rolled back or damaged after all, a write that it shared \
    only with the absent voters is lost."
)]
pub struct VouchArgs {
    /// The waiting node's data folder
    #[arg(long, env = "ETCD_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Also vouch that the other image or clone of this disk that was started never took part, and is
    /// stopped for good
    #[arg(long)]
    despite_later_run: bool,
    /// Go on although this folder is a copy or was rolled back. Every voter must be running, and a
    /// write that none of them has is lost
    #[arg(long)]
    accept_loss: bool,
    /// How long to wait for the node's answer
    #[arg(long, default_value = "5s", value_parser = parse_duration, value_name = "TIME")]
    timeout: Duration,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: VouchArgs) -> anyhow::Result<ExitCode> {
    let despite = match (args.accept_loss, args.despite_later_run) {
        (true, _) => Despite::Loss,
        (false, true) => Despite::LaterRun,
        (false, false) => Despite::Nothing,
    };
    tidewater_node::vouch(&args.data_dir, despite, args.timeout)
        .with_context(|| format!("cannot vouch for {}", args.data_dir.display()))?;
    args.format.print(
        || "vouched: this node now needs only a majority".into(),
        || json!({ "vouched": true }),
    )?;
    Ok(ExitCode::SUCCESS)
}
