//! Runs the calls that edges pass on. Each has a connection of its own, without a socket, so that one
//! edge's clients do not share the limits of one client.

use std::rc::Rc;

use bytes::Buf;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, HeaderName};
use tidewater_wire::Status;
use tokio::task::spawn_local;

use crate::{
    api,
    auth::Credentials,
    backend::{Candidacy, RelayedCall},
    call::{Call, Inbound, MetadataNames, Outbound, Piped, Received},
    front::{
        clients::Clients,
        connection::{Connection, usage::Usage},
        pauses::Arrival,
        scheduling::connection_admission::Start,
        shard::Shard,
    },
};

static METADATA: MetadataNames = MetadataNames {
    token: HeaderName::from_static("token"),
    require_leader: HeaderName::from_static("hasleader"),
    are_gateways: false,
};

pub(super) async fn serve(shard: Rc<Shard>, clients: Rc<Clients>) {
    let mut calls = shard.server.relays.add_shard();
    while let Some(mut call) = calls.recv().await {
        let start = Start::new(Rc::clone(&shard.scheduling), call.address.ip());
        // The edge has admitted its client.
        start.admit_out_of_turn();
        let connection = Rc::new(Connection::new(
            Rc::clone(&shard),
            start,
            Credentials::relayed(&shard.server.config.auth, call.address, call.caller.clone()),
            Usage::new(call.address, &clients.leases),
            Arrival::new(shard.backend().write_clock(), call.age),
            false,
            false,
        ));
        let candidacy = call.candidacy.take();
        spawn_local(async move {
            tokio::select! {
                biased;
                () = call.replies.closed() => {}
                outcome = run(&connection, &call, candidacy) => if let Err(status) = outcome {
                    drop(call.replies.send(Err(status)).await);
                }
            }
            connection.usage.client.is_connected.set(false);
        });
    }
}

async fn run(
    connection: &Rc<Connection>,
    relayed: &RelayedCall,
    candidacy: Option<Box<Candidacy>>,
) -> Result<(), Status> {
    let headers = HeaderMap::new();
    let call = Call::new(Rc::clone(connection), relayed.method, &headers, &METADATA)?;
    call.candidacy.set(candidacy);
    let (outbound, mut piped) = Outbound::pipe(&call, None);
    let request = Received {
        message: relayed.request.clone(),
        grant: None,
    };
    let inbound = Inbound::messages(stream::iter([Ok(request)]).boxed_local());
    spawn_local(api::run(call, inbound, outbound));
    while let Some(next) = piped.recv().await.transpose()? {
        // Only Watch, which is never relayed, has events of its own.
        let Piped::Chunk(mut chunk) = next else {
            continue;
        };
        while chunk.has_remaining() {
            let part = chunk.copy_to_bytes(chunk.chunk().len());
            drop(relayed.replies.send(Ok(part)).await);
        }
    }
    Ok(())
}
