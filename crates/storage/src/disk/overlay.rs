//! A [`Disk`] that reads another and keeps every change in memory.
//!
//! Recovery tidies, repairs and syncs. Through this it can run on a folder that must stay as it
//! is, or that cannot be written.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

use super::{Birthmark, Disk, DiskFile, FolderLock};
use crate::error::{Result, StorageError};

pub struct Overlay {
    /// `None` for a folder that exists only here.
    lower: Option<Arc<dyn Disk>>,
    files: Mutex<BTreeMap<String, Arc<OverlayFile>>>,
    folders: Mutex<BTreeMap<String, Arc<dyn Disk>>>,
}

struct OverlayFile {
    /// The folder and the name that it has below. It is opened when it is first used.
    origin: Option<Arc<dyn Disk>>,
    name: String,
    contents: Mutex<Option<Contents>>,
}

#[derive(Default)]
struct Contents {
    lower: Option<Arc<dyn DiskFile>>,
    /// How much of `lower` shows through.
    lower_len: u64,
    size: u64,
    /// Offsets and bytes, oldest first.
    writes: Vec<(u64, Vec<u8>)>,
}

struct Handle {
    path: String,
    file: Arc<OverlayFile>,
}

impl Overlay {
    pub fn over(lower: Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
        Self::on(Some(lower))
    }

    fn on(lower: Option<Arc<dyn Disk>>) -> Result<Arc<dyn Disk>> {
        let names = lower.as_ref().map(|lower| lower.list()).transpose()?;
        let file = |name: String| (name.clone(), OverlayFile::new(lower.clone(), name));
        Ok(Arc::new(Self {
            files: Mutex::new(names.into_iter().flatten().map(file).collect()),
            folders: Mutex::default(),
            lower,
        }))
    }

    fn take(&self, name: &str) -> Result<Arc<OverlayFile>> {
        let file = self.files.lock().remove(name);
        file.ok_or_else(|| StorageError::NotFound(name.into()))
    }
}

impl OverlayFile {
    fn new(origin: Option<Arc<dyn Disk>>, name: String) -> Arc<Self> {
        let contents = Mutex::default();
        Arc::new(Self {
            origin,
            name,
            contents,
        })
    }

    fn with<T>(&self, work: impl FnOnce(&mut Contents) -> Result<T>) -> Result<T> {
        let mut contents = self.contents.lock();
        if let (None, Some(origin)) = (&*contents, &self.origin) {
            let lower = origin.open(&self.name)?;
            let size = lower.size()?;
            *contents = Some(Contents {
                lower: Some(lower),
                lower_len: size,
                size,
                writes: Vec::new(),
            });
        }
        work(contents.get_or_insert_default())
    }
}

impl Disk for Overlay {
    fn folder(&self, name: &str) -> Result<Arc<dyn Disk>> {
        let mut folders = self.folders.lock();
        if !folders.contains_key(name) {
            let lower = match self.lower.as_ref().map(|lower| lower.folder(name)) {
                Some(Err(StorageError::NotFound(_))) => None,
                lower => lower.transpose()?,
            };
            folders.insert(name.into(), Self::on(lower)?);
        }
        Ok(folders[name].clone())
    }

    fn create(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let file = OverlayFile::new(None, name.into());
        self.files.lock().insert(name.into(), file);
        self.open(name)
    }

    fn open(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        let file = self.files.lock().get(name).cloned();
        let file = file.ok_or_else(|| StorageError::NotFound(name.into()))?;
        let path = file.with(|contents| {
            let lower = contents.lower.as_ref();
            Ok(lower.map_or(name, |lower| lower.path()).to_owned())
        })?;
        Ok(Arc::new(Handle { path, file }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        let file = self.take(from)?;
        self.files.lock().insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.take(name).map(drop)
    }

    fn list(&self) -> Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn sync_folder(&self) -> Result<()> {
        Ok(())
    }

    fn lock(&self) -> Result<FolderLock> {
        match &self.lower {
            Some(lower) => lower.lock(),
            None => Ok(Box::new(())),
        }
    }

    fn available_bytes(&self) -> Result<u64> {
        Ok(u64::MAX)
    }

    fn capacity_bytes(&self) -> Result<u64> {
        Ok(u64::MAX)
    }

    fn birthmark(&self) -> Result<Birthmark> {
        let lower = self.lower.as_ref();
        lower.map_or(Ok(Birthmark::default()), |lower| lower.birthmark())
    }
}

impl DiskFile for Handle {
    fn path(&self) -> &str {
        &self.path
    }

    fn size(&self) -> Result<u64> {
        self.file.with(|contents| Ok(contents.size))
    }

    fn birthmark(&self) -> Result<Birthmark> {
        let lower = self.file.with(|contents| Ok(contents.lower.clone()))?;
        lower.map_or(Ok(Birthmark::default()), |lower| lower.birthmark())
    }

    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
        self.file.with(|contents| {
            let end = offset.saturating_add(len as u64);
            if end > contents.size {
                let error = io::ErrorKind::UnexpectedEof.into();
                return Err(StorageError::from_io(&self.path, error));
            }
            match (&contents.lower, end.min(contents.lower_len)) {
                (Some(lower), shown) if offset < shown => {
                    lower.read_into(offset, (shown - offset) as usize, bytes)?;
                }
                _ => bytes.clear(),
            }
            bytes.resize(len, 0);
            for (at, written) in &contents.writes {
                let (from, to) = (offset.max(*at), end.min(at + written.len() as u64));
                if from < to {
                    let part = &written[(from - at) as usize..(to - at) as usize];
                    bytes[(from - offset) as usize..][..part.len()].copy_from_slice(part);
                }
            }
            Ok(())
        })
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.with(|contents| {
            contents.size = contents.size.max(offset + bytes.len() as u64);
            contents.writes.push((offset, bytes.to_vec()));
            Ok(())
        })
    }

    fn truncate(&self, size: u64) -> Result<()> {
        self.file.with(|contents| {
            (contents.size, contents.lower_len) = (size, contents.lower_len.min(size));
            for (at, written) in &mut contents.writes {
                written.truncate(size.saturating_sub(*at) as usize);
            }
            Ok(())
        })
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}
