//! Streams that go silent on a connection that answers, as they do behind a proxy.

use std::time::Duration;

use tidewater_client::{
    Error, GrantState, KeyRange, Plan, WatchOptions,
    wire::{Code, Method, errors},
};

use super::{
    gate::{Fault, Gate, NGINX_STREAMS},
    joining::shows,
    queue_reaches,
};
use crate::support::*;

/// The keys are read this often.
const TTL: Duration = Duration::from_secs(12);

#[tokio::test]
async fn holders_waiters_and_instances_learn_of_their_keys_without_a_watch() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::open_to(&cluster).await, cluster.client());
    gate.spoil(Method::Watch, Fault::Mute);
    let (client, rival) = (gate.client(), direct.session(LONG_TTL).await.unwrap());
    let listed = client.register("api", "one", "", TTL).await.unwrap();
    let session = listed.session().unwrap();
    let kept = session.lock("kept").await.unwrap();
    let taken = session.lock("taken").await.unwrap();
    let ahead = rival.lock("awaited").await.unwrap();
    let (awaited, ()) = tokio::join!(soon(session.lock("awaited")), async {
        gate.called_again(Method::Watch, 3).await;
        queue_reaches(&direct, "awaited", 2).await;
        ahead.release().await.unwrap();
        for key in [&taken.fence().key, listed.key()] {
            direct.delete(KeyRange::Key(key.clone())).await.unwrap();
        }
    });
    let _awaited = awaited.unwrap();
    soon(taken.gone()).await;
    eventually(async || direct.get(listed.key()).await.unwrap().is_some()).await;
    assert_ne!(kept.state(), GrantState::Gone);
}

#[tokio::test]
async fn renewals_alone_do_not_keep_a_grant_held() {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::like_nginx(&cluster).await;
    let session = gate.client().session(Duration::from_secs(8)).await.unwrap();
    let grant = session.lock("l").await.unwrap();
    gate.spoil(Method::Txn, Fault::Mute);
    let state = soon(grant.changed_from(GrantState::Held)).await;
    assert_eq!(state, GrantState::InDoubt);
    // The read that is under way is never answered, so it has to be sent again.
    gate.mend(Method::Txn);
    assert_eq!(soon(grant.changed_from(state)).await, GrantState::Held);
}

/// Leaves a holder's reads unanswered, until it awaits three at once. A session may fall into doubt
/// first, whenever the machine is busy, and then there is another holder.
async fn hold_until_reads_overlap(ttl: Duration, changes_connection: bool) {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::like_nginx(&cluster).await;
    let client = gate.client().with_renewals_per_ttl(10);
    gate.spoil(Method::Put, Fault::Fail(errors::STOPPED));
    let keep_holding = async {
        loop {
            gate.mend(Method::Txn);
            let session = client.wait_for_session(ttl).await.unwrap();
            if let Ok(grant) = session.lock(session.id().to_string()).await {
                gate.spoil(Method::Txn, Fault::Mute);
                if changes_connection {
                    client.put("k", "v").await.unwrap_err();
                }
                grant.ended().await;
            }
        }
    };
    tokio::select! {
        () = eventually(async || gate.muted_calls() >= 3) => {}
        () = keep_holding => {}
    }
}

#[tokio::test]
async fn a_holders_read_on_a_new_connection_is_repeated_beside_a_late_one() {
    hold_until_reads_overlap(Duration::from_secs(60), true).await;
}

#[tokio::test]
async fn a_holder_repeats_reads_of_its_key_when_the_roll_call_is_overdue() {
    hold_until_reads_overlap(Duration::from_secs(5), false).await;
}

#[tokio::test]
async fn watches_and_views_leave_a_silent_stream() {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::like_nginx(&cluster).await;
    let client = gate.client().with_stale_after(Duration::from_secs(3));
    gate.spoil(Method::Watch, Fault::FallSilent);
    let options = WatchOptions::default();
    let mut watch = client.watch(prefix("k"), options).await.unwrap();
    let own = client.view(prefix("k")).await.unwrap();
    let plan = Plan::new(LONG_TTL).follow(prefix("k")).standby();
    let joined = soon(client.join(plan.only_given_endpoints()))
        .await
        .unwrap();
    gate.mend(Method::Watch);

    cluster.client().put("k", "v").await.unwrap();
    assert_eq!(soon(watch.next()).await.unwrap().events.len(), 1);
    for mut view in [own, joined.view(&prefix("k")).unwrap()] {
        shows(&mut view, &["k"]).await;
    }
}

#[tokio::test]
async fn after_a_silence_a_watch_is_opened_on_two_streams_at_once() {
    let cluster = TestCluster::start(1).await;
    for (key, is_shared) in [("own", false), ("shared", true)] {
        let gate = Gate::like_nginx(&cluster).await;
        let client = gate.client().with_stale_after(Duration::from_secs(3));
        gate.spoil(Method::Watch, Fault::FallSilent);
        let joined;
        let mut view = if is_shared {
            let plan = Plan::new(LONG_TTL).follow(prefix(key)).standby();
            joined = soon(client.join(plan.only_given_endpoints()))
                .await
                .unwrap();
            joined.view(&prefix(key)).unwrap()
        } else {
            client.view(prefix(key)).await.unwrap()
        };
        gate.spoil(Method::Watch, Fault::Mute);
        cluster.client().put(key, "v").await.unwrap();
        let mend_once_two_are_open = async {
            // A stream that has just been given up may overlap with its successor, but only for a moment.
            let mut overlaps = 0;
            eventually(async || {
                overlaps = if gate.muted_calls() == 2 {
                    overlaps + 1
                } else {
                    0
                };
                overlaps == 5
            })
            .await;
            gate.mend(Method::Watch);
        };
        let keys = [key];
        tokio::join!(shows(&mut view, &keys), mend_once_two_are_open);
    }
}

#[tokio::test]
async fn watches_do_not_take_a_connections_last_streams() {
    let cluster = TestCluster::start(1).await;
    let gate = Gate::like_nginx(&cluster).await;
    let (client, mut watches) = (gate.client(), Vec::new());
    let refusal = loop {
        match client.watch(prefix("k"), WatchOptions::default()).await {
            Ok(watch) => watches.push(watch),
            Err(error) => break error,
        }
        assert!(watches.len() < NGINX_STREAMS as usize);
    };
    let is_full = matches!(&refusal, Error::Rejected(why) if why.code == Code::ResourceExhausted);
    assert!(is_full && watches.len() > 100, "{refusal}");
    client.put("k", "v").await.unwrap();
    watches.pop();
    client
        .watch(prefix("k"), WatchOptions::default())
        .await
        .unwrap();
}
