//! A node whose jobs a test steps by hand.

use std::{io, ops::Range, sync::Arc, time::Duration};

use tidewater_consensus::{Batch, Committed, Content, Origin, Position, Seq};
use tidewater_node::{
    Fatal,
    machine::{
        self, Applier, Call, Checkpointer, Disks, Enrolled, Identity, Loader, PeerSession, Peers,
        Point, Progress, Request, Response, Store, Tuning,
    },
};
use tidewater_state::{Op, Record};
use tidewater_storage::{MemDisk, Query};
use tidewater_wire::{KeyRange, NodeId, Revision, pb};

use crate::support::*;

pub const KEYS: usize = 400;

pub fn key(number: usize) -> String {
    format!("key{number:04}")
}

/// A block holds 60 of these.
pub fn value(number: usize, round: usize) -> String {
    format!("<{number:04}.{round:04}>").repeat(100)
}

pub fn originals(numbers: Range<usize>) -> Vec<Vec<u8>> {
    numbers.map(|number| value(number, 0).into()).collect()
}

pub fn put_value(number: usize, round: usize) -> Op {
    Op::Put(pb::PutRequest {
        key: key(number).into(),
        value: value(number, round).into(),
        ..Default::default()
    })
}

pub fn keep_value(number: usize) -> Op {
    Op::Put(pb::PutRequest {
        key: key(number).into(),
        ignore_value: true,
        ..Default::default()
    })
}

/// A node whose entries come from the test, and not from a log.
pub struct Manual {
    pub disk: MemDisk,
    pub store: Arc<Store>,
    pub applier: Applier,
    pub checkpointer: Checkpointer,
    pub loader: Loader,
    pub now: Duration,
}

/// Every call reaches this node, if there is one.
pub struct Peer(pub Option<Arc<Store>>);

struct Direct(PeerSession);

impl Peers for Peer {
    fn open(&self, _: NodeId) -> io::Result<Box<dyn Call>> {
        let store = self.0.clone().ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(Direct(PeerSession::new(store))))
    }
}

impl Call for Direct {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        Ok(self.0.answer(request))
    }
}

/// A peer that says what history it holds, but fails every request for it.
pub struct Withholding(pub Arc<Store>);

struct WithholdingCall(PeerSession);

impl Peers for Withholding {
    fn open(&self, _: NodeId) -> io::Result<Box<dyn Call>> {
        Ok(Box::new(WithholdingCall(PeerSession::new(self.0.clone()))))
    }
}

impl Call for WithholdingCall {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        const HISTORY_FIELD: u8 = 4;
        let asks_for_history = prost::Message::encode_to_vec(&request)[0] >> 3 == HISTORY_FIELD;
        Ok(self.0.answer(match asks_for_history {
            true => Request::default(),
            false => request,
        }))
    }
}

impl Manual {
    /// A member of a cluster of `size`, with every key in its checkpoint.
    pub async fn filled(size: usize) -> Self {
        let mut cluster = Cluster::start(size).await;
        cluster.fill("early", 1).await;
        cluster.members[0].stop().await;
        let mut node = Self::open(
            cluster.members[0].disk.clone(),
            cluster.members[0].tuning.clone(),
        );
        node.store.load_all().unwrap();
        while node.store.applied() < node.store.log.last().index {
            node.apply([]);
        }
        node.apply((0..KEYS).map(|number| put_value(number, 0)));
        node.checkpoint().unwrap();
        node
    }

    pub fn open(disk: MemDisk, tuning: Tuning) -> Self {
        let disks = Disks::new(disk.disk()).unwrap();
        let identity = Identity::load(&disks.data).unwrap().unwrap();
        let store = (machine::recover(disks, tuning, Enrolled::as_found(identity)).unwrap()).store;
        Self {
            applier: Applier::new(store.clone(), Origin::default()),
            checkpointer: Checkpointer::new(store.clone()),
            loader: Loader::default(),
            now: Duration::ZERO,
            disk,
            store,
        }
    }

    /// Another node, which starts from this one's disk after a power cut.
    pub fn restarted(&self, seed: u64) -> Self {
        let disk = self.disk.image();
        disk.power_loss(seed);
        Self::open(disk, self.store.tuning.clone())
    }

    /// The same, but it waits for hours before it gives up on a read.
    pub fn restarted_patiently(&self) -> Self {
        let mut tuning = self.store.tuning.clone();
        tuning.history.scrub_interval = Duration::from_secs(1200);
        Self::open(self.restarted(0).disk, tuning)
    }

    pub fn make_unreadable(&self, number: usize) {
        let (path, at) = find(&self.disk, "checkpoints/", &value(number, 0)).unwrap();
        self.disk.make_unreadable(&path, at);
    }

    pub fn entry(&self, ops: impl IntoIterator<Item = Op>) -> Committed {
        let Position { term, index } = self.store.capture().point.position;
        Committed {
            position: Position {
                term,
                index: index.next(),
            },
            batches: vec![Batch {
                origin: Origin::default(),
                seq: Seq::default(),
                content: Content::Payload(proposal(ops).encode()),
            }],
            advance: Duration::ZERO,
            grace: Duration::ZERO,
            date_has_stepped: false,
            sole_clock: None,
            date_is_disputed: None,
            nonce: 0,
            seed: None,
            date: None,
        }
    }

    pub fn apply(&mut self, ops: impl IntoIterator<Item = Op>) {
        let entry = self.entry(ops);
        assert!(self.applier.prefetch([&entry]).unwrap());
        self.applier
            .apply(entry, &mut Vec::new(), Duration::default, || ())
            .unwrap();
    }

    /// Goes on until no checkpoint or merge is left to write. Returns how many checkpoints it wrote.
    pub fn checkpoint(&mut self) -> Result<usize, Fatal> {
        let (mut written, mut idle) = (0, 0);
        while idle < 3 {
            self.now += Duration::from_secs(10);
            match self.checkpointer.step(&Peer(None), self.now)? {
                Progress::Idle => idle += 1,
                Progress::Written(_) => (written, idle) = (written + 1, 0),
                _ => idle = 0,
            }
        }
        Ok(written)
    }

    pub fn fetch_snapshot(&mut self, peer: &Peer) -> Point {
        let sender = &peer.0.as_ref().unwrap().history;
        let fetched = (0..100).find_map(|_| match self.checkpointer.step(peer, self.now) {
            Ok(Progress::Fetched(point)) => Some(point),
            _ => sender.maintain(self.now).ok().and(None),
        });
        fetched.expect("it wants a snapshot")
    }

    /// Returns whether every value is then in.
    pub fn load(&mut self, peer: &dyn Peers) -> Result<bool, Fatal> {
        for _ in 0..100 {
            self.now += Duration::from_secs(1);
            self.loader.step(&self.store, peer, self.now)?;
        }
        Ok(!self.store.history.values().is_loading())
    }

    pub fn record(&self, number: usize) -> Record {
        self.store
            .state()
            .get(key(number).as_bytes())
            .unwrap()
            .clone()
    }

    pub fn overwrite(&mut self, numbers: Range<usize>) {
        self.apply(numbers.map(|number| put_value(number, 1)));
    }

    /// The previous value of each later change in history.
    pub fn replaced_after(&self, after: Revision) -> Vec<Vec<u8>> {
        let (history, mut values) = (&self.store.history, Vec::new());
        let mut query = Query {
            range: KeyRange::prefix("key".into()),
            after,
            through: history.head(),
            max_bytes: 1 << 20,
            want_prev: true,
        };
        while query.after < query.through {
            let page = history.read(&query).unwrap();
            let replaced = page.changes.iter().flat_map(|change| &change.prev);
            values.extend(replaced.map(|prev| prev.value().to_vec()));
            query.after = page.through;
        }
        values
    }

    pub fn cold_count(&self) -> usize {
        (0..KEYS)
            .filter(|number| self.record(*number).is_cold())
            .count()
    }

    pub fn runs(&self) -> Vec<(String, u64)> {
        let files = self.disk.files().into_iter();
        files.filter(|(path, _)| path.ends_with(".run")).collect()
    }

    pub fn damage(&self, number: usize) {
        let (path, at) = find(&self.disk, "checkpoints/", &value(number, 0)).unwrap();
        self.disk.damage(&path, at, 1);
    }

    pub fn assert_holds(&mut self, round_of: impl Fn(usize) -> usize) {
        assert!(self.load(&Peer(None)).unwrap());
        for number in 0..KEYS {
            assert!(self.record(number).value() == value(number, round_of(number)).as_bytes());
        }
    }

    pub fn peer(&self) -> Peer {
        Peer(Some(self.store.clone()))
    }

    pub fn compact(&mut self) {
        let revision = self.store.state().revision().0;
        self.apply([Op::Compact(pb::CompactionRequest {
            revision,
            physical: false,
        })]);
    }
}
