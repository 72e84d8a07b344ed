//! Each planted bug must break the promise that it bears on, usually within a thousand seeds.

use tidewater_sim::{Scenario, run_seed};
use tidewater_wire::planted::Bug;

const SEEDS: u64 = 3000;

#[track_caller]
fn assert_caught(bug: Bug, complaint: &'static str) {
    let search = move || {
        bug.plant_in_this_thread();
        (0..SEEDS).find(|seed| {
            run_seed(Scenario::Random, *seed).is_err_and(|reason| reason.contains(complaint))
        })
    };
    let seed = std::thread::spawn(search)
        .join()
        .unwrap()
        .expect("no seed caught the bug");
    println!("{bug:?} is caught by seed {seed}");
    assert_eq!(
        run_seed(Scenario::Random, seed).err(),
        None,
        "the same seed passes without the bug"
    );
}

#[test]
fn acknowledging_before_fsync() {
    assert_caught(Bug::AckBeforeFsync, "P3: entry");
}

#[test]
fn reading_without_confirming_leadership() {
    assert_caught(Bug::UnconfirmedRead, "P4: a read");
}

#[test]
fn acknowledging_a_renewal_on_a_deposed_leader() {
    assert_caught(Bug::DeposedRenewal, "P7: lease");
}

#[test]
fn expiring_early_after_failover() {
    assert_caught(Bug::EarlyExpiry, "P7: lease");
}

#[test]
fn dropping_an_event_between_catch_up_and_live_delivery() {
    assert_caught(Bug::DroppedEvent, "P5: the events");
}

#[test]
fn voting_with_a_rolled_back_disk() {
    assert_caught(Bug::RolledBackVote, "P1: ");
}

#[test]
fn giving_a_new_log_its_predecessors_incarnation() {
    assert_caught(Bug::ReusedIncarnation, "P1: ");
}

#[test]
fn swapping_a_voter_in_one_entry() {
    assert_caught(Bug::SwappedVoter, "P1: ");
}

#[test]
fn founding_with_a_majority() {
    assert_caught(Bug::HastyFounding, "P9: a second cluster");
}

#[test]
fn ignoring_the_lineage() {
    assert_caught(Bug::IgnoredLineage, "P2: ");
}

#[test]
fn erasing_a_log_that_lacks_its_checkpoint() {
    assert_caught(Bug::ErasedLog, "P9: a node destroyed the only copy");
}

#[test]
fn following_a_leader_without_comparing_histories() {
    assert_caught(Bug::UncheckedHistory, "P9: a node with another history");
}
