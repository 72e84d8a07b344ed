//! Peers over mutual TLS.

use std::{
    io::{self, Write},
    net::TcpStream,
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use prost::Message;
use rcgen::CertifiedKey;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, StreamOwned,
    pki_types::PrivateKeyDer, server::WebPkiClientVerifier,
};
use tidewater_node::{
    BackupHeader, Fatal, Founding, Node, NodeConfig, PeerTls,
    decoders::{of_message, read_message},
    machine::{Identity, Request, takeover::TakeoverOptions},
    take_over,
};
use tidewater_state::State;
use tidewater_storage::{Disk, MemDisk};
use tidewater_wire::{Generation, NodeId};
use tokio::time::sleep;

use crate::{membership::joiner, support::*};

/// One certificate for every node of this process, which is its own authority.
fn shared_certificate() -> PeerTls {
    let [only] = certificates();
    only
}

/// Self-signed certificates for this process's address, of which each trusts all.
fn certificates<const N: usize>() -> [PeerTls; N] {
    certificates_for([None; N])
}

/// The same, but for these other hosts.
fn certificates_for<const N: usize>(hosts: [Option<&str>; N]) -> [PeerTls; N] {
    let url = fresh_url();
    let host = url.split(['/', ':']).nth(3).unwrap();
    let all = std::array::from_fn(|number| {
        let host = hosts[number].unwrap_or(host);
        let mut params = rcgen::CertificateParams::new([host.to_owned()]).unwrap();
        (params.distinguished_name).push(rcgen::DnType::CommonName, number.to_string());
        let signing_key = rcgen::KeyPair::generate().unwrap();
        let cert = params.self_signed(&signing_key).unwrap();
        CertifiedKey { cert, signing_key }
    });
    let mut roots = RootCertStore::empty();
    for made in &all {
        roots.add(made.cert.der().clone()).unwrap();
    }
    all.map(|made| peer_tls(made, roots.clone()))
}

fn peer_tls(made: CertifiedKey<rcgen::KeyPair>, roots: RootCertStore) -> PeerTls {
    let chain = vec![made.cert.der().clone()];
    let key = PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone());
    let server =
        ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let server = server
        .unwrap()
        .with_client_cert_verifier(verifier.build().unwrap());
    let client =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots);
    PeerTls {
        server: Arc::new(
            server
                .with_single_cert(chain.clone(), key.clone_key())
                .unwrap(),
        ),
        client: Arc::new(client.with_client_auth_cert(chain, key).unwrap()),
        admits: Arc::new(|_, _| Box::pin(async { Ok(()) })),
        still_trusts: Arc::new(|_| true),
    }
}

fn secure(config: &mut NodeConfig, tls: &PeerTls) {
    let founders = config.initial_cluster.iter_mut().flat_map(|(_, urls)| urls);
    let own = config
        .listen_peer_urls
        .iter_mut()
        .chain(&mut config.advertise_peer_urls);
    founders
        .chain(own)
        .for_each(|url| *url = url.replace("http:", "https:"));
    config.peer_tls = Some(tls.clone());
}

#[tokio::test]
async fn entries_snapshots_and_history_travel_over_tls() {
    let tls = shared_certificate();
    let mut cluster = Cluster::start_with(3, |config| secure(config, &tls)).await;
    cluster.members[2].stop().await;
    cluster.members[2].disk = MemDisk::new();
    cluster.fill("key", 300).await;
    cluster.members[2].start();
    cluster.assert_holds("key", 300).await;
}

#[tokio::test]
async fn a_certificate_that_is_not_a_peers_gets_no_data() {
    let tls = shared_certificate();
    let admits_nobody = PeerTls {
        admits: Arc::new(|_, _| Box::pin(async { Err("not a peer".to_owned()) })),
        ..tls.clone()
    };
    let mut cluster = Cluster::start_with(1, |config| secure(config, &tls)).await;
    put(cluster.node(0), "secret").await;
    let mut replica = Member::new("replica");
    replica.config.replica_of = cluster.members[0].urls();
    secure(&mut replica.config, &tls);
    replica.start();
    eventually("the replica has the key", || {
        replica.node().state().get(b"secret").is_some()
    })
    .await;

    cluster.members[0].stop().await;
    cluster.members[0].config.peer_tls = Some(admits_nobody);
    cluster.members[0].start();
    put(cluster.node(0), "later").await;
    eventually("the replica gives up", || {
        !replica.node().status().health.serving
    })
    .await;
    assert!(replica.node().state().get(b"later").is_none());
}

#[tokio::test]
async fn no_takeover_runs_beside_a_voter_that_refuses_the_callers_address() {
    assert_no_takeover_beside_a_voter_that(|| Box::pin(async { Err("not a peer".to_owned()) }))
        .await;
}

#[tokio::test]
async fn no_takeover_runs_beside_a_voter_whose_name_server_is_silent() {
    assert_no_takeover_beside_a_voter_that(|| Box::pin(std::future::pending())).await;
}

type Admission = Pin<Box<dyn Future<Output = Result<(), String>> + Send>>;

async fn assert_no_takeover_beside_a_voter_that(admits: fn() -> Admission) {
    let tls = shared_certificate();
    let mut cluster = Cluster::start_with(1, |config| secure(config, &tls)).await;
    put(cluster.node(0), "key").await;
    let replica = start_replica(&cluster, &tls);
    eventually("it serves", || replica.node().status().health.serving).await;
    let voter = &mut cluster.members[0];
    voter.stop().await;
    voter.config.peer_tls = Some(PeerTls {
        admits: Arc::new(move |_, _| admits()),
        ..tls.clone()
    });
    voter.start();
    put(voter.node(), "later").await;

    let options = TakeoverOptions {
        survivors: replica.urls(),
        is_rehearsal: Some(false),
        ..TakeoverOptions::default()
    };
    let command = std::thread::spawn(|| take_over(options, Some(tls), PATIENCE / 6, |_| ()));
    let refusal = command.join().unwrap().unwrap_err().to_string();
    assert!(refusal.contains("one end rejects the other"), "{refusal}");
}

/// Two members, a stopped third that has been removed, and the certificate that only it had.
async fn after_a_removal() -> (Cluster, Member, PeerTls) {
    let [common, own] = certificates();
    after_the_removal_of(common, own).await
}

async fn after_the_removal_of(common: PeerTls, own: PeerTls) -> (Cluster, Member, PeerTls) {
    after_the_removal_from(3, common, own).await
}

async fn after_the_removal_from(
    size: usize,
    common: PeerTls,
    own: PeerTls,
) -> (Cluster, Member, PeerTls) {
    let adjust = |it: &mut NodeConfig| secure(it, if it.name == "n2" { &own } else { &common });
    let mut cluster = Cluster::start_with(size, adjust).await;
    let is_at_n2 = |it: &tidewater_wire::pb::Member| it.peer_ur_ls == cluster.members[2].urls();
    let id = NodeId(
        cluster
            .node(0)
            .members()
            .into_iter()
            .find(is_at_n2)
            .unwrap()
            .id,
    );
    let leaf = own
        .client
        .client_auth_cert_resolver
        .resolve(&[], &[])
        .unwrap();
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &leaf.cert[0]);
    let others = cluster
        .node(0)
        .members()
        .into_iter()
        .map(|it| NodeId(it.id));
    let others = others.filter(|it| *it != id).collect();
    eventually("every certificate is recorded", || {
        (cluster.node(0).state().certificates()).bars(digest.as_ref(), &others)
    })
    .await;
    let mut removed = cluster.members.remove(2);
    removed.stop().await;
    let started = Instant::now();
    while cluster.node(0).members().len() == size {
        assert!(started.elapsed() < PATIENCE, "it cannot be removed");
        _ = cluster.node(0).remove_member(id).await;
        sleep(Duration::from_millis(20)).await;
    }
    // A peer port learns of the removal before its node answers a later write.
    cluster.converge().await;
    for node in cluster.running() {
        put(node, "secret").await;
    }
    (cluster, removed, own)
}

#[tokio::test]
async fn a_restore_with_a_removed_members_certificate_stops_the_old_cluster() {
    let (old, _, own) = after_a_removal().await;
    assert_a_restore_stops(&old, &own).await;
}

#[tokio::test]
async fn a_successor_stops_old_members_whose_certificates_it_rejects() {
    let tls = shared_certificate();
    let old = Cluster::start_with(2, |config| secure(config, &tls)).await;
    let mut trusts_others = ClientConfig::clone(&shared_certificate().client);
    trusts_others.client_auth_cert_resolver = tls.client.client_auth_cert_resolver.clone();
    let client = Arc::new(trusts_others);
    assert_a_restore_stops(&old, &PeerTls { client, ..tls }).await;
}

#[tokio::test]
async fn a_successor_with_certificates_stops_old_members_that_have_none() {
    assert_a_restore_stops(&Cluster::start(2).await, &shared_certificate()).await;
}

async fn assert_a_restore_stops(old: &Cluster, own: &PeerTls) {
    let mut config = Member::new("successor").config;
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    config.data_dir = folder.path().join("data");
    config.runtime_dir = folder.path().into();
    secure(&mut config, own);
    let cluster = old.node(0).cluster_id();
    let backup = BackupHeader {
        cluster,
        generation: Generation::of(cluster, None),
        taken_at: SystemTime::now(),
        position: None,
    };
    let mut state = State::default();
    state.set_peer_urls(old.members.iter().flat_map(Member::urls).collect());
    let epoch = backup.taken_at.duration_since(UNIX_EPOCH).unwrap();
    Founding::begin(&config, 1)
        .and_then(|it| it.succeeding(&backup, &state, epoch, false, false))
        .and_then(|it| it.finish(State::default(), |_| Ok(())))
        .unwrap();

    let _successor = Node::start(config).unwrap();
    for member in &old.members {
        assert!(matches!(*member.failure().await, Fatal::Superseded(_)));
    }
}

/// Calls the member as a stranger, and says why each of the encoded `requests` is declined.
fn refusals<const N: usize>(
    member: &Member,
    tls: &PeerTls,
    requests: [&[u8]; N],
) -> io::Result<[Option<String>; N]> {
    /// A running stranger's greeting, for calls.
    #[derive(Message)]
    struct Hello {
        #[prost(uint32, tag = "1")]
        version: u32,
        #[prost(fixed64, tag = "3")]
        from: u64,
        #[prost(int32, tag = "5")]
        lane: i32,
        #[prost(bytes = "vec", tag = "7")]
        names: Vec<u8>,
    }
    /// What a welcome and a response have in common.
    #[derive(Message)]
    struct Verdict {
        #[prost(string, optional, tag = "2")]
        refusal: Option<String>,
    }

    let address = member.urls()[0].replace("https://", "");
    let host = address.split(':').next().unwrap().to_owned();
    let tls = ClientConnection::new(tls.client.clone(), host.try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(address)?);
    let mut refusal_of = |frame: &[u8]| {
        stream.write_all(frame)?;
        read_message::<Verdict>(&mut stream, 1 << 20).map(|it| it.refusal)
    };
    let hello = Hello {
        version: 1,
        from: 1,
        lane: 2,
        // Field 4 is the newest format that it knows.
        names: vec![0x20, tidewater_node::FORMAT],
    };
    assert_eq!(refusal_of(&of_message(&hello))?, None);
    Ok(requests.map(|it| refusal_of(&of_message(&Request::decode(it).unwrap())).unwrap()))
}

#[tokio::test]
async fn a_removed_members_certificate_gets_a_description_but_no_snapshot() {
    let (cluster, _, own) = after_a_removal().await;
    let [describe, snapshot] =
        refusals(&cluster.members[0], &own, [&[0x0a, 0], &[0x10, 0]]).unwrap();
    assert_eq!(describe, None);
    let refusal = snapshot.unwrap();
    assert!(refusal.contains("a removed member's"), "{refusal}");
}

#[tokio::test]
async fn a_pledged_survivor_lends_history_but_not_to_a_removed_members_certificate() {
    let [common, own] = certificates();
    let (mut cluster, _, own) = after_the_removal_from(4, common.clone(), own).await;
    cluster.fill("key", 100).await;
    cluster.converge().await;
    let [founder, lender, lost] = &mut cluster.members[..] else {
        unreachable!("three are left");
    };
    // The lender must have synced every revision, and the founder has one more entry that takes none.
    let commit_without = async |absent: &mut Member| {
        absent.stop().await;
        let started = Instant::now();
        while run(founder.node(), grant_op(0, 60)).await.is_err() {
            assert!(started.elapsed() < PATIENCE, "nothing commits");
            sleep(Duration::from_millis(20)).await;
        }
    };
    commit_without(lost).await;
    lost.start();
    eventually("it serves", || lost.node().status().health.serving).await;
    commit_without(lender).await;
    lost.stop().await;
    founder.stop().await;
    let segments = founder.disk.folder("history").unwrap();
    (segments.list().unwrap().iter()).for_each(|file| segments.remove(file).unwrap());
    let original = std::mem::replace(&mut lender.disk, MemDisk::new());
    copy_files(&original, "", &lender.disk, "");
    let lineage = (Identity::load(&original.disk()).unwrap().unwrap())
        .membership
        .lineage;

    founder.start();
    let joining = lender.begin();
    let options = TakeoverOptions {
        survivors: [founder.urls(), lender.urls()].concat(),
        is_rehearsal: Some(false),
        ..TakeoverOptions::default()
    };
    let tls = Some(common.clone());
    let command = std::thread::spawn(|| take_over(options, tls, PATIENCE, |_| ()));
    // The lender stays pledged until the founder is started again.
    assert!(matches!(
        *founder.failure().await,
        Fatal::PledgedToTakeover(_)
    ));
    // Field 4 asks for a span of history, which here is revision 2.
    let span = [
        &[0x22, 13, 0x08, 1, 0x10, 2, 0x19],
        &lineage.to_le_bytes()[..],
    ]
    .concat();
    // The removed member asks first each time, so it also asks while the lender reads its folders.
    eventually("it lends", || {
        assert!(!matches!(refusals(lender, &own, [&span]), Ok([None])));
        matches!(refusals(lender, &common, [&span]), Ok([None]))
    })
    .await;
    let [refusal] = refusals(lender, &own, [&span]).unwrap().map(Option::unwrap);
    assert!(refusal.contains("a removed member's"), "{refusal}");

    founder.stop().await;
    founder.start();
    lender.node = Some(joining.join().unwrap().unwrap());
    command.join().unwrap().unwrap();
    assert_eq!(founder.node().history().gaps(), []);
    assert!(founder.node().history().oldest().0 <= 1);
}

#[tokio::test]
async fn a_removed_member_is_refused_on_an_empty_folder_instead_of_waiting() {
    let (_cluster, mut removed, _) = after_a_removal().await;
    removed.disk = MemDisk::new();
    let starting = removed.begin();
    eventually("it gives up", || starting.is_finished()).await;
    let refusal = starting.join().unwrap().err().unwrap().to_string();
    assert!(refusal.contains("has no member with"), "{refusal}");
}

fn start_replica(cluster: &Cluster, own: &PeerTls) -> Member {
    let mut replica = Member::new("replica");
    replica.config.replica_of = cluster.members[0].urls();
    secure(&mut replica.config, own);
    replica.start();
    replica
}

async fn assert_replica_gets_no_data(cluster: &Cluster, own: &PeerTls) {
    let mut replica = start_replica(cluster, own);
    sleep(Duration::from_secs(2)).await;
    assert!(replica.node().state().get(b"secret").is_none());
    replica.stop().await;
}

#[tokio::test]
async fn a_member_that_is_added_at_another_host_lifts_no_bar() {
    let (cluster, _, own) = after_a_removal().await;
    let started = Instant::now();
    while cluster.node(0).members().len() < 3 {
        assert!(started.elapsed() < PATIENCE, "it cannot be added");
        let urls = vec!["https://127.0.0.1:1".into()];
        _ = cluster.node(0).add_member(urls, true).await;
        sleep(Duration::from_millis(20)).await;
    }
    assert_replica_gets_no_data(&cluster, &own).await;
}

#[tokio::test]
async fn a_member_that_is_added_at_the_same_host_lifts_the_bar_for_no_replica() {
    let (cluster, removed, own) = after_a_removal().await;
    let started = Instant::now();
    while cluster.node(0).members().len() < 3 {
        assert!(started.elapsed() < PATIENCE, "it cannot be added");
        _ = cluster.node(0).add_member(removed.urls(), true).await;
        sleep(Duration::from_millis(20)).await;
    }
    assert_replica_gets_no_data(&cluster, &own).await;
}

#[tokio::test]
async fn a_removed_members_certificate_gets_no_data_until_it_is_a_members_again() {
    let (cluster, mut removed, own) = after_a_removal().await;
    assert_replica_gets_no_data(&cluster, &own).await;

    removed.start();
    assert!(matches!(*removed.failure().await, Fatal::Removed(_)));

    assert_a_member_joins_with(&cluster, &own).await;
}

#[tokio::test]
async fn a_member_joins_again_with_a_certificate_that_is_only_for_dialling() {
    let [common, dialling] = certificates_for([None, Some("outward.test")]);
    let own = PeerTls {
        client: dialling.client,
        ..common.clone()
    };
    let (cluster, _, own) = after_the_removal_of(common, own).await;
    // So that it needs a snapshot, for which it must dial.
    while cluster.running().any(|it| it.status().trimmed.0 == 0) {
        put(cluster.node(0), "filler").await;
    }
    assert_a_member_joins_with(&cluster, &own).await;
}

async fn assert_a_member_joins_with(cluster: &Cluster, own: &PeerTls) {
    let mut newcomer = joiner(cluster, "newcomer");
    secure(&mut newcomer.config, own);
    put(cluster.node(0), "key").await;
    let started = Instant::now();
    while cluster.node(0).members().len() < 3 {
        assert!(started.elapsed() < PATIENCE, "it cannot be added");
        _ = cluster.node(0).add_member(newcomer.urls(), true).await;
        sleep(Duration::from_millis(20)).await;
    }
    newcomer.start();
    let has_key = || newcomer.node().state().get(b"key").is_some();
    eventually("the newcomer has the key", has_key).await;
}

#[tokio::test]
async fn entries_larger_than_a_sockets_buffer_arrive_whole() {
    for tls in [None, Some(shared_certificate())] {
        let adjust = |config: &mut NodeConfig| tls.iter().for_each(|tls| secure(config, tls));
        let cluster = Cluster::start_with(3, adjust).await;
        let follower = cluster.node((cluster.leader().await + 1) % 3);
        let large_put = |n: u8| {
            tidewater_state::Op::Put(tidewater_wire::pb::PutRequest {
                key: vec![b'k', n].into(),
                value: vec![n; 1 << 20].into(),
                ..Default::default()
            })
        };
        follower
            .write(proposal((0..8).map(large_put)))
            .await
            .unwrap();
        cluster.converge().await;
        assert!(cluster.running().all(|node| node.state().key_count() == 8));
    }
}

#[tokio::test]
async fn a_replica_with_a_barred_certificate_logs_why_it_gets_no_data() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let warnings = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN);
    warnings.with_writer(Arc::new(log.reopen().unwrap())).init();
    let (cluster, _, own) = after_a_removal().await;
    let _replica = start_replica(&cluster, &own);
    eventually("it says why", || {
        let text = std::fs::read(&log).unwrap();
        (String::from_utf8_lossy(&text).lines())
            .any(|it| it.contains("cannot connect") && it.contains("a removed member's"))
    })
    .await;
}
