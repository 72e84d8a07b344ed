//! Follows the node's memory limit, which changes when a pod is resized in place, and its use.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use tidewater_node::{Node, RETURN_FREED_MEMORY};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{config::memory, metrics::process::resident_bytes, server::Server};

const READ_EVERY: Duration = Duration::from_secs(2);
const MEASURE_EVERY: Duration = Duration::from_millis(100);

/// Set by a program whose allocator must be reminded of the pages that it has long had free.
pub static RETURN_OLD_MEMORY: OnceLock<fn()> = OnceLock::new();

/// Keeps the default quota, and the limits on connections and watches, within the node's memory.
pub(crate) async fn follow(server: Arc<Server>, node: Node) {
    tokio::join!(follow_limit(&server, &node), bound_old_values(&node));
}

async fn follow_limit(server: &Server, node: &Node) {
    let mut last = None;
    loop {
        // Reading a control group's files can wait for a lock in the kernel.
        if let Ok(bytes) = spawn_blocking(memory::available).await {
            node.set_data_memory(memory::for_data(bytes));
            server.stock.resize(memory::for_watches(bytes));
            server.connection_limit.resize(memory::connections(bytes));
            if let Some(old_bytes) = last.replace(bytes).filter(|&old| old != bytes) {
                let quota_bytes = node.status().quota_bytes;
                tracing::info!(
                    old_bytes,
                    bytes,
                    quota_bytes,
                    "the memory limit has changed"
                );
            }
        }
        if let Some(&give_back) = RETURN_OLD_MEMORY.get() {
            _ = spawn_blocking(give_back).await;
        }
        sleep(READ_EVERY).await;
    }
}

/// Keeps checkpoints and merges from holding more replaced values than fit.
async fn bound_old_values(node: &Node) {
    let until_gathering_is = async |wanted| {
        while node.is_gathering_old_values() != wanted {
            sleep(MEASURE_EVERY).await;
        }
    };
    loop {
        until_gathering_is(true).await;
        tokio::select! {
            () = until_gathering_is(false) => {}
            () = running_out() => {
                tracing::warn!("memory is nearly full, so writes wait until the checkpoint is written");
                node.note_memory_is_full();
            }
        }
    }
}

/// Returns when the node has all but a sixteenth of its memory in use, and has grown since the call.
pub(crate) async fn running_out() {
    let mut first = None;
    loop {
        if let Ok((Some(used), limit)) = spawn_blocking(measure).await {
            let grown = *first.get_or_insert(used) + limit / 32;
            if used > grown.max(limit - limit / 16) {
                return;
            }
        }
        sleep(MEASURE_EVERY).await;
    }
}

/// The memory in use, and the limit. Near that, it first gives back what the allocator has freed: each
/// thread's arena would keep that for itself.
fn measure() -> (Option<u64>, u64) {
    let limit = memory::available();
    if resident_bytes().is_some_and(|used| used > limit - limit / 8) {
        RETURN_FREED_MEMORY.get().inspect(|give_back| give_back());
    }
    (resident_bytes(), limit)
}
