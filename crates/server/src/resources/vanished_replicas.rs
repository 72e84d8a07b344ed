//! The replicas that have lately left the topology.
//!
//! The topology drops a replica within seconds of its falling silent. One that is only paused or cut
//! off still has its clients, and an operator who looks for those must be told of it. The list is kept
//! in the data folder too, or a restart would forget those that were silent at the time.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::mpsc,
    time::{Duration, Instant},
};

use crate::backend::Backend;
use parking_lot::Mutex;
use prost::Message;
use tidewater_node::Listing;
use tidewater_storage::{RealDisk, StorageError, read_small_file, write_small_file};
use tokio::time::sleep;

/// A listing lasts for longer than this, so none is missed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const REMEMBERED_FOR: Duration = Duration::from_secs(600);
const FILE: &str = "replicas";
const RETRY_AFTER: Duration = Duration::from_secs(10);

#[derive(PartialEq, Message)]
struct Saved {
    /// By member id, with only what does not change.
    #[prost(message, repeated, tag = "1")]
    replicas: Vec<Listing>,
}

/// Each replica by its member id, with when it was last listed.
#[derive(Default)]
pub(crate) struct SeenReplicas(Mutex<BTreeMap<u64, (Listing, Instant)>>);

fn load(folder: &Path) -> Result<Saved, StorageError> {
    let bytes = read_small_file(&RealDisk::read_only(folder)?, FILE)?;
    Ok(Saved::decode(&bytes.unwrap_or_default()[..]).unwrap_or_default())
}

fn keep_saved(folder: &Path, mut saved: Saved, lists: &mpsc::Receiver<Saved>) {
    for list in lists {
        if list == saved {
            continue;
        }
        let write = |disk| write_small_file(&disk, FILE, &list.encode_to_vec());
        match RealDisk::open(folder).and_then(write) {
            Ok(()) => saved = list,
            Err(error) => {
                tracing::debug!(%error, "cannot save which replicas are known");
                std::thread::sleep(RETRY_AFTER);
            }
        }
    }
}

impl SeenReplicas {
    /// Follows the topology, and keeps the list saved in `folder`. Never returns.
    pub async fn keep_looking(&self, backend: &dyn Backend, folder: PathBuf) {
        let saved = load(&folder).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read which replicas were known");
            Saved::default()
        });
        self.note(&saved.replicas, Instant::now());
        // A thread of its own, which a disk that hangs can keep for ever.
        let (lists, to_save) = mpsc::sync_channel(1);
        std::thread::spawn(move || keep_saved(&folder, saved, &to_save));
        loop {
            self.note(&backend.topology(), Instant::now());
            let _ = lists.try_send(self.to_save());
            sleep(LOOK_EVERY).await;
        }
    }

    fn note(&self, topology: &[Listing], now: Instant) {
        let mut seen = self.0.lock();
        seen.retain(|_, (_, at)| now - *at < REMEMBERED_FOR);
        for replica in topology.iter().filter(|listing| listing.is_replica) {
            seen.insert(replica.profile.member, (replica.clone(), now));
        }
    }

    fn to_save(&self) -> Saved {
        let bare = |(replica, _): &(Listing, Instant)| Listing {
            profile: replica.profile.clone(),
            is_replica: true,
            is_edge: replica.is_edge,
            ..Listing::default()
        };
        Saved {
            replicas: self.0.lock().values().map(bare).collect(),
        }
    }

    pub fn missing_from(&self, topology: &[Listing]) -> Vec<Listing> {
        let is_listed = |id: u64| topology.iter().any(|listing| listing.profile.member == id);
        let seen = self.0.lock();
        let missing = seen.iter().filter(|(id, _)| !is_listed(**id));
        missing.map(|(_, (replica, _))| replica.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_missed_for_a_while() {
        let (seen, began) = (SeenReplicas::default(), Instant::now());
        let topology = [Listing {
            is_replica: true,
            ..Listing::default()
        }];
        seen.note(&topology, began);
        assert!(seen.missing_from(&topology).is_empty());
        seen.note(&[], began + REMEMBERED_FOR / 2);
        assert_eq!(seen.missing_from(&[]), topology);
        seen.note(&[], began + REMEMBERED_FOR);
        assert!(seen.missing_from(&[]).is_empty());
    }
}
