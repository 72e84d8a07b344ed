//! `log` and `diff`.

use std::process::ExitCode;

use bytes::Bytes;
use tidewater_client::{
    Client, Revision,
    wire::{
        Method,
        operatorpb::{PushLogRequest, PushLogResponse, PushRecord},
    },
};

use super::{Prefix, show, supported};
use crate::{
    commands::{bytes, parse_revision},
    connect::ConnectArgs,
    exit,
    output::{Format, escape},
};

#[derive(clap::Args)]
pub struct LogArgs {
    #[command(flatten)]
    prefix: Prefix,
    /// Show only so many of the newest [default: all]
    #[arg(long, short = 'n', value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
pub struct DiffArgs {
    #[command(flatten)]
    prefix: Prefix,
    /// The push to show [default: the newest]
    #[arg(long, value_parser = parse_revision)]
    rev: Option<Revision>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn log(args: LogArgs) -> anyhow::Result<ExitCode> {
    let request = PushLogRequest {
        prefix: bytes(&args.prefix.prefix),
        limit: args.limit.unwrap_or(0),
        ..Default::default()
    };
    let mut printer = args.format.printer();
    let print = |push| Ok(show::push(&mut printer, &push)?);
    visit(&args.connect.client()?, request, print).await?;
    printer.flush()?;
    Ok(ExitCode::SUCCESS)
}

pub async fn diff(args: DiffArgs) -> anyhow::Result<ExitCode> {
    let (client, prefix) = (args.connect.client()?, bytes(&args.prefix.prefix));
    let Some(push) = find(&client, &prefix, args.rev).await? else {
        return Ok(exit::NOT_THERE.into());
    };
    let mut printer = args.format.printer();
    show::push(&mut printer, &push)?;
    printer.flush()?;
    show::changes(args.format, &push.changes)?;
    Ok(ExitCode::SUCCESS)
}

/// The push at `revision` or else the newest, with its values. Says so if there is none.
pub(super) async fn find(
    client: &Client,
    prefix: &Bytes,
    revision: Option<Revision>,
) -> anyhow::Result<Option<PushRecord>> {
    let request = PushLogRequest {
        prefix: prefix.clone(),
        through: revision.map_or(0, |it| it.0),
        limit: 1,
        with_values: true,
    };
    let mut found = None;
    let keep = |push: PushRecord| {
        found = revision
            .is_none_or(|it| it.0 == push.revision)
            .then_some(push);
        Ok(())
    };
    visit(client, request, keep).await?;
    if found.is_none() {
        let at = revision.map_or_else(String::new, |it| format!(" at revision {it}"));
        eprintln!("no push{at} changed a key under {}", escape(prefix));
    }
    Ok(found)
}

async fn visit(
    client: &Client,
    mut request: PushLogRequest,
    mut each: impl FnMut(PushRecord) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    loop {
        let page: PushLogResponse = supported(client.read(Method::PushLog, &request).await)?;
        let count = page.pushes.len() as u32;
        page.pushes.into_iter().try_for_each(&mut each)?;
        if page.next == 0 || (1..=count).contains(&request.limit) {
            return Ok(());
        }
        request.through = page.next;
        request.limit = request.limit.saturating_sub(count);
    }
}
