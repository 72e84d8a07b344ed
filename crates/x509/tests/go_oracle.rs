//! Repeats the handshakes that `tests/go/cmd/certcases` made in Go, and compares the verdicts.
//!
//! `CERTCASES="-seed 2 -count 100000"` passes other flags to the generator.

use std::{
    collections::BTreeMap,
    env,
    error::Error,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use rustls::{
    ClientConfig, ClientConnection, Connection, DigitallySignedStruct, ServerConfig,
    ServerConnection, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::aws_lc_rs::kx_group,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime},
    sign::{CertifiedKey, SingleCertAndKey},
    time_provider::TimeProvider,
    version::{TLS12, TLS13},
};
use serde::Deserialize;
use tidewater_x509::{Authorities, Certificate};

/// See `testCase` in the generator.
#[derive(Deserialize)]
struct Case {
    name: String,
    agreement: Agreement,
    trusted: Vec<String>,
    chain: Vec<String>,
    key: String,
    host: String,
    tls12: bool,
    time: u64,
    go_error: String,
    common_name: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Agreement {
    Same,
    Stricter,
    NoLooser,
}

#[test]
fn handshakes_end_as_they_do_in_go() {
    let mut generator = Command::new("go")
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/go"))
        .args(["run", "./cmd/certcases"])
        .args(env::var("CERTCASES").unwrap_or_default().split_whitespace())
        .stdout(Stdio::piped())
        .spawn()
        .expect("this test needs Go");
    // For each family of cases, how many were refused and how many accepted.
    let mut verdicts = BTreeMap::<String, [usize; 2]>::new();
    let mut disagreements = 0;
    let lines = BufReader::new(generator.stdout.take().unwrap()).lines();
    for (number, line) in (1..).zip(lines) {
        let case: Case = serde_json::from_str(&line.unwrap()).unwrap();
        let outcome = handshake(&case);
        let ours = outcome.as_ref().ok();
        let theirs = case.go_error.is_empty().then_some(&case.common_name);
        let agrees = match case.agreement {
            Agreement::Same => ours == theirs,
            Agreement::Stricter => ours.is_none() && theirs.is_some(),
            Agreement::NoLooser => ours.is_none() || ours == theirs,
        };
        if !agrees {
            disagreements += 1;
            let Case {
                name,
                host,
                go_error,
                ..
            } = &case;
            println!(
                "line {number}, {name}, host {host:?}: {outcome:?}; Go: {theirs:?} {go_error}"
            );
        }
        let (family, _) = case.name.split_once(':').unwrap();
        verdicts.entry(family.into()).or_default()[usize::from(ours.is_some())] += 1;
    }
    assert!(generator.wait().unwrap().success());
    println!("[refused, accepted]: {verdicts:?}");
    assert_eq!(disagreements, 0);
    // A family whose cases nearly all end alike would agree with Go without testing anything.
    verdicts.remove("difference").unwrap();
    for (family, [refused, accepted]) in verdicts {
        assert!(refused.min(accepted) >= 20, "{family} is one-sided");
    }
}

/// Returns the common name that the verifying end saw.
fn handshake(case: &Case) -> Result<String, Box<dyn Error>> {
    let [mut verifier, mut presenter] = connections(case)?;
    while verifier.is_handshaking() {
        assert!(
            verifier.wants_write() || presenter.wants_write(),
            "the handshake is stuck"
        );
        deliver(&mut verifier, &mut presenter).expect("the presenter accepts anything");
        deliver(&mut presenter, &mut verifier)?;
    }
    let leaf = Certificate::parse(&verifier.peer_certificates().unwrap()[0]).unwrap();
    Ok(leaf.common_name().unwrap_or_default().into())
}

/// Returns the end that verifies the chain, and the end that presents it.
fn connections(case: &Case) -> Result<[Connection; 2], Box<dyn Error>> {
    let decode = |text: &String| BASE64_STANDARD.decode(text).unwrap();
    let certificates =
        |list: &[String]| Vec::from_iter(list.iter().map(decode).map(CertificateDer::from));
    let authorities = Arc::new(Authorities::new(certificates(&case.trusted))?);
    let mut provider = tidewater_x509::provider();
    provider.kx_groups = vec![kx_group::X25519];
    let key = PrivateKeyDer::Pkcs8(decode(&case.key).into());
    let key = provider.key_provider.load_private_key(key).unwrap();
    let own = Arc::new(SingleCertAndKey::from(CertifiedKey::new(
        certificates(&case.chain),
        key,
    )));
    let (provider, clock) = (Arc::new(provider), Arc::new(FixedClock(case.time)));
    let versions = [if case.tls12 { &TLS12 } else { &TLS13 }];
    let client = ClientConfig::builder_with_details(provider.clone(), clock.clone());
    let client = client
        .with_protocol_versions(&versions)
        .unwrap()
        .dangerous();
    let server = ServerConfig::builder_with_details(provider, clock);
    let server = server.with_protocol_versions(&versions).unwrap();
    let dial = |config: ClientConfig, host: &str| {
        let name = host.to_owned().try_into().unwrap();
        Connection::from(ClientConnection::new(config.into(), name).unwrap())
    };
    let accept =
        |config: ServerConfig| Connection::from(ServerConnection::new(config.into()).unwrap());
    if case.host.is_empty() {
        let server = server
            .with_client_cert_verifier(authorities)
            .with_cert_resolver(own.clone());
        let client = client.with_custom_certificate_verifier(Arc::new(AnyServer));
        Ok([
            accept(server),
            dial(client.with_client_cert_resolver(own), "server"),
        ])
    } else {
        let client = client
            .with_custom_certificate_verifier(authorities)
            .with_no_client_auth();
        let server = server.with_no_client_auth().with_cert_resolver(own);
        Ok([dial(client, &case.host), accept(server)])
    }
}

fn deliver(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    let mut unread = &bytes[..];
    while !unread.is_empty() {
        to.read_tls(&mut unread).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

/// Seconds since 1970.
#[derive(Debug)]
struct FixedClock(u64);

impl TimeProvider for FixedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(self.0)))
    }
}

/// Checks nothing, so that only the server's verdict on the client can end a handshake.
#[derive(Debug)]
struct AnyServer;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        tidewater_x509::signature_schemes()
    }
}
