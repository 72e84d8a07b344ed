//! Files written in each format stay readable. The scripts in `tests/data` say what they hold.

mod recorded_clusters;

use std::{fs, os::unix::fs::FileExt, path::Path};

use tidewater_client::{Error, KeyRange, Revision};
use tidewater_node::FORMAT;

use crate::{shortcuts::*, support::*};

/// A version that no file of this build has.
const LATER: u32 = FORMAT as u32 + 1;
pub const FOLDER: &[u8] = include_bytes!("../data/format-1.tar.gz");
const FOLDERS: [&[u8]; 6] = [
    FOLDER,
    include_bytes!("../data/format-2.tar.gz"),
    include_bytes!("../data/format-3.tar.gz"),
    include_bytes!("../data/format-4.tar.gz"),
    include_bytes!("../data/format-5.tar.gz"),
    include_bytes!("../data/format-6.tar.gz"),
];
const WITH_DELTA: &[u8] = include_bytes!("../data/format-1-delta.tar.gz");
const BACKUPS: [&str; 6] = [
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1.backup"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-2.backup"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-3.backup"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-4.backup"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-5.backup"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-6.backup"),
];

pub fn with_recorded_folder(folder: &[u8]) -> TestCluster {
    let cluster = TestCluster::stopped(spec(1));
    let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(folder));
    archive.unpack(cluster.data_dir(0)).unwrap();
    cluster
}

/// Unpacked folders are copies, so from format 2 on their voters wait for the operator.
async fn start_on_copies(cluster: &mut TestCluster) {
    let voters = cluster.spec().voters;
    cluster
        .nodes()
        .for_each(|node| cluster.restart(node).unwrap());
    for node in 0..=voters / 2 {
        let mut command = tidewater(["vouch", "--accept-loss", "--timeout=60s", "--data-dir"]);
        command.arg(cluster.data_dir(node));
        // It is refused until every voter answers.
        eventually(async || command.output().unwrap().status.success()).await;
    }
    for node in cluster.nodes() {
        cluster.wait_for(node).await;
    }
}

async fn start_recorded(cluster: &mut TestCluster, are_copies: bool) {
    match are_copies {
        true => start_on_copies(cluster).await,
        false => cluster.start_all().await,
    }
}

/// `leased_at` is the revision that wrote the one leased key.
async fn holds_the_recorded_keys(cluster: &TestCluster, leased_at: i64) {
    let root = logged_in(cluster, "root", "secret");
    let entries = root.list(prefix("")).await.unwrap().entries;
    let seen: Vec<_> = entries
        .iter()
        .map(|kv| (&kv.key[..], &kv.value[..], kv.mod_revision))
        .collect();
    assert_eq!(
        seen,
        [
            (&b"colour"[..], &b"blue"[..], 7),
            (b"leased", b"value", leased_at)
        ]
    );
    assert_eq!(granted_ttl(&root, entries[1].lease).await, 600);
    assert!(cluster.client().get("colour").await.is_err());
}

#[tokio::test]
async fn a_data_folder_in_each_format_opens_with_its_history() {
    for folder in FOLDERS {
        let mut cluster = with_recorded_folder(folder);
        start_recorded(&mut cluster, folder != FOLDER).await;
        has_its_history(cluster).await;
    }
}

async fn has_its_history(cluster: TestCluster) {
    holds_the_recorded_keys(&cluster, 6).await;
    let root = logged_in(&cluster, "root", "secret");
    let mut watch = root.watch(prefix(""), from(Revision(3))).await.unwrap();
    assert_eq!(
        next_revisions(&mut watch, 5).await,
        [3, 4, 5, 6, 7].map(Revision)
    );
    let mut too_old = root.scan(KeyRange::Key("colour".into()), Some(Revision(2)));
    assert!(matches!(
        too_old.next_page().await,
        Err(Error::Compacted { .. })
    ));
    assert_eq!(root.put("colour", "teal").await, Ok(Revision(8)));
}

#[tokio::test]
async fn a_base_and_its_delta_become_an_index_and_a_run() {
    let mut cluster = with_recorded_folder(WITH_DELTA);
    cluster.extra_flags_mut().push("--snapshot-count=1".into());
    let deltas = cluster.data_dir(0).join("deltas");
    for _ in 0..2 {
        cluster.start_all().await;
        let entries = cluster.client().list(prefix("")).await.unwrap().entries;
        let seen = Vec::from_iter(entries.iter().map(|kv| (&kv.key[..], &kv.value[..])));
        let large = [b'0'; 100_000];
        assert!(
            seen == [
                (&b"changed"[..], &b"after"[..]),
                (b"large", &large),
                (b"new", b"value")
            ]
        );
        eventually(async || fs::read_dir(&deltas).unwrap().count() == 0).await;
        assert!(
            !fs::read_to_string(cluster.log_path(0))
                .unwrap()
                .contains("in place of a checkpoint")
        );
        cluster.kill(0).unwrap();
    }
}

#[tokio::test]
async fn a_backup_in_each_format_restores() {
    for backup in BACKUPS {
        let mut cluster = TestCluster::stopped(spec(1));
        let report = found(
            &cluster,
            &["restore", "--no-rehearsal", "--original-stopped", backup],
        );
        cluster.start_all().await;
        holds_the_recorded_keys(&cluster, report["revision"].as_i64().unwrap() - 1).await;
    }
}

/// Nothing in it shows where its cluster runs now, even to a restore at the address where that began.
#[test]
fn a_backup_without_peer_urls_takes_the_operators_word() {
    for url in ["http://127.83.0.3:2380", "http://127.83.0.4:2380"] {
        let folder = tempfile::TempDir::new().unwrap();
        let mut restore = tidewater(["restore", "--no-rehearsal", BACKUPS[4], "--data-dir"]);
        restore.arg(folder.path().join("data"));
        restore.args(["--initial-advertise-peer-urls", url]);
        let refusal = fail(&mut restore, 1);
        assert!(refusal.contains("add --original-stopped"), "{refusal}");
        succeed(restore.arg("--original-stopped"));
    }
}

#[tokio::test]
async fn an_archive_of_format_4_restores_and_goes_on() {
    restores_and_goes_on(include_bytes!("../data/archive-4.tar.gz")).await;
}

#[tokio::test]
async fn an_archive_of_format_5_restores_and_goes_on() {
    restores_and_goes_on(include_bytes!("../data/archive-5.tar.gz")).await;
}

#[tokio::test]
async fn an_archive_of_format_6_restores_and_goes_on() {
    restores_and_goes_on(include_bytes!("../data/archive-6.tar.gz")).await;
}

async fn restores_and_goes_on(recording: &[u8]) {
    let mut cluster = with_recorded_folder(recording);
    let second = fs::read_to_string(cluster.data_dir(0).join("second")).unwrap();
    let archive = cluster.dir().join("archive");
    fs::rename(cluster.data_dir(0).join("archive"), &archive).unwrap();
    let archive = archive.to_str().unwrap();
    let colour = async |flags: &[&str]| {
        let mut restored = TestCluster::stopped(spec(1));
        found(
            &restored,
            &[
                &["restore", "--no-rehearsal", "--original-stopped", archive],
                flags,
            ]
            .concat(),
        );
        restored.start_all().await;
        restored
            .client()
            .get("colour")
            .await
            .unwrap()
            .unwrap()
            .value
    };
    assert_eq!(colour(&[]).await, "blue");

    start_recorded(&mut cluster, true).await;
    cluster.client().put("colour", "teal").await.unwrap();
    cluster.run(&["backup", "--to", archive]);
    assert_eq!(colour(&[]).await, "teal");
    assert_eq!(colour(&["--at", second.trim()]).await, "green");
}

#[tokio::test]
async fn each_kind_of_file_is_refused_in_a_newer_format() {
    for part in ["identity", "log", "checkpoints", "history"] {
        let mut cluster = with_recorded_folder(FOLDER);
        mark_as_a_later_version(&cluster.data_dir(0).join(part));
        cluster.restart(0).unwrap();
        eventually(async || cluster.check_alive().is_err()).await;
        let log = cluster.log_tail(0);
        assert!(
            log.contains(&format!("format version {LATER}")),
            "{part}: {log}"
        );
    }
}

/// An older build would write a log that no build could open again, or replay it by other rules.
#[tokio::test]
async fn an_upgraded_folder_is_closed_to_older_builds() {
    for (format, folder) in (1..).zip(FOLDERS) {
        let mut cluster = with_recorded_folder(folder);
        let identity = cluster.data_dir(0).join("identity");
        let version = || fs::read(&identity).unwrap()[12];
        assert_eq!(version(), format);
        start_recorded(&mut cluster, format > 1).await;
        eventually(async || version() == FORMAT).await;
    }
}

/// Every file starts with 12 bytes that name its kind, its version, and their checksum.
fn mark_as_a_later_version(path: &Path) {
    if path.is_dir() {
        let files = fs::read_dir(path)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        files
            .filter(|file| !file.ends_with("synced"))
            .for_each(|file| mark_as_a_later_version(&file));
        return;
    }
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut preamble = vec![0; 12];
    file.read_exact_at(&mut preamble, 0).unwrap();
    preamble.extend(LATER.to_le_bytes());
    preamble.extend(xxhash_rust::xxh3::xxh3_64(&preamble).to_le_bytes());
    file.write_all_at(&preamble, 0).unwrap();
}
