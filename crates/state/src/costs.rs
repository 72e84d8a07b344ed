//! What keys and leases count against the quota, and how large a session may be.

/// What a key costs against the quota beyond its own bytes and its value's.
const RECORD_OVERHEAD_BYTES: u64 = 64;
/// What a lease counts against the quota.
pub(crate) const LEASE_BYTES: u64 = 256;

/// The longest TTL of a session, in seconds. Longer leases are how data is given an expiry date.
pub(crate) const SESSION_TTL: i64 = 600;
/// The most keys that a session has.
pub(crate) const SESSION_KEYS: usize = 64;
/// The most that one of them takes, with its value.
pub(crate) const SESSION_KEY_BYTES: usize = 4 << 10;

/// What a key and its value count against the quota.
pub(crate) fn cost(key: &[u8], value_len: usize) -> u64 {
    (key.len() + value_len) as u64 + RECORD_OVERHEAD_BYTES
}
