//! The names of the drill's keys, and the values that it writes.

use bytes::{BufMut, Bytes};
use clap::ValueEnum;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tidewater_wire::KeyRange;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::clock::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyStyle {
    /// Short numbers: /services/00000017/
    Plain,
    /// Names that look like UUIDs
    Uuid,
    /// Long paths with much in common
    Deep,
}

/// A range that is watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Topic {
    Global,
    Config(u32),
    Service(u32),
    Election(u32),
    Data,
}

#[derive(Clone, Debug)]
pub struct Keys {
    /// Starts every key that the auditor sees.
    audited: String,
    /// Starts the keys of bulk load, whose events would swamp the auditor.
    unaudited: String,
    style: KeyStyle,
    padding: String,
}

/// What starts the audited keys, and the others.
pub fn folders(prefix: &str) -> [String; 2] {
    let audited = match prefix {
        "" => "/".into(),
        _ => format!("{prefix}fleet/"),
    };
    [audited, format!("{prefix}bulk/")]
}

impl Keys {
    /// With no `prefix` the keys are `/services/…`, `/data/…` and so on.
    pub fn new(prefix: &str, style: KeyStyle, padding_bytes: u32) -> Self {
        let [audited, unaudited] = folders(prefix);
        Self {
            audited,
            unaudited,
            style,
            padding: "x".repeat(padding_bytes as usize),
        }
    }

    /// Names sort as their numbers do, in every style.
    fn name(&self, number: u32) -> String {
        let padding = &self.padding;
        match self.style {
            KeyStyle::Plain => format!("{padding}{number:08}"),
            KeyStyle::Uuid => {
                let noise = xxh3_128(&number.to_le_bytes()) >> 32;
                format!("{padding}{}", uuid(u128::from(number) << 96 | noise))
            }
            KeyStyle::Deep => {
                let (region, zone, group) = (
                    number / 1_000_000,
                    number / 10_000 % 100,
                    number / 100 % 100,
                );
                format!(
                    "{padding}production/region-{region:02}/zone-{zone:02}/group-{group:02}/member-{number:08}"
                )
            }
        }
    }

    pub fn audited(&self) -> KeyRange {
        KeyRange::prefix(self.audited.clone().into())
    }

    pub fn unaudited(&self, name: impl std::fmt::Display) -> Bytes {
        format!("{}{name}", self.unaudited).into()
    }

    /// Everything under one of the audited top-level names, such as `hosts`.
    pub fn section(&self, name: &str) -> KeyRange {
        KeyRange::prefix(format!("{}{name}/", self.audited).into())
    }

    pub fn data(&self, number: u32) -> Bytes {
        format!("{}data/{}", self.audited, self.name(number)).into()
    }

    /// Written to learn when the auditor has seen everything before it.
    pub fn marker(&self) -> Bytes {
        format!("{}marker", self.audited).into()
    }

    /// The topic's key, or the prefix of its keys.
    pub fn start_of(&self, topic: Topic) -> Bytes {
        let audited = &self.audited;
        Bytes::from(match topic {
            Topic::Global => format!("{audited}config/global"),
            Topic::Config(number) => format!("{audited}config/{}", self.name(number)),
            Topic::Service(number) => format!("{audited}services/{}/", self.name(number)),
            Topic::Election(number) => format!("{audited}election/{}/", self.name(number)),
            Topic::Data => format!("{audited}data/"),
        })
    }

    pub fn range(&self, topic: Topic) -> KeyRange {
        match topic {
            Topic::Global | Topic::Config(_) => KeyRange::Key(self.start_of(topic)),
            Topic::Service(_) | Topic::Election(_) | Topic::Data => {
                KeyRange::prefix(self.start_of(topic))
            }
        }
    }

    /// The three keys that an instance puts under its lease.
    pub fn leased(&self, service: u32, host: u32, id: u64) -> [Bytes; 3] {
        let id = match self.style {
            KeyStyle::Uuid => uuid(xxh3_128(&id.to_le_bytes())),
            KeyStyle::Plain | KeyStyle::Deep => format!("{:016x}", xxh3_64(&id.to_le_bytes())),
        };
        let (audited, padding) = (&self.audited, &self.padding);
        [
            [&self.start_of(Topic::Service(service)), id.as_bytes()]
                .concat()
                .into(),
            format!("{audited}hosts/{}/{id}", self.name(host)).into(),
            format!("{audited}status/{padding}{id}").into(),
        ]
    }
}

fn uuid(bits: u128) -> String {
    let hex = format!("{bits:032x}");
    [
        &hex[..8],
        &hex[8..12],
        &hex[12..16],
        &hex[16..20],
        &hex[20..],
    ]
    .join("-")
}

/// The time of the write, then random bytes, which no store can compress or share.
pub fn value(written_at: Moment, len: u32) -> Bytes {
    let mut value = Vec::with_capacity(len as usize);
    value.put_u64(written_at.0);
    value.resize(len as usize, 0);
    rand::rng().fill_bytes(&mut value[8..]);
    value.into()
}

pub fn written_at(value: &[u8]) -> Option<Moment> {
    value
        .first_chunk()
        .map(|stamp| Moment(u64::from_be_bytes(*stamp)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_style_keeps_order_and_stays_under_the_prefix() {
        for &style in KeyStyle::value_variants() {
            let keys = Keys::new("/mine/", style, 3);
            let data = [0, 9, 10, 255, 256, 10_000, 99_999_999].map(|number| keys.data(number));
            assert!(data.is_sorted(), "{style:?}");
            let leased = keys.leased(7, 8, 9);
            assert!(keys.range(Topic::Service(7)).contains(&leased[0]));
            assert!(!keys.range(Topic::Service(70)).contains(&leased[0]));
            assert!(
                data.iter()
                    .chain(&leased)
                    .all(|key| key.starts_with(b"/mine/") && keys.audited().contains(key))
            );
            assert!(!keys.audited().contains(&keys.unaudited("x")));
        }
    }
}
