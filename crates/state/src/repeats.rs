//! The joins that have lately been repeated, so that their earlier attempts do nothing if they land late.
//!
//! Only a repeat is noted. A join that is answered at its first attempt has no copy on the way.

use imbl::{OrdMap, Vector};
use prost::Message;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Caller, tenants::user_of};

/// By the lease clock. The libraries expect an unanswered join for as long.
const KEPT_MS: u64 = 120_000;
/// They take about 80 bytes each in memory, and 16 in a checkpoint.
const MAX_KEPT: usize = 1 << 17;

/// What a join is noted as. Its `id` shows in its candidacies, so the same one is another join for another user.
pub(crate) fn join_of(caller: &Caller, id: u64) -> u64 {
    user_of(caller).map_or(id, |user| xxh3_64_with_seed(user.as_bytes(), id))
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Repeat {
    #[prost(fixed64, tag = "1")]
    pub join: u64,
    #[prost(uint32, tag = "2")]
    pub attempt: u32,
    #[prost(uint64, tag = "3")]
    pub at_ms: u64,
}

#[derive(Clone, Default)]
pub(crate) struct Repeats {
    /// Oldest first.
    all: Vector<Repeat>,
    /// Each join's latest attempt among them.
    latest: OrdMap<u64, u32>,
    /// The sum of their digests.
    digest: u64,
}

impl Repeats {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Whether this attempt, or a later one, has been applied as a repeat.
    pub fn bars(&self, join: u64, attempt: u32) -> bool {
        (self.latest.get(&join)).is_some_and(|latest| attempt <= *latest)
    }

    /// For one that is not barred.
    pub fn note(&mut self, repeat: Repeat) {
        self.digest = self.digest.wrapping_add(repeat.digest());
        self.latest.insert(repeat.join, repeat.attempt);
        self.all.push_back(repeat);
    }

    pub fn forget_old(&mut self, now_ms: u64) {
        while let Some(&oldest) = self.all.front()
            && (self.all.len() > MAX_KEPT || oldest.at_ms.saturating_add(KEPT_MS) < now_ms)
        {
            self.all.pop_front();
            self.digest = self.digest.wrapping_sub(oldest.digest());
            if self.latest.get(&oldest.join) == Some(&oldest.attempt) {
                self.latest.remove(&oldest.join);
            }
        }
    }

    pub fn save(&self) -> Vec<Repeat> {
        self.all.iter().copied().collect()
    }

    pub fn load(saved: Vec<Repeat>) -> Self {
        let mut repeats = Self::default();
        saved.into_iter().for_each(|repeat| repeats.note(repeat));
        repeats
    }
}

impl Repeat {
    fn digest(&self) -> u64 {
        let numbers = [self.join, self.attempt.into(), self.at_ms];
        xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
    }
}
