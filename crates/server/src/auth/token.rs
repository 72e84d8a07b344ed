//! Login tokens. Each is signed with a secret that the cluster shares, so any node can check one
//! and no node stores them.
//!
//! A token is the URL-safe base64 of `signature | auth revision | expiry | user name`. Changing
//! the user's password, deleting the user or turning authentication off ends it early.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};

const SIGNATURE_LEN: usize = 32;

/// What a token vouches for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    pub user: Arc<str>,
    /// The revision of the access rules at which the password was checked.
    pub auth_revision: u64,
    pub expires: SystemTime,
}

impl Claims {
    pub fn sign(&self, secret: &[u8]) -> String {
        let expires = self
            .expires
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        let expires_ms = u64::try_from(expires.as_millis()).unwrap_or(u64::MAX);
        let claims = [
            &self.auth_revision.to_be_bytes(),
            &expires_ms.to_be_bytes(),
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
        let (expires_ms, user) = rest.split_first_chunk()?;
        Some(Self {
            user: str::from_utf8(user).ok()?.into(),
            auth_revision: u64::from_be_bytes(*auth_revision),
            expires: SystemTime::UNIX_EPOCH
                .checked_add(Duration::from_millis(u64::from_be_bytes(*expires_ms)))?,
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
    fn only_the_exact_token_with_the_same_secret_passes() {
        let claims = Claims {
            user: "ünï".into(),
            auth_revision: 7,
            expires: SystemTime::UNIX_EPOCH + Duration::from_secs(1000),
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
