//! What a client shows of its connection.

use std::fmt;

use tidewater_wire::Status;

use crate::{Client, Result, transport::Endpoint};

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

impl Client {
    /// The state of the connection that this client and its clones share.
    pub fn connection_state(&self) -> ConnectionState {
        self.router.state.borrow().clone()
    }

    /// Waits until the state is no longer `known`, and returns it.
    pub async fn connection_changed_from(&self, known: &ConnectionState) -> ConnectionState {
        let mut state = self.router.state.subscribe();
        let changed = state.wait_for(|state| state != known).await;
        changed.expect("the client holds the sender").clone()
    }

    /// Connects and logs in, through any outage. It fails if the first login is refused.
    pub async fn connected(&self) -> Result<()> {
        self.patient().route().await.map(drop)
    }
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
