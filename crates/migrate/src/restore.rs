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
use tidewater_state::{Builder, RevisionClock, State};
use tidewater_storage::Gap;
use tidewater_wire::Revision;

use crate::{
    Contents, Error, Founded, METHOD, derive_number,
    epoch::{self, revision_at, since_1970},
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
    /// How long to grant nothing. By default the longest TTL that the backup knows of, and at
    /// least a minute.
    pub hold_grants: Option<Duration>,
    /// Let the old holders renew their leases. Safe only if none of them takes locks.
    pub keep_lease_ids: bool,
    /// The clock of the node that made the backup was ahead, and this machine's is right.
    pub ignore_backup_date: bool,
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
    jump_for(soon, &backup.state, Some(backup.header))?;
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
        "{epoch:?} {floor} {:?} {}",
        options.hold_grants, options.keep_lease_ids
    );
    let lineage = derive_number("restore", [fingerprint, recipe.as_bytes(), METHOD]);
    let founding = Founding::begin(config, lineage)?;
    let BackupContents { header, state } = load()?;
    let founding = founding.succeeding(&header, epoch);

    let dated = (!options.ignore_backup_date).then_some(header);
    let jump = match jump_for(epoch, &state, dated) {
        Err(_) if floor > state.revision() => floor,
        by_clock => by_clock?.max(floor),
    };
    let mut builder = Builder::from(state.clone());
    let hold = sessions::hold(options.hold_grants, &builder)?;
    builder.begin_epoch(jump);
    builder.date_epoch(epoch);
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
    write_state(founding, builder, hold, progress)
}

/// The revision to go on from at `epoch`, after a backup of `state`.
fn jump_for(
    epoch: Duration,
    state: &State,
    dated: Option<BackupHeader>,
) -> Result<Revision, Error> {
    let reached = state.revision();
    let taken_at = dated.map(|header| since_1970(header.taken_at));
    // A backup's date is rounded down to whole seconds.
    let taken_by = taken_at.map_or(epoch, |time| time + Duration::from_secs(1));
    // A cluster that began ahead of the clock, as by --min-revision, keeps that lead. The jump then
    // depends on the time alone, so a later restore goes further whichever backup it takes.
    let is_ahead = reached > revision_at(taken_by, reached);
    let clock = |time| {
        let with_lead = state.epoch_at(time).filter(|_| is_ahead);
        revision_at(time, reached).max(with_lead.unwrap_or_default())
    };
    let by_clock = clock(epoch);
    let had_overtaken_the_clock =
        RevisionClock::after(reached) == RevisionClock::Short && reached > clock(taken_by);
    let cure = match taken_at {
        Some(taken_at) if epoch < taken_at && by_clock > reached => {
            ". If it is right, the backup's node had a fast clock: restore with --ignore-backup-date"
        }
        // The clock does not bound such a cluster, but none makes a revision each microsecond.
        Some(taken_at) if epoch >= taken_at && had_overtaken_the_clock => {
            let lost_period = (epoch - taken_at).as_micros() as i64;
            return Ok(Revision(reached.0.saturating_add(lost_period)));
        }
        _ if by_clock > reached => return Ok(by_clock),
        _ => "",
    };
    Err(Error::Unsafe(format!(
        "the epoch {} is earlier than the backup, so revisions could be reused: \
         check this machine's clock{cure}",
        epoch.as_secs()
    )))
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
