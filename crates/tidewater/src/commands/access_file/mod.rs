//! `auth apply`: makes the users and roles like a file's.

mod file;
mod steps;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, ensure};
use serde_json::json;
use tidewater_client::{Client, Error};

use self::steps::Rules;
use crate::{connect::ConnectArgs, output::Format};

/// The rules are read again so many times after a step whose outcome is unknown.
const TRIES: u32 = 5;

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
    let mut tries = 0;
    'reading: loop {
        tries += 1;
        let present = Rules::read(client).await?;
        ensure!(
            connect.has_certificate()
                || present.has_root()
                || wanted.passwords.contains_key("root"),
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
            eprintln!("nothing {}to change", if tries > 1 { "more " } else { "" });
        }
        for step in steps {
            if !args.dry_run {
                match step.take(client).await {
                    Err(Error::OutcomeUnknown(_)) if tries < TRIES => continue 'reading,
                    outcome => outcome.with_context(|| format!("cannot {}", step.text))?,
                }
            }
            format.confirm(|| step.text.clone(), || json!({ "step": step.text }));
        }
        return Ok(ExitCode::SUCCESS);
    }
}
