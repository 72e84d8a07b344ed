//! Making a state outside the log, for an import from etcd or a restore from a backup.

use std::{collections::BTreeMap, time::Duration};

use tidewater_wire::{LeaseId, Revision, authpb};

use crate::{
    Auth, Change, MIN_TTL, Record, Rules, State,
    auth::AuthSettings,
    costs::SESSION_TTL,
    lease::millis_up,
    queue::EmptyCandidates,
    queues::parse_lease,
    tenants::{Grantees, Owners},
};

/// The first state of a new cluster. It has no members and no alarms, and every lease has its
/// full TTL left when grants begin.
#[derive(Clone, Default)]
pub struct Builder {
    /// Without leases, which join their keys at the end.
    state: State,
    ttls: BTreeMap<LeaseId, i64>,
    /// Both by the leases' former ids.
    owners: Owners,
    grantees: Grantees,
    /// By new id, of the leases that have been renamed.
    former_ids: BTreeMap<LeaseId, LeaseId>,
}

impl From<State> for Builder {
    /// Starts from a backup's state.
    fn from(mut old: State) -> Self {
        old.forget_token_secret();
        let certificates = old.barred_certificates();
        Self {
            ttls: old
                .leases
                .iter()
                .map(|(id, lease)| (id, lease.ttl))
                .collect(),
            owners: old.leases.owners,
            grantees: old.leases.grantees,
            former_ids: BTreeMap::new(),
            state: State {
                keys: old.keys.only_records(),
                auth: old.auth,
                revision: old.revision,
                compacted: old.compacted,
                longest_lock_ttl: old.longest_lock_ttl,
                certificates,
                ..State::default()
            },
        }
    }
}

impl Builder {
    pub fn revision(&self) -> Revision {
        self.state.revision
    }

    pub fn lease_count(&self) -> usize {
        self.ttls.len()
    }

    /// The longest TTL among the leases and the locks that were ever taken, in seconds, or 0.
    pub fn longest_ttl(&self) -> i64 {
        (self.ttls.values().copied()).fold(self.state.longest_lock_ttl, i64::max)
    }

    /// Replays a put or a tombstone with its original numbers. One key's versions must come in
    /// order. Returns the change, for history.
    pub fn replay(&mut self, record: Record) -> Change {
        self.advance_to(record.mod_revision());
        if record.is_tombstone() {
            let prev = self.state.keys.remove(record.key());
            Change { record, prev }
        } else {
            self.state.keys.put(record.key(), |_| record.clone())
        }
    }

    /// Puts the keys, the revision, its dates and the quiet spans back as they were in `earlier`, for a
    /// takeover.
    ///
    /// A state remembers the revisions that only one import, restore or takeover skipped. So history
    /// from before an earlier jump is compacted, or a watch from inside that jump would be accepted.
    pub fn rewind_keys(&mut self, earlier: &State) {
        let state = &mut self.state;
        state.keys = earlier.keys.clone().only_records();
        state.revision = earlier.revision;
        state.compacted = earlier.compacted.max(earlier.skipped.end);
        state.chronicle = earlier.chronicle.clone();
        state.chronicle.note_ignorance(earlier.revision.next());
        state.quiet_spans = earlier.quiet_spans.clone();
    }

    /// Raises the revision to at least `revision`.
    pub fn advance_to(&mut self, revision: Revision) {
        self.state.revision = self.state.revision.max(revision);
    }

    /// Raises the revision to the time of an import or a restore, and notes where that was.
    pub fn begin_epoch(&mut self, revision: Revision) {
        self.advance_to(revision);
        self.state.epoch = revision;
    }

    /// Notes when the import or restore began, since 1970, for [`State::skip_towards`].
    pub fn date_epoch(&mut self, time: Duration) {
        self.state.epoch_micros = (time.as_micros() as i64).max(1);
    }

    /// Marks everything before `revision` compacted, raising the store's revision to it if it is
    /// lower. This is a restore's jump.
    pub fn compact_to(&mut self, revision: Revision) {
        self.advance_to(revision);
        self.state.compacted = self.state.compacted.max(revision);
    }

    /// Raises the revision to `revision`, keeps the past, and marks what lies between as lost. This
    /// is an import's jump.
    pub fn skip_to(&mut self, revision: Revision) {
        self.state.skipped = self.state.revision.next()..revision;
        self.begin_epoch(revision);
    }

    /// Replaces all leases with these ids and TTLs in seconds.
    pub fn set_leases(&mut self, leases: impl IntoIterator<Item = (LeaseId, i64)>) {
        self.ttls = leases.into_iter().filter(|(id, _)| id.0 != 0).collect();
    }

    /// For etcd's keys and leases, which do not say what was taken as a lock. Any lease of a session's
    /// length may have been, and so may a longer one that a key is named after.
    pub fn note_possible_locks(&mut self) {
        let names_its_lease = |record: &&Record| {
            let name = record.key().rsplit(|byte| *byte == b'/').next();
            name.and_then(|it| parse_lease(str::from_utf8(it).ok()?)) == Some(record.lease())
        };
        let records = self.state.keys.tree.iter();
        let named = records
            .filter(names_its_lease)
            .filter_map(|it| self.ttls.get(&it.lease()));
        let short = self.ttls.values().filter(|ttl| **ttl <= SESSION_TTL);
        self.state.longest_lock_ttl = short
            .chain(named)
            .max()
            .map_or(0, |ttl| SESSION_TTL.min(*ttl));
    }

    /// The lease `id` belongs to the user who had the lease `former`.
    pub fn note_former_id(&mut self, id: LeaseId, former: LeaseId) {
        self.former_ids.insert(id, former);
    }

    /// Replaces the access rules with etcd's.
    pub fn set_auth(
        &mut self,
        enabled: bool,
        revision: u64,
        users: impl IntoIterator<Item = authpb::User>,
        roles: impl IntoIterator<Item = authpb::Role>,
    ) {
        let mut auth = Auth::default();
        auth.settings = AuthSettings {
            enabled,
            revision: revision.max(1),
            ..AuthSettings::default()
        };
        users
            .into_iter()
            .for_each(|user| auth.put_user(user.into()));
        roles.into_iter().for_each(|role| auth.put_role(role));
        self.state.auth = auth;
    }

    /// Has the cluster [follow](crate::moving) the etcd whose snapshot this is. Set the access rules first.
    pub fn follow(&mut self, etcd_cluster: u64) {
        self.state.begin_move(etcd_cluster);
    }

    /// Refuses new leases and new leased keys until the cluster has run for `hold`, so that
    /// holders whom a backup does not know have lapsed before anyone takes their place.
    /// Leases last that much longer, since their owners can take no new ones meanwhile.
    pub fn hold_grants(&mut self, hold: Duration) {
        // A hold also marks the state as restored, so one of no length is saved as one that is over.
        self.state.leases.clock_ms = hold.is_zero().into();
        self.state.grants_from_ms = millis_up(hold).max(1);
    }

    /// A key whose lease is unknown was about to be deleted, so that lease gets the shortest TTL.
    /// Lease ids and the signing secret wait for [`State::begin_lineage`].
    pub fn finish(mut self) -> State {
        let hold = self.state.grants_held();
        if self.state.grants_from_ms > 0 {
            let longest = self.ttls.values().copied().fold(0, i64::max);
            self.state.inherited_ttl_ms = longest.unsigned_abs().saturating_mul(1000);
        }
        let State { keys, leases, .. } = &mut self.state;
        for (id, ttl) in self.ttls {
            leases.grant(id, ttl, hold, Rules::Original);
            keys.leased.add_lease(id);
            let former = *self.former_ids.get(&id).unwrap_or(&id);
            if let Some(user) = self.owners.of(former) {
                leases.owners.note(id, user);
            }
            if let Some(grantee) = self.grantees.of(former) {
                leases.grantees.set(id, grantee.clone());
            }
        }
        for record in keys.tree.iter() {
            if !keys.leased.attach(record) {
                leases.grant(record.lease(), MIN_TTL, Duration::ZERO, Rules::Original);
                keys.leased.add_lease(record.lease());
                keys.leased.attach(record);
            }
        }
        self.state.empty_candidates = EmptyCandidates::unknown_through(self.state.revision);
        self.state.count_usage();
        self.state
    }
}
