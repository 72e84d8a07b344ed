//! Fills a ledger from the store's history, and keeps it current.
//!
//! Each prefix is listed at the start of the window and watched from there.

use std::time::Duration;

use tidewater_client::{Client, Error, EventType, Result};
use tidewater_resolver::history::{History, Step, find_time, head_of, list_at, start_of};
use tokio::time::Instant;

use crate::ledger::{Change, Ledger};

pub struct Follower {
    pub ledger: Ledger,
    client: Client,
    history: History,
}

impl Follower {
    /// Starts `window` ago, or where the retained history does if that is later.
    pub async fn start(client: &Client, prefixes: &[String], window: Duration) -> Result<Self> {
        let start = start_of(&find_time(client, window).await?);
        let mut ledger = Ledger::default();
        for entry in list_at(client, prefixes, start).await?.values() {
            ledger.apply(Change::Put, entry);
        }
        Ok(Self {
            ledger,
            client: client.clone(),
            history: History::after(client, prefixes, start).await?,
        })
    }

    /// Reads events until `deadline`, so that no node has to hold them back between two reports.
    pub async fn follow_until(&mut self, deadline: Instant) -> Result<()> {
        let apply = |step: Step| apply(&mut self.ledger, &step);
        self.history.follow_until(deadline, apply).await
    }

    /// Applies every change that was committed before the call, and returns the cluster's Unix time.
    /// Fails if the watches stand still for `patience`.
    pub async fn catch_up(&mut self, patience: Duration) -> Result<u64> {
        let present = find_time(&self.client, Duration::ZERO).await?;
        if present.header.unwrap_or_default().cluster_id != self.history.cluster() {
            return Err(Error::Replaced);
        }
        let apply = |step: Step| apply(&mut self.ledger, &step);
        (self.history.catch_up(head_of(&present), patience, apply)).await?;
        self.ledger.note_lease_lag(present.lease_lag, present.now);
        Ok(present.now)
    }
}

fn apply(ledger: &mut Ledger, step: &Step) {
    ledger.advance_to(step.time, step.revision.0);
    ledger.note_lease_lag(step.lease_lag, step.time);
    for event in step.events {
        let change = match event.r#type() {
            EventType::Put => Change::Put,
            EventType::Delete if step.is_deliberate => Change::Removed,
            EventType::Delete => Change::Expired,
        };
        if let Some(entry) = &event.kv {
            ledger.apply(change, entry);
        }
    }
}
