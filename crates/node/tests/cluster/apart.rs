//! A log and a data folder of which one alone goes back in time.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use prost::Message;
use tidewater_consensus::{Status, SurveyState};
use tidewater_node::{
    Fatal, NodeConfig, StartError,
    machine::{
        Disks, Enrolment, Heard, Notary, Recovery, Request, Step, Tuning, recover,
        salvage_what_is_intact,
    },
};
use tidewater_storage::{
    Birthmark, Disk, Entry, HardState, Log, MemDisk, read_small_file, write_birthmarked_file,
    write_small_file,
};
use tidewater_wire::Term;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Notify,
};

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

/// Starts a node, lets it `write`, and stops it cleanly. Returns its disk from before the write.
fn change(disk: &MemDisk, config: &NodeConfig, write: impl FnOnce(&mut Log)) -> MemDisk {
    let Recovery { store, mut log, .. } = start(disk, disk, config).unwrap();
    let before = disk.image();
    write(&mut log);
    store.sync_log(&mut log).unwrap();
    store.view.set_status(Status {
        recovering: false,
        ..Status::default()
    });
    Notary::new(true).close(&store).unwrap();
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
    let recovered = start(disk, &old, &config).unwrap().recovered;
    let mut marked = recovered.survey_state.clone();
    marked.note_rolled_back();
    assert!(recovered.copied);
    assert_eq!(
        recovered.survey_state, marked,
        "once it has come as far, it may still lack more"
    );
    assert!(!is_in_doubt(disk, disk), "the right log is back");
}

#[test]
fn a_log_that_moves_off_a_full_disk_is_not_used_until_the_move_is_recorded() {
    let (disk, config) = (&MemDisk::new(), lone_config());
    advance(disk, &config);
    let (moved, moves) = (disk.noticed_copy(), || {
        read_small_file(&disk.disk(), "log-moves").unwrap()
    });
    let before = moves();
    disk.set_capacity(Some(disk.used_bytes()));
    for _ in 0..2 {
        let error = start(disk, &moved, &config).err().expect("it started");
        assert!(error.to_string().contains("no space"), "{error}");
    }

    disk.set_capacity(None);
    write_small_file(&disk.disk(), "ballast", &[0; 10_000]).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    start(disk, &moved, &config).unwrap();
    assert_ne!(moves(), before);
}

/// Adds a frame to the log, and damages it. Returns what the survey must then know of that log.
fn tear_last_frame(disk: &MemDisk, config: &NodeConfig) -> SurveyState {
    let Recovery {
        mut log, recovered, ..
    } = start(disk, disk, config).unwrap();
    // The mark's last write is lost, so the damaged frame passes for a torn one.
    let mark = disks(disk, disk).log.open("synced").unwrap();
    let old_mark = mark.read(0, 512).unwrap();
    let data = b"an acknowledged write";
    log.append(Entry {
        index: log.last().index.next(),
        term: Term(1),
        data: data[..].into(),
    });
    log.sync().unwrap();
    drop(log);
    mark.write(0, &old_mark).unwrap();
    for (path, size) in disk.files() {
        let Some(name) = path.strip_prefix("log/") else {
            continue;
        };
        let file = disks(disk, disk).log.open(name).unwrap();
        let bytes = file.read(0, size as usize).unwrap();
        if let Some(at) = bytes.windows(data.len()).position(|window| window == data) {
            disk.damage(&path, at as u64, 1);
        }
    }

    let mut expected = recovered.survey_state;
    expected.note_dropped_frame();
    expected
}

#[test]
fn a_voter_starts_with_a_torn_frame_on_a_full_disk() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let (disk, config) = (&founders.disks[0], Founders::config(0));
    let expected = tear_last_frame(disk, &config);
    // The disk filled in the middle of that frame, so the segment ends there.
    let (path, at) = find(disk, "log/", "acknowledged write").unwrap();
    let bytes = disk
        .disk()
        .open(&path)
        .unwrap()
        .read(0, at as usize)
        .unwrap();
    disk.disk().remove(&path).unwrap();
    disk.disk().create(&path).unwrap().write(0, &bytes).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));

    let mut recovery = start(disk, disk, &config).unwrap();
    assert_eq!(recovery.recovered.survey_state, expected);
    disk.set_capacity(None);
    recovery.log.sync().unwrap();
    drop(recovery);
    let second = start(disk, disk, &config).unwrap().recovered;
    assert_eq!(second.survey_state, expected);
}

#[test]
fn a_dropped_frame_is_remembered_by_a_start_that_ends_before_consensus_runs() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let (disk, config) = (&founders.disks[0], Founders::config(0));
    let expected = tear_last_frame(disk, &config);
    assert!(start(disk, disk, &config).unwrap().recovered.dropped_frame);
    let second = start(disk, disk, &config).unwrap().recovered;
    assert_eq!(second.survey_state, expected);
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
    change(&disk, &config, |_| ());
    start(&disk, &disk.noticed_copy(), &config).unwrap();
}

#[test]
fn a_lone_voter_opens_a_copy_of_both_folders_unless_the_log_was_copied_too_early() {
    let (disk, config) = (MemDisk::new(), lone_config());
    let old = advance(&disk, &config);
    for (data, log, opens) in [
        (&disk, &old, false),
        (&old, &disk, true),
        (&disk, &disk, true),
    ] {
        let (data, log) = (data.noticed_copy(), log.noticed_copy());
        for _ in 0..2 {
            assert_eq!(start(&data, &log, &config).is_ok(), opens);
        }
    }
}

#[test]
fn a_short_copy_is_told_by_its_original_where_an_older_build_left_no_note() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    for (disk, config) in [
        (&MemDisk::new(), lone_config()),
        (&founders.disks[0], Founders::config(0)),
    ] {
        let old = advance(disk, &config).noticed_copy();
        disk.disk().remove("log-reach").unwrap();
        let opened = Enrolment::open(disks(disk, &old), &config, &Tuning::default(), 1);
        match config.initial_cluster.len() {
            1 => assert!(start(disk, &old, &config).is_err()),
            _ => assert!(!opened.unwrap().description().has_whole_log),
        }
        start(disk, disk, &config).unwrap();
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

/// The peer never finishes an answer, so a note that waited for one would stand still for ever.
#[tokio::test]
async fn the_note_that_tells_a_rollback_keeps_up_while_a_peer_is_silent() {
    let mut cluster = Cluster::start_with(3, |config| config.wal_dir = Some("wal".into())).await;
    let silent = &mut cluster.members[2];
    silent.stop().await;
    silent.config.listen_peer_urls = vec![fresh_url()];
    silent.start();
    let [front, back] = [&silent.urls()[0], &silent.config.listen_peer_urls[0]]
        .map(|url| url.replace("http://", ""));
    let is_free = || std::net::TcpListener::bind(&front).is_ok();
    eventually("the address is free", is_free).await;
    let listener = TcpListener::bind(front).await.unwrap();
    let audit_is_stuck = Arc::new(Notify::new());
    let on_audit = audit_is_stuck.clone();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(greet_and_stall(caller, back.clone(), on_audit.clone()));
        }
    });
    let stuck = tokio::time::timeout(PATIENCE, audit_is_stuck.notified());
    stuck
        .await
        .expect("a node asks the silent one for its hash");

    let mut intervals = Vec::new();
    for member in &cluster.members[..2] {
        let note = || read_small_file(&member.disk.disk(), "log-reach").unwrap();
        let mut noted_at = None;
        for _ in 0..4 {
            let before = note();
            put(member.node(), "key").await;
            eventually("the note follows the log", || note() != before).await;
            intervals.extend(noted_at.replace(Instant::now()).map(|at| at.elapsed()));
        }
    }
    // A busy machine lengthens some intervals, so the shortest shows the node's own pace.
    let interval = intervals.into_iter().min().unwrap();
    assert!(interval < Duration::from_millis(2500), "{interval:?}");
}

/// Relays the greetings between `caller` and the node at `address`. Then it sends an endless frame,
/// a byte at a time, so that the caller's reads never time out.
async fn greet_and_stall(
    mut caller: TcpStream,
    address: String,
    on_audit: Arc<Notify>,
) -> io::Result<()> {
    let mut callee = TcpStream::connect(address).await?;
    callee.write_all(&read_frame(&mut caller).await?).await?;
    caller.write_all(&read_frame(&mut callee).await?).await?;
    let request = Request::decode(&read_frame(&mut caller).await?[9..]);
    if format!("{request:?}").contains("Hash(") {
        on_audit.notify_one();
    }
    caller.write_u32_le(1 << 20).await?;
    let mut drip = tokio::time::interval(Duration::from_millis(100));
    loop {
        drip.tick().await;
        caller.write_u8(0).await?;
    }
}

/// One frame of the peer protocol: 4 bytes of length, 4 of checksum, 1 of kind, and the body.
async fn read_frame(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let length = stream.read_u32_le().await?;
    let mut rest = vec![0; 4 + length as usize];
    stream.read_exact(&mut rest).await?;
    Ok([&length.to_le_bytes(), &rest[..]].concat())
}

#[test]
fn a_copied_note_still_shows_after_a_power_cut_whether_or_not_a_start_came_first() {
    for starts_first in [false, true] {
        let mut founders = Founders::new();
        assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
        let (disk, config) = (&founders.disks[0], Founders::config(0));
        advance(disk, &config);
        let note = disk.open("log-reach").unwrap();
        let note = note.read(0, note.size().unwrap() as usize).unwrap();
        let copy = disk.create("log-reach").unwrap();
        disk.sync_folder().unwrap();
        if starts_first {
            copy.write(0, &note).unwrap();
            disks(disk, disk).make_durable(1).unwrap();
        }
        disk.power_loss(1);
        let is_whole = read_small_file(&disk.disk(), "log-reach").is_ok();
        assert_eq!(is_whole, starts_first);
        let Recovery {
            recovered, store, ..
        } = start(disk, disk, &config).unwrap();
        assert!(recovered.copied && store.description().copied);
    }
}

/// Lets the log grow while the data folder's disk has no byte free, and then cuts the power.
/// Returns the log, and the names at the top of the data folder, as they were before each entry.
fn grow_on_a_full_disk(
    data: &MemDisk,
    config: &NodeConfig,
    is_eager: bool,
) -> (MemDisk, Vec<(MemDisk, Vec<String>)>) {
    advance(data, config);
    let log_disk = data.image();
    let Recovery { store, mut log, .. } = start(data, &log_disk, config).unwrap();
    store.view.set_status(Status {
        recovering: false,
        ..Status::default()
    });
    let mut notary = Notary::new(is_eager);
    notary.step(&store).unwrap();
    data.set_capacity(Some(data.used_bytes()));
    let mut copies = Vec::new();
    for _ in 0..2 {
        copies.push((log_disk.image(), data.list().unwrap()));
        append(&mut log);
        store.sync_log(&mut log).unwrap();
        notary.step(&store).unwrap();
    }
    drop((store, log));
    data.power_loss(1);
    (log_disk, copies)
}

#[test]
fn a_copy_from_a_full_disk_shows_when_it_is_written_back_and_a_reboot_is_no_copy() {
    for is_eager in [false, true] {
        let mut founders = Founders::new();
        assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
        let (data, config) = (&founders.disks[0], Founders::config(0));
        let (log, copies) = grow_on_a_full_disk(data, &config, is_eager);
        let is_in_doubt = |data: &MemDisk, log: &MemDisk| {
            start(data, &log.image(), &config).unwrap().recovered.copied
        };
        assert!(!is_in_doubt(&data.image(), &log), "it only rebooted");
        for (old_log, _) in &copies {
            assert!(is_in_doubt(&data.image(), old_log));
        }

        // As `rsync --delete` does. No file at the top has changed its contents.
        // The first copy has the spare, and the second a mark. A third missed the mark as it was renamed.
        let mut missed = copies[1].clone();
        missed.1.retain(|it| !it.starts_with("log-reach-at-"));
        for (old_log, old_names) in copies.iter().chain([&missed]) {
            let synced = data.image();
            let names = synced.list().unwrap();
            for name in names.iter().filter(|it| !old_names.contains(it)) {
                synced.remove(name).unwrap();
            }
            for name in old_names.iter().filter(|it| !names.contains(it)) {
                synced.create(name).unwrap();
            }
            assert!(is_in_doubt(&synced, old_log), "{old_names:?}");
        }

        data.set_capacity(None);
        let store = start(data, &log, &config).unwrap().store;
        store.view.set_status(Status {
            recovering: false,
            ..Status::default()
        });
        Notary::new(is_eager).step(&store).unwrap();
        assert_eq!(data.list().unwrap(), copies[0].1, "room ends the mark");
    }
}

#[test]
fn a_note_that_names_no_spare_is_no_copy() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let (data, config) = (&founders.disks[0], Founders::config(0));
    let (log, _) = grow_on_a_full_disk(data, &config, false);
    data.set_capacity(None);
    // As 0.5.0 writes it.
    let note = read_small_file(&data.disk(), "log-reach").unwrap().unwrap();
    write_birthmarked_file(&data.disk(), "log-reach", |own| {
        [
            &note[..32],
            &own.inode.to_le_bytes(),
            &own.born.to_le_bytes(),
        ]
        .concat()
    })
    .unwrap();
    assert!(!start(data, &log, &config).unwrap().recovered.copied);
}

#[test]
fn a_stamp_with_another_kind_of_birthmark_needs_no_room_to_start() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let (data, config) = (&founders.disks[0], Founders::config(0));
    let log = data.image();
    drop(start(data, &log, &config).unwrap());
    let folder = log.disk().folder("log").unwrap();
    let stamp = || read_small_file(&folder, "stamp").unwrap().unwrap();
    // As after an upgrade from 0.5.0 on Btrfs. The last value of a field counts.
    let (current, mut old) = (stamp(), stamp().to_vec());
    prost::encoding::uint64::encode(3, &Birthmark::of_generation(0, Some(1)).born, &mut old);
    write_small_file(&folder, "stamp", &old).unwrap();

    log.set_capacity(Some(log.used_bytes()));
    assert!(!start(data, &log, &config).unwrap().recovered.copied);
    log.set_capacity(None);
    assert!(!start(data, &log, &config).unwrap().recovered.copied);
    assert_eq!(stamp(), current);
}

#[test]
fn a_power_cut_at_any_step_of_a_note_or_a_mark_makes_no_copy() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let config = Founders::config(0);
    for (steps, seed) in (0..30).flat_map(|steps| (0..6).map(move |seed| (steps, seed))) {
        let (data, log_disk) = (founders.disks[0].image(), founders.disks[0].image());
        let Recovery { store, mut log, .. } = start(&data, &log_disk, &config).unwrap();
        store.view.set_status(Status {
            recovering: false,
            ..Status::default()
        });
        let mut notary = Notary::new(true);
        data.crash_after(Some(steps));
        let outcome = [false, true, true, false]
            .into_iter()
            .try_for_each(|is_full| {
                data.set_capacity(is_full.then(|| data.used_bytes()));
                append(&mut log);
                store.sync_log(&mut log).unwrap();
                notary.step(&store).map(drop)
            });
        assert!(steps < 29 || outcome.is_ok(), "some steps are left out");
        drop((store, log));
        data.power_loss(seed);
        let is_copied = start(&data, &log_disk, &config).unwrap().recovered.copied;
        assert!(!is_copied, "after {steps} steps, with seed {seed}");
    }
}
