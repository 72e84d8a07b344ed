//! `--found-before`: the operator's word for a founding, where flags cannot be changed afterwards.
//!
//! kubeadm keeps one configuration for good, and wants an empty data folder. So the word lapses.

use std::time::{Duration, SystemTime};

use super::{ConfigError, settings::Settings};

/// A later time would be a standing permission. So would any, for a clock that a power cut has reset.
const LONGEST: Duration = Duration::from_hours(24);

/// Until when an empty node may found a cluster, if this flag lets it `now`.
pub fn allowed_until(
    settings: &Settings,
    now: SystemTime,
) -> Result<Option<SystemTime>, ConfigError> {
    let parse = |text: &str| {
        humantime::parse_rfc3339(text)
            .map_err(|_| "expected a time in UTC, such as 2027-01-31T15:00:00Z")
    };
    let is_near = |end: &SystemTime| end.duration_since(now).is_ok_and(|left| left <= LONGEST);
    let end = settings.get("found-before", parse)?.filter(is_near);
    Ok(end.filter(|_| settings.text("initial-cluster-state").is_none()))
}
