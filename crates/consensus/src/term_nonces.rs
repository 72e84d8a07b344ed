//! Which leader each term had, so that two histories that use the same term can be told apart.
//!
//! Raft takes two entries with one index and term to be the same. That fails once a majority has
//! silently forgotten a term and uses it again. So each leader's first entry carries a random
//! number, and nodes remember the latest of those long after the entries have been trimmed.

use prost::Message as _;
use tidewater_wire::{LogIndex, Term};

use crate::log::Log;
use crate::{DecodeError, Position, proto};

/// About 6 KiB in a checkpoint. A node that was away for more elections is compared by term alone.
const MAX_TERMS: usize = 256;

/// The latest leaders' first entries, oldest first, with none left out between them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TermNonces(Vec<(Position, u64)>);

impl TermNonces {
    /// Names the entry at `index`, which the log holds, for another node to compare.
    pub(crate) fn mark(&self, log: &Log, index: LogIndex) -> Option<proto::Mark> {
        let position = log.position(index)?;
        Some(proto::Mark::new(position, self.nonce(position.term)))
    }

    pub(crate) fn trimmed(&self, log: &Log) -> proto::Body {
        let Position { term, index } = log.base();
        proto::Body::Trimmed(proto::Trimmed {
            term: term.0,
            index: index.0,
            term_nonces: self.into(),
        })
    }

    /// Takes note of an entry, which replaces any at or after its index.
    pub fn note(&mut self, position: Position, nonce: u64) {
        self.forget_after(LogIndex(position.index.0 - 1));
        if nonce != 0 {
            self.push(position, nonce);
        }
    }

    /// The same, for a caller that sees every entry in turn. It also notes the leaders of format 1,
    /// which draw no number, so that [`term_starts`](Self::term_starts) leaves none out.
    pub fn note_next(&mut self, position: Position, nonce: u64) {
        if nonce != 0
            || self
                .0
                .last()
                .is_some_and(|(first, _)| first.term != position.term)
        {
            self.push(position, nonce);
        }
    }

    pub fn term_starts(&self) -> impl Iterator<Item = Position> {
        self.0.iter().map(|(first, _)| *first)
    }

    fn push(&mut self, position: Position, nonce: u64) {
        self.0.push((position, nonce));
        self.0.drain(..self.0.len().saturating_sub(MAX_TERMS));
    }

    pub fn encode(&self) -> Vec<u8> {
        proto::TermNonces::from(self).encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(proto::TermNonces::decode(bytes)?.into())
    }

    pub(crate) fn forget_after(&mut self, index: LogIndex) {
        while self.0.pop_if(|(first, _)| first.index > index).is_some() {}
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Zero if it is not known.
    pub fn nonce(&self, term: Term) -> u64 {
        let mut recent = self.0.iter().rev();
        let start = recent.find(|(first, _)| first.term <= term);
        start
            .filter(|(first, _)| first.term == term)
            .map_or(0, |(_, nonce)| *nonce)
    }

    /// Whether `term` is known to have had another leader than the one that drew `nonce`.
    pub(crate) fn has_rival(&self, term: Term, nonce: u64) -> bool {
        nonce != 0 && ![0, nonce].contains(&self.nonce(term))
    }

    /// Whether a log with these term nonces, which goes past this entry, certainly does not hold it.
    pub(crate) fn exclude(&self, entry: Position, nonce: u64) -> bool {
        let is_out_of_order = |(first, _): &(Position, u64)| {
            (first.term <= entry.term) != (first.index <= entry.index)
        };
        let reaches_back = (self.0.first()).is_some_and(|(first, _)| first.term <= entry.term);
        self.0.iter().any(is_out_of_order)
            || (nonce != 0 && reaches_back && self.nonce(entry.term) != nonce)
    }

    /// Puts a snapshot's term nonces in place of those up to its position.
    pub(crate) fn rebase(&mut self, snapshot: Self, position: Position) {
        let later = std::mem::replace(self, snapshot).0.into_iter();
        for (first, nonce) in later.filter(|(first, _)| first.index > position.index) {
            self.note(first, nonce);
        }
    }
}

impl From<&TermNonces> for proto::TermNonces {
    fn from(term_nonces: &TermNonces) -> Self {
        let marks = term_nonces.0.iter();
        Self {
            firsts: marks
                .map(|(first, nonce)| proto::Mark::new(*first, *nonce))
                .collect(),
        }
    }
}

impl From<proto::TermNonces> for TermNonces {
    fn from(term_nonces: proto::TermNonces) -> Self {
        let marks = term_nonces.firsts.into_iter();
        Self(marks.map(|mark| (mark.position(), mark.nonce)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn term_starts_include_leaders_of_format_1() {
        let mut term_nonces = TermNonces::default();
        let entries = [(1, 0), (2, 7), (2, 0), (4, 0), (4, 0), (5, 9)];
        for (index, (term, nonce)) in (1..).zip(entries) {
            let (index, term) = (LogIndex(index), Term(term));
            term_nonces.note_next(Position { term, index }, nonce);
        }
        let starts = term_nonces
            .term_starts()
            .map(|first| (first.term.0, first.index.0));
        assert!(starts.eq([(2, 2), (4, 4), (5, 6)]));
        assert!(!term_nonces.has_rival(Term(4), 3));
    }
}
