//! Makes one report after another from a running cluster.

use std::time::Duration;

use tidewater_client::{
    Client, Error,
    discovery::{LISTINGS, RECORDS},
    wire::Code,
};
use tokio::time::{Instant, sleep_until};

use crate::{
    Report,
    follow::Follower,
    nodes::{Connect, Nodes},
};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Compaction may overtake a read that starts at the oldest retained revision.
const TRIES_TO_READ_HISTORY: usize = 4;

pub struct Config {
    /// How long an instance or election that has gone is still expected back.
    pub window: Duration,
    /// Elections' names, or prefixes of them that end in a slash.
    pub elections: Vec<String>,
    /// How long to wait for a watch that makes no progress.
    pub timeout: Duration,
}

pub struct Observer {
    client: Client,
    config: Config,
    prefixes: Vec<String>,
    nodes: Nodes,
    follower: Option<Follower>,
    next_due: Instant,
}

impl Observer {
    pub fn new(client: Client, connect: Connect, config: Config) -> Self {
        let with_slash = |name: &String| format!("{}/", name.strip_suffix('/').unwrap_or(name));
        let mut prefixes: Vec<_> = config.elections.iter().map(with_slash).collect();
        prefixes.extend([LISTINGS, RECORDS].map(String::from));
        // A prefix within another would deliver each of its events twice.
        prefixes.sort();
        prefixes.dedup_by(|inner, outer| inner.starts_with(&*outer));
        Self {
            client,
            config,
            prefixes,
            nodes: Nodes::new(connect),
            follower: None,
            next_due: Instant::now(),
        }
    }

    /// Waits until the next report is due, and makes it. After an error it can be called again.
    pub async fn next(&mut self) -> anyhow::Result<Report> {
        let due = self.next_due.max(Instant::now());
        let outcome = self.report_at(due).await;
        self.next_due = due + outcome.as_ref().map_or(RETRY_AFTER, Report::interval);
        outcome.map_err(|error| match error.downcast_ref() {
            Some(Error::Rejected(status)) if status.code == Code::PermissionDenied => error
                .context(format!(
                    "the user needs the role tidewater:monitor, and permission to read {}",
                    self.prefixes.join(", ")
                )),
            _ => error,
        })
    }

    async fn report_at(&mut self, due: Instant) -> anyhow::Result<Report> {
        let mut tries = 1;
        let now = loop {
            match self.read_keys_at(due).await {
                Err(Error::Compacted { .. } | Error::Replaced) if tries < TRIES_TO_READ_HISTORY => {
                    tries += 1;
                }
                outcome => break outcome?,
            }
        };
        // The keys are read first, or a session that began in between would count as silent.
        let (liveness, unanswered) = self.nodes.ask(&self.client).await?;
        let ledger = &mut self.follower.as_mut().expect("the keys were read").ledger;
        ledger.forget_before(now.saturating_sub(self.config.window.as_secs()));
        Ok(Report {
            unanswered,
            ..ledger.report(&liveness, now)
        })
    }

    /// Returns the cluster's Unix time.
    async fn read_keys_at(&mut self, due: Instant) -> Result<u64, Error> {
        let mut follower = match self.follower.take() {
            Some(follower) => follower,
            None => {
                sleep_until(due).await;
                Follower::start(&self.client, &self.prefixes, self.config.window).await?
            }
        };
        let outcome = match follower.follow_until(due).await {
            Ok(()) => follower.catch_up(self.config.timeout).await,
            Err(error) => Err(error),
        };
        // The watches resume after an outage, so the history is not read again in a restart storm.
        if matches!(outcome, Ok(_) | Err(Error::Unavailable(_))) {
            self.follower = Some(follower);
        }
        outcome
    }
}
