//! Crowds of sessions that start together and never renew.
//!
//! The ordinary load has so few keys that they fit in one leaf of the key tree. A crowd's puts and its
//! expiry are large enough for parallel apply to cut the tree into parts.

use tidewater_state::Op;
use tidewater_wire::pb::{
    self,
    compare::{CompareTarget, TargetUnion},
};

use super::{Intent, TTL, proposal, put_if, tenant};
use crate::world::World;

/// Crowds draw their keys from this many, so some move to another lease just before the first ends.
const KEYS: usize = 2000;
const MOST_SESSIONS: u64 = 48;
/// The other clients number their leases by their requests, which stay below this.
const FIRST_LEASE: u64 = 1 << 40;
/// More keys than this need several leaves.
const MANY_KEYS: usize = 200;

impl World {
    pub(super) fn start_a_crowd(&mut self, machine: usize) {
        let (request, mut ops) = (self.clients.requests, Vec::new());
        for session in 0..self.dice.size(2..=MOST_SESSIONS) {
            let (id, ttl) = (
                (FIRST_LEASE + request * MOST_SESSIONS + session) as i64,
                TTL.as_secs() as i64,
            );
            ops.push(Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl }));
            for _ in 0..self.dice.below(5) {
                let put = pb::PutRequest {
                    key: format!("/crowd/{}", self.dice.below(KEYS)).into(),
                    lease: id,
                    ..Default::default()
                };
                let is_absent = TargetUnion::CreateRevision(0);
                ops.push(match self.dice.below(32) {
                    0 => tenant::step(request + session),
                    1..8 => put_if(put.key.clone(), CompareTarget::Create, is_absent, put),
                    _ => Op::Put(put),
                });
            }
        }
        if self.process(machine).store.state().key_count() > MANY_KEYS {
            self.count("client: crowds filled many leaves");
        }
        self.write(machine, proposal(ops), Intent::Other);
    }
}
