//! What goes into a [`Core`](crate::Core) at start, and what comes out of it.

use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::{LogIndex, NodeId, Revision, Term};

use crate::{Committed, LogDoubt, Membership, Message, RestartNote, Seed, SurveyState, TermNonces};

#[derive(Clone, Debug)]
pub struct Config {
    /// The incarnation: it names this node's log, and no other log may ever have had it.
    pub id: NodeId,
    /// The member that the log belongs to.
    pub member: NodeId,
    /// Must differ at every start. It names this run of the node and seeds its timeouts.
    pub boot: u64,
    /// Logged if this node turns out to be its cluster's first leader.
    pub seed: Seed,
    pub heartbeat: Duration,
    /// At least two heartbeats. [`Timing`](crate::Timing) has all that follows from it.
    pub election_timeout: Duration,
    /// Whether a silent leader is always given the whole election timeout, as it is when the operator
    /// sets one. That rides out a sudden pause of the leader's machine. It is off by default, because
    /// every failover from a silent leader then takes three times as long. See `journal/quick-failover.md`.
    pub is_election_timeout_fixed: bool,
    /// Whether this node is a replica, which follows the log without being a member.
    pub replica: bool,
    /// The operator's standing word that the disk never loses a synced write. After a reboot the node
    /// then goes ahead with a bare majority in three election timeouts, and does not wait for one more
    /// voter. It is off by default because one faulty disk can then lose an acknowledged write. Turn it
    /// on only where an unattended return is worth that risk. See `journal/bare-majority.md`.
    pub trusts_disk: bool,
    pub limits: Limits,
}

/// The caps on memory, in bytes, and on unpaced load. The simulator shrinks them to reach them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// One entry, message or read from disk. A larger batch travels alone.
    pub message: usize,
    /// Sent to one peer and not yet acknowledged. The sender waits.
    pub window: usize,
    /// Each queue: own batches, batches waiting at the leader, entries not yet synced,
    /// not yet committed or not yet applied. Own batches are refused; the others wait.
    pub queue: usize,
    /// Committed entries kept for peers that are a little behind. Older ones come from disk.
    pub cache: usize,
    /// With this many batches in flight in the cluster, rounds are paced by how long one takes.
    pub crowd: usize,
}

impl Default for Limits {
    fn default() -> Self {
        const MIB: usize = 1 << 20;
        Self {
            message: MIB,
            window: 8 * MIB,
            queue: 32 * MIB,
            cache: 32 * MIB,
            crowd: 24,
        }
    }
}

/// Names an entry. The order is Raft's: a log that ends at a greater position is a better log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub term: Term,
    pub index: LogIndex,
}

/// An entry as the disk holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub index: LogIndex,
    pub term: Term,
    pub data: Bytes,
}

/// What must survive a restart besides the entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HardState {
    pub term: Term,
    pub vote: Option<NodeId>,
    /// Everything up to here is committed. It may be out of date.
    pub commit: LogIndex,
    /// The highest term for which this node has granted a pre-vote.
    pub polled: Term,
    /// Counts the log's [`Write`]s. Unlike its last index, this falls only if the disk goes back.
    pub writes: u64,
}

/// What the disk held at start.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub state: HardState,
    /// The last entry that the loaded checkpoint includes; zero if there is none.
    pub applied: Position,
    /// The newest membership known. If it has this member but not this incarnation, the node
    /// waits to be admitted.
    pub membership: Membership,
    /// The entry before the log's first. If that is past `applied`, the node fetches a snapshot.
    pub base: Position,
    /// The last entry of each term in the log, in order. If `applied` is past the base and not in
    /// the log, the first [`Write`] resets it.
    pub terms: Vec<Position>,
    /// At least every entry of the log after both `state.commit` and `applied`, up to its end.
    pub tail: Vec<Entry>,
    /// Those of the checkpoint, and then those of the log after it.
    pub term_nonces: TermNonces,
    /// The log is a copy that may be old, so it never goes ahead on a bare majority's answers.
    pub copied: bool,
    /// Opening the log dropped a bad last frame.
    pub dropped_frame: bool,
    /// That of the last [`Write`] that had one.
    pub survey_state: SurveyState,
    /// What this incarnation's last process left on this machine, if the machine has run ever since.
    pub restart_note: Option<RestartNote>,
}

/// Why a node that has started takes no part yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SurveyWait {
    pub voters: usize,
    /// The voters that answer, this node included.
    pub answering: usize,
    /// How many more it needs.
    pub missing: usize,
    /// A peer URL of each member that does not answer.
    pub absent_urls: Vec<String>,
    /// A peer URL of each that answers and does not count, since its log is a copy or is known to be old.
    pub old_urls: Vec<String>,
    pub doubt: LogDoubt,
    /// Whether the operator's word would count. It does not for a copy, or for a log that is known to
    /// have been rolled back, which need [`Core::accept_loss`](crate::Core::accept_loss).
    /// A [displaced](LogDoubt::Displaced) log needs
    /// [`Core::vouch_despite_later_run`](crate::Core::vouch_despite_later_run).
    pub may_be_vouched_for: bool,
}

/// The node that answered at another's URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub id: NodeId,
    pub member: NodeId,
    pub lineage: u64,
}

/// Counts a core's writes, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// Work for the log. Do the parts in the order of the fields, and the writes in the order given,
/// sync, and then call [`Core::handle_synced`](crate::Core::handle_synced) with the last id.
#[derive(Clone, Debug)]
pub struct Write {
    pub id: WriteId,
    /// Drop every entry; the log goes on after this position.
    pub reset: Option<Position>,
    /// Consecutive entries, which replace any at or after the first one's index.
    pub entries: Vec<Entry>,
    /// Must not survive a crash that the entries before it do not: its `commit` refers to them.
    pub state: HardState,
    /// If it has changed. It is stored atomically with `state`.
    pub survey_state: Option<SurveyState>,
}

/// Counts a core's reads, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Counts a core's batches, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seq(pub u64);

/// Work for the node, to be started in the order given.
#[derive(Debug)]
pub enum Output {
    /// Messages may be lost, repeated or reordered, but are fastest in order within their lane.
    Send {
        to: NodeId,
        message: Message,
    },
    Write(Write),
    /// Apply these, then call [`Core::handle_applied`](crate::Core::handle_applied). A majority
    /// has synced them, but this node may not have, so a checkpoint can be ahead of the log.
    Apply(Vec<Committed>),
    /// Reads up to `through` may be answered once `index` is applied.
    ReadReady {
        through: Ticket,
        index: LogIndex,
    },
    /// This node will never see its batch in [`Output::Apply`] as one that it waits for.
    Abandoned {
        seq: Seq,
        fate: Fate,
    },
    /// Read entries from the log, at least one and about `max_bytes` at most, and pass them to
    /// [`Core::handle_fetched`](crate::Core::handle_fetched). They are synced and committed.
    Fetch {
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    },
    /// Pull a checkpoint that includes `at_least`, and call
    /// [`Core::handle_snapshot`](crate::Core::handle_snapshot). Repeated about once an election
    /// timeout while the need lasts; ignore it while a transfer is making progress.
    FetchSnapshot {
        from: NodeId,
        at_least: LogIndex,
    },
    /// Another node, or this one, has called [`Core::hail`](crate::Core::hail) with this token.
    Hailed(Revision),
    /// The newest membership known, for dialling. It can be ahead of what has been applied.
    Peers(Membership),
    /// The status has changed.
    Status(Status),
}

/// What already waits for its round. More of the same needs no poll before the deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gathering {
    pub writes: bool,
    pub reads: bool,
}

/// What became of an abandoned batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    NotApplied,
    /// It may have been applied, or may yet be.
    Unknown,
}

/// Where the apply thread's CPU time went, over some entries. By the wall clock, each moment that a
/// busy host took from any of many nodes would pass for work, and slow the expiry for all.
#[derive(Clone, Copy, Debug, Default)]
pub struct ApplyTime {
    /// How far they moved the lease clock.
    pub advance: Duration,
    pub busy: Duration,
    /// The part of `busy` that went on ending leases.
    pub expiring: Duration,
    /// How far past them the leader may move the clock, if very many leases are about to end.
    pub runway: Option<Duration>,
    /// Nothing waits for the clock in the next minute, so an idle leader may log it seldom.
    pub is_quiet: bool,
    /// The shortest TTL that any lease was granted for, or zero.
    pub shortest_ttl: Duration,
    /// A lease is about to end whose holder may only now be renewing it.
    pub awaits_late_renewal: bool,
    /// The most leases that the state has lately held.
    pub fleet_size: u64,
}

impl ApplyTime {
    pub fn then(self, later: Self) -> Self {
        Self {
            advance: self.advance + later.advance,
            busy: self.busy + later.busy,
            expiring: self.expiring + later.expiring,
            ..later
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: Term,
    /// The member, not its incarnation.
    pub leader: Option<NodeId>,
    /// Within the last three election timeouts, this node has applied everything that a leader
    /// confirmed as committed, and it awaits no vote. While false, it must answer no client,
    /// except as `cut_off` allows.
    pub serving: bool,
    /// This node has been current since it started, and now knows of no leader, nor of any reason
    /// to doubt its history. It may answer serializable reads.
    pub cut_off: bool,
    /// This node has not yet shown that its log holds everything it ever acknowledged, or it
    /// awaits its vote. The others cannot yet count on it for a majority.
    pub recovering: bool,
    /// This voter's messages are often late, and another's are not. Clients are better off there.
    pub badly_linked: bool,
    pub shedding: Shedding,
    /// For five election timeouts its log has not synced, or, if it leads, nothing has committed.
    pub stalled: bool,
    /// This replica does not serve, and no leader has confirmed a read of its for two election timeouts.
    /// It hears of a lost leader only from its sources, so `leader` may be long gone.
    pub out_of_touch: bool,
}

impl Status {
    pub fn has_leader(&self) -> bool {
        self.leader.is_some() && !self.out_of_touch
    }
}

/// Which clients a node asks to use another node, if they know one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shedding {
    #[default]
    Nobody,
    /// Those that are starting. The node cannot answer promptly, and may not know whether others can.
    Starts,
    /// All of them. Another node is known to be much better off.
    Clients,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    /// A member that gets no vote until an operator promotes it.
    Learner,
    /// Follows the log without being a member.
    Replica,
    /// No longer a member. The node should stop.
    Removed,
    /// Another incarnation has taken this one's place. The node should stop.
    Replaced,
    /// Its committed entries are not the leader's. The node should stop, and stay stopped.
    Diverged,
    /// Most voters, and most of all who are to vote, are of another lineage. The node should stop.
    Foreign,
}

/// Too many of this node's batches are waiting. The batch was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many writes are waiting for the log")]
pub struct Overloaded;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("this node is not the leader")]
    NotLeader,
    #[error("the target is not a voting member")]
    NotAVoter,
}

/// Something uncommon that a core has done. The simulator checks that each of them happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    Elected,
    MajorityLost,
    DiskStalled,
    ApplyStalled,
    BadLink,
    /// Heartbeats passed between the leader and a majority, and entries or batches did not.
    LinkBlocked,
    /// A leader whose entries had long gone uncommitted gave way.
    NothingCommitted,
    /// A leader that was paused again and again gave way.
    Stuttered,
    /// A leader began a transfer to a voter in a preferred site.
    ReturnedToSite,
    /// These three are why a majority gave up on its leader before the election timeout.
    GoneLeaderReplaced,
    SilentLeaderReplaced,
    LateLeaderReplaced,
    HandoverStarted,
    /// The followers that the leader counted on were late, so it asked the others to sync.
    SparesCalled,
    /// A leader let the commit of an entry confirm its reads.
    ReadRode,
    EntriesReplaced,
    /// Because this node's disk was too far behind.
    AppendDropped,
    FetchedFromDisk,
    SnapshotInstalled,
    /// By the leader: a repeat, out of order, of another term, or over the limit.
    BatchDropped,
    BatchesRetagged,
    BatchAbandoned,
    LeaseClockHeld,
    Passed(crate::Grounds),
    FloorLowered,
    /// A recovering voter took a piece of a peer's log, since no leader came.
    LogCopied,
    Fenced,
    RollbackProved,
    /// A peer knew a later run of this node's log.
    RunDisplaced,
    EarlierRunIgnored,
    VoteWithheld,
    FollowerWentBackwards,
    MembersChanged,
    ChangeRefused,
    SourceChanged,
    SourceShunned,
    /// These four are what a leader does to an incarnation.
    Admitted,
    Dismissed,
    Retired,
    Promoted,
    Upgraded,
    Diverged,
}
