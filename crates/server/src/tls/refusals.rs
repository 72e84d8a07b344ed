//! Logs why clients' handshakes fail, at a rate that a whole fleet with a bad certificate cannot raise.

use std::{
    io, mem,
    net::SocketAddr,
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

const WINDOW: Duration = Duration::from_secs(10);
const LINES_PER_WINDOW: u32 = 20;

pub(super) static REFUSALS: LazyLock<Counter> = LazyLock::new(Counter::default);

static ALLOWANCE: Mutex<Allowance> = Mutex::new(Allowance {
    since: None,
    lines: 0,
    left_out: 0,
});

struct Allowance {
    since: Option<Instant>,
    lines: u32,
    left_out: u64,
}

/// A client that only hangs up, as a TCP health check does, has not been refused.
pub(crate) fn log_refusal(address: SocketAddr, error: &io::Error) {
    if error.kind() != io::ErrorKind::InvalidData {
        return;
    }
    REFUSALS.inc();
    let mut allowance = ALLOWANCE.lock();
    if allowance.since.is_none_or(|since| since.elapsed() > WINDOW) {
        (allowance.since, allowance.lines) = (Some(Instant::now()), 0);
    }
    if allowance.lines == LINES_PER_WINDOW {
        allowance.left_out += 1;
        return;
    }
    allowance.lines += 1;
    let left_out = mem::take(&mut allowance.left_out);
    drop(allowance);
    tracing::warn!(%address, %error, left_out, "a client's TLS handshake failed");
}
