//! The fleet's background writes, and the ranges that resuming clients watch.

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, LeaseId, Revision};

const DATA_KEYS: u32 = 2_000_000;
const CONFIG_KEYS: u32 = 10_000;
const SERVICES: u32 = 800;
const VALUE_BYTES: usize = 100;

pub struct Traffic {
    rng: SmallRng,
    live: foldhash::HashMap<Bytes, Record>,
    head: Revision,
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            live: foldhash::HashMap::default(),
            head: Revision(1),
        }
    }

    /// Close to Zipf with an exponent of 1, and scattered so that busy keys are not neighbours.
    fn skewed(&mut self, count: u32) -> u64 {
        let rank = f64::from(count).powf(self.rng.random()) as u64;
        rank * 1_000_003 % u64::from(count)
    }

    fn data_key(number: u64) -> String {
        format!("/data/{number:07}")
    }

    fn config_key(&mut self) -> String {
        format!("/config/{:05}", self.skewed(CONFIG_KEYS))
    }

    /// At 3,000 a second: the global key every 5 s, 20 config puts and one registration a second.
    pub fn next_change(&mut self) -> Change {
        self.head = self.head.next();
        let key = Bytes::from(match self.rng.random_range(0..15_000) {
            0 => "/global".into(),
            1..101 => self.config_key(),
            101..106 => {
                let (service, id) = (self.rng.random_range(0..SERVICES), self.skewed(50));
                format!("/services/{service:03}/{id}")
            }
            _ => Self::data_key(self.skewed(DATA_KEYS)),
        });
        let prev = self.live.get(&key).cloned();
        let created = prev.as_ref().map_or(self.head, Record::create_revision);
        let version = prev.as_ref().map_or(0, Record::version) + 1;
        let value: [u8; VALUE_BYTES] = self.rng.random();
        let record = Record::new(&key, &value, created, self.head, version, LeaseId(0));
        self.live.insert(key, record.clone());
        Change { record, prev }
    }

    pub fn range(&mut self, shape: Shape) -> KeyRange {
        let any_data_key = Self::data_key(self.rng.random_range(0..DATA_KEYS).into());
        let prefix = |text: &str| KeyRange::prefix(text.to_owned().into());
        match shape {
            Shape::QuietKey => KeyRange::Key(any_data_key.into()),
            Shape::ConfigKey => KeyRange::Key(self.config_key().into()),
            Shape::GlobalKey => KeyRange::Key("/global".into()),
            Shape::BusyKey => KeyRange::Key(Self::data_key(1_000_003).into()),
            Shape::QuietPrefix => prefix(&format!("/services/{:03}/", self.skewed(SERVICES))),
            Shape::BusyPrefix => prefix(&any_data_key[..10]),
            Shape::WideQuietPrefix => prefix("/config/"),
            Shape::WideBusyPrefix => prefix("/data/"),
        }
    }

    /// A revision at least a third of the way back.
    pub fn resume_point(&mut self, head: Revision) -> Revision {
        Revision(self.rng.random_range(1..=head.0 * 2 / 3))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    QuietKey,
    ConfigKey,
    GlobalKey,
    BusyKey,
    /// One service.
    QuietPrefix,
    /// A thousand data keys.
    BusyPrefix,
    WideQuietPrefix,
    WideBusyPrefix,
}

/// Each shape, with how many clients resume it.
pub const STORMS: [(Shape, usize); 8] = [
    (Shape::QuietKey, 5000),
    (Shape::ConfigKey, 2000),
    (Shape::GlobalKey, 5000),
    (Shape::BusyKey, 5),
    (Shape::QuietPrefix, 5000),
    (Shape::BusyPrefix, 500),
    (Shape::WideQuietPrefix, 20),
    (Shape::WideBusyPrefix, 1),
];
