//! Accepts connections, runs the shards' threads, and drives the handlers in `api` and `web`.
//!
//! One acceptor deals connections out to shards, one thread per core. `front` has the state that
//! those threads keep.

mod acceptor;
mod cpu_pinning;
mod greeting;
mod grpc;
mod handshake;
mod hello;
mod placement;
mod relayed;
mod shard_thread;

use std::{io, sync::Arc, time::Duration};

use tokio::task::JoinSet;

use crate::{
    backend::{Report, Whole},
    front::clients::Questions,
    listener::Listener,
    resources::load,
    server::Server,
};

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
        let questions = Questions::new(server.load.shards.len());
        let accept_queues = (0..server.load.shards.len())
            .map(|index| shard_thread::spawn(Arc::clone(server), index, questions.inbox()))
            .collect::<io::Result<Arc<[_]>>>()?;
        let mut tasks = JoinSet::new();
        for listener in listeners {
            tasks.spawn(acceptor::run(
                listener,
                Arc::clone(server),
                Arc::clone(&accept_queues),
            ));
        }
        tasks.spawn(report_load(Arc::clone(server)));
        tasks.spawn(Arc::clone(server).place_clients());
        if server.backend.full_node().is_some() {
            tasks.spawn(Arc::clone(server).track_replicas());
        }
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
        let leave_withdrawals = async || {
            if let Some(node) = self.server.backend.full_node() {
                node.leave_withdrawals().await;
            }
        };
        let mut drained = std::pin::pin!(drained);
        // A key can be withdrawn by another node only until it reaches the head of its line.
        if tokio::time::timeout(WITHDRAWAL_PATIENCE, &mut drained)
            .await
            .is_err()
        {
            // Clients that are still there after this lose their connections with the process.
            let rest = tokio::time::timeout(DRAIN_TIMEOUT - WITHDRAWAL_PATIENCE, drained);
            let _ = tokio::join!(rest, leave_withdrawals());
        }
        leave_withdrawals().await;
    }
}

/// Keeps the node told, so that the front end's own slowness does not expire a live session.
async fn report_load(server: Arc<Server>) {
    let mut reported = 0;
    loop {
        tokio::time::sleep(load::BEAT).await;
        if let Whole::Elsewhere(relay) = server.backend.whole() {
            server.memory.note_relay_room(relay.lacks_room());
        }
        let sent = server.load.sum(|shard| &shard.bytes_sent);
        server.backend.report(Report::Load {
            lag: (server.load.lag()).max(server.passwords.lag(std::time::Instant::now())),
            has_clients: server.connection_limit.taken() > 0 || server.load.expects_holders(),
            is_crowded: server.load.is_crowded(),
            sent_bytes: sent - std::mem::replace(&mut reported, sent),
        });
    }
}
