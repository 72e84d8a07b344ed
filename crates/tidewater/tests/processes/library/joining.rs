//! Starting an instance with `join`, and stopping it with `leave`.

use std::{cell::RefCell, fs, os::unix::fs::PermissionsExt, sync::Arc, time::Duration};

use tidewater_client::{
    Client, ConnectionState, Error, Grant, GrantState, Joined, KeyRange, Operation, Plan,
    RegistrationState, Txn, View,
    discovery::Record,
    wire::{Method, errors, pb},
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{gate::Gate, queue_reaches, relay::Relay, revoke};
use crate::{shortcuts::*, support::*};

pub(super) fn topic(number: usize) -> KeyRange {
    KeyRange::prefix(format!("topic/{number}/").into())
}

/// An instance of the drill's fleet: three keys, twenty topics and an election.
pub(super) fn plan(name: &str) -> Plan {
    let plan = Plan::new(LONG_TTL)
        .register("api", name, "address")
        .key(format!("hosts/{name}"), "")
        .key(format!("status/{name}"), "up")
        .discover("api")
        .elect("e", name);
    (0..19)
        .map(topic)
        .fold(plan, Plan::follow)
        .only_given_endpoints()
}

pub(super) async fn join(client: &Client, plan: Plan) -> Joined {
    soon(client.join(plan)).await.unwrap()
}

/// Its views do not confirm themselves while a test counts requests.
pub(super) fn client_behind(gate: &Gate) -> Client {
    client_at([gate.endpoint.clone()]).with_stale_after(PATIENCE * 30)
}

async fn count(client: &Client, range: KeyRange) -> usize {
    client.list(range).await.unwrap().entries.len()
}

async fn leases(client: &Client) -> usize {
    let reply: pb::LeaseLeasesResponse = client.read(Method::LeaseLeases, &()).await.unwrap();
    reply.leases.len()
}

pub(super) async fn shows(view: &mut View, keys: &[&str]) {
    while view.is_stale() || !view.entries().keys().eq(keys) {
        soon(view.updated()).await.unwrap();
    }
}

#[tokio::test]
async fn two_round_trips_make_an_instance_ready_and_a_third_watches_its_keys() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::to(&cluster).await, cluster.client());
    let listed = direct.put("topic/3/k", "v").await.unwrap();
    let client = client_behind(&gate);
    let (joined, ()) = tokio::join!(join(&client, plan("a")), async {
        gate.pass(&[(Method::LeaseGrant, 1), (Method::Txn, 1)])
            .await;
        gate.pass(&[(Method::Txn, 1), (Method::Watch, 20)]).await;
    });
    // The gate stays shut for new calls, so none was needed to start or to win.
    let grant = soon(joined.campaign("e")).await.unwrap();
    gate.expect(&[(Method::Watch, 4)]).await;
    assert_eq!(gate.calls_of(Method::Watch), 1);

    assert_eq!(
        (grant.token(), joined.state()),
        (listed.next(), RegistrationState::Listed)
    );
    assert!((0..19).all(|n| joined.view(&topic(n)).unwrap().revision() == listed));
    assert_eq!(joined.view(&topic(3)).unwrap().entries().len(), 1);
    eventually(async || joined.service("api").unwrap().instances().len() == 1).await;
}

#[tokio::test]
async fn a_start_whose_replies_are_lost_takes_effect_once() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::to(&cluster).await, cluster.client());
    let rival = direct.session(LONG_TTL).await.unwrap();
    let ahead = rival.lock("e").await.unwrap();
    let client = client_behind(&gate);
    let (joined, ()) = tokio::join!(join(&client, plan("a")), async {
        gate.expect(&[(Method::LeaseGrant, 1), (Method::Txn, 1)])
            .await;
        gate.open(Some(errors::LEADER_CHANGED));
        gate.pass(&[(Method::LeaseGrant, 1), (Method::Txn, 1)])
            .await;
        gate.expect(&[(Method::Txn, 1), (Method::Watch, 20)]).await;
        queue_reaches(&direct, "e", 2).await;
        gate.open(Some(errors::LEADER_CHANGED));
        gate.expect(&[(Method::Txn, 1), (Method::Watch, 20)]).await;
        gate.open_for_good();
    });
    let line = direct.contenders("e").await.unwrap();
    assert_eq!((line.len(), line[1].version), (2, 1));
    assert!(
        timeout(Duration::from_millis(200), joined.campaign("e"))
            .await
            .is_err()
    );
    ahead.release().await.unwrap();
    let grant = soon(joined.campaign("e")).await.unwrap();
    assert_eq!(
        grant.token().0,
        line[1].create_revision,
        "it has kept its place"
    );
}

#[tokio::test]
async fn views_that_outgrow_attach_are_watched_instead() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let joined = join(&client, plan("a")).await;
    for key in ["topic/0/a", "topic/0/b", "topic/1/c"] {
        client.put(key, vec![0; 600_000]).await.unwrap();
    }
    shows(
        &mut joined.view(&topic(0)).unwrap(),
        &["topic/0/a", "topic/0/b"],
    )
    .await;
    shows(&mut joined.view(&topic(1)).unwrap(), &["topic/1/c"]).await;
}

#[tokio::test]
async fn a_large_start_is_split_and_its_views_share_a_revision() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--max-txn-ops=40".into());
    cluster.start_all().await;
    let client = cluster.client();
    for batch in 0..20 {
        let puts = (0..30).map(|n| Operation::put(format!("topic/0/{batch}-{n}"), ""));
        client.txn(puts.fold(Txn::new(), Txn::then)).await.unwrap();
    }
    let mut large = (0..150).map(topic).fold(plan("a"), Plan::follow);
    for n in 0..120 {
        large = large.key(format!("own/{n}"), vec![0; if n < 4 { 600_000 } else { 1 }]);
    }
    // The cluster's revision moves between the reads. No progress notice moves the views.
    let hushed = client.with_stale_after(PATIENCE * 30);
    let joined = tokio::select! {
        joined = join(&hushed, large) => joined,
        _ = async { loop { client.put("elsewhere", "").await.unwrap(); } } => unreachable!(),
    };
    let first = joined.view(&topic(0)).unwrap();
    assert_eq!(first.entries().len(), 600);
    assert!((0..150).all(|n| joined.view(&topic(n)).unwrap().revision() == first.revision()));
    assert_eq!(count(&client, prefix("own/")).await, 120);
    assert!(soon(joined.campaign("e")).await.unwrap().is_held());
    soon(joined.leave(async {})).await.unwrap();
    assert_eq!(count(&client, prefix("own/")).await, 0);
}

#[tokio::test]
async fn a_start_that_is_refused_leaves_nothing_behind() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    for wrong in [
        plan("a").key("e/k", ""),
        plan("a").elect("e/f", ""),
        plan("a").discover("a/b"),
    ] {
        assert!(matches!(client.join(wrong).await, Err(Error::Invalid(_))));
    }
    let oversized = soon(client.join(plan("a").key("z", vec![0; 1_700_000]))).await;
    assert!(
        matches!(oversized, Err(Error::Rejected(_))),
        "{oversized:?}"
    );
    client.put("e/plain", "").await.unwrap();
    let blocked = soon(client.join(plan("a"))).await;
    assert!(
        matches!(blocked, Err(Error::PlainKey { .. })),
        "{blocked:?}"
    );
    eventually(async || leases(&client).await == 0).await;
    assert_eq!(count(&client, prefix("")).await, 1);
}

#[tokio::test]
async fn an_instance_warms_up_unseen_and_leaves_in_order() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let joined = join(&client, plan("a").standby()).await;
    client.put("topic/0/k", "").await.unwrap();
    shows(&mut joined.view(&topic(0)).unwrap(), &["topic/0/k"]).await;
    assert_eq!(
        (leases(&client).await, joined.state()),
        (0, RegistrationState::Unlisted)
    );

    soon(joined.register()).await.unwrap();
    assert_eq!(count(&client, prefix("")).await, 5);
    let grant = soon(joined.campaign("e")).await.unwrap();
    let waiter = join(&client, plan("b")).await;
    soon(waiter.leave(queue_reaches(&client, "e", 1)))
        .await
        .unwrap();

    let drain = async {
        eventually(async || count(&client, prefix("")).await == 2).await;
        assert!(grant.is_held());
        grant.put("drained", "").await.unwrap();
    };
    let mut leaving = Box::pin(joined.leave(drain));
    tokio::select! {
        left = &mut leaving => panic!("the grant has not been dropped: {left:?}"),
        () = soon(async { grant.gone().await; sleep(Duration::from_millis(300)).await }) => {}
    }
    assert_eq!(client.contenders("e").await.unwrap().len(), 1);
    drop(leaving);
    drop(grant);
    soon(joined.leave(async {})).await.unwrap();
    assert_eq!(
        (leases(&client).await, count(&client, prefix("")).await),
        (0, 2)
    );
    assert_eq!(joined.campaign("e").await.unwrap_err(), Error::SessionLost);
}

#[tokio::test]
async fn after_a_lost_session_the_keys_return_but_a_grant_only_when_asked_for() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let joined = join(&client, plan("a")).await;
    let (first, grant) = (
        joined.session().unwrap(),
        joined.campaign("e").await.unwrap(),
    );
    revoke(&client, &first).await;
    soon(grant.gone()).await;
    eventually(async || count(&client, prefix("")).await == 3).await;
    while joined.state() != RegistrationState::Listed {
        soon(joined.changed_from(RegistrationState::Unlisted))
            .await
            .unwrap();
    }
    assert_eq!(
        (leases(&client).await, client.contenders("e").await),
        (1, Ok(Vec::new()))
    );

    let tokens = RefCell::new(vec![grant.token()]);
    let work = joined.lead("e", async |grant| {
        tokens.borrow_mut().push(grant.token());
        if tokens.borrow().len() == 2 {
            client.delete(prefix("e/")).await?;
            grant.put("k", "too late").await?;
        }
        Ok::<_, Error>(())
    });
    soon(work).await.unwrap();
    let tokens = tokens.take();
    assert!(
        tokens.len() == 3 && tokens.is_sorted_by(|a, b| a < b),
        "{tokens:?}"
    );
}

#[tokio::test]
async fn a_spawned_leader_works_through_the_drain_and_returns_once_it_has_left() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let joining = client.clone();
    let joined = tokio::spawn(async move { joining.join(plan("a")).await.unwrap() });
    let joined = Arc::new(soon(joined).await.unwrap());
    let leader = joined.clone();
    let leading = tokio::spawn(async move {
        let work = async |grant: &Grant| -> Result<(), Error> {
            loop {
                grant.put("work", "").await?;
            }
        };
        leader.lead("e", work).await
    });
    let done = async |client: &Client| client.get("work").await.unwrap().map_or(0, |kv| kv.version);
    eventually(async || done(&client).await > 0).await;
    let (began, draining) = oneshot::channel();
    let (finish, finished) = oneshot::channel();
    let drain = async move { began.send(()).and(finished.await.map_err(drop)).unwrap() };
    let leaving = tokio::spawn(async move { joined.leave(drain).await });
    soon(draining).await.unwrap();
    let before = done(&client).await;
    eventually(async || done(&client).await > before + 1).await;
    finish.send(()).unwrap();
    assert_eq!(soon(leading).await.unwrap(), Ok(()));
    assert_eq!(soon(leaving).await.unwrap(), Ok(()));
    assert_eq!(leases(&client).await, 0);
}

#[tokio::test]
async fn views_that_nobody_reads_do_not_delay_the_loss_of_a_grant() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    // No renewal is due, so only the shared stream can bring the news.
    let endless = Plan::new(PATIENCE * 30).follow(topic(0)).elect("e", "");
    let joined = join(&client, endless).await;
    let (mut unread, grant) = (
        joined.view(&topic(0)).unwrap(),
        joined.campaign("e").await.unwrap(),
    );
    // Several times the stream's window.
    for n in 0..100 {
        client
            .put(format!("topic/0/{}", n % 2), vec![n; 50_000])
            .await
            .unwrap();
    }
    client.delete(prefix("e/")).await.unwrap();
    assert_eq!(
        soon(grant.changed_from(GrantState::Held)).await,
        GrantState::Gone
    );
    assert!(unread.entries().is_empty());
    while !unread
        .entries()
        .values()
        .map(|entry| entry.value[0])
        .eq([98, 99])
    {
        soon(unread.changed()).await.unwrap();
    }
    client
        .delete(KeyRange::Key("topic/0/0".into()))
        .await
        .unwrap();
    shows(&mut unread, &["topic/0/1"]).await;
}

#[tokio::test]
async fn one_read_confirms_all_the_views_of_an_instance() {
    let cluster = TestCluster::start(1).await;
    let (gate, direct) = (Gate::to(&cluster).await, cluster.client());
    let client = client_at([gate.endpoint.clone()]).with_stale_after(Duration::from_secs(1));
    let views_only = (0..20).map(topic).fold(Plan::new(LONG_TTL), Plan::follow);
    let (joined, ()) = tokio::join!(
        join(&client, views_only.standby().only_given_endpoints()),
        async {
            gate.pass(&[(Method::Txn, 1)]).await;
            gate.pass(&[(Method::Watch, 20)]).await;
        }
    );
    let later = direct.put("elsewhere", "").await.unwrap();
    let views = || (0..20).map(|n| joined.view(&topic(n)).unwrap());
    eventually(async || views().all(|view| view.is_stale())).await;
    gate.expect(&[(Method::Range, 1)]).await;
    gate.open_for_good();
    eventually(async || views().all(|view| !view.is_stale() && view.revision() == later)).await;
}

#[tokio::test]
async fn views_stay_fresh_when_the_instances_own_write_is_the_last() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client().with_stale_after(Duration::from_secs(2));
    let joined = join(&client, plan("a")).await;
    let grant = soon(joined.campaign("e")).await.unwrap();
    eventually(async || joined.view(&topic(0)).unwrap().revision() >= grant.token()).await;
}

#[tokio::test]
async fn views_resume_after_a_restart_and_are_listed_again_after_compaction() {
    let mut cluster = TestCluster::start(1).await;
    let (relay, direct) = (Relay::to(&cluster).await, cluster.client());
    let joined = join(&client_at(relay.endpoints.clone()), plan("a")).await;
    let (mut busy, mut quiet) = (
        joined.view(&topic(1)).unwrap(),
        joined.view(&topic(2)).unwrap(),
    );
    for compacts in [false, true] {
        relay.cut();
        cluster.start_all().await;
        direct.get("any").await.unwrap();
        direct.delete(topic(1)).await.unwrap();
        let key = format!("topic/1/{compacts}");
        let revision = direct.put(&key, "").await.unwrap();
        if compacts {
            compact(&direct, revision).await;
        }
        relay.heal();
        shows(&mut busy, &[&key]).await;
    }
    direct.put("topic/2/k", "").await.unwrap();
    shows(&mut quiet, &["topic/2/k"]).await;
}

#[tokio::test]
async fn an_instance_starts_from_its_view_file_while_the_cluster_is_down() {
    let mut cluster = TestCluster::start(1).await;
    let path = cluster.dir().join("views");
    let with_file = || plan("a").view_file(&path, Duration::from_secs(3600));
    cluster.client().put("topic/0/old", "").await.unwrap();
    let joined = join(&cluster.client(), with_file()).await;
    eventually(async || path.exists()).await;
    soon(joined.leave(async {})).await.unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );

    cluster.kill(0).unwrap();
    let joined = join(&cluster.client(), with_file()).await;
    let mut view = joined.view(&topic(0)).unwrap();
    assert!(view.is_stale() && view.entries().keys().eq(["topic/0/old"]));
    assert_eq!(joined.state(), RegistrationState::Unlisted);
    let moment = Duration::from_millis(300);
    assert!(timeout(moment, joined.campaign("e")).await.is_err());
    let damaged = cluster.dir().join("damaged");
    fs::copy(&path, &damaged).unwrap();
    fs::write(&damaged, &fs::read(&path).unwrap()[..60]).unwrap();
    let without = plan("b").view_file(damaged, Duration::from_secs(3600));
    assert!(
        timeout(moment, cluster.client().join(without))
            .await
            .is_err()
    );

    // The cluster that returns has another history.
    cluster.wipe(0).unwrap();
    cluster.start_all().await;
    cluster.client().put("topic/0/new", "").await.unwrap();
    shows(&mut view, &["topic/0/new"]).await;
    assert!(soon(joined.campaign("e")).await.unwrap().is_held());
    assert_eq!(joined.state(), RegistrationState::Listed);
}

#[tokio::test]
async fn an_instance_that_was_given_one_node_moves_to_another_when_that_is_paused() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.client_of(&[0]);
    let joined = join(&client, Plan::new(LONG_TTL).follow(topic(0))).await;
    eventually(async || client.learn_nodes().await.unwrap().len() == 2).await;
    cluster.pause(0).unwrap();
    client.get("any").await.unwrap();
    let given = ConnectionState::Connected(cluster.client_url(0).parse().unwrap());
    assert_ne!(client.connection_state(), given);
    client.put("topic/0/k", "").await.unwrap();
    shows(&mut joined.view(&topic(0)).unwrap(), &["topic/0/k"]).await;
}

#[tokio::test]
async fn an_instance_without_keys_replaces_a_lost_session() {
    let cluster = TestCluster::start(1).await;
    let joined = join(&cluster.client(), Plan::new(LONG_TTL)).await;
    let first = joined.session().unwrap();
    first.close().await.unwrap();
    eventually(async || joined.session().unwrap().id() != first.id()).await;
    assert_eq!(joined.state(), RegistrationState::Listed);
}

#[tokio::test]
async fn a_leader_whose_work_returns_after_its_grant_has_ended_stands_again() {
    let cluster = TestCluster::start(1).await;
    let (joined, mut tenures) = (join(&cluster.client(), plan("a")).await, 0);
    let leading = joined.lead("e", async |grant: &Grant| {
        tenures += 1;
        if tenures == 1 {
            // One poll ends the grant, and gives `lead` no chance to cancel the work.
            let session = joined.session().unwrap();
            tokio::select! {
                biased;
                _ = session.close() => {}
                () = async {} => {}
            }
            assert!(!grant.is_held());
        }
        Ok::<_, Error>(())
    });
    soon(leading).await.unwrap();
    assert_eq!(tenures, 2);
}

#[tokio::test]
async fn a_replaced_instance_leaves_the_listing_to_whoever_has_the_record() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let at =
        |address| Plan::new(LONG_TTL).register_record("api", "a", &Record::at(address).unwrap());
    let older = join(&client, at("127.0.0.1:1")).await;
    let newer = join(&client, at("127.0.0.1:2")).await;
    let listing = || KeyRange::Key("/services/api/a".into());
    for _ in 0..20 {
        eventually(async || {
            (older.state(), newer.state())
                == (RegistrationState::Replaced, RegistrationState::Listed)
        })
        .await;
        client.delete(listing()).await.unwrap();
        eventually(async || count(&client, listing()).await == 1).await;
        assert_eq!(
            client.list(listing()).await.unwrap().entries[0].value,
            "127.0.0.1:2"
        );
    }
}
