//! Which member of which cluster a data folder belongs to.
//!
//! Founders compute the members' ids from the flags that they share. Those are only labels, since
//! Raft goes by incarnations. Nodes tell clusters apart by lineage, and clients by the cluster's id.

use std::{sync::Arc, time::Duration};

use prost::Message;
use tidewater_consensus::{FORMAT, Member, Membership};
use tidewater_storage::{Disk, StorageError, read_small_file, write_small_file_for};
use tidewater_wire::{ClusterId, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Fatal, NodeConfig, StartError};

pub(crate) const FILE: &str = "identity";

/// Kept in a small file of its own, so that a node that loses its checkpoint can still find its
/// peers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    /// The member's, whatever its incarnation.
    pub id: NodeId,
    /// The `--name` with which the folder last started at its member's peer URLs.
    pub name: String,
    /// A hash of the cluster token.
    pub token: u64,
    /// The newest membership heard of.
    pub membership: Membership,
    pub replica: bool,
    /// Its log or state was found to differ from the cluster's, and must not be served again.
    pub diverged: bool,
    /// Its log was new or damaged, and it has not caught up since.
    pub incomplete: bool,
    /// It was a replica of 0.1.0, which did not record whether it had caught up, and it has not
    /// served since.
    pub may_be_incomplete: bool,
    /// The data folder was found empty beside a used log, so it may be a bare mount point. The log
    /// is not trimmed against its checkpoints, which the real volume would hide.
    pub provisional: bool,
    /// The cluster that this folder must not serve beside: its successor or, if the folder was
    /// restored and has founded nothing, the live cluster that has this node as a member.
    pub yields_to: Option<ClusterId>,
    /// Successors that the operator has overruled on this node. Newest first.
    pub ignored_successors: Vec<ClusterId>,
    /// The old cluster has reported that the takeover which founded this one ran on a copy.
    pub is_found_to_be_rehearsal: bool,
    /// The epoch of the restore or import that made the folder, since 1970.
    pub epoch: Option<Duration>,
}

/// Tag 13 is retired.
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
    #[prost(bool, tag = "7")]
    diverged: bool,
    #[prost(string, tag = "8")]
    name: String,
    #[prost(bool, tag = "9")]
    incomplete: bool,
    #[prost(bool, tag = "20")]
    may_be_incomplete: bool,
    #[prost(bool, tag = "10")]
    provisional: bool,
    #[prost(fixed64, optional, tag = "11")]
    yields_to: Option<u64>,
    #[prost(fixed64, repeated, tag = "12")]
    ignored_successors: Vec<u64>,
    #[prost(bool, tag = "30")]
    is_found_to_be_rehearsal: bool,
    #[prost(uint64, optional, tag = "31")]
    epoch_seconds: Option<u64>,
}

impl Identity {
    /// A restore or an import leaves an identity that has no lineage yet.
    pub fn is_founded(&self) -> bool {
        self.membership.lineage != 0 || !self.membership.is_past_format_1()
    }

    /// Whether an empty node may heed this description from a member that dialled it. Any cluster
    /// that once had a member at this address dials it, so flags that name other members must point
    /// to this cluster: by giving its id or, for a node that must join, by a token that was chosen.
    pub fn may_claim(&self, config: &NodeConfig) -> bool {
        let same_id = Self::founder(config, 0).is_ok_and(|own| self.has_id_from(own.cluster));
        let same_chosen_token = self.token == token(config)
            && config.cluster_token != NodeConfig::default().cluster_token;
        let recognised = same_id || (config.must_join() && same_chosen_token);
        config.contact_urls().is_empty() || (recognised && self.find(config).is_some())
    }

    /// The identity that the flags alone give. `origin` tells apart clusters with equal flags
    /// that start from different data.
    pub fn founder(config: &NodeConfig, origin: u64) -> Result<Self, StartError> {
        let token = token(config);
        let mut membership = Membership {
            format: FORMAT,
            ..Membership::default()
        };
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
            if name == config.name && own_spellings(config).any(|own| own == peer_urls) {
                own = Some(id);
            }
            membership.members.insert(
                id,
                Member {
                    id,
                    peer_urls,
                    ..Member::default()
                },
            );
        }
        let id = own.ok_or_else(|| {
            StartError::Config(format!(
                "--initial-cluster must list {}={}, as given by --name and --initial-advertise-peer-urls, or URLs that resolve to the same addresses",
                config.name,
                config.advertise_peer_urls.join(",")
            ))
        })?;
        Ok(Self {
            cluster: Self::cluster_of(&membership, origin),
            id,
            name: config.name.clone(),
            token,
            membership,
            ..Self::default()
        })
    }

    pub(crate) fn cluster_of(founders: &Membership, origin: u64) -> ClusterId {
        let ids: Vec<u8> = founders
            .voters()
            .flat_map(|id| id.0.to_le_bytes())
            .collect();
        ClusterId(xxh3_64_with_seed(&ids, origin).max(1))
    }

    /// The id for a cluster that begins empty. `self` is its founding record, which still has the id
    /// that the flags give. The lineage is mixed in, or a client would take a cluster that was founded
    /// again from the same flags for the old one, and resume its watches there.
    pub(crate) fn id_without_data(&self) -> ClusterId {
        match self.membership.members.len() {
            1 => self.mix_lineage_into(ClusterId(0)),
            _ => self.mix_lineage_into(self.cluster),
        }
    }

    /// Whether the cluster's id comes from `of_flags`, which is what [`Self::founder`] gives.
    pub(crate) fn has_id_from(&self, of_flags: ClusterId) -> bool {
        [of_flags, self.mix_lineage_into(of_flags)].contains(&self.cluster)
    }

    /// Whether the cluster began without data: from flags that give the id `of_flags`, or on one node.
    pub(crate) fn began_empty(&self, of_flags: ClusterId) -> bool {
        self.has_id_from(of_flags) || self.has_id_from(ClusterId(0))
    }

    fn mix_lineage_into(&self, id: ClusterId) -> ClusterId {
        ClusterId((id.0 ^ self.membership.lineage.rotate_left(32)).max(1))
    }

    /// Our identity in the cluster that this peer describes.
    pub(crate) fn join(self, config: &NodeConfig, entropy: u64) -> Result<Self, StartError> {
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
            diverged: false,
            incomplete: false,
            may_be_incomplete: false,
            provisional: false,
            yields_to: None,
            ..self
        })
    }

    /// Refuses another member's folder, and a member's folder for a replica or the reverse.
    /// A member may change its name or its peer URLs, but not both at once. One that is alone may,
    /// unless the flags list the folder's owner beside it.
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
        let is_listed = |name| (config.initial_cluster.iter()).any(|(listed, _)| listed == name);
        let has_moved_alone =
            self.is_alone() && !(is_listed(&self.name) && is_listed(&config.name));
        let is_own = match self.find(config) {
            Some(addressed) => addressed == self.id,
            None => self.name == config.name || has_moved_alone,
        };
        if is_own || self.replica {
            return Ok(());
        }
        Err(StartError::Config(format!(
            "{folder} belongs to another member, {:?} ({}): correct --name and \
             --initial-advertise-peer-urls, or start with an empty folder",
            self.name, self.id
        )))
    }

    /// Whether the folder has this node's name, though its member list gives the configured peer URLs
    /// to another. They may have changed hands since.
    pub(crate) fn may_have_taken_over_urls(&self, config: &NodeConfig) -> bool {
        !self.replica
            && config.replica_of.is_empty()
            && self.name == config.name
            && self.find(config).is_some_and(|id| id != self.id)
    }

    /// The member that has the configured peer URLs.
    pub(crate) fn find(&self, config: &NodeConfig) -> Option<NodeId> {
        own_spellings(config).find_map(|urls| {
            let mut members = self.membership.members.values();
            members.find_map(|member| (sorted(&member.peer_urls) == urls).then_some(member.id))
        })
    }

    /// Whether the configured peer URLs are its member's.
    pub(crate) fn is_at_home(&self, config: &NodeConfig) -> bool {
        self.find(config) == Some(self.id)
    }

    pub(crate) fn urls_of_others(&self) -> Vec<String> {
        let members = self.membership.by_member().into_values();
        let others = members.filter(|member| member.id != self.id);
        others.flat_map(|member| member.peer_urls.clone()).collect()
    }

    /// Whether no other node is sure to hold the data.
    pub fn is_alone(&self) -> bool {
        (self.membership.members.values()).all(|member| member.learner || member.id == self.id)
    }

    pub fn load(disk: &Arc<dyn Disk>) -> Result<Option<Self>, Fatal> {
        let bytes = read_small_file(disk, FILE)?;
        bytes.map(|bytes| Self::decode(&bytes)).transpose()
    }

    /// The file's version closes the folder to builds that do not know the cluster's format, and to
    /// those of format 1 where they would erase a diverged state or let a cut log vote.
    pub fn save(&self, disk: &Arc<dyn Disk>) -> Result<(), StorageError> {
        let least = if self.diverged || self.incomplete {
            2
        } else {
            1
        };
        let version = self.membership.format.max(least);
        write_small_file_for(version.into(), disk, FILE, &self.encode())
    }

    pub fn encode(&self) -> Vec<u8> {
        let encoded = Encoded {
            cluster: self.cluster.0,
            id: self.id.0,
            token: self.token,
            membership: self.membership.encode(),
            replica: self.replica,
            diverged: self.diverged,
            incomplete: self.incomplete,
            may_be_incomplete: self.may_be_incomplete,
            provisional: self.provisional,
            yields_to: self.yields_to.map(|cluster| cluster.0),
            ignored_successors: self.ignored_successors.iter().map(|it| it.0).collect(),
            is_found_to_be_rehearsal: self.is_found_to_be_rehearsal,
            epoch_seconds: self.epoch.map(|it| it.as_secs()),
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
            diverged: encoded.diverged,
            incomplete: encoded.incomplete,
            may_be_incomplete: encoded.may_be_incomplete,
            provisional: encoded.provisional,
            yields_to: encoded.yields_to.map(ClusterId),
            ignored_successors: (encoded.ignored_successors.into_iter().map(ClusterId)).collect(),
            is_found_to_be_rehearsal: encoded.is_found_to_be_rehearsal,
            epoch: encoded.epoch_seconds.map(Duration::from_secs),
            name: encoded.name,
        })
    }
}

fn token(config: &NodeConfig) -> u64 {
    xxh3_64_with_seed(config.cluster_token.as_bytes(), 0)
}

/// The lists of peer URLs that mean this node. The aliases come first, since `--initial-cluster` gives
/// them this node's name, and another member may have been added at the advertised URLs by mistake.
fn own_spellings(config: &NodeConfig) -> impl Iterator<Item = Vec<String>> {
    let aliases = Some(&config.peer_url_aliases).filter(|urls| !urls.is_empty());
    aliases
        .into_iter()
        .chain([&config.advertise_peer_urls])
        .map(|urls| sorted(urls))
}

fn sorted(urls: &[String]) -> Vec<String> {
    let mut urls = urls.to_vec();
    urls.sort();
    urls
}
