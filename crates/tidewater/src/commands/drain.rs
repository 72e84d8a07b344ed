//! `drain`: takes an instance out of service until it is undone.

use std::process::ExitCode;

use serde_json::json;

use crate::{
    connect::ConnectArgs,
    exit,
    output::{Format, escape},
};

#[derive(clap::Args)]
pub struct DrainArgs {
    service: String,
    /// The instance's name within the service, as `discover` prints it
    id: String,
    /// A note that `discover --all` shows
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// Drain the instance even if it is not registered now
    #[arg(long)]
    force: bool,
    /// Put the instance back in service
    #[arg(long, conflicts_with_all = ["reason", "force"])]
    undo: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: DrainArgs) -> anyhow::Result<ExitCode> {
    let (client, service, id) = (args.connect.client()?, &args.service, &args.id);
    let (is_done, state, obstacle) = if args.undo {
        (
            client.undrain(service, id).await?,
            "undrained",
            "is not drained",
        )
    } else {
        let reason = args.reason.as_deref().unwrap_or_default();
        let is_registered = client.drain(service, id, reason, args.force).await?;
        (
            is_registered || args.force,
            "drained",
            "is not registered: add --force to drain it all the same",
        )
    };
    let name = escape(format!("{service}/{id}").as_bytes());
    if !is_done {
        eprintln!("error: {name} {obstacle}");
        return Ok(exit::NOT_THERE.into());
    }
    args.format.confirm(
        || format!("{state}\t{name}"),
        || json!({ "state": state, "service": service, "id": id }),
    );
    Ok(ExitCode::SUCCESS)
}
