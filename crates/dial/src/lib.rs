//! Opens a TCP connection to a host, for nodes and clients alike.
//!
//! After a power cut the resolver is slow, and some of a name's addresses are dead. So the look-up
//! has no limit but the resolver's own, and the addresses are raced as in RFC 8305, each with the
//! whole of the caller's limit.

mod knock;
mod listen;
mod places;
mod resolver;

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

pub use knock::knock;
pub use listen::{bind, listen};
pub use places::{Place, Places};
pub use resolver::resolve;
use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::timeout,
};

/// A silent address gets this head start before the next one is tried beside it.
const STAGGER: Duration = Duration::from_millis(250);

/// Connects from `bind`, if given, to the first of the host's addresses that answers within
/// `limit`. The error names every address that was tried.
pub async fn connect(
    host: &str,
    port: u16,
    bind: Option<IpAddr>,
    limit: Duration,
) -> io::Result<TcpStream> {
    match &alternate_families(resolve(host).await?, port)[..] {
        &[only] => attempt(only, bind, limit).await,
        addresses => race(addresses.to_vec(), bind, limit).await,
    }
}

/// A host's addresses in the order to try them, and whether they are only its last known ones. Those
/// stand in while the name server is down, if the caller `may_recall`. A stranger may have them by now.
pub async fn resolve_or_recall(
    host: &str,
    port: u16,
    may_recall: bool,
) -> io::Result<(Vec<SocketAddr>, bool)> {
    let (addresses, are_recalled) = resolver::recall(host, may_recall).await?;
    Ok((alternate_families(addresses, port), are_recalled))
}

async fn race(
    addresses: Vec<SocketAddr>,
    bind: Option<IpAddr>,
    limit: Duration,
) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (VecDeque::from(addresses), JoinSet::new());
    let (mut kind, mut failures) = (io::ErrorKind::NotFound, Vec::new());
    loop {
        match untried.pop_front() {
            Some(to) => _ = attempts.spawn(async move { (to, attempt(to, bind, limit).await) }),
            None if attempts.is_empty() => return Err(io::Error::new(kind, failures.join("; "))),
            None => {}
        }
        if let Ok(Some(ended)) = timeout(STAGGER, attempts.join_next()).await {
            match ended? {
                (_, Ok(stream)) => return Ok(stream),
                (address, Err(error)) => {
                    kind = error.kind();
                    failures.push(format!("{address}: {error}"));
                }
            }
        }
    }
}

/// Keeps the resolver's order within each family. One broken family then costs one head start.
fn alternate_families(addresses: Vec<SocketAddr>, port: u16) -> Vec<SocketAddr> {
    let prefers_v6 = addresses.first().is_some_and(SocketAddr::is_ipv6);
    let mut next_turn = [0, 1];
    let mut turns = Vec::new();
    for mut address in addresses {
        address.set_port(port);
        let turn = &mut next_turn[usize::from(address.is_ipv6() != prefers_v6)];
        turns.push((*turn, address));
        *turn += 2;
    }
    turns.sort_unstable();
    turns.into_iter().map(|(_, address)| address).collect()
}

/// Connects to one address.
pub async fn attempt(
    to: SocketAddr,
    bind: Option<IpAddr>,
    limit: Duration,
) -> io::Result<TcpStream> {
    let socket = match to {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if let Some(local) = bind {
        socket.bind(SocketAddr::new(local, 0))?;
    }
    let silent = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {limit:?}"));
    let stream = timeout(limit, socket.connect(to)).await.map_err(silent)??;
    stream.set_nodelay(true)?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// An address that drops every SYN, because its queue of connections is full.
    async fn silent() -> (SocketAddr, impl Sized) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap();
        let queued = TcpStream::connect(address).await.unwrap();
        (address, (listener, queued))
    }

    #[tokio::test]
    async fn a_silent_first_address_does_not_use_up_the_limit() {
        let (dead, _held) = silent().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let live = listener.local_addr().unwrap();
        let stream = race(vec![dead, live], None, Duration::MAX).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), live);
    }

    #[tokio::test]
    async fn a_failure_names_every_address() {
        let ((first, _held), (second, _held_too)) = (silent().await, silent().await);
        let failed = race(vec![first, second], None, Duration::from_millis(20)).await;
        assert_eq!(
            failed.unwrap_err().to_string(),
            format!("{first}: no answer in 20ms; {second}: no answer in 20ms")
        );
    }

    #[test]
    fn families_take_turns() {
        let parse = |all: [&str; 4]| all.map(|text| text.parse().unwrap()).to_vec();
        let found = parse(["[::3]:0", "[::2]:0", "[::1]:0", "127.0.0.1:0"]);
        let tried = parse(["[::3]:7", "127.0.0.1:7", "[::2]:7", "[::1]:7"]);
        assert_eq!(alternate_families(found, 7), tried);
    }
}
