//! A cluster that commits one entry a second, so that a state's index tells its true time.

use std::{
    cell::Cell,
    rc::Rc,
    time::{Duration, UNIX_EPOCH},
};

use futures_util::{FutureExt, StreamExt, stream};
use tidewater_client::{Error, Result};
use tidewater_node::{
    Backup,
    machine::{Image, LOG_BEHIND, LOG_DISCONTINUED},
};
use tidewater_wire::{
    LogIndex,
    operatorpb::{LogEntry, LogPosition, ReadLogRequest, ReadLogResponse, VoterClock},
};
use tokio::time::{Instant, sleep, timeout};

use super::bucket::Bucket;
use crate::{
    Archive, Clocks, Identities, NodeIdentity, Pieces, Recipients, Schedule, Source, Uploader,
    rebuild,
};

/// The true time of entry 0, since 1970.
pub const START_SECONDS: u64 = 1_800_000_000;
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Cluster {
    began: Instant,
    /// By node, how many seconds its clock is ahead. The uploader shares node 0's.
    pub errors: Vec<Cell<i64>>,
    /// By node, the error that it was last read with, and since which second.
    pub steady: Vec<Cell<(i64, u64)>>,
    pub leader: Cell<usize>,
    /// The other nodes are replicas.
    pub voters: Cell<usize>,
    /// How many seconds the uploader's clock is ahead of node 0's.
    pub skew: Cell<i64>,
    /// How far ahead the leader's clock was for the entries after the first index, up to the second.
    pub misdated: Cell<(u64, u64, i64)>,
    /// The nodes from this one on do not answer.
    pub reachable: Cell<usize>,
    /// Whether the nodes answer as 0.4.0 does.
    pub is_old: Cell<bool>,
    pub trimmed: Cell<u64>,
    /// How long a reply with entries takes to arrive.
    pub read_time: Cell<Duration>,
    pub bucket: Bucket,
}

/// A client of the node with that number, and its timeout.
pub struct Node(Rc<Cluster>, usize, Duration);

fn image(index: u64) -> Image {
    let (point, state) = Default::default();
    let mut image = Image { point, state };
    image.point.position.index = LogIndex(index);
    image
}

impl Cluster {
    pub fn new(nodes: usize) -> Rc<Self> {
        Rc::new(Self {
            began: Instant::now(),
            errors: vec![Cell::new(0); nodes],
            steady: vec![Cell::default(); nodes],
            leader: Cell::new(0),
            voters: Cell::new(nodes),
            skew: Cell::new(0),
            misdated: Cell::default(),
            reachable: Cell::new(nodes),
            is_old: Cell::default(),
            trimmed: Cell::new(0),
            read_time: Cell::default(),
            bucket: Bucket::default(),
        })
    }

    /// The last entry's index, which is also the true second.
    pub fn now(&self) -> u64 {
        self.began.elapsed().as_secs() + 1
    }

    fn clock(&self, node: usize) -> Duration {
        let seconds = START_SECONDS + self.now();
        Duration::from_secs(seconds.saturating_add_signed(self.errors[node].get()))
    }

    fn steady_seconds(&self, node: usize) -> u64 {
        let (steady, error) = (&self.steady[node], self.errors[node].get());
        if steady.get().0 != error {
            steady.set((error, self.now()));
        }
        self.now() - steady.get().1
    }

    fn uploaders_clock(&self) -> Duration {
        let seconds = self.clock(0).as_secs();
        Duration::from_secs(seconds.saturating_add_signed(self.skew.get()))
    }

    pub fn node(self: &Rc<Self>, number: usize) -> Node {
        Node(self.clone(), number, SECOND)
    }

    /// Keeps the clock of `node` ahead by `error` seconds for `seconds`.
    pub async fn misset(&self, node: usize, error: i64, seconds: u32) {
        if node == self.leader.get() {
            (self.misdated).set((self.now(), self.now() + u64::from(seconds), error));
        }
        self.errors[node].set(error);
        sleep(seconds * SECOND).await;
        self.errors[node].set(0);
    }

    pub fn archive(&self) -> Archive {
        Archive::in_bucket(self.bucket.clone())
    }

    /// It was given only node 0, under two addresses, and has to find the others.
    pub fn uploader(self: &Rc<Self>, keep_seconds: Option<u32>) -> Uploader<Node> {
        let (own, searched) = (self.clone(), self.clone());
        let search = move || {
            let others = (1..searched.errors.len()).map(|at| searched.node(at));
            std::future::ready(Ok(others.collect())).boxed_local()
        };
        Uploader {
            id: self.now(),
            client: self.node(0),
            nodes: vec![self.node(0), self.node(0)],
            timeout: SECOND,
            archive: self.archive(),
            recipients: Recipients::default(),
            schedule: Schedule {
                interval: 2 * SECOND,
                full_interval: 40 * SECOND,
                keep: keep_seconds.map(|seconds| seconds * SECOND),
            },
            clocks: Clocks::new(Box::new(move || own.uploaders_clock()), Box::new(search)),
        }
    }

    /// The index that a restore of the true `second` gives, or its error.
    pub async fn restore(&self, second: Option<u64>) -> std::result::Result<u64, String> {
        let until = second.map(|second| START_SECONDS + second);
        match rebuild(&self.archive(), &Identities::default(), until).await {
            Ok(rebuilt) => Ok(rebuilt.contents.header.position.unwrap().index.0),
            Err(error) => Err(format!("{error:#}")),
        }
    }
}

impl Uploader<Node> {
    pub async fn follow_during(&self, events: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = events => {}
            Err(error) = self.follow() => panic!("{error:#}"),
        }
    }
}

impl Source for Node {
    async fn read_log(&self, request: ReadLogRequest) -> Result<ReadLogResponse> {
        let (index, seconds) = (self.0.now(), self.0.clock(self.1).as_secs());
        let after = request.after.map_or(index, |after| after.index);
        if after < self.0.trimmed.get() {
            return Err(Error::Rejected(LOG_DISCONTINUED));
        }
        let time = self.0.read_time.get();
        if after < index && !time.is_zero() {
            (timeout(self.2, sleep(time)).await).map_err(|_| Error::Unavailable(LOG_BEHIND))?;
        }
        let (is_new, leader) = (!self.0.is_old.get(), self.0.leader.get());
        let stepped_at = self.0.now() - self.0.steady_seconds(leader);
        let entry = |index: u64| {
            let (from, to, error) = self.0.misdated.get();
            let error = error * i64::from(from < index && index <= to);
            LogEntry {
                date_seconds: Some((START_SECONDS + index).saturating_add_signed(error)),
                date_has_stepped: is_new && self.0.voters.get() < 3 && index == stepped_at,
                ..LogEntry::default()
            }
        };
        let others = (0..self.0.voters.get()).filter(|&node| is_new && node != self.1);
        let other_voters = others.map(|node| VoterClock {
            member: node as u64,
            seconds: self.0.clock(node).as_secs(),
        });
        Ok(ReadLogResponse {
            last: Some(LogPosition {
                index,
                ..LogPosition::default()
            }),
            entries: (after + 1..=index).map(entry).collect(),
            state_hash: Some(image(index).state.hash()),
            began_seconds: seconds,
            ended_seconds: seconds,
            taken_over_from: None,
            earlier_predecessors: Vec::new(),
            places: Vec::new(),
            sole_clock: None,
            other_voters: other_voters.collect(),
            steady_seconds: is_new.then(|| self.0.steady_seconds(self.1) + 1),
        })
    }

    fn with_timeout(&self, timeout: Duration) -> Self {
        Self(self.0.clone(), self.1, timeout)
    }

    async fn snapshot(&self) -> Result<Pieces> {
        let backup = Backup::new(image(self.0.now()), UNIX_EPOCH + self.0.clock(self.1));
        Ok(stream::iter(backup).map(Ok).boxed_local())
    }

    async fn identify(&self) -> Result<NodeIdentity> {
        let identity = NodeIdentity {
            id: self.1 as u64,
            is_leader: self.1 == self.0.leader.get(),
        };
        ((self.1 < self.0.reachable.get()).then_some(identity))
            .ok_or(Error::Unavailable(LOG_BEHIND))
    }

    async fn count_voters(&self) -> Result<usize> {
        Ok(self.0.voters.get())
    }
}
