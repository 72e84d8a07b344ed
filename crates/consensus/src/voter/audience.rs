//! Which followers wait for the news of a commit, and so are told at once.
//!
//! A message costs its receiver a wake-up, and wake-ups are most of what consensus costs. So while small
//! entries follow each other closely, a commit is announced only to the nodes whose batches or reads need
//! it. The rest hear with their next append, or after [`LONGEST_SILENCE`].
//!
//! A writer may wait until a watch on another node has seen its put. No entry then follows to carry the
//! news. So after a silence that has run its length, everyone is told of the next entries.
//!
//! This changes only when messages leave. Everyone is told of a batch whose [`Urgency`] asks for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use crate::Urgency;
use crate::context::Context;
use crate::flow::FULL_ROUND_BYTES;
use crate::proto::{Batch, Content};

/// How long news that nobody waits for may be kept. Entries further apart would not carry it in time.
const LONGEST_SILENCE: Duration = Duration::from_millis(4);
/// So many entries in a row from one node are taken for a lone client's.
const LONE_STREAK: u32 = 4;
/// For how many entries everyone is told after a vain silence. It doubles while those keep coming.
const LEAST_CANDOUR: u32 = 4;
const MOST_CANDOUR: u32 = 256;

/// What a leader knows for one term.
#[derive(Default)]
pub struct Audience {
    /// Who has sent the batches that are not yet logged, and whether any of those concerns everyone.
    senders: BTreeSet<NodeId>,
    is_next_prompt: bool,
    /// Everyone gets the entries through this one at once, and their commits.
    public_through: LogIndex,
    listeners: BTreeMap<NodeId, Listener>,
    last_entry_at: Duration,
    /// The last sender, and how many close entries in a row it alone has filled.
    streak: (Option<NodeId>, u32),
    candour: Candour,
}

/// Suspends the silences while they are in vain.
#[derive(Default)]
struct Candour {
    was_last_kept: bool,
    /// How many entries the last vain silence made public, less one for each that has paid since.
    length: u32,
    left: u32,
}

impl Candour {
    /// Whether the next entry's commit is kept from those who do not wait for it.
    fn keeps(&mut self, is_close: bool, is_routine: bool) -> bool {
        if self.was_last_kept && is_close {
            self.length = self.length.saturating_sub(1);
        } else if self.was_last_kept {
            self.length = (2 * self.length).clamp(LEAST_CANDOUR, MOST_CANDOUR);
            self.left = self.length;
        }
        self.was_last_kept = is_close && is_routine && self.left == 0;
        self.left = self.left.saturating_sub(1);
        self.was_last_kept
    }
}

#[derive(Default)]
struct Listener {
    awaits: LogIndex,
    told: LogIndex,
    /// Since when a commit has been kept from it.
    owed_since: Option<Duration>,
}

impl Audience {
    /// `sender` may be the leader itself, or a follower that relays for its replicas.
    pub fn note_batches(&mut self, sender: NodeId, urgency: Urgency) {
        self.senders.insert(sender);
        self.is_next_prompt |= urgency == Urgency::Prompt;
    }

    /// `is_last` says that no batch is left waiting.
    pub fn note_entry(
        &mut self,
        index: LogIndex,
        (batches, bytes): (&[Batch], usize),
        is_last: bool,
        now: Duration,
    ) {
        assert!(index > self.public_through, "a leader's log only grows");
        let is_close = now < std::mem::replace(&mut self.last_entry_at, now) + LONGEST_SILENCE;
        let is_write = |batch: &Batch| matches!(batch.content, Some(Content::Payload(_)));
        let has_only_writes = !batches.is_empty() && batches.iter().all(is_write);
        let is_routine = !self.is_next_prompt && has_only_writes && bytes < FULL_ROUND_BYTES;
        if !self.candour.keeps(is_close, is_routine) {
            self.public_through = index;
        }
        let sole = (self.senders.first().copied()).filter(|_| self.senders.len() == 1);
        self.streak = match self.streak {
            _ if !is_close => (sole, LONE_STREAK),
            (last, count) if last == sole && sole.is_some() => (sole, count.saturating_add(1)),
            _ => (sole, 0),
        };
        for sender in &self.senders {
            self.listeners.entry(*sender).or_default().awaits = index;
        }
        if is_last {
            self.senders.clear();
            self.is_next_prompt = false;
        }
    }

    /// Whether the entries of several nodes follow each other closely.
    pub fn is_shared(&self) -> bool {
        self.streak.1 < LONE_STREAK
    }

    /// A read on `id` will wait for the log through `index`.
    pub fn note_reader(&mut self, id: NodeId, index: LogIndex) {
        let awaits = &mut self.listeners.entry(id).or_default().awaits;
        *awaits = index.max(*awaits);
    }

    pub fn tell_everyone(&mut self, through: LogIndex) {
        self.public_through = through;
    }

    pub fn is_public_after(&self, index: LogIndex) -> bool {
        index < self.public_through
    }

    /// The commit index that `id` has last been sent.
    pub fn told(&self, id: NodeId) -> LogIndex {
        self.listeners.get(&id).map_or(LogIndex(0), |it| it.told)
    }

    pub fn note_told(&mut self, id: NodeId, commit: LogIndex) {
        let listener = self.listeners.entry(id).or_default();
        (listener.told, listener.owed_since) = (commit, None);
    }

    /// Whether `id` must now be told that the log has committed through `committed`.
    pub fn is_owed(&mut self, cx: &mut Context, id: NodeId, committed: LogIndex) -> bool {
        let listener = self.listeners.entry(id).or_default();
        listener.told < committed
            && (listener.told < listener.awaits.max(self.public_through)
                || cx.is_due(*listener.owed_since.get_or_insert(cx.now) + LONGEST_SILENCE))
    }
}
