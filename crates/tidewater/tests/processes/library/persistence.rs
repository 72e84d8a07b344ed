//! Nothing that passes, and nothing that a program forgets, leaves a lock or an instance stuck.

use std::{pin::pin, thread, time::Duration};

use tidewater_client::{
    Error, Operation, Plan, RegistrationState, Session, Txn,
    wire::{Method, errors},
};

use super::{
    gate::{Fault, Gate},
    joining::shows,
    queue_reaches, revoke,
};
use crate::support::*;

/// Rejects the calls of `method` until the client has tried twice.
async fn reject_twice(gate: &Gate, method: Method, trigger: impl Future<Output = ()>) {
    gate.spoil(method, Fault::Late(errors::NO_SPACE));
    let known = gate.calls_of(method);
    tokio::join!(trigger, async {
        gate.called_again(method, known + 1).await;
        gate.mend(method);
    });
}

#[tokio::test]
async fn an_instance_outlasts_rejections_of_its_keys_and_its_views() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let client = gate.client().with_stale_after(Duration::from_secs(3));
    let plan = Plan::new(LONG_TTL).key("own", "").follow(prefix("k"));
    let joined = soon(client.join(plan.standby().only_given_endpoints()))
        .await
        .unwrap();
    let register = async { soon(joined.register()).await.unwrap() };
    reject_twice(&gate, Method::Txn, register).await;

    let delete = async { _ = direct.delete(prefix("own")).await.unwrap() };
    reject_twice(&gate, Method::Txn, delete).await;
    eventually(async || direct.get("own").await.unwrap().is_some()).await;
    eventually(async || joined.state() == RegistrationState::Listed).await;

    reject_twice(&gate, Method::Range, async {}).await;
    direct.put("k", "v").await.unwrap();
    shows(&mut joined.view(&prefix("k")).unwrap(), &["k"]).await;
}

#[tokio::test]
async fn what_is_dropped_is_given_up_though_its_session_lives() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let registration = client.register("api", "one", "", LONG_TTL).await.unwrap();
    let session = registration.session().unwrap();
    let grant = session.lock("l").await.unwrap();
    thread::spawn(move || drop(grant)).join().unwrap();
    queue_reaches(&client, "l", 0).await;
    let key = registration.key().clone();
    drop(registration);
    eventually(async || client.get(&key).await.unwrap().is_none()).await;
    session.put("still", "alive").await.unwrap();
}

#[tokio::test]
async fn a_campaign_that_is_not_polled_does_not_keep_a_new_session_from_others() {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::open_to(&cluster).await;
    let plan = Plan::new(Duration::from_secs(12))
        .elect("a", "")
        .elect("b", "");
    let joined = soon(gate.client().join(plan.only_given_endpoints()))
        .await
        .unwrap();
    let first = joined.session().unwrap();
    revoke(&cluster.client(), &first).await;
    soon(first.lost()).await;

    gate.spoil(Method::LeaseGrant, Fault::Late(errors::LEADER_CHANGED));
    let (mut parked, known) = (
        pin!(joined.campaign("a")),
        gate.calls_of(Method::LeaseGrant),
    );
    tokio::select! {
        won = &mut parked => panic!("{won:?}"),
        () = gate.called_again(Method::LeaseGrant, known) => gate.mend(Method::LeaseGrant),
    }
    drop(soon(joined.campaign("b")).await.unwrap());
}

#[tokio::test]
async fn a_waiter_is_told_when_the_key_ahead_loses_its_lease() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let holder = direct.session(LONG_TTL).await.unwrap();
    let grant = holder.lock("l").await.unwrap();
    let key = grant.fence().key.clone();
    let waiter = gate.client().session(LONG_TTL).await.unwrap();
    let (outcome, ()) = tokio::join!(soon(waiter.lock("l")), async {
        gate.called_again(Method::Watch, 0).await;
        direct.put(&key, "by hand").await.unwrap();
    });
    assert_eq!(outcome.unwrap_err(), Error::PlainKey { key });
}

#[tokio::test]
async fn two_keys_of_one_revision_do_not_both_win() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let one = client.session(LONG_TTL).await.unwrap();
    let other = client.session(LONG_TTL).await.unwrap();
    let first_claim = |session: &Session| {
        Operation::put_leased(format!("l/{}-0", session.id()), "", session.id())
    };
    let both = Txn::new().then(first_claim(&one)).then(first_claim(&other));
    client.txn(both).await.unwrap();
    assert!(one.try_lock("l").await.unwrap().is_none());
    assert!(other.try_lock("l").await.unwrap().is_some());
}
