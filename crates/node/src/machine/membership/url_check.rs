//! Keeps `member update` from making the voters' peer URLs wrong one by one.
//!
//! Both ends of a link dial, so a member at whose URL nobody answers works as long as the others can be
//! dialled. Nothing else would show the mistake until too few can.

use tidewater_consensus::Membership;
use tidewater_wire::{NodeId, Status, errors};

/// A question for the network: does this incarnation answer at any of these peer URLs?
#[derive(Clone)]
pub struct UrlProbe {
    pub incarnation: NodeId,
    pub urls: Vec<String>,
}

/// Refuses to move a voter to URLs at which it does not answer yet, if others cannot be dialled
/// either and too few would be left that can. A voter that cannot be dialled now loses nothing.
pub struct UrlCheck {
    /// The moving voter at its old URLs, at its new ones, and then each other voter. Empty if the
    /// change needs no check.
    pub probes: Vec<UrlProbe>,
    majority: usize,
}

impl UrlCheck {
    pub fn new(membership: &Membership, member: NodeId, new_urls: &[String]) -> Self {
        let at = |incarnation, urls: &[String]| UrlProbe {
            incarnation,
            urls: urls.to_vec(),
        };
        let at_listed = |voter| at(voter, &membership.members[&voter].peer_urls);
        let mut probes = Vec::new();
        if let Some(voter) = membership.voter_of(member)
            && membership.is_past_format_1()
        {
            probes.extend([at_listed(voter), at(voter, new_urls)]);
            probes.extend(membership.voters().filter(|it| *it != voter).map(at_listed));
        }
        Self {
            probes,
            majority: membership.majority(),
        }
    }

    /// Takes an answer for each probe, or `None` while it is awaited. Returns `None` if the verdict
    /// depends on an answer that is awaited.
    pub fn verdict(&self, answers: &[Option<bool>]) -> Option<Result<(), Status>> {
        let &[at_old, at_new, ref others @ ..] = answers else {
            return Some(Ok(()));
        };
        let dialled = others.iter().filter(|it| **it == Some(true)).count();
        if dialled >= self.majority.min(others.len())
            || at_old == Some(false)
            || at_new == Some(true)
        {
            return Some(Ok(()));
        }
        let message = "tidewater: too few voters would answer at their peer URLs; finish moving or \
                       start the others first, as `tidewater status` shows";
        let refusal = Status::new(errors::LEARNER_NOT_READY.code, message);
        (!answers.contains(&None)).then_some(Err(refusal))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_is_refused_only_once_every_probe_has_ended() {
        let check = UrlCheck {
            probes: Vec::new(),
            majority: 2,
        };
        let (yes, no) = (Some(true), Some(false));
        let allows = |answers: [Option<bool>; 4]| check.verdict(&answers).map(|it| it.is_ok());
        assert_eq!(allows([yes, no, yes, no]), no);
        assert_eq!(allows([yes, no, yes, None]), None);
        assert_eq!(allows([yes, None, yes, no]), None);
        assert_eq!(allows([None, None, yes, yes]), yes);
        assert_eq!(allows([no, no, yes, no]), yes);
        assert_eq!(allows([yes, yes, yes, no]), yes);
    }
}
