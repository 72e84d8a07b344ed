//! Nodes in this process, with real sockets and threads, on disks that a test can break.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_node::{
    Fatal, Node, NodeConfig, Role, StartError,
    machine::{Disks, Tuning},
};
use tidewater_state::{Caller, Op, Proposal};
use tidewater_storage::{Disk, HistoryOptions, LogOptions, MemDisk, Query, StorageError};
use tidewater_wire::{KeyRange, Revision, Status, pb};

pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub members: Vec<Member>,
}

pub struct Member {
    pub config: NodeConfig,
    pub tuning: Tuning,
    pub disk: MemDisk,
    pub node: Option<Node>,
    /// The machine's memory, which holds the restart note.
    runtime_dir: tempfile::TempDir,
}

/// An address that no other test, in this process or another, listens on.
pub fn fresh_url() -> String {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    let [.., a, b, c] = std::process::id().to_be_bytes();
    let port = 21_000 + NEXT.fetch_add(1, Relaxed);
    format!("http://127.{}.{b}.{c}:{port}", 128 + a)
}

/// Small enough that a few hundred puts checkpoint, trim the log and seal history.
fn tuning() -> Tuning {
    Tuning {
        checkpoint_work: 300_000,
        log_bytes: 1024,
        reserve_bytes: 256 << 10,
        log: LogOptions {
            segment_bytes: 32 << 10,
            ..LogOptions::default()
        },
        history: HistoryOptions {
            segment_bytes: 32 << 10,
            recent_bytes: 16 << 10,
            vast_chunks: 8,
            compaction_grace: Duration::ZERO,
            scrub_interval: Duration::from_millis(50),
            ..HistoryOptions::default()
        },
        ..Tuning::default()
    }
}

impl Member {
    pub fn new(name: &str) -> Self {
        let url = fresh_url();
        let runtime_dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = NodeConfig {
            name: name.into(),
            // The data is on `disk`. This folder only gives the note its name.
            data_dir: runtime_dir.path().into(),
            runtime_dir: runtime_dir.path().into(),
            listen_peer_urls: vec![url.clone()],
            advertise_peer_urls: vec![url],
            heartbeat: Duration::from_millis(50),
            election_timeout: Duration::from_millis(500),
            is_election_timeout_fixed: true,
            ..NodeConfig::default()
        };
        Self {
            config,
            tuning: tuning(),
            disk: MemDisk::new(),
            node: None,
            runtime_dir,
        }
    }

    pub fn node(&self) -> &Node {
        self.node.as_ref().expect("the node is running")
    }

    pub fn urls(&self) -> Vec<String> {
        self.config.advertise_peer_urls.clone()
    }

    pub fn try_start(&self) -> Result<Node, StartError> {
        let disks = Disks::new(self.disk.disk())?;
        Node::start_on(self.config.clone(), disks, self.tuning.clone())
    }

    /// Starts it in the background, for when it will wait. Its thread may outlive the test.
    pub fn begin(&self) -> std::thread::JoinHandle<Result<Node, StartError>> {
        let (config, tuning) = (self.config.clone(), self.tuning.clone());
        let disks = Disks::new(self.disk.disk()).unwrap();
        std::thread::spawn(move || Node::start_on(config, disks, tuning))
    }

    /// A node listens once it has read its folders and begun to ask its peers. A test that watches
    /// for what must not happen starts its clock here, so that a slow start cannot make it pass.
    pub async fn wait_until_listening(&self) {
        let address = self.urls()[0].replace("http://", "");
        let listens = || std::net::TcpStream::connect(&address).is_ok();
        eventually("the node listens for its peers", listens).await;
    }

    /// Shows that it finds no place for itself, and saves none.
    pub async fn assert_waits(&self) -> std::thread::JoinHandle<Result<Node, StartError>> {
        let starting = self.begin();
        self.wait_until_listening().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(!starting.is_finished());
        assert!(!self.disk.files().iter().any(|(name, _)| name == "identity"));
        starting
    }

    pub fn start(&mut self) {
        self.node = Some(self.try_start().unwrap());
    }

    /// Stops the node without a handover, and waits until its threads have let go of the disk.
    pub async fn stop(&mut self) {
        self.node = None;
        for folder in [self.disk.disk(), self.disk.disk().folder("log").unwrap()] {
            let locked = || matches!(folder.lock(), Err(StorageError::Locked(_)));
            eventually("the folder is unlocked", || !locked()).await;
        }
    }

    /// Takes from a stopped node what a power cut would: its unsynced writes and its restart note.
    pub fn cut_power(&self, seed: u64) {
        self.disk.power_loss(seed);
        self.lose_restart_note();
    }

    pub fn lose_restart_note(&self) {
        for notes in std::fs::read_dir(self.runtime_dir.path()).unwrap() {
            std::fs::remove_dir_all(notes.unwrap().path()).unwrap();
        }
    }

    pub async fn failure(&self) -> std::sync::Arc<Fatal> {
        let failed = tokio::time::timeout(PATIENCE, self.node().failed());
        failed.await.expect("the node stops")
    }

    /// Inverts a few bytes near the start of every file whose path has `part` in it.
    pub fn damage(&self, part: &str) {
        let files = self.disk.files().into_iter();
        let files: Vec<_> = files.filter(|(path, _)| path.contains(part)).collect();
        assert!(!files.is_empty(), "no file is named like {part}");
        for (path, _) in files {
            self.disk.damage(&path, 24, 8);
        }
    }
}

impl Cluster {
    pub async fn start(size: usize) -> Self {
        Self::start_with(size, |_| {}).await
    }

    pub async fn start_with(size: usize, adjust: impl Fn(&mut NodeConfig)) -> Self {
        Self::start_members(size, |member| adjust(&mut member.config)).await
    }

    /// Does what `tidewater vouch --accept-loss` would on each member, until all serve.
    pub async fn accept_copies(&self) {
        eventually("the copies serve", || {
            for member in &self.members {
                // It fails if the node takes the request before it is opened.
                let _ = member.disk.disk().create("vouch-request-despite-loss");
            }
            (self.members.iter()).all(|it| it.node().health().borrow().serving)
        })
        .await;
    }

    pub async fn start_members(size: usize, adjust: impl Fn(&mut Member)) -> Self {
        let mut members: Vec<_> = (0..size).map(|n| Member::new(&format!("n{n}"))).collect();
        let founders = members
            .iter()
            .map(|member| (member.config.name.clone(), member.urls()));
        let founders: Vec<_> = founders.collect();
        for member in &mut members {
            member.config.initial_cluster = founders.clone();
            adjust(member);
        }
        let mut cluster = Self { members };
        cluster.start_all();
        cluster.converge().await;
        cluster
    }

    /// All at once, since a founder waits for the others.
    pub fn start_all(&mut self) {
        std::thread::scope(|scope| {
            for member in &mut self.members {
                scope.spawn(|| member.start());
            }
        });
    }

    pub fn node(&self, number: usize) -> &Node {
        self.members[number].node()
    }

    pub fn running(&self) -> impl Iterator<Item = &Node> {
        self.members
            .iter()
            .filter_map(|member| member.node.as_ref())
    }

    pub async fn leader(&self) -> usize {
        let leads = |member: &Member| {
            member
                .node
                .as_ref()
                .is_some_and(|node| node.status().health.role == Role::Leader)
        };
        let mut leader = None;
        eventually("there is a leader", || {
            leader = self.members.iter().position(leads);
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// Waits until every running node serves the same state and has all of its history.
    pub async fn converge(&self) {
        eventually("the nodes serve the same state", || {
            let hashes: Vec<_> = self.running().map(|node| node.state().hash()).collect();
            let mut statuses = self.running().map(Node::status);
            hashes.iter().all(|hash| *hash == hashes[0])
                && statuses.all(|status| {
                    status.health.serving && !status.health.recovering && !status.backfilling
                })
        })
        .await;
    }

    /// Writes `count` keys under `prefix` through the first running node, then goes on until
    /// every running node has dropped the log entries that were there before.
    pub async fn fill(&self, prefix: &str, count: usize) {
        let writer = self.running().next().unwrap();
        let before = writer.status().applied;
        for n in 0..count {
            put(writer, &format!("{prefix}{n}")).await;
        }
        let started = Instant::now();
        while self.running().any(|node| node.status().trimmed <= before) {
            assert!(started.elapsed() < PATIENCE, "the logs are never trimmed");
            // Only its bulk matters.
            let _ = writer
                .write(proposal((0..5).map(|_| put_op("filler"))))
                .await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Checks that every running node has what [`fill`](Self::fill) wrote, and the same history.
    pub async fn assert_holds(&self, prefix: &str, count: usize) {
        self.converge().await;
        for node in self.running() {
            let state = node.state();
            let range = KeyRange::prefix(Bytes::from(prefix.to_owned()));
            assert_eq!(state.records(&range).count(), count);
        }
        eventually("the nodes have the same whole history", || {
            let histories: Option<Vec<_>> = self.running().map(history).collect();
            histories.is_some_and(|all| all.iter().all(|one| *one == all[0] && one.len() >= count))
        })
        .await;
    }
}

/// Every change since the first, or `None` if some cannot be read.
pub fn history(node: &Node) -> Option<Vec<Vec<u8>>> {
    let mut query = Query {
        range: KeyRange::prefix(Bytes::new()),
        after: Revision(1),
        through: node.history().head(),
        max_bytes: 1 << 20,
        want_prev: true,
    };
    let mut records = Vec::new();
    while query.after < query.through {
        let page = node.history().read(&query).ok()?;
        records.extend(
            page.changes
                .iter()
                .map(|change| change.record.wire().to_vec()),
        );
        query.after = page.through;
    }
    Some(records)
}

/// The file under `folder` that holds `text`, and where.
pub fn find(disk: &MemDisk, folder: &str, text: &str) -> Option<(String, u64)> {
    let disk = disk.image();
    let files = disk.files().into_iter();
    let mut files = files.filter(|(path, _)| path.starts_with(folder));
    files.find_map(|(path, size)| {
        let bytes = disk.open(&path).unwrap().read(0, size as usize).ok()?;
        let mut windows = bytes.windows(text.len());
        let at = windows.position(|window| window == text.as_bytes())?;
        Some((path, at as u64))
    })
}

/// Copies the files under one path to another, and like `cp -a` syncs nothing.
pub fn copy_files(from: &MemDisk, under: &str, to: &MemDisk, onto: &str) {
    for (path, size) in from.files() {
        let Some(rest) = path.strip_prefix(under) else {
            continue;
        };
        let target = format!("{onto}{rest}");
        let file = match target.split_once('/') {
            Some((folder, name)) => to.folder(folder).unwrap().create(name),
            None => to.create(&target),
        };
        let bytes = from.open(&path).unwrap().read(0, size as usize).unwrap();
        file.unwrap().write(0, &bytes).unwrap();
    }
}

pub fn proposal(ops: impl IntoIterator<Item = Op>) -> Proposal {
    Proposal::of(Caller::Anonymous, ops)
}

pub fn put_op(key: &str) -> Op {
    Op::Put(pb::PutRequest {
        key: key.to_owned().into(),
        value: vec![b'v'; 100].into(),
        ..Default::default()
    })
}

pub fn leased_put_op(key: &str, lease: i64) -> Op {
    Op::Put(pb::PutRequest {
        key: key.to_owned().into(),
        lease,
        ..Default::default()
    })
}

/// A transaction of these puts and deletions.
pub fn txn_op(ops: Vec<Op>) -> Op {
    let requests = ops.into_iter().map(|op| pb::RequestOp {
        request: Some(match op {
            Op::Put(put) => pb::request_op::Request::RequestPut(put),
            Op::DeleteRange(delete) => pb::request_op::Request::RequestDeleteRange(delete),
            _ => panic!("a transaction cannot hold that"),
        }),
    });
    Op::Txn(pb::TxnRequest {
        success: requests.collect(),
        ..Default::default()
    })
}

/// With an `id` of zero, the store picks one.
pub fn grant_op(id: i64, ttl: i64) -> Op {
    Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl })
}

pub async fn run(node: &Node, op: Op) -> Result<Revision, Status> {
    let mut applied = node.write(proposal([op])).await?;
    applied.replies.remove(0).map(|reply| reply.revision)
}

/// Repeats a put until it is acknowledged.
pub async fn put(node: &Node, key: &str) -> Revision {
    let started = Instant::now();
    loop {
        match run(node, put_op(key)).await {
            Ok(revision) => return revision,
            Err(error) => assert!(started.elapsed() < PATIENCE, "cannot put {key}: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(
            started.elapsed() < PATIENCE,
            "timed out waiting until {what}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
