//! From an archive to the state at a past time, in memory.

use std::{
    io::{self, ErrorKind},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use tidewater_node::{BackupContents, BackupError, read_backup};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{
    Archive, Identities, Replay, Segment,
    archive::{FullBackup, segment_path},
    messages::{describe, format_time},
};

/// How many segments are downloaded at once.
const DOWNLOADS: usize = 16;

pub struct Rebuilt {
    pub contents: BackupContents,
    /// For the operator.
    pub warnings: Vec<String>,
    /// What is wrong with the last full backup before the time, if an earlier one took its place.
    pub damage: Option<String>,
}

/// Why a replay ended.
#[derive(PartialEq)]
enum End {
    Done,
    /// The uploader missed some entries, and started a new chain.
    Gap,
}

/// The state at the end of the second `until_seconds` since 1970, or else the latest one.
pub async fn rebuild(
    archive: &Archive,
    identities: &Identities,
    until_seconds: Option<u64>,
) -> Result<Rebuilt> {
    let all = archive.full_backups().await;
    let all = all.map_err(|error| anyhow!(describe(&error)))?;
    let oldest = all
        .first()
        .context("it holds no full backup: name a place that `tidewater backup --to` has filled")?;
    // An uploader that was paused leaves a late full backup under an early number.
    let is_in_time = |full: &FullBackup| until_seconds.is_none_or(|until| full.seconds <= until);
    let Some(chosen) = all.iter().rposition(is_in_time) else {
        bail!(
            "the backup starts later, at {}",
            format_time(oldest.seconds)
        );
    };
    let next = all.get(chosen + 1).copied();
    let restore = async |full: FullBackup| {
        let loaded = load(archive, full, identities).await;
        let loaded = loaded.with_context(|| format!("cannot read {}", full.path()))?;
        roll_forward(archive, identities, full, loaded, next, until_seconds).await
    };
    let damage = match restore(all[chosen]).await {
        Err(error) if is_damage(&error) => error,
        outcome => return outcome,
    };
    let least_time = UNIX_EPOCH + Duration::from_secs(all[chosen].seconds);
    for earlier in all[..chosen].iter().copied().rev().filter(is_in_time) {
        match restore(earlier).await {
            Err(error) if is_damage(&error) => {}
            Ok(rebuilt) if rebuilt.contents.header.taken_at >= least_time => {
                let (damage, earlier) = (describe(&damage), earlier.path());
                let damage = format!("{damage}. A restore starts from {earlier} instead");
                return Ok(Rebuilt {
                    damage: Some(damage),
                    ..rebuilt
                });
            }
            _ => break,
        }
    }
    Err(damage)
}

/// Whether a full backup's own bytes may be at fault, and not the way to the archive.
fn is_damage(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(BackupError::Damaged(_) | BackupError::NewerFormat(_))
    ) || error.is::<age::DecryptError>()
}

/// Replays the log on the `loaded` contents of `full`. `next` is the first full backup after the
/// wanted time.
async fn roll_forward(
    archive: &Archive,
    identities: &Identities,
    full: FullBackup,
    loaded: BackupContents,
    next: Option<FullBackup>,
    until_seconds: Option<u64>,
) -> Result<Rebuilt> {
    let mut replay = Replay::new(loaded, until_seconds);
    let outcome = replay_segments(archive, full, identities, &mut replay).await;

    let instead = match replay.passed_seconds {
        passed if passed >= full.seconds => format!("--at {} can be restored", format_time(passed)),
        _ => format!("{} can be restored as a file", full.path()),
    };
    // The replay goes past the wanted time only to reach a hash.
    let is_passed = until_seconds.is_some_and(|until| until <= replay.passed_seconds);
    let end = match outcome {
        Err(Failure::Unreadable(_)) if is_passed => End::Done,
        Err(Failure::Unreadable(error)) => bail!("{}. {instead}", describe(&error)),
        Err(Failure::Inconsistent(error)) => return Err(error),
        Ok(end) => end,
    };
    let mut warnings = Vec::new();
    if !replay.is_checked {
        warnings
            .push("no hash follows the last entries, so only their checksums were checked".into());
    }
    let (mut contents, seconds) = match (until_seconds, replay.found) {
        (Some(until), Some(found)) => (found, until),
        (Some(_), None) => match next {
            Some(next) => bail!(
                "the backup has a gap at that time. {instead}, and so can --at {}",
                format_time(next.seconds)
            ),
            None => bail!("the backup ends before that time. {instead}"),
        },
        (None, _) => {
            if end == End::Gap {
                warnings.push(
                    "later writes are left out: they follow a gap, and have no full backup".into(),
                );
            }
            let seconds = full
                .seconds
                .max(replay.passed_seconds)
                .max(replay.newest_seconds);
            (replay.head, seconds)
        }
    };
    let time = UNIX_EPOCH.checked_add(Duration::from_secs(seconds));
    contents.header.taken_at = time.context("the backup's time is out of range")?;
    Ok(Rebuilt {
        contents,
        warnings,
        damage: None,
    })
}

async fn load(
    archive: &Archive,
    full: FullBackup,
    identities: &Identities,
) -> Result<BackupContents> {
    let pieces = archive.store.get(&full.path()).await?.into_stream();
    let input = SyncIoBridge::new(StreamReader::new(pieces.map_err(io::Error::other)));
    let identities = identities.clone();
    let read = move || match read_backup(identities.reader(input)?) {
        // Decryption fails with these kinds, and the download with another.
        Err(BackupError::Io(error))
            if matches!(
                error.kind(),
                ErrorKind::InvalidData | ErrorKind::UnexpectedEof
            ) =>
        {
            Err(BackupError::Damaged(error.to_string()).into())
        }
        outcome => Ok(outcome?),
    };
    tokio::task::spawn_blocking(read).await?
}

enum Failure {
    /// The segments before this one are sound.
    Unreadable(anyhow::Error),
    /// Nothing since the last hash can be trusted.
    Inconsistent(anyhow::Error),
}

/// Applies the segments after `full`, until a hash has confirmed the state at the wanted time.
async fn replay_segments(
    archive: &Archive,
    full: FullBackup,
    identities: &Identities,
    replay: &mut Replay,
) -> Result<End, Failure> {
    let numbers = archive
        .segments_after(full.segment)
        .await
        .map_err(Failure::Unreadable)?;
    let paths = (full.segment + 1..=numbers.last().copied().unwrap_or(0)).map(segment_path);
    let mut objects = stream::iter(paths)
        .map(async |path| (archive.get(&path).await, path))
        .buffered(DOWNLOADS);
    while let Some((object, path)) = objects.next().await {
        let segment = object
            .and_then(|object| object.context("the backup has a gap: it is missing"))
            .and_then(|object| Segment::open(&object, identities))
            .map_err(|error| Failure::Unreadable(error.context(format!("cannot read {path}"))))?;
        if segment.after.is_none() {
            return Ok(End::Gap);
        }
        (replay.apply(segment)).map_err(|error| {
            Failure::Inconsistent(error.context(format!("cannot apply {path}")))
        })?;
        if replay.found.is_some() && replay.is_checked {
            break;
        }
    }
    Ok(End::Done)
}
