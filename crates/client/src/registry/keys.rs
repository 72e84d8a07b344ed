//! The names of an instance's keys.

use bytes::Bytes;

use crate::{
    KeyRange,
    error::{Error, Result},
};

/// The prefix of the addresses that should get traffic.
pub const LISTINGS: &str = "/services/";
/// The prefix of the instance records.
pub const RECORDS: &str = "/instances/";
/// The prefix of the drains.
pub const DRAINS: &str = "/drains/";

const ROOTS: [&str; 3] = [LISTINGS, RECORDS, DRAINS];

/// The three keys that describe one instance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InstanceKeys {
    /// `/services/SERVICE/ID`.
    pub listing: Bytes,
    /// `/instances/SERVICE/ID`.
    pub record: Bytes,
    /// `/drains/SERVICE/ID`.
    pub drain: Bytes,
}

impl InstanceKeys {
    /// The keys for names that came from [`split_key`]. The names are not checked.
    pub fn new(service: &[u8], id: &[u8]) -> Self {
        let [listing, record, drain] =
            ROOTS.map(|root| [root.as_bytes(), service, b"/", id].concat().into());
        Self {
            listing,
            record,
            drain,
        }
    }

    /// The keys for names that a user gave.
    pub fn checked(service: &str, id: &str) -> Result<Self> {
        prefix_of(service)?;
        if id.is_empty() {
            return Err(Error::Invalid("an instance's id must not be empty".into()));
        }
        Ok(Self::new(service.as_bytes(), id.as_bytes()))
    }
}

/// The service and the id in the key of a listing, a record or a drain.
pub fn split_key(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let rest = ROOTS
        .iter()
        .find_map(|root| key.strip_prefix(root.as_bytes()))?;
    let slash = rest.iter().position(|&byte| byte == b'/')?;
    (slash > 0).then(|| (&rest[..slash], &rest[slash + 1..]))
}

/// The ranges of the listings, records and drains of one service, or of all.
pub(crate) fn ranges(service: Option<&str>) -> Result<[KeyRange; 3]> {
    let listings = service.map_or(Ok(LISTINGS.into()), prefix_of)?;
    let suffix = &listings[LISTINGS.len()..];
    Ok(ROOTS.map(|root| KeyRange::prefix(format!("{root}{suffix}").into())))
}

pub(crate) fn prefix_of(service: &str) -> Result<String> {
    // The instances of `a/b` would also show up as instances of `a`.
    if service.is_empty() || service.contains('/') {
        return Err(Error::Invalid(format!(
            "{service:?} is not a service name: it must not be empty or contain '/'"
        )));
    }
    Ok(format!("{LISTINGS}{service}/"))
}
