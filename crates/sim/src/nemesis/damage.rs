//! Wrong bytes and unreadable sectors.
//!
//! Damage to a log's last frame can pass for a torn write, which makes it a silent rollback. So
//! where those are out of bounds, the damage is first tried on an image.

use std::time::Duration;

use memchr::memmem;
use tidewater_node::machine::Image;
use tidewater_storage::{Checkpoints, DamagedLog, Disk, LogGap};
use tidewater_wire::LogIndex;

use crate::copies::content;
use crate::machine::Task;
use crate::volumes::Volumes;
use crate::world::World;

impl World {
    pub(super) fn damage_a_file(&mut self, index: usize) {
        let may_be_silent = self.may_forget_silently(index);
        if !may_be_silent {
            self.machines[index].volumes.power_loss(self.dice.number());
        }
        let files = self.machines[index].volumes.files();
        if files.is_empty() {
            return;
        }
        let file = self.dice.below(files.len());
        let offset = self.dice.below(files[file].2 as usize + 1) as u64;
        let (unreadable, len) = (self.dice.one_in(4), self.dice.size(1..=1024) as usize);
        let damage = |volumes: &Volumes| {
            let (disk, path, _) = &volumes.files()[file];
            match unreadable {
                true => disk.make_unreadable(path, offset),
                false => disk.damage(path, offset, len),
            }
        };
        if may_be_silent || self.rehearse(index, damage).is_some() {
            self.machines[index].may_have_forgotten |=
                may_be_silent && files[file].1.ends_with(".log");
            tracing::info!(path = files[file].1, offset, unreadable, "damaged");
            damage(&self.machines[index].volumes);
            self.machines[index].damaged = true;
        }
    }

    /// Damages an entry that every member has logged. That loses its whole frame, so an ordinary run
    /// keeps to frames that all have, and clear of the `gaps` in the other logs.
    pub(super) fn rot(&mut self, index: usize, gaps: &mut Vec<LogGap>) {
        let writes: Vec<_> = (self.oracle.payloads_after(self.trimmed_anywhere()))
            .take_while(|(entry, _)| self.is_everywhere(*entry))
            .map(|(_, payload)| payload.clone())
            .collect();
        if writes.is_empty() {
            return;
        }
        let payload = self.dice.pick(&writes);
        let damage = |volumes: &Volumes| {
            let files = volumes.files().into_iter();
            for (disk, path, size) in files.filter(|(_, path, _)| path.ends_with(".log")) {
                for offset in memmem::find_iter(&content(&disk, &path, size), &payload) {
                    disk.damage(&path, offset as u64, 1);
                }
            }
        };
        self.machines[index].volumes.power_loss(self.dice.number());
        let log = self.rehearse(index, damage);
        let Some(gap) = log
            .filter(|log| !log.tail_is_lost())
            .and_then(|log| log.gap())
        else {
            return;
        };
        let is_apart = |other: &LogGap| other.through <= gap.after || gap.through <= other.after;
        if self.nemesis.reckless || (self.is_everywhere(gap.through) && gaps.iter().all(is_apart)) {
            tracing::info!(machine = index, ?gap, "damaged");
            damage(&self.machines[index].volumes);
            self.machines[index].damaged |= self.nemesis.reckless;
            gaps.push(gap);
            self.coverage
                .add("run: gaps in three logs at once", (gaps.len() == 3).into());
        }
    }

    fn is_everywhere(&self, entry: LogIndex) -> bool {
        let mut ids = self.members().map(|(_, machine)| machine.id);
        entry <= self.oracle.committed()
            && ids.all(|id| id.is_some_and(|id| self.oracle.has_synced(id, entry)))
    }

    /// The log as the damage would leave it, unless that would be a shorter one with no sign of loss.
    fn rehearse(&self, index: usize, damage: impl Fn(&Volumes)) -> Option<DamagedLog> {
        let machine = &self.machines[index];
        let open =
            |image: Volumes| DamagedLog::open(image.disks().ok()?.log, machine.tuning.log).ok();
        let (before, after) = (machine.volumes.image(), machine.volumes.image());
        damage(&after);
        let (before, after) = (open(before)?, open(after)?);
        (after.tail_is_lost() || after.indexes().end() >= before.indexes().end()).then_some(after)
    }

    pub(super) fn lose_values(&mut self, index: usize) {
        self.machines[index].damaged = true;
        let files = self.machines[index].volumes.files().into_iter();
        for (disk, path, size) in files.filter(|(_, path, _)| path.ends_with(".run")) {
            match self.dice.below(4) {
                0 => (disk.remove(&path).and_then(|()| disk.sync_folder())).expect("it was listed"),
                1 => {}
                _ => disk.damage(&path, self.dice.below(size as usize + 1) as u64, 1),
            }
        }
    }

    /// Gives a running node a checkpoint of format 1, and cuts its power. Half the time the power
    /// fails again in the checkpoint that migrates it. Returns whether it could.
    pub(super) fn go_back_to_format_1(&mut self, index: usize, down_for: Duration) -> bool {
        let machine = &self.machines[index];
        let write = || {
            let store = &machine.loaded()?.store;
            let Image { point, state } = store.capture_whole()?;
            let (data, at) = (machine.volumes.disks().ok()?.data, point.position.index);
            store.history.seal_through(state.revision()).ok()?;
            let folder = Checkpoints::open(data.folder("checkpoints").ok()?).ok()?;
            let is_newest = folder
                .indexes()
                .ok()?
                .pop()
                .is_some_and(|newest| newest <= at);
            is_newest
                .then(|| folder.write_in_format_1(at, state.into_chunks(), &point.encode()))?
                .ok()
        };
        let is_written = !machine.sync_sabotaged && write().is_some();
        self.crash(index, true, down_for);
        if self.dice.one_in(2) {
            let steps = self.dice.size(1..=16) - 1;
            self.machines[index].ailments.ambush = Some((Task::Checkpoint, steps));
        }
        is_written
    }

    pub(super) fn lose_checkpoints(&mut self, index: usize, must_remove: bool) {
        let files = self.machines[index].volumes.files();
        let removes = self.dice.one_in(2) || must_remove;
        for (disk, path, size) in files {
            match path.ends_with(".checkpoint") {
                true if removes => {
                    let removed = disk.remove(&path).and_then(|()| disk.sync_folder());
                    removed.expect("it was listed");
                }
                true => disk.damage(&path, self.dice.below(size as usize + 1) as u64 / 2, 1),
                false => {}
            }
        }
    }
}
