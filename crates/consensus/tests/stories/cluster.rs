//! Cores joined by a network that takes a millisecond, on disks that take another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::*;
use tidewater_wire::{LogIndex, NodeId};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
/// Ids from here on are replicas.
pub const REPLICA: u64 = 100;

#[derive(Clone)]
pub struct Disk {
    pub state: HardState,
    /// Stands in for a checkpoint too: what comes before the log is kept but never read from it.
    pub entries: Vec<Entry>,
    pub trimmed: usize,
}

impl Disk {
    pub fn empty() -> Self {
        Self {
            state: HardState {
                lost: true,
                ..HardState::default()
            },
            entries: Vec::new(),
            trimmed: 0,
        }
    }
}

pub struct Node {
    pub core: Core,
    pub disk_stalled: bool,
    /// How long a sync takes. Writes that come meanwhile wait for the next one.
    pub sync_time: Duration,
    /// When the sync under way ends, and how many writes it covers.
    syncing: Option<(Duration, usize)>,
    /// Entries are still delivered, but the core is not told that they have been applied.
    pub apply_stalled: bool,
    unsynced: Vec<Write>,
    pub applied: Vec<Committed>,
    pub confirmed: (Ticket, LogIndex),
    pub abandoned: Vec<(Seq, Fate)>,
    pub bytes_sent: usize,
    pub messages_sent: usize,
}

impl Node {
    pub fn report_applied(&mut self) {
        if !self.apply_stalled {
            self.core
                .handle_applied(LogIndex(self.applied.len() as u64), true);
        }
    }
}

pub struct Cluster {
    pub now: Duration,
    pub limits: Limits,
    pub membership: Membership,
    pub nodes: BTreeMap<u64, Node>,
    pub disks: BTreeMap<u64, Disk>,
    /// Pairs of sender and receiver whose messages are lost.
    pub cut: BTreeSet<(u64, u64)>,
    /// Pairs whose messages wait.
    pub delayed: BTreeSet<(u64, u64)>,
    pub repeat_messages: bool,
    pub snapshots_stalled: bool,
    pub in_flight: Vec<(u64, u64, Bytes)>,
    /// Counts starts, and so seeds each core.
    pub starts: u64,
}

pub fn member(id: u64, learner: bool) -> Member {
    Member {
        peer_urls: vec![format!("http://node-{id}:2380")],
        learner,
    }
}

impl Cluster {
    pub fn stopped(voters: u64) -> Self {
        let members = (1..=voters)
            .map(|id| (NodeId(id), member(id, false)))
            .collect();
        Self {
            now: Duration::ZERO,
            limits: Limits::default(),
            membership: Membership {
                members,
                ..Membership::default()
            },
            nodes: BTreeMap::new(),
            disks: BTreeMap::new(),
            cut: BTreeSet::new(),
            delayed: BTreeSet::new(),
            repeat_messages: false,
            snapshots_stalled: false,
            in_flight: Vec::new(),
            starts: 0,
        }
    }

    /// A new cluster, serving, with node 1 as its leader.
    pub fn new(voters: u64) -> Self {
        Self::with_limits(voters, Limits::default())
    }

    pub fn with_limits(voters: u64, limits: Limits) -> Self {
        let mut cluster = Self {
            limits,
            ..Self::stopped(voters)
        };
        (1..=voters).for_each(|id| cluster.start(id));
        cluster.within(SECOND, |cluster| {
            cluster.all_serve() && (1..=voters).all(|id| cluster.contents(id).count() == 1)
        });
        assert_eq!(cluster.leader(), Some(1));
        cluster
    }

    /// Five voters, long settled. Half of the replicas copy from followers, and the rest from them.
    pub fn with_two_tiers(replicas: u64) -> Self {
        let mut cluster = Self::new(5);
        for n in 0..replicas {
            let first_tier = n.checked_sub(replicas.div_ceil(2));
            let source = first_tier.map_or(2 + n % 4, |n| REPLICA + n);
            cluster.start(REPLICA + n);
            cluster.core(REPLICA + n).set_sources(vec![NodeId(source)]);
        }
        cluster.run(10 * SECOND);
        cluster
    }

    pub fn start(&mut self, id: u64) {
        self.starts += 1;
        let disk = self.disks.entry(id).or_insert_with(Disk::empty);
        let (before, log) = disk.entries.split_at(disk.trimmed);
        let applied: Vec<_> = before
            .iter()
            .map(|entry| Committed::decode(entry).unwrap())
            .collect();
        let ends = log
            .chunk_by(|a, b| a.term == b.term)
            .map(|run| &run[run.len() - 1]);
        let recovered = Recovered {
            state: disk.state,
            applied: applied
                .last()
                .map(|entry| entry.position)
                .unwrap_or_default(),
            membership: self.membership.clone(),
            first: LogIndex(disk.trimmed as u64 + 1),
            terms: ends
                .map(|entry| Position {
                    term: entry.term,
                    index: entry.index,
                })
                .collect(),
            tail: log
                .iter()
                .filter(|entry| entry.index > disk.state.commit)
                .cloned()
                .collect(),
            may_found: self.membership.version <= 1,
        };
        let config = Config {
            id: NodeId(id),
            incarnation: self.starts,
            heartbeat: 100 * MS,
            election_timeout: SECOND,
            replica: id >= REPLICA,
            limits: self.limits,
        };
        let node = Node {
            core: Core::new(config, recovered, self.now),
            disk_stalled: false,
            sync_time: Duration::ZERO,
            syncing: None,
            apply_stalled: false,
            unsynced: Vec::new(),
            applied,
            confirmed: Default::default(),
            abandoned: Vec::new(),
            bytes_sent: 0,
            messages_sent: 0,
        };
        self.nodes.insert(id, node);
    }

    pub fn stop(&mut self, id: u64) {
        self.nodes.remove(&id);
    }

    pub fn restart_with(&mut self, id: u64, disk: Disk) {
        self.disks.insert(id, disk);
        self.start(id);
    }

    pub fn node(&mut self, id: u64) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn core(&mut self, id: u64) -> &mut Core {
        &mut self.node(id).core
    }

    pub fn status(&self, id: u64) -> Status {
        self.nodes[&id].core.status()
    }

    pub fn saw(&self, id: u64, event: Event) -> bool {
        self.nodes[&id].core.events().contains_key(&event)
    }

    /// The leader of the latest term.
    pub fn leader(&self) -> Option<u64> {
        let leaders = self
            .nodes
            .keys()
            .filter(|id| self.status(**id).role == Role::Leader);
        leaders.max_by_key(|id| self.status(**id).term).copied()
    }

    pub fn all_serve(&self) -> bool {
        self.nodes.keys().all(|id| self.status(*id).serving)
    }

    pub fn separate(&mut self, left: &[u64], right: &[u64]) {
        for (a, b) in left
            .iter()
            .flat_map(|a| right.iter().map(move |b| (*a, *b)))
        {
            self.cut.extend([(a, b), (b, a)]);
        }
    }

    pub fn contents(&self, id: u64) -> impl Iterator<Item = &Content> {
        self.nodes[&id]
            .applied
            .iter()
            .flat_map(|entry| &entry.batches)
            .map(|batch| &batch.content)
    }

    pub fn lease_clock(&self, id: u64) -> Duration {
        let entries = self.nodes[&id].applied.iter();
        entries.map(|entry| entry.advance).sum()
    }

    pub fn payloads(&self, id: u64) -> Vec<String> {
        let text = |content: &Content| match content {
            Content::Payload(payload) => Some(String::from_utf8(payload.to_vec()).unwrap()),
            _ => None,
        };
        self.contents(id).filter_map(text).collect()
    }

    pub fn propose(&mut self, id: u64, text: &str) -> Seq {
        self.core(id)
            .propose(Bytes::copy_from_slice(text.as_bytes()))
            .unwrap()
    }

    /// Proposes on a node and returns how long it took to be applied there.
    #[track_caller]
    pub fn write(&mut self, id: u64, text: &str) -> Duration {
        self.propose(id, text);
        self.within(7 * SECOND, |cluster| {
            cluster.payloads(id).last().is_some_and(|last| last == text)
        })
    }

    /// Runs until `done`, and returns how long that took.
    #[track_caller]
    pub fn within(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not done after {limit:?}");
            self.run(MS);
        }
        self.now - start
    }

    pub fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            self.now += MS;
            for (from, to, bytes) in std::mem::take(&mut self.in_flight) {
                if self.delayed.contains(&(from, to)) {
                    self.in_flight.push((from, to, bytes));
                } else if let Some(node) = self
                    .nodes
                    .get_mut(&to)
                    .filter(|_| !self.cut.contains(&(from, to)))
                {
                    for _ in 0..=u8::from(self.repeat_messages) {
                        node.core.handle_message(
                            NodeId(from),
                            Message::decode(bytes.clone()).unwrap(),
                            self.now,
                        );
                    }
                }
            }
            for id in self.nodes.keys().copied().collect::<Vec<_>>() {
                self.sync(id);
                let (now, mut out) = (self.now, Vec::new());
                self.core(id).poll(now, &mut out);
                out.into_iter().for_each(|output| self.perform(id, output));
            }
        }
    }

    fn sync(&mut self, id: u64) {
        let (node, disk) = (
            self.nodes.get_mut(&id).unwrap(),
            self.disks.get_mut(&id).unwrap(),
        );
        if node.disk_stalled || node.unsynced.is_empty() {
            return;
        }
        node.syncing
            .get_or_insert((self.now + node.sync_time, node.unsynced.len()));
        let Some((_, writes)) = node.syncing.take_if(|(ends_at, _)| *ends_at <= self.now) else {
            return;
        };
        for write in node.unsynced.drain(..writes) {
            if let Some(position) = write.reset {
                disk.trimmed = position.index.0 as usize;
                disk.entries.truncate(disk.trimmed);
            }
            for entry in write.entries {
                disk.entries.truncate(entry.index.0 as usize - 1);
                disk.entries.push(entry);
            }
            disk.state = write.state;
            node.core.handle_synced(write.id);
        }
    }

    fn perform(&mut self, id: u64, output: Output) {
        let node = self.nodes.get_mut(&id).unwrap();
        match output {
            Output::Send { to, message } => {
                let mut bytes = Vec::new();
                message.encode(&mut bytes);
                assert_eq!(bytes.len(), message.encoded_len());
                node.bytes_sent += bytes.len();
                node.messages_sent += 1;
                self.in_flight.push((id, to.0, bytes.into()));
            }
            Output::Write(write) => node.unsynced.push(write),
            Output::Apply(entries) => {
                node.applied.extend(entries);
                node.report_applied();
            }
            Output::ReadReady { through, index } => node.confirmed = (through, index),
            Output::Abandoned { seq, fate } => node.abandoned.push((seq, fate)),
            Output::Fetch { from, through, .. } => {
                let entries = &self.disks[&id].entries[from.0 as usize - 1..through.0 as usize];
                node.core.handle_fetched(from, entries.to_vec());
            }
            Output::FetchSnapshot { .. } if self.snapshots_stalled => {}
            Output::FetchSnapshot { from, at_least } => {
                let entries = self.disks[&from.0].entries[..at_least.0 as usize].to_vec();
                let applied: Vec<_> = entries
                    .iter()
                    .map(|entry| Committed::decode(entry).unwrap())
                    .collect();
                if node
                    .core
                    .handle_snapshot(applied[applied.len() - 1].position, self.membership.clone())
                {
                    node.applied = applied;
                    node.core.handle_applied(at_least, true);
                    self.disks.get_mut(&id).unwrap().entries = entries;
                }
            }
            Output::Peers(membership) if membership.version > self.membership.version => {
                self.membership = membership;
            }
            Output::Peers(_) | Output::Status(_) => {}
        }
    }
}
