//! The commands, each with its arguments.

pub mod access;
mod access_file;
mod archive;
pub mod assign;
pub mod backup;
mod clients;
pub mod cluster;
pub mod completions;
mod daemon;
pub mod dev;
pub mod discover;
pub mod drain;
pub mod export;
pub mod fleet;
pub mod found;
pub mod history;
pub mod keys;
pub mod kick;
pub mod limit;
pub mod lock;
pub mod locks;
pub mod member;
mod moment;
pub mod moving;
mod nodes;
mod permission;
mod position;
pub mod profile;
pub mod push;
pub mod read_only;
pub mod register;
pub mod render;
pub mod resolver;
pub mod revoke;
pub mod rotate_secret;
mod staleness;
pub mod status;
pub mod takeover;
pub mod top;
pub mod vouch;
pub mod watch;

use std::{ffi::OsString, os::unix::ffi::OsStringExt, time::Duration};

use bytes::Bytes;
use tidewater_client::{
    Error, KeyRange, LeaseId, Revision,
    wire::{Code, Status},
};
use tokio::time::{Instant, timeout_at};

use crate::{
    connect::{ConnectArgs, parse_duration},
    output::Format,
};

/// A command with several actions. Its flags may come before or after the action.
#[derive(clap::Args)]
#[command(mut_args = |flag: clap::Arg| flag.global(true))]
pub struct Admin<Action: clap::Subcommand> {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// One key, or the keys under a prefix.
#[derive(clap::Args)]
struct Keys {
    key: OsString,
    /// Every key that starts with KEY
    #[arg(long)]
    prefix: bool,
}

impl Keys {
    fn range(&self) -> KeyRange {
        if self.prefix {
            KeyRange::prefix(bytes(&self.key))
        } else {
            KeyRange::Key(bytes(&self.key))
        }
    }
}

#[derive(clap::Args)]
struct Ttl {
    /// How long the session outlives this process, or its contact with the cluster
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    ttl: Duration,
}

#[derive(clap::Args)]
struct Wait {
    /// Give up if the cluster has not answered in this time [default: never]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    wait: Option<Duration>,
}

impl Wait {
    fn give_up(&self, connect: &ConnectArgs) -> Option<Instant> {
        let wait = self.wait.map(|wait| {
            if wait.is_zero() {
                connect.timeout()
            } else {
                wait
            }
        });
        Instant::now().checked_add(wait?)
    }
}

/// The first step of a command that runs on, which may well start before the cluster does.
async fn when_available<T, Opening: Future<Output = Result<T, Error>>>(
    give_up: Option<Instant>,
    open: impl Fn() -> Opening,
) -> Result<T, Error> {
    let mut failure = None;
    let tries = async {
        loop {
            match open().await {
                Err(Error::Unavailable(status) | Error::OutcomeUnknown(status)) => {
                    if failure.is_none() {
                        eprintln!("waiting for the cluster: {}", status.message);
                    }
                    failure = Some(status);
                }
                outcome => return outcome,
            }
        }
    };
    let Some(give_up) = give_up else {
        return tries.await;
    };
    let outcome = timeout_at(give_up, tries).await;
    let silence = Status::constant(Code::Unavailable, "no node answered in time");
    outcome.unwrap_or_else(|_| Err(Error::Unavailable(failure.unwrap_or(silence))))
}

fn bytes(argument: &OsString) -> Bytes {
    argument.clone().into_vec().into()
}

fn parse_revision(text: &str) -> Result<Revision, &'static str> {
    let number = text.parse().ok().filter(|&number| number > 0);
    number.map(Revision).ok_or("expected a number from 1 up")
}

fn parse_lease(text: &str) -> Result<LeaseId, std::num::ParseIntError> {
    u64::from_str_radix(text, 16).map(|id| LeaseId(id.cast_signed()))
}
