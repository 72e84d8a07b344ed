//! Changing and restarting members while clients carry on.

use std::{process::Command, time::Duration};

use serde_json::json;
use tidewater_client::{
    Client, Error, Revision, WatchOptions,
    wire::{Method, errors, pb},
};
use tidewater_cluster::{Process, Spec};
use tokio::{sync::oneshot, time::sleep};

use crate::{calls::Caller, shortcuts::*, support::*};

async fn members(client: &Client) -> Vec<pb::Member> {
    let request = pb::MemberListRequest { linearizable: true };
    let reply: pb::MemberListResponse = client.read(Method::MemberList, &request).await.unwrap();
    reply.members
}

async fn add(client: &Client, peer_url: String, is_learner: bool) -> Result<u64, Error> {
    let request = pb::MemberAddRequest {
        peer_ur_ls: vec![peer_url],
        is_learner,
    };
    let reply: pb::MemberAddResponse = client.write(Method::MemberAdd, &request).await?;
    Ok(reply.member.unwrap().id)
}

async fn promote(client: &Client, id: u64) -> Result<(), Error> {
    client
        .write(Method::MemberPromote, &pb::MemberPromoteRequest { id })
        .await
}

async fn remove(client: &Client, id: u64) -> Result<(), Error> {
    client
        .write(Method::MemberRemove, &pb::MemberRemoveRequest { id })
        .await
}

/// Starts the only node of `newcomer` as a member of `cluster`.
fn join(cluster: &TestCluster, newcomer: &TestCluster) -> Process {
    let member = |node| format!("{}={}", cluster.name(node), cluster.peer_url(node));
    let others: Vec<_> = cluster.nodes().map(member).collect();
    let everyone = format!("{},new={}", others.join(","), newcomer.peer_url(0));
    let mut command: Command = newcomer.command(0);
    command.args([
        "--name=new",
        "--initial-cluster-state=existing",
        "--initial-cluster",
        &everyone,
    ]);
    command.stderr(std::fs::File::create(newcomer.log_path(0)).unwrap());
    Process::spawn(command, &[]).unwrap()
}

#[tokio::test]
async fn a_dead_member_is_replaced_through_a_learner() {
    let mut cluster = TestCluster::start(3).await;
    let first = cluster.client().put("k", "before").await.unwrap();
    let dead = member_id(&cluster.client_of(&[2])).await;
    cluster.kill(2).unwrap();
    let client = cluster.client_of(&[0]);
    eventually(async || remove(&client, dead).await.is_ok()).await;

    let newcomer = TestCluster::stopped(spec(1));
    let id = add(&client, newcomer.peer_url(0), true).await.unwrap();
    assert!(
        promote(&client, id)
            .await
            .unwrap_err()
            .is(&errors::LEARNER_NOT_READY)
    );
    let status = ["status", "--endpoints", &cluster.client_url(0)];
    let complaint = fail(&mut tidewater(status), 1);
    assert!(complaint.contains("has not started"), "{complaint}");
    let _process = join(&cluster, &newcomer);
    eventually(async || promote(&client, id).await.is_ok()).await;
    let members = members(&client).await;
    assert_eq!(members.len(), 3);
    assert!(
        members
            .iter()
            .all(|member| member.id != dead && !member.is_learner)
    );

    // Now the majority depends on the newcomer.
    cluster.kill(1).unwrap();
    let client = newcomer.client();
    let mut watch = client.watch(prefix("k"), from(first)).await.unwrap();
    client.get("k").await.unwrap();
    let second = client.put("k", "after").await.unwrap();
    assert_eq!(next_revisions(&mut watch, 2).await, [first, second]);
}

#[tokio::test]
async fn a_change_that_would_lose_the_majority_is_refused() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client_of(&[0]);
    let alive = member_id(&cluster.client_of(&[1])).await;
    cluster.kill(2).unwrap();
    client.put("k", "two are left").await.unwrap();
    let unstarted = TestCluster::stopped(spec(1)).peer_url(0);
    let caller = Caller::at(&cluster, 0).await;
    for (method, request) in [
        (Method::MemberAdd, json!({"peerURLs": [unstarted]})),
        (Method::MemberRemove, json!({"ID": alive.to_string()})),
    ] {
        let outcome = caller.call(method, request).await;
        assert_eq!(outcome, Err(errors::MEMBER_NOT_ENOUGH_STARTED));
    }
    assert_eq!(members(&client).await.len(), 3);
    client.put("k", "still writable").await.unwrap();
}

#[tokio::test]
async fn a_member_moves_to_another_address_and_takes_over_as_leader() {
    let mut cluster = TestCluster::start(3).await;
    let (client, mover) = (cluster.client_of(&[0, 1]), cluster.client_of(&[2]));
    let id = member_id(&mover).await;
    let peer_url = TestCluster::stopped(spec(1)).peer_url(0);
    let update = pb::MemberUpdateRequest {
        id,
        peer_ur_ls: vec![peer_url.clone()],
    };
    let () = client.write(Method::MemberUpdate, &update).await.unwrap();
    cluster.terminate(2).unwrap();
    cluster
        .extra_flags_mut()
        .push(format!("--listen-peer-urls={peer_url}").into());
    cluster.restart(2).unwrap();
    cluster.wait_for(2).await;

    let handover = pb::MoveLeaderRequest { target_id: id };
    eventually(async || {
        for node in cluster.nodes() {
            let _: Result<(), _> = cluster
                .client_of(&[node])
                .write(Method::MoveLeader, &handover)
                .await;
        }
        status(&client).await.leader == id
    })
    .await;
    let listed = members(&client)
        .await
        .into_iter()
        .find(|member| member.id == id);
    assert_eq!(listed.unwrap().peer_ur_ls, [peer_url]);
    client.put("k", "v").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarting_every_node_in_turn_loses_no_session_write_or_event() {
    let mut cluster = TestCluster::start(5).await;
    let mut followers = Vec::new();
    for _ in 0..20 {
        let client = cluster.client();
        let session = client.session(Duration::from_secs(8)).await.unwrap();
        session
            .put(format!("alive/{}", session.id()), "")
            .await
            .unwrap();
        followers.push((
            session,
            client
                .watch(prefix("w/"), WatchOptions::default())
                .await
                .unwrap(),
        ));
    }
    let (stop, mut stopped) = oneshot::channel();
    let writer = cluster.client();
    let writes = tokio::spawn(async move {
        let mut written: Vec<Revision> = Vec::new();
        while stopped.try_recv().is_err() {
            // A node that drains finishes what it has taken, so no outcome is unknown.
            written.push(writer.put("w/k", "v").await.unwrap());
            sleep(Duration::from_millis(5)).await;
        }
        written
    });
    for node in cluster.nodes() {
        assert!(cluster.terminate(node).unwrap().success());
        cluster.restart(node).unwrap();
        cluster.wait_for(node).await;
    }
    // A lease whose renewals had stopped would run out in this time.
    sleep(Duration::from_secs(9)).await;
    stop.send(()).unwrap();
    let written = writes.await.unwrap();
    for (_, watch) in &mut followers {
        assert_eq!(next_revisions(watch, written.len()).await, written);
    }
    let alive = cluster.client().list(prefix("alive/")).await.unwrap();
    assert_eq!(alive.entries.len(), followers.len());
}

#[tokio::test]
async fn a_replica_serves_clients_and_shows_in_status() {
    let mut cluster = TestCluster::stopped(Spec {
        replicas: 1,
        ..spec(3)
    });
    cluster.start_all().await;
    let (member, replica) = (cluster.client_of(&[0]), cluster.client_of(&[3]));
    let mut watch = replica
        .watch(prefix("k"), WatchOptions::default())
        .await
        .unwrap();
    let session = replica.session(LONG_TTL).await.unwrap();
    let written = [
        member.put("k", "1").await.unwrap(),
        session.put("k", "2").await.unwrap(),
    ];
    assert_eq!(next_revisions(&mut watch, 2).await, written);

    // A node counts its watches only now and then.
    let row = || json_lines(&cluster.run(&["status", "--json"])).remove(3);
    eventually(async || row()["watches"] == 1).await;
    let shown = ["name", "role", "sessions", "keys"].map(|field| row()[field].to_string());
    assert_eq!(shown, ["\"r1\"", "\"replica\"", "1", "1"]);
}

#[tokio::test]
async fn clients_learn_of_the_replicas_that_are_running_and_the_member_list_leaves_them_out() {
    let mut cluster = TestCluster::stopped(Spec {
        replicas: 1,
        ..spec(1)
    });
    cluster.start_all().await;
    let (voter, replica) = (cluster.client_of(&[0]), cluster.client_of(&[1]));
    let learned = async |client: &Client| -> Vec<_> {
        let endpoints = client.learn_nodes().await.unwrap();
        endpoints.iter().map(ToString::to_string).collect()
    };
    eventually(async || learned(&voter).await == [cluster.client_url(1)]).await;
    eventually(async || learned(&replica).await == [cluster.client_url(0)]).await;
    assert_eq!(members(&voter).await.len(), 1);
    cluster.kill(1).unwrap();
    assert_eq!(member_id(&replica).await, members(&voter).await[0].id);
    eventually(async || learned(&voter).await.is_empty()).await;
}

#[tokio::test]
async fn a_handover_finds_a_leader_whose_first_client_url_is_anothers() {
    let mut cluster = TestCluster::stopped(spec(3));
    for node in cluster.nodes() {
        let urls = [(node + 1) % 3, node].map(|it| cluster.client_url(it));
        let mut command = cluster.command(node);
        command.args(["--advertise-client-urls", &urls.join(",")]);
        cluster.restart_as(node, command).unwrap();
    }
    for node in cluster.nodes() {
        cluster.wait_for(node).await;
    }
    for node in [0, 1] {
        let mut lead = cluster.tidewater(&["member", "lead", &cluster.name(node)]);
        eventually(async || lead.output().unwrap().status.success()).await;
    }
}

#[tokio::test]
async fn a_handover_that_times_out_is_not_reported_as_refused() {
    let cluster = TestCluster::start(3).await;
    cluster.pause(0).unwrap();
    let others = cluster.client_of(&[1, 2]);
    eventually(async || others.put("k", "v").await.is_ok()).await;
    let (paused, endpoint) = (cluster.name(0), cluster.client_url(1));
    // With no leader known, or a new one, it is refused instead.
    let mut lead = tidewater(["member", "lead", &paused, "--endpoints", &endpoint]);
    eventually(async || lead.output().unwrap().status.code() == Some(4)).await;
}
