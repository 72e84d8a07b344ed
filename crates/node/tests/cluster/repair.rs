//! Damaged logs and checkpoints: the tables in `machine/mend.rs` and `machine/scrub.rs`.

use std::time::Duration;

use tidewater_node::machine::{self, Disks};
use tidewater_storage::{Disk, MemDisk, read_small_file};
use tidewater_wire::KeyRange;

use crate::support::*;

const KEYS: usize = 100;

fn key(number: usize) -> String {
    format!("key{number:03}.")
}

/// No checkpoint is written, so the log is all that a node has.
fn keep_whole_log(member: &mut Member) {
    member.tuning.checkpoint_work = u64::MAX / 4;
}

/// Nothing repairs damage until the next start.
fn never_scrub(member: &mut Member) {
    member.tuning.history.scrub_interval = Duration::from_secs(3600);
}

fn damage_write(member: &Member, number: usize) {
    let (path, at) = find(&member.disk, "log/", &key(number)).unwrap();
    member.disk.damage(&path, at, 1);
}

/// It names the log's incarnation.
fn stamp(member: &Member) -> Vec<u8> {
    let log = member.disk.disk().folder("log").unwrap();
    read_small_file(&log, "stamp").unwrap().unwrap()
}

fn has_set_aside(member: &Member) -> bool {
    let files = member.disk.files();
    files.iter().any(|(path, _)| path.ends_with(".log.damaged"))
}

async fn filled(size: usize, adjust: impl Fn(&mut Member)) -> Cluster {
    let cluster = Cluster::start_members(size, adjust).await;
    for number in 0..KEYS {
        put(cluster.node(0), &key(number)).await;
    }
    let applied_by = |member: &Member| member.node().status().applied;
    let applied = applied_by(&cluster.members[0]);
    eventually("every log has the writes", || {
        let mut members = cluster.members.iter();
        members.all(|member| {
            applied_by(member) >= applied && find(&member.disk, "", &key(KEYS - 1)).is_some()
        })
    })
    .await;
    cluster
}

async fn stop_all(cluster: &mut Cluster) {
    for member in &mut cluster.members {
        member.stop().await;
    }
}

fn keys_salvaged(disk: &MemDisk) -> Option<usize> {
    let image = machine::salvage(Disks::new(disk.image().disk()).unwrap()).ok()?;
    Some(image.state.count(&KeyRange::prefix("key".into())))
}

#[tokio::test]
async fn gaps_on_every_node_cost_no_incarnation() {
    let mut cluster = filled(5, keep_whole_log).await;
    stop_all(&mut cluster).await;
    let stamps: Vec<_> = cluster.members.iter().map(stamp).collect();
    for (number, member) in cluster.members.iter().enumerate() {
        damage_write(member, 10 + number);
        damage_write(member, 50 - number);
    }
    let (path, at) = find(&cluster.members[0].disk, "log/", &key(70)).unwrap();
    cluster.members[0].disk.make_unreadable(&path, at);

    cluster.start_all();
    cluster.assert_holds("key", KEYS).await;
    assert!(cluster.members.iter().map(stamp).eq(stamps));
}

#[tokio::test]
async fn a_gap_that_peers_have_trimmed_is_closed_by_a_snapshot() {
    let mut cluster = filled(3, |member| {
        never_scrub(member);
        if member.config.name != "n0" {
            keep_whole_log(member);
        }
    })
    .await;
    for _ in 0..KEYS * 3 {
        put(cluster.node(0), "filler").await;
    }
    let applied = cluster.node(0).status().applied;
    eventually("the first node has trimmed its log", || {
        cluster.node(0).status().trimmed.0 > applied.0 / 2
    })
    .await;
    cluster.converge().await;
    stop_all(&mut cluster).await;
    let stamps: Vec<_> = cluster.members.iter().map(stamp).collect();
    for member in &cluster.members[1..] {
        damage_write(member, 10);
    }

    cluster.start_all();
    cluster.assert_holds("key", KEYS).await;
    assert!(cluster.members.iter().map(stamp).eq(stamps));
}

#[tokio::test]
async fn a_lost_tail_costs_the_incarnation() {
    let mut cluster = filled(3, keep_whole_log).await;
    stop_all(&mut cluster).await;
    let (damaged, others) = cluster.members.split_first_mut().unwrap();
    let (disk, old_stamp) = (damaged.disk.clone(), stamp(damaged));
    let (path, at) = find(&disk, "log/", &key(KEYS - 5)).unwrap();
    disk.damage(&path, at, usize::MAX);
    for (later, _) in disk.files() {
        if later > path && later.ends_with(".log") {
            disk.remove(&later).unwrap();
        }
    }
    let files = disk.files();

    std::thread::scope(|scope| {
        let starting = scope.spawn(|| damaged.start());
        others[0].start();
        std::thread::sleep(Duration::from_secs(1));
        assert!(!starting.is_finished() && disk.files() == files);
        others[1].start();
    });
    cluster.assert_holds("key", KEYS).await;
    assert_ne!(stamp(&cluster.members[0]), old_stamp);
    eventually("what was set aside has been replaced", || {
        !has_set_aside(&cluster.members[0])
    })
    .await;
    eventually("it has recorded that it is complete again", || {
        keys_salvaged(&cluster.members[0].disk) == Some(KEYS)
    })
    .await;
}

#[tokio::test]
async fn a_lone_node_passes_over_what_it_does_not_need() {
    let mut cluster = filled(1, |member| {
        never_scrub(member);
        member.tuning.log_bytes = 1 << 30;
    })
    .await;
    let member = &mut cluster.members[0];
    eventually("a checkpoint has the first write", || {
        find(&member.disk, "checkpoints/", &key(0)).is_some()
    })
    .await;
    member.stop().await;
    let intact = member.disk.image();
    let first_write = |folder| find(&intact, folder, &key(0));

    // The log stands in for the checkpoint, and the checkpoint for the log.
    for (path, at) in ["log/", "checkpoints/"]
        .map(first_write)
        .into_iter()
        .flatten()
    {
        for is_unreadable in [false, true] {
            let member = &mut cluster.members[0];
            member.disk = intact.image();
            match is_unreadable && !path.starts_with("log/") {
                true => member.disk.make_unreadable(&path, at),
                false => member.disk.damage(&path, at, 1),
            }
            assert_eq!(keys_salvaged(&member.disk), Some(KEYS), "{path}");
            member.start();
            cluster.assert_holds("key", KEYS).await;
            cluster.members[0].stop().await;
        }
    }

    let disk = intact.image();
    disk.make_unreadable("identity", 0);
    assert_eq!(keys_salvaged(&disk), Some(KEYS));
}

#[tokio::test]
async fn an_unreadable_sector_in_any_file_is_repaired_from_peers() {
    let mut cluster = Cluster::start_members(3, never_scrub).await;
    cluster.fill("key", KEYS).await;
    for part in [
        "identity",
        "checkpoints/",
        "log/0",
        "log/synced",
        "log/stamp",
    ] {
        let member = &mut cluster.members[2];
        member.stop().await;
        let files = member.disk.files().into_iter();
        for (path, size) in files.filter(|(path, _)| path.starts_with(part)) {
            member.disk.make_unreadable(&path, size.saturating_sub(1));
        }
        member.start();
        cluster.assert_holds("key", KEYS).await;
    }
}

/// With no peer to turn to, the node starts again only if the scrub has repaired everything.
#[tokio::test]
async fn rot_under_a_running_node_is_found_and_repaired() {
    let mut cluster = Cluster::start(1).await;
    cluster.fill("other", KEYS).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    keep_whole_log(member);
    member.tuning.log_bytes = 1 << 30;
    member.start();
    for number in 0..KEYS {
        put(member.node(), &key(number)).await;
    }

    let is_whole = |disk: &MemDisk| keys_salvaged(disk) == Some(KEYS);
    damage_write(member, 50);
    let last = member.node().status().applied;
    eventually("the log is trimmed past the damage", || {
        member.node().status().trimmed.0 + 50 > last.0 && is_whole(&member.disk)
    })
    .await;
    member.damage("checkpoints/");
    eventually("there is a new checkpoint", || is_whole(&member.disk)).await;
    for (folder, name) in [("", "identity"), ("log/", "stamp")] {
        let path = format!("{folder}{name}");
        member.disk.make_unreadable(&path, 0);
        let is_readable = || read_small_file(&member.disk.disk(), &path).is_ok();
        eventually("it is saved again", is_readable).await;
    }

    member.stop().await;
    member.start();
    cluster.assert_holds("key", KEYS).await;
}
