//! What the kernel knows of TCP sockets.

use std::os::fd::RawFd;

/// How many packets all sockets of this network namespace have sent, and how many of those were repeats.
/// Both counts wrap. It takes about 0.1 ms.
pub fn tcp_packets() -> Option<(u32, u32)> {
    let text = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut lines = text.lines().filter(|line| line.starts_with("Tcp:"));
    let fields = lines.next()?.split(' ').zip(lines.next()?.split(' '));
    let count = |name| {
        let (_, value) = fields.clone().find(|(field, _)| *field == name)?;
        value.parse().ok().map(|count: u64| count as u32)
    };
    let (first_tries, repeats) = (count("OutSegs")?, count("RetransSegs")?);
    Some((first_tries.wrapping_add(repeats), repeats))
}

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

/// Whether the kernel probes a silent peer. It does nothing if the descriptor is no socket.
#[allow(unsafe_code, reason = "the caller has only the descriptor's number")]
pub fn set_keepalive(socket: RawFd, is_on: bool) {
    let value = libc::c_int::from(is_on);
    let (at, len) = (
        (&raw const value).cast(),
        size_of_val(&value) as libc::socklen_t,
    );
    // SAFETY: the kernel only reads `len` bytes of `value`.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_KEEPALIVE, at, len) };
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn a_connections_packets_are_counted() {
        let (before, _) = super::tcp_packets().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (after, _) = super::tcp_packets().unwrap();
        assert!(after.wrapping_sub(before) >= 2);
    }
}
