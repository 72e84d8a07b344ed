//! Serves the API over HTTP/1.1.

use std::{convert::Infallible, net::IpAddr, sync::Arc, time::Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Method, Response, StatusCode,
    body::Incoming,
    header,
    http::{request::Parts, uri::Authority},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::{
    Request,
    api::{Reply, respond, should_wait},
};
use crate::{
    directory::Directory,
    listen::{CLIENT_TIMEOUT, Stream},
};

const MAX_HEAD_BYTES: usize = 16 << 10;
/// The most that large answers may take while their clients read them. Further large answers get
/// 503. Prometheus's list of 40,000 instances takes about 9 MiB.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// An answer up to this size is always sent. The limit on connections bounds their total.
const SMALL_BODY_BYTES: usize = 16 << 10;

pub struct Server {
    directory: Arc<Directory>,
    /// Whether listening on loopback is all that keeps strangers out.
    is_local_only: bool,
    unsent_bytes: Arc<Semaphore>,
}

/// A body that counts towards [`MAX_UNSENT_BYTES`] until it is dropped.
struct CountedBody {
    bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for CountedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Server {
    pub fn new(directory: Arc<Directory>, is_local_only: bool) -> Self {
        Self {
            directory,
            is_local_only,
            unsent_bytes: Arc::new(Semaphore::new(MAX_UNSENT_BYTES)),
        }
    }

    pub async fn serve(self: Arc<Self>, stream: Box<dyn Stream>) -> hyper::Result<()> {
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let (server, (head, _)) = (Arc::clone(&self), request.into_parts());
            async move { Ok::<_, Infallible>(server.response_for(server.reply_to(&head).await)) }
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .await
    }

    async fn reply_to(&self, head: &Parts) -> Reply {
        if self.is_local_only && !has_local_host(head) {
            return Reply::error(
                StatusCode::FORBIDDEN,
                "the Host header must be localhost or an IP address",
            );
        }
        if !matches!(head.method, Method::GET | Method::HEAD) {
            return Reply::error(StatusCode::METHOD_NOT_ALLOWED, "the resolver is read-only");
        }
        let request = match Request::parse(head.uri.path(), head.uri.query().unwrap_or("")) {
            Ok(request) => request,
            Err(refusal) => return refusal,
        };
        if !request.wait.is_zero() {
            let mut changes = self.directory.subscribe();
            let news =
                changes.wait_for(|()| !should_wait(&self.directory, &request, Instant::now()));
            let _ = timeout(request.wait, news).await;
        }
        respond(&self.directory, &request, Instant::now())
    }

    fn response_for(&self, reply: Reply) -> Response<Full<Bytes>> {
        let counted = match reply.body.len() {
            ..=SMALL_BODY_BYTES => 0,
            length => length.min(MAX_UNSENT_BYTES) as u32,
        };
        let Ok(permit) = Arc::clone(&self.unsent_bytes).try_acquire_many_owned(counted) else {
            let message = "too many large answers are being sent; try again";
            return self.response_for(Reply::error(StatusCode::SERVICE_UNAVAILABLE, message));
        };
        let mut response = Response::builder()
            .status(reply.status)
            .header(header::ALLOW, "GET, HEAD")
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
        if let Some(freshness) = reply.freshness {
            response = response
                .header("tidewater-age", freshness.age.as_secs())
                .header("tidewater-stale", freshness.is_stale.to_string());
        }
        let body = Bytes::from_owner(CountedBody {
            bytes: reply.body,
            _permit: permit,
        });
        response
            .body(body.into())
            .expect("no header has a client's text")
    }
}

/// A web page can point its own host name at 127.0.0.1 to read local servers (DNS rebinding). Its
/// requests still carry that name.
fn has_local_host(head: &Parts) -> bool {
    head.headers.get(header::HOST).is_none_or(|host| {
        Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
            let host = authority.host().trim_matches(['[', ']']);
            host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
        })
    })
}
