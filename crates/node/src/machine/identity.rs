//! Who a node is, and how one with an empty disk finds out.
//!
//! Founders compute their ids and the cluster's from the flags that they share, so they agree
//! without talking. An empty node still asks its peers first: it may have been wiped, and since
//! its flags were written the cluster may have changed members or been restored under a new id.

use std::sync::Arc;

use prost::Message;
use tidewater_consensus::{Member, Membership};
use tidewater_storage::{Disk, StorageError, read_small_file, write_small_file};
use tidewater_wire::{ClusterId, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Fatal, NodeConfig, StartError};

const FILE: &str = "identity";

/// Kept in a small file of its own, so that a node that loses its checkpoint can still find its
/// peers. It is also the answer to a peer that asks for a description of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub id: NodeId,
    /// The `--name` that the folder was made for.
    pub name: String,
    /// A hash of the cluster token.
    pub token: u64,
    /// The newest membership heard of.
    pub membership: Membership,
    pub replica: bool,
    /// The node may start a new cluster, if its peers turn out to be as empty as it is.
    pub founder: bool,
    /// The state was found to differ from the peers', and must not be loaded again.
    pub diverged: bool,
}

#[derive(Message)]
struct Encoded {
    #[prost(fixed64, tag = "1")]
    cluster: u64,
    #[prost(fixed64, tag = "2")]
    id: u64,
    #[prost(fixed64, tag = "3")]
    token: u64,
    #[prost(bytes, tag = "4")]
    membership: Vec<u8>,
    #[prost(bool, tag = "5")]
    replica: bool,
    #[prost(bool, tag = "6")]
    founder: bool,
    #[prost(bool, tag = "7")]
    diverged: bool,
    #[prost(string, tag = "8")]
    name: String,
}

impl Identity {
    /// Decides who an empty node is. `peers` holds the descriptions that it could get, and
    /// `entropy` is any random number.
    pub fn choose(config: &NodeConfig, peers: Vec<Self>, entropy: u64) -> Result<Self, StartError> {
        let newest =
            |peers: Vec<Self>| peers.into_iter().max_by_key(|peer| peer.membership.version);
        if config.must_join() {
            let peer = newest(peers).ok_or_else(|| StartError::NoCluster {
                urls: config.contact_urls().join(","),
                reason: "none answered".into(),
            })?;
            return peer.join(config, entropy);
        }
        let mut founder = Self::founder(config, 0)?;
        if founder.membership.members.len() == 1 {
            // Nobody has to agree. Should this be the wiped first node of a cluster that grew,
            // its old peers will refuse it rather than mix two histories under one id.
            founder.cluster = ClusterId(entropy.max(1));
        }
        let ours = |peer: &Self| peer.token == founder.token && peer.find(config).is_some();
        let running = |peer: &Self| peer.cluster != founder.cluster || peer.membership.version > 0;
        let same_cluster = peers
            .into_iter()
            .filter(|peer| ours(peer) || peer.cluster == founder.cluster);
        match newest(same_cluster.filter(running).collect()) {
            Some(peer) => peer.join(config, entropy),
            None => Ok(founder),
        }
    }

    /// Whether an empty node may heed this description from a member that dialled it. Any cluster
    /// that once had a member at this address dials it, so flags that name other members must point
    /// to this cluster: by giving its id or, for a node that must join, by a token that was chosen.
    pub fn may_claim(&self, config: &NodeConfig) -> bool {
        let same_id = Self::founder(config, 0).is_ok_and(|own| own.cluster == self.cluster);
        let same_chosen_token = self.token == token(config)
            && config.cluster_token != NodeConfig::default().cluster_token;
        let recognised = same_id || (config.must_join() && same_chosen_token);
        config.contact_urls().is_empty() || (recognised && self.find(config).is_some())
    }

    /// The identity that the flags alone give. `lineage` tells apart clusters with equal flags
    /// that start from different data.
    pub fn founder(config: &NodeConfig, lineage: u64) -> Result<Self, StartError> {
        let token = token(config);
        let mut membership = Membership::default();
        let mut own = None;
        for (name, urls) in config.founding_members() {
            let peer_urls = sorted(&urls);
            let id = NodeId(xxh3_64_with_seed(peer_urls.join(",").as_bytes(), token).max(1));
            let taken = |member: &Member| member.peer_urls.iter().any(|url| urls.contains(url));
            if membership.members.values().any(taken) {
                return Err(StartError::Config(format!(
                    "--initial-cluster gives a peer URL of {name} to another member too"
                )));
            }
            if name == config.name && peer_urls == sorted(&config.advertise_peer_urls) {
                own = Some(id);
            }
            membership.members.insert(
                id,
                Member {
                    peer_urls,
                    learner: false,
                },
            );
        }
        let id = own.ok_or_else(|| {
            StartError::Config(format!(
                "--initial-cluster must list {}={}, as given by --name and --initial-advertise-peer-urls",
                config.name,
                config.advertise_peer_urls.join(",")
            ))
        })?;
        let ids: Vec<u8> = membership
            .voters()
            .flat_map(|id| id.0.to_le_bytes())
            .collect();
        Ok(Self {
            cluster: ClusterId(xxh3_64_with_seed(&ids, lineage).max(1)),
            id,
            name: config.name.clone(),
            token,
            membership,
            replica: false,
            founder: true,
            diverged: false,
        })
    }

    /// Our identity in the cluster that this peer describes.
    fn join(self, config: &NodeConfig, entropy: u64) -> Result<Self, StartError> {
        let replica = !config.replica_of.is_empty();
        let id = match self.find(config) {
            _ if replica => NodeId(entropy.max(1)),
            Some(id) => id,
            None => {
                return Err(StartError::NotAMember {
                    cluster: self.cluster,
                    urls: config.advertise_peer_urls.join(","),
                });
            }
        };
        Ok(Self {
            id,
            name: config.name.clone(),
            replica,
            founder: false,
            diverged: false,
            ..self
        })
    }

    /// Refuses a copy of another member's folder, with which two processes would vote under one id,
    /// and a member's folder for a replica or the reverse.
    /// A member may change its name or its peer URLs, but not both at once, unless it is alone.
    pub fn check_owner(&self, config: &NodeConfig) -> Result<(), StartError> {
        let folder = config.data_dir.display();
        if self.replica == config.replica_of.is_empty() {
            let (owner, fix) = match self.replica {
                true => ("replica", "give"),
                false => ("member", "leave out"),
            };
            return Err(StartError::Config(format!(
                "{folder} belongs to a {owner}: {fix} --replica-of, or use another folder"
            )));
        }
        let addressed = self.find(config);
        let is_own = addressed.map_or(self.name == config.name, |id| id == self.id);
        if is_own || self.replica || self.is_alone() {
            return Ok(());
        }
        Err(StartError::Config(format!(
            "{folder} belongs to another member, {:?} ({}): correct --name and \
             --initial-advertise-peer-urls, or start with an empty folder",
            self.name, self.id
        )))
    }

    /// The member that has the configured peer URLs.
    fn find(&self, config: &NodeConfig) -> Option<NodeId> {
        let urls = sorted(&config.advertise_peer_urls);
        let mut members = self.membership.members.iter();
        members.find_map(|(id, member)| (sorted(&member.peer_urls) == urls).then_some(*id))
    }

    /// Whether no other node is sure to hold the data.
    pub fn is_alone(&self) -> bool {
        self.membership.voters().all(|voter| voter == self.id)
    }

    pub fn load(disk: &Arc<dyn Disk>) -> Result<Option<Self>, Fatal> {
        let bytes = read_small_file(disk, FILE)?;
        bytes.map(|bytes| Self::decode(&bytes)).transpose()
    }

    pub fn save(&self, disk: &Arc<dyn Disk>) -> Result<(), StorageError> {
        write_small_file(disk, FILE, &self.encode())
    }

    pub fn encode(&self) -> Vec<u8> {
        let encoded = Encoded {
            cluster: self.cluster.0,
            id: self.id.0,
            token: self.token,
            membership: self.membership.encode(),
            replica: self.replica,
            founder: self.founder,
            diverged: self.diverged,
            name: self.name.clone(),
        };
        encoded.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Fatal> {
        let encoded = Encoded::decode(bytes).map_err(|error| Fatal::unreadable(FILE, error))?;
        Ok(Self {
            cluster: ClusterId(encoded.cluster),
            id: NodeId(encoded.id),
            token: encoded.token,
            membership: Membership::decode(&encoded.membership)
                .map_err(|error| Fatal::unreadable(FILE, error))?,
            replica: encoded.replica,
            founder: encoded.founder,
            diverged: encoded.diverged,
            name: encoded.name,
        })
    }
}

fn token(config: &NodeConfig) -> u64 {
    xxh3_64_with_seed(config.cluster_token.as_bytes(), 0)
}

fn sorted(urls: &[String]) -> Vec<String> {
    let mut urls = urls.to_vec();
    urls.sort();
    urls
}
