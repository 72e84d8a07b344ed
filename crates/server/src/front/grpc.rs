//! Drives one HTTP/2 connection, and turns its requests into calls or hands them to `web`.

use std::{
    future::poll_fn,
    rc::Rc,
    task::{Poll, ready},
};

use h2::{RecvStream, server::SendResponse};
use http::{HeaderMap, HeaderName, Request, header::CONTENT_TYPE};
use tidewater_wire::{Code, Method, Status};

use super::{
    connection::{Connection, HANDSHAKE_TIMEOUT, MAX_STREAMS, Order},
    socket::{Cork, Socket},
    upload::STREAM_WINDOW,
};
use crate::{
    api,
    call::{self, Call, Chunk, Inbound, MetadataNames, Outbound, Running},
    web,
};

static METADATA: MetadataNames = MetadataNames {
    token: HeaderName::from_static("token"),
    require_leader: HeaderName::from_static("hasleader"),
    are_gateways: false,
};

/// Frames for calls that have already been refused or ended, over a connection's whole life. At
/// h2's default of 1,024, an overload would close the connections of well-behaved clients.
const MAX_LATE_FRAMES: usize = 65_536;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// h2 hangs up on a client whose unread small frames cost more than this. A window full of
/// renewals must fit.
const SMALL_FRAME_BUDGET: usize = 16 << 20;

pub(super) async fn serve(connection: &Rc<Connection>, socket: Socket) {
    let cork = Cork::new(socket);

    let mut offered = connection.uploads.connection_window();
    let max_streams = connection.max_streams();
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(max_streams)
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .max_local_error_reset_streams(Some(MAX_LATE_FRAMES))
        .max_header_list_size(MAX_HEADER_BYTES)
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(offered)
        .data_frame_budget(SMALL_FRAME_BUDGET)
        .handshake::<_, Chunk>(cork.clone());
    let Ok(Ok(mut h2)) = Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)).await else {
        return;
    };
    let mut pings = h2.ping_pong().expect("the first and only ping handle");
    let mut calls = Running::default();
    let driver = poll_fn(|cx| {
        match connection.poll_order(cx) {
            Poll::Ready(Order::Ping) => {
                // Any byte shows that the client is alive, so the last answer is only cleared
                // away. If it has not come, that ping serves again.
                let _ = pings.poll_pong(cx);
                let _ = pings.send_ping(h2::Ping::opaque());
            }
            Poll::Ready(Order::WindDown) => h2.graceful_shutdown(),
            Poll::Ready(Order::Close) => return Poll::Ready(()),
            Poll::Pending => {}
        }
        connection.begin_turn();
        calls.begin_turn();
        calls.run();
        while let Poll::Ready(accepted) = h2.poll_accept(cx) {
            match accepted {
                Some(Ok((request, respond))) if is_grpc(request.headers()) => {
                    start_call(connection, &mut calls, request, respond);
                }
                Some(Ok((request, respond))) => web::http2::spawn(connection, request, respond),
                Some(Err(_)) | None => return Poll::Ready(()),
            }
        }
        calls.end_turn(cx);
        connection.uploads.register(cx);
        let wanted = connection.uploads.connection_window();
        if wanted != offered {
            h2.set_target_window_size(wanted);
            offered = wanted;
        }
        match ready!(cork.poll_uncork(cx)) {
            Ok(()) => Poll::Pending,
            Err(_) => Poll::Ready(()),
        }
    });
    tokio::task::unconstrained(driver).await;
    drop(h2);
    calls.finish();
}

/// gRPC says 200 whatever the outcome, which any other client would take for success.
fn is_grpc(headers: &HeaderMap) -> bool {
    let rest = headers
        .get(CONTENT_TYPE)
        .and_then(|kind| kind.as_bytes().strip_prefix(b"application/grpc"));
    matches!(rest, Some([] | [b'+' | b';', ..]))
}

fn start_call(
    connection: &Rc<Connection>,
    calls: &mut Running,
    request: Request<RecvStream>,
    respond: SendResponse<Chunk>,
) {
    let (head, body) = request.into_parts();
    let Some(method) = Method::from_path(head.uri.path()) else {
        let message = format!("unknown method {}", head.uri.path());
        return call::reject(respond, &Status::new(Code::Unimplemented, message));
    };
    let call = match Call::new(Rc::clone(connection), method, &head.headers, &METADATA) {
        Ok(call) => call,
        Err(status) => return call::reject(respond, &status),
    };
    let outbound = Outbound::grpc(&call, respond);
    calls.start(api::run(call, Inbound::grpc(connection, body), outbound));
}
