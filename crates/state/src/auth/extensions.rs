//! Tokens that outlive the expiry that they carry, because they are in use.
//!
//! A token is known by its user and an id. Each user lists those that have been extended, and the
//! ones that have ended leave the list whenever it changes. Times are lease clock milliseconds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use prost::Message;

use super::{Auth, User};
use crate::{AuthOp, State};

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

#[derive(Clone, PartialEq, Message)]
pub(crate) struct ExtendedToken {
    #[prost(fixed64, tag = "1")]
    id: u64,
    #[prost(uint64, tag = "2")]
    until_ms: u64,
}

/// What an edge lacks of the users' lists.
#[derive(Message)]
struct Differences {
    #[prost(message, repeated, tag = "1")]
    users: Vec<Difference>,
}

#[derive(Message)]
struct Difference {
    #[prost(string, tag = "1")]
    user: String,
    /// Tokens that end sooner have left the list.
    #[prost(uint64, tag = "2")]
    least_until_ms: u64,
    #[prost(message, repeated, tag = "3")]
    extended: Vec<ExtendedToken>,
}

impl State {
    /// For an edge, which has made them with [`Auth::with_extensions`].
    pub fn take_auth(&mut self, auth: Auth) {
        self.auth = auth;
    }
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

    /// The extensions that `earlier` lacks. It must have the same users.
    pub fn extensions_since(&self, earlier: &Self) -> Vec<u8> {
        let difference = |user: &User| {
            let had = earlier.users.get(&user.name)?;
            if std::ptr::eq(had, user) {
                return None;
            }
            let (tokens, mut had) = (user.extended_tokens.iter(), &had.extended_tokens[..]);
            let is_new = |token: &&ExtendedToken| {
                had = &had[had.iter().take_while(|it| it.id < token.id).count()..];
                had.first() != Some(token)
            };
            Some(Difference {
                user: user.name.clone(),
                least_until_ms: tokens.clone().map(|it| it.until_ms).min()?,
                extended: tokens.filter(is_new).cloned().collect(),
            })
        };
        let users = self.users.values().filter_map(difference).collect();
        Differences { users }.encode_to_vec()
    }

    /// Adds what [`Auth::extensions_since`] found.
    pub fn with_extensions(mut self, encoded: &[u8]) -> Result<Self, prost::DecodeError> {
        for it in Differences::decode(encoded)?.users {
            self.extend(&it.user, it.least_until_ms, it.extended);
        }
        Ok(self)
    }

    pub(super) fn extend_tokens(&mut self, extension: TokenExtension) {
        let until_ms = extension.until_ms;
        for used in extension.users {
            let extended = (used.ids.into_iter()).map(|id| ExtendedToken { id, until_ms });
            self.extend(&used.user, extension.now_ms, extended);
        }
    }

    fn extend(
        &mut self,
        user: &str,
        now_ms: u64,
        extended: impl IntoIterator<Item = ExtendedToken>,
    ) {
        let Some(mut user) = self.users.get(user).cloned() else {
            return;
        };
        let tokens = &mut user.extended_tokens;
        tokens.retain(|token| token.until_ms >= now_ms);
        tokens.extend(extended);
        tokens.sort_by_key(|token| (token.id, u64::MAX - token.until_ms));
        tokens.dedup_by_key(|token| token.id);
        self.put_user(user);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Caller;

    #[test]
    fn a_difference_has_only_the_new_extensions_and_gives_the_same_list() {
        let mut auth = Auth::default();
        auth.put_user(User {
            name: "app".into(),
            ..User::default()
        });
        let mut extend = |ids: std::ops::Range<u64>, now| {
            let (now, ttl) = (Duration::from_secs(now), Duration::from_secs(10));
            let op = AuthOp::extend_tokens(ids.map(|id| ("app".into(), id)), now, ttl);
            (auth.apply(&Caller::Server, op, crate::Rules::Format3)).unwrap();
            auth.clone()
        };
        extend(0..100, 0);
        let (earlier, later) = (extend(50..10_000, 5), extend(9_995..10_005, 11));
        let difference = later.extensions_since(&earlier);
        assert!(difference.len() < 200);
        let rebuilt = earlier.with_extensions(&difference).unwrap();
        assert_eq!(rebuilt.digest(), later.digest());
    }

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
