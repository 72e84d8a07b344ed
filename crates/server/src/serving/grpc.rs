//! Drives one HTTP/2 connection, and turns its requests into calls or hands them to `web`.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, ready},
    time::Instant,
};

use futures_util::FutureExt;
use http::{HeaderMap, HeaderName, header::CONTENT_TYPE};
use tidewater_http2::{Accepted, Limits};
use tidewater_wire::{Code, Method, Status};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::unconstrained,
};

use crate::{
    api,
    call::{self, Call, Inbound, MetadataNames, Outbound, Running},
    front::connection::{
        Connection, HANDSHAKE_TIMEOUT, Order,
        http2_session::{Http2, Link},
        read_backpressure::CONNECTION_WINDOW,
        request_body::SHORT_REQUEST,
        send_backlog::Chunk,
        socket::Socket,
    },
    web,
};

static METADATA: MetadataNames = MetadataNames {
    token: HeaderName::from_static("token"),
    require_leader: HeaderName::from_static("hasleader"),
    are_gateways: false,
};

/// One read takes at most this much, or what a connection may have in a turn if that is less.
const READ_BYTES: usize = 32 << 10;

thread_local! {
    /// Every read is taken apart at once, so one buffer serves the thread.
    static INPUT: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

#[derive(PartialEq, Eq)]
enum Ending {
    /// Every reply has been handed to the kernel.
    Parted,
    Broken,
}

pub(super) async fn serve(connection: &Rc<Connection>, socket: Socket) {
    let http2 = Http2::new(Limits {
        streams: connection.max_streams(),
        stream_window: SHORT_REQUEST as u32,
        connection_window: CONNECTION_WINDOW,
    });
    if let Some(header) = connection.shard.server.generation.header() {
        http2.add_to_grpc_heads(header);
    }
    let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
    let link = Link::new(connection, http2, socket, waker);
    let (mut calls, mut patience) = (Running::default(), None);
    let ending = unconstrained(poll_fn(|cx| {
        if let Poll::Ready(ending) = poll_turn(connection, &link, &mut calls, cx) {
            return Poll::Ready(ending);
        }
        if link.http2.has_begun() {
            patience = None;
            return Poll::Pending;
        }
        let timer = || Box::pin(tokio::time::sleep(HANDSHAKE_TIMEOUT));
        patience
            .get_or_insert_with(timer)
            .poll_unpin(cx)
            .map(|()| Ending::Broken)
    }))
    .await;
    if ending == Ending::Parted {
        let discard = |cx: &mut Context<'_>| link.socket.borrow_mut().poll_discard(cx);
        Box::pin(connection.part(discard)).await;
    }
    drop(link);
    calls.finish();
}

/// Reads, runs the calls that can go on, and writes. Ready when the connection has ended.
fn poll_turn(
    connection: &Rc<Connection>,
    link: &Link,
    calls: &mut Running,
    cx: &mut Context<'_>,
) -> Poll<Ending> {
    let (http2, now) = (&link.http2, Instant::now());
    match connection.poll_order(cx) {
        Poll::Ready(Order::Ping) => http2.ping(),
        Poll::Ready(Order::WindDown) => http2.wind_down(),
        Poll::Ready(Order::Close) => return Poll::Ready(Ending::Broken),
        Poll::Pending => {}
    }
    link.begin_turn(cx);
    calls.begin_turn();
    let has_ended = link.has_failed() || poll_input(connection, link, calls, now, cx).is_ready();
    let was_sated = !http2.wants_input();
    calls.run();
    if http2.owed_bytes() > 0 {
        connection.release_events();
        calls.run();
    }
    let sent = link.end_turn(now, cx);
    calls.end_turn(cx);
    if has_ended || link.has_failed() {
        return Poll::Ready(Ending::Broken);
    }
    if was_sated && http2.wants_input() {
        cx.waker().wake_by_ref();
    }
    match sent.is_ready() && http2.has_parted() {
        true => Pin::new(&mut *link.socket.borrow_mut())
            .poll_shutdown(cx)
            .map(|_| Ending::Parted),
        false => Poll::Pending,
    }
}

/// Reads for one turn, and starts what has come. Ready if the client has hung up or broken the protocol.
fn poll_input(
    connection: &Rc<Connection>,
    link: &Link,
    calls: &mut Running,
    now: Instant,
    cx: &mut Context<'_>,
) -> Poll<()> {
    connection.begin_turn();
    let most = connection.intake.turn_bytes().min(READ_BYTES);
    loop {
        while let Some(accepted) = link.http2.accept() {
            match is_grpc(&accepted.request.headers) {
                true => start_call(connection, calls, accepted),
                false => web::http2::spawn(connection, accepted),
            }
        }
        if !link.http2.wants_input() {
            return Poll::Pending;
        }
        let is_sound = ready!(INPUT.with_borrow_mut(|input| {
            let mut input = ReadBuf::new(&mut input[..most]);
            let read = ready!(Pin::new(&mut *link.socket.borrow_mut()).poll_read(cx, &mut input));
            let receive = || {
                (link.http2.receive(input.filled(), now))
                    .inspect_err(|code| tracing::debug!(?code, "a client broke HTTP/2's rules"))
            };
            Poll::Ready(read.is_ok() && !input.filled().is_empty() && receive().is_ok())
        }));
        if !is_sound {
            return Poll::Ready(());
        }
    }
}

/// gRPC says 200 whatever the outcome, which any other client would take for success.
fn is_grpc(headers: &HeaderMap) -> bool {
    let rest = headers
        .get(CONTENT_TYPE)
        .and_then(|kind| kind.as_bytes().strip_prefix(b"application/grpc"));
    matches!(rest, Some([] | [b'+' | b';', ..]))
}

fn start_call(connection: &Rc<Connection>, calls: &mut Running, accepted: Accepted<Chunk>) {
    let Accepted {
        request,
        body,
        response,
    } = accepted;
    let Some(method) = Method::from_path(request.path()) else {
        let message = format!("unknown method {}", request.path());
        return call::finish(&response, &Status::new(Code::Unimplemented, message));
    };
    let call = match Call::new(Rc::clone(connection), method, &request.headers, &METADATA) {
        Ok(call) => call,
        Err(status) => return call::finish(&response, &status),
    };
    let outbound = Outbound::grpc(&call, response);
    let inbound = Inbound::grpc(&call, body);
    calls.start(api::run(call, inbound, outbound));
}
