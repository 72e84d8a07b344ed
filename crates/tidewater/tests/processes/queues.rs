//! The Lock and Election calls, as a client that does not queue for itself uses them.

use bytes::Bytes;
use tidewater_client::{
    Client, LeaseId, Session,
    transport::{Metadata, Receiver},
    wire::{Method, electionpb, errors, frame, lockpb},
};

use crate::support::{LONG_TTL, TestCluster, eventually, soon};

const NAME: &str = "line";

async fn start(cluster: &TestCluster, node: usize, method: Method, request: Bytes) -> Receiver {
    let connection = cluster.connection(node).await;
    connection
        .request(method, request, &Metadata::default())
        .unwrap()
}

async fn lock(cluster: &TestCluster, node: usize, lease: LeaseId) -> Receiver {
    let request = lockpb::LockRequest {
        name: NAME.into(),
        lease: lease.0,
    };
    start(cluster, node, Method::Lock, frame::encode(&request)).await
}

async fn granted(mut call: Receiver) -> lockpb::LockResponse {
    soon(call.next()).await.unwrap().unwrap()
}

async fn sessions<const N: usize>(client: &Client) -> [Session; N] {
    let all = futures_util::future::try_join_all([(); N].map(|()| client.session(LONG_TTL)));
    all.await.unwrap().try_into().ok().unwrap()
}

async fn line_reaches(client: &Client, length: usize) {
    eventually(async || client.contenders(NAME).await.unwrap().len() == length).await;
}

#[tokio::test]
async fn a_waiter_whose_lease_ends_fails_at_once_and_the_next_gets_a_larger_token() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.client();
    let [first, lapsing, last] = sessions(&client).await;
    let held = granted(lock(&cluster, 0, first.id()).await).await;
    let mut lapsed = lock(&cluster, 1, lapsing.id()).await;
    line_reaches(&client, 2).await;
    let waiting = lock(&cluster, 2, last.id()).await;
    line_reaches(&client, 3).await;

    lapsing.close().await.unwrap();
    assert_eq!(soon(lapsed.next_raw()).await, Err(errors::SESSION_EXPIRED));

    let unlock = lockpb::UnlockRequest { key: held.key };
    let _: lockpb::UnlockResponse = client.write(Method::Unlock, &unlock).await.unwrap();
    let next = granted(waiting).await;
    assert!(next.fencing_token > held.fencing_token);
    let key = client.get(next.key).await.unwrap().unwrap();
    assert_eq!(key.create_revision, next.fencing_token);
}

#[tokio::test]
async fn a_cancelled_call_leaves_the_line_unless_it_has_been_repeated() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.client();
    let [holder, repeater, quitter] = sessions(&client).await;
    granted(lock(&cluster, 0, holder.id()).await).await;
    let original = lock(&cluster, 0, repeater.id()).await;
    line_reaches(&client, 2).await;
    let place = client.contenders(NAME).await.unwrap().remove(1);
    let quitting = lock(&cluster, 0, quitter.id()).await;
    line_reaches(&client, 3).await;
    let repeat = lock(&cluster, 1, repeater.id()).await;
    eventually(async || {
        client
            .get(place.key.clone())
            .await
            .unwrap()
            .unwrap()
            .version
            == 2
    })
    .await;

    drop((original, quitting));
    line_reaches(&client, 2).await;
    holder.close().await.unwrap();
    assert_eq!(granted(repeat).await.fencing_token, place.create_revision);
}

#[tokio::test]
async fn an_observer_sees_each_value_and_a_former_leader_cannot_proclaim() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let observe = electionpb::LeaderRequest { name: NAME.into() };
    let mut observer = start(&cluster, 0, Method::Observe, frame::encode(&observe)).await;
    let mut observed = async || {
        let response: electionpb::LeaderResponse = soon(observer.next()).await.unwrap().unwrap();
        response.kv.unwrap().value
    };
    let campaign = async |session: &Session, value: &'static str| {
        let request = electionpb::CampaignRequest {
            name: NAME.into(),
            lease: session.id().0,
            value: value.into(),
        };
        let won: electionpb::CampaignResponse =
            client.write(Method::Campaign, &request).await.unwrap();
        won.leader
    };
    let [first, second] = sessions(&client).await;
    let leader = campaign(&first, "one").await;
    let proclaim = async |value: &'static str| {
        let request = electionpb::ProclaimRequest {
            leader: leader.clone(),
            value: value.into(),
        };
        client
            .write::<electionpb::ProclaimResponse>(Method::Proclaim, &request)
            .await
    };
    assert_eq!(observed().await, "one");
    proclaim("two").await.unwrap();
    proclaim("three").await.unwrap();
    let resign = electionpb::ResignRequest {
        leader: leader.clone(),
    };
    let _: electionpb::ResignResponse = client.write(Method::Resign, &resign).await.unwrap();
    campaign(&second, "four").await;
    for value in ["two", "three", "four"] {
        assert_eq!(observed().await, value);
    }
    assert!(
        proclaim("late")
            .await
            .unwrap_err()
            .is(&errors::ELECTION_NOT_LEADER)
    );
}

#[tokio::test]
async fn a_cancelled_repeat_does_not_take_the_lock_from_the_call_that_won() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.client_of(&[0]);
    let [holder, repeater] = sessions(&client).await;
    granted(lock(&cluster, 0, holder.id()).await).await;
    let original = lock(&cluster, 0, repeater.id()).await;
    line_reaches(&client, 2).await;
    let repeat = lock(&cluster, 1, repeater.id()).await;
    let there = cluster.client_of(&[1]);
    eventually(async || there.contenders(NAME).await.unwrap()[1].version == 2).await;

    // The repeat's node learns of the cancellation before it learns of the release.
    cluster.pause(1).unwrap();
    drop(repeat);
    holder.close().await.unwrap();
    let won = granted(original).await;
    cluster.resume(1).unwrap();
    cluster.wait_for(1).await;
    for _ in 0..10 {
        there.put("later", "").await.unwrap();
    }
    assert!(client.get(won.key).await.unwrap().is_some());
}
