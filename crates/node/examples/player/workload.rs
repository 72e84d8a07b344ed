//! What the fleet writes and when. It is all a function of the options and their seed.
//!
//! Instances `0..N` are the fleet that dies in the blip, and `N..2N` the one that starts after it.

use std::time::Duration;

use bytes::Bytes;
use tidewater_state::{Caller, Command, LeasedTxn, Op};
use tidewater_wire::{
    KeyRange,
    attach::OF_THE_GRANT,
    pb::{self, request_op::Request},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::options::{Arrival, KeyShape, MAX_VALUE_BYTES, Options};
pub use crate::tenants::{DATA_PREFIX, PREFIXES};

/// An instance's keys: three that it puts, and last the one with which it campaigns.
pub const KEYS: usize = 4;
const INSTANCES_PER_SERVICE: u64 = 50;
const WAVES: f64 = 5.0;

/// Independent streams of random numbers.
#[derive(Clone, Copy)]
enum Stream {
    Value,
    Identity,
    Uuid,
    Arrival,
    Phase,
    Rank,
    DataKey,
}

pub struct Workload {
    pub options: Options,
    /// The users as whom the fleet writes.
    pub callers: Vec<Caller>,
    /// Random bytes, of which each value is a slice.
    noise: Bytes,
}

/// Identifies a key together with its value.
pub fn digest(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

impl Workload {
    pub fn new(options: &Options) -> Self {
        let mut workload = Self {
            options: options.clone(),
            callers: vec![Caller::Anonymous],
            noise: Bytes::new(),
        };
        let words = (0..2 * MAX_VALUE_BYTES / 8).map(|word| workload.random(Stream::Value, word));
        workload.noise = words.flat_map(u64::to_le_bytes).collect();
        workload
    }

    fn is_new(&self, instance: u64) -> bool {
        instance >= self.options.instances
    }

    pub fn ttl(&self, instance: u64) -> Duration {
        let new_ttl = self.options.new_ttl.filter(|_| self.is_new(instance));
        Duration::from_secs(new_ttl.unwrap_or(self.options.ttl))
    }

    /// How long after its fleet's beginning the instance is due to start.
    pub fn arrival(&self, instance: u64) -> Duration {
        let Options {
            instances,
            warm_up,
            ramp,
            arrival,
            ..
        } = self.options;
        let place = (instance % instances) as f64 / instances as f64;
        match arrival {
            _ if !self.is_new(instance) => warm_up.mul_f64(place),
            Arrival::Even => ramp.mul_f64(place),
            Arrival::Random => ramp.mul_f64(self.fraction(Stream::Arrival, instance)),
            Arrival::Waves => ramp.mul_f64((place * WAVES).floor() / WAVES),
            Arrival::Burst => Duration::ZERO,
        }
    }

    /// How long after its grant the instance first renews. The first fleet stands for one that has
    /// run for long, so the order of its renewals bears no relation to the order of its starts.
    pub fn first_renewal(&self, instance: u64) -> Duration {
        let period = self.ttl(instance) / 3;
        match self.is_new(instance) {
            true => period,
            false => period.mul_f64(self.fraction(Stream::Phase, instance)),
        }
    }

    pub fn grant(&self, instance: u64) -> Command {
        let ttl = self.ttl(instance).as_secs() as i64;
        self.command(
            instance,
            Op::LeaseGrant(pb::LeaseGrantRequest { id: 0, ttl }),
        )
    }

    /// The whole start, as the libraries send it.
    pub fn join(&self, instance: u64, is_repeat: bool) -> Command {
        let mut puts: Vec<_> = (0..KEYS)
            .map(|key| self.leased_put(instance, OF_THE_GRANT, key))
            .collect();
        let candidacy = puts.pop().expect("it has keys");
        let key = candidacy.key.clone();
        let election = key.slice(..=key.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
        let mut stand = campaign(candidacy);
        stand.success.insert(0, nested(look_ahead(election)));
        let alone = |put| pb::TxnRequest {
            success: only(Request::RequestPut(put)),
            ..Default::default()
        };
        let steps = puts.into_iter().map(alone).chain([stand]);
        let join = LeasedTxn {
            ttl: self.ttl(instance).as_secs() as i64,
            txn: pb::TxnRequest {
                success: steps.map(nested).collect(),
                ..Default::default()
            },
            id: self.random(Stream::Identity, instance),
            // The player's voters answer or die, so no earlier attempt needs to be barred.
            attempt: 0,
            witnesses: Vec::from_iter(is_repeat.then_some(key)),
        };
        self.command(instance, Op::LeasedTxn(Box::new(join)))
    }

    /// The put or the campaign that writes the instance's key number `key`.
    pub fn write_key(&self, instance: u64, lease: i64, key: usize) -> Command {
        let put = self.leased_put(instance, lease, key);
        self.command(
            instance,
            if key == KEYS - 1 {
                Op::Txn(campaign(put))
            } else {
                Op::Put(put)
            },
        )
    }

    pub fn leased_put(&self, instance: u64, lease: i64, key: usize) -> pb::PutRequest {
        let Options {
            instances,
            value_bytes,
            ..
        } = self.options;
        let id = self.random(Stream::Identity, instance);
        let service = id % instances.div_ceil(INSTANCES_PER_SERVICE);
        let host = (id >> 32) % (instances * 3).div_ceil(10);
        let prefix = PREFIXES[key];
        let (name, bytes) = match key {
            0 => (
                format!("{prefix}{}/{}", self.name(service), self.name(id)),
                value_bytes,
            ),
            1 => (
                format!("{prefix}{}/{}", self.name(host), self.name(id)),
                value_bytes,
            ),
            2 => (format!("{prefix}{}", self.name(id)), value_bytes),
            _ if self.options.attach => (format!("{prefix}{}/{id:x}-0", self.name(service)), 16),
            _ => (format!("{prefix}{}/{lease:x}", self.name(service)), 16),
        };
        pb::PutRequest {
            key: name.into(),
            value: self.value(id, bytes),
            lease,
            ..Default::default()
        }
    }

    pub fn initial_put(&self, key: u64) -> Op {
        self.data_put(key, self.value(key, self.options.data_value_bytes))
    }

    /// A put to a data key whose rank follows the continuous form of Zipf's law.
    pub fn background_put(&self, number: u64) -> Command {
        let (keys, power) = (self.options.data_keys(), 1.0 - self.options.skew);
        let mass = ((keys + 1) as f64).powf(power) - 1.0;
        let rank = (1.0 + mass * self.fraction(Stream::Rank, number)).powf(power.recip());
        let key = self.random(Stream::DataKey, rank as u64) % keys;
        self.command(
            number,
            self.data_put(key, self.value(number, self.options.put_value_bytes)),
        )
    }

    fn data_put(&self, key: u64, value: Bytes) -> Op {
        let key = format!("{DATA_PREFIX}{}", self.name(key)).into();
        Op::Put(pb::PutRequest {
            key,
            value,
            ..Default::default()
        })
    }

    fn command(&self, number: u64, op: Op) -> Command {
        let caller = self.callers[number as usize % self.callers.len()].clone();
        Command { caller, op }
    }

    fn name(&self, number: u64) -> String {
        match self.options.key_shape {
            KeyShape::Short => format!("{number:08x}"),
            KeyShape::Long => {
                format!("production.europe-west.payments.card-processing.{number:08x}")
            }
            KeyShape::Uuid => {
                let [high, low] = [number, !number].map(|half| self.random(Stream::Uuid, half));
                let (first, second, third) = (high >> 32, (high >> 16) as u16, high as u16);
                format!(
                    "{first:08x}-{second:04x}-{third:04x}-{:04x}-{:012x}",
                    low as u16,
                    low >> 16
                )
            }
        }
    }

    fn value(&self, number: u64, bytes: u64) -> Bytes {
        let start = self.random(Stream::Value, number) % MAX_VALUE_BYTES;
        self.noise.slice(start as usize..(start + bytes) as usize)
    }

    fn random(&self, stream: Stream, number: u64) -> u64 {
        let input = (stream as u128) << 64 | u128::from(number);
        xxh3_64_with_seed(&input.to_le_bytes(), self.options.seed)
    }

    fn fraction(&self, stream: Stream, number: u64) -> f64 {
        self.random(stream, number) as f64 / u64::MAX as f64
    }
}

/// Puts the key if it is absent and reads it otherwise, so that a repeat keeps the first token.
fn campaign(put: pb::PutRequest) -> pb::TxnRequest {
    let key = put.key.clone();
    pb::TxnRequest {
        compare: vec![pb::Compare {
            key: key.clone(),
            target: pb::compare::CompareTarget::Create.into(),
            target_union: Some(pb::compare::TargetUnion::CreateRevision(0)),
            ..Default::default()
        }],
        success: only(Request::RequestPut(put)),
        failure: only(Request::RequestRange(pb::RangeRequest {
            key,
            ..Default::default()
        })),
    }
}

/// Reads the youngest candidate, provided that every key in the election has a lease.
fn look_ahead(election: Bytes) -> pb::TxnRequest {
    let (key, range_end) = KeyRange::prefix(election).into_wire();
    let all = pb::RangeRequest {
        key: key.clone(),
        range_end: range_end.clone(),
        sort_target: pb::range_request::SortTarget::Create.into(),
        sort_order: pb::range_request::SortOrder::Descend.into(),
        ..Default::default()
    };
    pb::TxnRequest {
        compare: vec![pb::Compare {
            key,
            range_end,
            target: pb::compare::CompareTarget::Lease.into(),
            result: pb::compare::CompareResult::NotEqual.into(),
            target_union: Some(pb::compare::TargetUnion::Lease(0)),
        }],
        success: only(Request::RequestRange(pb::RangeRequest {
            limit: 1,
            ..all.clone()
        })),
        failure: only(Request::RequestRange(all)),
    }
}

fn nested(txn: pb::TxnRequest) -> pb::RequestOp {
    pb::RequestOp {
        request: Some(Request::RequestTxn(txn)),
    }
}

fn only(request: Request) -> Vec<pb::RequestOp> {
    vec![pb::RequestOp {
        request: Some(request),
    }]
}
