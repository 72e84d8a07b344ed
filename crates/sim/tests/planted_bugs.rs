//! Each planted bug must break the promise that it bears on, in a scenario that suits it.

use tidewater_sim::{Scenario, run_seed};
use tidewater_wire::planted::Bug;

/// At least one seed in forty catches each bug, so the odds that this many miss are below 1 in 10^10.
const SEEDS: u64 = 1000;

#[track_caller]
fn assert_caught(bug: Bug, scenario: Scenario, complaint: &'static str) {
    let search = move || {
        bug.plant_in_this_thread();
        (0..SEEDS)
            .find(|seed| run_seed(scenario, *seed).is_err_and(|reason| reason.contains(complaint)))
    };
    let seed = std::thread::spawn(search)
        .join()
        .unwrap()
        .expect("no seed caught the bug");
    println!("{bug:?} is caught by seed {seed}");
    assert_eq!(
        run_seed(scenario, seed).err(),
        None,
        "the same seed passes without the bug"
    );
}

#[test]
fn acknowledging_before_fsync() {
    assert_caught(Bug::AckBeforeFsync, Scenario::Random, "P3: entry");
}

#[test]
fn reading_without_confirming_leadership() {
    assert_caught(Bug::UnconfirmedRead, Scenario::DeposedLeaders, "P4: a read");
}

#[test]
fn confirming_a_read_by_an_entry_that_has_not_committed() {
    assert_caught(Bug::UncommittedRide, Scenario::DeposedLeaders, "P4: a read");
}

#[test]
fn granting_a_lock_on_a_hail() {
    assert_caught(Bug::TrustedHail, Scenario::Random, "P6: a live holder");
}

#[test]
fn acknowledging_a_renewal_on_a_deposed_leader() {
    assert_caught(Bug::DeposedRenewal, Scenario::DeposedLeaders, "P7: lease");
}

#[test]
fn expiring_early_after_failover() {
    assert_caught(Bug::EarlyExpiry, Scenario::DeposedLeaders, "P7: lease");
}

#[test]
fn telling_a_longer_ttl_than_was_logged() {
    assert_caught(Bug::UnloggedLengthening, Scenario::Random, "P7: lease");
}

#[test]
fn withholding_grace_from_a_holder_that_renews_on_time() {
    assert_caught(Bug::WithheldGrace, Scenario::GrayFailures, "P8: a punctual");
}

#[test]
fn dropping_an_event_between_catch_up_and_live_delivery() {
    assert_caught(Bug::DroppedEvent, Scenario::Random, "P5: the events");
}

#[test]
fn voting_with_a_rolled_back_disk() {
    assert_caught(Bug::RolledBackVote, Scenario::Rollbacks, "P1: ");
}

#[test]
fn a_bare_majority_that_passes_by_time() {
    assert_caught(Bug::TimedPass, Scenario::LateBoots, "P1: ");
}

#[test]
fn giving_a_new_log_its_predecessors_incarnation() {
    assert_caught(Bug::ReusedIncarnation, Scenario::LateVolumes, "P1: ");
}

#[test]
fn swapping_a_voter_in_one_entry() {
    assert_caught(Bug::SwappedVoter, Scenario::Twins, "P1: ");
}

#[test]
fn founding_with_a_majority() {
    assert_caught(Bug::HastyFounding, Scenario::Wipes, "P9: a second cluster");
}

#[test]
fn ignoring_the_lineage() {
    assert_caught(Bug::IgnoredLineage, Scenario::ForeignVolumes, "P2: ");
}

#[test]
fn erasing_a_log_that_lacks_its_checkpoint() {
    assert_caught(
        Bug::ErasedLog,
        Scenario::LostCheckpoints,
        "P9: a node destroyed the only copy",
    );
}

#[test]
fn following_a_leader_without_comparing_histories() {
    assert_caught(
        Bug::UncheckedHistory,
        Scenario::AbandonedHistory,
        "P9: a node with another history",
    );
}

#[test]
fn serving_beside_a_successor() {
    assert_caught(
        Bug::IgnoredSuccessor,
        Scenario::LostSite,
        "P9: a superseded cluster committed",
    );
}

#[test]
fn each_bug_in_an_edges_feed() {
    let run = |seed| tidewater_sim::run_feed_seed(seed, &mut Default::default());
    for (bug, complaint) in [
        (Bug::EarlyAnswer, "P4: a read on an edge missed"),
        (Bug::BackdatedRange, "P5: the events on an edge"),
        (Bug::LateRules, "before the access rules"),
        (Bug::RepeatedWrite, "P3: a write through an edge"),
        (Bug::AnothersWalk, "P5: the events on an edge"),
        (Bug::MissedKey, "P4: an edge holds other keys"),
    ] {
        let search = move || {
            bug.plant_in_this_thread();
            (0..SEEDS).find(|seed| run(*seed).is_err_and(|reason| reason.contains(complaint)))
        };
        let seed = std::thread::spawn(search).join().unwrap();
        let seed = seed.unwrap_or_else(|| panic!("no seed caught {bug:?}"));
        assert_eq!(run(seed), Ok(()), "the same seed passes without {bug:?}");
    }
}
