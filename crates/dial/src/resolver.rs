//! Name look-ups that a caller's deadline cannot starve.
//!
//! A look-up runs on a thread of its own, one at a time for each name, and goes on when its callers
//! give up. An answer that was slow to come serves for a while, as a new one is fetched. So whoever
//! tries again gets further, however short its patience. A quick resolver is in effect asked each
//! time, and a changed address is seen at once.
//!
//! A client also [recalls](recall) a name's last addresses while its name server is down.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    pin::pin,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

/// An answer serves for this many times as long as it took, up to [`LONGEST_REUSE`].
const REUSE_FACTOR: u32 = 10;
const LONGEST_REUSE: Duration = Duration::from_secs(30);
/// How long a caller that knows a name's last addresses waits for new ones.
const RECALL_AFTER: Duration = Duration::from_secs(1);
/// The texts of `EAI_AGAIN` in glibc and musl, which is all that the standard library keeps of it.
const NO_NAME_SERVER: [&str; 2] = ["Temporary failure in name resolution", "Try again"];

type Outcome = Result<Vec<SocketAddr>, String>;

/// Holds only names that are being looked up, whose answers still serve, or that may be recalled.
static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    running: Option<watch::Receiver<Option<Outcome>>>,
    /// The last answer, and until when it serves.
    answer: Option<(Vec<SocketAddr>, Instant)>,
    /// The last addresses, until a name server says that there are none. Another server may have them then.
    last: Option<Vec<SocketAddr>>,
    may_be_recalled: bool,
}

/// The addresses of a name or a literal, in the resolver's order and with port 0.
pub async fn resolve(host: &str) -> io::Result<Vec<SocketAddr>> {
    resolve_with(host, ask_the_system).await
}

/// As [`resolve`], but if the name server fails or is silent and the caller `may_recall`, gives the
/// name's last addresses, and says so.
pub async fn recall(host: &str, may_recall: bool) -> io::Result<(Vec<SocketAddr>, bool)> {
    recall_with(host, may_recall, ask_the_system).await
}

type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

fn ask_the_system(host: &str) -> io::Result<Vec<SocketAddr>> {
    Ok((host, 0).to_socket_addrs()?.collect())
}

async fn recall_with(
    host: &str,
    may_recall: bool,
    look_up: LookUp,
) -> io::Result<(Vec<SocketAddr>, bool)> {
    let mut fresh = pin!(async { Ok((resolve_with(host, look_up).await?, false)) });
    if host.parse::<IpAddr>().is_ok() {
        return fresh.await;
    }
    (NAMES.lock().entry(host.to_owned()).or_default()).may_be_recalled = true;
    let outcome = timeout(RECALL_AFTER, &mut fresh).await;
    let last = NAMES.lock().get(host).and_then(|name| name.last.clone());
    match (outcome, last.filter(|_| may_recall)) {
        (Ok(Err(_)) | Err(_), Some(last)) => Ok((last, true)),
        (Ok(outcome), _) => outcome,
        (Err(_), None) => fresh.await,
    }
}

async fn resolve_with(host: &str, look_up: LookUp) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, 0).into()]);
    }
    let mut running = {
        let (mut names, now) = (NAMES.lock(), Instant::now());
        names.retain(|_, name| {
            name.answer.take_if(|(_, until)| *until <= now);
            name.answer.is_some() || name.running.is_some() || name.may_be_recalled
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
            match &outcome {
                Ok(addresses) => {
                    name.answer = Some((addresses.clone(), until));
                    name.last = Some(addresses.clone());
                }
                Err(cause) if NO_NAME_SERVER.iter().any(|text| cause.ends_with(text)) => {}
                Err(_) => name.last = None,
            }
            sender.send_replace(Some(outcome));
        })?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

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
    async fn the_last_addresses_outlast_their_name_server_and_are_marked() {
        const HOST: &str = "kept.test";
        static SILENCE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let ask = async |look_up: LookUp| {
            while NAMES
                .lock()
                .get(HOST)
                .is_some_and(|it| it.running.is_some())
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            NAMES.lock().entry(HOST.into()).or_default().answer = None;
            recall_with(HOST, true, look_up).await.ok()
        };
        let down: LookUp = |_| Err(io::Error::other(format!("lookup: {}", NO_NAME_SERVER[0])));
        assert_eq!(ask(down).await, None);
        let both = ask(|_| Ok([1, 2].map(|last| ([127, 0, 0, last], 0).into()).into())).await;
        let (addresses, are_recalled) = both.unwrap();
        assert!(!are_recalled);
        let found = Some((addresses, true));
        assert_eq!(ask(down).await, found);
        let slow_denial: LookUp = |_| {
            drop(SILENCE.blocking_lock());
            Err(io::Error::other("Name or service not known"))
        };
        let silence = SILENCE.lock().await;
        assert_eq!(ask(slow_denial).await, found);
        drop(silence);
        assert_eq!(ask(down).await, None);
    }

    #[tokio::test]
    async fn a_failure_is_not_remembered() {
        let failed = resolve_with("late.test", |_| Err(io::Error::other("no such name"))).await;
        assert_eq!(failed.unwrap_err().to_string(), "late.test: no such name");
        let found = resolve_with("late.test", |_| Ok(vec![([127, 0, 0, 1], 0).into()])).await;
        assert_eq!(found.unwrap().len(), 1);
    }
}
