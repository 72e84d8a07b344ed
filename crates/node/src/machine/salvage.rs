//! Reads the state out of a stopped node's folders, for when the majority is gone for good.
//!
//! It changes nothing in them, so they may be read-only. Damage that costs nothing is passed over,
//! and any other is never passed over in silence.

use tidewater_consensus::{Committed, Membership, Origin};
use tidewater_storage::{DamagedLog, Overlay, StorageError};

use super::{
    Applier, Disks, Enrolled, Identity, Image, Recovery, Tuning, log, mend::position, recover,
    shelf::Shelf, stamp::Names,
};
use crate::{Fatal, StartError};

const READ_BYTES: usize = 8 << 20;
const NOT_CAUGHT_UP: &str = "it had yet to catch up after a loss";

pub struct Salvaged {
    pub image: Image,
    /// Why the image may lack writes that the node once held.
    pub loss: Option<String>,
}

/// Applies the whole log, and not only what the node knew to be committed: the rest may well have
/// been acknowledged by others, and none of it was refused. So the result can seed a new cluster,
/// but must never be served as the old one.
pub fn salvage(disks: Disks) -> Result<Image, StartError> {
    let Salvaged { image, loss } = salvage_what_is_intact(disks)?;
    match loss {
        None => Ok(image),
        Some(loss) => Err(unusable(&format!(
            "has lost writes, and is whole only up to revision {}: {loss}. Back up another \
             member's folder, or add --accept-loss to save that much",
            image.state.revision()
        ))),
    }
}

/// The same, as far as the log can be read without a hole.
pub fn salvage_what_is_intact(disks: Disks) -> Result<Salvaged, StartError> {
    let _locks = [disks.data.lock()?, disks.log.lock()?];
    let disks = Disks {
        data: Overlay::over(disks.data)?,
        log: Overlay::over(disks.log)?,
    };
    let tuning = Tuning::default();
    // Recovery counts on peers for what is damaged. Here there are none, so look first.
    let mut log = DamagedLog::open(disks.log.clone(), tuning.log)?;
    let loaded =
        Shelf::open(&disks.data)?.load_for_replay(log.indexes(), tuning.load_threads, true)?;
    let point = loaded.map(|loaded| loaded.image.point);
    let covered = point.as_ref().map(position).unwrap_or_default();
    let identity = match Identity::load(&disks.data) {
        // The state needs only the cluster's id, and the lineage that lease ids are drawn from.
        Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => {
            let names = Names::in_state(log.hard_state());
            let logged = names.map(|names| names.cluster);
            Identity {
                cluster: point.map(|point| point.cluster).or(logged).ok_or(damage)?,
                membership: Membership {
                    lineage: names.unwrap_or_default().lineage,
                    ..Membership::default()
                },
                ..Identity::default()
            }
        }
        loaded => loaded?.ok_or_else(|| unusable("belongs to no node"))?,
    };
    log.skip_to_checkpoint(covered);
    let loss = match log.damage() {
        Some(damage) if !log.is_whole() => Some(damage.to_string()),
        _ if log.hard_state().lost_entries => Some(NOT_CAUGHT_UP.into()),
        _ => None,
    };
    if log.damage().is_some() {
        if !log.is_whole() {
            log.give_up(covered);
        }
        log.rewrite()?;
    }
    let is_empty = log.hard_state().term.0 == 0 || (loss.is_some() && log.indexes().end().0 == 0);
    if (is_empty && covered.index.0 == 0) || *log.indexes().start() > covered.index {
        return Err(unusable("lacks its log or its checkpoint"));
    }
    let loss = loss.or(is_empty.then(|| "its log is missing".into()));

    let Recovery { store, log, .. } = recover(disks, tuning, Enrolled::as_found(identity))?;
    store.load_all()?;
    let applier = Applier::new(store.clone(), Origin::default());
    let last = log.last().index;
    while store.applied() < last {
        for entry in log::read(&store.log, store.applied().next(), last, READ_BYTES)? {
            let entry = Committed::decode(&entry)
                .map_err(|error| Fatal::unreadable(format!("log entry {}", entry.index), error))?;
            // Only the state is wanted, and nothing seals history here.
            let forget = || store.history.forget_recent();
            applier.apply(entry, &mut Vec::new(), Default::default, forget)?;
            forget();
        }
    }
    // Its vote shows that it had caught up, even if the identity file has yet to say so.
    let is_behind = store.identity().incomplete && !store.membership().is_voter(store.id);
    let loss = loss.or(is_behind.then(|| NOT_CAUGHT_UP.into()));
    let image = store.capture();
    Ok(Salvaged { image, loss })
}

fn unusable(reason: &str) -> StartError {
    StartError::Config(format!("the data folder {reason}"))
}
