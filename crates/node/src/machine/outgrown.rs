//! Brings back a node that the store has outgrown, once the store would fit again.
//!
//! The others go on without a node whose log has no room, so the deletion that would free its disk
//! cannot reach it. A snapshot could, but does not fit beside its own checkpoint. So that goes first,
//! and the node is then as one that has lost its checkpoint: it keeps its log and its vote, and the
//! state in its memory. It does so only if all of this holds:
//!
//! - Its log has long stood still for lack of room, on a disk that is mostly its own.
//! - A voter with room has applied an entry that this log lacks. So a majority has all that it has.
//! - That voter's state would fit.

use std::time::Duration;

use bytes::{Buf, Bytes};
use tidewater_storage::StorageError;
use tidewater_wire::{LogIndex, NodeId};

use super::{
    Peers, Store,
    calls::{Question, ask},
    shelf::Contents,
};

/// How long the log must have stood still.
const PATIENCE: Duration = Duration::from_secs(5);
const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// Files take up to this part more than their records.
const OVERHEAD_DIVISOR: u64 = 8;
/// What must be left beside the new checkpoint, for the log that waits and then for puts.
const SPARE_RESERVES: u64 = 2;

#[derive(Default)]
pub(super) struct Rebuilder {
    /// Where the log has stood, and since when.
    stuck: Option<(LogIndex, Duration)>,
    next_ask: Duration,
    turn: usize,
}

impl Rebuilder {
    /// Call between checkpoints. If it returns a peer and how far that has applied, it has made room
    /// for a whole checkpoint: that peer's, or this node's own if it has applied as far.
    pub fn step(
        &mut self,
        store: &Store,
        peers: &dyn Peers,
        now: Duration,
    ) -> Result<Option<(NodeId, LogIndex)>, StorageError> {
        let (last, lacks_room) = (store.log.last().index, store.notes().room.is_lacking());
        self.stuck.take_if(|(at, _)| *at != last || !lacks_room);
        if !lacks_room || now < self.stuck.get_or_insert((last, now)).1 + PATIENCE {
            return Ok(None);
        }
        let (history, data) = (&store.history, &*store.disks.data);
        let voters = store.other_voters();
        if now < self.next_ask
            || voters.is_empty()
            || history.values().is_loading()
            || history.borrows()
        {
            return Ok(None);
        }
        (self.next_ask, self.turn) = (now + ASK_INTERVAL, self.turn + 1);
        let peer = voters[self.turn % voters.len()];
        let question = Question::Footprint(last.next().0);
        let answer = (peers.open(peer)).and_then(|mut call| ask(&mut *call, question));
        let read = |mut it: Bytes| Some((it.try_get_u64_le().ok()?, it.try_get_u64_le().ok()?));
        let Some((bytes, applied)) = answer.ok().and_then(read) else {
            return Ok(None);
        };
        let needed = bytes + bytes / OVERHEAD_DIVISOR + SPARE_RESERVES * store.tuning.reserve_bytes;
        let (free, checkpoint_bytes) = (data.available_bytes()?, store.notes().checkpoint_bytes);
        if (free >= needed && !store.notes().room.is_rebuilding)
            || free.saturating_add(checkpoint_bytes + history.disk_bytes()) < needed
            || free.saturating_add(store.bytes_on_data_disk()?) < data.capacity_bytes()? / 2
        {
            return Ok(None);
        }
        store.notes().room.is_rebuilding = true;
        store.claim_room()?;
        while data.available_bytes()? < needed && history.evict()?.is_some() {}
        if data.available_bytes()? < needed {
            tracing::warn!(%peer, "the others have gone on without this full disk, and the store would now fit on it: removing the old checkpoint to make room for a new one");
            store.shelf.clear()?;
            let mut notes = store.notes();
            (notes.contents, notes.checkpoint_bytes) = (Contents::default(), 0);
        }
        store.notes().checkpoint_is_damaged = true;
        Ok(Some((peer, LogIndex(applied))))
    }
}

impl Store {
    /// What a checkpoint would take and how far it would reach, for a caller whose log ends before `index`.
    pub(super) fn offer_footprint(&self, index: LogIndex) -> Result<Bytes, String> {
        let notes = self.notes();
        let is_sound = !notes.checkpoint_is_damaged && !notes.room.is_rebuilding;
        let applied = notes.applied;
        drop(notes);
        if !is_sound
            || applied < index
            || self.is_short_of_space()
            || self.history.values().is_loading()
        {
            return Err("it cannot stand in for another's checkpoint".into());
        }
        let fields = [self.state().live_bytes(), applied.0].map(u64::to_le_bytes);
        Ok(Bytes::copy_from_slice(fields.as_flattened()))
    }
}
