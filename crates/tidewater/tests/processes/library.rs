//! The client library against real nodes.

mod attached;
mod cancelling;
mod gate;
mod joining;
mod outcomes;
mod persistence;
mod relay;
mod silence;
mod states;
mod successor;
mod surprises;

use std::time::Duration;

use tidewater_client::{
    Client, Condition, Error, Fence, KeyRange, Operation, Revision, Session, SessionState, Txn,
    WatchOptions,
    wire::{Method, errors, pb},
};
use tokio::{task::JoinSet, time::sleep};

use crate::{shortcuts::*, support::*};

/// Ends a session behind its back, as expiry does.
async fn revoke(client: &Client, session: &Session) {
    let request = pb::LeaseRevokeRequest { id: session.id().0 };
    let _: pb::LeaseRevokeResponse = client.write(Method::LeaseRevoke, &request).await.unwrap();
}

async fn queue_reaches(client: &Client, name: &str, length: usize) {
    eventually(async || client.contenders(name).await.unwrap().len() == length).await;
}

#[tokio::test]
async fn a_scan_sees_one_revision_across_its_pages() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let keys: Vec<_> = (0..700).map(|n| format!("k/{n:03}")).collect();
    for batch in keys.chunks(100) {
        let puts = batch.iter().map(|key| Operation::put(key.clone(), "v"));
        client.txn(puts.fold(Txn::new(), Txn::then)).await.unwrap();
    }
    let mut scan = client.scan(prefix("k/"), None);
    let mut entries = scan.next_page().await.unwrap().unwrap().entries;
    assert!(entries.len() < keys.len());
    assert_eq!(client.delete(prefix("k/")).await.unwrap().deleted, 700);
    while let Some(page) = scan.next_page().await.unwrap() {
        entries.extend(page.entries);
    }
    assert!(entries.iter().map(|entry| &entry.key).eq(&keys));
    assert_eq!(client.get("k/000").await, Ok(None));
}

#[tokio::test]
async fn a_transaction_takes_the_branch_that_its_conditions_choose() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let revision = client.put("k", "old").await.unwrap();
    let swap = Txn::new()
        .when(Condition::modified_at("k", revision))
        .when(Condition::holds("k", "old"))
        .then(Operation::put("k", "new"));
    assert!(client.txn(swap.clone()).await.unwrap().succeeded);
    assert!(!client.txn(swap).await.unwrap().succeeded);
    assert_eq!(client.get("k").await.unwrap().unwrap().version, 2);
    assert!(
        client
            .put("", "v")
            .await
            .unwrap_err()
            .is(&errors::EMPTY_KEY)
    );
}

#[tokio::test]
async fn a_watch_and_a_session_move_when_their_node_is_killed_or_paused() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client();
    let session = client.session(Duration::from_secs(15)).await.unwrap();
    let mut watch = client
        .watch(prefix("k"), WatchOptions::default())
        .await
        .unwrap();
    for pause in [false, true] {
        let victim = cluster.node_of(&client).await;
        let writer = cluster.client_of(&[(victim + 1) % 3]);
        let mut written = vec![writer.put("k", "before").await.unwrap()];
        if pause {
            cluster.pause(victim).unwrap();
        } else {
            cluster.kill(victim).unwrap();
        }
        // Once a read works, any election is over.
        writer.get("k").await.unwrap();
        for _ in 0..20 {
            written.push(writer.put("k", "after").await.unwrap());
        }
        assert_eq!(next_revisions(&mut watch, written.len()).await, written);
        let before = session.valid_until().unwrap();
        eventually(async || session.valid_until().unwrap() > before).await;
        cluster.restart(victim).unwrap();
        cluster.wait_for(victim).await;
    }
}

#[tokio::test]
async fn a_watch_behind_compaction_names_the_oldest_revision() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let first = client.put("k", "1").await.unwrap();
    let second = client.put("k", "2").await.unwrap();
    compact(&client, second).await;
    let mut watch = client.watch(prefix("k"), from(first)).await.unwrap();
    let oldest = Some(second);
    assert_eq!(
        soon(watch.next()).await.unwrap_err(),
        Error::Compacted { oldest }
    );
    let mut watch = client.watch(prefix("k"), from(second)).await.unwrap();
    assert_eq!(next_revisions(&mut watch, 1).await, [second]);
}

#[tokio::test]
async fn a_view_that_falls_behind_compaction_lists_again() {
    let mut cluster = TestCluster::start(1).await;
    let client = cluster.client();
    client.put("v/gone", "1").await.unwrap();
    let mut view = client.view(prefix("v/")).await.unwrap();
    cluster.start_all().await;
    client.get("v/gone").await.unwrap();
    client.delete(prefix("v/")).await.unwrap();
    compact(&client, client.put("v/new", "2").await.unwrap()).await;
    soon(view.changed()).await.unwrap();
    assert!(view.entries().keys().eq(["v/new"]));
}

#[tokio::test]
async fn a_session_is_in_doubt_while_cut_off_and_lost_only_when_told() {
    let mut cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(Duration::from_secs(6)).await.unwrap();
    session.put("mine", "v").await.unwrap();
    cluster.kill(0).unwrap();
    let state = soon(session.changed_from(SessionState::Alive)).await;
    assert_eq!(state, SessionState::InDoubt);
    sleep(session.ttl() / 4).await;
    assert_eq!(session.state(), SessionState::InDoubt, "even past the TTL");
    cluster.restart(0).unwrap();
    let state = soon(session.changed_from(SessionState::InDoubt)).await;
    assert_eq!(state, SessionState::Alive);
    assert!(client.get("mine").await.unwrap().is_some());

    revoke(&client, &session).await;
    soon(session.lost()).await;
    assert_eq!(session.put("mine", "v").await, Err(Error::SessionLost));
}

#[tokio::test]
async fn a_lock_excludes_even_within_a_session_and_its_tokens_rise() {
    let cluster = TestCluster::start(3).await;
    let mut workers = JoinSet::new();
    for node in cluster.nodes() {
        let client = cluster.client_of(&[node]);
        let session = client.session(LONG_TTL).await.unwrap();
        for _ in 0..8 {
            let (client, session) = (client.clone(), session.clone());
            workers.spawn(async move {
                let lock = session.lock("counter-lock").await.unwrap();
                let count = client
                    .get("counter")
                    .await
                    .unwrap()
                    .map_or(0, |kv| kv.value[0]);
                lock.put("counter", vec![count + 1]).await.unwrap();
                let token = lock.token();
                lock.release().await.unwrap();
                (token, count)
            });
        }
    }
    let mut turns = soon(workers.join_all()).await;
    turns.sort();
    assert!(turns.iter().map(|&(_, count)| count).eq(0..24), "{turns:?}");
}

#[tokio::test]
async fn a_former_holder_is_fenced_and_a_lapsed_waiter_never_wins() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let holder = client.session(LONG_TTL).await.unwrap();
    let stale = holder.lock("l").await.unwrap();
    let mut waiters = Vec::new();
    for place in 2..=3 {
        let session = client.session(LONG_TTL).await.unwrap();
        let waiting = session.clone();
        waiters.push((
            session,
            tokio::spawn(async move { waiting.lock("l").await }),
        ));
        queue_reaches(&client, "l", place).await;
    }
    let (_next_session, next) = waiters.pop().unwrap();
    let (lapsed_session, lapsed) = waiters.pop().unwrap();
    revoke(&client, &lapsed_session).await;
    revoke(&client, &holder).await;

    assert_eq!(soon(lapsed).await.unwrap().unwrap_err(), Error::SessionLost);
    let next = soon(next).await.unwrap().unwrap();
    assert!(next.token() > stale.token());
    soon(stale.ended()).await;
    assert_eq!(stale.put("k", "stale").await, Err(Error::Fenced));
    let never_granted = Fence {
        key: "l/none".into(),
        token: Revision(0),
    };
    let write = Txn::new().then(Operation::put("k", "forged"));
    assert_eq!(
        client.guarded(&never_granted, write).await,
        Err(Error::Fenced)
    );
    assert_eq!(client.get("k").await, Ok(None));
    next.put("k", "current").await.unwrap();
    next.delete(KeyRange::Key("k".into())).await.unwrap();
}

#[tokio::test]
async fn what_is_cancelled_or_dropped_leaves_the_queue() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let held = session.try_lock("l").await.unwrap().unwrap();
    assert!(session.try_lock("l").await.unwrap().is_none());
    tokio::select! {
        _ = session.lock("l") => panic!("it is held"),
        () = queue_reaches(&client, "l", 2) => {}
    }
    queue_reaches(&client, "l", 1).await;
    drop(held);
    queue_reaches(&client, "l", 0).await;

    session.put("mine", "v").await.unwrap();
    drop(session);
    eventually(async || client.get("mine").await.unwrap().is_none()).await;
}

#[tokio::test]
async fn an_observer_sees_each_leader_and_proclamation() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let mut leaders = client.observe("e").await.unwrap();
    let mut next_leader = async || {
        soon(leaders.changed()).await.unwrap();
        leaders
            .current()
            .map(|kv| (Revision(kv.create_revision), kv.value.clone()))
    };
    let session = client.session(LONG_TTL).await.unwrap();
    let first = session.campaign("e", "a").await.unwrap();
    assert_eq!(next_leader().await, Some((first.token(), "a".into())));
    let rival = session.clone();
    let second = tokio::spawn(async move { rival.campaign("e", "b").await });
    queue_reaches(&client, "e", 2).await;
    first.proclaim("a2").await.unwrap();
    assert_eq!(next_leader().await, Some((first.token(), "a2".into())));
    first.release().await.unwrap();
    let second = soon(second).await.unwrap().unwrap();
    assert_eq!(next_leader().await, Some((second.token(), "b".into())));
    let stop = async move { second.gone().await };
    tokio::join!(session.close(), stop).0.unwrap();
    assert_eq!(next_leader().await, None);
}

#[tokio::test]
async fn an_instance_registers_again_after_losing_its_session() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let mut service = client.discover("api").await.unwrap();
    let mut registration = client
        .register("api", "one", "10.0.0.1:80", SHORT_TTL)
        .await
        .unwrap();
    soon(service.changed()).await.unwrap();
    assert_eq!(service.instances()[0].id, "one");

    let first = registration.session().unwrap();
    revoke(&client, &first).await;
    let second = soon(registration.renewed()).await.unwrap();
    assert_ne!(first.id(), second.id());
    let listed = client.discover("api").await.unwrap().instances();
    assert_eq!(listed[0].value, "10.0.0.1:80");
    registration.deregister().await.unwrap();
    assert_eq!(client.discover("api").await.unwrap().instances(), []);
    assert!(matches!(
        client.discover("a/b").await,
        Err(Error::Invalid(_))
    ));
}

#[tokio::test]
async fn deregistering_waits_for_no_lock_and_frees_none_under_its_holder() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let registration = client.register("api", "a", "", LONG_TTL).await.unwrap();
    let session = registration.session().unwrap();
    let _grant = session.lock("l").await.unwrap();
    registration.deregister().await.unwrap();
    assert_eq!(client.discover("api").await.unwrap().instances(), []);
    assert_eq!(client.contenders("l").await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_client_logs_in_when_it_must_and_again_when_its_token_expires() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--auth-token-ttl=1".into());
    cluster.start_all().await;
    let root = logged_in(&cluster, "root", "secret");
    enable_auth(&root).await;
    root.put("k", "1").await.unwrap();
    sleep(Duration::from_secs(4)).await;
    let mut watch = root
        .watch(prefix("k"), WatchOptions::default())
        .await
        .unwrap();
    sleep(Duration::from_secs(4)).await;
    let revision = root.put("k", "2").await.unwrap();
    assert_eq!(next_revisions(&mut watch, 1).await, [revision]);

    let anonymous = cluster.client().get("k").await;
    assert!(anonymous.unwrap_err().is(&errors::USER_EMPTY));
    let mistaken = logged_in(&cluster, "root", "wrong").get("k").await;
    assert!(mistaken.unwrap_err().is(&errors::AUTH_FAILED));
}
