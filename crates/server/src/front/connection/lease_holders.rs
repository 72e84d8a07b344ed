//! Who was last granted each lease on this shard, or last renewed it here.
//!
//! The log does not say whose a lease is, so this is all that anybody knows. It outlives the
//! connection, since the holder of a stuck lock has often gone, but not the process.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ops::Bound,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_wire::{LeaseId, Status};
use tokio::{task::yield_now, time::sleep};

use super::client_identity::Client;
use crate::backend::Backend;

/// Connections or leases looked at between two passes over the shard's other work.
pub(crate) const SLICE: usize = 128;

/// About 60 bytes each, and 100 more if its connection has gone. Further leases have no known holder.
const MAX_LEASES: usize = 131_072;
const SWEEP_EVERY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LeaseHolders(RefCell<BTreeMap<LeaseId, Holder>>);

#[derive(Clone)]
pub(crate) struct Holder {
    pub client: Rc<Client>,
    pub seen: Instant,
    /// The TTL that it was then told, in seconds, by which it times its next renewal.
    pub ttl: i64,
}

impl LeaseHolders {
    pub fn note(&self, lease: LeaseId, ttl: i64, client: &Rc<Client>) {
        let mut holders = self.0.borrow_mut();
        if holders.len() < MAX_LEASES || holders.contains_key(&lease) {
            let (client, seen) = (Rc::clone(client), Instant::now());
            holders.insert(lease, Holder { client, seen, ttl });
        }
    }

    pub fn is_full(&self) -> bool {
        self.0.borrow().len() >= MAX_LEASES
    }

    pub fn get(&self, lease: LeaseId) -> Option<Holder> {
        self.0.borrow().get(&lease).cloned()
    }

    /// Visits the leases that live, and forgets the others.
    pub async fn sweep(
        &self,
        backend: &dyn Backend,
        mut visit: impl FnMut(LeaseId, &Holder),
    ) -> Result<(), Status> {
        let mut from = Bound::Unbounded;
        loop {
            let slice: Vec<LeaseId> = (self.0.borrow().range((from, Bound::Unbounded)))
                .take(SLICE)
                .map(|(&lease, _)| lease)
                .collect();
            let Some(&last) = slice.last() else {
                return Ok(());
            };
            from = Bound::Excluded(last);
            let terms = backend.lease_terms(&slice).await?;
            for (&lease, term) in slice.iter().zip(terms) {
                let mut holders = self.0.borrow_mut();
                match term.zip(holders.get(&lease)) {
                    Some((_, holder)) => visit(lease, holder),
                    None => drop(holders.remove(&lease)),
                }
            }
            yield_now().await;
        }
    }

    pub async fn forget_ended(self: Rc<Self>, backend: Arc<dyn Backend>) {
        loop {
            sleep(SWEEP_EVERY).await;
            // What one sweep misses, the next finds.
            _ = self.sweep(&*backend, |_, _| {}).await;
        }
    }
}
