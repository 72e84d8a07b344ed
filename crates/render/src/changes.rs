//! Waits until something that a rendering read has changed, and the changes have settled.

use std::{future::pending, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tidewater_client::{Client, KeyRange, Result, Revision, Watch, WatchOptions};
use tokio::time::{timeout, timeout_at};

use crate::Rendering;

#[derive(Clone, Copy)]
pub struct Settle {
    /// Changes have settled when there has been none for this long.
    pub quiet: Duration,
    /// The longest wait for that, from the first change.
    pub limit: Duration,
}

/// The watches stay open from one rendering to the next.
pub struct Changes {
    client: Client,
    settle: Settle,
    watches: Vec<(KeyRange, Watch)>,
}

impl Changes {
    pub fn new(client: &Client, settle: Settle) -> Self {
        Self {
            client: client.clone(),
            settle,
            watches: Vec::new(),
        }
    }

    /// Waits, through any outage, until `rendering` should be made again. So it should after an
    /// error too, since a change may have been missed. The wait can be cancelled.
    pub async fn after(&mut self, rendering: &Rendering) -> Result<()> {
        let outcome = self.wait(rendering).await;
        if outcome.is_err() {
            self.watches.clear();
        }
        outcome
    }

    async fn wait(&mut self, rendering: &Rendering) -> Result<()> {
        let revision = rendering.revision.unwrap_or_default();
        // A watch that is past the revision may have delivered a change that the rendering lacks.
        self.watches.retain(|(range, watch)| {
            rendering.ranges.contains(range)
                && watch.cluster() == rendering.cluster
                && watch.through() <= revision
        });
        for range in &rendering.ranges {
            if self.watches.iter().all(|(watched, _)| watched != range) {
                let options = WatchOptions {
                    from: Some(revision.next()),
                    previous_values: false,
                };
                let watch = self.client.watch(range.clone(), options).await?;
                self.watches.push((range.clone(), watch));
            }
        }
        let first = self.change_after(revision);
        match rendering.hold_end {
            None => first.await?,
            Some(end) => match timeout_at(end.into(), first).await {
                Ok(changed) => changed?,
                Err(_) => return Ok(()),
            },
        }
        let Settle { quiet, limit } = self.settle;
        let settled = async {
            while let Ok(changed) = timeout(quiet, self.change_after(revision)).await {
                changed?;
            }
            Ok(())
        };
        timeout(limit, settled).await.unwrap_or(Ok(()))
    }

    async fn change_after(&mut self, revision: Revision) -> Result<()> {
        let watches = self.watches.iter_mut();
        let mut changes: FuturesUnordered<_> = watches
            .map(|(_, watch)| event_after(watch, revision))
            .collect();
        match changes.next().await {
            Some(outcome) => outcome,
            None => pending().await,
        }
    }
}

async fn event_after(watch: &mut Watch, revision: Revision) -> Result<()> {
    loop {
        let latest = watch.next().await?.events.pop().and_then(|event| event.kv);
        if latest.is_some_and(|entry| entry.mod_revision > revision.0) {
            return Ok(());
        }
    }
}
