//! `tidewater fleet`, against real instances that are killed, paused and restarted.

use std::{fs, net::SocketAddr, time::Duration};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidewater_client::{
    LeaseId, Operation, Revision, Txn,
    wire::{
        Method,
        operatorpb::{
            DateRevisionsRequest, DateRevisionsResponse, SessionsRequest, SessionsResponse,
        },
        pb,
    },
};

use crate::{
    support::{Background, TestCluster, eventually, fail, succeed},
    web_client::{get, next_json, post},
};

const ALERTS: &str = include_str!("../../../../deploy/prometheus/fleet_alerts.yml");

/// Starts a command, and waits for its first line.
fn start(cluster: &TestCluster, line: &str) -> Background {
    let process = Background::start(cluster.tidewater(&line.split(' ').collect::<Vec<_>>()));
    process.line();
    process
}

/// The exit code, and the output with single spaces.
fn fleet(cluster: &TestCluster) -> (Option<i32>, String) {
    let output = cluster.tidewater(&["fleet"]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (
        output.status.code(),
        text.split_whitespace().collect::<Vec<_>>().join(" "),
    )
}

async fn shows(cluster: &TestCluster, code: i32, text: &str) {
    eventually(async || {
        let (actual_code, actual_text) = fleet(cluster);
        println!("{actual_text}");
        actual_code == Some(code) && actual_text.contains(text)
    })
    .await;
}

fn monitor(cluster: &TestCluster) -> (Background, SocketAddr) {
    let process = Background::start(cluster.tidewater(&["fleet", "--watch", "--http=127.0.0.1:0"]));
    let address = process.line().split('/').nth(2).unwrap().parse().unwrap();
    (process, address)
}

#[tokio::test]
async fn after_a_power_cut_the_dead_are_not_back_although_their_leases_still_run() {
    let mut cluster = TestCluster::start(1).await;
    let instances = [
        "register api a:1 --ttl=600",
        "register api a:2 --ttl=600 --drainable",
        "register fx f:1 --ttl=600",
        "elect /elections/ledger a:1 --ttl=600",
    ]
    .map(|line| start(&cluster, line));
    let (watcher, page) = monitor(&cluster);
    assert!(
        watcher
            .line()
            .ends_with("\tinstances 3 of 3 back\tservices 0 of 2 empty\telections 1 of 1 led")
    );

    cluster.kill(0).unwrap();
    drop(instances);
    while !watcher.line().contains("unknown") {}
    let metrics = get(page, "/metrics").await.1;
    assert!(
        metrics.ends_with("\ntidewater_fleet_current 0\n"),
        "{metrics}"
    );

    cluster.start_all().await;
    assert_eq!(cluster.run(&["discover", "api"]).lines().count(), 2);
    assert!(watcher.line().contains("0 of 3 back; 3 silent"));
    let (code, text) = fleet(&cluster);
    let expected = "instances 0 of 3 back; 3 silent services 2 of 2 empty: api, fx elections 0 of 1 led; 1 silent";
    assert!(code == Some(3) && text.starts_with(expected), "{text}");

    let _back = start(&cluster, "register fx f:1 --ttl=600");
    assert!(
        watcher
            .line()
            .contains("1 of 3 back; 2 silent\tservices 1 of 2 empty: api\t")
    );
    let metrics = get(page, "/metrics").await.1;
    assert!(metrics.contains("_service_instances{service=\"api\",state=\"silent\"} 2\n"));
    let words = ALERTS.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("tidewater_fleet_")) {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "{name}");
    }
}

#[tokio::test]
async fn the_baseline_survives_a_power_cut_that_nobody_watched() {
    let mut cluster = TestCluster::start(1).await;
    let lines = [
        "register api a:1 --ttl=4",
        "register api a:2 --ttl=4",
        "register fx f:1 --ttl=4",
        "elect /elections/ledger a:1 --ttl=4",
    ];
    drop(lines.map(|line| start(&cluster, line)));
    eventually(async || {
        cluster
            .client()
            .list(crate::support::prefix("/"))
            .await
            .unwrap()
            .entries
            .is_empty()
    })
    .await;
    cluster.kill(0).unwrap();
    cluster.start_all().await;

    let _first = start(&cluster, "register api new:1 --ttl=600");
    let (code, text) = fleet(&cluster);
    let expected =
        "instances 1 of 3 back; 2 lost services 1 of 2 empty: fx elections 0 of 1 led; 1 vacant";
    assert!(code == Some(3) && text.starts_with(expected), "{text}");

    let lines = [
        "register api new:2 --ttl=600",
        "register fx new:3 --ttl=600",
        "elect /elections/ledger new:1 --ttl=600",
    ];
    let _rest = lines.map(|line| start(&cluster, line));
    let expected = "instances 3 of 3 back services 0 of 2 empty elections 1 of 1 led";
    assert_eq!(fleet(&cluster), (Some(0), expected.into()));
}

#[tokio::test]
async fn every_node_is_asked_and_each_way_to_be_missing_has_its_name() {
    let mut cluster = TestCluster::start(3).await;
    let on_node = |node| {
        format!(
            "register api a:1{node} --ttl=600 --endpoints={}",
            cluster.client_url(node)
        )
    };
    let [stopped, killed, _stranded] = [0, 1, 2].map(|node| start(&cluster, &on_node(node)));
    let _sick = start(&cluster, "register db d:1 --ttl=4 --check-command=false");
    shows(
        &cluster,
        3,
        "3 of 4 back; 1 unlisted services 1 of 2 empty: db",
    )
    .await;

    cluster.kill(2).unwrap();
    let warning = format!("{} did not answer", cluster.name(2));
    shows(&cluster, 3, &warning).await;
    drop(killed);
    stopped.signal(Signal::SIGTERM);
    shows(&cluster, 3, "0 of 4 back; 1 unlisted; 2 silent; 1 stopped").await;
}

#[tokio::test]
async fn a_command_that_crashes_is_lost_and_one_that_ends_well_has_stopped() {
    let cluster = TestCluster::start(1).await;
    let mut attempt = 0;
    for (flag, code, state) in [
        ("--ttl=600", 1, "lost"),
        ("--drainable", 1, "lost"),
        ("--ttl=600", 0, "stopped"),
    ] {
        // On a busy machine `register` may run out of time to record the crash.
        eventually(async || {
            attempt += 1;
            let (name, end) = (
                format!("s{attempt}"),
                cluster.dir().join(format!("{attempt}")),
            );
            let script = format!("until [ -e {end:?} ]; do sleep 0.02; done; exit {code}");
            cluster.run(&["put", &format!("/services/{name}/other"), "b:1"]);
            let crasher = Background::start(
                cluster.tidewater(&["register", &name, "a:1", flag, "--", "sh", "-c", &script]),
            );
            eventually(async || cluster.run(&["discover", &name]).contains("a:1")).await;
            fs::write(end, "").unwrap();
            assert_eq!(crasher.finish(), Some(code));
            let output = cluster.tidewater(&["fleet", "--json"]).output().unwrap();
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            let mut services = report["services"].as_array().unwrap().iter();
            services.any(|it| it["name"] == name && it[state] == 1)
        })
        .await;
    }
}

#[tokio::test]
async fn a_client_that_its_node_has_sent_elsewhere_has_not_hung_up() {
    let cluster = TestCluster::start(2).await;
    let client = cluster.client_of(&[0]);
    let mut holders = Vec::new();
    for _ in 0..60 {
        let request = pb::LeaseGrantRequest { ttl: 600, id: 0 };
        let granted = client.write_repeatably(Method::LeaseGrant, &request).await;
        let pb::LeaseGrantResponse { id, .. } = granted.unwrap();
        let connection = cluster.connection(0).await;
        let stream = connection.stream(Method::LeaseKeepAlive, &Default::default());
        holders.push((id, stream.unwrap(), connection));
    }
    let mut moved = None;
    eventually(async || {
        for (id, stream, connection) in &mut holders {
            stream.0.send(&pb::LeaseKeepAliveRequest { id: *id });
            let Err(status) = stream.1.next::<pb::LeaseKeepAliveResponse>().await else {
                continue;
            };
            if status.message.contains("its share") {
                moved = Some(*id);
                break;
            }
            if let Ok(next) = connection.stream(Method::LeaseKeepAlive, &Default::default()) {
                *stream = next;
            }
        }
        moved.is_some()
    })
    .await;
    drop(holders);
    let mut sessions = Vec::new();
    eventually(async || {
        let reply = client.read(Method::Sessions, &SessionsRequest {}).await;
        SessionsResponse { sessions, .. } = reply.unwrap();
        sessions.iter().filter(|it| it.has_hung_up).count() >= 30
    })
    .await;
    assert!(
        sessions
            .iter()
            .any(|it| Some(it.lease) == moved && !it.has_hung_up)
    );
}

#[tokio::test]
async fn the_history_says_for_how_long_an_outage_kept_leases_from_ageing() {
    let mut cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let lag_at = async |revision: Revision| {
        let revisions = vec![revision.0];
        let reply = client
            .read(Method::DateRevisions, &DateRevisionsRequest { revisions })
            .await;
        let DateRevisionsResponse { dates, .. } = reply.unwrap();
        dates[0].lease_lag
    };
    let change = async || {
        eventually(async || client.put("key", "").await.is_ok()).await;
        client
            .list(crate::support::prefix("key"))
            .await
            .unwrap()
            .revision
    };
    eventually(async || lag_at(change().await).await != 0).await;
    let before = change().await;
    cluster.terminate(0).unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    cluster.start_all().await;
    let growth = lag_at(change().await).await - lag_at(before).await;
    assert!(growth >= 2, "{growth}");
}

#[tokio::test]
async fn after_waiting_for_a_dead_node_the_others_are_asked_again() {
    let mut cluster = TestCluster::start(3).await;
    let asked = async |cluster: &TestCluster| -> u64 {
        let metrics = get(cluster.client_address(0), "/metrics").await.1;
        let series = r#"grpc_server_started_total{grpc_method="Sessions""#;
        let line = metrics.lines().find(|line| line.starts_with(series));
        line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
    };
    let client = cluster.client();
    eventually(async || {
        let request = pb::MemberListRequest::default();
        let list: pb::MemberListResponse = client.read(Method::MemberList, &request).await.unwrap();
        list.members.iter().all(|it| !it.client_ur_ls.is_empty())
    })
    .await;
    cluster.kill(2).unwrap();
    eventually(async || {
        let before = asked(&cluster).await;
        fleet(&cluster).0 == Some(0) && asked(&cluster).await >= before + 2
    })
    .await;
}

#[tokio::test]
async fn a_gateway_client_is_back_although_it_keeps_no_connection() {
    let cluster = TestCluster::start(1).await;
    let mut response = post(
        cluster.client_address(0),
        "/v3/lease/grant",
        &[("connection", "close")],
        json!({"TTL": 600}),
    )
    .await;
    let granted: Value = next_json(&mut response).await;
    let lease = LeaseId(granted["ID"].as_str().unwrap().parse().unwrap());
    drop(response);
    let put = Operation::put_leased("/services/a\"\n\\/1", "a:1", lease);
    cluster.client().txn(Txn::new().then(put)).await.unwrap();
    let (watcher, page) = monitor(&cluster);
    assert!(watcher.line().contains("1 of 1 back"));
    assert!(cluster.run(&["fleet", "--all"]).contains("\na\"\\n\\\\ "));
    assert!(
        get(page, "/metrics")
            .await
            .1
            .contains(r#"{service="a\"\n\\\\",state="back"} 1"#)
    );
}

#[tokio::test]
async fn the_documented_monitor_sees_the_fleet_and_changes_nothing() {
    let cluster = TestCluster::start(1).await;
    fs::write(cluster.dir().join("password"), "secret").unwrap();
    let command = |line: &str| {
        let mut command = cluster.tidewater(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(cluster.dir());
        command
    };
    let documented = include_str!("../../../../docs/monitoring.md").lines();
    let documented = documented
        .filter_map(|line| line.strip_prefix("tidewater "))
        .filter(|line| line.starts_with("role ") || line.starts_with("user "));
    for line in documented.chain([
        "put /services/api/fixed a:1",
        "user add root --new-password-file=password",
        "role add root",
        "user grant-role root root",
        "auth enable",
    ]) {
        succeed(&mut command(line));
    }
    assert!(succeed(&mut command("fleet --user=monitor:secret")).contains("1 of 1 back"));
    for forbidden in [
        "del /services/api/fixed",
        "get /secret",
        "locks",
        "kick root",
    ] {
        let complaint = fail(
            &mut command(&format!("{forbidden} --user=monitor:secret")),
            1,
        );
        assert!(complaint.contains("permission denied"), "{complaint}");
    }
    succeed(&mut command(
        "user revoke-role monitor tidewater:monitor --user=root:secret",
    ));
    let complaint = fail(&mut command("fleet --watch --user=monitor:secret"), 1);
    assert!(
        complaint.contains("needs the role tidewater:monitor"),
        "{complaint}"
    );
}
