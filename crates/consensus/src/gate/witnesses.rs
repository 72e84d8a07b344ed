//! The survey's rule: every majority that may have committed a write must include an intact log that
//! has answered.
//!
//! | A log that is | Counts |
//! |---|---|
//! | Sound: its node has caught up since it started | Yes |
//! | Unchecked: its node has yet to, and nothing speaks against it | All but one, since one disk may be silently old |
//! | Old: it is a copy, or something has seen a later state of it | No |
//!
//! A change of members is committed by the voters before it. So if the rule holds for those, an intact
//! log shows the change, and the rule must then hold for the voters after it too.

use std::collections::BTreeMap;

use tidewater_wire::NodeId;

use crate::Membership;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    Sound,
    Unchecked,
    Old,
}

/// Stands for a voter that the last change may have removed. Such a node answers no survey.
const DEPARTED: NodeId = NodeId(0);

/// Each set of voters that may have committed a write which those of `membership` lack. Answers tell
/// whether a log holds a newer change, but not which.
pub fn electorates(
    membership: &Membership,
    is_change_logged: bool,
    is_settled: bool,
) -> Vec<Vec<NodeId>> {
    let voters = Vec::from_iter(membership.voters());
    let with = |id: NodeId| [&voters[..], &[id]].concat();
    let without = |id: &NodeId| Vec::from_iter(membership.voters().filter(|it| it != id));
    let is_sole = voters.len() == 1;
    let mut all = vec![voters.clone()];
    for (id, member) in &membership.members {
        // Only a sole voter's own log could show the promotion that it was about to make.
        let may_vote = is_change_logged || (is_sole && member.awaits_vote);
        // A placeholder has no log, and cannot have been promoted.
        if member.learner && *id != member.id && may_vote {
            all.push(with(*id));
        }
    }
    if !is_sole && (is_change_logged || !is_settled) {
        all.extend(voters.iter().map(without));
    }
    // Before format 4 nothing ever settles.
    if !is_sole && !is_settled && membership.format >= 4 {
        all.push(with(DEPARTED));
    }
    all
}

/// How many more intact logs it takes to meet every majority of `voters`.
pub fn shortfall(voters: &[NodeId], logs: &BTreeMap<NodeId, Trust>) -> usize {
    let count = |trust| (voters.iter().filter(|id| logs.get(id) == Some(&trust))).count();
    // Nothing can make up for a sole voter, so its silent rollback is beyond the guarantees.
    let silently_old = usize::from(voters.len() > 1);
    let intact = count(Trust::Sound) + count(Trust::Unchecked).saturating_sub(silently_old);
    voters.len().div_ceil(2).saturating_sub(intact)
}
