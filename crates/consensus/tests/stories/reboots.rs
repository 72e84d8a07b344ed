//! What a node needs before it takes part, after a restart of its process or of its machine.

use tidewater_consensus::{Event, Grounds, LogDoubt, MemberChange, Role};
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::members::{add, change, remove};
use crate::recovery::write_on_a_bare_majority;

/// Cuts the power of every machine, and boots only these.
fn power_cut(cluster: &mut Cluster, booting: &[u64]) {
    cluster.nodes.clear();
    cluster.notes.clear();
    cluster.in_flight.clear();
    cluster.cut.clear();
    booting.iter().for_each(|id| cluster.start(*id));
}

fn assert_waits(cluster: &mut Cluster) {
    cluster.run(20 * SECOND);
    assert_eq!(cluster.leader(), None);
}

/// Beside the logs that are known to be old, any one of these may be silently so.
fn assert_waits_until_vouched_for(cluster: &mut Cluster, whole: &[u64]) {
    assert_waits(cluster);
    for id in whole {
        let wait = cluster.core(*id).survey_wait().expect("it says why");
        assert!(wait.may_be_vouched_for && !wait.old_urls.is_empty());
        cluster.core(*id).vouch();
    }
    cluster.within(3 * SECOND, Cluster::all_serve);
}

#[test]
fn a_member_that_answers_is_not_absent_for_a_dead_incarnation_of_its_own() {
    let mut cluster = Cluster::stopped(5);
    let seats = &mut cluster.membership.members;
    let mut dead = seats[&NodeId(3)].clone();
    (dead.learner, dead.awaits_vote) = (true, true);
    seats.insert(NodeId(33), dead);
    power_cut(&mut cluster, &[3, 4, 5]);
    assert_waits(&mut cluster);
    for id in [3, 4] {
        let wait = cluster.core(id).survey_wait().unwrap();
        assert_eq!(wait.absent_urls, [urls(1), urls(2)].concat());
    }
}

#[test]
fn a_rolled_back_disk_waits_for_the_machines_that_boot_late() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.disks.insert(3, old);
    power_cut(&mut cluster, &[3, 4, 5]);
    assert_waits(&mut cluster);
    let wait = cluster.core(3).survey_wait().unwrap();
    assert_eq!((wait.answering, wait.missing), (3, 1));
    assert_eq!(wait.absent_urls, [urls(1), urls(2)].concat());

    cluster.start(2);
    cluster.within(SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(3), ["a"]);
    assert_eq!(cluster.core(3).survey_wait(), None);
}

#[test]
fn a_power_cut_ends_by_itself_with_enough_voters_and_not_with_one_fewer() {
    for (voters, enough) in [(3, 3), (4, 3), (5, 4), (6, 4), (7, 5)] {
        let mut cluster = Cluster::new(voters);
        cluster.write(1, "a");
        let booting = Vec::from_iter((1..=voters).rev().take(enough));
        power_cut(&mut cluster, &booting);
        cluster.within(800 * MS, Cluster::all_serve);
        assert_eq!(cluster.payloads(voters), ["a"]);
        power_cut(&mut cluster, &booting[1..]);
        assert_waits(&mut cluster);
    }
}

#[test]
fn three_of_four_are_enough_soon_after_a_change_even_if_nobody_writes() {
    let mut cluster = Cluster::new(5);
    cluster.node(1).has_leases = false;
    cluster.run(200 * MS);
    change(&mut cluster, 1, remove(5)).unwrap();
    cluster.run(200 * MS);
    power_cut(&mut cluster, &[2, 3, 4]);
    cluster.within(800 * MS, Cluster::all_serve);
}

#[test]
fn three_of_four_are_not_enough_while_a_log_holds_a_newer_change() {
    let mut cluster = Cluster::new(4);
    change(&mut cluster, 1, add(5, true)).unwrap();
    cluster.start(5);
    cluster.write(1, "before");
    cluster.run(SECOND);
    let (old, four_voters) = (cluster.disks[&3].clone(), cluster.membership.clone());
    // Node 2 logs the promotion of node 5, and never hears that it has committed.
    cluster.separate(&[1], &[4]);
    let promotion = MemberChange::Promote { id: NodeId(5) };
    cluster.core(1).propose_change(promotion).unwrap();
    cluster.within(SECOND, |cluster| cluster.votes(5));
    cluster.separate(&[1], &[2]);
    cluster.write(1, "a");

    cluster.disks.insert(3, old);
    cluster.membership = four_voters;
    power_cut(&mut cluster, &[2, 3, 4]);
    assert_waits(&mut cluster);
}

#[test]
fn a_bare_majority_goes_on_once_the_operator_has_vouched_for_each_disk() {
    let mut cluster = Cluster::new(5);
    write_on_a_bare_majority(&mut cluster);
    power_cut(&mut cluster, &[3, 4, 5]);
    for id in 3..=5 {
        assert_waits(&mut cluster);
        cluster.core(id).vouch();
    }
    cluster.within(3 * SECOND, Cluster::all_serve);
    assert!(cluster.saw(3, Event::Passed(Grounds::Vouched)));
    assert_eq!(cluster.payloads(5), ["a"]);
    power_cut(&mut cluster, &[3, 4, 5]);
    assert_waits(&mut cluster);
}

#[test]
fn trusted_disks_go_on_with_a_bare_majority_unless_a_frame_was_dropped() {
    let mut cluster = Cluster::new(3);
    cluster.trusts_disks = true;
    power_cut(&mut cluster, &[2, 3]);
    assert!(cluster.within(4 * SECOND, Cluster::all_serve) > 3 * SECOND);
    // The second start finds a clean log, and must remember what the first found.
    for dropped_frame in [true, false] {
        cluster.disks.get_mut(&2).unwrap().dropped_frame = dropped_frame;
        power_cut(&mut cluster, &[2, 3]);
        assert_waits(&mut cluster);
    }
    cluster.core(2).vouch();
    cluster.within(3 * SECOND, Cluster::all_serve);
}

#[test]
fn nobody_can_vouch_for_a_log_that_falls_short_of_its_note() {
    let mut cluster = Cluster::new(5);
    cluster.trusts_disks = true;
    let old = write_on_a_bare_majority(&mut cluster);
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.cut.clear();
    cluster.disks.insert(3, old);
    for start in [Cluster::start, Cluster::start, Cluster::reboot] {
        start(&mut cluster, 3);
        cluster.core(3).vouch();
        cluster.core(3).vouch_despite_later_run();
        assert_waits(&mut cluster);
        let wait = cluster.core(3).survey_wait().unwrap();
        assert_eq!(wait.doubt, LogDoubt::RolledBack);
    }
}

#[test]
fn a_majority_that_falls_short_of_its_notes_waits_for_the_right_logs() {
    for (voters, rolled_back) in [(3, 2), (3, 3), (4, 3), (5, 3)] {
        let mut cluster = Cluster::new(voters);
        let old = cluster.disks.clone();
        cluster.write(1, "a");
        cluster.run(10 * MS);
        (1..=voters).for_each(|id| cluster.stop(id));
        let newest = cluster.disks.clone();
        cluster
            .disks
            .extend((1..=rolled_back).map(|id| (id, old[&id].clone())));
        (1..=voters).for_each(|id| cluster.start(id));
        assert_waits(&mut cluster);
        let all = Vec::from_iter(1..=voters);
        power_cut(&mut cluster, &all);
        assert_waits(&mut cluster);

        cluster.disks = newest;
        power_cut(&mut cluster, &all);
        cluster.within(5 * SECOND, Cluster::all_serve);
        assert_eq!(cluster.payloads(1), ["a"]);
    }
}

#[test]
fn a_majority_of_outrun_logs_waits_for_the_operator_though_every_voter_answers() {
    let mut cluster = Cluster::new(3);
    (1..=3).for_each(|id| cluster.stop(id));
    for id in [2, 3] {
        let disk = cluster.disks.get_mut(&id).unwrap();
        disk.survey_state.note_outrun();
    }
    power_cut(&mut cluster, &[1, 2, 3]);
    assert_waits_until_vouched_for(&mut cluster, &[1, 2]);
}

#[test]
fn two_outrun_logs_are_no_witnesses_for_each_other() {
    let mut cluster = Cluster::new(5);
    (1..=5).for_each(|id| cluster.stop(id));
    for id in [2, 3] {
        cluster
            .disks
            .get_mut(&id)
            .unwrap()
            .survey_state
            .note_outrun();
    }
    power_cut(&mut cluster, &[2, 3, 4, 5]);
    cluster.run(60 * SECOND);
    for id in [2, 3] {
        let wait = cluster.core(id).survey_wait().expect("it waits");
        assert!(wait.doubt == LogDoubt::Outrun && wait.may_be_vouched_for);
    }
    cluster.reboot(1);
    assert_waits_until_vouched_for(&mut cluster, &[1, 4, 5]);
}

#[test]
fn a_process_that_never_caught_up_leaves_no_note() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.disks.insert(3, old);
    power_cut(&mut cluster, &[1, 2, 3, 4, 5]);
    cluster.within(SECOND, |it| it.saw(3, Event::Passed(Grounds::Everyone)));
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.start(3);
    assert_waits(&mut cluster);
}

#[test]
fn a_note_from_before_the_volume_ran_elsewhere_proves_nothing() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    let (old, stale_note) = (cluster.disks[&3].clone(), cluster.notes[&3]);
    cluster.reboot(3);
    cluster.within(SECOND, Cluster::is_whole);
    write_on_a_bare_majority(&mut cluster);
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.cut.clear();
    cluster.disks.insert(3, old);
    cluster.notes.insert(3, stale_note);
    // The peers' record of the later run is on their disks.
    (3..=5).for_each(|id| cluster.start(id));
    assert_waits(&mut cluster);
    assert!(cluster.saw(3, Event::RunDisplaced));
}

/// Only one process of an incarnation can be on this network, so the original is paused meanwhile.
#[test]
fn an_original_elects_nobody_once_its_clone_has_taken_part() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    let original = (cluster.nodes.remove(&3).unwrap(), cluster.disks[&3].clone());
    // Node 4 answers the clone's survey, and node 5 never hears of it.
    cluster.separate(&[5], &[1, 2, 3, 4]);
    cluster.reboot(3);
    cluster.within(SECOND, |cluster| cluster.status(3).serving);
    write_on_a_bare_majority(&mut cluster);
    (1..=3).for_each(|id| cluster.stop(id));
    cluster.run(3 * SECOND);

    cluster.nodes.insert(3, original.0);
    cluster.disks.insert(3, original.1);
    cluster.cut.clear();
    cluster.separate(&[3], &[4]);
    assert_waits(&mut cluster);
    assert!(cluster.saw(5, Event::EarlierRunIgnored));

    cluster.cut.clear();
    cluster.start(2);
    cluster.within(5 * SECOND, Cluster::is_whole);
    assert_eq!(cluster.payloads(3), ["a"]);
}

#[test]
fn a_late_survey_of_a_dead_run_does_not_shut_out_the_live_one() {
    for is_rolled_back in [false, true] {
        let mut cluster = Cluster::new(3);
        let old = cluster.disks[&3].clone();
        cluster.delayed.extend([(3, 1), (3, 2)]);
        for _ in 0..3 {
            cluster.reboot(3);
            cluster.run(20 * MS);
        }
        let late = std::mem::take(&mut cluster.in_flight);
        cluster.delayed.clear();
        if is_rolled_back {
            cluster.disks.insert(3, old);
        }
        cluster.reboot(3);
        cluster.within(SECOND, Cluster::is_whole);
        cluster.in_flight.extend(late);
        cluster.run(SECOND);
        assert_eq!(cluster.saw(3, Event::RunDisplaced), is_rolled_back);
        cluster.stop(2);
        cluster.write(3, "a");
    }
}

/// Node 3 records node 4's new run before its own survey has passed, and its disk then loses that.
#[test]
fn a_note_covers_what_a_restarted_process_promises_during_its_survey() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    cluster.nodes.clear();
    let old = cluster.disks[&3].clone();
    cluster.start(3);
    cluster.reboot(4);
    cluster.run(SECOND);
    cluster.disks.insert(3, old);
    cluster.start(3);
    cluster.run(SECOND);
    let wait = cluster.core(3).survey_wait().unwrap();
    assert_eq!(wait.doubt, LogDoubt::RolledBack);
}

#[test]
fn a_dead_run_that_one_follower_recorded_does_not_stop_the_next_election() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    let old = cluster.disks[&3].clone();
    cluster.separate(&[3], &[1, 2, 4]);
    cluster.reboot(3);
    cluster.run(50 * MS);
    cluster.cut.clear();
    cluster.separate(&[3], &[5]);
    cluster.restart_with(3, old);
    cluster.within(SECOND, Cluster::is_whole);
    cluster.cut.clear();
    cluster.run(SECOND);

    (1..=2).for_each(|id| cluster.stop(id));
    cluster.write(3, "a");
}

/// Both processes are in one run, so only the boot number tells their answers apart.
#[test]
fn answers_to_an_earlier_process_of_the_same_run_do_not_count() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    cluster.start(3);
    cluster.delayed.extend([1, 2, 4, 5].map(|peer| (peer, 3)));
    cluster.run(20 * MS);
    let answers = cluster.in_flight.clone();
    cluster.delayed.clear();
    cluster.run(MS);
    assert!(cluster.saw(3, Event::Passed(Grounds::RestartNote)));

    cluster.cut.extend([1, 2, 4, 5].map(|peer| (3, peer)));
    cluster.start(3);
    cluster.in_flight = answers;
    cluster.run(SECOND);
    assert!(!cluster.saw(3, Event::Passed(Grounds::RestartNote)));
}

#[test]
fn a_candidate_gives_up_a_vote_whose_run_turns_out_to_be_displaced() {
    for has_a_clone in [false, true] {
        let mut cluster = Cluster::new(5);
        cluster.run(10 * MS);
        [1, 5].into_iter().for_each(|id| cluster.stop(id));
        cluster.within(3 * SECOND, |cluster| cluster.status(2).term.0 == 2);
        // Node 2 has node 3's vote, and its request to node 4 is slow.
        cluster.delayed.insert((2, 4));
        cluster.run(10 * MS);
        assert_eq!(cluster.disks[&3].state.vote, Some(NodeId(2)));
        cluster.separate(&[2], &[3]);
        if has_a_clone {
            cluster.reboot(3);
        }
        cluster.run(20 * MS);
        cluster.delayed.clear();
        cluster.run(10 * MS);
        assert_eq!(cluster.disks[&4].state.vote, Some(NodeId(2)));
        assert_eq!(cluster.leader(), (!has_a_clone).then_some(2));
    }
}

/// Nodes 2 and 3 have both lost the write. Node 2's note shows that, and node 3 has none.
#[test]
fn a_log_that_falls_short_of_its_note_and_a_rebooted_one_are_no_witnesses_for_each_other() {
    for start in [Cluster::start, Cluster::reboot] {
        let mut cluster = Cluster::new(5);
        let second = cluster.disks[&2].clone();
        let third = write_on_a_bare_majority(&mut cluster);
        cluster.stop(1);
        cluster.cut.clear();
        cluster.in_flight.clear();
        cluster.disks.insert(2, second);
        cluster.restart_with(3, third);
        (4..=5).for_each(|id| start(&mut cluster, id));
        // The second process finds a log that has begun a later run than the note's.
        for _ in 0..2 {
            cluster.start(2);
            assert_waits(&mut cluster);
        }
        cluster.start(1);
        cluster.within(3 * SECOND, Cluster::all_serve);
        assert_eq!(cluster.payloads(3), ["a"]);
    }
}

#[test]
fn a_log_that_falls_short_of_its_note_catches_up_from_a_majority_that_is_vouched_for() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.stop(1);
    cluster.cut.clear();
    cluster.disks.insert(3, old);
    cluster.start(3);
    for id in [2, 4, 5] {
        cluster.reboot(id);
        cluster.core(id).vouch();
    }
    cluster.within(3 * SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(3), ["a"]);
}

/// Reboots node 3 twice, so that its peers can tell the disk that this returns from a current one.
fn image_of_an_earlier_run(cluster: &mut Cluster) -> Disk {
    let old = cluster.disks[&3].clone();
    for _ in 0..2 {
        cluster.reboot(3);
        cluster.within(SECOND, Cluster::is_whole);
    }
    old
}

#[test]
fn four_of_five_wait_after_a_power_cut_if_one_log_is_known_to_be_old() {
    let mut cluster = Cluster::new(5);
    let old = image_of_an_earlier_run(&mut cluster);
    write_on_a_bare_majority(&mut cluster);
    cluster.disks.insert(3, old);
    power_cut(&mut cluster, &[2, 3, 4, 5]);
    assert_waits_until_vouched_for(&mut cluster, &[2, 4, 5]);
    assert!(cluster.saw(3, Event::RunDisplaced));
    assert_eq!(cluster.payloads(3), ["a"]);
}

/// A log also counts as a copy if its data folder has seen it longer.
#[test]
fn a_copy_is_no_witness_for_a_log_that_is_known_to_be_old() {
    let mut cluster = Cluster::new(5);
    let third = image_of_an_earlier_run(&mut cluster);
    let second = Disk {
        copied: true,
        ..cluster.disks[&2].clone()
    };
    write_on_a_bare_majority(&mut cluster);
    cluster.disks.extend([(2, second), (3, third)]);
    power_cut(&mut cluster, &[2, 3, 4, 5]);
    assert_waits(&mut cluster);
    cluster.start(1);
    assert_waits_until_vouched_for(&mut cluster, &[1, 4, 5]);
    assert_eq!(cluster.payloads(3), ["a"]);
}

#[test]
fn all_five_go_on_after_a_power_cut_even_if_one_log_is_known_to_be_old() {
    let mut cluster = Cluster::new(5);
    let old = image_of_an_earlier_run(&mut cluster);
    write_on_a_bare_majority(&mut cluster);
    cluster.disks.insert(3, old);
    power_cut(&mut cluster, &[1, 2, 3, 4, 5]);
    cluster.within(SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(3), ["a"]);
}

#[test]
fn a_loss_can_be_accepted_only_while_every_voter_answers_and_spares_the_newest_log() {
    let mut cluster = Cluster::new(3);
    let old = cluster.disks.clone();
    cluster.write(3, "a");
    cluster.run(10 * MS);
    cluster
        .disks
        .extend([1, 2].map(|id| (id, old[&id].clone())));
    cluster
        .disks
        .values_mut()
        .for_each(|disk| disk.copied = true);
    power_cut(&mut cluster, &[1, 2]);
    (1..=2).for_each(|id| cluster.core(id).accept_loss());
    assert_waits(&mut cluster);
    cluster.start(3);
    cluster.within(5 * SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(1), ["a"]);
}

/// Only nodes 1 and 2 hear of the run on the other machine, since the operator vouches for it.
#[test]
fn a_note_proves_nothing_once_its_disk_has_been_detached() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    let (old, mut stale_note) = (cluster.disks[&3].clone(), cluster.notes[&3]);
    cluster.separate(&[1, 2, 3], &[4, 5]);
    cluster.reboot(3);
    cluster.core(3).vouch();
    cluster.write(1, "a");
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.cut.clear();
    cluster.in_flight.clear();
    stale_note.was_detached = true;
    cluster.disks.insert(3, old);
    cluster.notes.insert(3, stale_note);
    cluster.start(3);
    assert_waits(&mut cluster);
    assert_eq!(cluster.core(3).survey_wait().unwrap().doubt, LogDoubt::None);
    cluster.start(2);
    cluster.within(5 * SECOND, |cluster| cluster.payloads(3) == ["a"]);
}

#[test]
fn the_right_disk_can_be_vouched_for_after_the_wrong_image_was_started() {
    for start in [Cluster::start, Cluster::reboot] {
        let mut cluster = Cluster::new(5);
        let wrong = write_on_a_bare_majority(&mut cluster);
        (1..=2).for_each(|id| cluster.stop(id));
        cluster.cut.clear();
        for disk in [wrong, cluster.disks[&3].clone()] {
            cluster.disks.insert(3, disk);
            start(&mut cluster, 3);
            assert_waits(&mut cluster);
        }
        // A further restart must neither forget the doubt nor make it graver.
        start(&mut cluster, 3);
        cluster.core(3).vouch();
        assert_waits(&mut cluster);
        cluster.core(3).vouch_despite_later_run();
        cluster.write(4, "b");
        assert_eq!(cluster.payloads(4), ["a", "b"]);
    }
}

/// Node 3 is displaced while it surveys, and the answers to its first run are still on their way.
#[test]
fn answers_to_an_earlier_run_of_the_same_process_do_not_count() {
    let mut cluster = Cluster::new(5);
    cluster.run(10 * MS);
    let old = cluster.disks[&3].clone();
    cluster.separate(&[3], &[1, 2, 4]);
    cluster.reboot(3);
    cluster.run(50 * MS);
    cluster.cut.clear();
    cluster.delayed.extend([1, 2, 4].map(|peer| (peer, 3)));
    cluster.delayed.insert((5, 3));
    cluster.restart_with(3, old);
    cluster.run(20 * MS);
    cluster.cut.extend([1, 2, 4].map(|peer| (3, peer)));
    cluster.delayed.remove(&(5, 3));
    cluster.within(SECOND, |cluster| cluster.saw(3, Event::RunDisplaced));
    cluster.delayed.clear();
    cluster.run(SECOND);
    assert!(!cluster.saw(3, Event::Passed(Grounds::Leader)));
    assert!(!cluster.saw(3, Event::Passed(Grounds::Everyone)));
}

/// Only node 5 has heard of an image of node 3's disk, which has stopped again, as node 5 has.
fn with_a_dead_image_known_to_node_5() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.write(1, "a");
    let original = cluster.disks[&3].clone();
    cluster.separate(&[3, 5], &[1, 2, 4]);
    cluster.reboot(3);
    cluster.run(50 * MS);
    cluster.stop(5);
    cluster.in_flight.clear();
    cluster.cut.clear();
    cluster.disks.insert(3, original);
    cluster
}

#[test]
fn a_run_that_witnesses_passed_needs_only_a_majority_when_it_hears_of_a_dead_rival() {
    let mut cluster = with_a_dead_image_known_to_node_5();
    cluster.reboot(3);
    cluster.within(SECOND, Cluster::is_whole);
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.start(5);
    cluster.write(3, "b");
    assert!(!cluster.saw(3, Event::RunDisplaced));
    cluster.start(3);
    cluster.write(3, "c");
}

#[test]
fn a_run_that_was_only_vouched_for_waits_when_it_hears_of_a_rival() {
    let mut cluster = with_a_dead_image_known_to_node_5();
    cluster.stop(2);
    cluster.reboot(3);
    cluster.core(3).vouch();
    cluster.within(3 * SECOND, Cluster::is_whole);
    cluster.stop(1);
    cluster.start(5);
    assert_waits(&mut cluster);
    assert!(cluster.saw(3, Event::RunDisplaced));
}

#[test]
fn a_process_that_is_killed_as_it_passes_does_not_get_a_forgotten_vote_back() {
    let mut cluster = Cluster::new(5);
    cluster.write(1, "a");
    (cluster.nodes.values_mut()).for_each(|node| node.has_leases = false);
    cluster.run(SECOND);
    let (old, term) = (cluster.disks[&3].clone(), cluster.status(1).term);
    // Node 2 stands, and has the vote of 3. That of 4 is on its way.
    cluster.separate(&[2, 3, 4], &[1, 5]);
    cluster.start(1);
    cluster.within(3 * SECOND, |cluster| cluster.status(2).term > term);
    cluster.delayed.insert((4, 2));
    cluster.run(10 * MS);
    assert_eq!(cluster.disks[&3].state.vote, Some(NodeId(2)));

    cluster.cut.retain(|link| link.0 != 3 && link.1 != 3);
    cluster.restart_with(3, old);
    cluster.within(SECOND, |it| it.saw(3, Event::Passed(Grounds::Everyone)));
    cluster.start(3);
    cluster.in_flight.retain(|(from, ..)| *from != 3);
    cluster.separate(&[2, 4], &[3]);
    cluster.paused.insert(2);
    cluster.run(5 * SECOND);

    cluster.paused.clear();
    cluster.delayed.clear();
    cluster.run(MS);
    let leaders = (1..=5).map(|id| cluster.status(id));
    let terms = Vec::from_iter(
        leaders
            .filter(|it| it.role == Role::Leader)
            .map(|it| it.term),
    );
    assert_eq!(terms, [cluster.status(2).term], "one term has two leaders");
}
