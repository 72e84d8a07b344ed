//! `resolver`: DNS, HTTP, xDS and Consul answers about services and leaders.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use clap::builder::NonEmptyStringValueParser;
use serde_json::json;
use tidewater_client::Client;
use tidewater_resolver::{Addresses, Config, Domain, Owner, Resolver, Scope};

use super::daemon::{ListenTls, log_to_stderr};
use crate::{
    connect::{ConnectArgs, parse_duration},
    interrupt::Interrupts,
    output::{self, Format},
};

pub const DEFAULT_DNS: &str = "127.0.0.1:8653";
pub const DEFAULT_HTTP: &str = "127.0.0.1:8680";
pub const DEFAULT_XDS: &str = "127.0.0.1:8690";
const DEFAULT_CONSUL: &str = "127.0.0.1:8500";

#[derive(clap::Args)]
pub struct ResolverArgs {
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Parser)]
struct Settings {
    /// Answer DNS here, over UDP and TCP
    #[arg(long, default_value = DEFAULT_DNS, value_name = "ADDR")]
    dns: SocketAddr,
    /// Answer HTTP here
    #[arg(long, default_value = DEFAULT_HTTP, value_name = "ADDR")]
    http: SocketAddr,
    /// Also serve xDS here, for Envoy and gRPC. It takes 127.0.0.1:8690 if ADDR is left out
    #[arg(long, num_args = 0..=1, default_missing_value = DEFAULT_XDS, value_name = "ADDR")]
    xds: Option<SocketAddr>,
    /// Also serve the reads of Consul's HTTP API here. It takes 127.0.0.1:8500 if ADDR is left out
    #[arg(long, num_args = 0..=1, default_missing_value = DEFAULT_CONSUL, value_name = "ADDR")]
    consul_http: Option<SocketAddr>,
    /// Let whoever reaches --consul-http read the keys under this prefix. May be repeated [default: no keys]
    #[arg(long, requires = "consul_http", value_parser = Scope::keys, value_name = "PREFIX")]
    consul_kv: Vec<Scope>,
    /// The name of the only datacenter in Consul's API
    #[arg(long, requires = "consul_http", default_value = "dc1", value_parser = NonEmptyStringValueParser::new(), value_name = "NAME")]
    consul_datacenter: String,
    /// Follow only this service. May be repeated [default: every service]
    #[arg(long, value_parser = Scope::service, value_name = "NAME")]
    service: Vec<Scope>,
    /// Follow this election, or with a final slash every election directly under it. May be repeated
    #[arg(long, default_value = "/elections/", value_parser = Scope::election, value_name = "NAME")]
    election: Vec<Scope>,
    /// Save the lists here, to answer from after a restart while the store is out of reach
    #[arg(long, default_value = "tidewater-resolver.state", value_name = "FILE")]
    state_file: PathBuf,
    /// Keep a service's last list for this long when most of its instances vanish. 0 never does
    #[arg(long, default_value = "5m", value_parser = parse_duration, value_name = "TIME")]
    hold: Duration,
    /// Fail rather than answer from stale lists that are older than this
    #[arg(long, default_value = "24h", value_parser = parse_duration, value_name = "TIME")]
    max_age: Duration,
    /// The DNS domain to answer for. Every other name is refused
    #[arg(long, default_value = "tidewater.internal")]
    domain: Domain,
    /// How long a DNS answer may be cached, in whole seconds
    #[arg(long, default_value = "1s", value_parser = parse_duration, value_name = "TIME")]
    ttl: Duration,
    /// The largest UDP answer to a client that is not on loopback
    #[arg(long, default_value_t = 1232, value_parser = clap::value_parser!(u16).range(512..=65_507), value_name = "BYTES")]
    max_udp_bytes: u16,
    #[command(flatten)]
    tls: ListenTls,
    /// Also answer DNS over TLS here
    #[arg(long, requires = "listen_cert", value_name = "ADDR")]
    dns_tls: Option<SocketAddr>,
}

pub async fn run(args: ResolverArgs) -> anyhow::Result<ExitCode> {
    let mut interrupts = Interrupts::catch()?;
    output::detach()?;
    tidewater_host::raise_descriptor_limit()?;
    let owner = Owner {
        endpoints: args
            .connect
            .endpoints()
            .iter()
            .map(ToString::to_string)
            .collect(),
        user: args.connect.identity(),
    };
    let resolver = args.settings.start(&args.connect.client()?, owner)?;
    args.format.print(
        || describe(resolver.addresses),
        || json!(resolver.addresses),
    )?;
    interrupts.next().await;
    resolver.stop().await?;
    Ok(ExitCode::SUCCESS)
}

/// Starts a resolver with the default settings, and with its state file in `folder`.
pub fn start_for_dev(
    endpoints: Vec<String>,
    folder: &Path,
    dns: SocketAddr,
    http: SocketAddr,
    xds: Option<SocketAddr>,
) -> anyhow::Result<Resolver> {
    let defaults = <Settings as clap::Parser>::try_parse_from(["resolver"])?;
    let settings = Settings {
        dns,
        http,
        xds,
        state_file: folder.join(&defaults.state_file),
        ..defaults
    };
    let client = Client::new(tidewater_client::Config::new(endpoints.clone())?)?;
    settings.start(
        &client,
        Owner {
            endpoints,
            user: String::new(),
        },
    )
}

pub fn describe(
    Addresses {
        dns,
        dns_tls,
        http,
        xds,
        consul_http,
    }: Addresses,
) -> String {
    let others = [
        ("DNS over TLS", dns_tls),
        ("xDS", xds),
        ("Consul's API", consul_http),
    ];
    let others: String = (others.iter())
        .filter_map(|&(name, address)| Some(format!(", {name} on {}", address?)))
        .collect();
    format!("The resolver answers DNS on {dns}{others} and HTTP on {http}.")
}

impl Settings {
    fn start(self, client: &Client, owner: Owner) -> anyhow::Result<Resolver> {
        log_to_stderr("tidewater")?;
        let config = Config {
            listen: Addresses {
                dns: self.dns,
                dns_tls: self.dns_tls,
                http: self.http,
                xds: self.xds,
                consul_http: self.consul_http,
            },
            tls: self.tls.files(),
            scopes: (self
                .service
                .is_empty()
                .then_some(Scope::AllServices)
                .into_iter())
            .chain(self.service)
            .chain(self.election)
            .chain(self.consul_kv)
            .collect(),
            domain: self.domain,
            consul_datacenter: self.consul_datacenter,
            ttl: self.ttl,
            max_udp_bytes: self.max_udp_bytes,
            hold: self.hold,
            max_age: self.max_age,
            state_file: self.state_file,
            owner,
        };
        Resolver::start(client, &config)
    }
}
