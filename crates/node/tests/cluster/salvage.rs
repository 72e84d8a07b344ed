//! A backup from a folder is whole, or says that it is not.

use tidewater_node::Node;
use tidewater_node::machine::{self, Description, Disks, Enrolment, Heard, Identity, Stage, Step};
use tidewater_storage::Disk;
use tidewater_wire::NodeId;

use crate::support::*;

/// Under other ids, replay would drop every put that names a lease.
#[tokio::test]
async fn leases_keep_their_ids_without_an_identity_or_a_checkpoint() {
    let mut cluster = Cluster::start_members(1, |member| {
        member.tuning.checkpoint_work = u64::MAX / 4;
    })
    .await;
    let member = &mut cluster.members[0];
    run(member.node(), grant_op(0, 600)).await.unwrap();
    member.stop().await;
    let salvaged = || machine::salvage(Disks::new(member.disk.disk()).unwrap()).unwrap();
    let whole = salvaged().state;
    assert_eq!(whole.lease_count(), 1);
    member.damage("identity");
    assert_eq!(salvaged().state.hash(), whole.hash());
}

#[tokio::test]
async fn a_wiped_member_that_could_have_founded_knows_that_it_is_incomplete() {
    let cluster = Cluster::start(3).await;
    let peer = Description {
        identity: (Identity::load(&cluster.members[0].disk.disk()).unwrap()).unwrap(),
        incarnation: NodeId(1),
        stage: Stage::Led,
        copied: false,
        ..Description::default()
    };
    let heard = Heard {
        contacts: vec![peer],
        ..Heard::default()
    };
    let Member { config, tuning, .. } = &cluster.members[1];
    let disks = Disks::new(tidewater_storage::MemDisk::new().disk()).unwrap();
    let mut enrolment = Enrolment::open(disks.clone(), config, tuning, 7).unwrap();
    let Step::Ready(enrolled) = enrolment.step(&heard, 8).unwrap() else {
        panic!("it has heard of a leader");
    };
    machine::recover(disks.clone(), tuning.clone(), *enrolled).unwrap();
    assert!(Identity::load(&disks.data).unwrap().unwrap().incomplete);
}

/// A folder of a sole voter that an older build has moved to `--wal-dir`, and its leftover log.
async fn with_leftover_log(
    adjust: impl Fn(&mut Member),
    write_more: impl AsyncFnOnce(&Cluster),
) -> (Member, Disks) {
    let mut cluster = Cluster::start_members(1, adjust).await;
    put(cluster.node(0), "before").await;
    cluster.members[0].stop().await;
    let leftover = cluster.members[0].disk.image();
    cluster.members[0].start();
    write_more(&cluster).await;
    let mut member = cluster.members.remove(0);
    member.stop().await;
    member.disk.remove("log-moves").unwrap();
    member.disk.remove("log-reach").unwrap();
    leftover.remove("log/log-moves").unwrap();
    let (data, log) = (member.disk.disk(), leftover.folder("log").unwrap());
    (member, Disks { data, log })
}

#[tokio::test]
async fn a_log_that_an_older_builds_checkpoint_has_outrun_is_refused() {
    let (mut member, disks) = with_leftover_log(|_| {}, async |it| it.fill("later", 1).await).await;
    assert_is_left_behind(&disks);
    let started = Node::start_on(member.config.clone(), disks, member.tuning.clone());
    assert!(started.err().unwrap().to_string().contains("--wal-dir"));
    member.stop().await;
    member.start();
    member.node().confirm().await.unwrap();
    assert!(member.node().state().get(b"later0").is_some());
}

fn assert_is_left_behind(disks: &Disks) {
    let refusal = machine::salvage(disks.clone()).err().unwrap();
    assert!(refusal.to_string().contains("--wal-dir"), "{refusal}");
}

#[tokio::test]
async fn a_log_that_an_older_builds_history_has_outrun_is_not_taken_for_a_whole_backup() {
    let no_checkpoints = |member: &mut Member| member.tuning.checkpoint_work = u64::MAX / 4;
    let (_, disks) = with_leftover_log(no_checkpoints, async |cluster| {
        let later = put(cluster.node(0), "later").await;
        cluster.node(0).history().seal_through(later).unwrap();
    })
    .await;
    assert_is_left_behind(&disks);
}
