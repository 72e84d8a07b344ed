//! Binds a node's ports. `[::]` means every address of both families, whatever the machine's settings.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;

/// Returns a non-blocking listener.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind(address)?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Returns a non-blocking socket that does not listen yet, so that the caller can set options.
pub fn bind(address: SocketAddr) -> io::Result<Socket> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    ) {
        // The kernel was built or booted without IPv6.
        Err(error) if is_dual_stack && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            return bind((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        opened => opened?,
    };
    if is_dual_stack {
        // The default follows the sysctl `net.ipv6.bindv6only`.
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    let is_held = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    tidewater_host::retry_while_held(|| socket.bind(&address.into()), is_held)?;
    Ok(socket)
}
