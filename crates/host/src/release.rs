//! Waits for a port or a lock that a killed node has yet to release.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

/// A node shares its descriptors with its freeze guard, so the kernel may still be closing them
/// after it has reported the node's death. With 18,000 connections that has taken 0.4 s.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_EVERY: Duration = Duration::from_millis(2);

/// Calls `acquire` until it succeeds, fails in another way than `is_held`, or two seconds have passed.
pub fn retry_while_held<T, E>(
    mut acquire: impl FnMut() -> Result<T, E>,
    is_held: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match acquire() {
            Err(error) if is_held(&error) && Instant::now() < deadline => sleep(RETRY_EVERY),
            outcome => return outcome,
        }
    }
}
