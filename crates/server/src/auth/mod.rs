//! Finds out who is calling. What they may do is for the state to say.
//!
//! A caller shows a token, which a password earned, or a client certificate. With neither they
//! are anonymous, and the state refuses them everything while authentication is on.

mod passwords;
mod pool;
pub(crate) mod token;

use std::{
    cell::RefCell,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use rustls::pki_types::CertificateDer;
use tidewater_state::{Auth, Caller};
use tidewater_wire::{Code, KeyRange, Status, errors};

pub(crate) use passwords::Passwords;
pub(crate) use token::Claims;

use crate::{config::AuthConfig, tls};

const EXPOSED: Status = Status::constant(
    Code::PermissionDenied,
    "tidewater: authentication is off, so this node serves only loopback clients; see --allow-unauthenticated",
);

/// What is known about the client on one connection.
pub(crate) struct Credentials {
    pub address: SocketAddr,
    certificate_user: Option<Arc<str>>,
    /// Nothing but the store's access rules stands between this client and the data.
    exposed: bool,
    token_ttl: Duration,
    /// The latest good token, so that most calls cost a comparison and not a signature.
    checked: RefCell<Option<Box<CheckedToken>>>,
}

struct CheckedToken {
    token: Bytes,
    claims: Claims,
    /// The secret that signed it changes only along with this.
    at_auth_revision: u64,
}

impl Credentials {
    /// `certificate` has been verified.
    pub fn new(
        config: &AuthConfig,
        address: SocketAddr,
        certificate: Option<&CertificateDer<'_>>,
    ) -> Self {
        let is_local = address.ip().to_canonical().is_loopback();
        Self {
            address,
            certificate_user: certificate
                .filter(|_| config.trusts_common_name)
                .and_then(tls::common_name)
                .map(Arc::from),
            exposed: config.exposed_url.is_some() && certificate.is_none() && !is_local,
            token_ttl: config.token_ttl,
            checked: RefCell::new(None),
        }
    }

    /// `token` is the call's `token` or `authorization` metadata.
    pub fn identify(&self, token: Option<&Bytes>, auth: &Auth) -> Result<Caller, Status> {
        match (token, &self.certificate_user) {
            _ if self.exposed && !auth.enabled() => Err(EXPOSED),
            (Some(token), _) if auth.enabled() => self.check(token, auth, SystemTime::now()),
            (_, Some(user)) => Ok(Caller::Certificate {
                user: Arc::clone(user),
            }),
            // An anonymous call must not outlive the rules that would refuse it.
            _ if self.exposed => Err(errors::USER_EMPTY),
            _ => Ok(Caller::Anonymous),
        }
    }

    /// Whether a `caller` who was identified some time ago may read `range` now.
    pub fn may_read(&self, caller: &Caller, range: &KeyRange, auth: &Auth) -> Result<(), Status> {
        match self.exposed && !auth.enabled() {
            true => Err(EXPOSED),
            false => auth.may_read(caller, range),
        }
    }

    /// False for a bad token, and for one from a node that knows newer rules than `auth`.
    pub fn recognises(&self, token: &Bytes, auth: &Auth) -> bool {
        matches!(self.check(token, auth, SystemTime::now()), Ok(Caller::Token { auth_revision, .. }) if auth_revision <= auth.revision())
    }

    fn check(&self, token: &Bytes, auth: &Auth, now: SystemTime) -> Result<Caller, Status> {
        let mut slot = self.checked.borrow_mut();
        let known = slot.as_mut().filter(|checked| checked.token == token);
        let claims = match known {
            Some(checked) if checked.at_auth_revision == auth.revision() => &mut checked.claims,
            known => {
                let bare = token.strip_prefix(b"Bearer ").unwrap_or(token);
                let mut claims =
                    Claims::verify(bare, auth.token_secret()).ok_or(errors::INVALID_AUTH_TOKEN)?;
                if let Some(checked) = known {
                    claims.expires = checked.claims.expires;
                }
                &mut slot
                    .insert(Box::new(CheckedToken {
                        token: token.clone(),
                        claims,
                        at_auth_revision: auth.revision(),
                    }))
                    .claims
            }
        };
        if claims.expires < now {
            return Err(errors::INVALID_AUTH_TOKEN);
        }
        // etcd's tokens live on while they are used, and several clients never log in again.
        claims.expires = claims.expires.max(now + self.token_ttl);
        Ok(Caller::Token {
            user: Arc::clone(&claims.user),
            auth_revision: claims.auth_revision,
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_state::{AuthOp, Command, Op, State, Terms};
    use tidewater_wire::pb;

    use super::*;

    const TTL: Duration = Duration::from_secs(300);

    fn client_at(address: &str) -> Credentials {
        let config = AuthConfig {
            token_ttl: TTL,
            bcrypt_cost: 4,
            trusts_common_name: false,
            exposed_url: "http://0.0.0.0:2379".parse().ok(),
        };
        Credentials::new(&config, address.parse().unwrap(), None)
    }

    fn secured() -> State {
        let mut state = State::default();
        for op in [
            AuthOp::UserAdd(tidewater_state::Credentials {
                name: "root".into(),
                ..Default::default()
            }),
            AuthOp::UserGrantRole(pb::AuthUserGrantRoleRequest {
                user: "root".into(),
                role: "root".into(),
            }),
            AuthOp::Enable("secret".into()),
        ] {
            let command = Command {
                caller: Caller::Server,
                op: Op::auth(op),
            };
            state
                .apply(command, Terms::default(), false, &mut Vec::new())
                .unwrap();
        }
        state
    }

    #[test]
    fn switching_authentication_off_does_not_let_an_exposed_stream_read_everything() {
        let caller = Caller::Token {
            user: "reader".into(),
            auth_revision: 1,
        };
        let (all, off) = (KeyRange::prefix(Bytes::new()), Auth::default());
        assert_eq!(
            client_at("192.0.2.1:1").may_read(&caller, &all, &off),
            Err(EXPOSED)
        );
        assert_eq!(
            client_at("127.0.0.1:1").may_read(&caller, &all, &off),
            Ok(())
        );
    }

    #[test]
    fn switching_authentication_off_does_not_open_an_exposed_port() {
        let off = Auth::default();
        assert_eq!(client_at("192.0.2.1:1").identify(None, &off), Err(EXPOSED));
        assert_eq!(
            client_at("192.0.2.1:1").identify(Some(&"any".into()), &off),
            Err(EXPOSED)
        );
        assert_eq!(
            client_at("[::ffff:127.0.0.1]:1").identify(None, &off),
            Ok(Caller::Anonymous)
        );
    }

    #[test]
    fn a_token_outlives_its_ttl_only_where_it_stays_in_use() {
        let (state, start) = (secured(), SystemTime::UNIX_EPOCH);
        let claims = Claims {
            user: "root".into(),
            auth_revision: state.auth().revision(),
            expires: start + TTL,
        };
        let token = claims.sign(b"secret").into();
        let passes = |client: &Credentials, ttls| {
            client
                .check(&token, state.auth(), start + ttls * TTL)
                .is_ok()
        };
        let busy = client_at("192.0.2.1:1");
        assert!((1..10).all(|ttls| passes(&busy, ttls)));
        assert!(!passes(&client_at("192.0.2.1:2"), 9));
        assert!(!passes(&busy, 11));
    }
}
