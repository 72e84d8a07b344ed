//! One test for each row of the table in `boot/recovery.rs`.

use std::collections::BTreeSet;

use tidewater_consensus::Position;
use tidewater_node::{
    Fatal, StartError,
    machine::{self, Disks, Enrolled, Identity, Image, Tuning},
};
use tidewater_state::{Caller, Change, Command, Op, Terms};
use tidewater_storage::{Checkpoints, Disk, MemDisk, Query, StorageError};
use tidewater_wire::{KeyRange, LogIndex, Revision, pb};

use crate::support::*;

const KEYS: usize = 300;

/// Three nodes with checkpoints, trimmed logs and sealed history. The last is then stopped.
async fn with_last_stopped() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("key", KEYS).await;
    cluster.members[2].stop().await;
    cluster
}

/// Starts the last node, and shows that it is whole and that its vote counts again.
async fn assert_last_recovers(mut cluster: Cluster) {
    cluster.members[2].start();
    cluster.assert_holds("key", KEYS).await;
    cluster.members[0].stop().await;
    put(cluster.node(2), "after").await;
}

fn read_folders(disks: Disks) -> machine::Recovery {
    let identity = Identity::load(&disks.data).unwrap().unwrap();
    machine::recover(disks, Tuning::default(), Enrolled::as_found(identity)).unwrap()
}

#[tokio::test]
async fn every_node_restarts_from_its_disk() {
    let mut cluster = Cluster::start(5).await;
    cluster.fill("key", KEYS).await;
    let last = put(cluster.node(4), "last").await;
    for (seed, member) in (0..).zip(&mut cluster.members) {
        member.stop().await;
        member.cut_power(seed);
    }
    cluster.members.iter_mut().for_each(Member::start);
    cluster.assert_holds("key", KEYS).await;
    assert_eq!(put(cluster.node(0), "next").await, last.next());
}

#[tokio::test]
async fn nodes_vote_while_their_checkpoints_load() {
    const FIRST_CHUNK: u64 = 24;
    let mut cluster = Cluster::start(3).await;
    cluster.fill("key", KEYS).await;
    let indexes = |disk: &MemDisk| {
        let paths = disk.files().into_iter().map(|(path, _)| path);
        Vec::from_iter(paths.filter(|path| path.ends_with(".checkpoint")))
    };
    for member in &mut cluster.members {
        eventually("a checkpoint", || !indexes(&member.disk).is_empty()).await;
        member.stop().await;
    }
    let (mut stalls, mut loading) = (Vec::new(), Vec::new());
    for member in &cluster.members[1..] {
        let stall = |path: String| member.disk.stall_reads(&path, FIRST_CHUNK);
        stalls.extend(indexes(&member.disk).into_iter().map(stall));
        loading.push(member.begin());
    }
    cluster.members[0].start();
    put(cluster.node(0), "early").await;
    assert!(!loading.iter().any(|start| start.is_finished()));

    drop(stalls);
    for (member, start) in cluster.members[1..].iter_mut().zip(loading) {
        member.node = Some(start.join().unwrap().unwrap());
    }
    cluster.assert_holds("key", KEYS).await;
    cluster.assert_holds("early", 1).await;
}

#[tokio::test]
async fn deletions_stay_deleted_through_checkpoints_and_restarts() {
    let mut cluster = Cluster::start(1).await;
    let bulk = (0..5000).map(|n| put_op(&format!("key{n}")));
    cluster.node(0).write(proposal(bulk)).await.unwrap();
    let mut runs_loaded = 0;
    for round in 0..6 {
        let key = format!("key{}", round * 700);
        let delete = pb::DeleteRangeRequest {
            key: key.into(),
            ..Default::default()
        };
        cluster.fill(&format!("key{round}-"), 5).await;
        run(cluster.node(0), Op::DeleteRange(delete)).await.unwrap();
        cluster.fill("key4999", 1).await;
        let hash = cluster.node(0).state().hash();

        let member = &mut cluster.members[0];
        member.stop().await;
        runs_loaded += member
            .disk
            .files()
            .iter()
            .filter(|(path, _)| path.ends_with(".run"))
            .count();
        member.start();
        cluster.converge().await;
        assert_eq!(cluster.node(0).state().hash(), hash);
    }
    assert!(runs_loaded >= 9);
}

#[tokio::test]
async fn a_vast_deletion_reaches_history_and_checkpoints_and_frees_the_disk() {
    let mut cluster = Cluster::start(1).await;
    let bulk = (0..5000).map(|n| put_op(&format!("key{n}")));
    cluster.node(0).write(proposal(bulk)).await.unwrap();
    cluster.fill("other", 5).await;
    let full_bytes = cluster.node(0).status().checkpoint_bytes;
    for (prefix, count) in [("key1", 1111), ("key", 3889)] {
        let range = KeyRange::prefix(prefix.into());
        let (key, range_end) = range.clone().into_wire();
        let delete = pb::DeleteRangeRequest {
            key,
            range_end,
            prev_kv: false,
        };
        let query = Query {
            range: range.clone(),
            after: cluster.node(0).state().revision(),
            through: Revision::MAX,
            max_bytes: usize::MAX,
            want_prev: true,
        };
        let doomed: Vec<_> = cluster.node(0).state().records(&range).cloned().collect();
        assert_eq!(doomed.len(), count);
        let deletion = |prev| Change::deletion(prev, query.after.next());
        let expected: Vec<_> = doomed.into_iter().map(deletion).collect();
        run(cluster.node(0), Op::DeleteRange(delete)).await.unwrap();
        let read = |cluster: &Cluster| cluster.node(0).history().read(&query).unwrap().changes;
        assert_eq!(read(&cluster), expected);

        cluster.fill("other", 5).await;
        cluster.members[0].stop().await;
        cluster.members[0].start();
        cluster.converge().await;
        assert_eq!(cluster.node(0).state().count(&range), 0);
        assert_eq!(read(&cluster), expected);
    }
    assert!(cluster.node(0).status().checkpoint_bytes < full_bytes / 4);
}

/// The keys that are put lie outside the deletion, where a read may skip a vast revision.
#[tokio::test]
async fn a_vast_deletion_keeps_its_place_among_its_transactions_other_changes() {
    let mut cluster = Cluster::start(1).await;
    let bulk = (0..5000).map(|n| put_op(&format!("key{n:04}")));
    let small = ["b1", "b2", "y1", "y2", "z"].map(put_op);
    let node = cluster.node(0);
    let filled = node.write(proposal(bulk.chain(small))).await.unwrap();
    let delete = |prefix: &'static str| {
        let (key, range_end) = KeyRange::prefix(prefix.into()).into_wire();
        Op::DeleteRange(pb::DeleteRangeRequest {
            key,
            range_end,
            prev_kv: false,
        })
    };
    let steps = vec![
        put_op("z"),
        delete("b"),
        delete("key"),
        delete("y"),
        put_op("a"),
    ];
    let ops = [put_op("first"), txn_op(steps), put_op("last")];
    node.write(proposal(ops)).await.unwrap();
    let mixed = filled.revision.next().next();
    let swept = (0..5000).map(|n| format!("key{n:04}"));
    let named = |keys: &[&str]| Vec::from_iter(keys.iter().map(|key| key.to_string()));
    let mut all = named(&["z", "b1", "b2"]);
    all.extend(swept.chain(named(&["y1", "y2", "a"])));
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.fill("other", 5).await;
            cluster.members[0].stop().await;
            cluster.members[0].start();
            cluster.converge().await;
        }
        for prefix in ["a", "z", "y", "key4", ""] {
            let query = Query {
                range: KeyRange::prefix(prefix.into()),
                after: mixed.previous(),
                through: mixed,
                max_bytes: usize::MAX,
                want_prev: true,
            };
            let changes = cluster.node(0).history().read(&query).unwrap().changes;
            let expected = all.iter().filter(|key| key.starts_with(prefix));
            let keys = changes.iter().map(|change| change.record.key());
            assert!(keys.eq(expected.map(String::as_bytes)), "under {prefix:?}");
        }
    }
}

#[tokio::test]
async fn a_key_made_again_before_a_restart_can_still_be_deleted() {
    let mut cluster = Cluster::start(1).await;
    let bulk = (0..5000).map(|n| put_op(&format!("key{n}")));
    cluster.node(0).write(proposal(bulk)).await.unwrap();
    let delete = || {
        Op::DeleteRange(pb::DeleteRangeRequest {
            key: "key7".into(),
            ..Default::default()
        })
    };
    for ops in [vec![], vec![delete(), put_op("key7")], vec![delete()]] {
        cluster.node(0).write(proposal(ops)).await.unwrap();

        cluster.fill("other", 5).await;
        let hash = cluster.node(0).state().hash();
        cluster.members[0].stop().await;
        cluster.members[0].start();
        cluster.converge().await;
        assert_eq!(cluster.node(0).state().hash(), hash);
    }
}

#[tokio::test]
async fn a_member_that_was_long_away_gets_a_snapshot_and_the_history() {
    let cluster = with_last_stopped().await;
    cluster.fill("missed", KEYS).await;
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_wiped_member_rejoins() {
    let mut cluster = with_last_stopped().await;
    cluster.members[2].disk = MemDisk::new();
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_rolled_back_member_catches_up() {
    let mut cluster = Cluster::start(3).await;
    let old = cluster.members[2].disk.image();
    cluster.fill("key", KEYS).await;
    cluster.members[2].stop().await;
    cluster.members[2].disk = old;
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_damaged_log_is_repaired() {
    let cluster = with_last_stopped().await;
    cluster.members[2].damage("log/");
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_damaged_checkpoint_is_repaired() {
    let cluster = with_last_stopped().await;
    let member = &cluster.members[2];
    member.damage("checkpoints/");
    let copy = member.disk.image();
    let disks = Disks::new(copy.disk()).unwrap();
    read_folders(disks);
    let is_set_aside = |(name, _): &(String, u64)| name.ends_with(".checkpoint.damaged");
    assert!(copy.files().iter().any(is_set_aside));
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn members_whose_indexes_are_all_damaged_keep_their_files_until_one_is_whole() {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("key", KEYS).await;
    for member in &mut cluster.members {
        member.stop().await;
    }
    let intact = cluster.members[0].disk.image();
    let data = |member: &Member| {
        let files = member.disk.files().into_iter();
        let files = files.map(|(path, size)| (path.replace(".damaged", ""), size));
        BTreeSet::from_iter(
            files.filter(|(path, _)| path.ends_with(".checkpoint") || path.ends_with(".run")),
        )
    };
    let before = Vec::from_iter(cluster.members.iter().map(data));
    (cluster.members.iter()).for_each(|member| member.damage(".checkpoint"));
    for _ in 0..2 {
        cluster.start_all();
        tokio::time::sleep(cluster.members[0].config.election_timeout * 3).await;
        assert!(cluster.running().all(|node| !node.status().health.serving));
        for (member, before) in cluster.members.iter_mut().zip(&before) {
            member.stop().await;
            assert_eq!(data(member), *before);
            let disks = Disks::new(member.disk.disk()).unwrap();
            assert!(machine::salvage_what_is_intact(disks).is_err());
        }
    }

    let disk = cluster.members[0].disk.disk();
    for (path, size) in before[0].iter().cloned() {
        let bytes = intact.open(&path).unwrap().read(0, size as usize).unwrap();
        disk.create(&path).unwrap().write(0, &bytes).unwrap();
    }
    cluster.start_all();
    cluster.assert_holds("key", KEYS).await;
}

#[tokio::test]
async fn lost_history_is_fetched_from_peers() {
    let cluster = with_last_stopped().await;
    cluster.members[2].damage("history/");
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_damaged_identity_is_asked_for_again() {
    let cluster = with_last_stopped().await;
    cluster.members[2].damage("identity");
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_diverged_member_stops_and_stays_stopped() {
    let mut cluster = Cluster::start(3).await;
    let member = &mut cluster.members[2];
    member.stop().await;
    let disks = Disks::new(member.disk.disk()).unwrap();
    let store = read_folders(disks).store;
    let Image {
        mut point,
        mut state,
    } = store.capture();
    // A checkpoint of the first entry, which changes nothing, with a lease that nobody granted.
    point.position = Position {
        index: LogIndex(1),
        term: store.log.term(LogIndex(1)).unwrap(),
    };
    let op = Op::LeaseGrant(pb::LeaseGrantRequest { id: 1, ttl: 3600 });
    let stray = Command {
        caller: Caller::Server,
        op,
    };
    state
        .apply(stray, Terms::default(), false, &mut Vec::new())
        .unwrap();
    let checkpoints = Checkpoints::open(member.disk.disk().folder("checkpoints").unwrap()).unwrap();
    let (mut draft, mut walk) = machine::Draft::of(&checkpoints, &point, state).unwrap();
    while draft.step(&mut walk).unwrap().is_some() {}
    draft.finish(&point).unwrap();
    drop(store);

    member.start();
    assert!(matches!(*member.failure().await, Fatal::Diverged));
    assert!(!member.node().status().health.serving);
    member.stop().await;
    let before = member.disk.files();
    let refusal = member.try_start().err();
    assert!(matches!(refusal, Some(StartError::Fatal(Fatal::Diverged))));
    assert_eq!(member.disk.files(), before);
    member.disk = MemDisk::new();
    cluster.fill("key", KEYS).await;
    assert_last_recovers(cluster).await;
}

#[tokio::test]
async fn a_lone_node_with_damage_stops_and_says_why() {
    let mut cluster = Cluster::start(1).await;
    cluster.fill("key", KEYS).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    let intact = member.disk.image();

    for part in ["log/", "checkpoints/"] {
        member.disk = intact.image();
        member.damage(part);
        for _ in 0..2 {
            let error = member.try_start().err().expect("it does not start");
            assert!(
                matches!(error, StartError::Fatal(Fatal::NoPeerToRepair(_))),
                "{error}"
            );
        }
    }
}

#[tokio::test]
async fn a_failed_sync_stops_the_node_without_an_acknowledgement() {
    let cluster = Cluster::start(1).await;
    let member = &cluster.members[0];
    eventually("it has published its name", || {
        !member.node().state().members().is_empty()
    })
    .await;
    member.disk.fail_next_sync();
    // A background thread may meet the failure first, and then this write is safe either way.
    let acknowledged = run(member.node(), put_op("key")).await.is_ok();
    let fatal = member.failure().await;
    assert!(
        matches!(*fatal, Fatal::Storage(StorageError::SyncFailed(..))),
        "{fatal}"
    );
    assert!(run(member.node(), put_op("later")).await.is_err());

    let mut cluster = cluster;
    cluster.members[0].stop().await;
    cluster.members[0].cut_power(0);
    cluster.members[0].start();
    cluster.converge().await;
    assert!(!acknowledged || cluster.node(0).state().get(b"key").is_some());
}

#[tokio::test]
async fn a_second_node_on_the_folder_is_refused() {
    let cluster = Cluster::start(1).await;
    let error = cluster.members[0]
        .try_start()
        .err()
        .expect("it does not start");
    assert!(
        error.to_string().contains("in use by another process"),
        "{error}"
    );
    put(cluster.node(0), "key").await;
}

#[tokio::test]
async fn a_folder_that_is_not_the_nodes_own_is_refused_before_any_repair() {
    let mut cluster = with_last_stopped().await;
    let (stranger, member) = (cluster.members[0].config.clone(), &mut cluster.members[2]);
    member.damage("checkpoints/");
    let before = member.disk.files();
    let mut replica = member.config.clone();
    replica.replica_of = stranger.advertise_peer_urls.clone();

    for (config, complaint) in [(stranger, "another member"), (replica, "--replica-of")] {
        member.config = config;
        let error = member.try_start().err().expect("it does not start");
        assert!(error.to_string().contains(complaint), "{error}");
        assert_eq!(member.disk.files(), before);
    }
}

#[tokio::test]
async fn a_power_cut_soon_after_a_start_on_a_fresh_copy_loses_nothing() {
    let mut cluster = Cluster::start(1).await;
    cluster.fill("key", KEYS).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    let original = std::mem::take(&mut member.disk);
    copy_files(&original, "", &member.disk, "");
    member.start();
    cluster.accept_copies().await;
    let member = &mut cluster.members[0];
    put(member.node(), "late").await;
    member.stop().await;
    let used = member.disk.image();
    for seed in 0..8 {
        cluster.members[0].disk = used.image();
        cluster.members[0].cut_power(seed);
        cluster.members[0].start();
        cluster.assert_holds("key", KEYS).await;
        cluster.assert_holds("late", 1).await;
        cluster.members[0].stop().await;
    }
}

#[tokio::test]
async fn a_snapshot_comes_from_the_only_peer_though_it_cannot_be_dialled() {
    let mut cluster = Cluster::start(3).await;
    put(cluster.node(2), "early").await;
    cluster.members[2].stop().await;
    cluster.fill("filler", 1).await;
    cluster.fill("key", 20).await;
    cluster.members[1].stop().await;
    let hidden = &mut cluster.members[0];
    hidden.stop().await;
    hidden.config.listen_peer_urls = vec![fresh_url()];
    hidden.start();
    cluster.members[2].start();
    cluster.assert_holds("key", 20).await;
}
