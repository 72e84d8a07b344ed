//! One kind's files: `KIND.jsonl`, and the three before it.
//!
//! The file is opened for each batch. So anyone may move or delete it, and need send no signal.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use super::Kind;

const FILES: u64 = 4;

pub(super) struct Files<'a> {
    pub folder: &'a Path,
    pub kind: Kind,
    /// Of all of them together.
    pub max_bytes: u64,
}

impl Files<'_> {
    /// Takes whole lines off the front of `lines`. After a failure, those left were not written.
    pub fn append(&self, lines: &mut &[u8]) -> io::Result<()> {
        while !lines.is_empty() {
            let mut file = self.open()?;
            let len = end_torn_line(&mut file)?;
            let room = (self.max_bytes / FILES).saturating_sub(len) as usize;
            let fitting = &lines[..lines.len().min(room)];
            let end = match fitting.iter().rposition(|&byte| byte == b'\n') {
                Some(last) => last + 1,
                None if len == 0 => return Err(io::Error::other("a record is too long")),
                None => {
                    self.rotate()?;
                    continue;
                }
            };
            (file.write_all(&lines[..end])).inspect_err(|_| drop(file.set_len(len)))?;
            *lines = &lines[end..];
            // The other kinds come too fast to share the log's disk with a sync.
            if matches!(self.kind, Kind::Admin | Kind::Backups) {
                file.sync_data()?;
            }
        }
        Ok(())
    }

    pub fn open(&self) -> io::Result<File> {
        let mut options = File::options();
        options.create(true).read(true).append(true).mode(0o600);
        match options.open(self.path(0)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                DirBuilder::new().mode(0o700).create(self.folder)?;
                options.open(self.path(0))
            }
            opened => opened,
        }
    }

    fn rotate(&self) -> io::Result<()> {
        (1..FILES)
            .rev()
            .try_for_each(|age| match fs::rename(self.path(age - 1), self.path(age)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                renamed => renamed,
            })
    }

    fn path(&self, age: u64) -> PathBuf {
        self.folder.join(match age {
            0 => format!("{}.jsonl", self.kind.name()),
            _ => format!("{}.jsonl.{age}", self.kind.name()),
        })
    }
}

/// A power cut may leave half a record, which must not spoil the next. Returns the file's length.
fn end_torn_line(file: &mut File) -> io::Result<u64> {
    let (len, mut last) = (file.metadata()?.len(), [b'\n']);
    if len > 0 {
        file.read_exact_at(&mut last, len - 1)?;
    }
    if last == [b'\n'] {
        return Ok(len);
    }
    file.write_all(b"\n")?;
    Ok(len + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files(folder: &Path) -> Files<'_> {
        Files {
            folder,
            kind: Kind::Writes,
            max_bytes: 4 * 8,
        }
    }

    #[test]
    fn the_newest_lines_are_kept_whole_within_the_bound() {
        let folder = tempfile::tempdir().unwrap();
        let files = files(folder.path());
        let lines: String = (10..21).map(|number| format!("{number}\n")).collect();
        files.append(&mut lines.as_bytes()).unwrap();
        let kept = [3, 2, 1, 0].map(|age| fs::read_to_string(files.path(age)).unwrap());
        assert_eq!(kept, ["14\n15\n", "16\n17\n", "18\n19\n", "20\n"]);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 4);
    }

    #[test]
    fn a_torn_line_does_not_spoil_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let files = files(folder.path());
        fs::write(files.path(0), "to").unwrap();
        files.append(&mut &b"next\n"[..]).unwrap();
        assert_eq!(fs::read_to_string(files.path(0)).unwrap(), "to\nnext\n");
    }
}
