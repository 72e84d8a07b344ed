//! Downloading etcd's snapshot: to begin with, and again for its password hashes if its users change.

use std::{io::Write, path::Path, time::Duration};

use tempfile::NamedTempFile;
use tidewater_client::Error as ClientError;
use tidewater_wire::{Code, Method, Status, operatorpb::MovedRules, pb};
use tokio::{task::spawn_blocking, time::timeout};

use super::{Etcd, Move, News, of_etcd};
use crate::{Error, NewFile, bolt::Database, check_download, import::read_rules, source::Source};

const SILENT: Status = Status::constant(Code::Unavailable, "it stopped sending its snapshot");

impl Etcd {
    /// Saves a snapshot, and checks it.
    pub async fn save(
        &self,
        path: &Path,
        overwrite: bool,
        patience: Duration,
        tell: &dyn Fn(News),
    ) -> Result<(), Error> {
        let mut file = NewFile::create(path, overwrite)?;
        self.download(&mut file.part, patience, tell).await?;
        Ok(file.place()?)
    }

    async fn download(
        &self,
        file: &mut NamedTempFile,
        patience: Duration,
        tell: &dyn Fn(News),
    ) -> Result<(), Error> {
        let asking = (self.client).replies(Method::Snapshot, &pb::SnapshotRequest {});
        let (mut replies, mut bytes) = (asking.await.map_err(of_etcd)?, 0);
        let broken = |status| Error::Etcd(ClientError::Unavailable(status));
        while let Some(piece) = timeout(patience, replies.next::<pb::SnapshotResponse>())
            .await
            .unwrap_or(Err(SILENT))
            .map_err(broken)?
        {
            file.write_all(&piece.blob)?;
            bytes += piece.blob.len() as u64;
            let total = bytes + piece.remaining_bytes;
            tell(News::Downloading { bytes, total });
        }
        let path = file.path().to_owned();
        let checking = spawn_blocking(move || check_download(&path, &|_, _, _| true));
        checking.await.expect("checking does not panic").map(drop)
    }
}

impl Move<'_> {
    /// etcd's API gives no password hashes, so this takes a whole snapshot.
    pub(super) async fn download_rules(&self) -> Result<MovedRules, Error> {
        let mut file = NamedTempFile::new()?;
        (self.etcd.download(&mut file, self.patience, self.tell)).await?;
        let source = Source::open(file.path())?;
        Ok(read_rules(&Database::open(&source.file, source.len)?)?.1)
    }
}
