//! Exchanges the old cluster's files for the successor's. Each function can be repeated after a crash.

use std::{io::ErrorKind, sync::Arc};

use prost::Message;
use tidewater_consensus::{FORMAT, Member, Membership};
use tidewater_storage::{Disk, Log, Position, StorageError};
use tidewater_wire::{Ancestry, ClusterId, NodeId};

use super::record::{Plan, Record};
use crate::{
    Fatal,
    machine::{
        Description, Disks, Identity, Tuning,
        checkpoint::{files::CheckpointStore, image::FIRST_ENTRY},
        commit::withdrawals,
        disk::{
            folders::{CHECKPOINT_FOLDER, DELTA_FOLDER, HISTORY_FOLDER, LOG_FOLDER, MOVES_FILE},
            identity,
            log_identity::{self, LogIdentity, LogOwner},
            log_reach, whereabouts,
        },
        history::dates::DATES_FILE,
    },
};

/// The folder, inside that of checkpoints, where the founder writes the successor's checkpoint.
pub(super) const STAGING_FOLDER: &str = "takeover";

/// The files at the top of the data folder that belong to one cluster.
const CLUSTER_FILES: [&str; 7] = [
    identity::FILE,
    MOVES_FILE,
    log_reach::FILE,
    log_reach::CHANGE_FILE,
    DATES_FILE,
    withdrawals::FILE,
    whereabouts::FILE,
];

/// Removes the founder's old log and index. Its runs and its history become the successor's.
pub(super) fn remove_replaced(disks: &Disks) -> Result<(), StorageError> {
    CheckpointStore::open(&disks.data)?.remove_indexes()?;
    disks.data.folder(DELTA_FOLDER)?.sync_folder()?;
    disks.data.folder(CHECKPOINT_FOLDER)?.sync_folder()?;
    disks.mark_log_closed()?;
    remove_files(&disks.data, cluster_files(disks)?)
}

/// Puts the staged files in place, with a new log and an identity whose only voter is the founder.
pub(super) fn install_staged(
    disks: &Disks,
    tuning: &Tuning,
    record: &Record,
    mut entropy: impl FnMut() -> u64,
) -> Result<(), Fatal> {
    let checkpoints = disks.data.folder(CHECKPOINT_FOLDER)?;
    let staging = checkpoints.folder(STAGING_FOLDER)?;
    for file in staging.list()? {
        checkpoints.rename(&format!("{STAGING_FOLDER}/{file}"), &file)?;
    }
    checkpoints.sync_folder()?;
    staging.sync_folder()?;

    let (plan, incarnation) = (&record.plan, NodeId(entropy().max(1)));
    let seats = plan.survivors.iter().map(|survivor| {
        let (id, joins) = (NodeId(survivor.id), survivor.id != plan.founder);
        let seat = Member {
            id,
            peer_urls: survivor.peer_urls.clone(),
            learner: joins,
            awaits_vote: joins,
        };
        (if joins { id } else { incarnation }, seat)
    });
    let mut identity = Identity {
        cluster: plan.successor(),
        id: NodeId(plan.founder),
        name: record.own.name.clone(),
        token: Description::decode(&record.description)?.identity.token,
        membership: Membership {
            lineage: entropy().max(1),
            format: FORMAT,
            members: seats.collect(),
            ..descent(plan)
        },
        ..Identity::default()
    };
    // Or the first writes would be on this disk alone.
    identity.membership.await_founders();

    remove_files(&disks.log, log_files(disks)?)?;
    let owner = LogOwner::of(&identity, incarnation);
    LogIdentity::new(owner, &disks.log)?.save(&disks.log)?;
    let mut log = Log::open(disks.log.clone(), tuning.log)?;
    owner.write_to(&mut log)?;
    log.reset(Position {
        term: FIRST_ENTRY.term,
        index: FIRST_ENTRY.index,
    });
    log.sync()?;
    Ok(identity.save(&disks.data)?)
}

/// A membership that says only where the successor came from.
pub(super) fn descent(plan: &Plan) -> Membership {
    Membership {
        ancestry: Some(Ancestry {
            predecessor: ClusterId(plan.predecessor),
            generation: plan.generation(),
        }),
        notice: (plan.notice()).map_or_else(Default::default, |it| it.encode_to_vec().into()),
        ..Membership::default()
    }
}

/// The folders whose files belong to one cluster.
const CLUSTER_FOLDERS: [&str; 4] = [CHECKPOINT_FOLDER, DELTA_FOLDER, HISTORY_FOLDER, LOG_FOLDER];

fn aside_of(cluster: u64) -> String {
    format!("superseded-{}", ClusterId(cluster))
}

/// Moves a survivor's files of `cluster` into `superseded-ID`, which `backup --from-data-dir` can read.
/// A log in a `--wal-dir` goes into a folder of that name there, as do the files of any other mount.
pub(super) fn set_aside(disks: &Disks, cluster: u64) -> Result<(), StorageError> {
    let aside = aside_of(cluster);
    disks.mark_log_closed()?;
    for name in CLUSTER_FOLDERS {
        let source = disks.data.folder(name)?;
        let target = disks.data.folder(&aside)?.folder(name)?;
        source.sync_folder()?;
        for file in source.list()? {
            let path = format!("{name}/{file}");
            match disks.data.rename(&path, &format!("{aside}/{path}")) {
                Err(StorageError::Io(_, error)) if error.kind() == ErrorKind::CrossesDevices => {
                    move_into(&source, &aside, &file)?;
                }
                moved => moved?,
            }
        }
        [&target, &disks.data, &source]
            .into_iter()
            .try_for_each(|folder| folder.sync_folder())?;
    }
    for (source, files) in [
        (&disks.log, log_files(disks)?),
        (&disks.data, cluster_files(disks)?),
    ] {
        source.sync_folder()?;
        for file in files {
            move_into(source, &aside, &file)?;
        }
        source.sync_folder()?;
    }
    Ok(())
}

fn move_into(folder: &Arc<dyn Disk>, inner: &str, file: &str) -> Result<(), StorageError> {
    let target = folder.folder(inner)?;
    folder.rename(file, &format!("{inner}/{file}"))?;
    target.sync_folder()
}

/// Moves every file of `inner` up into `folder`.
fn move_out_of(folder: &Arc<dyn Disk>, inner: &str) -> Result<(), StorageError> {
    let source = folder.folder(inner)?;
    for file in source.list()? {
        folder.rename(&format!("{inner}/{file}"), &file)?;
    }
    folder.sync_folder()?;
    source.sync_folder()
}

/// Whether the files that a survivor has set aside for `plan` are still there.
pub(super) fn has_old_files(disks: &Disks, plan: &Plan) -> Result<bool, StorageError> {
    let path = format!("{}/{}", aside_of(plan.predecessor), identity::FILE);
    match disks.data.open(&path) {
        Err(StorageError::NotFound(_)) => Ok(false),
        opened => opened.map(|_| true),
    }
}

/// Undoes [`set_aside`].
pub(super) fn put_back(disks: &Disks, cluster: u64) -> Result<(), StorageError> {
    let aside = aside_of(cluster);
    for name in CLUSTER_FOLDERS {
        let source = disks.data.folder(&aside)?.folder(name)?;
        let target = disks.data.folder(name)?;
        for file in source.list()? {
            let path = format!("{name}/{file}");
            disks.data.rename(&format!("{aside}/{path}"), &path)?;
        }
        [&target, &disks.data, &source]
            .into_iter()
            .try_for_each(|folder| folder.sync_folder())?;
        move_out_of(&target, &aside)?;
    }
    move_out_of(&disks.log, &aside)?;
    move_out_of(&disks.data, &aside)
}

/// The node's own files in the log's folder. A `--wal-dir` may hold the operator's too.
fn log_files(disks: &Disks) -> Result<Vec<String>, StorageError> {
    let notes = [log_identity::FILE, log_identity::WITNESS, MOVES_FILE];
    let mut files = disks.log.list()?;
    files.retain(|file| Log::owns_file(file) || notes.contains(&file.as_str()));
    Ok(files)
}

fn cluster_files(disks: &Disks) -> Result<Vec<String>, StorageError> {
    let mut files = disks.data.list()?;
    files
        .retain(|file| CLUSTER_FILES.contains(&file.as_str()) || log_reach::is_spare_or_mark(file));
    Ok(files)
}

pub(super) fn remove_files(folder: &Arc<dyn Disk>, files: Vec<String>) -> Result<(), StorageError> {
    files.iter().try_for_each(|file| folder.remove(file))?;
    folder.sync_folder()
}

#[cfg(test)]
mod tests {
    use tidewater_storage::{MemDisk, write_small_file};

    use super::*;

    #[test]
    fn files_are_set_aside_and_put_back_whenever_the_power_fails() {
        for steps in 0..150 {
            let memory = MemDisk::new();
            let disks = || Disks::new(memory.disk()).unwrap();
            for name in CLUSTER_FOLDERS {
                write_small_file(&disks().data.folder(name).unwrap(), "file", b"old").unwrap();
            }
            write_small_file(&disks().data, identity::FILE, b"old").unwrap();
            let before = memory.files();
            for step in [set_aside, put_back] {
                let interrupted = disks();
                memory.crash_after(Some(steps));
                let outcome = step(&interrupted, 7);
                memory.power_loss(steps);
                memory.crash_after(None);
                outcome.or_else(|_| step(&disks(), 7)).unwrap();
            }
            assert_eq!(memory.files(), before, "after {steps} steps");
        }
    }
}
