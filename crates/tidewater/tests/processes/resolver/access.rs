//! Who may see what.

use std::{fs, process::Command};

use super::{curl, dig, fetch, saved_state, start};
use crate::{
    certificates::Authority,
    support::{Background, TestCluster, eventually, succeed},
};

#[tokio::test]
async fn a_resolver_shows_only_what_its_user_may_read() {
    let cluster = TestCluster::start(1).await;
    fs::write(cluster.dir().join("password"), "secret").unwrap();
    let run = |line: &str| {
        succeed(
            cluster
                .tidewater(&[])
                .args(line.split(' '))
                .current_dir(cluster.dir()),
        )
    };
    for line in [
        "put /services/api/1 127.0.0.2:80",
        "put /services/vault/1 127.0.0.3:80",
        "user add root --new-password-file=password",
        "role add root",
        "user grant-role root root",
        "user add web --new-password-file=password",
        "role add web",
        "role grant-permission web read /services/api/ --prefix",
        "user grant-role web web",
        "auth enable",
    ] {
        run(line);
    }
    let (_resolver, at) = start(
        &cluster,
        &["--user=web:secret", "--service=api", "--service=vault"],
    );
    eventually(async || at.get("status").0 == 200).await;
    assert_eq!(at.records("api.service", "A"), ["127.0.0.2"]);
    for hidden in ["vault", "unfollowed"] {
        assert!(at.dig(&format!("{hidden}.service")).contains("REFUSED"));
        assert_eq!(at.get(&format!("services/{hidden}")).0, 403);
    }
    assert_eq!(at.get("prometheus").1.as_array().unwrap().len(), 1);
    eventually(async || saved_state(&cluster).contains("127.0.0.2")).await;
    assert!(!saved_state(&cluster).contains("secret"));

    // A permission that is taken away removes the list from the answers and from the file.
    run("role revoke-permission web /services/api/ --prefix --user=root:secret");
    eventually(async || at.dig("api.service").contains("REFUSED")).await;
    eventually(async || !saved_state(&cluster).contains("127.0.0.2")).await;
    assert_eq!(at.get("prometheus").0, 403);

    run("role grant-permission web read /services/vault/ --prefix --user=root:secret");
    let has_vault = async || at.records("vault.service", "A") == ["127.0.0.3"];
    eventually(has_vault).await;

    // A changed password leaves the list, which only grows stale. A deleted user takes it away.
    fs::write(cluster.dir().join("other"), "other").unwrap();
    run("user passwd web --new-password-file=other --user=root:secret");
    eventually(async || at.get("services/vault").1["stale"] == true).await;
    assert!(has_vault().await);
    run("user delete web --user=root:secret");
    eventually(async || at.dig("vault.service").contains("REFUSED")).await;
    eventually(async || !saved_state(&cluster).contains("127.0.0.3")).await;
}

#[tokio::test]
async fn the_listeners_offer_tls_and_can_require_a_client_certificate() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "/services/api/1", "127.0.0.2:80"]);
    let authority = Authority::new(cluster.dir(), "ca");
    authority.issue(
        "resolver",
        &[
            cluster.client_address(0).ip().to_string(),
            "127.0.0.1".into(),
        ],
    );
    authority.issue("client", &[]);
    let (_resolver, at) = start(
        &cluster,
        &[
            "--listen-cert=resolver.pem",
            "--listen-key=resolver.key",
            "--listen-client-ca=ca.pem",
            "--dns-tls=127.0.0.1:0",
        ],
    );

    let get = |scheme: &str, flags: &[&str]| {
        let mut command = curl(&format!("{scheme}://{}/v1/services/api?wait=50s", at.http));
        fetch(
            command
                .current_dir(cluster.dir())
                .args(["--cacert", "ca.pem"])
                .args(flags),
        )
        .0
    };
    assert_eq!(
        get("https", &["--cert", "client.pem", "--key", "client.key"]),
        200
    );
    assert_eq!([get("https", &[]), get("http", &[])], [0, 0]);

    // A resumed session would outlive its certificate.
    for version in ["-tls1_2", "-tls1_3"] {
        let connect = format!(
            "printf 'GET /metrics HTTP/1.0\\r\\n\\r\\n' | openssl s_client -connect {} {version} \
             -ign_eof -cert client.pem -key client.key -sess_out session 2>&1; true",
            at.http
        );
        let said = succeed(
            Command::new("sh")
                .args(["-c", &connect])
                .current_dir(cluster.dir()),
        );
        assert!(said.contains("HTTP/1.0 "), "{said}");
        assert!(!cluster.dir().join("session").exists(), "{version}");
    }

    let finds = |flags: &str| {
        dig(
            at.dns_tls.unwrap(),
            &format!("{flags} api.service.tidewater.internal"),
        )
        .contains("127.0.0.2")
    };
    assert!(finds(&format!(
        "+tls-ca={0}/ca.pem +tls-certfile={0}/client.pem +tls-keyfile={0}/client.key",
        cluster.dir().display()
    )));
    assert!(!finds("+tls +tries=1"));

    // Every file is replaced by one from a new authority, which is all that curl now trusts.
    let authority = Authority::new(cluster.dir(), "ca");
    authority.issue("resolver", &[at.http.ip().to_string()]);
    authority.issue("client", &[]);
    eventually(async || get("https", &["--cert", "client.pem", "--key", "client.key"]) == 200)
        .await;
}

#[tokio::test]
async fn a_wait_that_overflows_is_refused() {
    let cluster = TestCluster::start(1).await;
    let (_resolver, at) = start(&cluster, &[]);
    for seconds in ["18446744073709551615", "1844674407%203709551615"] {
        let path = format!("services/api?wait={seconds}s1000000000ns");
        assert_eq!(at.get(&path).0, 400);
    }
    assert_eq!(at.get("services/api?wait=50s500ms").0, 200);
}

#[tokio::test]
async fn a_resolver_that_may_not_read_records_holds_an_instance_that_restarts() {
    let cluster = TestCluster::start(1).await;
    let password = cluster.dir().join("password");
    fs::write(&password, "secret").unwrap();
    let new_password = format!("--new-password-file={}", password.display());
    for user in ["root", "web"] {
        cluster.run(&["user", "add", user, &new_password]);
        cluster.run(&["role", "add", user]);
        cluster.run(&["user", "grant-role", user, user]);
    }
    cluster.run(&[
        "role",
        "grant-permission",
        "web",
        "read",
        "/services/",
        "--prefix",
    ]);
    cluster.run(&["auth", "enable"]);
    let register = |check: &str| {
        let mut command = cluster.tidewater(&["register", "api", "127.0.0.2:80", "--id=1"]);
        command.args(["--ttl=120", "--user=root:secret", "--check-command", check]);
        Background::start(command)
    };
    let instance = register("true");
    let (_resolver, at) = start(&cluster, &["--user=web:secret"]);
    let first = || at.get("services/api").1["instances"][0].clone();
    eventually(async || first()["held"] == false).await;

    drop(instance);
    let _restarted = register("false");
    eventually(async || first()["held"] != false).await;
    assert_eq!(first()["held"], true);
}
