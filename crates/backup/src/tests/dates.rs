//! Wrong clocks.

use std::ops::Range;

use object_store::ObjectStoreExt;
use tokio::time::sleep;

use super::cluster::{Cluster, SECOND, START_SECONDS};
use crate::{
    Identities, Link, Recipients, Segment,
    archive::{FullBackup, segment_path},
    messages::format_time,
};

/// Within an interval or two, within a `--full-interval`, and far beyond.
const ERRORS: [i64; 8] = [-5, 5, -25, 25, -600, 600, -1_700_000_000, 1_700_000_000];

/// Those of `seconds` that are refused. The others must be right.
async fn refused(cluster: &Cluster, seconds: Range<u64>) -> Vec<u64> {
    let mut refused = Vec::new();
    for second in seconds {
        match cluster.restore(Some(second)).await {
            Ok(index) => assert_eq!(index, second),
            Err(_) => refused.push(second),
        }
    }
    refused
}

/// Lasts for 120 s. From second 61 to second 71, the clock of `node` is ahead by `error`.
async fn blip(cluster: &Cluster, node: usize, error: i64) {
    println!("node {node} is ahead by {error} s");
    sleep(60 * SECOND).await;
    cluster.misset(node, error, 10).await;
    sleep(50 * SECOND).await;
}

/// Leaves in each link only what 0.4.0 wrote.
async fn make_old(cluster: &Cluster) {
    let archive = cluster.archive();
    for path in archive
        .segments_after(0)
        .await
        .unwrap()
        .into_iter()
        .map(segment_path)
    {
        let object = archive.get(&path).await.unwrap().unwrap();
        let Link { last, chain, .. } = Link::of(&object).unwrap();
        let link = Link {
            last,
            chain,
            ..Link::default()
        };
        let segment = Segment::open(&object, &Identities::default()).unwrap();
        let old = segment.seal(link, &Recipients::default()).unwrap();
        archive.store.put(&path, old.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_followers_wrong_clock_costs_no_second_and_pruning_goes_on() {
    for error in ERRORS {
        let cluster = Cluster::new(3);
        cluster.leader.set(1);
        let events = async {
            blip(&cluster, 0, error).await;
            assert_eq!(refused(&cluster, 50..118).await, [0; 0]);
            sleep(100 * SECOND).await;
            // Before the period there is one full backup that serves it, and the spare.
            let (start, all) = (cluster.now() - 71, cluster.archive().full_backups().await);
            let is_before = |full: &FullBackup| full.seconds <= START_SECONDS + start;
            assert_eq!(all.unwrap().into_iter().filter(is_before).count(), 2);
            assert_eq!(refused(&cluster, start..start + 68).await, [0; 0]);
            sleep(cluster.uploader(None).schedule.full_interval).await;
        };
        cluster.uploader(Some(71)).follow_during(events).await;
        assert_eq!(refused(&cluster, 1..100).await.len(), 99);
    }
}

#[tokio::test(start_paused = true)]
async fn the_span_of_a_leaders_wrong_clock_is_refused_with_the_nearest_sound_times() {
    for (leader, error) in ERRORS.into_iter().flat_map(|it| [(0, it), (2, it)]) {
        let cluster = Cluster::new(3);
        cluster.leader.set(leader);
        let events = blip(&cluster, leader, error);
        cluster.uploader(Some(200)).follow_during(events).await;
        let refused = refused(&cluster, 3..118).await;
        let (before, after) = (refused[0] - 1, refused.last().unwrap() + 1);
        assert!(before >= 58 && after <= 73, "{refused:?}");
        let complaint = cluster.restore(Some(65)).await.unwrap_err();
        for offer in [before, after].map(|second| format_time(START_SECONDS + second)) {
            assert!(complaint.contains(&offer), "{complaint}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_single_run_that_reaches_one_clock_saves_everything_and_deletes_nothing() {
    let cluster = Cluster::new(3);
    (cluster.uploader(None).follow_during(sleep(100 * SECOND))).await;
    cluster.reachable.set(1);
    cluster.errors[0].set(86_400);
    let began = cluster.now();
    cluster.trimmed.set(began);
    let error = cluster.uploader(Some(600)).catch_up().await.unwrap_err();
    assert!(error.to_string().contains("without their times"), "{error}");
    assert!(cluster.restore(None).await.unwrap() > began);
    assert_eq!(refused(&cluster, 3..99).await, [0; 0]);

    cluster.reachable.set(3);
    cluster.leader.set(1);
    let reached = cluster.uploader(Some(600)).catch_up().await.unwrap() - START_SECONDS;
    assert_eq!(cluster.restore(Some(reached)).await, Ok(reached));
    assert_eq!(refused(&cluster, 3..99).await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_sole_clock_that_leaps_deletes_nothing_and_names_no_second_wrongly() {
    for error in ERRORS {
        let cluster = Cluster::new(1);
        let events = blip(&cluster, 0, error);
        cluster.uploader(Some(100)).follow_during(events).await;
        assert!(cluster.archive().has_segment(1).await.unwrap());
        refused(&cluster, 1..130).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_one_clock_dated_is_right_or_refused_and_goes_on() {
    for error in ERRORS.into_iter().chain([0]) {
        let cluster = Cluster::new(1);
        let events = blip(&cluster, 0, error);
        cluster.uploader(None).follow_during(events).await;
        make_old(&cluster).await;
        let events = async {
            sleep(20 * SECOND).await;
            let refused = refused(&cluster, 3..138).await;
            assert_eq!(refused.is_empty(), error == 0);
            assert!(refused.last() <= Some(&122), "{refused:?}");
            assert!(cluster.archive().has_segment(1).await.unwrap());
            sleep(200 * SECOND).await;
        };
        cluster.uploader(Some(150)).follow_during(events).await;
        assert!(!cluster.archive().has_segment(50).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn the_two_quickest_nodes_do_not_outvote_three() {
    let cluster = Cluster::new(5);
    cluster.voters.set(3);
    (cluster.uploader(None).follow_during(sleep(100 * SECOND))).await;
    cluster.errors[0].set(86_400);
    cluster.errors[1].set(86_400);
    let error = cluster.uploader(Some(600)).catch_up().await.unwrap_err();
    assert!(error.to_string().contains("without their times"), "{error}");
    assert_eq!(refused(&cluster, 3..99).await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn runs_delete_nothing_early_though_every_clock_that_they_reach_has_leapt() {
    for (nodes, reachable) in [(1, 1), (3, 1), (3, 3)] {
        let cluster = Cluster::new(nodes);
        (cluster.uploader(None).follow_during(sleep(100 * SECOND))).await;
        cluster.reachable.set(reachable);
        let leapt = cluster.now();
        for error in [86_400, 86_400, 0] {
            let corrected = if error == 0 { cluster.now() } else { u64::MAX };
            cluster.misdated.set((leapt, corrected, 86_400));
            cluster.errors.iter().for_each(|it| it.set(error));
            cluster.uploader(Some(600)).catch_up().await.unwrap();
            assert_eq!(refused(&cluster, 3..99).await, [0; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rare_runs_delete_what_is_old() {
    let cluster = Cluster::new(3);
    for _ in 0..10 {
        cluster.uploader(Some(2500)).catch_up().await.unwrap();
        sleep(1000 * SECOND).await;
    }
    assert_eq!(cluster.archive().full_backups().await.unwrap().len(), 5);
}

#[tokio::test(start_paused = true)]
async fn one_address_or_a_sole_voter_is_enough_to_restore_and_to_prune() {
    let sole = ERRORS.into_iter().map(|skew| (1, skew));
    for (nodes, skew) in [(3, 0)].into_iter().chain(sole) {
        let cluster = Cluster::new(nodes);
        cluster.reachable.set(1);
        cluster.skew.set(skew);
        let uploader = cluster.uploader(Some(71));
        uploader.follow_during(sleep(200 * SECOND)).await;
        assert_eq!(refused(&cluster, 130..198).await, [0; 0]);
        let is_whole = cluster.archive().has_segment(1).await.unwrap();
        assert_eq!(is_whole, skew <= -600);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_that_is_seen_to_step_is_doubted() {
    for error in ERRORS {
        let cluster = Cluster::new(1);
        let set_voters_clock = |error: i64| {
            cluster.errors[0].set(error);
            cluster.skew.set(-error);
        };
        let events = async {
            for error in [0, error, 0] {
                set_voters_clock(error);
                sleep(20 * SECOND).await;
            }
        };
        cluster.uploader(None).follow_during(events).await;
        set_voters_clock(-600);
        cluster.uploader(None).catch_up().await.unwrap_err();
        let refused = refused(&cluster, 3..58).await;
        assert!(
            refused[0] >= 18 && refused.last() <= Some(&43),
            "{refused:?}"
        );
    }
}

/// 0.4.0 knows no doubt, and places entries by these times.
#[tokio::test(start_paused = true)]
async fn a_segment_in_doubt_keeps_its_nodes_times() {
    let cluster = Cluster::new(3);
    cluster.leader.set(1);
    cluster.errors[1].set(5);
    cluster.uploader(None).catch_up().await.unwrap_err();
    let object = cluster.archive().get(&segment_path(1)).await.unwrap();
    let segment = Segment::open(&object.unwrap(), &Identities::default()).unwrap();
    assert_eq!(segment.ended_seconds().or(segment.complete_seconds()), None);
    let times = [segment.log.began_seconds, segment.log.ended_seconds];
    assert_eq!(times, [START_SECONDS + 1; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_one_clock_dated_is_pruned_at_once() {
    let cluster = Cluster::new(3);
    (cluster.uploader(None).follow_during(sleep(200 * SECOND))).await;
    make_old(&cluster).await;
    cluster.uploader(Some(71)).catch_up().await.unwrap();
    assert!(!cluster.archive().has_segment(1).await.unwrap());
    assert_eq!(refused(&cluster, 130..200).await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_leap_deletes_nothing_early_whatever_the_waits_between_full_backups() {
    for (full_interval, has_old_nodes, is_old_archive) in [
        (40, false, false),
        (200_000, false, false),
        (200_000, false, true),
        (40, true, false),
    ] {
        let cluster = Cluster::new(1);
        cluster.is_old.set(has_old_nodes);
        for pause in [50, 50, 50, 300, 0] {
            cluster.uploader(None).catch_up().await.unwrap();
            sleep(pause * SECOND).await;
        }
        if is_old_archive {
            make_old(&cluster).await;
        }
        cluster.errors[0].set(86_400);
        cluster.misdated.set((cluster.now(), u64::MAX, 86_400));
        for _ in 0..2 {
            let mut uploader = cluster.uploader(Some(600));
            uploader.schedule.full_interval = full_interval * SECOND;
            uploader.catch_up().await.unwrap();
            assert!(cluster.archive().has_segment(1).await.unwrap());
        }
        let uploader = cluster.uploader(Some(600));
        uploader.follow_during(sleep(600 * SECOND)).await;
        assert!(!cluster.archive().has_segment(1).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_is_judged_by_the_other_voters_clocks_and_not_by_the_uploaders() {
    for (leader, error, skew) in [(1, 8, 0), (1, 0, 8), (0, 8, 0), (0, 0, 8)] {
        let cluster = Cluster::new(3);
        cluster.leader.set(leader);
        cluster.reachable.set(1);
        cluster.errors[0].set(error);
        cluster.skew.set(skew);
        (cluster.uploader(None).follow_during(sleep(40 * SECOND))).await;
        let is_leader_right = cluster.errors[leader].get() == 0;
        let refused = refused(&cluster, 4..38).await;
        assert_eq!(refused.is_empty(), is_leader_right, "{refused:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_that_tells_of_no_other_clock_dates_nothing() {
    let cluster = Cluster::new(3);
    cluster.is_old.set(true);
    cluster.reachable.set(1);
    let error = cluster.uploader(None).catch_up().await.unwrap_err();
    assert!(error.to_string().contains("without their times"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn single_runs_take_full_backups_while_the_time_is_in_doubt() {
    let cluster = Cluster::new(3);
    cluster.errors[0].set(4);
    for expected in [1, 1, 2, 2, 3] {
        cluster.uploader(None).catch_up().await.unwrap_err();
        assert_eq!(
            cluster.archive().full_backups().await.unwrap().len(),
            expected
        );
        sleep(15 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sole_voters_step_between_two_runs_puts_that_span_in_doubt() {
    for has_stepped in [false, true] {
        let cluster = Cluster::new(1);
        cluster.uploader(None).catch_up().await.unwrap();
        sleep(50 * SECOND).await;
        // No date shows it, as in an idle cluster.
        cluster.steady[0].set((0, cluster.now() * u64::from(has_stepped)));
        sleep(50 * SECOND).await;
        let reached = cluster.uploader(None).catch_up().await.unwrap() - START_SECONDS;
        assert_eq!(cluster.restore(Some(reached)).await, Ok(reached));
        let refused = refused(&cluster, 10..100).await;
        assert_eq!(refused.len(), if has_stepped { 90 } else { 0 });
    }
}
