//! Requests that are not gRPC, on an HTTP/2 connection.

use std::{future::poll_fn, io, rc::Rc, time::Duration};

use bytes::BytesMut;
use futures_util::{StreamExt, stream};
use h2::{Reason, RecvStream, SendStream, server::SendResponse};
use http::{
    HeaderValue, Method, Request, Response,
    header::{CONTENT_LENGTH, HOST},
};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::{task::spawn_local, time::timeout};

use super::{Body, RequestBody, json, route};
use crate::{
    call::{Backlog, Chunk},
    front::connection::Connection,
};

/// A reply goes out this much at a time, which shows whether its client is reading.
const PIECE_BYTES: usize = 64 << 10;
/// A reply that is not read holds memory that others wait for. TCP ends an HTTP/1 connection
/// after as long, but does not see one stream's closed window.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) fn spawn(
    connection: &Rc<Connection>,
    request: Request<RecvStream>,
    respond: SendResponse<Chunk>,
) {
    spawn_local(serve(Rc::clone(connection), request, respond));
}

/// `None` if the client did not stay for the answer. Dropping the stream resets it.
async fn serve(
    connection: Rc<Connection>,
    mut request: Request<RecvStream>,
    mut respond: SendResponse<Chunk>,
) -> Option<()> {
    if let Some(authority) = request.uri().authority() {
        let host = HeaderValue::from_str(authority.as_str()).ok()?;
        request.headers_mut().insert(HOST, host);
    }
    let is_head = request.method() == Method::HEAD;
    let call = json::method_at(request.uri().path());
    let backlogs = &connection.backlogs;
    let shared = call.map_or(&backlogs.replies, |call| backlogs.of(call));
    let routed = async {
        // Calls wait for room by themselves. Pages are made whole, so they take turns.
        let _turn = match call {
            Some(_) => None,
            None => {
                let turn = connection.heavy_reads.acquire().await;
                shared.room().await;
                Some(turn)
            }
        };
        route(&connection, request.map(request_body)).await
    };
    let (mut head, body) = tokio::select! {
        response = routed => response.into_parts(),
        _ = poll_fn(|cx| respond.poll_reset(cx)) => return None,
    };
    if let Some(len) = body.size_hint().exact() {
        head.headers.insert(CONTENT_LENGTH, len.into());
    }
    let response = Response::from_parts(head, ());
    let stream = respond.send_response(response, is_head).ok()?;
    match is_head {
        true => Some(()),
        false => send_body(body, stream, shared).await,
    }
}

fn request_body(mut body: RecvStream) -> RequestBody {
    let data = stream::poll_fn(move |cx| {
        body.poll_data(cx).map(|data| {
            let released = data?.and_then(|data| {
                body.flow_control().release_capacity(data.len())?;
                Ok(data)
            });
            Some(released.map_err(io::Error::other))
        })
    });
    data.boxed_local()
}

async fn send_body(
    mut body: Body,
    mut stream: SendStream<Chunk>,
    shared: &Rc<Backlog>,
) -> Option<()> {
    let own = Backlog::of_one_stream();
    let chunk = |bytes| {
        let backlogs = [&own, shared].map(|backlog| Some(Rc::clone(backlog)));
        Chunk::new(BytesMut::new(), bytes, backlogs)
    };
    loop {
        let frame = tokio::select! {
            frame = body.frame() => frame,
            _ = poll_fn(|cx| stream.poll_reset(cx)) => return None,
        };
        let Some(Ok(frame)) = frame else {
            return stream.send_data(chunk(Default::default()), true).ok();
        };
        let mut data = frame.into_data().unwrap_or_default();
        while !data.is_empty() {
            let piece = data.split_to(data.len().min(PIECE_BYTES));
            stream.send_data(chunk(piece), false).ok()?;
            if timeout(UNREAD_TIMEOUT, own.room()).await.is_err() {
                stream.send_reset(Reason::CANCEL);
                return None;
            }
        }
    }
}
