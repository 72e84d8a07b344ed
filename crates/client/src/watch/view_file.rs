//! An instance's views on disk, for a start while the cluster is out of reach.
//!
//! The file is a magic string, one protobuf message and a checksum. It is replaced whole.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use prost::Message;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    KeyRange,
    watch::{
        board::{Board, Stage},
        saved::Saved,
    },
};

const MAGIC: &[u8] = b"tidewater views 1 (Rust)\n";
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Views that do not change are saved this often in the largest age, so that the file stays usable.
const SAVES_PER_AGE: u32 = 4;

#[derive(Clone, Debug)]
pub(crate) struct ViewFile {
    pub path: PathBuf,
    pub max_age: Duration,
    /// Those that the client was given. They are all that names a cluster which is out of reach.
    pub endpoints: Vec<String>,
}

impl ViewFile {
    /// What the file holds of `ranges`, if it can be trusted. If not, the log says why.
    pub async fn load(&self, ranges: &[KeyRange]) -> Option<Saved> {
        let (file, ranges) = (self.clone(), ranges.to_vec());
        match spawn_blocking(move || file.read(&ranges)).await.ok()? {
            Ok(saved) => return Some(saved),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
            Err(cause) => tracing::warn!(path = ?self.path, %cause, "ignoring the view file"),
        }
        None
    }

    fn read(&self, ranges: &[KeyRange]) -> io::Result<Saved> {
        let (mut file, mut bytes) = (File::open(&self.path)?, Vec::new());
        if file.metadata()?.permissions().mode() & 0o077 != 0 {
            return Err(io::Error::other("other users have access to it"));
        }
        file.read_to_end(&mut bytes)?;
        let framed = bytes.strip_prefix(MAGIC);
        let framed = framed.ok_or(io::Error::other("it is not a view file of this client"))?;
        let saved = match framed.split_last_chunk() {
            Some((body, sum)) if xxh3_64(body).to_le_bytes() == *sum => Saved::decode(body)?,
            _ => return Err(io::Error::other("it is damaged")),
        };
        let flaw = match saved.age() {
            _ if !saved.endpoints.iter().any(|e| self.endpoints.contains(e)) => {
                "it is of a cluster with other endpoints"
            }
            _ if ranges.iter().any(|range| saved.view(range).is_none()) => "it lacks a range",
            None => "it is from the future",
            Some(age) if age > self.max_age => "it is too old",
            Some(_) => return Ok(saved),
        };
        Err(io::Error::other(flaw))
    }

    /// Saves the views once they are live, and from then on as they change.
    pub async fn keep(self, board: Board) {
        // The board outlasts a failure, and has nothing to save until then.
        let _ = board.reached(Stage::Watching).await;
        let refresh = self.max_age / SAVES_PER_AGE;
        let mut last: Option<(u64, Instant)> = None;
        loop {
            let changes = board.changes();
            if last.is_none_or(|(saved, at)| saved != changes || at.elapsed() >= refresh) {
                last = self.save(&board).await.then(|| (changes, Instant::now()));
            }
            sleep(refresh.min(SAVE_INTERVAL)).await;
        }
    }

    /// A failure is only logged, since the instance runs as well without its file.
    pub async fn save(&self, board: &Board) -> bool {
        let Some(mut saved) = board.to_save() else {
            return false;
        };
        saved.endpoints.clone_from(&self.endpoints);
        let path = self.path.clone();
        let written = spawn_blocking(move || write(&path, &saved)).await;
        if let Ok(Err(error)) = &written {
            tracing::warn!(path = ?self.path, %error, "cannot save the view file");
        }
        matches!(written, Ok(Ok(())))
    }
}

fn write(path: &Path, saved: &Saved) -> io::Result<()> {
    let body = saved.encode_to_vec();
    // Only its owner has access to a temporary file.
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    for part in [MAGIC, &body, &xxh3_64(&body).to_le_bytes()] {
        file.write_all(part)?;
    }
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{fs, time::SystemTime};

    use super::*;
    use crate::{Revision, watch::saved::SavedView};

    #[test]
    fn a_file_that_cannot_be_trusted_is_refused_with_the_cause() {
        let dir = tempfile::tempdir().unwrap();
        let file = ViewFile {
            path: dir.path().join("views"),
            max_age: Duration::from_secs(3600),
            endpoints: vec!["a".into(), "b".into()],
        };
        let (ranges, now) = ([KeyRange::Key("k".into())], SystemTime::now());
        let save = |confirmed, endpoint: &str| {
            let views = vec![SavedView::new(&ranges[0], Revision(7), Vec::new())];
            let saved = Saved {
                endpoints: vec![endpoint.into()],
                ..Saved::new(1, confirmed, views)
            };
            write(&file.path, &saved).unwrap();
        };
        let refused_as = |cause: &str| {
            let error = file.read(&ranges).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        };
        for (confirmed, endpoint, cause) in [
            (now - file.max_age * 2, "b", "too old"),
            (now + file.max_age, "b", "future"),
            (now, "c", "other endpoints"),
        ] {
            save(confirmed, endpoint);
            refused_as(cause);
        }

        save(now - file.max_age / 2, "b");
        assert_eq!(file.read(&ranges).unwrap().views[0].revision, 7);
        assert!(file.read(&[KeyRange::Key("other".into())]).is_err());
        let good = fs::read(&file.path).unwrap();
        for place in 0..good.len() {
            let mut flipped = good.clone();
            flipped[place] ^= 1;
            for bad in [&flipped, &good[..place]] {
                fs::write(&file.path, bad).unwrap();
                refused_as(if place < MAGIC.len() {
                    "not a view file"
                } else {
                    "damaged"
                });
            }
        }
        fs::write(&file.path, good).unwrap();
        fs::set_permissions(&file.path, fs::Permissions::from_mode(0o640)).unwrap();
        refused_as("other users");
    }
}
