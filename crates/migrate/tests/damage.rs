//! Whatever is wrong with the file or the folder, the result is an error and no change on disk.

use std::{
    cell::Cell,
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use proptest::prelude::*;
use tempfile::TempDir;
use tidewater_migrate::{
    Error, Founded, ImportOptions, RestoreOptions, Stage, import, restore, verify,
};
use tidewater_node::{Backup, BackupError, Node, NodeConfig, StartError, machine::Image};
use tidewater_state::{Builder, Record};
use tidewater_wire::{LeaseId, Revision};

const SNAPSHOT: &[u8] = include_bytes!("data/etcd/3.7.db");
const NOW: u64 = 1_800_000_000;
/// The snapshot has a lease of 15 minutes, so an import must be told how long to hold grants.
const IMPORT: ImportOptions = ImportOptions {
    epoch: None,
    min_revision: None,
    hold_grants: Some(Duration::from_secs(60)),
    keep_sessions: false,
    follow: None,
};

/// A file, and a data folder that does not exist yet.
struct Attempt {
    scratch: TempDir,
    file: PathBuf,
    config: NodeConfig,
}

impl Attempt {
    fn new(contents: &[u8]) -> Self {
        let scratch = TempDir::new().unwrap();
        let file = scratch.path().join("file");
        fs::write(&file, contents).unwrap();
        let config = NodeConfig {
            data_dir: scratch.path().join("parent/data"),
            ..NodeConfig::default()
        };
        Self {
            scratch,
            file,
            config,
        }
    }

    fn import(&self) -> Result<Founded, Error> {
        self.tidy_if_failed(import(
            &self.file,
            &self.config,
            IMPORT,
            at(NOW),
            &|_, _, _| true,
        ))
    }

    fn restore(&self, options: RestoreOptions, now: u64) -> Result<Founded, Error> {
        // These backups name no member.
        let options = RestoreOptions {
            is_original_stopped: true,
            ..options
        };
        let outcome = restore(&self.file, &self.config, options, at(now), &|_, _, _| true);
        self.tidy_if_failed(outcome)
    }

    fn tidy_if_failed(&self, outcome: Result<Founded, Error>) -> Result<Founded, Error> {
        if outcome.is_err() {
            assert_eq!(names(self.scratch.path()), ["file"], "after {outcome:?}");
        }
        outcome
    }
}

fn at(seconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(seconds)
}

fn names(folder: &Path) -> Vec<String> {
    let name = |entry: std::io::Result<fs::DirEntry>| entry.unwrap().file_name().into_string();
    let mut names: Vec<_> = fs::read_dir(folder).unwrap().flat_map(name).collect();
    names.sort();
    names
}

/// One leased key, backed up a minute before [`NOW`].
fn backup(ttl: i64) -> Vec<u8> {
    backup_at(Revision(2), ttl)
}

fn backup_at(revision: Revision, ttl: i64) -> Vec<u8> {
    let mut builder = Builder::default();
    builder.replay(Record::new(
        b"k",
        b"v",
        Revision(2),
        Revision(2),
        1,
        LeaseId(7),
    ));
    builder.advance_to(revision);
    builder.set_leases([(LeaseId(7), ttl)]);
    let (point, state) = (Default::default(), builder.finish());
    let backup = Backup::new(Image { point, state }, at(NOW - 60));
    let size = backup.size();
    let bytes: Vec<_> = backup.flatten().collect();
    assert_eq!(bytes.len() as u64, size);
    bytes
}

fn with_fresh_checksum(mut file: Vec<u8>) -> Vec<u8> {
    file.truncate(file.len() - SHA256_OUTPUT_LEN);
    let checksum = digest(&SHA256, &file);
    [&file, checksum.as_ref()].concat()
}

#[test]
fn a_folder_founds_nothing_long_after_its_epoch() {
    let long_ago = SystemTime::now() - Duration::from_hours(13);
    let seconds = long_ago.duration_since(UNIX_EPOCH).unwrap().as_secs();
    let (mut restored, mut imported) = (Attempt::new(&backup(10)), Attempt::new(SNAPSHOT));
    let options = RestoreOptions {
        ignore_backup_date: true,
        ..RestoreOptions::default()
    };
    restored.restore(options, seconds).unwrap();
    import(
        &imported.file,
        &imported.config,
        IMPORT,
        long_ago,
        &|_, _, _| true,
    )
    .unwrap();
    for config in [&mut restored.config, &mut imported.config] {
        config.listen_peer_urls = vec!["http://127.0.0.1:0".into()];
        let refusal = Node::start(config.clone()).err().unwrap().to_string();
        assert!(refusal.contains("13 hours ago"), "{refusal}");
        let (saved, _) = Backup::of_stopped_node(config, true).unwrap();
        assert!(saved.size() > 0);
    }
}

#[test]
fn an_empty_log_folder_may_be_inside_the_data_folder() {
    for (name, is_named) in [("log", false), ("disk/wal", true)] {
        let mut attempt = Attempt::new(SNAPSHOT);
        let log = attempt.config.data_dir.join(name);
        attempt.config.wal_dir = is_named.then(|| log.clone());
        fs::create_dir_all(log.join("lost+found")).unwrap();
        let (file, config) = (&attempt.file, &attempt.config);
        let run = |goes_on| import(file, config, IMPORT, at(NOW), &move |_, _, _| goes_on);
        fs::write(log.join("entries"), "").unwrap();
        assert!(run(true).unwrap_err().to_string().contains("holds data"));
        fs::remove_file(log.join("entries")).unwrap();
        run(false).unwrap_err();
        run(true).unwrap();
        assert_eq!(names(&log), ["lost+found"]);
    }
}

#[test]
fn a_start_removes_the_mark_that_a_crash_has_left_in_a_complete_folder() {
    let mut attempt = Attempt::new(SNAPSHOT);
    attempt.import().unwrap();
    let mark = attempt.config.data_dir.join("tidewater-unfinished");
    fs::create_dir(&mark).unwrap();
    // This ends the start, once it has opened the folders.
    attempt.config.advertise_peer_urls = vec!["no URL".into()];
    assert!(Node::start(attempt.config).is_err());
    assert!(!mark.exists());
}

#[test]
fn each_mistake_is_named() {
    let mut flipped = SNAPSHOT.to_vec();
    flipped[20_000] ^= 1;
    let cases: [(&[u8], &str); 7] = [
        (b"", "empty"),
        (b"\x1f\x8b\x08", "compressed"),
        (b"some notes", "neither"),
        (&SNAPSHOT[..30_000], "cut short"),
        (
            &SNAPSHOT[..SNAPSHOT.len() - SHA256_OUTPUT_LEN],
            "etcd's data folder",
        ),
        (&flipped, "checksum"),
        (&backup(10), "tidewater restore"),
    ];
    for (contents, cause) in cases {
        let message = Attempt::new(contents).import().unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    }
    let wrong_way = Attempt::new(SNAPSHOT).restore(RestoreOptions::default(), NOW);
    assert!(
        wrong_way
            .unwrap_err()
            .to_string()
            .contains("tidewater import")
    );
}

#[test]
fn every_flipped_byte_of_a_backup_is_noticed() {
    let sound = backup(10);
    let attempt = Attempt::new(&sound);
    assert_eq!(
        verify(&attempt.file, at(NOW), &|_, _, _| true)
            .unwrap()
            .contents
            .keys,
        1
    );
    for position in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[position] ^= 0x10;
        fs::write(&attempt.file, flipped).unwrap();
        assert!(
            verify(&attempt.file, at(NOW), &|_, _, _| true).is_err(),
            "{position}"
        );
    }
    assert!(attempt.restore(RestoreOptions::default(), NOW).is_err());
}

#[test]
fn a_backup_of_a_newer_format_is_refused() {
    let mut newer = backup(10);
    newer[tidewater_node::BACKUP_MAGIC.len()] = 4;
    let outcome = Attempt::new(&with_fresh_checksum(newer)).restore(RestoreOptions::default(), NOW);
    assert!(matches!(
        outcome,
        Err(Error::Backup(BackupError::NewerFormat(4)))
    ));
}

#[test]
fn a_folder_in_use_is_left_alone_and_an_empty_one_will_do() {
    let attempt = Attempt::new(SNAPSHOT);
    let folder = &attempt.config.data_dir;
    let run = || {
        import(
            &attempt.file,
            &attempt.config,
            IMPORT,
            at(NOW),
            &|_, _, _| true,
        )
    };
    fs::create_dir_all(folder.join("lost+found")).unwrap();
    fs::write(folder.join("notes"), "mine").unwrap();
    assert!(matches!(run(), Err(Error::Folder(StartError::NotEmpty(_)))));
    assert_eq!(names(folder), ["lost+found", "notes"]);

    // As a crash in an earlier attempt leaves it.
    fs::remove_file(folder.join("notes")).unwrap();
    fs::create_dir_all(folder.join("tidewater-unfinished/history")).unwrap();
    run().unwrap();
    let made = names(folder);
    assert_eq!(made, ["checkpoints", "history", "identity", "lost+found"]);
    assert!(matches!(run(), Err(Error::Folder(StartError::NotEmpty(_)))));
    assert_eq!(names(folder), made);
}

#[test]
fn cancelling_at_the_last_stage_leaves_nothing() {
    let (attempt, reached) = (Attempt::new(SNAPSHOT), Cell::new(false));
    let outcome = import(
        &attempt.file,
        &attempt.config,
        IMPORT,
        at(NOW),
        &|stage, _, _| {
            reached.set(stage == Stage::Writing);
            !reached.get()
        },
    );
    assert!(reached.get());
    assert!(matches!(
        attempt.tidy_if_failed(outcome),
        Err(Error::Cancelled)
    ));
}

#[test]
fn restoring_one_backup_again_jumps_further_and_makes_another_cluster() {
    let run = |now| {
        Attempt::new(&backup(90))
            .restore(RestoreOptions::default(), now)
            .unwrap()
    };
    let (first, twin, later) = (run(NOW), run(NOW), run(NOW + 10));
    assert_eq!(first, twin);
    assert_eq!(first.grants_held, Duration::from_secs(90));
    assert_eq!(first.oldest_revision, first.contents.revision);
    assert_eq!(
        later.contents.revision.0 - first.contents.revision.0,
        1_000_000
    );
    assert_ne!(first.cluster, later.cluster);
}

#[test]
fn importing_one_snapshot_again_skips_further() {
    let run = |members, epoch, now| {
        let mut attempt = Attempt::new(SNAPSHOT);
        let config = &mut attempt.config;
        config.initial_cluster = vec![(config.name.clone(), config.advertise_peer_urls.clone())];
        let other = |n| (format!("n{n}"), vec![format!("http://127.0.0.{n}:2380")]);
        config.initial_cluster.extend((2..=members).map(other));
        let founded = import(
            &attempt.file,
            &attempt.config,
            ImportOptions {
                epoch,
                keep_sessions: true,
                ..Default::default()
            },
            at(now),
            &|_, _, _| true,
        );
        (founded.map(|founded| founded.contents.revision.0)).map_err(|error| error.to_string())
    };
    let alone = |now| run(1, None, now).unwrap();
    assert_eq!(alone(NOW + 10) - alone(NOW), 1_000_000);
    assert!(run(3, None, NOW).unwrap_err().contains("--epoch"));
    assert_eq!(run(3, Some(NOW), NOW + 10), Ok(alone(NOW)));
    let under_a_reset_clock = run(1, None, 0).unwrap_err();
    assert!(under_a_reset_clock.contains("1000000000074"));
}

#[test]
fn revisions_keep_to_fourteen_digits_until_2055() {
    const START_OF_2055: u64 = 2_682_374_400;
    let restored = Attempt::new(&backup(10)).restore(RestoreOptions::default(), START_OF_2055);
    for founded in [restored, Attempt::new(SNAPSHOT).import()] {
        assert!(founded.unwrap().contents.revision.0 < 10_i64.pow(14));
    }
}

#[test]
fn revisions_rise_after_a_cluster_that_was_ahead_of_the_clock() {
    let restored = |reached, min_revision: Option<i64>| {
        let options = RestoreOptions {
            min_revision: min_revision.map(Revision),
            ..Default::default()
        };
        let founded = Attempt::new(&backup_at(Revision(reached), 10)).restore(options, NOW);
        founded.map(|founded| founded.contents.revision.0)
    };
    let now_in_micros = NOW as i64 * 1_000_000;
    let restored_by_format_3 = now_in_micros - 86_400_000_000;
    assert!(restored(restored_by_format_3, None).unwrap() > now_in_micros);
    assert!(restored(2, Some(now_in_micros)).unwrap() > now_in_micros);
    assert!(restored(2, Some(i64::MAX)).is_err());

    let by_clock = restored(2, None).unwrap();
    assert_eq!(restored(2, Some(1_000_000)).unwrap(), by_clock);
    let complaint = restored(2, Some(by_clock - 100)).unwrap_err().to_string();
    assert!(complaint.contains("has passed"), "{complaint}");
    let advised = complaint.split([' ', ',']).find_map(|it| it.parse().ok());
    // The second was past the count only at the backup's date, a minute ago.
    for flooded in [by_clock + 1, by_clock - 1_000_000] {
        let complaint = restored(flooded, None).unwrap_err().to_string();
        assert!(complaint.contains("--min-revision"), "{complaint}");
        let a_minute_at_a_million_a_second = 60_000_000;
        let mut first = restored(flooded, Some(flooded + 1));
        if flooded < by_clock {
            assert!(first.unwrap_err().to_string().contains("has passed"));
            first = restored(flooded, advised);
        }
        assert!(first.unwrap() > flooded + a_minute_at_a_million_a_second);
    }
}

#[test]
fn a_floor_that_was_ahead_only_of_a_slow_clock_is_never_ignored() {
    const START_OF_2024: u64 = 1_704_067_200;
    let restored = |floor, now| {
        let options = RestoreOptions {
            min_revision: Some(Revision(floor)),
            ignore_backup_date: true,
            ..Default::default()
        };
        Attempt::new(&backup(10)).restore(options, now)
    };
    for floor in [1_000_000, 2_000_000_000_000, 9_000_000_000_000] {
        let slow = START_OF_2024 + floor as u64 / 100_000 - 5;
        let outcomes = [slow, NOW].map(|now| restored(floor, now).is_ok());
        assert_eq!(outcomes, [floor > 1_000_000, floor == 1_000_000], "{floor}");
    }
}

#[test]
fn the_same_min_revision_jumps_further_each_time() {
    for floor in [50_000_000_000_000, 2_000_000_000_000_000] {
        let min_revision = Some(Revision(floor));
        let [first, second] = [NOW, NOW + 10].map(|now| {
            let options = RestoreOptions {
                min_revision,
                ..Default::default()
            };
            let restored = Attempt::new(&backup(10)).restore(options, now);
            let (attempt, options) = (
                Attempt::new(SNAPSHOT),
                ImportOptions {
                    min_revision,
                    ..IMPORT
                },
            );
            let imported = import(
                &attempt.file,
                &attempt.config,
                options,
                at(now),
                &|_, _, _| true,
            );
            [restored, imported].map(|it| it.unwrap().contents.revision.0)
        });
        for (first, second) in first.into_iter().zip(second) {
            assert!(
                floor < first && first + 1_000_000 <= second,
                "{first} {second}"
            );
        }
    }
}

#[test]
fn a_backups_date_adds_nothing_to_the_jump() {
    // The clock passes this floor an hour after the restore that gave it.
    let floor = (NOW as i64 - 86_400 + 3600 - 1_704_067_200) * 100_000;
    let ten_years = 3650 * 86_400;
    let revisions = [NOW - 60, NOW - 86_000, NOW - ten_years].map(|taken_at| {
        let attempt = Attempt::new(&backup_after_min_revision(floor, taken_at));
        attempt
            .restore(RestoreOptions::default(), NOW)
            .unwrap()
            .contents
            .revision
    });
    assert_eq!(revisions, [revisions[0]; 3]);
}

/// A backup, taken at `taken_at`, of a cluster that a restore moved to `floor` a day before [`NOW`].
fn backup_after_min_revision(floor: i64, taken_at: u64) -> Vec<u8> {
    let mut builder = Builder::default();
    builder.begin_epoch(Revision(floor));
    builder.date_epoch(Duration::from_secs(NOW - 86_400));
    let (point, state) = (Default::default(), builder.finish());
    let backup = Backup::new(Image { point, state }, at(taken_at));
    backup.flatten().collect()
}

#[test]
fn after_min_revision_each_later_restore_goes_further_whichever_backup_it_takes() {
    for floor in [50_000_000_000_000, 2_000_000_000_000_000] {
        let attempts = [
            (NOW - 3600, NOW, false),
            (NOW - 60, NOW + 10, false),
            (NOW - 60, NOW + 20, true),
        ];
        let revisions = attempts.map(|(taken_at, now, ignore_backup_date)| {
            let attempt = Attempt::new(&backup_after_min_revision(floor, taken_at));
            verify(&attempt.file, at(now), &|_, _, _| true).unwrap();
            let options = RestoreOptions {
                ignore_backup_date,
                ..Default::default()
            };
            attempt.restore(options, now).unwrap().contents.revision.0
        });
        assert!(revisions[0] > floor + 86_400 * 100_000, "{revisions:?}");
        assert!(
            revisions.is_sorted_by(|a, b| a + 1_000_000 <= *b),
            "{revisions:?}"
        );
    }
}

#[test]
fn min_revision_overrules_a_clock_that_is_behind_the_backup() {
    const REACHED: i64 = 2_000_000_000_000;
    let restored = |min_revision| {
        let options = RestoreOptions {
            min_revision: Some(Revision(min_revision)),
            ..Default::default()
        };
        Attempt::new(&backup_at(Revision(REACHED), 10)).restore(options, 5)
    };
    assert!(restored(REACHED + 500).unwrap().contents.revision > Revision(REACHED + 500));
    assert!(restored(REACHED).is_err());
}

#[test]
fn a_restore_that_could_reuse_revisions_or_block_for_hours_is_refused() {
    let refused = |attempt: Attempt, epoch, now, cause: &str| {
        let options = RestoreOptions {
            epoch,
            ..Default::default()
        };
        let message = attempt.restore(options, now).unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    };
    let short = || Attempt::new(&backup(10));
    refused(short(), None, 5, "clock");
    refused(short(), Some(NOW), NOW + 86_400, "not the present time");
    refused(short(), Some(u64::MAX), NOW, "not the present time");
    refused(Attempt::new(&backup(86_400)), None, NOW, "--hold-grants");
    let mut pair = short();
    pair.config.initial_cluster = vec![Default::default(); 2];
    refused(pair, None, NOW, "--epoch");
}

#[test]
fn a_backup_from_a_fast_clock_fails_verify_and_restores_when_that_is_confirmed() {
    let (attempt, now) = (Attempt::new(&backup(10)), NOW - 86_400);
    let complaint = verify(&attempt.file, at(now), &|_, _, _| true).unwrap_err();
    assert!(
        complaint.to_string().contains("--ignore-backup-date"),
        "{complaint}"
    );
    attempt.restore(RestoreOptions::default(), now).unwrap_err();
    let options = RestoreOptions {
        ignore_backup_date: true,
        ..Default::default()
    };
    attempt.restore(options, now).unwrap();
}

proptest! {
    /// The checksum is made to fit, so that the damage reaches the parser.
    #[test]
    fn a_scrambled_snapshot_never_panics_or_hangs(
        edits in prop::collection::vec((0..SNAPSHOT.len() / 4096, 0..4096usize, 0..6u32, any::<u8>()), 1..12),
    ) {
        let mut file = SNAPSHOT.to_vec();
        for (page, offset, bias, byte) in edits {
            // Biased towards the start of a page, where its structure is.
            file[page * 4096 + (offset >> (2 * bias))] = byte;
        }
        let _ = Attempt::new(&with_fresh_checksum(file)).import();
    }

    #[test]
    fn a_scrambled_backup_never_panics(edits in prop::collection::vec((16..160usize, any::<u8>()), 1..4)) {
        let mut file = backup(10);
        for (position, byte) in edits {
            file[position] = byte;
        }
        let _ = Attempt::new(&with_fresh_checksum(file)).restore(RestoreOptions::default(), NOW);
    }
}
