//! Reads the state out of a stopped node's folders, for when the majority is gone for good.

use tidewater_consensus::{Committed, Origin};
use tidewater_storage::Log;

use super::{Applier, Disks, Identity, Image, Recovery, Tuning, log, recover, shelf::Shelf};
use crate::{Fatal, StartError};

const READ_BYTES: usize = 8 << 20;

/// Applies the whole log, and not only what the node knew to be committed: the rest may well have
/// been acknowledged by others, and none of it was refused. So the result can seed a new cluster,
/// but must never be served as the old one.
pub fn salvage(disks: Disks) -> Result<Image, StartError> {
    let _locks = [disks.data.lock()?, disks.log.lock()?];
    let tuning = Tuning::default();
    let unusable = |reason: &str| StartError::Config(format!("the data folder {reason}"));
    // Recovery drops what is damaged and counts on peers. Here there are none, so look first.
    let identity = Identity::load(&disks.data)?.ok_or_else(|| unusable("belongs to no node"))?;
    if identity.diverged {
        return Err(unusable("was found to differ from the other members'"));
    }
    let checkpoint = Shelf::open(&disks.data)?.load(tuning.load_threads)?;
    let covered = checkpoint.map(|(image, _)| image.point.position.index);
    let log = Log::open(disks.log.clone(), tuning.log)?;
    if log.hard_state().term.0 == 0 || log.base().index > covered.unwrap_or_default() {
        return Err(unusable("lacks its log or its checkpoint"));
    }
    drop(log);

    let Recovery { store, log, .. } = recover(disks, tuning, || Ok(identity))?;
    let applier = Applier::new(store.clone(), Origin::default());
    let last = log.last().index;
    while store.applied() < last {
        for entry in log::read(&store.log, store.applied().next(), last, READ_BYTES)? {
            let entry = Committed::decode(&entry)
                .map_err(|error| Fatal::unreadable(format!("log entry {}", entry.index), error))?;
            applier.apply(entry, &mut Vec::new(), Default::default)?;
        }
    }
    Ok(store.capture())
}
