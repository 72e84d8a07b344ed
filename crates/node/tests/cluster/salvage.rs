//! A backup from a folder is whole, or says that it is not.

use tidewater_node::machine::{self, Description, Disks, Enrolment, Heard, Identity, Stage, Step};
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
