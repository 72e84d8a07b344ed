//! Nodes as separate processes on loopback.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::{Child, Command, Stdio, exit},
    sync::{LazyLock, Mutex},
    time::{Duration, Instant},
};

use tidewater_client::{Client, Config, KeyRange};

static NODES: Mutex<BTreeMap<u8, Child>> = Mutex::new(BTreeMap::new());
pub static NET: LazyLock<String> = LazyLock::new(|| {
    std::env::var("NET").unwrap_or_else(|_| format!("127.19.{}", 1 + std::process::id() % 249))
});
pub static DIR: LazyLock<PathBuf> = LazyLock::new(|| {
    let dir = std::env::temp_dir().join(format!("rust-case-{}", std::process::id()));
    fs::create_dir_all(&dir).unwrap();
    dir
});

pub fn is_control() -> bool {
    std::env::args().next_back().as_deref() == Some("control")
}

pub fn finish(code: i32, line: &str) -> ! {
    for child in NODES.lock().unwrap_or_else(|e| e.into_inner()).values_mut() {
        let _ = (child.kill(), child.wait());
    }
    let _ = fs::remove_dir_all(&*DIR);
    println!("{line}");
    exit(code)
}

pub fn verdict(is_bug: bool, line: String) -> ! {
    finish(
        is_bug.into(),
        &format!("{}: {line}", if is_bug { "BUG" } else { "ok" }),
    )
}

pub fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub async fn nap(seconds: f64) {
    tokio::time::sleep(secs(seconds)).await;
}

pub async fn within<T>(seconds: f64, work: impl Future<Output = T>) -> Option<T> {
    tokio::time::timeout(secs(seconds), work).await.ok()
}

pub async fn until(seconds: f64, mut condition: impl AsyncFnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition().await {
        if began.elapsed() > secs(seconds) {
            return false;
        }
        nap(0.05).await;
    }
    true
}

pub fn url(n: u8) -> String {
    format!("http://{}.{n}:2379", *NET)
}

fn peer(n: u8) -> String {
    format!("http://{}.{n}:2380", *NET)
}

pub fn client(which: &[u8]) -> Client {
    Client::new(Config::new(which.iter().map(|&n| url(n))).unwrap()).unwrap()
}

pub fn prefix(text: &str) -> KeyRange {
    KeyRange::prefix(text.to_owned().into())
}

pub fn key(bytes: impl AsRef<[u8]>) -> KeyRange {
    KeyRange::Key(bytes.as_ref().to_vec().into())
}

pub fn program() -> Command {
    let mut command = Command::new(std::env::var("TIDEWATER_BIN").unwrap());
    for (name, _) in std::env::vars() {
        if name.starts_with("TIDEWATER_") || name.starts_with("ETCD") {
            command.env_remove(name);
        }
    }
    command
}

/// Runs a command against node `n`. It must succeed.
pub fn tool(n: u8, words: &str) -> String {
    let mut command = program();
    command
        .args(words.split(' '))
        .env("TIDEWATER_ENDPOINTS", url(n));
    let done = command.output().unwrap();
    assert!(
        done.status.success(),
        "{words}: {}",
        String::from_utf8_lossy(&done.stderr)
    );
    String::from_utf8_lossy(&done.stdout).into_owned()
}

/// With a size of 1, each node is a cluster of its own.
pub fn identity(n: u8, size: u8) -> Vec<String> {
    let members: Vec<_> = (if size == 1 { n..=n } else { 1..=size })
        .map(|m| format!("n{m}={}", peer(m)))
        .collect();
    vec![
        format!("--name=n{n}"),
        format!("--data-dir={}/n{n}", DIR.display()),
        format!("--initial-advertise-peer-urls={}", peer(n)),
        format!("--initial-cluster={}", members.join(",")),
    ]
}

/// $SERVER may name etcd, to run instead.
pub fn start(n: u8, size: u8, flags: &[&str]) {
    let log = fs::File::options()
        .create(true)
        .append(true)
        .open(DIR.join(format!("n{n}.log")));
    let mut command = program();
    match std::env::var("SERVER") {
        Ok(etcd) => command = Command::new(etcd),
        Err(_) => _ = command.arg("serve"),
    }
    let child = command
        .args(identity(n, size))
        .arg(format!("--listen-peer-urls={}", peer(n)))
        .arg(format!("--listen-client-urls={}", url(n)))
        .arg(format!("--advertise-client-urls={}", url(n)))
        .args(flags)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(log.unwrap())
        .spawn();
    NODES.lock().unwrap().insert(n, child.unwrap());
}

pub fn signal(n: u8, name: &str) {
    let id = NODES.lock().unwrap()[&n].id().to_string();
    Command::new("kill")
        .args([&format!("-{name}"), &id])
        .status()
        .unwrap();
}

pub fn stop(n: u8, name: &str) {
    signal(n, name);
    let child = NODES.lock().unwrap().remove(&n);
    child.unwrap().wait().unwrap();
}

pub async fn ready(n: u8) {
    assert!(
        within(40.0, client(&[n]).connected()).await.is_some(),
        "node {n} does not serve"
    );
}

pub async fn cluster(size: u8, flags: &[&str]) {
    (1..=size).for_each(|n| start(n, size, flags));
    for n in 1..=size {
        ready(n).await;
    }
}

/// Runs another program until the case ends.
pub fn start_other(n: u8, command: &mut Command) {
    NODES.lock().unwrap().insert(
        n,
        command
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
}
