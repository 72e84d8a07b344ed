//! The instances of one worker, and the record of what they were told.

use std::{
    collections::BTreeMap,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI64, AtomicU64},
    },
    time::Duration,
};

use parking_lot::Mutex;

use crate::{
    protocol::{Answer, DeadLease},
    workload::KEYS,
};

/// What the workers and the thread that directs the run tell each other.
#[derive(Default)]
pub struct Shared {
    /// Set ahead of time, once the first fleet is up. Background puts start when it is set.
    pub blip_at: OnceLock<Duration>,
    /// Instances of either fleet that are ready, or whose start has failed.
    pub settled: AtomicU64,
    /// The highest revision that any write has been answered with.
    pub newest_revision: AtomicI64,
    /// Each worker adds one list at the blip.
    pub dead_leases: Mutex<Vec<Vec<DeadLease>>>,
    pub stop: AtomicBool,
}

/// One instance. Its times are those of [`tidewater_host::uptime`].
#[derive(Clone, Debug, Default)]
pub struct Session {
    pub instance: u64,
    /// How long after its fleet's beginning it is due to start.
    pub arrival: Duration,
    pub ready_at: Option<Duration>,
    pub lease: Option<i64>,
    /// The lease must last until then: a TTL after its last acknowledged renewal was sent.
    pub safe_until: Duration,
    /// When it was first told that its lease was gone.
    pub lost_at: Option<Duration>,
    /// Whether it gave up its start after an answer that it should never have got.
    pub has_failed: bool,
    pub keys_written: usize,
    /// The revisions of its puts, and last its campaign's token.
    pub revisions: [i64; KEYS],
    /// Whether it repeated a write whose outcome was unknown, which may then have landed twice.
    pub has_repeated: bool,
}

/// An acknowledged write.
#[derive(Clone, Copy, Debug)]
pub struct Write {
    /// The highest revision that had been acknowledged when this write was sent.
    pub sent_after: i64,
    pub revision: i64,
}

#[derive(Default)]
pub struct Record {
    pub sessions: Vec<Session>,
    pub writes: Vec<Write>,
    /// How often each answer came that no command of this workload should get.
    pub errors: BTreeMap<String, u64>,
    /// Rounds that a voter refused, timed out or died with.
    pub rounds_failed: u64,
    /// Background puts that got no credit in time or were in a failed round. They are not repeated.
    pub puts_unacknowledged: u64,
    /// These three are sampled from the blip on.
    pub put_latencies: Vec<Duration>,
    pub renewal_latencies: Vec<Duration>,
    pub tick_delays: Vec<Duration>,
}

impl Session {
    pub fn is_settled(&self) -> bool {
        self.ready_at.is_some() || self.lost_at.is_some() || self.has_failed
    }

    /// Takes the answer to a renewal: the lease's TTL in seconds, or 0 if it is gone.
    pub fn note_renewal(&mut self, ttl: i64, sent_at: Duration, now: Duration) {
        if ttl > 0 {
            self.safe_until = self
                .safe_until
                .max(sent_at + Duration::from_secs(ttl as u64));
        } else {
            self.lost_at.get_or_insert(now);
        }
    }

    /// Takes the answer to the next step of the start. A grant holds until `granted_until`.
    pub fn note_step(&mut self, answer: &Answer, granted_until: Duration, now: Duration) {
        if answer.lease_not_found {
            self.lost_at.get_or_insert(now);
        }
        if answer.error.is_some() {
            self.has_failed = true;
            return;
        }
        if let Some(lease) = answer.joined {
            (self.lease, self.safe_until) = (Some(lease), granted_until);
            (self.revisions, self.keys_written) = ([answer.number; KEYS], KEYS);
            self.ready_at = Some(now);
            return;
        }
        if self.lease.is_none() {
            (self.lease, self.safe_until) = (Some(answer.number), granted_until);
            return;
        }
        self.revisions[self.keys_written] = answer.number;
        self.keys_written += 1;
        self.ready_at = (self.keys_written == KEYS).then_some(now);
    }
}

impl Record {
    pub fn merge(&mut self, other: Self) {
        self.sessions.extend(other.sessions);
        self.writes.extend(other.writes);
        for (error, count) in other.errors {
            *self.errors.entry(error).or_default() += count;
        }
        self.rounds_failed += other.rounds_failed;
        self.puts_unacknowledged += other.puts_unacknowledged;
        self.put_latencies.extend(other.put_latencies);
        self.renewal_latencies.extend(other.renewal_latencies);
        self.tick_delays.extend(other.tick_delays);
    }
}
