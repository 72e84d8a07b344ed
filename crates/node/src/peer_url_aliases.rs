//! Lets `--initial-cluster` list a member by host name while it advertises its address, or the reverse.
//!
//! A member is known by the text of its peer URLs, and every founder must derive the same ids from
//! the list. So the listed URLs go into the membership, and the node learns that they are aliases of
//! its own by resolving both. It saves the finding, so that a restart needs no resolver and no
//! `--initial-cluster`. The finding holds only for the same advertised URLs: a copy of the folder that
//! advertises others is still a member that has moved. It looks for its original at the saved URLs,
//! and where the folder last served, since the name may lead each machine to itself.

use std::{
    collections::BTreeSet,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::{Duration, Instant},
};

use prost::Message;
use tidewater_storage::{Disk, read_small_file, write_small_file};
use tidewater_wire::Url;

use crate::{
    NodeConfig,
    machine::{Identity, disk::whereabouts::Whereabouts},
};

const FILE: &str = "peer-url-aliases";
/// As in etcd. A new pod's name appears in DNS some seconds after the pod starts.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(30);
const LOOKUP_RETRY: Duration = Duration::from_secs(1);

#[derive(Message)]
struct Saved {
    #[prost(string, repeated, tag = "1")]
    advertised: Vec<String>,
    #[prost(string, repeated, tag = "2")]
    aliases: Vec<String>,
}

impl NodeConfig {
    /// Fills in [`Self::peer_url_aliases`] for a new data folder. It blocks on the resolver, but only if
    /// `--initial-cluster` lists this node at URLs other than the advertised ones.
    pub fn resolve_peer_url_aliases(&mut self) {
        self.peer_url_aliases = self.look_up_aliases(LOOKUP_PATIENCE, Resolved::overlaps);
    }

    /// Fills in [`Self::peer_url_aliases`] for a start on `data`. Returns whether they are yet to be saved.
    pub(crate) fn find_peer_url_aliases(&mut self, data: &Arc<dyn Disk>) -> bool {
        let identity = Identity::load(data);
        // A damaged file costs only another look-up.
        let saved = read_small_file(data, FILE).ok().flatten();
        let saved = saved.and_then(|bytes| Saved::decode(&bytes[..]).ok());
        let saved = saved.unwrap_or_default();
        let is_away = |config: &Self| matches!(&identity, Ok(Some(it)) if !it.is_at_home(config));
        let served_at = Whereabouts::load(data).peer_urls;
        if !is_same_set(&served_at, &self.advertise_peer_urls, String::eq) {
            self.former_peer_urls = served_at;
        }
        if is_same_set(&saved.advertised, &self.advertise_peer_urls, String::eq) {
            self.peer_url_aliases = saved.aliases;
            if !is_away(self) {
                return false;
            }
            // A member update has replaced the saved URLs, and another member may have them now.
            self.peer_url_aliases.clear();
        } else if is_away(self) {
            self.former_peer_urls.extend(saved.advertised);
        }
        if self.differing_own_entry().is_none() {
            return false;
        }
        self.peer_url_aliases = match identity {
            Ok(None) => self.look_up_aliases(LOOKUP_PATIENCE, Resolved::overlaps),
            Ok(Some(identity)) if identity.is_at_home(self) => Vec::new(),
            // A used folder may be a clone, whose original runs at another address of the same name.
            _ => self.look_up_aliases(Duration::ZERO, Resolved::eq),
        };
        !self.peer_url_aliases.is_empty()
    }

    pub(crate) fn save_peer_url_aliases(&self, data: &Arc<dyn Disk>) {
        let saved = Saved {
            advertised: self.advertise_peer_urls.clone(),
            aliases: self.peer_url_aliases.clone(),
        };
        if let Err(error) = write_small_file(data, FILE, &saved.encode_to_vec()) {
            tracing::warn!(%error, "the next start must resolve this node's entry in --initial-cluster again");
        }
    }

    /// This node's URLs in `--initial-cluster`, unless they are the advertised ones.
    fn differing_own_entry(&self) -> Option<&[String]> {
        let (_, listed) = self
            .initial_cluster
            .iter()
            .find(|(name, _)| *name == self.name)?;
        (!is_same_set(listed, &self.advertise_peer_urls, String::eq)).then_some(listed)
    }

    fn look_up_aliases(
        &self,
        patience: Duration,
        matches: fn(&Resolved, &Resolved) -> bool,
    ) -> Vec<String> {
        let Some(listed) = self.differing_own_entry() else {
            return Vec::new();
        };
        let deadline = Instant::now() + patience;
        loop {
            match resolve(listed)
                .and_then(|listed| Ok((listed, resolve(&self.advertise_peer_urls)?)))
            {
                Ok((found, own)) if is_same_set(&found, &own, matches) => {
                    return listed.to_vec();
                }
                Ok(_) => return Vec::new(),
                Err(error) => {
                    tracing::warn!(%error, "cannot compare this node's peer URLs with its entry in --initial-cluster")
                }
            }
            if Instant::now() >= deadline {
                return Vec::new();
            }
            std::thread::sleep(LOOKUP_RETRY);
        }
    }
}

/// Where one URL leads.
#[derive(PartialEq)]
struct Resolved {
    tls: bool,
    addresses: BTreeSet<SocketAddr>,
}

impl Resolved {
    fn overlaps(&self, other: &Self) -> bool {
        self.tls == other.tls && !self.addresses.is_disjoint(&other.addresses)
    }
}

fn resolve(urls: &[String]) -> io::Result<Vec<Resolved>> {
    let resolve = |text: &String| {
        let url: Url = text.parse().map_err(io::Error::other)?;
        let found = (url.bare_host(), url.port).to_socket_addrs();
        let found = found.map_err(|error| io::Error::other(format!("{url}: {error}")))?;
        Ok(Resolved {
            tls: url.tls,
            addresses: found.collect(),
        })
    };
    urls.iter().map(resolve).collect()
}

fn is_same_set<T>(left: &[T], right: &[T], matches: fn(&T, &T) -> bool) -> bool {
    let covers = |all: &[T], by: &[T]| all.iter().all(|one| by.iter().any(|it| matches(one, it)));
    covers(left, right) && covers(right, left)
}
