//! Settings that decide who may connect: TLS on both ports, logins, and the JSON gateway.

use std::{path::PathBuf, time::Duration};

use super::{
    ConfigError, PeerUrls, ServeArgs, Url, environment, parse_duration, settings::Settings,
};

const MAX_TOKEN_TTL_SECONDS: u64 = 10 * 365 * 24 * 3600;

/// TLS for one port.
#[derive(Clone, Debug)]
pub struct TlsConfig {
    pub identity: Identity,
    /// What to show when dialling, if not `identity`.
    pub dial_identity: Option<Identity>,
    /// With this, the other side must show a certificate that it signed.
    pub trusted_ca_file: Option<PathBuf>,
    pub crl_file: Option<PathBuf>,
    pub allowed_common_names: Vec<String>,
    pub allowed_hostnames: Vec<String>,
    /// Whether a peer's certificate must name the address that it dials from.
    pub checks_address: bool,
    pub min_version: TlsVersion,
    pub max_version: TlsVersion,
    /// Empty allows all.
    pub cipher_suites: Vec<String>,
}

/// Where a certificate and its key come from.
#[derive(Clone, Debug)]
pub enum Identity {
    Files { cert: PathBuf, key: PathBuf },
    SelfSigned { years: u16 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TlsVersion {
    Tls12,
    Tls13,
}

#[derive(Clone, Debug)]
pub struct AuthConfig {
    pub token_ttl: Duration,
    /// Whether a token lives on while one connection keeps using it.
    pub tokens_slide: bool,
    pub bcrypt_cost: u32,
    /// Whether a client certificate's common name is a user name.
    pub trusts_common_name: bool,
    /// Calls need a certificate on every URL, so a plain one serves only health and metrics.
    pub needs_certificate: bool,
    /// A client URL beyond loopback that only the store's own access control protects. While
    /// that is off, the node must not serve there.
    pub exposed_url: Option<Url>,
}

impl AuthConfig {
    /// How far past a reading of the lease clock a token ends. The reading may be a step behind,
    /// which the next entry makes up at once, and that must not come out of the token's TTL.
    pub(crate) fn token_life(&self) -> Duration {
        self.token_ttl + tidewater_node::QUIET_LAG
    }
}

#[derive(Clone, Debug)]
pub struct GatewayConfig {
    pub enabled: bool,
    /// Origins whose pages a browser may let call us; `*` is any.
    pub allowed_origins: Vec<String>,
    /// Accepted `Host` headers over plain HTTP. Empty or `*` is any.
    pub allowed_hosts: Vec<String>,
}

/// The flags of one port, which differ by more than a prefix.
struct Port {
    prefix: &'static str,
    urls: &'static str,
    crl: &'static str,
    allowed: &'static str,
}

const CLIENT: Port = Port {
    prefix: "",
    urls: "--listen-client-urls",
    crl: "client-crl-file",
    allowed: "client-cert-allowed",
};
const PEER: Port = Port {
    prefix: "peer-",
    urls: "--listen-peer-urls",
    crl: "peer-crl-file",
    allowed: "peer-cert-allowed",
};

impl TlsConfig {
    /// `urls` are all that use the client port's certificate.
    pub(super) fn for_clients<'a>(
        settings: &Settings,
        mut urls: impl Iterator<Item = &'a Url>,
    ) -> Result<Option<Self>, ConfigError> {
        Self::read(settings, &CLIENT, urls.any(|url| url.tls))
    }

    pub(super) fn for_peers(
        settings: &Settings,
        peers: &PeerUrls,
    ) -> Result<Option<Self>, ConfigError> {
        let https = peers.all().any(|url| url.tls);
        if https && let Some(plain) = peers.all().find(|url| !url.tls) {
            return Err(ConfigError::Conflict(format!(
                "peer URLs must be all http or all https, but {plain} is among https ones"
            )));
        }
        let tls = Self::read_for_peers(settings, https)?;
        let authenticated = tls
            .as_ref()
            .is_some_and(|tls| tls.trusted_ca_file.is_some());
        match peers.listen.iter().find(|url| !url.is_loopback()) {
            Some(url) if !authenticated && !settings.is_on("allow-unauthenticated")? => {
                Err(ConfigError::OpenPeerPort(url.clone()))
            }
            _ => Ok(tls),
        }
    }

    /// For a command that calls the peer port, and listens nowhere.
    pub(crate) fn for_calling_peers(
        args: &ServeArgs,
        https: bool,
    ) -> Result<Option<Self>, ConfigError> {
        Self::read_for_peers(&Settings::gather(args, environment())?, https)
    }

    fn read_for_peers(settings: &Settings, https: bool) -> Result<Option<Self>, ConfigError> {
        let mut tls = Self::read(settings, &PEER, https)?;
        if let Some(tls) = &mut tls {
            tls.dial_identity = key_pair(settings, "peer-client-")?;
            tls.checks_address = !settings.is_on("peer-skip-client-san-verification")?;
            if tls.trusted_ca_file.is_none() && !settings.is_on("peer-auto-tls")? {
                return Err(ConfigError::Conflict("--peer-cert-file needs --peer-trusted-ca-file, to check the other nodes against".into()));
            }
        }
        Ok(tls)
    }

    fn read(settings: &Settings, port: &Port, https: bool) -> Result<Option<Self>, ConfigError> {
        let Port {
            prefix,
            urls,
            crl,
            allowed,
        } = port;
        let conflict = |text: String| Err(ConfigError::Conflict(text));
        let trusted_ca_file = settings.path(&format!("{prefix}trusted-ca-file"));
        let (allowed_cn, allowed_hostname) =
            (format!("{allowed}-cn"), format!("{allowed}-hostname"));
        if trusted_ca_file.is_none() {
            let cert_auth = format!("{prefix}client-cert-auth");
            let wants_cert_auth = settings.is_on(&cert_auth)?.then_some(&cert_auth[..]);
            let restriction = [*crl, &allowed_cn, &allowed_hostname]
                .into_iter()
                .find(|name| settings.text(name).is_some());
            if let Some(name) = wants_cert_auth.or(restriction) {
                return conflict(format!("--{name} needs --{prefix}trusted-ca-file"));
            }
        }

        let self_signed = Identity::SelfSigned {
            years: settings
                .number("self-signed-cert-validity", 1..=100)?
                .unwrap_or(1),
        };
        let auto = settings
            .is_on(&format!("{prefix}auto-tls"))?
            .then_some(self_signed);
        let identity = match (key_pair(settings, prefix)?.or(auto), https) {
            (Some(identity), true) => identity,
            (None, true) => {
                return conflict(format!(
                    "an https URL in {urls} needs --{prefix}cert-file and --{prefix}key-file, or --{prefix}auto-tls"
                ));
            }
            (None, false) if trusted_ca_file.is_none() => return Ok(None),
            (_, false) => {
                return conflict(format!(
                    "TLS is configured but would not be used: {urls} has no https URL"
                ));
            }
        };

        let versions = [("TLS1.2", TlsVersion::Tls12), ("TLS1.3", TlsVersion::Tls13)];
        let min_version = settings
            .choice("tls-min-version", &versions)?
            .unwrap_or(TlsVersion::Tls12);
        let max_version = settings
            .choice("tls-max-version", &versions)?
            .unwrap_or(TlsVersion::Tls13);
        if min_version > max_version {
            return conflict("--tls-min-version is above --tls-max-version".into());
        }
        Ok(Some(Self {
            identity,
            dial_identity: None,
            trusted_ca_file,
            crl_file: settings.path(crl),
            allowed_common_names: settings.list(&allowed_cn)?,
            allowed_hostnames: settings.list(&allowed_hostname)?,
            checks_address: false,
            min_version,
            max_version,
            cipher_suites: settings.list("cipher-suites")?,
        }))
    }
}

fn key_pair(settings: &Settings, prefix: &str) -> Result<Option<Identity>, ConfigError> {
    let (cert, key) = (format!("{prefix}cert-file"), format!("{prefix}key-file"));
    match (settings.path(&cert), settings.path(&key)) {
        (Some(cert), Some(key)) => Ok(Some(Identity::Files { cert, key })),
        (None, None) => Ok(None),
        _ => Err(ConfigError::Conflict(format!(
            "--{cert} and --{key} must be given together"
        ))),
    }
}

impl AuthConfig {
    pub(super) fn read(
        settings: &Settings,
        client_urls: &[Url],
        tls: Option<&TlsConfig>,
    ) -> Result<Self, ConfigError> {
        let has_authority = tls.is_some_and(|tls| tls.trusted_ca_file.is_some());
        let is_exposed = |url: &&Url| !(url.is_loopback() || has_authority);
        let allowed = settings.is_on("allow-unauthenticated")?;
        let jwt_ttl = settings.get("auth-token", parse_token_kind)?.flatten();
        let ttl = settings
            .number("auth-token-ttl", 1..=MAX_TOKEN_TTL_SECONDS)?
            .unwrap_or(300);
        Ok(Self {
            token_ttl: jwt_ttl.unwrap_or(Duration::from_secs(ttl)),
            tokens_slide: settings
                .text("auth-token")
                .is_none_or(|kind| !kind.starts_with("jwt")),
            needs_certificate: has_authority && !allowed,
            bcrypt_cost: settings.number("bcrypt-cost", 4..=31)?.unwrap_or(10),
            trusts_common_name: settings.is_on("client-cert-auth")?,
            exposed_url: client_urls
                .iter()
                .find(is_exposed)
                .filter(|_| !allowed)
                .cloned(),
        })
    }
}

/// Reads `simple` or `jwt,option=value,...`, and returns the `ttl` option.
fn parse_token_kind(text: &str) -> Result<Option<Duration>, &'static str> {
    let mut parts = text.split(',');
    if !matches!(parts.next(), Some("simple" | "jwt")) {
        return Err("expected simple or jwt");
    }
    parts
        .find_map(|option| option.strip_prefix("ttl="))
        .map(parse_duration)
        .transpose()
}

impl GatewayConfig {
    pub(super) fn read(settings: &Settings) -> Result<Self, ConfigError> {
        Ok(Self {
            enabled: settings.switch("enable-grpc-gateway")?.unwrap_or(true),
            allowed_origins: settings.list("cors")?,
            allowed_hosts: settings.list("host-whitelist")?,
        })
    }
}
