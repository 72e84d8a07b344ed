//! The file to start from. Both kinds are a multiple of 512 bytes followed by their SHA-256.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use aws_lc_rs::digest::{Context, Digest, SHA256, SHA256_OUTPUT_LEN};
use tidewater_node::{BACKUP_MAGIC, BackupHeader};

use crate::{
    Error, bolt,
    error::damaged,
    progress::{Meter, Metered, Progress, Stage},
};

const BLOCK_BYTES: u64 = 512;
const READ_BYTES: usize = 1 << 20;
const WRONG_CHECKSUM: &str = "its contents do not match its checksum";

pub(crate) struct Source {
    pub file: File,
    pub kind: Kind,
    /// Without the checksum.
    pub len: u64,
    pub checksum: [u8; SHA256_OUTPUT_LEN],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Snapshot,
    Backup,
}

/// Checks a snapshot or a backup against its own checksum. Returns a backup's header.
pub fn check_download(path: &Path, progress: Progress) -> Result<Option<BackupHeader>, Error> {
    let source = Source::open(path)?;
    source.check(progress)?;
    Ok(match source.kind {
        Kind::Backup => Some(BackupHeader::read(File::open(path)?)?),
        Kind::Snapshot => None,
    })
}

/// Checks a snapshot or a backup that passes in pieces, and cannot be read again.
pub struct StreamCheck {
    context: Context,
    /// The last bytes so far, which are the checksum if no more come.
    tail: Vec<u8>,
}

impl Default for StreamCheck {
    fn default() -> Self {
        Self {
            context: Context::new(&SHA256),
            tail: Vec::new(),
        }
    }
}

impl StreamCheck {
    pub fn update(&mut self, piece: &[u8]) {
        self.tail.extend_from_slice(piece);
        let summed = self.tail.len().saturating_sub(SHA256_OUTPUT_LEN);
        self.context.update(self.tail.drain(..summed).as_slice());
    }

    pub fn finish(self) -> Result<(), Error> {
        match self.context.finish().as_ref() == self.tail {
            true => Ok(()),
            false => Err(damaged(WRONG_CHECKSUM)),
        }
    }
}

impl Source {
    pub fn open(path: &Path) -> Result<Self, Error> {
        if path == Path::new("-") {
            return Err(Error::WrongKind(
                "it cannot be read from standard input: save it to a file first",
            ));
        }
        // Before opening, because opening a named pipe would wait for a writer.
        let metadata = path.metadata()?;
        if !metadata.is_file() {
            return Err(Error::WrongKind(
                "this is not a file: make one with `etcdctl snapshot save` or `tidewater backup`",
            ));
        }
        let file = File::open(path)?;
        let mut start = Vec::new();
        (&file).take(BLOCK_BYTES).read_to_end(&mut start)?;
        let kind = Kind::of(&start)?;
        let len = metadata.len() / BLOCK_BYTES * BLOCK_BYTES;
        let mut checksum = [0; SHA256_OUTPUT_LEN];
        if metadata.len() - len != checksum.len() as u64 {
            return Err(damaged(match kind {
                Kind::Snapshot => {
                    "it does not end with a checksum. It was cut short, or copied from etcd's \
                     data folder, where it may lack the latest writes: use `etcdctl snapshot save`"
                }
                Kind::Backup => "it does not end with a checksum, so it was probably cut short",
            }));
        }
        file.read_exact_at(&mut checksum, len)?;
        Ok(Self {
            file,
            kind,
            len,
            checksum,
        })
    }

    /// The file from its start.
    pub fn reader<'a>(&'a self, stage: Stage, progress: Progress<'a>) -> Result<impl Read, Error> {
        io::Seek::rewind(&mut &self.file)?;
        Ok(Metered(&self.file, Meter::new(progress, stage, self.len)))
    }

    /// Runs `read` while another thread checks the file. Whatever `read` makes of a damaged file,
    /// the checksum has the last word.
    pub fn checking_meanwhile<T>(
        &self,
        read: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let is_wanted = AtomicBool::new(true);
        thread::scope(|scope| {
            let check = scope.spawn(|| self.check(&|_, _, _| is_wanted.load(Relaxed)));
            let outcome = read();
            if matches!(outcome, Err(Error::Cancelled)) {
                is_wanted.store(false, Relaxed);
                return outcome;
            }
            check.join().expect("checking does not panic").and(outcome)
        })
    }

    fn check(&self, progress: Progress) -> Result<(), Error> {
        let body = self.reader(Stage::Checking, progress)?.take(self.len);
        if checksum_of(body)?.as_ref() != self.checksum {
            return Err(damaged(WRONG_CHECKSUM));
        }
        Ok(())
    }
}

pub(crate) fn checksum_of(mut body: impl Read) -> io::Result<Digest> {
    let (mut context, mut buffer) = (Context::new(&SHA256), vec![0; READ_BYTES]);
    while let read @ 1.. = body.read(&mut buffer)? {
        context.update(&buffer[..read]);
    }
    Ok(context.finish())
}

impl Kind {
    fn of(start: &[u8]) -> Result<Self, Error> {
        match start {
            _ if start.starts_with(BACKUP_MAGIC) => Ok(Self::Backup),
            _ if bolt::is_database(start) => Ok(Self::Snapshot),
            [] => Err(Error::WrongKind("the file is empty")),
            [0x1f, 0x8b, ..]
            | [0x28, 0xb5, 0x2f, 0xfd, ..]
            | [0xfd, b'7', b'z', b'X', b'Z', ..] => {
                Err(Error::WrongKind("the file is compressed: unpack it first"))
            }
            _ => Err(Error::WrongKind(
                "this is neither an etcd snapshot nor a Tidewater backup, or its start is damaged",
            )),
        }
    }
}
