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

/// The descriptors that a node needs for itself: about 110 for its threads and log on 16 cores, 128
/// for history's files, 32 for monitoring, and the rest for checkpoints and peers.
const LEAST_RESERVED_DESCRIPTORS: u64 = 384;
const MOST_RESERVED_DESCRIPTORS: u64 = 512;
/// The lowest limit on open files under which a node starts.
const LEAST_DESCRIPTORS: u64 = 512;
const MAX_CONNECTIONS: u64 = 1 << 20;
/// Shedding starts when fewer than one permit in this many is free.
const CROWDED_RATIO: usize = 50;
/// Newcomers are sent to other nodes from here, which leaves room for the sessions of one that dies.
const FILLING_RATIO: usize = 10;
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

fn descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Refuses a limit on open files that the node's own needs would nearly use up.
pub(crate) fn check_descriptor_limit() -> anyhow::Result<()> {
    let limit = descriptor_limit();
    anyhow::ensure!(
        limit >= LEAST_DESCRIPTORS,
        "the limit on open files is {limit}, and a node needs at least {LEAST_DESCRIPTORS}: raise it with `ulimit -n` or systemd's LimitNOFILE"
    );
    Ok(())
}

/// The limit on open files, less what the node keeps for itself.
pub(crate) fn descriptors_for_clients() -> u64 {
    let limit = descriptor_limit();
    limit.saturating_sub((limit / 4).clamp(LEAST_RESERVED_DESCRIPTORS, MOST_RESERVED_DESCRIPTORS))
}

impl ConnectionLimit {
    pub fn new(within_memory: u64) -> Self {
        let total = descriptors_for_clients().min(MAX_CONNECTIONS) as u32;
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
        self.has_under_one_in(CROWDED_RATIO)
    }

    pub fn is_filling(&self) -> bool {
        self.has_under_one_in(FILLING_RATIO)
    }

    fn has_under_one_in(&self, ratio: usize) -> bool {
        let allowed = self.allowed.load(Relaxed);
        allowed.saturating_sub(self.taken()) <= allowed / ratio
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
