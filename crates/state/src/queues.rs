//! Finding the locks and elections among the keys.
//!
//! Nothing marks a key as a contender's. But etcd's recipes and the Lock and Election calls all put
//! `<name>/<lease in hex>` under that lease. The Lock call adds `.<token>` and our clients add
//! `-<number>`, and then `+<kind>` if they [share](crate::sharing) the name. So a name is taken to be a
//! queue if it has such a key. Its holder is the oldest key under it, of whatever shape.

use std::collections::{BTreeMap, BinaryHeap};

use bytes::Bytes;
use tidewater_wire::{
    KeyRange, LeaseId, Revision,
    claim_keys::{Kind, count_other_holders, partition_owner},
    operatorpb::{Contender, Queue},
};

use crate::{Record, State};

/// Enough for an address or a host's name.
const SHOWN_VALUE_BYTES: usize = 256;
/// The list ends once its keys and values, with this much more for each, fill the reply.
const CONTENDER_BYTES: usize = 64;
const REPLY_BYTES: usize = 8 << 20;

impl State {
    /// The first `limit` queues whose keys start with `prefix`, each with its first `waiters`, and
    /// whether there are more. Looks at each key, so ask a snapshot.
    pub fn queues(&self, prefix: &Bytes, limit: usize, waiters: usize) -> (Vec<Queue>, bool) {
        let mut found: BTreeMap<&[u8], BinaryHeap<(Revision, &[u8])>> = BTreeMap::new();
        let mut has_more = false;
        for record in self.records(&KeyRange::prefix(prefix.clone())) {
            let is_its_lease = |id| id == record.lease() || self.is_renamed(record.lease(), id);
            let contends = |&(_, id): &_| is_its_lease(id) || is_named_for_attempt(record, id);
            let Some((under, _)) = split_name(record).filter(contends) else {
                continue;
            };
            let oldest = found.entry(under).or_default();
            oldest.push((record.create_revision(), record.key()));
            if oldest.len() > waiters + 1 {
                oldest.pop();
            }
            if found.len() > limit {
                found.pop_last();
                has_more = true;
            }
        }
        let (mut queues, mut bytes) = (Vec::new(), 0);
        for (under, oldest) in found {
            let holder = self.oldest(under).expect("it has a key");
            let behind = oldest.into_sorted_vec().into_iter();
            let behind = behind.filter(|&(_, key)| key != holder.key()).take(waiters);
            let mut contenders = Vec::new();
            for record in [holder]
                .into_iter()
                .chain(behind.filter_map(|(_, key)| self.get(key)))
            {
                if bytes > REPLY_BYTES {
                    break;
                }
                let contender = self.contender(record);
                bytes += 2 * contender.key.len() + contender.value.len() + CONTENDER_BYTES;
                contenders.push(contender);
            }
            if contenders.is_empty() {
                return (queues, true);
            }
            let under = Bytes::copy_from_slice(under);
            let (other_holders, waiting) = self.count_behind(holder, &under);
            queues.push(Queue {
                name: under.slice(..under.len() - 1),
                waiting: waiting as u64,
                other_holders: other_holders as u64,
                contenders,
            });
        }
        (queues, has_more)
    }

    /// How many keys share a name with its `first`, and how many wait. A worker's partitions do neither.
    fn count_behind(&self, first: &Record, prefix: &Bytes) -> (usize, usize) {
        let queue = KeyRange::prefix(prefix.clone());
        if Kind::split(&first.key()[prefix.len()..]).is_none() {
            return (0, self.count(&queue) - 1);
        }
        let keys = self
            .records(&queue)
            .map(|it| (it.create_revision(), &it.key()[prefix.len()..]));
        let mut line: Vec<_> = keys
            .filter(|(_, key)| partition_owner(key).is_none())
            .collect();
        line.sort_unstable();
        let others = count_other_holders(line.iter().map(|&(_, key)| key));
        (others, line.len() - 1 - others)
    }

    fn contender(&self, record: &Record) -> Contender {
        let value = if record.is_cold() {
            &[]
        } else {
            record.value()
        };
        Contender {
            key: Bytes::copy_from_slice(record.key()),
            value: Bytes::copy_from_slice(&value[..value.len().min(SHOWN_VALUE_BYTES)]),
            value_size: record.value_len() as u64,
            token: record.create_revision().0,
            lease: record.lease().0,
            ttl: self.lease_ttl(record.lease()).unwrap_or_default(),
            age_seconds: None,
        }
    }
}

/// The name that `record` contends for, with the slash after it, if a waiter's read has shown that there is
/// a queue. npm's `etcd3` names its keys in decimal. So do some registries, so that alone shows none.
pub(crate) fn queue_of(record: &Record) -> Option<&[u8]> {
    if is_named_in_decimal(record) {
        let slash = record.key().iter().rposition(|&byte| byte == b'/')?;
        return Some(&record.key()[..=slash]);
    }
    split_name(record).and_then(|(under, id)| (id == record.lease()).then_some(under))
}

/// For a leased key that is shaped like a contender's: its queue, and the lease that its name gives.
fn split_name(record: &Record) -> Option<(&[u8], LeaseId)> {
    let (key, lease) = (record.key(), record.lease().0);
    if lease == 0 {
        return None;
    }
    let (under, last) = key.split_at(key.iter().rposition(|&byte| byte == b'/')? + 1);
    let last = str::from_utf8(last).ok()?;
    let last = last.split_once('+').map_or(last, |(claim, _kind)| claim);
    let id = match last.rsplit_once(['-', '.']) {
        Some((id, claim)) if !id.is_empty() && claim.parse::<u64>().is_ok() => id,
        _ => last,
    };
    Some((under, parse_lease(id)?))
}

/// A join on an Attach stream has no lease yet, so it names its candidacy by a long random number and `-0`.
fn is_named_for_attempt(record: &Record, name: LeaseId) -> bool {
    record.key().ends_with(b"-0") && name.0.unsigned_abs() > 1 << 40
}

/// Whether the last part of the key is its lease in decimal, where hex would differ.
pub(crate) fn is_named_in_decimal(record: &Record) -> bool {
    let last = record.key().rsplit(|&byte| byte == b'/').next();
    let id = last.and_then(|last| str::from_utf8(last).ok()?.parse::<i64>().ok());
    id.is_some_and(|id| id == record.lease().0 && id.unsigned_abs() > 9)
}

/// Reads a lease's id in hex. Go writes a negative id with a sign, and Rust in two's complement.
pub(crate) fn parse_lease(digits: &str) -> Option<LeaseId> {
    Some(LeaseId(i128::from_str_radix(digits, 16).ok()? as i64))
}
