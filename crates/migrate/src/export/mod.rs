//! From a running cluster or a backup to a snapshot that etcd restores.
//!
//! | Source | etcd gets | Sessions |
//! |---|---|---|
//! | A [cluster](cluster) in read-only mode | Every revision since the compaction point | Go on |
//! | A backup of one, on the operator's word that it stayed so | The keys, with no history | Go on |
//! | Any other backup | The keys, after a [restore's jump](crate::restore) | End |
//!
//! A cluster that takes writes is refused, since its export would lack some that were acknowledged.
//! The live keys pass through a [sorter](sorter) on disk, and are never all in memory.

mod cluster;
mod snapshot;
mod sorter;

use std::{
    io::Read,
    path::Path,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tidewater_node::{BackupChunks, BackupError, BackupHeader};
use tidewater_state::{Assembly, Builder, Record, State};
use tidewater_wire::{KeyRange, Revision, pb::AlarmType};

pub use self::cluster::export_cluster;
use self::snapshot::Snapshot;
use crate::{
    Error, NewFile, derive_number,
    epoch::{self, since_1970},
    progress::{Progress, Stage},
    restore::check_date,
    sessions,
    source::{Kind, Source},
};

/// Where the snapshot goes.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    pub path: &'a Path,
    pub overwrite: bool,
    /// etcd's `--quota-backend-bytes`.
    pub quota_bytes: u64,
}

/// What the operator knows of the time since a backup.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExportOptions {
    /// The cluster has been read-only ever since. It is off because a lock that changed hands after the
    /// backup would have two holders. See `journal/export-to-etcd.md`.
    pub keep_sessions: bool,
    /// etcd's revisions are above this one, whatever the clock says.
    pub min_revision: Option<Revision>,
    /// The clock of the node that made the backup was ahead, and this machine's is right.
    pub ignore_backup_date: bool,
}

/// What a snapshot holds, and what it does not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exported {
    pub bytes: u64,
    pub revision: Revision,
    /// The oldest revision that can be read or watched from.
    pub oldest_revision: Revision,
    pub keys: usize,
    pub leases: usize,
    pub auth_enabled: bool,
    /// The keys of Lock and Campaign calls that were still waiting. The last revision deletes them.
    pub waiting_calls: usize,
    /// Tenants' limits, which etcd does not have.
    pub limits: usize,
    /// Of any one key and value.
    pub most_bytes: usize,
    /// If sessions were ended: how long their holders may believe in them after the cluster has stopped.
    pub wait: Option<Duration>,
}

pub fn export_backup(
    path: &Path,
    target: Target,
    options: ExportOptions,
    now: SystemTime,
    progress: Progress,
) -> Result<Exported, Error> {
    let source = Source::open(path)?;
    if source.kind == Kind::Snapshot {
        return Err(Error::WrongKind("this is an etcd snapshot already"));
    }
    if target.path.canonicalize().ok() == Some(path.canonicalize()?) {
        return Err(Error::WrongKind("the snapshot would replace the backup"));
    }
    let mut export = Export::begin(target)?;
    let input = source.reader(Stage::Reading, progress)?;
    let is_set_aside = |state: &State, record: &Record| match options.keep_sessions {
        true => state.is_unclaimed(record),
        false => record.lease().0 != 0,
    };
    let (header, state) =
        export.read(input, is_set_aside, |snapshot, state, record| {
            match options.keep_sessions || !is_set_aside(state, record) {
                true => snapshot.put_record(record),
                false => Ok(()),
            }
        })?;
    if !options.keep_sessions {
        return export.finish_ending_sessions(header, &state, options, since_1970(now), progress);
    }
    if !state.is_read_only() {
        return Err(Error::Unsafe(
            "this backup's cluster was taking writes, so its locks may have changed hands: leave \
             --keep-sessions out, or take the backup after `tidewater read-only on`"
                .into(),
        ));
    }
    // A backup lacks the deletions of its last revision, so no watch may start there.
    let compacted = state.revision().next();
    export
        .finish_keeping_sessions(&state, compacted, progress)?
        .place()
}

/// An export under way.
struct Export {
    file: NewFile,
    snapshot: Snapshot,
    keys: usize,
}

/// A snapshot that lacks only its name.
struct Written(NewFile, Exported);

impl Export {
    fn begin(target: Target) -> Result<Self, Error> {
        if target.path == Path::new("-") {
            return Err(Error::WrongKind(
                "a snapshot is not written in order, so it needs a file",
            ));
        }
        let file = NewFile::create(target.path, target.overwrite)?;
        Ok(Self {
            snapshot: Snapshot::new(&file.folder(), target.quota_bytes)?,
            file,
            keys: 0,
        })
    }

    /// Checks a backup, and shows `visit` each record. The state has only those that are set aside.
    fn read(
        &mut self,
        backup: impl Read,
        is_set_aside: impl Fn(&State, &Record) -> bool,
        mut visit: impl FnMut(&mut Snapshot, &State, &Record) -> Result<(), Error>,
    ) -> Result<(BackupHeader, State), Error> {
        let mut chunks = BackupChunks::open(backup)?;
        let head = chunks.next().transpose()?;
        let mut assembly = Assembly::begin(head).map_err(BackupError::from)?;
        for chunk in &mut chunks {
            let chunk = chunk?;
            for record in chunk.records() {
                self.keys += 1;
                visit(&mut self.snapshot, assembly.so_far(), record)?;
            }
            (assembly.add_only(chunk, &is_set_aside)).map_err(BackupError::from)?;
        }
        Ok((chunks.header, assembly.finish().map_err(BackupError::from)?))
    }

    /// `state` has only the keys of waiting calls. Those calls end with the move, and etcd would
    /// neither withdraw their keys nor know them when they are repeated, so their lines would stall.
    fn finish_keeping_sessions(
        mut self,
        state: &State,
        compacted: Revision,
        progress: Progress,
    ) -> Result<Written, Error> {
        if let left @ 1.. = state.grants_held().as_millis().div_ceil(1000) {
            return Err(Error::Unsafe(format!(
                "the cluster was restored and must grant no lock for {left} s more, which etcd \
                 cannot be told: take writes again for that long first"
            )));
        }
        if (state.alarms().iter()).any(|alarm| alarm.alarm() == AlarmType::Corrupt) {
            return Err(Error::Unsafe(
                "the cluster has a CORRUPT alarm: clear it once you trust the data".into(),
            ));
        }
        let (waiting_calls, next) = (state.key_count(), state.revision().next());
        for record in every_record(state) {
            (self.snapshot).delete(next, Bytes::copy_from_slice(record.key()))?;
        }
        self.keys -= waiting_calls;
        let mut written = self.write(state, compacted, progress)?;
        written.1.waiting_calls = waiting_calls;
        if waiting_calls > 0 {
            written.1.revision = next;
        }
        Ok(written)
    }

    /// `old` has only the leased keys.
    fn finish_ending_sessions(
        mut self,
        header: BackupHeader,
        old: &State,
        options: ExportOptions,
        epoch: Duration,
        progress: Progress,
    ) -> Result<Exported, Error> {
        let (floor, inheritance) = (epoch::floor(options.min_revision)?, old.inheritance());
        let jump = (inheritance.settle(epoch, Some(floor), Some(Duration::ZERO))?).jump;
        if !options.ignore_backup_date && floor <= old.revision() {
            check_date(epoch, old, header)?;
        }
        let mut builder = Builder::from(old.clone());
        builder.begin_epoch(jump);
        let lineage = derive_number("export", [&epoch.as_nanos().to_le_bytes()[..]]);
        sessions::end_all(old, &mut builder, lineage);
        let state = builder.finish();
        every_record(&state).try_for_each(|record| self.snapshot.put_record(record))?;
        let mut written = self.write(&state, state.revision().next(), progress)?;
        let longest = Duration::from_secs(inheritance.longest_ttl_seconds.unsigned_abs());
        written.1.wait = Some(inheritance.default_hold().unwrap_or(longest));
        written.place()
    }

    fn write(
        self,
        state: &State,
        compacted: Revision,
        progress: Progress,
    ) -> Result<Written, Error> {
        let (most_bytes, part) = (self.snapshot.most_bytes, self.file.part.as_file());
        let exported = Exported {
            bytes: self.snapshot.write(state, compacted, part, progress)?,
            revision: state.revision().max(compacted),
            oldest_revision: compacted.max(Revision(1)),
            keys: self.keys,
            leases: state.lease_count(),
            auth_enabled: state.auth().enabled(),
            limits: state.auth().limits().all().len(),
            most_bytes,
            ..Exported::default()
        };
        Ok(Written(self.file, exported))
    }
}

impl Written {
    fn place(self) -> Result<Exported, Error> {
        self.0.place()?;
        Ok(self.1)
    }
}

fn every_record(state: &State) -> impl Iterator<Item = &Record> {
    state.records(&KeyRange::From(Bytes::new()))
}
