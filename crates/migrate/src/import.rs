//! From `etcdctl snapshot save` to a data folder.
//!
//! It reads etcd's [buckets](crate::buckets). Members and alarms belong to the old cluster, and stay there.
//!
//! etcd may have gone on after the snapshot, if only by ending leases. So the revision then skips
//! ahead of anything that a client can have seen, and a watch or a read that names a skipped
//! revision fails as compacted. Those that name an imported one carry on. Clients may also
//! have taken or released locks, so [sessions end](crate::sessions) unless the operator rules that out.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use prost::Message;
use tidewater_node::{Founding, NodeConfig};
use tidewater_state::{Beginning, Builder, Change, Inheritance, Unsettled};
use tidewater_storage::Gap;
use tidewater_wire::{ClusterId, LeaseId, Revision, operatorpb::MovedRules};

use crate::{
    Error, Founded, METHOD,
    bolt::{Database, Entry},
    buckets::{self, Lease, number},
    derive_number, epoch,
    progress::{Meter, Progress, Stage},
    replay::{SEGMENT_BYTES, replay_keys, stored_bytes},
    sessions,
    source::{Kind, Source},
    write_state,
};

/// Most of a year of etcd's writes at 50,000 a second.
const LEAST_SKIP: i64 = 1_000_000_000_000;

/// What the operator decides. It must be the same on every member.
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// When the import began, in seconds since 1970. A cluster of one may leave it out.
    pub epoch: Option<u64>,
    /// New revisions are above this one, whatever the clock says.
    pub min_revision: Option<Revision>,
    /// How long to grant nothing. By default the snapshot's longest TTL, and at least a minute.
    pub hold_grants: Option<Duration>,
    /// Keep every lease and leased key as it is, and hold no grants. This spares the fleet a
    /// restart and the hold. It is off because a lock that changed hands after the snapshot would
    /// have two holders. Turn it on when etcd took no client's write after the snapshot. See
    /// `journal/bugs/backup/import-kept-lost-holders.md`.
    pub keep_sessions: bool,
    /// The id of the snapshot's etcd, if the cluster is to [follow](crate::live) it. Nothing is then
    /// skipped or ended, and the options above but for `epoch` do not apply.
    pub follow: Option<ClusterId>,
}

/// Makes `config.data_dir` from an etcd snapshot. Every lease starts again with its full TTL.
pub fn import(
    path: &Path,
    config: &NodeConfig,
    options: ImportOptions,
    now: SystemTime,
    progress: Progress,
) -> Result<Founded, Error> {
    let source = Source::open(path)?;
    if source.kind == Kind::Backup {
        return Err(Error::WrongKind(
            "this is a Tidewater backup: use `tidewater restore`",
        ));
    }
    let epoch = epoch::agreed(options.epoch, config, now)?;
    if let Some(etcd) = options.follow {
        let recipe = format!("{epoch:?} {etcd}");
        let lineage = derive_number("follow", [&source.checksum, recipe.as_bytes(), METHOD]);
        let founding = Founding::begin(config, lineage)?.following(etcd, epoch);
        let mut builder = source.checking_meanwhile(|| read(&source, &founding, progress))?;
        builder.follow(etcd.0);
        return write_state(founding, builder, progress);
    }
    let floor = epoch::floor(options.min_revision)?;
    let recipe = format!(
        "{epoch:?} {floor} {:?} {}",
        options.hold_grants, options.keep_sessions
    );
    let lineage = derive_number("import", [&source.checksum, recipe.as_bytes(), METHOD]);
    let founding = Founding::begin(config, lineage)?;
    let mut builder = source.checking_meanwhile(|| read(&source, &founding, progress))?;
    let after = builder.revision();
    // An export's revision may be close to the clock's. If no client wrote, etcd went on only by ending leases.
    let unseen = match options.keep_sessions && after.0 > LEAST_SKIP {
        true => builder.lease_count() as i64,
        false => LEAST_SKIP,
    };
    let inheritance = Inheritance {
        reached: Revision(after.0 + unseen),
        longest_ttl_seconds: builder.longest_ttl(),
        ..Inheritance::default()
    };
    let asked_hold = (options.keep_sessions.then_some(Duration::ZERO)).or(options.hold_grants);
    let Beginning {
        jump: through,
        hold,
    } = match inheritance.settle(epoch, Some(floor), asked_hold) {
        Err(reason @ Unsettled::LongLease(_)) => {
            return Err(Error::Unsafe(format!(
                "{reason}, or add --keep-sessions if no client wrote after the snapshot"
            )));
        }
        settled => settled?,
    };
    builder.skip_to(through);
    builder.date_epoch(epoch);
    founding.add_history(Gap { after, through }, &[])?;
    if !options.keep_sessions {
        builder.hold_grants(hold);
        let changes = sessions::end_all(&builder.clone().finish(), &mut builder, lineage);
        add_to_history(&founding, &changes)?;
    }
    write_state(founding, builder, progress)
}

/// Writes the changes of consecutive revisions as segments of the usual size.
fn add_to_history(founding: &Founding, mut changes: &[Change]) -> Result<(), Error> {
    let revision = |change: &Change| change.record.mod_revision();
    while let Some(first) = changes.first() {
        let (mut count, mut bytes) = (0, 0);
        for together in changes.chunk_by(|a, b| revision(a) == revision(b)) {
            count += together.len();
            bytes += together.iter().map(stored_bytes).sum::<usize>();
            if bytes >= SEGMENT_BYTES {
                break;
            }
        }
        let (after, through) = (revision(first).previous(), revision(&changes[count - 1]));
        founding.add_history(Gap { after, through }, &changes[..count])?;
        changes = &changes[count..];
    }
    Ok(())
}

fn read(source: &Source, founding: &Founding, progress: Progress) -> Result<Builder, Error> {
    let database = Database::open(&source.file, source.len)?;

    let mut builder = Builder::default();
    // etcd refuses reads below a compaction as soon as it is scheduled.
    let scheduled = number(setting(
        &database,
        buckets::META,
        buckets::SCHEDULED_COMPACTION,
    )?)?;
    let finished = number(setting(
        &database,
        buckets::META,
        buckets::FINISHED_COMPACTION,
    )?)?;
    let compacted = Revision(scheduled.max(finished));
    let meter = Meter::new(progress, Stage::Reading, source.len);
    let keys = database.bucket(buckets::KEYS)?.ok_or(Error::WrongKind(
        "this is a bbolt database, but not one of etcd's",
    ))?;
    replay_keys(keys, compacted, &mut builder, founding, meter)?;
    let leases = messages::<Lease>(&database, buckets::LEASES)?.into_iter();
    builder.set_leases(leases.map(|lease| (LeaseId(lease.id), lease.ttl)));
    builder.note_possible_locks();
    let (enabled, rules) = read_rules(&database)?;
    builder.set_auth(enabled, rules.revision, rules.users, rules.roles);
    Ok(builder)
}

/// Whether authentication is on, and the users and roles.
pub(crate) fn read_rules(database: &Database) -> Result<(bool, MovedRules), Error> {
    let enabled = setting(database, buckets::AUTH, buckets::AUTH_ENABLED)?
        .is_some_and(|byte| byte == [1][..]);
    let revision = number(setting(database, buckets::AUTH, buckets::AUTH_REVISION)?)?;
    let rules = MovedRules {
        revision: revision.cast_unsigned(),
        users: messages(database, buckets::USERS)?,
        roles: messages(database, buckets::ROLES)?,
    };
    Ok((enabled, rules))
}

/// The entries of a bucket that etcd may not have made yet.
fn entries(database: &Database, bucket: &str) -> Result<Vec<Entry>, Error> {
    database.bucket(bucket)?.into_iter().flatten().collect()
}

fn messages<T: Message + Default>(database: &Database, bucket: &str) -> Result<Vec<T>, Error> {
    let entries = entries(database, bucket)?.into_iter();
    entries.map(|entry| Ok(T::decode(entry.value)?)).collect()
}

fn setting(database: &Database, bucket: &str, name: &str) -> Result<Option<Bytes>, Error> {
    let mut entries = entries(database, bucket)?.into_iter();
    Ok(entries
        .find(|entry| entry.key == name)
        .map(|entry| entry.value))
}
