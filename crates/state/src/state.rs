//! The state, and everything that reads it.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use prost::Message;
use tidewater_wire::{KeyRange, LeaseId, NodeId, Revision, Status, errors, pb};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    Auth, Body, Caller, Chronicle, ListCache, Past, Record, Reply,
    auth::Access,
    chosen::ChosenIds,
    costs::LEASE_BYTES,
    keys::Keyspace,
    lease::Leases,
    range::{self, Budget, key_range},
    repeats::Repeats,
    tree::Tree,
};

/// Everything that the log determines. A clone is a snapshot and costs a few pointers.
///
/// The three large parts are the keyspace, the lease table and the access rules. None of them refers
/// to another, so different threads can change them at once.
///
/// Every lease that a key names exists, and lists that key.
#[derive(Clone)]
pub struct State {
    pub(crate) keys: Keyspace,
    pub(crate) leases: Leases,
    pub(crate) auth: Auth,
    pub(crate) revision: Revision,
    pub(crate) compacted: Revision,
    /// The revisions that an import or a restore passed over. Another cluster may have used them for
    /// changes that are lost, so whoever names one must start afresh.
    pub(crate) skipped: Range<Revision>,
    /// The revisions that an import passed over before it created the leased keys again. It is
    /// saved but not hashed.
    pub(crate) skipped_earlier: Range<Revision>,
    /// The time of the import or restore, in microseconds since 1970. Zero if that was before
    /// format 4. It is saved but not hashed.
    pub(crate) epoch_micros: i64,
    /// The revision to which an import or a restore jumped. Zero if it did so before format 3.
    pub(crate) epoch: Revision,
    /// The longest TTL under which a lock may ever have been taken, up to that of a session, for a
    /// restore to wait out. It is saved but not hashed, and no command depends on it.
    pub(crate) longest_lock_ttl: i64,
    pub(crate) chosen: ChosenIds,
    pub(crate) repeats: Repeats,
    /// Until the lease clock reaches this, no lease or lock is granted. An import or a restore sets it.
    pub(crate) grants_from_ms: u64,
    /// The longest TTL among the leases that were inherited then. It is saved but not hashed, and is zero
    /// if that was before format 6.
    pub(crate) inherited_ttl_ms: u64,
    /// Odd in [read-only mode](crate::read_only).
    pub(crate) read_only_switches: u64,
    /// See [`crate::moving`].
    pub(crate) moving: tidewater_wire::operatorpb::MoveState,
    /// Sorted by id.
    pub(crate) members: Arc<Vec<pb::Member>>,
    /// Only in a backup: see [`State::peer_urls`]. It is saved but not hashed.
    pub(crate) peer_urls: Vec<String>,
    /// Saved but not hashed, or 0.4.0, which skips them, would call a backup damaged.
    pub(crate) certificates: crate::Certificates,
    pub(crate) alarms: Arc<Vec<pb::AlarmMember>>,
    pub(crate) chronicle: Chronicle,
    /// Saved but not hashed. No command depends on them.
    pub(crate) quiet_spans: crate::QuietSpans,
    pub(crate) withdrawals: crate::queue::Withdrawals,
    /// The revision at which `withdrawals` last lost an entry, or was emptied by loading a checkpoint.
    /// It is neither hashed nor saved.
    pub(crate) withdrawals_forgotten_at: Revision,
    pub(crate) empty_candidates: crate::queue::EmptyCandidates,
    /// Neither hashed nor saved.
    pub(crate) effort: Effort,
    /// Only an edge's state has one. It lacks the keys of all other ranges.
    pub(crate) coverage: Option<crate::coverage::Coverage>,
}

/// The work of commands that neither their length nor the number of their changes shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// Keys that were looked at, or other work that took as long.
    pub keys: usize,
    /// Of values that puts kept, and so copied.
    pub kept_bytes: usize,
}

impl Default for State {
    fn default() -> Self {
        Self {
            keys: Keyspace::default(),
            leases: Leases::default(),
            auth: Auth::default(),
            revision: Revision(1),
            compacted: Revision(-1),
            skipped: Range::default(),
            skipped_earlier: Range::default(),
            epoch_micros: 0,
            epoch: Revision(0),
            longest_lock_ttl: 0,
            chosen: ChosenIds::default(),
            repeats: Repeats::default(),
            grants_from_ms: 0,
            inherited_ttl_ms: 0,
            read_only_switches: 0,
            moving: Default::default(),
            members: Arc::default(),
            peer_urls: Vec::new(),
            certificates: Default::default(),
            alarms: Arc::default(),
            chronicle: Chronicle::default(),
            quiet_spans: Default::default(),
            withdrawals: Arc::default(),
            withdrawals_forgotten_at: Revision(0),
            empty_candidates: Default::default(),
            effort: Effort::default(),
            coverage: None,
        }
    }
}

impl State {
    /// An empty store. `seed` decides which lease ids it picks unless [`State::begin_lineage`]
    /// follows, which it does not in a log of format 1. All nodes must pass the same one.
    pub fn new(seed: u64) -> Self {
        let mut state = Self::default();
        state.leases.seed(seed);
        state
    }

    /// Applies a lineage's first entry, which must carry both arguments, freshly drawn.
    ///
    /// Flags and files repeat when a cluster is founded again, restored or imported twice. A client
    /// left over from the other cluster must neither renew a stranger's lease here, nor be let in
    /// with its login token. Lease ids give `lineage` away, so `token_secret` must not follow
    /// from it.
    pub fn begin_lineage(&mut self, lineage: u64, token_secret: &[u8]) {
        self.leases.pick_from(lineage);
        if self.auth.enabled() {
            self.auth.settings.token_secret = token_secret.to_vec();
        }
    }

    /// For a state that leaves its cluster. No token passes until [`State::begin_lineage`].
    pub fn forget_token_secret(&mut self) {
        self.auth.settings.token_secret.clear();
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// The oldest revision that can be read or watched from; -1 if never compacted.
    pub fn compact_revision(&self) -> Revision {
        self.compacted
    }

    /// What counts against the quota: live keys and leases, with a fixed overhead for each.
    pub fn live_bytes(&self) -> u64 {
        self.keys.totals.bytes + self.leases.len() as u64 * LEASE_BYTES
    }

    pub fn key_count(&self) -> usize {
        self.keys.tree.len()
    }

    pub fn lease_count(&self) -> usize {
        self.leases.len()
    }

    /// Whether a lease that came due now could be put off by a reprieve.
    pub fn is_reprieving(&self) -> bool {
        self.leases.now_ms() < self.leases.grace.reprieve_ends_ms
    }

    /// How long the lease clock has run since the cluster was founded.
    pub fn lease_clock(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.leases.now_ms())
    }

    /// Whether anything waits for the lease clock, so that an idle leader must log ticks. Login
    /// tokens expire by it too, and a restore's hold ends by it.
    pub fn needs_ticks(&self) -> bool {
        self.auth.enabled() || self.leases.len() > 0 || self.awaits_lost_waiters()
    }

    /// How much longer a restored cluster grants no lease or lock.
    pub fn grants_held(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.grants_from_ms.saturating_sub(self.leases.now_ms()))
    }

    pub fn chronicle(&self) -> &Chronicle {
        &self.chronicle
    }

    /// Dates the revisions that follow. Call it for every entry, with the time that it carries.
    pub fn set_date(&mut self, time: Option<std::time::Duration>) {
        self.chronicle.note_time(self.revision.next(), time);
    }

    pub fn auth(&self) -> &Auth {
        &self.auth
    }

    pub fn alarms(&self) -> &[pb::AlarmMember] {
        &self.alarms
    }

    /// What nodes have published about themselves, sorted by id.
    pub fn members(&self) -> &[pb::Member] {
        &self.members
    }

    /// In a backup, where a restore must stop nodes: at its cluster's members, and at those that an
    /// earlier restore or takeover left behind.
    pub fn peer_urls(&self) -> &[String] {
        &self.peer_urls
    }

    pub fn set_peer_urls(&mut self, urls: Vec<String>) {
        self.peer_urls = urls;
    }

    pub fn member(&self, id: NodeId) -> Option<&pb::Member> {
        self.members.iter().find(|member| member.id == id.0)
    }

    pub(crate) fn set_member(&mut self, member: pb::Member) {
        let members = Arc::make_mut(&mut self.members);
        match members.binary_search_by_key(&member.id, |known| known.id) {
            Ok(at) => members[at] = member,
            Err(at) => members.insert(at, member),
        }
    }

    pub fn clear_alarms(&mut self) {
        self.alarms = Arc::default();
    }

    /// Forgets what a removed member published, and its alarms.
    pub fn remove_member(&mut self, id: NodeId) {
        Arc::make_mut(&mut self.members).retain(|member| member.id != id.0);
        Arc::make_mut(&mut self.alarms).retain(|alarm| alarm.member_id != id.0);
    }

    pub fn get(&self, key: &[u8]) -> Option<&Record> {
        self.keys.tree.get(key)
    }

    /// The live records in `range`, in key order.
    pub fn records<'a>(&'a self, range: &KeyRange) -> impl Iterator<Item = &'a Record> + use<'a> {
        let tree = self.keys.tree.around(range);
        tree.records(tree.span(range))
    }

    /// The live records in key order, but for the first `skipped`.
    pub fn records_from(&self, skipped: usize) -> impl Iterator<Item = &Record> {
        self.keys.tree.walk(skipped)
    }

    /// How many live keys `range` holds, without a look at each.
    pub fn count(&self, range: &KeyRange) -> usize {
        self.keys.tree.count(range)
    }

    pub fn range(&self, caller: &Caller, request: &pb::RangeRequest) -> Result<Reply, Status> {
        self.check_range(caller, request)?;
        let budget = &mut Budget::default();
        let read = range::read(&self.keys.tree, self.revision, request, budget);
        Ok(Reply::of_read(self.revision, read))
    }

    /// As [`State::range`], and quicker for a list that `cache` has seen.
    pub fn range_through(
        &self,
        cache: &ListCache,
        caller: &Caller,
        request: &pb::RangeRequest,
    ) -> Result<Reply, Status> {
        self.check_range(caller, request)?;
        let read = range::read_through(
            &mut cache.allowance(),
            &self.keys.tree,
            self.revision,
            request,
            &mut Budget::default(),
        );
        Ok(Reply::of_read(self.revision, read))
    }

    /// The same, but past the revisions that an import skipped, if compaction has left none before
    /// them. One that is just after the import's last may still be watched from.
    pub fn oldest_start(&self) -> Revision {
        match self.skipped_around(self.compacted) {
            Some(skipped) if self.compacted > skipped.start => skipped.end,
            _ => self.compacted,
        }
    }

    /// What "compacted" names.
    pub(crate) fn oldest_readable(&self) -> Revision {
        (self.skipped_around(self.compacted)).map_or(self.compacted, |skipped| skipped.end)
    }

    fn check_range(&self, caller: &Caller, request: &pb::RangeRequest) -> Result<(), Status> {
        if self.auth.enabled() {
            let range = key_range(&request.key, &request.range_end);
            self.auth.may_read(caller, &range)?;
        }
        self.check_held(&request.key, &request.range_end)?;
        self.check_readable(request.revision)?;
        self.check_waiter_is_not_lost(request)
    }

    /// Zero and less mean the present.
    pub(crate) fn check_readable(&self, revision: i64) -> Result<(), Status> {
        if revision > self.revision.0 {
            Err(errors::FUTURE_REVISION)
        } else if let Some(skipped) = self.skipped_around(Revision(revision)) {
            Err(errors::compacted(skipped.end.max(self.oldest_readable())))
        } else if revision > 0 && revision < self.compacted.0 {
            Err(errors::compacted(self.oldest_readable()))
        } else {
            Ok(())
        }
    }

    /// The granted TTL of a lease that exists.
    pub fn lease_ttl(&self, id: LeaseId) -> Option<i64> {
        self.leases.get(id).map(|lease| lease.ttl)
    }

    /// Every lease with its granted TTL, in id order.
    pub fn lease_ttls(&self) -> impl Iterator<Item = (LeaseId, i64)> {
        self.leases.iter().map(|(id, lease)| (id, lease.ttl))
    }

    /// The time on the lease clock at which a lease that exists ends.
    pub fn lease_deadline(&self, id: LeaseId) -> Option<std::time::Duration> {
        Some(std::time::Duration::from_millis(
            self.leases.end_ms(self.leases.get(id)?),
        ))
    }

    /// How far the lease clock must move to end a lease that exists.
    pub fn lease_left(&self, id: LeaseId) -> Option<std::time::Duration> {
        Some(self.lease_deadline(id)?.saturating_sub(self.lease_clock()))
    }

    /// The seconds for which a holder may still count on a lease, if those are more than its TTL.
    pub fn lengthened_ttl_left(&self, id: LeaseId) -> Option<i64> {
        let (ttl, left) = (self.lease_ttl(id)?, self.lease_left(id)?.as_secs());
        let longest = tidewater_wire::lengthening::lengthened_seconds(ttl);
        Some(longest.min(left.cast_signed())).filter(|left| *left > ttl)
    }

    /// Renewing a lease, revoking it or adding a key to it takes write access to all its keys. One
    /// that has none is guarded by whom it was granted to.
    pub fn may_renew(&self, caller: &Caller, id: LeaseId) -> Result<(), Status> {
        if !self.auth.enabled() {
            return Ok(());
        }
        match self.keys.leased.of(id) {
            Some(keys) if keys.len() > 0 => {
                (self.auth).may_each(caller, Access::Write, [keys].into_iter())
            }
            _ => self
                .auth
                .require_user(caller)
                .and_then(|()| self.may_use_bare(caller, id)),
        }
    }

    pub fn time_to_live(
        &self,
        caller: &Caller,
        request: &pb::LeaseTimeToLiveRequest,
    ) -> Result<Reply, Status> {
        /// `LeaseTimeToLiveResponse.keys`.
        const KEYS: u32 = 5;
        let id = LeaseId(request.id);
        let listed = self.keys.leased.of(id).filter(|_| request.keys);
        self.auth
            .may_each(caller, Access::Read, listed.into_iter())?;
        let lease = self.leases.get(id);
        let response = pb::LeaseTimeToLiveResponse {
            header: None,
            id: id.0,
            ttl: lease.map_or(-1, |lease| self.leases.remaining(lease)),
            granted_ttl: lease.map_or(0, |lease| lease.ttl),
            keys: Vec::new(),
        };
        let mut body = Body::of(&response);
        for record in listed.into_iter().flat_map(Tree::iter) {
            body.push_bytes(KEYS, record.key());
        }
        Ok(Reply::ready(self.revision, body))
    }

    /// In id order. As in etcd, this takes read access to every leased key.
    pub fn list_leases(&self, caller: &Caller) -> Result<Reply, Status> {
        let leased = self.keys.leased.of_each();
        self.auth.may_each(caller, Access::Read, leased)?;
        let response = pb::LeaseLeasesResponse {
            header: None,
            leases: self
                .leases
                .iter()
                .map(|(id, _)| pb::LeaseStatus { id: id.0 })
                .collect(),
        };
        Ok(Reply::of(self.revision, &response))
    }

    /// Equal on all nodes that have applied the same entries. Takes about a microsecond.
    pub fn hash(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        for number in [
            self.keys.totals.digest,
            self.leases.digest(),
            self.leases.clock_ms,
            self.leases.last_picked.0 as u64,
            self.auth.digest(),
            self.revision.0 as u64,
            self.compacted.0 as u64,
            self.grants_from_ms,
        ] {
            hasher.update(&number.to_le_bytes());
        }
        // A state of format 1 skips nothing, and must keep its hash.
        if !self.skipped.is_empty() {
            hasher.update(&self.skipped.start.0.to_le_bytes());
            hasher.update(&self.skipped.end.0.to_le_bytes());
        }
        if self.needs_format_3() {
            hasher.update(&self.epoch.0.to_le_bytes());
            hasher.update(&self.chosen.digest().to_le_bytes());
        }
        // A state of format 3 has no such records, and must keep its hash.
        if !self.keys.owners.is_empty() {
            hasher.update(&self.keys.owners.digest().to_le_bytes());
        }
        if self.leases.grace != Default::default() {
            hasher.update(&self.leases.grace.encode_length_delimited_to_vec());
        }
        if !self.repeats.is_empty() {
            hasher.update(&self.repeats.digest().to_le_bytes());
        }
        if self.read_only_switches > 0 {
            hasher.update(&self.read_only_switches.to_le_bytes());
            hasher.update(&self.moving.encode_to_vec());
        }
        for member in self.members() {
            hasher.update(&member.encode_length_delimited_to_vec());
        }
        for alarm in self.alarms() {
            hasher.update(&alarm.encode_length_delimited_to_vec());
        }
        hasher.digest()
    }

    /// Whether it holds anything that older formats do not hash.
    pub(crate) fn needs_format_3(&self) -> bool {
        self.epoch.0 != 0 || !self.chosen.is_empty() || !self.leases.grantees.is_empty()
    }

    /// A hash of the keys as of `revision`, or of the present ones for 0. An old revision reads
    /// all history since, so ask a snapshot.
    pub fn hash_keys(&self, revision: Revision, past: &dyn Past) -> Result<u64, Status> {
        const HASHED_BATCH_KEYS: usize = 65_536;
        self.check_readable(revision.0)?;
        let mut totals = self.keys.totals;
        if revision.0 > 0 && revision < self.revision {
            let mut rest = Some(KeyRange::prefix(Bytes::new()));
            while let Some(range) = rest {
                let undone = past.undo(&range, revision, self.revision, HASHED_BATCH_KEYS)?;
                for (key, old) in &undone.keys {
                    if let Some(live) = self.get(key) {
                        totals.subtract(live);
                    }
                    if let Some(old) = old {
                        totals.add(old);
                    }
                }
                rest = undone.resume_at().map(KeyRange::From);
            }
        }
        Ok(totals.digest)
    }
}
