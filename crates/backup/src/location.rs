//! Where an archive is: a folder, or a prefix in an S3 bucket.

use std::{
    env, fmt,
    fs::{DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use futures_util::future::join_all;
use object_store::{
    ClientConfigKey, ClientOptions, ObjectStore, RetryConfig, RetryError,
    aws::{AmazonS3Builder, AmazonS3ConfigKey::Client},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use rustix::io::Errno;
use tidewater_client::Error;
use tidewater_wire::operatorpb::ReadLogRequest;
use tracing::warn;

use crate::Source;

/// The folder of an archive that has its segments.
pub(crate) const LOG: &str = "log";
/// How long one S3 request is retried before its failure is reported.
const RETRY_TIME: Duration = Duration::from_secs(15);
/// How long an S3 request may take in all. One request downloads a whole full backup.
const REQUEST_TIME: &str = "24h";
/// How long the S3 server may take to begin its answer, or to send more of it.
const SILENCE_TIME: Duration = Duration::from_secs(30);
/// The library does not tell how far an upload has come, so one gets the time that this rate needs.
const SLOWEST_BYTES_PER_SECOND: usize = 32 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    S3 {
        bucket: String,
        prefix: object_store::path::Path,
    },
}

impl Location {
    /// Takes a folder's path, or `s3://BUCKET/PREFIX`.
    pub fn parse(path: &Path) -> Result<Self> {
        let Some((scheme, rest)) = path.to_str().and_then(|text| text.split_once("://")) else {
            return Ok(Self::Folder(path.into()));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
        ensure!(
            scheme == "s3"
                && bucket.starts_with(char::is_alphanumeric)
                && bucket.chars().all(is_allowed),
            "expected a folder, or s3://BUCKET/PREFIX"
        );
        Ok(Self::S3 {
            bucket: bucket.into(),
            prefix: object_store::path::Path::parse(prefix)?,
        })
    }

    /// A hash of a folder's path, by which the nodes remember that an archive was there.
    pub(crate) fn place(&self) -> Result<Option<u64>> {
        let Self::Folder(path) = self else {
            return Ok(None);
        };
        // Links are not followed, since they may lie on the volume.
        let path = PathBuf::from_iter(std::path::absolute(path)?.components());
        let hash = digest(&SHA256, path.as_os_str().as_encoded_bytes());
        Ok((hash.as_ref().first_chunk()).map(|bytes| u64::from_le_bytes(*bytes)))
    }

    /// A folder's `log/`, and how many of the folders down to it are missing, if any are.
    fn missing_folders(&self) -> Result<Option<(PathBuf, usize)>> {
        let Self::Folder(path) = self else {
            return Ok(None);
        };
        ensure!(path.is_dir() || !path.exists(), "it is not a folder");
        let log = std::path::absolute(path)?.join(LOG);
        let missing = log.ancestors().take_while(|it| !it.exists()).count();
        let found = log.ancestors().nth(missing).context("it has no root")?;
        ensure!(
            missing == 0 || !may_lack_its_volume(found)?,
            "{} is empty, as when its volume is not mounted. To begin an archive there, make the folder {}",
            found.display(),
            log.display()
        );
        Ok((missing > 0).then_some((log, missing)))
    }

    /// Makes a folder that is missing, for its owner alone, unless one of the `nodes` remembers an
    /// archive there. A bucket must exist already. With a `pause`, it waits for a node to answer.
    pub async fn create(&self, nodes: &[impl Source], pause: Option<Duration>) -> Result<()> {
        while self.missing_folders()?.is_some() {
            let ask = nodes
                .iter()
                .map(|it| it.read_log(ReadLogRequest::default()));
            let (replies, errors): (Vec<_>, Vec<_>) =
                join_all(ask).await.into_iter().partition(Result::is_ok);
            // Another uploader may have begun the archive meanwhile.
            let Some((log, missing)) = self.missing_folders()? else {
                break;
            };
            let mut places = replies.iter().flatten().flat_map(|reply| &reply.places);
            let place = self.place()?;
            ensure!(
                !places.any(|it| Some(*it) == place),
                "the cluster had an archive there, which is gone, as when its volume is not mounted. To begin a new one, make the folder {}",
                log.display()
            );
            let mut errors = errors.into_iter().filter_map(Result::err);
            // The uploader's first call reports a refusal, with what to do about it.
            let is_silent =
                |error: &Error| !matches!(error, Error::Rejected(_) | Error::Invalid(_));
            match (errors.find(is_silent).filter(|_| replies.is_empty()), pause) {
                (None, _) => return make_folders(&log, missing),
                (Some(error), None) => return Err(error.into()),
                (Some(error), Some(pause)) => {
                    warn!("the backup failed, and will be tried again: {error}");
                    tokio::time::sleep(pause).await;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn open(&self) -> Result<Box<dyn ObjectStore>> {
        let (bucket, prefix) = match self {
            Self::S3 { bucket, prefix } => (bucket, prefix.clone()),
            Self::Folder(path) => {
                return Ok(Box::new(
                    LocalFileSystem::new_with_prefix(path)?.with_fsync(true),
                ));
            }
        };
        // Without keys, the library would ask the cloud's metadata service for some.
        let required = |name| {
            let value = env::var(name).ok().filter(|value| !value.is_empty());
            value.with_context(|| format!("{name} is not set"))
        };
        let store = with_time_limits(AmazonS3Builder::from_env())
            .with_access_key_id(required("AWS_ACCESS_KEY_ID")?)
            .with_secret_access_key(required("AWS_SECRET_ACCESS_KEY")?)
            .with_bucket_name(bucket);
        Ok(Box::new(PrefixStore::new(store.build()?, prefix)))
    }
}

fn make_folders(log: &Path, missing: usize) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(log)?;
    // The library syncs no folder above the archive's own.
    for parent in log.ancestors().skip(1).take(missing) {
        match File::open(parent) {
            // A folder that may be written but not listed cannot be synced.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            folder => folder?.sync_all()?,
        }
    }
    Ok(())
}

/// Whether `folder` is empty, and is not itself the top of a volume.
fn may_lack_its_volume(folder: &Path) -> Result<bool> {
    // A folder that may only be passed through cannot be listed.
    let is_empty = folder
        .read_dir()
        .is_ok_and(|mut entries| entries.next().is_none());
    Ok(is_empty && folder.metadata()?.dev() == folder.join("..").metadata()?.dev())
}

/// The library links a new object into a folder, so that it replaces none.
pub(crate) fn lacks_hard_links(error: &object_store::Error) -> bool {
    let object_store::Error::Generic { source, .. } = error else {
        return false;
    };
    let cause = source
        .source()
        .and_then(|it| it.downcast_ref::<io::Error>());
    let errno = cause.and_then(Errno::from_io_error);
    // The library names that step so, and keeps its errors' type to itself.
    source.to_string().starts_with("Unable to rename")
        && matches!(errno, Some(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS))
}

/// Keys come from the environment, so only a new process can have new ones.
pub(crate) fn has_expired_keys(error: &anyhow::Error) -> bool {
    let mut bodies = error
        .chain()
        .filter_map(|it| it.downcast_ref::<RetryError>()?.body());
    bodies.any(|body| body.contains("<Code>ExpiredToken</Code>"))
}

fn with_time_limits(builder: AmazonS3Builder) -> AmazonS3Builder {
    builder
        .with_config(Client(ClientConfigKey::Timeout), REQUEST_TIME)
        .with_http_connector(Connector)
        .with_retry(RetryConfig {
            retry_timeout: RETRY_TIME,
            ..RetryConfig::default()
        })
}

#[derive(Debug)]
struct Connector;

/// A client's limit on silence also runs while it sends, so uploads need one without it.
#[derive(Debug)]
struct Clients {
    uploads: HttpClient,
    others: HttpClient,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let connect = |options| ReqwestConnector::default().connect(&options);
        Ok(HttpClient::new(Clients {
            uploads: connect(options.clone())?,
            others: connect(options.clone().with_read_timeout(SILENCE_TIME))?,
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let seconds = request.body().content_length() / SLOWEST_BYTES_PER_SECOND;
        if seconds == 0 {
            return self.others.execute(request).await;
        }
        let upload = async {
            let (head, body) = self.uploads.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let limit = SILENCE_TIME + Duration::from_secs(seconds as u64);
        (tokio::time::timeout(limit, upload).await)
            .map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))?
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt};
    use object_store::ObjectStoreExt;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time,
    };

    use super::*;

    async fn store_on_loopback() -> Result<(TcpListener, impl ObjectStore)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let store = with_time_limits(AmazonS3Builder::new())
            .with_endpoint(format!("http://{}", listener.local_addr()?))
            .with_allow_http(true)
            .with_access_key_id("id")
            .with_secret_access_key("secret")
            .with_bucket_name("bucket")
            .build()?;
        Ok((listener, store))
    }

    #[tokio::test]
    async fn expired_keys_are_told_from_other_refusals() -> Result<()> {
        for (code, has_expired) in [("ExpiredToken", true), ("BadDigest", false)] {
            let (listener, store) = store_on_loopback().await?;
            let download = tokio::spawn(async move { store.get(&"cluster".into()).await });
            let (mut server, _) = listener.accept().await?;
            server.read_u8().await?;
            let body = format!("<Error><Code>{code}</Code></Error>");
            let head = format!("HTTP/1.1 400 Bad\r\nContent-Length: {}\r\n\r\n", body.len());
            server.write_all((head + &body).as_bytes()).await?;
            let error = download.await?.err().context("it was not refused")?;
            assert_eq!(has_expired_keys(&error.into()), has_expired);
        }
        Ok(())
    }

    #[tokio::test]
    async fn an_upload_may_take_longer_than_a_silence() -> Result<()> {
        const BYTES: usize = 8 << 20;
        let (listener, store) = store_on_loopback().await?;
        let upload =
            tokio::spawn(async move { store.put(&"part".into(), vec![0; BYTES].into()).await });
        let (mut server, _) = listener.accept().await?;
        drop(listener);
        while server.read_u8().await? != 0 {}
        time::pause();
        time::advance(4 * SILENCE_TIME).await;
        time::resume();
        server.read_exact(&mut vec![0; BYTES - 1]).await?;
        let head = "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\n\r\n";
        server.write_all(head.as_bytes()).await?;
        upload.await??;
        Ok(())
    }

    #[tokio::test]
    async fn a_download_may_take_long_but_not_fall_silent() -> Result<()> {
        let (listener, store) = store_on_loopback().await?;
        let download = tokio::spawn(async move { store.get(&"full".into()).await });
        let (mut server, _) = listener.accept().await?;
        server.read_u8().await?;
        // With an ETag, the library would retry by the real clock, which this test does not advance.
        let head = "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n";
        server.write_all(head.as_bytes()).await?;
        let mut body = download.await??.into_stream();

        for _ in 0..10 {
            assert!(body.next().now_or_never().is_none());
            time::pause();
            time::advance(Duration::from_secs(10)).await;
            time::resume();
            server.write_all(b"x").await?;
            assert_eq!(body.next().await.context("the body ended")??, "x");
        }

        time::pause();
        let end = time::timeout(Duration::from_secs(120), body.next()).await?;
        assert!(matches!(end, Some(Err(_))));
        Ok(())
    }
}
