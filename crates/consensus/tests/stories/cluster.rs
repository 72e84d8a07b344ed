//! Cores joined by a network that takes a millisecond, on disks that take another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::*;
use tidewater_wire::{LogIndex, NodeId, Revision};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
/// Ids from here on are replicas.
pub const REPLICA: u64 = 100;
/// Node `TWIN + n` is a second process for member `n`.
pub const TWIN: u64 = 50;
/// An incarnation is its node's id, plus a multiple of this.
const GENERATION: u64 = 1000;

#[derive(Clone, Default)]
pub struct Disk {
    /// Zero until a node starts on it.
    pub incarnation: u64,
    pub lacks_checkpoint: bool,
    pub copied: bool,
    pub dropped_frame: bool,
    pub survey_state: SurveyState,
    pub state: HardState,
    /// Stands in for a checkpoint too: what comes before the log is kept but never read from it.
    pub entries: Vec<Entry>,
    pub trimmed: usize,
}

impl Disk {
    pub fn empty() -> Self {
        Self::default()
    }
}

pub struct Node {
    pub core: Core,
    pub membership: Membership,
    pub disk_stalled: bool,
    /// Entries that it asks its disk for never come.
    pub reads_stalled: bool,
    /// How far its clock is behind the cluster's.
    pub clock_lag: Duration,
    /// How long a sync takes. Writes that come meanwhile wait for the next one.
    pub sync_time: Duration,
    /// When the sync under way ends, and how many writes it covers.
    syncing: Option<(Duration, usize)>,
    /// Entries are still delivered, but the core is not told that they have been applied.
    pub apply_stalled: bool,
    /// With leases, a leader logs an entry at each tick of the lease clock.
    pub has_leases: bool,
    unsynced: Vec<Write>,
    pub applied: Vec<Committed>,
    pub confirmed: (Ticket, LogIndex),
    pub abandoned: Vec<(Seq, Fate)>,
    pub hails: Vec<Revision>,
    pub bytes_sent: usize,
    pub messages_sent: usize,
    pub syncs: usize,
}

impl Node {
    pub fn report_applied(&mut self) {
        if !self.apply_stalled {
            self.core
                .handle_applied(LogIndex(self.applied.len() as u64), self.has_leases);
        }
    }
}

pub struct Cluster {
    pub now: Duration,
    pub limits: Limits,
    /// For the nodes that start from now on. The election timeout is ten of them.
    pub heartbeat: Duration,
    pub membership: Membership,
    pub nodes: BTreeMap<u64, Node>,
    pub disks: BTreeMap<u64, Disk>,
    /// What is in the machines' memory, by incarnation.
    pub notes: BTreeMap<u64, RestartNote>,
    pub trusts_disks: bool,
    pub is_election_timeout_fixed: bool,
    /// Pairs of sender and receiver whose messages are lost.
    pub cut: BTreeSet<(u64, u64)>,
    /// Nodes whose messages on the bulk lane are lost, and their slices of a log too.
    pub loses_entries: BTreeSet<u64>,
    /// Pairs whose messages wait.
    pub delayed: BTreeSet<(u64, u64)>,
    /// Nodes that do not run. Their messages wait for them.
    pub paused: BTreeSet<u64>,
    /// Members whose URLs lead to their twins.
    pub moved: BTreeSet<u64>,
    pub repeat_messages: bool,
    pub snapshots_stalled: bool,
    pub withholds_snapshots: BTreeSet<u64>,
    /// From one incarnation to another.
    pub in_flight: Vec<(u64, u64, Bytes)>,
    /// Counts starts, and so seeds each core.
    pub starts: u64,
}

pub fn urls(id: u64) -> Vec<String> {
    vec![format!("http://node-{id}:2380")]
}

fn member_of(node: u64) -> NodeId {
    NodeId(if node < REPLICA { node % TWIN } else { node })
}

fn decode(entries: &[Entry]) -> Vec<Committed> {
    let decoded = entries.iter().map(Committed::decode);
    decoded.map(Result::unwrap).collect()
}

fn term_nonces(entries: &[Committed]) -> TermNonces {
    let mut term_nonces = TermNonces::default();
    for entry in entries {
        term_nonces.note(entry.position, entry.nonce);
    }
    term_nonces
}

impl Cluster {
    pub fn stopped(voters: u64) -> Self {
        let members = (1..=voters)
            .map(|id| Member {
                id: NodeId(id),
                peer_urls: urls(id),
                ..Member::default()
            })
            .map(|member| (member.id, member))
            .collect();
        Self {
            now: Duration::ZERO,
            limits: Limits::default(),
            heartbeat: 100 * MS,
            membership: Membership {
                members,
                lineage: 1,
                format: FORMAT,
                ..Membership::default()
            },
            nodes: BTreeMap::new(),
            disks: BTreeMap::new(),
            notes: BTreeMap::new(),
            trusts_disks: false,
            is_election_timeout_fixed: false,
            cut: BTreeSet::new(),
            loses_entries: BTreeSet::new(),
            delayed: BTreeSet::new(),
            paused: BTreeSet::new(),
            moved: BTreeSet::new(),
            repeat_messages: false,
            snapshots_stalled: false,
            withholds_snapshots: BTreeSet::new(),
            in_flight: Vec::new(),
            starts: 0,
        }
    }

    /// A new cluster, serving, with node 1 as its leader.
    pub fn new(voters: u64) -> Self {
        Self::with_limits(voters, Limits::default())
    }

    pub fn with_limits(voters: u64, limits: Limits) -> Self {
        let cluster = Self {
            limits,
            ..Self::stopped(voters)
        };
        cluster.found(voters)
    }

    /// As if the operator had set the election timeout.
    pub fn with_fixed_timeout(voters: u64) -> Self {
        let cluster = Self {
            is_election_timeout_fixed: true,
            ..Self::stopped(voters)
        };
        cluster.found(voters)
    }

    fn found(mut self, voters: u64) -> Self {
        (1..=voters).for_each(|id| self.start(id));
        self.within(SECOND, Self::all_serve);
        assert_eq!(self.leader(), Some(1));
        self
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

    /// Starts a new process on a machine that has kept running.
    pub fn start(&mut self, id: u64) {
        self.starts += 1;
        let is_founder = !self.disks.contains_key(&id) && self.membership.is_voter(NodeId(id));
        let disk = self.disks.entry(id).or_default();
        if disk.incarnation == 0 {
            let keeps_id = is_founder || id >= REPLICA;
            disk.incarnation = id
                + if keeps_id {
                    0
                } else {
                    GENERATION * self.starts
                };
        }
        let (before, log) = disk.entries.split_at(disk.trimmed);
        let mut applied = decode(before);
        let base = applied
            .last()
            .map(|entry| entry.position)
            .unwrap_or_default();
        if disk.lacks_checkpoint {
            applied.clear();
        }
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
            base,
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
            term_nonces: term_nonces(&decode(&disk.entries)),
            copied: disk.copied,
            dropped_frame: disk.dropped_frame,
            survey_state: disk.survey_state.clone(),
            restart_note: self.notes.get(&disk.incarnation).copied(),
        };
        let config = Config {
            id: NodeId(disk.incarnation),
            member: member_of(id),
            boot: self.starts,
            seed: Seed {
                secret: [self.starts as u8; 32],
                time: Duration::ZERO,
            },
            heartbeat: self.heartbeat,
            election_timeout: self.heartbeat * 10,
            is_election_timeout_fixed: self.is_election_timeout_fixed,
            replica: id >= REPLICA,
            trusts_disk: self.trusts_disks,
            limits: self.limits,
        };
        let node = Node {
            core: Core::new(config, recovered, self.now),
            membership: self.membership.clone(),
            disk_stalled: false,
            reads_stalled: false,
            clock_lag: Duration::ZERO,
            sync_time: Duration::ZERO,
            syncing: None,
            apply_stalled: false,
            has_leases: true,
            unsynced: Vec::new(),
            applied,
            confirmed: Default::default(),
            abandoned: Vec::new(),
            hails: Vec::new(),
            bytes_sent: 0,
            messages_sent: 0,
            syncs: 0,
        };
        self.nodes.insert(id, node);
    }

    pub fn stop(&mut self, id: u64) {
        self.nodes.remove(&id);
    }

    pub fn reboot(&mut self, id: u64) {
        self.notes.remove(&self.disks[&id].incarnation);
        self.start(id);
    }

    /// Reboots the machine on another disk.
    pub fn restart_with(&mut self, id: u64, disk: Disk) {
        self.disks.insert(id, disk);
        self.reboot(id);
    }

    /// Has a running node drop its committed entries, as after a checkpoint.
    pub fn trim(&mut self, id: u64) {
        let committed = self.core(id).committed();
        self.core(id).trim(committed);
        self.disks.get_mut(&id).unwrap().trimmed = committed.0 as usize;
    }

    pub fn votes(&self, id: u64) -> bool {
        self.membership
            .is_voter(NodeId(self.disks[&id].incarnation))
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

    /// Whether every running node serves, and has any vote that it is due.
    pub fn is_whole(&self) -> bool {
        self.all_serve() && self.nodes.keys().all(|id| !self.status(*id).recovering)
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
        let now = self.now;
        self.core(id)
            .propose(Bytes::copy_from_slice(text.as_bytes()), now)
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
        (0..time.as_millis()).for_each(|_| self.step(MS));
    }

    /// A message takes one step, and so does a sync.
    pub fn step(&mut self, tick: Duration) {
        self.now += tick;
        for (from, to, bytes) in std::mem::take(&mut self.in_flight) {
            let link = (from % GENERATION, to % GENERATION);
            if self.delayed.contains(&link) || self.paused.contains(&link.1) {
                self.in_flight.push((from, to, bytes));
            } else if let Some(node) = (self.nodes.get_mut(&link.1))
                .filter(|_| !self.cut.contains(&link) && self.disks[&link.1].incarnation == to)
            {
                for _ in 0..=u8::from(self.repeat_messages) {
                    node.core.handle_message(
                        NodeId(from),
                        Message::decode(bytes.clone()).unwrap(),
                        self.now - node.clock_lag,
                    );
                }
            }
        }
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            if self.paused.contains(&id) {
                continue;
            }
            self.sync(id);
            if self.now.as_millis().is_multiple_of(50) {
                self.dial(id);
            }
            let (now, mut out) = (self.now - self.nodes[&id].clock_lag, Vec::new());
            self.core(id).poll(now, &mut out);
            if let Some(note) = self.core(id).restart_note() {
                self.notes.insert(self.disks[&id].incarnation, note);
            }
            out.into_iter().for_each(|output| self.perform(id, output));
        }
    }

    /// Tells a node of any stranger at a member's URL.
    fn dial(&mut self, id: u64) {
        for (dialled, seat) in self.nodes[&id].membership.members.clone() {
            let there = seat.id.0
                + if self.moved.contains(&seat.id.0) {
                    TWIN
                } else {
                    0
                };
            if let Some(node) = self.nodes.get(&there)
                && !self.cut.contains(&(id, there))
                && self.disks[&there].incarnation != dialled.0
            {
                let occupant = Occupant {
                    id: NodeId(self.disks[&there].incarnation),
                    member: seat.id,
                    lineage: node.membership.lineage,
                };
                self.core(id).handle_occupant(dialled, occupant);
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
        node.syncs += 1;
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
            if let Some(survey_state) = write.survey_state {
                let mut bytes = Vec::new();
                survey_state.encode(&mut bytes);
                disk.survey_state = SurveyState::decode(&bytes).unwrap();
            }
            node.core.handle_synced(write.id);
        }
    }

    fn perform(&mut self, id: u64, output: Output) {
        let node = self.nodes.get_mut(&id).unwrap();
        match output {
            Output::Send { message, .. }
                if (message.lane() == Lane::Bulk || message.is_log_slice())
                    && self.loses_entries.contains(&id) => {}
            Output::Send { to, message } => {
                let mut bytes = Vec::new();
                message.encode(&mut bytes);
                assert_eq!(bytes.len(), message.encoded_len());
                node.bytes_sent += bytes.len();
                node.messages_sent += 1;
                self.in_flight
                    .push((self.disks[&id].incarnation, to.0, bytes.into()));
            }
            Output::Write(write) => node.unsynced.push(write),
            Output::Apply(entries) => {
                node.applied.extend(entries);
                node.report_applied();
            }
            Output::ReadReady { through, index } => node.confirmed = (through, index),
            Output::Abandoned { seq, fate } => node.abandoned.push((seq, fate)),
            Output::Fetch { .. } if node.reads_stalled => {}
            Output::Fetch { from, through, .. } => {
                let entries = &self.disks[&id].entries[from.0 as usize - 1..through.0 as usize];
                node.core.handle_fetched(from, entries.to_vec());
            }
            Output::FetchSnapshot { .. } if self.snapshots_stalled => {}
            Output::FetchSnapshot { from, at_least } => {
                let peer = from.0 % GENERATION;
                let has_applied = |peer: &Node| peer.applied.len() as u64 >= at_least.0;
                let has_address = peer >= REPLICA || node.membership.members.contains_key(&from);
                if !has_address
                    || self.cut.contains(&(id, peer))
                    || self.withholds_snapshots.contains(&peer)
                    || !self.nodes.get(&peer).is_some_and(has_applied)
                {
                    return;
                }
                let entries = self.disks[&peer].entries[..at_least.0 as usize].to_vec();
                let (applied, node) = (decode(&entries), self.nodes.get_mut(&id).unwrap());
                let position = applied[applied.len() - 1].position;
                if (node.core).handle_snapshot(
                    position,
                    self.membership.clone(),
                    term_nonces(&applied),
                ) {
                    node.applied = applied;
                    node.core.handle_applied(at_least, true);
                    let disk = self.disks.get_mut(&id).unwrap();
                    if !std::mem::take(&mut disk.lacks_checkpoint) {
                        disk.entries = entries;
                    }
                }
            }
            Output::Peers(membership) => {
                if membership.version > self.membership.version {
                    self.membership = membership.clone();
                }
                node.membership = membership;
            }
            Output::Hailed(token) => node.hails.push(token),
            Output::Status(_) => {}
        }
    }
}
