//! Requests that are not gRPC, on an HTTP/2 connection.

use std::{future::poll_fn, pin::pin, rc::Rc};

use bytes::{Buf, BytesMut};
use http::{
    HeaderValue, Method, Request, StatusCode, Uri,
    header::{CONTENT_LENGTH, HOST},
};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tidewater_http2::{Accepted, End, ErrorCode, ResponseStream};
use tokio::task::spawn_local;

use super::{Body, json, route};
use crate::front::connection::{
    Connection,
    request_body::{RequestBody, Transport},
    send_backlog::{Backlog, Chunk},
};

/// A reply goes out this much at a time, which shows whether its client is reading.
const PIECE_BYTES: usize = 64 << 10;

pub(crate) fn spawn(connection: &Rc<Connection>, accepted: Accepted<Chunk>) {
    let Accepted {
        request: head,
        body,
        response,
    } = accepted;
    let host = head.authority().map(HeaderValue::from_str).transpose();
    let (Ok(uri), Ok(host)) = (head.path().parse::<Uri>(), host) else {
        return response.send_only_head(StatusCode::BAD_REQUEST, &Default::default());
    };
    let mut request = Request::new(RequestBody::new(
        &connection.uploads,
        Transport::Http2(body),
    ));
    *request.method_mut() = head.method.clone();
    *request.uri_mut() = uri;
    *request.headers_mut() = head.headers.clone();
    if let Some(host) = host {
        request.headers_mut().insert(HOST, host);
    }
    spawn_local(serve(Rc::clone(connection), request, response));
}

async fn serve(
    connection: Rc<Connection>,
    request: Request<RequestBody>,
    stream: ResponseStream<Chunk>,
) {
    let is_head = request.method() == Method::HEAD;
    let call = json::method_at(request.uri().path());
    let backlogs = &connection.backlogs;
    let shared = call.map_or(&backlogs.replies, |call| backlogs.of(call));
    let routed = async {
        // Calls wait for room by themselves. Pages are made whole, so they take turns.
        let _turn = match call {
            Some(_) => None,
            None => {
                let turn = pin!(async {
                    let turn = connection.heavy_reads.acquire().await;
                    shared.room().await;
                    Ok(turn)
                });
                Some(connection.intake.wait(turn).await.ok()?)
            }
        };
        Some(route(&connection, request).await)
    };
    let (mut head, body) = tokio::select! {
        response = routed => match response {
            Some(response) => response.into_parts(),
            None => return stream.send_only_head(StatusCode::SERVICE_UNAVAILABLE, &Default::default()),
        },
        () = poll_fn(|cx| stream.poll_reset(cx)) => return,
    };
    if let Some(len) = body.size_hint().exact() {
        head.headers.insert(CONTENT_LENGTH, len.into());
    }
    if is_head {
        return stream.send_only_head(head.status, &head.headers);
    }
    stream.send_head(head.status, &head.headers);
    send_body(body, stream, shared).await;
}

async fn send_body(mut body: Body, stream: ResponseStream<Chunk>, shared: &Rc<Backlog>) {
    let own = shared.of_one_stream();
    let chunk = |bytes| Chunk::new(BytesMut::new(), bytes, &own, Some(shared));
    loop {
        let frame = tokio::select! {
            biased;
            () = poll_fn(|cx| stream.poll_reset(cx)) => return,
            frame = body.frame() => frame,
        };
        let mut text = match frame {
            Some(Ok(frame)) => frame.into_data().unwrap_or_default(),
            Some(Err(_)) => return stream.reset(ErrorCode::Internal),
            None => return stream.finish(End::Plain),
        };
        while text.has_remaining() {
            let piece = text.copy_to_bytes(text.chunk().len().min(PIECE_BYTES));
            if !stream.write(&[&piece]) {
                chunk(piece).send_on(&stream);
            }
            own.room().await;
        }
    }
}
