//! Whether the leader's entries come over a link that is full, and much slower than this follower's.
//!
//! A short queue keeps probes prompt, and a leader sees the same whether its own link is slow or every
//! link is. So its probes name its last entry. A follower that keeps getting entries long after it has
//! heard of them measures their rate, and times some padding to the other followers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

/// An entry is late this long after its probe. TCP takes less to send a packet again.
pub const ENTRIES_LATE_AFTER: Duration = Duration::from_millis(300);
/// The leader's rate is measured over at least this long.
const SPAN: Duration = Duration::from_secs(2);
/// Padding is a quarter of a second of the leader's entries. Less than this could pass in a shaper's burst.
const LEAST_PADDING: usize = 64 << 10;
/// A leader that would call for more is fast enough.
pub const MOST_PADDING: usize = 256 << 10;
/// Padding takes from links that may all be full, so the gap between trials doubles while a spell lasts.
const FIRST_TRIAL_GAP: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 4;
/// A follower that gets no entries at all remembers no more probes than this.
const MOST_ANNOUNCED: usize = 1024;

#[derive(Default)]
pub struct InflowMonitor {
    leader: Option<NodeId>,
    /// The entries that the leader has named and this node lacks, each with when it did.
    announced: VecDeque<(LogIndex, Duration)>,
    spell: Option<Spell>,
    next_trial: Duration,
}

/// A time in which some entry has always been late, so that the link has been full.
#[derive(Default)]
struct Spell {
    span_began: Duration,
    span_bytes: usize,
    /// The bytes a second of the last whole span.
    inflow: Option<f64>,
    trials: u32,
    trial: Option<Trial>,
}

struct Trial {
    began: Duration,
    bytes: usize,
    passed: BTreeSet<NodeId>,
    /// The bytes a second at which the padding reached a majority.
    outflow: Option<f64>,
}

impl Spell {
    /// A link that had only stalled soon shows that in the present span.
    fn inflow(&self) -> Option<f64> {
        Some((self.inflow?).max(self.span_bytes as f64 / SPAN.as_secs_f64()))
    }
}

impl InflowMonitor {
    /// `last` is this node's last entry. Give no `leader` while this node's disk may be the cause.
    pub fn review(&mut self, now: Duration, leader: Option<NodeId>, last: LogIndex) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.announced.clear();
        }
        self.announced.retain(|(index, _)| *index > last);
        let is_late =
            (self.announced.front()).is_some_and(|(_, at)| now >= *at + ENTRIES_LATE_AFTER);
        self.spell = is_late.then(|| {
            self.spell.take().unwrap_or(Spell {
                span_began: now,
                ..Spell::default()
            })
        });
    }

    pub fn note_probe(&mut self, now: Duration, from: NodeId, last: LogIndex) {
        if self.leader == Some(from) && self.announced.len() < MOST_ANNOUNCED {
            self.announced.push_back((last, now));
        }
    }

    /// A span ends only with a message, since bytes are counted when theirs is whole.
    pub fn note_entries(&mut self, now: Duration, bytes: usize) {
        let Some(spell) = &mut self.spell else {
            return;
        };
        spell.span_bytes += bytes;
        let length = now - spell.span_began;
        if length >= SPAN {
            spell.inflow = Some(spell.span_bytes as f64 / length.as_secs_f64());
            (spell.span_began, spell.span_bytes) = (now, 0);
        }
    }

    /// How much padding to send each of the other followers now, if any.
    pub fn begin_trial(&mut self, now: Duration) -> Option<usize> {
        let spell = self.spell.as_mut().filter(|_| now >= self.next_trial)?;
        let bytes = ((spell.inflow()? / 4.0) as usize).max(LEAST_PADDING);
        (bytes <= MOST_PADDING).then(|| {
            self.next_trial = now + FIRST_TRIAL_GAP * (1 << spell.trials.min(MOST_DOUBLINGS));
            spell.trials += 1;
            spell.trial = Some(Trial {
                began: now,
                bytes,
                passed: BTreeSet::new(),
                outflow: None,
            });
            bytes
        })
    }

    pub fn note_passed(&mut self, now: Duration, from: NodeId, majority: usize) {
        if let Some(trial) = self.spell.as_mut().and_then(|it| it.trial.as_mut())
            && Some(from) != self.leader
            && trial.passed.insert(from)
            && trial.passed.len() + 1 == majority
        {
            let time = (now - trial.began).max(Duration::from_millis(1));
            trial.outflow = Some((trial.bytes * trial.passed.len()) as f64 / time.as_secs_f64());
        }
    }

    /// The bytes a second that `leader` sends this node, and that this node has sent a majority.
    pub fn rates(&self, leader: Option<NodeId>) -> Option<(f64, f64)> {
        let spell = self.spell.as_ref().filter(|_| leader == self.leader)?;
        spell.inflow().zip(spell.trial.as_ref()?.outflow)
    }
}
