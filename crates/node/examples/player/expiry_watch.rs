//! Times the end of the dead fleet's leases, inside each voter.
//!
//! Following the deletions in history would cost a voter most of a core. Instead each lease is
//! looked up about twice: just before it may legally end, when it must still exist, and once all
//! the leases before it have ended.

use std::{io, sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use tidewater_host::uptime;
use tidewater_node::Node;
use tidewater_wire::LeaseId;

use crate::protocol::{DeadLease, Expiry};

const PERIOD: Duration = Duration::from_millis(5);
/// A lease is probed at most this long before it may end, so one that is less early can be missed.
const PROBE_LEAD_US: u64 = 50_000;
/// Look-ups of each kind under one hold of the state's lock, for which apply waits.
const LOOKUPS_PER_STEP: usize = 256;

pub fn spawn(node: Node, leases: Vec<DeadLease>, findings: Arc<Mutex<Expiry>>) -> io::Result<()> {
    let runtime = crate::threads::runtime()?;
    let watch = move || {
        // A follower that has yet to apply a grant would seem to have ended that lease.
        while runtime.block_on(node.confirm()).is_err() {
            thread::sleep(PERIOD);
        }
        let mut watch = ExpiryWatch::new(leases);
        while watch.findings.all_ended_at_us.is_none() {
            let state = node.state();
            let exists = |id| state.lease_ttl(LeaseId(id)).is_some();
            let has_more = watch.step(uptime().as_micros() as u64, exists);
            drop(state);
            *findings.lock() = watch.findings;
            if !has_more {
                thread::sleep(PERIOD);
            }
        }
    };
    thread::Builder::new()
        .name("player-expiry".into())
        .spawn(watch)
        .map(drop)
}

struct ExpiryWatch {
    leases: Vec<DeadLease>,
    next_probe: usize,
    findings: Expiry,
}

impl ExpiryWatch {
    fn new(leases: Vec<DeadLease>) -> Self {
        Self {
            leases,
            next_probe: 0,
            findings: Expiry::default(),
        }
    }

    /// Looks at the state as of `now_us`. Returns whether more look-ups are already due.
    fn step(&mut self, now_us: u64, exists: impl Fn(i64) -> bool) -> bool {
        // A lease whose time has passed unseen proves nothing either way.
        let missed = self
            .leases
            .partition_point(|lease| lease.safe_until_us <= now_us);
        self.next_probe = self.next_probe.max(missed);
        let upcoming = &self.leases[self.next_probe..];
        let due = upcoming.partition_point(|lease| lease.safe_until_us <= now_us + PROBE_LEAD_US);
        let probes = &upcoming[..due.min(LOOKUPS_PER_STEP)];
        self.next_probe += probes.len();
        self.findings.probed += probes.len() as u64;
        self.findings.early += probes.iter().filter(|lease| !exists(lease.id)).count() as u64;

        let left = &self.leases[self.findings.ended as usize..];
        let ended = left
            .iter()
            .take(LOOKUPS_PER_STEP)
            .take_while(|lease| !exists(lease.id))
            .count();
        self.findings.ended += ended as u64;
        if ended == left.len() {
            self.findings.all_ended_at_us = Some(now_us);
            self.findings.early += (self.leases.len() - self.next_probe) as u64;
        }
        ended.max(probes.len()) == LOOKUPS_PER_STEP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Watches three leases that may end at 1, 2 and 3 s, and do end at the given milliseconds.
    fn watch(ends_ms: [u64; 3]) -> Expiry {
        let lease = |id| DeadLease {
            id,
            safe_until_us: (id as u64 + 1) * 1_000_000,
        };
        let mut watch = ExpiryWatch::new((0..3).map(lease).collect());
        for now_ms in (0..10_000).step_by(5) {
            if watch.findings.all_ended_at_us.is_none() {
                watch.step(now_ms * 1000, |id| now_ms < ends_ms[id as usize]);
            }
        }
        watch.findings
    }

    #[test]
    fn the_last_end_is_timed_in_whatever_order_leases_end() {
        let findings = watch([7_000, 2_000, 3_000]);
        assert_eq!((findings.probed, findings.early), (3, 0));
        assert_eq!(findings.all_ended_at_us, Some(7_000_000));
        assert_eq!(watch([1_000, u64::MAX, 3_000]).all_ended_at_us, None);
    }

    #[test]
    fn early_ends_are_counted() {
        assert_eq!(watch([1_000, 1_940, 3_000]).early, 1);
        assert_eq!(watch([100, 100, 100]).early, 3);
    }
}
