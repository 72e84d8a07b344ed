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
    /// It stays cold if no run has it intact. Returns whether that may be because a read failed.
    pub fn fill_first(&self, stubs: &[Record]) -> Result<bool> {
        let (Some(folder), Some(first)) = (self.folder.get(), stubs.first()) else {
            return Ok(false);
        };
        let mut has_failed = false;
        // A merge leaves out what has been replaced, so a later run of these revisions may lack it.
        let names = folder.list()?;
        let names = names
            .iter()
            .filter_map(|file| RunName::of_file(crate::patch::own_name(file)));
        for name in names.filter(|name| name.holds(first)) {
            let run = match self.open(&**folder, name) {
                Ok(Some(run)) if first.is_cold() => run,
                Ok(_) => continue,
                Err(damage @ StorageError::Damaged { .. }) => {
                    has_failed |= damage.may_pass();
                    continue;
                }
                Err(error) => return Err(error),
            };
            let block = block_of(&run.first_keys, first.key());
            if run.is_hole(block) {
                continue;
            }
            let end = run.first_keys.get(block + 1);
            let count = stubs.partition_point(|stub| end.is_none_or(|end| stub.key() < &end[..]));
            has_failed |= run.fill(block, &[stubs[..count].to_vec()])?;
        }
        Ok(has_failed && first.is_cold())
    }

    pub fn close(&self) {
        self.open.lock().clear();
    }

    fn open(&self, folder: &dyn Disk, name: RunName) -> Result<Option<Arc<Run>>> {
        if let Some((_, run)) = self.open.lock().iter().find(|(open, _)| *open == name) {
            return Ok(Some(run.clone()));
        }
        let run = Arc::new(Run::open(folder, name)?);
        if run.first_keys.is_empty() {
            return Ok(None);
        }
        self.open.lock().push((name, run.clone()));
        Ok(Some(run))
    }
}
