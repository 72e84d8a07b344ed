//! Revisions that have lost their file, or never got one, while they are still in memory.

use tidewater_storage::{History, HistoryOptions, MemDisk};

use crate::{
    START, assert_complete,
    model::{Model, OPTIONS, open},
    seconds,
};

/// No revision leaves memory.
const ALL_RECENT: HistoryOptions = HistoryOptions {
    recent_bytes: 1 << 30,
    ..OPTIONS
};

fn with_sealed_revisions(count: usize) -> (MemDisk, History, Model) {
    let (disk, mut model) = (MemDisk::new(), Model::new(1, 300));
    let history = open(&disk, ALL_RECENT, START);
    history.append(model.write(count));
    history.seal_through(model.head).unwrap();
    (disk, history, model)
}

fn assert_survives_a_power_cut(disk: &MemDisk, model: &Model) {
    disk.power_loss(1);
    assert_complete(&open(disk, OPTIONS, model.head), model);
}

#[test]
fn evicted_segments_are_written_again_once_there_is_room_to_spare() {
    let (disk, history, model) = with_sealed_revisions(300);
    let room = 100 * disk.used_bytes();
    while history.evict().unwrap().is_some() {}
    disk.set_capacity(Some(room));
    history.rewrite_dropped(START, room).unwrap();
    assert_eq!(history.volatile(), [history.retained()]);

    history.rewrite_dropped(START, room / 2).unwrap();
    assert_eq!(history.volatile(), []);
    assert_survives_a_power_cut(&disk, &model);
}

#[test]
fn shed_revisions_are_written_once_there_is_room() {
    let (disk, history, mut model) = with_sealed_revisions(10);
    disk.set_capacity(Some(disk.used_bytes()));
    history.append(model.write(1000));
    history.shed();
    assert_ne!(history.volatile(), []);

    disk.set_capacity(None);
    history.rewrite_dropped(START, 0).unwrap();
    history.seal_through(model.head).unwrap();
    assert_survives_a_power_cut(&disk, &model);
}

#[test]
fn a_stop_writes_evicted_segments_that_fit() {
    let (disk, history, model) = with_sealed_revisions(10);
    history.evict().unwrap().unwrap();
    history.seal_before_stop().unwrap();
    assert_survives_a_power_cut(&disk, &model);
}

#[test]
fn a_damaged_segment_is_written_again_from_memory() {
    let (disk, history, model) = with_sealed_revisions(10);
    let (path, bytes) = disk.files().into_iter().next().unwrap();
    disk.damage(&path, bytes / 2, 1);
    for step in 0..4 {
        let now = seconds(1) + OPTIONS.scrub_interval * step;
        history.maintain(now).unwrap();
        assert_ne!(disk.used_bytes(), 0, "the only copy is in memory");
    }
    assert_survives_a_power_cut(&disk, &model);
}
