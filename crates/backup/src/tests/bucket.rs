//! A bucket in memory whose faults a test switches on.

use std::{
    fmt,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures_util::{TryStreamExt, stream::BoxStream};
use object_store::{memory::InMemory, path::Path, *};

#[derive(Clone, Debug, Default)]
pub struct Bucket(Arc<InMemory>, Arc<Mutex<Faults>>);

#[derive(Debug, Default)]
pub struct Faults {
    pub unreadable: Vec<Path>,
    /// Each put is sent twice, as when its first answer is lost.
    pub repeats_puts: bool,
    pub full_backup_time: Duration,
    /// A download breaks after this many bytes.
    pub breaks_after: Option<usize>,
    pub refuses_full_backups: bool,
    /// Every object vanishes just before the next put of this one.
    pub vanishes_before: Option<Path>,
}

impl Bucket {
    pub fn faults(&self) -> MutexGuard<'_, Faults> {
        self.1.lock().unwrap()
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, at: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        if self
            .faults()
            .vanishes_before
            .take_if(|it| it == at)
            .is_some()
        {
            for object in self.0.list(None).try_collect::<Vec<_>>().await? {
                self.0.delete(&object.location).await?;
            }
        }
        if self.faults().repeats_puts {
            self.0.put_opts(at, bytes.clone(), how.clone()).await?;
        }
        self.0.put_opts(at, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        if self.faults().refuses_full_backups {
            let (store, source) = ("bucket", "no room".into());
            return Err(Error::Generic { store, source });
        }
        let time = self.faults().full_backup_time;
        tokio::time::sleep(time).await;
        self.0.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        let mut found = self.0.get_opts(at, how).await?;
        if self.faults().unreadable.contains(at) {
            let (store, source) = ("bucket", "a bad sector".into());
            let failure = futures_util::stream::iter([Err(Error::Generic { store, source })]);
            found.payload = GetResultPayload::Stream(Box::pin(failure));
        }
        let limit = self.faults().breaks_after;
        if let Some(limit) = limit.filter(|&it| found.range.end - found.range.start > it as u64) {
            let start = self
                .0
                .get_range(at, found.range.clone())
                .await?
                .slice(..limit);
            let (store, source) = ("bucket", "a reset".into());
            let pieces = [Ok(start), Err(Error::Generic { store, source })];
            found.payload = GetResultPayload::Stream(Box::pin(futures_util::stream::iter(pieces)));
        }
        Ok(found)
    }

    fn delete_stream(
        &self,
        all: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(all)
    }

    fn list(&self, under: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(under)
    }

    async fn list_with_delimiter(&self, under: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(under).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, how).await
    }
}
