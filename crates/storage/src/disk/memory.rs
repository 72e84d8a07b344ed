//! [`Disk`] in memory, as unkind as a real one is allowed to be.
//!
//! Each file has two copies: what the process sees and what is durable. A power cut keeps a
//! random subset of the unsynced sectors and of the unsynced changes to names. A failed sync
//! behaves as on Linux: the data stays readable, is never written, and the next sync succeeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};

use super::{Birthmark, Disk, DiskFile, DiskSpeed, FolderLock, budget::Work, slow::SlowDevice};
use crate::{
    codec::checksum,
    error::{Result, StorageError},
};

const SECTOR_BYTES: usize = 512;

/// A simulated disk, and the controls for its faults. Clones share the disk;
/// [`image`](Self::image) copies it. Paths are relative to its root, such as `log/synced`.
#[derive(Clone, Default)]
pub struct MemDisk {
    volume: Arc<Mutex<Volume>>,
    /// Empty, or ends with a slash.
    prefix: String,
}

type InodeId = u64;

#[derive(Clone, Default)]
struct Volume {
    inodes: BTreeMap<InodeId, Inode>,
    next_inode: InodeId,
    names: BTreeMap<String, InodeId>,
    durable_names: BTreeMap<String, InodeId>,
    unsynced_names: Vec<NameChange>,
    locks: BTreeMap<String, Weak<()>>,
    capacity: Option<u64>,
    overstated_bytes: u64,
    copies_on_write: bool,
    steps_until_crash: Option<u64>,
    fail_next_sync: bool,
    /// Syncs of files wait for as long as this guard lives.
    sync_stall: Weak<()>,
    /// How many noticed copies lie between this and a new disk.
    generation: u64,
    /// How often the inodes have been numbered anew. If ever, files have no birth times.
    renumberings: u64,
    device: Option<SlowDevice>,
    reads: Option<Vec<(String, Range<u64>)>>,
}

#[derive(Clone, Default)]
struct Inode {
    visible: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    unreadable_sectors: BTreeSet<usize>,
    open_handles: usize,
    /// It was there at a power cut, so reads come from the device.
    is_cold: bool,
    /// Reads at this offset wait for as long as the guard lives.
    stall: Option<(u64, Weak<()>)>,
}

/// A creation, a removal or, with both parts, a rename.
#[derive(Clone)]
struct NameChange {
    folder: String,
    unlink: Option<String>,
    link: Option<(String, InodeId)>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, InodeId>) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        names.extend(self.link.clone());
    }
}

impl Inode {
    fn write_back(&mut self, mut survives: impl FnMut() -> bool) {
        if survives() {
            self.durable.resize(self.visible.len(), 0);
        }
        let size = self.durable.len().min(self.visible.len());
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let bytes = sector * SECTOR_BYTES..size.min((sector + 1) * SECTOR_BYTES);
            if !bytes.is_empty() && survives() {
                self.durable[bytes.clone()].copy_from_slice(&self.visible[bytes]);
            }
        }
    }
}

impl Volume {
    /// Counts an operation that changes the disk.
    fn step(&mut self, path: &str) -> Result<()> {
        match &mut self.steps_until_crash {
            Some(0) => return Err(StorageError::Io(path.into(), io::Error::other("crashed"))),
            Some(steps) => *steps -= 1,
            None => {}
        }
        Ok(())
    }

    fn spend(&mut self, work: Work, bytes: usize) {
        if let Some(device) = &mut self.device {
            device.perform(work, bytes as u64);
        }
    }

    fn find(&self, path: &str) -> Result<InodeId> {
        let inode = self.names.get(path).copied();
        inode.ok_or_else(|| StorageError::NotFound(path.into()))
    }

    fn inode(&mut self, id: InodeId) -> &mut Inode {
        self.inodes.get_mut(&id).expect("named or open")
    }

    fn birthmark(&self, inode: InodeId) -> Birthmark {
        let born = self.generation + 1;
        match self.renumberings {
            0 => Birthmark { inode, born },
            count => Birthmark {
                inode: inode ^ (count << 48) ^ (born << 32),
                born: 0,
            },
        }
    }

    fn used_bytes(&self) -> u64 {
        let sizes = self.names.values().map(|id| self.inodes[id].visible.len());
        sizes.sum::<usize>() as u64
    }

    fn available_bytes(&self) -> u64 {
        self.capacity
            .map_or(u64::MAX, |bytes| bytes.saturating_sub(self.used_bytes()))
    }

    fn change_name(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn free_unreachable_inodes(&mut self) {
        let unsynced = self.unsynced_names.iter().flat_map(|change| &change.link);
        let named: BTreeSet<_> = (self.names.values())
            .chain(self.durable_names.values())
            .chain(unsynced.map(|(_, id)| id))
            .collect();
        self.inodes
            .retain(|id, inode| inode.open_handles > 0 || named.contains(id));
    }
}

impl MemDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// This disk, as storage takes it.
    pub fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// A copy made file by file, as `cp -a` does: every [`Birthmark`] differs from the original's.
    pub fn noticed_copy(&self) -> Self {
        let copy = self.image();
        copy.volume.lock().generation += 1;
        copy
    }

    /// Mounts the disk again, as a file system that keeps neither inode numbers nor birth times.
    pub fn renumber_inodes(&self) {
        self.volume.lock().renumberings += 1;
    }

    /// An independent copy, unsynced writes included, to roll back to. It is silent, like a block
    /// snapshot: every [`Birthmark`] is the original's.
    pub fn image(&self) -> Self {
        let mut volume = self.volume.lock().clone();
        volume.locks.clear();
        for inode in volume.inodes.values_mut() {
            inode.open_handles = 0;
        }
        Self {
            volume: Arc::new(Mutex::new(volume)),
            prefix: self.prefix.clone(),
        }
    }

    /// Cuts the power. The seed decides what survives of all that was not synced: nothing,
    /// everything, or any mix. Drop whatever was open on the disk before using it again.
    pub fn power_loss(&self, seed: u64) {
        let mut draws = (0u64..).map(|draw| checksum(&draw.to_le_bytes(), seed) % 4);
        let quarters_kept = [0, 2, 3, 4][draws.next().expect("endless") as usize];
        let mut survives = || draws.next().expect("endless") < quarters_kept;
        let volume = &mut *self.volume.lock();
        for change in volume.unsynced_names.drain(..) {
            if survives() {
                change.apply(&mut volume.durable_names);
            }
        }
        // Half of a chain of renames must not leave one file under two names.
        let mut seen = BTreeSet::new();
        volume.durable_names.retain(|_, id| seen.insert(*id));
        volume.names = volume.durable_names.clone();
        for inode in volume.inodes.values_mut() {
            inode.write_back(&mut survives);
            inode.visible.clone_from(&inode.durable);
            inode.is_cold = true;
        }
        volume.steps_until_crash = None;
        volume.free_unreachable_inodes();
    }

    /// Zeroes each block of this size that has an unsynced write, as a device may that loses power
    /// while it writes one. Call it just before [`power_loss`](Self::power_loss).
    pub fn spoil_unsynced_blocks(&self, path: &str, block_bytes: usize) {
        let mut volume = self.volume.lock();
        let id = volume.find(path).expect("the file to spoil");
        let inode = volume.inode(id);
        for sector in std::mem::take(&mut inode.dirty_sectors) {
            let start = sector * SECTOR_BYTES / block_bytes * block_bytes;
            let block = inode.durable.iter_mut().skip(start).take(block_bytes);
            block.for_each(|byte| *byte = 0);
        }
    }

    /// After this many more operations that change the disk, all of them fail, as if the process
    /// had died there. `None` or a power loss ends that.
    pub fn crash_after(&self, steps: Option<u64>) {
        self.volume.lock().steps_until_crash = steps;
    }

    /// Runs `work`, and also returns the file and the offsets of each read meanwhile.
    pub fn reads_during<T>(&self, work: impl FnOnce() -> T) -> (T, Vec<(String, Range<u64>)>) {
        self.volume.lock().reads = Some(Vec::new());
        (work(), self.volume.lock().reads.take().unwrap_or_default())
    }

    /// Makes syncs take time, and reads of files that a power cut has left cold.
    pub fn set_speed(&self, speed: Option<DiskSpeed>) {
        self.volume.lock().device = speed.map(SlowDevice::new);
    }

    /// Does `work` as a thread that starts at `now`. Also returns how long it would have waited
    /// for the budget and the device. Keep it short: its operations go ahead of any later call's.
    pub fn timed<T>(&self, now: Duration, work: impl FnOnce() -> T) -> (T, Duration) {
        if let Some(device) = &mut self.volume.lock().device {
            device.now = now;
        }
        let result = work();
        let ended = self.volume.lock().device.as_ref().map_or(now, |d| d.now);
        (result, ended - now)
    }

    /// Makes the next sync of a file fail.
    pub fn fail_next_sync(&self) {
        self.volume.lock().fail_next_sync = true;
    }

    /// Makes writes fail that would take the files past this size in all.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.volume.lock().capacity = bytes;
    }

    /// Makes even a write over a file's own bytes need free room, as on btrfs.
    pub fn copy_on_write(&self) {
        self.volume.lock().copies_on_write = true;
    }

    /// Reports this much more free space than writes get.
    pub fn overstate_room(&self, bytes: u64) {
        self.volume.lock().overstated_bytes = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.volume.lock().used_bytes()
    }

    /// Every file's path and size.
    pub fn files(&self) -> Vec<(String, u64)> {
        let volume = self.volume.lock();
        let size = |id| volume.inodes[id].visible.len() as u64;
        let files = volume.names.iter();
        files.map(|(path, id)| (path.clone(), size(id))).collect()
    }

    /// Inverts whatever bytes the file has in this range, behind the process's back.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn damage(&self, path: &str, offset: u64, len: usize) {
        let mut volume = self.volume.lock();
        let id = volume.find(path).expect("the file to damage");
        let inode = volume.inode(id);
        for copy in [&mut inode.visible, &mut inode.durable] {
            for byte in copy.iter_mut().skip(offset as usize).take(len) {
                *byte = !*byte;
            }
        }
    }

    /// Makes reads of the sector at this offset fail, until all of it is written again.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn make_unreadable(&self, path: &str, offset: u64) {
        let mut volume = self.volume.lock();
        let id = volume.find(path).expect("the file to damage");
        let sector = offset as usize / SECTOR_BYTES;
        volume.inode(id).unreadable_sectors.insert(sector);
    }

    /// Ends that for every sector, as when a volume comes back.
    pub fn make_readable(&self) {
        for inode in self.volume.lock().inodes.values_mut() {
            inode.unreadable_sectors.clear();
        }
    }

    /// Makes reads that start at this offset block until the result is dropped. Its weak count
    /// is one more than the number that wait. Later reads go by the file's newest stall.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn stall_reads(&self, path: &str, offset: u64) -> Arc<()> {
        let (mut volume, guard) = (self.volume.lock(), Arc::new(()));
        let id = volume.find(path).expect("the file to stall");
        volume.inode(id).stall = Some((offset, Arc::downgrade(&guard)));
        guard
    }

    /// Makes syncs of files block until the result is dropped.
    pub fn stall_syncs(&self) -> Arc<()> {
        let guard = Arc::new(());
        self.volume.lock().sync_stall = Arc::downgrade(&guard);
        guard
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn move_name(&self, from: &str, to: Option<&str>) -> Result<()> {
        let (from, mut volume) = (self.path(from), self.volume.lock());
        volume.step(&from)?;
        let id = volume.find(&from)?;
        volume.change_name(NameChange {
            folder: self.prefix.clone(),
            unlink: Some(from),
            link: to.map(|to| (self.path(to), id)),
        });
        Ok(())
    }
}

impl Disk for MemDisk {
    fn folder(&self, name: &str) -> Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self {
            volume: self.volume.clone(),
            prefix: self.path(name) + "/",
        }))
    }

    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let mut volume = self.volume.lock();
        volume.step(name)?;
        let id = volume.next_inode;
        volume.next_inode += 1;
        volume.inodes.insert(id, Inode::default());
        volume.change_name(NameChange {
            folder: self.prefix.clone(),
            unlink: None,
            link: Some((self.path(name), id)),
        });
        drop(volume);
        self.open(name)
    }

    fn open(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let (path, mut volume) = (self.path(name), self.volume.lock());
        let id = volume.find(&path)?;
        volume.inode(id).open_handles += 1;
        let volume = self.volume.clone();
        Ok(Arc::new(MemFile { volume, path, id }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.move_name(from, Some(to))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.move_name(name, None)
    }

    fn list(&self) -> Result<Vec<String>> {
        let volume = self.volume.lock();
        let paths = volume.names.keys();
        let names = paths.filter_map(|path| path.strip_prefix(&self.prefix));
        let own = names.filter(|name| !name.contains('/'));
        Ok(own.map(String::from).collect())
    }

    fn sync_folder(&self) -> Result<()> {
        let volume = &mut *self.volume.lock();
        volume.step(&self.prefix)?;
        volume.spend(Work::Sync, 0);
        let is_own = |change: &mut NameChange| change.folder == self.prefix;
        for change in volume.unsynced_names.extract_if(.., is_own) {
            change.apply(&mut volume.durable_names);
        }
        volume.free_unreachable_inodes();
        Ok(())
    }

    fn lock(&self) -> Result<FolderLock> {
        let mut volume = self.volume.lock();
        let holder = volume.locks.entry(self.prefix.clone()).or_default();
        if holder.strong_count() > 0 {
            return Err(StorageError::Locked(self.prefix.clone()));
        }
        let lock = Arc::new(());
        *holder = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn available_bytes(&self) -> Result<u64> {
        let volume = self.volume.lock();
        Ok(volume
            .available_bytes()
            .saturating_add(volume.overstated_bytes))
    }

    fn capacity_bytes(&self) -> Result<u64> {
        Ok(self.volume.lock().capacity.unwrap_or(u64::MAX))
    }

    fn birthmark(&self) -> Result<Birthmark> {
        let inode = checksum(self.prefix.as_bytes(), 0);
        Ok(self.volume.lock().birthmark(inode))
    }
}

struct MemFile {
    volume: Arc<Mutex<Volume>>,
    path: String,
    id: InodeId,
}

impl DiskFile for MemFile {
    fn path(&self) -> &str {
        &self.path
    }

    fn size(&self) -> Result<u64> {
        Ok(self.volume.lock().inode(self.id).visible.len() as u64)
    }

    fn birthmark(&self) -> Result<Birthmark> {
        Ok(self.volume.lock().birthmark(self.id))
    }

    fn change_time(&self) -> Result<Option<u64>> {
        let volume = self.volume.lock();
        Ok((volume.renumberings > 0).then_some(self.id ^ (volume.generation << 32)))
    }

    fn settle_change_time(&self) -> Result<Option<u64>> {
        self.change_time()
    }

    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
        let mut volume = self.volume.lock();
        let stalls = |(at, guard): &(u64, Weak<()>)| *at == offset && guard.strong_count() > 0;
        let stall = volume.inode(self.id).stall.clone().filter(stalls);
        while stall.as_ref().is_some_and(stalls) {
            MutexGuard::unlocked(&mut volume, || std::thread::sleep(Duration::from_millis(1)));
        }
        if let Some(reads) = &mut volume.reads {
            reads.push((self.path.clone(), offset..offset + len as u64));
        }
        if volume.inode(self.id).is_cold {
            volume.spend(Work::Read(len as u64), len);
        }
        let (inode, start) = (volume.inode(self.id), offset as usize);
        let sectors = start / SECTOR_BYTES..start.saturating_add(len).div_ceil(SECTOR_BYTES);
        if inode.unreadable_sectors.range(sectors).next().is_some() {
            let error = io::Error::other("injected failure");
            return Err(StorageError::unreadable(&self.path, offset, &error));
        }
        let rest = inode.visible.get(start..);
        let found = rest.and_then(|rest| rest.get(..len));
        found
            .map(|found| found.clone_into(bytes))
            .ok_or_else(|| StorageError::from_io(&self.path, io::ErrorKind::UnexpectedEof.into()))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut volume = self.volume.lock();
        volume.step(&self.path)?;
        volume.spend(Work::Write(bytes.len() as u64), 0);
        let (available, copies) = (volume.available_bytes(), volume.copies_on_write);
        let inode = volume.inode(self.id);
        let (start, size) = (offset as usize, inode.visible.len());
        let wanted_end = start + bytes.len();
        // Like a real disk, a full one takes the part that fits.
        let needs_room_from = if copies { start.min(size) } else { size };
        let end = wanted_end.min(needs_room_from.saturating_add(available as usize));
        if start < end {
            inode.visible.resize(size.max(end), 0);
            inode.visible[start..end].copy_from_slice(&bytes[..end - start]);
            let sectors = start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
            inode.dirty_sectors.extend(sectors);
            let whole = start.div_ceil(SECTOR_BYTES)..end / SECTOR_BYTES;
            (inode.unreadable_sectors).retain(|sector| !whole.contains(sector));
        }
        if end < wanted_end {
            return Err(StorageError::Full(self.path.clone()));
        }
        Ok(())
    }

    fn truncate(&self, size: u64) -> Result<()> {
        let mut volume = self.volume.lock();
        volume.step(&self.path)?;
        volume.inode(self.id).visible.truncate(size as usize);
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        let mut volume = self.volume.lock();
        while volume.sync_stall.strong_count() > 0 {
            MutexGuard::unlocked(&mut volume, || std::thread::sleep(Duration::from_millis(1)));
        }
        volume.step(&self.path)?;
        let dirty = volume.inode(self.id).dirty_sectors.len();
        volume.spend(Work::Sync, dirty * SECTOR_BYTES);
        let fails = std::mem::take(&mut volume.fail_next_sync);
        volume.inode(self.id).write_back(|| !fails);
        if fails {
            let error = io::Error::other("injected failure");
            return Err(StorageError::SyncFailed(self.path.clone(), error));
        }
        Ok(())
    }
}

impl Drop for MemFile {
    fn drop(&mut self) {
        self.volume.lock().inode(self.id).open_handles -= 1;
    }
}
