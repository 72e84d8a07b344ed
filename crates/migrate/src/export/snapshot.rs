//! The file that `etcdutl snapshot restore` reads: etcd's [buckets](crate::buckets), then their SHA-256.
//!
//! It names no storage version. etcd takes such a file for one of 3.5, which every later release opens.

use std::{
    fs::File,
    io::{BufWriter, Seek},
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::sync_channel,
    thread,
};

use bytes::Bytes;
use prost::Message;
use tidewater_state::{Record, State};
use tidewater_wire::{Revision, mvccpb::KeyValue};

use super::sorter::{RUN_BYTES, Sorter, Version};
use crate::{
    Error,
    bolt::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Writer},
    buckets::{self, Lease, deletion_key},
    progress::{Meter, Metered, Progress, Stage},
    source::checksum_of,
};

/// The disk is set to work after this much, so that little is left to wait for at the end.
const SYNC_BYTES: u64 = 32 << 20;

type Database<'a> = Writer<BufWriter<&'a File>>;

/// The versions that a snapshot will hold, which may come in any order of revisions.
pub(super) struct Snapshot {
    sorter: Sorter,
    quota_bytes: u64,
    newest: Revision,
    /// Of any one key and value.
    pub most_bytes: usize,
}

impl Snapshot {
    pub fn new(folder: &Path, quota_bytes: u64) -> Result<Self, Error> {
        Ok(Self {
            sorter: Sorter::new(folder, RUN_BYTES)?,
            quota_bytes,
            newest: Revision(1),
            most_bytes: 0,
        })
    }

    pub fn put_record(&mut self, record: &Record) -> Result<(), Error> {
        self.put(record.mod_revision(), record.wire())
    }

    pub fn put(&mut self, revision: Revision, wire: &[u8]) -> Result<(), Error> {
        self.push(Version {
            revision,
            is_deletion: false,
            wire,
        })
    }

    pub fn delete(&mut self, revision: Revision, key: Bytes) -> Result<(), Error> {
        let deleted = KeyValue {
            key,
            ..KeyValue::default()
        };
        self.push(Version {
            revision,
            is_deletion: true,
            wire: &deleted.encode_to_vec(),
        })
    }

    fn push(&mut self, version: Version) -> Result<(), Error> {
        if version.wire.len() > MAX_VALUE_BYTES {
            return Err(Error::Unfit("it has a value of over 2 GiB".into()));
        }
        self.newest = self.newest.max(version.revision);
        self.most_bytes = self.most_bytes.max(version.wire.len());
        self.sorter.push(version)?;
        check_size(self.sorter.bytes(), self.quota_bytes)
    }

    /// Writes the versions, and all of `state` but its keys. Returns the file's length.
    pub fn write(
        mut self,
        state: &State,
        compacted: Revision,
        file: &File,
        progress: Progress,
    ) -> Result<u64, Error> {
        // etcd goes on from its last change, and the jump of an import or a restore is none. No watch
        // covers the empty key. An empty put would do too, but no compaction removes that.
        if self.newest < state.revision() && compacted < state.revision() {
            self.delete(state.revision(), Bytes::new())?;
        }
        let (ask_for_sync, asked) = sync_channel(1);
        let (len, checksum) = thread::scope(|scope| {
            let syncing = scope.spawn(|| asked.into_iter().try_for_each(|()| file.sync_data()));
            let sync = move || _ = ask_for_sync.try_send(());
            let mut database = Writer::new(BufWriter::with_capacity(1 << 20, file))?;
            let quota_bytes = self.quota_bytes;
            self.write_versions(&mut database, progress, &sync)?;
            write_compaction(&mut database, compacted)?;
            write_leases(&mut database, state)?;
            write_auth(&mut database, state)?;
            for name in buckets::LOCAL {
                database.end_bucket(name)?;
            }
            database.finish()?.rewind()?;
            let len = file.metadata()?.len();
            check_size(len, quota_bytes)?;
            sync();
            drop(sync);
            // The first page says where the others end, so it is the last to be known.
            let checksum = checksum_of(Metered(file, Meter::new(progress, Stage::Checking, len)))?;
            syncing.join().expect("syncing does not panic")?;
            Ok::<_, Error>((len, checksum))
        })?;
        file.write_all_at(checksum.as_ref(), len)?;
        Ok(len + checksum.as_ref().len() as u64)
    }

    fn write_versions(
        self,
        database: &mut Database,
        progress: Progress,
        sync: &dyn Fn(),
    ) -> Result<(), Error> {
        let mut meter = Meter::new(progress, Stage::Writing, self.sorter.bytes());
        let (mut last, mut position, mut reported) = (Revision(0), 0, 0);
        self.sorter.drain(|version| {
            position = if version.revision == last {
                position + 1
            } else {
                0
            };
            last = version.revision;
            let key = deletion_key(last, position);
            let key = &key[..key.len() - usize::from(!version.is_deletion)];
            database.put(key, version.wire)?;
            if let fresh @ SYNC_BYTES.. = database.bytes_written() - reported {
                reported += fresh;
                sync();
                meter.advance(fresh as usize)?;
            }
            Ok::<_, Error>(())
        })?;
        Ok(database.end_bucket(buckets::KEYS)?)
    }
}

/// Past its quota, etcd raises an alarm at the first write and then takes none.
fn check_size(bytes: u64, quota_bytes: u64) -> Result<(), Error> {
    match bytes < quota_bytes {
        true => Ok(()),
        false => Err(Error::Unfit(format!(
            "with its history it exceeds etcd's quota of {quota_bytes} bytes. Give a larger \
             --quota-backend-bytes both here and to etcd, or take writes again and compact"
        ))),
    }
}

fn write_compaction(database: &mut Database, compacted: Revision) -> Result<(), Error> {
    if compacted.0 > 0 {
        let revision = &deletion_key(compacted, 0)[..17];
        database.put(buckets::FINISHED_COMPACTION.as_bytes(), revision)?;
        database.put(buckets::SCHEDULED_COMPACTION.as_bytes(), revision)?;
    }
    Ok(database.end_bucket(buckets::META)?)
}

fn write_leases(database: &mut Database, state: &State) -> Result<(), Error> {
    // As bytes, the negative ids come last.
    for are_negative in [false, true] {
        let leases = state.lease_ttls().map(|(id, ttl)| Lease {
            id: id.0,
            ttl,
            remaining_ttl: state.lengthened_ttl_left(id).unwrap_or(0),
        });
        for lease in leases.filter(|lease| lease.id.is_negative() == are_negative) {
            database.put(&lease.id.to_be_bytes(), &lease.encode_to_vec())?;
        }
    }
    Ok(database.end_bucket(buckets::LEASES)?)
}

fn write_auth(database: &mut Database, state: &State) -> Result<(), Error> {
    let auth = state.auth();
    let (enabled, revision) = ([auth.enabled().into()], auth.revision().to_be_bytes());
    database.put(buckets::AUTH_ENABLED.as_bytes(), &enabled)?;
    database.put(buckets::AUTH_REVISION.as_bytes(), &revision)?;
    database.end_bucket(buckets::AUTH)?;
    let users = (auth.etcd_users()).map(|user| (user.name.clone(), user.encode_to_vec()));
    write_named(database, buckets::USERS, users.collect())?;
    let roles = (auth.roles()).map(|role| (role.name.clone(), role.encode_to_vec()));
    write_named(database, buckets::ROLES, roles.collect())
}

fn write_named(
    database: &mut Database,
    bucket: &'static str,
    mut entries: Vec<(Bytes, Vec<u8>)>,
) -> Result<(), Error> {
    entries.sort_unstable();
    for (name, value) in entries {
        if !(1..=MAX_KEY_BYTES).contains(&name.len()) {
            return Err(Error::Unfit(format!(
                "the name of a user or a role has {} bytes, and etcd allows 1 to {MAX_KEY_BYTES}",
                name.len()
            )));
        }
        database.put(&name, &value)?;
    }
    Ok(database.end_bucket(bucket)?)
}
