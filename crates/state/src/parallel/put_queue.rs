//! Puts that have been decided and given their revisions, but are not in the keyspace yet.

use foldhash::{HashMap, HashSet};
use tidewater_wire::{LeaseId, Revision, pb};
use xxhash_rust::xxh3::xxh3_64;

use super::pool::{BatchSizes, Pool};
use crate::{
    Caller, Change,
    costs::cost,
    keys::{Keyspace, next_version},
    prefetch::{ahead, prefetch},
    tree::{Edit, Part, Routed},
};

/// A job asks for this much of each value ahead of its use. The processor finds the rest by itself.
const PREFETCHED_VALUE_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct PutQueue {
    puts: Vec<(pb::PutRequest, Revision)>,
    /// The most that the puts can add to the live bytes, which is if they replace nothing.
    bytes: u64,
    key_hashes: HashSet<u64>,
    /// Who has queued puts under each lease. It is kept only while authentication is on.
    lease_users: HashMap<LeaseId, Caller>,
}

struct Upsert<'a> {
    put: &'a pb::PutRequest,
    /// Copied from `put`, so that a job can ask for its bytes without waiting for that.
    key: &'a [u8],
    revision: Revision,
    change: Option<Change>,
}

impl PutQueue {
    pub fn len(&self) -> usize {
        self.puts.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// False only if no queued put has this key.
    pub fn may_write(&self, key: &[u8]) -> bool {
        self.key_hashes.contains(&xxh3_64(key))
    }

    pub fn user_of(&self, lease: LeaseId) -> Option<&Caller> {
        self.lease_users.get(&lease)
    }

    pub fn note_user(&mut self, lease: LeaseId, caller: &Caller) {
        self.lease_users
            .entry(lease)
            .or_insert_with(|| caller.clone());
    }

    pub fn push(&mut self, put: &pb::PutRequest, revision: Revision) {
        self.bytes += cost(&put.key, put.value.len());
        self.key_hashes.insert(xxh3_64(&put.key));
        self.puts.push((put.clone(), revision));
    }

    pub(super) fn flush(&mut self, keys: &mut Keyspace, pool: &Pool, changes: &mut Vec<Change>) {
        let mut upserts: Vec<_> = (self.puts.iter().zip(0..))
            .map(|((put, revision), order)| {
                Routed::later(
                    order,
                    Upsert {
                        put,
                        key: &put.key,
                        revision: *revision,
                        change: None,
                    },
                )
            })
            .collect();
        let job_count = pool.job_count(self.len() * BatchSizes::PUT_KEYS);
        let warm_leases =
            || (keys.leased).warm(self.puts.iter().map(|(put, _)| LeaseId(put.lease)));
        (keys.tree).edit_in_parts(&mut upserts, job_count, |jobs| {
            pool.run_beside(warm_leases, jobs)
        });
        let mut made = vec![None; self.len()];
        for Routed { order, edit, .. } in upserts {
            made[order as usize] = edit.change;
        }

        let before = changes.len();
        changes.reserve(self.len());
        let made = ahead(made.into_iter(), |made| {
            made.iter().for_each(Change::prefetch)
        });
        for ((put, revision), made) in self.puts.iter().zip(made) {
            let change = match made {
                Some(change) => {
                    keys.totals.count(&change);
                    change
                }
                // Its part of the tree was full.
                None => keys.put(&put.key, |old| next_version(put, old, *revision)),
            };
            keys.leased.follow(&change);
            changes.push(change);
        }
        keys.account_for(&changes[before..], None);
        self.puts.clear();
        self.key_hashes.clear();
        self.lease_users.clear();
        self.bytes = 0;
    }
}

impl Edit for Upsert<'_> {
    fn key(&self) -> &[u8] {
        self.key
    }

    fn prefetch(&self) {
        prefetch(self.key);
        prefetch(&self.put.value[..self.put.value.len().min(PREFETCHED_VALUE_BYTES)]);
    }

    fn make(&mut self, part: Part<'_>) {
        let mut record = None;
        let prev = part.upsert(self.key, |old| {
            record
                .insert(next_version(self.put, old, self.revision))
                .clone()
        });
        self.change = record
            .zip(prev)
            .map(|(record, prev)| Change { record, prev });
    }
}
