//! Who may found a cluster.
//!
//! An empty folder looks the same at a first start, after a wipe, and before its volume is mounted,
//! which can happen to every member at once. So a founder on a network needs the operator's word.
//!
//! `tidewater init` gives that word once, as a marker in the data folder that the founding uses up.
//! `--initial-cluster-state new` gives it at every start. A restore or an import of one founder gives
//! it for all, since their cluster will not be empty.

use tidewater_storage::{StorageError, write_small_file};

use super::{Enrolment, Goal, Heard, founding};
use crate::{
    NodeConfig, StartError,
    machine::{disk::folders::Disks, tuning::Tuning},
};

const MARKER: &str = "may-found";

impl Enrolment {
    /// Makes a node that lacks the operator's word a founder, once one with its flags has data.
    pub(super) fn follow_restored_founder(
        &mut self,
        heard: &Heard,
        entropy: u64,
    ) -> Result<(), StorageError> {
        let mut restored = heard.contacts.iter().filter(|peer| peer.has_data);
        if self.needs_init
            && matches!(self.goal, Goal::Join { .. })
            && restored.any(|peer| peer.flags == founding::flags(&self.identity))
        {
            self.goal = founding::goal(&self.identity, false);
            self.name_log(entropy)?;
        }
        Ok(())
    }
}

/// Lets the node found a cluster on these folders, once. Fails unless they are unused.
pub fn init(disks: &Disks, config: &NodeConfig, entropy: u64) -> Result<(), StartError> {
    if !config.replica_of.is_empty() {
        return Err(StartError::Config(
            "a replica founds no cluster: just start it with `tidewater serve`".into(),
        ));
    }
    let _locks = [disks.data.lock()?, disks.log.lock()?];
    let as_founder = NodeConfig {
        cluster_state_existing: false,
        cluster_state_new: true,
        ..config.clone()
    };
    match Enrolment::open(disks.clone(), &as_founder, &Tuning::default(), entropy)?.goal {
        Goal::Found {
            has_data: false, ..
        } => Ok(write_small_file(&disks.data, MARKER, &[])?),
        _ => Err(StartError::NotEmpty(config.data_dir.display().to_string())),
    }
}

pub(super) fn is_marked(disks: &Disks) -> Result<bool, StorageError> {
    Ok(disks.data.list()?.iter().any(|name| name == MARKER))
}

/// Call it once the node belongs to a cluster, whether it founded or joined that.
pub(super) fn use_up(disks: &Disks) -> Result<(), StorageError> {
    if is_marked(disks)? {
        disks.data.remove(MARKER)?;
        disks.data.sync_folder()?;
    }
    Ok(())
}
