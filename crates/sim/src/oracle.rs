//! The one true log and history.
//!
//! The first node to call an entry committed defines it. The oracle checks that a majority really
//! has synced it, applies it to a state of its own, and from then on holds every node and every
//! answer to the result. Reads are checked against the list of changes, not against that state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Committed, Content, Entry, Membership, Origin, Position, Seq};
use tidewater_node::machine::{Recovery, Store};
use tidewater_state::{Change, Op, Proposal, Record, State};
use tidewater_wire::{ClusterId, KeyRange, LeaseId, LogIndex, NodeId, Revision, Term};

/// The most that a monotonic clock which jumps forward may take off a lease.
const JUMP_ALLOWANCE: Duration = Duration::from_millis(200);

/// The most that a key or a lease counts against the quota, beyond its own bytes.
const MOST_OVERHEAD_BYTES: u64 = 256;

/// The entry that a restored checkpoint stands for.
pub const RESTORED_ENTRY: Position = Position {
    term: Term(1),
    index: LogIndex(1),
};

#[derive(Clone, Default)]
pub struct Oracle {
    restored: Option<ClusterId>,
    /// The oracle of the cluster that a takeover has replaced with this one.
    pub predecessor: Option<Box<Self>>,
    /// What the cluster began with.
    pub first_state: State,
    /// The revision after each entry.
    revisions: BTreeMap<LogIndex, Revision>,
    retired: BTreeSet<NodeId>,
    /// Each entry, and the state's hash after it.
    log: Vec<(Committed, u64)>,
    state: State,
    founded: bool,
    pub membership: Membership,
    /// Of those that the operator asked for.
    pub changes_accepted: u64,
    /// A leader commits under this one until it knows that the change has committed.
    earlier_membership: Membership,
    changes: Vec<Change>,
    /// For each key, its records in order, tombstones included.
    versions: BTreeMap<Bytes, Vec<Record>>,
    /// The highest index of each term that each node has ever synced.
    synced: BTreeMap<(NodeId, Term), LogIndex>,
    leaders: BTreeMap<Term, NodeId>,
    last_seq: BTreeMap<Origin, Seq>,
    /// Every payload is unique, so these say what became of each request.
    applied: BTreeSet<Bytes>,
    refused: BTreeSet<Bytes>,
    /// The payloads that were applied when they might not fit within their quota.
    near_quota: BTreeSet<Bytes>,
    seen: Revision,
    live: BTreeSet<LeaseId>,
    /// Until when each lease has been promised, with when that was asked for, and when it expired.
    promised: BTreeMap<LeaseId, Vec<(Duration, Duration)>>,
    expired: BTreeMap<LeaseId, Duration>,
    clock_jumps: Vec<Duration>,
}

impl Oracle {
    /// Every restored folder may be lost before the founding, which then begins with nothing.
    pub fn expect_restore(&mut self, cluster: ClusterId) {
        self.restored = Some(cluster);
    }

    /// From now on it follows the cluster that a takeover founds.
    pub fn begin_successor(&mut self) {
        self.predecessor = Some(std::mem::take(self).into());
    }

    /// The revision after the last committed entry that the node has synced.
    pub fn revision_synced_by(&self, node: NodeId) -> Revision {
        let mut newest_first = self.revisions.iter().rev();
        let synced = newest_first.find(|(index, _)| self.has_synced(node, **index));
        synced.map_or(self.first_state.revision(), |(_, revision)| *revision)
    }

    pub fn was_restored(&self) -> bool {
        self.restored.is_some()
    }

    pub fn has_retired(&self, incarnation: NodeId) -> bool {
        self.retired.contains(&incarnation)
    }

    pub fn is_founded(&self) -> bool {
        self.founded
    }

    /// Whether the node has ever synced this committed entry.
    pub fn has_synced(&self, node: NodeId, index: LogIndex) -> bool {
        let entry = (index.0 as usize)
            .checked_sub(1)
            .and_then(|at| self.log.get(at));
        entry.is_none_or(|(entry, _)| self.synced.get(&(node, entry.position.term)) >= Some(&index))
    }

    /// What clients wrote in the entries after this one.
    pub fn payloads_after(&self, index: LogIndex) -> impl Iterator<Item = (LogIndex, &Bytes)> {
        let entries = self.log.iter().skip(index.0 as usize);
        entries.flat_map(|(entry, _)| {
            (entry.batches.iter()).filter_map(|batch| match &batch.content {
                Content::Payload(payload) => Some((entry.position.index, payload)),
                _ => None,
            })
        })
    }

    pub fn committed(&self) -> LogIndex {
        LogIndex(self.log.len() as u64)
    }

    pub fn revision(&self) -> Revision {
        self.state.revision()
    }

    pub fn compacted(&self) -> Revision {
        self.state.compact_revision()
    }

    pub fn leases(&self) -> usize {
        self.live.len()
    }

    pub fn expiries(&self) -> u64 {
        self.expired.len() as u64
    }

    pub fn elections(&self) -> usize {
        self.leaders.len()
    }

    /// The highest revision that any client has been told of.
    pub fn seen(&self) -> Revision {
        self.seen
    }

    pub fn note_seen(&mut self, revision: Revision) {
        assert!(
            revision <= self.revision(),
            "P3: a client was told of uncommitted revision {revision}"
        );
        self.seen = self.seen.max(revision);
    }

    pub fn note_start(&mut self, recovery: &Recovery) {
        if !std::mem::replace(&mut self.founded, true) {
            self.state = recovery.store.state().clone();
            self.membership = recovery.recovered.membership.clone();
            self.earlier_membership = self.membership.clone();
            self.restored
                .take_if(|cluster| *cluster != recovery.store.cluster);
            self.first_state = self.state.clone();
            if self.predecessor.is_some() {
                let leased = self.state.records_from(0).filter(|it| it.lease().0 != 0);
                let versions =
                    leased.map(|it| (Bytes::copy_from_slice(it.key()), vec![it.clone()]));
                self.versions.extend(versions);
            }
            if self.restored.is_some() || self.predecessor.is_some() {
                let Position { term, index } = RESTORED_ENTRY;
                let data = Bytes::new();
                let entry = Committed::decode(&Entry { term, index, data }).expect("it is empty");
                self.log.push((entry, self.state.hash()));
            }
        }
        assert_eq!(
            recovery.recovered.membership.lineage, self.membership.lineage,
            "P9: a second cluster was founded"
        );
        // A write that the crash cut short may have reached the disk all the same.
        self.note_synced(recovery.store.id, recovery.recovered.terms.clone());
    }

    pub fn note_synced(&mut self, node: NodeId, entries: Vec<Position>) {
        for Position { term, index } in entries {
            let highest = self.synced.entry((node, term)).or_default();
            *highest = index.max(*highest);
        }
    }

    pub fn note_leader(&mut self, term: Term, node: NodeId) {
        let first = *self.leaders.entry(term).or_insert(node);
        assert_eq!(first, node, "P1: term {term} has two leaders");
    }

    pub fn note_committed(&mut self, entry: &Committed, now: Duration) {
        let Position { term, index } = entry.position;
        if let Some((first, _)) = self.log.get(index.0 as usize - 1) {
            let was = first.position.term;
            return assert!(
                first == entry,
                "P1: entry {index} committed in term {was}, and again in {term}"
            );
        }
        assert_eq!(index, self.committed().next(), "P2: an entry was skipped");
        let is_durable = |members: &Membership| {
            let holders = members
                .voters()
                .filter(|id| self.synced.get(&(*id, term)) >= Some(&index));
            holders.count() >= members.majority()
        };
        assert!(
            is_durable(&self.membership) || is_durable(&self.earlier_membership),
            "P3: entry {index} was committed before a majority had synced it"
        );
        self.apply(entry, now);
        self.revisions.insert(index, self.state.revision());
        self.log.push((entry.clone(), self.state.hash()));
    }

    fn apply(&mut self, entry: &Committed, now: Duration) {
        let mut changes = Vec::new();
        if let Some(seed) = entry.seed {
            self.state
                .begin_lineage(self.membership.lineage, &seed.secret);
            self.state.skip_towards(seed.time);
        }
        self.state.pass_time(entry.advance, entry.grace);
        for batch in &entry.batches {
            let before = self.last_seq.insert(batch.origin, batch.seq);
            assert!(
                before < Some(batch.seq) || batch.origin == Origin::default(),
                "P4: a batch was repeated or reordered"
            );
            match &batch.content {
                Content::Payload(payload) => self.apply_payload(payload, &mut changes),
                Content::Membership(membership) => {
                    assert_eq!(
                        membership.version,
                        self.membership.version + 1,
                        "changes of membership crossed"
                    );
                    let seats = self.membership.members.keys();
                    self.retired
                        .extend(seats.filter(|id| !membership.members.contains_key(id)));
                    self.changes_accepted += u64::from(batch.origin != Origin::default());
                    self.earlier_membership =
                        std::mem::replace(&mut self.membership, membership.clone());
                }
                Content::Refused(_) => {}
            }
        }
        self.keeping_read_only(|state| while state.expire_next(&mut changes) {});
        let expired: Vec<_> = self
            .live
            .extract_if(.., |id| self.state.lease_ttl(*id).is_none())
            .collect();
        for id in expired {
            self.expired.insert(id, now);
            self.check_lease(id);
        }
        for change in changes {
            let last = self
                .changes
                .last()
                .map_or(self.first_state.revision(), |last| {
                    last.record.mod_revision()
                });
            let revision = change.record.mod_revision();
            assert!(
                revision == last || revision == last.next(),
                "P2: revision {revision} follows {last}"
            );
            let key = Bytes::copy_from_slice(change.record.key());
            self.versions
                .entry(key)
                .or_default()
                .push(change.record.clone());
            self.changes.push(change);
        }
    }

    fn apply_payload(&mut self, payload: &Bytes, changes: &mut Vec<Change>) {
        assert!(
            self.applied.insert(payload.clone()),
            "P4: a request was applied twice"
        );
        assert!(
            !self.refused.contains(payload),
            "P3: a refused request was applied"
        );
        let proposal = Proposal::decode(payload.clone()).expect("a client encoded it");
        let terms = proposal.terms();
        let most_added =
            payload.len() as u64 + MOST_OVERHEAD_BYTES * proposal.commands.len() as u64;
        if self.state.live_bytes() + most_added > terms.quota_bytes {
            self.near_quota.insert(payload.clone());
        }
        for lease in proposal.renewals {
            self.state.renew(lease, terms);
        }
        for command in proposal.commands {
            match &command.op {
                _ if self.state.is_read_only() => {}
                Op::LeaseGrant(grant) => _ = self.live.insert(LeaseId(grant.id)),
                Op::LeaseRevoke(revoke) => _ = self.live.remove(&LeaseId(revoke.id)),
                _ => {}
            }
            let limit = match &command.op {
                Op::Put(put) if put.lease == 0 => terms.quota_bytes,
                _ => terms.quota_bytes + terms.reserve_bytes,
            };
            let before = self.state.live_bytes();
            // A command that fails, such as a put under a lease that has ended, changes nothing.
            self.keeping_read_only(|state| drop(state.apply(command, terms, false, changes)));
            assert!(
                self.state.live_bytes() <= before.max(limit),
                "the store grew past its quota"
            );
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    fn keeping_read_only(&mut self, step: impl FnOnce(&mut State)) {
        let exported = |it: &State| (it.revision(), it.compact_revision(), it.lease_count());
        let before = self.state.is_read_only().then(|| exported(&self.state));
        step(&mut self.state);
        assert!(
            before.is_none_or(|before| before == exported(&self.state)),
            "the store changed in read-only mode"
        );
    }

    pub fn was_near_quota(&self, payload: &Bytes) -> bool {
        self.near_quota.contains(payload)
    }

    pub fn note_refused(&mut self, payload: Bytes) {
        assert!(
            !self.applied.contains(&payload),
            "P3: a request that was applied was refused"
        );
        self.refused.insert(payload);
    }

    pub fn note_clock_jump(&mut self, now: Duration) {
        self.clock_jumps.push(now);
    }

    pub fn note_promise(&mut self, lease: LeaseId, sent: Duration, until: Duration) {
        let promised = self.promised.entry(lease).or_default();
        // A promise that was asked for later is excused fewer jumps, so it counts even if it is shorter.
        promised.retain(|&(other_until, other_sent)| other_until > until || other_sent > sent);
        promised.push((until, sent));
        self.check_lease(lease);
    }

    /// Until when any holder may count on its lease.
    pub fn last_promise(&self) -> Duration {
        let promises = self.promised.values().flatten();
        promises.map(|(until, _)| *until).max().unwrap_or_default()
    }

    fn check_lease(&self, lease: LeaseId) {
        let Some(expired) = self.expired.get(&lease) else {
            return;
        };
        for &(promised, sent) in self.promised.get(&lease).into_iter().flatten() {
            let jumps = self
                .clock_jumps
                .iter()
                .filter(|at| (sent..=*expired).contains(*at))
                .count();
            assert!(
                *expired + JUMP_ALLOWANCE * jumps as u32 >= promised,
                "P7: lease {lease} expired at {expired:?}, promised until {promised:?}"
            );
        }
    }

    pub fn check_state(&self, store: &Store) {
        let index = store.applied();
        if let Some(at) = index.0.checked_sub(1) {
            let expected = self.log.get(at as usize).map(|(_, hash)| *hash);
            assert_eq!(
                Some(store.state().hash()),
                expected,
                "P2: a node's state differs at entry {index}"
            );
        }
    }

    /// The live records in `range` as of `revision`, in key order.
    pub fn records_at<'a>(
        &'a self,
        range: &'a KeyRange,
        revision: Revision,
    ) -> impl Iterator<Item = &'a Record> {
        let keys = self.versions.iter().filter(|(key, _)| range.contains(key));
        keys.filter_map(move |(_, versions)| {
            let known = versions.partition_point(|record| record.mod_revision() <= revision);
            versions[..known]
                .last()
                .filter(|record| !record.is_tombstone())
        })
    }

    /// The changes to `range` that come after `revision`.
    pub fn changes_after<'a>(
        &'a self,
        range: &'a KeyRange,
        revision: Revision,
    ) -> impl Iterator<Item = &'a Change> {
        let start = self
            .changes
            .partition_point(|change| change.record.mod_revision() <= revision);
        self.changes[start..]
            .iter()
            .filter(|change| range.contains(change.record.key()))
    }
}
