//! Tests against real node processes, through the client library and the `tidewater` command.
//!
//! `TIDEWATER_TEST_SERVER=/path/to/etcd` runs the `library` and `commands` tests against etcd.

mod commands;
mod library;
mod support;
