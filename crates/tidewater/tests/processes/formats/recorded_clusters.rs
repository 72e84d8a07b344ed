//! A cluster that a release left behind starts on this build, answers as that release did, and moves
//! to the newest format. `tests/data/record_cluster.py` says what the archives hold.

use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    path::Path,
    time::Duration,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cluster::Spec;
use tidewater_node::FORMAT;
use tidewater_storage::{RealDisk, read_small_file, write_birthmarked_file, write_small_file};

use crate::{shortcuts::*, support::*, web_client::*};

const VOTERS: usize = 3;
const FOLDERS: [&str; 4] = ["n1", "n2", "n3", "r1"];

/// One unpacked archive.
struct Recording {
    dir: TempDir,
    answers: Value,
}

impl Recording {
    fn unpack(format: u8) -> Self {
        let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
        let file = fs::File::open(data.join(format!("cluster-{format}.tar.gz"))).unwrap();
        let dir = TempDir::new().unwrap();
        let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(file));
        archive.unpack(&dir).unwrap();
        let answers = read_json(&dir.path().join("answers.json"));
        Self { dir, answers }
    }

    /// The recorded addresses are fixed, so tests on one machine take turns: each holds this socket.
    async fn lock_addresses(&self) -> UdpSocket {
        let addresses = read_json(&self.dir.path().join("addresses.json"));
        let first = addresses["nodes"][0]["peer"].as_str().unwrap();
        loop {
            match UdpSocket::bind(first) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
                bound => return bound.unwrap(),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// A node knows an unpacked log for a copy, by the inode and birth time in its `stamp` file. This
    /// appends the present ones as fields 2 and 3, which override the earlier ones in protobuf. The
    /// data folder's `log-reach` ends with its own, in the formats that have them.
    fn pass_for_originals(&self) {
        for folder in FOLDERS {
            let disk = RealDisk::open(self.dir.path().join(folder).join("log")).unwrap();
            let mut stamp = read_small_file(&disk, "stamp").unwrap().unwrap().to_vec();
            let birthmark = disk.open("birthmark").unwrap().birthmark().unwrap();
            prost::encoding::uint64::encode(2, &birthmark.inode, &mut stamp);
            prost::encoding::uint64::encode(3, &birthmark.born, &mut stamp);
            write_small_file(&disk, "stamp", &stamp).unwrap();

            let data = RealDisk::open(self.dir.path().join(folder)).unwrap();
            let note = read_small_file(&data, "log-reach").unwrap();
            if let Some((reach, [_, ..])) = note.as_ref().and_then(|it| it.split_at_checked(32)) {
                write_birthmarked_file(&data, "log-reach", |own| {
                    [reach, &own.inode.to_le_bytes(), &own.born.to_le_bytes()].concat()
                })
                .unwrap();
            }
        }
    }

    fn reads(&self) -> impl Iterator<Item = (&str, &Value, Value)> {
        self.answers["reads"]
            .as_array()
            .unwrap()
            .iter()
            .map(|read| {
                let path = read["path"].as_str().unwrap();
                (path, &read["request"], comparable(read["reply"].clone()))
            })
    }

    async fn assert_answers_are_unchanged(&self, cluster: &TestCluster) {
        for node in cluster.nodes() {
            let (name, root) = (cluster.name(node), Root::log_in(cluster, node).await);
            for (path, request, recorded) in self.reads() {
                let reply = root.ask(path, request).await;
                assert_eq!(reply, recorded, "{name}: {path} {request}");
            }
            let recorded = self.answers["events"].as_array().unwrap();
            let events = root.watch(&self.answers["watch"], recorded.len()).await;
            assert_eq!(events, *recorded, "{name}");
        }
    }

    fn stopped_cluster(&self) -> TestCluster {
        TestCluster::stopped(Spec {
            replicas: 1,
            dir: Some(self.dir.path().into()),
            extra_flags: vec!["--quota-backend-bytes=200000".into()],
            ..spec(VOTERS)
        })
    }

    async fn assert_upgrades_whole(&self, format: u8, are_copies: bool) {
        let _addresses = self.lock_addresses().await;
        let mut cluster = self.stopped_cluster();
        // The identity file's version, which follows 12 bytes of kind, is the cluster's format.
        let identities = FOLDERS.map(|folder| self.dir.path().join(folder).join("identity"));
        let formats = || {
            identities
                .each_ref()
                .map(|file| fs::read(file).unwrap()[12])
        };
        assert_eq!(formats(), [format; 4]);
        super::start_recorded(&mut cluster, are_copies).await;
        self.assert_answers_are_unchanged(&cluster).await;
        let early_login = Root::log_in(&cluster, 0).await;
        eventually(async || formats() == [FORMAT; 4]).await;

        // The logs now hold entries of both formats.
        cluster.kill_together(&[0, 1, 2, 3]).unwrap();
        cluster.start_all().await;
        self.assert_answers_are_unchanged(&cluster).await;
        early_login.ask("auth/user/list", &json!({})).await;

        // The quota has room for one large value. Formats 1 and 2 refuse this exchange, and have one
        // in their logs that had to be refused again.
        let exchange = json!({"success": [
            {"request_delete_range": {"key": base64("/large/"), "range_end": base64("/large0")}},
            {"request_put": {"key": base64("/exchanged"), "value": base64([0; 120_000])}},
        ]});
        let root = Root::log_in(&cluster, VOTERS).await;
        assert_eq!(root.ask("kv/txn", &exchange).await["succeeded"], true);

        // A replay must refuse the old exchange and take the new one.
        let all_keys = json!({"key": base64([0]), "range_end": base64([0])});
        let exchanged = root.ask("kv/range", &all_keys).await;
        cluster.kill_together(&[0, 1, 2, 3]).unwrap();
        cluster.start_all().await;
        for node in cluster.nodes() {
            let root = Root::log_in(&cluster, node).await;
            assert_eq!(root.ask("kv/range", &all_keys).await, exchanged);
        }
    }

    /// A restore changes revisions, members and the ids of leases, so this compares the rest.
    async fn assert_restores_whole(&self, backup: &Path) {
        let mut cluster = TestCluster::stopped(spec(1));
        found(
            &cluster,
            &[
                "restore",
                // Or it would stop the recorded cluster, which another test runs.
                "--rehearsal",
                backup.to_str().unwrap(),
                "--hold-grants=1s",
            ],
        );
        cluster.start_all().await;
        let root = Root::log_in(&cluster, 0).await;
        for (path, request, recorded) in self.reads() {
            match path {
                "kv/range" if request["revision"].is_null() => {
                    let reply = root.ask(path, request).await;
                    assert!(
                        keys_and_values(&reply).eq(keys_and_values(&recorded)),
                        "{backup:?}"
                    );
                }
                "lease/timetolive" => {
                    let leased = root
                        .ask("kv/range", &json!({"key": recorded["keys"][0]}))
                        .await;
                    let request = json!({"ID": leased["kvs"][0]["lease"], "keys": true});
                    let mut reply = root.ask(path, &request).await;
                    reply["ID"] = recorded["ID"].clone();
                    assert_eq!(reply, recorded, "{backup:?}");
                }
                "auth/user/list" | "auth/user/get" | "auth/role/list" | "auth/role/get" => {
                    assert_eq!(root.ask(path, request).await, recorded, "{backup:?}");
                }
                _ => {}
            }
        }
    }
}

fn keys_and_values(range: &Value) -> impl Iterator<Item = (&Value, &Value)> {
    let entries = range["kvs"].as_array().unwrap().iter();
    entries.map(|kv| (&kv["key"], &kv["value"]))
}

/// The user root, on one node's JSON gateway.
struct Root {
    address: SocketAddr,
    token: String,
}

impl Root {
    async fn log_in(cluster: &TestCluster, node: usize) -> Self {
        let address = cluster.client_address(node);
        let login = json!({"name": "root", "password": "secret"});
        let reply = call(address, "auth/authenticate", &[], &login).await;
        let token = reply["token"].as_str().unwrap().into();
        Self { address, token }
    }

    async fn ask(&self, path: &str, request: &Value) -> Value {
        let headers = [("authorization", &*self.token)];
        comparable(call(self.address, path, &headers, request).await)
    }

    async fn watch(&self, request: &Value, count: usize) -> Vec<Value> {
        let headers = [("authorization", &*self.token)];
        let mut stream = post(self.address, "/v3/watch", &headers, request).await;
        let (mut text, mut events) = (Vec::new(), Vec::new());
        while events.len() < count {
            let frame = soon(http_body_util::BodyExt::frame(&mut stream)).await;
            text.extend(frame.unwrap().unwrap().into_data().unwrap());
            while let Some(end) = text.iter().position(|&byte| byte == b'\n') {
                let reply: Value = serde_json::from_slice(text.drain(..=end).as_slice()).unwrap();
                events.extend(
                    reply["result"]["events"]
                        .as_array()
                        .cloned()
                        .unwrap_or_default(),
                );
            }
        }
        events
    }
}

/// Repeats the call while the node is unavailable, as any client would.
async fn call(address: SocketAddr, path: &str, headers: &[(&str, &str)], request: &Value) -> Value {
    let (mut status, mut text) = Default::default();
    eventually(async || {
        let response = post(address, &format!("/v3/{path}"), headers, request).await;
        (status, text) = (response.status().as_u16(), body(response).await);
        status != 503
    })
    .await;
    assert_eq!(status, 200, "{path}: {text:?}");
    serde_json::from_slice(&text).unwrap()
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Drops the parts of a reply that any restart changes: the term, and a lease's time left.
fn comparable(mut reply: Value) -> Value {
    let fields = reply.as_object_mut().unwrap();
    fields.retain(|name, _| name != "header" && name != "TTL");
    reply
}

#[tokio::test]
async fn format_1_upgrades_whole() {
    Recording::unpack(1).assert_upgrades_whole(1, false).await;
}

async fn originals_and_copies_upgrade_whole(format: u8) {
    let originals = Recording::unpack(format);
    originals.pass_for_originals();
    originals.assert_upgrades_whole(format, false).await;
    Recording::unpack(format)
        .assert_upgrades_whole(format, true)
        .await;
}

#[tokio::test]
async fn format_2_upgrades_whole() {
    originals_and_copies_upgrade_whole(2).await;
}

#[tokio::test]
async fn format_3_upgrades_whole() {
    originals_and_copies_upgrade_whole(3).await;
}

#[tokio::test]
async fn format_4_upgrades_whole() {
    originals_and_copies_upgrade_whole(4).await;
}

#[tokio::test]
async fn format_5_upgrades_whole() {
    originals_and_copies_upgrade_whole(5).await;
}

#[tokio::test]
async fn format_6_upgrades_whole() {
    originals_and_copies_upgrade_whole(6).await;
}

/// Nothing could stop the lost members, if they came back on the release that they last ran.
#[tokio::test]
async fn a_takeover_from_format_3_needs_the_lost_members_stopped() {
    let recording = Recording::unpack(3);
    recording.pass_for_originals();
    let _addresses = recording.lock_addresses().await;
    let mut cluster = recording.stopped_cluster();
    cluster.restart(0).unwrap();
    let take_over = |flag| {
        let mut command = tidewater(["takeover", "--survivors=http://127.17.3.1:21380", flag]);
        let output = command.arg("--hold-grants=1s").output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    eventually(async || take_over("--no-rehearsal").contains("add --lost-members-stopped")).await;
    let report = take_over("--lost-members-stopped");
    assert!(report.contains("has taken over"), "{report}");
}

#[tokio::test]
async fn each_releases_backup_restores_whole() {
    for recording in (1..=6).map(Recording::unpack) {
        let backup = recording.dir.path().join("backup");
        recording.assert_restores_whole(&backup).await;
    }
}

/// After a lost majority, the survivor that holds the most may be a voter or a replica.
#[tokio::test]
async fn each_releases_voter_and_replica_are_backed_up_from_their_folders() {
    for format in 1..=6 {
        let recording = Recording::unpack(format);
        for survivor in ["n3", "r1"] {
            let folder = recording.dir.path().join(survivor);
            let backup = folder.with_extension("backup");
            let mut command = tidewater(["backup"]);
            command.arg(&backup).arg("--from-data-dir").arg(folder);
            if (format, survivor) == (1, "r1") {
                assert!(fail(&mut command, 1).contains("did not record whether"));
                command.arg("--accept-loss");
            }
            succeed(&mut command);
            recording.assert_restores_whole(&backup).await;
        }
    }
}
