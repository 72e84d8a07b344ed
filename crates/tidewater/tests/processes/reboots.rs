//! Who may go on after processes restart, after machines do, and beside a clone.

use std::{fs, path::Path, process::Command};

use tidewater_client::wire::{Method, pb};

use crate::{support::*, web_client::get};

/// Waits until the node's `/readyz` has this text in it.
async fn says(cluster: &TestCluster, node: usize, text: &str) {
    let address = cluster.client_address(node);
    eventually(async || get(address, "/readyz").await.1.contains(text)).await;
}

/// A node has a restart note once it is ready.
async fn start_ready(voters: usize) -> TestCluster {
    let cluster = TestCluster::start(voters).await;
    for node in cluster.nodes() {
        let address = cluster.client_address(node);
        eventually(async || get(address, "/readyz").await.1 == "ok\n").await;
        eventually(async || cluster.data_dir(node).join("log-reach").exists()).await;
    }
    cluster
}

fn start(cluster: &mut TestCluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.restart(node).unwrap();
    }
    cluster.wait_until_listening(PATIENCE).unwrap();
}

/// Files that exist keep their inodes.
fn copy_in_place(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-rT").args([from, to]));
}

/// The node replaces `log-reach` now and then, so the image keeps that file itself.
fn take_block_snapshot(folder: &Path, image: &Path) {
    copy_in_place(folder, image);
    fs::hard_link(folder.join("log-reach"), image.with_extension("reach")).unwrap();
}

fn put_back_block_snapshot(image: &Path, folder: &Path) {
    delete_files_not_in(image, folder);
    fs::rename(image.with_extension("reach"), folder.join("log-reach")).unwrap();
    copy_in_place(image, folder);
}

fn delete_files_not_in(image: &Path, folder: &Path) {
    for entry in fs::read_dir(folder).unwrap() {
        let entry = entry.unwrap();
        let counterpart = image.join(entry.file_name());
        if entry.path().is_dir() {
            delete_files_not_in(&counterpart, &entry.path());
        } else if !counterpart.exists() {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

fn vouch(data_dir: &Path) -> Command {
    let mut command = tidewater(["vouch", "--data-dir"]);
    command.arg(data_dir);
    command
}

/// A stopped cluster of three, with a write that nodes 0 and 1 committed and node 1 has lost.
/// The folder `newest` has node 1's disk from before it went back.
async fn with_a_rolled_back_disk() -> TestCluster {
    let mut cluster = start_ready(3).await;
    let (image, data_dir) = (cluster.dir().join("image"), cluster.data_dir(1));
    cluster.kill_together(&[1, 2]).unwrap();
    take_block_snapshot(&data_dir, &image);
    start(&mut cluster, &[1]);
    cluster.wait_for(1).await;
    cluster.client_of(&[1]).put("key", "value").await.unwrap();
    cluster.kill_together(&[0, 1]).unwrap();
    take_block_snapshot(&data_dir, &cluster.dir().join("newest"));
    put_back_block_snapshot(&image, &data_dir);
    cluster
}

async fn assert_has_the_write(cluster: &TestCluster, node: usize) {
    assert!(
        cluster
            .client_of(&[node])
            .get("key")
            .await
            .unwrap()
            .is_some()
    );
}

#[tokio::test]
async fn killed_processes_go_on_with_a_bare_majority() {
    let mut cluster = start_ready(3).await;
    cluster.client().put("key", "value").await.unwrap();
    for _ in 0..2 {
        cluster.kill_together(&[0, 1, 2]).unwrap();
        start(&mut cluster, &[1, 2]);
        assert_has_the_write(&cluster, 2).await;
    }
}

#[tokio::test]
async fn after_a_power_cut_a_bare_majority_waits_for_the_late_holder_of_a_write() {
    let mut cluster = with_a_rolled_back_disk().await;
    cluster.cut_power(&[0, 1, 2]).unwrap();
    for node in [1, 2] {
        // An image may have preserved a request that was meant for an earlier start.
        fs::write(cluster.data_dir(node).join("vouch-request"), "").unwrap();
    }
    start(&mut cluster, &[1, 2]);
    let wait = format!("2 of 3 answer (absent: {})", cluster.peer_url(0));
    says(&cluster, 1, &wait).await;
    let command = format!(
        "tidewater vouch --data-dir '{}'",
        cluster.data_dir(1).display()
    );
    let log = || fs::read_to_string(cluster.log_path(1)).unwrap();
    eventually(async || log().contains(&command)).await;
    assert!(!log().contains("has vouched"));

    start(&mut cluster, &[0]);
    assert_has_the_write(&cluster, 2).await;
}

#[tokio::test]
async fn nobody_can_vouch_for_a_disk_that_went_back_on_a_running_machine() {
    let mut cluster = with_a_rolled_back_disk().await;
    start(&mut cluster, &[1, 2]);
    says(&cluster, 1, "2 of 3 answer").await;
    for flags in [&[][..], &["--despite-later-run"]] {
        let mut command = vouch(&cluster.data_dir(1));
        let refusal = fail(command.arg("--timeout=60s").args(flags), 1);
        assert!(refusal.contains("rolled back, so nobody"), "{refusal}");
    }

    start(&mut cluster, &[0]);
    assert_has_the_write(&cluster, 1).await;
}

#[tokio::test]
async fn the_right_disk_can_be_vouched_for_after_the_wrong_image_was_started() {
    let mut cluster = with_a_rolled_back_disk().await;
    let (newest, data_dir) = (cluster.dir().join("newest"), cluster.data_dir(1));
    start(&mut cluster, &[1, 2]);
    says(&cluster, 1, "2 of 3 answer").await;
    cluster.kill_together(&[1]).unwrap();
    put_back_block_snapshot(&newest, &data_dir);
    start(&mut cluster, &[1]);
    says(&cluster, 1, "--despite-later-run").await;
    let refusal = fail(vouch(&data_dir).arg("--timeout=60s"), 1);
    assert!(refusal.contains("add --despite-later-run"), "{refusal}");

    succeed(vouch(&data_dir).args(["--timeout=60s", "--despite-later-run"]));
    assert_has_the_write(&cluster, 2).await;
}

#[tokio::test]
async fn trusted_disks_come_back_from_a_power_cut_with_a_bare_majority() {
    let mut cluster = start_ready(3).await;
    cluster.client().put("key", "value").await.unwrap();
    cluster.cut_power(&[0, 1, 2]).unwrap();
    cluster.extra_flags_mut().push("--trust-disk".into());
    start(&mut cluster, &[1, 2]);
    assert_has_the_write(&cluster, 2).await;
}

#[tokio::test]
async fn vouching_fails_and_leaves_no_request_unless_a_node_waits() {
    let cluster = start_ready(1).await;
    assert!(fail(&mut vouch(cluster.dir()), 1).contains("not a node's data folder"));
    let refusal = fail(vouch(&cluster.data_dir(0)).arg("--timeout=500ms"), 1);
    assert!(refusal.contains("no node is waiting"), "{refusal}");
    assert!(!cluster.data_dir(0).join("vouch-request").exists());
}

/// The clone has its original's birthmark and URL, and no note. The other side of the partition is
/// played by stopping it.
#[tokio::test]
async fn a_block_level_clone_makes_no_majority_with_one_other_voter() {
    let mut cluster = start_ready(3).await;
    let (original, clone) = (cluster.dir().join("original"), cluster.data_dir(1));
    cluster.kill_together(&[0, 1]).unwrap();
    fs::rename(&clone, &original).unwrap();
    copy_in_place(&original, &clone);
    for file in ["log/birthmark", "log-reach", "log-reach-spare"] {
        fs::remove_file(clone.join(file)).unwrap();
        fs::hard_link(original.join(file), clone.join(file)).unwrap();
    }
    start(&mut cluster, &[1]);
    says(
        &cluster,
        1,
        "waits for 1 more of the voters to confirm its log: 2 of 3 answer",
    )
    .await;
}

#[tokio::test]
async fn voters_that_all_start_on_copies_wait_until_the_operator_accepts_a_loss() {
    for voters in [1, 3] {
        let mut cluster = start_ready(voters).await;
        cluster.client().put("key", "value").await.unwrap();
        let all = Vec::from_iter(cluster.nodes());
        cluster.kill_together(&all).unwrap();
        for data_dir in all.iter().map(|node| cluster.data_dir(*node)) {
            let original = data_dir.with_extension("original");
            fs::rename(&data_dir, &original).unwrap();
            copy_in_place(&original, &data_dir);
        }
        start(&mut cluster, &all);
        for node in 0..=voters / 2 {
            says(&cluster, node, "--accept-loss").await;
            let mut command = vouch(&cluster.data_dir(node));
            let refusal = fail(command.arg("--timeout=60s"), 1);
            assert!(refusal.contains("add --accept-loss"), "{refusal}");
            succeed(command.arg("--accept-loss"));
        }
        assert_has_the_write(&cluster, voters - 1).await;
    }
}

#[tokio::test]
async fn originals_that_are_put_back_after_their_copies_have_waited_need_no_operator() {
    let mut cluster = start_ready(3).await;
    cluster.client().put("key", "value").await.unwrap();
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let folders = [0, 1].map(|node| cluster.data_dir(node));
    for folder in &folders {
        fs::rename(folder, folder.with_extension("original")).unwrap();
        copy_in_place(&folder.with_extension("original"), folder);
    }
    start(&mut cluster, &[0, 1, 2]);
    for node in [0, 1] {
        says(&cluster, node, "--accept-loss").await;
    }
    cluster.kill_together(&[0, 1]).unwrap();
    for folder in &folders {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("original"), folder).unwrap();
    }
    start(&mut cluster, &[0, 1]);
    assert_has_the_write(&cluster, 0).await;
}

#[tokio::test]
async fn voters_whose_files_were_overwritten_by_old_copies_wait_after_a_reboot() {
    for voters in [1, 3] {
        let mut cluster = start_ready(voters).await;
        let all = Vec::from_iter(cluster.nodes());
        let folders = Vec::from_iter(cluster.nodes().map(|node| cluster.data_dir(node)));
        cluster.client().put("key", "value").await.unwrap();
        cluster.kill_together(&all).unwrap();
        for folder in &folders {
            copy_in_place(folder, &folder.with_extension("copy"));
        }
        start(&mut cluster, &all);
        cluster.client().put("later", "value").await.unwrap();
        for folder in &folders {
            let note = |folder: &Path| fs::read(folder.join("log-reach")).ok();
            eventually(async || note(folder) != note(&folder.with_extension("copy"))).await;
        }
        cluster.cut_power(&all).unwrap();
        for folder in &folders {
            delete_files_not_in(&folder.with_extension("copy"), folder);
            copy_in_place(&folder.with_extension("copy"), folder);
        }
        // A start that waited must not wipe out the evidence.
        for _ in 0..2 {
            cluster.kill_together(&all).unwrap();
            start(&mut cluster, &all);
            says(&cluster, 0, "--accept-loss").await;
        }
        for node in 0..=voters / 2 {
            says(&cluster, node, "--accept-loss").await;
            succeed(vouch(&cluster.data_dir(node)).args(["--timeout=60s", "--accept-loss"]));
        }
        assert_has_the_write(&cluster, voters - 1).await;
    }
}

#[tokio::test]
async fn a_new_copy_of_the_data_folder_beside_an_overwritten_log_waits_too() {
    let mut cluster = TestCluster::stopped(spec(1));
    let (folder, log) = (cluster.data_dir(0), cluster.dir().join("log"));
    (cluster.extra_flags_mut()).extend(["--wal-dir".into(), log.clone().into()]);
    cluster.start_all().await;
    cluster.client().put("key", "value").await.unwrap();
    assert!(cluster.terminate(0).unwrap().success());
    for path in [&folder, &log] {
        copy_in_place(path, &path.with_extension("copy"));
    }
    cluster.start_all().await;
    cluster.client().put("later", "value").await.unwrap();
    cluster.cut_power(&[0]).unwrap();
    fs::rename(&folder, folder.with_extension("original")).unwrap();
    delete_files_not_in(&log.with_extension("copy"), &log);
    for path in [&folder, &log] {
        copy_in_place(&path.with_extension("copy"), path);
    }
    start(&mut cluster, &[0]);
    says(&cluster, 0, "--accept-loss").await;
    succeed(vouch(&folder).args(["--timeout=60s", "--accept-loss"]));
    assert_has_the_write(&cluster, 0).await;
}

#[tokio::test]
async fn a_sole_voter_whose_log_was_moved_after_a_clean_stop_needs_no_operator() {
    let mut cluster = start_ready(1).await;
    cluster.client().put("key", "value").await.unwrap();
    assert!(cluster.terminate(0).unwrap().success());
    let moved = cluster.dir().join("moved");
    copy_in_place(&cluster.data_dir(0).join("log"), &moved);
    cluster
        .extra_flags_mut()
        .extend(["--wal-dir".into(), moved.into()]);
    start(&mut cluster, &[0]);
    assert_has_the_write(&cluster, 0).await;
}

/// Nodes 1 and 2 of three after a power cut. Node 1 has waited on an old image of its log alone, and has
/// been stopped. The folder `newest` has its right log.
async fn after_an_old_image_of_a_log() -> TestCluster {
    let mut cluster = start_ready(3).await;
    let (log, image) = (cluster.data_dir(1).join("log"), cluster.dir().join("image"));
    cluster.kill_together(&[1, 2]).unwrap();
    copy_in_place(&log, &image);
    start(&mut cluster, &[1]);
    cluster.client_of(&[1]).put("key", "value").await.unwrap();
    assert!(cluster.terminate(1).unwrap().success());
    cluster.cut_power(&[0, 1, 2]).unwrap();
    copy_in_place(&log, &cluster.dir().join("newest"));
    delete_files_not_in(&image, &log);
    copy_in_place(&image, &log);
    start(&mut cluster, &[1, 2]);
    says(&cluster, 1, "2 of 3 answer").await;
    says(&cluster, 2, "2 of 3 answer").await;
    cluster.kill_together(&[1]).unwrap();
    cluster
}

#[tokio::test]
async fn the_right_log_can_be_vouched_for_after_an_old_image_of_it_was_started() {
    let mut cluster = after_an_old_image_of_a_log().await;
    let (log, newest) = (
        cluster.data_dir(1).join("log"),
        cluster.dir().join("newest"),
    );
    delete_files_not_in(&newest, &log);
    copy_in_place(&newest, &log);
    start(&mut cluster, &[1]);
    for node in [1, 2] {
        says(&cluster, node, "2 of 3 answer").await;
        succeed(vouch(&cluster.data_dir(node)).arg("--timeout=60s"));
    }
    assert_has_the_write(&cluster, 2).await;
}

/// A log that has been repaired as far as the data folder's note is played by deleting the note.
#[tokio::test]
async fn a_log_that_was_found_rolled_back_remembers_that_by_itself() {
    let mut cluster = after_an_old_image_of_a_log().await;
    fs::remove_file(cluster.data_dir(1).join("log-reach")).unwrap();
    start(&mut cluster, &[1]);
    says(&cluster, 1, "2 of 3 answer").await;
    let mut command = vouch(&cluster.data_dir(1));
    let refusal = fail(command.args(["--timeout=60s", "--despite-later-run"]), 1);
    assert!(refusal.contains("rolled back, so nobody"), "{refusal}");
}

#[tokio::test]
async fn voters_that_were_overwritten_by_copies_made_while_they_ran_wait_after_a_reboot() {
    for voters in [1, 3] {
        let mut cluster = start_ready(voters).await;
        let folders = Vec::from_iter(cluster.nodes().map(|node| cluster.data_dir(node)));
        let all = Vec::from_iter(cluster.nodes());
        cluster.client().put("key", "value").await.unwrap();
        for (node, folder) in folders.iter().enumerate() {
            assert_has_the_write(&cluster, node).await;
            // The node may replace a file under the copy.
            let mut copy = Command::new("cp");
            copy.arg("-aT")
                .args([folder, &folder.with_extension("copy")]);
            eventually(async || copy.output().unwrap().status.success()).await;
        }
        for folder in &folders {
            let note = |folder: &Path| fs::read(folder.join("log-reach")).ok();
            cluster.client().put("later", "value").await.unwrap();
            eventually(async || note(folder) != note(&folder.with_extension("copy"))).await;
        }
        cluster.cut_power(&all).unwrap();
        for folder in &folders {
            delete_files_not_in(&folder.with_extension("copy"), folder);
            copy_in_place(&folder.with_extension("copy"), folder);
        }
        start(&mut cluster, &all);
        says(&cluster, 0, "--accept-loss").await;
    }
}

/// The others' logs keep their inodes, as under a `--wal-dir` that stays in place.
#[tokio::test]
async fn a_loss_can_be_accepted_after_all_data_folders_and_one_log_were_copied() {
    let mut cluster = start_ready(3).await;
    cluster.client().put("key", "value").await.unwrap();
    cluster.kill_together(&[0, 1, 2]).unwrap();
    for node in [0, 1, 2] {
        let folder = cluster.data_dir(node);
        let original = folder.with_extension("original");
        fs::rename(&folder, &original).unwrap();
        copy_in_place(&original, &folder);
        if node != 0 {
            fs::remove_dir_all(folder.join("log")).unwrap();
            fs::rename(original.join("log"), folder.join("log")).unwrap();
        }
    }
    start(&mut cluster, &[0, 1, 2]);
    for node in [0, 1] {
        says(&cluster, node, "3 of 3 answer").await;
        succeed(vouch(&cluster.data_dir(node)).args(["--timeout=60s", "--accept-loss"]));
    }
    assert_has_the_write(&cluster, 2).await;
}

/// The last revision in the files of one of the node's folders, which are named `FIRST-LAST…`.
fn last_revision_in(folder: &Path, suffix: &str) -> i64 {
    let names = fs::read_dir(folder)
        .unwrap()
        .flatten()
        .map(|it| it.file_name());
    let last_of = |name: &str| name.strip_suffix(suffix)?.split('-').nth(1)?.parse().ok();
    (names.filter_map(|name| last_of(name.to_str()?)).max()).unwrap_or(0)
}

#[tokio::test]
async fn history_of_lost_writes_does_not_stand_in_for_those_made_after_the_loss() {
    write_anew_beside_lost_history(false).await;
}

#[tokio::test]
async fn history_of_lost_writes_is_cut_even_if_only_the_restart_note_shows_the_loss() {
    write_anew_beside_lost_history(true).await;
}

async fn write_anew_beside_lost_history(is_snapshot: bool) {
    async fn write_until_checkpointed(cluster: &TestCluster, value: &str) -> i64 {
        let (client, folder) = (cluster.client(), cluster.data_dir(0).join("checkpoints"));
        client.put("key", value).await.unwrap();
        let first = client.get("key").await.unwrap().unwrap().mod_revision;
        eventually(async || {
            client.put("key", value).await.unwrap();
            last_revision_in(&folder, ".run") > first
        })
        .await;
        first
    }
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--snapshot-count=5".into());
    let (folder, copy) = (cluster.data_dir(0), cluster.dir().join("copy"));
    cluster.start_all().await;
    write_until_checkpointed(&cluster, "early").await;
    assert!(cluster.terminate(0).unwrap().success());
    take_block_snapshot(&folder, &copy);
    cluster.start_all().await;
    write_until_checkpointed(&cluster, "lost").await;
    match is_snapshot {
        true => cluster.kill_together(&[0]).unwrap(),
        false => cluster.cut_power(&[0]).unwrap(),
    }
    copy_in_place(&folder.join("history"), &copy.join("history"));
    if is_snapshot {
        put_back_block_snapshot(&copy, &folder);
    } else {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(&copy, &folder).unwrap();
    }
    start(&mut cluster, &[0]);
    says(&cluster, 0, "--accept-loss").await;
    succeed(vouch(&folder).args(["--timeout=60s", "--accept-loss"]));
    let revision = write_until_checkpointed(&cluster, "new").await;
    assert!(cluster.terminate(0).unwrap().success());
    cluster.start_all().await;
    let request = pb::RangeRequest {
        key: "key".into(),
        revision,
        ..Default::default()
    };
    let (connection, metadata) = (cluster.connection(0).await, Default::default());
    let read: pb::RangeResponse = connection
        .unary(Method::Range, &request, &metadata)
        .await
        .unwrap();
    assert_eq!(read.kvs[0].value, "new");
}

#[tokio::test]
async fn a_moved_voter_keeps_its_vote_beside_a_log_that_was_rolled_back() {
    let mut cluster = after_an_old_image_of_a_log().await;
    // Alone, it waits in its enrolment.
    cluster.kill_together(&[2]).unwrap();
    start(&mut cluster, &[1]);
    let log = |cluster: &TestCluster| fs::read_to_string(cluster.log_path(1)).unwrap();
    eventually(async || log(&cluster).contains("waits for more voters with whole logs")).await;
    let (folder, original) = (cluster.data_dir(0), cluster.dir().join("original"));
    fs::rename(&folder, &original).unwrap();
    copy_in_place(&original, &folder);
    start(&mut cluster, &[0, 2]);
    for node in [0, 1] {
        says(&cluster, node, "3 of 3 answer").await;
        succeed(vouch(&cluster.data_dir(node)).args(["--timeout=60s", "--accept-loss"]));
    }
    assert_has_the_write(&cluster, 2).await;
}
