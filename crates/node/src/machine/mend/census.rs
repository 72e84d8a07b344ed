//! When a log that nobody can repair may become a copy of a peer's, and keep its vote.
//!
//! With no majority of whole logs there is no leader to admit a new incarnation, or to overwrite an
//! entry that only the damaged log had. But an entry is committed only once it is on so many logs,
//! and each of those ends at or after it for ever. So the ends of all the logs bound what can be
//! committed, and any whole log that reaches the bound holds all of it:
//!
//! ```text
//!                   a      b      c      bound   a and b
//! the log ends at   12     11     11     11      a copies c's log
//!                   12     12     11     12      wait, if both have lost entry 12
//!                   ?      11            11      a copies b's log
//! ```
//!
//! Every member must answer, and have no leader, since a leader counts old acknowledgements.

use prost::Message;
use tidewater_consensus::{Committed, Content, Position};
use tidewater_storage as storage;
use tidewater_wire::{LogIndex, Term};

use super::BYTES_PER_OFFER;
use crate::machine::{Description, Stage, Store, apart::Reach};

/// How a log ends, from a node that has no sign that it was ever longer.
#[derive(Clone, Copy, Message)]
pub struct End {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
    /// The node's own.
    #[prost(uint64, tag = "3")]
    current_term: u64,
    #[prost(bool, tag = "4")]
    is_whole: bool,
    /// The version of the membership that it has applied, if its log holds no later change.
    #[prost(uint64, optional, tag = "5")]
    settled: Option<u64>,
}

impl End {
    pub fn of_damaged(last: storage::Position, current_term: Term) -> Self {
        Self {
            index: last.index.0,
            term: last.term.0,
            current_term: current_term.max(last.term).0,
            is_whole: false,
            settled: None,
        }
    }

    fn position(self) -> Position {
        Position {
            term: Term(self.term),
            index: LogIndex(self.index),
        }
    }
}

impl Store {
    pub(super) fn end_of_log(&self) -> Option<End> {
        let (term, last) = (self.notes().reach.term, self.log.last());
        let (applied, version) = {
            let point = self.point.lock();
            (point.position.index, point.membership.version)
        };
        let noted = Reach::noted(&self.disks.data, self.id).ok()?;
        if last.index < applied || noted.shows_rollback(term, last) {
            return None;
        }
        Some(End {
            is_whole: true,
            settled: self
                .is_free_of_changes(applied, last.index)
                .map(|()| version),
            ..End::of_damaged(last, term)
        })
    }

    fn is_free_of_changes(&self, mut after: LogIndex, through: LogIndex) -> Option<()> {
        while after < through {
            let entries = self.fetch(after.next(), through, BYTES_PER_OFFER).ok()?;
            after = entries.last()?.index;
            for entry in &entries {
                let mut batches = Committed::decode(entry).ok()?.batches.into_iter();
                if batches.any(|batch| matches!(batch.content, Content::Membership(_))) {
                    return None;
                }
            }
        }
        Some(())
    }
}

/// The end of a log that holds every committed entry, and the latest term that anyone is in.
pub fn log_to_copy(
    own: &Description,
    own_end: Option<End>,
    peers: &[(Description, Option<End>)],
) -> Option<(storage::Position, Term)> {
    let known = peers.iter().map(|(peer, _)| peer).chain([own]);
    let members = (known.map(|node| &node.identity.membership)).max_by_key(|it| it.version)?;
    // An older release does not hold writes behind a change, nor say how its log ends.
    if members.format < 3 || own.copied || !members.is_voter(own.incarnation) {
        return None;
    }
    let (mut ends, mut whole) = (vec![own_end], Vec::new());
    for (&id, seat) in members
        .members
        .iter()
        .filter(|(id, _)| **id != own.incarnation)
    {
        // The placeholder of a member that has never started has no log.
        if seat.awaits_vote && id == seat.id {
            continue;
        }
        let (peer, end) = peers.iter().find(|(peer, _)| peer.incarnation == id)?;
        if peer.stage != Stage::Leaderless {
            return None;
        }
        let end = end.filter(|_| !peer.copied);
        whole.extend(end.filter(|end| end.is_whole && !seat.learner));
        ends.push(end);
    }
    if whole.len() >= members.majority() {
        return None;
    }
    let best = whole.into_iter().max_by_key(|end| end.position())?;
    // This many hold an entry that was committed just before or after a change, too. Of two voters
    // one may hold it alone, unless the other has every change and has logged no further one.
    let holders = match members.voters().count() {
        2 => (best.settled == Some(members.version)).then_some(2)?,
        voters => voters.div_ceil(2),
    };
    let may_hold_more = |end: &&Option<End>| end.is_none_or(|it| it.position() > best.position());
    let term = ends.iter().flatten().map(|end| end.current_term).max()?;
    // A node that has forgotten its votes cannot do without anybody's term.
    let knows_terms = own_end.is_some() || ends[1..].iter().all(Option::is_some);
    let Position { index, term: last } = best.position();
    (knows_terms && ends.iter().filter(may_hold_more).count() < holders)
        .then_some((storage::Position { index, term: last }, Term(term)))
}
