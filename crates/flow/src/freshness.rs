//! When an answer is too old to be given. These two rules are for safety, not speed.
//!
//! A client counts its lease's TTL from when the acknowledgement arrives, but the store counts from
//! when the renewal is logged. So each renewal asks for some [`Slack`] on top of the TTL, and may be
//! acknowledged only until that has run out. After that it must be made again.
//!
//! ```text
//! proposed     logged      acknowledged
//!    |-----------|--------------|--------- the client's TTL ---------|
//!    |---------- slack ------------|
//!                |---------- slack ------------|------ the store's TTL ------------|
//! ```
//!
//! A lock is granted from this node's state, which must not be behind: see [`Currency`].
//!
//! Times are since any fixed moment, by a clock that goes on while the machine is suspended.

use std::time::Duration;

/// Every lease lasts this much longer than its TTL, which is what a dead holder's successor waits.
pub const LEAST_SLACK: Duration = Duration::from_millis(150);
pub const MOST_SLACK: Duration = Duration::from_secs(5);
/// A slow round is remembered this long. The next may take as long to tell, and a client whose
/// answer went stale renews again at once.
const MEMORY: Duration = Duration::from_millis(500);
const LONGEST_MEMORY: Duration = Duration::from_secs(2);
/// Signs of an outage that are this close together are of the same one.
const SAME_OUTAGE_WITHIN: Duration = Duration::from_millis(300);
/// Outages that follow each other sooner are how the node runs, and its rounds must allow for them.
const OUTAGES_RECUR_WITHIN: Duration = Duration::from_secs(10);
/// Quicker syncs leave a client the time for a second round after the first.
const SLOW_SYNC: Duration = Duration::from_secs(1);
/// A node counts as current for this long after it proposed a write that it has since applied.
const CURRENT_FOR: Duration = Duration::from_millis(50);

/// The slack for one shard's leases: twice what its rounds have lately taken. No client has a say
/// in it, or one that was slow to read would lengthen its neighbours' leases.
#[derive(Debug, Default)]
pub struct Slack {
    slowest: Duration,
    forgotten_at: Duration,
    outage: Option<Outage>,
}

/// The last time for which the node was paused or had no leader.
#[derive(Clone, Copy, Debug)]
struct Outage {
    ended: Duration,
    is_isolated: bool,
}

/// For how long the leases that one round grants or renews may be acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct AckDeadline {
    pub proposed: Duration,
    /// What the round must ask for.
    pub slack: Duration,
}

/// An outcome, with the time for which a lease that it granted or renewed may be acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct Fresh<T> {
    pub value: T,
    pub window: AckDeadline,
}

impl Slack {
    /// Call it before the round is proposed.
    pub fn begin_round(&self, now: Duration) -> AckDeadline {
        AckDeadline {
            proposed: now,
            slack: (2 * self.slowest(now)).clamp(LEAST_SLACK, MOST_SLACK),
        }
    }

    /// Call it before the round's answers are handed out, and again once they have had their turn.
    pub fn end_round(&mut self, round: AckDeadline, now: Duration) {
        let isolated = self.outage.filter(|outage| outage.is_isolated);
        let since = isolated.map_or(round.proposed, |outage| outage.ended.max(round.proposed));
        self.expect(now.saturating_sub(since), now);
    }

    /// The node has just woken from a pause, or has no leader. What a round has waited until now says
    /// nothing of the next one, and slack for it would only keep a dead holder's lease.
    pub fn note_outage(&mut self, now: Duration) {
        let is_isolated = self.outage.is_none_or(|last| {
            let gap = now.saturating_sub(last.ended);
            gap >= OUTAGES_RECUR_WITHIN || (gap < SAME_OUTAGE_WITHIN && last.is_isolated)
        });
        let ended = now;
        self.outage = Some(Outage { ended, is_isolated });
    }

    /// Takes the time of a round, or of something that no round can be quicker than.
    pub fn expect(&mut self, took: Duration, now: Duration) {
        if took >= self.slowest(now) {
            self.slowest = took;
            self.forgotten_at = now + took.clamp(MEMORY, LONGEST_MEMORY);
        }
    }

    /// The longest that a round has lately taken.
    pub fn slowest(&self, now: Duration) -> Duration {
        self.slowest * u32::from(now < self.forgotten_at)
    }
}

impl AckDeadline {
    pub fn is_fresh(self, now: Duration) -> bool {
        now <= self.proposed + self.slack
    }

    /// The round to make at once in place of this one, which is still out, while a sync takes `sync`.
    /// Made only after this one, it would wait for two more syncs.
    pub fn repeat_for_slow_sync(self, sync: Duration, now: Duration) -> Option<Self> {
        (sync >= SLOW_SYNC && !self.is_fresh(now) && self.may_repeat()).then(|| Self {
            proposed: now,
            slack: (4 * sync).min(MOST_SLACK),
        })
    }

    /// Whether a round that came too late is worth another. One that had the most slack is not: each
    /// try would extend the lease, and none be acknowledged.
    pub fn may_repeat(self) -> bool {
        self.slack < MOST_SLACK
    }
}

/// Whether a write has just shown that this node is not behind, which saves asking the leader.
#[derive(Clone, Copy, Debug, Default)]
pub struct Currency {
    /// When the latest write that the node has applied was proposed.
    proposed: Option<Duration>,
}

impl Currency {
    /// The node has applied `round`, and so everything that was committed before it was proposed.
    pub fn note_applied(&mut self, round: AckDeadline) {
        self.proposed = self.proposed.max(Some(round.proposed));
    }

    pub fn is_current(&self, now: Duration) -> bool {
        self.proposed.is_some_and(|at| now < at + CURRENT_FOR)
    }

    /// Until when a lease is sure not to expire, if it has `left` in a state that is read after
    /// this. That write's entry moved the lease clock to when it was proposed, or later, and the
    /// clock runs no faster than time. A read's confirmation would not do: it leaves out the
    /// advances that are logged and not yet committed.
    pub fn lasts_until(&self, left: Duration) -> Duration {
        self.proposed.map_or(Duration::ZERO, |at| at + left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn an_acknowledgement_is_fresh_only_within_the_slack_that_its_own_round_asked_for() {
        let mut slack = Slack::default();
        let round = slack.begin_round(1000 * MS);
        assert!(round.is_fresh(1150 * MS));
        slack.end_round(round, 1151 * MS);
        assert!(!round.is_fresh(1151 * MS));
    }

    #[test]
    fn the_round_after_a_slow_one_asks_for_enough_and_then_it_is_forgotten() {
        for took in [100 * MS, 900 * MS, 4000 * MS] {
            let mut slack = Slack::default();
            slack.end_round(slack.begin_round(Duration::ZERO), took);
            slack.end_round(slack.begin_round(took), took + MS);
            let again = slack.begin_round(took + MS);
            assert!(again.is_fresh(2 * took + MS));
            assert_eq!(again.slack, MOST_SLACK.min(2 * took));
            assert_eq!(slack.begin_round(took + LONGEST_MEMORY).slack, LEAST_SLACK);
        }
    }

    #[test]
    fn a_round_that_outlasts_any_slack_is_repeated_once() {
        let (mut slack, took) = (Slack::default(), MOST_SLACK + 500 * MS);
        let first = slack.begin_round(Duration::ZERO);
        slack.end_round(first, took);
        assert!(!first.is_fresh(took) && first.may_repeat());
        let second = slack.begin_round(took);
        assert!(!second.is_fresh(2 * took) && !second.may_repeat());
    }

    #[test]
    fn an_outage_adds_no_slack_unless_another_came_shortly_before() {
        let mut slack = Slack::default();
        let mut slack_after_outage_at = |start: u32| {
            let round = slack.begin_round(start * MS);
            (10..=30).for_each(|tenths| slack.note_outage((start + tenths * 100) * MS));
            slack.end_round(round, (start + 3100) * MS);
            slack.begin_round((start + 3100) * MS).slack
        };
        assert_eq!(slack_after_outage_at(0), 200 * MS);
        assert_eq!(slack_after_outage_at(4000), MOST_SLACK);
        assert_eq!(slack_after_outage_at(20_000), 200 * MS);
    }

    #[test]
    fn only_a_stale_round_beside_a_slow_sync_is_repeated_early() {
        let round = Slack::default().begin_round(Duration::ZERO);
        assert!(round.repeat_for_slow_sync(5000 * MS, 100 * MS).is_none());
        assert!(round.repeat_for_slow_sync(900 * MS, 3000 * MS).is_none());
        let repeat = round.repeat_for_slow_sync(1000 * MS, 1000 * MS).unwrap();
        assert!(repeat.is_fresh(5000 * MS));
    }

    #[test]
    fn a_node_is_current_from_when_it_proposed_not_from_when_it_applied() {
        let (slack, mut currency) = (Slack::default(), Currency::default());
        assert!(!currency.is_current(Duration::ZERO));
        currency.note_applied(slack.begin_round(1000 * MS));
        currency.note_applied(slack.begin_round(900 * MS));
        assert!(currency.is_current(1049 * MS));
        assert!(!currency.is_current(1050 * MS));
    }
}
