//! Writes configuration files from templates and the store's keys.
//!
//! ```text
//! templates -> functions -> services -> snapshot (reads at one revision)
//!     |                                     |
//!     v                                     v
//!  install (check, rename, reload)       changes (watches what was read)
//! ```
//!
//! A template reads the store as it runs, so one key may name another. Every read of one rendering
//! is at the same revision, so a file never shows half of a transaction.

mod changes;
mod contact;
mod functions;
mod install;
mod services;
mod shell;
mod snapshot;
mod templates;
mod undefined;

pub use changes::{Changes, Settle};
pub use install::Installer;
pub use templates::{Rendered, Renderer, Rendering, Target};
