//! Joins the proposals that come in one message.
//!
//! A fleet is spread over hundreds of shards, so most of their rounds have one write. A source would pay
//! for each in its own thread, in consensus, in the log and in apply.

use std::time::Duration;

use tidewater_state::Proposal;

/// Proposals are joined up to this size.
const MOST_BYTES: usize = 64 << 10;
/// The whole is as old as its oldest part, and an old proposal is refused.
const MOST_AGE_GAP: Duration = Duration::from_millis(250);

/// Consecutive proposals, as one. It has only commands or only renewals, unless it has one part.
pub struct Gathering {
    pub proposal: Proposal,
    /// When it was last known to be wanted.
    pub since: Duration,
    pub parts: Vec<Part>,
    latest_since: Duration,
    bytes: usize,
}

/// One question's share of a [`Gathering`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub id: u64,
    pub renewals: usize,
    pub commands: usize,
}

impl Gathering {
    /// For the question `id`, whose proposal took so many `bytes`.
    pub fn of(id: u64, proposal: Proposal, bytes: usize, since: Duration) -> Self {
        let part = Part {
            id,
            renewals: proposal.renewals.len(),
            commands: proposal.commands.len(),
        };
        Self {
            proposal,
            since,
            parts: vec![part],
            latest_since: since,
            bytes,
        }
    }

    /// Puts it at the end of `all`, as a part of the last if it can be one.
    pub fn add_to(mut self, all: &mut Vec<Self>) {
        let Some(last) = all.last_mut().filter(|last| last.suits(&self)) else {
            return all.push(self);
        };
        last.proposal.renewals.append(&mut self.proposal.renewals);
        last.proposal.commands.append(&mut self.proposal.commands);
        // More slack only makes a lease end later.
        last.proposal.slack = last.proposal.slack.max(self.proposal.slack);
        last.since = last.since.min(self.since);
        last.latest_since = last.latest_since.max(self.latest_since);
        last.parts.append(&mut self.parts);
        last.bytes += self.bytes;
    }

    fn suits(&self, next: &Self) -> bool {
        let (own, other) = (&self.proposal, &next.proposal);
        let is_one_kind = (own.renewals.is_empty() && other.renewals.is_empty())
            || (own.commands.is_empty() && other.commands.is_empty());
        let terms = |proposal: &Proposal| Proposal {
            renewals: Vec::new(),
            commands: Vec::new(),
            slack: Duration::ZERO,
            ..*proposal
        };
        is_one_kind
            && terms(own) == terms(other)
            && self.bytes + next.bytes <= MOST_BYTES
            && self.latest_since.max(next.latest_since) <= self.since.min(next.since) + MOST_AGE_GAP
    }
}

#[cfg(test)]
mod tests {
    use tidewater_state::{Caller, Op};
    use tidewater_wire::{LeaseId, pb};

    use super::*;

    #[test]
    fn only_neighbours_of_one_kind_size_and_age_are_joined_and_none_loses_slack() {
        let ms = Duration::from_millis;
        let put = || Proposal::of(Caller::Server, [Op::Put(pb::PutRequest::default())]);
        let renewal = |slack, lengthens| Proposal {
            renewals: vec![LeaseId(7)],
            slack: ms(slack),
            lengthens,
            ..Proposal::default()
        };
        let mut all = Vec::new();
        let questions = [
            (put(), 10, 9000),
            (put(), 10, 8990),
            (put(), 10, 2000),
            (put(), MOST_BYTES, 2000),
            (renewal(50, false), 10, 9000),
            (renewal(90, false), 10, 9000),
            (renewal(70, false), 10, 9000),
            (renewal(50, true), 10, 9000),
            (put(), 10, 9000),
        ];
        for (id, (proposal, bytes, since)) in (0..).zip(questions) {
            Gathering::of(id, proposal, bytes, ms(since)).add_to(&mut all);
        }
        let sizes = Vec::from_iter(all.iter().map(|it| it.parts.len()));
        assert_eq!(sizes, [2, 1, 1, 3, 1, 1]);
        assert_eq!(
            (all[0].since, all[0].proposal.commands.len()),
            (ms(8990), 2)
        );
        assert_eq!(all[3].proposal.slack, ms(90));
    }
}
