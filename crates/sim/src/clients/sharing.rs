//! Sessions that share a read-write lock, a semaphore and a set of partitions.
//!
//! Each believes whichever node it asks, however far behind that is, and some disagree on the numbers.
//! What those with live leases believe must never add up to too many holders.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_state::{Caller, Claim, Limits, Op, State, Turn, Worker};
use tidewater_wire::{LeaseId, Revision, pb, sharingpb};

use super::{Intent, SESSIONS, lock_key, proposal};
use crate::world::World;

/// Each name's prefix, and the kinds from which its claims are drawn. An empty kind is a plain lock.
const NAMES: [(&str, &[&str]); 3] = [
    ("/readers/", &["+shared", "+shared", ""]),
    (
        "/permits/",
        &["+limit=2", "+limit=2", "+limit=2", "+limit=3", ""],
    ),
    (
        "/work/",
        &[
            "+partitions=5",
            "+partitions=5",
            "+partitions=5",
            "+partitions=3",
            "",
        ],
    ),
];
const CONTENDERS_PER_NAME: usize = 4;

#[derive(Default)]
pub struct Sharing {
    contenders: [[Option<Contender>; CONTENDERS_PER_NAME]; NAMES.len()],
    /// By partition, the token of the last live owner that learned of it.
    tokens: BTreeMap<u32, i64>,
}

struct Contender {
    key: Bytes,
    kind: &'static str,
    lease: LeaseId,
    token: Option<Revision>,
    is_holding: bool,
    is_leaving: bool,
    /// The keys and numbers of the partitions that it works on.
    partitions: BTreeMap<Bytes, u32>,
    released: BTreeSet<Bytes>,
}

impl World {
    /// Lets one contender for each name act through `machine`.
    pub(super) fn run_sharing(&mut self, machine: usize) {
        let state = self.process(machine).store.state().clone();
        for (name, (prefix, kinds)) in NAMES.into_iter().enumerate() {
            let slot = self.dice.below(CONTENDERS_PER_NAME);
            let contender = self.clients.sharing.contenders[name][slot].take();
            self.clients.sharing.contenders[name][slot] =
                match contender.filter(|it| self.is_live(it.lease)) {
                    Some(mut it) => self
                        .step_sharer(machine, &state, prefix, &mut it)
                        .then_some(it),
                    None => self.put_claim(machine, prefix, kinds),
                };
            self.check_sharers(name);
        }
    }

    fn put_claim(
        &mut self,
        machine: usize,
        prefix: &str,
        kinds: &[&'static str],
    ) -> Option<Contender> {
        let lease = self.clients.sessions[self.dice.below(SESSIONS)].lease?;
        let kind = self.dice.pick(kinds);
        let key = Bytes::from(format!("{prefix}{lease}-{}{kind}", self.clients.requests));
        let put = pb::PutRequest {
            key: key.clone(),
            lease: lease.0,
            ..Default::default()
        };
        self.write(machine, proposal([Op::Put(put)]), Intent::Other);
        Some(Contender {
            key,
            kind,
            lease,
            token: None,
            is_holding: false,
            is_leaving: false,
            partitions: BTreeMap::new(),
            released: BTreeSet::new(),
        })
    }

    /// Returns whether the contender goes on.
    fn step_sharer(
        &mut self,
        machine: usize,
        state: &State,
        prefix: &str,
        it: &mut Contender,
    ) -> bool {
        it.token = it
            .token
            .or(state.get(&it.key).map(|own| own.create_revision()));
        let Some(token) = it.token.filter(|token| *token <= state.revision()) else {
            return true;
        };
        let is_gone = state.get(&it.key).is_none();
        let is_worker = it.kind.starts_with("+partitions");
        it.is_leaving |= self.dice.one_in(if is_worker { 10 } else { 4 });
        let claim = Claim::try_from(sharingpb::Claim {
            key: it.key.clone(),
            token: token.0,
            lease: it.lease.0,
        });
        match claim {
            Ok(claim) if is_worker => self.step_worker(machine, state, claim, it),
            Ok(claim) => match claim.turn(state, &Caller::Anonymous) {
                Ok(turn) => it.is_holding |= turn == Turn::Holding,
                Err(_) => self.refuse_sharer(it),
            },
            Err(_) => {
                it.is_holding |= !is_gone && state.newest_before(prefix.as_bytes(), token).is_none()
            }
        }
        if it.is_leaving {
            it.is_holding = false;
            self.delete_key(machine, it.key.clone());
        }
        !is_gone || !it.partitions.is_empty()
    }

    fn step_worker(&mut self, machine: usize, state: &State, claim: Claim, it: &mut Contender) {
        let worker = Worker::new(claim, Bytes::new()).expect("it claims partitions");
        let Ok(assignment) = worker.assignment(state, &Caller::Anonymous, Default::default())
        else {
            return self.refuse_sharer(it);
        };
        for partition in assignment.partitions {
            let sharingpb::Partition {
                number,
                key,
                token,
                should_release,
            } = partition;
            if should_release || it.released.contains(&key) {
                self.count("sharing: partition released");
                it.partitions.remove(&key);
                it.released.insert(key.clone());
                self.delete_key(machine, key);
            } else if it.partitions.insert(key, number).is_none() {
                let last = self.clients.sharing.tokens.insert(number, token);
                assert!(last < Some(token), "P6: a partition's token did not rise");
            }
        }
        // Any worker may be taken for idle at any time.
        let misjudged = assignment.lagging.last().filter(|_| self.dice.one_in(4));
        if let Some(worker) = assignment.comeback.as_ref().or(misjudged) {
            self.write(machine, proposal([worker.toggle_idleness()]), Intent::Other);
        }
        if !assignment.due.is_empty() {
            let take = worker.take(&assignment.due, self.clients.requests, &Limits::default());
            self.write(machine, proposal([take]), Intent::Other);
        }
    }

    fn refuse_sharer(&mut self, contender: &mut Contender) {
        self.count("sharing: another number refused");
        contender.is_leaving = true;
    }

    fn delete_key(&mut self, machine: usize, key: Bytes) {
        let delete = pb::DeleteRangeRequest {
            key,
            ..Default::default()
        };
        self.write(machine, proposal([Op::DeleteRange(delete)]), Intent::Other);
    }

    /// A session has its key in the plain lock's queue for as long as its lease lives.
    fn is_live(&self, lease: LeaseId) -> bool {
        self.record_at(&lock_key(lease), self.oracle.revision())
            .is_some()
    }

    fn check_sharers(&mut self, name: usize) {
        let contenders = self.clients.sharing.contenders[name].iter().flatten();
        let holds = |it: &&Contender| {
            (it.is_holding || !it.partitions.is_empty()) && self.is_live(it.lease)
        };
        let holders: Vec<&Contender> = contenders.filter(holds).collect();
        let [first, _, ..] = holders[..] else {
            return;
        };
        assert!(
            holders.iter().all(|it| it.kind == first.kind),
            "P6: holders of different kinds share a name"
        );
        let most = match first.kind.strip_prefix("+limit=") {
            Some(limit) => limit.parse().expect("it is a number"),
            None if first.kind.is_empty() => 1,
            None => usize::MAX,
        };
        assert!(holders.len() <= most, "P6: a name has too many holders");
        let (mut owned, mut numbers) = (
            BTreeSet::new(),
            holders.iter().flat_map(|it| it.partitions.values()),
        );
        assert!(
            numbers.all(|number| owned.insert(*number)),
            "P6: a partition has two owners"
        );
        self.count(
            [
                "sharing: readers overlapped",
                "sharing: permits overlapped",
                "sharing: workers overlapped",
            ][name],
        );
    }
}
