//! Checks on history that a node drops for lack of room, and the one case in which that may lose it.

use std::time::Duration;

use tidewater_storage::{Gap, StorageError};
use tidewater_wire::Revision;

use crate::machine::Machine;
use crate::world::World;

fn covers(spans: &[Gap], revision: Revision) -> bool {
    (spans.iter()).any(|span| span.after < revision && revision <= span.through)
}

fn without(spans: &[Gap], others: &[Gap]) -> Vec<Gap> {
    spans.iter().flat_map(|span| span.without(others)).collect()
}

impl Machine {
    /// The revisions in each of history's files, by their names and not by the node's word.
    fn history_files(&self) -> Vec<Gap> {
        let span_of = |path: &str| {
            let name = path.strip_prefix("history/")?.strip_suffix(".history")?;
            let mut revisions = name
                .split('-')
                .map_while(|it| it.parse().ok().map(Revision));
            Some(Gap {
                after: revisions.next()?,
                through: revisions.next()?,
            })
        };
        let files = self.volumes.files();
        (files.iter().filter_map(|(_, path, _)| span_of(path))).collect()
    }

    /// Adds to the record of dropped revisions, and takes out those that have a file again.
    fn record_dropped(&mut self, spans: &[Gap]) {
        if spans.is_empty() && self.dropped_history.is_empty() {
            return;
        }
        let files = self.history_files();
        let of_process = self.process.as_mut().map(|it| &mut it.dropped_history);
        for dropped in of_process.into_iter().chain([&mut self.dropped_history]) {
            dropped.extend(spans);
            *dropped = without(dropped, &files);
        }
    }

    /// The revisions that its process serves, less those that a full disk keeps in memory alone.
    pub fn durable_history(&self) -> Vec<Gap> {
        self.loaded().map_or(Vec::new(), |process| {
            let history = &process.store.history;
            let dropped = without(&process.dropped_history, &self.history_files());
            without(&history.held(), &[dropped, history.volatile()].concat())
        })
    }
}

impl World {
    /// Runs one turn of the node's history thread. It may drop history only from a disk that a fault
    /// has filled, and must write it again from memory in its first turn with room.
    pub fn maintain_history(&mut self, index: usize, now: Duration) -> Result<(), StorageError> {
        if self.now < self.machines[index].ailments.disk_full_until {
            return self.maintain_history_on_a_full_disk(index, now);
        }
        let process = self.process(index);
        let store = process.store.clone();
        let history = &store.history;
        history.maintain(now)?;
        let before = history.disk_bytes();
        process.admission.relieve_disk()?;
        assert!(
            history.disk_bytes() >= before,
            "P5: history was dropped from a disk that has room"
        );
        let is_rewritten = history.disk_bytes() > before;
        (self.coverage).add("node: dropped history written again", is_rewritten.into());
        self.machines[index].record_dropped(&[]);
        let dropped = self.process(index).dropped_history.iter();
        let unwritten = Vec::from_iter(dropped.flat_map(|span| span.within(&history.held())));
        assert!(
            // A revision whose previous value a fault has destroyed cannot be written.
            (unwritten.iter()).all(|it| Some(it.through) <= history.newest_without_previous()),
            "P5: dropped history is only in memory, though the disk has room: {unwritten:?}"
        );
        Ok(())
    }

    fn maintain_history_on_a_full_disk(
        &mut self,
        index: usize,
        now: Duration,
    ) -> Result<(), StorageError> {
        let process = self.process(index);
        let (store, admission) = (process.store.clone(), process.admission.clone());
        let history = &store.history;
        match history.maintain(now) {
            Err(StorageError::Full(_)) => {
                self.count("node: disk full in History");
                history.shed();
                let shed = without(&history.volatile(), history.overdue().as_slice());
                self.machines[index].record_dropped(&shed);
            }
            maintained => maintained?,
        }
        self.record_evictions(index, |_| admission.relieve_disk())
    }

    /// Runs a `step` that may evict history from a full disk, and records what it evicts.
    pub fn record_evictions<T>(&mut self, index: usize, step: impl FnOnce(&mut Self) -> T) -> T {
        if self.now >= self.machines[index].ailments.disk_full_until {
            return step(self);
        }
        let before = self.machines[index].history_files();
        let result = step(self);
        let machine = &mut self.machines[index];
        let evicted = without(&before, &machine.history_files());
        (self.coverage).add("node: history dropped for room", evicted.len() as u64);
        machine.record_dropped(&evicted);
        result
    }

    /// Whether the guarantees let full disks cost `revision`: no running member has it, and most
    /// voters have dropped it for room, or stopped while it was unsealed behind a checkpoint. A member
    /// that another fault has left short of data counts among those. A dropped revision that was
    /// written or fetched again does not.
    pub fn was_dropped_by_most(&self, revision: Revision) -> bool {
        let members = || (self.machines.iter()).filter(|it| !it.is_replica());
        let overdue = (self.overdue_history.iter()).filter(|(_, span)| covers(&[**span], revision));
        let overdue_on = Vec::from_iter(overdue.map(|(origin, _)| Some(origin.node)));
        let has_dropped = |machine: &Machine| {
            covers(&machine.dropped_history, revision) || overdue_on.contains(&machine.id)
        };
        let faulty = members().filter(|it| has_dropped(it) || it.loss.is_some() || it.damaged);
        let membership = &self.oracle.membership;
        let mut running = (members().filter(|it| !it.stranger))
            .filter_map(Machine::loaded)
            .filter(|it| membership.member_of(it.store.id).is_some());
        members().any(has_dropped)
            && faulty.count() >= membership.majority()
            && !running.any(|it| covers(&it.store.history.held(), revision))
    }
}
