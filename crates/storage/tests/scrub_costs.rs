//! A step of the scrub makes few reads. Each may wait long for the disk's budget, and no checkpoint
//! is written meanwhile.

use tidewater_state::Record;
use tidewater_storage::{Checkpoints, Entry, Log, LogOptions, MemDisk, RunName};
use tidewater_wire::{LeaseId, LogIndex, Revision, Term};

const STEP_BYTES: usize = 1 << 20;

#[test]
fn a_step_through_small_frames_reads_them_together() {
    let disk = MemDisk::new();
    let mut log = Log::open(disk.disk(), LogOptions::default()).unwrap();
    for index in 1..=500 {
        log.append(Entry {
            index: LogIndex(index),
            term: Term(1),
            data: vec![7; 300].into(),
        });
        log.sync().unwrap();
    }
    // Each frame takes a block.
    let (step, reads) = disk.reads_during(|| log.reader().scrub(LogIndex(0), 500 * 4096));
    assert!(matches!(step, Some((LogIndex(500), Ok(())))), "{step:?}");
    assert_eq!(reads.len(), 2, "the segment's header, and the frames");
}

#[test]
fn a_step_through_a_run_reads_its_blocks_together_and_checks_each() {
    const VALUE_BYTES: usize = 40_000;
    let disk = MemDisk::new();
    let folder = Checkpoints::open(disk.disk()).unwrap();
    let (after, through) = (Revision(0), Revision(1));
    let mut writer = folder.create_run(RunName { after, through }).unwrap();
    for key in 0..40 {
        let record = Record::new(&[key], &[key; VALUE_BYTES], through, through, 1, LeaseId(0));
        writer.push(&record).unwrap();
    }
    writer.finish().unwrap();
    let run = folder.open_run(RunName { after, through }).unwrap();
    let step = |first| run.scrub(first, STEP_BYTES as u64);

    // Each value has a block to itself.
    let (next, reads) = disk.reads_during(|| step(0).unwrap());
    assert_eq!((next, reads.len()), (Some(27), 1));
    assert_eq!(step(27).unwrap(), None);

    let (name, _) = disk.files().into_iter().next().unwrap();
    disk.damage(&name, 26 * VALUE_BYTES as u64 + 20_000, 1);
    assert!(step(0).is_err());
    assert_eq!(step(27).unwrap(), None);
}
