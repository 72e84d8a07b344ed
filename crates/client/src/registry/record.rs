//! The instance record and its two written forms: JSON, and a bare address.
//!
//! `go/record.go` reads the same forms. Both are tested against `go/testdata/records.json`.

use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};

const MAX_RECORD_BYTES: usize = 32 << 10;
const MAX_HOST_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;
const MAX_TAGS: usize = 64;
/// The limit for a site's name and for each tag.
const MAX_NAME_BYTES: usize = 128;

/// What is known about one instance of a service.
///
/// ```
/// use tidewater_client::discovery::Record;
///
/// let record = Record { weight: 3, tags: vec!["v2".into()], ..Record::at("10.0.0.7:8080")? };
/// assert_eq!((record.address.as_str(), record.port), ("10.0.0.7", Some(8080)));
/// # Ok::<(), tidewater_client::Error>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// An IP address, without brackets, or a host name.
    pub address: String,
    /// The port, from 1 up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub port: Option<u16>,
    /// The datacenter or zone, or empty.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub site: String,
    /// The instance's share of the traffic relative to the others, from 1 up.
    #[serde(default = "default_weight")]
    pub weight: u16,
    /// Labels by which consumers choose instances.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
    /// Whether the instance should get traffic.
    #[serde(default)]
    pub state: State,
    /// Why the instance is failing or drained, or empty. It may hold any characters.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reason: String,
}

/// Whether an instance should get traffic. Only one that is [`State::Up`] should.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// The instance passes its health checks, or has none.
    #[default]
    Up,
    /// The instance has not passed its health checks yet.
    Starting,
    /// The instance fails a health check.
    Failing,
    /// An operator has taken the instance out of service.
    Drained,
}

/// Why a value is neither a record nor an address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidRecord(pub(crate) String);

impl Record {
    /// The longest [`Self::reason`].
    pub const MAX_REASON_BYTES: usize = 512;

    /// A record with defaults for `host:port`, `[ipv6]:port`, or a host alone.
    pub fn at(endpoint: &str) -> Result<Self, InvalidRecord> {
        check_size(endpoint.as_bytes())?;
        let (address, port) = split_endpoint(endpoint).ok_or_else(|| {
            InvalidRecord("expected HOST, HOST:PORT or [IPV6]:PORT, with a port up to 65535".into())
        })?;
        let record = Self {
            address: address.into(),
            port,
            site: String::new(),
            weight: default_weight(),
            tags: Vec::new(),
            state: State::Up,
            reason: String::new(),
        };
        record.check().map(|()| record)
    }

    /// Reads a stored value: a record in JSON, a bare address, or the `{"Addr": …}` of etcd's
    /// endpoint manager. Unknown fields are ignored, so that later releases can add some.
    pub fn parse(value: &[u8]) -> Result<Self, InvalidRecord> {
        #[derive(Deserialize)]
        struct EtcdEndpoint {
            #[serde(rename = "Addr")]
            endpoint: String,
        }

        check_size(value)?;
        let text = str::from_utf8(value.trim_ascii())
            .map_err(|_| InvalidRecord("the value is not UTF-8".into()))?;
        if !text.starts_with('{') {
            return Self::at(text);
        }
        match serde_json::from_str::<Self>(text) {
            Ok(record) => record.check().map(|()| record),
            Err(error) => match serde_json::from_str(text) {
                Ok(EtcdEndpoint { endpoint }) => Self::at(&endpoint),
                Err(_) => Err(InvalidRecord(error.to_string())),
            },
        }
    }

    /// The record as it is stored.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a record is plain data")
    }

    /// What to dial: `host:port`, `[ipv6]:port`, or the host alone if there is no port.
    pub fn endpoint(&self) -> String {
        match self.port {
            None => self.address.clone(),
            Some(port) if self.address.contains(':') => format!("[{}]:{port}", self.address),
            Some(port) => format!("{}:{port}", self.address),
        }
    }

    /// The address, unless it is a host name.
    pub fn ip(&self) -> Option<IpAddr> {
        self.address.parse().ok()
    }

    /// Fails if a field is outside its limits.
    pub fn check(&self) -> Result<(), InvalidRecord> {
        let is_name = |name: &str| name.len() <= MAX_NAME_BYTES && !name.contains(char::is_control);
        let problem = if self.ip().is_none() && !is_host_name(&self.address) {
            "the address is neither an IP address nor a host name".into()
        } else if self.port == Some(0) {
            "the port must be from 1 to 65535".into()
        } else if self.weight == 0 {
            "the weight must be from 1 to 65535".into()
        } else if !is_name(&self.site) {
            format!("the site must have at most {MAX_NAME_BYTES} bytes, and no control character")
        } else if self.tags.len() > MAX_TAGS {
            format!("there are more than {MAX_TAGS} tags")
        } else if self.tags.iter().any(|tag| tag.is_empty() || !is_name(tag)) {
            format!("a tag must have 1 to {MAX_NAME_BYTES} bytes, and no control character")
        } else if self.reason.len() > Self::MAX_REASON_BYTES {
            format!("the reason is longer than {} bytes", Self::MAX_REASON_BYTES)
        } else {
            return Ok(());
        };
        Err(InvalidRecord(problem))
    }

    /// Sets the state and its reason, which is cut to [`Self::MAX_REASON_BYTES`].
    pub fn set_state(&mut self, state: State, reason: &str) {
        self.state = state;
        self.reason = reason[..reason.floor_char_boundary(Self::MAX_REASON_BYTES)].into();
    }
}

impl State {
    /// The word that stands for the state in JSON and in the commands' output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Starting => "starting",
            Self::Failing => "failing",
            Self::Drained => "drained",
        }
    }
}

impl From<InvalidRecord> for crate::Error {
    fn from(invalid: InvalidRecord) -> Self {
        Self::Invalid(invalid.0)
    }
}

fn default_weight() -> u16 {
    1
}

fn check_size(value: &[u8]) -> Result<(), InvalidRecord> {
    if value.len() > MAX_RECORD_BYTES {
        return Err(InvalidRecord(format!(
            "the value is longer than {MAX_RECORD_BYTES} bytes"
        )));
    }
    Ok(())
}

fn split_endpoint(endpoint: &str) -> Option<(&str, Option<u16>)> {
    if endpoint.parse::<Ipv6Addr>().is_ok() {
        return Some((endpoint, None));
    }
    let (host, rest) = match endpoint.strip_prefix('[') {
        Some(rest) => rest
            .split_once(']')
            .filter(|(host, _)| host.parse::<Ipv6Addr>().is_ok())?,
        None => endpoint.split_at(endpoint.find(':').unwrap_or(endpoint.len())),
    };
    if rest.is_empty() {
        return Some((host, None));
    }
    let digits = rest
        .strip_prefix(':')
        .filter(|port| !port.starts_with('+'))?;
    Some((host, Some(digits.parse().ok()?)))
}

/// A name whose last label is a number, such as `10.0.0.256`, is a mistyped IP address.
fn is_host_name(name: &str) -> bool {
    let name = name.strip_suffix('.').unwrap_or(name);
    let is_label = |label: &str| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let last_label = name.rsplit('.').next().unwrap_or(name);
    name.len() <= MAX_HOST_BYTES
        && name.split('.').all(is_label)
        && !last_label.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Cases {
        /// A stored value, its endpoint, and the record as it is written.
        good: Vec<(String, String, serde_json::Value)>,
        bad: Vec<String>,
    }

    #[test]
    fn values_are_read_as_the_go_module_reads_them() {
        let cases = include_str!("../../../../go/testdata/records.json");
        let cases: Cases = serde_json::from_str(cases).unwrap();
        for (value, endpoint, written) in cases.good {
            let record = Record::parse(value.as_bytes()).expect(&value);
            assert_eq!(record.endpoint(), endpoint);
            assert_eq!(serde_json::to_value(record).unwrap(), written);
        }
        for value in cases.bad {
            Record::parse(value.as_bytes()).expect_err(&value);
        }
    }

    #[test]
    fn the_largest_record_can_be_read_back() {
        let mut record = Record::at("a:1").unwrap();
        record.tags = vec!["\"".repeat(MAX_NAME_BYTES); MAX_TAGS];
        record.set_state(State::Failing, &("\0".repeat(511) + "é"));
        assert_eq!(record.reason.len(), 511);
        assert_eq!(
            Record::parse(record.to_json().as_bytes()).as_ref(),
            Ok(&record)
        );
        record.tags.push("one more".into());
        assert!(record.check().is_err());
    }
}
