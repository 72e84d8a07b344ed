//! Deciding when a node that has just started may take part again.
//!
//! A rolled-back disk looks healthy from inside, so every start begins with a survey of the other
//! voters. It yields a *term*, in and before which the node must not vote, and a *floor*: the node
//! votes only for logs that reach it, and is sound again once its own log does.
//!
//! | Answers | Then |
//! |---|---|
//! | From enough [`witnesses`], and from everyone who may vote | Pass |
//! | From enough witnesses, the leader among them | Pass |
//! | The same, without the leader | Fence them into a later term, then pass |
//! | From a majority, and the log meets its [restart note](crate::RestartNote) | Pass, from format 4 with no floor |
//! | From a majority, and the operator vouches for the disk | As if they were enough, with a warning |
//! | From every voter, and the operator accepts the loss of what they all lack | The same |
//! | Any others | Wait, however long: a write may be only on disks that are absent, or have been replaced by old ones |
//!
//! The fence is for acknowledgements sent before the rollback. A leader that was not asked may
//! still count one, and complete its majority with a node that has already answered. Nodes in a
//! later term no longer acknowledge that leader. `docs/internals/consensus.md` has the whole argument.
//!
//! The log that sets the floor may be that of a node which cannot be elected. So if no leader comes,
//! the floor leaves out what the answers prove that nobody can have been promised: see [`claim_of`].

mod witnesses;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId, Term};

use self::witnesses::{Trust, electorates, shortfall};
use crate::proto::{Answer, Mark, Standing};
use crate::timing::RecoveryTiming;
use crate::{
    Config, LogDoubt, Member, Membership, Position, RunId, SurveyState, SurveyWait, TermNonces,
};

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
    /// The newest version of the membership in its log, committed or not.
    pub logged_version: u64,
    /// It has passed, and no leader has come of it.
    pub is_stranded: bool,
    pub state: &'a SurveyState,
    /// Its log meets its restart note, and so has forgotten nothing.
    pub meets_note: bool,
    /// The gravest doubt that the operator has overruled since it started.
    pub vouched_despite: Option<LogDoubt>,
    /// A majority of the present voters is known to hold all that earlier voters committed.
    pub is_settled: bool,
    /// Its log is a copy that may be old.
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

/// What the answers so far come to.
struct Tally<'a> {
    /// Those of the other voters.
    answers: Vec<&'a Answer>,
    /// The voters that answer, the asker included.
    heard: usize,
    term: Term,
    floor: Position,
    /// No voter is unheard, nor any learner that may have become one.
    everyone: bool,
    logs: BTreeMap<NodeId, Trust>,
    /// How many more intact logs the rule asks for.
    missing: usize,
}

impl Gate {
    pub fn record(&mut self, from: NodeId, answer: Answer, now: Duration) {
        self.answers.insert(from, (answer, now));
    }

    pub fn has_heard(&self, id: NodeId) -> bool {
        self.answers.contains_key(&id)
    }

    /// The voters whose logs reach `floor`.
    pub fn holders_of(&self, floor: Position, membership: &Membership) -> Vec<NodeId> {
        self.voters_to_copy(membership, |answer| Position::from(answer.last) >= floor)
    }

    /// The other voters, if they know of committed entries after that one.
    pub fn helpers_after(
        &self,
        after: LogIndex,
        floor: Position,
        membership: &Membership,
    ) -> Vec<NodeId> {
        self.voters_to_copy(membership, |answer| {
            Position::from(answer.last) < floor
                && answer.committed.is_some_and(|it| it.index > after.0)
        })
    }

    /// A history that any node's committed entries exclude has been abandoned, and is not to be copied.
    fn voters_to_copy(
        &self,
        membership: &Membership,
        is_wanted: impl Fn(&Answer) -> bool,
    ) -> Vec<NodeId> {
        let committed = || (self.answers.values()).filter_map(|(answer, _)| answer.committed);
        let holds =
            |(answer, _): &(Answer, _)| is_wanted(answer) && exclusions(answer, committed()) == 0;
        (membership.voters())
            .filter(|id| self.answers.get(id).is_some_and(holds))
            .collect()
    }

    pub fn fence(&self) -> Option<Term> {
        self.fence
    }

    fn answer_of(&self, id: NodeId) -> Option<&Answer> {
        self.answers.get(&id).map(|(answer, _)| answer)
    }

    fn trust_in(&self, id: NodeId, asker: &Asker) -> Option<Trust> {
        if id == asker.config.id {
            return Some(match asker.is_old() {
                true => Trust::Old,
                false => Trust::Unchecked,
            });
        }
        let run_in = |answer: &Answer| Some(RunId(*answer.runs.latest.get(&id.0)?));
        let answer = self.answer_of(id)?;
        // It may have answered before anyone could tell it of its later run.
        let is_displaced = run_in(answer).is_some_and(|run| {
            let recorded = self.answers.values().filter_map(|(it, _)| run_in(it));
            (recorded.chain([asker.state.run_of(id)])).any(|latest| latest.displaces(run))
        });
        Some(match answer.standing() {
            _ if is_displaced || answer.is_rolled_back => Trust::Old,
            Standing::Sound => Trust::Sound,
            _ => Trust::Unchecked,
        })
    }

    fn tally(&self, asker: &Asker) -> Tally<'_> {
        let (own, membership) = (asker.config.id, asker.membership);
        let answers = Vec::from_iter(membership.voters().filter_map(|id| self.answer_of(id)));
        let term = Term(answers.iter().map(|it| it.term).max().unwrap_or(0));
        let floor = answers
            .iter()
            .map(|answer| match asker.is_stranded {
                true => claim_of(answer, &answers, asker),
                false => answer.last.into(),
            })
            .max()
            .unwrap_or_default();
        let is_change_logged = (answers.iter().map(|answer| answer.logged_version))
            .chain([asker.logged_version])
            .any(|logged| logged > membership.version);
        let electorates = electorates(membership, is_change_logged, asker.is_settled);

        // A learner's log cannot be the floor, which no voter might ever reach.
        let has_nothing_more = |id: NodeId| {
            self.answer_of(id).is_some_and(|answer| {
                answer.term <= term.0.max(asker.term.0)
                    && Position::from(answer.last) <= floor.max(asker.last)
            })
        };
        let heard = answers.len() + usize::from(membership.is_voter(own));
        let everyone = heard == membership.voters().count()
            && (membership.members.iter())
                .filter(|(id, member)| member.learner && ![own, member.id].contains(id))
                .filter(|(_, member)| member.awaits_vote || is_change_logged)
                .all(|(id, _)| has_nothing_more(*id));
        // Nor is a learner fenced, so it counts only where no fence is needed.
        let logs = (membership.members.keys())
            .filter(|id| everyone || membership.is_voter(**id) || **id == own)
            .filter_map(|id| Some((*id, self.trust_in(*id, asker)?)))
            .collect();
        let shortfalls = electorates.iter().map(|voters| shortfall(voters, &logs));
        Tally {
            missing: shortfalls.max().unwrap_or(0),
            answers,
            heard,
            term,
            floor,
            everyone,
            logs,
        }
    }

    /// Any answers given since the start will do, but old ones are dropped: a floor that only a
    /// dead node's log reaches would keep this node from ever voting.
    pub fn judge(&mut self, asker: &Asker, now: Duration) -> Option<Pass> {
        let Asker {
            config, membership, ..
        } = *asker;
        self.answers
            .retain(|_, (_, at)| now < *at + asker.timing.answer_lapse);
        let Tally {
            answers,
            heard,
            term,
            floor,
            everyone,
            missing,
            ..
        } = self.tally(asker);
        let has_leader = (answers.iter()).any(|answer| answer.leading && answer.term == term.0);
        let lowest_term = answers.iter().map(|answer| Term(answer.term)).min();
        // An unheard candidate may hold this node's vote, but only in a term that a majority polled.
        let possible_term = if everyone {
            term
        } else {
            (answers.iter()).fold(term, |term, answer| term.max(Term(answer.polled)))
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
        if asker.meets_note && notes_are_proof(membership) {
            // The wait lets this node hear of a later run, or of a cluster that has succeeded its own.
            let has_waited = has_majority && (has_leader || majority_for >= stragglers);
            return (everyone || has_waited).then_some(Pass {
                term: asker.term,
                floor: Position::default(),
                grounds: Grounds::RestartNote,
            });
        }
        let witnessed = missing == 0;
        if everyone && witnessed {
            return pass(Grounds::Everyone);
        }

        let accepts_loss = asker.vouched_despite == Some(LogDoubt::RolledBack)
            && heard == membership.voters().count();
        let is_vouched_for = has_majority
            && (asker.may_be_vouched_for() || accepts_loss)
            && (asker.vouched_despite >= Some(asker.state.doubt)
                || asker.meets_note
                || ((config.trusts_disk || Bug::TimedPass.is_planted())
                    && asker.state.doubt == LogDoubt::None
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
        if has_leader {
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
        if lowest_term.is_none_or(|lowest| lowest >= fence) {
            pass(grounds(Grounds::Fence))
        } else {
            None
        }
    }

    /// What the asker lacks, as of the last [`judge`](Self::judge), if it lacks witnesses.
    pub fn wait(&self, asker: &Asker) -> Option<SurveyWait> {
        let membership = asker.membership;
        let tally = self.tally(asker);
        let missing = match asker.meets_note {
            true => membership.majority().saturating_sub(tally.heard),
            false => tally.missing,
        };
        let urls_of = |is_meant: &dyn Fn(NodeId, &Member) -> bool| {
            let meant = (membership.members.iter()).filter(|(id, member)| is_meant(**id, member));
            Vec::from_iter(meant.filter_map(|(_, member)| member.peer_urls.first().cloned()))
        };
        let voters = membership.voters().count();
        (missing > 0).then(|| SurveyWait {
            voters,
            answering: tally.heard,
            missing,
            absent_urls: urls_of(&|_, member| {
                let is_needed = member.is_entitled() || (tally.heard == voters && !tally.everyone);
                // Another of its incarnations may answer at the same URL.
                let mut seats = membership.incarnations(member.id);
                is_needed && !seats.any(|(id, _)| id == asker.config.id || self.has_heard(id))
            }),
            old_urls: urls_of(&|id, _| tally.logs.get(&id) == Some(&Trust::Old)),
            doubt: asker.state.doubt,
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
    /// Whether its log is a copy, or something has seen a later state of it.
    pub fn is_old(&self) -> bool {
        self.copied || self.state.doubt >= LogDoubt::Outrun
    }

    fn may_be_vouched_for(&self) -> bool {
        !self.copied && self.state.doubt != LogDoubt::RolledBack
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
    let term_nonces = TermNonces::from(answer.term_nonces.clone());
    let excludes =
        |mark: &Mark| last > mark.position() && term_nonces.exclude(mark.position(), mark.nonce);
    committed.filter(excludes).count()
}

/// For how long `condition` has held without a break.
fn lasted(since: &mut Option<Duration>, condition: bool, now: Duration) -> Duration {
    *since = condition.then(|| since.unwrap_or(now));
    since.map_or(Duration::ZERO, |since| now - since)
}
