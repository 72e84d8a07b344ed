//! Tests against real node processes, through the client library and the `tidewater` command.
//!
//! `TIDEWATER_TEST_SERVER=/path/to/etcd` runs the `library` and `commands` tests against etcd.

mod access;
mod admin;
mod audit;
mod calls;
mod certificates;
mod cold_start;
mod commands;
mod continuous_backup;
mod cut_off;
mod damage;
mod discovery;
mod drill;
mod edge;
mod failover;
mod fleet;
mod formats;
mod freeze_guard;
mod gateway;
mod history;
mod jobs;
mod late_requests;
mod library;
mod membership;
mod migration;
mod pipelines;
mod queues;
mod reboots;
mod render;
mod reports;
mod resolver;
mod runbook;
mod serve;
mod service;
mod shortcuts;
mod signals;
mod sites;
mod status;
mod support;
mod surroundings;
mod tenants;
mod tls;
mod top;
mod unruly;
mod web_client;
