//! Grants of a lease id that the client chose.
//!
//! A client that times out asks another node for the same id, and its first grant may land after
//! that lease has ended. etcd lets a client grant an ended id again, so the id cannot be barred.
//! Instead a grant says what its node knew when it took the call, and lapses if the id has had
//! a lease since. The node asks again only for a client that is still waiting.

use imbl::Vector;
use prost::Message;
use tidewater_wire::{Code, LeaseId, Status, pb};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Op, State};

/// How many grants are remembered. One that more than these have passed lapses, whatever their ids.
const KEPT: usize = 16_384;

/// The grant had no effect, and [`State::chosen_grant`] can make another.
pub const GRANT_LAPSED: Status = Status::constant(
    Code::Unavailable,
    "tidewater: the lease id was in use while the grant was on its way",
);

/// Made by [`State::chosen_grant`].
#[derive(Clone, PartialEq, Message)]
pub struct ChosenGrant {
    #[prost(message, required, tag = "1")]
    pub(crate) request: pb::LeaseGrantRequest,
    /// How many such grants the node had applied, unless it knew the id to have a lease.
    #[prost(uint64, optional, tag = "2")]
    free_after: Option<u64>,
}

#[derive(Clone, Default)]
pub(crate) struct ChosenIds {
    /// How many have been granted.
    count: u64,
    /// The last of them, oldest first.
    latest: Vector<LeaseId>,
    /// The sum of their digests.
    digest: u64,
}

#[derive(Message)]
pub(crate) struct Saved {
    #[prost(uint64, tag = "1")]
    forgotten: u64,
    #[prost(sfixed64, repeated, tag = "2")]
    latest: Vec<i64>,
}

impl State {
    /// The command for `request`, which names its id. Only a cluster in format 3 can read it.
    pub fn chosen_grant(&self, request: pb::LeaseGrantRequest) -> Op {
        let is_free = self.lease_ttl(LeaseId(request.id)).is_none();
        Op::ChosenGrant(ChosenGrant {
            request,
            free_after: is_free.then_some(self.chosen.count),
        })
    }
}

impl ChosenIds {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether the id of `grant` may have had a lease since its node took the call.
    pub fn has_lapsed(&self, grant: &ChosenGrant) -> bool {
        let since = (grant.free_after).and_then(|seen| self.count.checked_sub(seen));
        since.is_none_or(|since| {
            let mut granted = self.latest.iter().rev().take(since as usize);
            since > self.latest.len() as u64 || granted.any(|id| id.0 == grant.request.id)
        })
    }

    pub fn note(&mut self, id: LeaseId) {
        if self.latest.len() == KEPT
            && let Some(oldest) = self.latest.pop_front()
        {
            let number = self.count - KEPT as u64;
            self.digest = self.digest.wrapping_sub(digest(number, oldest));
        }
        self.digest = self.digest.wrapping_add(digest(self.count, id));
        self.latest.push_back(id);
        self.count = self.count.saturating_add(1);
    }

    pub fn save(&self) -> Option<Saved> {
        (!self.is_empty()).then(|| Saved {
            forgotten: self.count - self.latest.len() as u64,
            latest: self.latest.iter().map(|id| id.0).collect(),
        })
    }
}

impl From<Saved> for ChosenIds {
    fn from(saved: Saved) -> Self {
        let mut ids = Self {
            count: saved.forgotten,
            ..Self::default()
        };
        (saved.latest.into_iter()).for_each(|id| ids.note(LeaseId(id)));
        ids
    }
}

fn digest(number: u64, id: LeaseId) -> u64 {
    xxh3_64_with_seed(&id.0.to_le_bytes(), number)
}
