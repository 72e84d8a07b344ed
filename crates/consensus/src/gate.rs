//! Deciding when a node that has just started may take part again.
//!
//! A rolled-back disk looks healthy from inside, so every start begins with a survey of the other
//! voters. It yields a *term*, in and before which the node must not vote, and a *floor*: the node
//! votes only for logs that reach it, and is sound again once its own log does.
//!
//! | Answers | Then |
//! |---|---|
//! | From every voter and every learner that awaits its vote | Pass, unless this log is among a majority that is known to have lost entries |
//! | From enough *witnesses* to meet every majority, the leader among them | Pass |
//! | The same, without the leader | Fence them into a later term, then pass |
//! | From a bare majority, and the log meets its [restart note](crate::RestartNote) | Pass, from format 4 with no floor |
//! | From a bare majority, and the operator vouches for the disk | As if they were enough, with a warning |
//! | From a bare majority | Wait, however long: the absent voters may share a write with this disk's lost state |
//!
//! The fence is for acknowledgements sent before the rollback. A leader that was not asked may
//! still count one, and complete its majority with a node that has already answered. Nodes in a
//! later term no longer acknowledge that leader. `docs/consensus.md` has the whole argument.
//!
//! The log that sets the floor may be that of a node which cannot be elected. So if no leader comes,
//! the floor leaves out what the answers prove that nobody can have been promised: see [`claim_of`].

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{NodeId, Term};

use crate::proto::{Answer, Mark, Standing};
use crate::timing::RecoveryTiming;
use crate::{Config, LogDoubt, Membership, Position, SurveyWait, TermNonces};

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
    pub timing: RecoveryTiming,
    pub membership: &'a Membership,
    pub term: Term,
    pub last: Position,
    pub committed: Option<Mark>,
    /// It has passed, and no leader has come of it.
    pub is_stranded: bool,
    pub doubt: LogDoubt,
    /// Its log meets its restart note, and so has forgotten nothing.
    pub meets_note: bool,
    /// Its log is known to be old, and its machine has kept running.
    pub is_short_of_note: bool,
    /// The operator has vouched for its disk since it started.
    pub is_vouched_for: bool,
    /// A majority of the present voters is known to hold all that earlier voters committed.
    pub is_settled: bool,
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
    /// Enough witnesses answered, and one of them leads.
    Leader,
    /// Enough witnesses answered from a term that no earlier leader can commit in.
    Fence,
    /// Only the process restarted, and the log meets the note that the last one left.
    RestartNote,
    /// Too few answered to rule out a rollback, and the operator vouched for the disk.
    Vouched,
}

impl Gate {
    pub fn record(&mut self, from: NodeId, answer: Answer, now: Duration) {
        self.answers.insert(from, (answer, now));
    }

    pub fn has_heard(&self, id: NodeId) -> bool {
        self.answers.contains_key(&id)
    }

    /// The voters whose logs reach `floor`. A history that any node's committed entries exclude has
    /// been abandoned, and is not to be copied.
    pub fn holders_of(&self, floor: Position, membership: &Membership) -> Vec<NodeId> {
        let committed = || (self.answers.values()).filter_map(|(answer, _)| answer.committed);
        let holds = |(answer, _): &(Answer, _)| {
            Position::from(answer.last) >= floor && exclusions(answer, committed()) == 0
        };
        (membership.voters())
            .filter(|id| self.answers.get(id).is_some_and(holds))
            .collect()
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
            .retain(|_, (_, at)| now < *at + asker.timing.answer_lapse);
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

        let has_majority = heard >= membership.majority();
        let majority_for = lasted(&mut self.majority_since, has_majority, now);
        let stragglers = config.heartbeat * STRAGGLER_HEARTBEATS;
        let has_leader = count(&|answer| answer.leading && answer.term == term.0) > 0;
        if asker.meets_note && notes_are_proof(membership) {
            // The wait lets this node hear of a later run, or of a cluster that has succeeded its own.
            let has_waited = has_majority && (has_leader || majority_for >= stragglers);
            return (everyone || has_waited).then_some(Pass {
                term: asker.term,
                floor: Position::default(),
                grounds: Grounds::RestartNote,
            });
        }
        // A write that only such a majority held is in nobody's answer. A sole voter has nobody to wait
        // for, and may have been put back to a snapshot on purpose.
        let most_lack_entries = asker.doubt.shows_lost_entries()
            && membership.is_voter(config.id)
            && !answers.is_empty()
            && count(&|answer| answer.lacks_entries) + 1 >= membership.majority();
        if everyone && !most_lack_entries {
            return pass(Grounds::Everyone);
        }

        let witnessed =
            count(&|answer| asker.is_witness(answer)) >= asker.witnesses_needed(&answers);
        let is_vouched_for = has_majority
            && asker.may_be_vouched_for()
            && (asker.is_vouched_for
                || asker.meets_note
                || ((config.trusts_disk || Bug::TimedPass.is_planted())
                    && asker.doubt == LogDoubt::None
                    && majority_for >= asker.timing.trusted_disk_wait));
        let may_disturb = lasted(&mut self.enough_since, witnessed, now) >= stragglers
            || (is_vouched_for && majority_for >= stragglers);
        if !witnessed && !is_vouched_for {
            return None;
        }
        let grounds = |if_witnessed| {
            if witnessed {
                if_witnessed
            } else if asker.meets_note {
                Grounds::RestartNote
            } else {
                Grounds::Vouched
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

    /// What the asker lacks, as of the last [`judge`](Self::judge), if it lacks witnesses.
    pub fn wait(&self, asker: &Asker) -> Option<SurveyWait> {
        let membership = asker.membership;
        let answer_of = |id: NodeId| self.answers.get(&id).map(|(answer, _)| answer);
        let answers: Vec<_> = membership.voters().filter_map(answer_of).collect();
        let answering = answers.len() + usize::from(membership.is_voter(asker.config.id));
        let witnesses = answers.iter().filter(|answer| asker.is_witness(answer));
        let missing = match asker.meets_note {
            true => membership.majority().saturating_sub(answering),
            false => (asker.witnesses_needed(&answers)).saturating_sub(witnesses.count()),
        };
        let absent = (membership.members.iter()).filter(|(id, member)| {
            member.is_entitled() && **id != asker.config.id && !self.has_heard(**id)
        });
        (missing > 0).then(|| SurveyWait {
            voters: membership.voters().count(),
            answering,
            missing,
            absent_urls: (absent.filter_map(|(_, member)| member.peer_urls.first().cloned()))
                .collect(),
            doubt: asker.doubt,
            may_be_vouched_for: asker.may_be_vouched_for(),
        })
    }
}

/// Before format 4 a note may be stale without any peer knowing, since older builds record no runs.
/// It then counts only as the operator's word would, and the node keeps a floor.
pub fn notes_are_proof(membership: &Membership) -> bool {
    membership.format >= 4
}

impl Asker<'_> {
    /// How many other voters meet every majority that this node can have been part of.
    ///
    /// With an even number of voters, half of them meet every majority of the present voters. It takes
    /// one more to meet those before or after a change, so half will do only while there is none.
    fn witnesses_needed(&self, answers: &[&Answer]) -> usize {
        let membership = self.membership;
        let holds_no_change = |answer: &&Answer| {
            (answer.logged_version).is_some_and(|logged| logged <= membership.version)
        };
        match self.is_settled && answers.iter().all(holds_no_change) {
            true => membership.voters().count().div_ceil(2),
            false => membership.majority(),
        }
    }

    /// A node that has not finished its own survey counts, since only one disk is assumed to be old: if
    /// it is that node's, it is not the asker's. Copies, proved rollbacks and outrun logs are beyond that
    /// assumption.
    ///
    /// A log that is short of its note counts as dark, so that one more disk may be silently old. A log
    /// that is found to be old after a reboot cannot: four of five must go on after a power cut.
    fn is_witness(&self, answer: &Answer) -> bool {
        let are_both_old = self.doubt >= LogDoubt::Outrun && answer.is_rolled_back;
        let is_either_dark = self.is_short_of_note || answer.is_short_of_note;
        answer.standing() == Standing::Sound || !(self.copied || are_both_old || is_either_dark)
    }

    fn may_be_vouched_for(&self) -> bool {
        !self.copied && self.doubt != LogDoubt::RolledBack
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
    let own = (asker.committed).filter(|_| asker.membership.is_voter(asker.config.id));
    let committed = answers
        .iter()
        .filter_map(|other| other.committed)
        .chain(own);
    if exclusions(answer, committed) >= asker.membership.majority() {
        return Position::default();
    }
    let abdications = answers.iter().filter_map(|other| other.abdication);
    let of_its_leader = abdications.filter(|abdication| abdication.term == last.term.0);
    let limits = (of_its_leader.map(|abdication| abdication.reached)).chain(answer.stalled_at);
    limits.map(Position::from).fold(last, Position::min)
}

/// How many of these committed entries the answer's log goes past without holding them.
fn exclusions(answer: &Answer, committed: impl Iterator<Item = Mark>) -> usize {
    let last = Position::from(answer.last);
    let term_nonces = TermNonces::from(answer.term_nonces.clone().unwrap_or_default());
    let excludes =
        |mark: &Mark| last > mark.position() && term_nonces.exclude(mark.position(), mark.nonce);
    committed.filter(excludes).count()
}

/// For how long `condition` has held without a break.
fn lasted(since: &mut Option<Duration>, condition: bool, now: Duration) -> Duration {
    *since = condition.then(|| since.unwrap_or(now));
    since.map_or(Duration::ZERO, |since| now - since)
}
