//! From the folders on disk to a node that may start: identity, enrolment, log repair and recovery.

pub(crate) mod enrolment;
pub(crate) mod launch;
pub(crate) mod log_facts;
pub(crate) mod log_repair;
pub(crate) mod notary;
pub(crate) mod recovery;
pub(crate) mod salvage;
pub(crate) mod split_disks;
pub(crate) mod startup;
