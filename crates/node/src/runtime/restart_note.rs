//! The file that holds a node's [`RestartNote`], in the machine's memory.
//!
//! It is `RUNTIME_DIR/tidewater-UID/DEVICE-INODE`, named after the data folder. A missing note costs
//! only a longer survey, but a wrong one could lose a write. So a note counts only if:
//!
//! | It is | Or else |
//! |---|---|
//! | On a tmpfs | It could be rolled back together with the log |
//! | In a folder that only this user can enter | Another user could put an older one in its place |
//! | Of this boot and this incarnation, with a good checksum | It is about another log, or was restored from somewhere |
//!
//! It also names the attachment of the log's disk. A disk that has been detached may have run on another
//! machine, and come back as an image that meets the note. It may also come back as another device, so
//! the latest note with the folder's inode counts, whichever device it names.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use rustix::fs::{AtFlags, Dir, Mode, OFlags, major, minor};
use tidewater_consensus::{RestartNote, RunId};
use tidewater_wire::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const BLOCK_DEVICES: &str = "/sys/dev/block";
const TMPFS_MAGIC: i128 = 0x0102_1994;
/// Notes outlive their data folders, and each takes a page of memory. Past this many for one user,
/// the oldest are deleted, except those of running nodes.
const MAX_NOTES: usize = 1024;

/// The run, the count of writes, the attachment, and their checksum.
type Fields = [[u8; 8]; 4];

pub struct NoteFile {
    /// Locked for as long as it is open, which shows that its node is running.
    file: File,
    /// Ties the checksum to the boot and the incarnation.
    seed: u64,
    attachment: u64,
    note: Option<RestartNote>,
    /// This folder's notes under other device numbers. The next note that is stored empties them.
    superseded: Vec<File>,
}

impl NoteFile {
    /// The caller must hold the lock on `data_dir`. `attachment` is from [`attachment_of`].
    pub fn open(
        runtime_dir: &Path,
        data_dir: &Path,
        incarnation: NodeId,
        attachment: u64,
    ) -> io::Result<Self> {
        let data = fs::metadata(data_dir)?;
        let seed = xxh3_64_with_seed(&fs::read(BOOT_ID)?, incarnation.0);
        let folder = open_private_folder(runtime_dir)?;
        delete_oldest(&folder)?;
        let name = format!("{}-{}", data.dev(), data.ino());
        let file = open_in(&folder, &name, OFlags::CREATE)?;
        file.lock_shared()?;
        let fields = read_fields(&file)?;
        // Takes the page now, so that a full tmpfs cannot fail a later write.
        file.write_all_at(fields.as_flattened(), 0)?;
        let own = decode(fields, seed).map(|(note, noted_attachment)| RestartNote {
            was_detached: noted_attachment != attachment,
            ..note
        });
        let (superseded, others) = notes_of_other_devices(&folder, &name, data.ino(), seed)?;
        let note = (others.into_iter())
            .chain(own)
            .max_by_key(|note| (note.run.0, note.writes));
        Ok(Self {
            file,
            seed,
            attachment,
            note,
            superseded,
        })
    }

    pub fn note(&self) -> Option<RestartNote> {
        self.note
    }

    /// After an error the node must stop, since its note no longer covers what it acknowledges.
    pub fn store(&mut self, note: RestartNote) -> io::Result<()> {
        if self.note != Some(note) {
            let fields = encode(note, self.attachment, self.seed);
            self.file.write_all_at(fields.as_flattened(), 0)?;
            self.note = Some(note);
            // A locked one is that of a clone which is running.
            for file in self.superseded.drain(..).filter(|it| it.try_lock().is_ok()) {
                file.set_len(0)?;
            }
        }
        Ok(())
    }
}

fn encode(note: RestartNote, attachment: u64, seed: u64) -> Fields {
    let [run, writes, attachment] = [note.run.0, note.writes, attachment].map(u64::to_le_bytes);
    let checksum = xxh3_64_with_seed([run, writes, attachment].as_flattened(), seed);
    [run, writes, attachment, checksum.to_le_bytes()]
}

/// The note, as one of a disk that has been detached, and the attachment that it names.
fn decode(fields: Fields, seed: u64) -> Option<(RestartNote, u64)> {
    let [run, writes, attachment, _] = fields.map(u64::from_le_bytes);
    let note = RestartNote {
        run: RunId(run),
        writes,
        was_detached: true,
    };
    (encode(note, attachment, seed) == fields).then_some((note, attachment))
}

fn read_fields(file: &File) -> io::Result<Fields> {
    let mut fields = Fields::default();
    file.read_at(fields.as_flattened_mut(), 0)?;
    Ok(fields)
}

/// The files and notes of this incarnation's data folder, under the other device numbers that it has had.
fn notes_of_other_devices(
    folder: &File,
    own_name: &str,
    inode: u64,
    seed: u64,
) -> io::Result<(Vec<File>, Vec<RestartNote>)> {
    let suffix = format!("-{inode}");
    let mut found = Vec::new();
    for entry in Dir::read_from(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        // Another node may be deleting old notes.
        if name.ends_with(&suffix)
            && name != own_name
            && let Ok(file) = open_in(folder, name, OFlags::empty())
            && let Some((note, _)) = decode(read_fields(&file)?, seed)
        {
            found.push((file, note));
        }
    }
    Ok(found.into_iter().unzip())
}

/// Linux's `diskseq` of the block device that holds `folder`: a number that is new each time a disk
/// is attached. It is zero without one, as in memory, on NFS, Btrfs and ZFS, and before Linux 5.15.
pub fn attachment_of(folder: &Path) -> u64 {
    let diskseq = fs::metadata(folder).ok().and_then(|metadata| {
        let name = format!("{}:{}", major(metadata.dev()), minor(metadata.dev()));
        read_diskseq(&Path::new(BLOCK_DEVICES).join(name))
    });
    diskseq.unwrap_or(0)
}

/// A partition's folder is inside its disk's, and only the disk has the number.
fn read_diskseq(device: &Path) -> Option<u64> {
    let read = |name| fs::read_to_string(device.join(name)).ok();
    read("diskseq")
        .or_else(|| read("../diskseq"))?
        .trim()
        .parse()
        .ok()
}

/// Anyone may create names in `/dev/shm`, so the checks are made on the folder once it is open.
fn open_private_folder(runtime_dir: &Path) -> io::Result<File> {
    if i128::from(rustix::fs::statfs(runtime_dir)?.f_type) != TMPFS_MAGIC {
        return Err(io::Error::other("it is not on a tmpfs"));
    }
    let user = rustix::process::geteuid().as_raw();
    let path = runtime_dir.join(format!("tidewater-{user}"));
    match rustix::fs::mkdir(&path, Mode::RWXU) {
        Err(rustix::io::Errno::EXIST) => {}
        made => made?,
    }
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = File::from(rustix::fs::open(&path, flags, Mode::empty())?);
    let metadata = folder.metadata()?;
    if metadata.uid() != user || metadata.mode() & 0o077 != 0 {
        let problem = format!("{} is not private to this user", path.display());
        return Err(io::Error::other(problem));
    }
    Ok(folder)
}

fn open_in(folder: &File, name: impl rustix::path::Arg, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
}

/// Makes room for one more note. Other nodes may be deleting the same ones.
fn delete_oldest(folder: &File) -> io::Result<()> {
    let mut entries = Dir::read_from(folder)?.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| entry.file_type().is_file());
    if entries.len() < MAX_NOTES {
        return Ok(());
    }
    let open = |entry: &rustix::fs::DirEntry| open_in(folder, entry.file_name(), OFlags::empty());
    entries.sort_by_cached_key(|entry| open(entry).and_then(|it| it.metadata()?.modified()).ok());
    // A quarter at once, so that few starts pay for the sorting.
    for entry in &entries[..entries.len() - MAX_NOTES * 3 / 4] {
        if let Ok(file) = open(entry)
            && file.try_lock().is_ok()
        {
            let _ = rustix::fs::unlinkat(folder, entry.file_name(), AtFlags::empty());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        os::unix::fs::{PermissionsExt, symlink},
        path::PathBuf,
    };

    use tempfile::{TempDir, tempdir, tempdir_in};

    use super::*;

    const NOTE: RestartNote = RestartNote {
        run: RunId(7),
        writes: 9,
        was_detached: false,
    };

    struct Machine {
        runtime: TempDir,
        data: TempDir,
    }

    impl Machine {
        fn new() -> Self {
            Self {
                runtime: tempdir_in("/dev/shm").unwrap(),
                data: tempdir().unwrap(),
            }
        }

        fn open(&self, incarnation: u64) -> io::Result<NoteFile> {
            self.open_attached(incarnation, 0)
        }

        fn open_attached(&self, incarnation: u64, attachment: u64) -> io::Result<NoteFile> {
            let (runtime, data) = (self.runtime.path(), self.data.path());
            NoteFile::open(runtime, data, NodeId(incarnation), attachment)
        }

        fn folder(&self) -> PathBuf {
            let user = rustix::process::geteuid().as_raw();
            self.runtime.path().join(format!("tidewater-{user}"))
        }

        fn files(&self) -> Vec<PathBuf> {
            let entries = fs::read_dir(self.folder()).unwrap();
            entries.map(|entry| entry.unwrap().path()).collect()
        }
    }

    #[test]
    fn a_note_is_found_only_by_its_own_incarnation() {
        let machine = Machine::new();
        assert_eq!(machine.open(1).unwrap().note(), None);
        machine.open(1).unwrap().store(NOTE).unwrap();
        assert_eq!(machine.open(1).unwrap().note(), Some(NOTE));
        assert_eq!(machine.open(2).unwrap().note(), None);
    }

    #[test]
    fn a_note_shows_that_its_disk_was_detached_until_it_is_written_again() {
        let machine = Machine::new();
        let open = |attachment| machine.open_attached(1, attachment).unwrap();
        open(5).store(NOTE).unwrap();
        for _ in 0..2 {
            let note = open(6).note().unwrap();
            assert_eq!((note.writes, note.was_detached), (NOTE.writes, true));
        }
        open(6).store(NOTE).unwrap();
        assert_eq!(open(6).note(), Some(NOTE));
    }

    #[test]
    fn a_disk_that_returns_as_another_device_finds_its_latest_note() {
        let machine = Machine::new();
        let found = || machine.open(1).unwrap().note();
        let store = |writes| {
            machine
                .open(1)
                .unwrap()
                .store(RestartNote { writes, ..NOTE })
        };
        store(NOTE.writes).unwrap();
        let inode = fs::metadata(machine.data.path()).unwrap().ino();
        let as_other_device = machine.folder().join(format!("0-{inode}"));
        fs::rename(machine.files().remove(0), as_other_device).unwrap();
        let detached = RestartNote {
            was_detached: true,
            ..NOTE
        };
        assert_eq!(found(), Some(detached));
        assert_eq!(machine.open(2).unwrap().note(), None);
        assert_eq!(found(), Some(detached), "a start that only waited keeps it");
        store(1).unwrap();
        assert_eq!(found(), Some(RestartNote { writes: 1, ..NOTE }));
    }

    #[test]
    fn a_partition_has_the_attachment_of_its_disk() {
        let sysfs = tempdir().unwrap();
        let path = |name| sysfs.path().join(name);
        fs::create_dir_all(path("sda/sda1")).unwrap();
        fs::write(path("sda/diskseq"), "12\n").unwrap();
        for (link, device) in [("8:0", "sda"), ("8:1", "sda/sda1")] {
            symlink(device, path(link)).unwrap();
            assert_eq!(read_diskseq(&path(link)), Some(12));
        }
        assert_eq!(read_diskseq(&path("0:30")), None);
    }

    #[test]
    fn a_damaged_or_short_note_is_no_note() {
        let machine = Machine::new();
        machine.open(1).unwrap().store(NOTE).unwrap();
        let path = machine.files().remove(0);
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 1;
            for bytes in [&damaged[..], &whole[..at.min(16)]] {
                fs::write(&path, bytes).unwrap();
                assert_eq!(machine.open(1).unwrap().note(), None);
            }
        }
    }

    #[test]
    fn a_folder_that_others_could_change_is_refused() {
        let machine = Machine::new();
        machine.open(1).unwrap();
        let elsewhere = machine.runtime.path().join("elsewhere");
        fs::rename(machine.folder(), &elsewhere).unwrap();
        symlink(&elsewhere, machine.folder()).unwrap();
        assert!(machine.open(1).is_err());

        fs::remove_file(machine.folder()).unwrap();
        machine.open(1).unwrap();
        fs::set_permissions(machine.folder(), fs::Permissions::from_mode(0o770)).unwrap();
        assert!(machine.open(1).is_err());
    }

    #[test]
    fn a_folder_that_is_not_in_memory_is_refused() {
        let error = open_private_folder(Path::new("/proc")).unwrap_err();
        assert_eq!(error.to_string(), "it is not on a tmpfs");
    }

    #[test]
    fn old_notes_are_deleted_but_not_that_of_a_running_node() {
        let machine = Machine::new();
        let _running = machine.open(1).unwrap();
        let oldest = machine.files().remove(0);
        let file = File::open(&oldest).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        for number in 0..MAX_NOTES {
            fs::write(machine.folder().join(number.to_string()), "").unwrap();
        }
        let other = tempdir().unwrap();
        NoteFile::open(machine.runtime.path(), other.path(), NodeId(2), 0).unwrap();
        assert!(machine.files().len() < MAX_NOTES);
        assert!(oldest.exists());
    }
}
