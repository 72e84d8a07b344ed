//! One instance as flags or a file describe it, and the checking of that description.

use std::{ffi::OsString, num::NonZeroU32, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use serde::{Deserialize, Deserializer, de::Error as _};
use tidewater_client::discovery::{InstanceKeys, Record};

use crate::{
    connect::parse_duration,
    health_check::{Check, HttpCheck, Thresholds},
};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(2);
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(2);
const DEFAULT_FALL: u32 = 3;
const DEFAULT_RISE: u32 = 2;
/// The bounds of an interval and of a time-out.
const SHORTEST: Duration = Duration::from_millis(10);
const LONGEST: Duration = Duration::from_secs(24 * 3600);

const CHECKS: &str = "Health checks";

#[derive(Clone, PartialEq, clap::Args, Deserialize)]
#[group(conflicts_with = "from")]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub struct Definition {
    #[arg(required = false, required_unless_present = "from")]
    pub service: String,
    /// Where the instance is, as HOST, HOST:PORT or [IPV6]:PORT
    #[arg(required = false, required_unless_present = "from")]
    #[serde(deserialize_with = "os_string")]
    pub address: OsString,
    /// The instance's name within the service [default: ADDRESS]
    #[arg(long)]
    id: Option<String>,
    /// The instance's datacenter or zone
    #[arg(long)]
    site: Option<String>,
    /// The instance's share of the traffic, from 1 to 65535 [default: 1]
    #[arg(long)]
    weight: Option<u16>,
    /// A label by which consumers choose instances; may be repeated
    #[arg(long = "tag", value_name = "TAG")]
    #[serde(default)]
    tags: Vec<String>,
    /// Keep a record, which `drain` needs. A site, a weight, a tag or a check implies this
    #[arg(long)]
    #[serde(skip, default = "always")]
    drainable: bool,
    /// Expect a 2xx status from this URL, or from this path on ADDRESS
    #[arg(long, value_name = "URL", help_heading = CHECKS)]
    check_http: Option<String>,
    /// Trust these certificate authorities for an https check [default: the system's]
    #[arg(long, value_name = "FILE", help_heading = CHECKS)]
    pub check_ca: Option<PathBuf>,
    /// Expect a connection to be accepted [default: at ADDRESS]
    #[arg(long, value_name = "HOST:PORT", help_heading = CHECKS)]
    #[serde(default, deserialize_with = "tcp_target")]
    check_tcp: Option<Option<String>>,
    /// Expect this shell command to exit with 0
    #[arg(long, value_name = "SCRIPT", help_heading = CHECKS)]
    check_command: Option<String>,
    /// How often to check [default: 2s]
    #[arg(long, value_parser = parse_duration, value_name = "TIME", help_heading = CHECKS)]
    #[serde(default, deserialize_with = "duration")]
    check_interval: Option<Duration>,
    /// A check that takes longer fails [default: 2s]
    #[arg(long, value_parser = parse_duration, value_name = "TIME", help_heading = CHECKS)]
    #[serde(default, deserialize_with = "duration")]
    check_timeout: Option<Duration>,
    /// Stop traffic after this many failures in a row [default: 3]
    #[arg(long, value_name = "COUNT", help_heading = CHECKS)]
    fall: Option<NonZeroU32>,
    /// Resume traffic after this many passes in a row [default: 2]
    #[arg(long, value_name = "COUNT", help_heading = CHECKS)]
    rise: Option<NonZeroU32>,
}

/// A definition that has been found valid.
pub struct Instance {
    pub definition: Definition,
    pub keys: InstanceKeys,
    /// `None` for a bare address.
    pub record: Option<Record>,
    /// Why the resolver will skip the instance. `discover` and the libraries show any value.
    pub warning: Option<String>,
    pub checks: Vec<Check>,
    pub check_timeout: Duration,
    pub thresholds: Thresholds,
}

impl Definition {
    pub fn id(&self) -> String {
        self.id
            .clone()
            .unwrap_or_else(|| self.address.display().to_string())
    }

    pub fn validate(self) -> anyhow::Result<Instance> {
        let checks = self.checks()?;
        let is_tuned = self.check_interval.or(self.check_timeout).is_some()
            || self.fall.or(self.rise).is_some();
        ensure!(
            !is_tuned || !checks.is_empty(),
            "an interval, a time-out or a threshold needs check-http, check-tcp or check-command"
        );
        for time in self.check_interval.iter().chain(&self.check_timeout) {
            ensure!(
                (SHORTEST..=LONGEST).contains(time),
                "check-interval and check-timeout must be from 10ms to 24h"
            );
        }
        let has_record = self.drainable
            || self.site.is_some()
            || self.weight.is_some()
            || !self.tags.is_empty()
            || !checks.is_empty();
        let invalid = Record::parse(self.address.as_encoded_bytes()).err();
        Ok(Instance {
            keys: InstanceKeys::checked(&self.service, &self.id())?,
            record: has_record.then(|| self.record()).transpose()?,
            warning: invalid.map(|error| {
                format!(
                    "DNS, HTTP, xDS and templates will not list this instance, because its value \
                     is not an address: {error}"
                )
            }),
            checks,
            check_timeout: self.check_timeout.unwrap_or(DEFAULT_TIMEOUT),
            thresholds: Thresholds {
                interval: self.check_interval.unwrap_or(DEFAULT_INTERVAL),
                fall: self.fall.map_or(DEFAULT_FALL, NonZeroU32::get),
                rise: self.rise.map_or(DEFAULT_RISE, NonZeroU32::get),
            },
            definition: self,
        })
    }

    fn record(&self) -> anyhow::Result<Record> {
        let bare = Record::at(&self.address.to_string_lossy())
            .with_context(|| format!("{:?} is not an address", self.address))?;
        let record = Record {
            site: self.site.clone().unwrap_or_default(),
            weight: self.weight.unwrap_or(bare.weight),
            tags: self.tags.clone(),
            ..bare
        };
        record.check()?;
        Ok(record)
    }

    fn checks(&self) -> anyhow::Result<Vec<Check>> {
        let mut checks = Vec::new();
        ensure!(
            self.check_ca.is_none() || self.check_http.is_some(),
            "check-ca needs check-http"
        );
        if let Some(target) = &self.check_http {
            let url = match target.starts_with('/') {
                true => format!("http://{}{target}", self.record()?.endpoint()),
                false => target.clone(),
            };
            checks.push(Check::Http(
                HttpCheck::new(&url, self.check_ca.as_deref()).context("check-http")?,
            ));
        }
        if let Some(target) = &self.check_tcp {
            let target = match target {
                Some(endpoint) => Record::at(endpoint).context("check-tcp")?,
                None => self.record()?,
            };
            ensure!(target.port.is_some(), "check-tcp needs a port");
            checks.push(Check::Tcp(target.endpoint()));
        }
        if let Some(script) = &self.check_command {
            // An unset shell variable must not give a check that always passes.
            ensure!(!script.trim().is_empty(), "check-command is empty");
            checks.push(Check::Command(script.clone()));
        }
        Ok(checks)
    }
}

fn always() -> bool {
    true
}

fn os_string<'de, D: Deserializer<'de>>(input: D) -> Result<OsString, D::Error> {
    String::deserialize(input).map(OsString::from)
}

fn duration<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    let text = match toml::Value::deserialize(input)? {
        toml::Value::String(text) => text,
        toml::Value::Integer(seconds) => seconds.to_string(),
        _ => return Err(D::Error::custom("expected a time, such as \"500ms\"")),
    };
    parse_duration(&text).map(Some).map_err(D::Error::custom)
}

fn tcp_target<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Option<String>>, D::Error> {
    match toml::Value::deserialize(input)? {
        toml::Value::Boolean(is_checked) => Ok(is_checked.then_some(None)),
        toml::Value::String(endpoint) => Ok(Some(Some(endpoint))),
        _ => Err(D::Error::custom("expected true or \"HOST:PORT\"")),
    }
}
