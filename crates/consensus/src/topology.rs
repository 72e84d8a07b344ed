//! Every node that is up, as the leader last heard of it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_flow::demand::Demand;
use tidewater_flow::placement::permits::{Sickness, Word};
use tidewater_flow::placement::{Fitness, Neighbour, Outlook, Reading, permits};
use tidewater_wire::NodeId;

pub use crate::proto::{Bounds, Listing, Profile};

/// Further replicas still serve, from a member, but nobody lists or places them.
pub const MAX_LISTINGS: usize = 1024;
/// If more than one replica in this many lags, it is load, and moving clients about would not help.
const FEW: usize = 4;

/// In order of id. It is only advice, and may be a second or two old, or older without a leader.
pub type Topology = Arc<[Listing]>;

/// The term of the leader that made a topology, and the time by its clock.
pub type Edition = (u64, u64);

impl Listing {
    /// Whether it should be given clients.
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

    fn is_late(&self) -> bool {
        self.is_slow || self.is_badly_linked
    }

    fn fitness(&self) -> Fitness {
        if self.is_late() || self.is_too_lossy {
            Fitness::Sick
        } else if self.is_strained || self.is_lossy {
            Fitness::Strained
        } else {
            Fitness::Well
        }
    }

    /// Whether it has the leader's permit to send all its clients elsewhere.
    pub fn is_stopped(&self) -> bool {
        self.fitness() == Fitness::Sick && !self.is_needed
    }

    pub fn word(&self) -> Word {
        match (self.is_stopped(), self.is_too_lossy) {
            (true, true) => Word::Permitted(Sickness::Lossy),
            (true, false) => Word::Permitted(Sickness::Late),
            _ if self.is_needed => Word::Needed,
            _ => Word::Open,
        }
    }

    /// The leader's verdict on who may stop, in a cluster of so many `voters`. `former` is the last topology.
    /// A listing that `is_overdue` may be from before a trouble that all share, so it vouches for nothing.
    pub fn review_permits(
        listings: &mut [Self],
        former: &[Self],
        voters: usize,
        is_overdue: impl Fn(&Self) -> bool,
    ) {
        for (is_replica, least) in [(false, voters), (true, 0)] {
            let kind = Vec::from_iter(listings.iter_mut().filter(|it| it.is_replica == is_replica));
            let sessions: u64 = kind.iter().map(|it| u64::from(it.sessions)).sum();
            let mean = (sessions / kind.len().max(1) as u64) as u32;
            let mut applicants = Vec::from_iter(kind.iter().map(|it| {
                let is_stopped = Self::find(former, NodeId(it.id)).is_some_and(Self::is_stopped);
                let is_overfull =
                    !is_stopped && !it.is_late() && permits::is_overfull(it.sessions, mean);
                let fitness = match it.fitness() {
                    Fitness::Sick if is_overfull => Fitness::Strained,
                    Fitness::Well if is_overdue(it) => Fitness::Strained,
                    fitness => fitness,
                };
                permits::Applicant {
                    fitness,
                    is_serving: it.is_serving,
                    is_stopped,
                }
            }));
            // Replicas that have just fallen silent may be as sick as these.
            let were = former
                .iter()
                .filter(|it| it.is_replica == is_replica)
                .count();
            permits::review(&mut applicants, least.max(were).saturating_sub(kind.len()));
            for (listing, verdict) in kind.into_iter().zip(applicants) {
                listing.is_needed = listing.fitness() == Fitness::Sick && !verdict.is_stopped;
            }
        }
    }

    /// The same, with what a node's front end says of its clients.
    #[must_use]
    pub fn with_reading(self, reading: Reading) -> Self {
        Self {
            sessions: reading.sessions,
            waiting: reading.waiting,
            pace: reading.pace,
            queue_delay_ms: reading.delay.as_millis() as u32,
            is_lossy: reading.fitness >= Fitness::Strained,
            is_too_lossy: reading.fitness == Fitness::Sick,
            ..self
        }
    }

    /// This node beside those of its kind and site, since a fleet is given nearby replicas or members.
    /// If no other there is open, its clients can only go to the rest.
    pub fn outlook(&self, topology: &[Self]) -> Outlook {
        let others = (topology.iter()).filter(|it| it.is_serving && it.id != self.id);
        let is_alike = |it: &&Self| it.is_replica == self.is_replica && it.site() == self.site();
        let must_go_far =
            self.is_stopped() && others.clone().filter(is_alike).all(Self::is_stopped);
        let others = others.filter(|it| must_go_far || is_alike(it));
        Outlook {
            own: self.as_neighbour(),
            others: others.map(Self::as_neighbour).collect(),
        }
    }

    fn as_neighbour(&self) -> Neighbour {
        Neighbour {
            reading: Reading {
                sessions: self.sessions,
                waiting: self.waiting,
                pace: self.pace,
                delay: Duration::from_millis(self.queue_delay_ms.into()),
                fitness: self.fitness(),
                ..Reading::default()
            },
            is_stopped: self.is_stopped(),
        }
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

    fn stopped(topology: &mut [Listing], voters: usize) -> Vec<u64> {
        Listing::review_permits(topology, &[], voters, |_| false);
        let stopped = topology.iter().filter(|it| it.is_stopped());
        stopped.map(|it| it.id).collect()
    }

    #[test]
    fn voters_that_are_down_count_against_the_permits() {
        let mut topology = serving(&[1000; 3], false);
        topology[2].is_badly_linked = true;
        assert_eq!(stopped(&mut topology, 3), [2]);
        assert_eq!(stopped(&mut topology, 5), []);
    }

    #[test]
    fn a_node_that_loses_packets_under_far_more_than_its_share_does_not_stop() {
        let mut topology = serving(&[1000, 1000, 0], false);
        topology[0].is_too_lossy = true;
        assert_eq!(stopped(&mut topology, 3), []);
        topology[2].sessions = 500;
        assert_eq!(stopped(&mut topology, 3), [0]);
    }

    #[test]
    fn well_replicas_earn_the_voters_no_permit() {
        let mut topology = serving(&[1000; 11], true);
        topology[..3]
            .iter_mut()
            .for_each(|it| it.is_replica = false);
        (topology[1..5].iter_mut()).for_each(|it| it.is_too_lossy = true);
        assert_eq!(stopped(&mut topology, 3), [3, 4]);
    }

    #[test]
    fn clients_leave_their_site_only_if_all_of_it_has_stopped() {
        let mut topology = serving(&[1000, 1000, 0], false);
        topology[2].profile.placement.site = "far".into();
        let others =
            |topology: &[Listing], own: usize| topology[own].outlook(topology).others.len();
        assert_eq!((others(&topology, 0), others(&topology, 2)), (1, 0));
        topology[2].is_too_lossy = true;
        assert_eq!(others(&topology, 2), 2);
    }
}
