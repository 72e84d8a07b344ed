//! A log file that can be rotated.

use std::{
    fs::File,
    io::{self, Write},
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

static ROTATIONS: AtomicU64 = AtomicU64::new(0);

/// Each file is opened again by its own thread, before its next line, so a stuck disk holds up
/// nobody else.
pub(crate) fn reopen_files() {
    ROTATIONS.fetch_add(1, Relaxed);
}

pub(super) struct LogFile {
    path: PathBuf,
    file: File,
    rotations: u64,
}

impl LogFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            rotations: ROTATIONS.load(Relaxed),
            file: File::options().create(true).append(true).open(&path)?,
            path,
        })
    }
}

impl Write for LogFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let rotations = ROTATIONS.load(Relaxed);
        if std::mem::replace(&mut self.rotations, rotations) != rotations {
            match Self::open(self.path.clone()) {
                Ok(reopened) => *self = reopened,
                Err(error) => {
                    tracing::error!(file = %self.path.display(), %error, "keeping the previous log file");
                }
            }
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
