//! `top`, `kick` and `locks`, as an operator runs them.

use serde_json::{Value, json};
use tidewater_client::wire::{Code, Method, pb};
use tidewater_cluster::Spec;

use crate::{
    calls::{Caller, password, under},
    support::{TestCluster, eventually, fail, soon, spec, succeed, tidewater},
    web_client::{base64, post},
};

/// A user's name that would clear the screen.
const HOSTILE: &str = "b\x1b[2J";

async fn secured(voters: usize, replicas: usize) -> TestCluster {
    let mut spec = spec(voters);
    spec.replicas = replicas;
    let mut cluster = TestCluster::stopped(spec);
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    let request = pb::NodeListRequest {
        replicas: true,
        ..Default::default()
    };
    for node in cluster.nodes() {
        let client = cluster.client_of(&[node]);
        eventually(async || {
            let list = client.read::<pb::MemberListResponse>(Method::MemberList, &request);
            let nodes = list.await.unwrap().members;
            nodes
                .iter()
                .filter(|node| !node.client_ur_ls.is_empty())
                .count()
                == voters + replicas
        })
        .await;
    }
    Caller::at(&cluster, 0).await.secure(&["a", HOSTILE]).await;
    for node in cluster.nodes() {
        cluster.wait_for(node).await;
    }
    cluster
}

async fn logged_in(cluster: &TestCluster, node: usize, user: &str) -> Caller {
    Caller::at(cluster, node).await.log_in(user).await
}

fn as_user(cluster: &TestCluster, user: &str, args: &[&str]) -> std::process::Command {
    let mut command = cluster.tidewater(args);
    command.env("TIDEWATER_USER", format!("{user}:{}", password(user)));
    command
}

/// The objects of one type that a command prints for root, and whether it succeeded.
async fn objects(cluster: &TestCluster, args: &[&str], kind: &str) -> (Vec<Value>, bool) {
    let mut command = as_user(cluster, "root", args);
    let run = tokio::task::spawn_blocking(move || command.arg("--json").output());
    let output = run.await.unwrap().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    let all = lines.map(|line| serde_json::from_str::<Value>(line).unwrap());
    let wanted = all.filter(|object| object["type"] == kind);
    (wanted.collect(), output.status.success())
}

#[tokio::test]
async fn a_client_is_summed_over_the_nodes_and_kicked_from_all() {
    let mut cluster = secured(3, 1).await;
    let (first, second) = (
        logged_in(&cluster, 0, "a").await,
        logged_in(&cluster, 3, "a").await,
    );
    let other = logged_in(&cluster, 0, HOSTILE).await;
    let mut watches = Vec::new();
    for caller in [&first, &second] {
        let request = json!({"create_request": under("a")});
        let mut watch = caller.open(Method::Watch, &request).unwrap();
        watch.next().await.unwrap();
        watches.push(watch);
    }
    for id in [1, 2] {
        (first.ok(Method::LeaseGrant, json!({"ID": id, "TTL": 600}))).await;
    }
    second.ok(Method::LeaseKeepAlive, json!({"ID": 1})).await;
    second.ok(Method::LeaseRevoke, json!({"ID": 2})).await;
    let put = json!({"key": base64(format!("/{HOSTILE}/k")), "value": base64("12345")});
    other.ok(Method::Put, put.clone()).await;

    let (rows, _) = objects(&cluster, &["top", "a", "--interval=100ms"], "client").await;
    let figures = [
        "users",
        "address",
        "connections",
        "watches",
        "leases",
        "lag_seconds",
    ];
    assert_eq!(rows.len(), 1, "{rows:?}");
    assert_eq!(
        json!(figures.map(|name| &rows[0][name])),
        json!([["a"], "127.0.0.1", 2, 2, 1, 0])
    );
    let text = succeed(&mut as_user(&cluster, "root", &["top", "--interval=100ms"]));
    assert!(!text.contains('\x1b'), "{text}");
    // The key's 8 bytes, the value's 5, and 64 for each key.
    let space = ["77", "1", r"/b\u{1b}[2J/"];
    assert!(
        text.lines().any(|line| line.split_whitespace().eq(space)),
        "{text}"
    );

    for args in [&["top"][..], &["locks"], &["kick", "root"]] {
        let output = as_user(&cluster, "a", args).output().unwrap();
        assert!(
            !output.status.success() && output.stdout.is_empty(),
            "{output:?}"
        );
    }
    let everyone = logged_in(&cluster, 0, "root")
        .await
        .call(Method::Kick, json!({}))
        .await;
    assert_eq!(everyone.unwrap_err().code, Code::InvalidArgument);

    let (kicked, succeeded) = objects(&cluster, &["kick", "a"], "kicked").await;
    let closed = Vec::from_iter(kicked.iter().map(|node| &node["connections"]));
    assert_eq!((json!(closed), succeeded), (json!([1, 0, 0, 1]), true));
    for mut watch in watches {
        soon(watch.next()).await.unwrap_err();
    }
    other.ok(Method::Put, put).await;

    let name = cluster.name(2).to_string();
    cluster.kill(2).unwrap();
    let names_it = async || {
        let (silent, succeeded) =
            objects(&cluster, &["top", "--interval=100ms"], "unanswered").await;
        !succeeded && silent.len() == 1 && silent[0]["node"] == name
    };
    eventually(names_it).await;
}

#[tokio::test]
async fn a_flood_of_short_connections_and_a_stalled_watcher_are_named() {
    let cluster = secured(1, 0).await;
    let writer = logged_in(&cluster, 0, "a").await;
    let flood = async {
        let headers = [("authorization", writer.token.as_deref().unwrap())];
        loop {
            let put = json!({"key": base64("/a/flood")});
            post(writer.address, "/v3/kv/put", &headers, &put).await;
        }
    };
    let is_first = async || {
        let args = ["top", "--sort=writes"];
        let (rows, _) = objects(&cluster, &args, "client").await;
        let figure = |name: &str| rows[0][name].as_f64().unwrap();
        // No connection makes more than one write.
        rows[0]["users"] == json!(["a"]) && figure("writes_per_second") > figure("connections")
    };
    tokio::select! {
        () = flood => {}
        () = eventually(is_first) => {}
    }

    let reader = logged_in(&cluster, 0, "root").await;
    let request = json!({"create_request": under("a")});
    let mut watch = reader.open(Method::Watch, &request).unwrap();
    watch.next().await.unwrap();
    let put = json!({"key": base64("/a/large"), "value": base64("x".repeat(1 << 20))});
    eventually(async || {
        for _ in 0..4 {
            writer.ok(Method::Put, put.clone()).await;
        }
        let (rows, _) = objects(&cluster, &["top", "--sort=lag"], "client").await;
        let first = &rows[0];
        first["users"] == json!(["root"])
            && first["lagging_watches"] == 1
            && first["lag_seconds"].as_u64() >= Some(1)
    })
    .await;
}

#[tokio::test]
async fn locks_name_their_holders_or_say_that_nobody_knows() {
    let mut cluster = secured(1, 0).await;
    let (holder, waiter) = (
        logged_in(&cluster, 0, "a").await,
        logged_in(&cluster, 0, "root").await,
    );
    (holder.ok(Method::LeaseGrant, json!({"ID": 255, "TTL": 600}))).await;
    (waiter.ok(Method::LeaseGrant, json!({"ID": 16, "TTL": 600}))).await;
    (holder.ok(
        Method::Lock,
        json!({"name": base64("/a/job"), "lease": 255}),
    ))
    .await;
    // As etcd's Go recipe does, as our clients do, and a key that is no contender.
    for key in ["/a/job/10", "/a/vote/10-0", "/a/plain/11"] {
        let put = json!({"key": base64(key), "lease": 16, "value": base64(HOSTILE)});
        waiter.ok(Method::Put, put).await;
    }

    let (locks, _) = objects(&cluster, &["locks"], "lock").await;
    let brief = |lock: &Value| json!([lock["name"], lock["holder"]["users"], lock["waiting"]]);
    assert_eq!(
        Value::from_iter(locks.iter().map(brief)),
        json!([["/a/job", ["a"], 1], ["/a/vote", ["root"], 0]])
    );
    assert_eq!(locks[0]["waiters"][0]["users"], json!(["root"]));
    assert!(locks[0]["holder"]["age_seconds"].is_u64(), "{locks:?}");
    assert_eq!(
        objects(&cluster, &["locks", "--limit=1"], "more")
            .await
            .0
            .len(),
        1
    );

    let address = locks[0]["holder"]["address"].as_str().unwrap();
    let (kicked, _) = objects(&cluster, &["kick", "--address", address], "kicked").await;
    assert_eq!(kicked[0]["connections"], 1);
    let text = |cluster: &TestCluster| succeed(&mut as_user(cluster, "root", &["locks"]));
    eventually(async || text(&cluster).contains(&format!("{address} (gone)"))).await;
    assert!(!text(&cluster).contains('\x1b'));

    cluster.start_all().await;
    eventually(async || objects(&cluster, &["locks"], "lock").await.1).await;
    let (locks, _) = objects(&cluster, &["locks", "/a/job"], "lock").await;
    let holder = &locks[0]["holder"];
    assert_eq!(
        json!([holder["lease"], holder["users"]]),
        json!(["ff", null])
    );
    assert!(text(&cluster).contains("unknown"));

    // The operator has to delete such a holder, and so needs its key.
    let root = logged_in(&cluster, 0, "root").await;
    for (key, lease) in [("/a/stuck/note", 0), ("/a/stuck/10", 16)] {
        (root.ok(Method::Put, json!({"key": base64(key), "lease": lease}))).await;
    }
    assert!(text(&cluster).contains("none (key /a/stuck/note)"));
}

#[tokio::test]
async fn a_silent_replica_is_named_until_it_proves_to_have_stopped() {
    let mut cluster = TestCluster::stopped(Spec {
        replicas: 1,
        ..spec(1)
    });
    cluster.start_all().await;
    let client = cluster.client_of(&[0]);
    let listed = async |replicas, vanished| {
        let request = pb::NodeListRequest {
            replicas,
            vanished,
            ..Default::default()
        };
        let list = client.read::<pb::MemberListResponse>(Method::MemberList, &request);
        list.await.unwrap().members.len() - 1
    };
    // A node that is starved of time may miss a short listing, so the replica gets more turns.
    eventually(async || {
        cluster.resume(1).unwrap();
        eventually(async || listed(true, false).await == 1).await;
        cluster.pause(1).unwrap();
        eventually(async || listed(true, false).await == 0).await;
        listed(false, true).await == 1
    })
    .await;
    let member = cluster.client_url(0);
    let kick = |timeout| tidewater(["kick", "anyone", "--endpoints", &member, timeout]);
    let warning = format!("{} did not answer", cluster.name(1));
    eventually(async || fail(&mut kick("--timeout=2s"), 1).contains(&warning)).await;
    eventually(async || cluster.data_dir(0).join("replicas").exists()).await;
    cluster.restart(0).unwrap();
    eventually(async || {
        let output = kick("--timeout=2s").output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains(&warning)
    })
    .await;
    cluster.kill(1).unwrap();
    succeed(&mut kick("--timeout=60s"));
}
