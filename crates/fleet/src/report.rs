//! The state of the fleet at one moment.

use std::{ops::AddAssign, time::Duration};

use serde::Serialize;

/// Each report makes the nodes list every session. Reports are spaced so that the cluster lists at
/// most this many a second.
const SESSIONS_PER_SECOND: u64 = 50_000;
/// The time in which a report may still be late only because one node is slow to answer.
const LATENESS_ALLOWED: Duration = Duration::from_secs(5);

/// Names come from the store, and may hold any character. Bytes that are not UTF-8 are written as
/// in `\xff`, and a backslash is doubled.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub instances: InstanceCounts,
    pub elections: ElectionCounts,
    /// Every service, in order of name.
    pub services: Vec<Service>,
    /// The elections that have no live leader, in order of name.
    pub leaderless: Vec<Election>,
    /// The clients of these nodes count as silent.
    pub unanswered: Vec<Unanswered>,
}

/// `expected` is the sum of the other counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct InstanceCounts {
    pub expected: u64,
    /// Listed, and heard from.
    pub back: u64,
    /// Heard from, but starting, failing a check or drained.
    pub unlisted: u64,
    /// Still registered, but not heard from and not replaced.
    pub silent: u64,
    /// Expired, or stopped with all the rest of its service, and not replaced.
    pub lost: u64,
    /// Deregistered and not replaced.
    pub stopped: u64,
}

/// `expected` is the sum of the other counts, which are those of each [`ElectionState`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ElectionCounts {
    pub expected: u64,
    pub led: u64,
    pub silent: u64,
    pub vacant: u64,
    pub blocked: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Service {
    pub name: String,
    #[serde(flatten)]
    pub instances: InstanceCounts,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Election {
    pub name: String,
    pub state: ElectionState,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ElectionState {
    Led,
    /// The leader is not heard from, and the others wait for its lease to expire.
    Silent,
    /// There is no candidate.
    Vacant,
    /// A key without a lease, or one of an election further down, is ahead of the candidates.
    Blocked,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Unanswered {
    pub node: String,
    pub reason: String,
}

impl Report {
    /// Whether every election has a live leader, and every instance is back but for those of a
    /// deployment or scale-down. Those are the stopped ones, if they are at most half of a service.
    pub fn is_whole(&self) -> bool {
        let mut counts = self.services.iter().map(|service| service.instances);
        self.leaderless.is_empty()
            && counts.all(|it| it.back + it.stopped == it.expected && it.stopped <= it.back)
    }

    /// How long after this report the next one is due.
    pub fn interval(&self) -> Duration {
        Duration::from_secs(self.instances.expected.div_ceil(SESSIONS_PER_SECOND).max(1))
    }

    /// The age from which this report must not be shown as the present.
    pub fn stale_after(&self) -> Duration {
        self.interval() + LATENESS_ALLOWED
    }
}

impl InstanceCounts {
    /// Lower is worse. Those that may have stopped on purpose count only between equals.
    pub fn rank(&self) -> [u64; 2] {
        let accounted_for = self.back + self.stopped.min(self.back);
        [accounted_for, self.back].map(|count| (count * 1000).div_ceil(self.expected))
    }

    pub fn by_state(&self) -> [(&'static str, u64); 5] {
        [
            ("back", self.back),
            ("unlisted", self.unlisted),
            ("silent", self.silent),
            ("lost", self.lost),
            ("stopped", self.stopped),
        ]
    }
}

impl AddAssign for InstanceCounts {
    fn add_assign(&mut self, other: Self) {
        self.expected += other.expected;
        self.back += other.back;
        self.unlisted += other.unlisted;
        self.silent += other.silent;
        self.lost += other.lost;
        self.stopped += other.stopped;
    }
}

impl ElectionState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Led => "led",
            Self::Silent => "silent",
            Self::Vacant => "vacant",
            Self::Blocked => "blocked",
        }
    }
}

impl ElectionCounts {
    pub fn by_state(&self) -> [(&'static str, u64); 4] {
        [
            ("led", self.led),
            ("silent", self.silent),
            ("vacant", self.vacant),
            ("blocked", self.blocked),
        ]
    }

    pub(crate) fn add(&mut self, state: ElectionState) {
        self.expected += 1;
        *match state {
            ElectionState::Led => &mut self.led,
            ElectionState::Silent => &mut self.silent,
            ElectionState::Vacant => &mut self.vacant,
            ElectionState::Blocked => &mut self.blocked,
        } += 1;
    }
}

/// Different names stay different, since Prometheus refuses a page that repeats a series.
pub(crate) fn name_as_text(name: &[u8]) -> String {
    let chunks = name.utf8_chunks();
    chunks
        .map(|chunk| {
            chunk.valid().replace('\\', r"\\") + &chunk.invalid().escape_ascii().to_string()
        })
        .collect()
}
