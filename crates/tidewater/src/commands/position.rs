//! The file in which `get` and `watch` record how far a script has come.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::{Client, Error, Revision};

use super::{Keys, bytes};
use crate::output::escape;

pub struct PositionFile<'a> {
    pub path: &'a Path,
    pub keys: &'a Keys,
}

/// Every change to these keys, up to and including `through`, has been handled.
#[derive(Serialize, Deserialize)]
struct Position {
    key: String,
    prefix: bool,
    through: i64,
    /// In hex. Older versions saved none.
    cluster: Option<String>,
}

pub struct Saved {
    pub through: Revision,
    cluster: Option<String>,
}

impl Saved {
    /// Another cluster's revisions mean something else, unless it has taken that one's place.
    pub fn check_cluster(&self, client: &Client, cluster: u64) -> Result<(), Error> {
        let is_ancestor = |saved| {
            u64::from_str_radix(saved, 16).is_ok_and(|it| client.descends_from(cluster, it))
        };
        match &self.cluster {
            Some(saved) if *saved != hex(cluster) && !is_ancestor(saved) => Err(Error::Replaced),
            _ => Ok(()),
        }
    }
}

fn hex(cluster: u64) -> String {
    format!("{cluster:x}")
}

impl PositionFile<'_> {
    /// `None` if there is no file yet.
    pub fn load(&self) -> anyhow::Result<Option<Saved>> {
        let text = match fs::read_to_string(self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let saved: Position = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .context("it is not a position file")?;
        let ours = self.position(Revision(saved.through), 0);
        ensure!(
            (saved.key, saved.prefix) == (ours.key, ours.prefix),
            "it belongs to a watch on other keys"
        );
        Ok(Some(Saved {
            through: Revision(saved.through),
            cluster: saved.cluster,
        }))
    }

    pub fn save(&self, through: Revision, cluster: u64) -> anyhow::Result<()> {
        let line = serde_json::to_string(&self.position(through, cluster))? + "\n";
        replace(self.path, line.as_bytes())
            .with_context(|| format!("cannot save the position in {}", self.path.display()))
    }

    fn position(&self, through: Revision, cluster: u64) -> Position {
        Position {
            key: escape(&bytes(&self.keys.key)),
            prefix: self.keys.prefix,
            through: through.0,
            cluster: Some(hex(cluster)),
        }
    }
}

/// A crash leaves the old contents or the new, never half of either.
fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let folder = Path::new(".").join(path.parent().unwrap_or(path));
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    file.write_all(contents)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    // Or a power cut could bring an older position back. A folder need not be readable.
    fs::File::open(folder).map_or(Ok(()), |folder| folder.sync_all())
}
