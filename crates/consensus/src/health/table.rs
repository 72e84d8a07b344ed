//! Every symptom, and the table of what follows from each.

use crate::Event;

/// Something that is wrong with a node. "Leader" marks what only a leader finds in itself,
/// "follower" what only a leader finds in another member, and "of the leader" what a follower finds in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    /// It awaits its vote or its fellow founders, has been removed, or disputes the leader's history.
    NotEntitled,
    /// It has yet to show that its log holds all that it ever acknowledged.
    Recovering,
    /// It has not lately applied what a leader confirmed as committed.
    NotCurrent,
    /// Follower: it does not answer.
    Silent,
    /// Follower: its log is more than about a second of load behind the commit index.
    Behind,
    /// Follower: it acknowledges nothing, while more is committed.
    LogStuck,
    /// Leader: its log does not sync, and the others commit much sooner without it.
    LogOutrun,
    /// Committed entries wait, and none is applied.
    ApplyStuck,
    /// Its log has long not synced or, if it leads, nothing has committed. Operators are told.
    LongStall,
    /// A majority often answers it late, and answers another voter promptly.
    LinksLate,
    /// A majority is silent, or is very late while it answers half of the other voters promptly.
    OutOfReach,
    /// Its links have been that bad, and have stayed worse than another voter's.
    Outdone,
    /// Its reads have long gone unconfirmed, while another voter's were confirmed.
    Bypassed,
    /// Leader: a majority has answered it late more often than its own traffic explains.
    LinksLateInOffice,
    /// Leader: only small messages pass on links that every majority needs.
    MajorityBlocked,
    /// Leader: nothing has committed for seconds, and a majority is not the cause.
    InTheWay,
    /// Its writes do not reach its upstream, although small messages do. Renewals wait behind them.
    WritesBlocked,
    /// Its front end, writes or reads are so late that it may be sitting on renewals.
    Lagging,
    /// Its front end, writes or reads are so late that it is about to lose its clients.
    FarBehind,
    /// The leader has named it as one of a few slow replicas.
    SlowReplica,
    /// Leader: entries wait, and nothing commits.
    CommitStalled,
    /// Leader: no voter serves. The log may still commit, but every renewal is turned away.
    NoVoterServes,
    /// Its process is paused again and again, and another voter's is not.
    Stuttering,
    /// Of the leader: its connections have closed, and its peer port refuses new ones.
    LeaderGone,
    /// Of the leader: it has been silent for longer than any recent lateness explains.
    LeaderSilent,
    /// Of the leader: it keeps answering late, while a majority answers this voter promptly.
    LeaderLate,
    /// Leader: another voter is in a preferred site, and no backoff holds the job here.
    Misplaced,
}

/// One row for each symptom, in the same order. Of two reasons to give way, the first is acted on.
#[rustfmt::skip]
pub(super) const TABLE: [Row; 27] = {
    use {Condition::*, Lead::*, LeaseHold::*, Serve::*, Symptom as S};
    [
        //  symptom               serve         lead                    membership  lease clock
        row(S::NotEntitled,       Nothing,      Fit,                    Current,    Run),
        row(S::Recovering,        Everything,   LastChoice,             Unreliable, Run),
        row(S::NotCurrent,        StaleReads,   LastChoice,             Current,    StopIfMost),
        row(S::Silent,            Everything,   LastChoice,             Down,       Run),
        row(S::Behind,            Everything,   Fit,                    Behind,     Run),
        row(S::LogStuck,          Everything,   LastChoice,             Unreliable, Run),
        row(S::LogOutrun,         Everything,   Unfit(SLOW_LOG),        Current,    Run),
        row(S::ApplyStuck,        Everything,   Unfit(STUCK_APPLY),     Unreliable, Run),
        row(S::LongStall,         Everything,   Fit,                    Current,    Run),
        row(S::LinksLate,         ShedSessions, Fit,                    Current,    Run),
        row(S::OutOfReach,        ShedStarts,   Fit,                    Current,    Run),
        row(S::Outdone,           ShedClients,  Fit,                    Current,    Run),
        row(S::Bypassed,          ShedClients,  Fit,                    Current,    Run),
        row(S::LinksLateInOffice, Everything,   Unfit(LATE_LINKS),      Current,    Run),
        row(S::MajorityBlocked,   Everything,   Unfit(BLOCKED_LINKS),   Current,    Run),
        row(S::InTheWay,          Everything,   Unfit(STANDSTILL),      Current,    Run),
        row(S::WritesBlocked,     StaleReads,   Fit,                    Current,    Run),
        row(S::Lagging,           Everything,   Fit,                    Current,    StopOnBudget),
        row(S::FarBehind,         Everything,   Fit,                    Current,    SlowDown),
        row(S::SlowReplica,       ShedSessions, Fit,                    Current,    Ignore),
        row(S::CommitStalled,     Everything,   Fit,                    Current,    Stop),
        row(S::NoVoterServes,     Everything,   Fit,                    Current,    Stop),
        row(S::Stuttering,        ShedSessions, Unfit(STUTTER),         Current,    Run),
        row(S::LeaderGone,        Everything,   Replace(GONE),          Current,    Run),
        row(S::LeaderSilent,      Everything,   Replace(SILENT),        Current,    Run),
        row(S::LeaderLate,        Everything,   Replace(LATE),          Current,    Run),
        row(S::Misplaced,         Everything,   Unfit(WORSE_SITE),      Current,    Run),
    ]
};

const SLOW_LOG: GiveWay = GiveWay {
    method: Method::Transfer,
    successor: Successor::Any,
    event: Event::DiskStalled,
    reason: "the log has not synced for an election timeout",
};
const STUCK_APPLY: GiveWay = GiveWay {
    method: Method::Transfer,
    successor: Successor::AppliesFaster,
    event: Event::ApplyStalled,
    reason: "this node has stopped applying entries, and another has not",
};
const LATE_LINKS: GiveWay = GiveWay {
    method: Method::StepDown,
    successor: Successor::WellLinked,
    event: Event::BadLink,
    reason: "this node's links are much worse than another's",
};
const BLOCKED_LINKS: GiveWay = GiveWay {
    event: Event::LinkBlocked,
    ..LATE_LINKS
};
const STANDSTILL: GiveWay = GiveWay {
    method: Method::Resign,
    successor: Successor::KeptWaiting,
    event: Event::NothingCommitted,
    reason: "nothing commits under this node, though a majority could go on",
};
const STUTTER: GiveWay = GiveWay {
    event: Event::Stuttered,
    reason: "this process is paused again and again, and another is not",
    ..LATE_LINKS
};
const WORSE_SITE: GiveWay = GiveWay {
    method: Method::Transfer,
    successor: Successor::InBetterSite,
    event: Event::ReturnedToSite,
    reason: "a voter in a preferred site is ready to lead",
};

const GONE: Replacement = Replacement {
    is_heard: false,
    event: Event::GoneLeaderReplaced,
    reason: "its port refuses connections",
};
const SILENT: Replacement = Replacement {
    is_heard: false,
    event: Event::SilentLeaderReplaced,
    reason: "it has fallen silent",
};
const LATE: Replacement = Replacement {
    is_heard: true,
    event: Event::LateLeaderReplaced,
    reason: "it keeps answering late, and other voters do not",
};

pub(super) struct Row {
    pub symptom: Symptom,
    pub serve: Serve,
    pub lead: Lead,
    pub membership: Condition,
    pub lease_clock: LeaseHold,
}

const fn row(
    symptom: Symptom,
    serve: Serve,
    lead: Lead,
    membership: Condition,
    lease_clock: LeaseHold,
) -> Row {
    Row {
        symptom,
        serve,
        lead,
        membership,
        lease_clock,
    }
}

const _: () = {
    let mut index = 0;
    while index < TABLE.len() {
        assert!(
            TABLE[index].symptom as usize == index,
            "a row is out of order"
        );
        index += 1;
    }
};

/// Which clients a node answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Serve {
    Nothing,
    /// Only serializable reads, and only while it knows of no leader to send their clients to.
    StaleReads,
    /// Every client that stays, but it asks all of them to move to another node.
    ShedClients,
    /// Every client that stays, but it asks those that are starting to move. All nodes may be as badly
    /// off, so clients that are up are left alone.
    ShedStarts,
    /// Every request, but it asks its sessions to move to another node.
    ShedSessions,
    Everything,
}

/// Whether a voter should lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lead {
    Fit,
    /// It is picked as a successor only if no voter is fit.
    LastChoice,
    /// It is a last choice too, stands for election late, and gives way if it leads.
    Unfit(GiveWay),
    /// Its followers elect another, once a majority of the voters finds such a symptom in it.
    Replace(Replacement),
}

/// How followers replace a leader, and what they count and log when they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    /// Its messages still arrive, so the followers must drop them while they vote.
    pub is_heard: bool,
    pub event: Event,
    pub reason: &'static str,
}

/// How a leader gives way, to whom, and what it counts and logs when it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GiveWay {
    pub method: Method,
    pub successor: Successor,
    pub event: Event,
    pub reason: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Stop logging, wait until the successor has the whole log, and then tell it to stand.
    Transfer,
    /// Tell the successor to stand and step down at once, since a transfer would wait for the bad link.
    /// If the successor lacks entries, the others elect one of themselves after the usual timeout.
    StepDown,
    /// The same, without its cooldown: while nothing commits, an election costs nothing.
    Resign,
}

/// The voters among whom the fittest is picked. If there is none, the leader stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Successor {
    /// All that answer.
    Any,
    /// Those that have applied what the leader is stuck at, and have not lately waited nearly as long.
    AppliesFaster,
    /// Those that have long synced what the leader cannot commit, or are sent nothing.
    KeptWaiting,
    /// Those that a majority answers promptly.
    WellLinked,
    /// Those whose site is preferred to the leader's, and that have been healthy for a while.
    InBetterSite,
}

/// What a member counts for in a change of membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// It is out of touch, and another incarnation may take its place.
    Down,
    /// It is in touch, but a majority that needed it could be left waiting for ever.
    Unreliable,
    /// It counts for a majority, but may not be promoted.
    Behind,
    Current,
}

impl Condition {
    /// Whether it can be counted on for a majority.
    pub fn is_up(self) -> bool {
        self >= Self::Behind
    }
}

/// What a node needs of the lease clock. `clock/lease/loads.rs` weighs the nodes' needs together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseHold {
    Run,
    /// Its sessions are sent elsewhere, so its `SlowDown` and `StopOnBudget` do not count.
    Ignore,
    SlowDown,
    /// Stop the clock for as long as the hold budget lasts.
    StopOnBudget,
    /// Stop the clock if most nodes with clients ask for that.
    StopIfMost,
    /// Stop the clock, since nobody can renew.
    Stop,
}
