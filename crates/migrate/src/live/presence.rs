//! Telling from outside whether etcd's members have stopped.
//!
//! This catches a switch that missed one. It proves nothing: a machine that is cut off looks like one that is off.

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_client::{
    Error as ClientError,
    transport::{Endpoint, dial},
};
use tidewater_wire::{Code, Method};
use tokio::time::timeout;

use super::Etcd;

/// Writes are paused meanwhile. It allows for one lost packet.
const LONGEST_LOOK: Duration = Duration::from_millis(1500);

/// What is at a member's URL.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Presence {
    Etcd,
    /// Something keeps a connection open, and gives no answer: a paused etcd, or one whose TLS is refused.
    Unknown,
    /// Nothing, a proxy that leads nowhere, or Tidewater.
    Gone,
}

impl Etcd {
    /// In the order of the endpoints.
    pub(super) async fn presences(&self) -> Vec<Presence> {
        join_all(self.endpoints.iter().map(|it| self.presence(it))).await
    }

    async fn presence(&self, endpoint: &Endpoint) -> Presence {
        let Ok(Ok(idle)) = timeout(LONGEST_LOOK, dial(endpoint, None)).await else {
            return Presence::Gone;
        };
        let asking = self.anonymous.ask::<()>(endpoint, Method::MoveGet, &());
        match timeout(LONGEST_LOOK, asking).await {
            Ok(Err(ClientError::Rejected(status))) if status.code == Code::Unimplemented => {
                Presence::Etcd
            }
            Err(_) | Ok(Err(ClientError::Unavailable(_))) => match idle.try_read(&mut [0]) {
                Ok(1..) => Presence::Unknown,
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => Presence::Unknown,
                Ok(0) | Err(_) => Presence::Gone,
            },
            Ok(_) => Presence::Gone,
        }
    }
}
