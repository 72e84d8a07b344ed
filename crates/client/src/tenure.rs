//! Whether a session still has a key: the fact behind a grant and a registration.
//!
//! Renewals show that the lease lives, and a watch shows that the key has not been taken from it.
//! The watch proves nothing across a gap, in which an operator or a restore may have removed the
//! key. So a renewal that follows a gap counts only once the key has been read again.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    Event, EventType, Fence, KeyRange, KeyValue, Result, Revision, SessionState,
    lease::{Lease, Renewal},
    task::Task,
};

/// Most locks are released sooner, and so cost no watch. It starts from the past and misses nothing.
const WATCH_AFTER: Duration = Duration::from_millis(50);
const PAUSE_AFTER_REJECTION: Duration = Duration::from_secs(1);

/// Clones share one follower, which ends with the last of them.
#[derive(Clone, Debug)]
pub(crate) struct Tenure {
    follower: Follower,
    task: Arc<Task<()>>,
}

#[derive(Clone, Debug)]
struct Follower {
    lease: Lease,
    fence: Fence,
    /// The last renewal that counts for the key. `None` once the key is gone.
    renewal: watch::Sender<Option<Renewal>>,
}

impl Tenure {
    /// For a key that was there at revision `seen`, in a call made after the renewal `before`.
    pub fn begin(lease: &Lease, fence: Fence, before: Renewal, seen: Revision) -> Self {
        let latest = lease.renewal().filter(|latest| latest.run == before.run);
        let follower = Follower {
            lease: lease.clone(),
            fence,
            renewal: watch::Sender::new(Some(latest.unwrap_or(before))),
        };
        Self {
            task: Arc::new(Task::spawn(follower.clone().run(before.run, seen))),
            follower,
        }
    }

    fn renewal(&self) -> Option<Renewal> {
        self.follower.lease.renewal()?;
        *self.follower.renewal.borrow()
    }

    /// The state that the session would have if the key were all that it held.
    pub fn state(&self) -> SessionState {
        self.follower.lease.state_after(self.renewal())
    }

    pub fn valid_until(&self) -> Option<Instant> {
        Some(self.follower.lease.expiry_after(self.renewal()?))
    }

    pub async fn changed_from(&self, known: SessionState) -> SessionState {
        let Follower { lease, renewal, .. } = &self.follower;
        lease
            .state_change(known, renewal.subscribe(), || self.renewal())
            .await
    }

    pub async fn gone(&self) {
        let mut renewal = self.follower.renewal.subscribe();
        let _ = renewal.wait_for(Option::is_none).await;
    }

    /// For a key that its owner is about to delete.
    pub fn stop(&self) {
        self.task.abort();
        self.end();
    }

    /// For when something else has shown that the key is gone.
    pub fn end(&self) {
        self.follower.renewal.send_replace(None);
    }
}

impl Follower {
    async fn run(self, run: u64, seen: Revision) {
        tokio::select! {
            () = self.lease.over() => {}
            () = self.until_key_is_gone(run, seen) => {
                tracing::warn!(key = ?self.fence.key, "the key was taken from its session");
            }
        }
        self.renewal.send_replace(None);
    }

    async fn until_key_is_gone(&self, mut run: u64, mut seen: Revision) {
        loop {
            tokio::select! {
                () = self.count_renewals(run) => {}
                taken = self.taken_after(seen) => match taken {
                    Ok(()) => return,
                    Err(error) if error.needs_listing() => {}
                    Err(error) => self.rejected(&error).await,
                },
            }
            let listing = loop {
                run = self.lease.renewal().map_or(run, |latest| latest.run);
                match self.lease.client.patient().list(self.range()).await {
                    Ok(listing) => break listing,
                    Err(error) => self.rejected(&error).await,
                }
            };
            if !listing.entries.iter().any(|entry| self.is_ours(entry)) {
                return;
            }
            seen = listing.revision;
        }
    }

    /// Returns at the first renewal that follows a gap.
    async fn count_renewals(&self, run: u64) {
        let mut changes = self.lease.changes();
        while let Some(latest) = self.lease.renewal().filter(|latest| latest.run == run) {
            self.renewal
                .send_modify(|counted| *counted = counted.and(Some(latest)));
            let _ = changes.changed().await;
        }
    }

    async fn taken_after(&self, seen: Revision) -> Result<()> {
        sleep(WATCH_AFTER).await;
        let takes = |event: &Event| {
            event.r#type() == EventType::Delete || !event.kv.iter().any(|kv| self.is_ours(kv))
        };
        let client = self.lease.client.patient();
        client.wait_for_event(self.range(), seen, takes).await
    }

    fn range(&self) -> KeyRange {
        KeyRange::Key(self.fence.key.clone())
    }

    fn is_ours(&self, entry: &KeyValue) -> bool {
        (entry.create_revision, entry.lease) == (self.fence.token.0, self.lease.id.0)
    }

    /// No renewal counts meanwhile, so a key that cannot be followed falls into doubt.
    async fn rejected(&self, error: &crate::Error) {
        tracing::warn!(key = ?self.fence.key, %error, "cannot follow the key");
        sleep(PAUSE_AFTER_REJECTION).await;
    }
}
