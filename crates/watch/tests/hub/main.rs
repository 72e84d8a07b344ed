//! The hub over a real history on an in-memory disk.

mod model;
mod quiet;
mod quiet_model;
mod rig;
mod stories;
