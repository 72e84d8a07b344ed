//! Read-write locks, semaphores and partitions, through the library and the commands.

use std::{
    process::Command,
    time::{Duration, Instant},
};

use futures_util::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use nix::{
    libc,
    sys::{
        signal::{Signal, kill},
        wait::waitpid,
    },
    unistd::Pid,
};
use tidewater_client::{
    AssignOptions, Assignment, Client, Error, Grant, KeyRange, Partition, Plan, Session, Share,
    wire::{Code, Method, lockpb, sharingpb},
};

use crate::support::*;

async fn queue_reaches(client: &Client, length: usize) {
    eventually(async || client.contenders("s").await.unwrap().len() == length).await;
}

async fn is_free(session: &Session, share: Share) -> bool {
    let grant = session.try_lock_shared("s", share, Duration::ZERO).await;
    grant.unwrap().is_some()
}

async fn join(session: &Session, partitions: u32, gather: Duration) -> Assignment {
    let options = AssignOptions {
        gather,
        value: "here".into(),
        ..AssignOptions::new(partitions)
    };
    session.assign("s", options).await.unwrap()
}

async fn take(assignment: &mut Assignment, count: usize) -> Vec<Partition> {
    let mut partitions = Vec::new();
    while partitions.len() < count {
        partitions.push(soon(assignment.next()).await.unwrap());
    }
    partitions
}

fn worker(cluster: &TestCluster, flags: &[&str], script: &str) -> Background {
    let mut command = cluster.tidewater(&["assign", "s", "--partitions=2", "--gather=0"]);
    command
        .args(flags)
        .args(["--", "sh", "-c", script, BINARY])
        .current_dir(cluster.dir());
    Background::start(command)
}

/// Waits until the cluster's only limit has refused three requests.
async fn refusals(cluster: &TestCluster) {
    let hits = || json_lines(&cluster.run(&["limit", "list", "--json"]))[0]["hits"].as_u64();
    eventually(async || hits() >= Some(3)).await;
}

#[tokio::test]
async fn a_worker_outlasts_a_limit_on_leases() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["limit", "set", "--prefix=s/", "--leases=0"]);
    let worker = worker(&cluster, &[], "echo working; exec sleep 600");
    refusals(&cluster).await;
    cluster.run(&["limit", "set", "--prefix=s/", "--leases=9"]);
    assert_eq!(worker.line(), "working");
}

#[tokio::test]
async fn a_waiter_keeps_its_place_under_a_limit_on_watches() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    // It has no watch of its own to be refused.
    session.put("s/holder", "").await.unwrap();
    cluster.run(&["limit", "set", "--prefix=s/", "--watches=0"]);
    let waiter = tokio::spawn(async move { session.lock("s").await });
    refusals(&cluster).await;
    cluster.run(&["del", "s/holder"]);
    assert!(soon(waiter).await.unwrap().is_ok());
}

#[tokio::test]
async fn a_semaphore_admits_its_waiters_in_order_across_the_loss_of_their_node() {
    let mut cluster = TestCluster::start(3).await;
    let (client, two) = (cluster.client(), Share::Limit(2));
    let session = client.session(LONG_TTL).await.unwrap();
    let mut claims = Vec::new();
    for length in 1..=4 {
        let session = session.clone();
        claims.push(tokio::spawn(async move {
            session.lock_shared("s", two).await.unwrap()
        }));
        queue_reaches(&client, length).await;
    }
    let first = soon(claims.remove(0)).await.unwrap();
    let second = soon(claims.remove(0)).await.unwrap();
    let node = cluster.node_of(&client).await;
    cluster.kill(node).unwrap();
    second.release().await.unwrap();
    let third = soon(claims.remove(0)).await.unwrap();
    assert!(third.token() > first.token() && !claims[0].is_finished());
    assert!(!is_free(&session, two).await);
    let other = session.lock_shared("s", Share::Limit(9)).await;
    assert!(matches!(other, Err(Error::Rejected(it)) if it.code == Code::FailedPrecondition));

    client
        .delete(KeyRange::Key(first.fence().key.clone()))
        .await
        .unwrap();
    soon(claims.remove(0))
        .await
        .unwrap()
        .put("k", "v")
        .await
        .unwrap();
    assert_eq!(first.put("k", "stale").await, Err(Error::Fenced));
}

#[tokio::test]
async fn a_try_for_a_permit_is_refused_only_beside_one_that_wins() {
    let cluster = TestCluster::start(1).await;
    let poll = async || {
        let session = cluster.client().session(LONG_TTL).await.unwrap();
        let mut tries = Vec::new();
        for _ in 0..60 {
            let began = Instant::now();
            let grant = session.try_lock_shared("s", Share::Limit(1), Duration::ZERO);
            let released = OptionFuture::from(grant.await.unwrap().map(Grant::release)).await;
            tries.push((
                began,
                Instant::now(),
                released.transpose().unwrap().is_some(),
            ));
        }
        tries
    };
    let tries = join_all((0..8).map(|_| poll())).await.concat();
    let (won, refused): (Vec<_>, Vec<_>) = tries.into_iter().partition(|it| it.2);
    for (began, ended, _) in refused {
        assert!(won.iter().any(|it| it.0 < ended && began < it.1));
    }
}

#[tokio::test]
async fn etcds_lock_call_is_the_writer_among_readers() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let read = async || session.lock_shared("s", Share::Read).await.unwrap();
    let (first, second) = (read().await, read().await);
    let request = lockpb::LockRequest {
        name: "s".into(),
        lease: session.id().0,
    };
    let caller = client.clone();
    let writer = tokio::spawn(async move { caller.write(Method::Lock, &request).await });
    queue_reaches(&client, 3).await;
    second.release().await.unwrap();
    assert!(!is_free(&session, Share::Read).await && !writer.is_finished());
    first.release().await.unwrap();
    let held: lockpb::LockResponse = soon(writer).await.unwrap().unwrap();
    assert!(!is_free(&session, Share::Read).await);
    let unlock = async {
        queue_reaches(&client, 2).await;
        client.delete(KeyRange::Key(held.key)).await.unwrap();
    };
    assert!(tokio::join!(soon(read()), unlock).0.token().0 > held.fencing_token);
}

#[tokio::test]
async fn a_partition_moves_only_once_it_is_released() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let mut first = join(&session, 130, Duration::ZERO).await;
    let mut kept = take(&mut first, 130).await;
    let mut second = join(&session, 130, Duration::ZERO).await;
    let moving = kept.pop().unwrap();
    soon(moving.recalled()).await;
    moving.put("position", "saved").await.unwrap();
    assert!(second.next().now_or_never().is_none() && !kept[64].is_recalled());
    let token = moving.token();
    moving.release().await.unwrap();
    let moved = soon(second.next()).await.unwrap();
    assert!(moved.number() == 129 && moved.token() > token);
    assert_eq!(client.contenders("s/129").await.unwrap()[0].value, "here");

    drop(first);
    soon(kept[0].recalled()).await;
    drop(kept);
    drop((take(&mut second, 129).await, moved, second));
    queue_reaches(&client, 0).await;
}

#[tokio::test]
async fn workers_gather_until_one_has_waited_long_enough() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let mut workers = Vec::new();
    for gather in [LONG_TTL, LONG_TTL, Duration::from_millis(100)] {
        workers.push(join(&session, 3, gather).await);
    }
    let mut owned = Vec::new();
    for worker in &mut workers {
        owned.extend(take(worker, 1).await);
    }
    assert!(owned.iter().map(Partition::number).eq(0..3));
    drop(owned);
    session.close().await.unwrap();
    assert_eq!(
        soon(workers[0].next()).await.unwrap_err(),
        Error::SessionLost
    );
}

#[tokio::test]
async fn leaving_does_not_wait_for_partitions_that_the_program_never_took() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let instance = client.join(Plan::new(LONG_TTL)).await.unwrap();
    let mut worker = join(&instance.session().unwrap(), 3, Duration::ZERO).await;
    // One answer brought all three.
    drop(take(&mut worker, 1).await);
    instance.leave(async {}).await.unwrap();
    queue_reaches(&client, 0).await;
}

#[tokio::test]
async fn a_worker_outlasts_a_tenants_limit_and_the_deletion_of_its_claim() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    cluster.run(&["limit", "set", "--prefix=s/", "--bytes=10000"]);
    let mut worker = join(&session, 128, Duration::ZERO).await;
    let mut owned = take(&mut worker, 64).await;
    let hits = || {
        json_lines(&cluster.run(&["limit", "list", "--json"]))[0]["hits"]
            .as_u64()
            .unwrap()
    };
    eventually(async || hits() > 0).await;
    let keys = client.contenders("s").await.unwrap();
    let used = json_lines(&cluster.run(&["limit", "list", "--json"]))[0]["used"].as_u64();
    // It has taken all that fits, and not only whole batches.
    assert!((9800..=10000).contains(&used.unwrap()) && keys.len() < 128);
    cluster.run(&["limit", "remove", "--prefix=s/"]);
    owned.extend(take(&mut worker, 64).await);

    client
        .delete(KeyRange::Key(keys[0].key.clone()))
        .await
        .unwrap();
    soon(owned[0].recalled()).await;
    drop(owned);
    take(&mut worker, 128).await;
}

#[tokio::test]
async fn a_worker_that_never_asks_leaves_no_partition_without_an_owner() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let session = client.session(LONG_TTL).await.unwrap();
    let claim = "s/idle-0+partitions=4";
    let token = session.put(claim, "").await.unwrap();
    let began = Instant::now();
    let mut worker = join(&session, 4, Duration::from_secs(6)).await;
    let owned = take(&mut worker, 4).await;
    // Its 10 s count from the end of the gathering. The lease clock moves in steps.
    assert!(began.elapsed() > Duration::from_secs(13));

    let request = sharingpb::AssignRequest {
        claim: Some(sharingpb::Claim {
            key: claim.into(),
            token: token.0,
            lease: session.id().0,
        }),
        ..Default::default()
    };
    let _: sharingpb::AssignResponse = client.read(Method::Assign, &request).await.unwrap();
    eventually(async || owned.iter().filter(|it| it.is_recalled()).count() == 2).await;
}

#[tokio::test]
async fn a_worker_at_a_replica_that_alone_is_full_hands_partitions_over() {
    let mut cluster = TestCluster::stopped(tidewater_cluster::Spec {
        replicas: 1,
        ..spec(1)
    });
    let mut replica = cluster.command(1);
    replica.arg("--quota-backend-bytes=200000");
    cluster.restart(0).unwrap();
    cluster.restart_as(1, replica).unwrap();
    cluster.wait_for(1).await;
    let [roomy, full] = [0, 1].map(|node| cluster.client_of(&[node]));
    let first = full.session(LONG_TTL).await.unwrap();
    let mut owner = join(&first, 4, Duration::ZERO).await;
    let owned = take(&mut owner, 4).await;
    roomy.put("data", vec![0; 300_000]).await.unwrap();
    let second = roomy.session(LONG_TTL).await.unwrap();
    let _newcomer = join(&second, 4, Duration::ZERO).await;
    eventually(async || owned.iter().filter(|it| it.is_recalled()).count() == 2).await;
}

#[tokio::test]
async fn the_commands_share_a_lock_and_show_who_holds_it() {
    let cluster = TestCluster::start(1).await;
    let start = || Background::start(cluster.tidewater(&["lock", "s", "--limit=2"]));
    let holders = [start(), start()];
    holders.iter().for_each(|holder| drop(holder.line()));
    for flags in [
        ["--limit=2", "--wait=0"],
        ["--limit=2", "--wait=50ms"],
        ["--shared", "--wait=0"],
    ] {
        fail(cluster.tidewater(&["lock", "s"]).args(flags), 3);
    }
    assert!(
        fail(&mut cluster.tidewater(&["lock", "s", "--limit=3"]), 1)
            .contains("limit=2, not limit=3")
    );
    fail(&mut cluster.tidewater(&["lock", "s", "--limit=0"]), 2);
    let waiter = start();
    queue_reaches(&cluster.client(), 3).await;
    for (command, name) in [("status", "--lock=s"), ("locks", "s")] {
        let table = cluster.run(&[command, name]);
        assert_eq!(
            ["holds", "waits"].map(|state| table.matches(state).count()),
            [2, 1],
            "{table}"
        );
        let shown = json_lines(&cluster.run(&[command, name, "--json"])).remove(0);
        assert_eq!(
            ["other_holders", "waiters"].map(|list| shown[list].as_array().unwrap().len()),
            [1, 1]
        );
    }
    holders[1].signal(Signal::SIGTERM);
    assert!(waiter.line().starts_with("holding"));
    cluster.run(&[
        "lock", "r", "--shared", "--", BINARY, "lock", "r", "--shared", "--wait=0", "--", "true",
    ]);
}

#[tokio::test]
async fn a_partitions_command_ends_before_the_next_owners_starts() {
    let cluster = TestCluster::start(1).await;
    // The command ignores SIGTERM, and fails if another has its partition.
    let script = r#"trap '' TERM; exec 9>$TIDEWATER_PARTITION; flock -n 9 && echo $TIDEWATER_PARTITION && sleep 600"#;
    let first = worker(&cluster, &["--grace=100ms"], script);
    assert_ne!(first.line(), first.line());
    let second = worker(&cluster, &["--grace=100ms"], script);
    assert_eq!(second.line(), "1");
    let shown = json_lines(&cluster.run(&["status", "--lock=s", "--json"])).remove(0);
    assert_eq!(shown["partitions"].as_array().unwrap().len(), 2);
    first.signal(Signal::SIGTERM);
    assert_eq!(second.line(), "0");
    assert_eq!(first.finish(), Some(0));

    let lease = cluster.client().contenders("s").await.unwrap()[0].lease;
    cluster.run(&["revoke", &format!("{lease:x}")]);
    assert_ne!(second.line(), second.line());
}

#[tokio::test]
async fn a_worker_leaves_when_a_command_or_its_supervisor_ends() {
    let cluster = TestCluster::start(1).await;
    let failing = worker(
        &cluster,
        &[],
        "test $TIDEWATER_PARTITION = 0 || exit 42; sleep 600",
    );
    assert_eq!(failing.finish(), Some(42));
    queue_reaches(&cluster.client(), 0).await;
    let orphaned = worker(&cluster, &[], "echo $PPID; setsid sleep 600");
    let [_, supervisor] = [(); 2].map(|()| Pid::from_raw(orphaned.line().parse().unwrap()));
    kill(supervisor, Signal::SIGKILL).unwrap();
    assert_eq!(orphaned.finish(), Some(1));
}

/// A traced process that is killed stays until its tracer collects it, as one in a write to a stalled disk does.
#[tokio::test]
async fn a_command_that_is_slow_to_die_keeps_its_partition_and_spares_the_others() {
    let cluster = TestCluster::start(1).await;
    let script = "echo $TIDEWATER_PARTITION $$; exec sleep 600";
    let first = worker(&cluster, &["--grace=0s"], script);
    let mut lines = [first.line(), first.line()];
    lines.sort();
    let [staying, moving] = lines.map(|line| Pid::from_raw(line[2..].parse().unwrap()));
    #[allow(unsafe_code, reason = "only this test traces a process")]
    // SAFETY: this request reads no memory.
    let traced = unsafe { libc::ptrace(libc::PTRACE_SEIZE, moving.as_raw(), 0usize, 0usize) };
    assert_eq!(traced, 0);

    let second = worker(
        &cluster,
        &[],
        &format!("test -e /proc/{moving} || {script}"),
    );
    eventually(async || tidewater_host::has_exited(moving.as_raw().cast_unsigned())).await;
    // The fault lasts for longer than any wait for a supervisor.
    tokio::time::sleep(Duration::from_secs(3)).await;
    kill(staying, None).unwrap();
    waitpid(moving, None).unwrap();
    assert!(second.line().starts_with("1 "));
    first.signal(Signal::SIGTERM);
    assert_eq!(first.finish(), Some(0));
}

#[tokio::test]
async fn a_worker_refuses_more_commands_than_it_could_stop_in_time() {
    let cluster = TestCluster::start(1).await;
    let script = r#"exec taskset -c "$(cut -d' ' -f39 /proc/$$/stat)" "$0" assign s --partitions=320 --ttl=4s --gather=60s -- true 2>&1"#;
    let worker = shell(&cluster, script);
    assert!(worker.line().contains("give a --ttl"));
    assert_eq!(worker.finish(), Some(1));
}

/// Runs a script in which `$0` is the binary.
fn shell(cluster: &TestCluster, script: &str) -> Background {
    let (model, mut command) = (cluster.tidewater(&[]), Command::new("sh"));
    let variables = model.get_envs();
    command.envs(variables.filter_map(|(name, value)| Some((name, value?))));
    command.args(["-c", script, BINARY]);
    Background::start(command)
}

#[tokio::test]
async fn a_worker_that_a_limit_refuses_says_so() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["limit", "set", "--prefix=s/", "--bytes=200"]);
    let worker = shell(
        &cluster,
        r#"exec "$0" assign s --partitions=8 --gather=0 2>&1"#,
    );
    assert!(worker.line().contains("over the limit"));
}

#[tokio::test]
async fn a_lone_worker_outgrows_its_soft_limit_on_descriptors_and_its_commands_keep_it() {
    let cluster = TestCluster::start(1).await;
    let script = r#"ulimit -Sn 32
        exec "$0" assign s --partitions=32 --gather=0 --ttl=600 -- sh -c 'ulimit -Sn; exec sleep 600'"#;
    let worker = shell(&cluster, script);
    (0..32).for_each(|_| assert_eq!(worker.line(), "32"));
    worker.signal(Signal::SIGTERM);
    assert_eq!(worker.finish(), Some(0));
}
