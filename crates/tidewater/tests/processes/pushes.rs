//! `apply`, `log`, `diff` and `revert`, and `put` with a condition.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use serde_json::{Value, json};
use tidewater_client::{
    Operation, Revision, Txn,
    wire::{
        Method,
        operatorpb::{Edit, PushRequest},
        pb,
    },
};
use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
};

use crate::{
    calls::{Caller, password},
    shortcuts::{compact, found},
    support::*,
    web_client::base64,
};

/// A folder with exactly these files.
fn folder<N: AsRef<Path>, V: AsRef<[u8]>>(
    cluster: &TestCluster,
    files: impl IntoIterator<Item = (N, V)>,
) -> PathBuf {
    let folder = tempfile::tempdir_in(cluster.dir()).unwrap().keep();
    for (name, value) in files {
        let path = folder.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, value).unwrap();
    }
    folder
}

fn apply(cluster: &TestCluster, folder: &Path, prefix: &str) -> Command {
    let folder = folder.to_str().unwrap();
    cluster.tidewater(&[
        "apply",
        folder,
        prefix,
        "-m",
        "why\nnot",
        "--json",
        "--timeout=1m",
    ])
}

fn revision_of(command: &mut Command) -> String {
    json_lines(&succeed(command))[0]["revision"].to_string()
}

fn keys(cluster: &TestCluster) -> String {
    cluster.run(&["get", "/pay/", "--prefix"])
}

fn log(cluster: &TestCluster, prefix: &str) -> Vec<Value> {
    json_lines(&cluster.run(&["log", prefix, "--json"]))
}

#[tokio::test]
async fn a_push_is_shown_and_undone_after_compaction_and_a_restore() {
    let cluster = TestCluster::start(1).await;
    let first = folder(
        &cluster,
        [
            ("fee", "a\n1\nz\n"),
            ("old", ""),
            ("same", "s"),
            (".git/x", ""),
        ],
    );
    symlink("nowhere", first.join(".#fee")).unwrap();
    let first = revision_of(&mut apply(&cluster, &first, "/pay/"));
    let before = keys(&cluster);
    assert_eq!(before, "/pay/fee\ta\\n1\\nz\\n\n/pay/old\t\n/pay/same\ts\n");

    let second = folder(
        &cluster,
        [("fee", "a\n2\nz\n"), ("eu/new", "\x1b"), ("same", "s")],
    );
    let planned = cluster.run(&["apply", second.to_str().unwrap(), "/pay/", "--dry-run"]);
    assert_eq!(keys(&cluster), before);
    let revision = revision_of(&mut apply(&cluster, &second, "/pay/"));
    assert_eq!(revision_of(&mut apply(&cluster, &second, "/pay/")), "null");
    compact(&cluster.client(), Revision(revision.parse().unwrap())).await;
    let file = cluster.dir().join("backup").to_str().unwrap().to_owned();
    cluster.run(&["backup", &file]);
    let mut restored = TestCluster::stopped(spec(1));
    found(&restored, &["restore", "--no-rehearsal", &file]);
    restored.start_all().await;

    let shown = restored.run(&["diff", "/pay/", "--rev", &revision]);
    let (head, changes) = shown.split_once('\n').unwrap();
    assert!(
        head.ends_with("\t-\t1 added, 1 changed, 1 deleted\twhy\\nnot"),
        "{head}"
    );
    assert_eq!(changes, planned);
    assert!(changes.contains("+\\u{1b}\n--- /pay/fee\n") && changes.contains(" a\n-1\n+2\n z\n"));
    assert_eq!(log(&restored, "/pay/eu/").len(), 1);
    let edited = fail(&mut restored.tidewater(&["revert", "/pay/", &first]), 1);
    assert!(edited.ends_with(":\n  /pay/fee\n"), "{edited}");
    restored.run(&["revert", "/pay/", &revision]);
    assert_eq!(keys(&restored), before);
    restored.run(&["revert", "/pay/", &first]);
    assert_eq!(
        (keys(&restored).as_str(), log(&restored, "/").len()),
        ("", 4)
    );
    fail(&mut restored.tidewater(&["revert", "/pay/", "1"]), 3);
}

#[tokio::test]
async fn leased_keys_are_never_touched() {
    let cluster = TestCluster::start(1).await;
    let (client, both) = (cluster.client(), folder(&cluster, [("a", "1"), ("b", "1")]));
    let revision = revision_of(&mut apply(&cluster, &both, "/pay/"));
    let session = client.session(LONG_TTL).await.unwrap();
    let put = Operation::put_leased("/pay/b", "live", session.id());
    client.txn(Txn::new().then(put)).await.unwrap();
    assert!(fail(&mut apply(&cluster, &both, "/pay/"), 1).contains("leases:\n  /pay/b"));
    cluster.run(&["revert", "/pay/", &revision]);
    succeed(&mut apply(
        &cluster,
        &folder(&cluster, [("c", "1")]),
        "/pay/",
    ));
    assert_eq!(keys(&cluster), "/pay/b\tlive\n/pay/c\t1\n");
}

#[tokio::test]
async fn the_largest_push_is_one_revision_and_a_bad_one_changes_nothing() {
    let cluster = TestCluster::start(1).await;
    let many = folder(
        &cluster,
        (0..10_001).map(|n| (format!("{}/{n}", n % 10), [b'x'; 256])),
    );
    let (large, empty) = (
        folder(&cluster, [("a", vec![0; 4 << 20])]),
        folder(&cluster, [("", ""); 0]),
    );
    let broken = folder(&cluster, [("a", "")]);
    symlink("nowhere", broken.join("\x1b[2J")).unwrap();
    for (folder, prefix, reason) in [
        (&broken, "/pay/", "\\u{1b}[2J"),
        (&many, "/pay/", "this one changes 10001"),
        (&large, "/pay/", "4 MiB"),
        (&empty, "/pay/", "--allow-empty"),
        (&empty.join("absent"), "/pay/", "not a folder"),
        (&many.join("1"), "/pay", "slash"),
        (&many.join("1"), "tidewater/", "must not overlap"),
    ] {
        let error = fail(&mut apply(&cluster, folder, prefix), 1);
        assert!(error.contains(reason), "{error}");
        assert_eq!(
            fail(apply(&cluster, folder, prefix).arg("--dry-run"), 1),
            error
        );
    }
    let (files, long) = (many.join("1"), "x".repeat(4097));
    let dry_run = [
        "apply",
        files.to_str().unwrap(),
        "/pay/",
        "--dry-run",
        "-m",
        &long,
    ];
    assert!(fail(&mut cluster.tidewater(&dry_run), 1).contains("4,096 bytes"));
    assert_eq!(
        cluster.client().list(prefix("")).await.unwrap().revision,
        Revision(1)
    );
    fs::remove_file(many.join("0/0")).unwrap();
    assert_eq!(revision_of(&mut apply(&cluster, &many, "/pay/")), "2");
    assert_eq!(keys(&cluster).lines().count(), 10_000);
    cluster.run(&["revert", "/pay/", "2"]);
    assert_eq!(keys(&cluster), "");
}

#[tokio::test]
async fn a_push_is_taken_only_if_it_can_be_undone() {
    let cluster = TestCluster::start(1).await;
    let fullest = vec![b'x'; (4 << 20) - "/pay/a".len()];
    let (full, empty) = (
        folder(&cluster, [("a", fullest)]),
        folder(&cluster, [("", ""); 0]),
    );
    succeed(&mut apply(&cluster, &full, "/pay/"));
    let emptied = revision_of(apply(&cluster, &empty, "/pay/").arg("--allow-empty"));
    cluster.run(&["revert", "/pay/", &emptied, "-m", &"why".repeat(1000)]);
    cluster.run(&["put", "/pay/b", ""]);
    let error = fail(apply(&cluster, &empty, "/pay/").arg("--allow-empty"), 1);
    assert!(error.contains("4194310 bytes before"), "{error}");
    let request = PushRequest {
        prefix: "/pay/".into(),
        base_revision: 5,
        base_keys: 2,
        edits: Vec::from(["/pay/a", "/pay/b"].map(|key| Edit {
            key: key.into(),
            value: None,
        })),
        ..Default::default()
    };
    let reply = cluster.client().write::<()>(Method::Push, &request).await;
    assert!(reply.unwrap_err().to_string().contains("old values"));
}

#[tokio::test]
async fn the_server_names_the_author_who_cannot_touch_the_record() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    Caller::at(&cluster, 0)
        .await
        .secure(&["pay", "other"])
        .await;
    let by = |user: &str, mut command: Command| {
        command.env("TIDEWATER_USER", format!("{user}:{}", password(user)));
        command
    };
    let wide = folder(&cluster, [("pay/fee", "1"), ("other/secret", "1")]);
    let revision = revision_of(&mut by("root", apply(&cluster, &wide, "/")));
    let own = folder(&cluster, [("fee", "1"), ("new", "1")]);
    fail(&mut by("other", apply(&cluster, &own, "/pay/")), 1);
    succeed(&mut by("pay", apply(&cluster, &own, "/pay/")));
    let run = |args: &[&str]| by("pay", cluster.tidewater(args));
    let pushes = json_lines(&succeed(&mut run(&["log", "/pay/", "--json"])));
    let authors: Vec<_> = pushes
        .iter()
        .map(|it| (&it["user"], &it["added"]))
        .collect();
    assert_eq!(json!(authors), json!([["pay", 1], ["root", 1]]));
    assert!(!succeed(&mut run(&["diff", "/pay/", "--rev", &revision])).contains("secret"));
    fail(&mut run(&["log", "/"]), 1);
    fail(&mut run(&["del", "tidewater/pushes/", "--prefix"]), 1);
    succeed(&mut run(&["revert", "/pay/", &revision]));
    assert_eq!(
        succeed(&mut run(&["get", "/pay/", "--prefix"])),
        "/pay/new\t1\n"
    );
}

#[tokio::test]
async fn a_repeated_push_is_made_once_and_a_stale_one_never() {
    let cluster = TestCluster::start(1).await;
    let caller = Caller::at(&cluster, 0).await;
    let push = async |id: u32, key: &str| {
        let edits = json!([{"key": base64(key), "value": ""}]);
        let request =
            json!({"prefix": base64("/pay/"), "id": id, "base_revision": 1, "edits": edits});
        caller.ok(Method::Push, request).await["revision"].clone()
    };
    let revision = push(1, "/pay/a").await;
    assert_eq!(push(2, "/pay/b").await, Value::Null);
    cluster.run(&["del", "/pay/a"]);
    assert_eq!(push(1, "/pay/a").await, revision);
    assert_eq!((keys(&cluster).as_str(), log(&cluster, "/").len()), ("", 1));
}

#[tokio::test]
async fn rival_pushes_stay_whole_and_are_made_once_while_the_leader_is_killed() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client();
    let version = |name: usize| (name..name + 300).map(move |n| (n.to_string(), name.to_string()));
    let mut revisions = BTreeSet::new();
    let template = "{% for name in keys('/pay/') %}{{ key('/pay/' ~ name) }} {% endfor %}\n\n";
    fs::write(cluster.dir().join("in"), template).unwrap();
    let mut render = cluster.tidewater(&[
        "render",
        "in:out",
        "--watch",
        "--settle=0",
        "--reload=cat out >> seen",
    ]);
    render.current_dir(cluster.dir());
    let _render = Background::start(render);
    for round in 0..3 {
        let folders = [0, 1, 2].map(|rival| folder(&cluster, version(3 * round + rival)));
        let start = |folder: PathBuf| {
            apply(&cluster, &folder, "/pay/")
                .stdout(Stdio::piped())
                .spawn()
        };
        let mut leader = 0;
        for node in cluster.nodes() {
            let asked = cluster.client_of(&[node]);
            let status: pb::StatusResponse = asked.read(Method::Status, &()).await.unwrap();
            if status.leader == status.header.unwrap().member_id {
                leader = node;
            }
        }
        let head = client.list(prefix("/pay/")).await.unwrap().revision;
        let rivals = folders.map(|folder| start(folder).unwrap());
        while client.list(prefix("/pay/0")).await.unwrap().revision == head {}
        cluster.kill(leader).unwrap();
        for rival in rivals {
            let output = rival.wait_with_output().unwrap();
            assert!(output.status.success(), "{output:?}");
            let report = json_lines(str::from_utf8(&output.stdout).unwrap()).remove(0);
            revisions.insert(report["revision"].as_i64());
        }
        cluster.restart(leader).unwrap();
        cluster.wait_for(leader).await;
    }
    assert_eq!(Vec::from_iter(revisions), Vec::from_iter((2..11).map(Some)));
    assert_eq!(log(&cluster, "/pay/").len(), 9);
    for revision in 2..11 {
        let listed = cluster.run(&["get", "/pay/", "--prefix", &format!("--rev={revision}")]);
        let values: Vec<_> = listed
            .lines()
            .filter_map(|line| line.rsplit('\t').next())
            .collect();
        assert_eq!(values, [values[0]; 300]);
    }
    let last = keys(&cluster)
        .lines()
        .next()
        .unwrap()
        .rsplit('\t')
        .next()
        .unwrap()
        .to_owned()
        + " ";
    let seen = || fs::read_to_string(cluster.dir().join("seen")).unwrap_or_default();
    eventually(async || seen().contains(&last.repeat(300))).await;
    for line in seen().lines().filter(|line| !line.is_empty()) {
        let values = Vec::from_iter(line.split_whitespace());
        assert_eq!(values, [values[0]; 300], "render saw half of a push");
    }
}

#[tokio::test]
async fn a_push_whose_connection_breaks_half_way_changes_nothing() {
    let cluster = TestCluster::start(1).await;
    let files = folder(&cluster, (0..1000).map(|n| (n.to_string(), [b'x'; 1000])));
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints = format!("--endpoints={}", relay.local_addr().unwrap());
    let pusher = Background::start(tidewater([
        "apply",
        files.to_str().unwrap(),
        "/pay/",
        "-m=why",
        &endpoints,
    ]));
    let (mut client, _) = soon(relay.accept()).await.unwrap();
    let mut node = TcpStream::connect(cluster.client_address(0)).await.unwrap();
    let ((from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let mut half = from_client.take(500_000);
    tokio::select! {
        sent = soon(copy(&mut half, &mut to_node)) => assert_eq!(sent.unwrap(), 500_000),
        ended = copy(&mut from_node, &mut to_client) => panic!("{ended:?}"),
    }
    drop((pusher, node));
    assert_eq!((keys(&cluster).as_str(), log(&cluster, "/").len()), ("", 0));
    assert_eq!(revision_of(&mut apply(&cluster, &files, "/pay/")), "2");
}

#[tokio::test]
async fn a_put_with_a_condition_writes_only_if_it_holds() {
    let cluster = TestCluster::start(1).await;
    for (value, holds, fails) in [
        ("1", "--if-absent", "--if-value="),
        ("2", "--if-revision=2", "--if-absent"),
        ("3", "--if-value=2", "--if-revision=2"),
    ] {
        fail(&mut cluster.tidewater(&["put", "key", "wrong", fails]), 3);
        cluster.run(&["put", "key", value, holds]);
        assert_eq!(cluster.run(&["get", "key"]), value);
    }
}
