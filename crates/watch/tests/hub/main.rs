//! The hub over a real history on an in-memory disk.

mod model;
mod quiet;
mod rig;
mod stories;
