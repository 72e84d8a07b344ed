//! Follows a change of the node's memory limit, as when a pod is resized in place.

use std::{sync::Arc, time::Duration};

use tokio::{task::spawn_blocking, time::sleep};

use crate::{config::memory, server::Server};

const READ_EVERY: Duration = Duration::from_secs(2);

/// Keeps the default quota, and the limits on connections and watches, within the node's memory.
pub(crate) async fn follow(server: Arc<Server>) {
    let mut last = None;
    loop {
        // Reading a control group's files can wait for a lock in the kernel.
        if let Ok(bytes) = spawn_blocking(memory::available).await {
            server.node.set_data_memory(memory::for_data(bytes));
            server.stock.resize(memory::for_watches(bytes));
            server.connection_limit.resize(memory::connections(bytes));
            if let Some(old_bytes) = last.replace(bytes).filter(|&old| old != bytes) {
                let quota_bytes = server.node.status().quota_bytes;
                tracing::info!(
                    old_bytes,
                    bytes,
                    quota_bytes,
                    "the memory limit has changed"
                );
            }
        }
        sleep(READ_EVERY).await;
    }
}
