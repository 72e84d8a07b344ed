//! A log and a data folder on different disks, of which one alone may go back in time.
//!
//! | What goes back | How | What is done about it |
//! |---|---|---|
//! | The log | Its disk is rolled back in place, or an old copy is put there | The data folder notes how far the log has been synced, which shows it |
//! | The log | A copy is put there after a crash, when that note may be behind | A sole voter takes the copy only on the operator's word |
//! | Both | An old copy is written over their files | The data folder's note is no longer in its own file, so the log counts as a copy that may be old |
//! | The data folder | The node ran on a bare mount point, and the volume is then mounted | Meanwhile the log keeps what that volume's checkpoint needs |

use tidewater_consensus::Recovered;
use tidewater_storage::{DamagedLog, Log, StorageError};

use crate::{
    Fatal, StartError,
    machine::{
        disk::{
            folders::Disks,
            identity::Identity,
            log_identity::LogOwner,
            log_in_use,
            log_reach::{LogReach, is_note_copied},
        },
        store::Store,
        tuning::Tuning,
    },
};

pub(crate) const GONE_BACK: &str =
    "the log has gone back in time: the data folder has seen it longer";

/// Whether the data folder has seen this log longer than it is.
pub(super) fn is_rolled_back(
    disks: &Disks,
    log: &Log,
    identity: &Identity,
) -> Result<bool, StorageError> {
    let incarnation = LogOwner::in_frames(log).map_or(identity.id, |names| names.incarnation);
    let noted = LogReach::noted(&disks.data, incarnation)?;
    Ok(noted.shows_rollback(log.hard_state().term, log.last()))
}

/// Whether the data folder has a log of its own that went further than the one that was named.
pub(super) fn has_later_log(
    disks: &Disks,
    named: &DamagedLog,
    tuning: &Tuning,
) -> Result<bool, StorageError> {
    if disks.is_log_inside()? {
        return Ok(false);
    }
    let inner = DamagedLog::open(Disks::new(disks.data.clone())?.log, tuning.log)?;
    let cluster =
        |log: &DamagedLog| LogOwner::in_state(log.hard_state()).map(|it| (it.cluster, it.lineage));
    let reach = |log: &DamagedLog| (log.hard_state().term, log.hard_state().commit);
    Ok(cluster(&inner) == cluster(named) && reach(&inner) > reach(named))
}

/// Refuses a sole voter's log that is, or may be, older than the one that it last ran with. It writes
/// nothing, so that the right log still starts afterwards.
pub(super) fn check_sole_log(
    disks: &Disks,
    log: &Log,
    identity: &Identity,
    is_copy: bool,
    tuning: &Tuning,
) -> Result<(), StartError> {
    if is_rolled_back(disks, log, identity)? {
        return Err(Fatal::NoPeerToRepair(GONE_BACK.into()).into());
    }
    if is_copy && disks.has_crashed_with_another_log()? {
        return Err(StartError::Config(format!(
            "the log is a copy, and the node did not stop cleanly, so the copy may lack its last \
             writes: put the original log back. If the copy was made after the node had ended, \
             delete the file `{}` in the data folder and start again",
            log_in_use::FILE
        )));
    }
    if is_copy
        && has_later_log(
            disks,
            &DamagedLog::open(disks.log.clone(), tuning.log)?,
            tuning,
        )?
    {
        return Err(StartError::Config(
            "the log is a copy that ends before the data folder's own `log/`: copy that again"
                .into(),
        ));
    }
    Ok(())
}

/// Sets up what the table above needs. A log that was rolled back is as doubtful as a copy.
pub(super) fn weigh_folders(
    store: &Store,
    log: &Log,
    recovered: &mut Recovered,
) -> Result<(), Fatal> {
    let identity = store.identity();
    store.log_holds.hold_whole_log(identity.provisional);
    store.log_facts.record_sync(LogReach::of(log));
    let (data, term) = (&store.disks.data, log.hard_state().term);
    if !identity.replica
        && !recovered.copied
        && LogReach::noted(data, store.id)?.shows_rollback(term, log.last())
    {
        tracing::warn!("{GONE_BACK}, so a bare majority's word will not do");
        recovered.copied = true;
        // Half repaired, this log could reach the note. Consensus syncs the doubt before any entry. It
        // stays with this log, so that the right one can still be put back.
        recovered.survey_state.note_rolled_back();
    }
    if !identity.replica && store.disks.data.birthmark()?.born == 0 {
        tracing::warn!(
            "this file system gives files no birth time or generation: an old copy may pass for \
             the original, and a reboot that changes inode numbers may pass for a copy"
        );
    }
    if !identity.replica && !recovered.copied && is_note_copied(data, store.id)? {
        tracing::warn!("the data folder is a copy, so the log may be an old one too");
        recovered.copied = true;
    }
    store.log_facts.set_may_be_old(recovered.copied);
    let is_marked = recovered.copied
        || store.log_facts.is_unproven_copy()
        || identity.incomplete
        || identity.may_be_incomplete;
    store.log_facts.set_marked_as_behind(is_marked);
    Ok(())
}
