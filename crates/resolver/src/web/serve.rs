//! Serves GET requests over HTTP/1.1.

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use anyhow::Context;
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
use tokio::sync::Semaphore;

use super::Reply;
use crate::{
    TlsFiles,
    listen::{self, CLIENT_TIMEOUT, Stream},
};

/// A page may load only this server's files, and no script may turn a string into markup.
const CONTENT_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'";
const MAX_HEAD_BYTES: usize = 16 << 10;
/// The most that large answers may take while their clients read them. Further large answers get
/// 503. Prometheus's list of 40,000 instances takes about 9 MiB.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// An answer up to this size is always sent. The limit on connections bounds their total.
const SMALL_BODY_BYTES: usize = 16 << 10;

pub trait Handler: Send + Sync + 'static {
    /// The flag that gives its address.
    const FLAG: &str = "--http";
    /// Whether headers are spelt `Content-Type`, for scripts that search for them as text.
    const HAS_TITLE_CASE: bool = false;

    fn get(&self, path: &str, query: &str) -> impl Future<Output = Reply> + Send;
}

struct Server<H> {
    handler: Arc<H>,
    /// Whether listening on loopback is all that keeps strangers out.
    is_local_only: bool,
    unsent_bytes: Arc<Semaphore>,
}

/// Starts serving on the current runtime, and returns the address that was bound.
pub fn serve<H: Handler>(
    address: SocketAddr,
    tls: Option<&TlsFiles>,
    handler: Arc<H>,
) -> anyhow::Result<SocketAddr> {
    let tls = tls
        .map(|files| files.follow(&["http/1.1", "http/1.0"]))
        .transpose()?;
    let listener = listen::bind(address)
        .with_context(|| format!("cannot listen on {address} ({})", H::FLAG))?;
    let address = listener.local_addr()?;
    let server = Arc::new(Server {
        handler,
        is_local_only: tls.is_none() && address.ip().is_loopback(),
        unsent_bytes: Arc::new(Semaphore::new(MAX_UNSENT_BYTES)),
    });
    tokio::spawn(listen::accept(listener, tls, move |stream| {
        server.serve(stream)
    }));
    Ok(address)
}

impl<H: Handler> Server<H> {
    async fn serve(self: Arc<Self>, stream: Box<dyn Stream>) -> hyper::Result<()> {
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let (server, (head, _)) = (Arc::clone(&self), request.into_parts());
            async move { Ok::<_, Infallible>(server.response_for(server.reply_to(&head).await)) }
        });
        http1::Builder::new()
            .title_case_headers(H::HAS_TITLE_CASE)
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
            return Reply::error(StatusCode::METHOD_NOT_ALLOWED, "this server is read-only");
        }
        self.handler
            .get(head.uri.path(), head.uri.query().unwrap_or(""))
            .await
    }

    fn response_for(&self, reply: Reply) -> Response<Full<Bytes>> {
        if reply.body.len() > SMALL_BODY_BYTES && reply.body.permit().get().is_none() {
            let counted = reply.body.len().min(MAX_UNSENT_BYTES) as u32;
            let Ok(permit) = Arc::clone(&self.unsent_bytes).try_acquire_many_owned(counted) else {
                let message = "too many large answers are being sent; try again";
                return self.response_for(Reply::error(StatusCode::SERVICE_UNAVAILABLE, message));
            };
            reply.body.permit().get_or_init(|| permit);
        }
        let mut response = Response::builder()
            .status(reply.status)
            .header(header::ALLOW, "GET, HEAD")
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, CONTENT_POLICY)
            .header(header::CONTENT_TYPE, reply.content_type)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
        for (name, value) in reply.headers {
            response = response.header(name, value);
        }
        response
            .body(Bytes::from_owner(reply.body).into())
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
