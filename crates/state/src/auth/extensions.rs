//! Tokens that outlive the expiry that they carry, because they are in use.
//!
//! A token is known by its user and an id. Each user lists those that have been extended, and the
//! ones that have ended leave the list whenever it changes. Times are lease clock milliseconds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use prost::Message;

use super::{Auth, User};
use crate::AuthOp;

#[derive(Clone, PartialEq, Message)]
pub struct TokenExtension {
    #[prost(uint64, tag = "1")]
    now_ms: u64,
    #[prost(uint64, tag = "2")]
    until_ms: u64,
    #[prost(message, repeated, tag = "3")]
    users: Vec<UsedTokens>,
}

#[derive(Clone, PartialEq, Message)]
struct UsedTokens {
    #[prost(string, tag = "1")]
    user: String,
    #[prost(fixed64, repeated, tag = "2")]
    ids: Vec<u64>,
}

#[derive(Clone, Message)]
pub(crate) struct ExtendedToken {
    #[prost(fixed64, tag = "1")]
    id: u64,
    #[prost(uint64, tag = "2")]
    until_ms: u64,
}

impl AuthOp {
    /// Gives each token, a user and an id, `ttl` from the lease clock's `now`.
    pub fn extend_tokens(
        tokens: impl IntoIterator<Item = (Arc<str>, u64)>,
        now: Duration,
        ttl: Duration,
    ) -> Self {
        let mut users = BTreeMap::<_, Vec<_>>::new();
        for (user, id) in tokens {
            users.entry(user).or_default().push(id);
        }
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
        let users = users.into_iter().map(|(user, ids)| UsedTokens {
            user: user.to_string(),
            ids,
        });
        Self::ExtendTokens(TokenExtension {
            now_ms: millis(now),
            until_ms: millis(now.saturating_add(ttl)),
            users: users.collect(),
        })
    }
}

impl Auth {
    /// The reading of the lease clock until which a token has been extended.
    pub fn token_extended_until(&self, user: &str, id: u64) -> Option<Duration> {
        let tokens = &self.users.get(user)?.extended_tokens;
        let at = tokens.binary_search_by_key(&id, |token| token.id).ok()?;
        Some(Duration::from_millis(tokens[at].until_ms))
    }

    pub(super) fn extend_tokens(&mut self, extension: TokenExtension) {
        for used in extension.users {
            let Some(user) = self.users.get(&used.user) else {
                continue;
            };
            let mut tokens = user.extended_tokens.clone();
            tokens.retain(|token| token.until_ms >= extension.now_ms);
            tokens.extend(used.ids.into_iter().map(|id| ExtendedToken {
                id,
                until_ms: extension.until_ms,
            }));
            tokens.sort_by_key(|token| (token.id, u64::MAX - token.until_ms));
            tokens.dedup_by_key(|token| token.id);
            self.put_user(User {
                extended_tokens: tokens,
                ..user.clone()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Caller;

    #[test]
    fn an_extension_never_shortens_a_token_and_drops_those_that_have_ended() {
        let mut auth = Auth::default();
        auth.put_user(User {
            name: "app".into(),
            ..User::default()
        });
        let mut extend = |id, now, ttl| {
            let tokens = [("app".into(), id), ("gone".into(), id)];
            let op =
                AuthOp::extend_tokens(tokens, Duration::from_secs(now), Duration::from_secs(ttl));
            auth.apply(&Caller::Server, op, crate::Rules::Format3)
                .unwrap();
            [7, 8].map(|id| auth.token_extended_until("app", id).map(|at| at.as_secs()))
        };
        assert_eq!(extend(8, 0, 10), [None, Some(10)]);
        assert_eq!(extend(8, 1, 3), [None, Some(10)]);
        assert_eq!(extend(7, 10, 10), [Some(20), Some(10)]);
        assert_eq!(extend(7, 11, 10), [Some(21), None]);
        assert_eq!(auth.revision(), Auth::default().revision());
    }
}
