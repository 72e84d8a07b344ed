//! A listener's few places for connections that have yet to say what they want.
//!
//! If each kept its place until it timed out, one host's silent connections would hold every other
//! in the listen queue. So while all places are taken, a host that is silent in over a quarter of them
//! loses its oldest. A crowd from many hosts waits its turn, and so cannot push its own members out.

use std::{collections::HashMap, future::pending, net::IpAddr, sync::Arc, time::Duration};

use tokio::{
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, sleep_until, timeout},
};

/// A connection keeps its place for at least this long.
const LEAST_STAY: Duration = Duration::from_millis(25);

pub struct Places {
    free: Arc<Semaphore>,
    share: usize,
    /// Oldest first.
    taken: Vec<Occupant>,
}

struct Occupant {
    host: IpAddr,
    since: Instant,
    dismiss: oneshot::Sender<()>,
}

/// It is free again once dropped.
pub struct Place {
    _permit: OwnedSemaphorePermit,
    dismissed: oneshot::Receiver<()>,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self {
            free: Arc::new(Semaphore::new(count)),
            share: count / 4,
            taken: Vec::new(),
        }
    }

    /// Waits for a place for a connection from `host`.
    pub async fn take(&mut self, host: IpAddr) -> Place {
        let permit = tokio::select! {
            biased;
            permit = Arc::clone(&self.free).acquire_owned() => permit.expect("it is never closed"),
            never = async { self.make_room().await; pending().await } => never,
        };
        let ((dismiss, dismissed), since) = (oneshot::channel(), Instant::now());
        self.taken.retain(|it| !it.dismiss.is_closed());
        self.taken.push(Occupant {
            host,
            since,
            dismiss,
        });
        Place {
            _permit: permit,
            dismissed,
        }
    }

    async fn make_room(&mut self) {
        self.taken.retain(|it| !it.dismiss.is_closed());
        let mut counts = HashMap::<_, usize>::new();
        for occupant in &self.taken {
            *counts.entry(occupant.host).or_default() += 1;
        }
        if let Some(at) = (self.taken.iter()).position(|it| counts[&it.host] > self.share) {
            sleep_until(self.taken[at].since + LEAST_STAY).await;
            _ = self.taken.remove(at).dismiss.send(());
        }
    }
}

impl Place {
    /// Waits for the connection's first bytes, after which it cannot lose the place. Returns false if
    /// the place is needed before then, or `patience` runs out.
    pub async fn is_kept_by(&mut self, stream: &TcpStream, patience: Duration) -> bool {
        let mut first = [0];
        let has_spoken = tokio::select! {
            biased;
            peeked = timeout(patience, stream.peek(&mut first)) => peeked.is_ok(),
            Ok(()) = &mut self.dismissed => false,
        };
        self.dismissed.close();
        has_spoken
    }
}
