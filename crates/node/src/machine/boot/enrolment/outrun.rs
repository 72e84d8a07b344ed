//! Starting on an *outrun* log: one that ends before a checkpoint which a build of format 1 or 2
//! may have written, or before the data folder's note of the log's reach. After a
//! crash that note may be behind, so any copy of the log alone counts as outrun.
//!
//! Those builds did not record a move to `--wal-dir`. So the log is either *late*, because the node
//! crashed while its log disk lagged, or a *leftover* of a move, which lacks acknowledged writes.
//! One folder cannot tell which. But a checkpoint's entry is committed, so late logs are a minority.
//! An old copy lacks acknowledged writes as a leftover does, and its original may still exist.
//!
//! | The other voters answer | The node |
//! |---|---|
//! | A majority has whole logs that are no copies | Becomes a new incarnation, since they can do without it |
//! | Whole logs are in every majority | Keeps its incarnation |
//! | It makes a majority with whole logs, and no other log is in doubt | Keeps its incarnation: the survey at each start allows for one old disk |
//! | Anything less | Waits and changes nothing, so that it can be started with the right log |

use tidewater_consensus::Membership;
use tidewater_storage::{DamagedLog, StorageError};
use tidewater_wire::NodeId;

use super::Tenure;
use crate::{
    Fatal,
    machine::{
        boot::split_disks::has_later_log,
        checkpoint::files::CheckpointStore,
        disk::{folders::Disks, identity::Identity, log_reach::LogReach},
        protocol::description::{Description, Stage},
        tuning::Tuning,
    },
};

pub(super) const BEFORE_CHECKPOINT: &str = "the log ends before the checkpoint: if this node last \
    ran with --wal-dir, start it with that flag";
pub(super) const OLD_COPY: &str = "the log is a copy that may be old: stop this node, copy the \
    original again, and delete any file `log-in-use` in the data folder";
pub(super) const ROLLED_BACK: &str = "the log has gone back in time, since the data folder has seen \
    it longer: if a newer one exists, stop this node and put that back";

/// Whether a member that has peers to ask has an outrun log. Damage is left to recovery.
/// `copy_of` is the log's incarnation, if the log is a copy.
pub(super) fn is_outrun(
    disks: &Disks,
    identity: &Identity,
    copy_of: Option<NodeId>,
    tuning: &Tuning,
) -> Result<bool, Fatal> {
    if identity.replica || identity.is_alone() {
        return Ok(false);
    }
    if let Some(incarnation) = copy_of
        && may_be_old_copy(disks, incarnation, tuning)?
    {
        return Ok(true);
    }
    ends_before_old_checkpoint(disks, identity.membership.format, tuning)
}

fn may_be_old_copy(disks: &Disks, incarnation: NodeId, tuning: &Tuning) -> Result<bool, Fatal> {
    if disks.has_crashed_with_another_log()? {
        return Ok(true);
    }
    let log = DamagedLog::open(disks.log.clone(), tuning.log)?;
    let noted = LogReach::noted(&disks.data, incarnation)?;
    let is_short = noted.shows_rollback(log.hard_state().term, log.last())
        || has_later_log(disks, &log, tuning)?;
    Ok(is_short && !log.tail_is_lost())
}

fn ends_before_old_checkpoint(disks: &Disks, format: u8, tuning: &Tuning) -> Result<bool, Fatal> {
    // An ordinary start must not read its log twice.
    if !disks.may_have_moved_unrecorded(format)? {
        return Ok(false);
    }
    let point = match CheckpointStore::open(&disks.data)?.point() {
        Ok(Some(point)) => point,
        Ok(None) | Err(Fatal::Storage(StorageError::Damaged { .. })) => return Ok(false),
        Err(error) => return Err(error),
    };
    let log = DamagedLog::open(disks.log.clone(), tuning.log)?;
    let is_outrun = disks.is_log_outrun(log.last().index, point.position.index, format)?;
    Ok(is_outrun && !log.tail_is_lost())
}

/// Applies the table above to a log that would otherwise have `tenure`. The error says what the node
/// waits for.
pub(super) fn judge<'a>(
    tenure: Tenure,
    own: NodeId,
    membership: &Membership,
    answer_of: impl Fn(NodeId) -> Option<&'a Description>,
    has_listened: bool,
) -> Result<Tenure, String> {
    let others = membership.voters().filter(|voter| *voter != own);
    let (whole, in_doubt): (Vec<_>, Vec<_>) = others.filter_map(answer_of).partition(is_whole);
    let majority = membership.majority();
    // A copy waits for this incarnation's answer, or has given up its own vote on the strength of it.
    if whole.iter().filter(|peer| !peer.copied).count() >= majority {
        // A new incarnation cannot get its vote back in format 1.
        let may_end = membership.is_past_format_1();
        return Ok(if may_end { Tenure::Ended } else { tenure });
    }
    let meet_every_majority = whole.len() + majority > membership.voters().count();
    let is_the_only_doubt = in_doubt.is_empty() && whole.len() + 1 >= majority;
    if has_listened && (meet_every_majority || is_the_only_doubt) {
        return Ok(tenure);
    }
    Err(format!(
        "waits for more voters with whole logs; whole: {}, in doubt too: {}",
        whole.len(),
        in_doubt.len()
    ))
}

/// A build that does not say whether its log is whole counts only once it has a leader.
fn is_whole(peer: &&Description) -> bool {
    peer.has_whole_log || (peer.stage == Stage::Led && !peer.identity.incomplete)
}
