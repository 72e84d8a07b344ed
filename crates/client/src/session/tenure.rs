//! Whether a session still has a key: the fact behind a grant and a registration.
//!
//! Renewals show that the lease lives, and a watch shows that the key has not been taken from it.
//! The watch proves nothing across a gap, in which an operator or a restore may have removed the
//! key. So a renewal that follows a gap counts only once the key has been read again.
//!
//! A watch can also fall silent with no gap to show for it. So any renewal counts only if the
//! [roll call](crate::session::roll) has lately found the key.

use std::{future::pending, sync::Arc, time::Duration};

use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Revision,
    client::calls::Client,
    clock::Moment,
    error::Result,
    routing::{route::Route, vigil::hurried_patience},
    session::{
        fence::Fence,
        lease::{Lease, Renewal},
        roll::{Enrolled, Ownership, Proof, prove},
        state::SessionState,
    },
    task::Task,
};

/// Most locks are released sooner, and so cost no watch. It starts from the past and misses nothing.
const WATCH_AFTER: Duration = Duration::from_millis(50);
const PAUSE_AFTER_REJECTION: Duration = Duration::from_secs(1);
/// The roll is called in each TTL. Under load reads queue while renewals go first, so a read gets
/// as long again.
const PROOF_LASTS_TTLS: u32 = 2;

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
        let latest = lease
            .renewal()
            .filter(|latest| latest.run == before.run && is_recent(before.sent, lease));
        let follower = Follower {
            lease: lease.clone(),
            fence,
            renewal: watch::Sender::new(Some(latest.unwrap_or(before))),
        };
        Self {
            task: Arc::new(Task::spawn(follower.clone().run(before, seen))),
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
    async fn run(self, before: Renewal, seen: Revision) {
        let ours = Ownership {
            key: self.fence.key.clone(),
            created: self.fence.token,
            lease: self.lease.id,
        };
        let enrolled = self.lease.roll.enrol(ours, before.sent);
        let is_taken = tokio::select! {
            biased;
            () = self.lease.over() => false,
            () = enrolled.missed() => true,
            () = self.until_key_is_gone(&enrolled, before.run, seen) => true,
        };
        if is_taken {
            tracing::warn!(key = ?self.fence.key, "the key was taken from its session");
        }
        self.renewal.send_replace(None);
    }

    async fn until_key_is_gone(&self, enrolled: &Enrolled, mut run: u64, mut seen: Revision) {
        let (client, ours) = (self.lease.client.patient(), enrolled.ownership());
        loop {
            let watching = async {
                sleep(WATCH_AFTER).await;
                ours.seen_to_end(&client, seen).await
            };
            tokio::select! {
                () = self.count_renewals(enrolled, run) => {}
                () = self.stand_in_for_roll(&client, enrolled) => return,
                taken = watching => match taken {
                    Ok(()) => return,
                    Err(error) if error.needs_listing() => {}
                    Err(error) => self.rejected(&error).await,
                },
            }
            let proof = loop {
                run = self.lease.renewal().map_or(run, |latest| latest.run);
                match self.read_again(&client, ours).await {
                    Ok(Some(proof)) => break proof,
                    Ok(None) => return,
                    Err(error) => self.rejected(&error).await,
                }
            };
            enrolled.note(&proof);
            seen = proof.revision;
        }
    }

    /// No renewal counts until this is answered. So behind a proxy it is repeated as a renewal is.
    async fn read_again(&self, client: &Client, ours: &Ownership) -> Result<Option<Proof>> {
        let (mut reads, mut silences, mut repeats) = (JoinSet::new(), 0, Vec::new());
        loop {
            let (reader, ours) = (client.clone(), ours.clone());
            reads.spawn(async move { prove(&reader, &[&ours]).await });
            tokio::select! {
                Some(Ok(first)) = reads.join_next() => return first,
                repeat = self.until_read_is_late(client, silences) => repeats.push(repeat),
            }
            silences += 1;
        }
    }

    async fn until_read_is_late(&self, client: &Client, silences: u32) -> Arc<()> {
        let sent = Instant::now();
        while let Some(route) = self.route_to_hurry_on(client).await {
            let patience = hurried_patience(route.connection(), silences, self.time_left());
            sleep(patience).await;
            if !route.is_queued(sent, patience)
                && let Some(repeat) = self.time_left().and_then(|_| route.admit_repeat(sent))
            {
                return repeat;
            }
        }
        pending().await
    }

    /// On a direct connection, or once the key is in doubt, a read's own retries will do.
    async fn route_to_hurry_on(&self, client: &Client) -> Option<Arc<Route>> {
        self.time_left()?;
        let route = client.route().await.ok();
        route.filter(|route| route.connection().is_proxied())
    }

    fn time_left(&self) -> Option<Duration> {
        self.lease.time_left_after((*self.renewal.borrow())?)
    }

    /// Reads the key when the roll call is so late that renewals stop counting. Returns if it is gone.
    async fn stand_in_for_roll(&self, client: &Client, enrolled: &Enrolled) {
        let mut proofs = enrolled.proofs();
        loop {
            let Some(sent) = *proofs.borrow_and_update() else {
                return;
            };
            let read = async {
                sleep_until(sent.instant_after(self.lease.ttl * PROOF_LASTS_TTLS)).await;
                self.route_to_hurry_on(client).await?;
                self.read_again(client, enrolled.ownership()).await.ok()
            };
            tokio::select! {
                Some(outcome) = read => match outcome {
                    Some(proof) => enrolled.note(&proof),
                    None => return,
                },
                _ = proofs.changed() => {}
            }
        }
    }

    /// Returns at the first renewal that follows a gap.
    async fn count_renewals(&self, enrolled: &Enrolled, run: u64) {
        let (mut changes, mut proofs) = (self.lease.changes(), enrolled.proofs());
        while let Some(latest) = self.lease.renewal().filter(|latest| latest.run == run) {
            if proofs
                .borrow_and_update()
                .is_some_and(|sent| is_recent(sent, &self.lease))
            {
                self.renewal
                    .send_modify(|counted| *counted = counted.and(Some(latest)));
            }
            tokio::select! {
                _ = changes.changed() => {}
                _ = proofs.changed() => {}
            }
        }
    }

    /// No renewal counts meanwhile, so a key that cannot be followed falls into doubt.
    async fn rejected(&self, error: &crate::Error) {
        tracing::warn!(key = ?self.fence.key, %error, "cannot follow the key");
        sleep(PAUSE_AFTER_REJECTION).await;
    }
}

/// Whether a read that was `sent` then still lets renewals count for its key.
fn is_recent(sent: Moment, lease: &Lease) -> bool {
    sent.elapsed() < lease.ttl * PROOF_LASTS_TTLS
}
