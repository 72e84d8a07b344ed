//! `dev`: a cluster of real processes on this machine.

use std::{env, ffi::OsString, net::SocketAddr, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Context;
use serde_json::json;
use tidewater_client::{
    Client, Config, Error,
    wire::{Method, pb},
};
use tidewater_cluster::{Cluster, Spec};
use tidewater_resolver::Addresses;
use tokio::time::sleep;

use super::resolver;
use crate::{
    interrupt::Interrupts,
    output::{Format, table},
};

const DEFAULT_PORT: u16 = 2379;
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct DevArgs {
    /// How many voting members to start
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..=9))]
    nodes: u8,
    /// How many non-voting replicas to start
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=32))]
    replicas: u8,
    /// How many edges to start
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=32))]
    edges: u8,
    /// The first node's client port; each node takes two in a row. 0 picks free addresses
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    /// Where the resolver answers DNS [default: 127.0.0.1:8653, or a free port with another --port]
    #[arg(long, value_name = "ADDR")]
    dns: Option<SocketAddr>,
    /// Where the resolver answers HTTP [default: 127.0.0.1:8680, or a free port with another --port]
    #[arg(long, value_name = "ADDR")]
    http: Option<SocketAddr>,
    /// Have the resolver also serve xDS here. It takes 127.0.0.1:8690 if ADDR is left out
    #[arg(long, num_args = 0..=1, default_missing_value = resolver::DEFAULT_XDS, value_name = "ADDR")]
    xds: Option<SocketAddr>,
    /// Keep data and logs here, and resume from them. By default they are deleted on exit
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// More flags for every node's `serve`
    #[arg(last = true)]
    serve_flags: Vec<OsString>,
    #[command(flatten)]
    format: Format,
}

pub async fn run(args: DevArgs) -> anyhow::Result<ExitCode> {
    let mut interrupts = Interrupts::catch()?;
    let serve = [env::current_exe()?.into_os_string(), "serve".into()];
    let mut cluster = Cluster::start(Spec {
        replicas: args.replicas.into(),
        edges: args.edges.into(),
        extra_flags: args.serve_flags,
        dir: args.data_dir,
        first_port: Some(args.port).filter(|&port| port != 0),
        ..Spec::new(serve, args.nodes.into())
    })
    .context("cannot start the cluster")?;
    let default_address = |usual: &str| {
        let mut address: SocketAddr = usual.parse().expect("a valid default");
        if args.port != DEFAULT_PORT {
            address.set_port(0);
        }
        address
    };
    let resolver = resolver::start_for_dev(
        cluster.endpoints(),
        cluster.dir(),
        args.dns.unwrap_or(default_address(resolver::DEFAULT_DNS)),
        args.http.unwrap_or(default_address(resolver::DEFAULT_HTTP)),
        args.xds,
    )
    .context("cannot start the resolver")?;
    let outcome = tokio::select! {
        failure = supervise(&mut cluster, resolver.addresses, args.format) => failure,
        _ = interrupts.next() => Ok(ExitCode::SUCCESS),
    };
    let stopped = resolver.stop().await;
    outcome.and_then(|code| stopped.map(|()| code))
}

async fn supervise(
    cluster: &mut Cluster,
    addresses: Addresses,
    format: Format,
) -> anyhow::Result<ExitCode> {
    for endpoint in cluster.endpoints() {
        let client = Client::new(Config::new([endpoint])?)?.with_timeout(CHECK_INTERVAL);
        while !is_serving(&client).await {
            cluster.check_alive()?;
        }
    }
    describe(cluster, addresses, format)?;
    // Killing a node is a fair experiment, so the others carry on.
    while cluster.nodes().any(|node| cluster.pid(node).is_some()) {
        sleep(CHECK_INTERVAL).await;
        match cluster.check_alive() {
            Err(tidewater_cluster::Error::Exited { name, status, .. }) => {
                let node = cluster.nodes().find(|&node| cluster.name(node) == name);
                let node = node.expect("the name is one of ours");
                eprintln!(
                    "{name} stopped ({status}); see {}",
                    cluster.log_path(node).display()
                );
                cluster.kill(node)?;
            }
            other => other?,
        }
    }
    anyhow::bail!("every node has stopped")
}

/// A refusal, as when a resumed cluster wants a login, is an answer too.
async fn is_serving(client: &Client) -> bool {
    let request = pb::RangeRequest {
        key: "health".into(),
        ..Default::default()
    };
    let reply: Result<pb::RangeResponse, _> = client.read(Method::Range, &request).await;
    !matches!(reply, Err(Error::Unavailable(_)))
}

fn describe(cluster: &Cluster, addresses: Addresses, format: Format) -> std::io::Result<()> {
    let pids: Vec<u32> = cluster
        .nodes()
        .filter_map(|node| cluster.pid(node))
        .collect();
    let text = || {
        let mut rows = vec![
            ["NAME", "ENDPOINT", "PID", "LOG"]
                .map(String::from)
                .to_vec(),
        ];
        rows.extend(cluster.nodes().map(|node| {
            vec![
                cluster.name(node),
                cluster.client_url(node),
                pids[node].to_string(),
                cluster.log_path(node).display().to_string(),
            ]
        }));
        format!(
            "{}\n\nexport TIDEWATER_ENDPOINTS={}\n\n{}\nThe cluster is ready. Ctrl-C stops it.",
            table(&rows),
            cluster.endpoints().join(","),
            resolver::describe(addresses)
        )
    };
    let dir = cluster.dir().display().to_string();
    format.print(
        text,
        || json!({ "endpoints": cluster.endpoints(), "pids": pids, "dir": dir, "resolver": addresses }),
    )
}
