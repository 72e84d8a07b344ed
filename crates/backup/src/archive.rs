//! The objects of a continuous backup, and their names.
//!
//! ```text
//! cluster                        the first cluster that the archive was for
//! successors/CLUSTER             the cluster that took over from that one
//! end                            the number of a recent segment, which shows a loss of the newest
//! log/NUMBER                     segments, numbered from 1 without gaps
//! full/NUMBER-SECONDS.backup     a backup file that was begun after segment NUMBER was stored
//! sums/NUMBER-SECONDS.sha256     its checksum, which is stored first
//! ```
//!
//! An object appears whole or not at all.

use std::{fs, ops::RangeInclusive, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, collect_bytes, path::Path,
};
use tracing::warn;

use crate::{
    Location,
    location::{LOG, lacks_hard_links},
    messages::describe,
    segment::Link,
};

const END: &str = "end";
const FULL: &str = "full";
const SUMS: &str = "sums";
/// A partial file that nobody has written for this long belongs to an uploader that died.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
/// An object that cannot be read this many times in a row is done without.
const READ_ATTEMPTS: usize = 3;

pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    /// See [`Location::place`].
    pub(crate) place: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FullBackup {
    /// It holds every entry of the segment with this number, and maybe later ones.
    pub segment: u64,
    /// When it was taken, since 1970, or [`Self::UNDATED`].
    pub seconds: u64,
    pub bytes: u64,
}

/// A failure that trying again will not cure.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unusable(pub &'static str);

impl FullBackup {
    /// Stands for a time that was in doubt. It is later than any that is restored or pruned.
    pub const UNDATED: u64 = 999_999_999_999;

    pub fn date(self) -> Option<u64> {
        Some(self.seconds).filter(|&seconds| seconds != Self::UNDATED)
    }

    pub fn path(self) -> Path {
        format!("{FULL}/{:012}-{}.backup", self.segment, self.seconds).into()
    }

    pub fn checksum_path(self) -> Path {
        format!("{SUMS}/{:012}-{}.sha256", self.segment, self.seconds).into()
    }
}

pub(crate) fn segment_path(number: u64) -> Path {
    format!("{LOG}/{number:012}").into()
}

/// Takes at most 12 digits, so that no sum of these numbers overflows.
fn parse_number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| text.len() <= 12)
}

/// Tells a passing failure to read an object from one that lasts, such as a bad sector.
pub(crate) async fn insist<T>(read: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 1..READ_ATTEMPTS {
        if let Ok(found) = read().await {
            return Ok(found);
        }
    }
    read().await
}

impl Archive {
    pub fn open(location: Location) -> Result<Self> {
        let (store, place) = (location.open()?.into(), location.place()?);
        let folder = match location {
            Location::Folder(path) => Some(path),
            Location::S3 { .. } => None,
        };
        Ok(Self {
            store,
            folder,
            place,
        })
    }

    pub fn in_bucket(store: impl ObjectStore) -> Self {
        Self {
            store: Arc::new(store),
            folder: None,
            place: None,
        }
    }

    pub(crate) async fn get(&self, path: &Path) -> Result<Option<Bytes>> {
        match self.pieces(path.clone()).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(collect_bytes(found?, None).await?)),
        }
    }

    /// A download that breaks goes on from there, as long as each try brings something.
    /// The library does that only in a request's first seconds.
    pub(crate) async fn pieces(
        &self,
        path: Path,
    ) -> Result<BoxStream<'static, Result<Bytes, Error>>, Error> {
        let found = self.store.get(&path).await?;
        let source = (self.store.clone(), path, found.meta.e_tag.clone());
        let start = (source, found.into_stream(), 0);
        let pieces = stream::try_unfold(start, |(source, mut body, offset)| async move {
            let mut piece = body.try_next().await;
            if piece.is_err() && offset > 0 {
                let (store, path, e_tag) = &source;
                let rest = GetOptions {
                    range: Some(GetRange::Offset(offset)),
                    if_match: e_tag.clone(),
                    ..GetOptions::default()
                };
                body = store.get_opts(path, rest).await?.into_stream();
                piece = body.try_next().await;
            }
            Ok(piece?.map(|piece| {
                let offset = offset + piece.len() as u64;
                (piece, (source, body, offset))
            }))
        });
        Ok(pieces.boxed())
    }

    /// `None` if that segment is missing, damaged or unreadable.
    pub(crate) async fn link(&self, number: u64) -> Result<Option<Link>> {
        let path = segment_path(number);
        let object = insist(async || self.get(&path).await).await;
        if object.is_err() {
            self.check_reach().await?;
        }
        let link = object.and_then(|object| object.map(|it| Link::of(&it)).transpose());
        Ok(link.unwrap_or_else(|error| {
            warn!("cannot read {path}: {}", describe(&error));
            None
        }))
    }

    /// The objects of the segments with these `numbers`, in order.
    pub(crate) fn download(
        &self,
        numbers: RangeInclusive<u64>,
    ) -> impl Stream<Item = (Result<Option<Bytes>>, Path)> {
        const AT_ONCE: usize = 16;
        stream::iter(numbers.map(segment_path))
            .map(async |path| (self.get(&path).await, path))
            .buffered(AT_ONCE)
    }

    pub(crate) async fn has_segment(&self, number: u64) -> Result<bool> {
        match self.store.head(&segment_path(number)).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }

    /// Returns false, and changes nothing, if the object exists.
    pub(crate) async fn create(&self, path: &Path, contents: Vec<u8>) -> Result<bool> {
        let options = PutMode::Create.into();
        match self.store.put_opts(path, contents.into(), options).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) if lacks_hard_links(&error) => Err(error).context(Unusable(
                "its file system allows no hard links: name a folder on another, or a bucket",
            )),
            stored => Ok(stored.map(|_| true)?),
        }
    }

    /// Oldest first.
    pub(crate) async fn full_backups(&self) -> Result<Vec<FullBackup>> {
        self.list(FULL, FullBackup::path).await
    }

    /// The full backups whose `path` is an object in `folder`, oldest first.
    async fn list(&self, folder: &str, path: fn(FullBackup) -> Path) -> Result<Vec<FullBackup>> {
        let objects: Vec<_> = self.store.list(Some(&folder.into())).try_collect().await?;
        let mut all = Vec::from_iter(objects.iter().filter_map(|object| {
            let (name, _) = object.location.filename()?.split_once('.')?;
            let (segment, seconds) = name.split_once('-')?;
            let full = FullBackup {
                segment: parse_number(segment)?,
                seconds: parse_number(seconds)?,
                bytes: object.size,
            };
            (path(full) == object.location).then_some(full)
        }));
        all.sort();
        Ok(all)
    }

    /// The numbers of the segments after `number`, in order.
    pub(crate) async fn segments_after(&self, number: u64) -> Result<Vec<u64>> {
        let mut objects = (self.store).list_with_offset(Some(&LOG.into()), &segment_path(number));
        let mut numbers = Vec::new();
        while let Some(object) = objects.try_next().await? {
            let number = object.location.filename().and_then(parse_number);
            numbers.extend(number.filter(|&number| segment_path(number) == object.location));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// The highest number that a segment has had, or 0.
    pub(crate) async fn last_segment(&self) -> Result<u64> {
        let known = (self.full_backups().await?.last()).map_or(0, |full| full.segment);
        Ok(self.segments_after(known).await?.pop().unwrap_or(known))
    }

    /// Call once the segment with that `number` is stored.
    pub(crate) async fn note_end(&self, number: u64) -> Result<()> {
        self.store
            .put(&END.into(), format!("{number}\n").into())
            .await?;
        Ok(())
    }

    /// Whether `end`, a full backup or a checksum names a segment after the last that is there.
    pub(crate) async fn has_lost_its_end(&self) -> Result<bool> {
        let end = insist(async || self.get(&END.into()).await).await;
        let end = end.context("cannot read the object `end`: remove it to do without")?;
        let end = end.and_then(|it| parse_number(str::from_utf8(&it).ok()?.trim_end()));
        let mut all = self.list(SUMS, FullBackup::checksum_path).await?;
        all.extend(self.full_backups().await?);
        Ok(match all.iter().map(|full| full.segment).chain(end).max() {
            Some(named) => self
                .segments_after(named.saturating_sub(1))
                .await?
                .is_empty(),
            None => false,
        })
    }

    /// That includes the checksums of uploads that never finished.
    pub(crate) async fn delete_checksums_before(&self, kept: FullBackup) -> Result<()> {
        let all = self
            .list(SUMS, FullBackup::checksum_path)
            .await?
            .into_iter();
        let older = all.filter(|full| full.segment < kept.segment);
        self.delete(older.map(FullBackup::checksum_path).collect())
            .await
    }

    pub(crate) async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        let mut outcomes = self
            .store
            .delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Deletes the partial files, named `OBJECT#1` and so on, that dead uploaders left in a folder.
    pub(crate) fn remove_abandoned_files(&self) {
        let Some(folder) = &self.folder else {
            return;
        };
        for file in fs::read_dir(folder.join(FULL))
            .into_iter()
            .flatten()
            .flatten()
        {
            let modified = file.metadata().and_then(|metadata| metadata.modified());
            let idle = modified.ok().and_then(|time| time.elapsed().ok());
            if file.file_name().to_string_lossy().contains(".backup#")
                && idle > Some(ABANDONED_AFTER)
            {
                // Another uploader may have removed it first.
                let _ = fs::remove_file(file.path());
            }
        }
    }
}
