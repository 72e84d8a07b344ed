//! Ending leases. Each one that has keys takes one revision, with its deletions in key order.

use tidewater_wire::LeaseId;

use crate::{Cause, Change, State, Sweep, tree::Tree};

/// How much of an expiry is done at a time, while readers wait.
const EXPIRY_LEASES: usize = 16;
/// A lease with this many keys by itself is large, and is swept.
const EXPIRY_KEYS: usize = 128;
/// The cache misses of this many leases' lookups overlap.
const LOOKUP_LEASES: usize = 64;

pub(crate) fn is_large(keys: &Tree) -> bool {
    keys.len() >= EXPIRY_KEYS
}

impl State {
    /// The shortest TTL that any present lease was granted for.
    pub fn shortest_ttl(&self) -> Option<std::time::Duration> {
        self.leases.shortest_ttl()
    }

    /// Whether a lease ends in the next 2 to 3 s whose holder may mean to renew it only now, as etcd's
    /// C++ client does. One that has been renewing within half of its TTL does not.
    pub fn awaits_late_renewal(&self) -> bool {
        self.leases.awaits_late_renewal()
    }

    /// Ends the lease that is longest overdue, in one revision. False if none is due.
    pub fn expire_next(&mut self, changes: &mut Vec<Change>) -> bool {
        let mut sweep = None;
        let ended = self.expire(1, changes, &mut sweep);
        changes.extend(sweep.iter().flat_map(Sweep::changes));
        ended > 0
    }

    /// Does what some calls of [`State::expire_next`] would, at less cost, and returns how many.
    /// 0 if no lease is due. If the last is large, its revision goes in `sweep`, which must be
    /// empty before.
    pub fn expire_some(&mut self, changes: &mut Vec<Change>, sweep: &mut Option<Sweep>) -> usize {
        self.expire(EXPIRY_LEASES, changes, sweep)
    }

    fn expire(
        &mut self,
        max: usize,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
    ) -> usize {
        let (ids, ended) = self.take_due(max, EXPIRY_KEYS);
        self.end_taken(&ids, ended, changes, sweep);
        ids.len()
    }

    /// Ends leases that [`State::take_due`] chose.
    pub(crate) fn end_taken(
        &mut self,
        ids: &[LeaseId],
        ended: Vec<Tree>,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
    ) {
        ended.iter().for_each(Tree::prefetch);
        self.leases.remove_all(ids);
        let before = changes.len();
        self.delete_leased(ended, Cause::Expired, changes, sweep);
        self.keys.account_for(&changes[before..], sweep.as_ref());
    }

    /// Chooses up to `max_leases` overdue leases, the longest overdue first, and takes each one's list
    /// of keys. It stops once they have `enough_keys`, and a large lease can only be the last. The
    /// caller must remove the leases and delete their keys.
    pub(crate) fn take_due(
        &mut self,
        max_leases: usize,
        enough_keys: usize,
    ) -> (Vec<LeaseId>, Vec<Tree>) {
        // The entry that begins the mode may also have made some overdue.
        let mut is_full = self.is_read_only();
        let (mut ids, mut ended, leased) = (Vec::new(), Vec::new(), &mut self.keys.leased);
        let mut key_count = 0;
        while !is_full && ids.len() < max_leases {
            let wanted = LOOKUP_LEASES.min(max_leases - ids.len());
            let take = |due: &[LeaseId]| {
                drop(leased.of_all(due.iter().copied()));
                let before = ids.len();
                for &id in due {
                    let keys = leased.remove_lease(id).expect("the lease exists");
                    key_count += keys.len();
                    is_full = key_count >= enough_keys || is_large(&keys);
                    ids.push(id);
                    ended.push(keys);
                    if is_full {
                        break;
                    }
                }
                ids.len() - before
            };
            if !self.leases.offer_due(wanted, take) {
                break;
            }
        }
        (ids, ended)
    }

    /// Deletes the keys of leases that have been removed, in one revision for each that has any.
    pub(crate) fn delete_leased(
        &mut self,
        mut ended: Vec<Tree>,
        cause: Cause,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
    ) {
        if ended.iter().any(|keys| keys.len() > 0) {
            self.chronicle.note_cause(self.revision.next(), cause);
        }
        let large = ended.pop_if(|keys| is_large(keys));
        if !ended.is_empty() {
            self.bury_leased(&ended, changes);
        }
        *sweep = large.map(|keys| self.sweep_leased(keys));
    }

    fn bury_leased(&mut self, ended: &[Tree], changes: &mut Vec<Change>) {
        let mut removed = self.keys.tree.remove_all(ended.iter()).into_iter();
        for keys in ended.iter().filter(|keys| keys.len() > 0) {
            self.revision = self.revision.next();
            for prev in removed.by_ref().take(keys.len()) {
                self.keys.totals.subtract(&prev);
                changes.push(Change::deletion(prev, self.revision));
            }
        }
    }

    fn sweep_leased(&mut self, keys: Tree) -> Sweep {
        let (removed, totals) = self.keys.tree.remove_subset(&keys);
        self.keys.totals.subtract_all(totals);
        self.revision = self.revision.next();
        Sweep {
            revision: self.revision,
            earlier: Vec::new(),
            later: Vec::new(),
            removed,
            bytes: totals.bytes,
            _leased: Some(keys),
        }
    }
}
