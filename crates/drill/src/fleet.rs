//! Who starts when and watches what. Every process derives the same fleet from one seed.

use std::time::Duration;

use bytes::Bytes;
use clap::ValueEnum;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::keys::{KeyStyle, Keys, Topic};
use crate::workload::Workload;

pub const FULL_SIZE: u32 = 40_000;
const WAVE: Duration = Duration::from_secs(1);

/// Everything that the coordinator and the generators must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub workload: Workload,
    pub instances: u32,
    pub services: u32,
    /// The services below this number hold elections.
    pub elections: u32,
    pub hosts: u32,
    /// For each instance, without its candidacy.
    pub leased_keys: u32,
    pub watched_services: u32,
    /// The global key, and then config keys.
    pub watched_keys: u32,
    /// Puts a second.
    pub config_rate: f64,
    pub global_rate: f64,
    pub data_keys: u32,
    pub data_bytes: u32,
    pub config_keys: u32,
    pub config_bytes: u32,
    pub put_rate: u32,
    pub put_bytes: u32,
    pub value_bytes: u32,
    pub skew: f64,
    pub service_skew: f64,
    pub key_style: KeyStyle,
    pub key_padding: u32,
    pub start: Start,
    pub campaign: Campaign,
    pub stream_per_watch: bool,
    pub patient: bool,
    pub values: Values,
    /// If instances behave as etcd's Go client does, the most endpoints that each is given.
    pub go_endpoints: Option<u8>,
    pub waves: Option<u32>,
    #[serde(with = "seconds")]
    pub ttl: Duration,
    #[serde(with = "seconds")]
    pub warm_up: Duration,
    #[serde(with = "seconds")]
    pub ramp: Duration,
    #[serde(with = "seconds")]
    pub duration: Duration,
    /// From the blip until the nodes start again.
    #[serde(with = "seconds")]
    pub outage: Duration,
    /// In seconds, in place of the libraries' own.
    pub patience: Option<f64>,
}

impl Shape {
    /// About what its keys count against a quota, with the dead fleet's beside the new one's.
    pub fn stored_bytes(&self) -> u64 {
        const KEY_AND_OVERHEAD_BYTES: u32 = 128;
        let bytes = |keys: u32, value: u32| {
            u64::from(keys) * u64::from(value + self.key_padding + KEY_AND_OVERHEAD_BYTES)
        };
        // A background put replaces a data key's value, perhaps with a larger one.
        let puts = u64::from(self.put_rate) * (self.warm_up + self.ramp + 3 * self.ttl).as_secs();
        let growth = self.put_bytes.saturating_sub(self.data_bytes);
        bytes(self.data_keys, self.data_bytes)
            + puts.min(self.data_keys.into()) * u64::from(growth)
            + bytes(self.config_keys, self.config_bytes)
            + 2 * bytes(self.instances * self.leased_keys, self.value_bytes)
    }

    /// From the blip until the new fleet begins to start.
    pub fn fleet_delay(&self) -> Duration {
        match self.workload {
            Workload::LateStore => Duration::ZERO,
            _ => self.outage,
        }
    }
}

mod seconds {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(duration.as_secs_f64())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        Duration::try_from_secs_f64(f64::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Start {
    /// One call after another, as programs on etcd's clients do
    Stock,
    /// In three round trips, as `join` does over etcd's API
    Quick,
    /// On one stream of the Attach call, as `join` does on Tidewater
    Attach,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Campaign {
    /// In the client, as etcd's Go package does it
    Recipe,
    /// With the server's Election call
    Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Values {
    /// Random bytes
    Random,
    /// Records like JSON, which differ in their id, address and zone
    Json,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Generation {
    /// Runs before the blip, or throughout if there is none.
    First,
    /// Starts after the blip.
    Second,
}

pub struct Fleet {
    pub shape: Shape,
    pub keys: Keys,
    pub seed: u64,
}

/// One instance's part in the run.
pub struct Role {
    pub generation: Generation,
    pub number: u32,
    pub id: u64,
    pub service: u32,
    pub host: u32,
    /// When it starts, counted from the start of its generation.
    pub delay: Duration,
    pub topics: Vec<Topic>,
    /// Whether it stops reading its watches once it is ready.
    pub stalls: bool,
}

impl Fleet {
    pub fn new(shape: Shape, prefix: &str, seed: u64) -> Self {
        Self {
            keys: Keys::new(prefix, shape.key_style, shape.key_padding),
            shape,
            seed,
        }
    }

    /// A generator of its own for each `purpose`, the same on every machine.
    pub fn rng(&self, purpose: impl std::fmt::Debug) -> Xoshiro256PlusPlus {
        let purpose = format!("{purpose:?}");
        Xoshiro256PlusPlus::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(
            purpose.as_bytes(),
            self.seed,
        ))
    }

    /// The given instances of a generation, which are numbered in order of starting.
    pub fn roles(&self, generation: Generation, numbers: impl Iterator<Item = u32>) -> Vec<Role> {
        let shape = &self.shape;
        let services = self.services_in_starting_order(generation);
        let role = |number: u32| {
            let mut rng = self.rng((generation, number));
            let mut topics = Vec::from_iter((shape.watched_keys > 0).then_some(Topic::Global));
            let watched =
                Zipf::new(shape.services, shape.skew).distinct(shape.watched_services, &mut rng);
            topics.extend(watched.into_iter().map(Topic::Service));
            let watched = Zipf::new(shape.config_keys, shape.skew)
                .distinct(shape.watched_keys.saturating_sub(1), &mut rng);
            topics.extend(watched.into_iter().map(Topic::Config));
            Role {
                generation,
                number,
                id: rng.random(),
                service: services[number as usize],
                host: rng.random_range(0..shape.hosts),
                delay: self.delay(generation, number),
                topics,
                stalls: generation == Generation::Second && self.stalls(number),
            }
        };
        numbers.map(role).collect()
    }

    /// The keys that an instance puts under its lease, without its candidacy.
    pub fn leased_keys(&self, role: &Role) -> Vec<Bytes> {
        let usual = self.keys.leased(role.service, role.host, role.id);
        let key = |number: u32| match usual.get(number as usize) {
            Some(key) => key.clone(),
            None => [&usual[2], format!("/{number}").as_bytes()].concat().into(),
        };
        (0..self.shape.leased_keys).map(key).collect()
    }

    /// How many leased keys there are once a whole generation is up.
    pub fn all_leased_keys(&self, generation: Generation) -> u64 {
        let services = self.services_in_starting_order(generation).into_iter();
        let keys = |service| self.shape.leased_keys + u32::from(service < self.shape.elections);
        services.map(keys).map(u64::from).sum()
    }

    fn services_in_starting_order(&self, generation: Generation) -> Vec<u32> {
        let Shape {
            instances,
            services,
            service_skew,
            ..
        } = self.shape;
        let mut rng = self.rng("service sizes");
        // Size is independent of popularity, which goes by number.
        let mut by_size: Vec<u32> = (0..services).collect();
        by_size.shuffle(&mut rng);
        let sizes = Zipf::new(services, service_skew);
        let mut members: Vec<u32> = (0..instances)
            .map(|number| {
                // Dealing the first round evenly leaves no service empty.
                let dealt = service_skew == 0.0 || number < services;
                if dealt {
                    number % services
                } else {
                    by_size[sizes.draw(&mut rng) as usize]
                }
            })
            .collect();
        members.shuffle(&mut self.rng(("order", generation)));
        members
    }

    fn delay(&self, generation: Generation, number: u32) -> Duration {
        let shape = &self.shape;
        let share = f64::from(number) / f64::from(shape.instances);
        match (generation, shape.waves) {
            (Generation::First, _) => shape.warm_up.mul_f64(share),
            (Generation::Second, None) => shape.ramp.mul_f64(share),
            (Generation::Second, Some(waves)) => {
                let (period, position) = (shape.ramp / waves, share * f64::from(waves));
                period.mul_f64(position.floor()) + WAVE.min(period).mul_f64(position.fract())
            }
        }
    }

    /// A tenth of the fleet: every fifth of the third quarter and of the fourth. An early starter
    /// may be next in line to lead, and could not hear that it does while it reads nothing.
    fn stalls(&self, number: u32) -> bool {
        self.shape.workload == Workload::SlowWatchers
            && number >= self.shape.instances / 2
            && number.is_multiple_of(5)
    }
}

/// Draws from `0..count`, where 0 is the most popular.
#[derive(Clone, Copy)]
pub struct Zipf {
    count: u32,
    ranks: rand_distr::Zipf<f64>,
}

impl Zipf {
    pub fn new(count: u32, exponent: f64) -> Self {
        let ranks =
            rand_distr::Zipf::new(count.into(), exponent).expect("the arguments were checked");
        Self { count, ranks }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u32 {
        rng.sample(self.ranks) as u32 - 1
    }

    /// Like [`Self::draw`], with the popular ones far apart, as they are among real keys.
    pub fn draw_scattered(&self, rng: &mut impl Rng) -> u32 {
        // A prime above any count, so that multiplying by it permutes.
        const STRIDE: u64 = 2_654_435_761;
        (u64::from(self.draw(rng)) * STRIDE % u64::from(self.count)) as u32
    }

    /// They repeat only if there are too few, or the rest are hardly ever drawn.
    pub fn distinct(&self, wanted: u32, rng: &mut impl Rng) -> Vec<u32> {
        const MOST_MISSES: u32 = 10_000;
        let (mut drawn, mut misses) = (Vec::new(), 0);
        while drawn.len() < wanted as usize {
            let number = self.draw(rng);
            let may_repeat = misses == MOST_MISSES || drawn.len() >= self.count as usize;
            match may_repeat || !drawn.contains(&number) {
                true => drawn.push(number),
                false => misses += 1,
            }
        }
        drawn
    }
}

#[cfg(test)]
pub mod tests {
    use clap::Parser;

    use super::*;
    use crate::DrillArgs;

    /// The fleet that these options describe.
    pub fn fleet(options: &str) -> Fleet {
        #[derive(Parser)]
        struct Command {
            #[command(flatten)]
            args: DrillArgs,
        }
        let args =
            Command::parse_from(["drill"].into_iter().chain(options.split_whitespace())).args;
        Fleet::new(args.shape(args.workloads[0], FULL_SIZE).unwrap(), "", 7)
    }

    fn sizes(fleet: &Fleet) -> Vec<u32> {
        let mut sizes = vec![0; fleet.shape.services as usize];
        for service in fleet.services_in_starting_order(Generation::Second) {
            sizes[service as usize] += 1;
        }
        sizes
    }

    #[test]
    fn the_full_fleet_has_its_documented_size() {
        let fleet = fleet("slow-watchers");
        let Shape {
            hosts,
            data_keys,
            put_rate,
            ..
        } = fleet.shape;
        assert_eq!((hosts, data_keys, put_rate), (12_000, 2_000_000, 3_000));
        assert_eq!(sizes(&fleet), [50; 800]);
        let roles = fleet.roles(Generation::Second, 0..FULL_SIZE);
        assert!(roles.iter().all(|role| role.topics.len() == 20));
        assert_eq!(roles.iter().filter(|role| role.stalls).count(), 4_000);
        assert_eq!(roles[20_000].delay, Duration::from_secs(15));
    }

    #[test]
    fn uneven_services_are_never_empty() {
        let sizes = sizes(&fleet("--instances 1000 --service-skew 2"));
        assert!(sizes.iter().all(|&size| size > 0) && sizes.iter().any(|&size| size > 400));
    }

    #[test]
    fn waves_last_a_second_each() {
        let fleet = fleet("--instances 300 --waves 3");
        let seconds =
            [0, 99, 101, 299].map(|number| fleet.delay(Generation::Second, number).as_secs());
        assert_eq!(seconds, [0, 0, 10, 20]);
    }
}
