//! Tells a continuous backup whose archive this cluster inherits.

use crate::{Fatal, machine::Store};

impl Store {
    /// The id of the cluster that this one replaced in a takeover, unless that was a rehearsal, and
    /// the ids of those that it had replaced in the same way.
    pub(crate) fn taken_over_from(&self) -> Result<(Option<u64>, Vec<u64>), Fatal> {
        let of_takeover = self.notice()?.filter(|it| it.founder != 0);
        let ids = of_takeover.map(|it| (Some(it.predecessor), it.earlier_predecessors));
        Ok(ids.unwrap_or_default())
    }
}
