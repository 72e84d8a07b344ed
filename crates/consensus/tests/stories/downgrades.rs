//! A node may go back to a build before format 4 until the cluster's format has risen. That build
//! neither updates the restart note nor numbers its runs.

use tidewater_consensus::{LogDoubt, SurveyState};

use crate::cluster::*;
use crate::recovery::write_on_a_bare_majority;

/// Five voters, which stay in format 3 for their leader's first three seconds.
fn cluster_in_format_3() -> Cluster {
    let mut cluster = Cluster::stopped(5);
    cluster.membership.format = 3;
    (1..=5).for_each(|id| cluster.start(id));
    cluster.within(SECOND, Cluster::is_whole);
    cluster.run(10 * MS);
    cluster
}

/// Node 3 helps to commit "a", and stops. Its disk and its note are then as they were before that.
fn roll_back_to_a_stale_note(cluster: &mut Cluster) {
    let (old, note) = (cluster.disks[&3].clone(), cluster.notes[&3]);
    write_on_a_bare_majority(cluster);
    cluster.cut.clear();
    cluster.in_flight.clear();
    (1..=3).for_each(|id| cluster.stop(id));
    cluster.disks.insert(3, old);
    cluster.notes.insert(3, note);
}

/// No peer has recorded that the note's run has ended, since they all ran the older build.
#[test]
fn a_note_does_not_lift_the_floor_before_format_4() {
    let mut cluster = cluster_in_format_3();
    roll_back_to_a_stale_note(&mut cluster);
    cluster.separate(&[2], &[4, 5]);
    (2..=3).for_each(|id| cluster.start(id));
    cluster.write(4, "b");
    assert_eq!(cluster.payloads(4), ["a", "b"]);
}

#[test]
fn restarted_processes_need_only_a_majority_before_format_4() {
    let mut cluster = cluster_in_format_3();
    cluster.write(1, "a");
    (4..=5).for_each(|id| cluster.stop(id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.within(SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(3), ["a"]);
}

#[test]
fn a_log_whose_run_the_older_build_erased_is_not_taken_for_a_rolled_back_one() {
    for start in [Cluster::start, Cluster::reboot] {
        let mut cluster = cluster_in_format_3();
        for _ in 0..3 {
            cluster.reboot(3);
            cluster.within(SECOND, Cluster::is_whole);
        }
        (3..=5).for_each(|id| cluster.stop(id));
        let disk = cluster.disks.get_mut(&3).unwrap();
        (disk.survey_state, disk.state.writes) = (SurveyState::default(), 0);

        // The first process of this build hears nobody, and is restarted.
        cluster.separate(&[3], &[1, 2]);
        for _ in 0..2 {
            start(&mut cluster, 3);
            cluster.run(2 * SECOND);
            cluster.cut.clear();
        }
        assert_eq!(cluster.core(3).survey_wait().unwrap().doubt, LogDoubt::None);
        cluster.core(3).vouch();
        cluster.write(3, "a");

        // Once it has caught up, a rollback shows again.
        let old = cluster.disks[&3].clone();
        cluster.write(3, "b");
        cluster.disks.insert(3, old);
        cluster.start(3);
        cluster.run(SECOND);
        let wait = cluster.core(3).survey_wait().unwrap();
        assert_eq!(wait.doubt, LogDoubt::RolledBack);
    }
}
