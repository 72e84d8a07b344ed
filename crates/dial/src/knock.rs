//! Tells a node that has stopped from one that is only busy, without a handshake.
//!
//! A node that has no room puts off handshakes and withholds its greeting, and a frozen node's kernel
//! accepts connections. The two look alike, and a client that dialled another node whenever it had
//! waited briefly would double the handshakes of a burst.
//!
//! So the client *knocks*: it opens a TCP connection and closes its own half, having sent nothing. Any
//! server that is running then closes the other half, which a kernel alone never does.

use std::{
    future::pending,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::attempt;

/// How long a dial waits for a greeting before its node is knocked on.
pub const KNOCK_AFTER: Duration = Duration::from_millis(100);
/// The usual `patience` for [`find_stand_in`].
pub const KNOCK_PATIENCE: Duration = Duration::from_millis(50);
const KNOCK_TIMEOUT: Duration = Duration::from_millis(2500);
/// With this many others, one answers unless three nodes have failed.
const MAX_OTHERS_KNOCKED: usize = 2;
/// How long each knock counts against the client. Under overload every search makes three knocks in
/// vain, and without this limit they slowed a burst by a fifth (journal/silent-nodes.md).
const KNOCK_COST: Duration = Duration::from_secs(10);

/// Lets a client begin a search only while at most one earlier knock counts against it.
#[derive(Default)]
pub struct KnockBudget {
    /// When no knock will count any more.
    paid_at: Mutex<Option<Instant>>,
}

impl KnockBudget {
    fn allows_search(&self) -> bool {
        *self.paid_at.lock() <= Some(Instant::now() + KNOCK_COST)
    }

    fn charge(&self) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = (*paid_at)
            .max(Some(Instant::now()))
            .map(|at| at + KNOCK_COST);
    }
}

/// Whether a running process answers at the address.
pub async fn knock(address: SocketAddr, bind: Option<IpAddr>) -> bool {
    let answer = async {
        let mut stream = attempt(address, bind, KNOCK_TIMEOUT).await?;
        stream.shutdown().await?;
        // Some servers greet without waiting for the client, so a byte is an answer too.
        stream.read(&mut [0]).await
    };
    matches!(timeout(KNOCK_TIMEOUT, answer).await, Ok(Ok(_)))
}

/// Runs the knock on a `suspect`, and after `patience` those on the `others`. If one of those is
/// answered, and the suspect then takes `patience` and twice as long again, this returns the index
/// of the first in order that has answered.
///
/// Otherwise it never returns. So long paths, a stalled client and a cluster that is slow all over
/// cause no dial.
pub async fn find_stand_in(
    budget: &KnockBudget,
    patience: Duration,
    suspect: impl Future<Output = bool>,
    mut others: Vec<impl Future<Output = bool> + Send + 'static>,
) -> usize {
    others.truncate(MAX_OTHERS_KNOCKED);
    if others.is_empty() || !budget.allows_search() {
        return pending().await;
    }
    budget.charge();
    let stand_in = async {
        sleep(patience).await;
        let (began, mut knocks) = (Instant::now(), JoinSet::new());
        for (index, other) in others.into_iter().enumerate() {
            budget.charge();
            knocks.spawn(async move { other.await.then_some(index) });
        }
        let mut first = loop {
            if let Ok(Some(index)) = knocks.join_next().await? {
                break index;
            }
        };
        sleep(patience + 2 * began.elapsed()).await;
        while let Some(answer) = knocks.try_join_next() {
            first = first.min(answer.ok().flatten().unwrap_or(first));
        }
        Some(first)
    };
    let found = tokio::select! {
        biased;
        true = suspect => None,
        found = stand_in => found,
    };
    match found {
        Some(index) => index,
        None => pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::net::TcpListener;

    use super::*;

    const NEVER_MS: u64 = 3_600_000;

    /// The stand-in that is found if knocks are answered after these times.
    async fn stand_in(suspect_ms: u64, others_ms: [u64; 3]) -> Option<usize> {
        let answer = |millis| async move {
            sleep(Duration::from_millis(millis)).await;
            true
        };
        let others = others_ms.map(answer).into();
        let budget = KnockBudget::default();
        let search = find_stand_in(&budget, KNOCK_PATIENCE, answer(suspect_ms), others);
        timeout(Duration::from_secs(60), search).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_node_in_order_that_answers_stands_in_for_a_silent_one() {
        let began = Instant::now();
        assert_eq!(stand_in(NEVER_MS, [5, 1, 1]).await, Some(0));
        assert!(began.elapsed() < Duration::from_millis(150));
        assert_eq!(stand_in(NEVER_MS, [NEVER_MS, 1, 1]).await, Some(1));
    }

    #[tokio::test(start_paused = true)]
    async fn no_node_stands_in_for_one_that_is_about_as_quick() {
        assert_eq!(stand_in(90, [1, 1, 1]).await, None);
        assert_eq!(stand_in(640, [560, 600, 600]).await, None);
        assert_eq!(stand_in(900, [300, 500, 500]).await, None);
        assert_eq!(stand_in(NEVER_MS, [NEVER_MS; 3]).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_with_three_knocks_is_followed_by_a_rest() {
        let (budget, mut found_at) = (KnockBudget::default(), Vec::new());
        for second in 0..45 {
            let search = find_stand_in(&budget, KNOCK_PATIENCE, pending(), vec![ready(true); 2]);
            let one_second = Duration::from_secs(1);
            let (found, ()) = tokio::join!(timeout(one_second, search), sleep(one_second));
            found_at.extend(found.map(|_| second));
        }
        assert_eq!(found_at, [0, 20]);
    }

    #[tokio::test]
    async fn only_a_running_process_answers_a_knock() {
        let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut knocking = tokio::spawn(knock(node.local_addr().unwrap(), None));
        let early = timeout(Duration::from_millis(100), &mut knocking).await;
        assert!(early.is_err());
        let (mut stream, _) = node.accept().await.unwrap();
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        drop(stream);
        assert!(knocking.await.unwrap());
    }
}
