//! Paths that few random seeds reach. Each must run, with every promise held, in a scenario that
//! makes it likely.

use tidewater_sim::{Scenario, run_seed};

/// Each scenario runs this many seeds, even if fewer reach its paths.
const LEAST_SEEDS: u64 = 10;
/// At least one seed in twenty reaches each path, so the odds that this many miss are below 1 in 10^11.
const MOST_SEEDS: u64 = 500;

#[track_caller]
fn assert_reaches(scenario: Scenario, paths: &[&str]) {
    let mut missing = paths.to_vec();
    for seed in 0..MOST_SEEDS {
        match run_seed(scenario, seed) {
            Ok(coverage) => missing.retain(|path| !coverage.counts.contains_key(*path)),
            Err(reason) => panic!("seed {seed} of {scenario:?} failed: {reason}"),
        }
        if missing.is_empty() && seed + 1 >= LEAST_SEEDS {
            return;
        }
    }
    panic!("no seed of {scenario:?} reached {missing:?}");
}

#[test]
fn late_boots() {
    assert_reaches(
        Scenario::LateBoots,
        &[
            "run: a rolled-back disk with late boots",
            "run: two disks lost the last writes",
            "consensus: Passed(Vouched)",
        ],
    );
}

#[test]
fn uploaders() {
    assert_reaches(
        Scenario::Uploaders,
        &[
            "uploader: a restore went around damage",
            "uploader: a second in doubt was refused",
            "uploader: went on after a takeover",
        ],
    );
    assert_eq!(
        run_seed(Scenario::Uploaders, 0),
        run_seed(Scenario::Uploaders, 0)
    );
}

#[test]
fn read_only() {
    assert_reaches(
        Scenario::ReadOnly,
        &[
            "client: write refused in read-only mode",
            "client: renewed in read-only mode",
            "consensus: SnapshotInstalled",
        ],
    );
}

#[test]
fn crowds() {
    assert_reaches(
        Scenario::Crowds,
        &[
            "client: crowds filled many leaves",
            "consensus: SnapshotInstalled",
        ],
    );
}

#[test]
fn dead_waiters() {
    assert_reaches(
        Scenario::DeadWaiters,
        &[
            "run: a dead waiter was passed over",
            "run: a dead waiter's node was healthy",
        ],
    );
}

#[test]
fn sharing() {
    assert_reaches(
        Scenario::Sharing,
        &[
            "sharing: readers overlapped",
            "sharing: permits overlapped",
            "sharing: workers overlapped",
            "sharing: partition released",
            "sharing: another number refused",
        ],
    );
}

#[test]
fn rollbacks() {
    assert_reaches(
        Scenario::Rollbacks,
        &[
            "consensus: RollbackProved",
            "consensus: RunDisplaced",
            "consensus: VoteWithheld",
        ],
    );
}

#[test]
fn stranded_followers() {
    assert_reaches(
        Scenario::StrandedFollowers,
        &[
            "consensus: LogCopied",
            "run: progress was demanded beside a stranded follower",
        ],
    );
}

#[test]
fn sites() {
    assert_reaches(
        Scenario::Sites,
        &[
            "consensus: ReturnedToSite",
            "run: a site flapped, and the leader did not",
            "run: the leader returned between two flaps",
            "run: the second site took over",
        ],
    );
}

#[test]
fn gray_failures() {
    assert_reaches(
        Scenario::GrayFailures,
        &[
            "run: a killed leader cost little",
            "run: a leader that hears nobody cost little",
            "run: a leader that nobody hears cost little",
            "run: a longer path cost little",
            "run: a silent leader and follower cost little",
            "run: a stuttering leader cost little",
            "run: two silent followers cost little",
        ],
    );
}

#[test]
fn suspicions() {
    assert_reaches(
        Scenario::Suspicions,
        &[
            "consensus: GoneLeaderReplaced",
            "consensus: LateLeaderReplaced",
            "consensus: SilentLeaderReplaced",
        ],
    );
}

#[test]
fn twins() {
    assert_reaches(
        Scenario::Twins,
        &[
            "consensus: Dismissed",
            "node: stopped once replaced",
            "run: twins were split at a change of voters",
        ],
    );
}

#[test]
fn late_volumes() {
    assert_reaches(
        Scenario::LateVolumes,
        &["run: a fault took the last copy of a write"],
    );
}

#[test]
fn foreign_volumes() {
    assert_reaches(
        Scenario::ForeignVolumes,
        &["node: refused another cluster's folder"],
    );
}

#[test]
fn repeated_restores() {
    assert_reaches(Scenario::RepeatedRestores, &["fault: RestoreAgain"]);
}

#[test]
fn damaged_values() {
    assert_reaches(
        Scenario::DamagedValues,
        &[
            "node: apply waited for a damaged value",
            "node: damaged values repaired by a peer",
        ],
    );
}

#[test]
fn damaged_logs() {
    assert_reaches(Scenario::DamagedLogs, &["run: gaps in three logs at once"]);
}

#[test]
fn power_failures() {
    assert_reaches(
        Scenario::PowerFailures,
        &["node: power failed inside History"],
    );
}

#[test]
fn leaderless_restarts() {
    assert_reaches(Scenario::LeaderlessRestarts, &["consensus: Passed(Fence)"]);
}

#[test]
fn failing_disks() {
    assert_reaches(
        Scenario::FailingDisks,
        &[
            "consensus: DiskStalled",
            "node: disk full in Log",
            "node: dropped history written again",
        ],
    );
}

#[test]
fn narrow_links() {
    assert_reaches(Scenario::NarrowLinks, &["consensus: LinkBlocked"]);
}

#[test]
fn many_replicas() {
    assert_reaches(Scenario::ManyReplicas, &["run: many replicas settled"]);
}

#[test]
fn abandoned_history() {
    assert_reaches(Scenario::AbandonedHistory, &["run: load without faults"]);
}

#[test]
fn quotas_and_full_disks_stop_only_the_writes_that_they_should() {
    let paths = [
        "client: write refused at the quota",
        "client: write refused for a full disk",
        "run: quotas and full disks were checked",
    ];
    assert_reaches(Scenario::LittleSpace, &paths);
}

#[test]
fn a_change_of_members_is_refused_only_if_it_would_do_harm() {
    let paths = [
        "operator: removal refused for lack of history",
        "operator: promotion refused for lack of history",
        "operator: a wrong peer URL refused",
    ];
    assert_reaches(Scenario::MemberChanges, &paths);
}

#[test]
fn lost_site() {
    assert_reaches(Scenario::LostSite, &["run: a lost site returned"]);
}

#[test]
fn takeover() {
    let goals = [
        "takeover: done",
        "takeover: from replicas alone",
        "takeover: history was kept",
        "takeover: writes were lost",
        "takeover: the old site was dead",
        "takeover: the old site was paused",
        "takeover: the old site was cut off",
        "takeover: the old cluster went on",
        "takeover: the founder gave way",
        "takeover: a known holder was waited out",
        "takeover: a session was held back",
        "takeover: an old token was turned away",
        "takeover: the power failed as folders were changed",
    ];
    assert_reaches(Scenario::Takeover, &goals);
}

#[test]
fn rehearsal() {
    assert_reaches(Scenario::Rehearsal, &["run: a rehearsal was outlived"]);
}
