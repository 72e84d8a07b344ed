//! Who is on a connection, as the operator's calls name them.

use std::{
    cell::{Cell, RefCell},
    net::SocketAddr,
    sync::Arc,
};

/// What stays known of a connection for as long as a lease of its own lives.
pub(crate) struct Client {
    pub address: SocketAddr,
    /// Those who have called on it, in order of name.
    pub users: RefCell<Arc<[Arc<str>]>>,
    pub is_connected: Cell<bool>,
    /// Whether this node has told it to renew elsewhere, so that its leaving is no sign of death.
    pub was_moved: Cell<bool>,
    /// Whether any call has come through the JSON gateway.
    pub uses_gateway: Cell<bool>,
}
