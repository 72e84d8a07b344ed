//! Tells a continuous backup whose archive this cluster inherits.

use super::record::Record;
use crate::{Fatal, machine::Store};

impl Store {
    /// The id of the cluster that this node left in a takeover, unless that was a rehearsal.
    pub(crate) fn taken_over_from(&self) -> Result<Option<u64>, Fatal> {
        let is_real = |it: &Record| {
            it.plan.successor() == self.cluster && !(it.is_rehearsal || it.plan.is_rehearsal)
        };
        let record = Record::load(&self.disks.data)?.filter(is_real);
        Ok(record.map(|it| it.plan.predecessor))
    }
}
