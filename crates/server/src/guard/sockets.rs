//! Finds the client connections in the descriptor table that the guard shares with the node.
//!
//! The node may thaw at any moment, close a descriptor and reuse its number. So the guard first
//! duplicates a descriptor, and then examines and resets only that duplicate.

use std::{
    fs::File,
    io::{self, Seek},
    mem::MaybeUninit,
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd},
};

use rustix::{
    fs::RawDir,
    net::{SocketFlags, SocketType, accept_with, connect_unspec, getsockname, sockopt},
};

use crate::listener::BACKLOG;

pub struct ClientSockets {
    listeners: Vec<(RawFd, SocketAddr)>,
    /// The node's `/proc/PID/fd`.
    descriptors: File,
}

impl ClientSockets {
    /// The listeners must be non-blocking.
    pub fn new(listeners: &[impl AsFd]) -> io::Result<Self> {
        let listeners = listeners.iter().map(AsFd::as_fd);
        Ok(Self {
            listeners: listeners
                .map(|listener| Ok((listener.as_raw_fd(), local_address(listener)?)))
                .collect::<io::Result<_>>()?,
            descriptors: File::open("/proc/self/fd")?,
        })
    }

    /// Resets every connection that the node has accepted on a client port.
    pub fn reset_accepted(&self) -> io::Result<()> {
        (&self.descriptors).rewind()?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut entries = RawDir::new(&self.descriptors, &mut buffer);
        while let Some(entry) = entries.next() {
            if let Ok(Ok(number)) = entry?.file_name().to_str().map(str::parse)
                && let Some(socket) = self.duplicate_if_on_client_port(number)
                && sockopt::socket_acceptconn(&socket) == Ok(false)
            {
                reset(socket);
            }
        }
        Ok(())
    }

    /// Resets the connections that wait to be accepted on a client port.
    pub fn reset_queued(&self) {
        let numbers = self.listeners.iter().map(|&(number, _)| number);
        for listener in numbers.filter_map(|number| self.duplicate_if_on_client_port(number)) {
            let queued = std::iter::from_fn(|| accept_with(&listener, SocketFlags::CLOEXEC).ok());
            // Without a bound, a flood of connections could keep the guard from noticing a thaw.
            queued.take(BACKLOG as usize).for_each(reset);
        }
    }

    fn duplicate_if_on_client_port(&self, number: RawFd) -> Option<OwnedFd> {
        let socket = duplicate(number)?;
        let local = local_address(&socket).ok()?;
        let is_on_client_port = self.listeners.iter().any(|(_, bound)| {
            bound.port() == local.port()
                && (bound.ip().is_unspecified() || bound.ip() == local.ip())
        });
        (is_on_client_port && sockopt::socket_type(&socket) == Ok(SocketType::STREAM))
            .then_some(socket)
    }
}

fn local_address(socket: impl AsFd) -> io::Result<SocketAddr> {
    Ok(getsockname(socket)?.try_into()?)
}

#[allow(
    unsafe_code,
    reason = "safe wrappers need a descriptor that is known to be open"
)]
fn duplicate(number: RawFd) -> Option<OwnedFd> {
    // SAFETY: the call takes any number, and on success returns a descriptor that nothing else owns.
    unsafe {
        let copy = libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 0);
        (copy >= 0).then(|| OwnedFd::from_raw_fd(copy))
    }
}

/// Sends a TCP reset, and leaves the node's descriptor open with an error pending.
///
/// Unlike `shutdown`, this discards unread requests, so a node that thaws does not execute writes
/// that their clients have since repeated elsewhere. Nor does it wait behind unsent replies.
fn reset(socket: OwnedFd) {
    // A connection that cannot be reset is no worse off than without a guard.
    let _ = connect_unspec(socket);
}

#[cfg(test)]
mod tests {
    use std::{
        io::{ErrorKind, Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    fn connect(listener: &TcpListener) -> (TcpStream, TcpStream) {
        let port = listener.local_addr().unwrap().port();
        let mut client = TcpStream::connect(("127.0.0.1", port)).unwrap();
        client.write_all(b"x").unwrap();
        let accepted = listener.accept().unwrap().0;
        accepted.peek(&mut [0]).unwrap();
        (client, accepted)
    }

    #[test]
    fn only_client_connections_are_reset_and_their_unread_requests_are_dropped() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [(client, accepted), (_peer, from_peer)] = listeners.each_ref().map(connect);
        let sockets = ClientSockets::new(&listeners[..1]).unwrap();
        sockets.reset_accepted().unwrap();

        let read = |mut stream: TcpStream| stream.read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(read(accepted), Err(ErrorKind::ConnectionReset));
        assert_eq!(read(client), Err(ErrorKind::ConnectionReset));
        assert_eq!(read(from_peer), Ok(1));
        assert_eq!(read(connect(&listeners[0]).1), Ok(1));
    }
}
