//! The life of a `tidewater serve --edge-of` process, once its flags have been read.

use std::sync::Arc;

use tidewater_node::NodeConfig;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use super::{Ports, announce_ready, notify_systemd, reopen_logs, start_guard};
use crate::{
    backend::{EdgeConfig, Edges},
    config::{Config, memory},
    server::Server,
    serving::Front,
    stop::{StopDeadline, StopSignals},
    tls, web,
};

/// Connections and watches may take five eighths of the memory.
const STORE_SHARE: u64 = 4;

pub(super) async fn run(
    config: Config,
    mut stop: StopSignals,
    deadline: StopDeadline,
    edges: &dyn Edges,
) -> anyhow::Result<()> {
    tokio::spawn(reopen_logs(signal(SignalKind::hangup())?));
    let edge_config = EdgeConfig {
        sources: config.edge_of.clone(),
        node: NodeConfig {
            peer_tls: tls::peer_port(&config)?,
            ..config.node.clone()
        },
        memory_bytes: (config.edge_bytes).unwrap_or_else(|| memory::available() / STORE_SHARE),
    };
    let mut ports = Ports::bind(&config)?;
    let guard = start_guard(&config, &ports);

    let version = env!("CARGO_PKG_VERSION");
    info!(version, name = config.node.name, "starting as an edge");
    let edge = tokio::select! {
        edge = ports.keep_until(edges.start(edge_config)) => edge?,
        () = stop.next() => return Ok(()),
    };
    let server = Arc::new(Server::new(edge.backend, config)?);
    let _last_records = server.audit.closing();
    let front = Front::start(&server, ports.clients)?;
    for (listener, tls) in ports.monitoring {
        let server = Arc::clone(&server);
        tokio::spawn(web::monitoring_port::serve(server, listener, tls));
    }
    if let Some(guard) = guard {
        tokio::spawn(guard.supervise(Arc::clone(&server), None));
    }
    tokio::spawn(Arc::clone(&server).extend_used_tokens());

    let outcome = tokio::select! {
        () = stop.next() => Ok(()),
        Err(error) = announce_ready(&server) => Err(error.into()),
        error = edge.failed => Err(error),
    };
    if outcome.is_err() {
        deadline.start();
    }
    info!("stopping");
    notify_systemd("STOPPING=1\n");
    tokio::select! {
        () = front.drain() => info!("stopped"),
        () = stop.next() => warn!("stopped without draining"),
    }
    outcome
}
