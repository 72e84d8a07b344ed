//! `apply` and `revert`, which push configuration, and `log` and `diff`, which show who pushed what.

mod folder;
mod log;
mod plan;
mod show;

use std::{ffi::OsString, path::PathBuf, process::ExitCode};

use anyhow::{bail, ensure};
use bytes::Bytes;
use serde_json::json;
use tidewater_client::{
    Client, Error, Revision,
    wire::{
        Code, Method,
        operatorpb::{Edit, PushChange, PushRequest, PushResponse},
        pushes::{MOST_BYTES, MOST_EDITS, check_heading, size_of_edit},
    },
};

pub use self::log::{DiffArgs, LogArgs, diff, log};
use self::plan::Base;
use super::{bytes, parse_revision};
use crate::{
    connect::ConnectArgs,
    exit,
    output::{Format, escape},
};

/// A push is planned again so many times if the prefix changes under it.
const TRIES: usize = 10;

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// Each file in it becomes a key. Names that start with a dot are left out
    dir: PathBuf,
    #[command(flatten)]
    prefix: Prefix,
    /// Why, for `log` to show
    #[arg(long, short, value_name = "TEXT", required_unless_present = "dry_run")]
    message: Option<String>,
    /// Allow a folder without files, which deletes every key under the prefix
    #[arg(long)]
    allow_empty: bool,
    #[command(flatten)]
    pusher: Pusher,
}

#[derive(clap::Args)]
pub struct RevertArgs {
    #[command(flatten)]
    prefix: Prefix,
    /// The push to undo, as `log` shows it
    #[arg(value_parser = parse_revision)]
    revision: Revision,
    /// Why, for `log` to show
    #[arg(long, short, value_name = "TEXT")]
    message: Option<String>,
    #[command(flatten)]
    pusher: Pusher,
}

#[derive(clap::Args)]
struct Prefix {
    /// Such as /config/pay/
    prefix: OsString,
}

#[derive(clap::Args)]
struct Pusher {
    /// Print what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn apply(args: ApplyArgs) -> anyhow::Result<ExitCode> {
    let prefix = bytes(&args.prefix.prefix);
    ensure!(
        prefix.ends_with(b"/"),
        "end the prefix with a slash, or the push would also delete the keys of every longer name"
    );
    let files = folder::read(&args.dir, &prefix)?;
    ensure!(
        !files.is_empty() || args.allow_empty,
        "the folder has no files, so every key under the prefix would be deleted; add --allow-empty if that is what you want"
    );
    let (client, message) = (
        args.pusher.connect.client()?,
        args.message.unwrap_or_default(),
    );
    (args
        .pusher
        .push(&client, prefix, message, |base| base.make_like(&files)))
    .await
}

pub async fn revert(args: RevertArgs) -> anyhow::Result<ExitCode> {
    let (client, prefix) = (args.pusher.connect.client()?, bytes(&args.prefix.prefix));
    let Some(push) = log::find(&client, &prefix, Some(args.revision)).await? else {
        return Ok(exit::NOT_THERE.into());
    };
    let message = match args.message {
        Some(why) => format!("revert {}: {why}", push.revision),
        None => format!("revert {}", push.revision),
    };
    // The push's own may be the narrower, and then needs fewer rights.
    let prefix = std::cmp::max_by_key(prefix, push.prefix.clone(), Bytes::len);
    (args
        .pusher
        .push(&client, prefix, message, |base| base.undo(&push)))
    .await
}

impl Pusher {
    async fn push(
        &self,
        client: &Client,
        prefix: Bytes,
        message: String,
        plan: impl Fn(&Base) -> anyhow::Result<Vec<PushChange>>,
    ) -> anyhow::Result<ExitCode> {
        check_heading(&prefix, &message).map_err(Error::Rejected)?;
        let id = rand::random();
        for _ in 0..TRIES {
            let base = Base::read(client, &prefix).await?;
            let changes = plan(&base)?;
            let edit = |change: &PushChange| Edit {
                key: change.key.clone(),
                value: change.after.clone(),
            };
            let request = PushRequest {
                prefix: prefix.clone(),
                id,
                message: message.clone(),
                base_revision: base.revision.0,
                base_keys: base.unleased_keys(),
                edits: changes.iter().map(edit).collect(),
            };
            check_size(&changes)?;
            if self.dry_run {
                show::changes(self.format, &changes)?;
                eprintln!("{}; nothing was pushed", show::Counts::of(&changes));
                return Ok(ExitCode::SUCCESS);
            }
            if changes.is_empty() {
                self.confirm(None, &changes);
                return Ok(ExitCode::SUCCESS);
            }
            let reply = client.write_repeatably(Method::Push, &request).await;
            let reply: PushResponse = supported(reply)?;
            if reply.revision > 0 {
                self.confirm(Some(reply.revision), &changes);
                return Ok(ExitCode::SUCCESS);
            }
        }
        bail!(
            "others kept changing the keys under {}, so nothing was pushed",
            escape(&prefix)
        )
    }

    fn confirm(&self, revision: Option<i64>, changes: &[PushChange]) {
        let counts = show::Counts::of(changes);
        self.format.confirm(
            || match revision {
                Some(revision) => format!("{counts} at revision {revision}"),
                None => "nothing to change".into(),
            },
            || counts.add_to(json!({ "revision": revision })),
        );
    }
}

fn check_size(changes: &[PushChange]) -> anyhow::Result<()> {
    let size = |value: fn(&PushChange) -> &Option<Bytes>| -> usize {
        let each = |change: &PushChange| size_of_edit(&change.key, value(change).as_ref());
        changes.iter().map(each).sum()
    };
    let (edits, old, new) = (changes.len(), size(|it| &it.before), size(|it| &it.after));
    ensure!(
        edits <= MOST_EDITS && old.max(new) <= MOST_BYTES,
        "a push may change {MOST_EDITS} keys, which take up to {} MiB before it and after it, but this one changes {edits}, which take {old} bytes before and {new} after",
        MOST_BYTES >> 20
    );
    Ok(())
}

fn supported<T>(reply: Result<T, Error>) -> anyhow::Result<T> {
    match reply {
        Err(Error::Rejected(status)) if status.code == Code::Unimplemented => {
            bail!("this server has no pushes: they need Tidewater 0.6 or later")
        }
        reply => Ok(reply?),
    }
}
