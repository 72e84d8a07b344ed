//! `backup --to`, and reading what it wrote for `restore` and `backup verify`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, ensure};
use rustix::{fs::Mode, process::umask};
use serde_json::json;
use tidewater_backup::{
    Archive, Clocks, Identities, Location, Rebuilt, Recipients, Schedule, Uploader, rebuild,
    rebuild_end_of,
};
use tidewater_client::Client;
use tidewater_migrate::Inheritance;

use super::{
    daemon::log_to_stderr,
    moment::{Moment, format_time},
};
use crate::{
    connect::{ConnectArgs, parse_duration},
    interrupt::Interrupts,
    output::Format,
};

const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(3600);
/// Without `--follow`, the command waits only for the second in which it began to end.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Continuous backup")]
#[group(conflicts_with_all = ["file", "overwrite", "from_data_dir"])]
pub struct UploadArgs {
    /// Keep full backups and the log in this folder, or in s3://BUCKET/PREFIX
    #[arg(long, value_name = "ARCHIVE")]
    pub to: Option<PathBuf>,
    /// Go on until stopped. Of several such commands, one uploads and the others stand by
    #[arg(long, requires = "to")]
    follow: bool,
    /// Encrypt to this public key from age-keygen. Repeat it for more keys
    #[arg(long, requires = "to", value_name = "KEY")]
    encrypt_to: Vec<String>,
    /// Store every value and password hash in a bucket in the clear. A bucket needs this or --encrypt-to
    #[arg(long, requires = "to", conflicts_with = "encrypt_to")]
    no_encryption: bool,
    /// Delete what only a restore to a time older than this needs [default: delete nothing]
    #[arg(long, requires = "to", value_name = "TIME", value_parser = parse_period)]
    keep: Option<Duration>,
    /// How often to save new writes
    #[arg(long, requires = "follow", default_value = "10s", value_name = "TIME", value_parser = parse_interval)]
    interval: Duration,
    /// The longest time between two full backups
    #[arg(long, requires = "to", default_value = "24h", value_name = "TIME", value_parser = parse_period)]
    full_interval: Duration,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Continuous backup")]
pub struct RebuildArgs {
    /// Take the state at this time, such as 2027-01-07T09:30:00Z, or at an age such as 90m [default: the latest]
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
    /// Take the full backup with this number, and every write from there to the next gap
    #[arg(long, value_name = "NUMBER", conflicts_with = "at")]
    end_of: Option<u64>,
    /// A file of private keys, as age-keygen writes it
    #[arg(long, value_name = "FILE")]
    identity: Option<PathBuf>,
}

/// A bare number is refused, since `--keep 30` would keep 30 seconds and not 30 days.
fn parse_period(text: &str) -> Result<Duration, &'static str> {
    let period = tidewater_host::parse_duration(text).ok();
    (period.filter(|period| period.as_secs() > 0))
        .ok_or("expected a time of at least 1s with its unit, such as 12h or 30d")
}

fn parse_interval(text: &str) -> Result<Duration, &'static str> {
    let interval = parse_duration(text).ok();
    (interval.filter(|interval| (SHORTEST_INTERVAL..=LONGEST_INTERVAL).contains(interval)))
        .ok_or("expected a time from 100ms to 1h")
}

fn clocks(connect: ConnectArgs) -> Clocks<Client> {
    let search = async |connect: ConnectArgs| {
        let others = connect.client()?.learn_nodes().await?.into_iter();
        others.map(|node| connect.client_at(vec![node])).collect()
    };
    Clocks::new(
        Box::new(|| UNIX_EPOCH.elapsed().unwrap_or_default()),
        Box::new(move || Box::pin(search(connect.clone()))),
    )
}

impl UploadArgs {
    pub async fn upload(
        &self,
        to: &Path,
        connect: &ConnectArgs,
        format: &Format,
    ) -> anyhow::Result<ExitCode> {
        log_to_stderr("tidewater_backup")?;
        if self.follow {
            crate::output::detach()?;
            let mut interrupts = Interrupts::catch()?;
            return tokio::select! {
                Err(error) = async { self.uploader(to, connect).await?.follow().await } => Err(error),
                _ = interrupts.next() => Ok(ExitCode::SUCCESS),
            };
        }
        let uploader = self.uploader(to, connect).await?;
        let time = format_time(uploader.catch_up().await?).unwrap_or_default();
        format.confirm(
            || format!("{} can be restored up to {time}", to.display()),
            || json!({ "archive": to.display().to_string(), "saved_until": time }),
        );
        Ok(ExitCode::SUCCESS)
    }

    async fn uploader(&self, to: &Path, connect: &ConnectArgs) -> anyhow::Result<Uploader<Client>> {
        let (recipients, client) = (Recipients::parse(&self.encrypt_to)?, connect.client()?);
        let nodes = connect
            .endpoints()
            .into_iter()
            .map(|node| connect.client_at(vec![node]));
        let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
        let location = Location::parse(to)?;
        // A folder is closed to other users below. Who may read a bucket is beyond our sight.
        ensure!(
            matches!(location, Location::Folder(_))
                || self.no_encryption
                || !self.encrypt_to.is_empty(),
            "whoever can read {location} could read every value and password hash: \
             give --encrypt-to, or --no-encryption"
        );
        // The library that writes the objects takes no mode.
        umask(Mode::RWXG | Mode::RWXO);
        let pause = self.follow.then_some(self.interval);
        location.create(&nodes, pause).await?;
        Ok(Uploader {
            id: rand::random(),
            client,
            nodes,
            timeout: connect.timeout(),
            archive: Archive::open(location)?,
            recipients,
            clocks: clocks(connect.clone()),
            schedule: Schedule {
                interval: if self.follow {
                    self.interval
                } else {
                    CATCH_UP_INTERVAL
                },
                full_interval: self.full_interval,
                keep: self.keep,
            },
        })
    }
}

impl RebuildArgs {
    /// `None` if `source` is not an archive. An age counts back from `epoch_seconds` since 1970, so
    /// that every member of a new cluster means the same time, or else from now.
    pub async fn rebuild(
        &self,
        source: &Path,
        epoch_seconds: Option<u64>,
    ) -> anyhow::Result<Option<Rebuilt>> {
        let now_seconds = epoch_seconds.unwrap_or(UNIX_EPOCH.elapsed()?.as_secs());
        let until_seconds = self.at.map(|moment| moment.seconds_since_1970(now_seconds));
        self.rebuild_until(source, until_seconds, self.end_of).await
    }

    /// For a past state, what the archive knows at its end: locks that were taken later may still be held.
    pub async fn inheritance_at_end(&self, source: &Path) -> anyhow::Result<Option<Inheritance>> {
        if self.at.is_none() && self.end_of.is_none() {
            return Ok(None);
        }
        let latest = self.rebuild_until(source, None, None).await?;
        Ok(latest.map(|it| it.contents.state.inheritance()))
    }

    async fn rebuild_until(
        &self,
        source: &Path,
        until_seconds: Option<u64>,
        end_of: Option<u64>,
    ) -> anyhow::Result<Option<Rebuilt>> {
        let location = Location::parse(source)?;
        if matches!(location, Location::Folder(_)) && !source.is_dir() {
            ensure!(
                self.end_of.is_none(),
                "--end-of needs the folder or bucket of a continuous backup"
            );
            if self.at.is_some() || self.identity.is_some() {
                ensure!(
                    source.metadata()?.is_dir(),
                    "--at and --identity need the folder or bucket of a continuous backup"
                );
            }
            return Ok(None);
        }
        let identities = match &self.identity {
            Some(file) => (fs::read_to_string(file).map_err(anyhow::Error::new))
                .and_then(|text| Identities::parse(&text))
                .context("cannot use the file of --identity")?,
            None => Identities::default(),
        };
        let archive = Archive::open(location)?;
        let rebuilt = match end_of {
            Some(number) => rebuild_end_of(&archive, &identities, number).await?,
            None => rebuild(&archive, &identities, until_seconds).await?,
        };
        for warning in rebuilt.damage.iter().chain(&rebuilt.warnings) {
            eprintln!("warning: {warning}");
        }
        Ok(Some(rebuilt))
    }
}
