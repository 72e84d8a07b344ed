//! Damaged logs and checkpoints: the tables in `boot/log_repair.rs` and `checkpoint/scrub.rs`.

use std::time::Duration;

use tidewater_node::{
    Node,
    machine::{self, Call, Disks, Enrolled, Identity, LogRepair, RepairProgress},
};
use tidewater_state::Op;
use tidewater_storage::{Disk, Entry, Log, MemDisk, Position, read_small_file};
use tidewater_wire::{KeyRange, pb};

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

/// Takes the end of the log, from a few writes back, and every sign of how it ended.
fn lose_tail(disk: &MemDisk) {
    let (path, at) = find(disk, "log/", &key(KEYS - 5)).unwrap();
    disk.damage(&path, at, usize::MAX);
    for (later, _) in disk.files() {
        if later > path && later.ends_with(".log") {
            disk.remove(&later).unwrap();
        }
    }
}

/// Gives the first `holders` of a stopped cluster an entry past all the logs, and damages it.
fn lose_an_entry_that_only_some_had(cluster: &Cluster, holders: usize) {
    let open =
        |member: &Member| Log::open(member.disk.folder("log").unwrap(), member.tuning.log).unwrap();
    let mut logs: Vec<_> = cluster.members.iter().map(open).collect();
    let term = logs.iter().map(|log| log.hard_state().term).max().unwrap();
    let longest =
        (logs.iter().map(Log::reader)).max_by_key(|log| (log.last().term, log.last().index));
    let (longest, mut entries) = (longest.unwrap(), Vec::new());
    let Position { mut index, .. } = longest.last();
    for data in [key(KEYS), "the next frame".into()] {
        index = index.next();
        let data = data.into();
        entries.push(Entry { index, term, data });
    }
    for (log, member) in logs.iter_mut().zip(&cluster.members).take(holders) {
        let mut next = log.hard_state().commit.min(log.last().index).next();
        while next < entries[0].index {
            log.append(longest.read(next, next, usize::MAX).unwrap().remove(0));
            next = next.next();
        }
        for entry in &entries {
            log.sync().unwrap();
            log.append(entry.clone());
        }
        log.sync().unwrap();
        damage_write(member, KEYS);
    }
}

/// Shows that the first `damaged` members do not start beside the rest, and change no log.
async fn assert_damaged_wait(cluster: &mut Cluster, damaged: usize) {
    let (damaged, whole) = cluster.members.split_at_mut(damaged);
    let starts: Vec<_> = damaged.iter().map(Member::begin).collect();
    whole.iter_mut().for_each(Member::start);
    for member in &*damaged {
        member.wait_until_listening().await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!starts.iter().any(|it| it.is_finished()) && !damaged.iter().any(has_set_aside));
}

/// These are also the files of a peer that had the entry, and was rolled back.
#[tokio::test]
async fn one_of_two_drops_no_lost_entry_on_its_peers_word() {
    let mut cluster = filled(2, keep_whole_log).await;
    stop_all(&mut cluster).await;
    lose_an_entry_that_only_some_had(&cluster, 1);
    assert_damaged_wait(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_lost_entry_that_a_majority_had_is_waited_for() {
    let mut cluster = filled(3, keep_whole_log).await;
    stop_all(&mut cluster).await;
    lose_an_entry_that_only_some_had(&cluster, 2);
    assert_damaged_wait(&mut cluster, 2).await;
}

#[tokio::test]
async fn one_of_two_drops_no_lost_tail_on_its_peers_word() {
    let mut cluster = filled(2, keep_whole_log).await;
    stop_all(&mut cluster).await;
    lose_tail(&cluster.members[0].disk);
    assert_damaged_wait(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_lost_tail_is_not_replaced_by_a_log_that_has_gone_back() {
    let mut cluster = Cluster::start_members(2, keep_whole_log).await;
    put(cluster.node(1), "early").await;
    cluster.members[1].stop().await;
    let early = cluster.members[1].disk.image();
    cluster.members[1].start();
    for number in 0..KEYS {
        put(cluster.node(0), &key(number)).await;
    }
    stop_all(&mut cluster).await;
    lose_tail(&cluster.members[0].disk);
    cluster.members[1].disk = early;
    assert_damaged_wait(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_tail_that_cannot_be_read_for_a_while_outlasts_a_peer_that_went_back_within_its_term() {
    let mut cluster = Cluster::start_members(2, keep_whole_log).await;
    // These fill the first page of each log.
    for _ in 0..KEYS {
        put(cluster.node(1), "early").await;
    }
    let has_note = |member: &Member| member.disk.open("log-reach").is_ok();
    eventually("each log's reach is noted", || {
        cluster.members.iter().all(has_note)
    })
    .await;
    let early = cluster.members[1].disk.image();
    for number in 0..KEYS {
        put(cluster.node(0), &key(number)).await;
    }
    stop_all(&mut cluster).await;
    cluster.members[1].disk = early;
    let disk = cluster.members[0].disk.clone();
    let first = find(&disk, "log/", &key(0)).unwrap();
    let segments = disk.files().into_iter();
    for (path, size) in segments.filter(|(path, _)| path.ends_with(".log")) {
        let lost = (0..size).filter(|at| (&path, *at) >= (&first.0, first.1));
        lost.for_each(|at| disk.make_unreadable(&path, at));
    }

    let start = cluster.members[0].begin();
    cluster.members[1].start();
    cluster.members[0].wait_until_listening().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!start.is_finished());
    disk.make_readable();
    eventually("it starts", || start.is_finished()).await;
    cluster.members[0].node = Some(start.join().unwrap().unwrap());
    cluster.assert_holds("key", KEYS).await;
}

#[tokio::test]
async fn a_lost_tail_costs_the_incarnation() {
    let mut cluster = filled(3, keep_whole_log).await;
    stop_all(&mut cluster).await;
    let (damaged, others) = cluster.members.split_first_mut().unwrap();
    let (disk, old_stamp) = (damaged.disk.clone(), stamp(damaged));
    lose_tail(&disk);
    let files = disk.files();

    let starting = damaged.begin();
    others[0].start();
    damaged.wait_until_listening().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!starting.is_finished() && disk.files() == files);
    others[1].start();
    eventually("it starts", || starting.is_finished()).await;
    damaged.node = Some(starting.join().unwrap().unwrap());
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
            cluster.members[0].lose_restart_note();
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

#[tokio::test]
async fn checkpoints_that_no_member_could_read_at_its_start_are_used_once_they_can_be() {
    let mut cluster = Cluster::start_members(3, never_scrub).await;
    cluster.fill("key", KEYS).await;
    stop_all(&mut cluster).await;
    for restarts in [false, true] {
        for member in &cluster.members {
            let files = member.disk.files().into_iter();
            for (path, _) in files.filter(|(path, _)| path.ends_with(".checkpoint")) {
                member.disk.make_unreadable(&path, 0);
            }
        }
        cluster.start_all();
        if restarts {
            stop_all(&mut cluster).await;
        }
        (cluster.members.iter()).for_each(|member| member.disk.make_readable());
        if restarts {
            assert!(keys_salvaged(&cluster.members[0].disk).is_some());
            cluster.start_all();
        }
        cluster.assert_holds("key", KEYS).await;
        stop_all(&mut cluster).await;
    }
}

#[tokio::test]
async fn a_damaged_value_that_the_log_deletes_stops_neither_a_lone_node_nor_its_backup() {
    const VALUE: &str = "a value that is about to be deleted";
    let mut cluster = Cluster::start_members(1, never_scrub).await;
    let doomed = pb::PutRequest {
        key: "doomed".into(),
        value: VALUE.into(),
        ..Default::default()
    };
    run(cluster.node(0), Op::Put(doomed)).await.unwrap();
    cluster.fill("key", KEYS).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    keep_whole_log(member);
    member.start();
    let delete = pb::DeleteRangeRequest {
        key: "doomed".into(),
        ..Default::default()
    };
    put(member.node(), "other").await;
    run(member.node(), Op::DeleteRange(delete)).await.unwrap();
    member.stop().await;
    assert!(find(&member.disk, "checkpoints/", VALUE).is_some());
    while let Some((path, at)) = find(&member.disk, "checkpoints/", VALUE) {
        member.disk.damage(&path, at, 1);
    }

    assert_eq!(keys_salvaged(&member.disk), Some(KEYS));
    member.start();
    let is_loaded = || !member.node().history().values().is_loading();
    eventually("it has done without the value", is_loaded).await;
    put(member.node(), "after").await;
}

#[tokio::test]
async fn a_log_that_the_node_has_left_behind_is_refused() {
    let mut cluster = filled(1, keep_whole_log).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    let (moved, stale) = (MemDisk::new(), MemDisk::new());
    copy_files(&member.disk, "log/", &moved, "");
    copy_files(&member.disk, "log/", &stale, "");
    let with_log = |data: &MemDisk, log: &MemDisk| Disks {
        data: data.disk(),
        log: log.disk(),
    };
    let refusal = |disks| machine::salvage(disks).err().unwrap().to_string();

    let elsewhere = member.disk.image();
    let disks = with_log(&elsewhere, &moved);
    let node = Node::start_on(member.config.clone(), disks, member.tuning.clone()).unwrap();
    put(&node, &key(KEYS)).await;
    drop(node);
    let [data, log] = [&elsewhere, &moved].map(MemDisk::image);
    assert!(refusal(Disks::new(data.disk()).unwrap()).contains("--wal-dir"));
    let (config, tuning) = (member.config.clone(), member.tuning.clone());
    let started = Node::start_on(config, Disks::new(data.image().disk()).unwrap(), tuning);
    assert!(started.err().unwrap().to_string().contains("--wal-dir"));
    let whole = machine::salvage(with_log(&data, &log)).unwrap().state;
    assert!(whole.get(key(KEYS).as_bytes()).is_some());

    // The other way round, the node has gone on with the log in its data folder.
    member.lose_restart_note();
    member.start();
    put(member.node(), &key(KEYS)).await;
    member.stop().await;
    assert!(refusal(with_log(&member.disk, &stale)).contains("--wal-dir"));
}

fn as_found(disk: &MemDisk) -> (Disks, Enrolled) {
    let identity = Identity::load(&disk.disk()).unwrap().unwrap();
    let disks = Disks::new(disk.disk()).unwrap();
    (disks, Enrolled::as_found(identity))
}

fn is_mended(repair: &LogRepair, peers: &mut [Box<dyn Call>]) -> bool {
    (0..20).any(|_| matches!(repair.step(peers).unwrap(), RepairProgress::Done))
}

#[tokio::test]
async fn a_log_that_could_not_be_read_is_used_once_it_can_be() {
    let mut cluster = filled(3, keep_whole_log).await;
    stop_all(&mut cluster).await;
    let Member { disk, tuning, .. } = &cluster.members[0];
    let (path, at) = find(disk, "log/", &key(10)).unwrap();
    disk.make_unreadable(&path, at);
    let (disks, enrolled) = as_found(disk);
    let repair = LogRepair::open(&disks, tuning, &enrolled).unwrap();
    assert!(!is_mended(&repair, &mut []));
    disk.make_readable();
    assert!(is_mended(&repair, &mut []));
    assert_eq!(keys_salvaged(disk), Some(KEYS));
}

#[tokio::test]
async fn volumes_that_cannot_be_read_at_a_start_cost_no_vote() {
    let mut cluster = filled(3, keep_whole_log).await;
    for volume in ["log/", ""] {
        stop_all(&mut cluster).await;
        let stamps: Vec<_> = cluster.members[..2].iter().map(stamp).collect();
        let mut starts = Vec::new();
        for member in &cluster.members {
            let files = member.disk.files().into_iter();
            for (path, size) in files.filter(|(path, _)| path.starts_with(volume)) {
                let pages = (0..size).step_by(4096);
                pages.for_each(|at| member.disk.make_unreadable(&path, at));
            }
            starts.push(member.begin());
        }
        for member in &cluster.members {
            member.wait_until_listening().await;
        }
        (cluster.members.iter()).for_each(|member| member.disk.make_readable());
        eventually("all start", || starts.iter().all(|it| it.is_finished())).await;
        for (member, start) in cluster.members.iter_mut().zip(starts) {
            member.node = Some(start.join().unwrap().unwrap());
        }
        cluster.assert_holds("key", KEYS).await;
        // The last may have found a leader before its volume was back.
        assert!(cluster.members[..2].iter().map(stamp).eq(stamps));
    }
}

#[tokio::test]
async fn a_log_that_an_older_build_left_behind_is_refused_too() {
    let mut cluster = filled(1, keep_whole_log).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    for path in ["log-moves", "log/log-moves"] {
        member.disk.remove(path).unwrap();
    }
    let leftover = member.disk.image().folder("log").unwrap();
    member.start();
    put(member.node(), "later").await;
    member.stop().await;
    let disks = Disks {
        data: member.disk.disk(),
        log: leftover,
    };
    let started = Node::start_on(member.config.clone(), disks, member.tuning.clone());
    assert!(started.err().unwrap().to_string().contains("--wal-dir"));
}
