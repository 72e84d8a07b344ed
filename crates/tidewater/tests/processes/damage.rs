//! Real nodes whose files were damaged while they were stopped.

use std::{
    collections::BTreeMap,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use crate::support::*;

const KEYS: usize = 100;

pub fn value(number: usize) -> String {
    format!("<value {number:0100}>")
}

/// A stopped cluster in which every node holds every key.
async fn filled(voters: usize, flags: &[&str]) -> TestCluster {
    let mut cluster = TestCluster::stopped(spec(voters));
    (cluster.extra_flags_mut()).extend(flags.iter().map(Into::into));
    cluster.start_all().await;
    let client = cluster.client();
    for number in 0..KEYS {
        let key = format!("k/{number}");
        client.put(key, value(number)).await.unwrap();
    }
    for node in cluster.nodes() {
        let folder = cluster.data_dir(node);
        eventually(async || find(&folder.join("log"), KEYS - 1).is_some()).await;
        let is_checkpoint = |path: &PathBuf| path.extension().is_some_and(|e| e == "checkpoint");
        eventually(async || flags.is_empty() || files(&folder).keys().any(is_checkpoint)).await;
    }
    let all: Vec<_> = cluster.nodes().collect();
    cluster.kill_together(&all).unwrap();
    cluster
}

async fn assert_serves_every_key(cluster: &mut TestCluster) {
    cluster.start_all().await;
    for node in cluster.nodes() {
        let listed = cluster.client_of(&[node]).list(prefix("k/")).await;
        assert_eq!(listed.unwrap().entries.len(), KEYS);
    }
}

/// A file that a running node removes meanwhile is left out.
pub fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            found.extend(files(&path));
        } else if let Ok(bytes) = fs::read(&path) {
            found.insert(path, bytes);
        }
    }
    found
}

/// The file and the offset at which a value is.
pub fn find(folder: &Path, number: usize) -> Option<(PathBuf, usize)> {
    let value = value(number);
    files(folder).into_iter().find_map(|(path, bytes)| {
        let mut windows = bytes.windows(value.len());
        let at = windows.position(|window| window == value.as_bytes())?;
        Some((path, at))
    })
}

fn edit(path: &Path, change: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub fn flip_value(folder: &Path, number: usize) {
    let (path, at) = find(folder, number).unwrap();
    edit(&path, |bytes| bytes[at] ^= 1);
}

/// Zeroes a log from the last value on.
fn lose_tail(folder: &Path) {
    let (segment, at) = find(&folder.join("log"), KEYS - 1).unwrap();
    for later in files(&folder.join("log")).into_keys() {
        if later > segment && later.extension().is_some_and(|e| e == "log") {
            fs::remove_file(later).unwrap();
        }
    }
    edit(&segment, |bytes| bytes[at.saturating_sub(200)..].fill(0));
}

fn back_up(cluster: &TestCluster, node: usize) -> Command {
    let mut command = tidewater(["backup", "--overwrite", "--from-data-dir"]);
    command.args([cluster.data_dir(node), cluster.dir().join("backup")]);
    command
}

fn keys_backed_up(cluster: &TestCluster) -> usize {
    let mut verify = tidewater(["backup", "verify", "--json"]);
    let report = json_lines(&succeed(verify.arg(cluster.dir().join("backup"))));
    report[0]["keys"].as_u64().unwrap() as usize
}

#[tokio::test]
async fn five_logs_that_are_each_damaged_in_a_different_write_repair_each_other() {
    let mut cluster = filled(5, &[]).await;
    for node in cluster.nodes() {
        flip_value(&cluster.data_dir(node).join("log"), 10 + 20 * node);
    }
    assert_serves_every_key(&mut cluster).await;
}

#[tokio::test]
async fn a_majority_that_cannot_be_repaired_keeps_its_files_and_says_what_to_do() {
    let mut cluster = filled(3, &[]).await;
    for node in [0, 1] {
        lose_tail(&cluster.data_dir(node));
        flip_value(&cluster.data_dir(node).join("log"), 10);
    }
    for node in cluster.nodes() {
        cluster.restart(node).unwrap();
    }
    for node in [0, 1] {
        eventually(async || cluster.log_tail(node).contains("--from-data-dir")).await;
        assert!(find(&cluster.data_dir(node).join("log"), 50).is_some());
    }
    cluster.kill_together(&[0, 1, 2]).unwrap();
    succeed(&mut back_up(&cluster, 2));
    assert_eq!(keys_backed_up(&cluster), KEYS);
}

#[tokio::test]
async fn bytes_that_nothing_needs_stop_neither_a_lone_node_nor_its_backup() {
    let mut cluster = filled(1, &["--snapshot-count=60"]).await;
    let (folder, log) = (cluster.data_dir(0), cluster.data_dir(0).join("log"));
    // A later run may belong to a checkpoint that the kill cut short.
    let mut runs = files(&folder.join("checkpoints")).into_iter();
    let oldest = runs.find(|(path, _)| path.extension().is_some_and(|e| e == "run"));
    let run = String::from_utf8_lossy(&oldest.unwrap().1).into_owned();
    let covered = (0..KEYS).rfind(|&number| run.contains(&value(number)));
    flip_value(&log, covered.unwrap());
    let mut segments = files(&log).into_keys();
    let newest = segments.rfind(|path| path.extension().is_some_and(|e| e == "log"));
    edit(&newest.unwrap(), |bytes| bytes[3] ^= 1);

    succeed(&mut back_up(&cluster, 0));
    assert_eq!(keys_backed_up(&cluster), KEYS);
    assert_serves_every_key(&mut cluster).await;
}

#[tokio::test]
async fn a_folder_that_has_lost_writes_gives_no_backup_unless_the_loss_is_accepted() {
    let mut cluster = filled(3, &[]).await;
    flip_value(&cluster.data_dir(0).join("log"), 50);
    // As a service manager would, before any operator arrives.
    fs::remove_file(cluster.log_path(0)).unwrap();
    cluster.restart(0).unwrap();
    let has_settled = |log: String| log.contains("Waiting") || log.contains("recovered");
    eventually(async || has_settled(cluster.log_tail(0))).await;
    cluster.kill(0).unwrap();

    assert!(fail(&mut back_up(&cluster, 0), 1).contains("--accept-loss"));
    let accepted = back_up(&cluster, 0).arg("--accept-loss").output().unwrap();
    assert!(accepted.status.success());
    assert!(String::from_utf8_lossy(&accepted.stderr).contains("lacks"));
    // A frame holds all that was waiting for the disk, which may be several writes.
    assert!((1..=50).contains(&keys_backed_up(&cluster)));
}

#[tokio::test]
async fn a_backup_writes_nothing_to_the_folder_that_it_reads() {
    let cluster = filled(1, &[]).await;
    let folder = cluster.data_dir(0);
    fs::write(folder.join("log/spare.tmp"), "left by a crash").unwrap();
    let before = files(&folder);
    for path in before.keys() {
        fs::set_permissions(path, Permissions::from_mode(0o400)).unwrap();
    }
    succeed(&mut back_up(&cluster, 0));
    assert_eq!(keys_backed_up(&cluster), KEYS);
    assert!(files(&folder) == before);
}
