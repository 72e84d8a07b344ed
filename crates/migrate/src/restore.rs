//! From a backup to a data folder, without ever reusing a revision or a fencing token.
//!
//! A backup knows nothing of the *lost period*, between its making and the end of its cluster.
//! Clients still hold revisions, tokens and locks from then. So:
//!
//! - **The revision jumps to the [time of the restore](crate::epoch).** A fixed step would not
//!   do: restoring one backup twice would hand out the same revisions twice.
//! - **Everything before the jump is compacted**, so an old watch fails instead of missing changes.
//! - **Every lease gets a new id.** Otherwise a client that took a lock in the lost period, under
//!   an older lease, would renew happily for ever while someone else held its lock. Now it hears
//!   that its lease is gone.
//! - **Every leased key is created again**, after the jump. Its old create revision may be the
//!   token of a lock that was released in the lost period, and must not match again.
//! - **Nothing is granted for a while**, until holders that cannot be told have timed out. The
//!   leased keys stay for one TTL beyond that, so that their owners have time to replace them.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tidewater_node::{BackupContents, BackupHeader, Founding, NodeConfig, read_backup};
use tidewater_state::{Builder, Record, State};
use tidewater_storage::Gap;
use tidewater_wire::{KeyRange, LeaseId};

use crate::{
    Contents, Error, Founded, METHOD, derive_number,
    epoch::{self, revision_at, since_1970},
    progress::{Progress, Stage},
    source::{Kind, Source},
    write_state,
};

/// The lost period may have had longer leases than the backup. This is the TTL that etcd's
/// clients give their sessions by default.
const LEAST_HOLD: Duration = Duration::from_secs(60);
/// Leases longer than this are more likely to time data out than to hold locks.
const LONGEST_UNASKED_HOLD: Duration = Duration::from_mins(10);

/// What the operator decides. It must be the same on every member.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// When the restore began, in seconds since 1970. A cluster of one may leave it out.
    pub epoch: Option<u64>,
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
    let backup = load(&open(path)?, progress)?;
    let soon = since_1970(now) + epoch::CLOCK_SKEW;
    check_is_later(soon, &backup.state, Some(backup.header))?;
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
    let epoch = epoch::agreed(options.epoch, config, now)?;
    let jump = revision_at(epoch);
    let recipe = format!(
        "{jump} {:?} {}",
        options.hold_grants, options.keep_lease_ids
    );
    let lineage = derive_number("restore", [&source.checksum, recipe.as_bytes(), METHOD]);
    let founding = Founding::begin(config, lineage)?;
    let BackupContents { header, state } = load(&source, progress)?;

    check_is_later(
        epoch,
        &state,
        (!options.ignore_backup_date).then_some(header),
    )?;
    let mut builder = Builder::from(state.clone());
    let hold = options.hold(Duration::from_secs(builder.longest_ttl().unsigned_abs()))?;
    builder.begin_epoch(jump);
    if options.keep_lease_ids {
        recreate_leased_keys(&state, &mut builder, |id| id);
    } else {
        let leases = recreate_leased_keys(&state, &mut builder, |id| renamed(id, lineage));
        // Leases without keys are left out, since nobody could learn their new ids.
        builder.set_leases(leases);
    }
    drop(state);
    // One more, at which nothing changed, so that a watch from there misses nothing.
    let through = builder.revision().next();
    builder.compact_to(through);
    let after = through.previous();
    founding.add_history(Gap { after, through }, &[])?;
    write_state(founding, builder, hold, progress)
}

/// Revisions go on from `epoch`, so it must be past all that the backup shows.
fn check_is_later(
    epoch: Duration,
    state: &State,
    dated: Option<BackupHeader>,
) -> Result<(), Error> {
    let cure = if revision_at(epoch) <= state.revision() {
        ""
    } else if dated.is_some_and(|header| epoch < since_1970(header.taken_at)) {
        ". If it is right, the backup's node had a fast clock: restore with --ignore-backup-date"
    } else {
        return Ok(());
    };
    Err(Error::Unsafe(format!(
        "the epoch {} is earlier than the backup, so revisions could be reused: \
         check this machine's clock{cure}",
        epoch.as_secs()
    )))
}

impl RestoreOptions {
    fn hold(&self, longest_ttl: Duration) -> Result<Duration, Error> {
        match self.hold_grants {
            Some(hold) => Ok(hold),
            None if longest_ttl <= LONGEST_UNASKED_HOLD => Ok(longest_ttl.max(LEAST_HOLD)),
            None => Err(Error::Unsafe(format!(
                "the backup has a lease of {} s, and no lease or lock could be granted for that \
                 long. Set --hold-grants to the longest TTL under which your clients hold locks",
                longest_ttl.as_secs()
            ))),
        }
    }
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

/// Gives each leased key a new revision, in the order of their creation, which is the order of a
/// lock's queue. Returns the leases that they now name, with their TTLs.
fn recreate_leased_keys(
    state: &State,
    builder: &mut Builder,
    new_id: impl Fn(LeaseId) -> LeaseId,
) -> BTreeMap<LeaseId, i64> {
    let every_key = state.records(&KeyRange::From(Bytes::new()));
    let mut leased: Vec<_> = every_key
        .filter_map(|record| Some((record, state.lease_ttl(record.lease())?)))
        .collect();
    leased.sort_by_key(|(record, _)| record.create_revision());
    let mut leases = BTreeMap::new();
    for together in leased.chunk_by(|a, b| a.0.create_revision() == b.0.create_revision()) {
        let revision = builder.revision().next();
        for &(record, ttl) in together {
            let (key, value, id) = (record.key(), record.value(), new_id(record.lease()));
            builder.replay(Record::new(key, value, revision, revision, 1, id));
            builder.note_former_id(id, record.lease());
            leases.insert(id, ttl);
        }
    }
    leases
}

fn renamed(id: LeaseId, lineage: u64) -> LeaseId {
    let inputs = [lineage.to_le_bytes(), id.0.to_le_bytes()];
    let number = derive_number("lease", inputs.iter().map(|input| &input[..]));
    LeaseId((number >> 1).max(1).cast_signed())
}
