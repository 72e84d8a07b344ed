//! Checks passwords without letting logins reopen the storm.
//!
//! Go's client logs in again for every stream, so 40,000 instances bring 120,000 logins: 100
//! minutes of bcrypt. But they share a few passwords. Each answer is therefore remembered, under
//! a hash keyed with a secret that never leaves this process, and identical checks that overlap
//! share one run.
//!
//! A new wrong guess always pays for a full bcrypt run, even when the right password is known
//! and the answer could be had at once. That cost is what makes guessing slow.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use aws_lc_rs::hmac;
use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{Shared, WeakShared},
};
use parking_lot::Mutex;
use tidewater_wire::{Code, Status, errors};
use tokio::sync::oneshot;

use crate::pool::{Pool, Rank};

/// Half a minute of work, at about 50 ms of a core for each password. A job holds about 200 bytes.
const MAX_QUEUED: usize = 1024;
const MAX_THREADS: usize = 4;

/// bcrypt reads no further.
const MAX_PASSWORD_LEN: usize = 72;
/// Most entries in each table: a few MiB. A full table is emptied.
const MAX_REMEMBERED: usize = 65_536;
/// How long an attempt counts against its host and its connection.
const COUNTING_PERIOD: Duration = Duration::from_mins(1);
/// Limited, so that a client that shares an address with a guesser still goes before it.
const MAX_HOST_PENALTY: u32 = 8;
/// A refusal waits this long, or Go's client would spend its hundred attempts at once.
const REFUSAL_DELAY: Duration = Duration::from_millis(250);

/// How long the wait of one right password stands for those behind it.
const WAIT_COUNTS_FOR: Duration = Duration::from_secs(1);
/// While right passwords keep coming, the oldest check goes first this often.
const PROMOTION_PERIOD: Duration = Duration::from_millis(300);

const TOO_LONG: Status = Status::constant(
    Code::InvalidArgument,
    "a password may be at most 72 bytes long",
);

/// Stands for one password tried against one stored hash.
type Fingerprint = [u8; 32];
type Check = oneshot::Receiver<bool>;

pub struct Passwords {
    pool: Pool,
    key: hmac::Key,
    memory: Arc<Mutex<Memory>>,
}

struct Memory {
    /// By stored hash, so that a changed password is never matched and failures evict nothing.
    right: HashMap<Bytes, Fingerprint>,
    wrong: HashSet<Fingerprint>,
    /// With when each was first asked for. An entry outlasts an attempt that is given up or refused.
    running: HashMap<Fingerprint, (WeakShared<Check>, Instant)>,
    by_host: HashMap<IpAddr, u32>,
    by_connection: HashMap<SocketAddr, u32>,
    counting_since: Instant,
    /// When checks lately found a right password, and how long after its first attempt each got a thread.
    lately_right: Vec<(Instant, Duration)>,
    promoted: Instant,
}

enum Lookup {
    Known(bool),
    Running(Shared<Check>),
}

impl Passwords {
    pub fn start() -> io::Result<Self> {
        let memory = Memory {
            right: HashMap::new(),
            wrong: HashSet::new(),
            running: HashMap::new(),
            by_host: HashMap::new(),
            by_connection: HashMap::new(),
            counting_since: Instant::now(),
            lately_right: Vec::new(),
            promoted: Instant::now(),
        };
        let cores = std::thread::available_parallelism().map_or(1, std::num::NonZero::get);
        Ok(Self {
            pool: Pool::start("bcrypt", cores.div_ceil(2).min(MAX_THREADS), MAX_QUEUED)?,
            key: hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>()),
            memory: Arc::new(Mutex::new(memory)),
        })
    }

    /// Whether `password` is the one that `hash` was made from.
    pub async fn verify(
        &self,
        hash: &[u8],
        password: &str,
        from: SocketAddr,
    ) -> Result<bool, Status> {
        let password = &password.as_bytes()[..password.len().min(MAX_PASSWORD_LEN)];
        match self.look_up_or_start(hash, password, from) {
            Lookup::Known(right) => Ok(right),
            Lookup::Running(check) => or_refuse(check.await).await,
        }
    }

    pub async fn hash(&self, password: String, cost: u32) -> Result<Bytes, Status> {
        if password.len() > MAX_PASSWORD_LEN {
            return Err(TOO_LONG);
        }
        let hashed = self
            .pool
            .submit(Rank::default(), move || bcrypt::hash(password, cost));
        let hashed = or_refuse(hashed.await).await?;
        hashed.map(Bytes::from).map_err(|error| {
            Status::new(Code::Internal, format!("cannot hash the password: {error}"))
        })
    }

    /// Checks that wait for a thread.
    pub fn queued(&self) -> usize {
        self.pool.queued()
    }

    /// How long real users now wait to log in. A session may be waiting to renew behind that.
    ///
    /// Guesses cannot keep this up, since a right password is checked only once.
    pub fn lag(&self, now: Instant) -> Duration {
        if self.queued() == 0 {
            return Duration::ZERO;
        }
        let memory = self.memory.lock();
        let recent = (memory.lately_right.iter()).filter(|(at, _)| now < *at + WAIT_COUNTS_FOR);
        recent.map(|&(_, waited)| waited).max().unwrap_or_default()
    }

    fn look_up_or_start(&self, hash: &[u8], password: &[u8], from: SocketAddr) -> Lookup {
        let fingerprint = self.fingerprint(hash, password);
        let mut memory = self.memory.lock();
        if memory.right.get(hash) == Some(&fingerprint) {
            return Lookup::Known(true);
        }
        if memory.wrong.contains(&fingerprint) {
            return Lookup::Known(false);
        }
        let earlier = memory.running.get(&fingerprint);
        if let Some(check) = earlier.and_then(|(check, _)| check.upgrade()) {
            return Lookup::Running(check);
        }
        let asked = earlier.map_or_else(Instant::now, |&(_, asked)| asked);
        // The wait of those who are overtaken can count only once one of them is known to be right.
        // Each promotion takes a right password, so guesses earn none.
        let due = memory.promoted + PROMOTION_PERIOD;
        if memory.lately_right.last().is_some_and(|&(at, _)| at >= due) {
            memory.promoted = Instant::now();
            self.pool.promote_oldest();
        }

        let (hash, password) = (Bytes::copy_from_slice(hash), password.to_vec());
        let shared_memory = Arc::clone(&self.memory);
        let job = move || {
            let waited = asked.elapsed();
            let right = str::from_utf8(&hash)
                .is_ok_and(|hash| bcrypt::verify(password, hash).unwrap_or(false));
            let mut memory = shared_memory.lock();
            memory.remember(hash, fingerprint, right);
            if right {
                let now = Instant::now();
                (memory.lately_right).retain(|&(at, _)| now < at + WAIT_COUNTS_FOR);
                memory.lately_right.push((now, waited));
            }
            right
        };
        let check = self.pool.submit(memory.rank(from), job).shared();
        if memory.running.len() >= MAX_REMEMBERED {
            memory.running.clear();
        }
        memory
            .running
            .extend(check.downgrade().map(|weak| (fingerprint, (weak, asked))));
        Lookup::Running(check)
    }

    fn fingerprint(&self, hash: &[u8], password: &[u8]) -> Fingerprint {
        let mut context = hmac::Context::with_key(&self.key);
        context.update(&hash.len().to_le_bytes());
        context.update(hash);
        context.update(password);
        context
            .sign()
            .as_ref()
            .try_into()
            .expect("SHA-256 gives 32 bytes")
    }
}

impl Memory {
    /// Counts an attempt that needs bcrypt. Those who have made few go first.
    ///
    /// Failures would be the better guide, but a burst fills the queue before its first one is known.
    fn rank(&mut self, from: SocketAddr) -> Rank {
        if self.counting_since.elapsed() > COUNTING_PERIOD
            || self.by_connection.len() >= MAX_REMEMBERED
        {
            self.counting_since = Instant::now();
            self.by_host.clear();
            self.by_connection.clear();
        }
        let by_host = self.by_host.entry(from.ip()).or_default();
        let by_connection = self.by_connection.entry(from).or_default();
        *by_host = MAX_HOST_PENALTY.min(*by_host + 1);
        *by_connection += 1;
        Rank((*by_host + *by_connection).into())
    }

    fn remember(&mut self, hash: Bytes, fingerprint: Fingerprint, right: bool) {
        self.running.remove(&fingerprint);
        if right {
            if self.right.len() >= MAX_REMEMBERED {
                self.right.clear();
            }
            self.right.insert(hash, fingerprint);
        } else {
            if self.wrong.len() >= MAX_REMEMBERED {
                self.wrong.clear();
            }
            self.wrong.insert(fingerprint);
        }
    }
}

async fn or_refuse<T>(outcome: Result<T, oneshot::error::RecvError>) -> Result<T, Status> {
    if let Ok(value) = outcome {
        return Ok(value);
    }
    tokio::time::sleep(REFUSAL_DELAY).await;
    Err(errors::refused(
        REFUSAL_DELAY.mul_f32(rand::random_range(2.0..6.0)),
    ))
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    const FROM: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    #[tokio::test]
    async fn identical_logins_share_one_run_of_bcrypt() {
        let passwords = Passwords::start().unwrap();
        let hash = passwords.hash("right".into(), 4).await.unwrap();
        let logins = (0..5 * MAX_QUEUED).map(|_| passwords.verify(&hash, "right", FROM));
        assert!(
            join_all(logins)
                .await
                .iter()
                .all(|outcome| *outcome == Ok(true))
        );
        assert_eq!(passwords.memory.lock().by_connection[&FROM], 1);
    }

    #[tokio::test]
    async fn only_right_passwords_that_wait_with_others_behind_them_count_as_lag() {
        const WAIT: Duration = Duration::from_millis(20);
        for (password, counts) in [("right", true), ("wrong", false)] {
            let passwords = Passwords {
                pool: Pool::start("test", 1, MAX_QUEUED).unwrap(),
                ..Passwords::start().unwrap()
            };
            let hash = passwords.hash("right".into(), 4).await.unwrap();
            let block = |rank| {
                let (release, released) = std::sync::mpsc::channel::<()>();
                (
                    release,
                    passwords.pool.submit(rank, move || released.recv()),
                )
            };
            let ahead = block(Rank(0));
            let Lookup::Running(check) =
                passwords.look_up_or_start(&hash, password.as_bytes(), FROM)
            else {
                unreachable!("it has not been tried");
            };
            let _behind = [(); 2].map(|()| block(Rank(u64::MAX)));
            tokio::time::sleep(WAIT).await;
            let before = Instant::now();
            drop(ahead);
            assert_eq!(check.await, Ok(counts));
            assert_eq!(passwords.lag(before) >= WAIT, counts);
            assert!(passwords.lag(Instant::now() + WAIT_COUNTS_FOR).is_zero());
        }
    }

    #[tokio::test]
    async fn a_login_that_is_given_up_and_repeated_has_waited_since_its_own_first_attempt() {
        let passwords = Passwords {
            pool: Pool::start("test", 1, MAX_QUEUED).unwrap(),
            ..Passwords::start().unwrap()
        };
        let impatient = passwords.hash("right".into(), 4).await.unwrap();
        let prompt = passwords.hash("right".into(), 4).await.unwrap();
        let waited = || passwords.memory.lock().lately_right.last().unwrap().1;
        let (release, released) = std::sync::mpsc::channel::<()>();
        let _ahead = passwords.pool.submit(Rank(0), move || released.recv());
        drop(passwords.look_up_or_start(&impatient, b"right", FROM));
        let gave_up = Instant::now();
        drop(release);
        tokio::time::sleep(Duration::from_millis(200)).await;

        let away = gave_up.elapsed();
        assert_eq!(passwords.verify(&impatient, "right", FROM).await, Ok(true));
        assert!(waited() >= away);
        let asked = Instant::now();
        assert_eq!(passwords.verify(&prompt, "right", FROM).await, Ok(true));
        assert!(waited() <= asked.elapsed());
    }

    #[tokio::test]
    async fn prompt_logins_do_not_hide_the_wait_of_a_right_password_that_they_overtake() {
        for (password, counts) in [("right", true), ("wrong", false)] {
            let passwords = Passwords {
                pool: Pool::start("test", 1, MAX_QUEUED).unwrap(),
                ..Passwords::start().unwrap()
            };
            let start = |password: &str, host: u8| {
                let hash = bcrypt::hash("right", 4).unwrap();
                let from = SocketAddr::from(([192, 0, 2, host], 1));
                match passwords.look_up_or_start(hash.as_bytes(), password.as_bytes(), from) {
                    Lookup::Running(check) => check,
                    Lookup::Known(_) => unreachable!("each hash has its own salt"),
                }
            };
            let block = |rank| {
                let (release, released) = std::sync::mpsc::channel::<()>();
                let (began, has_begun) = oneshot::channel();
                let job = move || (began.send(()), released.recv());
                ((release, passwords.pool.submit(Rank(rank), job)), has_begun)
            };
            let (ahead, _) = block(0);
            // Its host has made many attempts, so it ranks behind the newcomers and these blocks.
            let crowded = IpAddr::from([192, 0, 2, 1]);
            (passwords.memory.lock().by_host).insert(crowded, MAX_HOST_PENALTY);
            let overtaken = start(password, 1);
            let asked = Instant::now();
            let (between, is_between) = block(3);
            let _behind = [4, 4].map(block);
            tokio::time::sleep(PROMOTION_PERIOD).await;

            let newcomers_came = Instant::now();
            let first = start("right", 2);
            drop(ahead);
            assert_eq!(first.await, Ok(true));
            is_between.await.unwrap();
            let second = start("right", 3);
            let released = Instant::now();
            drop(between);
            assert_eq!(second.await, Ok(true));

            assert_eq!(overtaken.now_or_never(), Some(Ok(counts)));
            let (lag, memory) = (passwords.lag(released), passwords.memory.lock());
            if counts {
                // Unless this machine was so slow that the wait had lapsed before the next check.
                assert!(lag >= released - asked || released.elapsed() >= WAIT_COUNTS_FOR);
            } else {
                assert!(lag <= memory.lately_right.last().unwrap().0 - newcomers_came);
            }
        }
    }

    #[test]
    fn a_first_login_goes_ahead_of_a_flood_from_any_host() {
        let passwords = Passwords::start().unwrap();
        let mut memory = passwords.memory.lock();
        let mut rank = |host, port| memory.rank(SocketAddr::from(([192, 0, 2, host], port)));
        let few_connections: Vec<_> = (0..1000).map(|guess| rank(1, guess % 10)).collect();
        let many_connections: Vec<_> = (0..1000).map(|guess| rank(2, guess)).collect();
        let ahead_of =
            |newcomer, flood: &[Rank]| flood.iter().filter(|&&guess| guess <= newcomer).count();
        assert_eq!(ahead_of(rank(1, 9999), &few_connections), 10);
        assert_eq!(ahead_of(rank(3, 1), &many_connections), 1);
    }

    #[tokio::test]
    async fn a_remembered_password_opens_only_its_own_hash() {
        let passwords = Passwords::start().unwrap();
        let old = passwords.hash("old".into(), 4).await.unwrap();
        let new = passwords.hash("new".into(), 4).await.unwrap();
        for _ in 0..2 {
            assert_eq!(passwords.verify(&old, "old", FROM).await, Ok(true));
            assert_eq!(passwords.verify(&old, "new", FROM).await, Ok(false));
            assert_eq!(passwords.verify(&new, "old", FROM).await, Ok(false));
            assert_eq!(passwords.verify(b"", "", FROM).await, Ok(false));
        }
    }
}
