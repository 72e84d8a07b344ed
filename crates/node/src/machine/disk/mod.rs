//! A node's folders, and the small files that say whom they belong to. It imports no job.

pub(crate) mod archives;
pub(crate) mod folders;
pub(crate) mod identity;
pub(crate) mod log_identity;
pub(crate) mod log_in_use;
pub(crate) mod log_reach;
pub(crate) mod whereabouts;
