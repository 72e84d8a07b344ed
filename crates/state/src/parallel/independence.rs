//! Which commands can be decided while earlier puts are still queued.
//!
//! Such a command goes through the ordinary checks, on a keyspace that lacks the queued puts. If it
//! passes them, it must be sure to pass them with those puts too, and to do the same. If it fails, it
//! has changed nothing, and is decided again after a flush. Whatever a check reads of the keyspace
//! therefore needs a row here:
//!
//! | A check reads | So the command must |
//! |---|---|
//! | A key that it compares, or puts as a lock | Name no queued key, and compare no range |
//! | The old version, to return or keep part of it | Ask for none of that |
//! | A range, for the reply | Not be answered by this node |
//! | The live bytes, for the quota and its reserve | Fit even if no queued put replaces anything |
//! | A tenant's use | Fit even if every queued put counts against that tenant |
//! | A lease's keys, for access to the lease | Be by the caller who queued any puts under it, who may also use it bare |
//! | Whether a key exists, in a restore's hold or to move a charge | Come while there is no hold, and no charge |

use smallvec::{SmallVec, smallvec};
use tidewater_wire::{
    LeaseId,
    pb::{self, request_op::Request},
};

use super::put_queue::PutQueue;
use crate::{
    Caller, Command, Op, Reply, State, Terms,
    costs::{LEASE_BYTES, cost},
    lookahead::leases_named,
    requests::requests,
    write::Output,
};

/// A transaction within both bounds cannot exceed [`State::max_reach`], however many keys there are.
const MAX_TXN_READS: usize = 2;
const MAX_TXN_PARTS: usize = 256;

type Puts<'a> = SmallVec<[&'a pb::PutRequest; 4]>;

impl State {
    pub(super) fn is_independent_of(
        &self,
        queue: &PutQueue,
        command: &Command,
        terms: Terms,
        want_reply: bool,
    ) -> bool {
        let Command { caller, op } = command;
        let fits_quota = |bytes: u64| {
            terms.quota_bytes == 0 || self.live_bytes() + queue.bytes() + bytes <= terms.quota_bytes
        };
        if op.is_grant() {
            return fits_quota(LEASE_BYTES);
        }
        let Some(puts) = plain_puts(op, want_reply) else {
            return false;
        };
        let bytes = puts.iter().map(|put| cost(&put.key, put.value.len())).sum();
        let reads_queued_key = match op {
            Op::Txn(txn) if !txn.compare.is_empty() => {
                let compared = txn.compare.iter().map(|compare| &compare.key);
                (compared.chain(puts.iter().map(|put| &put.key))).any(|key| queue.may_write(key))
            }
            _ => false,
        };
        let (all_bytes, all_puts) = (queue.bytes() + bytes, (queue.len() + puts.len()) as u64);
        !reads_queued_key
            && self.alarms.is_empty()
            && !self.is_read_only()
            && self.grants_held().is_zero()
            && !self.leases.grantees.has_charges()
            && fits_quota(bytes)
            && puts.iter().all(|put| {
                self.limits_leave_room(caller, &put.key, all_bytes, all_puts)
                    && self.is_lease_access_settled(queue, caller, LeaseId(put.lease))
            })
    }

    /// Queued puts can add keys to the lease, which their own caller may write. They can also take
    /// keys from it, perhaps all of them.
    fn is_lease_access_settled(&self, queue: &PutQueue, caller: &Caller, lease: LeaseId) -> bool {
        lease.0 == 0
            || !self.auth.enabled()
            || (queue.user_of(lease).is_none_or(|user| user == caller)
                && self.may_use_bare(caller, lease).is_ok())
    }

    /// Decides an [independent](Self::is_independent_of) put or transaction, and queues its puts. `None`
    /// if a check or a comparison fails, and then nothing has changed.
    pub(super) fn decide_and_queue(
        &mut self,
        command: &Command,
        terms: Terms,
        want_reply: bool,
        queue: &mut PutQueue,
    ) -> Option<Reply> {
        let Command { caller, op } = command;
        let output = Output {
            want_reply,
            changes: &mut Vec::new(),
            sweep: &mut None,
            queue: Some(queue),
        };
        let reply = match op {
            Op::Put(put) => self.put(caller, put, terms, output).ok()?,
            Op::Txn(txn) => self.transact(caller, txn, terms, output).ok()?,
            _ => return None,
        };
        if self.auth.enabled() {
            leases_named(op).for_each(|lease| queue.note_user(lease, caller));
        }
        Some(reply)
    }

    /// Warms the cache for deciding the commands, and returns how many there are.
    pub(super) fn look_ahead_to_decisions<'a>(
        &self,
        commands: impl Iterator<Item = &'a Command>,
    ) -> usize {
        let (mut leases, mut compared, mut count) = (Vec::new(), Vec::<&[u8]>::new(), 0);
        for Command { op, .. } in commands {
            leases.extend(leases_named(op).take(1));
            if let Op::Txn(txn) = op {
                compared.extend(txn.compare.first().map(|compare| &compare.key[..]));
            }
            count += 1;
        }
        self.keys.tree.warm_for_reads(&compared);
        self.leases.warm(leases.iter().copied());
        if self.auth.enabled() {
            self.leases.grantees.warm(&leases);
            self.keys.leased.warm(leases.into_iter());
        }
        count
    }
}

/// Whether the commands begin with a run that, going by their forms, queues `wanted` puts.
pub(super) fn starts_with_puts<'a>(
    commands: impl Iterator<Item = &'a Command>,
    wanted: usize,
) -> bool {
    let others = commands
        .take(2 * wanted)
        .filter(|command| !command.op.is_grant());
    let mut count = 0;
    (others.map_while(|command| plain_puts(&command.op, false))).any(|puts| {
        count += puts.len();
        count >= wanted
    })
}

/// The puts that `op` makes if it succeeds, provided that its form lets them be queued.
fn plain_puts(op: &Op, want_reply: bool) -> Option<Puts<'_>> {
    let puts: Puts = match op {
        Op::Put(put) => smallvec![put],
        Op::Txn(txn) => txn_puts(txn, if want_reply { 0 } else { MAX_TXN_READS })?,
        _ => return None,
    };
    let reads_old = |put: &&pb::PutRequest| put.prev_kv || put.ignore_value || put.ignore_lease;
    (!puts.iter().any(reads_old)).then_some(puts)
}

fn txn_puts(txn: &pb::TxnRequest, mut reads_left: usize) -> Option<Puts<'_>> {
    // A put in the branch that is not taken is checked for access too, and can take a key over.
    let is_simple = txn.compare.len() + txn.success.len() + txn.failure.len() <= MAX_TXN_PARTS
        && txn
            .compare
            .iter()
            .all(|compare| compare.range_end.is_empty())
        && requests(&txn.failure).all(|request| matches!(request, Request::RequestRange(_)));
    let mut puts = is_simple.then(Puts::new)?;
    for request in requests(&txn.success) {
        match request {
            Request::RequestPut(put) => puts.push(put),
            Request::RequestRange(range) if range.revision <= 0 => {
                reads_left = reads_left.checked_sub(1)?
            }
            _ => return None,
        }
    }
    Some(puts)
}
