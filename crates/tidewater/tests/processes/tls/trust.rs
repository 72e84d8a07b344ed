//! The rules about certificates hold on every listener, in both directions, and on open connections.

use std::{
    fs,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, SystemTime},
};

use rcgen::{DnType, DnValue, IsCa, date_time_ymd};
use serde_json::json;
use tidewater_client::{
    transport::{Connection, Options},
    wire::{Code, Method},
};
use tidewater_cluster::Spec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    connect, file_flags, has_logged, mutual_tls, peer_files, peer_hosts, start_peer, tls_files,
};
use crate::{
    calls::{Caller, password, under},
    certificates::{Authority, named},
    support::{Background, TestCluster, eventually, spec, succeed},
    web_client::{get, post},
};

/// Adds `name.pem` to the authorities that the node trusts.
fn also_trust(cluster: &TestCluster, name: &str) {
    let read = |name: &str| fs::read_to_string(cluster.dir().join(format!("{name}.pem"))).unwrap();
    fs::write(cluster.dir().join("ca.pem"), read("ca") + &read(name)).unwrap();
}

async fn gets_in(cluster: &TestCluster, name: &str) -> bool {
    connect(cluster, "ca", Some(name)).await.is_some()
}

#[tokio::test]
async fn a_pinned_certificate_admits_itself_and_signs_nothing() {
    let (cluster, _) = mutual_tls().await;
    let mut params = named("owner", &[]);
    params.is_ca = IsCa::ExplicitNoCa;
    let pinned = Authority::of(cluster.dir(), "owner", params);
    also_trust(&cluster, "owner");
    eventually(async || gets_in(&cluster, "owner").await).await;
    pinned.issue("intruder", &[]);
    assert!(!gets_in(&cluster, "intruder").await);
}

#[tokio::test]
async fn an_expired_authority_admits_nobody() {
    let (cluster, _) = mutual_tls().await;
    let mut params = Authority::params("old-ca");
    params.not_after = date_time_ymd(2021, 1, 1);
    Authority::of(cluster.dir(), "old-ca", params).issue("intruder", &[]);
    Authority::new(cluster.dir(), "new-ca").issue("newcomer", &[]);
    also_trust(&cluster, "old-ca");
    also_trust(&cluster, "new-ca");
    eventually(async || gets_in(&cluster, "newcomer").await).await;
    assert!(!gets_in(&cluster, "intruder").await);
}

#[tokio::test]
async fn a_certificate_that_is_not_valid_yet_is_refused() {
    let (cluster, authority) = mutual_tls().await;
    let mut params = named("newcomer", &[]);
    params.not_before = date_time_ymd(3000, 1, 1);
    authority.sign("newcomer", &params);
    assert!(!gets_in(&cluster, "newcomer").await);
}

#[tokio::test]
async fn a_file_that_is_dated_an_hour_ahead_admits_no_certificate_of_a_later_year() {
    let (mut cluster, authority) = mutual_tls().await;
    let mut params = named("newcomer", &[]);
    params.not_before = date_time_ymd(3000, 1, 1);
    authority.sign("newcomer", &params);
    let own = fs::File::open(cluster.dir().join("server.pem")).unwrap();
    (own.set_modified(SystemTime::now() + Duration::from_hours(1))).unwrap();
    cluster.restart(0).unwrap();
    eventually(async || gets_in(&cluster, "root").await).await;
    assert!(!gets_in(&cluster, "newcomer").await);
}

#[tokio::test]
async fn all_connections_end_with_their_certificate() {
    let (cluster, authority) = mutual_tls().await;
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    // On a busy machine a short life may be over before the handshake.
    let mut life = Duration::from_secs(2);
    let (owners, ends) = loop {
        let (mut params, ends) = (named("owner", &[]), SystemTime::now() + life);
        params.not_after = ends.into();
        authority.sign("owner", &params);
        let mut owners = Vec::new();
        while let Some(owner) = connect(&cluster, "ca", Some("owner")).await {
            owners.push(owner);
            if owners.len() == 20 {
                break;
            }
        }
        match owners.len() {
            20 => break (owners, ends),
            _ => assert!(SystemTime::now() >= ends, "a valid certificate was refused"),
        }
        life *= 2;
    };
    eventually(async || owners.iter().any(|it| it.connection.is_closed())).await;
    assert!(SystemTime::now() >= ends);
    eventually(async || owners.iter().all(|it| it.connection.is_closed())).await;
    root.ok(Method::Range, under("any")).await;
}

#[tokio::test]
async fn a_revocation_in_any_list_ends_open_connections_even_beside_a_broken_file() {
    let (cluster, authority) = mutual_tls().await;
    authority.issue("owner", &[]);
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    let owner = connect(&cluster, "ca", Some("owner")).await.unwrap();
    let list = cluster.dir().join("revoked.pem");
    let older = fs::read_to_string(&list).unwrap();
    fs::write(cluster.dir().join("ca.pem"), "half written").unwrap();
    fs::write(&list, older + &authority.list_of(&["owner"])).unwrap();
    eventually(async || owner.connection.is_closed()).await;
    root.ok(Method::Range, under("any")).await;
}

#[tokio::test]
async fn deleting_a_certificates_user_ends_its_connection() {
    let (cluster, authority) = mutual_tls().await;
    authority.issue("owner", &[]);
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    root.secure(&["owner"]).await;
    let owner = connect(&cluster, "ca", Some("owner")).await.unwrap();
    owner.ok(Method::Range, under("owner")).await;
    root.ok(Method::UserDelete, json!({"name": "owner"})).await;
    eventually(async || owner.connection.is_closed()).await;
    root.ok(Method::Range, under("any")).await;
}

/// The whole answer to a request for the list of users, made with root's certificate.
async fn ask_gateway(cluster: &TestCluster, headers: &str) -> String {
    let mut config = (*tls_files(cluster, "ca", Some("root")).load().unwrap()).clone();
    config.alpn_protocols.clear();
    let address = cluster.client_address(0);
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let mut stream = connector
        .connect(address.ip().into(), socket)
        .await
        .unwrap();
    let request = format!(
        "POST /v3/auth/user/list HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{headers}\r\n"
    );
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    // The node may close without TLS's farewell.
    let _ = stream.read_to_end(&mut answer).await;
    String::from_utf8(answer).unwrap()
}

#[tokio::test]
async fn a_certificate_is_no_user_on_the_gateway() {
    let (cluster, _) = mutual_tls().await;
    assert!(ask_gateway(&cluster, "").await.starts_with("HTTP/1.1 200"));
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    root.secure(&[]).await;
    let refusal = ask_gateway(&cluster, "").await;
    assert!(refusal.starts_with("HTTP/1.1 400"), "{refusal}");
    let token = root.log_in("root").await.token.unwrap();
    let answer = ask_gateway(&cluster, &format!("Authorization: {token}\r\n")).await;
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[tokio::test]
async fn a_plain_url_beside_mutual_tls_serves_only_health_and_metrics() {
    let (mut cluster, _) = mutual_tls().await;
    let spare = std::net::TcpListener::bind((cluster.client_address(0).ip(), 0));
    let address = spare.unwrap().local_addr().unwrap();
    let flag = format!("--listen-client-http-urls=http://{address}");
    cluster.extra_flags_mut().push(flag.into());
    cluster.restart(0).unwrap();
    eventually(async || gets_in(&cluster, "root").await).await;
    assert_eq!(get(address, "/health").await.0, 200);
    let read = post(address, "/v3/kv/range", &[], under("any")).await;
    assert_eq!(read.status(), 403);

    let endpoint = format!("http://{address}").parse().unwrap();
    let connection = Connection::connect(&endpoint, &Options::default()).await;
    let plain = Caller {
        connection: connection.unwrap(),
        address,
        token: None,
    };
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    root.secure(&[]).await;
    let login = json!({"name": "root", "password": password("root")});
    let refusal = plain.call(Method::Authenticate, login).await.unwrap_err();
    assert_eq!(refusal.code, Code::PermissionDenied);
}

/// Three members that show the certificates `peer`, `peer` and `third`.
async fn three_peers(flags: &[&str]) -> (TestCluster, Authority) {
    let mut cluster = TestCluster::stopped(spec(3));
    let authority = Authority::new(cluster.dir(), "ca");
    authority.revoke(&[]);
    for name in ["peer", "third", "not-a-peer"] {
        authority.issue(name, &peer_hosts(&cluster));
    }
    for (node, name) in ["peer", "peer", "third"].into_iter().enumerate() {
        let mut all = peer_files(&cluster, name);
        all.extend(file_flags(&cluster, &[("peer-crl-file", "revoked.pem")]));
        all.extend(flags.iter().map(Into::into));
        start_peer(&mut cluster, node, all);
    }
    for node in cluster.nodes() {
        cluster.wait_for(node).await;
    }
    (cluster, authority)
}

#[tokio::test]
async fn a_node_dials_only_those_whom_it_would_admit() {
    let (mut cluster, _) = three_peers(&["--peer-cert-allowed-cn=peer,third"]).await;
    let flags = peer_files(&cluster, "not-a-peer");
    start_peer(&mut cluster, 2, flags);
    let refusal = ["cannot connect to a peer", "ApplicationVerificationFailure"];
    eventually(async || (0..2).all(|node| has_logged(&cluster, node, &refusal))).await;
    assert_eq!(get(cluster.client_address(2), "/readyz").await.0, 503);
}

#[tokio::test]
async fn revoking_a_peers_certificate_cuts_it_off() {
    let (cluster, authority) = three_peers(&[]).await;
    authority.revoke(&["third"]);
    eventually(async || get(cluster.client_address(2), "/readyz").await.0 == 503).await;
    cluster.client_of(&[0, 1]).get("key").await.unwrap();
}

#[tokio::test]
async fn a_peer_port_without_certificates_is_closed_to_other_users() {
    const NOBODY: u32 = 65_534;
    let mut cluster = TestCluster::stopped(Spec {
        replicas: 1,
        ..spec(1)
    });
    if std::os::unix::fs::chown(cluster.dir(), Some(NOBODY), None).is_err() {
        return eprintln!("skipped: only root can start a process as another user");
    }
    cluster.restart(0).unwrap();
    cluster.wait_for(0).await;
    // That user may be unable to reach the program where it is.
    let (usual, copy) = (cluster.command(1), cluster.dir().join("program"));
    succeed(Command::new("install").arg(usual.get_program()).arg(&copy));
    let mut replica = Command::new(copy);
    replica
        .args(usual.get_args())
        .uid(NOBODY)
        .stderr(Stdio::null());
    let _running = Background::start(replica);
    eventually(async || has_logged(&cluster, 0, &["it belongs to user 65534"])).await;
    assert!(!has_logged(&cluster, 0, &["connected to a peer"]));
}

/// The list spells its issuer as Go does: a PrintableString, and without the e-mail address.
#[tokio::test]
async fn a_revocation_counts_however_its_issuers_name_is_written() {
    let (cluster, _) = mutual_tls().await;
    let mut params = Authority::params("Second  CA");
    let address = DnType::CustomDnType(vec![1, 2, 840, 113549, 1, 9, 1]);
    params.distinguished_name.push(address, "ca@store.example");
    let authority = Authority::of(cluster.dir(), "second", params);
    authority.issue("newcomer", &[]);
    authority.issue("owner", &[]);
    also_trust(&cluster, "second");
    eventually(async || gets_in(&cluster, "newcomer").await).await;

    let mut params = Authority::params("");
    let printable = DnValue::PrintableString("second ca".try_into().unwrap());
    params
        .distinguished_name
        .push(DnType::CommonName, printable);
    let respelt = Authority::of(cluster.dir(), "respelt", params);
    let stranger = Authority::new(cluster.dir(), "stranger");
    let lists = respelt.list_of(&["newcomer"]) + &stranger.list_of(&["owner"]);
    fs::write(cluster.dir().join("revoked.pem"), lists).unwrap();
    eventually(async || !gets_in(&cluster, "newcomer").await).await;
    assert!(gets_in(&cluster, "owner").await);
}

#[tokio::test]
async fn a_certificate_that_names_no_user_is_not_recorded_as_a_login() {
    let (cluster, authority) = mutual_tls().await;
    let caller = async |name| {
        authority.issue(name, &[]);
        connect(&cluster, "ca", Some(name)).await.unwrap()
    };
    caller("root").await.secure(&["owner"]).await;
    assert!(
        caller("unknown")
            .await
            .call(Method::Range, under("owner"))
            .await
            .is_err()
    );
    caller("owner")
        .await
        .ok(Method::Range, under("owner"))
        .await;
    let sessions = crate::audit::Stream::of(&cluster, 0, "sessions");
    sessions
        .find(json!({"call": "Handshake", "user": "owner"}))
        .await;
    assert!(!sessions.text().contains("unknown"));
}
