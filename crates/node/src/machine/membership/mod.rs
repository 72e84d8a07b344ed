//! What this node knows of its cluster's members, and its checks before it proposes to change them.

pub(crate) mod history_check;
pub(crate) mod strangers;
pub(crate) mod undialled;
pub(crate) mod url_check;
pub(crate) mod view;
