//! `--found-before`: the operator's word for a founding, where flags cannot be changed afterwards.
//!
//! kubeadm keeps one configuration for good, and wants an empty data folder. So the word lapses.

use std::time::{Duration, SystemTime};

use super::{ConfigError, settings::Settings};

/// A later time would be a standing permission. So would any, for a clock that a power cut has reset.
const LONGEST: Duration = Duration::from_hours(24);

/// Whether an empty node may found a cluster `now`.
pub fn is_allowed(settings: &Settings, now: SystemTime) -> Result<bool, ConfigError> {
    let parse = |text: &str| {
        humantime::parse_rfc3339(text)
            .map_err(|_| "expected a time in UTC, such as 2027-01-31T15:00:00Z")
    };
    let left = (settings.get("found-before", parse)?).and_then(|end| end.duration_since(now).ok());
    Ok(left.is_some_and(|left| left <= LONGEST))
}
