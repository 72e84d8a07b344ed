//! What the kernel knows of a TCP socket.

use std::os::fd::RawFd;

/// `None` if the descriptor is no TCP socket.
#[allow(unsafe_code, reason = "neither rustix nor socket2 has this option")]
pub fn tcp_info(socket: RawFd) -> Option<libc::tcp_info> {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeroes are a valid `tcp_info`, and the kernel writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let out = (&raw mut info).cast();
        let result = libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, out, &raw mut len);
        (result == 0).then_some(info)
    }
}
