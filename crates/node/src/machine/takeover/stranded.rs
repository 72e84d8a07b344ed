//! Takes a survivor back to its old files, if the founder has died before it could copy the new ones.
//!
//! Such a survivor is *stranded*. It has logged nothing in the successor, so no write counts on it. It
//! returns to its pledge, which the operator can then abandon as usual.

use tidewater_wire::ClusterId;

use super::{
    folders,
    record::{Phase, Record},
};
use crate::{Fatal, machine::Disks};

/// For a node that has no entry and no checkpoint: its record, if it is stranded.
pub(super) fn record_of_stranded(disks: &Disks) -> Result<Option<Record>, Fatal> {
    let Some(record) = Record::load(&disks.data)? else {
        return Ok(None);
    };
    let has_joined = record.phase() == Phase::Done && !record.is_founder();
    Ok((has_joined && folders::has_old_files(disks, &record.plan)?).then_some(record))
}

/// Records that a stranded node leaves the successor `abandoned`. It must restart then.
pub(super) fn turn_back(
    disks: &Disks,
    stranded: Option<Record>,
    abandoned: u64,
) -> Result<ClusterId, String> {
    let mut record = (stranded.filter(|it| it.plan.cluster == abandoned))
        .ok_or("it has data of the new cluster, or none of the old")?;
    (record.advance(Phase::Leaving, &disks.data)).map_err(|it| it.to_string())?;
    Ok(ClusterId(abandoned))
}
