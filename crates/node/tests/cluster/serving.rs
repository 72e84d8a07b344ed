//! A healthy cluster at work.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tidewater_node::{ChangeListener, Node, NodeConfig, WAKE_ALL_INTERVAL};
use tidewater_state::{Change, Op, Proposal};
use tidewater_wire::{LeaseId, Revision, errors, pb};

use crate::support::*;

#[tokio::test]
async fn a_write_on_any_node_is_read_on_every_node() {
    let cluster = Cluster::start(5).await;
    for (n, writer) in cluster.running().enumerate() {
        let key = format!("key{n}");
        let revision = put(writer, &key).await;
        for reader in cluster.running() {
            reader.confirm().await.unwrap();
            assert_eq!(
                reader.state().get(key.as_bytes()).unwrap().mod_revision(),
                revision
            );
            assert!(reader.history().head() >= revision);
        }
    }
}

#[tokio::test]
async fn writes_apply_in_the_order_of_the_calls() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node((cluster.leader().await + 1) % 3);
    let grant = pb::LeaseGrantRequest { id: 7, ttl: 600 };
    run(node, Op::LeaseGrant(grant)).await.unwrap();

    // While apply cannot get the lock, all of the writes are in progress at once.
    let state = node.state();
    let batch = |_| node.write(proposal((0..100).map(|n| put_op(&format!("key{n}")))));
    let writes: Vec<_> = (0..200).map(batch).collect();
    let renewal = node.write(Proposal {
        renewals: vec![LeaseId(7), LeaseId(8)],
        ..Proposal::default()
    });
    drop(state);

    let renewed = renewal.await.unwrap();
    assert_eq!(renewed.ttls, [600, 0]);
    let mut last = Revision(1);
    for write in writes {
        let applied = write.await.unwrap();
        assert_eq!(applied.revision, Revision(last.0 + 100));
        last = applied.revision;
    }
    assert_eq!(renewed.revision, last);
}

#[tokio::test]
async fn an_abandoned_lease_expires_on_an_idle_cluster() {
    let cluster = Cluster::start(3).await;
    let started = Instant::now();
    run(
        cluster.node(0),
        Op::LeaseGrant(pb::LeaseGrantRequest { id: 7, ttl: 2 }),
    )
    .await
    .unwrap();
    eventually("the lease is gone", || {
        cluster.node(0).state().lease_count() == 0
    })
    .await;
    assert!(started.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn history_is_compacted_to_the_configured_length() {
    let cluster = Cluster::start_with(3, |config| config.retention.revisions = Some(50)).await;
    for n in 0..200 {
        put(cluster.node(0), &format!("key{n}")).await;
    }
    for node in cluster.running() {
        eventually("history is short", || {
            node.history().oldest() >= Revision(201 - 55)
        })
        .await;
        assert!(node.history().oldest().0 <= node.state().revision().0 - 50);
    }
}

#[tokio::test]
async fn history_is_compacted_by_age() {
    let age = Some(Duration::from_secs(1));
    let cluster = Cluster::start_with(1, |config| config.retention.age = age).await;
    put(cluster.node(0), "first").await;
    let second = put(cluster.node(0), "second").await;
    eventually("both are old", || {
        cluster.node(0).state().compact_revision() == second
    })
    .await;
}

#[tokio::test]
async fn a_full_disk_refuses_puts_until_there_is_room() {
    let cluster = Cluster::start(1).await;
    let (node, disk) = (cluster.node(0), &cluster.members[0].disk);
    put(node, "old").await;
    disk.set_capacity(Some(disk.used_bytes() + (128 << 10)));
    eventually("the node notices", || node.status().disk_full).await;

    let delete = pb::DeleteRangeRequest {
        key: "old".into(),
        ..Default::default()
    };
    let applied = node
        .write(proposal([put_op("new"), Op::DeleteRange(delete)]))
        .await
        .unwrap();
    let errors: Vec<_> = applied.replies.into_iter().map(Result::err).collect();
    assert_eq!(errors, [Some(errors::NO_SPACE), None]);
    assert_eq!(node.state().key_count(), 0);

    disk.set_capacity(None);
    put(node, "new").await;
}

#[tokio::test]
async fn a_leader_that_shuts_down_hands_over_first() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.leader().await;
    let node = cluster.members[leader].node.take().unwrap();
    node.shutdown().await;
    assert!(!node.status().health.serving);
    assert_eq!(node.confirm().await, Err(errors::STOPPED));
    let named = |other: &Node| other.status().health.leader;
    assert!(
        cluster
            .running()
            .filter_map(named)
            .any(|successor| successor != node.id())
    );
}

#[tokio::test]
async fn a_node_on_a_real_disk_keeps_its_writes() {
    let folder = tempfile::tempdir().unwrap();
    let config = NodeConfig {
        data_dir: folder.path().join("data"),
        wal_dir: Some(folder.path().join("wal")),
        ..Member::new("alone").config
    };
    let revision = put(&Node::start(config.clone()).unwrap(), "key").await;
    let mut node = None;
    eventually("it starts again", || {
        node = Node::start(config.clone()).ok();
        node.is_some()
    })
    .await;
    let node = node.unwrap();
    node.confirm().await.unwrap();
    assert_eq!(node.state().get(b"key").unwrap().mod_revision(), revision);
}

#[tokio::test]
async fn a_full_disk_takes_a_transaction_that_deletes_much_and_puts_little() {
    let cluster = Cluster::start(1).await;
    let (node, disk) = (cluster.node(0), &cluster.members[0].disk);
    for key in ["old1", "old2", "old3"] {
        put(node, key).await;
    }
    disk.set_capacity(Some(disk.used_bytes() + (128 << 10)));
    eventually("the node notices", || node.status().disk_full).await;

    let replace = |end: &'static str| {
        let delete = Op::DeleteRange(pb::DeleteRangeRequest {
            key: "old1".into(),
            range_end: end.into(),
            prev_kv: false,
        });
        run(node, txn_op(vec![delete.clone(), delete, put_op("new")]))
    };
    assert_eq!(replace("old2").await, Err(errors::NO_SPACE));
    replace("old4").await.unwrap();
    assert_eq!(node.state().key_count(), 1);
}

#[tokio::test]
async fn every_node_keeps_to_the_least_of_the_voters_quotas_until_that_voter_is_down() {
    const LEAST: u64 = 1000;
    let mut cluster = Cluster::start_with(3, |config| {
        if config.name == "n2" {
            config.quota_bytes = LEAST;
        }
    })
    .await;
    let agree_on = async |cluster: &Cluster, quota| {
        let is_known = || cluster.running().all(|it| it.status().quota_bytes == quota);
        eventually("all know the quota", is_known).await;
    };
    agree_on(&cluster, LEAST).await;
    let node = cluster.node(0);
    put(node, "fits").await;
    let too_much = txn_op((0..10).map(|n| put_op(&format!("key{n}"))).collect());
    let (mut outcome, began) = (Err(errors::TIMED_OUT), Instant::now());
    while outcome == Err(errors::TIMED_OUT) || outcome == Err(errors::REFUSED) {
        assert!(began.elapsed() < PATIENCE, "{outcome:?}");
        outcome = run(node, too_much.clone()).await;
    }
    assert_eq!(outcome, Err(errors::NO_SPACE));

    cluster.members[2].stop().await;
    agree_on(&cluster, cluster.members[0].config.quota_bytes).await;
    cluster.members[2].config.quota_bytes = 2 * LEAST;
    cluster.members[2].start();
    agree_on(&cluster, 2 * LEAST).await;
}

#[tokio::test]
async fn a_voter_whose_quota_is_below_the_data_stops_puts_but_no_session() {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("data", 100).await;
    cluster.members[2].stop().await;
    cluster.members[2].config.quota_bytes = 1000;
    cluster.members[2].start();
    let small = Some(cluster.node(2).id());
    let is_named = || {
        let mut statuses = cluster.running().map(|it| it.status());
        statuses.all(|it| it.health.serving && it.limiting_voter == small)
    };
    eventually("all name the small voter", is_named).await;
    for (lease, node) in (1..).zip(cluster.running()) {
        assert_eq!(run(node, put_op("more")).await, Err(errors::NO_SPACE));
        run(node, grant_op(lease, 600)).await.unwrap();
        let registration = leased_put_op(&format!("instance{lease}"), lease);
        run(node, registration).await.unwrap();
    }
}

#[tokio::test]
async fn a_replica_warns_quiet_watches_by_the_voters_retention() {
    let cluster = Cluster::start_with(1, |config| config.retention.revisions = Some(10)).await;
    let mut replica = Member::new("replica");
    replica.config.replica_of = cluster.members[0].urls();
    replica.start();
    let mut last = Revision(0);
    for _ in 0..20 {
        last = put(cluster.node(0), "key").await;
    }
    let is_told = || replica.node().half_retention() == Some(Revision(last.0 - 5));
    eventually("it knows where half of that begins", is_told).await;
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "that is what holds up apply")]
async fn a_follower_answers_heartbeats_while_its_disk_and_its_apply_both_hang() {
    let cluster = Cluster::start(3).await;
    cluster.converge().await;
    let leader = cluster.leader().await;
    let [hung, other] = [1, 2].map(|n| &cluster.members[(leader + n) % 3]);
    let (syncs, state) = (hung.disk.stall_syncs(), hung.node().state());
    let revision = put(cluster.node(leader), "key").await;

    // The hung node is now the only one that can confirm the leader's reads.
    other.node().shutdown().await;
    for _ in 0..100 {
        cluster.node(leader).confirm().await.unwrap();
    }
    assert!(hung.node().revision() < revision);
    drop((syncs, state));
    assert_eq!(put(hung.node(), "key").await, revision.next());
}

/// Cares about one key, and counts its wake-ups.
struct KeyListener(&'static str, AtomicU32);

impl ChangeListener for KeyListener {
    fn cares_about(&self, changes: &[&Change]) -> bool {
        (changes.iter()).any(|change| change.record.key() == self.0.as_bytes())
    }

    fn wake(&self) {
        self.1.fetch_add(1, Relaxed);
    }
}

#[tokio::test]
async fn a_listener_is_woken_for_each_of_its_changes_and_seldom_for_others() {
    let cluster = Cluster::start(1).await;
    let node = cluster.node(0);
    let [caring, other] = ["key", "other"].map(|key| Arc::new(KeyListener(key, 0.into())));
    let started = Instant::now();
    node.add_change_listener(caring.clone());
    node.add_change_listener(other.clone());
    for _ in 0..100 {
        let before = caring.1.load(Relaxed);
        put(node, "key").await;
        eventually("it is woken", || caring.1.load(Relaxed) > before).await;
    }
    let wake_ups = other.1.load(Relaxed);
    assert!(WAKE_ALL_INTERVAL * wake_ups.saturating_sub(1) <= started.elapsed());
}

#[tokio::test]
async fn the_log_is_kept_for_an_archive_across_a_restart() {
    const KEPT_BYTES: u64 = 16 << 10;
    let mut cluster = Cluster::start_members(1, |member| {
        (member.tuning.log_bytes, member.tuning.checkpoint_work) = (KEPT_BYTES, 1);
    })
    .await;
    let node = cluster.node(0);
    put(node, "first").await;
    let archived = node.export_log(None, &node.export_end(), 0).unwrap().last;
    node.hold_log_for(1, archived.unwrap());
    let is_saved = || cluster.members[0].disk.disk().open("archives").is_ok();
    eventually("the hold is saved", is_saved).await;
    cluster.members[0].stop().await;
    cluster.members[0].start();

    let node = cluster.node(0);
    for _ in 0..2 * KEPT_BYTES / 128 {
        put(node, "filler").await;
    }
    let index = archived.unwrap().index;
    eventually("the log is trimmed", || node.status().trimmed.0 >= index).await;
    assert_eq!(node.status().trimmed.0, index);
}

#[tokio::test]
async fn the_log_is_kept_for_the_archive_that_lags_most_up_to_a_limit() {
    const KEPT_BYTES: u64 = 16 << 10;
    let cluster = Cluster::start_members(1, |member| {
        (member.tuning.log_bytes, member.tuning.checkpoint_work) = (KEPT_BYTES, 1);
    })
    .await;
    let node = cluster.node(0);
    let end = || {
        node.export_log(None, &node.export_end(), 0)
            .unwrap()
            .last
            .unwrap()
    };
    // Another archive keeps up.
    let write = async |bytes| {
        for _ in 0..bytes / 128 {
            put(node, "filler").await;
            node.hold_log_for(2, end());
        }
    };
    put(node, "first").await;
    let archived = end();
    node.hold_log_for(1, archived);
    write(2 * KEPT_BYTES).await;
    eventually("the log is trimmed", || {
        node.status().trimmed.0 >= archived.index
    })
    .await;
    assert_eq!(node.status().trimmed.0, archived.index);

    write(8 * KEPT_BYTES).await;
    eventually("the archive is given up", || {
        node.status().log_bytes < 2 * KEPT_BYTES
    })
    .await;
}
