//! From an archive to the state at a past time, in memory.

use std::{
    io::{self, ErrorKind},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use tidewater_node::{BackupContents, BackupError, read_backup};
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::{
    Archive, Identities, Replay, Segment,
    archive::{FullBackup, segment_path},
    messages::{describe, format_time},
    segment::Link,
};

const HAS_A_GAP: &str = "the backup has a gap at that time";
const IN_DOUBT: &str = "that time is in doubt, since the nodes' clocks were not seen to agree";

pub struct Rebuilt {
    pub contents: BackupContents,
    /// For the operator.
    pub warnings: Vec<String>,
    /// What is wrong with the last full backup before the time, if an earlier one took its place.
    pub damage: Option<String>,
    /// Whether several clocks had agreed on each date that was used.
    is_agreed: bool,
    /// Whether it is the last state before a gap, and so may be from early in its second.
    is_cut_short: bool,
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
    let Some(chosen) = all.iter().rposition(|full| is_in_time(full, until_seconds)) else {
        let start = all.iter().find_map(|full| full.date());
        let start = start.with_context(|| format!("{IN_DOUBT}. Leave out --at"))?;
        bail!("the backup starts later, at {}", format_time(start));
    };
    let rebuilt = rebuild_from(archive, identities, &all, chosen, until_seconds).await?;
    if until_seconds.is_none() {
        check_end(archive, &rebuilt, all[chosen]).await?;
    }
    if let Some(until) = until_seconds
        && (!rebuilt.is_agreed || archive.has_reversal_since(*oldest).await?)
    {
        archive.check_dates(identities, &all, chosen, until).await?;
    }
    Ok(rebuilt)
}

/// The state after all the unbroken log that follows the full backup with that `number`. It needs no time.
pub async fn rebuild_end_of(
    archive: &Archive,
    identities: &Identities,
    number: u64,
) -> Result<Rebuilt> {
    let all = archive.full_backups().await;
    let all = all.map_err(|error| anyhow!(describe(&error)))?;
    let chosen = (all.iter().position(|full| full.segment == number)).with_context(|| {
        format!("no full backup has the number {number}: see the names in full/")
    })?;
    let rebuilt = rebuild_from(archive, identities, &all, chosen, None).await?;
    if !rebuilt.is_cut_short {
        check_end(archive, &rebuilt, all[all.len() - 1]).await?;
    }
    Ok(rebuilt)
}

/// Fails if the archive shows that it once went on beyond its last segment, at which `rebuilt` ends.
async fn check_end(archive: &Archive, rebuilt: &Rebuilt, newest: FullBackup) -> Result<()> {
    let end = rebuilt
        .contents
        .header
        .taken_at
        .duration_since(UNIX_EPOCH)?;
    ensure!(
        !archive.has_lost_its_end().await?,
        "the backup's newest objects are missing, and what is left ends at {}. Give an earlier --at, or restore {} as a file. If it is a copy, copy it again, with the object `end` first. If it was copied while an uploader ran, removing `end` from the copy accepts that time",
        format_time(end.as_secs()),
        newest.path()
    );
    Ok(())
}

/// Starts from the full backup `all[chosen]`, or from an earlier one if that is damaged.
async fn rebuild_from(
    archive: &Archive,
    identities: &Identities,
    all: &[FullBackup],
    chosen: usize,
    until_seconds: Option<u64>,
) -> Result<Rebuilt> {
    let next = all[chosen + 1..].iter().find_map(|full| full.date());
    let restore = async |full: FullBackup| {
        let loaded = load(archive, full, identities).await;
        let loaded = loaded.with_context(|| format!("cannot read {}", full.path()))?;
        roll_forward(archive, identities, full, loaded, next, until_seconds).await
    };
    let damage = match restore(all[chosen]).await {
        Err(error) if is_damage(&error) => error,
        outcome => return outcome,
    };
    let least_time = (all[chosen].date()).map(|it| UNIX_EPOCH + Duration::from_secs(it));
    let is_as_late = |rebuilt: &Rebuilt| {
        let time = rebuilt.contents.header.taken_at;
        match rebuilt.is_cut_short {
            true => least_time.is_some_and(|least| time > least),
            false => least_time.is_none_or(|least| time >= least),
        }
    };
    let earlier = all[..chosen].iter().copied().rev();
    for earlier in earlier.filter(|full| is_in_time(full, until_seconds)) {
        match restore(earlier).await {
            Err(error) if is_damage(&error) => {}
            Ok(rebuilt) if is_as_late(&rebuilt) => {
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

/// An uploader that was paused leaves a late full backup under an early number.
fn is_in_time(full: &FullBackup, until_seconds: Option<u64>) -> bool {
    until_seconds.is_none_or(|until| full.seconds <= until)
}

/// Whether a full backup itself may be at fault, or the sector that it is on.
fn is_damage(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(BackupError::Damaged(_) | BackupError::NewerFormat(_) | BackupError::Io(_))
    ) || error.is::<age::DecryptError>()
        || error.is::<io::Error>()
}

/// Replays the log on the `loaded` contents of `full`. `next` is the date of the first full backup
/// after the wanted time.
async fn roll_forward(
    archive: &Archive,
    identities: &Identities,
    full: FullBackup,
    loaded: BackupContents,
    next: Option<u64>,
    until_seconds: Option<u64>,
) -> Result<Rebuilt> {
    let mut replay = Replay::new(loaded, until_seconds);
    let mut is_agreed = resume_timeline(archive, identities, full, &mut replay).await;
    ensure!(
        until_seconds.is_none() || !replay.timeline.is_past(full.seconds),
        "that time is in doubt, since a wrong clock named {}. Move that away, or leave out --at",
        full.path()
    );
    let outcome = replay_segments(archive, full, identities, &mut replay, &mut is_agreed).await;

    let timeline = replay.timeline;
    let last_seconds = replay.passed_seconds.max(timeline.newest_seconds);
    // Nothing will complete the last second before a gap, so it stands for the chain's end.
    let chain_end = (matches!(outcome, Ok(End::Gap))
        && last_seconds >= timeline.sound_from_seconds)
        .then_some(last_seconds);
    let offer = |seconds: u64| match seconds >= full.seconds {
        true => format!("--at {} can be restored", format_time(seconds)),
        false => format!("{} can be restored as a file", full.path()),
    };
    let or_at = |seconds: u64| format!(", and so can --at {}", format_time(seconds));
    let instead = offer(chain_end.unwrap_or(replay.passed_seconds));
    // The replay goes past the wanted time only to reach a hash.
    let end = match outcome {
        Err(Failure::Unreadable(_)) if replay.found.is_some() => End::Done,
        Err(Failure::Unreadable(error)) => bail!("{}. {instead}", describe(&error)),
        Err(Failure::Inconsistent(error)) => return Err(error),
        Ok(end) => end,
    };
    if let Some((before, after)) = replay.doubt {
        bail!("{IN_DOUBT}. {}{}", offer(before), or_at(after));
    }
    let is_cut_short = end == End::Gap && replay.found.is_none();
    let is_in_doubt = replay.is_in_doubt();
    let mut warnings = Vec::new();
    if !replay.is_checked {
        warnings
            .push("no hash follows the last entries, so only their checksums were checked".into());
    }
    let (mut contents, seconds) = match (until_seconds, replay.found) {
        (Some(until), Some(found)) => (found, until),
        (Some(until), None) if chain_end == Some(until) => {
            warnings
                .push("a gap begins within that second, so its last writes may be left out".into());
            (replay.head, until)
        }
        (Some(_), None) if is_cut_short && chain_end.is_none_or(|it| it < full.seconds) => bail!(
            "{}. {instead}{}. For the last writes before the gap, give --end-of {} in place of --at",
            if is_in_doubt { IN_DOUBT } else { HAS_A_GAP },
            next.map(or_at).unwrap_or_default(),
            full.segment
        ),
        (Some(_), None) if is_in_doubt => {
            bail!("{IN_DOUBT}. {instead}, and so can the latest state, without --at")
        }
        (Some(_), None) => match next {
            Some(next) => bail!("{HAS_A_GAP}. {instead}{}", or_at(next)),
            None => bail!("the backup ends before that time. {instead}"),
        },
        (None, _) => {
            if end == End::Gap {
                warnings.push("later writes are left out: they follow a gap".into());
            }
            if timeline.is_in_doubt() {
                warnings.push(
                    "the time of the last writes is in doubt, and may be later than is shown"
                        .into(),
                );
            }
            let claimed = replay.head.header.taken_at.duration_since(UNIX_EPOCH)?;
            let known = (Some(last_seconds).filter(|&seconds| seconds > 0)).max(full.date());
            (replay.head, known.unwrap_or(claimed.as_secs()))
        }
    };
    let time = UNIX_EPOCH.checked_add(Duration::from_secs(seconds));
    contents.header.taken_at = time.context("the backup's time is out of range")?;
    Ok(Rebuilt {
        contents,
        warnings,
        damage: None,
        is_agreed,
        is_cut_short,
    })
}

/// Takes up the timeline from the segment that `full` follows, which a restore can also do without.
/// Returns whether several clocks are known to have agreed on the date of `full`.
async fn resume_timeline(
    archive: &Archive,
    identities: &Identities,
    full: FullBackup,
    replay: &mut Replay,
) -> bool {
    let Ok(Some(object)) = archive.get(&segment_path(full.segment)).await else {
        return false;
    };
    let stored = Link::of(&object).ok().and_then(|link| link.timeline);
    if let Some(timeline) = stored {
        replay.timeline = timeline;
    } else if let Ok(segment) = Segment::open(&object, identities) {
        replay.timeline.note(&segment);
    }
    stored.is_some()
}

async fn load(
    archive: &Archive,
    full: FullBackup,
    identities: &Identities,
) -> Result<BackupContents> {
    let pieces = archive.pieces(full.path()).await?;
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
    is_agreed: &mut bool,
) -> Result<End, Failure> {
    let numbers = archive
        .segments_after(full.segment)
        .await
        .map_err(Failure::Unreadable)?;
    let mut objects = archive.download(full.segment + 1..=numbers.last().copied().unwrap_or(0));
    while let Some((object, path)) = objects.next().await {
        let (link, segment) = object
            .and_then(|object| object.context("the backup has a gap: it is missing"))
            .and_then(|object| Ok((Link::of(&object)?, Segment::open(&object, identities)?)))
            .map_err(|error| Failure::Unreadable(error.context(format!("cannot read {path}"))))?;
        if segment.after.is_none() {
            return Ok(End::Gap);
        }
        *is_agreed &= link.timeline.is_some();
        (replay.apply(segment)).map_err(|error| {
            Failure::Inconsistent(error.context(format!("cannot apply {path}")))
        })?;
        if replay.doubt.is_some() || replay.found.is_some() && replay.is_checked {
            break;
        }
    }
    Ok(End::Done)
}
