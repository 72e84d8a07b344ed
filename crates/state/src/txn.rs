//! Deciding a transaction before any of it runs.
//!
//! Permissions are checked for both branches at every depth. Every comparison, however deeply
//! nested, sees the state from before the transaction. What remains is a [`Plan`] that cannot
//! fail, so there is never anything to roll back.

use std::cmp::Ordering;

use smallvec::SmallVec;
use tidewater_wire::{
    Code, KeyRange, LeaseId, Status, errors,
    pb::{
        self,
        compare::{CompareResult, CompareTarget, TargetUnion},
        request_op::Request,
    },
};

use crate::{
    Caller, ListCache, Record, Reply, State,
    list_cache::Allowance,
    range::{self, Budget, key_range},
    reply::{Content, ResponseKind},
    requests::{requests, require},
    tree::{Span, Tree},
};

/// A transaction may cover the whole store twice, and this many keys more. Nesting would otherwise
/// let one request scan it 100,000 times, on every node, and again at each replay of the log.
const SPARE_REACH: usize = 1 << 20;

/// To compare this many bytes of a value takes as long as to look at a key.
const COMPARED_BYTES_PER_KEY: usize = 256;

const TOO_WIDE: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: the transaction's ranges cover too many keys between them; split it up",
);

/// How many more keys a transaction's comparisons and reads may cover.
struct Reach {
    left: usize,
    /// The puts planned so far, which later reads may find too.
    puts: usize,
    /// The keys that comparisons have looked at, with a long value as several.
    compared: usize,
}

impl Reach {
    fn spend(&mut self, keys: usize) -> Result<(), Status> {
        self.left = self.left.checked_sub(keys).ok_or(TOO_WIDE)?;
        Ok(())
    }
}

/// The branch that a transaction takes.
pub(crate) struct Plan<'a> {
    pub succeeded: bool,
    pub steps: Vec<Step<'a>>,
}

pub(crate) enum Step<'a> {
    Range(&'a pb::RangeRequest),
    Put(&'a pb::PutRequest),
    Delete(&'a pb::DeleteRangeRequest),
    Txn(Plan<'a>),
}

impl<'a> Plan<'a> {
    pub fn puts(&self) -> Vec<&'a pb::PutRequest> {
        let mut puts = Vec::new();
        self.for_each_step(&mut |step| {
            if let Step::Put(put) = step {
                puts.push(*put);
            }
        });
        puts
    }

    /// At every depth, in order.
    fn for_each_step(&self, visit: &mut impl FnMut(&Step<'a>)) {
        for step in &self.steps {
            match step {
                Step::Txn(nested) => nested.for_each_step(visit),
                step => visit(step),
            }
        }
    }

    pub fn deleted_ranges(&self) -> Vec<KeyRange> {
        let mut ranges = Vec::new();
        self.for_each_step(&mut |step| {
            if let Step::Delete(delete) = step {
                ranges.push(key_range(&delete.key, &delete.range_end));
            }
        });
        ranges
    }

    pub fn reads_the_past(&self) -> bool {
        self.steps.iter().any(|step| match step {
            Step::Range(range) => range.revision > 0,
            Step::Txn(nested) => nested.reads_the_past(),
            Step::Put(_) | Step::Delete(_) => false,
        })
    }
}

impl State {
    /// The most keys that one transaction's comparisons and reads may cover.
    pub fn max_reach(&self) -> usize {
        2 * self.key_count() + SPARE_REACH
    }

    /// Answers a transaction for which [`crate::is_read_only`] holds. Load
    /// [`State::cold_for_txn`] first.
    pub fn read_txn(
        &self,
        cache: &ListCache,
        caller: &Caller,
        txn: &pb::TxnRequest,
    ) -> Result<Reply, Status> {
        self.check_txn_is_held(txn)?;
        // A snapshot may have been installed since they were loaded.
        require(self.cold_for_txn(txn).is_empty(), errors::TIMED_OUT)?;
        self.read_plan(
            &self.plan(caller, txn, &mut 0)?,
            &mut cache.allowance(),
            &mut Budget::default(),
        )
    }

    fn read_plan(
        &self,
        plan: &Plan,
        cache: &mut Allowance,
        budget: &mut Budget,
    ) -> Result<Reply, Status> {
        let responses = plan.steps.iter().map(|step| match step {
            Step::Range(request) => {
                let read =
                    range::read_through(cache, &self.keys.tree, self.revision, request, budget);
                Ok((ResponseKind::Range, Reply::of_read(self.revision, read)))
            }
            Step::Txn(nested) => Ok((ResponseKind::Txn, self.read_plan(nested, cache, budget)?)),
            Step::Put(_) | Step::Delete(_) => Err(Status::new(
                Code::Internal,
                "a read-only transaction tried to write",
            )),
        });
        Ok(Reply {
            revision: self.revision,
            content: Content::Txn {
                succeeded: plan.succeeded,
                wrote: false,
                responses: responses.collect::<Result<_, _>>()?,
                granted: None,
            },
        })
    }

    /// Adds the keys that it looks at to `compared`, even if it fails.
    pub(crate) fn plan<'a>(
        &self,
        caller: &Caller,
        txn: &'a pb::TxnRequest,
        compared: &mut usize,
    ) -> Result<Plan<'a>, Status> {
        if self.auth.enabled() {
            self.auth.require_valid_token(caller)?;
            (self.auth).authorize_txn(caller, txn, &|lease| self.may_renew(caller, lease))?;
        }
        let mut reach = Reach {
            left: self.max_reach(),
            puts: 0,
            compared: 0,
        };
        let plan = self.choose(txn, &mut reach);
        *compared += reach.compared;
        plan
    }

    fn choose<'a>(&self, txn: &'a pb::TxnRequest, reach: &mut Reach) -> Result<Plan<'a>, Status> {
        let found = txn.compare.iter().map(|compare| self.find(compare));
        let found: SmallVec<[_; 2]> = found.collect();
        (found.iter()).try_for_each(|found| reach.spend(found.len()))?;
        let succeeded = (txn.compare.iter().zip(found))
            .all(|(compare, found)| found.satisfies(compare, &mut reach.compared));
        let branch = if succeeded {
            &txn.success
        } else {
            &txn.failure
        };
        let steps = requests(branch).map(|request| match request {
            Request::RequestRange(range) => {
                self.check_readable(range.revision)?;
                reach.spend(range::cost(&self.keys.tree, reach.puts, range))?;
                Ok(Step::Range(range))
            }
            Request::RequestPut(put) => {
                reach.puts += 1;
                self.check_put(put).map(|()| Step::Put(put))
            }
            Request::RequestDeleteRange(delete) => Ok(Step::Delete(delete)),
            Request::RequestTxn(nested) => self.choose(nested, reach).map(Step::Txn),
        });
        Ok(Plan {
            succeeded,
            steps: steps.collect::<Result<_, _>>()?,
        })
    }

    fn find(&self, compare: &pb::Compare) -> Compared<'_> {
        if compare.range_end.is_empty() {
            // A span would also find an absent key's place in its leaf, at a cache miss for each step.
            return Compared::Key(self.get(&compare.key));
        }
        let range = key_range(&compare.key, &compare.range_end);
        let tree = self.keys.tree.around(&range);
        Compared::Range(tree, tree.span(&range))
    }

    pub(crate) fn check_put(&self, put: &pb::PutRequest) -> Result<(), Status> {
        let lease_exists = put.lease == 0 || self.lease_ttl(LeaseId(put.lease)).is_some();
        require(lease_exists, errors::LEASE_NOT_FOUND)?;
        let needs_key = put.ignore_value || put.ignore_lease;
        require(
            !needs_key || self.get(&put.key).is_some(),
            errors::KEY_NOT_FOUND,
        )
    }

    pub(crate) fn authorize_put(
        &self,
        caller: &Caller,
        put: &pb::PutRequest,
    ) -> Result<(), Status> {
        (self.auth).authorize_put(caller, put, &|lease| self.may_renew(caller, lease))
    }

    pub(crate) fn authorize_delete(
        &self,
        caller: &Caller,
        delete: &pb::DeleteRangeRequest,
    ) -> Result<(), Status> {
        self.auth.authorize_delete(caller, delete)
    }
}

/// The records that a comparison is about.
enum Compared<'a> {
    Key(Option<&'a Record>),
    Range(&'a Tree, Span),
}

impl Compared<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Key(record) => record.iter().len(),
            Self::Range(_, span) => span.len(),
        }
    }

    /// A comparison over a range must hold for every key in it.
    fn satisfies(self, compare: &pb::Compare, compared: &mut usize) -> bool {
        let (tree, span) = match self {
            Self::Key(record) => return holds_for(compare, record),
            Self::Range(tree, span) => (tree, span),
        };
        if compare.target == i32::from(CompareTarget::Lease)
            && compare.result == i32::from(CompareResult::NotEqual)
            && compare.target_union == Some(TargetUnion::Lease(0))
        {
            let leased = tree.leased_run(span.clone());
            let holds = leased > 0 && leased == span.len();
            *compared += leased + usize::from(!holds);
            return holds;
        }
        let mut records = tree.walk_span(span);
        let operand_len = match &compare.target_union {
            Some(TargetUnion::Value(value)) => value.len(),
            _ => 0,
        };
        let mut holds = |record: Option<&Record>| {
            let bytes = record.map_or(0, Record::value_len).min(operand_len);
            *compared += 1 + bytes / COMPARED_BYTES_PER_KEY;
            holds_for(compare, record)
        };
        holds(records.next()) && records.all(|record| holds(Some(record)))
    }
}

/// A missing key has zeros for its numbers and fails every comparison of values. An operand of
/// the wrong kind counts as zero, and unknown enum values behave as they do in etcd.
fn holds_for(compare: &pb::Compare, record: Option<&Record>) -> bool {
    use {CompareTarget as Target, TargetUnion as Operand};

    let target = Target::try_from(compare.target);
    let operand = match (target, &compare.target_union) {
        (Ok(Target::Version), Some(Operand::Version(number)))
        | (Ok(Target::Create), Some(Operand::CreateRevision(number)))
        | (Ok(Target::Mod), Some(Operand::ModRevision(number)))
        | (Ok(Target::Lease), Some(Operand::Lease(number))) => *number,
        _ => 0,
    };
    let against = |field: fn(&Record) -> i64| record.map_or(0, field).cmp(&operand);
    let ordering = match target {
        Ok(Target::Version) => against(Record::version),
        Ok(Target::Create) => against(|record| record.create_revision().0),
        Ok(Target::Mod) => against(|record| record.mod_revision().0),
        Ok(Target::Lease) => against(|record| record.lease().0),
        Ok(Target::Value) => match (record, &compare.target_union) {
            (None, _) => return false,
            (Some(record), Some(Operand::Value(value))) => record.value().cmp(value),
            (Some(record), _) => record.value().cmp(&[]),
        },
        Err(_) => Ordering::Equal,
    };
    match CompareResult::try_from(compare.result) {
        Ok(CompareResult::Equal) => ordering.is_eq(),
        Ok(CompareResult::NotEqual) => ordering.is_ne(),
        Ok(CompareResult::Greater) => ordering.is_gt(),
        Ok(CompareResult::Less) => ordering.is_lt(),
        Err(_) => true,
    }
}
