//! Work that outlives a cancelled wait, but not its owner.
//!
//! A caller may drop a future and make it again thousands of times a second, as a busy `select!`
//! does. Anything that takes a round trip therefore runs as a task, which the next wait takes up.

use std::{future::pending, panic::resume_unwind};

use tokio::task::JoinHandle;

/// A spawned task that is aborted when dropped.
#[derive(Debug)]
pub(crate) struct Task<T>(JoinHandle<T>);

impl<T: Send + 'static> Task<T> {
    pub fn spawn(work: impl Future<Output = T> + Send + 'static) -> Self {
        Self(tokio::spawn(work))
    }

    pub fn abort(&self) {
        self.0.abort();
    }

    /// Waits for the output, which can be taken only once.
    pub async fn output(&mut self) -> T {
        match (&mut self.0).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop the waiter too.
            Err(_) => pending().await,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
