//! Whole nodes, from the outside.

mod apart;
mod expiry;
mod history;
mod identity;
mod loading;
mod manual;
mod membership;
mod recovery;
mod repair;
mod resuming;
mod salvage;
mod serving;
mod space;
mod support;
mod tls;
