//! Making sure that this node's committed entries are the leader's, before it answers anyone.
//!
//! They differ only after a majority has silently lost a write. Such a node holds what may be the
//! last copy of it, so it neither serves that history nor lets it be overwritten.
//!
//! A node asks for no read until its upstream's entries have matched its own. If they contradict
//! them, it takes nothing more and asks for one read: a deposed leader may contradict it in good
//! faith, but cannot have a read confirmed.

use rand::RngExt;
use tidewater_wire::planted::Bug;
use tidewater_wire::{NodeId, Term};

use super::Core;
use crate::proto::{self, EntryBody, Mark};
use crate::{Event, TermNonces, Ticket};

#[derive(Default)]
pub struct DivergenceCheck {
    /// The upstream and term that the verdict is about.
    against: (Option<NodeId>, Term),
    /// If they contradicted this node: the read that will settle who is right.
    dispute: Option<Ticket>,
    pub diverged: bool,
}

impl DivergenceCheck {
    pub fn is_disputed(&self) -> bool {
        self.dispute.is_some()
    }
}

impl Core {
    /// Puts this term's nonce, and a new lineage's seed, into a new leader's first entry.
    pub(super) fn sign_first_entry(&mut self) {
        let members = &self.members.current;
        let begins_lineage =
            members.is_past_format_1() && members.version == 0 && self.term_nonces.is_empty();
        let seed = begins_lineage.then_some(self.cx.config.seed);
        let body = EntryBody {
            nonce: self.cx.rng.random_range(1..=u64::MAX),
            seed: seed.map(|seed| seed.secret.to_vec().into()),
            seed_time_us: seed.map_or(0, |seed| seed.time.as_micros() as u64),
            sole_clock: self.dates.sole_clock(members),
            ..EntryBody::default()
        };
        let data = bytes::Bytes::from(prost::Message::encode_to_vec(&body));
        self.raft.take_office(&data);
        self.divergence.dispute = None;
    }

    /// Whether a log that has these `entries` after `previous` cannot be this node's.
    pub(super) fn is_contradicted(&self, previous: Mark, entries: &[proto::Entry]) -> bool {
        let mut before = previous.term;
        let mut marks = (entries.iter().zip(previous.index + 1..)).map(|(entry, index)| {
            let (term, is_first) = (entry.term, entry.term != before);
            before = term;
            let nonce = if is_first { nonce_in(entry) } else { 0 };
            Mark { term, index, nonce }
        });
        !Bug::UncheckedHistory.is_planted()
            && (self.contradicts(previous) || marks.any(|mark| self.contradicts(mark)))
    }

    /// The same for a log of which only the term nonces are known.
    pub(super) fn is_excluded_by(&self, term_nonces: &TermNonces) -> bool {
        let committed = self.raft.committed_position();
        !Bug::UncheckedHistory.is_planted()
            && term_nonces.exclude(committed, self.term_nonces.nonce(committed.term))
    }

    fn contradicts(&self, mark: Mark) -> bool {
        let (theirs, committed, log) = (
            mark.position(),
            self.raft.committed_position(),
            self.raft.log(),
        );
        self.term_nonces.has_rival(theirs.term, mark.nonce)
            || match log.position(theirs.index) {
                _ if theirs.index > committed.index => theirs.term < committed.term,
                Some(ours) => ours != theirs,
                None => theirs.term > log.base().term,
            }
    }

    pub(super) fn agree(&mut self) {
        (self.divergence.against, self.divergence.dispute) = (self.upstream_in_term(), None);
    }

    pub(super) fn dispute(&mut self) {
        if !self.has_verdict() || self.divergence.dispute.is_none() {
            tracing::warn!(term = %self.term(), "the leader's log contradicts what this node has committed");
            self.divergence.against = self.upstream_in_term();
            self.divergence.dispute = Some(self.reads.issue());
        }
    }

    pub(super) fn has_verdict(&self) -> bool {
        self.divergence.against == self.upstream_in_term() || Bug::UncheckedHistory.is_planted()
    }

    /// Whether a confirmation of the reads up to `through` may be acted on.
    pub(super) fn accepts_confirmation(&mut self, through: Ticket) -> bool {
        let Some(dispute) = self.divergence.dispute else {
            return true;
        };
        if through >= dispute && !std::mem::replace(&mut self.divergence.diverged, true) {
            self.cx.count(Event::Diverged);
        }
        false
    }

    fn upstream_in_term(&self) -> (Option<NodeId>, Term) {
        (self.upstream_peer(), self.term())
    }
}

fn nonce_in(entry: &proto::Entry) -> u64 {
    let body: Result<EntryBody, _> = prost::Message::decode(entry.data.clone());
    body.expect("entries are checked on arrival").nonce
}
