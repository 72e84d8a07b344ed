//! A listener's few places for connections that have yet to say what they want.
//!
//! If each kept its place until it timed out, one host's silent connections would hold every other
//! in the listen queue. So while all places are taken, the oldest that is silent loses its place.
//! A host that is silent in over a quarter of them goes first, and sooner.

use std::{collections::HashMap, future::pending, net::IpAddr, sync::Arc, time::Duration};

use tokio::{
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, sleep_until, timeout},
};

/// A connection keeps its place for at least this long.
const LEAST_STAY: Duration = Duration::from_millis(25);
/// And for this long while its host is within its share.
const FAIR_STAY: Duration = Duration::from_millis(100);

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
        while let Some((at, stay)) = self.next_to_leave() {
            sleep_until(self.taken[at].since + stay).await;
            // It may have spoken meanwhile.
            if self.taken.remove(at).dismiss.send(()).is_ok() {
                return;
            }
        }
    }

    /// Its position in `taken`, and how long it may stay in all.
    fn next_to_leave(&mut self) -> Option<(usize, Duration)> {
        self.taken.retain(|it| !it.dismiss.is_closed());
        let mut counts = HashMap::<_, usize>::new();
        for occupant in &self.taken {
            *counts.entry(occupant.host).or_default() += 1;
        }
        match (self.taken.iter()).position(|it| counts[&it.host] > self.share) {
            Some(at) => Some((at, LEAST_STAY)),
            None => self.taken.first().map(|_| (0, FAIR_STAY)),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silent_connections_from_many_hosts_make_room_in_turn() {
        let (mut places, start) = (Places::new(8), Instant::now());
        for host in 1..=24 {
            let taken = timeout(10 * FAIR_STAY, places.take([127, 0, 0, host].into()));
            let mut place = taken.await.expect("no place was freed");
            tokio::spawn(async move {
                _ = (&mut place.dismissed).await;
                drop(place);
            });
        }
        assert!((2 * FAIR_STAY..3 * FAIR_STAY).contains(&start.elapsed()));
    }
}
