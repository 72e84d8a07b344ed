//! Moving in from etcd, backing up and restoring.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant, UNIX_EPOCH},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::{
    Condition, Error, Event, KeyRange, KeyValue, Operation, Revision, Txn,
    wire::{Method, errors, pb},
};

use crate::{calls::Caller, shortcuts::*, support::*};

fn fixture(name: String) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../migrate/tests/data/etcd")
        .join(name)
}

/// One list from each reply that etcdctl printed.
fn recorded(version: &str, name: &str, list: &str) -> Vec<Value> {
    let text = fs::read_to_string(fixture(format!("{version}.{name}.json"))).unwrap();
    let replies = json_lines(&text).into_iter();
    replies
        .flat_map(|reply| reply[list].as_array().unwrap().clone())
        .collect()
}

fn key_value(object: &Value) -> KeyValue {
    let bytes = |name| {
        BASE64_STANDARD
            .decode(object[name].as_str().unwrap_or(""))
            .unwrap()
    };
    let number = |name| object[name].as_i64().unwrap_or(0);
    KeyValue {
        key: bytes("key").into(),
        value: bytes("value").into(),
        create_revision: number("create_revision"),
        mod_revision: number("mod_revision"),
        version: number("version"),
        lease: number("lease"),
    }
}

fn revision_in(report: &Value) -> Revision {
    Revision(report["revision"].as_i64().unwrap())
}

fn epoch_now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn epoch_flag() -> String {
    format!("--epoch={}", epoch_now())
}

/// Backs the cluster up, and returns the file.
fn back_up(cluster: &TestCluster) -> String {
    let file = cluster.dir().join("backup").display().to_string();
    cluster.run(&["backup", &file]);
    file
}

async fn answers_as_etcd_did(version: &str, voters: usize) {
    let mut cluster = TestCluster::stopped(spec(voters));
    let snapshot = fixture(format!("{version}.db"));
    let report = found(
        &cluster,
        &[
            "import",
            snapshot.to_str().unwrap(),
            &epoch_flag(),
            "--keep-sessions",
        ],
    );
    assert_eq!(report["leases"], 2);
    cluster.start_all().await;
    let root = logged_in(&cluster, "root", "secret");

    let compacted = Revision(6);
    for (name, at) in [("keys", None), ("oldest", Some(compacted))] {
        let page = root
            .scan(prefix(""), at)
            .next_page()
            .await
            .unwrap()
            .unwrap();
        let expected: Vec<_> = recorded(version, name, "kvs")
            .iter()
            .map(key_value)
            .collect();
        assert_eq!(page.entries, expected, "{name}");
    }
    let too_old = root
        .scan(prefix(""), Some(compacted.previous()))
        .next_page()
        .await;
    assert_eq!(
        too_old.unwrap_err(),
        Error::Compacted {
            oldest: Some(compacted)
        }
    );

    let expected = recorded(version, "events", "Events")
        .into_iter()
        .map(|event| Event {
            r#type: event["type"].as_i64().unwrap_or(0) as i32,
            kv: event.get("kv").map(key_value),
            prev_kv: event.get("prev_kv").map(key_value),
        });
    let mut options = from(compacted);
    options.previous_values = true;
    let (mut watch, mut events) = (root.watch(prefix(""), options).await.unwrap(), Vec::new());
    while watch.through() < Revision(74) {
        events.extend(soon(watch.next()).await.unwrap().events);
    }
    assert_eq!(events, expected.collect::<Vec<_>>());

    let holder = root.contenders("locks/report").await.unwrap().remove(0);
    assert_eq!(granted_ttl(&root, holder.lease).await, 600);
    let first = root.list(prefix("none")).await.unwrap().revision;
    assert!(first >= revision_in(&report));
    let next = first.next();
    assert_eq!(root.put("next", "v").await, Ok(next));
    assert_eq!(next_revisions(&mut watch, 1).await, [next]);

    let reader = logged_in(&cluster, "reader", "password");
    assert!(reader.get("app/old").await.unwrap().is_some());
    assert!(
        reader
            .get("next")
            .await
            .unwrap_err()
            .is(&errors::PERMISSION_DENIED)
    );
    assert!(
        cluster
            .client()
            .get("app/old")
            .await
            .unwrap_err()
            .is(&errors::USER_EMPTY)
    );
}

#[tokio::test]
async fn an_import_answers_as_etcd_did() {
    tokio::join!(
        answers_as_etcd_did("3.4", 1),
        answers_as_etcd_did("3.5", 1),
        answers_as_etcd_did("3.6", 1),
        answers_as_etcd_did("3.7", 3),
    );
}

#[tokio::test]
async fn an_import_reuses_no_revision_that_etcd_reached_after_its_snapshot() {
    let mut cluster = TestCluster::stopped(spec(3));
    let snapshot = fixture("3.7.db".into());
    found(
        &cluster,
        &[
            "import",
            snapshot.to_str().unwrap(),
            &epoch_flag(),
            "--keep-sessions",
        ],
    );
    cluster.start_all().await;
    let root = logged_in(&cluster, "root", "secret");
    let (saved, seen) = (Revision(74), Revision(104));
    let mut exact = root.watch(prefix(""), from(saved.next())).await.unwrap();
    let put = root.put("watched", "v").await.unwrap();
    assert!(put > seen);
    assert_eq!(next_revisions(&mut exact, 1).await, [put]);

    let lost = Error::Compacted {
        oldest: Some(put.previous()),
    };
    let page = root.scan(prefix(""), Some(seen)).next_page().await;
    assert_eq!(page.unwrap_err(), lost);
    for start in [saved.next().next(), seen.next()] {
        let resumed = async { root.watch(prefix(""), from(start)).await?.next().await };
        assert_eq!(soon(resumed).await.unwrap_err(), lost);
    }

    compact(&root, seen).await;
    let history = cluster.run(&["history", "watched", "--user=root:secret"]);
    assert!(history.contains(&put.to_string()), "{history}");
}

#[tokio::test]
async fn servers_that_left_etcd_at_unknown_times_are_not_held_after_an_import() {
    let mut cluster = TestCluster::stopped(spec(1));
    let snapshot = fixture("retired.db".into()).display().to_string();
    found(&cluster, &["import", &snapshot, "--keep-sessions"]);
    cluster.start_all().await;
    let [template, output] = ["in", "out"].map(|name| cluster.dir().join(name));
    fs::write(
        &template,
        "{{ service('api') | join(',', attribute='id') }}",
    )
    .unwrap();
    fs::write(&output, "old").unwrap();
    let files = format!("{}:{}", template.display(), output.display());
    cluster.run(&["render", &files]);
    assert_eq!(fs::read_to_string(&output).unwrap(), "1");

    cluster.expire("/services/").await;
    cluster.run(&["render", &files]);
    assert_eq!(fs::read_to_string(&output).unwrap(), "1");
}

#[tokio::test]
async fn an_import_ends_sessions_and_tokens_and_keeps_history() {
    let mut cluster = TestCluster::stopped(spec(3));
    let snapshot = fixture("3.7.db".into()).display().to_string();
    let mut unasked = tidewater(["import", &snapshot]);
    let refusal = fail(unasked.current_dir(cluster.dir()), 1);
    assert!(refusal.contains("900 s") && refusal.contains("--keep-sessions"));
    let report = found(
        &cluster,
        &["import", &snapshot, &epoch_flag(), "--hold-grants=10m"],
    );
    assert_eq!(report["grants_held_seconds"], 600);
    cluster.start_all().await;
    // A wiped member must get the history on both sides of each jump from the others.
    cluster.wipe(0).unwrap();
    cluster.restart(0).unwrap();
    let mut config = cluster.config();
    config.endpoints.truncate(1);
    let root = with_login(config, "root", "secret");

    let saved = recorded("3.7", "keys", "kvs");
    let mut leased: Vec<_> = saved.iter().map(key_value).collect();
    leased.retain(|old| old.lease != 0);
    leased.sort_by_key(|old| old.create_revision);
    assert!(leased.iter().any(|old| old.key.starts_with(b"locks/")));
    let mut watch = root.watch(prefix(""), from(Revision(75))).await.unwrap();
    let put = root.put("last", "v").await.unwrap();
    assert!(put.0 < 10_i64.pow(14));
    let mut events = Vec::new();
    while watch.through() < put {
        events.extend(soon(watch.next()).await.unwrap().events);
    }
    assert_eq!(events.len(), leased.len() + 1);
    for (old, event) in leased.into_iter().zip(events) {
        let new = root.get(old.key.clone()).await.unwrap().unwrap();
        assert_eq!(event.kv.as_ref(), Some(&new));
        assert_eq!(new.value, old.value);
        assert!(new.create_revision > 1_000_000_000_000);
        assert!(granted_ttl(&root, new.lease).await > 0);
        assert_eq!(granted_ttl(&root, old.lease).await, 0);
    }
    for lost in [Revision(105), revision_in(&report).next().next()] {
        let resumed = async { root.watch(prefix(""), from(lost)).await?.next().await };
        assert!(matches!(soon(resumed).await, Err(Error::Compacted { .. })));
    }
}

#[tokio::test]
async fn an_etcd_that_was_restored_with_a_revision_bump_imports() {
    let mut cluster = TestCluster::stopped(spec(1));
    let snapshot = fixture("bumped.db".into());
    found(
        &cluster,
        &[
            "import",
            snapshot.to_str().unwrap(),
            &epoch_flag(),
            "--keep-sessions",
        ],
    );
    cluster.start_all().await;
    let root = logged_in(&cluster, "root", "secret");
    let mut scan = root.scan(prefix(""), Some(Revision(1_000_000_075)));
    let expected = recorded("bumped", "keys", "kvs");
    assert_eq!(
        scan.next_page().await.unwrap().unwrap().entries,
        expected.iter().map(key_value).collect::<Vec<_>>()
    );
}

#[tokio::test]
async fn a_wiped_member_of_an_imported_cluster_gets_the_data_and_its_history() {
    let mut cluster = TestCluster::stopped(spec(3));
    found(
        &cluster,
        &[
            "import",
            fixture("3.7.db".into()).to_str().unwrap(),
            &epoch_flag(),
            "--keep-sessions",
        ],
    );
    cluster.start_all().await;
    cluster.wipe(0).unwrap();
    cluster.restart(0).unwrap();
    let mut config = cluster.config();
    config.endpoints.truncate(1);
    let root = with_login(config, "root", "secret");
    let mut watch = root
        .watch(prefix("app/gone"), from(Revision(6)))
        .await
        .unwrap();
    assert_eq!(next_revisions(&mut watch, 1).await, [Revision(6)]);
}

#[tokio::test]
async fn a_restore_reuses_no_revision_token_or_lease() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client();
    client.put("kept", "v").await.unwrap();
    let session = client.session(Duration::from_secs(6)).await.unwrap();
    let backed_up = session.lock("l").await.unwrap();
    let path = cluster.dir().join("backup");
    let file = path.to_str().unwrap();
    cluster.run(&["backup", file]);
    assert!(fail(&mut cluster.tidewater(&["backup", file]), 1).contains("--overwrite"));
    let verified = json_lines(&cluster.run(&["backup", "verify", file, "--json"])).remove(0);
    assert_eq!(
        (&verified["revision"], &verified["keys"]),
        (&3.into(), &2.into())
    );

    // The period that the backup knows nothing of.
    backed_up.release().await.unwrap();
    let forgotten = session.lock("l").await.unwrap();
    let last = client.put("forgotten", "v").await.unwrap();
    let mut watch = client.watch(prefix(""), from(last.next())).await.unwrap();
    cluster.kill_together(&[0, 1, 2]).unwrap();
    for node in cluster.nodes() {
        cluster.wipe(node).unwrap();
    }

    let epoch = epoch_now().to_string();
    let report = found(
        &cluster,
        &[
            "restore",
            "--no-rehearsal",
            file,
            "--epoch",
            &epoch,
            "--hold-grants=4s",
        ],
    );
    assert_ne!(report["cluster"], verified["cluster"]);
    let restarted = Instant::now();
    cluster.start_all().await;
    let successor = client.session(LONG_TTL).await.unwrap();
    assert!(restarted.elapsed() >= Duration::from_secs(4));

    let oldest = report["revision"].as_i64().map(Revision);
    assert_eq!(
        soon(watch.next()).await.unwrap_err(),
        Error::Compacted { oldest }
    );
    assert_eq!(client.get("kept").await.unwrap().unwrap().mod_revision, 2);
    assert_eq!(client.get("forgotten").await, Ok(None));
    soon(session.lost()).await;
    let lock = soon(successor.lock("l")).await.unwrap();
    assert!(lock.token() > last);
    let late = Txn::new().then(Operation::put("kept", "stale"));
    assert_eq!(
        client.guarded(forgotten.fence(), late).await,
        Err(Error::Fenced)
    );

    cluster.start_all().await;
    let mut watch = client
        .watch(prefix("l/"), from(lock.token()))
        .await
        .unwrap();
    assert_eq!(next_revisions(&mut watch, 1).await[0], lock.token());
}

#[tokio::test]
async fn a_restore_revives_no_token_and_keeps_each_queue_in_order() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let ended = session.lock("l").await.unwrap();
    // Waiters whose keys sort against the order in which they came.
    for waiter in ["l/z", "l/y"] {
        session.put(waiter, "").await.unwrap();
    }
    let file = back_up(&cluster);
    let fence = ended.fence().clone();
    ended.release().await.unwrap();
    let last = client.put("forgotten", "").await.unwrap();

    for flags in [&[][..], &["--keep-lease-ids"]] {
        let mut restored = TestCluster::stopped(spec(1));
        found(
            &restored,
            &[&["restore", "--no-rehearsal", &file], flags].concat(),
        );
        restored.start_all().await;
        let client = restored.client();
        let late = Txn::new().then(Operation::put("k", "stale"));
        assert_eq!(client.guarded(&fence, late).await, Err(Error::Fenced));
        let queue = client.contenders("l").await.unwrap();
        let keys: Vec<_> = queue.iter().map(|kv| &kv.key[..]).collect();
        assert_eq!(keys, [&fence.key[..], b"l/z", b"l/y"]);
        assert!(queue[0].create_revision > last.0);
        if flags.is_empty() {
            // As etcd's `Mutex.Lock` asks, which takes the key that it finds for its own.
            let lock_again = Txn::new()
                .when(Condition::absent(fence.key.clone()))
                .then(Operation::put_leased(fence.key.clone(), "", session.id()))
                .otherwise(Operation::get(KeyRange::Key(fence.key.clone())));
            let refusal = client.txn(lock_again).await.unwrap_err();
            assert!(refusal.is(&errors::LEASE_NOT_FOUND), "{refusal}");
        }
        // As its waiters ask, who have won if nobody is ahead.
        let ahead = pb::RangeRequest {
            key: "l/".into(),
            range_end: "l0".into(),
            limit: 1,
            sort_target: pb::range_request::SortTarget::Create.into(),
            sort_order: pb::range_request::SortOrder::Descend.into(),
            max_create_revision: fence.token.0,
            ..Default::default()
        };
        let read = client
            .read::<pb::RangeResponse>(Method::Range, &ahead)
            .await;
        assert!(matches!(read, Err(Error::Compacted { .. })), "{read:?}");
    }
}

#[tokio::test]
async fn a_healthy_instance_stays_listed_through_a_restore() {
    let mut cluster = TestCluster::start(1).await;
    let (client, ttl) = (cluster.client(), Duration::from_secs(6));
    let mut instance = client.register("s", "i", "v", ttl).await.unwrap();
    let file = back_up(&cluster);
    cluster.wipe(0).unwrap();
    let report = found(
        &cluster,
        &["restore", "--no-rehearsal", &file, "--hold-grants=8s"],
    );
    cluster.start_all().await;
    let session = soon(instance.renewed()).await.unwrap();
    let listed = client.get(instance.key().clone()).await.unwrap().unwrap();
    assert_eq!(listed.lease, session.id().0);
    assert!(
        listed.create_revision <= revision_in(&report).0,
        "it was deleted meanwhile"
    );
}

#[tokio::test]
async fn a_restored_cluster_says_why_it_grants_nothing() {
    let mut cluster = TestCluster::start(1).await;
    assert!(!cluster.run(&["status"]).contains("restored"));
    let file = back_up(&cluster);
    cluster.wipe(0).unwrap();
    found(
        &cluster,
        &["restore", "--no-rehearsal", &file, "--hold-grants=1h"],
    );
    cluster.start_all().await;
    let status = cluster.run(&["status"]);
    assert!(status.contains("grants no lease or lock for 3"), "{status}");
    eventually(async || cluster.log_tail(0).contains("no lease or lock is granted")).await;
    // On a slow disk the time may run out before the first refusal.
    let mut lock = cluster.tidewater(&["lock", "l", "--timeout=1s", "--wait=0"]);
    eventually(async || {
        String::from_utf8_lossy(&lock.output().unwrap().stderr).contains("was just restored")
    })
    .await;
}

#[test]
fn an_import_shows_its_progress_apart_from_its_result() {
    let dir = tempfile::tempdir().unwrap();
    let mut import = tidewater(["import", "--json", "--keep-sessions"]);
    import.arg(fixture("3.7.db".into())).current_dir(&dir);
    let output = import.output().unwrap();
    let progress = String::from_utf8(output.stderr).unwrap();
    for stage in ["reading: ", "writing: "] {
        assert!(progress.contains(stage), "{progress}");
    }
    let result = json_lines(str::from_utf8(&output.stdout).unwrap());
    assert_eq!(result[0]["leases"], 2);
}

#[tokio::test]
async fn a_backup_needs_root_and_carries_users_and_leases() {
    let cluster = TestCluster::start(1).await;
    let root = logged_in(&cluster, "root", "secret");
    let session = root.session(LONG_TTL).await.unwrap();
    session.put("leased", "v").await.unwrap();
    enable_auth(&root).await;
    let path = cluster.dir().join("backup");
    let file = path.to_str().unwrap();
    fail(&mut cluster.tidewater(&["backup", file]), 1);
    assert!(!path.exists());
    cluster.run(&["backup", file, "--user=root:secret"]);
    let saved = tidewater_node::read_backup(fs::File::open(file).unwrap()).unwrap();
    assert!(saved.state.auth().token_secret().is_empty());

    let mut restored = TestCluster::stopped(spec(1));
    found(
        &restored,
        &["restore", "--no-rehearsal", file, "--keep-lease-ids"],
    );
    restored.start_all().await;
    assert!(
        restored
            .client()
            .get("leased")
            .await
            .unwrap_err()
            .is(&errors::USER_EMPTY)
    );
    let root = logged_in(&restored, "root", "secret");
    assert_eq!(
        root.get("leased").await.unwrap().unwrap().lease,
        session.id().0
    );
    assert_eq!(granted_ttl(&root, session.id().0).await, 120);
}

#[tokio::test]
async fn a_restored_lease_counts_against_the_limit_of_its_user() {
    let cluster = TestCluster::start(1).await;
    let root = logged_in(&cluster, "root", "secret");
    enable_auth(&root).await;
    let login = "--user=root:secret";
    cluster.run(&["limit", "set", "--for-user=root", "--leases=1", login]);
    let session = root.session(LONG_TTL).await.unwrap();
    session.put("leased", "v").await.unwrap();
    let file = cluster.dir().join("backup").display().to_string();
    cluster.run(&["backup", &file, login]);

    let mut restored = TestCluster::stopped(spec(1));
    found(
        &restored,
        &["restore", "--no-rehearsal", &file, "--hold-grants=0s"],
    );
    restored.start_all().await;
    let second = logged_in(&restored, "root", "secret")
        .session(LONG_TTL)
        .await;
    let refusal = second.expect_err("it is over the limit").to_string();
    assert!(refusal.contains("over the limit of 1 lease"), "{refusal}");
}

#[tokio::test]
async fn clusters_made_from_one_file_share_no_lease_id_or_login_token() {
    let snapshot = fixture("3.7.db".into()).display().to_string();
    let backup = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1.backup");
    let epoch = epoch_flag();
    let share_nothing = async |args: &[&str]| {
        let mut cluster = TestCluster::stopped(spec(3));
        let (mut leases, mut earlier) = (Vec::new(), None);
        for _ in 0..2 {
            found(&cluster, args);
            cluster.start_all().await;
            let mut caller = Caller::at(&cluster, 0).await;
            let login = json!({"name": "root", "password": "secret"});
            let token = caller.ok(Method::Authenticate, login).await["token"].clone();
            caller.token = token.as_str().map(String::from);
            leases.push(caller.ok(Method::LeaseGrant, json!({"TTL": 60})).await["ID"].clone());
            if let Some(token) = earlier.replace(caller.token.take()) {
                caller.token = token;
                let listed = caller.call(Method::UserList, json!({})).await;
                assert_eq!(listed, Err(errors::INVALID_AUTH_TOKEN));
            }
            cluster.nodes().for_each(|node| cluster.wipe(node).unwrap());
        }
        assert_ne!(leases[0], leases[1]);
    };
    let (import, restore) = (
        ["import", &snapshot, &epoch, "--hold-grants=0s"],
        [
            "restore",
            "--no-rehearsal",
            "--original-stopped",
            backup,
            &epoch,
            "--hold-grants=0s",
        ],
    );
    tokio::join!(share_nothing(&import), share_nothing(&restore));
}

#[tokio::test]
async fn clusters_made_from_one_file_with_the_same_flags_share_no_revision() {
    let snapshot = fixture("3.7.db".into()).display().to_string();
    let backup = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1.backup");
    let epoch = epoch_flag();
    let twice = async |args: &[&str]| {
        let mut cluster = TestCluster::stopped(spec(3));
        let mut earlier: Option<Revision> = None;
        for _ in 0..2 {
            found(&cluster, args);
            cluster.start_all().await;
            let root = logged_in(&cluster, "root", "secret");
            let put = root.put("key", "v").await.unwrap();
            if let Some(earlier) = earlier.replace(put) {
                assert!(put > earlier, "{put} follows {earlier}");
                let watch = root.watch(prefix(""), from(earlier.next()));
                let resumed = soon(async { watch.await?.next().await }).await;
                let oldest = Some(put.previous());
                assert_eq!(resumed.unwrap_err(), Error::Compacted { oldest });

                // Every member replays the same jump.
                cluster.kill_together(&[0, 1, 2]).unwrap();
                cluster.start_all().await;
                for node in cluster.nodes() {
                    let mut config = cluster.config();
                    config.endpoints = vec![config.endpoints.swap_remove(node)];
                    let root = with_login(config, "root", "secret");
                    let mut watch = root.watch(prefix(""), from(put)).await.unwrap();
                    assert_eq!(next_revisions(&mut watch, 1).await, [put]);
                }
            }
            cluster.nodes().for_each(|node| cluster.wipe(node).unwrap());
        }
    };
    let (import, restore) = (
        ["import", &snapshot, &epoch, "--hold-grants=1m"],
        [
            "restore",
            "--no-rehearsal",
            "--original-stopped",
            backup,
            &epoch,
        ],
    );
    tokio::join!(twice(&import), twice(&restore));
}

#[tokio::test]
async fn a_lone_survivor_seeds_a_new_cluster() {
    let mut cluster = TestCluster::stopped(spec(3));
    cluster.extra_flags_mut().push("--snapshot-count=20".into());
    cluster.start_all().await;
    let client = cluster.client_of(&[0]);
    for n in 0..70 {
        client.put(format!("k/{n}"), "v").await.unwrap();
    }
    client.delete(prefix("k/1")).await.unwrap();
    let before = client.list(prefix("")).await.unwrap();
    let (path, folder) = (cluster.dir().join("backup"), cluster.data_dir(0));
    let file = path.to_str().unwrap();
    let salvage =
        |folder: &Path| tidewater(["backup", file, "--from-data-dir", folder.to_str().unwrap()]);
    assert!(fail(&mut salvage(&folder), 1).contains("in use"));
    assert!(fail(&mut salvage(cluster.dir()), 1).contains("does not exist"));

    // The writes were acknowledged, so some member of any majority has them all.
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let revision_of = |node| {
        let _ = fs::remove_file(file);
        succeed(&mut salvage(&cluster.data_dir(node)));
        json_lines(&cluster.run(&["backup", "verify", file, "--json"]))[0]["revision"].as_i64()
    };
    let best = (0..2).max_by_key(|&node| revision_of(node)).unwrap();
    assert_eq!(revision_of(best), Some(before.revision.0));

    let mut restored = TestCluster::stopped(spec(1));
    found(&restored, &["restore", "--no-rehearsal", file]);
    restored.start_all().await;
    assert_eq!(
        restored.client().list(prefix("")).await.unwrap().entries,
        before.entries
    );
    // No change has a time yet, and the present needs none.
    let get = |flags: &[&str]| restored.run(&[&["get", "", "--prefix"], flags].concat());
    assert_eq!(get(&["--at=0s"]), get(&[]));
}

#[tokio::test]
async fn the_survivor_with_the_highest_term_has_the_acknowledged_writes() {
    let mut cluster = TestCluster::start(3).await;
    cluster.client().put("before", "").await.unwrap();
    let leader = status(&cluster.client()).await.leader;
    let mut nodes: Vec<_> = cluster.nodes().collect();
    for node in cluster.nodes() {
        if member_id(&cluster.client_of(&[node])).await == leader {
            nodes.swap(0, node);
        }
    }
    let (deposed, others) = (nodes[0], &nodes[1..]);
    let lonely = cluster.client_of(&[deposed]);
    lonely.get("before").await.unwrap();
    let lonely = lonely.with_timeout(Duration::from_secs(1));
    cluster.kill_together(others).unwrap();
    let puts = (0..20).map(|n| lonely.put(format!("unanswered/{n}"), ""));
    assert!(join_all(puts).await.iter().all(Result::is_err));
    cluster.kill(deposed).unwrap();
    for &node in others {
        cluster.restart(node).unwrap();
    }
    let client = cluster.client_of(others);
    eventually(async || client.put("acknowledged", "").await.is_ok()).await;
    cluster.kill_together(others).unwrap();

    let saved = cluster.nodes().map(|node| {
        let file = cluster.dir().join(format!("{node}.backup"));
        let mut salvage = tidewater(["backup", "--json", "--from-data-dir"]);
        let saved = json_lines(&succeed(salvage.arg(cluster.data_dir(node)).arg(&file))).remove(0);
        let verified = succeed(tidewater(["backup", "verify"]).arg(&file));
        let [term, index] = ["term", "index"].map(|name| saved[name].as_u64().unwrap());
        assert!(verified.contains(&format!("term {term}, index {index}")));
        (term, index, file)
    });
    let (_, _, best) = saved.max().unwrap();
    let mut restored = TestCluster::stopped(spec(1));
    found(
        &restored,
        &["restore", "--no-rehearsal", best.to_str().unwrap()],
    );
    restored.start_all().await;
    let kept = restored.client().list(prefix("")).await.unwrap().entries;
    let keys: Vec<_> = kept.iter().map(|kv| &kv.key[..]).collect();
    assert_eq!(keys, [&b"acknowledged"[..], b"before"]);
}

#[tokio::test]
async fn each_piece_of_a_backup_says_how_much_is_to_come() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    for key in ["a", "b", "c"] {
        client.put(key, vec![0; 900_000]).await.unwrap();
    }
    let request = pb::SnapshotRequest {};
    let mut replies = client.replies(Method::Snapshot, &request).await.unwrap();
    let mut pieces: Vec<pb::SnapshotResponse> = Vec::new();
    while let Some(piece) = soon(replies.next()).await.unwrap() {
        pieces.push(piece);
    }
    let mut to_come = 0;
    for piece in pieces.iter().rev() {
        assert_eq!(piece.remaining_bytes, to_come);
        to_come += piece.blob.len() as u64;
    }
    assert!(to_come > 2_700_000);
}

#[tokio::test]
async fn a_cluster_founded_again_with_the_same_flags_reuses_no_lease_id() {
    let mut cluster = TestCluster::start(3).await;
    let old = cluster.client().session(LONG_TTL).await.unwrap();
    for node in cluster.nodes() {
        cluster.wipe(node).unwrap();
    }
    cluster.start_all().await;
    let new = cluster.client().session(LONG_TTL).await.unwrap();
    assert_ne!(old.id(), new.id());
}

#[tokio::test]
async fn a_time_before_a_restore_is_before_the_history() {
    let mut cluster = TestCluster::start(1).await;
    cluster.run(&["put", "k", "v"]);
    let file = back_up(&cluster);
    cluster.wipe(0).unwrap();
    found(&cluster, &["restore", "--no-rehearsal", &file]);
    cluster.start_all().await;
    for [command, flag] in [
        ["history", "--since"],
        ["history", "--until"],
        ["get", "--at"],
    ] {
        fail(&mut cluster.tidewater(&[command, "k", flag, "1h"]), 5);
    }
    let read = async || {
        cluster
            .tidewater(&["get", "k", "--at", "1s"])
            .output()
            .unwrap()
    };
    eventually(async || read().await.stdout == b"v").await;
}

#[test]
fn a_restore_names_the_flags_that_a_configuration_file_overrides() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("node.yml");
    std::fs::write(&file, format!("data-dir: {}/data", folder.path().display())).unwrap();
    let backup = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1.backup");
    let mut restore = tidewater([
        "restore",
        "--rehearsal",
        backup,
        "--name=dropped",
        "--config-file",
    ]);
    let said = String::from_utf8(restore.arg(file).output().unwrap().stderr).unwrap();
    assert!(said.contains("--name is ignored"), "{said}");
}

#[tokio::test]
async fn a_rehearsal_that_became_production_can_be_restored_on_one_of_its_members() {
    let (first, mut cluster) = (TestCluster::start(1).await, TestCluster::stopped(spec(3)));
    let file = first.dir().join("backup");
    let file = file.to_str().unwrap();
    first.run(&["backup", file]);
    found(
        &cluster,
        &[
            "restore",
            file,
            "--rehearsal",
            &format!(
                "--epoch={}",
                std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1
            ),
        ],
    );
    cluster.start_all().await;
    // A backup lists only the members that have published their client URLs.
    let is_listed = |node| {
        cluster
            .run(&["member", "list"])
            .contains(&cluster.client_url(node))
    };
    eventually(async || cluster.nodes().all(is_listed)).await;
    cluster.run(&["backup", file, "--overwrite"]);

    let (name, url) = (cluster.name(0), cluster.peer_url(0));
    let mut restore = tidewater(["restore", file, "--no-rehearsal", "--name", &name]);
    restore.arg(format!("--initial-cluster={name}={url}"));
    restore.args(["--initial-advertise-peer-urls", &url]);
    restore.arg("--data-dir").arg(first.dir().join("restored"));
    assert!(fail(&mut restore, 1).contains("--original-stopped"));
    restore.arg("--original-stopped");
    // It is refused until the clock has passed the rehearsal's epoch.
    eventually(async || restore.output().unwrap().status.success()).await;
}
