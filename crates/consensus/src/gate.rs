//! Deciding when a node that has just started may take part again.
//!
//! A rolled-back disk looks healthy from inside, so every start begins with a survey of the other
//! voters. It yields a *term*, in and before which the node must not vote, and a *floor*: the node
//! votes only for logs that reach it, and is sound again once its own log does.
//!
//! | Answers | Then |
//! |---|---|
//! | From every voter and every learner that awaits its vote | Pass |
//! | From enough sound nodes to meet every majority, the leader among them | Pass |
//! | The same, without the leader | Fence them into a later term, then pass |
//! | From a majority, for three election timeouts, and no sign of a rollback | As the last two rows, with a warning |
//!
//! The fence is for acknowledgements sent before the rollback. A leader that was not asked may
//! still count one, and complete its majority with a node that has already answered. Nodes in a
//! later term no longer acknowledge that leader. `docs/consensus.md` has the whole argument.
//!
//! The log that sets the floor may be that of a node which cannot be elected. So if no leader comes,
//! the floor leaves out what the answers prove that nobody can have been promised: see [`claim_of`].

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{NodeId, Term};

use crate::proto::{Answer, Mark, Standing};
use crate::{Config, Membership, Position, Reigns};

/// How long a node waits for better answers than a bare majority's, in election timeouts.
const PATIENCE_TIMEOUTS: u32 = 3;
/// How long to wait for the last answers before forcing an election, in heartbeats.
const STRAGGLER_HEARTBEATS: u32 = 3;

#[derive(Default)]
pub struct Gate {
    answers: BTreeMap<NodeId, (Answer, Duration)>,
    /// Since when a majority has been answering, and since when enough nodes to go on.
    majority_since: Option<Duration>,
    enough_since: Option<Duration>,
    /// Later than any term in which this node acknowledged an entry before it started.
    fence: Option<Term>,
}

/// The node that is asking.
pub struct Asker<'a> {
    pub config: &'a Config,
    pub membership: &'a Membership,
    pub term: Term,
    pub last: Position,
    pub committed: Option<Mark>,
    /// It has passed, and no leader has come of it.
    pub is_stranded: bool,
    /// Its log is a copy, or a leader holds an acknowledgement from beyond the end of its log.
    pub rolled_back: bool,
    /// Its log is a copy, so the voters that it knows may not be all that there are.
    pub copied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pass {
    pub term: Term,
    pub floor: Position,
    pub grounds: Grounds,
}

/// On what grounds a node took part again after a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grounds {
    /// All the other voters answered.
    Everyone,
    /// Enough sound nodes answered, and one of them leads.
    Leader,
    /// Enough sound nodes answered from a term that no earlier leader can commit in.
    Fence,
    /// Too few answered to rule out a rollback, and nothing suggested one.
    Patience,
}

impl Gate {
    pub fn record(&mut self, from: NodeId, answer: Answer, now: Duration) {
        self.answers.insert(from, (answer, now));
    }

    pub fn has_heard(&self, id: NodeId) -> bool {
        self.answers.contains_key(&id)
    }

    pub fn fence(&self) -> Option<Term> {
        self.fence
    }

    /// Any answers given since the start will do, but old ones are dropped: a floor that only a
    /// dead node's log reaches would keep this node from ever voting.
    pub fn judge(&mut self, asker: &Asker, now: Duration) -> Option<Pass> {
        let Asker {
            config, membership, ..
        } = *asker;
        self.answers
            .retain(|_, (_, at)| now < *at + config.election_timeout);
        let answer_of = |id: NodeId| self.answers.get(&id).map(|(answer, _)| answer);
        let answers: Vec<_> = membership.voters().filter_map(answer_of).collect();
        let heard = answers.len() + usize::from(membership.is_voter(config.id));
        let count =
            |test: &dyn Fn(&Answer) -> bool| answers.iter().filter(|answer| test(answer)).count();

        let highest =
            |term: fn(&Answer) -> u64| Term(answers.iter().map(|a| term(a)).max().unwrap_or(0));
        let term = highest(|answer| answer.term);
        let floor = answers
            .iter()
            .map(|answer| match asker.is_stranded {
                true => claim_of(answer, &answers, asker),
                false => answer.last.into(),
            })
            .max()
            .unwrap_or_default();
        // A learner may have been promoted in a change that only it and this node knew to be
        // committed. Its log cannot be the floor, which no voter might ever reach.
        let has_nothing_more = |id: NodeId| {
            id == config.id
                || answer_of(id).is_some_and(|answer| {
                    answer.term <= term.0.max(asker.term.0)
                        && Position::from(answer.last) <= floor.max(asker.last)
                })
        };
        let every_voter = heard == membership.voters().count();
        let everyone = every_voter
            && (membership.members.iter())
                // A placeholder has no log, and cannot have been promoted.
                .all(|(id, member)| {
                    !member.awaits_vote || *id == member.id || has_nothing_more(*id)
                });
        // An unheard candidate may hold this node's vote, but only in a term that a majority polled.
        let possible_term = if everyone {
            term
        } else {
            term.max(highest(|answer| answer.polled))
        };
        let pass = |grounds| {
            Some(Pass {
                term: possible_term,
                floor,
                grounds,
            })
        };

        if everyone {
            return pass(Grounds::Everyone);
        }

        // This many meet every majority of these voters, and of those before and after a change.
        // With an even number of voters one fewer would meet the first kind only.
        let witnesses = membership.majority();
        let majority = (every_voter && !asker.copied)
            || (!asker.rolled_back && heard >= membership.majority());
        let out_of_patience = lasted(&mut self.majority_since, majority, now)
            >= config.election_timeout * PATIENCE_TIMEOUTS;
        let sound = |answer: &Answer| answer.standing() == Standing::Sound;
        let witnessed = count(&sound) >= witnesses;
        // Patience has waited for stragglers already.
        let may_disturb = lasted(&mut self.enough_since, witnessed, now)
            >= config.heartbeat * STRAGGLER_HEARTBEATS
            || out_of_patience;
        if !witnessed && !out_of_patience {
            return None;
        }
        let grounds = |if_witnessed| {
            if witnessed {
                if_witnessed
            } else {
                Grounds::Patience
            }
        };
        if count(&|answer| answer.leading && answer.term == term.0) > 0 {
            return if possible_term == term || may_disturb {
                pass(grounds(Grounds::Leader))
            } else {
                None
            };
        }
        if !may_disturb {
            return None;
        }
        let fence = *self.fence.get_or_insert(Term(term.0 + 1));
        if count(&|answer| answer.term < fence.0) == 0 {
            pass(grounds(Grounds::Fence))
        } else {
            None
        }
    }
}

/// How much of a voter's log the asker may have helped to commit, given all the voters' `answers`.
///
/// | Left out | Because |
/// |---|---|
/// | All, if a majority's committed entries exclude it | That history was abandoned, and gets no votes |
/// | What a leader that has stepped down did not commit | Only a later leader can have, whose term is in other answers |
/// | What a follower with a stalled disk has not synced | It has not acknowledged that, so a majority is elsewhere |
fn claim_of(answer: &Answer, answers: &[&Answer], asker: &Asker) -> Position {
    let last = Position::from(answer.last);
    let reigns = Reigns::from(answer.reigns.clone().unwrap_or_default());
    let own = (asker.committed).filter(|_| asker.membership.is_voter(asker.config.id));
    let committed = answers
        .iter()
        .filter_map(|other| other.committed)
        .chain(own);
    let excludes =
        |mark: &Mark| last > mark.position() && reigns.exclude(mark.position(), mark.nonce);
    if committed.filter(excludes).count() >= asker.membership.majority() {
        return Position::default();
    }
    let abdications = answers.iter().filter_map(|other| other.abdication);
    let of_its_leader = abdications.filter(|abdication| abdication.term == last.term.0);
    let limits = (of_its_leader.map(|abdication| abdication.reached)).chain(answer.stalled_at);
    limits.map(Position::from).fold(last, Position::min)
}

/// For how long `condition` has held without a break.
fn lasted(since: &mut Option<Duration>, condition: bool, now: Duration) -> Duration {
    *since = condition.then(|| since.unwrap_or(now));
    since.map_or(Duration::ZERO, |since| now - since)
}
