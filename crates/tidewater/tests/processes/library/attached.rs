//! `join` on nodes that have the Attach call, which etcd lacks.

use std::time::Duration;

use tidewater_client::{
    Plan, RegistrationState,
    wire::{Method, errors},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use super::{
    gate::{Fault, Gate},
    joining::{client_behind, join, plan, shows, topic},
    queue_reaches,
};
use crate::{calls::Caller, support::*};

#[tokio::test]
async fn with_attach_one_round_trip_makes_an_instance_ready_and_one_stream_does_the_rest() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::with_attach(&cluster).await, cluster.client());
    direct.put("topic/3/k", "v").await.unwrap();
    let client = client_behind(&gate);
    let (joined, ()) = tokio::join!(join(&client, plan("a")), gate.pass(&[(Method::Attach, 1)]));
    let grant = soon(joined.campaign("e")).await.unwrap();
    assert_eq!(joined.state(), RegistrationState::Listed);
    assert_eq!(joined.view(&topic(3)).unwrap().entries().len(), 1);
    assert_eq!(joined.service("api").unwrap().instances().len(), 1);

    direct.put("topic/4/k", "v").await.unwrap();
    shows(&mut joined.view(&topic(4)).unwrap(), &["topic/4/k"]).await;
    direct.delete(prefix("e/")).await.unwrap();
    soon(grant.gone()).await;
    let methods = [
        Method::Attach,
        Method::Watch,
        Method::LeaseKeepAlive,
        Method::Txn,
    ];
    assert_eq!(methods.map(|method| gate.calls_of(method)), [1, 0, 0, 0]);
}

#[tokio::test]
async fn a_join_whose_answer_is_lost_leaves_no_candidate_ahead_of_its_repeat() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::with_attach(&cluster).await, cluster.client());
    let client = client_behind(&gate);
    let (joined, ()) = tokio::join!(join(&client, plan("a")), async {
        queue_reaches(&direct, "e", 1).await;
        gate.open(Some(errors::LEADER_CHANGED));
        gate.called_again(Method::Attach, 1).await;
        gate.open_for_good();
    });
    let grant = soon(joined.campaign("e")).await.unwrap();
    assert!(grant.is_held());
    let (lease, all) = (
        joined.session().unwrap().id(),
        direct.list(prefix("")).await,
    );
    let leases = Vec::from_iter(all.unwrap().entries.iter().map(|entry| entry.lease));
    assert_eq!(leases, [lease.0; 4]);
    let granted = Caller::at(&cluster, 0).await;
    let granted = granted.ok(Method::LeaseLeases, serde_json::json!({})).await;
    assert_eq!(granted["leases"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_join_that_lands_after_its_repeat_does_nothing_even_once_the_instance_has_left() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::with_attach(&cluster).await, cluster.client());
    gate.open_for_good();
    gate.spoil(Method::Attach, Fault::Late(errors::LEADER_CHANGED));
    let client = client_behind(&gate);
    let (joined, ()) = tokio::join!(join(&client, plan("a")), async {
        eventually(async || gate.has_late_calls()).await;
        gate.mend(Method::Attach);
    });
    let lease = joined.session().unwrap().id();
    drop(joined);
    let revocation = serde_json::json!({"ID": lease.0.to_string()});
    let caller = Caller::at(&cluster, 0).await;
    // The client may have revoked it already.
    drop(caller.call(Method::LeaseRevoke, revocation).await);
    let rejections = gate.rejections_of_late_calls().await;
    assert!(rejections[0].message.contains("or a later one"));
    assert_eq!(direct.list(prefix("")).await.unwrap().entries, []);
}

#[tokio::test]
async fn a_join_that_lands_after_a_start_without_attach_takes_no_leadership_and_its_keys_return() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::with_attach(&cluster).await, cluster.client());
    gate.open_for_good();
    gate.spoil(Method::Attach, Fault::Late(errors::LEADER_CHANGED));
    let client = client_behind(&gate);
    let (joined, ()) = tokio::join!(join(&client, plan("a")), async {
        // That is when it gives up on the call.
        gate.called_again(Method::LeaseGrant, 0).await;
        gate.mend(Method::Attach);
    });
    let grant = soon(joined.campaign("e")).await.unwrap();
    gate.land_late_calls().await;
    grant.put("k", "v").await.unwrap();
    let lease = joined.session().unwrap().id();
    eventually(async || {
        let all = direct.list(prefix("")).await.unwrap().entries;
        all.iter().filter(|entry| entry.lease == lease.0).count() == 4
    })
    .await;
    // Its lease outlasts the test.
    queue_reaches(&direct, "e", 1).await;
    assert!(grant.is_held());
}

#[tokio::test]
async fn an_instance_that_leaves_before_the_cluster_is_back_never_stands() {
    let mut cluster = TestCluster::start(1).await;
    let path = cluster.dir().join("views");
    let with_file = || plan("a").view_file(&path, Duration::from_secs(3600));
    let warming = join(&cluster.client(), with_file().standby()).await;
    soon(warming.leave(async {})).await.unwrap();
    cluster.kill(0).unwrap();
    let client = cluster.client();
    let left = join(&client, with_file()).await;
    soon(left.leave(async {})).await.unwrap();

    cluster.start_all().await;
    // It takes the stream that the other would have.
    let next = join(&client, plan("b")).await;
    let _grant = soon(next.campaign("e")).await.unwrap();
    let all = client.list(prefix("")).await.unwrap();
    assert_eq!(all.revision.0, 2, "only one join was made");
}

#[tokio::test]
async fn an_instance_changes_paths_as_its_nodes_do() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let joined = join(&gate.client(), plan("a")).await;
    let mut view = joined.view(&topic(0)).unwrap();
    let grant = soon(joined.campaign("e")).await.unwrap();
    for has_attach in [true, false, true] {
        // Only the one path can bring the change.
        match has_attach {
            true => gate.spoil(Method::Watch, Fault::Mute),
            false => gate.mend(Method::Watch),
        }
        gate.restart(has_attach);
        direct.delete(topic(0)).await.unwrap();
        let key = format!("topic/0/{has_attach}");
        direct.put(&key, "").await.unwrap();
        shows(&mut view, &[&key]).await;
        direct.put("topic/0/z", "").await.unwrap();
        shows(&mut view, &[&key, "topic/0/z"]).await;
    }
    grant.put("k", "v").await.unwrap();
}

#[tokio::test]
async fn a_session_that_is_held_up_behind_its_views_takes_a_stream_of_its_own() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::with_attach(&cluster).await, cluster.client());
    gate.open_for_good();
    gate.spoil(Method::Attach, Fault::FallSilent);
    let client = gate.client();
    let plan = Plan::new(Duration::from_secs(8)).only_given_endpoints();
    let _joined = join(&client, plan.follow(topic(0))).await;
    // These bytes stand for those of an update that never ends.
    direct.put("long", vec![0; 50_000]).await.unwrap();
    eventually(async || {
        client.get("long").await.unwrap();
        gate.calls_of(Method::LeaseKeepAlive) > 0
    })
    .await;
}

#[tokio::test]
async fn a_long_update_on_a_narrow_link_is_not_given_up() {
    let cluster = TestCluster::start(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = client_at([format!("http://{}", listener.local_addr().unwrap())]);
    // Only one connection is ever served, at 50 KB a second.
    let relay = async {
        let (mut near, _) = listener.accept().await.ok()?;
        let mut far = TcpStream::connect(cluster.client_address(0)).await.ok()?;
        let ((mut requests, mut to_client), (mut replies, mut to_node)) =
            (near.split(), far.split());
        let trickle = async {
            let mut piece = [0; 5000];
            while let Ok(length @ 1..) = replies.read(&mut piece).await {
                to_client.write_all(&piece[..length]).await.ok()?;
                sleep(Duration::from_millis(100)).await;
            }
            Some(())
        };
        tokio::select! {
            ended = trickle => ended,
            _ = copy(&mut requests, &mut to_node) => None,
        }
    };
    let follow = async {
        let plan = Plan::new(LONG_TTL).follow(topic(0)).standby();
        let joined = join(&client, plan.only_given_endpoints()).await;
        let direct = cluster.client();
        direct.put("topic/0/k", vec![0; 850_000]).await.unwrap();
        shows(&mut joined.view(&topic(0)).unwrap(), &["topic/0/k"]).await;
    };
    tokio::select! {
        () = follow => {}
        _ = relay => panic!("the client has hung up"),
    }
}
