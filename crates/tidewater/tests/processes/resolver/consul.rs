//! Consul's API, asked by curl.

use std::{
    net::SocketAddr,
    thread::{self, JoinHandle},
};

use serde_json::{Value, json};

use super::{curl, saved_state, start, stdout_of};
use crate::{
    shortcuts::{enable_auth, found},
    support::{Background, TestCluster, eventually, spec},
};

#[derive(Clone, Copy)]
pub struct Consul(pub SocketAddr);

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub index: u64,
    /// As a string, if it is not JSON.
    pub body: Value,
}

impl Consul {
    pub fn start(cluster: &TestCluster, flags: &[&str]) -> (Background, Self) {
        let any_port = SocketAddr::new(cluster.client_address(0).ip(), 0);
        Self(any_port).start_again(cluster, flags)
    }

    pub fn start_again(self, cluster: &TestCluster, flags: &[&str]) -> (Background, Self) {
        let listen = format!("--consul-http={}", self.0);
        let (process, at) = start(cluster, &[flags, &[&listen]].concat());
        (process, Self(at.consul_http.unwrap()))
    }

    pub fn get(self, path: &str) -> Answer {
        self.call("GET", path)
    }

    fn call(self, method: &str, path: &str) -> Answer {
        let mut curl = curl(&format!("http://{}/v1/{path}", self.0));
        let trailer = "\n%{http_code} 0%header{x-consul-index}";
        let output = stdout_of(curl.args(["--request", method, "--write-out", trailer]));
        let (body, trailer) = output.rsplit_once('\n').unwrap();
        let (status, index) = trailer.split_once(' ').unwrap();
        Answer {
            status: status.parse().unwrap(),
            index: index.parse().unwrap(),
            body: serde_json::from_str(body).unwrap_or(body.into()),
        }
    }

    /// `path` must have a query string.
    fn after(self, index: u64, path: &'static str) -> Answer {
        self.get(&format!("{path}&index={index}"))
    }

    fn wait_after(self, index: u64, path: &'static str) -> JoinHandle<Answer> {
        thread::spawn(move || self.after(index, path))
    }
}

impl Answer {
    /// One field of each entry.
    pub fn each(&self, pointer: &str) -> Vec<&str> {
        let entries = self.body.as_array().unwrap_or_else(|| panic!("{self:?}"));
        let field = |entry| Value::pointer(entry, pointer).and_then(Value::as_str);
        entries.iter().map(|it| field(it).unwrap()).collect()
    }
}

async fn put_all(cluster: &TestCluster, entries: &[(&'static str, &'static str)]) {
    let client = cluster.client();
    for &(key, value) in entries {
        client.put(key, value).await.unwrap();
    }
}

#[tokio::test]
async fn the_catalog_has_every_instance_and_what_is_not_supported_is_refused() {
    let cluster = TestCluster::start(1).await;
    let tagged = r#"{"address": "127.0.0.2", "port": 82, "weight": 5, "site": "east", "tags": ["v 2", "a"]}"#;
    let hung = r#"{"address": "127.0.0.9", "state": "failing", "reason": "<b>\"\n"}"#;
    let entries = [
        ("/services/api/\"<six>\n", "[::1]:81"),
        ("/services/api/tagged", "127.0.0.2:82"),
        ("/instances/api/tagged", tagged),
        ("/instances/api/hung", hung),
        ("/instances/db/1", r#"{"address": "db.example"}"#),
        ("/drains/db/1", "deploy"),
    ];
    put_all(&cluster, &entries).await;
    let (_resolver, at) = Consul::start(&cluster, &["--consul-datacenter=main"]);

    assert_eq!(at.get("agent/self").body["Config"]["Datacenter"], "main");
    assert_eq!(at.get("catalog/datacenters").body, json!(["main"]));
    let names = at.get("catalog/services?dc=main&stale").body;
    assert_eq!(names, json!({"api": ["a", "v 2"], "db": []}));
    assert_eq!(
        at.get("health/service/api?tag=v+2&tag=A&node-meta=site:east")
            .body,
        json!([{
            "Node": {"ID": "", "Node": "127.0.0.2", "Address": "127.0.0.2", "Datacenter": "main", "Meta": {"site": "east"}},
            "Service": {"ID": "tagged", "Service": "api", "Tags": ["v 2", "a"], "Address": "127.0.0.2",
                "Meta": {}, "Port": 82, "Weights": {"Passing": 5, "Warning": 1}},
            "Checks": [{"Node": "127.0.0.2", "CheckID": "service:api/tagged", "Name": "Tidewater", "Status": "passing",
                "Notes": "up", "Output": "", "ServiceID": "tagged", "ServiceName": "api", "ServiceTags": ["v 2", "a"]}],
        }])
    );
    let (six, all) = ("\"<six>\n", ["\"<six>\n", "hung", "tagged"]);
    for (path, field, expected) in [
        ("catalog/service/api", "/ServiceID", &all[..]),
        ("health/service/api?passing=false", "/Service/ID", &all),
        (
            "health/service/api?passing",
            "/Service/ID",
            &[six, "tagged"],
        ),
        ("health/service/absent", "/Service/ID", &[]),
        (
            "health/checks/db",
            "/CheckID",
            &["_service_maintenance:db/1"],
        ),
        ("health/state/critical", "/Output", &["<b>\"\n", "deploy"]),
        (
            "health/state/any",
            "/ServiceName",
            &["api", "api", "api", "db"],
        ),
    ] {
        assert_eq!(at.get(path).each(field), expected, "{path}");
    }

    for (method, path, status) in [
        ("GET", "health/service/api?filter=Service.Port==81", 400),
        ("GET", "health/service/api?near=_agent", 400),
        ("GET", "health/service/api?dc=dc1", 400),
        ("GET", "health/service/api?ns=team", 400),
        ("GET", "health/service/api?node-meta=rack:1", 400),
        ("GET", "health/service/api?passing=maybe", 400),
        ("GET", "health/service/api?index=-1", 400),
        ("GET", "health/service/api?index=1&wait=soon", 400),
        ("GET", "catalog/service/api?passing", 400),
        ("GET", "health/connect/api", 501),
        ("GET", "catalog/nodes", 501),
        ("GET", "kv/services/api/tagged", 403),
        ("PUT", "agent/service/register", 405),
        ("DELETE", "kv/a", 405),
    ] {
        let answer = at.call(method, path);
        assert_eq!(answer.status, status, "{path}");
        assert!(answer.body["error"].is_string(), "{answer:?}");
    }
}

#[tokio::test]
async fn kv_has_only_the_named_prefixes_that_the_user_may_read() {
    let cluster = TestCluster::start(1).await;
    let entries = [
        ("/app/a", "s3cret"),
        ("/app/db/host", ""),
        ("/app/db/port", "5432"),
        ("/application", "hidden"),
        ("app/a", "hidden"),
        ("edge/é ?", "x"),
        ("vault/key", "hidden"),
        ("/services/api/1", "127.0.0.2:80"),
    ];
    put_all(&cluster, &entries).await;
    let client = cluster.client();
    client.put(&b"/app/\xff"[..], "nameless").await.unwrap();
    let run = |line: &str| cluster.run(&line.split(' ').collect::<Vec<_>>());
    let password = cluster.dir().join("password");
    std::fs::write(&password, "secret").unwrap();
    run(&format!(
        "user add web --new-password-file={}",
        password.display()
    ));
    run("role add web");
    run("user grant-role web web");
    for prefix in ["/app", "edge/", "app/", "/services/"] {
        run(&format!("role grant-permission web read {prefix} --prefix"));
    }
    enable_auth(&client).await;
    let flags = [
        "--consul-kv=/app/",
        "--consul-kv=edge/",
        "--consul-kv=vault/",
        "--user=web:secret",
    ];
    let (_resolver, at) = Consul::start(&cluster, &flags);

    let index = 2 << 16;
    assert_eq!(
        at.get("kv/app/a").body,
        json!([{"LockIndex": 0, "Key": "app/a", "Flags": 0, "Value": "czNjcmV0", "CreateIndex": index, "ModifyIndex": index}])
    );
    assert_eq!(at.get("kv/app/db/host").body[0]["Value"], Value::Null);
    assert_eq!(at.get("kv/edge/%C3%A9%20%3F?raw").body, "x");
    let all = ["app/a", "app/db/host", "app/db/port"];
    assert_eq!(at.get("kv/app?recurse").each("/Key"), all);
    assert_eq!(at.get("kv/app/db/p?keys").body, json!(["app/db/port"]));
    let folders = at.get("kv/app/?keys&separator=/").body;
    assert_eq!(folders, json!(["app/a", "app/db/"]));
    for path in ["kv/app/db", "kv/app/x?recurse", "kv/app/x?keys"] {
        let absent = at.get(path);
        assert!(absent.status == 404 && absent.index > 0, "{absent:?}");
    }
    for path in [
        "kv/application",
        "kv/?recurse",
        "kv/ap?keys",
        "kv//app/a",
        "kv/vault/key",
    ] {
        assert_eq!(at.get(path).status, 403, "{path}");
    }
    eventually(async || saved_state(&cluster).contains("127.0.0.2")).await;
    assert!(!saved_state(&cluster).contains("/app/"));

    let waiter = at.wait_after(at.get("kv/edge/?keys").index, "kv/edge/?keys");
    run("role revoke-permission web edge/ --prefix --user=root:secret");
    assert_eq!(waiter.join().unwrap().status, 403);
}

#[tokio::test]
async fn a_prefix_past_its_limit_is_refused_until_it_has_shrunk() {
    let cluster = TestCluster::start(1).await;
    put_all(&cluster, &[("big/a", "x"), ("small/a", "y")]).await;
    let flags = ["--consul-kv=big/", "--consul-kv=small/"];
    let (resolver, at) = Consul::start(&cluster, &flags);
    let client = cluster.client();
    let put = async |n: u32| client.put(format!("big/{n}"), vec![0; 1 << 20]).await;
    // A value that is replaced no longer counts.
    for n in (0..31).chain([0, 0]) {
        put(n).await.unwrap();
    }
    let within = at.get("kv/big/a?raw&consistent");
    assert_eq!(within.body, "x");

    let waiter = at.wait_after(within.index, "kv/big/a?raw");
    put(31).await.unwrap();
    let refused = waiter.join().unwrap();
    assert_eq!(refused.status, 403);
    assert!(refused.body["error"].as_str().unwrap().contains("32 MiB"));
    drop(resolver);
    let (_resolver, _) = at.start_again(&cluster, &flags);
    assert_eq!(at.get("kv/big/?keys").body, refused.body);
    assert_eq!(at.get("kv/small/a?raw").body, "y");

    cluster.run(&["del", "big/31"]);
    eventually(async || at.get("kv/big/a?raw").body == "x").await;
    assert!(at.get("kv/big/a").index > within.index);
}

#[tokio::test]
async fn a_resolver_with_saved_lists_is_ready_without_its_keys() {
    let mut cluster = TestCluster::start(1).await;
    cluster.run(&["put", "/services/api/1", "127.0.0.2:80"]);
    let flags = ["--consul-kv=app/", "--consul-http=127.0.0.1:0"];
    let (resolver, _) = start(&cluster, &flags);
    let saved = ["127.0.0.2", "/elections/"];
    eventually(async || saved.iter().all(|it| saved_state(&cluster).contains(it))).await;
    drop(resolver);
    cluster.kill(0).unwrap();
    let (_resolver, at) = start(&cluster, &flags);
    let (code, status) = at.get("status");
    assert_eq!(code, 200, "{status}");
    assert!(status["following"][2]["error"].is_string(), "{status}");
}

#[tokio::test]
async fn headers_are_spelt_as_in_consul_only_on_its_listener() {
    let cluster = TestCluster::start(1).await;
    let (_resolver, at) = start(&cluster, &["--consul-http=127.0.0.1:0"]);
    let head = |url: String| stdout_of(curl(&url).arg("--head"));
    let consul = at.consul_http.unwrap();
    assert!(head(format!("http://{consul}/v1/catalog/services")).contains("X-Consul-Index: "));
    assert!(head(format!("http://{}/v1/services", at.http)).contains("tidewater-age: "));
}

#[test]
fn a_prefix_that_is_the_whole_store_or_overlaps_another_is_refused() {
    let cluster = TestCluster::stopped(spec(1));
    for (prefixes, code) in [
        (["a/", ""], 2),
        (["a/", "/"], 2),
        (["a/", "b"], 2),
        (["a/", "/a/b/"], 1),
    ] {
        let listen = [
            "--dns=127.0.0.1:0",
            "--http=127.0.0.1:0",
            "--consul-http=127.0.0.1:0",
        ];
        let mut command = super::resolver_command(&cluster, &listen);
        command.args(prefixes.map(|prefix| format!("--consul-kv={prefix}")));
        assert_eq!(
            Background::start(command).finish(),
            Some(code),
            "{prefixes:?}"
        );
    }
}

#[tokio::test]
async fn a_blocking_query_ends_with_a_change_to_its_own_data() {
    let cluster = TestCluster::start(1).await;
    let flags = ["--consul-kv=app/", "--service=api", "--service=db"];
    let (_resolver, at) = Consul::start(&cluster, &flags);
    for (path, key, other) in [
        (
            "health/service/api?stale",
            "/services/api/1",
            "/services/db/1",
        ),
        (
            "catalog/services?stale",
            "/services/api/1",
            "/services/web/1",
        ),
        ("kv/app/a?stale", "app/a", "app/ab"),
        ("kv/app/dir/?recurse", "app/dir/a", "app/e"),
    ] {
        let empty = at.get(&format!("{path}&consistent"));
        let waiters = [(); 3].map(|()| at.wait_after(empty.index, path));
        cluster.run(&["put", other, "127.0.0.3:80"]);
        let same = at.get(&format!(
            "{path}&consistent&index={}&wait=100ms",
            empty.index
        ));
        assert!(
            same.body == empty.body && same.index >= empty.index,
            "{path}"
        );

        cluster.run(&["put", key, "127.0.0.2:80"]);
        let filled = at.get(&format!("{path}&consistent"));
        assert!(
            filled.body != empty.body && filled.index > same.index,
            "{path}"
        );
        for waiter in waiters {
            let woken = waiter.join().unwrap();
            assert!(
                woken.body == filled.body && woken.index > empty.index,
                "{path}"
            );
        }
        let waiter = at.wait_after(filled.index, path);
        cluster.run(&["del", key]);
        let emptied = waiter.join().unwrap();
        assert!(
            emptied.body == empty.body && emptied.index > filled.index,
            "{path}"
        );
    }
}

#[tokio::test]
async fn a_held_instance_passes_and_the_end_of_its_hold_is_news_on_any_resolver() {
    const PATH: &str = "health/service/api?passing";
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "/services/api/1", "127.0.0.2:80"]);
    let (_patient, patient) = Consul::start(&cluster, &["--state-file=patient"]);
    let (_hasty, hasty) = Consul::start(&cluster, &["--hold=2s"]);
    assert_eq!(patient.get(PATH).body, hasty.get(PATH).body);
    cluster.expire("/services/").await;
    let held = patient.get(&format!("{PATH}&consistent"));
    assert_eq!(held.each("/Checks/0/Notes"), ["held"]);
    let released = hasty.after(held.index, PATH);
    assert_eq!((released.body, released.index), (json!([]), held.index + 1));
}

#[tokio::test]
async fn the_index_does_not_fall_between_resolvers_or_across_a_restart_or_a_restore() {
    const PATHS: [&str; 2] = ["health/service/api?stale", "kv/app/a?stale"];
    let (mut old, mut successor) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let write = |cluster: &TestCluster, value| {
        for key in ["/services/api/1", "app/a"] {
            cluster.run(&["put", key, value]);
        }
    };
    let read = |at: Consul| PATHS.map(|path| at.get(&format!("{path}&consistent")));
    write(&old, "127.0.0.2:80");
    let backup = old.dir().join("backup");
    old.run(&["backup", backup.to_str().unwrap()]);
    let (_first, first) = Consul::start(&old, &["--consul-kv=app/", "--state-file=first"]);
    let (second_process, second) = Consul::start(&old, &["--consul-kv=app/"]);
    let backed_up = read(first);
    eventually(async || saved_state(&old).contains("127.0.0.2")).await;
    drop(second_process);
    write(&old, "127.0.0.3:80");
    let latest = read(first);

    // The second resolver is back with an old file, and cannot reach the store.
    old.kill(0).unwrap();
    let (_second, _) = second.start_again(&old, &["--consul-kv=app/"]);
    assert_eq!(second.get(PATHS[0]).body, backed_up[0].body);
    let refused = [
        (
            second,
            format!("{}&index={}&wait=1s", PATHS[0], latest[0].index),
        ),
        (second, PATHS[1].into()),
        (first, "kv/app/a?consistent".into()),
    ];
    for query in refused.map(|(at, path)| thread::spawn(move || at.get(&path))) {
        assert_eq!(query.join().unwrap().status, 503);
    }
    assert_eq!(first.get(PATHS[1]).body, latest[1].body);

    old.start_all().await;
    for (path, latest) in PATHS.iter().zip(&latest) {
        let same = second.get(&format!("{path}&index={}&wait=1ms", latest.index));
        assert!(
            same.body == latest.body && same.index >= latest.index,
            "{same:?}"
        );
        // An index from another store gets an answer at once.
        assert_eq!(second.after(u64::MAX, path).body, latest.body);
    }

    // The restore takes both values back, and the key to an earlier revision.
    let waiters = [0, 1].map(|it| first.wait_after(latest[it].index, PATHS[it]));
    found(
        &successor,
        &["restore", "--no-rehearsal", backup.to_str().unwrap()],
    );
    old.kill(0).unwrap();
    let urls = [successor.client_url(0), old.client_url(0)].join(",");
    *successor.extra_flags_mut() = vec![format!("--listen-client-urls={urls}").into()];
    successor.start_all().await;
    for (it, waiter) in waiters.into_iter().enumerate() {
        let restored = waiter.join().unwrap();
        assert_eq!(restored.body, backed_up[it].body);
        assert!(restored.index > latest[it].index, "{restored:?}");
    }
}
