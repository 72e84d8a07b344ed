//! The fixed seeds that every change must pass.

use tidewater_sim::{Scenario, run_seed, run_seeds};

/// Paths that the seeds must reach, or their passing would say little. A path that fewer than
/// 25 of them reach belongs in `rare_paths.rs`, since any change reshuffles the seeds.
const PATHS: &[&str] = &[
    "backup: a chain was discontinued",
    "backup: hashes compared",
    "client: a lease was lengthened",
    "client: fenced write turned away",
    "client: outcome unknown",
    "client: write refused",
    "consensus: ApplyStalled",
    "consensus: BatchesRetagged",
    "consensus: EntriesReplaced",
    "consensus: FetchedFromDisk",
    "consensus: FollowerWentBackwards",
    "consensus: MembersChanged",
    "consensus: Passed(RestartNote)",
    "consensus: Passed(Vouched)",
    "consensus: Promoted",
    "consensus: ReadRode",
    "consensus: Retired",
    "consensus: SnapshotInstalled",
    "consensus: SourceChanged",
    "consensus: SparesCalled",
    "fault: AllCheckpointsLost",
    "fault: AllVolumesLate",
    "fault: CopyBack",
    "fault: Damage",
    "fault: LoseValues",
    "fault: Migrate",
    "fault: NewDisks",
    "lock call: a release arrived late",
    "lock call: hailed",
    "lock call: withdrawn",
    "lock call: withdrawn after a crash",
    "node: crashed while loading",
    "node: crashed while merging",
    "node: history fetched from a peer",
    "node: led before loading",
    "node: narrowed a gap with a peer's help",
    "node: power failed inside Checkpoint",
    "node: started again on finding its checkpoint damaged",
    "node: stopped after a failed sync",
    "node: stopped as diverged",
    "run: an outage had to end unattended",
    "run: progress was demanded beside a lame leader",
    "run: reckless, and the cluster goes on",
    "run: reckless, and the cluster waits",
    "run: the bound on late expiry was checked",
    "watch: compacted",
    "watch: read from disk",
];

#[test]
fn every_promise_holds_and_the_common_paths_run() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let report = run_seeds(Scenario::Random, 0..600, threads);
    assert!(report.failures.is_empty(), "{report}");
    for &path in PATHS {
        assert!(
            report.coverage.contains_key(path),
            "no seed reached {path}:\n{report}"
        );
    }
}

#[test]
fn a_seed_replays_the_same_run() {
    for seed in 0..10 {
        assert_eq!(
            run_seed(Scenario::Random, seed),
            run_seed(Scenario::Random, seed)
        );
    }
}

/// It once damaged the end of a sole voter's log, and then the mark.
#[test]
fn a_second_damage_hides_no_lost_tail() {
    assert_passes(4_112_664);
}

/// Each once lost a write or left its cluster waiting. Any change may reshuffle them, so their cases
/// are also in `crates/node/tests/cluster`.
#[test]
fn seeds_with_old_disks_that_once_failed_pass() {
    for seed in [912_748, 7_002_805, 7_023_763] {
        assert_passes(seed);
    }
}

/// It once put an old copy on the only voter of a restored cluster, whose other members awaited their votes.
#[test]
fn a_lone_voter_among_learners_gets_no_old_copy() {
    assert_passes(71_036_783);
}

/// A node starts on an old copy of its log while its data volume is late. That volume then shows the
/// copy to be superseded, which the simulator once took for a log lost without a fault.
#[test]
fn a_late_data_volume_may_end_a_superseded_log() {
    assert_passes(81_054_360);
    assert_passes(82_060_406);
}

/// Load reports that were 7 s late once made two slow nodes of five pass for most.
#[test]
fn overtaken_load_reports_do_not_delay_an_expiry() {
    assert_passes(81_017_666);
}

#[test]
fn the_bound_on_expiry_counts_a_long_slack() {
    assert_passes(82_073_121);
}

/// The check of late expiry once held a lease under a reprieve to the bound for a calm cluster.
#[test]
fn a_reprieve_ends_before_the_bound_on_expiry_is_checked() {
    assert_passes(771_015_751);
}

/// The only voter of a restored cluster starts on another cluster's folders, and the rest once stopped.
#[test]
fn a_lone_voter_on_the_wrong_disk_stops_no_other_member() {
    assert_passes(771_013_253);
}

#[test]
fn the_operator_vouches_beside_a_rolled_back_voter_that_has_a_dead_learner() {
    assert_passes(82_094_993);
}

/// A survivor applies a compaction and removes history, and a power cut then takes its note of the commit.
#[test]
fn a_successor_need_not_have_history_that_its_predecessor_compacted() {
    let report = run_seeds(Scenario::Takeover, 91_000_066..91_000_067, 1);
    assert!(report.failures.is_empty(), "{report}");
}

fn assert_passes(seed: u64) {
    let report = run_seeds(Scenario::Random, seed..seed + 1, 1);
    assert!(report.failures.is_empty(), "{report}");
}
