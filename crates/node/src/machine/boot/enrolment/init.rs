//! Who may found a cluster.
//!
//! An empty folder looks the same at a first start and after a wipe. Several founders protect each
//! other, since all must be empty. A lone founder has no such witness: if its cluster has grown and
//! nobody reaches it, it would serve an empty store beside the others. So a lone founder that other
//! machines can reach needs the operator's word.
//!
//! `tidewater init` gives that word once, as a marker in the data folder that the founding uses up.
//! `--initial-cluster-state new` gives it at every start.

use tidewater_storage::{StorageError, write_small_file};

use super::{Enrolment, Goal};
use crate::{
    NodeConfig, StartError,
    machine::{disk::folders::Disks, tuning::Tuning},
};

const MARKER: &str = "may-found";

pub(super) const NOT_INITIALISED: &str = "this node is empty, and no cluster has dialled it as a \
    member. If it is one, let its peers reach it, or add one of them to --initial-cluster. To found \
    a new cluster instead, stop it and run `tidewater init` once, with the same flags";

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
