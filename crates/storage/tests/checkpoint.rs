//! Checkpoints and small files: whole or absent after a crash, and never wrong after damage.

use tidewater_state::Record;
use tidewater_storage::{
    Checkpoints, Loading, MemDisk, RealDisk, RunName, StorageError, read_small_file,
    write_small_file,
};
use tidewater_wire::{LeaseId, LogIndex, Revision};

type Loaded = (LogIndex, Vec<u8>, Vec<Vec<u8>>);

fn sample(index: u64, chunk_bytes: usize) -> Loaded {
    let chunks = (0..3).map(|number| vec![index as u8 + number; chunk_bytes * number as usize]);
    (LogIndex(index), vec![index as u8; 9], chunks.collect())
}

fn write(checkpoints: &Checkpoints, (index, meta, chunks): &Loaded) -> Result<(), StorageError> {
    let mut writer = checkpoints.create(*index)?;
    chunks.iter().try_for_each(|chunk| writer.push(chunk))?;
    writer.finish(meta)?;
    checkpoints.remove_before(*index)
}

fn load(disk: &MemDisk) -> Result<Loaded, StorageError> {
    let newest = Checkpoints::open(disk.disk())?.newest()?.expect("one");
    let chunks = (0..newest.chunk_count()).map(|number| newest.read_chunk(number));
    let chunks = chunks.collect::<Result<_, _>>()?;
    Ok((newest.index(), newest.meta().to_vec(), chunks))
}

fn holding(checkpoint: &Loaded) -> (MemDisk, Checkpoints) {
    let disk = MemDisk::new();
    let checkpoints = Checkpoints::open(disk.disk()).unwrap();
    write(&checkpoints, checkpoint).unwrap();
    (disk, checkpoints)
}

#[test]
fn a_crash_at_any_step_leaves_the_old_checkpoint_or_the_new() {
    let (old, new) = (sample(9, 100), sample(10, 400_000));
    let mut finished = false;
    for steps in 0.. {
        if finished {
            return;
        }
        assert!(steps < 100, "a checkpoint never finishes");
        for seed in 0..6 {
            let (disk, checkpoints) = holding(&old);
            disk.crash_after(Some(steps));
            finished = write(&checkpoints, &new).is_ok();
            disk.power_loss(seed);
            let loaded = load(&disk).unwrap();
            assert!(loaded == new || (loaded == old && !finished));
            assert!(
                disk.files()
                    .iter()
                    .all(|file| file.0.ends_with(".checkpoint"))
            );
        }
    }
}

#[test]
fn damage_to_any_byte_and_any_truncation_is_reported() {
    let (disk, _) = holding(&sample(9, 50));
    let (name, size) = disk.files().remove(0);
    for offset in 0..size {
        let (flipped, cut) = (disk.image(), disk.image());
        flipped.damage(&name, offset, 1);
        cut.disk().open(&name).unwrap().truncate(offset).unwrap();
        for disk in [flipped, cut] {
            assert!(matches!(load(&disk), Err(StorageError::Damaged { .. })));
        }
    }
}

#[test]
fn a_full_disk_gets_its_space_back_and_keeps_the_old_checkpoint() {
    let (old, new) = (sample(9, 100), sample(10, 400_000));
    let (disk, checkpoints) = holding(&old);
    let used = disk.used_bytes();
    disk.set_capacity(Some(used + 500_000));
    assert!(matches!(
        write(&checkpoints, &new),
        Err(StorageError::Full(_))
    ));
    assert_eq!((disk.used_bytes(), load(&disk).unwrap()), (used, old));
    disk.set_capacity(None);
    write(&checkpoints, &new).unwrap();
    assert_eq!(load(&disk).unwrap(), new);
}

#[test]
fn a_writer_whose_sync_failed_cannot_finish() {
    let (disk, checkpoints) = holding(&sample(9, 100));
    let mut writer = checkpoints.create(LogIndex(10)).unwrap();
    disk.fail_next_sync();
    assert!(writer.push(&vec![1; 2 << 20]).is_err());
    assert!(matches!(
        writer.finish(b""),
        Err(StorageError::SyncFailed(..))
    ));
    assert_eq!(checkpoints.indexes().unwrap(), [LogIndex(9)]);
}

#[test]
fn a_checkpoint_being_read_outlives_its_successor_being_written() {
    let (_, checkpoints) = holding(&sample(9, 100));
    let in_transfer = checkpoints.newest().unwrap().unwrap();
    write(&checkpoints, &sample(10, 100)).unwrap();
    assert_eq!(checkpoints.indexes().unwrap(), [LogIndex(9), LogIndex(10)]);
    drop(in_transfer);
    checkpoints.remove_before(LogIndex(10)).unwrap();
    assert_eq!(checkpoints.indexes().unwrap(), [LogIndex(10)]);
}

#[test]
fn a_checkpoint_set_aside_is_not_loaded_and_not_lost() {
    let (disk, checkpoints) = holding(&sample(9, 100));
    let (name, size) = disk.files().remove(0);
    checkpoints.set_aside().unwrap();
    disk.power_loss(0);
    let checkpoints = Checkpoints::open(disk.disk()).unwrap();
    assert!(checkpoints.newest().unwrap().is_none());
    assert_eq!(disk.files(), [(name + ".damaged", size)]);
    checkpoints.remove_set_aside().unwrap();
    assert_eq!(disk.files(), []);
}

#[test]
fn a_small_file_is_replaced_atomically_and_checked() {
    let sim = MemDisk::new();
    assert_eq!(read_small_file(&sim.disk(), "id").unwrap(), None);
    write_small_file(&sim.disk(), "id", b"old").unwrap();
    for seed in 0..60 {
        let sim = sim.image();
        sim.crash_after(Some(seed % 6));
        let finished = write_small_file(&sim.disk(), "id", b"new").is_ok();
        sim.power_loss(seed);
        let found = read_small_file(&sim.disk(), "id").unwrap().unwrap();
        assert!(found == b"new" || (found == b"old" && !finished));
    }
    sim.damage("id", 25, 1);
    let read = read_small_file(&sim.disk(), "id");
    assert!(matches!(read, Err(StorageError::Damaged { .. })));
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let open = || RealDisk::open(folder.path().join("new/data")).unwrap();
    let lock = open().lock().unwrap();
    assert!(matches!(open().lock(), Err(StorageError::Locked(_))));
    drop(lock);
    assert!(open().lock().is_ok());
}

const RUN: RunName = RunName {
    after: Revision(0),
    through: Revision(1),
};

fn shrink(folder: &Checkpoints, live: &[Record]) -> Result<u64, StorageError> {
    let mut shrinker = folder.shrink_run(RUN, 50_000)?;
    live.iter().try_for_each(|record| shrinker.push(record))?;
    shrinker.finish()
}

fn assert_run_holds(folder: &Checkpoints, live: &[Record]) {
    let stubs = Vec::from_iter(
        live.iter()
            .map(|it| Record::from_outline(&it.outline()).unwrap()),
    );
    let loading = Loading::open(folder, RUN.through, [(RUN, stubs.clone())]).unwrap();
    loading.unwrap().load_all(|_| ()).unwrap();
    assert!(
        stubs
            .iter()
            .map(Record::value)
            .eq(live.iter().map(Record::value))
    );
    let (run, mut next) = (folder.open_run(RUN).unwrap(), Some(0));
    while let Some(first) = next {
        next = run.scrub(first, 100_000).unwrap();
    }
}

/// With an even seed, each page that was being written is lost whole.
fn cut_power(disk: &MemDisk, seed: u64) {
    for (path, _) in disk.files().iter().filter(|_| seed.is_multiple_of(2)) {
        disk.spoil_unsynced_blocks(path, 4096);
    }
    disk.power_loss(seed);
}

/// A disk with one run of 0.6 MB, and the run's records.
fn disk_with_a_run() -> (MemDisk, Vec<Record>) {
    let all = Vec::from_iter((0..100).map(|key: u8| {
        let value = vec![key; 1 + usize::from(key) * 7919 % 12_000];
        Record::new(&[key], &value, RUN.through, RUN.through, 1, LeaseId(0))
    }));
    let whole = MemDisk::new();
    let mut writer = Checkpoints::open(whole.disk())
        .unwrap()
        .create_run(RUN)
        .unwrap();
    all.iter().for_each(|record| writer.push(record).unwrap());
    writer.finish().unwrap();
    (whole, all)
}

#[test]
fn a_run_shrinks_in_place_and_a_crash_at_any_step_loses_no_live_value() {
    let (whole, all) = disk_with_a_run();
    let capacity = whole.used_bytes() + 130_000;

    let patterns: [fn(u8) -> bool; 4] =
        [|key| key % 5 > 0, |key| key > 30, |key| key < 70, |_| true];
    for stays in patterns {
        let live = Vec::from_iter(all.iter().filter(|it| stays(it.key()[0])).cloned());
        let live_bytes: usize = live.iter().map(Record::wire_len).sum();
        let survives = |steps: u64, seed: u64| {
            let disk = whole.image();
            disk.set_capacity(Some(capacity));
            let folder = Checkpoints::open(disk.disk()).unwrap();
            disk.crash_after(Some(steps));
            let has_finished = shrink(&folder, &live).is_ok();
            cut_power(&disk, seed + steps);
            // The next start is interrupted too.
            disk.crash_after(Some(seed));
            drop(Checkpoints::open(disk.disk()));
            disk.power_loss(seed);

            let folder = Checkpoints::open(disk.disk()).unwrap();
            assert_run_holds(&folder, &live);
            assert_eq!(shrink(&folder, &live).unwrap(), disk.used_bytes());
            assert!(disk.used_bytes() < live_bytes as u64 + 1000);
            assert_run_holds(&folder, &live);
            has_finished
        };
        assert!((0..300).any(|steps| (0..8).filter(|seed| survives(steps, *seed)).count() > 0));
    }
}

/// A copy of `whole` for each point at which the process can die while it shrinks the run.
fn killed_while_shrinking(whole: &MemDisk, live: &[Record]) -> impl Iterator<Item = MemDisk> {
    (0..).map_while(|steps| {
        let disk = whole.image();
        let folder = Checkpoints::open(disk.disk()).unwrap();
        disk.crash_after(Some(steps));
        shrink(&folder, live).err()?;
        disk.crash_after(None);
        Some(disk)
    })
}

#[test]
fn a_start_needs_no_room_for_a_run_that_was_shrinking() {
    let (whole, all) = disk_with_a_run();
    // The first step adds the hole to the footer, so the file grows.
    let live = &all[1..];
    for killed in killed_while_shrinking(&whole, live).take(20) {
        for (steps, seed) in (0..10).flat_map(|steps| (0..6).map(move |seed| (steps, seed))) {
            let disk = killed.image();
            disk.set_capacity(Some(0));
            disk.crash_after(Some(steps));
            drop(Checkpoints::open(disk.disk()));
            cut_power(&disk, 6 * steps + seed);
            assert_run_holds(&Checkpoints::open(disk.disk()).unwrap(), live);
            assert_eq!(disk.files().len(), 1);
        }
    }
}

#[test]
fn a_start_needs_no_room_for_such_a_run_on_a_disk_that_copies_on_write() {
    let (whole, all) = disk_with_a_run();
    let mut unfinished = 0;
    for live in [&all[1..], &all[30..]] {
        for (seed, killed) in (0..).zip(killed_while_shrinking(&whole, live)) {
            for free in [0, 10_000] {
                let disk = killed.image();
                cut_power(&disk, seed / 2);
                disk.copy_on_write();
                disk.set_capacity(Some(disk.used_bytes() + free));
                let folder = Checkpoints::open(disk.disk()).unwrap();
                assert_run_holds(&folder, live);
                if disk.files().len() > 1 {
                    unfinished += 1;
                    assert!(matches!(shrink(&folder, live), Err(StorageError::Full(_))));
                    assert_run_holds(&folder, live);
                }
                disk.set_capacity(None);
                assert_eq!(shrink(&folder, live).unwrap(), disk.used_bytes());
                assert_run_holds(&folder, live);
            }
        }
    }
    assert!(unfinished > 20, "{unfinished}");
}

#[test]
fn a_bad_sector_at_the_end_of_a_step_does_not_stop_shrinking() {
    let (whole, all) = disk_with_a_run();
    let live = &all[1..];
    for offset in (13..100).map(|page| page * 4096 - 1) {
        let disk = whole.image();
        disk.make_unreadable(&disk.files()[0].0, offset);
        let folder = Checkpoints::open(disk.disk()).unwrap();
        shrink(&folder, live).unwrap_or_else(|error| panic!("at {offset}: {error}"));
        assert_run_holds(&folder, live);
    }
}

#[test]
fn shrinking_destroys_no_value_that_cannot_be_read_for_a_while() {
    let (whole, all) = disk_with_a_run();
    let live = &all[1..];
    // The first step ends in one of these pages, and the process dies before the second.
    for offset in (13..34).map(|page| page * 4096 - 1) {
        let disk = whole.image();
        disk.make_unreadable(&disk.files()[0].0, offset);
        for killed in killed_while_shrinking(&disk, live).take(20) {
            killed.make_readable();
            assert_run_holds(&Checkpoints::open(killed.disk()).unwrap(), live);
        }
    }
}

#[test]
fn a_patch_that_cannot_be_read_hides_only_its_run_and_only_meanwhile() {
    let (whole, all) = disk_with_a_run();
    let live = &all[1..];
    let file = |disk: &MemDisk, suffix| {
        let mut paths = disk.files().into_iter().map(|(path, _)| path);
        paths.find(|path| path.ends_with(suffix))
    };
    let disk = killed_while_shrinking(&whole, live).find(|disk| file(disk, ".patching").is_some());
    let disk = disk.unwrap();
    disk.make_unreadable(&file(&disk, ".patch").unwrap(), 0);
    let run = Checkpoints::open(disk.disk()).unwrap().open_run(RUN);
    assert!(matches!(run, Err(StorageError::Damaged { .. })));
    disk.make_readable();
    assert_run_holds(&Checkpoints::open(disk.disk()).unwrap(), live);
}
