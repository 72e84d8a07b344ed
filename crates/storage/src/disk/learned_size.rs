//! The size of a file system that reports none, or of a user's quota, as a failed write has shown it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// Room may be added, and only another write can show that.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

pub(super) struct LearnedSize {
    root: PathBuf,
    /// What the files under `root` took when a write last found no room, and when that was.
    last: Mutex<Option<(u64, Instant)>>,
}

impl LearnedSize {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            last: Mutex::default(),
        }
    }

    pub fn note_full(&self, now: Instant) {
        *self.last.lock() = Some((bytes_under(&self.root), now));
    }

    pub fn capacity(&self, now: Instant) -> Option<u64> {
        let (bytes, at) = (*self.last.lock())?;
        (now < at + REMEMBERED_FOR).then_some(bytes)
    }

    pub fn available(&self, now: Instant) -> Option<u64> {
        Some(self.capacity(now)?.saturating_sub(bytes_under(&self.root)))
    }
}

/// A file that vanishes meanwhile takes nothing.
fn bytes_under(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| match entry.metadata().ok()? {
        it if it.is_dir() => Some(bytes_under(&entry.path())),
        it => Some(it.len()),
    });
    sizes.sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_failed_write_only_what_is_deleted_is_free_for_a_while() {
        let (root, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let size = LearnedSize::new(root.path().to_owned());
        fs::create_dir(root.path().join("log")).unwrap();
        fs::write(root.path().join("log/segment"), [0; 700]).unwrap();
        fs::write(root.path().join("ballast"), [0; 300]).unwrap();
        assert_eq!(size.available(now), None);

        size.note_full(now);
        assert_eq!(size.available(now), Some(0));
        fs::remove_file(root.path().join("log/segment")).unwrap();
        assert_eq!(size.available(now), Some(700));
        assert_eq!(size.capacity(now), Some(1000));
        assert_eq!(size.available(now + REMEMBERED_FOR), None);
    }
}
