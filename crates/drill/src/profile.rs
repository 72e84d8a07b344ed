//! A fleet in a few numbers: the file that `tidewater profile` writes and `drill --like` plays.

use std::fmt::{self, Display, Formatter};
use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde::Deserialize;

use crate::fleet::{Shape, Start, Zipf};
use crate::keys::{KeyStyle, Keys, Topic};

const MOST_FILE_BYTES: u64 = 64 << 10;
pub(crate) const MOST_INSTANCES: u32 = 10_000_000;
const MOST_VALUE_BYTES: u32 = 1 << 20;
/// A value begins with the time of its write.
const LEAST_VALUE_BYTES: u32 = 8;
/// A library's start lists all topics in one transaction, and a node takes 128 operations in one.
const MOST_LIBRARY_WATCHES: u32 = 128;

/// The comments that [`Display`] writes say what each field is.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Profile {
    pub instances: u32,
    pub services: u32,
    pub candidates: u32,
    pub key_bytes: u32,
    pub each_instance: Instance,
    pub config: Stored,
    pub data: Stored,
    pub writes: Writes,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Instance {
    pub client: ClientKind,
    pub endpoints: u8,
    pub ttl: u32,
    pub keys: u32,
    pub bytes: u32,
    pub service_watches: u32,
    pub config_watches: u32,
    pub events_per_second: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stored {
    pub keys: u32,
    pub bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Writes {
    pub per_second: f64,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClientKind {
    EtcdGo,
    Attach,
    Library,
    Other,
}

impl Profile {
    pub(crate) fn read(path: &Path) -> anyhow::Result<Self> {
        let (mut file, mut text) = (File::open(path)?.take(MOST_FILE_BYTES + 1), String::new());
        file.read_to_string(&mut text)?;
        ensure!(file.limit() > 0, "it is too large for a profile");
        let profile: Self = toml::from_str(&text)?;
        profile.check()?;
        Ok(profile)
    }

    /// Fails if the drill cannot play it.
    pub fn check(&self) -> anyhow::Result<()> {
        fn within<T: PartialOrd + Display>(
            name: &str,
            value: T,
            range: RangeInclusive<T>,
        ) -> anyhow::Result<()> {
            let (least, most) = (range.start(), range.end());
            ensure!(
                range.contains(&value),
                "{name} is {value}, and must be from {least} to {most}"
            );
            Ok(())
        }
        let each = &self.each_instance;
        within("instances", self.instances, 1..=MOST_INSTANCES)?;
        within("services", self.services, 1..=self.instances)?;
        within("candidates", self.candidates, 0..=self.instances)?;
        within("key-bytes", self.key_bytes, 1..=4096)?;
        within("each-instance.ttl", each.ttl, 2..=3600)?;
        within("each-instance.keys", each.keys, 0..=100)?;
        within("each-instance.endpoints", each.endpoints, 1..=u8::MAX)?;
        ensure!(
            each.endpoints == 1 || each.client == ClientKind::EtcdGo,
            "each-instance.endpoints must be 1: only etcd-go connects to several nodes at once"
        );
        let most = match each.client {
            ClientKind::Library => MOST_LIBRARY_WATCHES,
            _ => 1000,
        };
        within(
            "each-instance.service-watches",
            each.service_watches,
            0..=most,
        )?;
        within(
            "each-instance.config-watches",
            each.config_watches,
            0..=most - each.service_watches,
        )?;
        within(
            "each-instance.events-per-second",
            each.events_per_second,
            0.0..=10_000.0,
        )?;
        within("config.keys", self.config.keys, 0..=1_000_000)?;
        within("data.keys", self.data.keys, 0..=99_999_999)?;
        within("writes.per-second", self.writes.per_second, 0.0..=1e6)?;
        for (name, bytes) in [
            ("each-instance.bytes", each.bytes),
            ("config.bytes", self.config.bytes),
            ("data.bytes", self.data.bytes),
            ("writes.bytes", self.writes.bytes),
        ] {
            within(name, bytes, 0..=MOST_VALUE_BYTES)?;
        }
        Ok(())
    }

    /// Makes `shape` this fleet, grown or shrunk to its number of instances. Services keep their size.
    pub(crate) fn mould(&self, shape: Shape, prefix: &str) -> Shape {
        let (each, times) = (&self.each_instance, self.times(shape.instances));
        let scaled = |count: f64| ((count * times).round() as u32).max(1);
        let services = scaled(self.services.into()).min(shape.instances);
        let elections =
            (u64::from(services) * u64::from(self.candidates)).div_ceil(self.instances.into());

        // The drill's keys have a least length, and the values are shorter by whatever that is too long.
        let a_service_key = |keys: &Keys| keys.leased(0, 0, 0)[0].len();
        let shortest = a_service_key(&Keys::new(prefix, KeyStyle::Plain, 0)) as u32;
        let key_padding = self.key_bytes.saturating_sub(shortest);
        let keys = Keys::new(prefix, KeyStyle::Plain, key_padding);
        let value = |bytes: u32, key_bytes: usize| {
            bytes
                .saturating_sub(key_bytes as u32)
                .max(LEAST_VALUE_BYTES)
        };

        // Events need a watch, even if the fleet gets them from its services' keys.
        let watched_keys = (each.config_watches).max(u32::from(each.events_per_second > 0.0));
        let config_keys = self.config.keys.max(watched_keys).max(1);
        let (global_rate, config_rate) = match watched_keys {
            0 | 1 => (each.events_per_second, 0.0),
            _ => {
                let global = shape.global_rate.min(each.events_per_second);
                let heard = events_per_put(config_keys, watched_keys - 1, shape.skew);
                (global, (each.events_per_second - global) / heard)
            }
        };
        Shape {
            services,
            elections: elections as u32,
            leased_keys: each.keys,
            watched_services: each.service_watches,
            watched_keys,
            config_rate,
            global_rate,
            config_keys,
            config_bytes: value(self.config.bytes, keys.start_of(Topic::Config(0)).len()),
            data_keys: scaled(self.data.keys.into()).min(99_999_999),
            data_bytes: value(self.data.bytes, keys.data(0).len()),
            put_rate: scaled(self.writes.per_second),
            put_bytes: value(self.writes.bytes, keys.data(0).len()),
            value_bytes: value(each.bytes, a_service_key(&keys)),
            key_padding,
            start: match each.client {
                ClientKind::EtcdGo | ClientKind::Other => Start::Stock,
                ClientKind::Library => Start::Quick,
                ClientKind::Attach => Start::Attach,
            },
            go_endpoints: (each.client == ClientKind::EtcdGo).then_some(each.endpoints),
            ttl: Duration::from_secs(each.ttl.into()),
            ..shape
        }
    }

    pub(crate) fn times(&self, instances: u32) -> f64 {
        f64::from(instances) / f64::from(self.instances)
    }
}

/// How many events an instance gets of one put on a config key, on average.
fn events_per_put(keys: u32, watched: u32, skew: f64) -> f64 {
    const INSTANCES: u32 = 200;
    let weight = |number: u32| f64::from(number + 1).powf(-skew);
    let (zipf, mut rng) = (Zipf::new(keys, skew), Xoshiro256PlusPlus::seed_from_u64(0));
    let watched = (0..INSTANCES).flat_map(|_| zipf.distinct(watched, &mut rng));
    watched.map(weight).sum::<f64>() / (0..keys).map(weight).sum::<f64>() / f64::from(INSTANCES)
}

impl Display for Profile {
    #[rustfmt::skip]
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { each_instance: each, config, data, writes, .. } = self;
        let client = match each.client {
            ClientKind::EtcdGo => "etcd-go",
            ClientKind::Attach => "attach",
            ClientKind::Library => "library",
            ClientKind::Other => "other",
        };
        let lines = [
            (format!("instances = {}", self.instances), "Sessions that are being renewed"),
            (format!("services = {}", self.services), "They fall into so many watched groups"),
            (format!("candidates = {}", self.candidates), "Those that hold or await a leadership or a lock"),
            (format!("key-bytes = {}", self.key_bytes), "The length of a key"),
            ("\n[each-instance]".into(), ""),
            (format!("client = {client:?}"), "etcd-go; attach or library, if it is Tidewater's; other"),
            (format!("endpoints = {}", each.endpoints), "Nodes to which it is connected at once"),
            (format!("ttl = {}", each.ttl), "In seconds"),
            (format!("keys = {}", each.keys), "Under its lease, without a candidacy"),
            (format!("bytes = {}", each.bytes), "Of each of those"),
            (format!("service-watches = {}", each.service_watches), "On ranges of leased keys"),
            (format!("config-watches = {}", each.config_watches), "On keys without a lease"),
            (format!("events-per-second = {:.2}", each.events_per_second), "That those get while no instance starts or stops"),
            ("\n[config]".into(), ""),
            (format!("keys = {}", config.keys), "From which the config watches are drawn"),
            (format!("bytes = {}", config.bytes), "That one such watch covers"),
            ("\n[data]".into(), ""),
            (format!("keys = {}", data.keys), "All others"),
            (format!("bytes = {}", data.bytes), "Of each"),
            ("\n[writes]".into(), ""),
            (format!("per-second = {:.1}", writes.per_second), "Puts by the whole fleet, except on config keys"),
            (format!("bytes = {}", writes.bytes), "Of each"),
        ];
        writeln!(f, "# A fleet for `tidewater drill --like`. Sizes are means, of key and value together.\n")?;
        lines.iter().try_for_each(|(setting, meaning)| match *meaning {
            "" => writeln!(f, "{setting}"),
            _ => writeln!(f, "{setting:<26} # {meaning}"),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::fleet::{Fleet, Generation};

    pub fn profile() -> Profile {
        let text = r#"
            instances = 1000
            services = 20
            candidates = 500
            key-bytes = 30
            config = { keys = 5000, bytes = 300 }
            data = { keys = 100, bytes = 1000 }
            writes = { per-second = 75, bytes = 280 }
            [each-instance]
            client = "etcd-go"
            endpoints = 3
            ttl = 10
            keys = 5
            bytes = 230
            service-watches = 50
            config-watches = 12
            events-per-second = 4.5"#;
        toml::from_str(text).unwrap()
    }

    #[test]
    fn what_is_written_reads_back() {
        assert_eq!(toml::from_str(&profile().to_string()), Ok(profile()));
        profile().check().unwrap();
    }

    #[test]
    fn a_number_that_cannot_be_played_is_named() {
        let mut bad = profile();
        bad.each_instance.events_per_second = f64::NAN;
        assert!(
            bad.check()
                .unwrap_err()
                .to_string()
                .contains("events-per-second is NaN")
        );
        bad.services = 1001;
        assert_eq!(
            bad.check().unwrap_err().to_string(),
            "services is 1001, and must be from 1 to 1000"
        );
    }

    #[test]
    fn twice_the_fleet_has_twice_the_services_and_the_same_instances() {
        let usual = crate::fleet::tests::fleet("--instances 2000").shape;
        let fleet = Fleet::new(profile().mould(usual, "/drill/"), "/drill/", 1);
        let shape = &fleet.shape;
        assert_eq!(
            (
                shape.services,
                shape.elections,
                shape.data_keys,
                shape.put_rate
            ),
            (40, 20, 200, 150)
        );
        assert_eq!(fleet.all_leased_keys(Generation::First), 2000 * 5 + 1000);

        let roles = fleet.roles(Generation::First, 0..2000);
        assert!(roles.iter().all(|role| role.topics.len() == 62));
        assert_eq!(
            fleet.leased_keys(&roles[0])[0].len() as u32 + shape.value_bytes,
            230
        );

        // Play a thousand seconds of config puts, and count what the watchers would get.
        let mut watchers = vec![0.0; 5000];
        for topic in roles.iter().flat_map(|role| &role.topics) {
            if let &Topic::Config(number) = topic {
                watchers[number as usize] += 1.0;
            }
        }
        let (zipf, mut rng) = (Zipf::new(5000, shape.skew), fleet.rng("puts"));
        let puts = 0..(1000.0 * shape.config_rate) as u32;
        let events: f64 = puts.map(|_| watchers[zipf.draw(&mut rng) as usize]).sum();
        let each = events / 1000.0 / 2000.0 + shape.global_rate;
        assert!((4.1..4.9).contains(&each), "{each}");
    }
}
