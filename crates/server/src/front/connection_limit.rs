//! Keeps descriptors for the disk and the peers, however many clients connect.

use std::{sync::Arc, time::Duration};

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Descriptors that clients never get, or a quarter of the limit if that is less.
const RESERVED_DESCRIPTORS: u64 = 512;
const MAX_CONNECTIONS: u64 = 1 << 20;
/// Shedding starts when fewer than one permit in this many is free.
const CROWDED_RATIO: usize = 50;
const LINGER_STEP: Duration = Duration::from_millis(100);

/// The number of client connections that the descriptor limit leaves room for.
pub(crate) struct ConnectionLimit {
    free: Arc<Semaphore>,
    total: u32,
}

pub(super) type Permit = OwnedSemaphorePermit;

impl ConnectionLimit {
    pub fn within_descriptor_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let total = (limit - RESERVED_DESCRIPTORS.min(limit / 4)).min(MAX_CONNECTIONS) as u32;
        Self {
            free: Arc::new(Semaphore::new(total as usize)),
            total,
        }
    }

    pub fn taken(&self) -> usize {
        self.total as usize - self.free.available_permits()
    }

    pub(super) fn take(&self) -> Option<Permit> {
        Arc::clone(&self.free).try_acquire_owned().ok()
    }

    pub(super) fn is_near(&self) -> bool {
        self.free.available_permits() <= self.total as usize / CROWDED_RATIO
    }

    /// Lets a connection that has ended wait, for as long as no new one needs its descriptor.
    pub(super) async fn linger(&self, mut wait: Duration) {
        while !wait.is_zero() && !self.is_near() {
            let step = wait.min(LINGER_STEP);
            tokio::time::sleep(step).await;
            wait -= step;
        }
    }

    pub(super) async fn all_free(&self) {
        drop(self.free.acquire_many(self.total).await);
    }
}
