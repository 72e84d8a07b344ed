//! A log and a data folder of which one alone goes back in time.

use std::{
    net::TcpListener,
    time::{Duration, Instant},
};

use tidewater_consensus::Status;
use tidewater_node::{
    Fatal, NodeConfig, StartError,
    machine::{
        Disks, Enrolment, Heard, Notary, Recovery, Step, Tuning, recover, salvage_what_is_intact,
    },
};
use tidewater_storage::{Entry, HardState, Log, MemDisk, read_small_file};
use tidewater_wire::Term;

use crate::identity::{Founders, lone_config};
use crate::support::*;

/// With the data folder of one disk, and the log of another.
fn disks(data: &MemDisk, log: &MemDisk) -> Disks {
    Disks {
        data: data.disk(),
        log: log.disk().folder("log").unwrap(),
    }
}

fn start(data: &MemDisk, log: &MemDisk, config: &NodeConfig) -> Result<Recovery, StartError> {
    let disks = disks(data, log);
    let heard = Heard {
        complete: true,
        ..Heard::default()
    };
    let mut enrolment = Enrolment::open(disks.clone(), config, &Tuning::default(), 1)?;
    let Step::Ready(enrolled) = enrolment.step(&heard, 2)? else {
        panic!("it waits");
    };
    recover(disks, Tuning::default(), *enrolled)
}

/// Runs a sound node into a later term, and returns its disk as it was before.
fn advance(disk: &MemDisk, config: &NodeConfig) -> MemDisk {
    change(disk, config, |log| {
        log.set_hard_state(HardState {
            term: Term(log.hard_state().term.0 + 4),
            ..log.hard_state().clone()
        });
    })
}

/// Adds an entry of the present term, which the log does not know to be committed.
fn append(log: &mut Log) {
    log.append(Entry {
        index: log.last().index.next(),
        term: log.hard_state().term,
        data: Default::default(),
    });
}

fn change(disk: &MemDisk, config: &NodeConfig, write: impl FnOnce(&mut Log)) -> MemDisk {
    let Recovery { store, mut log, .. } = start(disk, disk, config).unwrap();
    let before = disk.image();
    write(&mut log);
    store.sync_log(&mut log).unwrap();
    store.view.set_status(Status {
        recovering: false,
        ..Status::default()
    });
    Notary::new(true).step(&store).unwrap();
    before
}

#[test]
fn a_log_that_alone_was_rolled_back_is_in_doubt_until_the_node_is_sound_again() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let (disk, config) = (&founders.disks[0], Founders::config(0));
    let is_in_doubt = |data, log| start(data, log, &config).unwrap().recovered.copied;
    let old = advance(disk, &config);
    assert!(!is_in_doubt(disk, disk));
    assert!(!is_in_doubt(&old, disk));
    assert!(is_in_doubt(disk, &old));
    assert!(
        is_in_doubt(disk, disk),
        "a log that has come as far may lack more"
    );
    advance(disk, &config);
    assert!(!is_in_doubt(disk, disk));
}

#[test]
fn a_lone_voter_whose_log_alone_was_rolled_back_stops() {
    let disk = MemDisk::new();
    let old = advance(&disk, &lone_config());
    let error = start(&disk, &old, &lone_config()).err();
    assert!(matches!(
        error,
        Some(StartError::Fatal(Fatal::NoPeerToRepair(_)))
    ));
    start(&disk, &disk, &lone_config()).unwrap();
}

#[test]
fn a_lone_voter_refuses_an_old_copy_of_its_log_and_goes_on_with_the_original() {
    let (disk, config) = (MemDisk::new(), lone_config());
    let old = advance(&disk, &config).noticed_copy();
    for _ in 0..2 {
        let error = start(&disk, &old, &config).err().expect("it stops");
        assert!(error.to_string().contains("gone back in time"), "{error}");
    }
    start(&disk, &disk, &config).unwrap();
    start(&disk, &disk.noticed_copy(), &config).unwrap();
}

#[test]
fn a_lone_voter_starts_on_a_copy_of_both_folders_whichever_was_copied_first() {
    let (disk, config) = (MemDisk::new(), lone_config());
    let old = advance(&disk, &config);
    for (data, log) in [(&disk, &old), (&old, &disk), (&disk, &disk)] {
        let (data, log) = (data.noticed_copy(), log.noticed_copy());
        for _ in 0..2 {
            start(&data, &log, &config).unwrap();
        }
    }
}

#[test]
fn the_loss_of_only_the_last_entry_stops_a_start_and_a_salvage() {
    let (disk, config) = (MemDisk::new(), lone_config());
    advance(&disk, &config);
    change(&disk, &config, append);
    let old = change(&disk, &config, append);
    assert!(start(&disk, &old, &config).is_err());
    let loss = |log: &MemDisk| salvage_what_is_intact(disks(&disk, log)).unwrap().loss;
    assert!(loss(&old).unwrap().contains("gone back in time"));
    assert_eq!(loss(&disk), None);
    start(&disk, &disk, &config).unwrap();
}

#[tokio::test]
async fn a_node_on_what_may_be_a_bare_mount_point_keeps_the_log_that_its_volume_needs() {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("early", 1).await;
    cluster.converge().await;
    let late = &mut cluster.members[2];
    late.stop().await;
    for (path, _) in late.disk.files() {
        if !path.starts_with("log/") {
            late.disk.disk().remove(&path).unwrap();
        }
    }
    // The second start finds a data folder that has been used.
    for round in 0..2 {
        cluster.members[2].start();
        cluster.converge().await;
        let trimmed = |number| cluster.node(number).status().trimmed;
        let held = trimmed(2);
        for _ in 0..3 {
            let applied = cluster.node(2).status().applied;
            let began = Instant::now();
            while trimmed(0).min(trimmed(1)) <= applied {
                assert!(began.elapsed() < 3 * PATIENCE, "the others do not trim");
                let _ = (cluster
                    .node(0)
                    .write(proposal((0..5).map(|_| put_op("filler")))))
                .await;
                // One that falls behind is sent a snapshot, which replaces its log.
                cluster.converge().await;
            }
        }
        assert_eq!(trimmed(2), held, "in round {round}");
        cluster.members[2].stop().await;
    }
}

/// An audit of hashes waits 3 s for a silent peer, every 6 s.
#[tokio::test]
async fn the_note_that_tells_a_rollback_keeps_up_while_a_peer_is_silent() {
    let mut cluster = Cluster::start_with(3, |config| config.wal_dir = Some("wal".into())).await;
    cluster.members[2].stop().await;
    let address = cluster.members[2].urls()[0].replace("http://", "");
    // A busy machine can hold the note up too, but not in every try.
    for _ in 0..20 {
        // Each try has its own, since calls fail sooner once a listener's queue is full.
        let mut silent = None;
        eventually("the address is free", || {
            silent = TcpListener::bind(&address).ok();
            silent.is_some()
        })
        .await;
        if notes_keep_up(&cluster).await {
            return;
        }
    }
    panic!("the note stands still");
}

/// Whether the first two nodes note their logs without a long gap, through 10 s of writes.
async fn notes_keep_up(cluster: &Cluster) -> bool {
    put(cluster.node(0), "key").await;
    let began = Instant::now();
    let mut notes = [(); 2].map(|()| (None, began));
    while began.elapsed() < Duration::from_secs(10) {
        put(cluster.node(0), "key").await;
        for (member, (note, changed)) in cluster.members.iter().zip(&mut notes) {
            if changed.elapsed() > Duration::from_millis(2500) {
                return false;
            }
            let now = read_small_file(&member.disk.disk(), "log-reach").unwrap();
            if now != *note {
                (*note, *changed) = (now, Instant::now());
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    true
}
