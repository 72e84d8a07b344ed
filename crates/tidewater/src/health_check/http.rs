//! A check that sends a GET on a new connection, and passes on a status from 200 to 299.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use http_body_util::BodyExt;
use hyper::{Request, StatusCode, Uri, client::conn::http1, header};
use hyper_util::rt::TokioIo;
use tidewater_x509::Authorities;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};

use super::Failure;

/// How long a body is read after its check has ended.
const BODY_TIME: Duration = Duration::from_secs(1);

pub struct HttpCheck {
    host: String,
    port: u16,
    request: Box<Request<String>>,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl HttpCheck {
    /// An https URL is verified against the authorities in `ca_file`, or else the system's.
    pub fn new(url: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        let url: Uri = url.parse()?;
        let (Some(scheme @ ("http" | "https")), Some(authority)) =
            (url.scheme_str(), url.authority())
        else {
            anyhow::bail!("expected a path that starts with /, or an http:// or https:// URL");
        };
        ensure!(
            !authority.as_str().contains('@'),
            "a user name in the URL is not supported"
        );
        ensure!(!authority.host().is_empty(), "the URL has no host");
        let is_secure = scheme == "https";
        ensure!(
            is_secure || ca_file.is_none(),
            "check-ca needs an https:// URL"
        );
        let port = match authority.as_str() == authority.host() {
            true if is_secure => 443,
            true => 80,
            false => authority
                .port_u16()
                .context("the port must be a number up to 65535")?,
        };
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let query = url
            .query()
            .map(|query| format!("?{query}"))
            .unwrap_or_default();
        let request = Request::get(format!("{}{query}", url.path()))
            .header(header::HOST, authority.as_str())
            .header(header::USER_AGENT, "tidewater-health-check")
            .header(header::CONNECTION, "close")
            .body(String::new())?;
        let tls = match is_secure {
            true => Some((connector(ca_file)?, host.clone().try_into()?)),
            false => None,
        };
        Ok(Self {
            host,
            port,
            request: Box::new(request),
            tls,
        })
    }

    pub(super) async fn run(&self) -> Result<(), Failure> {
        match self.status().await {
            Ok(status) if status.is_success() => Ok(()),
            Ok(status) => Err(status.to_string().into()),
            Err(error) => Err(format!("{error:#}").into()),
        }
    }

    async fn status(&self) -> anyhow::Result<StatusCode> {
        let socket = TcpStream::connect((self.host.as_str(), self.port)).await?;
        match &self.tls {
            Some((connector, name)) => {
                self.get(connector.connect(name.clone(), socket).await?)
                    .await
            }
            None => self.get(socket).await,
        }
    }

    async fn get(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> anyhow::Result<StatusCode> {
        let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        let mut connection = JoinSet::from_iter([connection]);
        let mut response = match sender.send_request((*self.request).clone()).await {
            Ok(response) => response,
            // The connection's own error says more.
            Err(error) if error.is_canceled() => match connection.join_next().await {
                Some(Ok(Err(cause))) => return Err(cause.into()),
                _ => return Err(error.into()),
            },
            Err(error) => return Err(error.into()),
        };
        let status = response.status();
        // Closing with the body unread would reset the connection, which servers log as an error.
        tokio::spawn(timeout(BODY_TIME, async move {
            while let Some(Ok(_)) = response.frame().await {}
            drop((sender, connection));
        }));
        Ok(status)
    }
}

fn connector(ca_file: Option<&Path>) -> anyhow::Result<TlsConnector> {
    let certificates = match ca_file {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read {path:?}"))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let roots = Authorities::from_well_formed(certificates);
    ensure!(
        !roots.is_empty(),
        "no certificate authority was found: give check-ca a PEM file"
    );
    let config = ClientConfig::builder_with_provider(Arc::new(tidewater_x509::provider()))
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(roots))
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use std::{
        io,
        pin::Pin,
        task::{Context, Poll},
    };

    use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadBuf, duplex, join, split};

    use super::*;

    struct Reset;

    impl AsyncRead for Reset {
        fn poll_read(
            self: Pin<&mut Self>,
            _: &mut Context,
            _: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()))
        }
    }

    #[tokio::test]
    async fn the_status_counts_without_the_body() {
        let (ours, mut theirs) = duplex(4096);
        let answer = async {
            theirs.read_u8().await.unwrap();
            theirs.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
        };
        let check = HttpCheck::new("http://a/", None).unwrap();
        let (status, ()) = tokio::join!(timeout(Duration::from_secs(60), check.get(ours)), answer);
        assert_eq!(status.unwrap().unwrap(), StatusCode::OK);
    }

    #[tokio::test]
    async fn only_the_status_counts_if_the_connection_then_breaks() {
        let check = HttpCheck::new("http://a/", None).unwrap();
        for (answer, passes) in [
            ("HTTP/1.0 200 OK\r\n\r\nbody", true),
            ("HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\nbody", true),
            ("HTTP/1.0 200 O", false),
        ] {
            let (ours, mut theirs) = duplex(4096);
            tokio::spawn(async move {
                theirs.read_u8().await.unwrap();
                theirs.write_all(answer.as_bytes()).await.unwrap();
            });
            let (reader, writer) = split(ours);
            let status = check.get(join(reader.chain(Reset), writer)).await;
            assert_eq!(status.is_ok(), passes, "{answer:?}: {status:?}");
        }
    }
}
