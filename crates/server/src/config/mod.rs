//! Turns what an operator wrote into a checked [`Config`].
//!
//! Settings arrive as etcd's flags, `ETCD_*` variables or YAML file. None is dropped silently: it
//! is used, ignored with a notice, or, if ignoring it could make the node less safe, refused.

mod args;
mod audit;
pub(crate) mod file;
mod flags;
mod founding;
pub(crate) mod memory;
mod node;
mod security;
mod setting;
mod settings;
mod sites;
#[cfg(test)]
mod tests;
mod wildcards;

use std::{
    collections::HashSet,
    env,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use tidewater_node::NodeConfig;
use tracing::Level;

pub use args::ServeArgs;
pub use audit::{AuditConfig, AuditOutput};
use node::PeerUrls;
pub use security::{AuthConfig, GatewayConfig, Identity, TlsConfig, TlsVersion};
use settings::Settings;
pub use tidewater_wire::Url;

/// A request travels in one log entry, and heartbeats wait while it is written.
const LARGEST_MAX_REQUEST_BYTES: usize = 64 << 20;
const DEFAULT_PROGRESS_INTERVAL: Duration = Duration::from_mins(10);
/// etcd's defaults.
const DEFAULT_KEEPALIVE_INTERVAL: Duration = Duration::from_hours(2);
const DEFAULT_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Everything that one node needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// Lacks its `peer_tls`, which [`crate::tls::peer_port`] builds from the files.
    pub node: NodeConfig,
    /// Every listen URL has a [`Url::socket_addr`].
    pub listen_client_urls: Vec<Url>,
    pub advertise_client_urls: Vec<Url>,
    pub listen_metrics_urls: Vec<Url>,
    pub freeze_guard: bool,
    /// When the node's leave to found a cluster lapses, if it has one that does.
    pub found_before: Option<SystemTime>,
    /// Empty unless this is an edge.
    pub edge_of: Vec<Url>,
    pub edge_bytes: Option<u64>,
    pub limits: Limits,
    pub client_tls: Option<TlsConfig>,
    pub peer_tls: Option<TlsConfig>,
    pub auth: AuthConfig,
    pub gateway: GatewayConfig,
    pub log: LogConfig,
    pub audit: AuditConfig,
    /// What to tell the operator about settings that have no effect.
    pub notices: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Limits {
    pub requests: tidewater_state::Limits,
    pub max_concurrent_streams: Option<u32>,
    pub watch_progress_interval: Duration,
    /// How long a client with open calls may leave a ping unanswered. `None` is for ever.
    pub max_client_silence: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct LogConfig {
    pub level: Level,
    /// `None` is JSON unless a person is watching.
    pub json: Option<bool>,
    /// `stderr`, `stdout` or file names. Empty is `stderr`.
    pub outputs: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{origin} cannot be {value:?}: {problem}")]
    BadValue {
        origin: String,
        value: String,
        problem: String,
    },
    #[error("{origin} is not supported: {reason}")]
    Refused {
        origin: String,
        reason: &'static str,
    },
    #[error("{0}")]
    Conflict(String),
    #[error("configuration file {}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error(
        "anyone who can reach the peer URL {0} could read and change all data. Use https with --peer-cert-file, --peer-key-file and --peer-trusted-ca-file, or pass --allow-unauthenticated if the network is trusted"
    )]
    OpenPeerPort(Url),
    #[error(
        "anyone who can reach the client URL {0} could read and change all data. Use https with --cert-file, --key-file and --trusted-ca-file, or run `etcdctl auth enable` over loopback first, or pass --allow-unauthenticated if the network is trusted"
    )]
    OpenClientPort(Url),
}

impl Config {
    /// Reads `args`, this process's environment, and the configuration file if one is named.
    pub fn load(args: &ServeArgs) -> Result<Self, ConfigError> {
        Self::from_sources(args, environment())
    }

    /// Only who the node is and where its data goes, for commands that serve nothing; and the
    /// notices about settings that are not in force.
    pub fn load_node(args: &ServeArgs) -> Result<(NodeConfig, Vec<String>), ConfigError> {
        let settings = Settings::gather(args, environment())?;
        let mut node = node::read(&settings, &PeerUrls::read(&settings)?, &[])?;
        node.resolve_peer_url_aliases();
        Ok((node, settings.notices))
    }

    /// As [`Config::load`], with the environment given.
    pub fn from_sources(
        args: &ServeArgs,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, ConfigError> {
        let settings = Settings::gather(args, environment)?;
        let mut listen_client_urls = listen_urls(&settings, "listen-client-urls", Some(2379))?;
        let advertise_client_urls =
            advertised_urls(&settings, "advertise-client-urls", &listen_client_urls)?;
        listen_client_urls.extend(listen_urls(&settings, "listen-client-http-urls", None)?);
        let listen_client_urls = without_repeats(listen_client_urls);
        let listen_metrics_urls = listen_urls(&settings, "listen-metrics-urls", None)?;
        let client_tls = TlsConfig::for_clients(
            &settings,
            listen_client_urls.iter().chain(&listen_metrics_urls),
        )?;
        let auth = AuthConfig::read(&settings, &listen_client_urls, client_tls.as_ref())?;
        let peers = PeerUrls::read(&settings)?;

        let names_keys = settings
            .text("auth-token")
            .is_some_and(|kind| kind.contains("-key="));
        let node = node::read(&settings, &peers, &advertise_client_urls)?;
        let mut config = Self {
            audit: AuditConfig::read(&settings, &node.data_dir)?,
            node,
            listen_client_urls: wildcards::widen(&settings, &listen_client_urls)?,
            advertise_client_urls,
            listen_metrics_urls: wildcards::widen(&settings, &listen_metrics_urls)?,
            peer_tls: TlsConfig::for_peers(&settings, &peers)?,
            freeze_guard: settings.switch("freeze-guard")?.unwrap_or(true),
            found_before: founding::allowed_until(&settings, SystemTime::now())?,
            edge_bytes: settings.number("edge-memory-bytes", 4 << 20..=1 << 50)?,
            edge_of: peers.edge_of,
            limits: Limits::read(&settings)?,
            client_tls,
            auth,
            gateway: GatewayConfig::read(&settings)?,
            log: LogConfig::read(&settings)?,
            notices: settings.notices,
        };
        let memory = memory::available();
        let fitted = NodeConfig {
            data_memory_bytes: Some(memory::for_data(memory)),
            ..config.node.clone()
        };
        if config.node.quota_with(0) > fitted.quota_with(0) {
            config.notices.push(format!(
                "--quota-backend-bytes is more than fits safely in {} MiB of memory, so this node may be killed before it refuses writes",
                memory >> 20
            ));
        }
        if names_keys {
            let notice = "the keys in --auth-token are ignored: the cluster signs its own tokens";
            config.notices.push(notice.into());
        }
        if config.client_tls.is_some() {
            let plain = config.listen_client_urls.iter().filter(|url| !url.tls);
            let effect = match config.auth.needs_certificate {
                true => "calls need a certificate, so it serves only health and metrics",
                false => "the TLS settings do not apply to it",
            };
            config
                .notices
                .extend(plain.map(|url| format!("{url} is plain HTTP: {effect}")));
        }
        Ok(config)
    }
}

impl Limits {
    /// The largest message that is read at all. As in etcd, one a little over
    /// `max_request_bytes` gets the error that clients know.
    pub fn max_message_bytes(&self) -> usize {
        self.requests.max_request_bytes.saturating_add(512 << 10)
    }

    fn read(settings: &Settings) -> Result<Self, ConfigError> {
        let defaults = tidewater_state::Limits::default();
        let progress = settings
            .get("watch-progress-notify-interval", parse_duration)?
            .filter(|interval| !interval.is_zero());
        let requests = tidewater_state::Limits {
            max_request_bytes: settings
                .number("max-request-bytes", 1..=LARGEST_MAX_REQUEST_BYTES)?
                .unwrap_or(defaults.max_request_bytes),
            max_txn_ops: settings
                .number("max-txn-ops", 1..=u32::MAX as usize)?
                .unwrap_or(defaults.max_txn_ops),
        };
        // As in etcd, zero for either flag switches the check off.
        let keepalive = |name, default| -> Result<_, ConfigError> {
            let time = settings.get(name, parse_duration)?.unwrap_or(default);
            Ok((!time.is_zero()).then_some(time))
        };
        let interval = keepalive("grpc-keepalive-interval", DEFAULT_KEEPALIVE_INTERVAL)?;
        let timeout = keepalive("grpc-keepalive-timeout", DEFAULT_KEEPALIVE_TIMEOUT)?;
        Ok(Self {
            requests,
            max_client_silence: interval
                .zip(timeout)
                .map(|(interval, timeout)| interval.saturating_add(timeout)),
            max_concurrent_streams: settings.number("max-concurrent-streams", 1..=u32::MAX)?,
            watch_progress_interval: progress
                .unwrap_or(DEFAULT_PROGRESS_INTERVAL)
                .max(MIN_PROGRESS_INTERVAL),
        })
    }
}

impl LogConfig {
    fn read(settings: &Settings) -> Result<Self, ConfigError> {
        let levels = [
            ("debug", Level::DEBUG),
            ("info", Level::INFO),
            ("warn", Level::WARN),
            ("error", Level::ERROR),
            ("panic", Level::ERROR),
            ("fatal", Level::ERROR),
        ];
        Ok(Self {
            level: settings
                .choice("log-level", &levels)?
                .unwrap_or(Level::INFO),
            json: settings.choice("log-format", &[("json", true), ("console", false)])?,
            outputs: settings.list("log-outputs")?,
        })
    }
}

fn environment() -> impl Iterator<Item = (String, String)> {
    let text = |os: std::ffi::OsString| os.to_string_lossy().into_owned();
    env::vars_os().map(move |(name, value)| (text(name), text(value)))
}

fn listen_urls(
    settings: &Settings,
    name: &str,
    default_port: Option<u16>,
) -> Result<Vec<Url>, ConfigError> {
    let mut urls: Vec<Url> = settings.list(name)?;
    if let Some(url) = urls.iter().find(|url| url.socket_addr().is_none()) {
        return Err(ConfigError::Conflict(format!(
            "--{name} needs an IP address or localhost, but {url} has a host name"
        )));
    }
    if urls.is_empty() {
        urls.extend(default_port.map(|port| Url {
            tls: false,
            host: "localhost".into(),
            port,
        }));
    }
    Ok(without_repeats(urls))
}

/// `localhost` repeats `127.0.0.1`.
fn without_repeats(mut urls: Vec<Url>) -> Vec<Url> {
    let mut seen = HashSet::new();
    urls.retain(|url| seen.insert((url.tls, url.socket_addr())));
    urls
}

fn advertised_urls(
    settings: &Settings,
    name: &str,
    listening: &[Url],
) -> Result<Vec<Url>, ConfigError> {
    let given: Vec<Url> = settings.list(name)?;
    if !given.is_empty() {
        return Ok(given);
    }
    let Some(url) = listening.iter().find(|url| url.is_wildcard()) else {
        return Ok(listening.to_vec());
    };
    let mut problem = format!("--{name} is needed, because others cannot dial {url}");
    if !url.tls && !settings.is_on("allow-unauthenticated")? {
        problem += ". Listening there also takes authentication, or --allow-unauthenticated";
    }
    Err(ConfigError::Conflict(problem))
}

/// Reads a duration as Go writes it: `90s`, `1h30m`, `0.5s`.
fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    tidewater_host::parse_duration(text)
        .map_err(|_| "expected a duration such as 500ms, 30s or 1h30m")
}
