//! The client commands, as a shell script would use them.

use std::{fs, path::Path};

use nix::sys::signal::Signal;
use serde_json::json;
use tidewater_client::Revision;

use crate::{certificates::Authority, shortcuts::*, support::*};

#[tokio::test]
async fn get_returns_exactly_what_put_was_given() {
    let cluster = TestCluster::start(1).await;
    let value = b"two\nlines\xff";
    let path = cluster.dir().join("value");
    fs::write(&path, value).unwrap();
    succeed(
        cluster
            .tidewater(&["put", "a/1"])
            .stdin(fs::File::open(&path).unwrap()),
    );
    assert_eq!(
        cluster.run(&["put", "a/2", "-5", "--json"]),
        "{\"revision\":3}\n"
    );
    let got = cluster.tidewater(&["get", "a/1"]).output().unwrap();
    assert_eq!(got.stdout, value);
    assert_eq!(
        cluster.run(&["get", "a/", "--prefix"]),
        "a/1\ttwo\\nlines\\xff\na/2\t-5\n"
    );
    let listed = json_lines(&cluster.run(&["get", "a/", "--prefix", "--json"]));
    assert_eq!(listed[0]["value_base64"], "dHdvCmxpbmVz/w==");
    assert_eq!(listed[1]["value"], "-5");

    assert!(fail(&mut cluster.tidewater(&["del", "", "--prefix"]), 1).contains("--everything"));
    assert_eq!(
        cluster.run(&["del", "a/", "--prefix"]),
        "deleted 2 at revision 4\n"
    );
    fail(&mut cluster.tidewater(&["get", "a/2"]), 3);
    assert_eq!(cluster.run(&["get", "a/2", "--rev", "3"]), "-5");
    compact(&cluster.client(), Revision(4)).await;
    fail(&mut cluster.tidewater(&["get", "a/2", "--rev", "3"]), 5);
    fail(&mut cluster.tidewater(&["watch", "a/2", "--rev", "3"]), 5);
}

#[tokio::test]
async fn watch_resumes_from_its_position_file() {
    let cluster = TestCluster::start(1).await;
    let path = cluster.dir().join("position");
    let file = path.to_str().unwrap();
    let watch =
        |key| cluster.tidewater(&["watch", key, "--prefix", "--rev=2", "--position-file", file]);
    cluster.run(&["put", "w/1", "one"]);
    let first = Background::start(watch("w/"));
    assert_eq!(first.line(), "2\tput\tw/1\tone");
    first.signal(Signal::SIGTERM);
    assert_eq!(first.finish(), Some(0));

    cluster.run(&["del", "w/1"]);
    let mut in_json = watch("w/");
    in_json.args(["--json", "--prev"]);
    let event = Background::start(in_json).json();
    assert_eq!(
        (&event["type"], &event["previous"]["value"]),
        (&json!("delete"), &json!("one"))
    );

    assert!(fail(&mut watch("other/"), 1).contains("other keys"));
    for (saved, complaint) in [
        (
            "\u{feff}{\"key\":\"w/\",\"prefix\":true,\"through\":99}\r\n",
            "only at 3",
        ),
        ("my notes", "not a position file"),
    ] {
        fs::write(&path, saved).unwrap();
        assert!(fail(&mut watch("w/"), 1).contains(complaint));
        assert_eq!(fs::read_to_string(&path).unwrap(), saved);
    }
}

#[tokio::test]
async fn lock_gives_its_command_a_fence_that_ends_with_it() {
    let cluster = TestCluster::start(1).await;
    let script = r#""$0" put k "$TIDEWATER_TOKEN" --fence "$TIDEWATER_FENCE" >/dev/null
        printf %s "$TIDEWATER_FENCE"; exit 7"#;
    let mut lock = cluster.tidewater(&["lock", "l", "--", "sh", "-c", script, BINARY]);
    let output = lock.output().unwrap();
    assert_eq!(output.status.code(), Some(7), "{output:?}");
    assert_eq!(cluster.run(&["get", "k"]), "2");
    let fence = String::from_utf8(output.stdout).unwrap();
    fail(
        &mut cluster.tidewater(&["put", "k", "late", "--fence", &fence]),
        6,
    );
    let missing = fail(
        &mut cluster.tidewater(&["lock", "l", "--", "/no/such/program"]),
        127,
    );
    assert!(missing.contains("cannot run"));
    assert_eq!(cluster.run(&["status", "--lock", "l"]), "nobody holds it\n");
}

#[tokio::test]
async fn lock_stops_its_command_and_its_children_when_the_lock_is_lost() {
    let mut cluster = TestCluster::start(1).await;
    let stubborn = "trap '' TERM; sleep 600 & echo started; wait";
    let start = |cluster: &TestCluster| {
        let args = ["lock", "l", "--ttl=5", "--", "sh", "-c", stubborn];
        let holder = Background::start(cluster.tidewater(&args));
        assert_eq!(holder.line(), "started");
        holder
    };
    let holder = start(&cluster);
    cluster.run(&["del", "l/", "--prefix"]);
    assert_eq!(holder.finish(), Some(6));

    let holder = start(&cluster);
    cluster.kill(0).unwrap();
    assert_eq!(holder.finish(), Some(6));
}

#[tokio::test]
async fn elect_hands_over_and_status_shows_the_queue() {
    let cluster = TestCluster::start(1).await;
    let observer = Background::start(cluster.tidewater(&["elect", "e", "--observe"]));
    assert_eq!(observer.line(), "no leader");
    let first = Background::start(cluster.tidewater(&["elect", "e", "a", "--json"]));
    assert_eq!(first.json()["token"], 2);
    assert_eq!(observer.line(), "2\ta");
    let second = Background::start(cluster.tidewater(&["elect", "e", "b", "--json"]));
    let queue = || json_lines(&cluster.run(&["status", "--lock", "e", "--json"])).remove(0);
    eventually(async || queue()["waiters"][0]["value"] == "b").await;
    assert_eq!(queue()["holder"]["value"], "a");
    for wait in ["0", "100ms"] {
        fail(&mut cluster.tidewater(&["lock", "e", "--wait", wait]), 3);
    }
    first.signal(Signal::SIGINT);
    assert_eq!(first.finish(), Some(0));
    assert_eq!(second.json()["token"], 3);
    assert_eq!(observer.line(), "3\tb");
}

#[tokio::test]
async fn discover_follows_instances_that_leave_or_die() {
    let cluster = TestCluster::start(1).await;
    let register = |address| {
        let instance =
            Background::start(cluster.tidewater(&["register", "api", address, "--ttl=4"]));
        assert_eq!(
            instance.line(),
            format!("registered\t/services/api/{address}")
        );
        instance
    };
    let polite = register("a:1");
    assert_eq!(cluster.run(&["discover", "api"]), "a:1\ta:1\n");
    let view = Background::start(cluster.tidewater(&["discover", "api", "--watch"]));
    assert_eq!(view.line(), "up\ta:1\ta:1");
    let doomed = register("b:2");
    assert_eq!(view.line(), "up\tb:2\tb:2");
    polite.signal(Signal::SIGTERM);
    assert_eq!(view.line(), "down\ta:1\ta:1");
    drop(doomed);
    assert_eq!(view.line(), "down\tb:2\tb:2");
}

#[tokio::test]
async fn status_finds_every_member_and_fails_if_one_is_down() {
    let mut cluster = TestCluster::start(3).await;
    let args = ["status", "--json", "--endpoints", &cluster.client_url(0)];
    // A member announces its client URL a moment after it starts to serve.
    eventually(async || cluster.tidewater(&args).output().unwrap().status.success()).await;
    let nodes = json_lines(&cluster.run(&args));
    assert_eq!(nodes.len(), 3);
    assert_eq!(
        nodes.iter().filter(|node| node["role"] == "leader").count(),
        1
    );

    cluster.kill(2).unwrap();
    let output = cluster.tidewater(&["status"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let table = String::from_utf8(output.stdout).unwrap();
    assert!(
        table.lines().last().unwrap().contains("unreachable"),
        "{table}"
    );
}

#[tokio::test]
async fn commands_use_mutual_tls() {
    let mut cluster = TestCluster::stopped(tidewater_cluster::Spec {
        client_tls: true,
        ..spec(1)
    });
    let dir = cluster.dir().to_owned();
    Authority::new(&dir, "ca").issue("both", &[cluster.client_address(0).ip().to_string()]);
    let flag = |name: &str, file: &str| format!("--{name}={}", dir.join(file).display());
    let server_flags = [
        ("cert-file", "both.pem"),
        ("key-file", "both.key"),
        ("trusted-ca-file", "ca.pem"),
    ];
    cluster
        .extra_flags_mut()
        .extend(server_flags.map(|(name, file)| flag(name, file).into()));
    cluster.restart(0).unwrap();

    // As an editor on Windows saves it.
    let ca = fs::read_to_string(dir.join("ca.pem"))
        .unwrap()
        .replace('\n', "\r\n");
    fs::write(dir.join("ca-windows"), format!("\u{feff}{ca}")).unwrap();
    let (ca, cert, key) = (
        flag("cacert", "ca-windows"),
        flag("cert", "both.pem"),
        flag("key", "both.key"),
    );
    cluster.run(&["put", "k", "v", "--timeout=60s", &ca, &cert, &key]);
    fail(
        &mut cluster.tidewater(&["put", "k", "no certificate", "--timeout=1s", &ca]),
        1,
    );
    let distrust = fail(
        &mut cluster.tidewater(&["get", "k", "--timeout=3s", &cert, &key]),
        1,
    );
    assert!(distrust.contains("UnknownIssuer"), "{distrust}");
    assert_eq!(cluster.run(&["get", "k", &ca, &cert, &key]), "v");
}

#[test]
fn dev_runs_five_nodes_and_cleans_up() {
    let dev = Background::start(tidewater(["dev", "--port=0", "--json"]));
    let cluster = dev.json();
    let endpoints = cluster["endpoints"].as_array().unwrap();
    assert_eq!(endpoints.len(), 5);
    let at = |node: usize| endpoints[node].as_str().unwrap();
    succeed(&mut tidewater(["put", "k", "v", "--endpoints", at(0)]));
    assert_eq!(
        succeed(&mut tidewater(["get", "k", "--endpoints", at(4)])),
        "v"
    );
    dev.signal(Signal::SIGINT);
    assert_eq!(dev.finish(), Some(0));
    assert!(!Path::new(cluster["dir"].as_str().unwrap()).exists());
    for pid in cluster["pids"].as_array().unwrap() {
        assert!(!Path::new(&format!("/proc/{pid}")).exists());
    }
}

#[test]
fn completions_cover_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let script = succeed(&mut tidewater(["completions", shell]));
        assert!(script.contains("position-file") && script.contains("replica-of"));
        assert!(!script.contains("force-new-cluster"), "a refused flag");
    }
}
