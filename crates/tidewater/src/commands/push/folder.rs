//! A folder's files as keys and values.

use std::{collections::BTreeMap, fs::File, io::Read, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use walkdir::WalkDir;

use crate::output::escape;

/// Only changes are pushed, so a folder may be larger than a push. These stop at the wrong folder.
const MOST_FILES: usize = 100_000;
const MOST_BYTES: u64 = 256 << 20;

pub type Files = BTreeMap<Bytes, Bytes>;

/// Links are followed, as a mounted ConfigMap needs.
pub fn read(folder: &Path, prefix: &[u8]) -> anyhow::Result<Files> {
    let name_of = |path: &Path| escape(path.as_os_str().as_bytes());
    ensure!(folder.is_dir(), "{} is not a folder", name_of(folder));
    let is_hidden = |path: &Path| {
        path != folder && (path.file_name()).is_some_and(|name| name.as_bytes().starts_with(b"."))
    };
    let (mut files, mut room) = (Files::new(), MOST_BYTES + 1);
    let walk = WalkDir::new(folder).follow_links(true).into_iter();
    for entry in walk.filter_entry(|entry| !is_hidden(entry.path())) {
        let entry = match entry {
            // An editor's lock is a hidden link that leads nowhere.
            Err(error) if error.path().is_some_and(is_hidden) => continue,
            entry => entry.map_err(|error| {
                anyhow!(
                    "cannot read the folder: {}",
                    escape(error.to_string().as_bytes())
                )
            })?,
        };
        let (path, kind) = (entry.path(), entry.file_type());
        if kind.is_dir() {
            continue;
        }
        ensure!(kind.is_file(), "{} is not a plain file", name_of(path));
        let mut value = Vec::new();
        let read = File::open(path).and_then(|file| file.take(room).read_to_end(&mut value));
        room -= read.with_context(|| format!("cannot read {}", name_of(path)))? as u64;
        ensure!(
            room > 0 && files.len() < MOST_FILES,
            "{} has over {MOST_FILES} files or {} MiB",
            name_of(folder),
            MOST_BYTES >> 20
        );
        let key = [prefix, path.strip_prefix(folder)?.as_os_str().as_bytes()].concat();
        files.insert(key.into(), value.into());
    }
    Ok(files)
}
