//! The life of a `tidewater serve` process, from its flags to its exit.

mod edge;

use std::{
    env,
    ffi::{CStr, OsStr},
    fs,
    os::unix::ffi::OsStrExt,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            net::{SocketAddr, UnixDatagram},
            process::CommandExt,
        },
    },
    process::Command,
    sync::Arc,
};

use anyhow::Context;
use futures_util::future::join_all;
use tidewater_host::{raise_descriptor_limit, reserve_descriptors};
use tidewater_node::{Fatal, Node, NodeConfig};
use tokio::{
    net::TcpListener,
    signal::unix::{Signal, SignalKind, signal},
};
use tracing::{info, warn};

use crate::{
    backend::{Edges, SourceFront},
    config::{Config, ConfigError, ServeArgs, Url},
    guard::Guard,
    listener::Listener,
    logging, metrics,
    resources::{
        connection_limit::{check_descriptor_limit, descriptors_for_clients},
        memory_limit,
    },
    server::Server,
    serving::Front,
    stop::{StopDeadline, StopSignals},
    tls, web,
};

/// Connections kept for a node that is starting: as many as the kernel's own queue can hold.
const MAX_EARLY_CLIENTS: u64 = 65_535;

/// Runs a node until it is told to stop, or fails.
pub fn serve(args: ServeArgs, edges: &dyn Edges) -> anyhow::Result<()> {
    let outcome = configure_and_run(&args, edges);
    let fatal = (outcome.as_ref().err()).and_then(|error| error.downcast_ref::<Arc<Fatal>>());
    if fatal.is_some_and(|it| restarts_after(it)) {
        logging::finish(false);
        return restart_in_place();
    }
    logging::finish(outcome.is_err());
    outcome
}

fn restarts_after(fatal: &Fatal) -> bool {
    matches!(
        fatal,
        Fatal::PledgedToTakeover(_) | Fatal::TakeoverIsSuspended(_)
    )
}

/// The path by which this program was run. Unlike `/proc/self/exe` it needs no mount, outlasts an
/// upgrade of the file, and keeps the name of a symbolic link, which is the process's name too.
#[allow(
    unsafe_code,
    reason = "only the C library has the kernel's start-up vector"
)]
pub fn started_as() -> &'static CStr {
    // SAFETY: Linux gives every program this C string, at the top of its first stack.
    unsafe { CStr::from_ptr(libc::getauxval(libc::AT_EXECFN) as *const _) }
}

/// Runs the program again with the same arguments and process id, so no supervisor is needed.
fn restart_in_place() -> anyhow::Result<()> {
    let mut args = env::args_os();
    let error = Command::new(OsStr::from_bytes(started_as().to_bytes()))
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .exec();
    Err(error).context("cannot restart for the takeover: start this node again")
}

fn configure_and_run(args: &ServeArgs, edges: &dyn Edges) -> anyhow::Result<()> {
    let config = Config::load(args)?;
    // The usual soft limit of 1,024 would not hold a tenth of a node's clients. Reserving the
    // descriptors is quickest before the log's thread starts.
    let raised = raise_descriptor_limit().and_then(|()| reserve_descriptors());
    logging::init(&config.log)?;
    for notice in &config.notices {
        warn!("{notice}");
    }
    if let Some(url) = &config.auth.exposed_url {
        if config.edge_of.is_empty() && founds_alone(&config.node) {
            return Err(ConfigError::OpenClientPort(url.clone()).into());
        }
        warn!(
            "{url} has only passwords to protect it: this node will stop on reaching its cluster unless authentication is on there; see --allow-unauthenticated"
        );
    }
    if let Err(error) = raised {
        warn!(%error, "cannot raise the limit on open files");
    }
    check_descriptor_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let stop = runtime.block_on(async { StopSignals::listen() })?;
    let deadline = StopDeadline::arm()?;
    match config.edge_of.is_empty() {
        true => runtime.block_on(run(config, stop, deadline, edges)),
        false => runtime.block_on(edge::run(config, stop, deadline, edges)),
    }
}

async fn run(
    config: Config,
    mut stop: StopSignals,
    deadline: StopDeadline,
    edges: &dyn Edges,
) -> anyhow::Result<()> {
    tokio::spawn(reopen_logs(signal(SignalKind::hangup())?));
    // Everything that can be wrong with the flags shows before the data folder is touched.
    let node_config = NodeConfig {
        peer_tls: tls::peer_port(&config)?,
        ..config.node.clone()
    };
    let mut ports = Ports::bind(&config)?;
    let guard = start_guard(&config, &ports);

    info!(version = env!("CARGO_PKG_VERSION"), name = node_config.name, data_dir = %node_config.data_dir.display(), "starting");
    // It may wait for its peers for ever, and is safe to cut short.
    let (started, starting) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || started.send(Node::start(node_config)).is_ok());
    let node = tokio::select! {
        node = ports.keep_until(starting) => node??,
        () = stop.next() => return Ok(()),
    };
    let server = Arc::new(Server::new(Arc::new(node.clone()), config)?);
    let _last_records = server.audit.closing();
    let front = Front::start(&server, ports.clients)?;
    let for_edges = SourceFront {
        relays: Arc::clone(&server.relays),
        edges: Arc::clone(&server.edges),
        stopping: server.stopping.clone(),
    };
    edges.feed(&node, for_edges);
    for (listener, tls) in ports.monitoring {
        tokio::spawn(web::monitoring_port::serve(
            Arc::clone(&server),
            listener,
            tls,
        ));
    }
    if let Some(guard) = guard {
        tokio::spawn(guard.supervise(Arc::clone(&server), Some(node.clone())));
    }
    tokio::spawn(Arc::clone(&server).extend_used_tokens());
    tokio::spawn(memory_limit::follow(Arc::clone(&server), node.clone()));
    tokio::spawn(metrics::measure_expiry_lag(Arc::clone(&server)));

    let outcome = tokio::select! {
        () = stop.next() => Ok(()),
        Err(error) = announce_ready(&server) => {
            deadline.start();
            Err(error.into())
        }
        fatal = node.failed() => {
            deadline.start();
            // Calls in flight are told that the node has gone, not left to time out.
            front.drain().await;
            // A restart would swallow a signal that came meanwhile.
            if restarts_after(&fatal) && stop.has_come().await {
                return Ok(());
            }
            return Err(fatal.into());
        }
    };
    info!("stopping");
    notify_systemd("STOPPING=1\n");
    let wind_down = async {
        node.hand_over().await;
        front.drain().await;
        node.shutdown().await;
    };
    tokio::select! {
        () = wind_down => info!("stopped"),
        () = stop.next() => warn!("stopped without draining"),
    }
    outcome
}

/// A sandbox may forbid a second process. The node is still correct without one.
fn start_guard(config: &Config, ports: &Ports) -> Option<Guard> {
    let started = config.freeze_guard.then(|| Guard::start(&ports.clients))?;
    started
        .inspect_err(|error| warn!(%error, "cannot start the freeze guard"))
        .ok()
}

async fn reopen_logs(mut hangups: Signal) {
    while hangups.recv().await.is_some() {
        logging::reopen_files();
        info!("SIGHUP: log files are reopened");
    }
}

/// Whether authentication is on is known only once the node has caught up.
async fn announce_ready(server: &Server) -> Result<(), ConfigError> {
    if server
        .backend
        .health()
        .wait_for(|health| health.serving)
        .await
        .is_err()
    {
        return Ok(());
    }
    let config = &server.config;
    if let Some(url) = config
        .auth
        .exposed_url
        .as_ref()
        .filter(|_| !server.backend.auth().enabled())
    {
        return Err(ConfigError::OpenClientPort(url.clone()));
    }
    let (id, cluster) = (server.backend.id(), server.backend.cluster_id());
    info!(%id, %cluster, urls = config.node.advertise_client_urls.join(","), "ready to serve client requests");
    let held = server.summary().await.grants_held;
    if !held.is_zero() {
        warn!(
            seconds = held.as_secs(),
            "restored from a backup: no lease or lock is granted yet"
        );
    }
    // Whoever waits for this may go on to take the next member away.
    let _ = (server
        .backend
        .health()
        .wait_for(|health| !health.recovering))
    .await;
    notify_systemd("READY=1\n");
    Ok(())
}

/// A new cluster of one has nobody to learn access rules from. Any other empty node may be a wiped
/// member of a cluster that has them, which only its peers can say. That includes one whose flags
/// name only itself, if peers can reach it.
fn founds_alone(node: &NodeConfig) -> bool {
    let has_data = fs::read_dir(&node.data_dir).is_ok_and(|mut entries| entries.next().is_some());
    let is_loopback = |url: &String| url.parse::<Url>().is_ok_and(|url| url.is_loopback());
    !has_data
        && node.initial_cluster.len() <= 1
        && node.replica_of.is_empty()
        && node.listen_peer_urls.iter().all(is_loopback)
}

fn notify_systemd(state: &str) {
    let Some(socket) = env::var_os("NOTIFY_SOCKET") else {
        return;
    };
    let address = match socket.as_encoded_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&socket),
    };
    let send = |address| UnixDatagram::unbound()?.send_to_addr(state.as_bytes(), &address);
    if let Err(error) = address.and_then(send) {
        warn!(%error, "cannot notify systemd");
    }
}

struct Ports {
    clients: Vec<Listener>,
    monitoring: Vec<(TcpListener, Option<tokio_rustls::TlsAcceptor>)>,
}

impl Ports {
    fn bind(config: &Config) -> anyhow::Result<Self> {
        let tls = tls::client_port(config)?;
        let mut ports = Self {
            clients: Vec::new(),
            monitoring: Vec::new(),
        };
        let clients = config.listen_client_urls.iter().map(|url| (url, true));
        for (url, for_clients) in
            clients.chain(config.listen_metrics_urls.iter().map(|url| (url, false)))
        {
            let problem = || format!("cannot listen on {url}");
            let address = url.socket_addr().with_context(problem)?;
            let tls = tls.clone().filter(|_| url.tls);
            if for_clients {
                ports
                    .clients
                    .push(Listener::bind(address, tls).with_context(problem)?);
            } else {
                ports.monitoring.push((
                    tidewater_dial::listen(address)
                        .and_then(TcpListener::from_std)
                        .with_context(problem)?,
                    tls.map(Into::into),
                ));
            }
        }
        Ok(ports)
    }

    /// Answers probes while the node is `starting`.
    async fn keep_until<T>(&mut self, starting: impl Future<Output = T>) -> T {
        let (sender, started) = tokio::sync::watch::channel(());
        // The other half is for the connections being sorted.
        let descriptors = descriptors_for_clients() / 2;
        let room = descriptors.min(MAX_EARLY_CLIENTS) as usize / self.clients.len().max(1);
        let clients = self.clients.iter_mut();
        let clients =
            clients.map(|listener| web::startup_listener::keep(listener, room, started.clone()));
        let monitoring = self.monitoring.iter().map(|(listener, tls)| {
            web::startup_listener::keep_monitoring(listener, tls.as_ref(), started.clone())
        });
        let starting = async {
            let outcome = starting.await;
            drop(sender);
            outcome
        };
        tokio::join!(starting, join_all(clients), join_all(monitoring)).0
    }
}
