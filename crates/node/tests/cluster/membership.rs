//! Nodes that come and go.

use std::{
    net::TcpStream,
    time::{Duration, Instant},
};

use prometheus_client::registry::Registry;
use tidewater_node::{
    Fatal, Node, NodeConfig, Role, StartError,
    machine::{self, Disks},
};
use tidewater_storage::MemDisk;
use tidewater_wire::errors;

use crate::support::*;

/// A new node with the flags that `etcdctl member add` prints.
pub fn joiner(cluster: &Cluster, name: &str) -> Member {
    let mut member = Member::new(name);
    let all = cluster.members.iter().chain([&member]);
    member.config.initial_cluster = all
        .map(|one| (one.config.name.clone(), one.urls()))
        .collect();
    member.config.cluster_state_existing = true;
    member
}

#[tokio::test]
async fn a_cluster_grows_from_one_node_and_outlives_it() {
    let mut cluster = Cluster::start(1).await;
    put(cluster.node(0), "early").await;
    for (name, learner) in [("second", false), ("third", true)] {
        let mut member = joiner(&cluster, name);
        assert!(matches!(
            member.try_start().err(),
            Some(StartError::NotAMember { .. })
        ));
        let id = cluster
            .node(0)
            .add_member(member.urls(), learner)
            .await
            .unwrap();
        member.start();
        assert_eq!(member.node().id(), id);
        cluster.members.push(member);
        cluster.fill(name, 150).await;
        cluster.assert_holds(name, 150).await;
    }
    assert_eq!(cluster.node(2).status().health.role, Role::Learner);
    cluster
        .node(1)
        .promote_member(cluster.node(2).id())
        .await
        .unwrap();
    cluster.converge().await;
    let mut names: Vec<_> = cluster
        .node(2)
        .members()
        .into_iter()
        .map(|member| member.name)
        .collect();
    names.sort();
    assert_eq!(names, ["n0", "second", "third"]);

    cluster
        .node(0)
        .remove_member(cluster.node(0).id())
        .await
        .unwrap();
    assert!(matches!(
        *cluster.members[0].failure().await,
        Fatal::Removed(_)
    ));
    cluster.members[0].stop().await;
    put(cluster.node(2), "late").await;
    assert_eq!(cluster.node(2).members().len(), 2);
}

#[tokio::test]
async fn the_wiped_first_node_of_a_grown_cluster_founds_no_second_one() {
    let mut cluster = Cluster::start(1).await;
    for name in ["second", "third"] {
        add(&mut cluster, name).await;
    }
    cluster.fill("key", 150).await;
    cluster.members[0].stop().await;
    cluster.members[0].disk = MemDisk::new();
    cluster.members[0].start();
    assert_eq!(cluster.node(0).cluster_id(), cluster.node(1).cluster_id());
    cluster.assert_holds("key", 150).await;
}

async fn grown_to_three_and_first_wiped() -> (Member, Cluster) {
    let mut cluster = Cluster::start(1).await;
    for name in ["second", "third"] {
        add(&mut cluster, name).await;
    }
    let mut first = cluster.members.remove(0);
    first.stop().await;
    first.disk = MemDisk::new();
    (first, cluster)
}

#[tokio::test]
async fn a_wiped_first_node_that_founded_again_unheard_stops_when_its_cluster_returns() {
    let (mut first, mut cluster) = grown_to_three_and_first_wiped().await;
    for member in &mut cluster.members {
        member.stop().await;
    }
    first.start();
    put(first.node(), "stray").await;

    cluster.start_all();
    // Their identity files may still name the first as the only voter, now a stranger.
    tokio::select! {
        _ = cluster.leader() => {}
        fatal = cluster.node(0).failed() => panic!("{fatal}"),
    }
    assert!(matches!(*first.failure().await, Fatal::Diverged));
    first.stop().await;
    let again = first.try_start().err();
    assert!(matches!(again, Some(StartError::Fatal(Fatal::Diverged))));
    let kept = machine::salvage(Disks::new(first.disk.disk()).unwrap()).unwrap();
    assert!(kept.state.get(b"stray").is_some());

    first.disk = MemDisk::new();
    first.start();
    assert_eq!(first.node().cluster_id(), cluster.node(0).cluster_id());
}

#[tokio::test]
async fn a_lone_node_goes_on_when_another_cluster_adds_its_address_by_mistake() {
    let (lone, other) = (Cluster::start(1).await, Cluster::start(1).await);
    let urls = lone.members[0].urls();
    other.node(0).add_member(urls, true).await.unwrap();
    let stopped = tokio::time::timeout(Duration::from_secs(2), lone.node(0).failed());
    assert!(stopped.await.is_err());
}

#[tokio::test]
async fn a_wiped_first_node_waits_for_members_that_dial_it_and_do_not_answer() {
    let (first, mut cluster) = grown_to_three_and_first_wiped().await;
    for member in &mut cluster.members {
        member.stop().await;
        member.config.listen_peer_urls = vec![fresh_url()];
        member.start();
    }
    let starting = first.assert_waits().await;

    for member in &mut cluster.members {
        member.stop().await;
        member.config.listen_peer_urls = member.urls();
        member.start();
    }
    let first = starting.join().unwrap().unwrap();
    assert_eq!(first.cluster_id(), cluster.node(0).cluster_id());
}

#[tokio::test]
async fn a_caller_that_says_nothing_hides_no_member_from_a_wiped_first_node() {
    let (first, cluster) = grown_to_three_and_first_wiped().await;
    let address = first.urls()[0].replace("http://", "");
    let starting = first.begin();
    let _silent = std::iter::repeat_with(|| TcpStream::connect(&address))
        .take_while(|_| !starting.is_finished())
        .find_map(Result::ok);
    let first = starting.join().unwrap().unwrap();
    assert_eq!(first.cluster_id(), cluster.node(0).cluster_id());
}

async fn add(cluster: &mut Cluster, name: &str) {
    let mut member = joiner(cluster, name);
    member.config.cluster_token = cluster.members[0].config.cluster_token.clone();
    // The last to join may serve before the leader knows that it is sound, or miss a roll call.
    let started = Instant::now();
    while let Err(error) = cluster.node(0).add_member(member.urls(), false).await {
        assert_eq!(error, errors::MEMBER_NOT_ENOUGH_STARTED);
        assert!(started.elapsed() < PATIENCE, "cannot add {name}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    member.start();
    cluster.members.push(member);
    cluster.converge().await;
}

/// Three members. The first is stopped and wiped, and its flags name neither of the others.
async fn with_first_wiped_and_its_peers_replaced(token: &str) -> Cluster {
    let mut cluster = Cluster::start_with(2, |config| config.cluster_token = token.into()).await;
    for name in ["third", "fourth"] {
        add(&mut cluster, name).await;
    }
    let removed = cluster.node(0).remove_member(cluster.node(1).id());
    removed.await.unwrap();
    cluster.members.remove(1).stop().await;
    cluster.fill("key", 150).await;
    cluster.members[0].stop().await;
    cluster.members[0].disk = MemDisk::new();
    cluster
}

/// The flags then no longer give the cluster's id, as those of a member added later never do.
fn name_an_unknown_peer(member: &mut Member) {
    member.config.initial_cluster[1].1 = vec![fresh_url()];
}

#[tokio::test]
async fn a_wiped_founder_rejoins_after_all_that_it_knew_were_replaced() {
    let token = NodeConfig::default().cluster_token;
    let mut cluster = with_first_wiped_and_its_peers_replaced(&token).await;
    cluster.members[0].start();
    cluster.assert_holds("key", 150).await;
}

#[tokio::test]
async fn a_wiped_founder_and_an_emptied_former_member_found_no_second_cluster() {
    let mut cluster = with_first_wiped_and_its_peers_replaced("ours").await;
    let mut former = Member::new("former");
    former.config = cluster.members[0].config.clone();
    let (name, urls) = former.config.initial_cluster[1].clone();
    former.config.name = name;
    former.config.listen_peer_urls = urls.clone();
    former.config.advertise_peer_urls = urls;
    former.begin();
    cluster.members[0].start();
    cluster.assert_holds("key", 150).await;
}

#[tokio::test]
async fn a_wiped_joiner_rejoins_after_all_that_it_knew_were_replaced() {
    let mut cluster = with_first_wiped_and_its_peers_replaced("ours").await;
    cluster.members[0].config.cluster_state_existing = true;
    name_an_unknown_peer(&mut cluster.members[0]);
    cluster.members[0].start();
    cluster.assert_holds("key", 150).await;
}

#[tokio::test]
async fn a_cluster_that_dials_a_recycled_address_captures_no_founder() {
    let mut cluster = with_first_wiped_and_its_peers_replaced("shared").await;
    let mut stranger = cluster.members.remove(0);
    name_an_unknown_peer(&mut stranger);
    stranger.assert_waits().await;
}

#[tokio::test]
async fn a_cluster_that_dials_a_recycled_address_captures_no_joiner() {
    let default = NodeConfig::default().cluster_token;
    let attempt = async |theirs, ours: &str| {
        let mut cluster = with_first_wiped_and_its_peers_replaced(theirs).await;
        let mut stranger = cluster.members.remove(0);
        name_an_unknown_peer(&mut stranger);
        stranger.config.cluster_state_existing = true;
        stranger.config.cluster_token = ours.into();
        let started = tokio::task::spawn_blocking(move || stranger.try_start().err());
        let error = started.await.unwrap();
        assert!(matches!(error, Some(StartError::NoCluster { .. })));
    };
    tokio::join!(attempt("theirs", "ours"), attempt(&default, &default));
}

#[tokio::test]
async fn bad_changes_are_refused() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node(0);
    let no_port = vec!["http://example".to_owned()];
    assert_eq!(
        node.add_member(no_port, false).await,
        Err(errors::MEMBER_BAD_URLS)
    );
    assert_eq!(
        node.add_member(cluster.members[1].urls(), true).await,
        Err(errors::PEER_URL_EXISTS)
    );
    assert_eq!(
        node.promote_member(node.id()).await,
        Err(errors::MEMBER_NOT_LEARNER)
    );
    assert_eq!(node.members().len(), 3);
}

#[tokio::test]
async fn a_member_moves_to_a_new_address() {
    let mut cluster = Cluster::start(3).await;
    let urls = vec![fresh_url()];
    cluster
        .node(0)
        .update_member(cluster.node(2).id(), urls.clone())
        .await
        .unwrap();
    let member = &mut cluster.members[2];
    member.stop().await;
    (
        member.config.listen_peer_urls,
        member.config.advertise_peer_urls,
    ) = (urls.clone(), urls);
    cluster.fill("key", 150).await;
    cluster.members[2].start();
    cluster.assert_holds("key", 150).await;
}

#[tokio::test]
async fn leadership_moves_on_request() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.leader().await;
    let (leader, other) = (cluster.node(leader), cluster.node((leader + 1) % 3));
    assert_eq!(other.move_leader(other.id()).await, Err(errors::NOT_LEADER));
    leader.move_leader(other.id()).await.unwrap();
    assert_eq!(other.status().health.role, Role::Leader);
}

#[tokio::test]
async fn a_node_of_another_cluster_is_kept_out() {
    let mut cluster = Cluster::start(3).await;
    let mut stranger = cluster.members.remove(2);
    stranger.stop().await;
    stranger.disk = MemDisk::new();
    stranger.config.cluster_token = "another".into();
    stranger.assert_waits().await;
    cluster.fill("key", 150).await;
}

#[tokio::test]
async fn a_replica_serves_and_outlives_its_source() {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("key", 150).await;
    let mut replica = Member::new("replica");
    replica.config.replica_of = cluster.members[0].urls();
    replica.start();
    let mut second = Member::new("replica of a replica");
    second.config.replica_of = replica.urls();
    second.start();
    cluster.members.extend([replica, second]);
    cluster.assert_holds("key", 150).await;
    assert_eq!(cluster.node(3).status().health.role, Role::Replica);
    assert_eq!(cluster.node(3).members().len(), 3);

    cluster.members[0].stop().await;
    put(cluster.node(4), "through a replica").await;
    put(cluster.node(1), "through a member").await;
    cluster.node(3).confirm().await.unwrap();
    assert!(cluster.node(3).state().get(b"through a member").is_some());
}

fn peers_in_metrics(node: &Node) -> usize {
    let (mut registry, mut text) = (Registry::default(), String::new());
    node.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    text.matches("etcd_network_peer_sent_bytes_total{").count()
}

#[tokio::test]
async fn replicas_that_are_gone_are_forgotten() {
    let cluster = Cluster::start(1).await;
    let mut first = Member::new("first");
    first.config.replica_of = cluster.members[0].urls();
    let mut second = Member::new("second");
    second.config.replica_of = first.urls();
    // Trying each dead source for five of these would take longer than a write may.
    second.config.heartbeat = Duration::from_millis(250);
    second.config.election_timeout = Duration::from_millis(2500);
    for life in 0..10 {
        first.disk = MemDisk::new();
        first.start();
        if life == 0 {
            second.start();
        }
        eventually("the second connects to the first", || {
            peers_in_metrics(first.node()) >= 2
        })
        .await;
        put(second.node(), "before").await;
        first.stop().await;
        put(second.node(), "after").await;
    }
    for node in [cluster.node(0), second.node()] {
        eventually("one peer is left", || peers_in_metrics(node) == 1).await;
    }
}

#[tokio::test]
async fn a_voter_is_not_moved_while_another_does_not_answer_at_its_url() {
    let cluster = Cluster::start(3).await;
    let (first, second, via) = (cluster.node(0).id(), cluster.node(1).id(), cluster.node(2));
    let update = async |id, urls: Vec<String>| {
        let started = Instant::now();
        // A member may miss a roll call.
        while let Err(error) = via.update_member(id, urls.clone()).await {
            assert!(started.elapsed() < PATIENCE, "{error}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    update(first, vec![fresh_url()]).await;
    eventually("it is reported", || via.status().undialled == [first]).await;
    let refusal = via
        .update_member(second, vec![fresh_url()])
        .await
        .unwrap_err();
    assert!(
        refusal.message.contains("too few voters would answer"),
        "{refusal}"
    );

    update(first, cluster.members[0].urls()).await;
    eventually("it is dialled", || via.status().undialled.is_empty()).await;
    update(second, vec![fresh_url()]).await;
}
