//! From a backup to a data folder, without ever reusing a revision or a fencing token.
//!
//! A backup knows nothing of the *lost period*, between its making and the end of its cluster.
//! Clients still hold revisions, tokens and locks from then. So:
//!
//! - **The revision jumps to the time of the restore, in microseconds since 1970.** No cluster
//!   sustains a million revisions a second, so that is past anything it reached. A fixed step
//!   would not do: restoring one backup twice would hand out the same revisions twice.
//! - **Everything before the jump is compacted**, so an old watch fails instead of missing changes.
//! - **Every lease gets a new id.** Otherwise a client that took a lock in the lost period, under
//!   an older lease, would renew happily for ever while someone else held its lock. Now it hears
//!   that its lease is gone, and the leased keys expire after one full TTL.
//! - **Nothing is granted for a while**, until holders that cannot be told have timed out.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use tidewater_node::{BackupContents, Founding, NodeConfig, read_backup};
use tidewater_state::{Builder, Record, State};
use tidewater_storage::Gap;
use tidewater_wire::{ClusterId, KeyRange, LeaseId, Revision};

use crate::{
    Contents, Error, Founded, derive_number,
    progress::{Progress, Stage},
    source::{Kind, Source},
    write_state,
};

const REVISIONS_PER_SECOND: u64 = 1_000_000;
/// The lost period may have had longer leases than the backup. This is the TTL that etcd's
/// clients give their sessions by default.
const LEAST_HOLD: Duration = Duration::from_secs(60);
/// Leases longer than this are more likely to time data out than to hold locks.
const LONGEST_UNASKED_HOLD: Duration = Duration::from_mins(10);
/// An epoch older than this was probably left over from an earlier restore.
const EPOCH_LIFE: Duration = Duration::from_hours(6);
const CLOCK_SKEW: Duration = Duration::from_mins(5);

/// What the operator decides. It must be the same on every member.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// When the restore began, in seconds since 1970. A cluster of one may leave it out.
    pub epoch: Option<u64>,
    /// How long to grant nothing. By default the backup's longest TTL, and at least a minute.
    pub hold_grants: Option<Duration>,
    /// Let the old holders renew their leases. Safe only if none of them takes locks.
    pub keep_lease_ids: bool,
}

/// A backup that was read to its end and found sound.
#[derive(Clone, Copy, Debug)]
pub struct Verified {
    pub cluster: ClusterId,
    pub taken_at: SystemTime,
    pub contents: Contents,
}

/// Loads a backup just as [`restore`] would, and writes nothing.
pub fn verify(path: &Path, progress: Progress) -> Result<Verified, Error> {
    let backup = load(&open(path)?, progress)?;
    Ok(Verified {
        cluster: backup.cluster,
        taken_at: backup.taken_at,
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
    let epoch = options.epoch(config, now)?;
    let recipe = format!(
        "{epoch} {:?} {}",
        options.hold_grants, options.keep_lease_ids
    );
    let lineage = derive_number("restore", [&source.checksum, recipe.as_bytes()]);
    let founding = Founding::begin(config, lineage)?;
    let BackupContents {
        state, taken_at, ..
    } = load(&source, progress)?;

    let jump = Revision((epoch * REVISIONS_PER_SECOND).cast_signed());
    if jump <= state.revision() || epoch < seconds(taken_at) {
        return Err(Error::Unsafe(format!(
            "the epoch {epoch} is earlier than the backup, so revisions could be reused: \
             check this machine's clock"
        )));
    }
    let mut builder = Builder::from(state.clone());
    let hold = options.hold(Duration::from_secs(builder.longest_ttl().unsigned_abs()))?;
    if !options.keep_lease_ids {
        rename_leases(&state, lineage, &mut builder);
    }
    drop(state);
    builder.compact_to(jump);
    let (after, through) = (jump.previous(), jump);
    founding.add_history(Gap { after, through }, &[])?;
    write_state(founding, builder, hold, progress)
}

impl RestoreOptions {
    fn epoch(&self, config: &NodeConfig, now: SystemTime) -> Result<u64, Error> {
        // Rounded up, so that it is later than everything that happened before now.
        let now = seconds(now) + 1;
        let fresh = now.saturating_sub(EPOCH_LIFE.as_secs())..=now + CLOCK_SKEW.as_secs();
        match self.epoch {
            Some(epoch) if fresh.contains(&epoch) => Ok(epoch),
            None if config.initial_cluster.len() <= 1 => Ok(now),
            Some(epoch) => Err(Error::Unsafe(format!(
                "--epoch {epoch} is not the time of this restore, so revisions could be reused. \
                 By this machine's clock it is {now}"
            ))),
            None => Err(Error::Unsafe(format!(
                "the members must agree on when the restore began: \
                 stop the old cluster, then add `--epoch {now}` on every one of them"
            ))),
        }
    }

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

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs()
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

/// Leases without keys are left out, since nobody could learn their new ids.
fn rename_leases(state: &State, lineage: u64, builder: &mut Builder) {
    let mut leases = BTreeMap::new();
    let every_key = KeyRange::From(Bytes::new());
    for record in state.records(&every_key) {
        let Some(ttl) = state.lease_ttl(record.lease()) else {
            continue;
        };
        let inputs = [lineage.to_le_bytes(), record.lease().0.to_le_bytes()];
        let number = derive_number("lease", inputs.iter().map(|input| &input[..]));
        let id = LeaseId((number >> 1).max(1).cast_signed());
        leases.insert(id, ttl);
        builder.replay(Record::new(
            record.key(),
            record.value(),
            record.create_revision(),
            record.mod_revision(),
            record.version(),
            id,
        ));
    }
    builder.set_leases(leases);
}
