//! Changes part of a large file atomically, in little more room than the change takes.
//!
//! The change is saved as `NAME.patch`, and the file is called `NAME.patching` while it is applied.
//! So under its own name the file is always whole, and [`resume`] can finish after a crash.
//!
//! A file that must grow does so before any of it is overwritten. If the disk has filled up
//! meanwhile, the change is given up, so that a start does not depend on free room. A file system
//! that copies on write needs room even to overwrite. Until it has that, [`open`] reads the file through its patch.

mod view;

use std::sync::Arc;

use crate::{
    Disk, DiskFile, Io,
    codec::{Decoder, Encode},
    error::{Result, StorageError},
    files::{self, PAGE_BYTES},
};

const PATCH_SUFFIX: &str = ".patch";
const PATCHING_SUFFIX: &str = ".patching";

/// The file's new size, the offset and bytes of its old last page, and then those of each write.
pub(crate) struct Patch(Vec<u8>);

impl Patch {
    pub fn to_size(file: &dyn DiskFile, size: u64) -> Result<Self> {
        let mut patch = Self(Vec::new());
        patch.0.varint(size);
        patch.write(file, file.size()?, &[], 0)?;
        Ok(patch)
    }

    /// Adds a write to `file`. A power cut can spoil a whole page, so the patch also holds the rest of
    /// the first and last page, up to the offset `limit`.
    pub fn write(
        &mut self,
        file: &dyn DiskFile,
        offset: u64,
        bytes: &[u8],
        limit: u64,
    ) -> Result<()> {
        let read = |offset, end: u64| match end.saturating_sub(offset) {
            0 => Ok(Vec::new()),
            len => file.read(offset, len as usize),
        };
        let (start, end) = (offset - offset % PAGE_BYTES, offset + bytes.len() as u64);
        let after = read(end, end.next_multiple_of(PAGE_BYTES).min(limit))?;
        self.0.varint(start);
        self.0
            .sized(&[&read(start, offset)?, bytes, &after].concat());
        Ok(())
    }

    /// After an error only [`open`] may find the file, until [`resume`] succeeds.
    pub fn apply(self, disk: &Arc<dyn Disk>, name: &str) -> Result<()> {
        // Only a full disk is patched, and puts are refused until that is done.
        let _io = Io::Awaited.enter();
        files::write_small_file(disk, &format!("{name}{PATCH_SUFFIX}"), &self.0)?;
        disk.rename(name, &format!("{name}{PATCHING_SUFFIX}"))?;
        disk.sync_folder()?;
        match finish(&**disk, name, &self.0)? {
            true => Ok(()),
            false => Err(StorageError::Full(name.into())),
        }
    }
}

/// Finishes the folder's interrupted patches, unless their files have been written anew since.
pub(crate) fn resume(disk: &Arc<dyn Disk>, names: &[String]) -> Result<()> {
    for name in interrupted(names) {
        if names.iter().any(|it| it == name) || !names.contains(&format!("{name}{PATCHING_SUFFIX}"))
        {
            discard(&**disk, name)?;
            continue;
        }
        let encoded = match files::read_small_file(disk, &format!("{name}{PATCH_SUFFIX}")) {
            Err(error) if error.may_pass() => {
                tracing::warn!(%error, "{name} counts as missing until its patch can be read");
                continue;
            }
            // The file's own checksums will tell what is left of it.
            Err(StorageError::Damaged { .. }) => None,
            read => read?,
        };
        match finish(&**disk, name, &encoded.unwrap_or_default()) {
            Err(StorageError::Full(_)) => {
                tracing::warn!(
                    "{name} is read through its patch until there is room to apply that"
                );
            }
            finished => _ = finished?,
        }
    }
    Ok(())
}

/// Opens a file for reading, also if a patch of it is unfinished.
pub(crate) fn open(disk: &dyn Disk, name: &str) -> Result<Arc<dyn DiskFile>> {
    let missing = match disk.open(name) {
        Err(missing @ StorageError::NotFound(_)) => missing,
        opened => return opened,
    };
    let file = disk.open(&format!("{name}{PATCHING_SUFFIX}"));
    let patch = disk.open(&format!("{name}{PATCH_SUFFIX}"));
    let encoded = patch.and_then(|patch| files::contents_of_small_file(&*patch));
    let view =
        (file.ok().zip(encoded.ok())).and_then(|(file, it)| view::PatchedFile::new(file, &it));
    Ok(Arc::new(view.ok_or(missing)?))
}

/// The name by which [`open`] finds a file that is listed as `listed`.
pub(crate) fn own_name(listed: &str) -> &str {
    listed.strip_suffix(PATCHING_SUFFIX).unwrap_or(listed)
}

/// Fails while an earlier patch of this file has no room to be finished.
pub(crate) fn require_finished(disk: &dyn Disk, name: &str) -> Result<()> {
    match disk.list()?.contains(&format!("{name}{PATCHING_SUFFIX}")) {
        true => Err(StorageError::Full(name.into())),
        false => Ok(()),
    }
}

/// The files whose patches have left something among a folder's sorted `names`.
pub(crate) fn interrupted(names: &[String]) -> Vec<&str> {
    let mut files = Vec::from_iter(names.iter().filter_map(|name| {
        name.strip_suffix(PATCH_SUFFIX)
            .or(name.strip_suffix(PATCHING_SUFFIX))
    }));
    files.dedup();
    files
}

/// Removes what an interrupted patch has left of a file that is no longer needed.
pub(crate) fn discard(disk: &dyn Disk, name: &str) -> Result<()> {
    files::remove_gently(disk, &format!("{name}{PATCHING_SUFFIX}"))?;
    files::remove_gently(disk, &format!("{name}{PATCH_SUFFIX}"))
}

/// Gives the file its own name back, and returns whether it was changed.
fn finish(disk: &dyn Disk, name: &str, encoded: &[u8]) -> Result<bool> {
    let patching = format!("{name}{PATCHING_SUFFIX}");
    let is_changed = change(&*disk.open(&patching)?, Decoder(encoded))?;
    disk.rename(&patching, name)?;
    disk.sync_folder()?;
    discard(disk, name)?;
    Ok(is_changed)
}

/// Returns false if the patch is empty, or the file has no room to grow.
fn change(file: &dyn DiskFile, mut patch: Decoder) -> Result<bool> {
    let size = patch.varint();
    let mut writes = std::iter::from_fn(|| patch.varint().zip(patch.sized()));
    let Some((size, (last_offset, last_page))) = size.zip(writes.next()) else {
        return Ok(false);
    };
    let old_size = last_offset + last_page.len() as u64;
    if file.size()? < size {
        match file.write(old_size, &vec![0; size.saturating_sub(old_size) as usize]) {
            Err(StorageError::Full(_)) => {
                // A power cut during an earlier try may have spoilt that page.
                file.write(last_offset, last_page)?;
                file.truncate(old_size)?;
                return file.sync().map(|()| false);
            }
            grown => grown?,
        }
    }
    if old_size < size {
        file.sync()?;
    }
    writes.try_for_each(|(offset, bytes)| file.write(offset, bytes))?;
    file.truncate(size)?;
    file.sync().map(|()| true)
}
