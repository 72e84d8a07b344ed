//! Uploaders and restores on a paused clock, beside a scripted cluster and bucket.

mod bucket;
mod cluster;
mod dates;
mod faults;
