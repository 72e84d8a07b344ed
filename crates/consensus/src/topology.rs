//! Every node that is up, as the leader last heard of it.

use std::sync::Arc;

use tidewater_flow::demand::Demand;
use tidewater_flow::rebalance::{Room, Standing};
use tidewater_wire::NodeId;

pub use crate::proto::{Bounds, Listing, Profile};

/// Further replicas still serve, from a member, but nobody lists or places them.
pub const MAX_LISTINGS: usize = 1024;
/// If more than one replica in this many lags, it is load, and moving clients about would not help.
const FEW: usize = 4;
/// Another line must be this many times shorter to be worth a move.
const SHORTER_LINE_DIVISOR: u32 = 4;

/// In order of id. It is only advice, and may be a second or two old, or older without a leader.
pub type Topology = Arc<[Listing]>;

impl Listing {
    /// Whether it should be given clients, and replicas to feed.
    pub fn is_fit(&self) -> bool {
        self.is_serving && !self.is_slow
    }

    /// Empty if the node names none.
    pub fn site(&self) -> &str {
        &self.profile.placement.site
    }

    fn has_lagged(&self) -> bool {
        self.is_slow || self.is_strained
    }

    /// Whether so many replicas have lagged that none has room for another's clients.
    pub fn is_crowded(topology: &[Self]) -> bool {
        let lagging = topology.iter().filter(|it| it.has_lagged()).count();
        lagging * FEW > topology.iter().filter(|it| it.is_replica).count()
    }

    /// The leader's verdict on what replicas say of themselves: in a crowd, none counts as slow.
    /// Returns whether they are [crowded](Self::is_crowded).
    pub fn judge_slowness(listings: &mut [Self]) -> bool {
        let is_crowded = Self::is_crowded(listings);
        for listing in listings {
            listing.is_slow &= !is_crowded;
        }
        is_crowded
    }

    /// This node's sessions beside those of its kind and site, since a fleet is given nearby replicas or members.
    /// `None` while it should not rebalance.
    pub fn standing(&self, topology: &[Self]) -> Option<Standing> {
        let has_share = |it: &Self| it.is_fit() && !it.is_badly_linked;
        if !has_share(self) || (self.is_replica && Self::is_crowded(topology)) {
            return None;
        }
        let alike = (topology.iter()).filter(|it| {
            has_share(it) && it.is_replica == self.is_replica && it.site() == self.site()
        });
        Some(Standing {
            sessions: self.sessions,
            all_sessions: alike.clone().map(|it| u64::from(it.sessions)).sum(),
            nodes: alike.count() as u32,
        })
    }

    /// Where this replica's sessions could go. `None` unless it has lagged, and so is slow or may
    /// soon be.
    pub fn room_elsewhere(&self, topology: &[Self]) -> Option<Room> {
        let others = (topology.iter()).filter(|it| it.is_replica && it.id != self.id);
        let with_room = (others.clone()).filter(|it| it.is_serving && !it.has_lagged());
        self.has_lagged().then(|| Room {
            sessions: with_room.clone().map(|it| u64::from(it.sessions)).sum(),
            nodes: with_room.count() as u32,
            slow_nodes: 1 + others.filter(|it| it.is_slow).count() as u32,
        })
    }

    /// Whether a client in this replica's line would probably start sooner on another of its site.
    pub fn others_have_shorter_lines(&self, topology: &[Self]) -> bool {
        let others = (topology.iter())
            .filter(|it| it.is_replica && it.id != self.id && it.site() == self.site());
        let is_shorter = |line: u32| line < self.waiting.unwrap_or(0) / SHORTER_LINE_DIVISOR;
        let prompt =
            (others.clone()).filter(|it| it.is_fit() && it.waiting.is_some_and(is_shorter));
        self.is_replica && prompt.count() * 2 > others.count()
    }

    /// How much this node writes, beside all the nodes together.
    pub fn demand(&self, topology: &[Self]) -> Demand {
        let demands = topology.iter().map(|it| it.write_demand);
        Demand {
            own: self.write_demand,
            total: demands.fold(0, u64::saturating_add),
        }
    }

    /// Whether `topology` has been made and had room for every node, so that any other was silent.
    pub fn is_exhaustive(topology: &[Self]) -> bool {
        (1..MAX_LISTINGS).contains(&topology.len())
    }

    pub fn find(topology: &[Self], id: NodeId) -> Option<&Self> {
        let at = topology.binary_search_by_key(&id.0, |listing| listing.id);
        at.ok().map(|at| &topology[at])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serving(sessions: &[u32], is_replica: bool) -> Vec<Listing> {
        let listing = |(id, &sessions)| Listing {
            id,
            is_replica,
            is_serving: true,
            sessions,
            ..Listing::default()
        };
        (0..).zip(sessions).map(listing).collect()
    }

    #[test]
    fn a_voter_that_sends_its_sessions_away_has_no_share_to_be_sent_back() {
        let mut topology = serving(&[1000, 1000, 0], false);
        topology[2].is_badly_linked = true;
        let own = topology[0].standing(&topology).unwrap();
        assert_eq!((own.all_sessions, own.nodes), (2000, 2));
    }

    #[test]
    fn sessions_are_not_rebalanced_between_sites() {
        let mut topology = serving(&[1000, 1000, 0], false);
        topology[2].profile.placement.site = "far".into();
        let own = topology[0].standing(&topology).unwrap();
        assert_eq!((own.all_sessions, own.nodes), (2000, 2));
    }

    #[test]
    fn no_replica_rebalances_while_many_lag() {
        let mut topology = serving(&[9000, 1000, 1000, 1000], true);
        topology[1].is_strained = true;
        assert!(topology[0].standing(&topology).is_some());
        topology[2].is_strained = true;
        assert!(topology[0].standing(&topology).is_none());
    }

    #[test]
    fn a_line_is_worth_leaving_only_if_most_others_are_known_to_be_much_shorter() {
        let is_worth_leaving = |lines: [Option<u32>; 4]| {
            let mut topology = serving(&[0; 4], true);
            (topology.iter_mut().zip(lines)).for_each(|(it, line)| it.waiting = line);
            topology[0].others_have_shorter_lines(&topology)
        };
        assert!(is_worth_leaving([800, 0, 100, 800].map(Some)));
        assert!(!is_worth_leaving([800, 0, 400, 800].map(Some)));
        assert!(!is_worth_leaving([Some(800), Some(0), None, None]));
    }

    #[test]
    fn slow_replicas_share_the_room_of_those_that_keep_up() {
        let mut topology = serving(&[4000; 8], true);
        let rate = |it: &[Listing]| it[0].room_elsewhere(it).map(Room::moves_per_second);
        assert_eq!(rate(&topology), None);
        topology[0].is_slow = true;
        assert_eq!(rate(&topology), Some(7 * 328));
        (topology[1].is_slow, topology[2].is_serving) = (true, false);
        assert_eq!(rate(&topology), Some(5 * 328 / 2));
        topology.iter_mut().for_each(|it| it.is_strained = true);
        assert_eq!(rate(&topology), Some(0));
    }
}
