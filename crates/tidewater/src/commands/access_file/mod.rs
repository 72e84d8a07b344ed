//! `auth apply`: makes the users and roles like a file's.

mod file;
mod steps;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, ensure};
use serde_json::json;
use tidewater_client::Client;

use self::steps::Rules;
use crate::{connect::ConnectArgs, output::Format};

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// TOML, with [roles.NAME] and [users.NAME]
    file: PathBuf,
    /// Also delete the users and roles that the file does not name, except root
    #[arg(long)]
    prune: bool,
    /// Print what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
}

pub async fn apply(
    args: ApplyArgs,
    client: &Client,
    connect: &ConnectArgs,
    format: Format,
) -> anyhow::Result<ExitCode> {
    let wanted =
        file::read(&args.file).with_context(|| format!("cannot use {}", args.file.display()))?;
    let present = Rules::read(client).await?;
    ensure!(
        connect.has_certificate() || present.has_root() || wanted.passwords.contains_key("root"),
        "root could never log in: connect with a certificate, or give [users.root] a password-file"
    );
    if let Some(caller) = connect.user_name() {
        ensure!(
            !present.would_demote(&caller, &wanted, args.prune),
            "{caller:?} would lose the root role, and could not finish: give it that role in the file, or connect as root"
        );
    }
    let steps = present.steps_to(&wanted, args.prune);
    if steps.is_empty() {
        eprintln!("nothing to change");
    }
    for step in steps {
        if !args.dry_run {
            (step.take(client).await).with_context(|| format!("cannot {}", step.text))?;
        }
        format.confirm(|| step.text.clone(), || json!({ "step": step.text }));
    }
    Ok(ExitCode::SUCCESS)
}
