//! The SHA-256 of a full backup as it is stored, so that an uploader can find damage without the
//! private key.

use anyhow::Result;
use aws_lc_rs::digest::{Context, SHA256};
use futures_util::TryStreamExt;
use object_store::Error;
use tracing::warn;

use crate::{Archive, archive::FullBackup};

pub(crate) struct Checksum(Context);

impl Checksum {
    pub fn new() -> Self {
        Self(Context::new(&SHA256))
    }

    pub fn update(&mut self, stored: &[u8]) {
        self.0.update(stored);
    }

    /// A line that `sha256sum --check` takes.
    pub fn line(self, full: FullBackup) -> String {
        let digest = self.0.finish();
        let digits = digest.as_ref().iter().map(|byte| format!("{byte:02x}"));
        format!("{}  {}\n", String::from_iter(digits), full.path())
    }
}

impl Archive {
    /// Downloads `full`, and tells whether it has the checksum that was stored with it.
    pub(crate) async fn is_sound(&self, full: FullBackup) -> Result<bool> {
        let Some(expected) = self.get(&full.checksum_path()).await? else {
            warn!("{} has no checksum, so it is not relied on", full.path());
            return Ok(false);
        };
        let mut pieces = match self.pieces(full.path()).await {
            Err(Error::NotFound { .. }) => return Ok(false),
            found => found?,
        };
        let mut checksum = Checksum::new();
        while let Some(piece) = pieces.try_next().await? {
            checksum.update(&piece);
        }
        let is_sound = checksum.line(full) == expected;
        if !is_sound {
            warn!("{} is damaged, so it is not relied on", full.path());
        }
        Ok(is_sound)
    }
}
