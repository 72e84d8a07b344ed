//! One round of renewals, from the leases that wait to an answer for each.
//!
//! Its driver does the I/O, in this order:
//!
//! 1. [`Round::begin`], with renewals that have all arrived by now.
//! 2. Propose each of [`Round::entries`], and give the outcomes to [`Round::note_applied`]. Under
//!    [`strain`], ask for longer TTLs.
//! 3. Only then read each of [`Round::to_look_up`] from the state, for [`Round::look_up`].
//! 4. Give each [`Round::answer`] while it is [fresh](AckDeadline::is_fresh), or renew again.
//!
//! [`crate::repeats`] says why some leases are looked up, and [`crate::freshness`] why answers go stale.

pub mod strain;

use std::{hash::Hash, time::Duration};

use tidewater_wire::lengthening::lengthened;

use crate::{
    freshness::{AckDeadline, Fresh, MOST_SLACK},
    repeats::{Handling, Repeats, doubled},
};

/// `L` is a lease's id.
#[derive(Debug)]
pub struct Round<L> {
    pub window: AckDeadline,
    /// In order, and each once.
    leases: Vec<Renewal<L>>,
    /// The latest lease clock at any of its entries.
    clock: Duration,
}

#[derive(Debug)]
struct Renewal<L> {
    lease: L,
    handling: Handling,
    answer: Option<Fresh<i64>>,
}

/// Renewals to propose together, with the slack of `window`.
#[derive(Clone, Debug)]
pub struct Entry<L> {
    pub leases: Vec<L>,
    pub window: AckDeadline,
}

#[derive(Clone, Copy, Debug)]
pub struct LeaseTerm {
    /// In seconds, as it was granted.
    pub ttl: i64,
    /// By the lease clock.
    pub deadline: Duration,
}

impl<L: Copy + Ord + Hash> Round<L> {
    /// `plan` is [`Repeats::plan`], though any plan is safe.
    pub fn begin(
        mut leases: Vec<L>,
        window: AckDeadline,
        mut plan: impl FnMut(L) -> Handling,
    ) -> Self {
        leases.sort_unstable();
        leases.dedup();
        let renewal = |lease| Renewal {
            lease,
            handling: plan(lease),
            answer: None,
        };
        Self {
            window,
            leases: leases.into_iter().map(renewal).collect(),
            clock: Duration::ZERO,
        }
    }

    /// One or two. A look-up proves nothing unless an entry of this round has been applied first, so
    /// with nothing else to log it renews `no_lease`.
    pub fn entries(&self, no_lease: L) -> Vec<Entry<L>> {
        let kinds = [
            (Handling::Log, self.window),
            (Handling::LogWithDoubleSlack, doubled(self.window)),
        ];
        let entry = |(handling, window)| {
            let leases = self.handled_by(handling);
            (!leases.is_empty()).then_some(Entry { leases, window })
        };
        let mut entries = Vec::from_iter(kinds.into_iter().filter_map(entry));
        if entries.is_empty() {
            let (leases, window) = (vec![no_lease], self.window);
            entries.push(Entry { leases, window });
        }
        entries
    }

    /// `ttls` are those of its leases, and `clock` is the lease clock at that entry. An entry that was
    /// proposed again has the later proposal's window.
    pub fn note_applied(&mut self, entry: &Entry<L>, ttls: &[i64], clock: Duration) {
        self.clock = self.clock.max(clock);
        for (&lease, &value) in entry.leases.iter().zip(ttls) {
            let window = entry.window;
            self.settle(lease, Some(Fresh { value, window }));
        }
    }

    pub fn to_look_up(&self) -> Vec<L> {
        self.handled_by(Handling::LookUp)
    }

    /// `term` is `None` if the lease is gone.
    pub fn look_up(&mut self, repeats: &mut Repeats<L>, lease: L, term: Option<LeaseTerm>) {
        let window = self.window;
        let answer = term.map_or(Some(Fresh { value: 0, window }), |term| {
            let ttl = Duration::from_secs(term.ttl.unsigned_abs());
            let left = term.deadline.saturating_sub(self.clock);
            // etcd's clients go by the last answer, so a repeat must not take a lengthening back.
            let told = left.saturating_sub(MOST_SLACK).clamp(ttl, lengthened(ttl));
            let told = Duration::from_secs(told.as_secs());
            let window = repeats.look_up(&lease, window, told, left)?;
            let value = told.as_secs().cast_signed();
            Some(Fresh { value, window })
        });
        self.settle(lease, answer);
    }

    /// The TTL to tell, or zero if the lease is gone. `None` means that it must be renewed in another round.
    pub fn answer(&self, lease: L) -> Option<Fresh<i64>> {
        self.leases[self.place_of(lease)?].answer
    }

    fn handled_by(&self, handling: Handling) -> Vec<L> {
        let chosen = self.leases.iter().filter(|it| it.handling == handling);
        chosen.map(|it| it.lease).collect()
    }

    fn settle(&mut self, lease: L, answer: Option<Fresh<i64>>) {
        if let Some(place) = self.place_of(lease) {
            self.leases[place].answer = answer;
        }
    }

    fn place_of(&self, lease: L) -> Option<usize> {
        self.leases.binary_search_by_key(&lease, |it| it.lease).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const WINDOW: AckDeadline = AckDeadline {
        proposed: Duration::from_secs(100),
        slack: SECOND,
    };

    fn answer(round: &Round<u32>, lease: u32) -> Option<(i64, Duration)> {
        round.answer(lease).map(|it| (it.value, it.window.slack))
    }

    #[test]
    fn each_lease_is_logged_once_and_answered_with_the_slack_of_its_entry() {
        let mut round = Round::begin(vec![3, 1, 2, 1], WINDOW, |lease| match lease {
            2 => Handling::LogWithDoubleSlack,
            _ => Handling::Log,
        });
        let [usual, longer] = &round.entries(0)[..] else {
            panic!("two slacks need two entries");
        };
        assert_eq!((&usual.leases, &longer.leases), (&vec![1, 3], &vec![2]));
        round.note_applied(longer, &[9], SECOND);
        assert_eq!(answer(&round, 1), None);
        round.note_applied(usual, &[8, 0], SECOND);
        let expected = [(8, SECOND), (9, 2 * SECOND), (0, SECOND)].map(Some);
        assert_eq!([1, 2, 3].map(|lease| answer(&round, lease)), expected);
    }

    #[test]
    fn a_look_up_follows_an_entry_and_needs_a_whole_ttl_from_its_clock() {
        let mut round = Round::begin(vec![1, 2, 3], WINDOW, |_| Handling::LookUp);
        let [entry] = &round.entries(0)[..] else {
            panic!("something must be logged");
        };
        assert_eq!(entry.leases, [0]);
        round.note_applied(entry, &[0], 10 * SECOND);
        for (lease, deadline) in round
            .to_look_up()
            .into_iter()
            .zip([Some(21), Some(18), None])
        {
            let term = deadline.map(|it| LeaseTerm {
                ttl: 8,
                deadline: it * SECOND,
            });
            round.look_up(&mut Repeats::default(), lease, term);
        }
        let expected = [Some((8, 3 * SECOND)), None, Some((0, SECOND))];
        assert_eq!([1, 2, 3].map(|lease| answer(&round, lease)), expected);
    }
}
