//! Every node that is up, as the leader last heard of it.

use std::sync::Arc;

use tidewater_wire::NodeId;

/// Further replicas still serve, from a member, but nobody lists or places them.
pub const MAX_LISTINGS: usize = 1024;

/// In order of id. It is only advice, and may be a second or two old, or older without a leader.
pub type Topology = Arc<[Listing]>;

/// How others find a node.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Profile {
    /// What clients call the node.
    #[prost(fixed64, tag = "1")]
    pub member: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, tag = "3")]
    pub peer_url: String,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
}

/// What one node says of itself, and where the leader has placed it.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Listing {
    /// The incarnation.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(message, required, tag = "2")]
    pub profile: Profile,
    #[prost(bool, tag = "3")]
    pub is_replica: bool,
    /// The node that a replica copies from.
    #[prost(fixed64, optional, tag = "4")]
    pub source: Option<u64>,
    /// A replica that was given the voters, and leaves the choice of its source to the leader.
    #[prost(bool, tag = "5")]
    pub wants_assignment: bool,
    /// The leader's choice.
    #[prost(fixed64, optional, tag = "6")]
    pub assigned_source: Option<u64>,
    #[prost(bool, tag = "7")]
    pub is_serving: bool,
    /// It has lately been unable to keep up. The leader leaves this set only if few are.
    #[prost(bool, tag = "8")]
    pub is_slow: bool,
    /// How many streams of renewals it serves.
    #[prost(uint32, tag = "9")]
    pub sessions: u32,
    /// A replica that has just lagged, if only for a moment, or too far to serve.
    #[prost(bool, tag = "20")]
    pub is_strained: bool,
    /// A voter that sends its sessions elsewhere, since its links are much worse than another's.
    #[prost(bool, tag = "21")]
    pub is_badly_linked: bool,
    /// Absent from older builds, and if the leader or a relay runs one.
    #[prost(message, optional, tag = "30")]
    pub bounds: Option<Bounds>,
}

/// What a node's own flags, memory and disk allow.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Bounds {
    #[prost(uint64, tag = "1")]
    pub quota_bytes: u64,
    /// The revision at which history would start under half of its retention, or zero.
    #[prost(int64, tag = "2")]
    pub half_retention: i64,
}

impl Listing {
    /// Whether it should be given clients, and replicas to feed.
    pub fn is_fit(&self) -> bool {
        self.is_serving && !self.is_slow
    }

    /// Whether `topology` has been made and had room for every node, so that any other was silent.
    pub fn is_exhaustive(topology: &[Self]) -> bool {
        (1..MAX_LISTINGS).contains(&topology.len())
    }

    pub fn find(topology: &[Self], id: NodeId) -> Option<&Self> {
        let at = topology.binary_search_by_key(&id.0, |listing| listing.id);
        at.ok().map(|at| &topology[at])
    }
}
