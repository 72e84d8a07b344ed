//! This node's wall clock and the voters', by which changes and backups are dated.
//!
//! A clock is known by its *origin*: what it shows, less this machine's uptime. That stays the same
//! until the clock is stepped, so a peer that has fallen silent still has a say.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use tidewater_consensus::{Core, Membership};
use tidewater_wire::NodeId;

use crate::{Node, runtime::Shared};

/// NTP slews the uptime too, so only a step moves an origin this far.
const LEAST_STEP_MS: u64 = 2000;
/// A node goes by its own clock while that is this close to the voters' median.
const SLACK_MS: i64 = 500;

/// A reading of this machine's two clocks.
#[derive(Clone, Copy)]
pub struct Now {
    uptime_ms: i64,
    /// Since 1970.
    pub date_ms: i64,
}

#[derive(Default)]
pub struct WallClocks {
    /// The first reading since this node's clock was last seen to step.
    steady_since: Option<Now>,
    /// The same of the date for entries, which the voters may have overruled.
    dating_since: Option<Now>,
    peers: BTreeMap<NodeId, PeerClock>,
    /// Of the last peer to be heard that is no voter. It has no say in this node's date.
    last_non_voter: Option<PeerClock>,
}

struct PeerClock {
    member: NodeId,
    origin_ms: i64,
}

impl Now {
    pub fn read() -> Self {
        Self {
            uptime_ms: tidewater_host::uptime().as_millis() as i64,
            date_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64,
        }
    }

    /// When this machine booted by its wall clock, since 1970.
    fn boot_seconds(self) -> i64 {
        self.origin_ms() / 1000
    }

    fn origin_ms(self) -> i64 {
        self.date_ms - self.uptime_ms
    }

    /// Makes this the reading `since` which a clock has been steady, if it is the first or follows a
    /// step. Returns whether it follows one.
    fn follows_step(self, since: &mut Option<Self>) -> bool {
        let former = since.get_or_insert(self);
        let has_stepped = former.origin_ms().abs_diff(self.origin_ms()) >= LEAST_STEP_MS;
        if has_stepped {
            *former = self;
        }
        has_stepped
    }

    fn date_by(self, origin_ms: i64) -> Duration {
        Duration::from_millis(origin_ms.saturating_add(self.uptime_ms).max(0) as u64)
    }
}

impl WallClocks {
    /// Notes that `peer`, whose clients know it as `member`, showed `date_ms` within the last `trip`.
    pub fn note(&mut self, now: Now, [peer, member]: [NodeId; 2], date_ms: i64, trip: Duration) {
        let least = date_ms.saturating_sub(now.uptime_ms);
        let most = least.saturating_add(trip.as_millis() as i64 + 2);
        // Moved only as far as it must be, or the network's jitter would make dates run backwards.
        let origin_ms = (self.peers.get(&peer)).map_or(least, |it| it.origin_ms.clamp(least, most));
        self.peers.insert(peer, PeerClock { member, origin_ms });
    }

    /// The time since 1970: this node's, unless most voters' clocks are ahead of it, or most behind.
    pub fn date(&mut self, now: Now, membership: &Membership) -> Duration {
        self.steady_for(now);
        let non_voters = (self.peers).extract_if(.., |peer, _| !membership.is_voter(*peer));
        if let Some((_, clock)) = non_voters.last() {
            self.last_non_voter = Some(clock);
        }
        let own = now.origin_ms();
        let peers = self.peers.values().map(|it| it.origin_ms);
        if peers.clone().all(|it| it.abs_diff(own) <= SLACK_MS as u64) {
            return now.date_by(own);
        }
        let mut all = Vec::from_iter(peers.chain([own]));
        all.sort_unstable();
        let (low, high) = (all[(all.len() - 1) / 2], all[all.len() / 2]);
        now.date_by(own.clamp(low.saturating_sub(SLACK_MS), high.saturating_add(SLACK_MS)))
    }

    /// By member id, what the other voters' clocks show, since 1970. If the node `own` is no voter
    /// and has heard none, as behind another replica, it gives a neighbour's clock.
    pub fn of_others(
        &self,
        now: Now,
        own: NodeId,
        membership: &Membership,
    ) -> Vec<(NodeId, Duration)> {
        let mut clocks = Vec::from_iter(membership.voters().filter_map(|id| self.peers.get(&id)));
        if clocks.is_empty() && !membership.is_voter(own) {
            clocks.extend(&self.last_non_voter);
        }
        Vec::from_iter(
            clocks
                .iter()
                .map(|it| (it.member, now.date_by(it.origin_ms))),
        )
    }

    /// The [`date`](Self::date), and whether it has stepped since the last call of this.
    fn date_for_entries(&mut self, now: Now, membership: &Membership) -> (Duration, bool) {
        let date = self.date(now, membership);
        let date_ms = date.as_millis() as i64;
        (
            date,
            Now { date_ms, ..now }.follows_step(&mut self.dating_since),
        )
    }

    /// Whether the date for entries is not that of most of the clocks that have a say. `None` until
    /// most voters' are known.
    fn is_disputed(&self, membership: &Membership) -> Option<bool> {
        let (origin, known) = (self.dating_since?.origin_ms(), self.peers.len() + 1);
        let against =
            (self.peers.values()).filter(|it| it.origin_ms.abs_diff(origin) >= LEAST_STEP_MS);
        (2 * known > membership.voters().count()).then(|| 2 * against.count() >= known)
    }

    /// For how long this node's clock has been seen to keep pace with its uptime.
    pub fn steady_for(&mut self, now: Now) -> Duration {
        now.follows_step(&mut self.steady_since);
        let since = self.steady_since.unwrap_or(now);
        Duration::from_millis((now.uptime_ms - since.uptime_ms).max(0) as u64)
    }
}

impl Shared {
    /// See [`WallClocks::date`].
    pub fn date(&self) -> Duration {
        let (now, clocks) = (Now::read(), &self.metrics.wall_clocks);
        (self.store.view).with_membership(|membership| clocks.lock().date(now, membership))
    }

    /// Gives `core` the date for its entries, and what is known of that clock.
    pub fn date_entries_of(&self, core: &mut Core) {
        let now = Now::read();
        let ((date, has_stepped), is_disputed) = self.store.view.with_membership(|it| {
            let mut clocks = self.metrics.wall_clocks.lock();
            (clocks.date_for_entries(now, it), clocks.is_disputed(it))
        });
        core.set_date(date);
        core.set_boot_date(now.boot_seconds());
        if has_stepped {
            core.note_step_of_date();
        }
        if let Some(is_disputed) = is_disputed {
            core.note_comparison_of_date(is_disputed);
        }
    }
}

impl Node {
    /// If this node is the only voter: when its machine booted by its wall clock, since 1970.
    pub fn sole_clock(&self) -> Option<i64> {
        let store = &self.shared.store;
        let is_sole = store.view.with_membership(|it| it.voters().eq([store.id]));
        is_sole.then(|| Now::read().boot_seconds())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(uptime_seconds: i64, date_seconds: i64) -> Now {
        Now {
            uptime_ms: uptime_seconds * 1000,
            date_ms: date_seconds * 1000,
        }
    }

    #[test]
    fn a_step_either_way_begins_the_count_again() {
        let mut clocks = WallClocks::default();
        for (uptime, date, steady) in [(0, 0, 0), (9, 10, 9), (20, 90, 0), (25, 95, 5), (30, 30, 0)]
        {
            let expected = Duration::from_secs(steady);
            assert_eq!(clocks.steady_for(at(uptime, date)), expected);
        }
    }

    #[test]
    fn only_most_voters_overrule_the_own_clock() {
        let mut membership = Membership::default();
        (membership.members).extend((1..=5).map(|id| (NodeId(id), Default::default())));
        for (own, peers, expected_ms) in [
            (80, &[][..], 80_000),
            (80, &[100], 80_000),
            (80, &[100, 100], 99_500),
            (900, &[100, 100], 100_500),
            (100, &[900, 100], 100_000),
            (100, &[900, 900, 100, 100], 100_000),
            // The last two are no voters.
            (100, &[900, 900, 100, 100, 900, 900], 100_000),
        ] {
            let mut clocks = WallClocks::default();
            for (id, date) in (2..).zip(peers) {
                clocks.note(
                    at(0, 0),
                    [NodeId(id); 2],
                    (date - 60) * 1000,
                    Duration::ZERO,
                );
            }
            let date = clocks.date(at(60, own), &membership);
            assert_eq!(date.as_millis(), expected_ms, "{own} among {peers:?}");
        }
    }

    #[test]
    fn the_date_for_entries_steps_only_where_it_is_not_overruled() {
        let mut membership = Membership::default();
        (membership.members).extend((1..=3).map(|id| (NodeId(id), Default::default())));
        for (heard, is_overruled) in [(&[][..], false), (&[2], false), (&[2, 3], true)] {
            let mut clocks = WallClocks::default();
            for &id in heard {
                clocks.note(at(0, 0), [NodeId(id); 2], 100_000, Duration::ZERO);
            }
            let readings = [(0, 100), (10, 104), (11, 105), (12, 112), (13, 113)];
            let steps = readings
                .map(|(uptime, date)| clocks.date_for_entries(at(uptime, date), &membership).1);
            assert_eq!(steps, [false, !is_overruled, false, !is_overruled, false]);
        }
    }

    #[test]
    fn a_date_is_disputed_unless_most_known_clocks_share_it() {
        for (voters, peers, expected) in [
            (1, &[][..], Some(false)),
            (2, &[], None),
            (2, &[101], Some(false)),
            (2, &[120], Some(true)),
            (3, &[120, 120], Some(false)),
            (3, &[120, 100], Some(false)),
            (4, &[120, 120, 100], Some(true)),
            (5, &[120], None),
        ] {
            let (mut clocks, mut membership) = (WallClocks::default(), Membership::default());
            (membership.members).extend((1..=voters).map(|id| (NodeId(id), Default::default())));
            for (id, date) in (2..).zip(peers) {
                clocks.note(at(0, 0), [NodeId(id); 2], date * 1000, Duration::ZERO);
            }
            clocks.date_for_entries(at(0, 100), &membership);
            assert_eq!(clocks.is_disputed(&membership), expected, "{peers:?}");
        }
    }

    #[test]
    fn a_replica_that_hears_no_voter_tells_of_a_neighbours_clock() {
        let mut membership = Membership::default();
        (membership.members).extend((1..=3).map(|id| (NodeId(id), Default::default())));
        for (own, heard, told) in [(9, &[8][..], &[8][..]), (9, &[2, 8], &[2]), (1, &[8], &[])] {
            let mut clocks = WallClocks::default();
            for &id in heard {
                clocks.note(at(0, 0), [NodeId(id); 2], 100_000, Duration::ZERO);
            }
            clocks.date(at(5, 5), &membership);
            let told = told
                .iter()
                .map(|&id| (NodeId(id), Duration::from_secs(106)));
            let others = clocks.of_others(at(6, 6), NodeId(own), &membership);
            assert_eq!(others, Vec::from_iter(told));
        }
    }

    #[test]
    fn a_slow_answer_does_not_move_a_peers_clock() {
        let mut clocks = WallClocks::default();
        clocks.note(at(0, 0), [NodeId(2); 2], 100_000, Duration::ZERO);
        clocks.note(at(30, 0), [NodeId(2); 2], 101_000, Duration::from_secs(30));
        assert_eq!(clocks.peers[&NodeId(2)].origin_ms, 100_000);
    }
}
