//! The size of a file system that reports none, or of a user's quota, as a failed write has shown it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// Room may be added, and only another write can show that.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// A quota may have been used up by another program, for a moment. So it is remembered only for this
/// long at first, and for twice as long each time that it is soon met again.
const QUOTA_FIRST_REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Limit {
    /// That of a file system which reports no size.
    Size,
    /// A user's. It says what is free, but not whose files have taken the rest.
    Quota,
}

pub(super) struct LearnedSize {
    root: PathBuf,
    last: Mutex<Option<Failure>>,
}

/// A write that found no room.
#[derive(Clone, Copy)]
struct Failure {
    limit: Limit,
    /// What the files under the root then took.
    bytes: u64,
    at: Instant,
    holds_for: Duration,
}

impl LearnedSize {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            last: Mutex::default(),
        }
    }

    pub fn note_full(&self, limit: Limit, now: Instant) {
        let (bytes, mut last) = (bytes_under(&self.root), self.last.lock());
        let holds_for = match *last {
            _ if limit == Limit::Size => REMEMBERED_FOR,
            Some(it) if now < it.at + it.holds_for => it.holds_for,
            Some(it) if now < it.at + it.holds_for + REMEMBERED_FOR => {
                REMEMBERED_FOR.min(2 * it.holds_for)
            }
            _ => QUOTA_FIRST_REMEMBERED_FOR,
        };
        *last = Some(Failure {
            limit,
            bytes,
            at: now,
            holds_for,
        });
    }

    pub fn capacity(&self, now: Instant) -> Option<u64> {
        let failure = self.in_force(now).filter(|it| it.limit == Limit::Size);
        failure.map(|it| it.bytes)
    }

    pub fn available(&self, now: Instant) -> Option<u64> {
        Some((self.in_force(now)?.bytes).saturating_sub(bytes_under(&self.root)))
    }

    fn in_force(&self, now: Instant) -> Option<Failure> {
        self.last.lock().filter(|it| now < it.at + it.holds_for)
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

        size.note_full(Limit::Size, now);
        assert_eq!(size.available(now), Some(0));
        fs::remove_file(root.path().join("log/segment")).unwrap();
        assert_eq!(size.available(now), Some(700));
        assert_eq!(size.capacity(now), Some(1000));
        assert_eq!(size.available(now + REMEMBERED_FOR), None);
    }

    #[test]
    fn a_quota_is_no_size_and_is_soon_forgotten_unless_it_is_met_again() {
        let (root, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let size = LearnedSize::new(root.path().to_owned());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (fails, lapses) in [(0, 2), (1, 3), (3, 7), (8, 16), (100, 102)] {
            size.note_full(Limit::Quota, at(fails));
            assert_eq!(size.capacity(at(fails)), None);
            assert_eq!(size.available(at(lapses - 1)), Some(0));
            assert_eq!(size.available(at(lapses)), None);
        }
    }
}
