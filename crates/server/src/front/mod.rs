//! The front end: everything that is done per client, on the node that holds the connection.
//!
//! One acceptor deals connections out to shards, one thread per core. A connection, its calls and
//! its watches stay on their shard and take no lock. A shard talks to the node in rounds, so the
//! cost of crossing threads is paid per batch, not per request.
//!
//! Imports point one way: `thread`, `serve` and `grpc` drive the handlers in `api` and `web`; those
//! use a `connection`, which uses its `shard`, which uses the server. None looks back up.

pub(crate) mod admission;
mod batcher;
pub(crate) mod clients;
mod confirmations;
pub(crate) mod connection;
pub(crate) mod connection_limit;
mod fan_out;
pub(crate) mod grants;
mod greeting;
mod grpc;
pub(crate) mod history_reads;
mod intake;
mod link;
mod listener;
pub(crate) mod load;
mod outbox;
pub(crate) mod outlet;
mod pinning;
pub(crate) mod rebalancing;
mod reminders;
pub(crate) mod rounds;
mod scheduling;
mod serve;
pub(crate) mod shard;
pub(crate) mod socket;
mod start;
pub(crate) mod subscription;
mod thread;
pub(crate) mod upload;
mod usage;
pub(crate) mod vanished;
pub(crate) mod work_line;
pub(crate) mod workers;
pub(crate) mod write_queue;

use std::{io, sync::Arc, time::Duration};

use tokio::task::JoinSet;

pub(crate) use listener::Listener;

use crate::server::Server;

/// How long a stopping node waits for its clients to finish their calls and hang up.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How much of that a stopping node tries its withdrawals alone.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_millis(300);

/// The running front end. Dropping it closes the listeners.
pub(crate) struct Front {
    server: Arc<Server>,
    tasks: JoinSet<()>,
}

impl Front {
    /// Starts the shards, and accepts connections on the caller's runtime.
    pub fn start(server: &Arc<Server>, listeners: Vec<Listener>) -> io::Result<Self> {
        let accept_queues = (0..server.load.shards.len())
            .map(|index| thread::spawn(Arc::clone(server), index))
            .collect::<io::Result<Arc<[_]>>>()?;
        let mut tasks = JoinSet::new();
        for listener in listeners {
            tasks.spawn(listener.accept(Arc::clone(server), Arc::clone(&accept_queues)));
        }
        tasks.spawn(report_load(Arc::clone(server)));
        tasks.spawn(rebalancing::run(Arc::clone(server)));
        tasks.spawn(vanished::keep_looking(Arc::clone(server)));
        Ok(Self {
            server: Arc::clone(server),
            tasks,
        })
    }

    /// Sends GOAWAY, lets unary calls finish, and ends streams with Unavailable.
    pub async fn drain(mut self) {
        self.tasks.shutdown().await;
        self.server.stopping.send_replace(true);
        let drained = async {
            self.server.connection_limit.all_free().await;
            self.server.stopping.closed().await;
        };
        let mut drained = std::pin::pin!(drained);
        // A key can be withdrawn by another node only until it reaches the head of its line.
        if tokio::time::timeout(WITHDRAWAL_PATIENCE, &mut drained)
            .await
            .is_err()
        {
            // Clients that are still there after this lose their connections with the process.
            let rest = tokio::time::timeout(DRAIN_TIMEOUT - WITHDRAWAL_PATIENCE, drained);
            let _ = tokio::join!(rest, self.server.node.leave_withdrawals());
        }
        self.server.node.leave_withdrawals().await;
    }
}

/// Keeps the node told, so that the front end's own slowness does not expire a live session.
async fn report_load(server: Arc<Server>) {
    let mut reported = 0;
    loop {
        tokio::time::sleep(load::BEAT).await;
        let sent = server.load.sum(|shard| &shard.bytes_sent);
        (server.node).report_sent(sent - std::mem::replace(&mut reported, sent));
        let has_clients = server.connection_limit.taken() > 0;
        let lag = (server.load.lag()).max(server.passwords.lag(std::time::Instant::now()));
        server.node.report_front_end(lag, has_clients);
        server.node.report_crowd(server.load.is_crowded());
    }
}
