//! Notices that this node's state has diverged from the others'.

use std::time::Duration;

use tidewater_wire::LogIndex;

use crate::Fatal;
use crate::machine::{
    protocol::calls::{self, Peers},
    store::Store,
};

const AUDIT_INTERVAL: Duration = Duration::from_secs(5);
/// Time for the peers to apply an entry that we have applied.
const SETTLE_TIME: Duration = Duration::from_secs(1);

/// Compares the state's hash with the voters' at the same log index.
///
/// Only a majority that agrees on another hash convicts this node. The conviction is saved before
/// the node stops, so that it stays stopped.
#[derive(Default)]
pub struct Auditor {
    next: Duration,
    sample: Option<(LogIndex, u64)>,
}

impl Auditor {
    /// Call about once a second.
    pub fn step(&mut self, store: &Store, peers: &dyn Peers, now: Duration) -> Result<(), Fatal> {
        if now >= self.next {
            if let Some((index, hash)) = self.sample.take() {
                self.next = now + AUDIT_INTERVAL;
                compare(store, peers, index, hash)?;
            } else {
                let index = store.applied();
                self.sample = store.hash_at(index).map(|hash| (index, hash));
                self.next = now + SETTLE_TIME;
            }
        }
        Ok(())
    }
}

fn compare(store: &Store, peers: &dyn Peers, index: LogIndex, ours: u64) -> Result<(), Fatal> {
    let majority = store.membership().majority();
    let mut agreeing = usize::from(store.membership().is_voter(store.id));
    let mut dissent = Vec::new();
    for peer in store.other_voters() {
        // One that agrees is not enough: it may have been repaired from this node's snapshot.
        if agreeing >= majority {
            break;
        }
        match peers
            .open(peer)
            .and_then(|mut call| calls::hash_at(&mut *call, index))
        {
            Ok(theirs) if theirs == ours => agreeing += 1,
            Ok(theirs) => {
                tracing::warn!(%peer, %index, "a peer's state differs from this node's");
                dissent.push(theirs);
                if dissent.iter().filter(|&&hash| hash == theirs).count() >= majority {
                    tracing::error!(%index, "this node's state differs from that of most members");
                    return Err(store.mark_diverged());
                }
            }
            Err(error) => tracing::debug!(%peer, %error, "no hash to compare"),
        }
    }
    Ok(())
}

impl Store {
    /// Keeps this folder from being served again, and gives the reason to stop.
    pub fn mark_diverged(&self) -> Fatal {
        if let Err(error) = self.save_identity(|identity| identity.diverged = true) {
            tracing::error!(%error, "cannot record the divergence: do not start this node again");
        }
        Fatal::Diverged
    }
}
