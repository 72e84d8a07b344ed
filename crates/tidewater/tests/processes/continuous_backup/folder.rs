//! An archive's folder: who may read it, and what an uploader makes of its contents.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command, time::UNIX_EPOCH};

use super::{
    Key,
    archive::{Archive, saved},
};
use crate::{
    damage::files,
    support::{TestCluster, eventually, fail, succeed},
};

#[tokio::test]
async fn objects_are_private_and_an_archive_that_vanishes_is_not_begun_again() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    let uploader = archive.follow(&cluster, &[]);
    saved(&cluster).await;
    for file in ["full", "log"].map(|folder| archive.files(folder).remove(0)) {
        for path in [&file, file.parent().unwrap()] {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o77, 0);
        }
    }
    fs::rename(&archive.location, cluster.dir().join("unmounted")).unwrap();
    uploader.says("it has vanished").await;
    assert!(!Path::new(&archive.location).join("full").exists());
}

#[tokio::test]
async fn an_archive_is_begun_in_what_may_be_a_bare_mount_point_only_when_asked() {
    let cluster = TestCluster::start(1).await;
    let (mut archive, mount) = (Archive::in_folder_of(&cluster), cluster.dir().join("mount"));
    fs::create_dir(&mount).unwrap();
    for location in [mount.clone(), mount.join("prod")] {
        archive.location = location.display().to_string();
        let complaint = fail(&mut archive.back_up(&cluster, &[]), 1);
        assert!(complaint.contains("not mounted"), "{complaint}");
        assert_eq!(mount.read_dir().unwrap().count(), 0);
    }
    fs::create_dir_all(mount.join("prod/log")).unwrap();
    succeed(&mut archive.back_up(&cluster, &[]));
    archive.verify(&[]);
}

#[tokio::test]
async fn an_archive_is_not_begun_where_the_cluster_remembers_one() {
    let mut cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    let (folder, note) = (
        Path::new(&archive.location),
        cluster.data_dir(0).join("archives"),
    );
    succeed(&mut archive.back_up(&cluster, &[]));
    fs::rename(folder, cluster.dir().join("unmounted")).unwrap();
    let complaint = fail(&mut archive.back_up(&cluster, &[]), 1);
    assert!(complaint.contains("not mounted"), "{complaint}");

    // As after a power cut, the uploader starts before the node.
    eventually(async || note.exists()).await;
    cluster.kill(0).unwrap();
    let uploader = archive.follow(&cluster, &["--timeout=200ms"]);
    uploader.says("will be tried again").await;
    cluster.start_all().await;
    uploader.says("not mounted").await;
    assert!(!folder.exists());

    fs::create_dir_all(folder.join("log")).unwrap();
    succeed(&mut archive.back_up(&cluster, &[]));
    archive.verify(&[]);
}

#[tokio::test]
async fn each_folder_that_gains_a_part_of_a_new_archives_path_is_synced() {
    let cluster = TestCluster::start(1).await;
    let mut archive = shimmed_archive(&cluster);
    let top = cluster.dir().canonicalize().unwrap();
    archive.location = top.join("new/prod").display().to_string();
    let report = succeed(&mut archive.back_up(&cluster, &[]));
    for folder in [top.join("new/prod"), top.join("new"), top] {
        let line = format!("synced {}\n", folder.display());
        assert!(report.contains(&line), "{report}");
    }
}

#[tokio::test]
async fn an_uploader_exits_and_says_why_if_its_folder_has_no_hard_links() {
    let cluster = TestCluster::start(1).await;
    let mut archive = shimmed_archive(&cluster);
    archive.variables.push(("NO_HARD_LINKS", "1".into()));
    let complaint = fail(&mut archive.back_up(&cluster, &[]), 1);
    assert!(complaint.contains("no hard links"), "{complaint}");
    fail(&mut archive.back_up(&cluster, &["--follow"]), 1);
}

#[tokio::test]
async fn an_archive_is_begun_under_a_folder_that_cannot_be_listed() {
    let cluster = TestCluster::start(1).await;
    let (mut archive, parent) = (Archive::in_folder_of(&cluster), cluster.dir().join("drop"));
    archive.location = parent.join("prod").display().to_string();
    fs::create_dir(&parent).unwrap();
    fs::set_permissions(&parent, fs::Permissions::from_mode(0o333)).unwrap();
    let mut command = Command::new("setpriv");
    // Root lists it all the same.
    if parent.read_dir().is_ok() {
        command.arg("--bounding-set=-dac_override,-dac_read_search");
    }
    let uploader = archive.back_up(&cluster, &["--endpoints", &cluster.client_url(0)]);
    succeed(
        command
            .arg(uploader.get_program())
            .args(uploader.get_args()),
    );
    fs::set_permissions(&parent, fs::Permissions::from_mode(0o700)).unwrap();
    archive.verify(&[]);
}

#[tokio::test]
async fn damaged_segments_do_not_hide_that_an_archive_is_encrypted() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    succeed(&mut archive.back_up(&cluster, &[&Key::new().encrypt_to]));
    for segment in archive.files("log").iter().rev() {
        fs::write(segment, "").unwrap();
        let before = files(Path::new(&archive.location));
        let complaint = fail(&mut archive.back_up(&cluster, &[]), 1);
        assert!(complaint.contains("give --encrypt-to"), "{complaint}");
        assert_eq!(files(Path::new(&archive.location)), before);
    }
}

#[tokio::test]
async fn a_full_archive_is_rid_of_a_dead_uploaders_partial_file() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    succeed(&mut archive.back_up(&cluster, &[]));
    let partial = archive.files("full")[0].with_extension("backup#1");
    (fs::File::create(&partial).unwrap().set_modified(UNIX_EPOCH)).unwrap();
    back_up_without_room(&archive, &cluster);
    assert!(!partial.exists());
}

#[tokio::test]
async fn the_log_of_many_single_runs_brings_a_full_backup() {
    let cluster = TestCluster::start(1).await;
    let (archive, client) = (Archive::in_folder_of(&cluster), cluster.client());
    for mebibytes in [0, 52, 52, 52, 52, 52] {
        for _ in 0..mebibytes {
            client.put("key", vec![0; 1 << 20]).await.unwrap();
        }
        succeed(&mut archive.back_up(&cluster, &[]));
    }
    succeed(&mut archive.back_up(&cluster, &[]));
    assert_eq!(archive.files("full").len(), 2);
}

/// Runs an uploader with `--keep=1s` whose every write fails, as on a full disk.
pub fn back_up_without_room(archive: &Archive, source: &TestCluster) {
    let uploader = archive.back_up(source, &["--keep=1s"]);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#]);
    command
        .arg(uploader.get_program())
        .args(uploader.get_args());
    command
        .env_clear()
        .env("TIDEWATER_ENDPOINTS", source.endpoints().join(","));
    let complaint = fail(&mut command, 1);
    assert!(complaint.contains("File too large"), "{complaint}");
}

/// Its commands run under `folder.c`.
fn shimmed_archive(cluster: &TestCluster) -> Archive {
    let source = cluster.dir().join("folder.c");
    fs::write(&source, include_str!("folder.c")).unwrap();
    let library = source.with_extension("so").display().to_string();
    succeed(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o", &library])
            .arg(source),
    );
    Archive {
        variables: vec![("LD_PRELOAD", library)],
        ..Archive::in_folder_of(cluster)
    }
}
