//! Runs: how a log is told from an older state of itself, and from a clone.
//!
//! A *run* is a stretch of time in which a log is known to have forgotten nothing. It begins with a
//! survey, and outlives its process if the next process finds a [`RestartNote`] that the log meets.
//! The note is kept in the machine's memory, so a rollback of the disk does not take it back too.
//!
//! ```text
//!   boot     kill       kill      power cut    boot
//!    |--------|----------|------------|          |---------
//!    run 7    note met   note met                no note: run 8, after a survey
//! ```
//!
//! Peers record the latest run of each member, and ignore earlier ones. So once a clone has passed
//! its survey, its original is part of no majority. Nor is a log that meets a stale note, left
//! behind when its volume ran on another machine.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use tidewater_wire::NodeId;

/// The peers' runs that are stored. The log repeats them in each frame and in a one-sector mark.
const MAX_STORED_PEERS: usize = 19;
/// The bit that stores [`SurveyState::is_count_erased`], in the byte of the doubt.
const COUNT_ERASED: u8 = 0x80;

/// A count of the log's runs in the upper half, and a random number in the lower. Zero stands for a
/// release before format 4, which has no runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunId(pub u64);

impl RunId {
    pub(crate) fn count(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub(crate) fn next(self, random: u32) -> Self {
        Self(u64::from(self.count().saturating_add(1)) << 32 | u64::from(random.max(1)))
    }

    /// What 0.5.0 recorded once an older build had opened the log in this run. It displaces this run, and no later one.
    pub(crate) fn ended(self) -> Self {
        Self(u64::from(self.count()) << 32)
    }

    /// Whether this run shows `other` to be out of date. Two runs that began from one image of a
    /// disk have the same count, and each displaces the other.
    pub(crate) fn displaces(self, other: Self) -> bool {
        other != Self::default() && self != other && self.count() >= other.count()
    }
}

/// How far a sound log has come. It must be stored outside the disk, and vanish when the machine
/// stops. See [`Core::restart_note`](crate::Core::restart_note).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestartNote {
    pub run: RunId,
    /// The last synced [`HardState::writes`](crate::HardState::writes).
    pub writes: u64,
    /// The log's disk has left the machine since the note was written, so it may have run elsewhere.
    /// The note can then still show a rollback, but cannot rule one out.
    pub was_detached: bool,
}

/// What suggests that a log lacks something that its node has acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogDoubt {
    #[default]
    None,
    /// A bad last frame was dropped. It was either torn before its sync, or damaged after it.
    DroppedFrame,
    /// The log ended before a checkpoint of an older format. It was either late, or left over from a move.
    Outrun,
    /// A peer knows a later run of this log. That run may never have acknowledged anything, as when the
    /// wrong image of the disk was started and only waited.
    Displaced,
    /// The restart note or the leader has seen a later state of this log.
    RolledBack,
}

impl LogDoubt {
    /// Whether something has seen this log longer than it is.
    pub(crate) fn shows_lost_entries(self) -> bool {
        matches!(self, Self::Outrun | Self::RolledBack)
    }
}

/// What the survey needs to remember across starts. It changes rarely, and is synced with the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SurveyState {
    pub(crate) own_run: RunId,
    /// The latest run heard of, by incarnation.
    pub(crate) peer_runs: BTreeMap<NodeId, RunId>,
    /// The newest version of the membership that is known to be *settled*: a majority of its own
    /// voters holds everything that earlier voters committed.
    pub(crate) settled_version: u64,
    /// Kept until the log has caught up, so that a second start does not hide it.
    pub(crate) doubt: LogDoubt,
    /// The log was found without a count of runs, as a release before format 4 leaves it, and has not
    /// caught up since. A higher count, in a note or on a peer, is then no sign of a rollback.
    pub(crate) is_count_erased: bool,
}

impl SurveyState {
    /// Continues the log's run if it meets the `note`, and returns whether so. Otherwise it begins
    /// a new run. `writes` is the log's own count, and `doubt` is what opening it showed.
    pub(crate) fn resume(
        &mut self,
        note: Option<RestartNote>,
        writes: u64,
        doubt: LogDoubt,
        random: u32,
    ) -> bool {
        self.is_count_erased |= self.own_run == RunId::default();
        match note {
            Some(note) if note.run == self.own_run && note.writes <= writes => {
                if !note.was_detached {
                    return true;
                }
                self.begin_run_after(self.own_run, doubt, random);
            }
            Some(note) if note.run == self.own_run => {
                self.begin_run_after(note.run, LogDoubt::RolledBack, random);
            }
            Some(note) if note.run.count() >= self.own_run.count() => {
                let shown = self.unless_count_erased(LogDoubt::RolledBack);
                self.begin_run_after(note.run, doubt.max(shown), random);
            }
            _ => self.begin_run_after(self.own_run, doubt, random),
        }
        false
    }

    /// Whether a restart note, this one or an earlier one, has seen more of the log than its `writes`.
    pub fn is_short_of(&self, note: Option<RestartNote>, writes: u64) -> bool {
        let mut resumed = self.clone();
        resumed.resume(note, writes, LogDoubt::None, 0);
        resumed.doubt == LogDoubt::RolledBack
    }

    pub(crate) fn begin_run_after(&mut self, latest: RunId, doubt: LogDoubt, random: u32) {
        self.own_run = latest.next(random);
        self.doubt = self.doubt.max(doubt);
    }

    /// For a node that must write to its log before consensus starts.
    pub fn note_dropped_frame(&mut self) {
        self.doubt = self.doubt.max(LogDoubt::DroppedFrame);
    }

    pub fn note_outrun(&mut self) {
        self.doubt = self.doubt.max(LogDoubt::Outrun);
    }

    pub fn note_rolled_back(&mut self) {
        self.doubt = LogDoubt::RolledBack;
    }

    /// A later run of this log that is known elsewhere raises `doubt`, unless the log has lost its count.
    pub(crate) fn unless_count_erased(&self, doubt: LogDoubt) -> LogDoubt {
        match self.is_count_erased {
            true => LogDoubt::None,
            false => doubt,
        }
    }

    /// Call when the log has caught up. Returns whether that changed anything.
    pub(crate) fn note_caught_up(&mut self) -> bool {
        let had_doubt = std::mem::take(&mut self.doubt) != LogDoubt::None;
        std::mem::take(&mut self.is_count_erased) || had_doubt
    }

    pub(crate) fn run_of(&self, peer: NodeId) -> RunId {
        self.peer_runs.get(&peer).copied().unwrap_or_default()
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u64_le(self.own_run.0);
        out.put_u64_le(self.settled_version);
        out.put_u8(self.doubt as u8 | (COUNT_ERASED * u8::from(self.is_count_erased)));
        out.put_u8(self.peer_runs.len().min(MAX_STORED_PEERS) as u8);
        for (peer, run) in self.peer_runs.iter().take(MAX_STORED_PEERS) {
            out.put_u64_le(peer.0);
            out.put_u64_le(run.0);
        }
    }

    /// `None` if `bytes` is too short, as in a log that a release before format 4 last opened.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let own_run = RunId(bytes.try_get_u64_le().ok()?);
        let settled_version = bytes.try_get_u64_le().ok()?;
        let flags = bytes.try_get_u8().ok()?;
        let doubt = match flags & !COUNT_ERASED {
            0 => LogDoubt::None,
            1 => LogDoubt::DroppedFrame,
            2 => LogDoubt::Outrun,
            3 => LogDoubt::Displaced,
            _ => LogDoubt::RolledBack,
        };
        let peers = 0..bytes.try_get_u8().ok()?;
        let mut number = || bytes.try_get_u64_le().ok();
        let peer_runs = peers.map(|_| Some((NodeId(number()?), RunId(number()?))));
        Some(Self {
            own_run,
            peer_runs: peer_runs.take(MAX_STORED_PEERS).collect::<Option<_>>()?,
            settled_version,
            doubt,
            is_count_erased: flags & COUNT_ERASED != 0,
        })
    }
}
