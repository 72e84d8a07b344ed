//! A bucket whose requests are slow, fail before or after they take effect, or take effect late.

use std::{fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures_util::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    UploadPart, memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::dice::{Dice, MS, SECOND};

/// Deals the faults of uploaders' requests.
pub struct Luck {
    pub dice: Dice,
    pub has_faults: bool,
}

impl Luck {
    pub fn strikes(&mut self, one_in: usize) -> bool {
        self.has_faults && self.dice.one_in(one_in)
    }

    pub fn latency(&mut self) -> Duration {
        let longest = if self.strikes(50) { 2 * SECOND } else { 8 * MS };
        self.dice.time(MS..=longest)
    }
}

#[derive(Clone)]
pub struct Bucket {
    pub objects: Arc<InMemory>,
    pub luck: Arc<Mutex<Luck>>,
    /// What has been read in this turn, of the objects that had arrived intact.
    pub reads: Arc<Mutex<Vec<Path>>>,
    /// The objects that were damaged on their way here.
    pub garbled: Arc<Mutex<Vec<Path>>>,
}

#[derive(Debug)]
struct Upload {
    bucket: Bucket,
    path: Path,
    bytes: Vec<u8>,
}

impl Bucket {
    /// The way of a request, or of its answer.
    async fn travel(&self) -> Result<()> {
        let latency = self.luck.lock().latency();
        sleep(latency).await;
        if self.luck.lock().strikes(100) {
            Err(timed_out())
        } else {
            Ok(())
        }
    }

    async fn request<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.travel().await?;
        let outcome = work.await;
        self.travel().await.and(outcome)
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (objects, path) = (self.objects.clone(), path.clone());
        if self.luck.lock().strikes(50) {
            let delay = self.luck.lock().dice.time(100 * MS..=8 * SECOND);
            tokio::spawn(async move {
                sleep(delay).await;
                objects.put_opts(&path, payload, options).await
            });
            return Err(timed_out());
        }
        // The client library repeats a request whose answer was lost.
        if self.luck.lock().strikes(50) {
            let _ = objects
                .put_opts(&path, payload.clone(), options.clone())
                .await;
        }
        self.request(objects.put_opts(&path, payload, options))
            .await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.travel().await?;
        Ok(Box::new(Upload {
            bucket: self.clone(),
            path: path.clone(),
            bytes: Vec::new(),
        }))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let read = self.objects.get_opts(path, options);
        let note = |_: &GetResult| {
            if !self.garbled.lock().contains(path) {
                self.reads.lock().push(path.clone());
            }
        };
        self.request(read.inspect_ok(note)).await
    }

    /// As in S3, one deletion of a batch may fail while later ones succeed.
    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        const BATCH: usize = 1000;
        let bucket = self.clone();
        let delete = move |path: Path| {
            let bucket = bucket.clone();
            async move {
                bucket
                    .request(bucket.objects.delete(&path))
                    .await
                    .map(|()| path)
            }
        };
        paths.map_ok(delete).try_buffered(BATCH).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (bucket, prefix) = (self.clone(), prefix.cloned());
        let listing = async move {
            let list = async {
                Ok(bucket
                    .objects
                    .list(prefix.as_ref())
                    .collect::<Vec<_>>()
                    .await)
            };
            bucket.request(list).await.map(stream::iter)
        };
        listing.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.request(self.objects.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.request(self.objects.copy_opts(from, to, options))
            .await
    }
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        self.bytes.extend(part.iter().flatten());
        let bucket = self.bucket.clone();
        async move { bucket.travel().await }.boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let mut bytes = std::mem::take(&mut self.bytes);
        if self.bucket.luck.lock().strikes(10) {
            self.bucket.garbled.lock().push(self.path.clone());
            damage(&mut bytes, &mut self.bucket.luck.lock().dice);
        }
        self.bucket.put(&self.path, bytes.into()).await
    }

    async fn abort(&mut self) -> Result<()> {
        self.bucket.travel().await
    }
}

/// Cuts an object short, or changes one of its bytes.
pub fn damage(bytes: &mut Vec<u8>, dice: &mut Dice) {
    let at = dice.below(bytes.len().max(1));
    match bytes.get_mut(at) {
        Some(byte) if dice.one_in(2) => *byte = byte.wrapping_add(1),
        _ => bytes.truncate(at),
    }
}

fn timed_out() -> Error {
    Error::Generic {
        store: "bucket",
        source: "timed out".into(),
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a simulated bucket")
    }
}

impl fmt::Debug for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
