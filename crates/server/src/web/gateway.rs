//! The JSON gateway: each POST under `/v3/` becomes a call to the same handler that gRPC uses.

use std::{rc::Rc, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use futures_util::{StreamExt, stream};
use http::{
    HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode, header::RETRY_AFTER,
};
use http_body_util::StreamBody;
use hyper::body::Frame;
use serde_json::json;
use tidewater_wire::{Code, Method, MethodKind, Status, errors, frame::Deframer};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use super::{Body, JSON, RequestBody, json, objects::Objects, page, whole};
use crate::{
    api,
    call::{Buffered, Call, Chunk, Inbound, MetadataNames, Outbound},
    front::{connection::Connection, workers::Length},
    server::Server,
};

static METADATA: MetadataNames = MetadataNames {
    token: HeaderName::from_static("grpc-metadata-token"),
    require_leader: HeaderName::from_static("grpc-metadata-hasleader"),
    are_gateways: true,
};
const OLDEST_REVISION: HeaderName = HeaderName::from_static("tidewater-oldest-revision");
/// Without it nginx holds a stream's messages back until they fill its buffer.
const PROXY_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");

/// How long a request, or a reply that holds a permit, may pause in the middle of an object.
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
/// Unlike gRPC's, a JSON reply is built whole in memory.
const MAX_REPLY_BYTES: usize = 128 << 20;
/// Anything longer is translated on a worker, where it cannot hold up renewals.
const INLINE_BYTES: usize = 32 << 10;
/// A longer reply draws its length from [`MEDIUM_REPLIES`] before it is gathered, since one event
/// may be owed to thousands of watchers at once.
const SMALL_REPLY_BYTES: usize = 32 << 10;
static MEDIUM_REPLIES: Semaphore = Semaphore::const_new(32 << 20);
/// A longer one takes one of [`LARGE_REPLIES`] instead, so that slow lists hold up no watcher.
const MEDIUM_REPLY_BYTES: usize = 4 << 20;
static LARGE_REPLIES: Semaphore = Semaphore::const_new(4);

const CUT_SHORT: Status =
    Status::constant(Code::InvalidArgument, "bad JSON request: it was cut short");
const TOO_LONG: Status = Status::constant(
    Code::ResourceExhausted,
    "tidewater: the request was carried out, but its reply exceeds the JSON gateway's 128 MiB limit; read in pages or over gRPC",
);

pub(super) async fn respond(
    connection: &Rc<Connection>,
    method: Method,
    request: Request<RequestBody>,
) -> Response<Body> {
    let (head, body) = request.into_parts();
    let call = match Call::new(Rc::clone(connection), method, &head.headers, &METADATA) {
        Ok(call) => call,
        Err(status) => return failure(method, &status),
    };

    // Base64 takes four bytes for three.
    let max_len = call.server().config.limits.max_message_bytes() / 3 * 4;
    let requests = Requests {
        method,
        body,
        objects: Objects::new(max_len),
        buffered: Buffered::on(connection),
        is_first: true,
        server: Arc::clone(call.server()),
    };
    let requests = stream::try_unfold(requests, async |mut requests| {
        Ok(requests.next().await?.map(|request| (request, requests)))
    });
    let (outbound, chunks) = Outbound::pipe(&call);
    api::spawn(call, Inbound::messages(requests.boxed_local()), outbound);

    let mut replies = Replies {
        method,
        chunks,
        deframer: Deframer::new(MAX_REPLY_BYTES),
        server: Arc::clone(&connection.shard.server),
    };
    match replies.next().await {
        Err(status) => failure(method, &status),
        Ok(first) if method.kind() == MethodKind::Unary => {
            whole(page(StatusCode::OK, JSON, first.unwrap_or_default()))
        }
        Ok(first) => {
            // Each message is one HTTP chunk: some clients parse every chunk by itself.
            let rest = stream::unfold(Some(replies), async |replies| {
                let mut replies = replies?;
                match replies.next().await {
                    Ok(reply) => Some((reply?, Some(replies))),
                    Err(status) => Some((error_json(replies.method, &status).into(), None)),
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
    }
}

struct Requests {
    method: Method,
    body: RequestBody,
    objects: Objects,
    buffered: Buffered,
    is_first: bool,
    server: Arc<Server>,
}

impl Requests {
    async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        let is_first = std::mem::take(&mut self.is_first);
        let needs_one = is_first && self.method.kind() != MethodKind::Bidi;
        loop {
            if let Some(object) = self.objects.next_object()? {
                self.buffered.set(0);
                let method = self.method;
                return translate(&self.server, object, move |object| {
                    json::request_from_json(method, &object)
                })
                .await
                .map(Some);
            }
            let data = if self.objects.is_empty() && !needs_one {
                self.body.next().await
            } else {
                tokio::time::timeout(BODY_TIMEOUT, self.body.next())
                    .await
                    .map_err(|_| CUT_SHORT)?
            };
            match data {
                Some(Ok(data)) => {
                    // Base64 is longer than the largest message, which the budget is counted in.
                    self.buffered.add(data.len() / 4 * 3)?;
                    self.objects.push(&data);
                }
                // An empty body is a request with no fields.
                None if self.objects.is_empty() => return Ok(needs_one.then(Bytes::new)),
                None | Some(Err(_)) => return Err(CUT_SHORT),
            }
        }
    }
}

struct Replies {
    method: Method,
    chunks: mpsc::UnboundedReceiver<Result<Chunk, Status>>,
    deframer: Deframer,
    server: Arc<Server>,
}

/// A reply that holds its permit, if it needed one, until the socket has taken it.
struct HeldReply {
    json: Vec<u8>,
    _permit: Option<SemaphorePermit<'static>>,
}

impl AsRef<[u8]> for HeldReply {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl Replies {
    /// The next reply as JSON, or `None` when the call has ended well.
    async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        let mut permit = None;
        let message = loop {
            let len = self.deframer.next_len().map_err(|_| TOO_LONG)?;
            if let Some(len) = len.filter(|&len| len > SMALL_REPLY_BYTES && permit.is_none()) {
                permit = match len {
                    ..=MEDIUM_REPLY_BYTES => MEDIUM_REPLIES.acquire_many(len as u32).await.ok(),
                    _ => LARGE_REPLIES.acquire().await.ok(),
                };
            }
            if let Some(message) = self.deframer.next_message().map_err(|_| TOO_LONG)? {
                break message;
            }
            let next = match permit {
                // The call pauses while other replies on its connection go unread.
                Some(_) => tokio::time::timeout(BODY_TIMEOUT, self.chunks.recv())
                    .await
                    .map_err(|_| errors::TIMED_OUT)?,
                None => self.chunks.recv().await,
            };
            let Some(mut chunk) = next.transpose()? else {
                return Ok(None);
            };
            // Part by part, so that what is shared with other calls is not copied.
            while chunk.has_remaining() {
                self.deframer.push(chunk.copy_to_bytes(chunk.chunk().len()));
            }
        };
        let method = self.method;
        let json = translate(&self.server, message, move |message| {
            reply_json(method, message)
        })
        .await?;
        Ok(Some(Bytes::from_owner(HeldReply {
            json,
            _permit: permit,
        })))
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

fn reply_json(method: Method, message: Bytes) -> Result<Vec<u8>, Status> {
    let (before, after) = match method.kind() {
        MethodKind::Unary => ("", ""),
        _ => ("{\"result\":", "}\n"),
    };
    let mut json = Vec::from(before);
    json::response_to_json(method, message, &mut json)?;
    json.extend(after.as_bytes());
    Ok(json)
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
    if let Some(oldest) = status.oldest_revision {
        headers.insert(OLDEST_REVISION, oldest.0.into());
    }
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
