//! A node may be stopped the moment that it is ready, so its folders must be ready first.

use tidewater_node::machine::{self, Disks, Enrolment, Heard, Step};
use tidewater_storage::MemDisk;

use crate::{old_logs::roll_back_log, support::*};

/// The member's disk after a power cut at the moment when it first serves.
async fn disk_when_ready(member: &Member) -> MemDisk {
    let mut health = member.node().health();
    let is_ready = tokio::time::timeout(PATIENCE, health.wait_for(|health| health.serving));
    is_ready.await.unwrap().unwrap();
    let disk = member.disk.image();
    disk.power_loss(0);
    disk
}

#[tokio::test]
async fn moved_folders_are_no_longer_copies_once_their_nodes_are_ready() {
    let mut cluster = Cluster::start(3).await;
    for member in &mut cluster.members {
        member.stop().await;
        member.disk = member.disk.noticed_copy();
    }
    cluster.start_all();
    let ready = |number: usize| disk_when_ready(&cluster.members[number]);
    let (first, second, third, ()) =
        tokio::join!(ready(0), ready(1), ready(2), cluster.accept_copies());
    for (member, disk) in cluster.members.iter().zip([first, second, third]) {
        let disks = Disks::new(disk.disk()).unwrap();
        let enrolment = Enrolment::open(disks, &member.config, &member.tuning, 1).unwrap();
        assert!(!enrolment.description().copied);
    }
}

#[tokio::test]
async fn new_inode_numbers_do_not_make_a_copy_of_an_original_or_hide_a_copy() {
    let mut cluster = Cluster::start_members(1, |member| member.disk.renumber_inodes()).await;
    let member = &mut cluster.members[0];
    let is_copy = |member: &Member, data: &MemDisk, log: &MemDisk| {
        let disks = Disks {
            data: data.image().disk(),
            log: Disks::new(log.image().disk()).unwrap().log,
        };
        let enrolment = Enrolment::open(disks, &member.config, &member.tuning, 1).unwrap();
        enrolment.description().copied
    };
    for key in ["first", "second"] {
        put(member.node(), key).await;
        member.stop().await;
        member.lose_restart_note();
        member.disk.renumber_inodes();
        let (original, copy) = (&member.disk, &member.disk.noticed_copy());
        assert!(!is_copy(member, original, original));
        assert!(is_copy(member, copy, original) && is_copy(member, original, copy));
        member.start();
    }
    put(member.node(), "third").await;
}

#[tokio::test]
async fn a_new_replicas_folder_can_be_backed_up_once_it_is_ready() {
    let cluster = Cluster::start(1).await;
    let revision = put(cluster.node(0), "newest").await;
    let mut replica = Member::new("replica");
    replica.config.replica_of = cluster.members[0].urls();
    replica.start();
    let disk = disk_when_ready(&replica).await.disk();
    assert!(!machine::Identity::load(&disk).unwrap().unwrap().incomplete);
    replica.stop().await;
    let image = machine::salvage(Disks::new(replica.disk.disk()).unwrap()).unwrap();
    assert_eq!(image.state.revision(), revision);
}

#[tokio::test]
async fn a_rolled_back_log_is_no_longer_in_doubt_once_its_node_is_ready() {
    let mut cluster = Cluster::start(3).await;
    cluster.members[2].stop().await;
    let old = cluster.members[2].disk.image();
    cluster.members[2].start();
    put(cluster.node(2), "later").await;
    cluster.converge().await;
    let member = &mut cluster.members[2];
    member.stop().await;
    roll_back_log(&member.disk, &old);
    let is_in_doubt = |disk: MemDisk, member: &Member| {
        let disks = Disks::new(disk.disk()).unwrap();
        let opened = Enrolment::open(disks.clone(), &member.config, &member.tuning, 1);
        let Ok(Step::Ready(enrolled)) = opened.unwrap().step(&Heard::default(), 2) else {
            panic!("an original log starts without asking its peers");
        };
        let recovery = machine::recover(disks, member.tuning.clone(), *enrolled);
        recovery.unwrap().recovered.copied
    };
    assert!(is_in_doubt(member.disk.image(), member));
    member.start();
    assert!(!is_in_doubt(disk_when_ready(member).await, member));
}

#[tokio::test]
async fn a_change_of_members_whose_node_stops_has_an_unknown_outcome() {
    let cluster = Cluster::start(1).await;
    put(cluster.node(0), "key").await;
    cluster.members[0].disk.crash_after(Some(0));
    let outcome = cluster.node(0).add_member(vec![fresh_url()], true).await;
    assert_eq!(outcome, Err(tidewater_wire::errors::TIMED_OUT));
}
