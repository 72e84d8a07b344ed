//! The file in which `get` and `watch` record how far a script has come.

use std::{
    fs,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::Revision;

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
}

impl PositionFile<'_> {
    /// `None` if there is no file yet.
    pub fn load(&self) -> anyhow::Result<Option<Revision>> {
        let text = match fs::read_to_string(self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let saved: Position = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .context("it is not a position file")?;
        let ours = self.position(Revision(saved.through));
        ensure!(
            (saved.key, saved.prefix) == (ours.key, ours.prefix),
            "it belongs to a watch on other keys"
        );
        Ok(Some(Revision(saved.through)))
    }

    pub fn save(&self, through: Revision) -> anyhow::Result<()> {
        let line = serde_json::to_string(&self.position(through))? + "\n";
        replace(self.path, line.as_bytes())
            .with_context(|| format!("cannot save the position in {}", self.path.display()))
    }

    fn position(&self, through: Revision) -> Position {
        Position {
            key: escape(&bytes(&self.keys.key)),
            prefix: self.keys.prefix,
            through: through.0,
        }
    }
}

/// A crash leaves the old contents or the new, never half of either.
fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(contents)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}
