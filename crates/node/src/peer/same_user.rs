//! What protects a peer port that has no certificates: only this user's processes may use it.
//!
//! A peer can read and change everything, past passwords. So can whoever may open the data folder,
//! and that is the same people. Linux says who owns a socket through `sock_diag(7)`.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use tokio::net::TcpStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const NLM_F_DUMP: u16 = 0x300;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
// Offsets in an `nlmsghdr` and the `inet_diag_msg` that follows it.
const KIND_AT: usize = 4;
const ERROR_AT: usize = 16;
const STATE_AT: usize = 17;
const USER_AT: usize = 80;
const INODE_AT: usize = 84;
const TCP_LISTEN: u8 = 10;
const TCP: u8 = libc::IPPROTO_TCP as u8;

/// Passes if the other end of `socket` belongs to this process's user, or to root. That end must
/// have spoken already, because a connection has no owner until it is accepted.
pub fn require(socket: &TcpStream) -> io::Result<()> {
    judge(owner(socket.peer_addr()?, socket.local_addr()?))
}

/// The same for whoever listens at `address`. A peer that refuses a connection closes its end at once.
pub fn require_listener(address: SocketAddr) -> io::Result<()> {
    judge(owner(address, SocketAddr::new(address.ip(), 0)))
}

/// Replaces the `error` of a greeting if the kernel cannot say who owns a socket. Every peer then hangs
/// up without a word, since all seem to be strangers.
pub fn explain(error: io::Error) -> io::Error {
    require_module(TCP).err().unwrap_or(error)
}

/// A question about one socket gets the same error whether that or the module is missing. So this asks
/// for the list of the sockets that are in no state.
fn require_module(protocol: u8) -> io::Result<()> {
    let nowhere = SocketAddr::from(([0; 4], 0));
    match ask(NLM_F_DUMP, protocol, 0, nowhere, nowhere) {
        Ok(reply) if reply[ERROR_AT..][..4] == [0; 4] => Ok(()),
        _ => Err(io::Error::new(
            io::ErrorKind::PermissionDenied,
            "the kernel does not say who owns a socket, which guards a peer port without \
             --peer-trusted-ca-file: load its modules inet_diag and tcp_diag, and allow netlink \
             sockets, or use peer certificates",
        )),
    }
}

fn judge(owner: io::Result<Option<u32>>) -> io::Result<()> {
    let who = match owner {
        Ok(Some(user)) if user == 0 || user == rustix::process::geteuid().as_raw() => return Ok(()),
        Ok(Some(user)) => format!("it belongs to user {user}"),
        Ok(None) => "it is not a running process of this machine".to_owned(),
        Err(error) => format!("its user is unknown ({error})"),
    };
    let reason = format!(
        "{who}, and without --peer-trusted-ca-file peers must run on one machine as one user; \
         see --allow-unauthenticated"
    );
    let error = io::Error::new(io::ErrorKind::PermissionDenied, reason);
    Err(explain(error))
}

/// The user whose open socket at `local` is connected to `remote`, or listens if that has port 0.
fn owner(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<u32>> {
    let reply = ask(0, TCP, u32::MAX, local, remote)?;
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| reply[at + byte]));
    let found = reply[KIND_AT..][..2] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    // A closed socket has no inode and passes for root's. Without a connection, the kernel
    // describes whatever listens on that port.
    let open =
        found && word(INODE_AT) != 0 && (reply[STATE_AT] == TCP_LISTEN) == (remote.port() == 0);
    Ok(open.then(|| word(USER_AT)))
}

/// The start of the kernel's answer about the sockets that are in one of the `states`.
fn ask(
    flags: u16,
    protocol: u8,
    states: u32,
    local: SocketAddr,
    remote: SocketAddr,
) -> io::Result<[u8; 256]> {
    let family = match local.ip().to_canonical() {
        IpAddr::V4(_) => libc::AF_INET,
        IpAddr::V6(_) => libc::AF_INET6,
    };
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(NLM_F_REQUEST | flags).to_ne_bytes(),
        &[0; 8], // Sequence number and sender.
        &[family as u8, protocol, 0, 0],
        &states.to_ne_bytes(),
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &padded(local),
        &padded(remote),
        &[0; 4],    // On any interface.
        &[0xff; 8], // With any cookie.
    ]
    .concat();
    let (kind, protocol) = (SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let kernel = socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol)?;
    send(&kernel, &request, SendFlags::empty())?;
    let mut reply = [0; 256];
    // The kernel answers before `send` returns.
    recv(&kernel, &mut reply, RecvFlags::DONTWAIT)?;
    Ok(reply)
}

fn padded(address: SocketAddr) -> [u8; 16] {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_connection_has_an_owner() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap();
        let dialler = TcpStream::connect(port).unwrap();
        let (_accepted, from) = listener.accept().unwrap();
        let us = Some(rustix::process::geteuid().as_raw());
        assert_eq!(owner(from, port).unwrap(), us);
        assert_eq!(owner(port, from).unwrap(), us);
        assert_eq!(owner(port, ([127, 0, 0, 9], 9).into()).unwrap(), None);
        drop(dialler);
        assert_eq!(owner(from, port).unwrap(), None);
    }

    #[test]
    fn a_missing_module_is_named_and_a_present_one_is_not_blamed() {
        // No kernel has a module for this protocol, which is kept for experiments.
        let error = require_module(253).unwrap_err().to_string();
        assert!(error.contains("inet_diag and tcp_diag"), "{error}");
        let hung_up = io::ErrorKind::UnexpectedEof;
        assert_eq!(explain(hung_up.into()).kind(), hung_up);
    }
}
