//! Tells a client's dead machine from its frozen process. The kernel of a frozen process still
//! acknowledges packets.

use std::os::fd::AsRawFd;

use tokio::net::TcpStream;

/// The ping goes out after 3 to 4 s of silence, so this has passed when 20 s are over.
const UNACKNOWLEDGED_MS: u32 = 15_000;

/// Whether the other machine has long ignored the packets that this one keeps repeating.
pub(super) fn is_dead(socket: &TcpStream) -> bool {
    tcp_info(socket).is_none_or(|info| {
        // A full receive window is probed ever more rarely, and the latest probe may be on its way.
        let is_repeating = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
        is_repeating && info.tcpi_last_ack_recv >= UNACKNOWLEDGED_MS
    })
}

#[allow(unsafe_code, reason = "neither rustix nor socket2 has this option")]
fn tcp_info(socket: &TcpStream) -> Option<libc::tcp_info> {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeroes are a valid `tcp_info`, and the kernel writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, out) = (socket.as_raw_fd(), (&raw mut info).cast());
        let result = libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            out,
            &raw mut len,
        );
        (result == 0).then_some(info)
    }
}
