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
    future::ready,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

pub use knock::{KNOCK_AFTER, KNOCK_PATIENCE, KnockBudget, find_stand_in, knock};
pub use listen::{bind, listen};
pub use places::{Place, Places};
pub use resolver::resolve;
use resolver::resolve_or_recall;
use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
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
    let race = Race {
        bind,
        limit,
        stagger: STAGGER,
        after: None,
        knocks: None,
        recalls: false,
    };
    race.connect(host, port, |stream| ready(Ok(stream))).await
}

/// How to race a host's addresses.
#[derive(Clone)]
pub struct Race {
    /// The local address to connect from.
    pub bind: Option<IpAddr>,
    /// For each TCP handshake.
    pub limit: Duration,
    /// Each address's head start.
    pub stagger: Duration,
    /// An address that the caller has left. The race begins with the one that follows it.
    pub after: Option<SocketAddr>,
    /// With a budget, an address loses the rest of its head start if it fails a [`knock`] that another passes.
    pub knocks: Option<Arc<KnockBudget>>,
    /// Whether the address that the caller has left is dialled again while the name server is down.
    pub recalls: bool,
}

impl Race {
    /// As [`connect`], but an address wins only once `greet` has succeeded on it. The kernel
    /// completes the handshake for a paused process too.
    pub async fn connect<T: Send + 'static, Greeting>(
        self,
        host: &str,
        port: u16,
        greet: impl FnOnce(TcpStream) -> Greeting + Clone + Send + 'static,
    ) -> io::Result<T>
    where
        Greeting: Future<Output = io::Result<T>> + Send,
    {
        let addresses = alternate_families(self.resolve(host).await?, port);
        match addresses[..] {
            [only] => greet(attempt(only, self.bind, self.limit).await?).await,
            _ => self.run(addresses, greet).await,
        }
    }

    /// Knocks on the address with which a race would begin.
    pub async fn knock(self, host: &str, port: u16) -> bool {
        let addresses = alternate_families(self.resolve(host).await.unwrap_or_default(), port);
        match self.in_order(addresses).front() {
            Some(&first) => knock(first, self.bind).await,
            None => false,
        }
    }

    async fn resolve(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        match self.recalls {
            true => resolve_or_recall(host, self.after.map(|it| it.ip())).await,
            false => resolve(host).await,
        }
    }

    fn in_order(&self, mut addresses: Vec<SocketAddr>) -> VecDeque<SocketAddr> {
        let left = addresses.iter().position(|&at| Some(at) == self.after);
        addresses.rotate_left(left.map_or(0, |index| index + 1));
        addresses.into()
    }

    async fn run<T: Send + 'static, Greeting>(
        self,
        addresses: Vec<SocketAddr>,
        greet: impl FnOnce(TcpStream) -> Greeting + Clone + Send + 'static,
    ) -> io::Result<T>
    where
        Greeting: Future<Output = io::Result<T>> + Send,
    {
        let mut untried = self.in_order(addresses);
        let mut attempts = JoinSet::new();
        let (mut kind, mut failures) = (io::ErrorKind::NotFound, Vec::new());
        loop {
            let dialled = untried.pop_front();
            match dialled {
                Some(address) => {
                    let greet = greet.clone();
                    let greeted =
                        async move { greet(attempt(address, self.bind, self.limit).await?).await };
                    attempts.spawn(async move { (address, greeted.await) });
                }
                None if attempts.is_empty() => {
                    return Err(io::Error::new(kind, failures.join("; ")));
                }
                None => {}
            }
            let stand_in = async {
                let (budget, suspect) = (self.knocks.as_ref()?, knock(dialled?, self.bind));
                sleep(KNOCK_AFTER).await;
                let others = untried.iter().map(|&at| knock(at, self.bind)).collect();
                Some(find_stand_in(budget, KNOCK_PATIENCE, suspect, others).await)
            };
            let outcome = tokio::select! {
                biased;
                outcome = timeout(self.stagger, attempts.join_next()) => outcome,
                Some(index) = stand_in => {
                    untried.swap(0, index);
                    continue;
                }
            };
            if let Ok(Some(ended)) = outcome {
                match ended? {
                    (_, Ok(greeted)) => return Ok(greeted),
                    (address, Err(error)) => {
                        kind = error.kind();
                        failures.push(format!("{address}: {error}"));
                    }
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

async fn attempt(to: SocketAddr, bind: Option<IpAddr>, limit: Duration) -> io::Result<TcpStream> {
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

    fn race_within(limit: Duration) -> Race {
        Race {
            bind: None,
            limit,
            stagger: STAGGER,
            after: None,
            knocks: None,
            recalls: false,
        }
    }

    async fn race(addresses: Vec<SocketAddr>, limit: Duration) -> io::Result<TcpStream> {
        race_within(limit)
            .run(addresses, |stream| ready(Ok(stream)))
            .await
    }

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
        let stream = race(vec![dead, live], Duration::MAX).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), live);
    }

    #[tokio::test]
    async fn an_address_that_accepts_and_says_nothing_does_not_win() {
        let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&paused, &live].map(|listener| listener.local_addr().unwrap());
        let greet = |stream: TcpStream| async move {
            stream.readable().await?;
            stream.peer_addr()
        };
        let (winner, ()) = tokio::join!(
            race_within(Duration::MAX).run(addresses.to_vec(), greet),
            async {
                drop(live.accept().await.unwrap());
            }
        );
        assert_eq!(winner.unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn a_frozen_address_loses_its_head_start_to_one_that_answers_a_knock() {
        let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&frozen, &live].map(|listener| listener.local_addr().unwrap());
        tokio::spawn(async move { while live.accept().await.is_ok() {} });
        let race = Race {
            stagger: Duration::MAX,
            knocks: Some(Arc::default()),
            ..race_within(Duration::MAX)
        };
        let winner = race.run(addresses.to_vec(), |stream: TcpStream| async move {
            stream.readable().await?;
            stream.peer_addr()
        });
        let winner = timeout(Duration::from_secs(60), winner).await.unwrap();
        assert_eq!(winner.unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn the_address_that_was_left_is_tried_last() {
        let left = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let other = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&left, &other].map(|listener| listener.local_addr().unwrap());
        let race = Race {
            stagger: Duration::MAX,
            after: Some(addresses[0]),
            ..race_within(Duration::MAX)
        };
        let winner = race.run(addresses.to_vec(), |stream| ready(stream.peer_addr()));
        assert_eq!(winner.await.unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn a_failure_names_every_address() {
        let ((first, _held), (second, _held_too)) = (silent().await, silent().await);
        let failed = race(vec![first, second], Duration::from_millis(20)).await;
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
