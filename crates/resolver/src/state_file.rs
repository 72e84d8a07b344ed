//! The lists on disk, for a start while the store is out of reach.
//!
//! The file has the lists as they were answered, with the held instances. A copy of the store's
//! keys would not do: a resolver that restarted during a hold would answer with an empty list.
//!
//! The layout is a magic line, JSON, and the JSON's XXH3 checksum. The file is replaced whole.

use std::{
    collections::BTreeMap,
    fs::{self, File, Metadata},
    io::{self, Read, Write},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::Revision;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    directory::{Directory, Snapshot},
    keys::Keys,
    list::{BadRecords, Changes, Instance, List},
    scope::{Kind, Scope},
};

const MAGIC: &[u8] = b"tidewater resolver 1\n";
/// What follows the magic line. It shows whose file this is if that line is damaged.
const JSON_START: &[u8] = br#"{"owner":{"endpoints":"#;

pub struct StateFile {
    /// An absolute path.
    pub path: PathBuf,
    pub owner: Owner,
}

/// Who read the lists, and from where. A file is of no use to another user or cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Owner {
    /// The endpoints are all that identifies a cluster which is out of reach.
    pub endpoints: Vec<String>,
    pub user: String,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    owner: Owner,
    sections: Vec<SavedSection>,
}

#[derive(Serialize, Deserialize)]
struct SavedSection {
    scope: Scope,
    /// The lists have every change before this Unix time.
    confirmed_ms: u64,
    /// Zero in a file of 0.4.0.
    #[serde(default)]
    revision: i64,
    lists: BTreeMap<String, Vec<Instance>>,
}

impl StateFile {
    /// Publishes the saved lists. A file that cannot be trusted is ignored with a warning. Fails
    /// only if the path has something else, which saving would destroy.
    pub fn load(
        &self,
        directory: &Directory,
        now: Instant,
        unix_time: Duration,
    ) -> anyhow::Result<()> {
        let metadata = match fs::metadata(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            metadata => metadata?,
        };
        ensure!(metadata.is_file(), "it is not a regular file");
        let is_ours = |metadata: &Metadata| metadata.uid() == rustix::process::geteuid().as_raw();
        let mut file = match File::open(&self.path) {
            Err(error) if !is_ours(&metadata) => {
                self.warn_of(&error.into());
                return Ok(());
            }
            opened => opened?,
        };
        let (metadata, mut start) = (file.metadata()?, Vec::new());
        (&file)
            .take((MAGIC.len() + JSON_START.len()) as u64)
            .read_to_end(&mut start)?;
        let (magic, json_start) = start.split_at(start.len().min(MAGIC.len()));
        // A file system may leave a file short, or full of zeros, after a power cut.
        ensure!(
            MAGIC.starts_with(magic) || magic == [0; MAGIC.len()] || json_start == JSON_START,
            "it is not a resolver's state file; delete it or choose another --state-file"
        );
        let mut read_rest = || {
            ensure!(
                is_ours(&metadata) && metadata.mode() & 0o002 == 0,
                "another user could have written it"
            );
            ensure!(magic == MAGIC, "it is damaged");
            let mut rest = json_start.to_vec();
            file.read_to_end(&mut rest)?;
            let (json, checksum) = rest.split_last_chunk().context("it is damaged")?;
            ensure!(xxh3_64(json).to_le_bytes() == *checksum, "it is damaged");
            restore(json, &self.owner, directory, now, unix_time)
        };
        if let Err(cause) = read_rest() {
            self.warn_of(&cause);
        }
        Ok(())
    }

    fn warn_of(&self, cause: &anyhow::Error) {
        tracing::warn!(path = ?self.path, cause = ?cause.to_string(), "ignoring the state file");
    }

    pub fn save(&self, directory: &Directory, now: Instant, unix_time: Duration) -> io::Result<()> {
        let json = encode(&self.owner, directory, now, unix_time);
        let folder = self.path.parent().unwrap_or(&self.path);
        fs::create_dir_all(folder)?;
        // Only its owner can read a temporary file.
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        for part in [MAGIC, &json, &xxh3_64(&json).to_le_bytes()] {
            file.write_all(part)?;
        }
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        File::open(folder)?.sync_all()
    }
}

pub fn encode(owner: &Owner, directory: &Directory, now: Instant, unix_time: Duration) -> Vec<u8> {
    // Values may be secrets, which stay off the disk.
    let sections = (directory.sections()).filter(|(scope, _)| scope.kind() != Kind::Keys);
    let sections = sections.filter_map(|(scope, section)| {
        let snapshot = Result::as_ref(&section).ok()?;
        let lists = snapshot.lists.iter();
        Some(SavedSection {
            scope: scope.clone(),
            confirmed_ms: unix_time.saturating_sub(snapshot.age(now)).as_millis() as u64,
            revision: snapshot.revision.0,
            lists: lists
                .map(|(name, list)| (name.clone(), list.instances.clone()))
                .collect(),
        })
    });
    let saved = Saved {
        owner: owner.clone(),
        sections: sections.collect(),
    };
    serde_json::to_vec(&saved).expect("the lists are plain data")
}

pub fn restore(
    json: &[u8],
    owner: &Owner,
    directory: &Directory,
    now: Instant,
    unix_time: Duration,
) -> anyhow::Result<()> {
    let saved: Saved = serde_json::from_slice(json)?;
    ensure!(
        saved.owner.user == owner.user,
        "it was saved for another user of the store"
    );
    ensure!(
        saved
            .owner
            .endpoints
            .iter()
            .any(|endpoint| owner.endpoints.contains(endpoint)),
        "it is of a cluster with other endpoints"
    );
    for instance in saved
        .sections
        .iter()
        .flat_map(|section| section.lists.values().flatten())
    {
        instance.record.check()?;
    }
    for section in saved.sections {
        let Some(index) = directory
            .sections()
            .position(|(scope, _)| *scope == section.scope)
        else {
            continue;
        };
        let lists = section.lists.into_iter();
        let confirmed = Duration::from_millis(section.confirmed_ms);
        let revision = Revision(section.revision);
        let list = |instances| Arc::new(List::new(instances, None).changed_at(revision));
        let snapshot = Snapshot {
            lists: lists
                .map(|(name, instances)| (name, list(instances)))
                .collect(),
            bad_records: BadRecords::new(),
            keys: Keys::new(),
            changes: Changes::listed_at(revision),
            revision,
            taken: now,
            // A clock is often behind after a power cut, so a file from the future is used too.
            age_when_taken: unix_time.saturating_sub(confirmed),
            saved: Some(UNIX_EPOCH + confirmed),
        };
        directory.publish(index, Ok(snapshot));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        decoders::{directory_with, owner, unloaded_directory},
        directory::{Found, Unanswerable},
    };

    const SAVED_AT: u64 = crate::decoders::SAVED_AT.as_secs();

    fn saved_in(folder: &tempfile::TempDir) -> StateFile {
        let (file, now) = (
            StateFile {
                path: folder.path().join("new/state"),
                owner: owner(),
            },
            Instant::now(),
        );
        let directory = directory_with("api", ["10.0.0.1:80"], now);
        file.save(&directory, now, Duration::from_secs(SAVED_AT))
            .unwrap();
        file
    }

    fn load(file: &StateFile, unix_seconds: u64) -> Result<Found, Unanswerable> {
        let (directory, now) = (unloaded_directory(), Instant::now());
        file.load(&directory, now, Duration::from_secs(unix_seconds))
            .unwrap();
        directory.find(Kind::Service, "api", now)
    }

    #[test]
    fn a_loaded_list_is_stale_and_has_its_age() {
        let folder = tempfile::tempdir().unwrap();
        let file = saved_in(&folder);
        for (clock, age) in [(SAVED_AT + 90, 90), (5, 0)] {
            let Found { list, freshness } = load(&file, clock).unwrap();
            assert_eq!(list.instances[0].record.endpoint(), "10.0.0.1:80");
            assert_eq!((freshness.age.as_secs(), freshness.is_stale), (age, true));
            assert_eq!(freshness.revision, Revision(1000));
        }
        assert_eq!(load(&file, SAVED_AT * 2).err(), Some(Unanswerable::TooOld));
    }

    #[test]
    fn the_age_is_corrected_once_a_clock_that_was_behind_is_set() {
        let folder = tempfile::tempdir().unwrap();
        let (file, now) = (saved_in(&folder), Instant::now());
        let saved_at = UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(90);
        let directory = directory_with("api", ["10.0.0.1:80"], now);
        file.save(&directory, now, saved_at).unwrap();
        let clock_at_boot = 5;
        assert!(load(&file, clock_at_boot).unwrap().freshness.age.as_secs() >= 90);
    }

    #[test]
    fn a_file_that_is_damaged_or_of_another_user_or_cluster_loads_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let assert_ignored = |file: &StateFile| {
            assert_eq!(load(file, SAVED_AT).err(), Some(Unanswerable::NotLoaded))
        };
        for owner in [
            Owner {
                user: "other".into(),
                ..owner()
            },
            Owner {
                endpoints: vec!["other".into()],
                ..owner()
            },
        ] {
            assert_ignored(&StateFile {
                owner,
                ..saved_in(&folder)
            });
        }
        let file = saved_in(&folder);
        let good = fs::read(&file.path).unwrap();
        for position in 0..good.len() {
            let mut flipped = good.clone();
            flipped[position] ^= 1;
            for bad in [&flipped, &good[..position], &[0; 100], &[]] {
                fs::remove_file(&file.path).unwrap();
                fs::write(&file.path, bad).unwrap();
                assert_ignored(&file);
            }
        }
    }
}
