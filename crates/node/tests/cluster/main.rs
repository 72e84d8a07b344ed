//! Whole nodes, from the outside.

mod apart;
mod early_stop;
mod expiry;
mod history;
mod identity;
mod loading;
mod manual;
mod membership;
mod old_logs;
mod outgrown;
mod parallel_apply;
mod recovery;
mod repair;
mod resuming;
mod salvage;
mod serving;
mod space;
mod successor;
mod support;
mod tls;
