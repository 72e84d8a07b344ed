//! Asking a node whether it serves.

use tidewater_wire::{
    Code, Method, Status, frame,
    healthpb::{self, health_check_response::ServingStatus},
};

use crate::transport::{Connection, Metadata};

/// Tidewater takes a Check from a client in its line for a readiness to go elsewhere, and may send it
/// away. The first reply to a Watch says the same of the node, and keeps the client's place.
pub(crate) async fn probe(connection: &Connection, will_queue: bool) -> Result<(), Status> {
    let method = if will_queue {
        Method::HealthWatch
    } else {
        Method::HealthCheck
    };
    let request = frame::encode(&healthpb::HealthCheckRequest::default());
    let mut replies = connection.request(method, request, &Metadata::default())?;
    let reply = replies.next::<healthpb::HealthCheckResponse>().await;
    // A Check that is dropped before its status would be reset.
    let reply = match reply {
        Ok(first) if !will_queue => replies.next_raw().await.map(|_| first),
        reply => reply,
    };
    match reply {
        Ok(Some(reply)) if reply.status() == ServingStatus::NotServing => Err(Status::constant(
            Code::Unavailable,
            "the node is catching up or has no leader",
        )),
        Err(status) if status.code == Code::Unavailable && status.retry_after.is_none() => {
            Err(status)
        }
        // Any other answer shows that the node is alive.
        _ => Ok(()),
    }
}
