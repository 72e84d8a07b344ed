//! The freeze guard: a second process that resets the client connections of a frozen node.
//!
//! The kernel keeps a frozen process's connections open and acknowledges what clients send. etcd's
//! clients then leave their lease renewals on that node until their sessions have expired. A reset
//! makes them move to another node at once.
//!
//! The guard is a fork of the node that shares the node's descriptor table (`CLONE_FILES`). So it
//! can reach every socket without any privilege, and a connection costs it no system call and no
//! descriptor. The kernel kills the guard when the node dies, and the node replaces one that is killed.
//!
//! No promise depends on the guard: a reset is something that any network may do. It leaves peer
//! connections alone, and it cannot help when the whole machine or container is silent.
//!
//! | Module | Job |
//! |---|---|
//! | `detector` | Decides from samples whether the node is frozen. It does no I/O |
//! | `sampler` | Takes those samples from the kernel |
//! | `sockets` | Finds and resets client connections |
//! | `process` | Forks the guard, and runs its loop |

mod detector;
mod process;
mod sampler;
mod sockets;

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tidewater_node::Node;
use tracing::warn;

use self::{process::SharedPage, sampler::Sampler, sockets::ClientSockets};
use crate::{listener::Listener, server::Server};

/// How often the node reads and updates the page that it shares with the guard.
const SUPERVISE_EVERY: Duration = Duration::from_millis(500);
/// With fewer voters, a cluster cannot serve while one is frozen, so clients have nowhere to go.
const MIN_VOTERS: usize = 3;

/// The node's handle on its guard. Dropping it ends the guard.
pub(crate) struct Guard {
    /// `None` once the guard has been reaped, after which its id may be reused.
    pid: Option<Pid>,
    page: &'static SharedPage,
    sockets: &'static ClientSockets,
}

impl Guard {
    /// Starts a guard, which stays idle until [`Guard::supervise`] arms it.
    ///
    /// Call this on the main thread, because the guard dies with the thread that started it. Call it
    /// before loading any data, because the guard keeps a copy-on-write image of the node's memory.
    pub fn start(listeners: &[Listener]) -> io::Result<Self> {
        let page = SharedPage::map()?;
        let sockets = &*Box::leak(Box::new(ClientSockets::new(listeners)?));
        let pid = process::spawn(page, Sampler::of_this_process()?, sockets)?;
        Ok(Self {
            pid: Some(pid),
            page,
            sockets,
        })
    }

    /// Keeps the guard armed while clients have other nodes to go to, and logs what it has done. It too
    /// must run on the main thread, whose state a new guard samples.
    pub async fn supervise(mut self, server: Arc<Server>, node: Option<Node>) {
        let is_replica = node.is_none() || !server.config.node.replica_of.is_empty();
        while self.keep_running() {
            if let Some(members) = node.as_ref().map_or(Some(Vec::new()), Node::try_members) {
                let voters = members.iter().filter(|member| !member.is_learner).count();
                let is_armed = is_replica || voters >= MIN_VOTERS;
                self.page.is_armed.store(is_armed, Relaxed);
                server.metrics.freeze_guard_armed.set(is_armed.into());
            }
            let freezes = self.page.freezes.swap(0, Relaxed);
            if freezes > 0 {
                server.metrics.freezes.inc_by(freezes);
                warn!("this process was frozen, so its guard reset the client connections");
            }
            tokio::time::sleep(SUPERVISE_EVERY).await;
        }
        server.metrics.freeze_guard_armed.set(0);
        warn!("the freeze guard has exited, and this node runs without one until it is restarted");
    }

    /// Replaces a guard that was killed. One that failed by itself would only fail again.
    fn keep_running(&mut self) -> bool {
        let was_killed = match self.pid.map(|pid| waitpid(Some(pid), WaitOptions::NOHANG)) {
            Some(Ok(None)) => return true,
            Some(Ok(Some((_, status)))) => status.terminating_signal() == Some(libc::SIGKILL),
            _ => false,
        };
        self.pid = None;
        if was_killed {
            warn!("the freeze guard has exited on SIGKILL: starting another");
            self.pid = Sampler::of_this_process()
                .and_then(|sampler| process::spawn_in_same_memory(self.page, sampler, self.sockets))
                .inspect_err(|error| warn!(%error, "cannot start the freeze guard"))
                .ok();
        }
        self.pid.is_some()
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        if let Some(pid) = self.pid {
            // Both calls fail only if the guard is already gone.
            let _ = kill_process(pid, Signal::KILL);
            let _ = rustix::io::retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
        }
    }
}
