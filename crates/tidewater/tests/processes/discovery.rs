//! Instance records, health checks and drains.

mod services;

use std::{
    fs,
    path::Path,
    sync::{Arc, Mutex},
};

use nix::sys::signal::Signal;
use tidewater_client::{
    Client, Plan, RegistrationState,
    discovery::{Record, State},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use crate::support::*;

const QUICK: &str = "--check-interval=20ms";

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn register(cluster: &TestCluster, line: &str, more: &[&str]) -> Background {
    Background::start(
        cluster.tidewater(&[&["register", "--ttl=120"], &words(line)[..], more].concat()),
    )
}

/// Waits until `discover api --all` prints exactly these lines, here with spaces for tabs.
async fn until_shown(cluster: &TestCluster, expected: &[&str]) {
    let mut last = String::new();
    eventually(async || {
        let shown = cluster
            .run(&["discover", "api", "--all"])
            .replace('\t', " ");
        if shown != last {
            println!("{shown}");
        }
        last = shown;
        last.lines().eq(expected.iter().copied())
    })
    .await;
}

async fn revision(client: &Client) -> i64 {
    client.list(prefix("/")).await.unwrap().revision.0
}

/// An HTTP server with a status to answer, or `None` to hang, and a count of its requests.
async fn web_server() -> (String, Arc<Mutex<(Option<u16>, usize)>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, shared) = (
        listener.local_addr().unwrap().to_string(),
        Arc::new(Mutex::new((Some(503), 0))),
    );
    let state = shared.clone();
    tokio::spawn(async move {
        loop {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            while let Ok(Some(line)) = lines.next_line().await {
                let (status, _) = *state.lock().unwrap();
                if let (Some(status), "") = (status, line.as_str()) {
                    state.lock().unwrap().1 += 1;
                    let reply = format!("HTTP/1.0 {status} X\r\n\r\nbody");
                    let _ = lines.get_mut().write_all(reply.as_bytes()).await;
                    break;
                }
            }
        }
    });
    (address, shared)
}

#[tokio::test]
async fn records_are_filtered_and_a_bad_one_is_skipped_with_a_warning() {
    let cluster = TestCluster::start(1).await;
    let _a = register(
        &cluster,
        "api [::1]:80 --id=a --site=east --weight=3 --tag=v2 --tag=tls",
        &[],
    );
    let _b = register(&cluster, "api b:80 --id=b", &[]);
    cluster.run(&[
        "put",
        "/instances/api/c",
        r#"{"address": "c", "state": "\u001b[2J"}"#,
    ]);
    until_shown(
        &cluster,
        &["up a [::1]:80 east 3 v2,tls -", "up b b:80 - 1 - -"],
    )
    .await;
    assert_eq!(
        cluster.run(&words("discover api")),
        "a\t[::1]:80\nb\tb:80\n"
    );
    assert_eq!(cluster.run(&words("discover api --site=west")), "");
    let tagged = cluster
        .tidewater(&words("discover api --tag=v2"))
        .output()
        .unwrap();
    assert_eq!(tagged.stdout, b"a\t[::1]:80\n");
    assert!(
        tagged
            .stderr
            .starts_with(b"warning: skipping /instances/api/c: ")
            && !tagged.stderr.contains(&0x1b)
    );
    assert!(fail(&mut cluster.tidewater(&words("drain api b")), 1).contains("--drainable"));
    assert_eq!(cluster.client().get("/instances/api/b").await, Ok(None));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_instance_is_listed_only_while_it_passes_and_only_changes_are_written() {
    let (cluster, (address, server)) = (TestCluster::start(1).await, web_server().await);
    let client = cluster.client();
    let _a = register(
        &cluster,
        "api --id=a --check-http=/healthz --check-timeout=60s",
        &[&address, QUICK],
    );
    let failing = format!("failing a {address} - 1 - HTTP check: 503 Service Unavailable");
    for (status, line) in [
        (503, &failing.replace("failing", "starting")),
        (204, &format!("up a {address} - 1 - -")),
        (503, &failing),
    ] {
        server.lock().unwrap().0 = Some(status);
        until_shown(&cluster, &[line]).await;
        assert_eq!(
            client.get("/services/api/a").await.unwrap().is_some(),
            status == 204
        );
        let (before, checks) = (revision(&client).await, server.lock().unwrap().1);
        eventually(async || server.lock().unwrap().1 > checks + 5).await;
        assert_eq!(revision(&client).await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hung_server_fails_an_http_check_and_a_closed_port_a_tcp_check() {
    let (cluster, (address, server)) = (TestCluster::start(1).await, web_server().await);
    server.lock().unwrap().0 = None;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let _a = register(
        &cluster,
        "api a --check-timeout=50ms --check-http",
        &[&format!("http://{address}"), QUICK],
    );
    let _b = register(
        &cluster,
        "api b --check-timeout=60s --check-tcp",
        &[&socket.local_addr().unwrap().to_string(), QUICK],
    );
    let hung = "starting a a - 1 - HTTP check: timed out after 50ms";
    until_shown(
        &cluster,
        &[
            hung,
            "starting b b - 1 - TCP check: Connection refused (os error 111)",
        ],
    )
    .await;
    let _listener = socket.listen(4096).unwrap();
    until_shown(&cluster, &[hung, "up b b - 1 - -"]).await;
}

#[tokio::test]
async fn a_drain_outlasts_restarts_of_the_instance_and_of_the_store() {
    let mut cluster = TestCluster::start(1).await;
    fail(&mut cluster.tidewater(&words("drain api a")), 3);
    let first = register(&cluster, "api a --drainable", &[]);
    assert_eq!(first.line(), "registered\t/services/api/a");
    first.signal(Signal::SIGSTOP);
    cluster.run(&words("drain api a --reason=deploy"));
    assert_eq!(cluster.run(&words("discover api")), "");
    drop(first);
    cluster.start_all().await;
    let second = register(&cluster, "api a --drainable", &[]);
    assert_eq!(second.line(), "drained\t/services/api/a\tdeploy");
    cluster.run(&words("drain api b --force"));
    until_shown(
        &cluster,
        &["drained a a - 1 - deploy", "drained b - - - - -"],
    )
    .await;
    cluster.run(&words("drain api a --undo"));
    assert_eq!(second.line(), "registered\t/services/api/a");
    fail(&mut cluster.tidewater(&words("drain api a --undo")), 3);
}

#[tokio::test]
async fn a_plans_record_stays_drained_when_it_joins_again() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let plan = Plan::new(LONG_TTL).register_record("api", "a", &Record::at("a:1").unwrap());
    let first = client.join(plan.clone()).await.unwrap();
    assert_eq!(client.drain("api", "a", "repair", false).await, Ok(true));
    assert_eq!(
        soon(first.changed_from(RegistrationState::Listed)).await,
        Ok(RegistrationState::Unlisted)
    );
    first.leave(async {}).await.unwrap();
    let second = client.join(plan).await.unwrap();
    assert_eq!(second.state(), RegistrationState::Unlisted);
    until_shown(&cluster, &["drained a a:1 - 1 - repair"]).await;
    assert_eq!(client.undrain("api", "a").await, Ok(true));
    until_shown(&cluster, &["up a a:1 - 1 - -"]).await;
}

#[tokio::test]
async fn a_record_comes_back_in_its_latest_state_after_a_revocation_or_a_replacement() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let start = |address| {
        client
            .register_record("api", "a", Record::at(address).unwrap(), LONG_TTL)
            .unwrap()
    };
    let first = start("one");
    cluster.run(&["revoke", &first.status().await.unwrap().lease.to_string()]);
    until_shown(&cluster, &["up a one - 1 - -"]).await;
    let second = start("two");
    eventually(async || first.status().await.unwrap().registration == RegistrationState::Replaced)
        .await;
    first.set_state(State::Failing, "full");
    until_shown(&cluster, &["up a two - 1 - -"]).await;
    second.deregister().await.unwrap();
    until_shown(&cluster, &["failing a one - 1 - full"]).await;
    first.deregister().await.unwrap();
    assert_eq!(client.list(prefix("/")).await.unwrap().entries, []);
}

#[tokio::test]
async fn a_command_is_deregistered_before_it_is_signalled_and_a_late_check_leaves_no_process() {
    let (cluster, folder) = (TestCluster::start(1).await, tempfile::tempdir().unwrap());
    let pid_file = folder.path().join("pid");
    let check = format!("test -s {pid_file:?} || {{ sleep 600 & echo $! > {pid_file:?}; wait; }}");
    let server = "trap '\"$0\" discover api; echo stopping; exit 7' TERM; echo ready; while :; do sleep 0.05; done";
    let running = register(
        &cluster,
        "api a --check-timeout=500ms",
        &[
            QUICK,
            "--check-command",
            &check,
            "--",
            "sh",
            "-c",
            server,
            BINARY,
        ],
    );
    assert_eq!(running.line(), "ready");
    until_shown(&cluster, &["up a a - 1 - -"]).await;
    let sleeper = Path::new("/proc").join(fs::read_to_string(pid_file).unwrap().trim());
    eventually(async || !sleeper.exists()).await;
    running.signal(Signal::SIGTERM);
    assert_eq!(running.line(), "stopping");
    assert_eq!(running.finish(), Some(7));
    fail(
        &mut cluster.tidewater(&words("register api a -- /no/such/program")),
        127,
    );
}

#[tokio::test]
async fn a_folder_is_read_again_on_a_hangup_and_unchanged_instances_are_left_alone() {
    let (cluster, folder) = (TestCluster::start(1).await, tempfile::tempdir().unwrap());
    let (client, path) = (cluster.client(), folder.path().to_str().unwrap());
    let file = |id: &str| folder.path().join(format!("{id}.toml"));
    let define = |id, rest| {
        fs::write(
            file(id),
            format!("\u{feff}service = 'api'\r\naddress = '{id}'\r\n{rest}"),
        )
        .unwrap()
    };
    define(
        "a",
        "check-command = 'echo no disk; exit 2'\ncheck-interval = '20ms'\ncheck-timeout = 60",
    );
    define("b", "wieght = 2");
    define("c", "");
    let complaint = fail(&mut cluster.tidewater(&["register", "--from", path]), 1);
    assert!(
        complaint.contains("b.toml") && complaint.contains("line 3"),
        "{complaint}"
    );
    define("b", "weight = 2");
    let running = register(&cluster, "--from", &[path]);
    let starting = "starting a a - 1 - command check: exit status: 2: no disk";
    until_shown(&cluster, &[starting, "up b b - 2 - -", "up c c - 1 - -"]).await;
    let before = client.get("/instances/api/a").await;
    define("b", "tags = ['v2']");
    fs::remove_file(file("c")).unwrap();
    running.signal(Signal::SIGHUP);
    until_shown(&cluster, &[starting, "up b b - 1 v2 -"]).await;
    assert_eq!(client.get("/instances/api/a").await, before);
    running.signal(Signal::SIGTERM);
    until_shown(&cluster, &[]).await;
}

#[test]
fn a_bad_definition_is_refused_with_its_cause() {
    fail(
        &mut tidewater(words("register --dry-run --from=. --tag=v2")),
        2,
    );
    for (flags, cause) in [
        ("a:99999 --tag=v2", "not an address"),
        ("a --weight=0", "weight"),
        ("a --check-tcp", "needs a port"),
        ("a --check-http=healthz", "starts with /"),
        ("a --check-http=http://a:99999/", "port"),
        ("a --check-command=", "empty"),
        ("a --fall=2", "needs check-http"),
        ("a --check-command=true --check-interval=0", "from 10ms"),
    ] {
        let complaint = fail(
            &mut tidewater(words(&format!("register --dry-run api {flags}"))),
            1,
        );
        assert!(complaint.contains(cause), "{flags}: {complaint}");
    }
}
