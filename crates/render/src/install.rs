//! Puts rendered texts in place: write beside the output, check, rename, and reload.
//!
//! | A crash comes | The output | The next run |
//! |---|---|---|
//! | Before the rename | Is the old one | Deletes the hidden file, renders, renames and reloads |
//! | Between the rename and the reload's success | Is the new one | Finds the marker file, and reloads |

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use rustix::{
    fs::{XattrFlags, fremovexattr, fsetxattr, getxattr},
    io::Errno,
};
use tempfile::TempPath;

use crate::{Rendered, Rendering, shell};

const CANDIDATE_PREFIX: &str = ".tidewater-render-";
const ACCESS_ACL: &str = "system.posix_acl_access";
/// Linux's limit for an extended attribute.
const MAX_ACL_BYTES: usize = 64 << 10;

pub struct Installer {
    /// A shell command that must accept each new file, which it gets as `$1`.
    pub check: Option<String>,
    /// A shell command to run once files have been replaced.
    pub reload: Option<String>,
    pub command_timeout: Duration,
}

impl Installer {
    /// Replaces each output whose text differs, and returns those. If any fails its check, none is
    /// replaced.
    pub async fn replace<'a>(&self, rendering: &'a Rendering) -> anyhow::Result<Vec<&'a Path>> {
        let cannot_write = |output: &Path| format!("cannot write {}", output.display());
        let mut candidates = Vec::new();
        for (output, text) in files_of(rendering) {
            let candidate = Candidate::write(output, text).with_context(|| cannot_write(output))?;
            candidates.extend(candidate.map(|candidate| (output, candidate)));
        }
        if let Some(check) = &self.check {
            for (output, candidate) in &candidates {
                let checked = shell::run(check, Some(&candidate.file), self.command_timeout).await;
                checked.with_context(|| {
                    format!(
                        "no file is replaced, because the check of the new {} failed",
                        output.display()
                    )
                })?;
            }
        }
        let mut replaced = Vec::new();
        for (output, candidate) in candidates {
            candidate
                .install(self.reload.is_some())
                .with_context(|| cannot_write(output))?;
            replaced.push(output);
        }
        Ok(replaced)
    }

    /// Runs the reload if an output has been replaced since it last succeeded, also by an earlier
    /// process. Returns whether it ran.
    pub async fn reload_if_owed(&self, rendering: &Rendering) -> anyhow::Result<bool> {
        let paths = files_of(rendering).flat_map(|(output, _)| resolve(output));
        let markers: Vec<_> = paths
            .map(|path| marker_of(&path))
            .filter(|it| it.exists())
            .collect();
        let Some(reload) = self.reload.as_ref().filter(|_| !markers.is_empty()) else {
            return Ok(false);
        };
        let reloaded = shell::run(reload, None, self.command_timeout).await;
        reloaded.context("the files are in place, but the reload failed")?;
        for marker in markers {
            fs::remove_file(&marker)
                .with_context(|| format!("cannot remove {}", marker.display()))?;
        }
        Ok(true)
    }
}

/// A synced file with an output's new text. Dropping it deletes the file.
struct Candidate {
    file: TempPath,
    /// Shows other processes that the file is in use. It is read-only, so a check may run the file.
    _lock: File,
    destination: PathBuf,
}

impl Candidate {
    /// `None` if the output already has this text.
    fn write(output: &Path, text: &str) -> anyhow::Result<Option<Self>> {
        let destination = resolve(output)?;
        if fs::read(&destination).is_ok_and(|old| old == text.as_bytes()) {
            return Ok(None);
        }
        remove_abandoned_candidates(folder_of(&destination));
        let old = fs::metadata(&destination).ok();
        // The name is hidden from a glob such as *.conf, but keeps the extension for the check.
        let file = tempfile::Builder::new()
            .prefix(CANDIDATE_PREFIX)
            .suffix(&format!(
                ".{}",
                destination.file_name().unwrap_or_default().display()
            ))
            .permissions(Permissions::from_mode(if old.is_some() {
                0o600
            } else {
                0o666
            }))
            .tempfile_in(folder_of(&destination))
            // With the random name in it, the same failure would be logged anew at each try.
            .map_err(|error| io::Error::from(error.kind()))?;
        let lock = File::open(file.path())?;
        lock.lock_shared()?;
        if let Some(old) = old {
            fchown(&file, Some(old.uid()), Some(old.gid()))
                .context("cannot keep its owner and group")?;
            copy_acl(&destination, file.as_file())
                .context("cannot keep its access control list")?;
            file.as_file().set_permissions(old.permissions())?;
        }
        file.as_file().write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        Ok(Some(Self {
            file: file.into_temp_path(),
            _lock: lock,
            destination,
        }))
    }

    fn install(self, needs_reload: bool) -> io::Result<()> {
        let folder = File::open(folder_of(&self.destination))?;
        if needs_reload {
            // Unlike `create`, this follows no link that another user may have put there.
            match File::create_new(marker_of(&self.destination)) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                _ => folder.sync_all()?,
            }
        }
        self.file.persist(&self.destination)?;
        folder.sync_all()
    }
}

/// Deletes the files that killed processes left. One that cannot be deleted does no harm.
/// An empty one stays, since its process may have yet to lock it.
fn remove_abandoned_candidates(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(CANDIDATE_PREFIX)
            && entry
                .metadata()
                .is_ok_and(|it| it.is_file() && it.len() > 0)
            && File::open(entry.path()).is_ok_and(|file| file.try_lock().is_ok())
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

/// With an access control list, a mode's group bits are the list's mask. The mode alone would give
/// those rights to the file's group, and take them from the users that the list names.
fn copy_acl(old: &Path, new: &File) -> rustix::io::Result<()> {
    let mut acl = vec![0; MAX_ACL_BYTES];
    match getxattr(old, ACCESS_ACL, &mut acl[..]) {
        Ok(length) => fsetxattr(new, ACCESS_ACL, &acl[..length], XattrFlags::empty()),
        // The new file may have inherited its folder's default list.
        Err(Errno::NODATA | Errno::NOTSUP) => match fremovexattr(new, ACCESS_ACL) {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
            outcome => outcome,
        },
        Err(error) => Err(error),
    }
}

/// The real path of a file that need not exist yet, so that a symbolic link to it stays one.
pub(crate) fn resolve(file: &Path) -> anyhow::Result<PathBuf> {
    if file.exists() || file.is_symlink() {
        let path = file
            .canonicalize()
            .context("its symbolic link cannot be followed")?;
        ensure!(path.is_file(), "it is not a regular file");
        return Ok(path);
    }
    ensure!(!file.to_string_lossy().ends_with('/'), "it names no file");
    let file = path::absolute(file)?;
    let folder = folder_of(&file)
        .canonicalize()
        .context("its folder cannot be opened")?;
    Ok(folder.join(file.file_name().context("it names no file")?))
}

fn files_of(rendering: &Rendering) -> impl Iterator<Item = (&Path, &str)> {
    let texts = rendering.texts.iter();
    texts.filter_map(|Rendered { output, text }| Some((output.as_deref()?, text.as_str())))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn marker_of(path: &Path) -> PathBuf {
    path.with_file_name(format!(
        ".{}.needs-reload",
        path.file_name().unwrap_or_default().display()
    ))
}
