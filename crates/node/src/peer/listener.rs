//! The peer port, and a runtime to serve it on.

use std::{io, net::TcpListener};

use tidewater_wire::Url;

use super::handshake::Credentials;

/// A bound peer port.
pub struct Listener {
    pub(super) socket: TcpListener,
    pub(super) secure: bool,
}

impl Listener {
    pub fn bind(url: &Url, credentials: &Credentials) -> io::Result<Self> {
        if url.tls {
            credentials.tls()?;
        }
        let address = url.socket_addr().ok_or(io::ErrorKind::AddrNotAvailable)?;
        Ok(Self {
            socket: tidewater_dial::listen(address)?,
            secure: url.tls,
        })
    }
}

/// A runtime that runs only on the thread that blocks on it.
pub fn new_runtime() -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}
