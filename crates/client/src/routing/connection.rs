//! What a client shows of its connection.

use std::fmt;

use tidewater_wire::Status;

use crate::transport::Endpoint;

/// Whether a client has a node to send its calls to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConnectionState {
    /// It has yet to finish its first attempt, which starts with the first call.
    Idle,
    /// It is connected to this node and logged in.
    Connected(Endpoint),
    /// It is not, for this reason. It tries again for as long as anything needs the cluster.
    Disconnected(Status),
}

impl fmt::Display for ConnectionState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Idle => write!(f, "not connected yet"),
            Self::Connected(endpoint) => write!(f, "connected to {endpoint}"),
            Self::Disconnected(cause) => write!(f, "disconnected: {}", cause.message),
        }
    }
}
