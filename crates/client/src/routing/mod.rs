//! Which node a client talks to, when it leaves that node, and when it tries again.

pub(crate) mod answers;
pub(crate) mod attachment;
pub(crate) mod beat;
pub(crate) mod connection;
pub(crate) mod dial;
pub(crate) mod failure;
pub(crate) mod link;
pub(crate) mod login;
pub(crate) mod nodes;
#[doc(hidden)]
pub(crate) mod patience;
pub(crate) mod probe;
pub(crate) mod retry;
pub(crate) mod route;
pub(crate) mod search;
pub(crate) mod sites;
pub(crate) mod trunk;
pub(crate) mod vigil;
