//! The JSON gateway: each POST under `/v3/` becomes a call to the same handler that gRPC uses.

use std::{future::poll_fn, io, rc::Rc, sync::Arc};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{
    HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode,
    header::{CONTENT_LENGTH, RETRY_AFTER},
};
use http_body_util::StreamBody;
use hyper::body::Frame;
use serde_json::json;
use tidewater_wire::{Code, Method, MethodKind, Status};

use super::{Body, JSON, json, objects::Objects, page, replies::Replies, whole, whole_text};
use crate::{
    api,
    call::{Call, Inbound, MetadataNames, Outbound, Received},
    front::connection::{
        Connection,
        request_body::{RequestBody, SHORT_REQUEST},
    },
    resources::read_workers::Length,
    server::Server,
};

static METADATA: MetadataNames = MetadataNames {
    token: HeaderName::from_static("grpc-metadata-token"),
    require_leader: HeaderName::from_static("grpc-metadata-hasleader"),
    are_gateways: true,
};
/// Without it nginx holds a stream's messages back until they fill its buffer.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");

/// Anything longer is translated on a worker, where it cannot hold up renewals.
const INLINE_BYTES: usize = 32 << 10;

const CUT_SHORT: Status =
    Status::constant(Code::InvalidArgument, "bad JSON request: it was cut short");

pub(super) async fn respond(
    connection: &Rc<Connection>,
    method: Method,
    request: Request<RequestBody>,
) -> Response<Body> {
    let (head, body) = request.into_parts();
    connection.usage.client.uses_gateway.set(true);
    let call = match Call::new(Rc::clone(connection), method, &head.headers, &METADATA) {
        Ok(call) => call,
        Err(status) => return failure(method, &status),
    };

    // Base64 takes four bytes for three.
    let max_len = call.max_message_bytes() / 3 * 4;
    let stated_len = head
        .headers
        .get(CONTENT_LENGTH)
        .and_then(|len| len.to_str().ok()?.parse().ok());
    let (outbound, chunks) = Outbound::pipe(&call, body.way());
    let requests = Requests {
        method,
        body,
        objects: Objects::new(max_len),
        longest: stated_len.unwrap_or(max_len).min(max_len),
        is_first: true,
        server: Arc::clone(call.server()),
    };
    let requests = stream::try_unfold(requests, async |mut requests| {
        Ok(requests.next().await?.map(|request| (request, requests)))
    });
    let inbound = Inbound::messages(requests.boxed_local());
    tokio::task::spawn_local(api::run(call, inbound, outbound));

    let mut replies = Replies::new(connection, method, chunks);
    let first = replies.next().await;
    let success = replies.success.clone();
    let mut response: Response<Body> = match first {
        Err(status) => return failure(method, &status),
        Ok(first) if replies.is_unfinished() => {
            // It is too late for a status. The client sees the body break off.
            let rest = stream::try_unfold(replies, async |mut replies| {
                let part = replies.next().await.map_err(io::Error::other)?;
                Ok(part.map(|part| (Frame::data(part), replies)))
            });
            let frames = stream::iter(first.map(|part| Ok(Frame::data(part)))).chain(rest);
            page(StatusCode::OK, JSON, Box::pin(StreamBody::new(frames)))
        }
        Ok(first) if method.kind() == MethodKind::Unary => {
            page(StatusCode::OK, JSON, whole_text(first.unwrap_or_default()))
        }
        Ok(first) => {
            // Each message is one HTTP chunk: some clients parse every chunk by itself.
            let rest = stream::unfold(Some(replies), async |replies| {
                let mut replies = replies?;
                match replies.next().await {
                    Ok(reply) => Some((reply?, Some(replies))),
                    Err(status) => Some((
                        Bytes::from(error_json(replies.method, &status)).into(),
                        None,
                    )),
                }
            });
            let frames = stream::iter(first)
                .chain(rest)
                .map(|reply| Ok(Frame::data(reply)));
            let body = Box::pin(StreamBody::new(frames)) as Body;
            let mut response = page(StatusCode::OK, JSON, body);
            let unbuffered = HeaderValue::from_static("no");
            response.headers_mut().insert(PROXY_BUFFERING, unbuffered);
            response
        }
    };
    add_hints(&success, response.headers_mut());
    (response.headers_mut()).extend(connection.shard.server.generation.header());
    response
}

struct Requests {
    method: Method,
    body: RequestBody,
    objects: Objects,
    /// The most that one object can take.
    longest: usize,
    is_first: bool,
    server: Arc<Server>,
}

impl Requests {
    async fn next(&mut self) -> Result<Option<Received>, Status> {
        let is_first = std::mem::take(&mut self.is_first);
        let needs_one = is_first && self.method.kind() != MethodKind::Bidi;
        loop {
            if let Some(object) = self.objects.next_object()? {
                let (method, grant) = (self.method, self.body.end_message(object.len()));
                let translation = move |object: Bytes| json::request_from_json(method, &object);
                let message = translate(&self.server, object, translation).await?;
                return Ok(Some(Received { message, grant }));
            }
            if self.objects.is_empty() {
                // White space between objects is not the start of one.
                self.body.end_message(0);
            }
            let len = match self.objects.len() {
                ..SHORT_REQUEST => 0,
                _ => self.longest,
            };
            match poll_fn(|cx| self.body.poll_data(cx, len)).await? {
                Some(data) => self.objects.push(&data),
                // An empty body is a request with no fields.
                None if self.objects.is_empty() => return Ok(needs_one.then(Received::default)),
                None => return Err(CUT_SHORT),
            }
        }
    }
}

async fn translate<T: Send + 'static>(
    server: &Server,
    input: Bytes,
    translation: impl FnOnce(Bytes) -> Result<T, Status> + Send + 'static,
) -> Result<T, Status> {
    if input.len() <= INLINE_BYTES {
        return translation(input);
    }
    server
        .workers
        .run(Length::Short, || translation(input))
        .await?
}

fn error_json(method: Method, status: &Status) -> String {
    let (code, message) = (status.code as u8, &status.message);
    match method.kind() {
        // Clients written for etcd 3.4 and 3.5 read `error`.
        MethodKind::Unary => {
            json!({ "code": code, "message": message, "error": message }).to_string()
        }
        _ => format!(
            "{}\n",
            json!({ "error": { "code": code, "message": message } })
        ),
    }
}

fn failure(method: Method, status: &Status) -> Response<Body> {
    let mut response = page(http_status(status.code), JSON, error_json(method, status));
    add_hints(status, response.headers_mut());
    whole(response)
}

fn add_hints(status: &Status, headers: &mut HeaderMap) {
    if let Some(delay) = status.retry_after {
        headers.insert(RETRY_AFTER, (delay.as_secs_f64().ceil() as u64).into());
    }
    status.add_own_hints(headers);
}

fn http_status(code: Code) -> StatusCode {
    match code {
        Code::Ok => StatusCode::OK,
        Code::InvalidArgument | Code::FailedPrecondition | Code::OutOfRange => {
            StatusCode::BAD_REQUEST
        }
        Code::Unauthenticated => StatusCode::UNAUTHORIZED,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Cancelled => StatusCode::REQUEST_TIMEOUT,
        Code::AlreadyExists | Code::Aborted => StatusCode::CONFLICT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unknown | Code::Internal | Code::DataLoss => StatusCode::INTERNAL_SERVER_ERROR,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
    }
}
