//! Users, roles and members, managed with `tidewater` alone.

use std::{fs, process::Command};

use serde_json::{Value, json};

use crate::support::*;

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

#[tokio::test]
async fn a_tenant_is_given_access_and_loses_it() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    fs::write(cluster.dir().join("first"), "\u{feff}one two\r\n").unwrap();
    fs::write(cluster.dir().join("second"), "three").unwrap();
    let command = |login: &str, line: &str| -> Command {
        let mut command = cluster.tidewater(&words(line));
        command.current_dir(cluster.dir());
        command.envs((!login.is_empty()).then_some(("TIDEWATER_USER", login)));
        command
    };
    let root = |line| succeed(&mut command("root:one two", line));

    assert!(fail(&mut command("", "user add root"), 1).contains("--new-password-file"));
    fail(&mut command("", "user add root secret"), 2);
    for line in [
        "user add root --new-password-file first",
        "role add root",
        "user grant-role root root",
        "user add app --new-password-file first",
        "user add probe --no-password",
        "role add billing",
        "role grant-permission billing readwrite /billing/ --prefix",
        "role grant-permission billing read a c",
        "user grant-role app billing",
        "auth enable",
    ] {
        succeed(&mut command("", line));
    }
    assert_eq!(root("auth status"), "enabled\n");
    assert_eq!(root("user list"), "app\nprobe\nroot\n");
    assert_eq!(
        json_lines(&root("user get app --json")),
        [json!({"role": "billing"})]
    );
    assert_eq!(
        root("role get billing"),
        "readwrite\tprefix\t/billing/\nread\trange\ta\tc\n"
    );
    succeed(&mut command("app:one two", "put /billing/rate 3"));
    for denied in ["put b 3", "role add mine"] {
        assert!(fail(&mut command("app:one two", denied), 1).contains("permission denied"));
    }

    root("user passwd app --new-password-file second");
    fail(&mut command("app:one two", "get /billing/rate"), 1);
    assert_eq!(succeed(&mut command("app:three", "get /billing/rate")), "3");
    root("role revoke-permission billing /billing/ --prefix");
    fail(&mut command("app:three", "get /billing/rate"), 1);
    let left = json!({"access": "read", "span": "range", "key": "a", "end": "c"});
    assert_eq!(json_lines(&root("role get billing --json")), [left]);

    root("user revoke-role app billing");
    assert_eq!(root("user get app"), "");
    for line in ["role delete billing", "user delete app", "auth disable"] {
        root(line);
    }
    assert_eq!(cluster.run(&["role", "list"]), "root\n");
    assert_eq!(cluster.run(&["user", "list"]), "probe\nroot\n");
}

#[tokio::test]
async fn a_member_joins_with_the_printed_settings_and_leads() {
    let cluster = TestCluster::start(1).await;
    let run = |line: &str| json_lines(&cluster.run(&words(&format!("member {line} --json"))));
    let refusal = |line: &str| fail(&mut cluster.tidewater(&words(line)), 1);
    let host = cluster.client_address(0).ip();
    let [client_url, peer_url, wrong] =
        [12_379, 12_380, 12_381].map(|port| format!("http://{host}:{port}"));

    assert!(refusal(&format!("member add a,b --peer-urls {wrong}")).contains("letters"));
    let mistake = run(&format!("add new --peer-urls {wrong}")).remove(0);
    assert!(refusal("member remove ").contains("no member is called"));
    let mistake = mistake["id"].as_str().unwrap();
    run(&format!("update {mistake} --peer-urls {peer_url}"));
    let is_moved =
        |member: &Value| member["peer_urls"] == json!([peer_url]) && member["learner"] == true;
    assert!(run("list").iter().any(is_moved));
    run(&format!("remove {mistake}"));

    let added = run(&format!("add new --peer-urls {peer_url}")).remove(0);
    let mut serve = tidewater([
        "serve",
        "--listen-client-urls",
        &client_url,
        "--listen-peer-urls",
        &peer_url,
    ]);
    for (name, value) in added["settings"].as_object().unwrap() {
        serve.env(name, value.as_str().unwrap());
    }
    serve.arg("--data-dir").arg(cluster.dir().join("new"));
    let _node = Background::start(serve);
    // Each is refused until the new member is far enough.
    for line in ["member promote new", "member lead new"] {
        eventually(async || {
            cluster
                .tidewater(&words(line))
                .output()
                .unwrap()
                .status
                .success()
        })
        .await;
    }
    let id = u64::from_str_radix(added["id"].as_str().unwrap(), 16).unwrap();
    eventually(async || status(&cluster.client()).await.leader == id).await;
    assert!(run("list").iter().all(|member| member["learner"] == false));
}
