//! How far the loss of data may go.
//!
//! | Limit | Ordinary run | Reckless run |
//! |---|---|---|
//! | Members that have lost data and not caught up | A minority | Any |
//! | Of those, old copies that the node can notice | A minority | A minority, since copies that are a majority are trusted |
//! | Of those, silent rollbacks | One | None |
//! | Voters with either kind of old log | No majority | No majority |
//! | Founders that look new | All but one | All but one, since nothing else tells it from a first start |

use crate::machine::{Loss, Machine};
use crate::volumes::Part;
use crate::world::World;

impl World {
    /// How many members may be lost, whichever way a change of membership goes.
    fn tolerance(&self) -> usize {
        let members = self.oracle.membership.by_member().into_values();
        let entitled = members.filter(|member| member.is_entitled()).count();
        entitled.saturating_sub(1 + usize::from(self.operator.is_changing())) / 2
    }

    fn count_lost(&self, at_least: Loss, except: Option<usize>) -> usize {
        let others = self.members().filter(|(index, _)| Some(*index) != except);
        // A node can be whole, and be about to lose its place to a twin that is gone.
        let membership = &self.oracle.membership;
        let is_unseated = |machine: &Machine| {
            let member = machine.id.and_then(|id| membership.member_of(id));
            member.is_none_or(|member| membership.incarnations(member).count() > 1)
        };
        let known =
            |machine: &Machine| (machine.damaged || is_unseated(machine)).then_some(Loss::Known);
        others
            .filter(|(_, m)| m.loss.max(known(m)) >= Some(at_least))
            .count()
    }

    pub(super) fn spare_members(&self) -> usize {
        (self.tolerance()).saturating_sub(self.count_lost(Loss::Known, None))
    }

    /// Whether every member holds all that it should, and no change is under way.
    pub(super) fn is_at_full_strength(&self) -> bool {
        self.count_lost(Loss::Known, None) == 0 && !self.operator.is_changing()
    }

    pub(super) fn may_lose(&self, index: usize, loss: Loss) -> bool {
        let machine = &self.machines[index];
        let fits = |counted| self.count_lost(counted, Some(index)) < self.tolerance();
        let within_limits = match (self.nemesis.reckless, loss) {
            _ if machine.is_replica() => true,
            (_, Loss::Stale | Loss::Hidden) if self.would_make_most_voters_old(index) => false,
            (true, Loss::Known) => true,
            (true, Loss::Stale) => fits(Loss::Stale),
            (true, Loss::Hidden) => false,
            (false, Loss::Hidden) => fits(Loss::Known) && self.may_forget_silently(index),
            (false, _) => fits(Loss::Known),
        };
        within_limits && !machine.retired && machine.aside.is_none() && machine.twin.is_none()
    }

    /// Whether most voters would have old logs if this machine got one. Members that await their votes
    /// do not count, so a restored cluster of five can have a single voter.
    fn would_make_most_voters_old(&self, index: usize) -> bool {
        let membership = &self.oracle.membership;
        let votes = |machine: &Machine| {
            let voters = membership.members.values().filter(|seat| !seat.learner);
            (voters.flat_map(|seat| &seat.peer_urls)).any(|url| url == machine.url())
        };
        let old_voters = self.members().filter(|(other, machine)| {
            votes(machine) && (*other == index || machine.loss >= Some(Loss::Stale))
        });
        old_voters.count() >= membership.majority()
    }

    /// Whether its log may lose acknowledged writes with no sign of it. One member's may at a time.
    pub(super) fn may_forget_silently(&self, index: usize) -> bool {
        let mut others = self.members().filter(|(other, _)| *other != index);
        !self.nemesis.reckless && !others.any(|(_, machine)| machine.may_have_forgotten)
    }

    /// Whether the machine may start without these folders.
    pub(super) fn may_forget(&self, index: usize, part: Part) -> bool {
        let remembers = |(founder, machine): (usize, &Machine)| {
            let aside = machine.aside.iter().map(|(part, _)| *part);
            let gone: Vec<_> = aside.chain((founder == index).then_some(part)).collect();
            machine.is_founder()
                && machine.twin.is_none()
                && machine.volumes.remembers_without(&gone)
        };
        let is_known_to_exist = self.machines.iter().enumerate().any(remembers);
        (is_known_to_exist || !self.oracle.is_founded())
            && (self.nemesis.reckless || self.can_find_its_cluster(&self.machines[index]))
    }

    /// Whether its flags name a live peer, which it needs once its identity file is gone.
    pub(super) fn can_find_its_cluster(&self, machine: &Machine) -> bool {
        let members = machine.config.initial_cluster.iter();
        let named: Vec<_> = (members.flat_map(|(_, urls)| urls))
            .chain(&machine.config.replica_of)
            .map(String::as_str)
            .filter(|url| *url != machine.url())
            .collect();
        let peers = self
            .members()
            .filter(|(_, peer)| named.contains(&peer.url()));
        peers.count() > usize::from(self.operator.is_changing())
    }
}
