//! Uploaders and nodes that die, pause or have a wrong clock.

use std::{fs, time::Duration};

use nix::sys::signal::Signal;
use tidewater_backup::{Identities, Location, rebuild};
use tidewater_client::{
    Client, Revision,
    wire::{
        Method,
        operatorpb::{LogPosition, ReadLogRequest, ReadLogResponse},
        pb,
    },
};
use tidewater_cluster::Spec;

use super::{
    Key,
    archive::{Archive, at, end_second, metric, now_seconds, saved},
};
use crate::support::{
    LONG_TTL, TestCluster, eventually, fail, member_id, prefix, spec, status, succeed, tidewater,
};

async fn leader_of(cluster: &TestCluster) -> usize {
    loop {
        for node in cluster.nodes() {
            let status = status(&cluster.client_of(&[node])).await;
            if status.header.unwrap().member_id == status.leader {
                return node;
            }
        }
    }
}

/// Puts and deletes keys until it is dropped. Any call may fail, since leaders are killed.
async fn write(client: Client) {
    for number in 0u64.. {
        let _ = client
            .put(format!("load/{}", number % 50), number.to_string())
            .await;
        if number % 70 == 0 {
            let _ = client.delete(prefix("load/1")).await;
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

async fn hash_of_keys(client: &Client, revision: i64) -> u32 {
    let request = pb::HashKvRequest { revision };
    let reply: pb::HashKvResponse = client.read(Method::HashKV, &request).await.unwrap();
    reply.hash
}

/// Kills the uploader and the leader under load, and restores the second of each kill.
pub async fn check_restores_across_kills(cluster: &mut TestCluster, archive: &Archive, key: &Key) {
    let client = cluster.client();
    let load = tokio::spawn(write(client.clone()));
    let flags = [&key.encrypt_to, "--full-interval=5s"];
    let mut uploaders = vec![archive.follow(cluster, &flags)];
    saved(cluster).await;
    let mut kills = Vec::new();
    for _ in 0..3 {
        uploaders.push(archive.follow(cluster, &flags));
        uploaders[1].says("upload").await;
        eventually(async || uploaders[0].is_uploading() != uploaders[1].is_uploading()).await;
        let leader = leader_of(cluster).await;
        let request = pb::PutRequest {
            key: "mark".into(),
            ..Default::default()
        };
        let mark: pb::PutResponse = client
            .write_repeatably(Method::Put, &request)
            .await
            .unwrap();
        uploaders.remove(usize::from(uploaders[1].is_uploading()));
        cluster.kill(leader).unwrap();
        kills.push((saved(cluster).await, mark.header.unwrap().revision));
        cluster.restart(leader).unwrap();
        cluster.wait_for(leader).await;
    }
    load.abort();
    drop(uploaders);

    let mut hashes = Vec::new();
    for (second, acknowledged) in kills {
        let revision = archive.verify(&[&key.identity, &at(second)])["revision"]
            .as_i64()
            .unwrap();
        assert!(revision >= acknowledged);
        hashes.push((second, hash_of_keys(&client, revision).await));
    }
    for (second, hash) in hashes {
        archive
            .restore(cluster, &[&key.identity, &at(second)])
            .await;
        assert_eq!(hash_of_keys(&cluster.client(), 0).await, hash);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_restores_each_state_though_uploaders_and_leaders_are_killed() {
    let mut cluster = TestCluster::start(3).await;
    let archive = Archive::in_folder_of(&cluster);
    check_restores_across_kills(&mut cluster, &archive, &Key::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_uploader_is_replaced_and_no_lease_is_missed() {
    let cluster = TestCluster::start(1).await;
    let (archive, client) = (Archive::in_folder_of(&cluster), cluster.client());
    let first = archive.follow(&cluster, &[]);
    saved(&cluster).await;
    first.process.signal(Signal::SIGSTOP);
    let session = client.session(LONG_TTL).await.unwrap();
    session.put("lasting", "").await.unwrap();
    let request = pb::LeaseGrantRequest { ttl: 2, id: 7 };
    let _: pb::LeaseGrantResponse = client.write(Method::LeaseGrant, &request).await.unwrap();
    let _second = archive.follow(&cluster, &[]);
    saved(&cluster).await;
    first.process.signal(Signal::SIGCONT);
    first.says("standing by").await;
    eventually(async || archive.verify(&[])["leases"] == 1).await;

    let stored =
        tidewater_backup::Archive::open(Location::Folder(archive.location.into())).unwrap();
    let rebuilt = rebuild(&stored, &Identities::default(), None)
        .await
        .unwrap();
    assert_eq!(
        rebuilt.warnings, [""; 0],
        "the whole state's hash was compared"
    );
    assert_eq!(rebuilt.contents.state.key_count(), 1);
}

#[tokio::test]
async fn a_log_that_was_trimmed_meanwhile_leaves_a_gap_that_a_restore_names() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().push("--snapshot-count=20".into());
    cluster.start_all().await;
    let (archive, client) = (Archive::in_folder_of(&cluster), cluster.client());
    succeed(&mut archive.back_up(&cluster, &[]));
    let before = archive.verify(&[]);
    eventually(async || {
        client.put("missed", "").await.unwrap();
        let trimmed = metric(&cluster, 0, "tidewater_log_trimmed_index").await;
        Some(trimmed) > before["index"].as_u64()
    })
    .await;
    let missed = end_second().await;
    let Revision(latest) = client.put("after", "").await.unwrap();
    succeed(&mut archive.back_up(&cluster, &[]));

    assert_eq!(archive.verify(&[])["revision"], latest);
    let complaint = fail(
        &mut archive.command(&["backup", "verify"], &[&at(missed)]),
        1,
    );
    assert!(complaint.contains("has a gap at that time"), "{complaint}");
    let offers = complaint
        .split_whitespace()
        .filter(|word| word.ends_with('Z'));
    let revisions = offers.map(|time| archive.verify(&["--at", time])["revision"].clone());
    assert_eq!(
        Vec::from_iter(revisions),
        [before["revision"].clone(), latest.into()]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_uploader_goes_on_in_the_same_archive_after_a_takeover() {
    let mut cluster = TestCluster::start(3).await;
    let archive = Archive::in_folder_of(&cluster);
    let uploader = archive.follow(&cluster, &[]);
    let old = cluster.client().put("key", "old").await.unwrap();
    let before = saved(&cluster).await;
    cluster.kill_together(&[1, 2]).unwrap();
    succeed(&mut tidewater([
        "takeover",
        "--no-rehearsal",
        "--survivors",
        &cluster.peer_url(0),
    ]));
    let new = cluster.client_of(&[0]).put("key", "new").await.unwrap();
    saved(&cluster).await;
    drop(uploader);

    assert_eq!(archive.verify(&[])["revision"], new.0);
    assert_eq!(archive.verify(&[&at(before)])["revision"], old.0);
    succeed(&mut archive.back_up(&cluster, &[]));
}

async fn read_log(client: &Client, after: Option<LogPosition>) -> ReadLogResponse {
    let request = ReadLogRequest {
        after,
        ..Default::default()
    };
    client.read(Method::ReadLog, &request).await.unwrap()
}

/// Sets how many seconds ahead the clock of a node from [`restart_with_own_clock`] is.
fn set_clock(cluster: &TestCluster, offset: i64) {
    let draft = cluster.dir().join("next-offset");
    fs::write(&draft, format!("{offset:+}\n")).unwrap();
    fs::rename(draft, cluster.dir().join("offset")).unwrap();
}

async fn restart_with_own_clock(cluster: &mut TestCluster, node: usize, offset: i64) {
    set_clock(cluster, offset);
    let mut command = cluster.command(node);
    command.env("FAKETIME_TIMESTAMP_FILE", cluster.dir().join("offset"));
    command.envs([
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
        ("FAKETIME_CACHE_DURATION", "1"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("NO_FAKE_STAT", "1"),
    ]);
    cluster.restart_as(node, command).unwrap();
    cluster.wait_for(node).await;
}

#[tokio::test]
async fn a_step_between_two_runs_puts_them_in_doubt_only_if_the_leaders_clock_made_it() {
    for (stepping, is_in_doubt) in [(0, true), (1, false)] {
        let mut cluster = TestCluster::stopped(Spec {
            replicas: 1,
            ..spec(1)
        });
        cluster.start_all().await;
        restart_with_own_clock(&mut cluster, stepping, 0).await;
        let (archive, client) = (
            Archive::in_folder_of(&cluster),
            cluster.client_of(&[stepping]),
        );
        let url = cluster.client_url(1);
        let flags = ["--endpoints", &url];
        cluster.client().put("first", "").await.unwrap();
        succeed(&mut archive.back_up(&cluster, &flags));
        // The first run may have reached the present second.
        end_second().await;
        let second = end_second().await;
        for offset in [3600, 0] {
            let before = read_log(&client, None).await.last;
            set_clock(&cluster, offset);
            eventually(async || {
                let log = read_log(&client, before).await;
                (log.began_seconds > now_seconds() + 1800) == (offset > 0)
                    && log.entries.iter().any(|it| it.date_has_stepped) == is_in_doubt
            })
            .await;
        }
        succeed(&mut archive.back_up(&cluster, &flags));
        let mut verify = archive.command(&["backup", "verify"], &[&at(second)]);
        match is_in_doubt {
            true => assert!(fail(&mut verify, 1).contains("in doubt")),
            false => drop(succeed(&mut verify)),
        }
    }
}

#[tokio::test]
async fn a_sole_voters_clock_that_no_run_has_read_names_no_second() {
    for (offset, is_in_doubt) in [(-5, true), (0, false)] {
        let mut cluster = TestCluster::start(1).await;
        let archive = Archive::in_folder_of(&cluster);
        succeed(&mut archive.back_up(&cluster, &[]));
        end_second().await;
        let second = end_second().await;
        for offset in [offset, 0] {
            restart_with_own_clock(&mut cluster, 0, offset).await;
            cluster.client().put("key", "").await.unwrap();
        }
        succeed(&mut archive.back_up(&cluster, &[]));
        let mut verify = archive.command(&["backup", "verify"], &[&at(second)]);
        match is_in_doubt {
            true => assert!(fail(&mut verify, 1).contains("in doubt")),
            false => assert_eq!(archive.verify(&[&at(second)])["keys"], 0),
        }
    }
}

#[tokio::test]
async fn a_sole_voter_tells_an_uploader_of_the_clock_that_a_restart_logs() {
    let mut cluster = TestCluster::start(1).await;
    let start = read_log(&cluster.client(), None).await;
    cluster.restart(0).unwrap();
    cluster.wait_for(0).await;
    let entries = read_log(&cluster.client(), start.last).await.entries;
    let logged = entries.iter().find_map(|it| it.sole_clock).unwrap();
    assert!(logged.abs_diff(start.sole_clock.unwrap()) <= 1);
}

#[tokio::test]
async fn a_leader_logs_that_the_third_voter_has_confirmed_its_disputed_clock() {
    let mut cluster = TestCluster::start(3).await;
    let start = read_log(&cluster.client(), None).await.last;
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.restart(0).unwrap();
    restart_with_own_clock(&mut cluster, 1, -3600).await;
    let clients = [0, 1].map(|node| cluster.client_of(&[node]));
    let last_verdict = async || {
        let entries = read_log(&clients[0], start).await.entries;
        let last = entries.iter().rfind(|it| it.date_is_disputed.is_some())?;
        (last.date_is_disputed).filter(|_| last.date_seconds > Some(now_seconds() - 1800))
    };
    let target_id = member_id(&clients[0]).await;
    eventually(async || {
        let request = pb::MoveLeaderRequest { target_id };
        let _: Result<(), _> = clients[1].write(Method::MoveLeader, &request).await;
        last_verdict().await == Some(true)
    })
    .await;
    cluster.restart(2).unwrap();
    let term = read_log(&clients[0], None).await.last.unwrap().term;
    // Another term would begin undisputed.
    eventually(async || {
        last_verdict().await == Some(false) || status(&clients[0]).await.raft_term > term
    })
    .await;
}

#[tokio::test]
async fn a_leader_whose_clock_the_only_other_voter_disputes_says_so_in_the_log() {
    let mut cluster = TestCluster::start(2).await;
    let start = read_log(&cluster.client(), None).await.last;
    restart_with_own_clock(&mut cluster, 0, -3600).await;
    let clients = [0, 1].map(|node| cluster.client_of(&[node]));
    let target_id = member_id(&clients[0]).await;
    eventually(async || {
        let request = pb::MoveLeaderRequest { target_id };
        let _: Result<(), _> = clients[1].write(Method::MoveLeader, &request).await;
        let entries = read_log(&clients[1], start).await.entries;
        let is_behind = |date| date < now_seconds() - 1800;
        (entries.iter())
            .any(|it| it.date_is_disputed == Some(true) && it.date_seconds.is_some_and(is_behind))
    })
    .await;
}

#[tokio::test]
async fn a_leader_whose_clock_is_behind_dates_by_the_other_voters_and_tells_of_theirs() {
    let mut cluster = TestCluster::start(3).await;
    restart_with_own_clock(&mut cluster, 0, -3600).await;
    let clients = [0, 1, 2].map(|node| cluster.client_of(&[node]));
    let read_log = async |after| read_log(&clients[0], after).await;
    let is_right = |seconds: u64| seconds.abs_diff(now_seconds()) < 1800;
    let target_id = member_id(&clients[0]).await;
    eventually(async || {
        for client in &clients {
            let request = pb::MoveLeaderRequest { target_id };
            let _: Result<(), _> = client.write(Method::MoveLeader, &request).await;
        }
        status(&clients[0]).await.leader == target_id
            && read_log(None).await.other_voters.len() == 2
    })
    .await;

    let start = read_log(None).await;
    assert!(!is_right(start.began_seconds), "this needs faketime");
    for client in &clients[1..] {
        let id = member_id(client).await;
        let clock = start.other_voters.iter().find(|it| it.member == id);
        assert!(is_right(clock.unwrap().seconds));
    }
    let put = pb::PutRequest {
        key: "key".into(),
        ..Default::default()
    };
    let () = clients[0]
        .write_repeatably(Method::Put, &put)
        .await
        .unwrap();
    let entries = read_log(start.last).await.entries;
    let write = entries.iter().rfind(|entry| !entry.steps.is_empty());
    assert!(is_right(write.unwrap().date_seconds.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_goes_on_after_two_takeovers_with_no_upload_between_them() {
    let mut cluster = TestCluster::start(5).await;
    let archive = Archive::in_folder_of(&cluster);
    succeed(&mut archive.back_up(&cluster, &[]));
    for (lost, left) in [(&[2, 3, 4][..], 2), (&[1], 1)] {
        cluster.kill_together(lost).unwrap();
        let survivors = Vec::from_iter((0..left).map(|node| cluster.peer_url(node))).join(",");
        succeed(&mut tidewater([
            "takeover",
            "--no-rehearsal",
            "--survivors",
            &survivors,
        ]));
    }
    let new = cluster.client_of(&[0]).put("key", "new").await.unwrap();
    let uploader = archive.follow(&cluster, &[]);
    saved(&cluster).await;
    drop(uploader);
    assert_eq!(archive.verify(&[])["revision"], new.0);
}
