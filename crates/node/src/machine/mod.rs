//! A node without its threads, sockets or clock.
//!
//! [`Startup`] turns a disk into a [`Store`] and what consensus needs to start. From then on each
//! job is a small struct whose `step` does a bounded piece of work. The runtime gives each a
//! thread; the simulator interleaves the same steps, and cuts the power between any two.
//!
//! | Job | Does | Thread |
//! |---|---|---|
//! | [`Driver`] | polls the consensus core, and keeps the callers who wait for it | consensus |
//! | [`WriteAdmission`] | refuses puts for a full disk, and fills in the quota | the proposer's |
//! | [`stage`] | adds what consensus wants written to the log | log |
//! | [`Applier`] | applies committed entries, and installs snapshots | apply |
//! | [`ApplyNotifier`] | answers those callers, and paces a mass expiry | apply |
//! | [`Trimmer`] | decides how much log to keep | consensus |
//! | [`Checkpointer`] | writes checkpoints, merges runs, fetches snapshots, and scrubs | checkpoint |
//! | [`Loader`] | loads values after a start, and repairs damaged ones | loader |
//! | [`Backfiller`] | fetches history that a snapshot skipped or a disk lost | backfill |
//! | [`RetentionPoller`] | asks the voters how much history they can afford | canvass |
//! | [`Auditor`] | compares state hashes with the peers | audit |
//! | [`Notary`] | keeps the small files up to date | notary |
//! | [`compaction_due`] | decides how much history to keep | chores |
//! | [`PeerSession`] | answers one peer's calls | one for each caller |

pub(crate) mod apply;
pub(crate) mod boot;
pub(crate) mod checkpoint;
pub(crate) mod commit;
pub(crate) mod disk;
pub(crate) mod history;
mod log_export;
pub(crate) mod membership;
pub(crate) mod protocol;
pub(crate) mod session;
pub(crate) mod space;
pub(crate) mod store;
pub mod takeover;
pub(crate) mod tuning;

pub use apply::applied_state::AppliedState;
pub use apply::applier::{Applied, Applier, MEMBERS_CHANGED, Outcome};
pub use apply::audit::Auditor;
pub use apply::notifier::{Answers, ApplyNotifier};
pub use apply::planted::planted_renewal;
pub use boot::enrolment::{Enrolled, Enrolment, Heard, Step, init::init};
pub use boot::launch::{Launched, RunOptions};
pub use boot::log_repair::{LogRepair, RepairProgress};
pub use boot::notary::Notary;
pub use boot::recovery::{Recovery, Unloaded, recover};
pub use boot::salvage::{Salvaged, salvage, salvage_what_is_intact};
pub use boot::startup::{LoadOutcome, StartStep, Startup};
pub use checkpoint::checkpointer::{Checkpointer, Progress};
pub use checkpoint::image::{Image, Point};
pub use checkpoint::loader::Loader;
pub use checkpoint::writer::Draft;
pub use commit::admission::{RefusedCommands, WriteAdmission};
pub use commit::driver::{ApplyWait, Driver, Effect};
pub use commit::log::{Trimmer, stage};
pub use commit::orphans::{Circumstances, due as withdrawals_due};
pub use disk::folders::Disks;
pub(crate) use disk::folders::{CHECKPOINT_FOLDER, HISTORY_FOLDER};
pub(crate) use disk::identity::FILE as IDENTITY_FILE;
pub use disk::identity::Identity;
pub use history::backfill::Backfiller;
pub use history::compaction::{Compaction, RetentionPoller, compaction_due};
pub use history::holdings::Holdings;
pub use log_export::{ExportEnd, LOG_BEHIND, LOG_DISCONTINUED, replay_exported};
pub use membership::history_check::HistoryCheck;
pub use membership::url_check::{UrlCheck, UrlProbe};
pub use membership::view::ClusterView;
pub use protocol::calls::{Call, Peers, Request, Response, describe};
pub use protocol::description::{Description, Stage};
pub use session::PeerSession;
pub use space::full_disks::FullDiskNotice;
pub use store::Store;
pub use tuning::Tuning;
