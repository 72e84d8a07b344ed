//! Requests that are not gRPC, on an HTTP/2 connection.

use std::{future::poll_fn, rc::Rc};

use bytes::{Buf, BytesMut};
use h2::{Reason, RecvStream, SendStream, server::SendResponse};
use http::{
    HeaderValue, Method, Request, Response,
    header::{CONTENT_LENGTH, HOST},
};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::task::spawn_local;

use super::{Body, json, route};
use crate::{
    call::{Backlog, Chunk},
    front::{
        connection::Connection,
        upload::{RequestBody, Transport},
    },
};

/// A reply goes out this much at a time, which shows whether its client is reading.
const PIECE_BYTES: usize = 64 << 10;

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
        route(
            &connection,
            request.map(|body| RequestBody::new(&connection.uploads, Transport::Http2(body))),
        )
        .await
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

async fn send_body(
    mut body: Body,
    mut stream: SendStream<Chunk>,
    shared: &Rc<Backlog>,
) -> Option<()> {
    let own = shared.of_one_stream();
    let chunk = |bytes| Chunk::new(BytesMut::new(), bytes, &own, Some(shared));
    loop {
        let frame = tokio::select! {
            frame = body.frame() => frame,
            _ = poll_fn(|cx| stream.poll_reset(cx)) => return None,
        };
        let mut text = match frame {
            Some(Ok(frame)) => frame.into_data().unwrap_or_default(),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return None;
            }
            None => return stream.send_data(chunk(Default::default()), true).ok(),
        };
        while text.has_remaining() {
            let piece = text.copy_to_bytes(text.chunk().len().min(PIECE_BYTES));
            stream.send_data(chunk(piece), false).ok()?;
            own.room().await;
        }
    }
}
