//! Lets a recovering voter copy a better log from a peer, when no leader comes to send it.
//!
//! After a reboot a voter votes only for logs that reach its floor, and stands only once its own does.
//! If the one log that reaches the floor is on a node that cannot be elected, there would never be a
//! leader. The voter cannot know whether that log's last entries were committed, and need not: it
//! copies them, and then stands with them.
//!
//! ```text
//!   n1 (dead)   n2 ── n3 ── n4        n2 has an entry from n1, and reaches only n3.
//!                      └─── n5        n3 has rebooted. It copies the entry, and is elected.
//! ```
//!
//! Raft's safety rests on each voter keeping every entry that it has helped, or may yet help, to commit.
//! So a piece is taken only from a log that is more up to date than this node's is at that moment. Such
//! a log is the start of a leader's, and holds all of those entries. Whatever it conflicts with, that
//! leader's own appends would have replaced, and in pieces too. The node moves to that leader's term
//! first, and acknowledges nothing. Committed entries may come from any voter.
//! `journal/bugs/consensus/floor-that-nobody-reaches.md` has the whole argument.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use super::Core;
use crate::context::Context;
use crate::proto::{Body, LogPiece, LogRequest, SlicePlace};
use crate::voter::lender::{Lender, Lent};
use crate::voter::slices::Slices;
use crate::{Event, Position};

/// The node warns once for this many requests that brought nothing.
const TIMEOUTS_PER_WARNING: usize = 10;
/// A recovering voter's progress in copying a peer's log.
#[derive(Default)]
pub struct LogFetch {
    /// The peer that is being asked. `None` while there is nothing to copy.
    holder: Option<NodeId>,
    /// That peer has only committed entries to give.
    asks_helper: bool,
    /// Until when each peer counts as still sending a piece.
    sending_until: BTreeMap<NodeId, Duration>,
    /// The last entry of the last piece that was taken.
    copied: LogIndex,
    next_request: Duration,
    awaits_reply: bool,
    /// Requests that got no reply. Each passes the turn to the next holder.
    timeouts: usize,
    /// From a request that got no reply, until a piece comes whole.
    pub slices: Option<Slices>,
}

impl LogFetch {
    /// A repeated request would queue a second copy of a piece behind the one that is still arriving.
    /// Nobody waits for a helper, though, since a holder may be faster. It only misses its turns.
    pub fn postpone_retry(&mut self, sender: NodeId, until: Duration) {
        self.sending_until.insert(sender, until);
        if self.awaits_reply && self.holder == Some(sender) && !self.asks_helper {
            self.next_request = until;
        }
    }
}

impl Core {
    pub(super) fn copied_through(&self, fetch: &LogFetch) -> LogIndex {
        fetch.copied.max(self.committed())
    }

    /// Asks for the next piece, if it is time to. `holders` are the voters whose logs reach the floor.
    /// `helpers` have only committed entries to give, but their links may be better.
    pub(super) fn poll_log_fetch(
        &mut self,
        fetch: &mut LogFetch,
        holders: &[NodeId],
        helpers: &[NodeId],
    ) {
        let helpers = if holders.is_empty() { &[] } else { helpers };
        (fetch.holder).take_if(|it| !holders.contains(it) && !helpers.contains(it));
        fetch.slices.take_if(|it| !holders.contains(&it.holder));
        if holders.is_empty() || self.disk_is_backed_up() {
            return;
        }
        let after = self.copied_through(fetch).0;
        if self.cx.is_due(fetch.next_request) {
            self.request_piece(fetch, holders, helpers, after);
        }
        if let Some(slices) = &mut fetch.slices {
            slices.poll(&mut self.cx, after);
        }
    }

    fn request_piece(
        &mut self,
        fetch: &mut LogFetch,
        holders: &[NodeId],
        helpers: &[NodeId],
        after: u64,
    ) {
        let has_timed_out = std::mem::replace(&mut fetch.awaits_reply, true);
        if has_timed_out {
            fetch.timeouts += 1;
            Slices::begin(&mut self.cx, &mut fetch.slices, holders);
            if let Some(peer) = fetch.holder
                && fetch.timeouts.is_multiple_of(TIMEOUTS_PER_WARNING)
            {
                tracing::warn!(%peer, "a peer has entries that this node needs before it can vote, and does not send them: reconnect that peer");
            }
        }
        let is_idle = |id: &NodeId| {
            fetch
                .sending_until
                .get(id)
                .is_none_or(|it| *it <= self.cx.now)
        };
        // A piece on a helper's slow link holds up that voter's writes, so a mere delay is no reason to ask.
        let is_narrow = (fetch.slices.as_ref()).is_some_and(|it| it.have_outrun_a_piece(&self.cx));
        let spare = helpers.iter().filter(|id| is_narrow && is_idle(id));
        let sources = Vec::from_iter(holders.iter().chain(spare).copied());
        let turn = sources.iter().position(|id| fetch.holder == Some(*id));
        let next = sources[turn.map_or(0, |it| (it + 1) % sources.len())];
        let holder = fetch.holder.filter(|_| !has_timed_out).unwrap_or(next);
        fetch.asks_helper = helpers.contains(&holder);
        if fetch.holder.replace(holder).is_none() {
            tracing::info!(peer = %holder, "no leader has come: copying a peer's newer log");
        }
        fetch.next_request = self.cx.now + self.cx.timing.recovery.fetch_retry;
        self.cx.send(holder, Body::LogRequest(LogRequest { after }));
    }

    /// `None` while this log is disputed, since it may be of an abandoned history.
    pub(super) fn lending(&mut self) -> Option<(&mut Lender, &mut Context, Lent<'_>)> {
        let log = Lent {
            raft: &self.raft,
            term_nonces: &self.term_nonces,
        };
        (!self.divergence.is_disputed()).then_some((&mut self.lender, &mut self.cx, log))
    }

    pub(super) fn handle_log_request(&mut self, from: NodeId, request: LogRequest) {
        if let Some((lender, cx, log)) = self.lending() {
            lender.answer(cx, log, from, request);
        }
    }

    pub(super) fn handle_slice_request(&mut self, from: NodeId, place: SlicePlace) {
        if let Some((lender, cx, log)) = self.lending() {
            lender.answer_with_slice(cx, log, from, place);
        }
    }

    /// Appends the piece as far as `floor`, unless this log reaches that. Of a log that does not reach
    /// it either, only committed entries are taken.
    pub(super) fn take_log_piece(
        &mut self,
        fetch: &mut LogFetch,
        floor: Position,
        from: NodeId,
        mut piece: LogPiece,
    ) {
        let (previous, last) = (piece.previous.position(), Position::from(piece.last));
        if last < floor {
            let committed = piece.commit.saturating_sub(previous.index.0);
            piece.entries.truncate(committed as usize);
        }
        if fetch.holder.is_none()
            || self.leader().is_some()
            || (last < floor && piece.commit <= self.copied_through(fetch).0)
            || self.raft.log().last() >= floor
            || self.is_contradicted(piece.previous, &piece.entries)
        {
            return;
        }
        // A second copy of a piece must cause no request, or every later piece would come twice too.
        let end = LogIndex(previous.index.0.saturating_add(piece.entries.len() as u64));
        if !piece.entries.is_empty() && end <= fetch.copied {
            return;
        }
        let fits = self.raft.log().holds(previous);
        // A helper that has only a snapshot to give does not keep its turn.
        if fits || last >= floor {
            fetch.awaits_reply = false;
            fetch.next_request = self.cx.now + self.cx.config.heartbeat;
        }
        if !fits {
            // The next request starts from the commit index, where all logs agree.
            fetch.copied = LogIndex(0);
            if piece.is_trimmed && previous.index > self.committed() {
                self.request_snapshot_through(previous, Some(from));
            }
            return;
        }
        if last.term > self.term() {
            self.become_follower(last.term);
        }
        let below_floor = (piece.entries.iter().zip(previous.index.0 + 1..))
            .take_while(|(entry, index)| (entry.term, *index) < (floor.term.0, floor.index.0));
        piece.entries.truncate(below_floor.count() + 1);
        let copied = LogIndex(previous.index.0 + piece.entries.len() as u64);
        if copied > fetch.copied.max(previous.index) {
            self.cx.count(Event::LogCopied);
            (fetch.copied, fetch.next_request) = (copied, self.cx.now);
        }
        (self.raft).append_copied(previous, piece.entries, LogIndex(piece.commit));
        self.settle();
    }
}
