//! From a backup to a data folder, without ever reusing a revision or a fencing token.
//!
//! A backup knows nothing of the *lost period*, between its making and the end of its cluster.
//! Clients still hold revisions, tokens and locks from then. So:
//!
//! - **The revision jumps to the [time of the restore](crate::epoch).** A fixed step would not
//!   do: restoring one backup twice would hand out the same revisions twice.
//! - **Everything before the jump is compacted**, so an old watch fails instead of missing changes.
//! - **Every session [ends](crate::sessions).**

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use tidewater_node::{BackupContents, BackupHeader, Founding, NodeConfig, read_backup};
use tidewater_state::{Beginning, Builder, State};
use tidewater_storage::Gap;
use tidewater_wire::Revision;

use crate::{
    Contents, Error, Founded, METHOD, derive_number,
    epoch::{self, since_1970},
    progress::{Progress, Stage},
    sessions,
    source::{Kind, Source},
    write_state,
};

/// What the operator decides. It must be the same on every member.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// When the restore began, in seconds since 1970. A cluster of one may leave it out.
    pub epoch: Option<u64>,
    /// New revisions are above this one, whatever the clock says.
    pub min_revision: Option<Revision>,
    /// How long to grant nothing. By default the longest TTL that the backup knows of, or what is
    /// left of its own hold, and at least a minute.
    pub hold_grants: Option<Duration>,
    /// Let the old holders renew their leases. Safe only if none of them takes locks.
    pub keep_lease_ids: bool,
    /// The clock of the node that made the backup was ahead, and this machine's is right.
    pub ignore_backup_date: bool,
    /// Whether the old cluster is to be left alone.
    pub is_rehearsal: bool,
    /// The operator has seen to the original cluster, where the restore cannot stop it.
    pub is_original_stopped: bool,
}

/// A backup that was read to its end and found sound.
#[derive(Clone, Copy, Debug)]
pub struct Verified {
    pub header: BackupHeader,
    pub contents: Contents,
}

/// Loads a backup just as [`restore`] would, and writes nothing.
pub fn verify(path: &Path, now: SystemTime, progress: Progress) -> Result<Verified, Error> {
    verify_contents(&load(&open(path)?, progress)?, now)
}

/// [`verify`] for a backup that is in memory.
pub fn verify_contents(backup: &BackupContents, now: SystemTime) -> Result<Verified, Error> {
    let soon = since_1970(now) + epoch::CLOCK_SKEW;
    (backup.state.inheritance()).settle(soon, None, Some(Duration::ZERO))?;
    check_date(soon, &backup.state, backup.header)?;
    Ok(Verified {
        header: backup.header,
        contents: Contents::of(&backup.state),
    })
}

/// Makes `config.data_dir` from a backup, as a member of a new cluster.
pub fn restore(
    path: &Path,
    config: &NodeConfig,
    options: RestoreOptions,
    now: SystemTime,
    progress: Progress,
) -> Result<Founded, Error> {
    let source = open(path)?;
    let load = || load(&source, progress);
    restore_with(&source.checksum, load, config, options, now, progress)
}

/// [`restore`] for a backup that is in memory.
pub fn restore_contents(
    backup: BackupContents,
    config: &NodeConfig,
    options: RestoreOptions,
    now: SystemTime,
    progress: Progress,
) -> Result<Founded, Error> {
    let BackupContents { header, state } = &backup;
    let index = header.position.unwrap_or_default().index;
    let seconds = since_1970(header.taken_at).as_secs();
    let fingerprint = [header.cluster.0, index.0, seconds, state.hash()].map(u64::to_le_bytes);
    restore_with(
        fingerprint.as_flattened(),
        || Ok(backup),
        config,
        options,
        now,
        progress,
    )
}

/// `fingerprint` must differ between any two backups.
fn restore_with(
    fingerprint: &[u8],
    load: impl FnOnce() -> Result<BackupContents, Error>,
    config: &NodeConfig,
    options: RestoreOptions,
    now: SystemTime,
    progress: Progress,
) -> Result<Founded, Error> {
    let epoch = epoch::agreed(options.epoch, config, now)?;
    let floor = epoch::floor(options.min_revision)?;
    let recipe = format!(
        "{epoch:?} {floor} {:?} {} {:?}",
        options.hold_grants, options.keep_lease_ids, options.is_rehearsal
    );
    let lineage = derive_number("restore", [fingerprint, recipe.as_bytes(), METHOD]);
    let founding = Founding::begin(config, lineage)?;
    let BackupContents { header, state } = load()?;
    let founding = founding.succeeding(
        &header,
        &state,
        epoch,
        options.is_rehearsal,
        options.is_original_stopped,
    )?;

    let Beginning { jump, hold } =
        (state.inheritance()).settle(epoch, Some(floor), options.hold_grants)?;
    if !options.ignore_backup_date && floor <= state.revision() {
        check_date(epoch, &state, header)?;
    }
    let mut builder = Builder::from(state.clone());
    builder.begin_epoch(jump);
    builder.date_epoch(epoch);
    builder.hold_grants(hold);
    if options.keep_lease_ids {
        builder.recreate_leased_keys(&state, |id| id);
    } else {
        sessions::end_all(&state, &mut builder, lineage);
    }
    drop(state);
    // One more, at which nothing changed, so that a watch from there misses nothing.
    let through = builder.revision().next();
    builder.compact_to(through);
    let after = through.previous();
    founding.add_history(Gap { after, through }, &[])?;
    write_state(founding, builder, progress)
}

/// Fails if the backup's date suggests that the clock's count at `epoch` is below revisions that were
/// used. One node's clock gave that date, so it never adds to the jump.
pub(crate) fn check_date(
    epoch: Duration,
    state: &State,
    header: BackupHeader,
) -> Result<(), Error> {
    let taken_at = since_1970(header.taken_at);
    if epoch < taken_at {
        return Err(Error::Unsafe(format!(
            "the epoch {} is earlier than the backup, so revisions could be reused: check this \
             machine's clock. If it is right, the backup's node had a fast clock: restore with \
             --ignore-backup-date",
            epoch.as_secs()
        )));
    }
    // The date is rounded down. A cluster starts a little ahead of its count, and no backup precedes it.
    let under_way = state.epoch_time().unwrap_or_default() + epoch::CLOCK_SKEW;
    let taken_by = under_way.max(taken_at + Duration::from_secs(1));
    if state.revision() > state.inheritance().count_at(taken_by) {
        return Err(Error::Unsafe(format!(
            "by the backup's date, its revision {} had outrun the clock's count, so revisions could \
             be reused: restore with a --min-revision above any that clients have seen. If the \
             backup's node had a slow clock, restore with --ignore-backup-date",
            state.revision()
        )));
    }
    Ok(())
}

fn open(path: &Path) -> Result<Source, Error> {
    let source = Source::open(path)?;
    if source.kind == Kind::Snapshot {
        return Err(Error::WrongKind(
            "this is an etcd snapshot: use `tidewater import`",
        ));
    }
    Ok(source)
}

fn load(source: &Source, progress: Progress) -> Result<BackupContents, Error> {
    Ok(read_backup(source.reader(Stage::Reading, progress)?)?)
}
