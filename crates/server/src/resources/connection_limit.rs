//! Keeps descriptors for the disk and the peers, and memory for the data, however many clients connect.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Descriptors that clients never get, or a quarter of the limit if that is less.
const RESERVED_DESCRIPTORS: u64 = 512;
const MAX_CONNECTIONS: u64 = 1 << 20;
/// Shedding starts when fewer than one permit in this many is free.
const CROWDED_RATIO: usize = 50;
const LINGER_STEP: Duration = Duration::from_millis(100);

/// The number of client connections that descriptors and memory leave room for.
pub(crate) struct ConnectionLimit {
    free: Arc<Semaphore>,
    /// The number of permits, which is what the descriptors allow.
    total: u32,
    /// How many of them memory allows to be taken.
    allowed: AtomicUsize,
}

pub(crate) type Permit = OwnedSemaphorePermit;

impl ConnectionLimit {
    pub fn new(within_memory: u64) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let total = (limit - RESERVED_DESCRIPTORS.min(limit / 4)).min(MAX_CONNECTIONS) as u32;
        Self {
            free: Arc::new(Semaphore::new(total as usize)),
            total,
            allowed: AtomicUsize::new(within_memory.min(total.into()) as usize),
        }
    }

    /// Connections in use stay open, even if they no longer fit.
    pub fn resize(&self, within_memory: u64) {
        self.allowed
            .store(within_memory.min(self.total.into()) as usize, Relaxed);
    }

    pub fn taken(&self) -> usize {
        self.total as usize - self.free.available_permits()
    }

    pub fn take(&self) -> Option<Permit> {
        let permit = Arc::clone(&self.free).try_acquire_owned().ok()?;
        (self.taken() <= self.allowed.load(Relaxed)).then_some(permit)
    }

    pub fn is_near(&self) -> bool {
        let allowed = self.allowed.load(Relaxed);
        allowed.saturating_sub(self.taken()) <= allowed / CROWDED_RATIO
    }

    /// Lets a connection that has ended wait, for as long as no new one needs its descriptor.
    pub async fn linger(&self, mut wait: Duration) {
        while !wait.is_zero() && !self.is_near() {
            let step = wait.min(LINGER_STEP);
            tokio::time::sleep(step).await;
            wait -= step;
        }
    }

    pub async fn all_free(&self) {
        drop(self.free.acquire_many(self.total).await);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_limits_connections_where_descriptors_would_allow_more() {
        let limit = ConnectionLimit::new(20);
        let permits = Vec::from_iter(std::iter::from_fn(|| limit.take()));
        assert_eq!(permits.len(), 20);
        assert!(limit.is_near());

        limit.resize(30);
        assert!(!limit.is_near() && limit.take().is_some());
        limit.resize(10);
        assert!(limit.is_near() && limit.take().is_none());
    }
}
