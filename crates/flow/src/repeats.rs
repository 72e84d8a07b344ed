//! Keeps most repeated renewals out of the log while a shard's rounds are slow.
//!
//! Clients send a renewal again every 500 ms until it is answered. If each repeat were logged, a node
//! that lags would multiply the work of every node's apply thread by five, and they would all lag more.
//!
//! A slow round asks for a long [slack](crate::freshness), so the lease often has over a whole TTL
//! left when the repeat comes. The repeat then only waits for the shard's next round, in which it is
//! not named, and is answered from the lease's deadline in this node's state:
//!
//! ```text
//! renewal   |-- logged --> applied --------- slack ---------|------------ TTL ------------|
//! repeat          |-- any round --> applied: look it up     |<- at least a TTL is left? ->|
//! ```
//!
//! The repeat may not simply share the first renewal's answer. The lease could have been revoked
//! before the repeat was sent, and only this node's clock would say that the slack had not run out.
//! A round that began after the repeat arrived settles both through the log. The clock here only
//! predicts whether a look-up will succeed, and one that fails is followed by a logged renewal.

use std::{hash::Hash, time::Duration};

use foldhash::HashMap;

use crate::freshness::{AckDeadline, LEAST_SLACK, MOST_SLACK};

/// Rounds that are quicker than this cause no repeats, so nothing is remembered of them.
const SLOW_ROUND: Duration = Duration::from_millis(300);
/// A renewal that comes this soon after the last is a repeat: 500 ms, and the wait for a round to leave.
const REPEAT_GAP: Duration = Duration::from_millis(750);
/// Further leases are logged every time. This many take about 9 MB.
const MAX_LEASES: usize = 65_536;

/// What one shard remembers of the leases that it has lately renewed. `L` is a lease's id.
#[derive(Debug)]
pub struct Repeats<L> {
    leases: HashMap<L, Renewals>,
    next_sweep: Duration,
}

#[derive(Debug)]
struct Renewals {
    /// When the present series of repeats began, and when its latest came.
    first_at: Duration,
    latest_at: Duration,
    /// When the slack of the renewals that were proposed runs out.
    proposed_until: Duration,
}

/// How a round deals with one lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handling {
    Log,
    /// Log it with the slack of [`doubled`], since its client goes on repeating after an answer.
    LogWithDoubleSlack,
    /// Leave it out, and call [`Repeats::look_up`] once the round has been applied.
    LookUp,
}

/// The same round with twice the slack, which covers the repeats of the next few seconds.
pub fn doubled(round: AckDeadline) -> AckDeadline {
    AckDeadline {
        slack: (2 * round.slack).min(MOST_SLACK),
        ..round
    }
}

impl<L> Default for Repeats<L> {
    fn default() -> Self {
        Self {
            leases: HashMap::default(),
            next_sweep: Duration::ZERO,
        }
    }
}

impl<L: Eq + Hash> Repeats<L> {
    /// Call it for each lease before `round` is proposed. Rounds have lately taken `round_time`.
    pub fn plan(&mut self, lease: L, round: AckDeadline, round_time: Duration) -> Handling {
        let now = round.proposed;
        self.forget_old(now);
        let has_room = || self.leases.len() < MAX_LEASES || self.leases.contains_key(&lease);
        if round_time < SLOW_ROUND || !has_room() {
            return Handling::Log;
        }
        let renewals = self.leases.entry(lease).or_insert(Renewals {
            first_at: now,
            latest_at: now,
            proposed_until: Duration::ZERO,
        });
        if now > std::mem::replace(&mut renewals.latest_at, now) + REPEAT_GAP {
            renewals.first_at = now;
        }
        if now + round_time * 5 / 4 + LEAST_SLACK <= renewals.proposed_until {
            return Handling::LookUp;
        }
        // etcd's Go client stops repeating at its first answer, so its leases get the usual slack.
        let (handling, slack) = match now > renewals.first_at + round_time {
            true => (Handling::LogWithDoubleSlack, doubled(round).slack),
            false => (Handling::Log, round.slack),
        };
        renewals.proposed_until = renewals.proposed_until.max(now + slack);
        handling
    }

    /// Judges a lease by its deadline in a state read after `round` was applied. That deadline is `left`
    /// after the lease clock of the round's own entry. Returns until when the renewal may be
    /// acknowledged, or `None` if it must be logged after all.
    ///
    /// The entry moved the lease clock to when it was proposed, or later, and that clock runs no faster
    /// than time. So the lease lasts for `left` from when the round began. No earlier renewal proves
    /// more, since the lease may have been revoked and its id granted again.
    pub fn look_up(
        &mut self,
        lease: &L,
        round: AckDeadline,
        ttl: Duration,
        left: Duration,
    ) -> Option<AckDeadline> {
        let spare = left.saturating_sub(ttl);
        if spare < LEAST_SLACK {
            self.leases.remove(lease);
            return None;
        }
        Some(AckDeadline {
            slack: spare,
            ..round
        })
    }

    fn forget_old(&mut self, now: Duration) {
        if now >= self.next_sweep {
            self.next_sweep = now + MOST_SLACK;
            self.leases.retain(|_, it| now < it.proposed_until);
            self.leases.shrink_to(2 * self.leases.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TTL: Duration = Duration::from_secs(8);

    fn round(at_ms: u32, round_ms: u32) -> AckDeadline {
        AckDeadline {
            proposed: at_ms * MS,
            slack: (2 * round_ms * MS).clamp(LEAST_SLACK, MOST_SLACK),
        }
    }

    /// What becomes of `count` renewals that come `gap_ms` apart.
    fn plans(count: u32, gap_ms: u32, round_ms: u32) -> Vec<Handling> {
        let mut repeats = Repeats::default();
        let plan = |number| repeats.plan(1, round(number * gap_ms, round_ms), round_ms * MS);
        (0..count).map(plan).collect()
    }

    #[test]
    fn a_client_that_never_stops_repeating_is_logged_about_as_often_as_one_that_never_does() {
        for round_ms in [800, 1000, 1500, 2000] {
            let minute = plans(120, 500, round_ms);
            let logged = minute.iter().filter(|it| **it != Handling::LookUp).count();
            // Every third of a TTL would be 23 times.
            assert!((12..=27).contains(&logged), "{round_ms} ms: {logged}");
        }
    }

    #[test]
    fn periodic_renewals_and_quick_rounds_are_logged_with_the_usual_slack() {
        assert_eq!(plans(20, 2667, 1500), [Handling::Log; 20]);
        assert_eq!(plans(20, 10, 290), [Handling::Log; 20]);
    }

    #[test]
    fn a_client_that_stops_at_its_first_answer_gets_no_longer_lease() {
        assert!(!plans(4, 500, 1600).contains(&Handling::LogWithDoubleSlack));
    }

    #[test]
    fn the_state_overrules_the_clock() {
        let mut repeats = Repeats::default();
        let (first, repeat) = (round(0, 1000), round(500, 1000));
        assert_eq!(repeats.plan(1, first, 1000 * MS), Handling::Log);
        assert_eq!(repeats.plan(1, repeat, 1000 * MS), Handling::LookUp);
        // The machine was paused for 2 s, and its clock missed that.
        assert!(repeats.look_up(&1, repeat, TTL, TTL - 500 * MS).is_none());
        assert_eq!(repeats.plan(1, repeat, 1000 * MS), Handling::Log);
    }

    #[test]
    fn a_look_up_is_fresh_only_while_the_deadline_leaves_a_ttl() {
        let mut repeats = Repeats::default();
        let (first, repeat, left) = (round(0, 1000), round(500, 1000), TTL + 200 * MS);
        repeats.plan(1, first, 1000 * MS);
        let answer = repeats.look_up(&1, repeat, TTL, left).unwrap();
        assert!(answer.is_fresh(700 * MS) && !answer.is_fresh(701 * MS));
    }

    #[test]
    fn a_flood_of_ids_takes_bounded_memory_and_gives_it_back() {
        let mut repeats = Repeats::default();
        for lease in 0..2 * MAX_LEASES {
            repeats.plan(lease, round(0, 1000), 1000 * MS);
        }
        assert_eq!(repeats.leases.len(), MAX_LEASES);
        repeats.plan(0, round(5000, 1), MS);
        assert_eq!(repeats.leases.capacity(), 0);
    }
}
