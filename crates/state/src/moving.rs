//! Following a running etcd, until this cluster takes its place. `moving.proto` has the stages and steps.
//!
//! The cluster is [read-only](crate::read_only) meanwhile, so it makes no revision and ends no lease by
//! itself. Every step is checked here, at its place in the log, so followers may repeat and overlap.

use std::{collections::HashMap, time::Duration};

use tidewater_wire::{
    Code, KeyRange, LeaseId, Revision, Status, errors,
    mvccpb::KeyValue,
    operatorpb::{
        MoveResponse, MoveStage, MoveState, MoveStepRequest, MovedChange, MovedContents,
        MovedLease, MovedLeases, move_step_request::Step,
    },
    pb::AlarmType,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Change, MAX_TTL, MIN_TTL, Op, Record, Rules, State, Terms, costs::SESSION_TTL,
    queue::EmptyCandidates, requests::require,
};

/// What [`State::renew`] gives while etcd decides when leases end. The holder must ask again.
pub const NOT_RENEWED: i64 = -1;
/// The stage is another than the step was meant for.
pub const MOVE_OVERTAKEN: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: another command has changed the stage of the move",
);
pub(crate) const MOVING: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: the cluster follows an etcd, and only `tidewater move cut-over` lets it take writes",
);
const TOO_LARGE: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: etcd's keys exceed this cluster's quota: raise --quota-backend-bytes",
);

/// What a seal names the leases by, in any order.
pub fn digest_of_leases(leases: impl IntoIterator<Item = (LeaseId, i64)>) -> u64 {
    let digest = |(id, ttl): (LeaseId, i64)| {
        xxh3_64_with_seed(&id.0.to_le_bytes(), ttl.clamp(MIN_TTL, MAX_TTL) as u64)
    };
    leases.into_iter().map(digest).fold(0, u64::wrapping_add)
}

fn differs(how: impl std::fmt::Display) -> Status {
    let message = format!("tidewater: the contents differ from etcd's: {how}");
    Status::new(Code::FailedPrecondition, message)
}

impl Op {
    /// Whether it may change users, roles or limits.
    pub fn changes_rules(&self) -> bool {
        match self {
            Self::Move(request) => matches!(request.step, Some(Step::Rules(_))),
            op => matches!(op, Self::Auth(_)),
        }
    }
}

impl State {
    pub fn move_stage(&self) -> MoveStage {
        self.moving.stage()
    }

    /// Whether it has yet to take an etcd's place.
    pub(crate) fn is_moving(&self) -> bool {
        matches!(self.move_stage(), MoveStage::Following | MoveStage::Sealed)
    }

    /// Makes the first state of a cluster that follows the etcd whose snapshot it holds.
    pub(crate) fn begin_move(&mut self, etcd_cluster: u64) {
        self.read_only_switches = 1;
        self.moving = MoveState {
            stage: MoveStage::Following.into(),
            etcd_cluster,
            rules_revision: self.auth.revision(),
        };
    }

    pub fn describe_move(&self, with_leases: bool) -> MoveResponse {
        let leases = || {
            with_leases
                .then(|| self.leases.iter())
                .into_iter()
                .flatten()
        };
        let renewed = leases().filter(|(_, lease)| lease.habit.heard_ms.is_some());
        let listed = leases().map(|(id, lease)| MovedLease {
            id: id.0,
            ttl: lease.ttl,
        });
        MoveResponse {
            header: None,
            state: Some(self.moving),
            switches: self.read_only_switches,
            compacted: self.compacted.0,
            auth_enabled: self.auth.enabled(),
            leases: listed.collect(),
            longest_renewed_ttl: renewed.map(|(_, lease)| lease.ttl).max().unwrap_or(0),
        }
    }

    pub(crate) fn take_move_step(
        &mut self,
        request: MoveStepRequest,
        terms: Terms,
        changes: &mut Vec<Change>,
    ) -> Result<(), Status> {
        let stage = self.move_stage();
        let is_ours = request.etcd_cluster == self.moving.etcd_cluster;
        require(stage != MoveStage::NotMoving && is_ours, errors::OTHER_ETCD)?;
        let step = request.step.ok_or(errors::OTHER_ETCD)?;
        let is_timely = request.switches == self.read_only_switches;
        let is_following = stage == MoveStage::Following;
        let fits = terms.quota_bytes == 0 || self.live_bytes() <= terms.quota_bytes;
        match step {
            Step::Changes(moved) if is_following => {
                require(!self.alarmed(AlarmType::Nospace), errors::NO_SPACE)?;
                require(fits, TOO_LARGE)?;
                let records = self.check_moved_changes(&moved.changes)?;
                self.make_moved_changes(records, changes);
            }
            _ if !is_timely => return Err(MOVE_OVERTAKEN),
            Step::Leases(leases) if is_following => self.take_moved_leases(&leases),
            Step::Rules(rules) if is_following => {
                if rules.revision > self.moving.rules_revision {
                    self.moving.rules_revision = rules.revision;
                    self.effort.keys += rules.users.len() + rules.roles.len();
                    self.auth.replace_rules(rules);
                    self.count_usage();
                }
            }
            Step::Compact(revision) if is_following => {
                if Revision(revision) > self.compacted {
                    self.compact(&crate::Caller::Server, Revision(revision))?;
                }
            }
            Step::Seal(contents) if is_following => {
                require(!self.alarmed(AlarmType::Nospace), errors::NO_SPACE)?;
                require(fits, TOO_LARGE)?;
                self.check_moved_contents(contents)?;
                self.enter(MoveStage::Sealed);
            }
            Step::Enter(next) => match (stage, MoveStage::try_from(next)) {
                (MoveStage::Following | MoveStage::Sealed, Ok(next @ MoveStage::Following))
                | (MoveStage::Sealed, Ok(next @ MoveStage::Open)) => self.enter(next),
                _ => return Err(MOVE_OVERTAKEN),
            },
            _ => return Err(MOVE_OVERTAKEN),
        }
        Ok(())
    }

    fn enter(&mut self, stage: MoveStage) {
        self.moving.set_stage(stage);
        self.read_only_switches += if stage == MoveStage::Open { 1 } else { 2 };
    }

    /// The records of the revisions that are new, if each follows from its key's last.
    fn check_moved_changes(&self, moved: &[MovedChange]) -> Result<Vec<Record>, Status> {
        // The creation revision and the version of each key that has changed, or zeros if it is gone.
        let mut changed: HashMap<Vec<u8>, (i64, i64)> = HashMap::new();
        let (mut records, mut reached) = (Vec::new(), self.revision);
        for change in moved {
            let kv = change.kv.as_ref().ok_or(errors::EMPTY_KEY)?;
            require(!kv.key.is_empty(), errors::EMPTY_KEY)?;
            let revision = Revision(kv.mod_revision);
            if revision <= self.revision && reached == self.revision {
                continue;
            }
            if revision != reached && revision != reached.next() {
                return Err(differs(format!("revision {revision} follows {reached}")));
            }
            reached = revision;
            for record in self.records_of(change, kv)? {
                let live = || {
                    let live = self.get(record.key());
                    live.map_or((0, 0), |it| (it.create_revision().0, it.version()))
                };
                let (created, version) = changed.get(record.key()).copied().unwrap_or_else(live);
                let next = (record.create_revision().0, record.version());
                let follows = match (version, record.is_tombstone()) {
                    (_, true) => version > 0,
                    (0, false) => next == (revision.0, 1),
                    (_, false) => next == (created, version.saturating_add(1)),
                };
                if !follows {
                    let key = record.key().escape_ascii();
                    return Err(differs(format!("at revision {revision}, in \"{key}\"")));
                }
                changed.insert(record.key().to_vec(), next);
                records.push(record);
            }
        }
        Ok(records)
    }

    fn records_of(&self, change: &MovedChange, kv: &KeyValue) -> Result<Vec<Record>, Status> {
        let revision = Revision(kv.mod_revision);
        let tombstone = |live: &Record| Record::tombstone(live.key(), revision);
        if change.whole_lease || !change.last_key.is_empty() {
            let first = self
                .get(&kv.key)
                .filter(|_| revision == self.revision.next());
            let first = first.ok_or_else(|| differs(format!("at revision {revision}")))?;
            if let Some(keys) = (self.keys.leased.of(first.lease())).filter(|_| change.whole_lease)
            {
                return Ok(keys.iter().map(tombstone).collect());
            }
            let rest = self.records(&KeyRange::From(kv.key.clone()));
            let named = rest.take_while(|it| it.key() <= &change.last_key[..]);
            let tombstones = Vec::from_iter(named.map(tombstone));
            return match tombstones.is_empty() {
                true => Err(differs(format!("at revision {revision}"))),
                false => Ok(tombstones),
            };
        }
        let (created, lease) = (Revision(kv.create_revision), LeaseId(kv.lease));
        Ok(vec![match kv.version {
            0 => Record::tombstone(&kv.key, revision),
            version => Record::new(&kv.key, &kv.value, created, revision, version, lease),
        }])
    }

    fn make_moved_changes(&mut self, records: Vec<Record>, changes: &mut Vec<Change>) {
        // etcd does not say why it deleted a key.
        self.chronicle.note_unknown_cause(self.revision.next());
        for record in records {
            self.revision = record.mod_revision();
            let (lease, is_put) = (record.lease(), !record.is_tombstone());
            if lease.0 != 0 && self.lease_ttl(lease).is_none() {
                self.set_moved_lease(lease, MIN_TTL);
            }
            let change = self.take_record(record);
            match (is_put, &change.prev) {
                (true, _) => self.keys.leased.follow(&change),
                (false, prev) => prev.iter().for_each(|it| self.keys.leased.detach(it)),
            }
            changes.push(change);
        }
        self.empty_candidates = EmptyCandidates::unknown_through(self.revision);
    }

    fn take_moved_leases(&mut self, leases: &MovedLeases) {
        self.effort.keys += leases.granted.len() + leases.ended.len();
        for lease in leases.granted.iter().filter(|lease| lease.id != 0) {
            self.set_moved_lease(LeaseId(lease.id), lease.ttl);
        }
        for id in leases.ended.iter().copied().map(LeaseId) {
            if (self.keys.leased.of(id)).is_some_and(|keys| keys.len() == 0) {
                self.keys.leased.remove_lease(id);
                self.leases.remove(id);
            }
        }
    }

    fn set_moved_lease(&mut self, id: LeaseId, ttl: i64) {
        match self.lease_ttl(id) {
            Some(known) if known == ttl => return,
            Some(_) => self.leases.remove(id),
            None => self.keys.leased.add_lease(id),
        }
        let ttl = self.leases.grant(id, ttl, Duration::ZERO, Rules::Original);
        if ttl <= SESSION_TTL {
            self.longest_lock_ttl = self.longest_lock_ttl.max(ttl);
        }
    }

    fn check_moved_contents(&mut self, theirs: MovedContents) -> Result<(), Status> {
        self.effort.keys += self.lease_count();
        let ours = MovedContents {
            revision: self.revision.0,
            keys: self.key_count() as u64,
            leases: digest_of_leases(self.lease_ttls()),
            rules_revision: self.moving.rules_revision,
        };
        match ours == theirs {
            true => Ok(()),
            false => Err(differs(format!(
                "etcd has {theirs:?}, and this cluster {ours:?}"
            ))),
        }
    }
}
