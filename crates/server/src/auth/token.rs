//! Login tokens. Each is signed with a secret that the cluster shares, so any node can check one
//! and a login stores nothing.
//!
//! A token is the URL-safe base64 of `signature | auth revision | expiry | user name`. Changing
//! the user's password or the secret, deleting the user or turning authentication off ends it early.
//!
//! The expiry is a reading of one cluster's lease clock, because wall clocks are wrong after a power
//! cut. Its 64 bits are a set bit, 31 that stand for the cluster, and 32 of seconds.

use std::{sync::Arc, time::Duration};

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use tidewater_wire::ClusterId;

const SIGNATURE_LEN: usize = 32;
/// Tells an expiry from the date in milliseconds that a token of 0.1.0 has in its place.
const BY_LEASE_CLOCK: u64 = 1 << 63;

/// What a token vouches for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    pub user: Arc<str>,
    /// The revision of the access rules at which the password was checked.
    pub auth_revision: u64,
    pub expires: Expiry,
}

/// When, and in which cluster, a token ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry(u64);

/// What tokens are dated by.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterTime {
    pub cluster: ClusterId,
    pub lease_clock: Duration,
}

impl Expiry {
    pub fn after(ttl: Duration, now: ClusterTime) -> Self {
        let seconds = now
            .lease_clock
            .saturating_add(ttl)
            .as_millis()
            .div_ceil(1000);
        let seconds = u32::try_from(seconds).unwrap_or(u32::MAX);
        Self(cluster_bits(now.cluster) | u64::from(seconds))
    }

    /// Tells a user's tokens apart. Those that were issued in the same second count as one.
    pub fn id(self) -> u64 {
        self.0
    }

    /// `None` if it has passed, or belongs to another cluster.
    pub fn left(self, now: ClusterTime) -> Option<Duration> {
        let seconds = u32::try_from(self.0 ^ cluster_bits(now.cluster)).ok()?;
        Duration::from_secs(seconds.into()).checked_sub(now.lease_clock)
    }
}

fn cluster_bits(cluster: ClusterId) -> u64 {
    BY_LEASE_CLOCK | (cluster.0 ^ (cluster.0 >> 32)) << 32
}

impl Claims {
    pub fn sign(&self, secret: &[u8]) -> String {
        let claims = [
            &self.auth_revision.to_be_bytes(),
            &self.expires.0.to_be_bytes(),
            self.user.as_bytes(),
        ]
        .concat();
        let signature = hmac::sign(&key(secret), &claims);
        BASE64_URL_SAFE_NO_PAD.encode([signature.as_ref(), &claims].concat())
    }

    /// `None` unless `token` was signed with `secret`. It may have expired.
    pub fn verify(token: &[u8], secret: &[u8]) -> Option<Self> {
        // Anyone can sign with an empty secret.
        if secret.is_empty() {
            return None;
        }
        let token = BASE64_URL_SAFE_NO_PAD.decode(token).ok()?;
        let (signature, claims) = token.split_at_checked(SIGNATURE_LEN)?;
        hmac::verify(&key(secret), claims, signature).ok()?;
        let (auth_revision, rest) = claims.split_first_chunk()?;
        let (expires, user) = rest.split_first_chunk()?;
        Some(Self {
            user: str::from_utf8(user).ok()?.into(),
            auth_revision: u64::from_be_bytes(*auth_revision),
            expires: Expiry(u64::from_be_bytes(*expires)),
        })
    }
}

fn key(secret: &[u8]) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expiry_holds_in_one_cluster_and_by_its_lease_clock() {
        let at = |cluster, seconds| ClusterTime {
            cluster: ClusterId(cluster),
            lease_clock: Duration::from_secs(seconds),
        };
        let expiry = Expiry::after(Duration::from_secs(300), at(7, 100));
        assert_eq!(expiry.left(at(7, 399)), Some(Duration::from_secs(1)));
        assert_eq!(expiry.left(at(7, 401)), None);
        assert_eq!(expiry.left(at(8, 100)), None);
        assert_eq!(expiry.left(at(7 | 1 << 40, 100)), None);
    }

    #[test]
    fn a_token_that_was_dated_by_the_wall_clock_has_expired() {
        assert_eq!(Expiry(3000).left(ClusterTime::default()), None);
    }

    #[test]
    fn only_the_exact_token_with_the_same_secret_passes() {
        let claims = Claims {
            user: "ünï".into(),
            auth_revision: 7,
            expires: Expiry(1000),
        };
        let token = claims.sign(b"secret").into_bytes();
        assert_eq!(Claims::verify(&token, b"secret").as_ref(), Some(&claims));
        assert_eq!(Claims::verify(&token, b"another"), None);
        assert_eq!(Claims::verify(claims.sign(b"").as_bytes(), b""), None);
        for at in 0..token.len() {
            let mut changed = token.clone();
            changed[at] = if changed[at] == b'A' { b'B' } else { b'A' };
            assert_eq!(Claims::verify(&changed, b"secret"), None);
            assert_eq!(Claims::verify(&token[..at], b"secret"), None);
        }
    }
}
