//! Finds out who is calling. What they may do is for the state to say.
//!
//! A caller shows a token, which a password earned, or a client certificate. With neither they
//! are anonymous, and the state refuses them everything while authentication is on.

pub(crate) mod backup_role;
mod passwords;
pub(crate) mod token;
mod uses;

use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use rustls::pki_types::CertificateDer;
use tidewater_state::{Auth, Caller};
use tidewater_wire::{Code, KeyRange, Status, errors};

pub(crate) use passwords::Passwords;
pub(crate) use token::{Claims, ClusterTime, Expiry};
pub(crate) use uses::TokenUses;

use crate::backend::Backend;
use crate::{config::AuthConfig, tls};

const EXPOSED: Status = Status::constant(
    Code::PermissionDenied,
    "tidewater: authentication is off, so this node serves only loopback clients; see --allow-unauthenticated",
);
const NO_CERTIFICATE: Status = Status::constant(
    Code::PermissionDenied,
    "tidewater: this node takes calls only with a client certificate, over https; see --allow-unauthenticated",
);
pub(crate) const CERTIFICATE_ON_GATEWAY: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: the JSON gateway takes no user from a certificate, which may be a proxy's; log in with a password, or use gRPC",
);

pub(crate) const NO_READS_WHILE_CUT_OFF: &str =
    "is cut off, and answers no reads while authentication is on";

/// Longer than any handshake takes. Files that were read this recently may be newer than those
/// that it was checked against.
const HANDSHAKE_MARGIN: Duration = Duration::from_secs(15);

/// What is known about the client on one connection.
pub(crate) struct Credentials {
    pub address: SocketAddr,
    chain: Box<[CertificateDer<'static>]>,
    /// The chain passes all TLS files that were read before this.
    chain_checked_at: Cell<Option<Instant>>,
    chain_expires: Option<tls::Expiry>,
    certificate_user: Option<Arc<str>>,
    certificate_user_existed: Cell<bool>,
    lacks_certificate: bool,
    /// Nothing but the store's access rules stands between this client and the data.
    exposed: bool,
    /// How long a token lives on after each use.
    token_slide: Duration,
    /// The latest good token, so that most calls cost a comparison and not a signature.
    checked: RefCell<Option<Box<CheckedToken>>>,
    is_report_due: Cell<bool>,
    /// Whom an edge has found to be calling.
    relayed_for: Option<Box<Caller>>,
}

struct CheckedToken {
    token: Bytes,
    claims: Claims,
    /// The secret that signed it changes only along with this.
    at_auth_revision: u64,
    good_until: Instant,
    /// When the cluster should next hear that it is in use.
    report_at: Instant,
}

/// What a call shows, besides its connection's certificate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Shown<'a> {
    /// The `token` or `authorization` metadata.
    pub token: Option<&'a Bytes>,
    pub on_gateway: bool,
}

/// How stale a cut-off node's serializable reads are. With authentication on it answers none, since
/// it cannot know which rights have been withdrawn.
pub(crate) fn stale_read_age(backend: &dyn Backend) -> Option<Duration> {
    backend.staleness().filter(|_| !backend.auth().enabled())
}

/// Takes the state's lock.
pub(crate) fn cluster_time(backend: &dyn Backend) -> ClusterTime {
    ClusterTime {
        cluster: backend.cluster_id(),
        lease_clock: backend.state().lease_clock(),
    }
}

impl Credentials {
    /// `chain` has been verified, or is empty.
    pub fn new(
        config: &AuthConfig,
        address: SocketAddr,
        chain: &[CertificateDer<'static>],
    ) -> Self {
        let is_local = address.ip().to_canonical().is_loopback();
        Self {
            address,
            chain: chain.into(),
            chain_checked_at: Cell::new(Instant::now().checked_sub(HANDSHAKE_MARGIN)),
            chain_expires: tls::first_expiry(chain).map(|date| {
                tls::Expiry::new(date, rand::random(), SystemTime::now(), Instant::now())
            }),
            certificate_user: (chain.first())
                .filter(|_| config.trusts_common_name)
                .and_then(tls::common_name)
                .map(Arc::from),
            certificate_user_existed: Cell::new(false),
            lacks_certificate: config.needs_certificate && chain.is_empty(),
            exposed: config.exposed_url.is_some() && !is_local,
            token_slide: config.token_ttl * u32::from(config.tokens_slide),
            checked: RefCell::new(None),
            is_report_due: Cell::new(false),
            relayed_for: None,
        }
    }

    /// For a call from an edge, which has proved itself on the peer port and guards its own client port.
    pub fn relayed(config: &AuthConfig, address: SocketAddr, caller: Caller) -> Self {
        Self {
            lacks_certificate: false,
            exposed: false,
            relayed_for: Some(Box::new(caller)),
            ..Self::new(config, address, &[])
        }
    }

    pub fn is_relayed(&self) -> bool {
        self.relayed_for.is_some()
    }

    /// Fails if no password or token can let this client in.
    pub fn require_certificate(&self) -> Result<(), Status> {
        match self.lacks_certificate {
            true => Err(NO_CERTIFICATE),
            false => Ok(()),
        }
    }

    /// `time` is asked only about a token that is new to this connection, or has lapsed on it.
    pub fn identify(
        &self,
        shown: Shown,
        auth: &Auth,
        time: impl FnOnce() -> ClusterTime,
    ) -> Result<Caller, Status> {
        self.require_certificate()?;
        self.require_protection(auth)?;
        if let Some(caller) = &self.relayed_for {
            return Ok(Caller::clone(caller));
        }
        match (shown.token, &self.certificate_user) {
            (Some(token), _) if auth.enabled() => self.check(token, auth, Instant::now(), time),
            (_, Some(_)) if shown.on_gateway && auth.enabled() => Err(CERTIFICATE_ON_GATEWAY),
            (_, Some(user)) if !shown.on_gateway => {
                if !self.certificate_user_existed.get() {
                    self.certificate_user_existed.set(auth.has_user(user));
                }
                Ok(Caller::Certificate {
                    user: Arc::clone(user),
                })
            }
            // An anonymous call must not outlive the rules that would refuse it.
            _ if self.exposed => Err(errors::USER_EMPTY),
            _ => Ok(Caller::Anonymous),
        }
    }

    /// Whether a `caller` who was identified some time ago may read `range` now.
    pub fn may_read(&self, caller: &Caller, range: &KeyRange, auth: &Auth) -> Result<(), Status> {
        self.require_protection(auth)?;
        auth.may_read(caller, range)
    }

    /// Fails if only the access rules stand between this client and the data, and they are off.
    pub fn require_protection(&self, auth: &Auth) -> Result<(), Status> {
        match self.exposed && !auth.enabled() {
            true => Err(EXPOSED),
            false => Ok(()),
        }
    }

    /// False for a bad token, and for one from a node that knows newer rules than `auth`.
    pub fn recognises(
        &self,
        token: &Bytes,
        auth: &Auth,
        time: impl FnOnce() -> ClusterTime,
    ) -> bool {
        self.check(token, auth, Instant::now(), time).is_ok()
    }

    /// Whether the certificate has been revoked, or its authority withdrawn, since the handshake.
    pub fn is_revoked(&self, verifier: &tls::Verifier) -> bool {
        if self.chain.is_empty() {
            return false;
        }
        let changed_at = Some(verifier.changed_at());
        if changed_at > self.chain_checked_at.get() {
            if !verifier.still_trusts(&self.chain) {
                return true;
            }
            self.chain_checked_at.set(changed_at);
        }
        false
    }

    /// Whether the certificate has expired, or is about to and it is this connection's turn to leave.
    pub fn must_leave_as_expired(&self) -> bool {
        (self.chain_expires.as_ref()).is_some_and(|it| it.is_due(SystemTime::now(), Instant::now()))
    }

    /// The user of the latest token, or else of the certificate.
    pub fn latest_user(&self) -> Option<Arc<str>> {
        let checked = self.checked.borrow();
        let of_token = checked.as_ref().map(|checked| &checked.claims.user);
        of_token.or(self.certificate_user.as_ref()).cloned()
    }

    /// Whether the user of the certificate, or of the latest token, has been deleted.
    pub fn is_user_deleted(&self, auth: &Auth) -> bool {
        let checked = self.checked.borrow();
        let of_token = checked.iter().map(|checked| &checked.claims.user);
        let of_certificate =
            (self.certificate_user.iter()).filter(|_| self.certificate_user_existed.get());
        auth.enabled()
            && of_token
                .chain(of_certificate)
                .any(|user| !auth.has_user(user))
    }

    /// The latest token, if it is time to tell the cluster that it is in use.
    pub fn take_token_to_report(&self) -> Option<Claims> {
        let checked = self.is_report_due.take().then(|| self.checked.borrow())?;
        checked.as_ref().map(|checked| checked.claims.clone())
    }

    fn report_interval(&self) -> Duration {
        self.token_slide / uses::REPORTS_PER_TTL
    }

    fn time_left(
        &self,
        claims: &Claims,
        auth: &Auth,
        now: ClusterTime,
    ) -> Result<Duration, Status> {
        let extended = (auth.token_extended_until(&claims.user, claims.expires.id()))
            .filter(|_| !self.token_slide.is_zero())
            .and_then(|until| until.checked_sub(now.lease_clock));
        (claims.expires.left(now).max(extended)).ok_or(errors::INVALID_AUTH_TOKEN)
    }

    fn check(
        &self,
        token: &Bytes,
        auth: &Auth,
        now: Instant,
        time: impl FnOnce() -> ClusterTime,
    ) -> Result<Caller, Status> {
        let mut slot = self.checked.borrow_mut();
        let is_live =
            |checked: &&mut Box<CheckedToken>| checked.token == token && now <= checked.good_until;
        let checked = match slot.as_mut().filter(is_live) {
            Some(checked) if checked.at_auth_revision == auth.revision() => checked,
            known => {
                let bare = token.strip_prefix(b"Bearer ").unwrap_or(token);
                // A token from a later revision would outlast changes of password and secret.
                let claims = Claims::verify(bare, auth.token_secret())
                    .filter(|claims| claims.auth_revision <= auth.revision())
                    .ok_or(errors::INVALID_AUTH_TOKEN)?;
                let (good_until, report_at) = match known {
                    Some(checked) => (checked.good_until, checked.report_at),
                    None => {
                        let left = self.time_left(&claims, auth, time())?;
                        let fresh = self.token_slide - self.report_interval();
                        (now + left, now + left.saturating_sub(fresh))
                    }
                };
                slot.insert(Box::new(CheckedToken {
                    token: token.clone(),
                    claims,
                    at_auth_revision: auth.revision(),
                    good_until,
                    report_at,
                }))
            }
        };
        // etcd's simple tokens live on while they are used, and several clients never log in again.
        checked.good_until = checked.good_until.max(now + self.token_slide);
        if now >= checked.report_at && !self.token_slide.is_zero() {
            checked.report_at = now + self.report_interval();
            self.is_report_due.set(true);
        }
        Ok(Caller::Token {
            user: Arc::clone(&checked.claims.user),
            auth_revision: checked.claims.auth_revision,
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
            tokens_slide: true,
            needs_certificate: false,
            bcrypt_cost: 4,
            trusts_common_name: false,
            exposed_url: "http://0.0.0.0:2379".parse().ok(),
        };
        Credentials::new(&config, address.parse().unwrap(), &[])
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
        let identify = |address, token| {
            let shown = Shown {
                token,
                ..Shown::default()
            };
            client_at(address).identify(shown, &off, ClusterTime::default)
        };
        let token = Bytes::from("any");
        assert_eq!(identify("192.0.2.1:1", None), Err(EXPOSED));
        assert_eq!(identify("192.0.2.1:1", Some(&token)), Err(EXPOSED));
        assert_eq!(
            identify("[::ffff:127.0.0.1]:1", None),
            Ok(Caller::Anonymous)
        );
    }

    #[test]
    fn a_token_from_a_revision_to_come_is_refused() {
        let state = secured();
        let claims = Claims {
            user: "root".into(),
            auth_revision: state.auth().revision() + 1,
            expires: Expiry::after(TTL, ClusterTime::default()),
        };
        let token = claims.sign(b"secret").into();
        assert!(!client_at("192.0.2.1:1").recognises(&token, state.auth(), ClusterTime::default));
    }

    #[test]
    fn a_token_outlives_its_ttl_only_where_it_stays_in_use() {
        let (state, start) = (secured(), Instant::now());
        let claims = Claims {
            user: "root".into(),
            auth_revision: state.auth().revision(),
            expires: Expiry::after(TTL, ClusterTime::default()),
        };
        let token = claims.sign(b"secret").into();
        let passes = |client: &Credentials, ttls| {
            let time = || ClusterTime {
                lease_clock: ttls * TTL,
                ..ClusterTime::default()
            };
            client
                .check(&token, state.auth(), start + ttls * TTL, time)
                .is_ok()
        };
        let busy = client_at("192.0.2.1:1");
        assert!((1..10).all(|ttls| passes(&busy, ttls)));
        assert!(!passes(&client_at("192.0.2.1:2"), 9));
        assert!(!passes(&busy, 11));
    }
}
