//! The check that no node destroys the only copy of a write.
//!
//! It looks at the files, not at what recovery makes of them. A write has a copy if any machine has
//! a checkpoint at or past it, going by the file's name, or a log file with its bytes. Damaged
//! files count, since an operator or a peer may yet get the write out of them.
//!
//! Only a fault may take a last copy. So the copies are listed after each fault that loses data,
//! and must all still exist before the next one and at the end. A write may commit after the fault
//! that took its copies, on acknowledgements that were on their way.

use std::collections::BTreeSet;

use bytes::Bytes;
use memchr::memmem;
use tidewater_storage::{Disk, MemDisk};
use tidewater_wire::LogIndex;

use crate::world::World;

const SECTOR_BYTES: usize = 512;

/// The committed entries of which faults have left no copy.
#[derive(Default)]
pub struct Copies {
    taken: BTreeSet<LogIndex>,
    /// What had committed by the last fault.
    listed_through: LogIndex,
    /// What the machines held before and after each fault.
    faults: Vec<[Holdings; 2]>,
}

/// The files of all the machines.
#[derive(Default)]
struct Holdings {
    checkpointed: LogIndex,
    /// Each log file, with the entry after which it counts.
    logs: Vec<(LogIndex, Vec<u8>)>,
}

impl Holdings {
    fn has(&self, index: LogIndex, payload: &[u8]) -> bool {
        let finder = memmem::Finder::new(payload);
        index <= self.checkpointed
            || (self.logs.iter()).any(|(base, bytes)| *base < index && finder.find(bytes).is_some())
    }
}

/// What can be read of a file, with zeroes for the rest.
pub fn content(disk: &MemDisk, path: &str, size: u64) -> Vec<u8> {
    let (file, size) = (disk.open(path).expect("it was listed"), size as usize);
    let sector = |at: usize| {
        let len = SECTOR_BYTES.min(size - at);
        file.read(at as u64, len).unwrap_or_else(|_| vec![0; len])
    };
    let by_sector = |_| (0..size).step_by(SECTOR_BYTES).flat_map(sector).collect();
    file.read(0, size).unwrap_or_else(by_sector)
}

pub fn checkpoint_index(path: &str) -> Option<LogIndex> {
    let (index, suffix) = path.rsplit('/').next()?.split_once('.')?;
    let is_finished = suffix.starts_with("checkpoint") && !suffix.ends_with(".tmp");
    is_finished.then(|| index.parse().ok().map(LogIndex))?
}

impl World {
    /// Runs a fault that may take data away.
    pub fn taking_data(&mut self, fault: impl FnOnce(&mut Self)) {
        let before = self.holdings();
        self.check_holdings(&before);
        fault(self);
        let after = self.holdings();
        self.copies.taken = self.missing_from(&after).map(|(index, _)| index).collect();
        self.copies.listed_through = self.oracle.committed();
        self.copies.faults.push([before, after]);
        if !self.copies.taken.is_empty() {
            self.count("run: a fault took the last copy of a write");
        }
    }

    pub fn check_copies(&self) {
        self.check_holdings(&self.holdings());
    }

    /// Call when a log has been opened. What it turns out to hold is no longer excused.
    pub fn relist_copies(&mut self) {
        if !self.copies.taken.is_empty() {
            let holdings = self.holdings();
            let missing = BTreeSet::from_iter(self.missing_from(&holdings).map(|(index, _)| index));
            self.copies.taken.retain(|index| missing.contains(index));
        }
    }

    fn check_holdings(&self, holdings: &Holdings) {
        let copies = &self.copies;
        for (index, payload) in self.missing_from(holdings) {
            let took_it = |[before, after]: &[Holdings; 2]| {
                before.has(index, payload) && !after.has(index, payload)
            };
            let was_taken_uncommitted = || {
                index > copies.listed_through
                    && copies.faults.iter().any(took_it)
                    && (copies.faults.last()).is_some_and(|[_, after]| !after.has(index, payload))
            };
            assert!(
                copies.taken.contains(&index) || was_taken_uncommitted(),
                "P9: a node destroyed the only copy of entry {index}"
            );
        }
    }

    fn holdings(&self) -> Holdings {
        let mut holdings = Holdings::default();
        for machine in self.machines.iter().filter(|machine| !machine.stranger) {
            for (disk, path, size) in machine.volumes.files() {
                let covered = checkpoint_index(&path).unwrap_or_default();
                holdings.checkpointed = holdings.checkpointed.max(covered);
                // What a log has let go of lingers in its files, but nothing can find it there.
                if path.ends_with(".log") {
                    let base = machine.volumes.log_notes.gone_through();
                    holdings.logs.push((base, content(&disk, &path, size)));
                } else if path.contains(".log.") && !path.ends_with(".tmp") {
                    (holdings.logs).push((LogIndex(0), content(&disk, &path, size)));
                }
            }
        }
        holdings
    }

    fn missing_from(&self, holdings: &Holdings) -> impl Iterator<Item = (LogIndex, &Bytes)> {
        let writes = self.oracle.payloads_after(holdings.checkpointed);
        writes.filter(|(index, payload)| !holdings.has(*index, payload))
    }
}
