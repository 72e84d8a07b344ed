//! From `etcdctl snapshot save` to a data folder, with every number as it was.
//!
//! | Bucket | Key | Value |
//! |---|---|---|
//! | `key` | revision, `_`, position within it, and `t` for a deletion | `mvccpb.KeyValue` |
//! | `meta` | `scheduledCompactRev`, `finishedCompactRev` | a revision |
//! | `lease` | id | id and TTL |
//! | `auth` | `authEnabled`, `authRevision` | a byte, a number |
//! | `authUsers`, `authRoles` | name | `authpb.User`, `authpb.Role` |
//!
//! Numbers are big-endian. Replaying `key` in order rebuilds the keys, and from the compaction
//! point on it is also the history. Members and alarms belong to the old cluster, and stay there.

use std::{mem, path::Path, time::Duration};

use bytes::{Buf, Bytes};
use prost::Message;
use tidewater_node::{Founding, NodeConfig};
use tidewater_state::{Builder, Record};
use tidewater_storage::Gap;
use tidewater_wire::{LeaseId, Revision, authpb, mvccpb::KeyValue};

use crate::{
    Error, Founded,
    bolt::{Database, Entry},
    derive, derive_number,
    error::damaged,
    progress::{Meter, Progress, Stage},
    source::{Kind, Source},
    write_state,
};

/// About the size of the history segments that a node writes.
const SEGMENT_BYTES: usize = 32 << 20;
const PROGRESS_BYTES: u64 = 1 << 20;

#[derive(Message)]
struct Lease {
    #[prost(int64, tag = "1")]
    id: i64,
    #[prost(int64, tag = "2")]
    ttl: i64,
}

/// Makes `config.data_dir` from an etcd snapshot. Every lease starts again with its full TTL.
pub fn import(path: &Path, config: &NodeConfig, progress: Progress) -> Result<Founded, Error> {
    let source = Source::open(path)?;
    if source.kind == Kind::Backup {
        return Err(Error::WrongKind(
            "this is a Tidewater backup: use `tidewater restore`",
        ));
    }
    let founding = Founding::begin(config, derive_number("import", [&source.checksum[..]]))?;
    source.check(progress)?;
    let database = Database::open(&source.file, source.len)?;

    let mut builder = Builder::default();
    // etcd refuses reads below a compaction as soon as it is scheduled.
    let scheduled = number(setting(&database, "meta", "scheduledCompactRev")?)?;
    let finished = number(setting(&database, "meta", "finishedCompactRev")?)?;
    let compacted = Revision(scheduled.max(finished));
    let meter = Meter::new(progress, Stage::Reading, source.len);
    replay_keys(&database, compacted, &mut builder, &founding, meter)?;
    let leases = messages::<Lease>(&database, "lease")?.into_iter();
    builder.set_leases(leases.map(|lease| (LeaseId(lease.id), lease.ttl)));
    copy_auth(&database, &source.checksum, &mut builder)?;
    write_state(founding, builder, Duration::ZERO, progress)
}

fn replay_keys(
    database: &Database,
    compacted: Revision,
    builder: &mut Builder,
    founding: &Founding,
    mut meter: Meter,
) -> Result<(), Error> {
    let mut entries = database.bucket("key")?.ok_or(Error::WrongKind(
        "this is a bbolt database, but not one of etcd's",
    ))?;
    let mut after = compacted.previous().max(builder.revision());
    let (mut segment, mut segment_bytes, mut counted) = (Vec::new(), 0, 0);
    while let Some(entry) = entries.next() {
        let record = record(entry?)?;
        let (revision, through) = (record.mod_revision(), builder.revision());
        if revision < through {
            return Err(damaged(format!("revision {revision} follows {through}")));
        }
        if revision > through && segment_bytes >= SEGMENT_BYTES {
            founding.add_history(Gap { after, through }, &mem::take(&mut segment))?;
            (after, segment_bytes) = (through, 0);
        }
        let change = builder.replay(record);
        if revision >= compacted {
            let records = change.prev.iter().chain([&change.record]);
            segment_bytes += records.map(|record| record.wire().len()).sum::<usize>();
            segment.push(change);
        }
        if entries.bytes_read() - counted >= PROGRESS_BYTES {
            meter.advance((entries.bytes_read() - counted) as usize)?;
            counted = entries.bytes_read();
        }
    }
    if compacted.0 > 0 {
        builder.compact_to(compacted);
    }
    let through = builder.revision();
    Ok(founding.add_history(Gap { after, through }, &segment)?)
}

fn record(entry: Entry) -> Result<Record, Error> {
    let is_deletion = match &entry.key[..] {
        [_, _, _, _, _, _, _, _, b'_', rest @ ..] if rest.len() == 8 => false,
        [_, _, _, _, _, _, _, _, b'_', rest @ .., b't'] if rest.len() == 8 => true,
        _ => return Err(damaged("a change is not filed under a revision")),
    };
    let revision = Revision(number(Some(entry.key))?);
    let kv = KeyValue::decode(entry.value)?;
    let is_consistent = is_deletion
        || kv.mod_revision == revision.0
            && (1..=revision.0).contains(&kv.create_revision)
            && kv.version > 0;
    // An empty store is at revision 1, so no change has it.
    if !is_consistent || kv.key.is_empty() || revision.0 < 2 {
        return Err(damaged(format!(
            "the change at revision {revision} makes no sense"
        )));
    }
    if is_deletion {
        return Ok(Record::tombstone(&kv.key, revision));
    }
    let (created, lease) = (Revision(kv.create_revision), LeaseId(kv.lease));
    Ok(Record::new(
        &kv.key, &kv.value, created, revision, kv.version, lease,
    ))
}

fn copy_auth(database: &Database, checksum: &[u8], builder: &mut Builder) -> Result<(), Error> {
    let enabled = setting(database, "auth", "authEnabled")?.is_some_and(|byte| byte == [1][..]);
    let revision = number(setting(database, "auth", "authRevision")?)?;
    let users: Vec<authpb::User> = messages(database, "authUsers")?;
    let roles: Vec<authpb::Role> = messages(database, "authRoles")?;
    // Every member needs the same secret. The salts in the password hashes keep it from anyone
    // who has seen only the file's checksum.
    let hashes = users.iter().map(|user| &user.password[..]);
    let secret = derive("token secret", hashes.chain([checksum]));
    builder.set_auth(enabled, revision.cast_unsigned(), users, roles, &secret);
    Ok(())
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

/// The number that `bytes` starts with, or 0 for a setting that is not there.
fn number(bytes: Option<Bytes>) -> Result<i64, Error> {
    match bytes.map_or(Ok(0), |mut bytes| bytes.try_get_i64()) {
        // Far beyond any real revision, and far enough from the end for arithmetic to be safe.
        Ok(number @ 0..0x4000_0000_0000_0000) => Ok(number),
        _ => Err(damaged("a revision is out of range")),
    }
}
