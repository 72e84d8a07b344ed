//! TLS on both ports: who gets in, as whom, and what happens when the files change.

mod company;
mod trust;

use std::{ffi::OsString, fs, io::Write, net::TcpStream, sync::Arc, time::Duration};

use serde_json::json;
use tidewater_client::{
    transport::{Options, TlsFiles},
    wire::{Method, errors},
};
use tidewater_cluster::{Spec, allowed_cores};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, pem::PemObject},
    },
};

use crate::{
    audit::Stream,
    calls::{Caller, Replies, under},
    certificates::Authority,
    support::{PATIENCE, TestCluster, eventually, soon, spec},
    web_client::get,
};

/// Each flag with the path of a file in the cluster's folder.
fn file_flags(cluster: &TestCluster, flags: &[(&str, &str)]) -> Vec<OsString> {
    let flag = |(name, file): &(&str, &str)| {
        format!("--{name}={}", cluster.dir().join(file).display()).into()
    };
    flags.iter().map(flag).collect()
}

fn client_hosts(cluster: &TestCluster) -> [String; 1] {
    [cluster.client_address(0).ip().to_string()]
}

/// One node that demands certificates from the authority "ca", which has made one for root.
async fn mutual_tls() -> (TestCluster, Authority) {
    let names = "--client-cert-allowed-cn=root,owner,unknown,intruder,newcomer";
    mutual_tls_admitting(spec(1), names).await
}

async fn mutual_tls_admitting(spec: Spec, restriction: &str) -> (TestCluster, Authority) {
    let mut cluster = TestCluster::stopped(Spec {
        client_tls: true,
        ..spec
    });
    let authority = Authority::new(cluster.dir(), "ca");
    authority.issue("server", &client_hosts(&cluster));
    authority.issue("root", &["root.example".into()]);
    authority.revoke(&[]);
    let files = [
        ("cert-file", "server.pem"),
        ("key-file", "server.key"),
        ("trusted-ca-file", "ca.pem"),
        ("client-crl-file", "revoked.pem"),
    ];
    *cluster.extra_flags_mut() = [
        file_flags(&cluster, &files),
        vec![
            "--client-cert-auth".into(),
            restriction.into(),
            "--bcrypt-cost=4".into(),
        ],
    ]
    .concat();
    cluster.restart(0).unwrap();
    eventually(async || connect(&cluster, "ca", Some("root")).await.is_some()).await;
    (cluster, authority)
}

fn tls_files(cluster: &TestCluster, trusting: &str, as_user: Option<&str>) -> TlsFiles {
    let file = |name: &str, kind: &str| cluster.dir().join(format!("{name}.{kind}"));
    TlsFiles {
        ca: Some(file(trusting, "pem")),
        identity: as_user.map(|name| (file(name, "pem"), file(name, "key"))),
    }
}

/// `None` unless both sides accept each other and the node is serving.
async fn connect(cluster: &TestCluster, trusting: &str, as_user: Option<&str>) -> Option<Caller> {
    let options = Options {
        tls: Some(tls_files(cluster, trusting, as_user).load().unwrap()),
        ..Options::default()
    };
    let caller = Caller::with_options(cluster, 0, &options).await.ok()?;
    let health = caller.call(Method::HealthCheck, json!({})).await.ok()?;
    (health["status"] == "SERVING").then_some(caller)
}

#[tokio::test]
async fn a_certificates_common_name_is_its_user() {
    let (cluster, authority) = mutual_tls().await;
    authority.issue("owner", &[]);
    authority.issue("unknown", &[]);
    authority.issue("unlisted", &[]);
    Authority::new(cluster.dir(), "other-ca").issue("intruder", &[]);
    assert!(connect(&cluster, "ca", None).await.is_none());
    assert!(connect(&cluster, "ca", Some("unlisted")).await.is_none());
    assert!(connect(&cluster, "ca", Some("intruder")).await.is_none());

    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    root.secure(&["owner"]).await;
    let owner = connect(&cluster, "ca", Some("owner")).await.unwrap();
    let unknown = connect(&cluster, "ca", Some("unknown")).await.unwrap();
    owner.ok(Method::Range, under("owner")).await;
    assert_eq!(
        owner.call(Method::Range, under("root")).await,
        Err(errors::PERMISSION_DENIED)
    );
    assert_eq!(
        unknown.call(Method::Range, under("owner")).await,
        Err(errors::PERMISSION_DENIED)
    );
    // A token comes before the certificate.
    assert_eq!(
        root.log_in("owner")
            .await
            .call(Method::UserList, json!({}))
            .await,
        Err(errors::PERMISSION_DENIED)
    );
}

#[tokio::test]
async fn certificates_authorities_and_revocations_change_without_a_restart() {
    let (cluster, authority) = mutual_tls().await;
    let already_open = connect(&cluster, "ca", Some("root")).await.unwrap();

    fs::write(cluster.dir().join("server.key"), "half written").unwrap();
    eventually(async || {
        assert!(connect(&cluster, "ca", Some("root")).await.is_some());
        cluster
            .log_tail(0)
            .contains("keeping the previous TLS files")
    })
    .await;

    let next = Authority::new(cluster.dir(), "next-ca");
    next.issue("server", &client_hosts(&cluster));
    eventually(async || connect(&cluster, "next-ca", Some("root")).await.is_some()).await;

    already_open.ok(Method::Range, under("any")).await;

    authority.issue("owner", &[]);
    let of_old_authority = connect(&cluster, "next-ca", Some("owner")).await.unwrap();
    authority.revoke(&["root"]);
    eventually(async || already_open.connection.is_closed()).await;
    of_old_authority.ok(Method::Range, under("any")).await;
    eventually(async || connect(&cluster, "next-ca", Some("root")).await.is_none()).await;
    for (kind, record) in [
        ("sessions", json!({"call": "Handshake", "user": "owner"})),
        ("denials", json!({"call": "Connection", "user": "root"})),
        ("denials", json!({"call": "Handshake", "user": null})),
    ] {
        Stream::of(&cluster, 0, kind).find(record).await;
    }

    next.issue("newcomer", &[]);
    fs::copy(
        cluster.dir().join("next-ca.pem"),
        cluster.dir().join("ca.pem"),
    )
    .unwrap();
    eventually(async || {
        connect(&cluster, "next-ca", Some("newcomer"))
            .await
            .is_some()
    })
    .await;
    eventually(async || of_old_authority.connection.is_closed()).await;
}

#[tokio::test]
async fn a_client_certificate_must_be_valid_for_an_allowed_hostname() {
    let (cluster, authority) = mutual_tls_admitting(
        spec(1),
        "--client-cert-allowed-hostname=root.example,10.1.2.3",
    )
    .await;
    for (name, host, admitted) in [
        ("by-address", "10.1.2.3", true),
        ("below", "a.root.example", false),
        // The common name does not count.
        ("root.example", "other.example", false),
    ] {
        authority.issue(name, &[host.into()]);
        assert_eq!(
            connect(&cluster, "ca", Some(name)).await.is_some(),
            admitted,
            "{name}"
        );
    }
}

/// Whether one line of the node's log has all of `parts`.
pub fn has_logged(cluster: &TestCluster, node: usize, parts: &[&str]) -> bool {
    let log = fs::read_to_string(cluster.log_path(node)).unwrap();
    log.lines()
        .any(|line| parts.iter().all(|part| line.contains(part)))
}

/// The flags for a peer that shows the certificate `name`, and trusts "ca".
pub fn peer_files(cluster: &TestCluster, name: &str) -> Vec<OsString> {
    let files = [
        ("peer-cert-file", &*format!("{name}.pem")),
        ("peer-key-file", &*format!("{name}.key")),
        ("peer-trusted-ca-file", "ca.pem"),
    ];
    file_flags(cluster, &files)
}

fn peer_ip(cluster: &TestCluster, node: usize) -> String {
    cluster
        .peer_url(node)
        .split(['/', ':'])
        .nth(3)
        .unwrap()
        .to_owned()
}

/// Where the nodes listen for peers, and where they dial from.
pub fn peer_hosts(cluster: &TestCluster) -> Vec<String> {
    let listening = cluster.nodes().map(|node| peer_ip(cluster, node));
    listening.chain(["127.0.0.1".into()]).collect()
}

/// Starts `node` with https peer URLs and `flags`.
pub fn start_peer(cluster: &mut TestCluster, node: usize, flags: Vec<OsString>) {
    let url = |node| cluster.peer_url(node).replace("http:", "https:");
    let members: Vec<_> = cluster
        .nodes()
        .map(|node| format!("{}={}", cluster.name(node), url(node)))
        .collect();
    let urls = [
        format!("--listen-peer-urls={}", url(node)),
        format!("--initial-advertise-peer-urls={}", url(node)),
        format!("--initial-cluster={}", members.join(",")),
    ];
    *cluster.extra_flags_mut() = flags.into_iter().chain(urls.map(Into::into)).collect();
    cluster.restart(node).unwrap();
}

#[tokio::test]
async fn a_clients_certificate_from_the_same_authority_does_not_open_the_peer_port() {
    // Connections within 127.0.0.0/8 come from localhost.
    only_peers_get_in("localhost", &[], &[]).await;
}

#[tokio::test]
async fn an_allowed_hostname_takes_the_place_of_a_peers_address() {
    let flags = ["--peer-cert-allowed-hostname=peer.example".into()];
    only_peers_get_in("peer.example", &["localhost".into()], &flags).await;
}

/// Nodes whose certificate names `peer_host` form a cluster, which keeps out one that dials with
/// a certificate for `client_hosts`.
async fn only_peers_get_in(peer_host: &str, client_hosts: &[String], flags: &[OsString]) {
    let mut cluster = TestCluster::stopped(spec(3));
    let authority = Authority::new(cluster.dir(), "ca");
    let host = |node| peer_ip(&cluster, node);
    authority.issue("peer", &[host(0), host(1), host(2), peer_host.into()]);
    authority.issue("client", client_hosts);
    let proper = [&peer_files(&cluster, "peer"), flags].concat();
    for node in cluster.nodes() {
        start_peer(&mut cluster, node, proper.clone());
    }
    cluster.client_of(&[0]).put("key", "value").await.unwrap();

    let as_client = file_flags(
        &cluster,
        &[
            ("peer-client-cert-file", "client.pem"),
            ("peer-client-key-file", "client.key"),
        ],
    );
    start_peer(&mut cluster, 2, [proper.clone(), as_client].concat());
    eventually(async || cluster.log_tail(0).contains("certificate")).await;

    // That node could still be dialled, and show a peer's certificate then. This one has none.
    let only_client = file_flags(
        &cluster,
        &[
            ("peer-cert-file", "client.pem"),
            ("peer-key-file", "client.key"),
        ],
    );
    start_peer(&mut cluster, 2, [proper.clone(), only_client].concat());
    cluster
        .wait_until_listening(crate::support::PATIENCE)
        .unwrap();
    assert_eq!(get(cluster.client_address(2), "/readyz").await.0, 503);

    start_peer(&mut cluster, 2, proper);
    assert!(cluster.client_of(&[2]).get("key").await.unwrap().is_some());
}

#[tokio::test]
async fn a_node_says_what_is_wrong_with_its_own_certificate() {
    let mut cluster = TestCluster::stopped(Spec {
        client_tls: true,
        ..spec(1)
    });
    let authority = Authority::new(cluster.dir(), "ca");
    authority.issue("other", &[]);
    authority.issue_expired("old");
    for (key, complaint) in [
        ("other.key", "old.pem: is not the certificate of"),
        ("old.key", "certificate is not valid now"),
    ] {
        *cluster.extra_flags_mut() =
            file_flags(&cluster, &[("cert-file", "old.pem"), ("key-file", key)]);
        cluster.restart(0).unwrap();
        eventually(async || cluster.log_tail(0).contains(complaint)).await;
    }
}

#[tokio::test]
async fn peers_can_encrypt_without_any_files() {
    let mut cluster = TestCluster::stopped(spec(3));
    for node in cluster.nodes() {
        start_peer(&mut cluster, node, vec!["--peer-auto-tls".into()]);
    }
    cluster.client().put("key", "value").await.unwrap();
}

#[tokio::test]
async fn a_plain_cluster_moves_to_certificates_and_leaves_out_a_member_that_has_none() {
    let mut cluster = TestCluster::start(5).await;
    cluster.client().put("key", "value").await.unwrap();
    Authority::new(cluster.dir(), "ca").issue("peer", &peer_hosts(&cluster));
    for node in cluster.nodes() {
        cluster.terminate(node).unwrap();
    }
    cluster.restart(4).unwrap();
    let flags = peer_files(&cluster, "peer");
    (0..4).for_each(|node| start_peer(&mut cluster, node, flags.clone()));
    cluster.wait_for(0).await;
    cluster
        .client_of(&[0])
        .put("secret", "value")
        .await
        .unwrap();
    assert_eq!(get(cluster.client_address(4), "/readyz").await.0, 503);

    cluster.terminate(4).unwrap();
    start_peer(&mut cluster, 4, flags);
    cluster.wait_for(4).await;
    for node in cluster.nodes() {
        let url = cluster.peer_url(node).replace("http:", "https:");
        cluster.run(&["member", "update", &cluster.name(node), "--peer-urls", &url]);
    }
    assert!(cluster.client_of(&[4]).get("key").await.unwrap().is_some());
}

/// Judged by order, not by time. A paused node is sent a wave of handshakes and then one call, and
/// the call's reply says how many of the handshakes were still to be done.
#[tokio::test]
async fn a_call_does_not_wait_for_a_wave_of_handshakes_that_came_before_it() {
    const WAVE: u64 = 200;
    // One core means one shard, which the call must share with the wave.
    let one_shard = Spec {
        cores: vec![allowed_cores().unwrap()[..1].to_vec()],
        ..spec(1)
    };
    let (cluster, _) = mutual_tls_admitting(one_shard, "--client-cert-allowed-cn=root").await;
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    let ask = || root.open(Method::Status, &json!({})).unwrap();
    let others = async |mut reply: Replies| {
        let status = reply.next().await.unwrap();
        let connections = status["node"]["connections"].as_str().unwrap();
        connections.parse::<u64>().unwrap() - 1
    };
    eventually(async || others(ask()).await == 0).await;
    let dial = |_| TcpStream::connect(cluster.client_address(0)).unwrap();
    let mut wave: Vec<_> = (0..WAVE).map(dial).collect();
    eventually(async || others(ask()).await == WAVE).await;

    let mut config = Arc::unwrap_or_clone(tls_files(&cluster, "ca", None).load().unwrap());
    // The handshake fails as soon as the node starts on it, which ends the connection.
    config.alpn_protocols = vec![b"unknown".to_vec()];
    let name = cluster.client_address(0).ip().into();
    let (mut client, mut hello) = (
        tokio_rustls::rustls::ClientConnection::new(config.into(), name).unwrap(),
        Vec::new(),
    );
    client.write_tls(&mut hello).unwrap();

    cluster.pause(0).unwrap();
    for socket in &mut wave {
        socket.write_all(&hello).unwrap();
    }
    let reply = ask();
    // This thread sends the call before it can wake again.
    tokio::time::sleep(Duration::from_millis(100)).await;
    cluster.resume(0).unwrap();
    let still_waiting = others(reply).await;
    assert!(still_waiting > WAVE / 2, "only {still_waiting} waited");
    eventually(async || others(ask()).await == 0).await;
}

#[tokio::test]
async fn a_starting_node_answers_probes_in_tls_and_keeps_grpc_waiting() {
    let mut cluster = TestCluster::stopped(Spec {
        client_tls: true,
        ..spec(2)
    });
    Authority::new(cluster.dir(), "ca").issue("server", &client_hosts(&cluster));
    let files = [("cert-file", "server.pem"), ("key-file", "server.key")];
    *cluster.extra_flags_mut() = file_flags(&cluster, &files);
    cluster.restart(0).unwrap();
    cluster.wait_until_listening(PATIENCE).unwrap();
    let (address, mut roots) = (cluster.client_address(0), RootCertStore::empty());
    let authority = CertificateDer::from_pem_file(cluster.dir().join("ca.pem"));
    roots.add(authority.unwrap()).unwrap();
    let dial = |protocols: &[&str]| {
        let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots.clone());
        let mut config = config.with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|name| (*name).into()).collect();
        tokio::spawn(async move {
            let stream = tokio::net::TcpStream::connect(address).await.unwrap();
            let connector = TlsConnector::from(Arc::new(config));
            connector
                .connect(address.ip().into(), stream)
                .await
                .unwrap()
        })
    };

    let grpc = dial(&["h2"]);
    for protocols in [&[][..], &["h2", "http/1.1"]] {
        let (mut probe, mut page) = (soon(dial(protocols)).await.unwrap(), String::new());
        let request = b"GET /livez HTTP/1.1\r\nHost: node\r\n\r\n";
        probe.write_all(request).await.unwrap();
        soon(probe.read_to_string(&mut page)).await.unwrap();
        assert!(page.starts_with("HTTP/1.1 200"), "{page}");
    }
    assert!(!grpc.is_finished());
    cluster.restart(1).unwrap();
    let secured = soon(grpc).await.unwrap();
    assert_eq!(secured.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
}
