//! Between consensus and the log on disk: writes, reads, and how much of it to keep.

use std::time::Duration;

use bytes::{Buf, Bytes};
use tidewater_consensus::{Core, Entry, HardState, Position, SurveyState, Write};
use tidewater_storage::{self as storage, Log, LogReader, StorageError};
use tidewater_wire::LogIndex;

use crate::machine::{
    disk::{
        log_identity::{NAMES_END, POLLED_BYTES, polled_term},
        log_reach::LogReach,
    },
    store::Store,
};

/// How long after the last chunk of a snapshot its receiver may take to load it and come back.
const SNAPSHOT_HOLD: Duration = Duration::from_secs(60);

/// Where the count of writes ends in a frame's opaque bytes, and the survey's state begins.
const WRITES_END: usize = NAMES_END + size_of::<u64>();

/// Adds a write to what the next [`Log::sync`] makes durable.
pub fn stage(log: &mut Log, write: Write) {
    if let Some(Position { term, index }) = write.reset {
        log.reset(storage::Position { term, index });
    }
    for Entry { index, term, data } in write.entries {
        log.append(storage::Entry { index, term, data });
    }
    let HardState {
        term,
        vote,
        commit,
        polled,
        writes,
    } = write.state;
    let mut floor = log.hard_state().floor.to_vec();
    floor.resize(floor.len().max(POLLED_BYTES), 0);
    floor[..POLLED_BYTES].copy_from_slice(&polled.0.to_le_bytes());
    // Without the names before them, these bytes would be read as names.
    if floor.len() >= NAMES_END {
        floor.resize(floor.len().max(WRITES_END), 0);
        floor[NAMES_END..WRITES_END].copy_from_slice(&writes.to_le_bytes());
        if let Some(survey_state) = write.survey_state {
            floor.truncate(WRITES_END);
            survey_state.encode(&mut floor);
        }
    }
    log.set_hard_state(storage::HardState {
        term,
        vote,
        commit,
        floor: Bytes::from(floor),
        lost_entries: false,
    });
}

/// If opening the log dropped a bad last frame, has the frame that will take its place say so.
pub(crate) fn stage_dropped_frame(log: &mut Log) {
    if log.dropped_frame() {
        stage_survey_state(log, SurveyState::note_dropped_frame);
    }
}

/// Changes the survey's state in the log's next frame, unless no frame has named the log's owner yet.
pub(crate) fn stage_survey_state(log: &mut Log, change: impl FnOnce(&mut SurveyState)) {
    let stored = log.hard_state().clone();
    if stored.floor.len() < NAMES_END {
        return;
    }
    let (mut floor, mut survey_state) = (stored.floor.to_vec(), survey_state(log));
    change(&mut survey_state);
    floor.resize(WRITES_END, 0);
    survey_state.encode(&mut floor);
    log.set_hard_state(storage::HardState {
        floor: Bytes::from(floor),
        ..stored
    });
}

impl Store {
    /// Answers [`Output::Fetch`](tidewater_consensus::Output::Fetch). Entries that have gone bad
    /// since start-up are as good as trimmed if they were for a peer, which then gets a snapshot.
    pub fn fetch(
        &self,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, StorageError> {
        match read(&self.log, from, through, max_bytes) {
            Err(error) if from <= self.applied() => {
                tracing::warn!(%error, "cannot read old log entries for a peer");
                Ok(Vec::new())
            }
            result => result,
        }
    }

    /// [`Log::sync`], with the care that a sole voter needs. Any change of members reaches the
    /// identity file first, so that a node that loses its log knows who else has what was in it.
    pub fn sync_log(&self, log: &mut Log) -> Result<(), StorageError> {
        let version = self.view.with_membership(|it| it.version);
        if self.saved_identity.lock().membership.version < version {
            match self.save_identity(|_| ()) {
                // The log may have room on a disk of its own, and the notary tries again.
                Err(StorageError::Full(_)) => {}
                saved => saved?,
            }
        }
        log.set_only_copy(self.view.with_membership(|it| it.voters().eq([self.id])));
        log.sync()?;
        self.log_facts.record_sync(LogReach::of(log));
        Ok(())
    }
}

pub(crate) fn hard_state(log: &Log) -> HardState {
    let stored = log.hard_state();
    let mut after_names = stored.floor.get(NAMES_END..).unwrap_or_default();
    HardState {
        term: stored.term,
        vote: stored.vote,
        commit: stored.commit,
        polled: polled_term(stored),
        writes: after_names.try_get_u64_le().unwrap_or(0),
    }
}

pub(crate) fn survey_state(log: &Log) -> SurveyState {
    let stored = log.hard_state().floor.get(WRITES_END..);
    stored.and_then(SurveyState::decode).unwrap_or_default()
}

pub(crate) fn read(
    log: &LogReader,
    from: LogIndex,
    through: LogIndex,
    max_bytes: usize,
) -> Result<Vec<Entry>, StorageError> {
    let entries = log.read(from, through, max_bytes)?.into_iter();
    Ok(entries
        .map(|storage::Entry { index, term, data }| Entry { index, term, data })
        .collect())
}

/// The last entry of each term in the log.
pub(crate) fn term_ends(log: &LogReader) -> Vec<Position> {
    let (mut end, last) = (log.base().index, log.last().index);
    let mut ends = Vec::new();
    while let Some(term) = log.term(end.next()) {
        end = last_where(end.next(), last, |index| log.term(index) == Some(term));
        ends.push(Position { term, index: end });
    }
    ends
}

/// The last index up to `high` for which `holds`, given that it stops holding only once. `low` if
/// there is none after it.
fn last_where(mut low: LogIndex, mut high: LogIndex, holds: impl Fn(LogIndex) -> bool) -> LogIndex {
    while low < high {
        let middle = LogIndex(high.0 - (high.0 - low.0) / 2);
        if holds(middle) {
            low = middle;
        } else {
            high = LogIndex(middle.0 - 1);
        }
    }
    low
}

/// Decides how much log to keep behind the checkpoint.
///
/// The log is normally short, to save room. But while a peer is catching up, the
/// entries that it will need next stay, until they outweigh a fresh snapshot twice over. A log
/// that is trimmed faster than a snapshot loads would have that peer fetch snapshots for ever.
/// The entries that a continuous backup lacks stay too, up to a limit.
#[derive(Default)]
pub struct Trimmer {
    /// The oldest snapshot served lately, and until when the entries after it are held.
    hold: Option<(LogIndex, Duration)>,
    trimmed: LogIndex,
}

impl Trimmer {
    /// Call a few times a second. If it returns an index, the core has let go of the entries up
    /// to there, and the caller passes it to [`Log::trim`] after the writes output so far.
    pub fn step(&mut self, store: &Store, core: &mut Core, now: Duration) -> Option<LogIndex> {
        // The holds are read last, so that none is missed that is older than the checkpoint.
        let (applied, checkpoint) = (store.applied(), store.checkpoint.summary());
        let (covered, state_bytes) = (checkpoint.index.min(applied), checkpoint.bytes);
        self.hold.take_if(|(_, until)| *until < now);
        if let Some(served) = store.log_holds.take_snapshot_served() {
            let oldest = self.hold.map_or(served, |(held, _)| held.min(served));
            self.hold = Some((oldest, now + SNAPSHOT_HOLD));
        }

        let (log, tuning) = (&store.log, &store.tuning);
        let (base, last) = (log.base().index, log.last().index);
        let keeping = |bytes| last_where(base, last, |index| log.bytes_after(index) >= bytes);
        let mut through = keeping(tuning.log_bytes.max(state_bytes / 8));
        // A start reads all of the log, so an archive gets less than a peer. Nor may it fill the disk.
        let for_archives = (8 * tuning.log_bytes).min(store.space.log_room_bytes() / 2);
        let least = keeping(for_archives).min(through);
        if let Some(archived) = store.log_holds.archived_through(least) {
            through = through.min(archived);
        }
        if let Some(count) = tuning.checkpoint_writes {
            through = through.max(LogIndex(covered.0.saturating_sub(count)));
        }
        let needed_by_peers = core
            .needed_by_peers()
            .map(|next| LogIndex(next.0.saturating_sub(1)));
        let held = self.hold.map(|(index, _)| index);
        if let Some(needed) = needed_by_peers.into_iter().chain(held).min() {
            through = through.min(needed.max(keeping(8 * tuning.log_bytes + 2 * state_bytes)));
        }
        if store.log_holds.is_whole_log_held() {
            through = base;
        }
        through = through.max(log.damaged_through());
        if store.is_short_of_space() {
            through = last;
        }

        let through = through.min(covered).min(last);
        (through > self.trimmed.max(base)).then(|| {
            core.trim(through);
            self.trimmed = through;
            through
        })
    }
}
