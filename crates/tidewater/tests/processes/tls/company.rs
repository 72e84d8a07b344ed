//! Certificates as company authorities issue them work in every role. The rules themselves are
//! compared with Go's in crates/x509/tests/go_oracle.rs.

use std::sync::{Arc, Mutex};

use rcgen::{
    BasicConstraints, CertificateParams, CustomExtension, DnType, DnValue, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, NameConstraints, SanType, date_time_ymd,
};
use tidewater_client::wire::{Method, errors};
use tokio::net::TcpStream;
use tokio_rustls::{
    TlsConnector,
    rustls::{SignatureScheme, client::ResolvesClientCert, sign::CertifiedKey},
};

use super::{
    client_hosts, connect, has_logged, mutual_tls, peer_files, peer_hosts, start_peer, tls_files,
};
use crate::{
    calls::under,
    certificates::{Authority, named},
    support::{TestCluster, eventually, spec},
};

/// A critical `certificatePolicies` that lists `anyPolicy`.
fn critical_policies() -> CustomExtension {
    let any_policy = vec![0x30, 8, 0x30, 6, 6, 4, 0x55, 29, 32, 0];
    let mut extension = CustomExtension::from_oid_content(&[2, 5, 29, 32], any_policy);
    extension.set_criticality(true);
    extension
}

/// Writes `ca.pem`: an authority that may issue email addresses only at corp.test.
fn company_authority(cluster: &TestCluster) -> Authority {
    let mut params = Authority::params("company");
    params.custom_extensions.push(critical_policies());
    params.name_constraints = Some(NameConstraints {
        permitted_subtrees: vec![GeneralSubtree::Rfc822Name("corp.test".into())],
        excluded_subtrees: Vec::new(),
    });
    Authority::of(cluster.dir(), "ca", params)
}

fn company_leaf(name: &str, hosts: &[String], email: &str) -> CertificateParams {
    let mut params = named(name, hosts);
    let wide_name = DnValue::BmpString(name.try_into().unwrap());
    params
        .distinguished_name
        .push(DnType::CommonName, wide_name);
    params
        .subject_alt_names
        .push(SanType::Rfc822Name(email.try_into().unwrap()));
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::Any];
    params.custom_extensions.push(critical_policies());
    params
}

#[tokio::test]
async fn a_node_and_its_clients_accept_each_others_company_certificates() {
    let (cluster, _) = mutual_tls().await;
    let authority = company_authority(&cluster);
    for name in ["server", "root", "owner"] {
        authority.sign(
            name,
            &company_leaf(name, &client_hosts(&cluster), "a@corp.test"),
        );
    }
    eventually(async || connect(&cluster, "ca", Some("root")).await.is_some()).await;
    let root = connect(&cluster, "ca", Some("root")).await.unwrap();
    root.secure(&["owner"]).await;
    let owner = connect(&cluster, "ca", Some("owner")).await.unwrap();
    owner.ok(Method::Range, under("owner")).await;
    let trespass = owner.call(Method::Range, under("root")).await;
    assert_eq!(trespass, Err(errors::PERMISSION_DENIED));

    authority.sign("intruder", &company_leaf("intruder", &[], "a@other.test"));
    assert!(connect(&cluster, "ca", Some("intruder")).await.is_none());
    eventually(async || has_logged(&cluster, 0, &["name constraints", "a@other.test"])).await;

    authority.revoke(&["owner"]);
    eventually(async || connect(&cluster, "ca", Some("owner")).await.is_none()).await;
    assert!(connect(&cluster, "ca", Some("root")).await.is_some());
}

#[tokio::test]
async fn peers_accept_each_others_company_certificates() {
    let mut cluster = TestCluster::stopped(spec(3));
    let leaf = company_leaf("peer", &peer_hosts(&cluster), "a@corp.test");
    company_authority(&cluster).sign("peer", &leaf);
    for node in cluster.nodes() {
        let flags = peer_files(&cluster, "peer");
        start_peer(&mut cluster, node, flags);
    }
    for node in cluster.nodes() {
        cluster.wait_for(node).await;
    }
}

#[tokio::test]
async fn the_client_does_not_trust_an_expired_authority() {
    let (cluster, _) = mutual_tls().await;
    let mut params = Authority::params("old-ca");
    params.not_after = date_time_ymd(2021, 1, 1);
    Authority::of(cluster.dir(), "old-ca", params).issue("server", &client_hosts(&cluster));
    // Trusting the node's own certificate shows that the node has loaded it.
    eventually(async || connect(&cluster, "server", Some("root")).await.is_some()).await;
    assert!(connect(&cluster, "old-ca", Some("root")).await.is_none());
}

/// Java and browsers choose among several certificates by these names.
#[tokio::test]
async fn a_node_tells_clients_which_authorities_it_trusts_now() {
    let (cluster, _) = mutual_tls().await;
    Authority::of(cluster.dir(), "ca", Authority::params("payments authority"));
    let hints = Arc::new(Hints::default());
    let mut config = Arc::unwrap_or_clone(tls_files(&cluster, "server", None).load().unwrap());
    config.client_auth_cert_resolver = hints.clone();
    let (connector, address) = (
        TlsConnector::from(Arc::new(config)),
        cluster.client_address(0),
    );
    eventually(async || {
        let socket = TcpStream::connect(address).await.unwrap();
        _ = connector.connect(address.ip().into(), socket).await;
        hints.0.lock().unwrap().contains("payments authority")
    })
    .await;
}

/// Notes the issuers' names in a server's request for a certificate, and shows none.
#[derive(Debug, Default)]
struct Hints(Mutex<String>);

impl ResolvesClientCert for Hints {
    fn resolve(&self, names: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        *self.0.lock().unwrap() = String::from_utf8_lossy(&names.concat()).into();
        None
    }

    fn has_certs(&self) -> bool {
        true
    }
}
