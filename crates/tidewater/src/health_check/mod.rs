//! Health checks, which `register` runs beside the service.
//!
//! Checks are built only from flags and local files. Nothing here has access to the store.

mod command;
mod http;
mod tracker;

use std::time::Duration;

use futures_util::future::join_all;
use tokio::{net::TcpStream, time::timeout};

pub use self::{
    http::HttpCheck,
    tracker::{Thresholds, Tracker},
};

/// One way to test an instance.
pub enum Check {
    Http(HttpCheck),
    /// Connects to this `host:port`.
    Tcp(String),
    /// Runs this shell command.
    Command(String),
}

/// Why a check did not pass.
#[derive(Debug)]
pub struct Failure {
    /// The kind of failure, which stays the same from one check to the next.
    cause: String,
    /// What a command printed, which may differ each time.
    output: String,
}

impl From<String> for Failure {
    fn from(cause: String) -> Self {
        Self {
            cause,
            output: String::new(),
        }
    }
}

/// Runs the checks side by side, each within `limit`, and returns the failure of the first that fails.
pub async fn run_all(checks: &[Check], limit: Duration) -> Result<(), Failure> {
    join_all(checks.iter().map(|check| check.run(limit)))
        .await
        .into_iter()
        .collect()
}

impl Check {
    async fn run(&self, limit: Duration) -> Result<(), Failure> {
        let (kind, outcome) = match self {
            Self::Http(check) => ("HTTP", timeout(limit, check.run()).await),
            Self::Tcp(endpoint) => ("TCP", timeout(limit, connect(endpoint)).await),
            Self::Command(script) => ("command", timeout(limit, command::run(script)).await),
        };
        let late = |_| Err(format!("timed out after {}", humantime::format_duration(limit)).into());
        outcome.unwrap_or_else(late).map_err(|failure| Failure {
            cause: format!("{kind} check: {}", failure.cause),
            ..failure
        })
    }
}

async fn connect(endpoint: &str) -> Result<(), Failure> {
    TcpStream::connect(endpoint)
        .await
        .map(drop)
        .map_err(|error| error.to_string().into())
}
