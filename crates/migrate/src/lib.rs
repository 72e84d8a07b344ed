//! Making a data folder from a file: an etcd snapshot ([`import`]) or a backup ([`restore`]). And the way
//! back: an etcd snapshot from a cluster ([`export_cluster`]) or a backup ([`export_backup`]).
//! An import can also go on [following](live) its etcd.
//!
//! Each member of the new cluster makes its folder by itself, on the same file. They must end up with
//! the same state without talking, so nothing here draws a random number, and only a lone member
//! uses its own clock. Whatever shapes the state also goes into the cluster's id, so members that
//! were given different files or options refuse each other instead of diverging.

mod bolt;
mod buckets;
mod epoch;
mod error;
mod export;
mod import;
pub mod live;
mod new_file;
mod progress;
mod replay;
mod restore;
mod sessions;
mod source;

use std::time::Duration;

use aws_lc_rs::digest::{Context, SHA256};
use tidewater_node::Founding;
use tidewater_state::{Builder, State};
use tidewater_wire::{ClusterId, Revision};

pub use error::Error;
pub use export::{ExportOptions, Exported, Target, export_backup, export_cluster};
pub use import::{ImportOptions, import};
pub use new_file::NewFile;
use progress::Meter;
pub use progress::{Progress, Stage};
pub use restore::{RestoreOptions, Verified, restore, restore_contents, verify, verify_contents};
pub use source::{StreamCheck, check_download};
pub use tidewater_state::Inheritance;

/// Part of the cluster's id. Change it whenever one file and the same options give another state,
/// so that members which different builds made refuse each other.
const METHOD: &[u8] = b"5";

/// What a new data folder holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founded {
    pub cluster: ClusterId,
    pub contents: Contents,
    /// The oldest revision that can be read or watched from.
    pub oldest_revision: Revision,
    /// How long the cluster will run before it grants a lease or a lock.
    pub grants_held: Duration,
}

/// A state in a few numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contents {
    pub revision: Revision,
    pub keys: usize,
    pub bytes: u64,
    pub leases: usize,
    pub auth_enabled: bool,
}

impl Contents {
    fn of(state: &State) -> Self {
        Self {
            revision: state.revision(),
            keys: state.key_count(),
            bytes: state.live_bytes(),
            leases: state.lease_count(),
            auth_enabled: state.auth().enabled(),
        }
    }
}

/// The last step of both an import and a restore.
fn write_state(founding: Founding, builder: Builder, progress: Progress) -> Result<Founded, Error> {
    let cluster = founding.cluster();
    let state = builder.finish();
    let founded = Founded {
        cluster,
        contents: Contents::of(&state),
        oldest_revision: state.compact_revision().max(Revision(1)),
        grants_held: state.grants_held(),
    };
    let mut meter = Meter::new(progress, Stage::Writing, state.live_bytes());
    founding.finish(state, |bytes| meter.advance(bytes))?;
    Ok(founded)
}

/// A number that every member computes alike, and that says nothing about one for another `purpose`.
fn derive_number<'a>(purpose: &str, inputs: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    let mut context = Context::new(&SHA256);
    context.update(purpose.as_bytes());
    inputs.into_iter().for_each(|input| context.update(input));
    let digest = context.finish();
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
