//! What an operator decides about a node.

use std::{
    fmt,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rustls::{ClientConfig, ServerConfig, pki_types::CertificateDer};
use tidewater_consensus::{Placement, Profile, Timing};
use tidewater_wire::{ClusterId, NodeId, Url};

/// A node's settings. The default is one node on loopback.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub name: String,
    /// The node's datacenter or zone, or empty.
    pub site: String,
    /// The sites that should have the leader, best first.
    pub leader_sites: Vec<String>,
    pub data_dir: PathBuf,
    /// Where the log goes, if not under `data_dir`.
    pub wal_dir: Option<PathBuf>,
    /// A tmpfs for the restart note, which must outlive the process but not the boot.
    pub runtime_dir: PathBuf,
    pub listen_peer_urls: Vec<String>,
    pub advertise_peer_urls: Vec<String>,
    /// Another spelling of `advertise_peer_urls`, under which the cluster may list this member.
    /// [`Node::start`](crate::Node::start) fills it in.
    pub peer_url_aliases: Vec<String>,
    /// What this node advertised before, if it now advertises other URLs.
    /// Were this node a clone, its original would be there. [`Node::start`](crate::Node::start) fills it in.
    pub former_peer_urls: Vec<String>,
    /// Whether this is the founder of a takeover that is not final yet. The node fills it in as it starts.
    pub starts_unopened: bool,
    pub advertise_client_urls: Vec<String>,
    /// Each member's name and peer URLs; empty means this node alone. Read only while the data
    /// folder is empty.
    pub initial_cluster: Vec<(String, Vec<String>)>,
    /// Join a running cluster after `member add`, and never found one.
    pub cluster_state_existing: bool,
    /// The operator's word that an empty folder is a first start, even on a network.
    pub cluster_state_new: bool,
    /// The operator's word that a member which is not at its peer URLs is no clone.
    pub has_moved: bool,
    /// The operator's word that this cluster, which was restored from the node's, does not replace it.
    pub ignore_successor: Option<ClusterId>,
    /// See [`tidewater_consensus::Config::trusts_disk`].
    pub trusts_disk: bool,
    /// Tells apart clusters that are founded on the same addresses.
    pub cluster_token: String,
    pub heartbeat: Duration,
    pub election_timeout: Duration,
    /// See [`tidewater_consensus::Config::is_election_timeout_fixed`].
    pub is_election_timeout_fixed: bool,
    /// The most live data that the store accepts.
    pub quota_bytes: u64,
    /// Memory for live data at the start, if that is to lower the quota.
    pub data_memory_bytes: Option<u64>,
    /// Also write a checkpoint after this many writes, however cheap they are to replay, and
    /// keep no more than this many log entries behind it.
    pub snapshot_count: Option<u64>,
    pub retention: Retention,
    /// Peer URLs to follow as a non-voting replica. Empty for a member.
    pub replica_of: Vec<String>,
    /// Used for every `https` peer URL.
    pub peer_tls: Option<PeerTls>,
    /// Peers must be processes of this user on this machine, since nothing else vouches for them.
    pub same_user_peers: bool,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            name: "default".into(),
            site: String::new(),
            leader_sites: Vec::new(),
            data_dir: "default.tidewater".into(),
            wal_dir: None,
            runtime_dir: "/dev/shm".into(),
            listen_peer_urls: vec!["http://127.0.0.1:2380".into()],
            advertise_peer_urls: vec!["http://127.0.0.1:2380".into()],
            peer_url_aliases: Vec::new(),
            former_peer_urls: Vec::new(),
            starts_unopened: false,
            advertise_client_urls: vec!["http://127.0.0.1:2379".into()],
            initial_cluster: Vec::new(),
            cluster_state_existing: false,
            cluster_state_new: false,
            has_moved: false,
            ignore_successor: None,
            trusts_disk: false,
            cluster_token: "etcd-cluster".into(),
            heartbeat: Duration::from_millis(100),
            election_timeout: Duration::from_secs(1),
            is_election_timeout_fixed: false,
            quota_bytes: 8 << 30,
            data_memory_bytes: None,
            snapshot_count: None,
            retention: Retention::default(),
            replica_of: Vec::new(),
            peer_tls: None,
            same_user_peers: true,
        }
    }
}

/// Sessions may go past the quota by this part of it. Of 1 GiB, that is room for 40,000 with four
/// keys of 200 bytes each.
pub(crate) const RESERVE_DIVISOR: u64 = 16;

impl NodeConfig {
    pub fn timing(&self) -> Timing {
        Timing::new(self.heartbeat, self.election_timeout)
    }

    /// The quota for this node's proposals while the store has `keys` keys. It travels in the log,
    /// so it may differ from node to node and from moment to moment.
    pub fn quota_with(&self, keys: usize) -> u64 {
        self.quota_within(self.data_memory_bytes, keys)
    }

    /// As [`Self::quota_with`], when the memory for live data has changed since the start.
    pub(crate) fn quota_within(&self, data_memory_bytes: Option<u64>, keys: usize) -> u64 {
        /// A checkpoint or a backup holds on to every value that is replaced meanwhile.
        const MEMORY_PER_QUOTA_BYTE: u64 = 2;
        /// Beyond that: its place in the trees, and its event when all keys are deleted at once.
        const MEMORY_PER_KEY: u64 = 320;
        let fits = data_memory_bytes.map_or(u64::MAX, |memory| {
            let live = memory.saturating_sub(keys as u64 * MEMORY_PER_KEY) / MEMORY_PER_QUOTA_BYTE;
            live - live / (RESERVE_DIVISOR + 1)
        });
        // Zero would mean no quota.
        self.quota_bytes.min(fits.max(1))
    }

    /// Whether an empty node has to find a running cluster.
    pub(crate) fn must_join(&self) -> bool {
        self.cluster_state_existing || !self.replica_of.is_empty()
    }

    /// Whether the node listens at each of its peer URLs itself, on loopback, so that no other
    /// machine can be its peer.
    pub(crate) fn is_on_loopback(&self) -> bool {
        let parse = |url: &String| url.parse::<Url>().ok();
        let is_bound = |url: &Url| {
            let mut bound = self.listen_peer_urls.iter().filter_map(parse);
            bound.any(|own| own.socket_addr() == url.socket_addr())
        };
        (self.advertise_peer_urls.iter().map(parse))
            .all(|url| url.is_some_and(|url| url.is_loopback() && is_bound(&url)))
    }

    /// Whether the flags name no other node, though other machines may have joined this one.
    pub(crate) fn is_lone_founder_on_a_network(&self) -> bool {
        self.contact_urls().is_empty() && !self.is_on_loopback()
    }

    /// Whether the cluster that the flags describe may have members on other machines.
    pub(crate) fn is_founder_on_a_network(&self) -> bool {
        let is_local = |url: &String| url.parse::<Url>().is_ok_and(|url| url.is_loopback());
        let contacts = self.contact_urls();
        self.is_lone_founder_on_a_network()
            || !contacts
                .iter()
                .chain(&self.advertise_peer_urls)
                .all(is_local)
    }

    /// What the node tells the others of itself. It is kept short, since every node holds them all.
    pub fn profile(&self, member: NodeId) -> Profile {
        const MOST_URLS: usize = 4;
        const MOST_NAME_CHARS: usize = 128;
        let urls = self.advertise_client_urls.iter().take(MOST_URLS);
        Profile {
            member: member.0,
            name: self.name.chars().take(MOST_NAME_CHARS).collect(),
            peer_url: self
                .advertise_peer_urls
                .first()
                .cloned()
                .unwrap_or_default(),
            client_urls: urls.cloned().collect(),
            placement: Placement {
                site: self.site.clone(),
                leader_sites: self.leader_sites.clone(),
            },
        }
    }

    /// The log's folder, unless that is the data folder.
    pub(crate) fn separate_wal_dir(&self) -> Option<&Path> {
        self.wal_dir.as_deref().filter(|dir| *dir != self.data_dir)
    }

    pub(crate) fn founding_members(&self) -> Vec<(String, Vec<String>)> {
        if self.initial_cluster.is_empty() {
            return vec![(self.name.clone(), self.advertise_peer_urls.clone())];
        }
        self.initial_cluster.clone()
    }

    /// Where an empty node asks about its cluster.
    pub(crate) fn contact_urls(&self) -> Vec<String> {
        if !self.replica_of.is_empty() {
            return self.replica_of.clone();
        }
        let others = self
            .initial_cluster
            .iter()
            .filter(|(name, _)| *name != self.name);
        let urls = others.flat_map(|(_, urls)| urls.clone());
        urls.filter(|url| !self.advertise_peer_urls.contains(url))
            .collect()
    }
}

/// How much history automatic compaction keeps. The tightest limit wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    pub age: Option<Duration>,
    pub revisions: Option<u64>,
    /// The most disk that history may take on a node.
    pub disk_bytes: Option<u64>,
}

impl Default for Retention {
    fn default() -> Self {
        Self {
            age: Some(Duration::from_secs(4 * 3600)),
            revisions: None,
            disk_bytes: Some(32 << 30),
        }
    }
}

#[derive(Clone)]
pub struct PeerTls {
    pub server: Arc<ServerConfig>,
    pub client: Arc<ClientConfig>,
    pub admits: Arc<PeerCheck>,
    pub still_trusts: Arc<TrustCheck>,
}

/// Whether a caller with this verified certificate, at this address, is a peer. Without the
/// check, any client certificate from a shared authority would do.
pub type PeerCheck = dyn Fn(&CertificateDer, IpAddr) -> Admission + Send + Sync;

/// It may wait for name look-ups. A refusal says why.
pub type Admission = std::pin::Pin<Box<dyn Future<Output = Result<(), String>> + Send>>;

/// Whether a chain that passed at its handshake still passes the authorities and revocations.
pub type TrustCheck = dyn Fn(&[CertificateDer<'static>]) -> bool + Send + Sync;

impl fmt::Debug for PeerTls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PeerTls").finish_non_exhaustive()
    }
}
