//! Just enough of an HTTP/1.1 client to see each chunk of a response.

use std::net::SocketAddr;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, client::conn::http1};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tokio::net::TcpStream;

use crate::support::soon;

pub async fn send(address: SocketAddr, request: Request<String>) -> Response<Incoming> {
    let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
    let (mut sender, connection) = http1::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    soon(sender.send_request(request)).await.unwrap()
}

pub async fn post(
    address: SocketAddr,
    path: &str,
    headers: &[(&str, &str)],
    body: impl ToString,
) -> Response<Incoming> {
    let request = headers
        .iter()
        .fold(Request::post(path), |request, &(name, value)| {
            request.header(name, value)
        });
    send(address, request.body(body.to_string()).unwrap()).await
}

/// The status and the text of a page.
pub async fn get(address: SocketAddr, path: &str) -> (u16, String) {
    let response = send(address, Request::get(path).body(String::new()).unwrap()).await;
    let status = response.status().as_u16();
    (
        status,
        String::from_utf8(body(response).await.into()).unwrap(),
    )
}

pub async fn body(response: Response<Incoming>) -> Bytes {
    soon(response.collect()).await.unwrap().to_bytes()
}

/// Parses the next chunk by itself, as the least tolerant clients do.
pub async fn next_json(response: &mut Response<Incoming>) -> Value {
    let frame = soon(response.frame())
        .await
        .expect("another chunk")
        .unwrap();
    serde_json::from_slice(frame.data_ref().unwrap()).unwrap()
}

pub fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}
