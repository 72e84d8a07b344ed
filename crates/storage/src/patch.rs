//! Changes part of a large file atomically, in little more room than the change takes.
//!
//! The change is saved as `NAME.patch`, and the file is called `NAME.patching` while it is applied.
//! So under its own name the file is always whole, and [`resume`] can finish after a crash.

use std::sync::Arc;

use crate::{
    Disk, DiskFile, Io,
    codec::{Decoder, Encode},
    error::{Result, StorageError},
    files::{self, Extent, PAGE_BYTES},
};

const PATCH_SUFFIX: &str = ".patch";
const PATCHING_SUFFIX: &str = ".patching";

/// The file's new size, and then each write's offset and bytes.
pub(crate) struct Patch(Vec<u8>);

impl Patch {
    pub fn to_size(size: u64) -> Self {
        let mut encoded = Vec::new();
        encoded.varint(size);
        Self(encoded)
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
        let read = |offset, end: u64| {
            let (mut bytes, len) = (Vec::new(), end.saturating_sub(offset));
            files::read_what_is_left(file, Extent { offset, len }, &mut bytes).map(|_| bytes)
        };
        let (start, end) = (offset - offset % PAGE_BYTES, offset + bytes.len() as u64);
        let after = read(end, end.next_multiple_of(PAGE_BYTES).min(limit))?;
        self.0.varint(start);
        self.0
            .sized(&[&read(start, offset)?, bytes, &after].concat());
        Ok(())
    }

    /// After an error the file may be missing until [`resume`] succeeds.
    pub fn apply(self, disk: &Arc<dyn Disk>, name: &str) -> Result<()> {
        // Only a full disk is patched, and puts are refused until that is done.
        let _io = Io::Awaited.enter();
        files::write_small_file(disk, &format!("{name}{PATCH_SUFFIX}"), &self.0)?;
        disk.rename(name, &format!("{name}{PATCHING_SUFFIX}"))?;
        disk.sync_folder()?;
        finish(&**disk, name, &self.0)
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
            // The file's own checksums will tell what is left of it.
            Err(damage @ StorageError::Damaged { .. }) if !damage.may_pass() => None,
            read => read?,
        };
        finish(&**disk, name, &encoded.unwrap_or_default())?;
    }
    Ok(())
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

fn finish(disk: &dyn Disk, name: &str, encoded: &[u8]) -> Result<()> {
    let patching = format!("{name}{PATCHING_SUFFIX}");
    let (file, mut rest) = (disk.open(&patching)?, Decoder(encoded));
    if let Some(size) = rest.varint() {
        while let Some((offset, bytes)) = rest.varint().zip(rest.sized()) {
            file.write(offset, bytes)?;
        }
        file.truncate(size)?;
        file.sync()?;
    }
    disk.rename(&patching, name)?;
    disk.sync_folder()?;
    discard(disk, name)
}
