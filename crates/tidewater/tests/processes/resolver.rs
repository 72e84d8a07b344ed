//! `tidewater resolver`, asked by real programs: dig, curl, HAProxy and Prometheus.

mod access;
mod consul;
mod consul_programs;
mod consumers;
mod odd_bytes;
mod outages;

use std::{
    fs,
    net::SocketAddr,
    process::{Command, Stdio},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidewater_client::{Operation, Txn};

use crate::support::{
    Background, LONG_TTL, TestCluster, eventually, fail, spec, succeed, tidewater,
};

/// Where a resolver listens.
#[derive(Clone, Copy, serde::Deserialize)]
struct Listeners {
    dns: SocketAddr,
    dns_tls: Option<SocketAddr>,
    http: SocketAddr,
    consul_http: Option<SocketAddr>,
}

/// A resolver that keeps its state file in the cluster's folder.
fn resolver_command(cluster: &TestCluster, flags: &[&str]) -> Command {
    let mut command = cluster.tidewater(&["resolver", "--json"]);
    command.args(flags).current_dir(cluster.dir());
    command
}

/// Listens on the cluster's own loopback address, where no other test takes a port that it frees.
fn start(cluster: &TestCluster, flags: &[&str]) -> (Background, Listeners) {
    let any_port = SocketAddr::new(cluster.client_address(0).ip(), 0);
    start_at(cluster, any_port, any_port, flags)
}

fn start_at(
    cluster: &TestCluster,
    dns: SocketAddr,
    http: SocketAddr,
    flags: &[&str],
) -> (Background, Listeners) {
    let mut command = resolver_command(cluster, flags);
    command.args([format!("--dns={dns}"), format!("--http={http}")]);
    let process = Background::start(command);
    let listeners = serde_json::from_value(process.json()).unwrap();
    (process, listeners)
}

fn saved_state(cluster: &TestCluster) -> String {
    let bytes = fs::read(cluster.dir().join("tidewater-resolver.state")).unwrap_or_default();
    String::from_utf8_lossy(&bytes).into()
}

fn stdout_of(command: &mut Command) -> String {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("{command:?}: {error}"));
    String::from_utf8(output.stdout).unwrap()
}

fn dig(server: SocketAddr, arguments: &str) -> String {
    let mut command = Command::new("dig");
    command.args([
        "-r",
        &format!("@{}", server.ip()),
        "-p",
        &server.port().to_string(),
    ]);
    stdout_of(command.args(arguments.split(' ')))
}

fn curl(url: &str) -> Command {
    let mut command = Command::new("curl");
    command.args([
        "--disable",
        "--silent",
        "--noproxy",
        "*",
        "--max-time",
        "60",
        url,
    ]);
    command
}

/// The status, which is 0 if nothing answered, and the JSON body.
fn fetch(curl: &mut Command) -> (u16, Value) {
    let output = stdout_of(curl.args(["--write-out", "%{http_code}"]));
    let (body, status) = output.split_at(output.len() - 3);
    (
        status.parse().unwrap(),
        serde_json::from_str(body).unwrap_or_default(),
    )
}

impl Listeners {
    /// The data of the answer's records, sorted.
    fn records(&self, name: &str, kind: &str) -> Vec<String> {
        let output = dig(
            self.dns,
            &format!("+short {name}.tidewater.internal {kind}"),
        );
        let mut lines: Vec<_> = output
            .lines()
            .filter(|line| !line.starts_with(';'))
            .map(String::from)
            .collect();
        lines.sort();
        lines
    }

    fn dig(&self, name: &str) -> String {
        dig(self.dns, &format!("{name}.tidewater.internal"))
    }

    fn curl(&self, path: &str) -> Command {
        curl(&format!("http://{}/v1/{path}", self.http))
    }

    fn get(&self, path: &str) -> (u16, Value) {
        fetch(&mut self.curl(path))
    }
}

#[tokio::test]
async fn dig_and_curl_find_the_healthy_instances_and_a_bad_record_spoils_nothing() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    for (key, value) in [
        ("/services/api/bare", "127.0.0.2:80"),
        ("/services/api/\"<six>\n", "[::1]:81"),
        ("/services/api/tagged", "127.0.0.2:82"),
        (
            "/instances/api/tagged",
            r#"{"address": "127.0.0.2", "port": 82, "weight": 5, "site": "east", "tags": ["v 2"]}"#,
        ),
        (
            "/instances/api/hung",
            r#"{"address": "127.0.0.9", "port": 80, "state": "failing"}"#,
        ),
        ("/services/api/junk", "not an address"),
        ("/services/API/upper", "127.0.0.8:80"),
    ] {
        client.put(key, value).await.unwrap();
    }
    let (_resolver, at) = start(&cluster, &[]);
    let (status, list) = at.get("services/api?wait=50s");
    let ids: Vec<_> = list["instances"]
        .as_array()
        .unwrap()
        .iter()
        .map(|instance| &instance["id"])
        .collect();
    assert_eq!(ids, ["\"<six>\n", "bare", "tagged"]);
    assert_eq!(status, 200);
    assert_eq!(
        at.get("services/api?tag=v+2&site=east").1["instances"],
        json!([{"id": "tagged", "address": "127.0.0.2", "port": 82, "site": "east",
            "weight": 5, "tags": ["v 2"], "held": false}])
    );
    assert_eq!(
        at.get("services").1,
        json!({"services": {"API": 1, "api": 3}})
    );
    assert_eq!(at.get("services/absent").1["instances"], json!([]));
    assert_eq!(at.get("services/api?tga=v2").0, 400);
    assert_eq!(
        fetch(at.curl("services").args(["--header", "Host: page.example"])).0,
        403
    );

    for transport in ["+notcp", "+tcp", "+noedns"] {
        assert_eq!(
            at.records("API.service", &format!("A {transport}")),
            ["127.0.0.2"]
        );
    }
    assert_eq!(at.records("api.service", "AAAA"), ["::1"]);
    let srv = at.records("_api._tcp.service", "SRV");
    assert_eq!(
        srv[2..],
        ["1 65535 82 7f000002-82.addr.tidewater.internal."]
    );
    assert!(srv[0].starts_with("1 13107 "), "{srv:?}");
    assert!(at.dig("absent.service").contains("status: NXDOMAIN"));
    assert!(dig(at.dns, "elsewhere.example").contains("status: REFUSED"));

    let bad_records = || at.get("status").1["following"][0]["bad_records"].take();
    assert_eq!(bad_records()[0]["key"], "/services/api/junk");
    let metrics = stdout_of(&mut curl(&format!("http://{}/metrics", at.http)));
    for series in [
        r#"answering{prefix="/services/"} 1"#,
        r#"bad_records{prefix="/services/"} 1"#,
        r#"dns_answers_total{code="REFUSED"} 1"#,
        r#"http_answers_total{status="400"} 1"#,
    ] {
        assert!(
            metrics.contains(&format!("\ntidewater_resolver_{series}\n")),
            "{metrics}"
        );
    }
    client.put("/services/api/junk", "127.0.0.3").await.unwrap();
    eventually(async || at.records("api.service", "A") == ["127.0.0.2", "127.0.0.3"]).await;
    assert_eq!(bad_records(), json!([]));
}

#[tokio::test]
async fn a_request_waits_for_a_change_to_its_own_list() {
    let cluster = TestCluster::start(1).await;
    let (_resolver, at) = start(&cluster, &[]);
    let version = at.get("services/api?wait=50s").1["version"].take();
    let path = format!("services/api?version={}", version.as_str().unwrap());
    let waiter = Background::start(at.curl(&format!("{path}&wait=10m")));
    cluster.run(&["put", "/services/other/1", "127.0.0.2:80"]);
    eventually(async || at.records("other.service", "A").len() == 1).await;
    assert_eq!(at.get(&format!("{path}&wait=100ms")).1["version"], version);
    cluster.run(&["put", "/services/api/1", "127.0.0.3:80"]);
    assert_eq!(waiter.json()["instances"][0]["address"], "127.0.0.3");
}

#[tokio::test]
async fn dig_gets_a_large_service_whole_by_moving_to_tcp() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let puts =
        (1..=200).map(|id| client.put(format!("/services/api/{id}"), format!("127.0.1.{id}:80")));
    futures_util::future::try_join_all(puts).await.unwrap();
    let (_resolver, at) = start(&cluster, &[]);
    at.get("services/api?wait=50s");
    assert!(
        at.dig("api.service")
            .contains("Truncated, retrying in TCP mode")
    );
    assert_eq!(at.records("api.service", "A").len(), 200);
    assert_eq!(at.records("api.service", "SRV").len(), 200);
}

#[tokio::test]
async fn a_leaders_name_follows_the_election_and_is_never_held() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let (_resolver, at) = start(
        &cluster,
        &["--election=/elections/", "--election=jobs/cron"],
    );
    for (election, name) in [("/elections/ledger", "ledger"), ("jobs/cron", "cron")] {
        let leader = || at.records(&format!("{name}.leader"), "A");
        let session = client.session(LONG_TTL).await.unwrap();
        let leadership = session.campaign(election, "127.0.0.2:80").await.unwrap();
        // The runner-up's key sorts first, but was created later.
        let runner_up = format!("{election}/0");
        let second = client.session(LONG_TTL).await.unwrap();
        let stand = Operation::put_leased(&runner_up, "127.0.0.3:80", second.id());
        client.txn(Txn::new().then(stand)).await.unwrap();
        eventually(async || leader() == ["127.0.0.2"]).await;
        drop(leadership);
        session.close().await.unwrap();
        eventually(async || leader() == ["127.0.0.3"]).await;
        assert_eq!(
            at.get(&format!("leaders/{name}")).1["instances"][0]["address"],
            "127.0.0.3"
        );
        cluster.run(&["del", &runner_up]);
        eventually(async || at.dig(&format!("{name}.leader")).contains("NXDOMAIN")).await;
    }
}

#[tokio::test]
async fn nobody_leads_while_a_key_without_a_lease_heads_the_queue() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    cluster.run(&["put", "/elections/ledger/primary", "127.0.0.9:80"]);
    let session = client.session(LONG_TTL).await.unwrap();
    let stand = Operation::put_leased("/elections/ledger/1", "127.0.0.2:80", session.id());
    client.txn(Txn::new().then(stand)).await.unwrap();

    let (_resolver, at) = start(&cluster, &[]);
    assert_eq!(at.get("leaders/ledger?wait=50s").1["instances"], json!([]));
    let observe = cluster.tidewater(&["elect", "/elections/ledger", "--observe"]);
    let observer = Background::start(observe);
    assert_eq!(observer.line(), "no leader");
    let queue = || cluster.run(&["status", "--lock", "/elections/ledger"]);
    assert!(queue().contains("blocks") && !queue().contains("holds"));

    cluster.run(&["del", "/elections/ledger/primary"]);
    assert!(observer.line().ends_with("127.0.0.2:80"));
    eventually(async || at.records("ledger.leader", "A") == ["127.0.0.2"]).await;
}

#[tokio::test]
async fn register_announces_a_value_that_is_no_address_and_warns_that_the_resolver_skips_it() {
    const WARNING: &str = "DNS, HTTP, xDS and templates will not list this instance, because";
    let cluster = TestCluster::start(1).await;
    let register = |value, flag| cluster.tidewater(&["register", "api", value, "--id=1", flag]);
    for value in [
        "http://host:80",
        "10.0.0.256:80",
        "host:80000",
        "",
        "host:80",
    ] {
        let output = register(value, "--dry-run").output().unwrap();
        let has_warned = String::from_utf8_lossy(&output.stderr).contains(WARNING);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(has_warned, value != "host:80");
    }
    assert!(fail(&mut register("http://host:80", "--tag=v2"), 1).contains("not an address"));

    let instance = Background::start(register("http://host:80", "--ttl=60"));
    assert_eq!(instance.line(), "registered\t/services/api/1");
    assert_eq!(cluster.run(&["discover", "api"]), "1\thttp://host:80\n");
    let report = Background::start(register("http://host:80", "--json")).json();
    assert_eq!(report["state"], "registered");
    assert!(report["warning"].as_str().unwrap().starts_with(WARNING));
}

#[tokio::test]
async fn dev_starts_a_resolver() {
    let dev = Background::start(tidewater(["dev", "--nodes=1", "--port=0", "--json"]));
    let mut described = dev.json();
    let at: Listeners = serde_json::from_value(described["resolver"].take()).unwrap();
    let endpoint = described["endpoints"][0].as_str().unwrap();
    succeed(&mut tidewater([
        "put",
        "/services/api/1",
        "127.0.0.2:80",
        "--endpoints",
        endpoint,
    ]));
    eventually(async || at.records("api.service", "A") == ["127.0.0.2"]).await;
    dev.signal(Signal::SIGINT);
    assert_eq!(dev.finish(), Some(0));
}

#[test]
fn a_file_of_something_else_is_not_overwritten() {
    let cluster = TestCluster::stopped(spec(1));
    let notes = cluster.dir().join("notes");
    fs::write(&notes, "my notes").unwrap();
    let mut command = resolver_command(&cluster, &["--state-file=notes"]);
    let complaint = fail(command.stdout(Stdio::null()), 1);
    assert!(
        complaint.contains("not a resolver's state file"),
        "{complaint}"
    );
    assert_eq!(fs::read_to_string(notes).unwrap(), "my notes");
}

#[test]
fn two_prefixes_of_elections_are_refused() {
    let cluster = TestCluster::stopped(spec(1));
    let flags = [
        "--election=/prod/",
        "--election=/test/",
        "--dns=127.0.0.1:0",
        "--http=127.0.0.1:0",
    ];
    let process = Background::start(resolver_command(&cluster, &flags));
    assert_eq!(process.finish(), Some(1));
}

#[test]
fn a_file_that_another_account_keeps_private_does_not_stop_the_start() {
    let cluster = TestCluster::stopped(spec(1));
    let file = tempfile::NamedTempFile::new_in(cluster.dir()).unwrap();
    if std::os::unix::fs::chown(file.path(), Some(65_534), None).is_err() {
        return eprintln!("skipped: only root can give a file away");
    }
    let usual = resolver_command(&cluster, &["--dns=127.0.0.1:0", "--http=127.0.0.1:0"]);
    let mut command = Command::new("setpriv");
    command.arg("--bounding-set=-dac_override,-dac_read_search");
    command.arg(usual.get_program()).args(usual.get_args());
    command.envs(
        usual
            .get_envs()
            .filter_map(|(name, value)| Some((name, value?))),
    );
    command.arg("--state-file").arg(file.path());
    assert!(Background::start(command).json()["http"].is_string());
}
