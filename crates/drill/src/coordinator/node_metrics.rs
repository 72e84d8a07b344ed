//! Reads the metrics that Tidewater and etcd both serve on their client URLs.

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

/// One node's metrics at one moment.
pub struct Metrics(String);

impl Metrics {
    /// The sum of the series of that name, whatever their labels.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.matching(name, "")
    }

    /// The sum of those whose labels include `label`.
    pub fn matching(&self, name: &str, label: &str) -> Option<f64> {
        let value = |line: &str| {
            let (labels, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
            let is_wanted =
                (labels.is_empty() || labels.starts_with('{')) && labels.contains(label);
            value.parse::<f64>().ok().filter(|_| is_wanted)
        };
        self.0.lines().filter_map(value).reduce(|a, b| a + b)
    }

    #[cfg(test)]
    pub fn of(page: &str) -> Self {
        Self(page.into())
    }
}

/// A node that is down has none.
pub async fn read(dialer: &Dialer, endpoint: &Endpoint) -> Option<Metrics> {
    let page = timeout(READ_LIMIT, metrics(dialer, endpoint)).await;
    page.ok()?.ok().map(Metrics)
}

/// By endpoint.
pub async fn read_all(dialer: &Dialer) -> Vec<Option<Metrics>> {
    join_all(dialer.endpoints.iter().map(|it| read(dialer, it))).await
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
