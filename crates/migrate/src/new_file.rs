//! A file that only its owner can read, and that appears only once it is complete.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

/// Dropping it deletes what has been written.
pub struct NewFile {
    pub part: NamedTempFile,
    path: PathBuf,
    overwrite: bool,
}

impl NewFile {
    pub fn create(path: &Path, overwrite: bool) -> io::Result<Self> {
        let refuse = |reason| Err(io::Error::other(reason));
        let path = match path.metadata() {
            Ok(found) if found.is_dir() => return refuse("it is a folder"),
            Ok(found) if !found.is_file() => return refuse("it is not a file"),
            Ok(_) if !overwrite => return refuse("it exists; add --overwrite to replace it"),
            // Replacing a link would leave the old contents in the file that it names.
            Ok(_) => path.canonicalize()?,
            Err(_) => std::path::absolute(path)?,
        };
        let mut part = tempfile::Builder::new();
        Ok(Self {
            part: part.suffix(".part").tempfile_in(path.with_file_name(""))?,
            path,
            overwrite,
        })
    }

    pub fn folder(&self) -> PathBuf {
        self.path.with_file_name("")
    }

    /// Gives the file its name, durably.
    pub fn place(self) -> io::Result<()> {
        let folder = self.folder();
        self.part.as_file().sync_all()?;
        let placed = match self.overwrite {
            true => self.part.persist(self.path),
            false => self.part.persist_noclobber(self.path),
        };
        placed.map_err(|failure| failure.error)?;
        File::open(folder)?.sync_all()
    }
}
