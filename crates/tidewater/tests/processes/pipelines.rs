//! What the commands give to the next program in a pipeline: their output, and their exit code.

use std::{fs, os::unix::fs::FileTypeExt, process::Command, thread};

use crate::support::*;

#[tokio::test]
async fn a_backup_goes_whole_into_a_pipe_and_leaves_no_file() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "k", "v"]);
    let folder = tempfile::tempdir().unwrap();
    let assert_sound = |bytes: Vec<u8>| {
        let received = cluster.dir().join("received");
        fs::write(&received, bytes).unwrap();
        let verdict = succeed(tidewater(["backup", "verify"]).arg(received));
        assert!(verdict.contains("1 keys"), "{verdict}");
    };
    for name in ["-", "/dev/fd/1"] {
        let mut backup = cluster.tidewater(&["backup", name]);
        let output = backup.current_dir(&folder).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_sound(output.stdout);
    }
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    let fifo = folder.path().join("fifo");
    succeed(Command::new("mkfifo").arg(&fifo));
    let reader = thread::spawn({
        let fifo = fifo.clone();
        || fs::read(fifo).unwrap()
    });
    succeed(cluster.tidewater(&["backup", "--overwrite"]).arg(&fifo));
    assert!(fifo.metadata().unwrap().file_type().is_fifo());
    assert_sound(reader.join().unwrap());

    let (_, unread) = std::io::pipe().unwrap();
    let output = cluster.tidewater(&["backup", "-"]).stdout(unread).output();
    assert_eq!(output.unwrap().status.code(), Some(1));
}

#[tokio::test]
async fn a_backup_replaces_the_file_behind_a_link() {
    let cluster = TestCluster::start(1).await;
    let [file, link] = ["file", "link"].map(|name| cluster.dir().join(name));
    fs::write(&file, "old").unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    succeed(cluster.tidewater(&["backup", "--overwrite"]).arg(&link));
    assert!(link.is_symlink());
    succeed(tidewater(["backup", "verify"]).arg(file));
}

#[tokio::test]
async fn discover_tells_apart_ids_that_are_not_text() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    for key in [b"/services/api/\xfe", b"/services/api/\xff"] {
        client.put(key, "up").await.unwrap();
    }
    assert_eq!(cluster.run(&["discover", "api"]), "\\xfe\tup\n\\xff\tup\n");
    let listed = json_lines(&cluster.run(&["discover", "api", "--json"]));
    assert_eq!(listed[1]["id_base64"], "/w==");
    let instances = client.discover("api").await.unwrap().instances();
    assert_ne!(instances[0].id, instances[1].id);
}

#[tokio::test]
async fn lock_reports_the_real_time_signal_that_ended_its_job() {
    let cluster = TestCluster::start(1).await;
    let job = ["lock", "l", "--ttl=60", "--", "sh", "-c", "kill -40 $$"];
    fail(&mut cluster.tidewater(&job), 128 + 40);
}
