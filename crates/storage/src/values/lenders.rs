//! Finds a value in whichever run still has it, for history that borrows from old runs.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_state::Record;

use super::run::{Run, RunName, block_of};
use crate::{
    Disk,
    error::{Result, StorageError},
};

#[derive(Default)]
pub(super) struct Lenders {
    pub folder: OnceLock<Arc<dyn Disk>>,
    open: Mutex<Vec<(RunName, Arc<Run>)>>,
}

impl Lenders {
    /// Fills the first of `stubs`, which are in key order, and any others that are in its block.
    /// It stays cold if no run has it intact.
    pub fn fill_first(&self, stubs: &[Record]) -> Result<()> {
        let (Some(folder), Some(first)) = (self.folder.get(), stubs.first()) else {
            return Ok(());
        };
        // A merge leaves out what has been replaced, so a later run of these revisions may lack it.
        let names = folder.list()?;
        let names = names.iter().filter_map(|file| RunName::of_file(file));
        for name in names.filter(|name| name.holds(first)) {
            let Some(run) = self.open(&**folder, name)?.filter(|_| first.is_cold()) else {
                continue;
            };
            let block = block_of(&run.first_keys, first.key());
            let end = run.first_keys.get(block + 1);
            let count = stubs.partition_point(|stub| end.is_none_or(|end| stub.key() < &end[..]));
            run.fill(block, &[stubs[..count].to_vec()])?;
        }
        Ok(())
    }

    pub fn close(&self) {
        self.open.lock().clear();
    }

    fn open(&self, folder: &dyn Disk, name: RunName) -> Result<Option<Arc<Run>>> {
        if let Some((_, run)) = self.open.lock().iter().find(|(open, _)| *open == name) {
            return Ok(Some(run.clone()));
        }
        let run = match Run::open(folder, name) {
            Ok(run) if !run.first_keys.is_empty() => Arc::new(run),
            Ok(_) | Err(StorageError::Damaged { .. }) => return Ok(None),
            Err(error) => return Err(error),
        };
        self.open.lock().push((name, run.clone()));
        Ok(Some(run))
    }
}
