//! Stopping and resuming writes for the whole cluster.

use std::process::ExitCode;

use anyhow::bail;
use serde_json::json;
use tidewater_client::{
    Error,
    wire::{
        Code, Method,
        operatorpb::{ReadOnlyGetRequest, ReadOnlyResponse, ReadOnlySetRequest},
    },
};

use super::Admin;

#[derive(clap::Subcommand)]
pub enum ReadOnly {
    /// Refuse every write and end no lease. Reads, watches and renewals go on
    On,
    /// Take writes again. Never do this once an etcd has started from an export
    Off,
}

pub async fn run(args: Admin<ReadOnly>) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let seen: ReadOnlyResponse = match client
        .read(Method::ReadOnlyGet, &ReadOnlyGetRequest {})
        .await
    {
        Err(Error::Rejected(status)) if status.code == Code::Unimplemented => {
            bail!("this server has no read-only mode: it needs Tidewater 0.6 or later")
        }
        seen => seen?,
    };
    let request = ReadOnlySetRequest {
        read_only: matches!(args.action, ReadOnly::On),
        switches: seen.switches,
    };
    let reply: ReadOnlyResponse = client
        .write_repeatably(Method::ReadOnlySet, &request)
        .await?;
    if reply.read_only != request.read_only {
        bail!("another command has just set the other mode: run this again if you still mean it");
    }
    let revision = reply.header.unwrap_or_default().revision;
    args.format.confirm(
        || match reply.read_only {
            true => format!("the cluster is read-only, at revision {revision}"),
            false => "the cluster takes writes".into(),
        },
        || json!({ "read_only": reply.read_only, "revision": revision }),
    );
    Ok(ExitCode::SUCCESS)
}
