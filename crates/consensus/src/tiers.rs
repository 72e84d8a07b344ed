//! Which node should feed which replica. Only the leader works it out, so nobody competes for a place.
//!
//! The followers are the roots. Each tier is filled, evenly, before the next is begun, so the tree
//! is as shallow as the fan-outs allow and has no cycle. Under four followers:
//!
//! ```text
//! replicas    10     25       100
//! tiers       10     16, 9    16, 32, 52
//! ```
//!
//! A replica keeps its place if it can. A gap is filled first by one that has lost its source, and
//! then by one that feeds nobody. One that is not fit keeps its place too, but feeds nobody.
//! One that holds messages up [changes places](swaps) with a prompter one further down.
//!
//! Each site has a tree of its own, under its own members. A site without a fit member gets two copies
//! of the log from elsewhere, and passes them on. Replicas that name no site go under all the followers.

mod swaps;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_wire::NodeId;

use crate::Listing;

/// No node sends more copies of the log than the leader of five voters does.
pub const MEMBER_FAN_OUT: usize = 4;
/// A replica's link is mostly its clients'. At 400,000 instances they take as much as one copy.
const REPLICA_FAN_OUT: usize = 2;
/// The replicas of a site without members that copy from another site. One may then fail.
const REMOTE_FEEDS: usize = 2;
/// A batch is relayed only so often, which ends its travels if replicas have chosen each other as
/// sources. A replica further down could write nothing.
pub const MAX_TIERS: usize = 8;

/// Sets the `place` of each replica that wants one, starting from the places that they have. Those
/// that are left over when no fit node has room get none, and stay with the source that they have.
pub fn arrange(topology: &mut [Listing], leader: NodeId) {
    let anywhere = roots(topology.iter(), leader);
    let mut remote_roots = anywhere.iter().copied().cycle();
    let replicas = topology.iter().filter(|listing| listing.wants_assignment);
    let mut places = BTreeMap::new();
    for site in BTreeSet::from_iter(replicas.map(Listing::site)) {
        let mut tree = Tree::new(topology, site);
        let local = roots(topology.iter().filter(|it| it.site() == site), leader);
        let (mut tier, mut fan_out) = if site.is_empty() {
            (anywhere.clone(), MEMBER_FAN_OUT)
        } else if local.is_empty() {
            tree.pinned.retain(|source, _| !anywhere.contains(source));
            let count = REMOTE_FEEDS.min(anywhere.len());
            (remote_roots.by_ref().take(count).collect(), 1)
        } else {
            (local, MEMBER_FAN_OUT)
        };
        for _ in 0..MAX_TIERS {
            tier = tree.fill_below(&tier, fan_out);
            fan_out = REPLICA_FAN_OUT;
            tier.retain(|&id| Listing::find(topology, NodeId(id)).is_some_and(Listing::is_fit));
        }
        places.extend(tree.places);
    }
    for listing in &mut *topology {
        listing.assigned_source = places.get(&listing.id).copied();
    }
    swaps::demote_slow_relays(topology);
}

/// The fit members among `nodes`. The leader is one only if there is no other.
fn roots<'a>(nodes: impl Iterator<Item = &'a Listing>, leader: NodeId) -> Vec<u64> {
    let members = nodes.filter(|listing| !listing.is_replica && listing.is_fit());
    let mut roots = Vec::from_iter(members.map(|member| member.id));
    if roots.len() > 1 {
        roots.retain(|&id| id != leader.0);
    }
    roots
}

fn fan_out_of(source: &Listing) -> usize {
    match source.is_replica {
        true => REPLICA_FAN_OUT,
        false => MEMBER_FAN_OUT,
    }
}

/// The replicas of one site.
#[derive(Default)]
struct Tree {
    /// By the source that they have had, those with most to lose by a move first.
    former: BTreeMap<u64, VecDeque<u64>>,
    /// How many replicas have named each source themselves.
    pinned: BTreeMap<u64, usize>,
    /// Every replica that wants a place, those that should move first at the front.
    movers: Vec<u64>,
    places: BTreeMap<u64, u64>,
}

impl Tree {
    fn new(topology: &[Listing], site: &str) -> Self {
        let mut tree = Self::default();
        let source_of = |replica: &Listing| {
            replica
                .assigned_source
                .or(replica.source)
                .unwrap_or_default()
        };
        let mut fed = BTreeMap::<u64, usize>::new();
        let mut free = Vec::new();
        for replica in topology.iter().filter(|listing| listing.is_replica) {
            *fed.entry(source_of(replica)).or_default() += 1;
            match replica.wants_assignment {
                true => free.extend((replica.site() == site).then_some(replica)),
                false => *tree.pinned.entry(source_of(replica)).or_default() += 1,
            }
        }
        let feeds = |replica: &Listing| fed.get(&replica.id).copied().unwrap_or_default();
        free.sort_by_key(|replica| (Reverse(feeds(replica)), !replica.is_fit()));
        let mut movers = Vec::new();
        for replica in free {
            let source = source_of(replica);
            let siblings = tree.former.entry(source).or_default();
            let seat = siblings.len() + tree.pinned.get(&source).unwrap_or(&0);
            siblings.push_back(replica.id);
            let is_settled = Listing::find(topology, NodeId(source))
                .is_some_and(|source| source.is_fit() && seat < fan_out_of(source));
            let order = (!replica.is_fit(), is_settled, feeds(replica), Reverse(seat));
            movers.push((order, replica.id));
        }
        movers.sort_unstable();
        tree.movers = movers.into_iter().map(|(_, id)| id).collect();
        tree
    }

    /// Gives each source one replica at a time, and returns them all.
    fn fill_below(&mut self, sources: &[u64], fan_out: usize) -> Vec<u64> {
        // Taking one of these would only open another gap in this tier.
        let staying: BTreeSet<u64> = (sources.iter())
            .filter_map(|source| self.former.get(source))
            .flat_map(|fed| fed.iter().take(fan_out).copied())
            .collect();
        let mut movers = self.movers.clone();
        movers.sort_by_key(|id| staying.contains(id));
        let (mut movers, mut tier) = (movers.into_iter(), Vec::new());
        for seat in 0..fan_out {
            let mut gaps = Vec::new();
            for &source in sources {
                if self.pinned.get(&source).is_some_and(|&taken| seat < taken) {
                    continue;
                }
                let former = self.former.entry(source).or_default();
                let kept = Self::place_next(&mut self.places, source, || former.pop_front());
                tier.extend(kept);
                gaps.extend(kept.is_none().then_some(source));
            }
            for source in gaps {
                tier.extend(Self::place_next(&mut self.places, source, || movers.next()));
            }
        }
        tier
    }

    fn place_next(
        places: &mut BTreeMap<u64, u64>,
        source: u64,
        candidates: impl FnMut() -> Option<u64>,
    ) -> Option<u64> {
        let replica = std::iter::from_fn(candidates).find(|id| !places.contains_key(id))?;
        places.insert(replica, source);
        Some(replica)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const LEADER: NodeId = NodeId(1);

    /// Five voters, and replicas that have all started on node 2.
    fn arranged(replicas: u64) -> Vec<Listing> {
        let listing = |id| Listing {
            id,
            is_replica: id > 5,
            wants_assignment: id > 5,
            source: (id > 5).then_some(2),
            is_serving: true,
            ..Listing::default()
        };
        let mut topology: Vec<_> = (1..=5 + replicas).map(listing).collect();
        arrange(&mut topology, LEADER);
        topology
    }

    /// How many replicas get another place.
    fn rearrange(topology: &mut [Listing]) -> usize {
        let before = topology.to_vec();
        arrange(topology, LEADER);
        let pairs = before.iter().zip(topology);
        pairs
            .filter(|(old, new)| old.assigned_source != new.assigned_source)
            .count()
    }

    /// The size of each tier. Checks that its sources share it evenly, and that the leader has none.
    fn tiers(topology: &[Listing]) -> Vec<usize> {
        let below = |source: u64| {
            topology
                .iter()
                .filter(move |node| node.assigned_source == Some(source))
        };
        assert_eq!(below(LEADER.0).count(), 0);
        let mut tier: Vec<_> = topology[1..]
            .iter()
            .filter(|node| !node.is_replica)
            .collect();
        let mut sizes = Vec::new();
        loop {
            tier.retain(|node| node.is_fit());
            let loads = || tier.iter().map(|node| below(node.id).count());
            let Some(most @ 1..) = loads().max() else {
                return sizes;
            };
            assert!(most <= fan_out_of(tier[0]) && loads().all(|load| load + 1 >= most));
            tier = tier.iter().flat_map(|node| below(node.id)).collect();
            sizes.push(tier.len());
        }
    }

    #[test]
    fn each_tier_is_filled_evenly_before_the_next() {
        assert_eq!(tiers(&arranged(10)), [10]);
        assert_eq!(tiers(&arranged(25)), [16, 9]);
        assert_eq!(tiers(&arranged(100)), [16, 32, 52]);
        assert_eq!(tiers(&arranged(1000)), [16, 32, 64, 128, 256, 504]);
    }

    #[test]
    fn losses_move_few_and_then_nothing_moves() {
        for seed in 0..300 {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let mut topology = arranged(rng.random_range(1..150));
            let before = topology.len();
            topology.retain(|node| node.id <= 2 || !rng.random_ratio(1, 5));
            let (lost, moved) = (before - topology.len(), rearrange(&mut topology));
            assert!(
                moved <= lost * 2 * MEMBER_FAN_OUT,
                "{seed}: {moved} for {lost}"
            );
            let replicas = topology.iter().filter(|node| node.is_replica).count();
            assert_eq!(tiers(&topology).iter().sum::<usize>(), replicas);
            assert_eq!(rearrange(&mut topology), 0, "{seed}");
        }
    }

    #[test]
    fn a_slow_replica_stays_and_loses_those_that_it_fed() {
        let mut topology = arranged(100);
        let slow = topology
            .iter()
            .position(|node| node.assigned_source == Some(3))
            .unwrap();
        topology[slow].is_slow = true;
        rearrange(&mut topology);
        assert_eq!(topology[slow].assigned_source, Some(3));
        assert!(
            topology
                .iter()
                .all(|node| node.assigned_source != Some(topology[slow].id))
        );
        assert_eq!(tiers(&topology), [16, 30, 54]);
    }

    #[test]
    fn whatever_the_delays_swaps_end_and_keep_the_tiers_even() {
        for seed in 0..100 {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let mut topology = arranged(rng.random_range(17..120));
            let shape = tiers(&topology);
            for replica in &mut topology[5..] {
                replica.transit_delay_ms = 1 << rng.random_range(0..11);
            }
            assert!((0..30).any(|_| rearrange(&mut topology) == 0), "{seed}");
            assert_eq!(tiers(&topology), shape, "{seed}");
        }
    }

    #[test]
    fn a_relay_is_demoted_only_on_the_word_of_a_replica_that_keeps_up() {
        let mut topology = arranged(25);
        let fed = (topology.iter())
            .position(|node| node.assigned_source > Some(5))
            .unwrap();
        (topology[fed].shunned_relay, topology[fed].is_strained) =
            (topology[fed].assigned_source, true);
        assert_eq!(rearrange(&mut topology), 0);
        topology[fed].is_strained = false;
        rearrange(&mut topology);
        assert!((topology.iter()).all(|node| node.assigned_source != topology[fed].shunned_relay));
    }

    #[test]
    fn replicas_that_name_their_source_use_up_its_room() {
        let mut topology = arranged(16);
        for replica in &mut topology[5..9] {
            (replica.wants_assignment, replica.assigned_source) = (false, None);
        }
        rearrange(&mut topology);
        assert!(
            topology[..9]
                .iter()
                .all(|node| node.assigned_source.is_none())
        );
        assert!(
            topology[9..]
                .iter()
                .all(|node| matches!(node.assigned_source, Some(3..=5)))
        );
    }

    #[test]
    fn the_log_crosses_only_to_a_site_without_members_and_only_twice() {
        let mut topology = arranged(80);
        let sites = "abbcc".chars().chain("abcd".chars().cycle());
        for (node, site) in topology.iter_mut().zip(sites) {
            node.profile.placement.site = site.into();
        }
        rearrange(&mut topology);
        let crossings = topology[5..].iter().filter(|replica| {
            let source = Listing::find(&topology, NodeId(replica.assigned_source.unwrap()));
            source.unwrap().site() != replica.site()
        });
        assert_eq!(Vec::from_iter(crossings.map(Listing::site)), ["d", "d"]);
        assert_eq!(rearrange(&mut topology), 0);
    }

    #[test]
    fn a_lone_voter_feeds_the_first_tier() {
        let mut topology = arranged(6);
        topology.drain(1..5);
        rearrange(&mut topology);
        let first = topology
            .iter()
            .filter(|node| node.assigned_source == Some(LEADER.0));
        assert_eq!(first.count(), MEMBER_FAN_OUT);
    }
}
