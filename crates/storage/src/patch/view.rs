//! A file as it will be once its patch has been applied, however much of that has been done.

use std::sync::Arc;

use crate::{
    DiskFile,
    codec::Decoder,
    disk::Birthmark,
    error::{Result, StorageError},
};

pub(super) struct PatchedFile {
    file: Arc<dyn DiskFile>,
    size: u64,
    /// The offset and bytes of each. A later one replaces an earlier.
    writes: Vec<(u64, Vec<u8>)>,
}

impl PatchedFile {
    pub fn new(file: Arc<dyn DiskFile>, patch: &[u8]) -> Option<Self> {
        let mut patch = Decoder(patch);
        let size = patch.varint()?;
        let writes = std::iter::from_fn(|| Some((patch.varint()?, patch.sized()?.to_vec())));
        // The first is the old last page, which only giving the patch up would write.
        let writes = writes.skip(1).collect();
        Some(Self { file, size, writes })
    }

    fn unfinished(&self) -> Result<()> {
        Err(StorageError::Full(self.path().into()))
    }
}

impl DiskFile for PatchedFile {
    fn path(&self) -> &str {
        self.file.path()
    }

    fn size(&self) -> Result<u64> {
        Ok(self.size)
    }

    fn birthmark(&self) -> Result<Birthmark> {
        self.file.birthmark()
    }

    fn read_into(&self, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
        let end = offset.saturating_add(len as u64);
        if end > self.size {
            return Err(StorageError::damaged(self.path(), "it ends too soon"));
        }
        // It may have yet to grow.
        let present = end.min(self.file.size()?).saturating_sub(offset) as usize;
        bytes.clear();
        if present > 0 {
            self.file.read_into(offset, present, bytes)?;
        }
        bytes.resize(len, 0);
        for (at, new) in &self.writes {
            let (from, to) = (offset.max(*at), end.min(at + new.len() as u64));
            if from < to {
                let new = &new[(from - at) as usize..(to - at) as usize];
                bytes[(from - offset) as usize..][..new.len()].copy_from_slice(new);
            }
        }
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<()> {
        self.unfinished()
    }

    fn truncate(&self, _: u64) -> Result<()> {
        self.unfinished()
    }

    fn sync(&self) -> Result<()> {
        self.unfinished()
    }
}
