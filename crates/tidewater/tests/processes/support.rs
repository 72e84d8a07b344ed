//! Clusters and commands for tests. Deadlines are generous, and only a failure waits them out.

use std::{
    env,
    ffi::{OsStr, OsString},
    io::{BufRead, BufReader},
    ops::{Deref, DerefMut},
    os::unix::process::CommandExt,
    process::{Child, Command, Output, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use nix::{
    sys::signal::{SigHandler, Signal, kill, signal},
    unistd::Pid,
};
use serde_json::Value;
use tidewater_client::{
    Client, Config, KeyRange, LeaseId, Operation, Txn,
    transport::{Connection, Options},
    wire::{Method, pb},
};
use tidewater_cluster::{Cluster, Spec};
use tokio::time::{sleep, timeout};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
pub const PATIENCE: Duration = Duration::from_secs(60);
/// No test lets a session this long expire.
pub const LONG_TTL: Duration = Duration::from_secs(120);
/// For sessions that are meant to expire.
pub const SHORT_TTL: Duration = Duration::from_secs(3);

/// A cluster that shows its nodes' logs if the test fails.
pub struct TestCluster(Cluster);

pub fn spec(voters: usize) -> Spec {
    match env::var_os("TIDEWATER_TEST_SERVER") {
        Some(server) => Spec::new([server], voters),
        None => Spec::new([BINARY, "serve"], voters),
    }
}

/// A bare connection is never dialled again, so it waits out a starved node as its calls do.
pub fn unhurried() -> Options {
    Options {
        keepalive: None,
        ..Options::default()
    }
}

impl TestCluster {
    pub async fn start(voters: usize) -> Self {
        let mut cluster = Self::stopped(spec(voters));
        cluster.start_all().await;
        cluster
    }

    pub fn stopped(spec: Spec) -> Self {
        Self(Cluster::create(spec).unwrap())
    }

    /// Starts or restarts every node, and waits until each serves.
    pub async fn start_all(&mut self) {
        for node in self.nodes() {
            self.restart(node).unwrap();
        }
        self.wait_until_listening(PATIENCE).unwrap();
        for node in self.nodes() {
            self.wait_for(node).await;
        }
    }

    /// Waits until the node answers a read, even if only to refuse it.
    pub async fn wait_for(&self, node: usize) {
        let outcome = self.client_of(&[node]).get("any").await;
        let unavailable = matches!(outcome, Err(tidewater_client::Error::Unavailable(_)));
        assert!(!unavailable, "{}: {outcome:?}", self.name(node));
    }

    pub fn config(&self) -> Config {
        Config {
            timeout: PATIENCE,
            ..Config::new(self.endpoints()).unwrap()
        }
    }

    pub fn client(&self) -> Client {
        Client::new(self.config()).unwrap()
    }

    /// Makes the keys under a prefix expire together, as if their machines had lost power.
    pub async fn expire(&self, under: &'static str) {
        let client = self.client();
        let entries = async || client.list(prefix(under)).await.unwrap().entries;
        let request = pb::LeaseGrantRequest { ttl: 2, id: 0 };
        // On a busy machine the lease may end before the keys are on it.
        eventually(async || {
            let granted: pb::LeaseGrantResponse =
                client.write(Method::LeaseGrant, &request).await.unwrap();
            let puts = (entries().await.into_iter())
                .map(|it| Operation::put_leased(it.key, it.value, LeaseId(granted.id)));
            client.txn(puts.fold(Txn::new(), Txn::then)).await.is_ok()
        })
        .await;
        eventually(async || entries().await.is_empty()).await;
    }

    pub fn client_of(&self, nodes: &[usize]) -> Client {
        client_at(nodes.iter().map(|&node| self.client_url(node)))
    }

    /// A bare connection, for requests that the client library would not make.
    pub async fn connection(&self, node: usize) -> Connection {
        let endpoint = self.client_url(node).parse().unwrap();
        Connection::connect(&endpoint, &unhurried()).await.unwrap()
    }

    /// The node that `client` is connected to.
    pub async fn node_of(&self, client: &Client) -> usize {
        let id = member_id(client).await;
        for node in self.nodes().filter(|&node| self.pid(node).is_some()) {
            if member_id(&self.client_of(&[node])).await == id {
                return node;
            }
        }
        panic!("no node has the id {id:x}");
    }

    /// `tidewater`, aimed at this cluster.
    pub fn tidewater(&self, args: &[&str]) -> Command {
        let mut command = tidewater(args);
        command.env("TIDEWATER_ENDPOINTS", self.endpoints().join(","));
        command
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, args: &[&str]) -> String {
        succeed(&mut self.tidewater(args))
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.0
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for node in self.nodes() {
                eprintln!("--- {}\n{}", self.name(node), self.log_tail(node));
            }
        }
    }
}

pub fn client_at(endpoints: impl IntoIterator<Item = String>) -> Client {
    let client = Client::new(Config::new(endpoints).unwrap()).unwrap();
    client.with_timeout(PATIENCE)
}

pub async fn status(client: &Client) -> pb::StatusResponse {
    let request = pb::StatusRequest {};
    client.read(Method::Status, &request).await.unwrap()
}

pub async fn member_id(client: &Client) -> u64 {
    status(client).await.header.unwrap().member_id
}

pub fn prefix(text: &'static str) -> KeyRange {
    KeyRange::prefix(text.into())
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.expect("waited too long")
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    soon(async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

/// The binary, unaffected by the settings of whoever runs the tests.
pub fn tidewater(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(BINARY);
    let ours = |name: &OsString| name.to_string_lossy().starts_with("TIDEWATER_");
    for name in env::vars_os().map(|(name, _)| name).filter(ours) {
        command.env_remove(name);
    }
    command.args(args).stdin(Stdio::null());
    heed_signals(&mut command);
    command
}

/// Tests that run in the background or under `nohup` would pass on what they ignore.
#[allow(unsafe_code)]
pub fn heed_signals(command: &mut Command) {
    let reset = || {
        for heeded in [Signal::SIGINT, Signal::SIGHUP] {
            // SAFETY: no handler is installed.
            unsafe { signal(heeded, SigHandler::SigDfl) }?;
        }
        Ok(())
    };
    // SAFETY: `reset` makes system calls only.
    unsafe { command.pre_exec(reset) };
}

pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must exit with `code`, and returns its complaint.
pub fn fail(command: &mut Command, code: i32) -> String {
    let Output { status, stderr, .. } = command.output().unwrap();
    let complaint = String::from_utf8_lossy(&stderr).into_owned();
    assert_eq!(status.code(), Some(code), "{command:?}: {complaint}");
    complaint
}

pub fn json_lines(text: &str) -> Vec<Value> {
    let parse = |line| serde_json::from_str(line).unwrap();
    text.lines().map(parse).collect()
}

/// A command that keeps running. Dropping it kills it.
pub struct Background {
    child: Child,
    lines: mpsc::Receiver<String>,
}

impl Background {
    pub fn start(command: Command) -> Self {
        Self::reading_ahead(command, 1 << 16)
    }

    /// Starts a watcher of changes that are already there, and pauses it after the first. A node
    /// drops a paused client after 20 s, which making the changes could use up.
    pub fn stalled_watcher(command: Command) -> Self {
        let watcher = Self::reading_ahead(command, 0);
        watcher.line();
        watcher.signal(Signal::SIGSTOP);
        watcher
    }

    fn reading_ahead(mut command: Command, lines: usize) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(child.stdout.take().unwrap()).lines();
        let (sender, lines) = mpsc::sync_channel(lines);
        thread::spawn(move || output.try_for_each(|line| sender.send(line.ok()?).ok()));
        Self { child, lines }
    }

    pub fn line(&self) -> String {
        self.lines.recv_timeout(PATIENCE).expect("another line")
    }

    pub fn json(&self) -> Value {
        serde_json::from_str(&self.line()).unwrap()
    }

    pub fn id(&self) -> Pid {
        Pid::from_raw(self.child.id().cast_signed())
    }

    pub fn signal(&self, signal: Signal) {
        kill(self.id(), signal).unwrap();
    }

    /// The exit code, once every process that shares the command's output has ended too.
    pub fn finish(mut self) -> Option<i32> {
        let end = self.lines.recv_timeout(PATIENCE);
        assert_eq!(end, Err(mpsc::RecvTimeoutError::Disconnected));
        self.child.wait().unwrap().code()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
