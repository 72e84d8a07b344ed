//! The options of a peer's socket.

use std::{io, os::fd::AsRawFd};

use tokio::net::TcpStream;

/// Linux's number for the option, from 6.15 on.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The least that TCP adds to the round trip before it sends a packet again. With its own 200 ms,
/// one packet lost among a fleet's lists stops every commit for that long, and passes for a node
/// falling silent, which holds the lease clock.
const LEAST_RETRANSMIT_MICROS: libc::c_int = 20_000;

pub(super) fn tune(socket: &TcpStream) -> io::Result<()> {
    // Failing costs only latency.
    if let Err(error) = retransmit_sooner(socket) {
        tracing::debug!(%error, "cannot shorten TCP's retransmission timeout");
    }
    socket.set_nodelay(true)
}

#[allow(unsafe_code, reason = "no library wraps this option")]
fn retransmit_sooner(socket: &TcpStream) -> io::Result<()> {
    let micros = LEAST_RETRANSMIT_MICROS;
    let (value, size) = ((&raw const micros).cast(), size_of_val(&micros) as u32);
    let socket = socket.as_raw_fd();
    // SAFETY: the kernel only reads `micros`, which outlives the call and has that size.
    match unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
