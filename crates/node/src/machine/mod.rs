//! A node without its threads, sockets or clock.
//!
//! An [`Enrolment`] finds out who the node is.
//! [`recover`] turns a disk into a [`Store`] and what consensus needs to start. From then on each
//! job is a small struct whose `step` does a bounded piece of work. The runtime gives each a
//! thread; the simulator interleaves the same steps, and cuts the power between any two.
//!
//! | Job | Does | Thread |
//! |---|---|---|
//! | [`Driver`] | polls the consensus core, and keeps the callers who wait for it | consensus |
//! | [`stage`] | adds what consensus wants written to the log | log |
//! | [`Applier`] | applies committed entries, and installs snapshots | apply |
//! | [`Announcer`] | answers those callers, and paces a mass expiry | apply |
//! | [`Trimmer`] | decides how much log to keep | consensus |
//! | [`Checkpointer`] | writes checkpoints, merges runs, fetches snapshots, and scrubs | checkpoint |
//! | [`Loader`] | loads values after a start, and repairs damaged ones | loader |
//! | [`Backfiller`] | fetches history that a snapshot skipped or a disk lost | backfill |
//! | [`Canvasser`] | asks the voters how much history they can afford | canvass |
//! | [`Auditor`] | compares state hashes with the peers | audit |
//! | [`Notary`] | keeps the small files up to date | notary |
//! | [`compaction_due`] | decides how much history to keep | chores |
//! | [`Session`] | answers one peer's calls | one for each caller |

mod announcer;
mod apart;
mod apply;
mod arrival;
mod audit;
mod backfill;
mod ballast;
mod cadence;
mod calls;
mod checkpointer;
mod compaction;
mod description;
mod driver;
mod enrolment;
mod folders;
mod holdings;
mod identity;
mod image;
mod loader;
mod log;
mod manifest;
mod mend;
mod merger;
mod piecing;
mod planted;
mod recovery;
mod runway;
mod salvage;
mod scrub;
mod shelf;
mod stamp;
mod store;
mod waiters;
mod withdrawals;
mod writing;

pub use announcer::{Announcer, Answers};
pub use apart::Notary;
pub use apply::{Applied, Applier, MEMBERS_CHANGED, Outcome};
pub use audit::Auditor;
pub use backfill::Backfiller;
pub use calls::{Call, Peers, Request, Response, Session, describe};
pub use checkpointer::{Checkpointer, Progress};
pub use compaction::{Canvasser, Compaction, compaction_due};
pub use description::{Description, Stage};
pub use driver::{Board, Driver, Effect};
pub use enrolment::{Enrolled, Enrolment, Heard, Step};
pub use holdings::Holdings;
pub(crate) use identity::FILE as IDENTITY_FILE;
pub use identity::Identity;
pub use image::{Image, Point};
pub use loader::Loader;
pub use log::{Trimmer, stage};
pub use mend::{Mender, Mending};
pub use planted::planted_renewal;
pub(crate) use recovery::{CHECKPOINT_FOLDER, HISTORY_FOLDER};
pub use recovery::{Disks, Recovery, Unloaded, recover, recover_log_first};
pub use salvage::{Salvaged, salvage, salvage_what_is_intact};
pub use store::{Store, Tuning};
pub use writing::Draft;
