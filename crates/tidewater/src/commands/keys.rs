//! `get`, `put` and `del`.

use std::{
    ffi::OsString,
    io::{self, IsTerminal, Read, Write},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde_json::json;
use tidewater_client::{
    Client, Condition, Fence, LeaseId, Operation, Revision, Txn,
    wire::pb::{self, response_op::Response},
};

use super::{Keys, bytes, moment::Moment, parse_lease, parse_revision, position::PositionFile};
use crate::{
    connect::ConnectArgs,
    exit,
    output::{Format, entry_json, entry_text, escape},
};

/// Far above what a server accepts by default. It stops an endless input from filling memory.
const MAX_INPUT_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct GetArgs {
    #[command(flatten)]
    keys: Keys,
    /// Read as of this revision
    #[arg(long, value_parser = parse_revision)]
    rev: Option<Revision>,
    /// Read as of this age or time, such as 1h or 2027-01-07T09:30:00Z
    #[arg(long, value_name = "WHEN", conflicts_with_all = ["rev", "serializable"])]
    at: Option<Moment>,
    /// Answer even without a majority, and say how stale the answer may be
    #[arg(long)]
    serializable: bool,
    /// Save the revision that was read in this file, for `watch` to go on from
    #[arg(long, value_name = "FILE")]
    position_file: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
pub struct PutArgs {
    key: OsString,
    /// Read from standard input if it is left out
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Attach the key to this lease, given in hex
    #[arg(long, value_parser = parse_lease)]
    lease: Option<LeaseId>,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    guard: Guard,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
pub struct DelArgs {
    #[command(flatten)]
    keys: Keys,
    /// Allow an empty prefix, which deletes every key
    #[arg(long, requires = "prefix")]
    everything: bool,
    #[command(flatten)]
    guard: Guard,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct Expected {
    /// Write only if the key does not exist
    #[arg(long)]
    if_absent: bool,
    /// Write only if the key was last changed at this revision, its mod_revision in `get --json`
    #[arg(long, value_name = "REV", value_parser = parse_revision)]
    if_revision: Option<Revision>,
    /// Write only if the key holds this value
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    if_value: Option<OsString>,
}

impl Expected {
    fn condition(&self, key: &[u8]) -> Option<Condition> {
        (self.if_absent.then(|| Condition::absent(key)))
            .or_else(|| Some(Condition::modified_at(key, self.if_revision?)))
            .or_else(|| Some(Condition::holds(key, bytes(self.if_value.as_ref()?))))
    }
}

#[derive(clap::Args)]
struct Guard {
    /// Write only while this lock is held. `lock` and `elect` put it in $TIDEWATER_FENCE
    #[arg(long, value_name = "TOKEN:KEY")]
    fence: Option<OsString>,
}

pub async fn get(args: GetArgs) -> anyhow::Result<ExitCode> {
    let (client, range) = (args.connect.client()?, args.keys.range());
    let revision = match args.at {
        Some(moment) => Some(moment.revision(&client).await?),
        None => args.rev,
    };
    let mut scan = match args.serializable {
        true => client.scan_serializable(range, revision).await?,
        false => client.scan(range, revision),
    };
    let stale_seconds = scan.staleness().map(|age| age.as_secs_f64());
    if let Some(seconds) = stale_seconds {
        eprintln!(
            "warning: the node is cut off, and may lack the writes of the last {seconds:.1} s"
        );
    }
    let mut printer = args.format.printer();
    let (mut code, mut read_at) = (ExitCode::SUCCESS, None);
    while let Some(page) = scan.next_page().await? {
        let is_first = read_at.replace(page.revision).is_none();
        match &page.entries[..] {
            [] if !args.keys.prefix => {
                eprintln!("no such key: {}", escape(&bytes(&args.keys.key)));
                code = exit::NOT_THERE.into();
            }
            [] if is_first => eprintln!("no keys at revision {}", page.revision),
            [only] if !args.keys.prefix && !args.format.json => print_value(&only.value)?,
            entries => {
                for entry in entries {
                    let json = || {
                        let mut object = entry_json(entry);
                        object["revision"] = page.revision.0.into();
                        if let Some(seconds) = stale_seconds {
                            object["stale_seconds"] = seconds.into();
                        }
                        object
                    };
                    printer.record(|| entry_text(entry), json)?;
                }
            }
        }
    }
    printer.flush()?;
    if let Some((path, revision)) = args.position_file.as_deref().zip(read_at) {
        let keys = &args.keys;
        PositionFile { path, keys }.save(revision, scan.cluster())?;
    }
    Ok(code)
}

/// A pipe or a file gets the exact bytes, so that `get` undoes `put`.
fn print_value(value: &[u8]) -> io::Result<()> {
    let mut out = io::stdout();
    if out.is_terminal() {
        let lines = value.strip_suffix(b"\n").unwrap_or(value);
        lines
            .split(|&byte| byte == b'\n')
            .try_for_each(|line| writeln!(out, "{}", escape(line)))
    } else {
        out.write_all(value)?;
        out.flush()
    }
}

pub async fn put(args: PutArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let value = args.value.as_ref().map(bytes).map_or_else(read_input, Ok)?;
    let key = bytes(&args.key);
    let put = Operation::put_leased(&key, value, args.lease.unwrap_or_default());
    let condition = args.expected.condition(&key).into_iter();
    let txn = condition.fold(Txn::new().then(put), Txn::when);
    let reply = args.guard.apply(&client, txn).await?;
    if !reply.succeeded {
        eprintln!("not written: {} is not as expected", escape(&key));
        return Ok(exit::NOT_THERE.into());
    }
    let revision = reply.header.unwrap_or_default().revision;
    args.format.confirm(
        || format!("written at revision {revision}"),
        || json!({ "revision": revision }),
    );
    Ok(ExitCode::SUCCESS)
}

fn read_input() -> anyhow::Result<Bytes> {
    if io::stdin().is_terminal() {
        eprintln!("type the value, then press Ctrl-D");
    }
    let mut value = Vec::new();
    let mut input = io::stdin().take(MAX_INPUT_BYTES + 1);
    input
        .read_to_end(&mut value)
        .context("cannot read the value")?;
    ensure!(
        input.limit() > 0,
        "the value is larger than {} MiB",
        MAX_INPUT_BYTES >> 20
    );
    Ok(value.into())
}

pub async fn del(args: DelArgs) -> anyhow::Result<ExitCode> {
    // An unset shell variable must not empty the store.
    ensure!(
        !args.keys.prefix || !args.keys.key.is_empty() || args.everything,
        "an empty prefix would delete every key; add --everything if that is what you want"
    );
    let delete = Txn::new().then(Operation::delete(args.keys.range()));
    let reply = args.guard.apply(&args.connect.client()?, delete).await?;
    let revision = reply.header.unwrap_or_default().revision;
    let first = reply.responses.first().and_then(|op| op.response.as_ref());
    let Some(Response::ResponseDeleteRange(pb::DeleteRangeResponse { deleted, .. })) = first else {
        anyhow::bail!("the server's reply does not say what was deleted");
    };
    args.format.confirm(
        || format!("deleted {deleted} at revision {revision}"),
        || json!({ "deleted": deleted, "revision": revision }),
    );
    Ok(ExitCode::SUCCESS)
}

impl Guard {
    async fn apply(&self, client: &Client, txn: Txn) -> anyhow::Result<pb::TxnResponse> {
        let Some(text) = &self.fence else {
            return Ok(client.txn(txn).await?);
        };
        let fence = parse_fence(bytes(text)).context("--fence takes TOKEN:KEY")?;
        Ok(client.guarded(&fence, txn).await?)
    }
}

fn parse_fence(text: Bytes) -> Option<Fence> {
    let colon = text.iter().position(|&byte| byte == b':')?;
    Some(Fence {
        token: parse_revision(str::from_utf8(&text[..colon]).ok()?).ok()?,
        key: text.slice(colon + 1..),
    })
}
