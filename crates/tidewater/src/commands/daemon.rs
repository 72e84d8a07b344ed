//! What the client commands that run as services share: TLS for their listeners, and a log.

use std::path::PathBuf;

use tidewater_resolver::TlsFiles;
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    fmt,
    prelude::*,
};

use crate::output::Stream;

#[derive(clap::Args)]
pub struct ListenTls {
    /// Serve over TLS, with the certificate in this PEM file. It is read again when it changes
    #[arg(long, requires = "listen_key", value_name = "FILE")]
    listen_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, requires = "listen_cert", value_name = "FILE")]
    listen_key: Option<PathBuf>,
    /// Require TLS clients to present a certificate from an authority in this PEM file
    #[arg(long, requires = "listen_cert", value_name = "FILE")]
    listen_client_ca: Option<PathBuf>,
}

impl ListenTls {
    pub fn files(self) -> Option<TlsFiles> {
        Some(TlsFiles {
            cert: self.listen_cert?,
            key: self.listen_key?,
            client_ca: self.listen_client_ca,
        })
    }
}

/// Prints the log of the crates whose names start with `crates`.
pub fn log_to_stderr(crates: &str) -> anyhow::Result<()> {
    let log = fmt::layer()
        .with_writer(|| Stream::Error)
        .with_target(false)
        .with_ansi(false);
    tracing_subscriber::registry()
        .with(log.log_internal_errors(false))
        .with(Targets::new().with_target(crates, LevelFilter::INFO))
        .try_init()?;
    Ok(())
}
