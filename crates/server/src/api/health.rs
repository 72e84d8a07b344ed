//! The standard gRPC health service. The only service name that it knows is the empty one.

use tidewater_wire::{
    Code, Status,
    healthpb::{HealthCheckRequest, HealthCheckResponse, health_check_response::ServingStatus},
};

use crate::{
    call::{Answer, Call, Outbound},
    front::shard::Service,
};

pub(super) fn check(call: &Call, request: &HealthCheckRequest) -> Result<Answer, Status> {
    if !request.service.is_empty() {
        return Err(Status::constant(Code::NotFound, "unknown service"));
    }
    Ok(describe(call.shard().service()).into())
}

pub(super) async fn watch(
    call: &Call,
    request: HealthCheckRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    if !request.service.is_empty() {
        outbound
            .send(HealthCheckResponse {
                status: ServingStatus::ServiceUnknown.into(),
            })
            .await?;
        return std::future::pending().await;
    }
    loop {
        let told = call.shard().service();
        outbound.send(describe(told)).await?;
        call.shard()
            .service_becomes(|service| service != told)
            .await;
    }
}

fn describe(service: Service) -> HealthCheckResponse {
    let status = match service {
        Service::Open => ServingStatus::Serving,
        Service::NotCurrent | Service::Stopping => ServingStatus::NotServing,
    };
    HealthCheckResponse {
        status: status.into(),
    }
}
