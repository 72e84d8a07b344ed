//! `backup --to` and `restore --at`.

mod archive;
mod failures;
mod folder;
mod s3;

use std::{fs, path::Path, process::Command};

use age::{pq::Identity, secrecy::ExposeSecret};
use nix::sys::signal::Signal;
use serde_json::json;
use tempfile::NamedTempFile;
use tidewater_client::wire::Method;

use self::archive::{Archive, at, end_second, now_seconds, saved};
use crate::{
    audit::backup_role::can_sign,
    calls::{Caller, password},
    damage::files,
    support::{TestCluster, eventually, fail, prefix, spec, succeed},
};

/// A pair of keys, as the flags that name them.
pub struct Key {
    encrypt_to: String,
    identity: String,
    _file: NamedTempFile,
}

impl Key {
    fn new() -> Self {
        let (key, file) = (Identity::generate(), NamedTempFile::new().unwrap());
        fs::write(
            &file,
            format!("# a comment\n{}\n", key.to_string().expose_secret()),
        )
        .unwrap();
        Self {
            encrypt_to: format!("--encrypt-to={}", key.to_public()),
            identity: format!("--identity={}", file.path().display()),
            _file: file,
        }
    }
}

#[tokio::test]
async fn a_deletion_is_undone_and_the_successor_needs_an_archive_of_its_own() {
    let mut cluster = TestCluster::start(1).await;
    let (archive, client) = (Archive::in_folder_of(&cluster), cluster.client());
    let uploader = archive.follow(&cluster, &[]);
    saved(&cluster).await;
    client.put("config", "good").await.unwrap();
    let before = saved(&cluster).await;
    client.delete(prefix("config")).await.unwrap();
    let last = client.put("later", "").await.unwrap();
    saved(&cluster).await;

    archive.restore(&mut cluster, &[&at(before)]).await;
    let client = cluster.client();
    assert_eq!(client.get("config").await.unwrap().unwrap().value, "good");
    assert_eq!(client.get("later").await.unwrap(), None);
    assert!(client.put("new", "").await.unwrap() > last);
    uploader.says("holds the backup of another cluster").await;
    assert_eq!(archive.verify(&[])["revision"], last.0);
}

#[tokio::test]
async fn a_restore_to_an_earlier_time_waits_out_the_leases_at_the_archives_end() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    let _uploader = archive.follow(&cluster, &[]);
    let before = saved(&cluster).await;
    let _session = cluster
        .client()
        .session(std::time::Duration::from_secs(300))
        .await
        .unwrap();
    saved(&cluster).await;
    let mut restore = archive.command(&["restore", "--rehearsal"], &[&at(before)]);
    restore
        .arg("--data-dir")
        .arg(cluster.dir().join("restored"));
    let refusal = fail(&mut restore, 1);
    assert!(refusal.contains("--hold-grants 300s"), "{refusal}");
    let report = succeed(restore.arg("--hold-grants=300s"));
    assert!(report.contains("for the first 5m"), "{report}");
}

#[tokio::test]
async fn a_wrong_key_a_wrong_time_damage_and_a_gap_each_restore_nothing() {
    let cluster = TestCluster::start(1).await;
    let (archive, client) = (Archive::in_folder_of(&cluster), cluster.client());
    let (key, spare) = (Key::new(), Key::new());
    client.put("first", "plain text").await.unwrap();
    let uploader = archive.follow(&cluster, &[&key.encrypt_to, &spare.encrypt_to]);
    let early = saved(&cluster).await;
    let sound = archive.files("log").len();
    client.put("second", "plain text").await.unwrap();
    saved(&cluster).await;
    eventually(async || archive.files("log").len() > sound + 1).await;
    drop(uploader);
    assert_eq!(archive.verify(&[&spare.identity])["keys"], 2);
    for object in files(Path::new(&archive.location)).values() {
        assert!(!object.windows(10).any(|bytes| bytes == b"plain text"));
    }

    let folder = cluster.dir().join("restored");
    let refuses = |flags: &[&str], reason: &str| {
        let mut restore = archive.command(&["restore", "--rehearsal"], flags);
        let complaint = fail(restore.arg("--data-dir").arg(&folder), 1);
        assert!(complaint.contains(reason), "{complaint}");
        assert!(!folder.exists());
    };
    refuses(&[], "--identity");
    refuses(&[&Key::new().identity], "the key is wrong");
    refuses(&[&key.identity, "--at=1h"], "starts later");
    refuses(&[&key.identity, &at(now_seconds() + 1)], "ends before");
    let segment = &archive.files("log")[sound];
    for file in [segment, &archive.files("full")[0]] {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() - 20] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 20], &[]] {
            fs::write(file, damaged).unwrap();
            refuses(&[&key.identity], "damaged");
        }
        fs::write(file, whole).unwrap();
    }
    fs::remove_file(segment).unwrap();
    refuses(&[&key.identity], "has a gap");
    assert_eq!(archive.verify(&[&key.identity, &at(early)])["keys"], 1);
}

#[tokio::test]
async fn a_new_key_alone_restores_what_follows_its_first_use() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    for key in [Key::new(), Key::new()] {
        let revision = cluster.client().put("key", "").await.unwrap();
        succeed(&mut archive.back_up(&cluster, &[&key.encrypt_to]));
        assert_eq!(archive.verify(&[&key.identity])["revision"], revision.0);
    }
}

#[tokio::test]
async fn an_encrypted_archive_refuses_an_uploader_without_a_key() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    succeed(&mut archive.back_up(&cluster, &[]));
    succeed(&mut archive.back_up(&cluster, &[&Key::new().encrypt_to]));
    let before = files(Path::new(&archive.location));
    for flags in [&[][..], &["--follow"]] {
        let complaint = fail(&mut archive.back_up(&cluster, flags), 1);
        assert!(complaint.contains("give --encrypt-to"), "{complaint}");
    }
    assert_eq!(files(Path::new(&archive.location)), before);
}

#[tokio::test]
async fn keep_deletes_only_what_no_kept_time_needs() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    succeed(&mut archive.back_up(&cluster, &[]));
    let oldest = ["full", "log", "sums"].map(|folder| archive.files(folder).remove(0));
    let strangers = oldest.clone().map(|file| file.with_file_name("1"));
    strangers
        .iter()
        .for_each(|file| fs::write(file, "").unwrap());
    let uploader = archive.follow(&cluster, &["--keep=3s", "--full-interval=2s"]);
    eventually(async || oldest.iter().all(|file| !file.exists())).await;
    let latest = saved(&cluster).await;
    uploader.process.signal(Signal::SIGSTOP);
    for second in now_seconds() - 3..=latest {
        archive.verify(&[&at(second)]);
    }
    assert!(strangers.iter().all(|file| file.exists()));
}

#[tokio::test]
async fn a_single_run_outlasts_a_slow_deletion_and_takes_the_full_backup_that_is_due() {
    let cluster = TestCluster::start(1).await;
    let archive = Archive::in_folder_of(&cluster);
    let flags = ["--full-interval=1s", "--keep=1s"];
    while !Path::new(&archive.location).exists() || archive.files("full").len() < 3 {
        succeed(&mut archive.back_up(&cluster, &flags[..1]));
        end_second().await;
    }
    // A pipe in the place of the newest checksum holds the deletion up until the pipe is opened.
    let [newest, checksum] = ["full", "sums"].map(|folder| archive.files(folder).pop().unwrap());
    fs::remove_file(&checksum).unwrap();
    succeed(Command::new("mkfifo").arg(&checksum));
    let opener = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(4));
        fs::File::options().read(true).write(true).open(checksum)
    });
    succeed(&mut archive.back_up(&cluster, &flags));
    opener.join().unwrap().unwrap();
    assert!(archive.files("full").pop() > Some(newest));
}

#[tokio::test]
async fn an_archive_that_can_store_nothing_is_pruned_but_only_by_its_cluster() {
    let (cluster, stranger) = tokio::join!(TestCluster::start(1), TestCluster::start(1));
    let archive = Archive::in_folder_of(&cluster);
    for _ in 0..3 {
        succeed(&mut archive.back_up(&cluster, &["--full-interval=1s"]));
        end_second().await;
    }
    let before = archive.files("full");
    assert!(before.len() > 2);
    for (source, left) in [
        (&stranger, &before[..]),
        (&cluster, &before[before.len() - 2..]),
    ] {
        folder::back_up_without_room(&archive, source);
        assert_eq!(archive.files("full"), left);
    }
    archive.verify(&[]);
}

#[tokio::test]
async fn a_damaged_full_backup_replaces_no_sound_one_and_is_itself_replaced() {
    let mut cluster = TestCluster::start(1).await;
    let (archive, key) = (Archive::in_folder_of(&cluster), Key::new());
    for value in ["zeroth", "first", "second"] {
        cluster.client().put("key", value).await.unwrap();
        succeed(&mut archive.back_up(&cluster, &[&key.encrypt_to, "--full-interval=1s"]));
    }
    let before = archive.files("full");
    assert!(before.len() > 2);
    for file in &before[1..] {
        let mut bytes = fs::read(file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    }
    cluster.client().put("key", "third").await.unwrap();
    succeed(&mut archive.back_up(&cluster, &[&key.encrypt_to]));
    succeed(&mut archive.back_up(&cluster, &[&key.encrypt_to, "--keep=1s"]));
    assert_eq!(archive.files("full"), before);
    let complaint = fail(
        &mut archive.command(&["backup", "verify"], &[&key.identity]),
        1,
    );
    assert!(complaint.contains("can still be restored"), "{complaint}");

    let time = at(now_seconds() - 1);
    let uploader = archive.follow(&cluster, &[&key.encrypt_to]);
    uploader.says("saved full/").await;
    drop(uploader);
    archive.verify(&[&key.identity]);
    archive.restore(&mut cluster, &[&key.identity, &time]).await;
    let restored = cluster.client().get("key").await.unwrap().unwrap();
    assert_eq!(restored.value, "third");
}

#[tokio::test]
async fn the_backup_role_is_enough_and_users_are_saved_but_no_token_secret() {
    const ROLE: &str = "tidewater:backup";
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    let archive = Archive::in_folder_of(&cluster);
    succeed(&mut archive.back_up(&cluster, &[]));
    let anyone = Caller::at(&cluster, 0).await;
    anyone.secure(&["shop"]).await;
    let root = anyone.log_in("root").await;
    for (method, request) in [
        (
            Method::UserAdd,
            json!({"name": "cron", "password": password("cron")}),
        ),
        (Method::RoleAdd, json!({"name": ROLE})),
        (Method::UserGrantRole, json!({"user": "cron", "role": ROLE})),
        (Method::RotateSecret, json!({})),
    ] {
        root.ok(method, request).await;
    }
    let tokens = [root, anyone.log_in("root").await].map(|root| root.token.unwrap());
    let login = |user| format!("--user={user}:{}", password(user));
    let complaint = fail(
        &mut archive.back_up(&cluster, &["--follow", &login("shop")]),
        1,
    );
    assert!(complaint.contains("permission denied"), "{complaint}");
    succeed(&mut archive.back_up(&cluster, &[&login("cron")]));

    assert_eq!(archive.files("full").len(), 1);
    for object in files(Path::new(&archive.location)).values() {
        assert!(!tokens.iter().any(|token| can_sign(object, token)));
    }
    archive.restore(&mut cluster, &[]).await;
    assert!(
        Caller::at(&cluster, 0)
            .await
            .log_in("shop")
            .await
            .token
            .is_some()
    );
}

#[tokio::test]
async fn bad_arguments_are_refused() {
    let cluster = TestCluster::stopped(spec(1));
    for (args, code, reason) in [
        ("backup file --follow", 2, "--follow"),
        ("backup file --encrypt-to=age1", 2, "--encrypt-to"),
        (
            "backup --to=archive --from-data-dir=data",
            2,
            "cannot be used with",
        ),
        ("backup --to=archive --keep=30", 2, "with its unit"),
        ("backup --to=archive --follow --interval=0", 2, "from 100ms"),
        ("backup --to=archive --encrypt-to=age1", 1, "a public key"),
        ("backup --to=s3://bucket/archive", 1, "or --no-encryption"),
        (
            "backup --to=archive --no-encryption --encrypt-to=age1",
            2,
            "cannot be used with",
        ),
        ("backup --to=ftp://archive", 1, "s3://BUCKET/PREFIX"),
        ("backup verify .", 1, "no full backup"),
        ("backup verify /dev/null --at=1h", 1, "a continuous backup"),
    ] {
        let mut command = cluster.tidewater(&Vec::from_iter(args.split(' ')));
        command.envs(s3::variables("http://127.0.0.1:1".into()));
        let complaint = fail(command.current_dir(cluster.dir()), code);
        assert!(complaint.contains(reason), "{args}: {complaint}");
        assert!(!cluster.dir().join("archive").exists());
    }
}
