//! Tells a continuous backup whose archive this cluster inherits.

use crate::{Fatal, machine::Store};

impl Store {
    /// The id of the cluster that this one replaced in a takeover, unless that was a rehearsal.
    pub(crate) fn taken_over_from(&self) -> Result<Option<u64>, Fatal> {
        let of_takeover = self.notice()?.filter(|it| it.founder != 0);
        Ok(of_takeover.map(|it| it.predecessor))
    }
}
