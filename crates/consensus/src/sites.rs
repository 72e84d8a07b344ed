//! Which site each voter is in, which sites should lead, and how soon leadership may return there.
//!
//! Nothing here is logged. Each voter sends its [`Placement`] with its probes. The preference in force
//! is the one that most voters have, if the voters that are yet unheard could not change that. So two
//! voters never act on different preferences, and conflicting flags cannot pass the job to and fro.
//!
//! ```text
//!   the voters' preferences    in force
//!   a  a  a  ?  ?              a           ? is unheard
//!   a  -  -  -  -              a           - has none
//!   a  a  b  b  -              none
//!   a  a  b  -  ?              none
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{NodeId, Term};

pub use crate::proto::Placement;
use crate::timing::SiteTiming;

impl Placement {
    /// Whether both nodes are known to be in one site.
    pub fn shares_site_with(&self, other: &Self) -> bool {
        !self.site.is_empty() && self.site == other.site
    }

    /// The leader sites in force, given each voter's placement, or `None` for an unheard voter.
    pub fn agreed_leader_sites<'a>(voters: impl Iterator<Item = Option<&'a Self>>) -> &'a [String] {
        let (mut votes, mut unheard) = (BTreeMap::<&[String], usize>::new(), 0);
        for voter in voters {
            match voter.map(|voter| &voter.leader_sites[..]) {
                None => unheard += 1,
                Some([]) => {}
                Some(sites) => *votes.entry(sites).or_default() += 1,
            }
        }
        let mut ranking = Vec::from_iter(votes.into_iter().map(|(sites, count)| (count, sites)));
        ranking.sort_unstable();
        let (most, sites) = ranking.pop().unwrap_or_default();
        let (second_most, _) = ranking.pop().unwrap_or_default();
        if most > second_most + unheard {
            sites
        } else {
            &[]
        }
    }
}

/// The placement that each voter last sent, including this node's own.
#[derive(Default)]
pub struct VoterSites {
    placements: BTreeMap<NodeId, Placement>,
    leader_sites: Vec<String>,
}

impl VoterSites {
    pub fn note(&mut self, voter: NodeId, placement: Placement) {
        self.placements.insert(voter, placement);
    }

    /// Forgets former voters, and works out the preference in force.
    pub fn tally(&mut self, voters: &[NodeId]) {
        self.placements.retain(|id, _| voters.contains(id));
        let placements = voters.iter().map(|id| self.placements.get(id));
        Placement::agreed_leader_sites(placements).clone_into(&mut self.leader_sites);
    }

    /// How much this voter's site is preferred for the leader. Zero if it is not.
    pub fn priority(&self, voter: NodeId) -> usize {
        let site = self.placements.get(&voter).map(|it| &it.site);
        let from_its_site = self.leader_sites.iter().skip_while(|it| Some(*it) != site);
        from_its_site.count()
    }

    /// Whether another voter, up or not, is in a site that is preferred to this voter's.
    pub fn is_outranked(&self, voter: NodeId) -> bool {
        (self.placements.keys()).any(|other| self.priority(*other) > self.priority(voter))
    }
}

/// Exponential backoff for returns to a preferred site, so that one which keeps failing causes no flapping.
///
/// Every voter counts the terms that were led from a worse site. The count therefore survives a change of
/// leader, and the restarts of a preferred voter that crashes whenever it leads.
#[derive(Default)]
pub struct ReturnBackoff {
    counted_term: Term,
    misplaced_terms: u32,
    /// The transfers that this node has started in `counted_term`.
    attempts: u32,
    wait_until: Duration,
    /// When a leader was last seen outside the best site.
    noted_at: Duration,
}

impl ReturnBackoff {
    /// The leader of `term` is outside the best site. Each term counts once.
    pub fn note_misplaced_leader(&mut self, term: Term, now: Duration, timing: &SiteTiming) {
        let last_noted_at = std::mem::replace(&mut self.noted_at, now);
        if std::mem::replace(&mut self.counted_term, term) == term {
            return;
        }
        if now >= self.wait_until.min(last_noted_at) + timing.backoff_memory {
            self.misplaced_terms = 0;
        }
        (self.misplaced_terms, self.attempts) = (self.misplaced_terms.saturating_add(1), 0);
        self.start_wait(now, timing);
    }

    /// A transfer that fails holds up writes, so the next must wait too.
    pub fn note_attempt(&mut self, now: Duration, timing: &SiteTiming) {
        self.attempts = self.attempts.saturating_add(1);
        self.start_wait(now, timing);
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.wait_until
    }

    fn start_wait(&mut self, now: Duration, timing: &SiteTiming) {
        let setbacks = self.misplaced_terms.saturating_add(self.attempts);
        let factor =
            (setbacks.checked_sub(2)).map_or(0, |doublings| 2u32.saturating_pow(doublings));
        self.wait_until = now + (timing.min_backoff.saturating_mul(factor)).min(timing.max_backoff);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter for each voter, as in the module's example.
    fn in_force(voters: &str) -> String {
        let placement = |letter: char| Placement {
            leader_sites: Vec::from_iter((letter != '-').then(|| letter.to_string())),
            ..Placement::default()
        };
        let voters = Vec::from_iter(voters.chars().map(|it| (it != '?').then(|| placement(it))));
        Placement::agreed_leader_sites(voters.iter().map(Option::as_ref)).concat()
    }

    #[test]
    fn a_preference_is_in_force_only_if_unheard_voters_could_not_outvote_it() {
        for voters in ["aaa??", "a----", "aaabb", "aab--", "aa--?"] {
            assert_eq!(in_force(voters), "a", "{voters}");
        }
        for voters in ["aabb-", "aab-?", "aa???", "-----"] {
            assert_eq!(in_force(voters), "", "{voters}");
        }
    }
}
