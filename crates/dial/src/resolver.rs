//! Name look-ups that a caller's deadline cannot starve.
//!
//! A look-up runs on a thread of its own, one at a time for each name, and goes on when its callers
//! give up. An answer that was slow to come serves for a while, as a new one is fetched. So whoever
//! tries again gets further, however short its patience. A quick resolver is in effect asked each
//! time, and a changed address is seen at once.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::watch;

/// An answer serves for this many times as long as it took, up to [`LONGEST_REUSE`].
const REUSE_FACTOR: u32 = 10;
const LONGEST_REUSE: Duration = Duration::from_secs(30);

type Outcome = Result<Vec<SocketAddr>, String>;

/// Holds only names that are being looked up, or whose answers still serve.
static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    running: Option<watch::Receiver<Option<Outcome>>>,
    /// The last answer, and until when it serves.
    answer: Option<(Vec<SocketAddr>, Instant)>,
}

/// The addresses of a name or a literal, in the resolver's order and with port 0.
pub async fn resolve(host: &str) -> io::Result<Vec<SocketAddr>> {
    resolve_with(host, |host| Ok((host, 0).to_socket_addrs()?.collect())).await
}

type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

async fn resolve_with(host: &str, look_up: LookUp) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, 0).into()]);
    }
    let mut running = {
        let (mut names, now) = (NAMES.lock(), Instant::now());
        names.retain(|_, name| {
            name.answer.take_if(|(_, until)| *until <= now);
            name.answer.is_some() || name.running.is_some()
        });
        let name = names.entry(host.to_owned()).or_default();
        let running = match &name.running {
            Some(running) => running.clone(),
            None => name
                .running
                .insert(start(host.to_owned(), look_up)?)
                .clone(),
        };
        if let Some((addresses, _)) = &name.answer {
            return Ok(addresses.clone());
        }
        running
    };
    let ended = running.wait_for(Option::is_some).await;
    let outcome = ended.map_err(io::Error::other)?.clone();
    outcome
        .expect("it was waited for")
        .map_err(|cause| io::Error::new(io::ErrorKind::NotFound, format!("{host}: {cause}")))
}

/// Not on the runtime's blocking pool, which the end of a runtime waits for.
fn start(host: String, look_up: LookUp) -> io::Result<watch::Receiver<Option<Outcome>>> {
    let (sender, receiver) = watch::channel(None);
    thread::Builder::new()
        .name("look-up".into())
        .spawn(move || {
            let started = Instant::now();
            let outcome = look_up(&host).map_err(|error| error.to_string());
            let until = Instant::now() + LONGEST_REUSE.min(started.elapsed() * REUSE_FACTOR);
            let mut names = NAMES.lock();
            let name = names.entry(host).or_default();
            name.running = None;
            if let Ok(addresses) = &outcome {
                name.answer = Some((addresses.clone(), until));
            }
            sender.send_replace(Some(outcome));
        })?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn an_impatient_caller_gets_a_slow_answer_and_then_a_changed_one() {
        static ASKED: AtomicU8 = AtomicU8::new(0);
        let slow: LookUp = |_| {
            thread::sleep(Duration::from_millis(300));
            Ok(vec![([127, 0, 0, ASKED.fetch_add(1, Relaxed)], 0).into()])
        };
        for last_byte in [0, 1] {
            let expected = SocketAddr::from(([127, 0, 0, last_byte], 0));
            let retrying = async {
                loop {
                    let found = timeout(Duration::ZERO, resolve_with("slow.test", slow)).await;
                    if found.is_ok_and(|found| found.unwrap()[0] >= expected) {
                        break;
                    }
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            timeout(Duration::from_secs(30), retrying).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_failure_is_not_remembered() {
        let failed = resolve_with("late.test", |_| Err(io::Error::other("no such name"))).await;
        assert_eq!(failed.unwrap_err().to_string(), "late.test: no such name");
        let found = resolve_with("late.test", |_| Ok(vec![([127, 0, 0, 1], 0).into()])).await;
        assert_eq!(found.unwrap().len(), 1);
    }
}
