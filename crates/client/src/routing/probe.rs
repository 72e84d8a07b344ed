//! Asking a node whether it is alive, and whether it serves.
//!
//! Neither is a health Check, which a node may take for an offer to be sent elsewhere.

use tidewater_wire::{
    Code, Method, Status, frame,
    healthpb::{self, health_check_response::ServingStatus},
};

use crate::transport::{Connection, Metadata, Receiver};

pub(crate) const UNFIT: Status = Status::constant(
    Code::Unavailable,
    "the node is catching up or has no leader",
);

/// Any byte answers it, so it does not matter whether the node knows the method.
pub(crate) fn probe(connection: &Connection) -> Result<Receiver, Status> {
    connection.request_at("/grpc.health.v1.Health/List", &Metadata::of_library())
}

/// Waits until the node serves, and tells if it does not yet.
pub(crate) async fn until_serving(
    connection: &Connection,
    on_unfit: impl Fn(),
) -> Result<(), Status> {
    let request = frame::encode(&healthpb::HealthCheckRequest::default());
    let mut replies = connection.request(Method::HealthWatch, request, &Metadata::of_library())?;
    let mut is_unfit = false;
    loop {
        match replies.next::<healthpb::HealthCheckResponse>().await {
            Ok(Some(reply)) if reply.status() == ServingStatus::NotServing => is_unfit = true,
            Ok(None) | Err(_) if is_unfit => return Err(UNFIT),
            Err(status) if status.code == Code::Unavailable && status.retry_after.is_none() => {
                return Err(status);
            }
            // Any other answer shows that the node is alive.
            _ => return Ok(()),
        }
        on_unfit();
    }
}
