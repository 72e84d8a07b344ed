//! Watch history across the cluster: fetching missing revisions, and deciding how many to keep.

pub(crate) mod arrival;
pub(crate) mod backfill;
pub(crate) mod compaction;
pub(crate) mod dates;
pub(crate) mod holdings;
pub(crate) mod piecing;
pub(crate) mod retention_poll;
pub(crate) mod transfers;
