//! From whatever is on the disk to a node that may start.
//!
//! | What is found | With peers | As the only voter | Test in `tests/cluster/recovery.rs` |
//! |---|---|---|---|
//! | Nothing | Asks who it is; catches up before it votes | Founds a cluster | `a_wiped_member_rejoins` |
//! | A checkpoint and the log after it | Replays | Replays | `every_node_restarts_from_its_disk` |
//! | An old copy of that | Consensus notices, and it catches up | Cannot be known | `a_rolled_back_member_catches_up` |
//! | A torn last write | Drops it | Drops it | storage's own tests |
//! | A checkpoint ahead of the log | Continues from the checkpoint | The same | the simulator |
//! | A damaged log | Keeps what comes before; catches up before it votes | Stops | `a_damaged_log_is_repaired` |
//! | A damaged or missing checkpoint | Sets it aside; replays, or fetches a snapshot before it votes | Stops | `a_damaged_checkpoint_is_repaired` |
//! | Damaged or missing history | Fetches it in the background | Stops | `lost_history_is_fetched_from_peers` |
//! | A damaged identity | Asks who it is | Stops | `a_damaged_identity_is_asked_for_again` |
//! | A mark that it diverged | Drops its state and history, and fetches both | - | `a_diverged_member_stops_and_is_repaired` |
//! | Another process's lock | Stops | Stops | `a_second_node_on_the_folder_is_refused` |
//!
//! A node that stops has changed nothing.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_consensus::{HardState, Recovered};
use tidewater_state::State;
use tidewater_storage::{Disk, History, Log, StorageError};
use tidewater_wire::LogIndex;

use super::{
    Identity, Image, Point, Store, Tuning, log,
    shelf::{Base, Shelf},
    store::Notes,
};
use crate::{Fatal, StartError};

pub(crate) const LOG_FOLDER: &str = "log";
pub(crate) const CHECKPOINT_FOLDER: &str = "checkpoints";
pub(crate) const HISTORY_FOLDER: &str = "history";

#[derive(Clone)]
pub struct Disks {
    pub data: Arc<dyn Disk>,
    pub log: Arc<dyn Disk>,
}

impl Disks {
    /// Keeps the log inside the data folder.
    pub fn new(data: Arc<dyn Disk>) -> Result<Self, StorageError> {
        Ok(Self {
            log: data.folder(LOG_FOLDER)?,
            data,
        })
    }
}

pub struct Recovery {
    pub store: Arc<Store>,
    pub log: Log,
    /// For [`Core::new`](tidewater_consensus::Core::new), which replays the log.
    pub recovered: Recovered,
}

/// Opens a node's folders, which the caller has locked. `choose` is called if they do not say who
/// the node is; see [`Identity::choose`].
pub fn recover(
    disks: Disks,
    tuning: Tuning,
    choose: impl FnOnce() -> Result<Identity, StartError>,
) -> Result<Recovery, StartError> {
    let shelf = Shelf::open(&disks.data)?;
    let history_folder = disks.data.folder(HISTORY_FOLDER)?;
    let saved = match Identity::load(&disks.data) {
        Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => {
            tracing::warn!(%damage, "working out this node's identity again");
            None
        }
        loaded => loaded?,
    };
    let mut identity = saved.clone().map_or_else(choose, Ok)?;
    if identity.diverged {
        tracing::warn!("dropping the diverged state and its history");
        shelf.set_aside()?;
        for name in history_folder.list()? {
            history_folder.remove(&name)?;
        }
        history_folder.sync_folder()?;
        identity.diverged = false;
    }

    let (Image { point, state }, base) = load_state(&shelf, &mut identity, &tuning)?;
    let mut log = open_log(&disks, &identity, &tuning)?;
    let applied = point.position;
    // The log is written before the identity, so only a first start finds it blank.
    let blank = log::hard_state(&log) == HardState::default();
    let state_missing = log.base().index > applied.index;
    if saved.is_none() && (applied.index > LogIndex(0) || log.last().index > LogIndex(0)) {
        tolerate(&identity, "the identity file is damaged or missing")?;
    }
    if saved.is_some() && blank {
        tolerate(&identity, "the log is missing")?;
    }
    if state_missing {
        tolerate(&identity, "the checkpoint that the log follows is missing")?;
    }
    if blank || state_missing {
        let mut stored = log.hard_state().clone();
        stored.lost_entries = true;
        log.set_hard_state(stored);
        log.sync()?;
    }

    let history = History::open(
        history_folder,
        tuning.history,
        state.revision(),
        state.compact_revision(),
    )?;
    if saved.as_ref() != Some(&identity) {
        identity.save(&disks.data)?;
    }

    let recovered = for_consensus(&log, &identity, &point)?;
    let notes = Notes {
        applied: applied.index,
        work: point.work,
        membership: identity.membership.clone(),
        hashes: [state.hash()].into(),
        checkpointed: applied.index,
        checkpoint_bytes: base.as_ref().map_or(0, Base::total_bytes),
        snapshot_served: None,
        history_is_lent: false,
    };
    let store = Arc::new(Store {
        id: identity.id,
        cluster: identity.cluster,
        tuning,
        point: Mutex::new(point),
        auth: Arc::new(state.auth().clone()).into(),
        state: RwLock::new(state),
        saved_identity: Mutex::new(identity),
        notes: Mutex::new(notes),
        history: Arc::new(history),
        log: log.reader(),
        shelf,
        deletions: Mutex::default(),
        loaded_base: Mutex::new(base),
        disks,
        short_of_space: false.into(),
    });
    Ok(Recovery {
        store,
        log,
        recovered,
    })
}

/// Goes on after a loss only if there is a peer to make it good.
fn tolerate(identity: &Identity, loss: impl ToString) -> Result<(), Fatal> {
    let loss = loss.to_string();
    if identity.is_alone() {
        return Err(Fatal::NoPeerToRepair(loss));
    }
    tracing::warn!(loss, "repairing this node from its peers");
    Ok(())
}

/// The newest checkpoint, or else the state before the first entry.
fn load_state(
    shelf: &Shelf,
    identity: &mut Identity,
    tuning: &Tuning,
) -> Result<(Image, Option<Base>), StartError> {
    match shelf.load(tuning.load_threads) {
        Ok(Some((image, base))) => {
            if image.point.cluster != identity.cluster {
                return Err(StartError::Config(format!(
                    "the data folder holds a checkpoint of cluster {}, and its identity file is \
                     damaged, missing or of cluster {}",
                    image.point.cluster, identity.cluster
                )));
            }
            if image.point.membership.version > identity.membership.version {
                identity.membership = image.point.membership.clone();
            }
            return Ok((image, Some(base)));
        }
        Ok(None) => {}
        Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => {
            tolerate(identity, damage)?;
            shelf.set_aside()?;
        }
        Err(error) => return Err(error.into()),
    }
    let point = Point {
        cluster: identity.cluster,
        membership: identity.membership.clone(),
        ..Point::default()
    };
    Ok((
        Image {
            point,
            state: State::new(identity.cluster.0),
        },
        None,
    ))
}

fn open_log(disks: &Disks, identity: &Identity, tuning: &Tuning) -> Result<Log, Fatal> {
    match Log::open(disks.log.clone(), tuning.log) {
        Err(damage @ StorageError::Damaged { .. }) => {
            tolerate(identity, damage)?;
            Ok(Log::salvage(disks.log.clone(), tuning.log)?)
        }
        opened => Ok(opened?),
    }
}

fn for_consensus(log: &Log, identity: &Identity, point: &Point) -> Result<Recovered, StorageError> {
    let (state, reader) = (log::hard_state(log), log.reader());
    let mut next = state
        .commit
        .max(point.position.index)
        .max(log.base().index)
        .next();
    let mut tail = Vec::new();
    while next <= log.last().index {
        tail.extend(log::read(&reader, next, log.last().index, usize::MAX)?);
        next = tail
            .last()
            .expect("the log holds these entries")
            .index
            .next();
    }
    Ok(Recovered {
        state,
        applied: point.position,
        membership: identity.membership.clone(),
        first: log.base().index.next(),
        terms: log::term_ends(&reader),
        tail,
        may_found: identity.founder,
    })
}
