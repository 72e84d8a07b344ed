//! A value that follows the files it was built from.

use std::{
    fmt, fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};

use super::TlsError;

/// How often the files are looked at.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

type Build<T> = Box<dyn Fn() -> Result<Arc<T>, TlsError> + Send + Sync>;

/// Rebuilds its value when one of its files changes.
///
/// A certificate and its key are replaced one after the other, so for a moment they do not match.
/// The last good value stays in use until the files make sense again. The files are followed
/// whether or not the value is used, or the last good one could be from before a revocation.
pub struct Reloading<T: ?Sized> {
    files: Vec<PathBuf>,
    build: Build<T>,
    current: Mutex<Current<T>>,
}

struct Current<T: ?Sized> {
    value: Arc<T>,
    versions: Vec<Option<Version>>,
    checked: Instant,
    read_at: Instant,
}

/// Inode, length and change time: one of them differs however a file is replaced.
type Version = (u64, u64, i64, i64);

impl<T: ?Sized + Send + Sync + 'static> Reloading<T> {
    pub fn new(
        files: Vec<PathBuf>,
        build: impl Fn() -> Result<Arc<T>, TlsError> + Send + Sync + 'static,
    ) -> Result<Arc<Self>, TlsError> {
        let versions = versions(&files);
        let current = Mutex::new(Current {
            value: build()?,
            versions,
            checked: Instant::now(),
            read_at: Instant::now(),
        });
        let reloading = Arc::new(Self {
            files,
            build: Box::new(build),
            current,
        });
        if !reloading.files.is_empty() {
            let followed = Arc::downgrade(&reloading);
            thread::spawn(move || {
                while followed.upgrade().map(|it| it.read_at()).is_some() {
                    thread::sleep(CHECK_INTERVAL);
                }
            });
        }
        Ok(reloading)
    }

    pub fn get(&self) -> Arc<T> {
        Arc::clone(&self.refreshed().value)
    }

    /// When the value in use was built.
    pub fn read_at(&self) -> Instant {
        self.refreshed().read_at
    }

    fn refreshed(&self) -> MutexGuard<'_, Current<T>> {
        let mut current = self.current.lock();
        if current.checked.elapsed() >= CHECK_INTERVAL {
            current.checked = Instant::now();
            let versions = versions(&self.files);
            if versions != current.versions {
                match (self.build)() {
                    Ok(value) => {
                        tracing::info!(files = ?self.files, "reloaded TLS files");
                        current.value = value;
                        current.read_at = Instant::now();
                    }
                    Err(error) => tracing::warn!(%error, "keeping the previous TLS files"),
                }
                current.versions = versions;
            }
        }
        current
    }
}

impl<T: ?Sized> fmt::Debug for Reloading<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Reloading").field(&self.files).finish()
    }
}

fn versions(files: &[PathBuf]) -> Vec<Option<Version>> {
    let version = |file: fs::Metadata| (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
    files
        .iter()
        .map(|path| fs::metadata(path).ok().map(version))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn the_last_good_value_is_kept_though_nobody_asked_for_it() {
        let folder = tempfile::tempdir().unwrap();
        let (path, staged) = (folder.path().join("list"), folder.path().join("staged"));
        let replace = |text: &str| {
            fs::write(&staged, text).unwrap();
            fs::rename(&staged, &path).unwrap();
        };
        replace("old");
        let ((seen, reads), file) = (mpsc::channel(), path.clone());
        let list = Reloading::new(vec![path.clone()], move || {
            let text = fs::read_to_string(&file).unwrap_or_default();
            drop(seen.send(text.clone()));
            match text.is_empty() {
                true => Err(TlsError::file(&file, "is empty")),
                false => Ok(Arc::new(text)),
            }
        })
        .unwrap();
        for text in ["newer", ""] {
            replace(text);
            while reads.recv_timeout(Duration::from_secs(60)).unwrap() != text {}
        }
        assert_eq!(*list.get(), "newer");
    }
}
