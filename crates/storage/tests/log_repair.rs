//! Damaged logs: what is harmless, what is a gap, and that gaps are filled with the right entries.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidewater_storage::{
    DamagedLog, Disk, Entry, HardState, Log, LogOptions, MemDisk, Overlay, Position, StorageError,
};
use tidewater_wire::{LogIndex, NodeId, Term};

const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 16 << 10,
    salt: 7,
};
const COUNT: u64 = 100;

/// Its bytes name it, as in Raft, where an index and a term have only one entry.
fn entry(index: u64, term: u64) -> Entry {
    Entry {
        index: LogIndex(index),
        term: Term(term),
        data: format!("<entry {index} of {term:300}>").into(),
    }
}

/// The commit index lags by one entry.
fn hard_state(last: u64) -> HardState {
    HardState {
        term: Term(1),
        vote: Some(NodeId(9)),
        commit: LogIndex(last - 1),
        ..HardState::default()
    }
}

fn open(disk: &MemDisk) -> Result<Log, StorageError> {
    Log::open(disk.disk(), OPTIONS)
}

fn examine(disk: &MemDisk) -> DamagedLog {
    assert!(matches!(open(disk), Err(StorageError::Damaged { .. })));
    DamagedLog::open(disk.disk(), OPTIONS).unwrap()
}

fn entries(log: &Log) -> Vec<Entry> {
    let (from, through) = (log.base().index.next(), log.last().index);
    log.reader().read(from, through, usize::MAX).unwrap()
}

fn all() -> Vec<Entry> {
    (1..=COUNT).map(|index| entry(index, 1)).collect()
}

/// [`all`], each in a frame of its own.
fn written() -> MemDisk {
    let disk = MemDisk::new();
    let mut log = open(&disk).unwrap();
    for entry in all() {
        log.keeper().maintain().unwrap();
        log.set_hard_state(hard_state(entry.index.0));
        log.append(entry);
        log.sync().unwrap();
    }
    disk
}

fn assert_whole(disk: &MemDisk) {
    let log = open(disk).unwrap();
    assert_eq!(log.hard_state(), &hard_state(COUNT));
    assert_eq!(entries(&log), all());
}

fn contents(disk: &MemDisk) -> Vec<(String, Vec<u8>)> {
    let read = |(name, size): (String, u64)| {
        let bytes = disk.open(&name).unwrap().read(0, size as usize).unwrap();
        (name, bytes)
    };
    disk.files().into_iter().map(read).collect()
}

fn find(disk: &MemDisk, entry: &Entry) -> Option<(String, u64)> {
    contents(disk).into_iter().find_map(|(name, bytes)| {
        let mut windows = bytes.windows(entry.data.len());
        Some((name, windows.position(|w| w == entry.data)? as u64))
    })
}

fn damaged(indexes: &[u64]) -> MemDisk {
    let disk = written();
    for &index in indexes {
        let (name, at) = find(&disk, &entry(index, 1)).unwrap();
        disk.damage(&name, at, 1);
    }
    disk
}

/// Fills the gaps from an intact log, a few entries at a time.
fn fill(log: &mut DamagedLog) {
    let peer = open(&written()).unwrap().reader();
    while let Some(gap) = log.gap() {
        assert!(log.fill(peer.supply(gap, 1000)));
    }
}

#[test]
fn gaps_are_filled_from_a_peer_and_no_promise_is_forgotten() {
    let disk = damaged(&[1, 30, 31, 77]);
    let before = contents(&disk);
    let mut log = examine(&disk);
    assert_eq!(log.gap().unwrap().through, LogIndex(77));
    assert!(!log.fill(vec![entry(76, 1)]) && !log.fill(vec![entry(75, 1), entry(77, 1)]));
    fill(&mut log);
    assert_eq!(
        contents(&disk),
        before,
        "nothing changes before the rewrite"
    );
    log.rewrite().unwrap();
    assert_whole(&disk);
}

#[test]
fn a_damaged_last_frame_is_a_gap_if_the_mark_describes_it() {
    let disk = damaged(&[COUNT]);
    let mut log = examine(&disk);
    fill(&mut log);
    log.rewrite().unwrap();
    assert_whole(&disk);
}

#[test]
fn a_zeroed_last_block_is_a_lost_tail() {
    let disk = written();
    let keeper = open(&disk).unwrap().keeper();
    // Half a second of upkeep.
    (0..5).for_each(|_| keeper.maintain().unwrap());
    drop(keeper);
    let (name, at) = find(&disk, &entry(COUNT, 1)).unwrap();
    for seed in 0..10 {
        let disk = disk.image();
        disk.power_loss(seed);
        let segment = disk.open(&name).unwrap();
        segment.write(at - at % 4096, &[0; 4096]).unwrap();
        assert!(examine(&disk).tail_is_lost(), "seed {seed}");
    }
}

#[test]
fn damage_that_nothing_needs_is_harmless() {
    let intact = written();
    for (name, _) in intact.files() {
        for offset in 0..40 {
            let disk = intact.image();
            disk.damage(&name, offset, 1);
            assert_whole(&disk);
            assert_whole(&disk);
        }
    }

    let mut log = open(&intact).unwrap();
    let (name, at) = find(&intact, &entry(COUNT, 1)).unwrap();
    for commit in [COUNT - 1, COUNT] {
        log.set_hard_state(hard_state(commit - 1));
        log.sync().unwrap();
    }
    log.set_hard_state(hard_state(COUNT));
    log.sync().unwrap();
    let frame_without_entries = at + entry(COUNT, 1).data.len() as u64 + 20;
    intact.damage(&name, frame_without_entries, 1);
    assert!(
        DamagedLog::open(intact.disk(), OPTIONS)
            .unwrap()
            .damage()
            .is_some()
    );
    assert_whole(&intact);
}

#[test]
fn a_checkpoint_closes_only_the_gaps_that_it_covers() {
    for covered in [39, 40, 41, 99, COUNT + 5] {
        let disk = damaged(&[10, 40]);
        let mut log = examine(&disk);
        let skipped = log.skip_to_checkpoint(entry(covered, 1).position());
        assert_eq!(skipped, covered >= 40);
        if skipped {
            log.rewrite().unwrap();
            let log = open(&disk).unwrap();
            assert!(log.base().index.0 <= covered && !log.hard_state().lost_entries);
            assert_eq!(log.last().index.0, covered.max(COUNT));
            assert!(all().ends_with(&entries(&log)));
        }
    }
}

/// The lost entry may or may not be the checkpoint's. Keeping what follows could splice two
/// histories, and dropping it could break a promise.
#[test]
fn a_checkpoint_that_ends_with_an_entry_in_doubt_closes_no_gap() {
    let disk = MemDisk::new();
    let mut log = open(&disk).unwrap();
    for (index, term) in [(1, 1), (2, 1), (3, 3)] {
        log.append(entry(index, term));
        log.sync().unwrap();
    }
    let (name, at) = find(&disk, &entry(2, 1)).unwrap();
    disk.damage(&name, at, 1);
    assert!(!examine(&disk).skip_to_checkpoint(entry(2, 2).position()));

    // One that conflicts with the rest of the log leaves no doubt.
    let (mut log, conflicting) = (examine(&disk), entry(3, 2).position());
    assert!(log.skip_to_checkpoint(conflicting));
    log.rewrite().unwrap();
    assert_eq!(open(&disk).unwrap().last(), conflicting);
}

#[test]
fn an_unreadable_sector_is_damage_like_any_other() {
    let intact = written();
    let (mut harmless, mut filled) = (0, 0);
    for (name, size) in intact.files() {
        for offset in (0..size).step_by(4096) {
            let disk = intact.image();
            disk.make_unreadable(&name, offset);
            if open(&disk).is_ok() {
                harmless += 1;
            } else {
                let mut log = examine(&disk);
                if log.tail_is_lost() {
                    let (last_name, at) = find(&intact, &entry(COUNT, 1)).unwrap();
                    let header = at - 64..at;
                    assert!(
                        name == last_name && offset < header.end && header.start < offset + 4096
                    );
                    continue;
                }
                fill(&mut log);
                log.rewrite().unwrap();
                filled += 1;
            }
            assert_whole(&disk);
            // It would panic if a file with that sector were still in use.
            contents(&disk);
        }
    }
    assert!(harmless > 8 && filled > 6, "{harmless} and {filled}");
}

#[test]
fn an_unreadable_sector_that_held_only_zeroes_costs_nothing() {
    let (disk, data) = (MemDisk::new(), vec![0; 12_000].into());
    let zeroes = Entry {
        data,
        ..entry(1, 1)
    };
    let mut log = open(&disk).unwrap();
    log.append(zeroes.clone());
    log.sync().unwrap();
    disk.make_unreadable(&disk.files()[0].0, 5000);
    assert_eq!(entries(&open(&disk).unwrap()), [zeroes]);
}

#[test]
fn a_crash_during_repair_loses_nothing() {
    let start = damaged(&[50]);
    for gives_up in [false, true] {
        let repair = |disk: &MemDisk| {
            let mut log = DamagedLog::open(disk.disk(), OPTIONS)?;
            if !log.is_whole() {
                match gives_up {
                    true => log.give_up(Position::default()),
                    false => fill(&mut log),
                }
                log.rewrite()?;
            }
            open(disk)
        };
        for (steps, seed) in (0..24).flat_map(|steps| (0..6).map(move |seed| (steps, seed))) {
            let disk = start.image();
            disk.crash_after(Some(steps));
            drop(repair(&disk));
            disk.power_loss(seed);
            let log = repair(&disk).unwrap();
            assert_eq!(log.hard_state().lost_entries, gives_up);
            assert_eq!(entries(&log), all()[..if gives_up { 49 } else { 100 }]);
            for index in [51, 75, COUNT] {
                assert!(find(&disk, &entry(index, 1)).is_some(), "step {steps}");
            }
            log.reader().remove_set_aside().unwrap();
            assert_eq!(find(&disk, &entry(COUNT, 1)).is_none(), gives_up);
        }
    }
}

#[test]
fn a_repair_on_an_overlay_leaves_the_disk_as_it_was() {
    let disk = damaged(&[50]);
    let before = contents(&disk);
    let overlay = Overlay::over(disk.disk()).unwrap();
    let mut log = Log::salvage(overlay.clone(), OPTIONS).unwrap();
    log.keeper().maintain().unwrap();
    log.append(entry(50, 1));
    log.sync().unwrap();
    assert_eq!(entries(&Log::open(overlay, OPTIONS).unwrap()), all()[..50]);
    assert_eq!(contents(&disk), before);
}

#[test]
fn a_scrub_finds_damage_under_a_running_log() {
    let disk = written();
    let reader = open(&disk).unwrap().reader();
    let (name, at) = find(&disk, &entry(60, 1)).unwrap();
    disk.damage(&name, at, 1);
    let (mut after, mut found) = (LogIndex(0), Vec::new());
    while let Some((through, verdict)) = reader.scrub(after, 2000) {
        found.extend(verdict.is_err().then_some(after.0 + 1..=through.0));
        after = through;
    }
    assert_eq!(after, LogIndex(COUNT));
    assert!((60..70).contains(&reader.damaged_through().0));
    assert!(
        matches!(&found[..], [one] if one.contains(&60)),
        "{found:?}"
    );
}

#[test]
fn a_segment_with_a_bad_sector_is_not_recycled() {
    let disk = written();
    let mut log = open(&disk).unwrap();
    let (name, at) = find(&disk, &entry(1, 1)).unwrap();
    disk.make_unreadable(&name, at + 8192);
    assert!(log.reader().scrub(LogIndex(0), 1 << 20).unwrap().1.is_err());
    log.trim(LogIndex(COUNT));
    log.sync().unwrap();
    log.keeper().maintain().unwrap();
    for (name, size) in disk.files() {
        assert!(disk.open(&name).unwrap().read(0, size as usize).is_ok());
    }
}

#[test]
fn damage_after_a_repair_costs_few_entries() {
    let disk = damaged(&[1]);
    let mut log = examine(&disk);
    fill(&mut log);
    log.rewrite().unwrap();
    let (name, at) = find(&disk, &entry(30, 1)).unwrap();
    disk.damage(&name, at, 1);
    assert!((30..45).contains(&examine(&disk).gap().unwrap().through.0));
}

/// One of five nodes in a model of Raft's replication.
struct Node {
    disk: MemDisk,
    log: Log,
    entries: Vec<Entry>,
    state: HardState,
}

impl Node {
    fn last(&self) -> (Term, usize) {
        let term = self.entries.last().map_or(Term(0), |entry| entry.term);
        (term, self.entries.len())
    }

    /// Takes a leader's entries as far as `len`, replacing any that conflict.
    fn follow(&mut self, leader: &[Entry], len: usize, term: Term, commit: LogIndex) {
        for (at, entry) in leader[..len].iter().enumerate() {
            if self.entries.get(at) != Some(entry) {
                self.entries.truncate(at);
                self.entries.push(entry.clone());
                self.log.append(entry.clone());
            }
        }
        self.state.term = term;
        self.state.commit = self.state.commit.max(commit.min(LogIndex(len as u64)));
        self.log.set_hard_state(self.state.clone());
        self.log.sync().unwrap();
    }
}

/// Five logs after many short terms, so that they differ and hold entries that were replaced.
/// Also returns the committed entries.
fn replicated(rng: &mut StdRng) -> (Vec<Node>, Vec<Entry>) {
    let node = |_| {
        let disk = MemDisk::new();
        Node {
            log: open(&disk).unwrap(),
            disk,
            entries: Vec::new(),
            state: HardState::default(),
        }
    };
    let mut nodes: Vec<_> = (0..5).map(node).collect();
    let mut committed = Vec::new();
    for term in (1..rng.random_range(3..12)).map(Term) {
        let voters = [0, 1, 2, 3, 4].sample(rng, 3).copied();
        let leader = voters.max_by_key(|&n| nodes[n].last()).unwrap();
        let mut log = nodes[leader].entries.clone();
        let eagerness = *[0.0, 0.0, 0.4, 0.9].choose(rng).unwrap();
        for _ in 0..rng.random_range(1..5) {
            for _ in 0..rng.random_range(1..3) {
                log.push(entry(log.len() as u64 + 1, term.0));
            }
            let commit = LogIndex(committed.len() as u64);
            for (number, node) in nodes.iter_mut().enumerate() {
                if number == leader {
                    node.follow(&log, log.len(), term, commit);
                } else if rng.random_bool(eagerness) {
                    let len = log.len().saturating_sub(rng.random_range(0..3));
                    node.follow(&log, len, term, commit);
                }
            }
            if nodes.iter().filter(|node| node.entries == log).count() >= 3 {
                assert!(log.starts_with(&committed));
                committed.clone_from(&log);
            }
        }
    }
    (nodes, committed)
}

/// A filled log must be exactly what it was. One that skips to a committed entry must keep its
/// vote, and all that it held beyond that entry unless it conflicts.
#[test]
fn damaged_nodes_repair_each_other_to_exactly_what_they_had() {
    let seeds = std::env::var("TIDEWATER_REPAIR_SEEDS").map_or(5000, |n| n.parse().unwrap());
    let (mut filled, mut skipped, mut waiting) = (0, 0, 0);
    for seed in 0..seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (nodes, committed) = replicated(rng);
        let mut logs = Vec::new();
        for node in &nodes {
            for _ in 0..rng.random_range(0..4) {
                let (name, size) = node.disk.files().choose(rng).unwrap().clone();
                let len = *[1, 1, 700].choose(rng).unwrap();
                node.disk.damage(&name, rng.random_range(0..=size), len);
            }
            logs.push(DamagedLog::open(node.disk.disk(), OPTIONS).unwrap());
        }
        let had_gap: Vec<_> = logs.iter().map(|log| log.gap().is_some()).collect();
        for _ in 0..*[0, 10, 300].choose(rng).unwrap() {
            let (asker, peer) = (rng.random_range(0..5), rng.random_range(0..5));
            if let Some(gap) = logs[asker].gap() {
                let offer = logs[peer].supply(gap, rng.random_range(1..2000));
                logs[asker].fill(offer);
            }
        }
        for ((node, mut log), had_gap) in nodes.iter().zip(logs).zip(had_gap) {
            // The one case without a witness, which is a rollback to consensus.
            let mark = node.disk.open("synced").unwrap();
            let is_unmarked = mark.size().unwrap() == 0 || !mark_is_intact(&node.disk);
            if log.tail_is_lost() || is_unmarked {
                continue;
            }
            let applied = committed.choose(rng).map(Entry::position);
            let skip = applied.filter(|&applied| log.skip_to_peer(applied));
            if !log.is_whole() {
                waiting += 1;
                continue;
            }
            log.rewrite().unwrap();
            let log = open(&node.disk).unwrap();
            let Some(applied) = skip else {
                assert_eq!(entries(&log), node.entries, "seed {seed}");
                assert_eq!(log.hard_state(), &node.state, "seed {seed}");
                filled += u64::from(had_gap);
                continue;
            };
            let base = log.base().index.0 as usize;
            assert_eq!(log.base(), committed[base - 1].position(), "seed {seed}");
            assert!(log.base().index <= applied.index && log.hard_state().term >= node.state.term);
            let agrees = node
                .entries
                .starts_with(&committed[..applied.index.0 as usize]);
            if agrees {
                assert_eq!(entries(&log), node.entries[base..], "seed {seed}");
            } else {
                assert_eq!(log.last(), applied, "seed {seed}");
            }
            skipped += 1;
        }
    }
    println!("{filled} filled, {skipped} skipped, {waiting} waiting");
    assert!(filled > seeds / 4 && skipped > seeds / 100 && waiting > 0);
}

fn mark_is_intact(disk: &MemDisk) -> bool {
    let bytes = disk.open("synced").unwrap().read(0, 512).unwrap();
    let (contents, sum) = bytes.split_at(504);
    xxhash_rust::xxh3::xxh3_64(contents).to_le_bytes() == sum
}

/// Real blocks, and three entries in the first segment.
fn in_blocks(is_only_copy: bool) -> (MemDisk, Log) {
    let disk = MemDisk::new();
    let mut log = Log::open(disk.disk(), LogOptions::default()).unwrap();
    log.set_only_copy(is_only_copy);
    for entry in &all()[..3] {
        log.append(entry.clone());
        log.sync().unwrap();
    }
    (disk, log)
}

#[test]
fn a_power_cut_that_spoils_the_block_being_written_costs_no_synced_frame() {
    for (is_only_copy, seed) in [false, true].into_iter().cycle().zip(0..20) {
        let (disk, mut log) = in_blocks(is_only_copy);
        let (name, _) = find(&disk, &entry(1, 1)).unwrap();
        log.append(entry(4, 1));
        disk.crash_after(Some(1));
        assert!(log.sync().is_err());
        drop(log);
        disk.spoil_unsynced_blocks(&name, 4096);
        disk.power_loss(seed);
        assert_eq!(entries(&open(&disk).unwrap()), all()[..3], "seed {seed}");
    }
}

#[test]
fn the_only_copy_never_takes_damage_to_its_last_frame_for_a_torn_write() {
    for seed in 0..20 {
        let (disk, _) = in_blocks(true);
        disk.power_loss(seed);
        let (name, at) = find(&disk, &entry(3, 1)).unwrap();
        disk.damage(&name, at, 1);
        assert_eq!(examine(&disk).gap().unwrap().through, LogIndex(3));
        disk.damage(&name, at - at % 4096, 4096);
        assert!(examine(&disk).tail_is_lost(), "seed {seed}");
    }
}

#[test]
fn damage_to_the_mark_does_not_hide_a_lost_tail() {
    // The last frame is the first of its segment in some of these.
    let disk = MemDisk::new();
    let mut log = open(&disk).unwrap();
    for entry in all() {
        log.append(entry.clone());
        log.sync().unwrap();
        let disk = disk.image();
        disk.damage("synced", 0, 1);
        assert_eq!(open(&disk.image()).unwrap().last(), entry.position());
        let (name, at) = find(&disk, &entry).unwrap();
        disk.damage(&name, at, 1);
        assert!(entry.index.0 == 1 || examine(&disk).tail_is_lost());
    }
}

#[test]
fn a_frame_that_cannot_be_read_is_not_taken_for_torn() {
    let (disk, mut log) = in_blocks(false);
    let lagging = disk.open("synced").unwrap().read(0, 512).unwrap();
    log.append(entry(4, 1));
    log.sync().unwrap();
    disk.open("synced").unwrap().write(0, &lagging).unwrap();
    let (name, at) = find(&disk, &entry(4, 1)).unwrap();
    disk.make_unreadable(&name, at);
    assert!(examine(&disk).tail_is_lost());
    disk.make_readable();
    assert_eq!(entries(&open(&disk).unwrap()), all()[..4]);
}

#[test]
fn a_torn_frame_that_cannot_be_read_does_not_stop_the_only_copy() {
    let (disk, _) = in_blocks(true);
    let (name, at) = find(&disk, &entry(3, 1)).unwrap();
    disk.make_unreadable(&name, at.next_multiple_of(4096));
    assert_eq!(entries(&open(&disk).unwrap()), all()[..3]);
}
