//! The calls about one node's clients: listing them, and ending their connections.

use std::{sync::Arc, time::Duration};

use tidewater_wire::{
    Code, Revision, Status,
    operatorpb::{
        ClientsRequest, ClientsResponse, HabitsResponse, KickRequest, KickResponse,
        LeaseHoldersRequest, WatchedRange,
    },
};
use tokio::sync::Semaphore;

use super::age_seconds;
use crate::{
    call::{Answer, Call},
    front::clients::{Census, Filter, ask_all},
    resources::read_workers::Length,
};

const MAX_PERIOD: Duration = Duration::from_secs(60);
/// Each holds a row for every client, so further ones wait.
static CENSUSES: Semaphore = Semaphore::const_new(8);

const TOO_LONG: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: clients are measured for at most a minute",
);
const NOBODY_NAMED: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: name a user or an address to kick",
);

pub(super) async fn list(call: &Call, request: ClientsRequest) -> Result<Answer, Status> {
    call.require_root(true).await?;
    let filter = Filter::new(request.filter)?;
    let period = Duration::from_millis(request.period_ms.into());
    if period > MAX_PERIOD {
        return Err(TOO_LONG);
    }
    let _turn = CENSUSES.acquire().await;
    let shards = ask_all(move |clients| {
        let filter = filter.clone();
        async move { clients.census(filter, request.by_connection, period).await }
    });
    answer(call, shards.await?).await
}

pub(super) async fn holders(call: &Call, request: LeaseHoldersRequest) -> Result<Answer, Status> {
    call.require_root(true).await?;
    let _turn = CENSUSES.acquire().await;
    let leases: Arc<[i64]> = request.leases.into();
    let shards = ask_all(move |clients| {
        let leases = Arc::clone(&leases);
        async move { clients.holders(&leases).await }
    });
    answer(call, shards.await?).await
}

pub(super) async fn habits(call: &Call) -> Result<Answer, Status> {
    call.require_root(true).await?;
    let _turn = CENSUSES.acquire().await;
    let mut all = HabitsResponse {
        header: call.current_header(),
        ..Default::default()
    };
    for shard in ask_all(|clients| async move { clients.habits().await }).await? {
        all.absorb(shard);
    }
    let sample = WatchedRange::sample(all.ranges.iter().map(|it| (it, it.watches)));
    all.ranges = Vec::from_iter(sample.map(|(range, watches)| WatchedRange {
        watches,
        ..range.clone()
    }));
    Ok(all.into())
}

async fn answer(call: &Call, shards: Vec<Census>) -> Result<Answer, Status> {
    let (header, backend) = (call.current_header(), Arc::clone(&call.server().backend));
    let reply = move || {
        let (mut clients, is_partial) = Census::total(shards);
        let state = backend.state().clone();
        for client in &mut clients {
            let owed = client.oldest_owed_revision;
            client.lag_seconds = owed.and_then(|owed| age_seconds(&state, Revision(owed)));
        }
        Answer::from(ClientsResponse {
            header,
            clients,
            is_partial,
        })
    };
    call.server().workers.run(Length::Short, reply).await
}

pub(super) async fn kick(call: &Call, request: KickRequest) -> Result<Answer, Status> {
    call.require_root(true).await?;
    let (filter, own) = (
        Filter::new(request.filter)?,
        call.connection.credentials.address,
    );
    if filter == Filter::default() {
        return Err(NOBODY_NAMED);
    }
    let kicked = ask_all(move |clients| {
        let filter = filter.clone();
        async move { clients.kick(&filter, own).await }
    });
    let response = KickResponse {
        connections: kicked.await?.into_iter().sum(),
        header: call.current_header(),
    };
    Ok(response.into())
}
