//! What the client port serves beside gRPC, over HTTP/1 or HTTP/2: the JSON gateway, health checks and metrics.

mod browser;
mod gateway;
pub(crate) mod http2;
pub(crate) mod json;
mod json_writer;
pub(crate) mod monitoring_port;
pub(crate) mod objects;
mod probes;
mod replies;
mod spelling;
pub(crate) mod startup_listener;
mod text;
mod translation;
mod websocket;

use std::{cell::Cell, convert::Infallible, future::poll_fn, io, pin::Pin, rc::Rc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use http::{
    HeaderValue, Method, Request, Response, StatusCode,
    header::{CONTENT_TYPE, UPGRADE},
};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};

use crate::front::connection::{
    Connection, Order,
    request_body::{RequestBody, Transport},
    socket::Socket,
};
use text::Text;

const JSON: &str = "application/json";
const TEXT: &str = "text/plain; charset=utf-8";
/// How long a connection may sit between requests. Clients that poll reuse theirs well within it.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);
/// Bounds a request's headers, and what waits to be written.
const BUFFER_BYTES: usize = 64 << 10;

type Body = Pin<Box<dyn hyper::body::Body<Data = Text, Error = io::Error>>>;

pub(crate) async fn serve(connection: Rc<Connection>, mut socket: Socket) {
    socket.report_hang_ups();
    let upgrade = Cell::new(None);
    let service = service_fn(|request: Request<Incoming>| async {
        let request = request.map(|body| {
            let body = body.into_data_stream().map_err(io::Error::other);
            RequestBody::new(&connection.uploads, Transport::Http1(body.boxed_local()))
        });
        let mut response = route(&connection, request).await;
        upgrade.set(response.extensions_mut().remove::<websocket::Upgrade>());
        Ok::<_, Infallible>(response)
    });
    let mut serving = http1().serve_connection(TokioIo::new(socket), service);
    let served = drive(&connection, Pin::new(&mut serving), |serving| {
        serving.graceful_shutdown()
    });
    let Some(Ok(())) = served.await else {
        return;
    };
    let http1::Parts { io, read_buf, .. } = serving.into_parts();
    let mut socket = io.into_inner();
    if let Some(upgrade) = upgrade.take() {
        let mut call = Box::pin(websocket::serve(&connection, upgrade, socket, read_buf));
        // It has only the one call.
        drive(&connection, call.as_mut(), |_| {}).await;
    } else {
        Box::pin(connection.part(|cx| socket.poll_discard(cx))).await;
    }
}

/// Runs what reads the connection's socket. `None` if the shard closes the connection first.
async fn drive<F: Future>(
    connection: &Connection,
    mut serving: Pin<&mut F>,
    wind_down: impl Fn(Pin<&mut F>),
) -> Option<F::Output> {
    loop {
        let driving = poll_fn(|cx| {
            connection.begin_turn();
            serving.as_mut().poll(cx)
        });
        tokio::select! {
            outcome = driving => return Some(outcome),
            order = connection.next_order() => match order {
                Order::Ping => {}
                Order::WindDown => wind_down(serving.as_mut()),
                Order::Close => return None,
            },
        }
    }
}

fn http1() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .title_case_headers(true);
    builder
}

async fn route(connection: &Rc<Connection>, request: Request<RequestBody>) -> Response<Body> {
    let server = &connection.shard.server;
    let config = &server.config.gateway;
    let for_browser = match browser::check(config, request.headers(), connection.is_tls) {
        Ok(headers) => headers,
        Err(reason) => {
            let (address, denied) = (
                connection.credentials.address,
                crate::audit::Outcome::Denied(reason.trim_end()),
            );
            server.audit.note_connection("HTTP", None, address, denied);
            return whole(page(StatusCode::FORBIDDEN, TEXT, reason));
        }
    };
    let call = json::method_at(request.uri().path()).filter(|_| config.enabled);
    let mut response = match (request.method(), call) {
        (&Method::OPTIONS, _) => whole(page(StatusCode::OK, TEXT, "")),
        (&Method::POST, Some(method)) => gateway::respond(connection, method, request).await,
        (&Method::GET, Some(method)) if request.headers().contains_key(UPGRADE) => {
            whole(websocket::handshake(method, &request))
        }
        (_, Some(_)) => whole(page(
            StatusCode::METHOD_NOT_ALLOWED,
            JSON,
            r#"{"code":12,"message":"Method Not Allowed: use POST"}"#,
        )),
        (&Method::POST, None) => whole(page(
            StatusCode::NOT_FOUND,
            JSON,
            r#"{"code":5,"message":"Not Found"}"#,
        )),
        (method, None) => {
            whole(probes::respond(server, probes::Port::Client, method, request.uri()).await)
        }
    };
    response.headers_mut().extend(for_browser);
    response
}

fn page<B>(status: StatusCode, content_type: &'static str, body: B) -> Response<B> {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn whole(response: Response<impl Into<Bytes>>) -> Response<Body> {
    response.map(|body| whole_text(body.into().into()))
}

fn whole_text(text: Text) -> Body {
    Box::pin(Full::new(text).map_err(|never| match never {}))
}
