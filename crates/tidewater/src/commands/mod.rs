//! The commands, each with its arguments.

pub mod backup;
pub mod completions;
pub mod dev;
pub mod found;
pub mod keys;
pub mod lock;
pub mod service;
pub mod status;
pub mod watch;

use std::{ffi::OsString, os::unix::ffi::OsStringExt, time::Duration};

use bytes::Bytes;
use tidewater_client::{KeyRange, Revision};

use crate::connect::parse_duration;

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

fn bytes(argument: &OsString) -> Bytes {
    argument.clone().into_vec().into()
}

fn parse_revision(text: &str) -> Result<Revision, &'static str> {
    let number = text.parse().ok().filter(|&number| number > 0);
    number.map(Revision).ok_or("expected a number from 1 up")
}
