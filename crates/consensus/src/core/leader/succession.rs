//! The changes of membership that a leader makes unasked, one at a time.
//!
//! A member that has lost its log comes back as a new incarnation, a stranger to Raft:
//!
//! ```text
//!   a b c        c's URL leads to c', and c is silent
//!   a b c (c')   c' is admitted as a learner, and catches up
//!   a b   (c')   c is retired
//!   a b    c'    c' is promoted
//! ```
//!
//! The last two must stay apart. Were c swapped for c' in one entry, {a, c} and {b, c'} would both
//! be majorities, and c may be alive.

use rand::RngExt;
use tidewater_wire::NodeId;
use tidewater_wire::planted::Bug;

use crate::health::Condition;
use crate::{Core, Event, FORMAT, Member, Membership};

impl Core {
    pub(super) fn next_own_change(&self) -> Option<(Event, Membership)> {
        let current = &self.members.current;
        if !self.may_change_members() {
            return None;
        }
        if !current.is_past_format_1() {
            return self.upgrade();
        }
        self.promotion()
            .or_else(|| self.retirement())
            .or_else(|| self.admission())
            .or_else(|| self.upgrade())
    }

    pub(super) fn announce_own_change(&mut self, event: Event, next: &mut Membership) {
        // A cluster of format 1 draws its lineage in its first change, which it may not have made.
        if next.lineage == 0 {
            next.lineage = self.cx.rng.random_range(1..=u64::MAX);
        }
        tracing::info!(step = ?event, version = next.version, "changing the membership");
        self.cx.count(event);
    }

    /// Moves to the newest format that every member, and every replica lately heard of, knows.
    fn upgrade(&self) -> Option<(Event, Membership)> {
        let (current, leading) = (&self.members.current, self.role.leading()?);
        let quiet = self.cx.timing.membership.upgrade_after;
        if current.format >= FORMAT || self.cx.now < leading.elected_at + quiet {
            return None;
        }
        let known_by = |(id, member): (&NodeId, &Member)| {
            if *id == self.cx.config.id {
                FORMAT
            } else if self.newcomer_at(member.id).is_some() {
                // A newcomer knows format 2. It says what else it knows once it is admitted.
                2
            } else {
                (leading.followers.get(id)).map_or(0, |follower| follower.format)
            }
        };
        let format = (current.members.iter().map(known_by)).fold(
            self.members.least_format_within(&self.cx, quiet),
            std::cmp::min,
        );
        (format > current.format).then(|| {
            let mut next = current.next_version();
            next.format = format;
            (Event::Upgraded, next)
        })
    }

    /// The learners that await their votes and have caught up, each with its member's voter.
    fn heirs(&self) -> impl Iterator<Item = (NodeId, Option<NodeId>)> {
        let current = &self.members.current;
        (current.members.iter())
            .filter(|(id, member)| {
                member.awaits_vote && self.checkup().condition(**id) == Condition::Current
            })
            .map(|(id, member)| (*id, current.voter_of(member.id)))
    }

    fn promotion(&self) -> Option<(Event, Membership)> {
        let (heir, _) = self.heirs().find(|(_, voter)| voter.is_none())?;
        let mut next = self.members.current.next_version();
        next.give_vote(heir);
        self.if_quorate(Event::Promoted, next)
    }

    fn retirement(&self) -> Option<(Event, Membership)> {
        let (heir, voter) = self
            .heirs()
            .find_map(|(heir, voter)| Some((heir, voter.filter(|id| self.is_silent(*id))?)))?;
        let mut next = self.members.current.next_version();
        next.members.remove(&voter);
        if Bug::SwappedVoter.is_planted() {
            next.give_vote(heir);
        }
        self.if_quorate(Event::Retired, next)
    }

    /// Whoever is at a member's URL takes the place of its learner, or drops it if it is the voter.
    fn admission(&self) -> Option<(Event, Membership)> {
        let current = &self.members.current;
        self.members.occupied().find_map(|member| {
            let occupant = self.members.occupant_of(&self.cx, member)?;
            let others = || (current.incarnations(member)).filter(|(id, _)| *id != occupant);
            let is_new = !current.members.contains_key(&occupant);
            let mut rivals = others().filter(|(_, other)| is_new || other.learner);
            let (first, seat) = rivals.next()?;
            if !self.is_silent(first) || rivals.any(|(id, _)| !self.is_silent(id)) {
                return None;
            }
            let mut next = current.next_version();
            (next.members).retain(|_, other| other.id != member || !other.learner);
            if !is_new {
                return Some((Event::Dismissed, next));
            }
            let newcomer = Member {
                learner: true,
                awaits_vote: seat.is_entitled(),
                ..seat.clone()
            };
            next.members.insert(occupant, newcomer);
            Some((Event::Admitted, next))
        })
    }

    fn if_quorate(&self, event: Event, next: Membership) -> Option<(Event, Membership)> {
        (next.is_quorate(|id| self.checkup().condition(id))).then_some((event, next))
    }

    fn newcomer_at(&self, member: NodeId) -> Option<NodeId> {
        (self.members.occupant_of(&self.cx, member))
            .filter(|id| !self.members.current.members.contains_key(id))
    }

    /// For an election timeout, or since it was added, so that twins cannot evict each other in turn.
    fn is_silent(&self, id: NodeId) -> bool {
        self.checkup().condition(id) == Condition::Down
            && (self.role.leading()).is_some_and(|leading| {
                self.cx.now >= leading.elected_at + self.cx.timing.health.follower_timeout
                    || !leading.inherited.contains(&id)
            })
    }
}
