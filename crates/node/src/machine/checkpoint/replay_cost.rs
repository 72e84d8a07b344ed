//! What replaying the log is reckoned to cost, in nanoseconds. Apply adds this *work* up, and the sum
//! decides when a checkpoint is due.

pub(crate) const ENTRY_WORK: u64 = 2_000;
pub(crate) const COMMAND_WORK: u64 = 1_000;
pub(crate) const CHANGE_WORK: u64 = 2_000;
pub(crate) const RENEWAL_WORK: u64 = 300;
/// The work for a key that a command only looks at.
pub(crate) const KEY_WORK: u64 = 32;
/// The work to read one byte, from a cold disk of 125 MiB/s.
pub(crate) const BYTE_WORK: u64 = 8;
/// The work for one put of a small value.
pub(crate) const PUT_WORK: u64 = COMMAND_WORK + CHANGE_WORK;
