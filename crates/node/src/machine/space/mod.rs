//! What a node does as disks fill, and which quota the voters allow.

pub(crate) mod ballast;
pub(crate) mod disk_space;
pub(crate) mod full_disks;
pub(crate) mod needs;
pub(crate) mod quota_terms;
pub(crate) mod relief;
pub(crate) mod voter_bounds;
