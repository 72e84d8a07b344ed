//! What a run plays.

use std::time::Duration;

use tidewater_flow::{Tuning, credit};

pub(crate) const US: Duration = Duration::from_micros(1);
pub(crate) const MS: Duration = Duration::from_millis(1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const NODES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Client {
    /// Tidewater's own, with one connection. It says whether it has a session, and waits for its
    /// handshake in silence. It checks health when an answer is late, and leaves a node that is silent.
    Single,
    /// etcd's Go client, given so many endpoints.
    Go(usize),
}

/// What the nodes go by.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    pub flow: Tuning,
    pub credit: credit::Tuning,
    /// Admits at each connection's first call, in place of the shipping window.
    pub entrance: bool,
    /// They have lines of their own.
    pub begun_go_first: bool,
    pub events_ride_on_renewals: bool,
    pub counts_losses: bool,
}

impl Policy {
    pub const SHIPPING: Self = Self {
        flow: Tuning::DEFAULT,
        credit: credit::Tuning::DEFAULT,
        entrance: false,
        begun_go_first: true,
        events_ride_on_renewals: true,
        counts_losses: true,
    };
}

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub seed: u64,
    pub client: Client,
    pub instances: usize,
    /// They are due from then, evenly over `spread`.
    pub first_due: Duration,
    pub spread: Duration,
    /// The run goes on for this long after the last is ready.
    pub aftermath: Duration,
    /// The connections of an earlier fleet of the same size all end at the start.
    pub after_blip: bool,

    /// For each node. Links and apply have a capacity for each shard, so fewer shards with as many
    /// fewer instances play the same storm in less time.
    pub shards: usize,
    /// Of each node's cores, where 1 is those on which the costs were measured.
    pub speeds: [f64; NODES],
    pub round_trip: Duration,
    /// Packets both ways, and bytes out, in a second.
    pub link: (f64, f64),
    /// The link drops what would wait for longer. Clients' packets are sent again, and so wait for all
    /// that is ahead of them, but a ping that gets through shows no more than this.
    pub longest_queue: Duration,
    /// What a packet waits for the network's thread to get a core, on a machine about half busy.
    pub contention: Duration,
    /// For how long a shard is kept off its core in each 20 ms, on average.
    pub stall: Duration,
    pub sync: Duration,
    /// The CPU that a connection's handshake takes.
    pub handshake: Duration,
    /// Each node's budget for its clients, in bytes. A step's lists count as one reply.
    pub memory: Option<usize>,
    /// A watch from further back is told "compacted", and its client lists again.
    pub history: Duration,

    /// Dials are refused until then.
    pub store_starts: Duration,
    /// When the first node dies.
    pub node_dies: Option<Duration>,
    /// It is back at once.
    pub node_restarts: bool,
    /// When the last two nodes are cut off, so that nothing comes from them.
    pub two_cut_off: Option<Duration>,
    /// From when, and until when, there is no leader.
    pub election: Option<(Duration, Duration)>,
    /// When the round trips between the nodes get longer, and by how much.
    pub detour: Option<(Duration, Duration)>,
    /// How far the first node's apply stays behind.
    pub apply_lag: Duration,
    /// The first so many instances never stop making calls.
    pub restless: usize,
    /// Strangers' handshakes a second, at each shard.
    pub handshake_flood: u32,
    pub flooding_hosts: u32,
    /// Replicas that write as fast as their credit allows.
    pub flooding_replicas: usize,
}

impl Setting {
    /// A quarter of 40,000 Go clients and of five 4-core virtual machines on a software network.
    pub const SEPARATE_MACHINES: Self = Self {
        seed: 1,
        client: Client::Go(2),
        instances: 10_000,
        first_due: Duration::ZERO,
        spread: Duration::from_secs(30),
        aftermath: Duration::ZERO,
        after_blip: true,
        shards: 1,
        speeds: [0.8, 0.75, 0.8, 0.65, 0.9],
        round_trip: Duration::from_millis(2),
        link: (17_000.0, 20e6),
        longest_queue: Duration::MAX,
        contention: Duration::from_millis(20),
        stall: Duration::from_millis(8),
        sync: Duration::from_millis(2),
        handshake: Duration::from_micros(500),
        memory: None,
        history: Duration::MAX,
        store_starts: Duration::ZERO,
        node_dies: None,
        node_restarts: false,
        two_cut_off: None,
        election: None,
        detour: None,
        apply_lag: Duration::ZERO,
        restless: 0,
        handshake_flood: 0,
        flooding_hosts: 4,
        flooding_replicas: 0,
    };

    /// The same on quiet machines with real network cards.
    pub const QUIET_MACHINES: Self = Self {
        speeds: [1.0; NODES],
        round_trip: Duration::from_micros(200),
        link: (250_000.0, 300e6),
        contention: Duration::ZERO,
        stall: Duration::ZERO,
        sync: Duration::from_millis(1),
        ..Self::SEPARATE_MACHINES
    };
}
