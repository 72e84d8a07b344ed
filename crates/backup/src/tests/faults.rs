//! Gaps, and a bucket that is slow, repeats itself or cannot read an object.

use tokio::time::sleep;

use super::cluster::{Cluster, SECOND, START_SECONDS};
use crate::{Identities, archive::segment_path, messages::format_time, rebuild_end_of};

#[tokio::test(start_paused = true)]
async fn the_last_writes_before_a_gap_are_offered_and_restored() {
    let cluster = Cluster::new(3);
    cluster.uploader(None).catch_up().await.unwrap();
    let last = cluster.restore(None).await.unwrap();
    sleep(10 * SECOND).await;
    cluster.trimmed.set(cluster.now());
    cluster.uploader(None).catch_up().await.unwrap();

    assert_eq!(cluster.restore(Some(last)).await, Ok(last));
    let complaint = cluster.restore(Some(last + 1)).await.unwrap_err();
    let offer = format_time(START_SECONDS + last);
    assert!(complaint.contains(&offer), "{complaint}");
}

#[tokio::test(start_paused = true)]
async fn unreadable_objects_are_passed_by_a_restore_and_by_an_uploader() {
    let cluster = Cluster::new(3);
    let follow = async |seconds: u32| {
        cluster
            .uploader(None)
            .follow_during(sleep(seconds * SECOND))
            .await
    };
    follow(50).await;
    let (archive, latest) = (cluster.archive(), cluster.restore(None).await.unwrap());
    let newest = archive.full_backups().await.unwrap()[1];
    cluster.bucket.faults().unreadable.push(newest.path());
    assert_eq!(cluster.restore(None).await, Ok(latest));
    follow(5).await;
    assert_eq!(archive.full_backups().await.unwrap().len(), 3);

    let last = segment_path(archive.last_segment().await.unwrap());
    cluster.bucket.faults().unreadable.push(last);
    let began = cluster.now();
    follow(5).await;
    assert!(cluster.restore(None).await.unwrap() > began);
}

#[tokio::test(start_paused = true)]
async fn a_run_that_is_overtaken_finishes_its_full_backup() {
    let cluster = Cluster::new(3);
    cluster.bucket.faults().full_backup_time = 20 * SECOND;
    let first = cluster.uploader(None);
    let (outcome, ()) = tokio::join!(first.catch_up(), async {
        sleep(5 * SECOND).await;
        (cluster.uploader(None).follow_during(sleep(5 * SECOND))).await;
    });
    assert!(
        outcome
            .unwrap_err()
            .to_string()
            .contains("another uploader")
    );
    assert!(cluster.restore(None).await.unwrap() > 5);
}

#[tokio::test(start_paused = true)]
async fn an_uploader_knows_its_own_segment_when_a_put_is_repeated() {
    let cluster = Cluster::new(3);
    cluster.bucket.faults().repeats_puts = true;
    let reached = cluster.uploader(None).catch_up().await.unwrap() - START_SECONDS;
    assert_eq!(cluster.restore(Some(reached)).await, Ok(reached));
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_outlasts_the_timeout_is_waited_for() {
    let cluster = Cluster::new(3);
    cluster.uploader(None).catch_up().await.unwrap();
    cluster.read_time.set(15 * SECOND);
    cluster
        .uploader(None)
        .follow_during(sleep(39 * SECOND))
        .await;
    assert_eq!(cluster.restore(Some(10)).await, Ok(10));
}

#[tokio::test(start_paused = true)]
async fn any_one_full_backup_of_a_pruned_archive_may_rot() {
    let cluster = Cluster::new(3);
    cluster
        .uploader(Some(10))
        .follow_during(sleep(150 * SECOND))
        .await;
    assert!(!cluster.archive().has_segment(1).await.unwrap());
    for full in cluster.archive().full_backups().await.unwrap() {
        cluster.bucket.faults().unreadable = vec![full.path()];
        assert_eq!(cluster.restore(Some(141)).await, Ok(141));
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_shows_the_loss_of_its_end_gives_no_latest_state() {
    let cluster = Cluster::new(3);
    cluster
        .uploader(None)
        .follow_during(sleep(50 * SECOND))
        .await;
    let archive = cluster.archive();
    let segments = archive.segments_after(10).await.unwrap();
    let all = archive.full_backups().await.unwrap();
    let (oldest, newest) = (all[0], all[1]);
    for lost in [
        segments.into_iter().map(segment_path).collect(),
        vec![newest.path()],
    ] {
        archive.delete(lost).await.unwrap();
        let complaint = cluster.restore(None).await.unwrap_err();
        assert!(
            complaint.contains("newest objects are missing"),
            "{complaint}"
        );
        let end = rebuild_end_of(&archive, &Identities::default(), oldest.segment).await;
        let complaint = end.err().unwrap().to_string();
        assert!(
            complaint.contains("newest objects are missing"),
            "{complaint}"
        );
        assert_eq!(cluster.restore(Some(15)).await, Ok(15));
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_writes_before_a_gap_are_restored_though_their_time_is_in_doubt() {
    let cluster = Cluster::new(3);
    cluster.uploader(None).catch_up().await.unwrap();
    cluster.errors[0].set(4);
    cluster.uploader(None).catch_up().await.unwrap_err();
    let last = cluster.restore(None).await.unwrap();
    cluster.errors[0].set(0);
    sleep(10 * SECOND).await;
    cluster.trimmed.set(cluster.now());
    cluster.uploader(None).catch_up().await.unwrap();

    let complaint = cluster.restore(Some(last)).await.unwrap_err();
    let (_, offer) = complaint.split_once("--end-of ").expect(&complaint);
    let number = offer.split(' ').next().unwrap().parse().unwrap();
    let (archive, keys) = (cluster.archive(), Identities::default());
    let rebuilt = rebuild_end_of(&archive, &keys, number).await.unwrap();
    assert_eq!(rebuilt.contents.header.position.unwrap().index.0, last);
    assert!(rebuild_end_of(&archive, &keys, number + 1).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn pruning_goes_on_while_only_segments_can_be_stored() {
    let cluster = Cluster::new(3);
    let events = async {
        sleep(170 * SECOND).await;
        cluster.bucket.faults().refuses_full_backups = true;
        sleep(300 * SECOND).await;
    };
    cluster.uploader(Some(250)).follow_during(events).await;
    assert_eq!(cluster.archive().full_backups().await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn downloads_that_keep_breaking_are_resumed() {
    let cluster = Cluster::new(3);
    cluster.bucket.faults().breaks_after = Some(10);
    let reached = cluster.uploader(None).catch_up().await.unwrap() - START_SECONDS;
    assert_eq!(cluster.restore(Some(reached)).await, Ok(reached));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_even_one_newest_segment_is_noticed() {
    let cluster = Cluster::new(3);
    (cluster.uploader(None).follow_during(sleep(20 * SECOND))).await;
    let archive = cluster.archive();
    let last = archive.last_segment().await.unwrap();
    archive.delete(vec![segment_path(last)]).await.unwrap();
    let complaint = cluster.restore(None).await.unwrap_err();
    assert!(
        complaint.contains("newest objects are missing"),
        "{complaint}"
    );
    assert_eq!(cluster.restore(Some(15)).await, Ok(15));

    archive.delete(vec!["end".into()]).await.unwrap();
    assert!(cluster.restore(None).await.unwrap() > 15);
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_vanishes_during_a_put_is_not_begun_again() {
    for put in [segment_path(8), "end".into()] {
        let cluster = Cluster::new(3);
        let events = async {
            sleep(10 * SECOND).await;
            cluster.bucket.faults().vanishes_before = Some(put);
            sleep(60 * SECOND).await;
        };
        cluster.uploader(None).follow_during(events).await;
        let archive = cluster.archive();
        assert_eq!(archive.full_backups().await.unwrap(), []);
        assert!(archive.segments_after(0).await.unwrap().len() <= 1);
    }
}
