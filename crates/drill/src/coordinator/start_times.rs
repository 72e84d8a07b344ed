//! When each node's process started, which Tidewater and etcd both give among their metrics.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use http_body_util::{BodyExt, Limited};
use hyper::{Request, client::conn::http1, header};
use hyper_util::rt::TokioIo;
use tidewater_client::transport::{self, Endpoint};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::access::Dialer;

const READ_LIMIT: Duration = Duration::from_secs(5);
const PAGE_LIMIT_BYTES: usize = 16 << 20;

/// By endpoint, as each wrote it. A node that is down has none.
pub async fn read(dialer: &Dialer) -> Vec<Option<String>> {
    let read = async |endpoint| {
        let page = timeout(READ_LIMIT, metrics(dialer, endpoint))
            .await
            .ok()?
            .ok()?;
        let mut lines = page.lines();
        let time = lines.find_map(|line| line.strip_prefix("process_start_time_seconds "));
        time.map(str::to_owned)
    };
    join_all(dialer.endpoints.iter().map(read)).await
}

async fn metrics(dialer: &Dialer, endpoint: &Endpoint) -> anyhow::Result<String> {
    let socket = transport::dial(endpoint, None).await?;
    let Some(config) = dialer.tls().filter(|_| endpoint.is_tls()) else {
        return get(socket, endpoint).await;
    };
    let mut config = config.clone();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    let name = endpoint.host().to_owned().try_into()?;
    let secured = TlsConnector::from(Arc::new(config)).connect(name, socket);
    get(secured.await?, endpoint).await
}

async fn get(
    io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    endpoint: &Endpoint,
) -> anyhow::Result<String> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(io)).await?;
    // It ends when the sender and the reply are dropped.
    tokio::spawn(connection);
    let request = Request::get("/metrics")
        .header(header::HOST, endpoint.host())
        .body(String::new())?;
    let body = Limited::new(
        sender.send_request(request).await?.into_body(),
        PAGE_LIMIT_BYTES,
    );
    let page = body.collect().await.map_err(anyhow::Error::from_boxed)?;
    Ok(String::from_utf8_lossy(&page.to_bytes()).into_owned())
}
