//! An error or an exit code never denies a write that was applied, and a late write undoes nothing.

use std::{fs::File, io::pipe, time::Duration};

use tidewater_client::{
    Condition, Error, LeaseId, Operation, Plan, RegistrationState, Txn,
    wire::{Method, errors},
};

use super::gate::{Fault, Gate};
use crate::support::*;

#[tokio::test]
async fn steps_whose_replies_are_lost_have_an_unknown_outcome() {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::open_to(&cluster).await;
    let client = gate.client().with_timeout(Duration::from_secs(2));
    let session = soon(client.wait_for_session(LONG_TTL)).await.unwrap();
    let grant = soon(session.lock("l")).await.unwrap();
    for method in [Method::DeleteRange, Method::LeaseRevoke] {
        gate.spoil(method, Fault::Mute);
    }
    for outcome in [grant.release().await, session.close().await] {
        let is_unknown = matches!(outcome, Err(Error::OutcomeUnknown(_)));
        assert!(is_unknown, "{outcome:?}");
    }

    // The rejection of a later attempt does not speak for the first.
    let (client, known) = (gate.client(), gate.calls_of(Method::Txn));
    gate.spoil(Method::Txn, Fault::Fail(errors::LEADER_CHANGED));
    let (outcome, ()) = tokio::join!(client.register("api", "one", "", LONG_TTL), async {
        gate.called_again(Method::Txn, known).await;
        gate.spoil(Method::Txn, Fault::Fail(errors::NO_SPACE));
    });
    assert_eq!(
        outcome.unwrap_err(),
        Error::OutcomeUnknown(errors::NO_SPACE)
    );
}

#[tokio::test]
async fn a_registration_that_lands_late_does_not_undo_its_replacement() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let client = gate.client();
    gate.spoil(Method::Txn, Fault::Late(errors::LEADER_CHANGED));
    let (older, ()) = tokio::join!(client.register("api", "one", "old", LONG_TTL), async {
        gate.called_again(Method::Txn, 0).await;
        gate.mend(Method::Txn);
    });
    let older = older.unwrap();
    let newer = direct.register("api", "one", "new", LONG_TTL).await;
    gate.land_late_calls().await;
    assert_eq!(direct.get(older.key()).await.unwrap().unwrap().value, "new");
    assert_eq!(newer.unwrap().state(), RegistrationState::Listed);
}

#[tokio::test]
async fn a_sweep_spares_a_key_that_the_program_has_put_again() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let client = gate.client();
    let registration = client.register("api", "one", "up", LONG_TTL).await.unwrap();
    let (session, key) = (registration.session().unwrap(), registration.key().clone());
    let is_gone = async |key: &[u8]| direct.get(key).await.unwrap().is_none();
    let put = Txn::new().then(Operation::put_leased(&key, "up", session.id()));

    // Neither a put in a branch that is not taken, nor an update, calls anything off.
    gate.spoil(Method::LeaseTimeToLive, Fault::Late(errors::NO_SPACE));
    drop(registration);
    let if_free = Operation::txn(put.clone().when(Condition::absent(&key)));
    client.txn(Txn::new().then(if_free)).await.unwrap();
    let update = put.clone().when(Condition::leased_to(&key, session.id()));
    assert!(client.txn(update).await.unwrap().succeeded);
    gate.mend(Method::LeaseTimeToLive);
    eventually(async || is_gone(&key).await).await;

    // The claim of a lock whose first reply is lost keeps the sweeps going.
    let known = gate.calls_of(Method::Txn);
    gate.spoil(Method::Txn, Fault::Fail(errors::LEADER_CHANGED));
    let (grant, ()) = tokio::join!(soon(session.lock("l")), async {
        gate.called_again(Method::Txn, known + 1).await;
        gate.mend(Method::Txn);
    });
    drop(grant.unwrap());
    client.txn(put).await.unwrap();
    let known = gate.calls_of(Method::LeaseTimeToLive);
    gate.called_again(Method::LeaseTimeToLive, known + 1).await;
    assert!(!is_gone(&key).await);
}

#[tokio::test]
async fn a_deletion_that_lands_late_does_not_undo_a_put() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let client = gate.client();
    let registration = client.register("api", "one", "up", LONG_TTL).await.unwrap();
    let (session, key) = (registration.session().unwrap(), registration.key().clone());
    gate.spoil(Method::Txn, Fault::LateDeletion(errors::LEADER_CHANGED));
    drop(registration);
    eventually(async || gate.has_late_calls()).await;

    session.put(&key, "draining").await.unwrap();
    gate.land_late_calls().await;
    assert_eq!(direct.get(&key).await.unwrap().unwrap().value, "draining");
}

#[tokio::test]
async fn a_late_deletion_of_leave_spares_what_the_drain_has_put() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let plan = Plan::new(LONG_TTL).key("own", "up").only_given_endpoints();
    let client = gate.client();
    let joined = soon(client.join(plan)).await.unwrap();
    let lease = LeaseId(direct.get("own").await.unwrap().unwrap().lease);
    gate.spoil(Method::LeaseTimeToLive, Fault::Late(errors::NO_SPACE));
    gate.spoil(Method::Txn, Fault::LateDeletion(errors::NO_SPACE));
    let drain = async {
        gate.mend(Method::Txn);
        let put = Operation::put_leased("own", "draining", lease);
        client.txn(Txn::new().then(put)).await.unwrap();
        gate.land_late_calls_of(Method::Txn).await;
        assert_eq!(direct.get("own").await.unwrap().unwrap().value, "draining");
    };
    joined.leave(drain).await.unwrap();
}

#[tokio::test]
async fn an_update_does_not_keep_a_leaving_instance_listed() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let plan = Plan::new(LONG_TTL).key("own", "up").only_given_endpoints();
    let joined = soon(gate.client().join(plan)).await.unwrap();
    let lease = LeaseId(direct.get("own").await.unwrap().unwrap().lease);
    // Only the deletion of `leave` itself is left, unless a busy machine keeps it from being sent.
    gate.spoil(Method::LeaseTimeToLive, Fault::Late(errors::NO_SPACE));
    gate.spoil(Method::Txn, Fault::LateDeletion(errors::LEADER_CHANGED));
    let drain = async {
        let update = Operation::put_leased("own", "busy", lease);
        direct.txn(Txn::new().then(update)).await.unwrap();
        if gate.land_late_calls_of(Method::Txn).await > 0 {
            assert_eq!(direct.get("own").await, Ok(None));
        }
    };
    joined.leave(drain).await.unwrap();
}

#[tokio::test]
async fn a_command_whose_output_fails_keeps_its_exit_code() {
    let cluster = TestCluster::start(1).await;
    let full = || File::create("/dev/full").unwrap();
    for (write, after) in [(&["put", "k", "v"][..], 0), (&["del", "k"], 3)] {
        succeed(cluster.tidewater(write).stdout(full()));
        let (_, unread) = pipe().unwrap();
        fail(cluster.tidewater(&["get", "k"]).stderr(unread), after);
    }
    let mut fenced = cluster.tidewater(&["put", "k", "v", "--fence=1:l/gone"]);
    fail(fenced.stderr(full()), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_whose_first_reply_is_lost_succeeds() {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::open_to(&cluster).await;
    let session = cluster.client().session(LONG_TTL).await.unwrap();
    gate.spoil(Method::LeaseRevoke, Fault::Fail(errors::LEADER_CHANGED));
    let lease = session.id().to_string();
    let mut revoke = tidewater(["revoke", &lease, "--timeout=60s"]);
    revoke.env("TIDEWATER_ENDPOINTS", &gate.endpoint);
    let revoke = Background::start(revoke);
    gate.called_again(Method::LeaseRevoke, 0).await;
    gate.mend(Method::LeaseRevoke);
    assert_eq!(revoke.finish(), Some(0));
    fail(&mut cluster.tidewater(&["revoke", &lease]), 1);
}

#[tokio::test]
async fn a_sweep_spares_a_key_that_another_client_creates_later() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let client = gate.client().with_timeout(LONG_TTL);
    let registration = soon(client.register("api", "one", "up", LONG_TTL))
        .await
        .unwrap();
    let (session, key) = (registration.session().unwrap(), registration.key().clone());
    drop(registration);
    eventually(async || direct.get(&key).await.unwrap().is_none()).await;

    let put = Operation::put_leased(&key, "draining", session.id());
    direct.txn(Txn::new().then(put)).await.unwrap();
    let known = gate.calls_of(Method::LeaseTimeToLive);
    gate.called_again(Method::LeaseTimeToLive, known + 1).await;
    assert!(direct.get(&key).await.unwrap().is_some());
}

#[tokio::test]
async fn leave_deletes_without_a_read_and_goes_on_through_an_outage() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let plan = Plan::new(LONG_TTL).key("own", "up").only_given_endpoints();
    let joined = soon(gate.client().join(plan)).await.unwrap();
    // No sweep finds a key, as if updates overtook each of them.
    gate.spoil(Method::LeaseTimeToLive, Fault::Late(errors::NO_SPACE));
    gate.spoil(Method::Txn, Fault::Late(errors::NO_SPACE));
    let drain = async {
        gate.mend(Method::Txn);
        eventually(async || direct.get("own").await.unwrap().is_none()).await;
    };
    joined.leave(drain).await.unwrap();
}

#[tokio::test]
async fn the_first_call_of_leave_deletes_the_keys() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    let plan = Plan::new(LONG_TTL).key("own", "up").only_given_endpoints();
    let joined = soon(gate.client().join(plan)).await.unwrap();
    gate.spoil(Method::Txn, Fault::Mute);
    let drain = eventually(async || direct.get("own").await.unwrap().is_none());
    joined.leave(drain).await.unwrap();
}
