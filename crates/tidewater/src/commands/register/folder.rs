//! Reading a folder of definitions, with one instance in each `.toml` file.

use std::{
    collections::HashMap,
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};

use super::definition::{Definition, Instance};

const MAX_FILE_BYTES: u64 = 64 << 10;

/// Reads a folder or a single file. One bad file fails the whole, so a slip never removes an instance.
pub fn read(path: &Path) -> anyhow::Result<Vec<Instance>> {
    let files = match path.is_dir() {
        true => files_in(path).with_context(|| format!("cannot list {path:?}"))?,
        false => vec![path.into()],
    };
    let (mut instances, mut sources) = (Vec::new(), HashMap::new());
    for file in &files {
        let instance = read_file(file).with_context(|| format!("{file:?}"))?;
        if let Some(other) = sources.insert(instance.keys.listing.clone(), file) {
            bail!("{other:?} and {file:?} have the same service and id");
        }
        instances.push(instance);
    }
    Ok(instances)
}

fn files_in(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        // Editors' swap files and the inner folders of a Kubernetes volume are hidden.
        if entry.file_name().as_bytes().starts_with(b".") {
            continue;
        }
        let path = entry.path();
        if path
            .extension()
            .is_some_and(|extension| extension.eq_ignore_ascii_case("toml"))
        {
            files.push(path);
        } else {
            eprintln!("warning: ignoring {path:?}, whose name does not end in .toml");
        }
    }
    files.sort();
    Ok(files)
}

fn read_file(path: &Path) -> anyhow::Result<Instance> {
    let metadata = fs::metadata(path)?;
    ensure!(
        metadata.is_file() && metadata.len() <= MAX_FILE_BYTES,
        "expected a regular file of at most {MAX_FILE_BYTES} bytes"
    );
    let mut definition: Definition = toml::from_str(&fs::read_to_string(path)?)?;
    definition.check_ca = definition.check_ca.map(|file| path.with_file_name(file));
    definition.validate()
}
