//! Ending many leases at once, in two rounds of jobs.
//!
//! | Round | The calling thread, before it joins the others | The other threads |
//! |---|---|---|
//! | 1 | Removes the leases from the lease table | Make tombstones, and route each key to its subtree |
//! | 2 | Counts and publishes the deletions, and finds the next batch's leases | Take the keys out of their subtrees |

use tidewater_wire::{LeaseId, Revision};

use super::{
    Expired,
    pool::{Job, Pool},
};
use crate::{
    Cause, Change, Record, State, Sweep,
    expiry::is_large,
    keys::{Keyspace, Totals},
    tenants::ByteGrowth,
    tree::{Edit, Part, Routed, Tree},
};

/// The cache misses of this many leases' keys overlap.
const OVERLAPPED_LEASES: usize = 16;

/// Takes a key out of the tree. The record is dropped by the thread that does so, which has it cached.
struct Removal(Option<Record>);

/// What one job of the first round makes.
#[derive(Default)]
struct Deletions {
    changes: Vec<Change>,
    removals: Vec<Routed<Removal>>,
    totals: Totals,
    tenants_bytes: ByteGrowth,
}

impl State {
    pub(super) fn expire_in_parallel(
        &mut self,
        pool: &Pool,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
        publish: impl FnOnce(Vec<Change>) + Send,
    ) -> Expired {
        let (ids, mut ended) = self.take_due(pool.sizes.max_keys, pool.sizes.max_keys);
        let small = ended.len() - usize::from(ended.last().is_some_and(is_large));
        let keys = ended[..small].iter().map(Tree::len).sum();
        if keys < pool.sizes.min_keys {
            self.end_taken(&ids, ended, changes, sweep);
        } else {
            let large = ended.split_off(small);
            let deletions = self.make_deletions(&ids[..small], ended, pool.job_count(keys), pool);
            self.remove_in_parallel(deletions, small, pool, std::mem::take(changes), publish);
            self.end_taken(&ids[small..], large, changes, sweep);
        }
        Expired {
            leases: ids.len(),
            keys,
        }
    }

    fn make_deletions(
        &mut self,
        ids: &[LeaseId],
        mut ended: Vec<Tree>,
        job_count: usize,
        pool: &Pool,
    ) -> Vec<Deletions> {
        ended.retain(|keys| keys.len() > 0);
        self.chronicle
            .note_cause(self.revision.next(), Cause::Expired);
        let per_job = ended.len().div_ceil(job_count);
        let mut results = Vec::new();
        results.resize_with(ended.len().div_ceil(per_job), Deletions::default);
        let (keyspace, mut ended) = (&self.keys, ended.into_iter());
        let jobs = results.iter_mut().map(|result| -> Job {
            let leases: Vec<_> = ended.by_ref().take(per_job).collect();
            let before = self.revision;
            self.revision.0 += leases.len() as i64;
            Box::new(move || *result = Deletions::of(leases, before, keyspace))
        });
        // With these two taken out, each of the three tables can be left to another thread.
        let mut owners = std::mem::take(&mut self.leases.owners);
        let mut grantees = std::mem::take(&mut self.leases.grantees);
        let of_users: [Job; 2] = [
            Box::new(|| grantees.forget_all(ids)),
            Box::new(|| owners.forget_all(ids)),
        ];
        let jobs = of_users.into_iter().chain(jobs).collect();
        pool.run_beside(|| self.leases.remove_all(ids), jobs);
        (self.leases.owners, self.leases.grantees) = (owners, grantees);
        results
    }

    fn remove_in_parallel(
        &mut self,
        mut deletions: Vec<Deletions>,
        lease_count: usize,
        pool: &Pool,
        mut changes: Vec<Change>,
        publish: impl FnOnce(Vec<Change>) + Send,
    ) {
        let (keys, leases) = (&mut self.keys, &mut self.leases);
        let count = deletions.iter().map(|it| it.removals.len()).sum();
        let mut removals = Vec::with_capacity(count);
        for some in &mut deletions {
            keys.totals.subtract_all(some.totals);
            keys.usage
                .note_bytes(std::mem::take(&mut some.tenants_bytes));
            removals.append(&mut some.removals);
        }
        let account_and_publish = || {
            let before = changes.len();
            changes.reserve(count);
            deletions
                .into_iter()
                .for_each(|some| changes.extend(some.changes));
            keys.usage.note_leases(&changes[before..], None);
            keys.owners
                .forget_replaced(&changes[before..], None, &keys.leased);
            publish(changes);
            let next = leases.prepare_due(lease_count);
            drop(keys.leased.of_all(next.into_iter()));
        };
        keys.tree
            .edit_in_parts(&mut removals, pool.job_count(count), |jobs| {
                pool.run_beside(account_and_publish, jobs)
            });
    }
}

impl Deletions {
    /// Each lease takes one of the revisions after `revision`.
    fn of(leases: Vec<Tree>, mut revision: Revision, keyspace: &Keyspace) -> Self {
        let count = leases.iter().map(Tree::len).sum();
        let mut deletions = Self {
            changes: Vec::with_capacity(count),
            removals: Vec::with_capacity(count),
            ..Self::default()
        };
        for leases in leases.chunks(OVERLAPPED_LEASES) {
            Tree::warm_small(leases.iter());
            for keys in leases {
                revision = revision.next();
                for record in keys.iter() {
                    deletions.totals.add(record);
                    deletions
                        .changes
                        .push(Change::deletion(record.clone(), revision));
                    deletions
                        .removals
                        .push(keyspace.tree.route(0, Removal(Some(record.clone()))));
                }
            }
        }
        deletions.tenants_bytes = keyspace.usage.measure_bytes(&deletions.changes, None);
        deletions
    }
}

impl Edit for Removal {
    fn key(&self) -> &[u8] {
        self.0.as_ref().expect("it has not been made").key()
    }

    fn prefetch(&self) {
        self.0.iter().for_each(Record::prefetch);
    }

    fn make(&mut self, part: Part<'_>) {
        let record = self.0.take().expect("it is made once");
        part.remove(&record)
            .expect("a lease's keys are in the tree");
    }
}
