//! The encoded form of entries and peer messages.
//!
//! raft-rs has protobuf types of its own, but their parser recurses without limit on unknown
//! fields. Peers' bytes are parsed by prost into these types instead, and copied field by field.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_wire::{ClusterId, Generation, LogIndex, NodeId, Term};

#[derive(Clone, PartialEq, prost::Message)]
pub struct EntryBody {
    #[prost(uint64, tag = "1")]
    pub advance_ms: u64,
    #[prost(message, repeated, tag = "2")]
    pub batches: Vec<Batch>,
    #[prost(fixed64, tag = "3")]
    pub nonce: u64,
    #[prost(bytes = "vec", optional, tag = "4")]
    pub seed: Option<Vec<u8>>,
    #[prost(uint64, tag = "5")]
    pub seed_time_us: u64,
    /// The leader's wall clock. Entries of format 1 have none.
    #[prost(uint64, tag = "6")]
    pub date_s: u64,
    /// Whether the leader has just seen that clock step. From format 6 on.
    #[prost(bool, tag = "7")]
    pub date_has_stepped: bool,
    /// See [`Committed::sole_clock`](crate::Committed::sole_clock). From format 6 on.
    #[prost(sint64, optional, tag = "8")]
    pub sole_clock: Option<i64>,
    /// See [`Committed::date_is_disputed`](crate::Committed::date_is_disputed). From format 6 on.
    #[prost(bool, optional, tag = "20")]
    pub date_is_disputed: Option<bool>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Batch {
    #[prost(message, required, tag = "1")]
    pub origin: Origin,
    #[prost(uint64, tag = "2")]
    pub seq: u64,
    #[prost(oneof = "Content", tags = "3, 4, 5, 6")]
    pub content: Option<Content>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Content {
    #[prost(bytes = "bytes", tag = "3")]
    Payload(Bytes),
    /// Only on the way to the leader, which logs one of the next two in its place.
    #[prost(message, tag = "4")]
    Change(Change),
    #[prost(message, tag = "5")]
    Membership(Membership),
    #[prost(int32, tag = "6")]
    Refused(i32),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Origin {
    #[prost(fixed64, tag = "1")]
    pub node: u64,
    #[prost(fixed64, tag = "2")]
    pub boot: u64,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Position {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

/// An entry, and the nonce of its term if that is known.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Mark {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
    #[prost(fixed64, tag = "3")]
    pub nonce: u64,
}

impl Mark {
    pub fn new(position: crate::Position, nonce: u64) -> Self {
        let Position { term, index } = position.into();
        Self { term, index, nonce }
    }

    pub fn position(self) -> crate::Position {
        let Self { term, index, .. } = self;
        Position { term, index }.into()
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct TermNonces {
    #[prost(message, repeated, tag = "1")]
    pub firsts: Vec<Mark>,
}

/// The sender's log starts after this entry, so the receiver needs a snapshot.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Trimmed {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
    #[prost(message, required, tag = "3")]
    pub term_nonces: TermNonces,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Member {
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "2")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "3")]
    pub learner: bool,
    /// The member's id, unless that is `id` too.
    #[prost(fixed64, optional, tag = "4")]
    pub label: Option<u64>,
    #[prost(bool, tag = "5")]
    pub awaits_vote: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Membership {
    #[prost(uint64, tag = "1")]
    pub version: u64,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
    #[prost(fixed64, tag = "3")]
    pub lineage: u64,
    /// Absent in format 1.
    #[prost(uint32, tag = "4")]
    pub format: u32,
    #[prost(uint32, tag = "5")]
    pub least_voters: u32,
    #[prost(message, optional, boxed, tag = "6")]
    pub ancestry: Option<Box<Ancestry>>,
}

/// See [`tidewater_wire::Ancestry`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct Ancestry {
    #[prost(fixed64, tag = "1")]
    pub predecessor: u64,
    #[prost(fixed64, tag = "2")]
    pub origin: u64,
    #[prost(uint64, tag = "3")]
    pub epoch_micros: u64,
    /// See [`crate::Membership::notice`].
    #[prost(bytes = "bytes", tag = "4")]
    pub notice: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum ChangeKind {
    Update = 0,
    Add = 1,
    Remove = 2,
    Promote = 3,
    Notice = 4,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Change {
    #[prost(enumeration = "ChangeKind", tag = "1")]
    pub kind: i32,
    #[prost(message, required, tag = "2")]
    pub member: Member,
    #[prost(uint64, optional, tag = "3")]
    pub checked: Option<u64>,
    #[prost(bytes = "bytes", tag = "4")]
    pub notice: Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Envelope {
    #[prost(
        oneof = "Body",
        tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 30, 40, 41, 42, 43, 50"
    )]
    pub body: Option<Body>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Body {
    #[prost(message, tag = "1")]
    Raft(Raft),
    /// This entry is committed. It names its term, so a log that went backwards cannot mistake it.
    #[prost(message, tag = "2")]
    Commit(Position),
    #[prost(message, tag = "3")]
    Forward(Forward),
    #[prost(message, tag = "4")]
    Read(Read),
    #[prost(message, tag = "5")]
    ReadReply(Read),
    #[prost(message, tag = "6")]
    Survey(Survey),
    #[prost(message, tag = "7")]
    Answer(Answer),
    /// A committed membership that the receiver seems not to know.
    #[prost(message, tag = "8")]
    Members(Membership),
    #[prost(message, tag = "9")]
    Trimmed(Trimmed),
    #[prost(message, tag = "10")]
    Pull(Pull),
    #[prost(message, tag = "11")]
    Feed(Feed),
    #[prost(message, tag = "12")]
    Load(Load),
    #[prost(message, tag = "13")]
    Probe(Probe),
    #[prost(message, tag = "14")]
    Echo(Probe),
    /// On their way to the leader.
    #[prost(message, tag = "15")]
    Listings(Topology),
    #[prost(message, tag = "16")]
    Topology(Topology),
    /// The leader lacks batches that this check named.
    #[prost(message, tag = "17")]
    Missing(Check),
    /// The padding of a [`Forward`] has come.
    #[prost(message, tag = "18")]
    Passed(()),
    /// From a follower that confirms its own reads.
    #[prost(message, tag = "19")]
    TermCheck(TermCheck),
    #[prost(message, tag = "20")]
    TermReply(TermReply),
    #[prost(message, tag = "40")]
    LogRequest(LogRequest),
    #[prost(message, tag = "41")]
    LogPiece(LogPiece),
    #[prost(message, tag = "42")]
    SliceRequest(SlicePlace),
    #[prost(message, tag = "43")]
    LogSlice(LogSlice),
    /// To a node whose run has been displaced.
    #[prost(message, tag = "30")]
    Runs(Runs),
    #[prost(message, tag = "50")]
    Suspicion(Suspicion),
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Topology {
    #[prost(message, repeated, tag = "1")]
    pub listings: Vec<crate::Listing>,
    /// Of the leader that made it, and by its clock.
    #[prost(uint64, tag = "2")]
    pub term: u64,
    #[prost(uint64, tag = "3")]
    pub made_ms: u64,
    /// So many replicas lag that it is load, and none of them counts as slow.
    #[prost(bool, tag = "4")]
    pub is_crowded: bool,
}

/// The latest [`RunId`](crate::RunId) that the sender has heard of, by incarnation.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Runs {
    #[prost(btree_map = "fixed64, fixed64", tag = "1")]
    pub latest: BTreeMap<u64, u64>,
}

/// The sender finds the leader of this term gone, silent or late, and would vote for another.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Suspicion {
    #[prost(uint64, tag = "1")]
    pub term: u64,
}

/// Times the link between two voters. The receiver sends it back.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Probe {
    #[prost(uint64, tag = "1")]
    pub number: u64,
    /// The sender could stand, and a majority has been answering it promptly.
    #[prost(bool, tag = "2")]
    pub is_well_linked: bool,
    /// The sender has lately stopped leading because of its links.
    #[prost(bool, tag = "3")]
    pub has_given_way: bool,
    /// The voters that have sent no echo since the sender's last probe.
    #[prost(fixed64, repeated, tag = "4")]
    pub unheard: Vec<u64>,
    /// One of the sender's own reads has just been confirmed.
    #[prost(bool, tag = "10")]
    pub is_served: bool,
    /// The longest that the sender has lately been kept from running.
    #[prost(uint32, tag = "11")]
    pub lateness_ms: u32,
    /// At how many overdue beats the sender's traffic stops excusing it.
    #[prost(uint32, required, tag = "12")]
    pub overdue_limit: u32,
    /// Absent from an echo.
    #[prost(message, optional, boxed, tag = "13")]
    pub placement: Option<Box<crate::Placement>>,
    /// The sender has no symptom, and would take over from a leader in a worse site.
    #[prost(bool, tag = "14")]
    pub volunteers: bool,
    /// The present term, if the sender led the last and is still paused again and again. Else zero.
    #[prost(uint64, tag = "15")]
    pub still_pauses_in: u64,
    /// The sender's [run](crate::RunId).
    #[prost(fixed64, tag = "30")]
    pub run: u64,
    /// The last entry of a sender that leads.
    #[prost(uint64, tag = "60")]
    pub last_index: u64,
}

/// An entry whose index follows from its place in a message.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Entry {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub data: Bytes,
}

/// The fields of a raft-rs message that Tidewater uses.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Raft {
    #[prost(int32, tag = "1")]
    pub kind: i32,
    #[prost(uint64, tag = "2")]
    pub term: u64,
    #[prost(uint64, tag = "3")]
    pub log_term: u64,
    #[prost(uint64, tag = "4")]
    pub index: u64,
    #[prost(message, repeated, tag = "5")]
    pub entries: Vec<Entry>,
    #[prost(uint64, tag = "6")]
    pub commit: u64,
    #[prost(bool, tag = "7")]
    pub reject: bool,
    #[prost(uint64, tag = "8")]
    pub reject_hint: u64,
    #[prost(bytes = "bytes", tag = "9")]
    pub context: Bytes,
    /// The version of the sender's membership.
    #[prost(uint64, tag = "10")]
    pub members: u64,
    /// Of `log_term`.
    #[prost(fixed64, tag = "11")]
    pub nonce: u64,
    /// In a request for a pre-vote, and in an append that probes.
    #[prost(message, optional, tag = "12")]
    pub term_nonces: Option<TermNonces>,
    /// In an append or a heartbeat.
    #[prost(message, optional, tag = "13")]
    pub grant: Option<Grant>,
    /// In an append whose receiver is not needed for a majority, and may put off its sync.
    #[prost(bool, tag = "14")]
    pub is_spare: bool,
    /// In a heartbeat: the receiver waits for batches, and no byte of them is arriving.
    #[prost(bool, tag = "20")]
    pub is_unheard: bool,
    /// The sender's [`RunId`](crate::RunId).
    #[prost(fixed64, tag = "30")]
    pub run: u64,
    /// In a vote or a pre-vote.
    #[prost(message, optional, tag = "31")]
    pub runs: Option<Runs>,
    /// In a heartbeat: the newest version of the membership that is known to have settled.
    #[prost(uint64, tag = "32")]
    pub settled_version: u64,
}

/// See [`tidewater_flow::credit::Grant`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Grant {
    #[prost(uint32, tag = "1")]
    pub nodes: u32,
    #[prost(uint64, optional, tag = "2")]
    pub rate: Option<u64>,
    /// How many of the nodes write much.
    #[prost(uint32, required, tag = "10")]
    pub writers: u32,
    /// How long the leader's last sync took, in tenths of a second.
    #[prost(uint32, tag = "11")]
    pub sync_time: u32,
    /// The leader's term, and a reading of its clock.
    #[prost(uint64, tag = "60")]
    pub term: u64,
    #[prost(uint64, required, tag = "61")]
    pub clock_ms: u64,
}

/// Batches on their way to the leader, from the sender and from the replicas behind it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Forward {
    #[prost(message, repeated, tag = "1")]
    pub runs: Vec<Run>,
    #[prost(message, repeated, tag = "2")]
    pub checks: Vec<Check>,
    /// Tries whether large packets get through again. The receiver says so, and passes none of it on.
    #[prost(bytes = "bytes", tag = "3")]
    pub padding: Bytes,
}

/// Follows an origin's batches to the leader, and comes back only if they did not get there.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Check {
    #[prost(message, required, tag = "1")]
    pub origin: Origin,
    #[prost(uint64, tag = "2")]
    pub term: u64,
    /// The last batch that was sent.
    #[prost(uint64, tag = "3")]
    pub through: u64,
    /// How often the origin had begun to send again.
    #[prost(uint64, tag = "4")]
    pub attempt: u64,
    /// The nodes that the relays had it from, the origin first.
    #[prost(fixed64, repeated, tag = "5")]
    pub route: Vec<u64>,
}

/// Consecutive batches of one origin.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Run {
    /// Only the leader of this term may log them.
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// The origin no longer waits for any batch before this one.
    #[prost(uint64, tag = "2")]
    pub oldest: u64,
    #[prost(message, repeated, tag = "3")]
    pub batches: Vec<Batch>,
    /// How many nodes have relayed them.
    #[prost(uint32, tag = "4")]
    pub hops: u32,
    /// The leader drops them once its clock shows this. Absent if the origin has no reading of that clock.
    #[prost(uint64, optional, tag = "60")]
    pub deadline_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Read {
    /// The asker's, so that a reply to an earlier run confirms nothing.
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    #[prost(uint64, tag = "2")]
    pub through: u64,
    /// In the reply: what the asker must apply first.
    #[prost(uint64, tag = "3")]
    pub index: u64,
    /// In the request: it stands for a full round of reads, and should not wait for more.
    #[prost(bool, tag = "4")]
    pub full: bool,
}

/// Asks a voter to answer if it is in this term, and has this version of the membership.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct TermCheck {
    /// As in a [`Read`].
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    #[prost(uint64, tag = "2")]
    pub through: u64,
    #[prost(uint64, tag = "3")]
    pub term: u64,
    #[prost(uint64, tag = "4")]
    pub members: u64,
    /// The sender's [run](crate::RunId).
    #[prost(fixed64, tag = "5")]
    pub run: u64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct TermReply {
    #[prost(message, required, tag = "1")]
    pub check: TermCheck,
    /// The sender's [run](crate::RunId).
    #[prost(fixed64, tag = "2")]
    pub run: u64,
    /// From the leader: its commit index.
    #[prost(uint64, optional, tag = "3")]
    pub commit: Option<u64>,
    /// From the leader: the runs that it knows.
    #[prost(message, optional, tag = "4")]
    pub runs: Option<Runs>,
}

/// How the clients of a node, and of the replicas behind it, are doing.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Load {
    #[prost(bool, tag = "1")]
    pub has_clients: bool,
    /// Renewals may be held up on the way to the log.
    #[prost(bool, tag = "2")]
    pub lagging: bool,
    /// The sender itself could not yet vouch for the log.
    #[prost(bool, tag = "3")]
    pub recovering: bool,
    /// The sender itself answers no clients, and so takes no renewals.
    #[prost(bool, tag = "4")]
    pub not_serving: bool,
    #[prost(message, required, tag = "5")]
    pub census: Census,
    /// By the sender's clock, which orders its reports.
    #[prost(uint64, tag = "6")]
    pub sent_ms: u64,
    /// The newest format that the sender and all the replicas behind it know.
    #[prost(uint32, tag = "7")]
    pub format: u32,
    /// The sender's run, whose clock starts at zero.
    #[prost(fixed64, tag = "8")]
    pub boot: u64,
    /// How fast the cluster may write, while the sender's sealing is behind.
    #[prost(uint64, optional, tag = "9")]
    pub sealing_rate: Option<u64>,
    #[prost(message, optional, tag = "20")]
    pub headway: Option<Headway>,
    /// How far the sender has applied the log.
    #[prost(uint64, tag = "21")]
    pub applied: u64,
    /// How many write much, of the sender and the replicas behind it.
    #[prost(uint32, required, tag = "22")]
    pub writers: u32,
    /// A node without clients has just fallen silent, somewhere behind the sender.
    #[prost(bool, tag = "23")]
    pub misses_idle_node: bool,
}

/// Whether the sender's own work moves.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Headway {
    /// Its apply has long stood still, with entries waiting.
    #[prost(bool, tag = "1")]
    pub is_stuck: bool,
    /// The longest that it has lately waited for apply to move or for a seal, in tenths of a second.
    #[prost(uint32, tag = "2")]
    pub longest_wait: u32,
    /// Its log has long been idle, and no part of an entry has come.
    #[prost(bool, tag = "3")]
    pub gets_nothing: bool,
    /// None of the batches that it has sent has committed for long, so it has been sending checks.
    /// Or its padding has yet to get through.
    #[prost(bool, tag = "4")]
    pub awaits_commit: bool,
    /// While the leader's entries come late: how many bytes a second do, and at how many its own padding has
    /// reached a majority. Otherwise zeroes.
    #[prost(uint64, tag = "5")]
    pub inflow: u64,
    #[prost(uint64, tag = "6")]
    pub outflow: u64,
}

/// What a node, and the replicas behind it, need of the lease clock.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Census {
    /// How many of those with clients need each stretch. Stretches are rounded to under a hundred
    /// values, so this does not grow with the number of replicas.
    #[prost(btree_map = "uint32, uint32", tag = "1")]
    pub stretches: BTreeMap<u32, u32>,
    /// How many more are serving, but have no clients.
    #[prost(uint32, tag = "2")]
    pub idle: u32,
    /// How many with clients have lately fallen silent.
    #[prost(uint32, tag = "3")]
    pub silent: u32,
    /// How many with clients name no stretch: they have only just begun to report here.
    #[prost(uint32, tag = "4")]
    pub abstaining: u32,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Survey {
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    /// Move to this term before answering, unless a leader is in touch.
    #[prost(uint64, tag = "2")]
    pub fence: u64,
    /// The asker's [`RunId`](crate::RunId), which it has synced.
    #[prost(fixed64, tag = "30")]
    pub run: u64,
    /// The asker will not act on the answers, so its run is not to be recorded.
    #[prost(bool, tag = "31")]
    pub is_tentative: bool,
}

/// How far a node's log can be trusted to hold all that it ever acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum Standing {
    /// Never sent. It must stay first: prost takes the first variant for the default, which is left
    /// out on the wire.
    Reserved = 0,
    /// It has restarted and has not finished its own survey, so it may have been rolled back.
    Unchecked = 1,
    Sound = 2,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Answer {
    /// The asker's.
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    #[prost(uint64, tag = "2")]
    pub term: u64,
    /// The highest term for which the sender has granted a pre-vote.
    #[prost(uint64, tag = "3")]
    pub polled: u64,
    #[prost(message, required, tag = "4")]
    pub last: Position,
    #[prost(enumeration = "Standing", tag = "5")]
    pub standing: i32,
    #[prost(bool, tag = "6")]
    pub leading: bool,
    /// From a leader: how far the asker has acknowledged its log.
    #[prost(uint64, tag = "7")]
    pub acknowledged: u64,
    #[prost(message, required, tag = "8")]
    pub membership: Membership,
    /// The version of the membership that the sender would know after a power cut.
    #[prost(uint64, required, tag = "20")]
    pub saved_version: u64,
    /// From a follower whose disk has stalled: it has neither synced nor seen committed what is later.
    #[prost(message, optional, tag = "21")]
    pub stalled_at: Option<Position>,
    #[prost(message, optional, tag = "22")]
    pub abdication: Option<Abdication>,
    #[prost(message, optional, tag = "23")]
    pub committed: Option<Mark>,
    #[prost(message, required, tag = "24")]
    pub term_nonces: TermNonces,
    #[prost(message, required, tag = "30")]
    pub runs: Runs,
    /// As in a heartbeat.
    #[prost(uint64, tag = "31")]
    pub settled_version: u64,
    /// The newest version of the membership in the sender's log, committed or not.
    #[prost(uint64, required, tag = "32")]
    pub logged_version: u64,
    /// The sender knows that its log was copied, rolled back or outrun, and has not caught up.
    #[prost(bool, tag = "33")]
    pub is_rolled_back: bool,
    /// That happened to its log while its machine kept running, so not in a power cut.
    #[prost(bool, tag = "34")]
    pub is_short_of_note: bool,
    /// The sender's log is known to have lost entries, and has not caught up. A copy may have lost none.
    #[prost(bool, tag = "35")]
    pub lacks_entries: bool,
    /// The survey was [tentative](Survey::is_tentative).
    #[prost(bool, tag = "36")]
    pub is_tentative: bool,
}

/// The sender has led this term since it started, and no longer does.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Abdication {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// Nothing after this was committed in that term or before it.
    #[prost(message, required, tag = "2")]
    pub reached: Position,
}

/// A recovering voter asks for the entries after this index, whether or not they are committed.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct LogRequest {
    #[prost(uint64, tag = "1")]
    pub after: u64,
}

/// The reply to a [`LogRequest`]: about one message's worth of the sender's log.
#[derive(Clone, PartialEq, prost::Message)]
pub struct LogPiece {
    /// The entry before `entries`.
    #[prost(message, required, tag = "1")]
    pub previous: Mark,
    /// The sender's log holds nothing up to `previous`.
    #[prost(bool, tag = "2")]
    pub is_trimmed: bool,
    #[prost(message, repeated, tag = "3")]
    pub entries: Vec<Entry>,
    /// The last entry that the sender has synced or knows to be committed.
    #[prost(message, required, tag = "4")]
    pub last: Position,
    /// The sender's commit index.
    #[prost(uint64, tag = "5")]
    pub commit: u64,
}

/// A place in the encoding of a [`LogPiece`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct SlicePlace {
    /// As in a [`LogRequest`].
    #[prost(uint64, tag = "1")]
    pub after: u64,
    /// Drawn by the holder for each piece that it encodes. It sends any other from its start.
    #[prost(fixed64, tag = "2")]
    pub piece: u64,
    #[prost(uint64, tag = "3")]
    pub offset: u64,
}

/// So little of a [`LogPiece`] that it needs no large packet.
#[derive(Clone, PartialEq, prost::Message)]
pub struct LogSlice {
    #[prost(message, required, tag = "1")]
    pub place: SlicePlace,
    #[prost(bytes = "bytes", tag = "2")]
    pub data: Bytes,
    #[prost(bool, tag = "3")]
    pub is_last: bool,
}

/// A replica asks for the committed entries after `after`, and acknowledges those before.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Pull {
    #[prost(uint64, tag = "1")]
    pub after: u64,
    /// Something was lost: send again from `after`.
    #[prost(bool, tag = "2")]
    pub rewind: bool,
    /// The version of the replica's membership.
    #[prost(uint64, tag = "3")]
    pub members: u64,
}

/// Committed entries for a replica; none in a reply to a pull.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Feed {
    #[prost(uint64, tag = "1")]
    pub after: u64,
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<Entry>,
    #[prost(uint64, tag = "3")]
    pub term: u64,
    #[prost(fixed64, tag = "4")]
    pub leader: u64,
    /// The entry at `after`, or else the last that the source knows to be committed.
    #[prost(message, optional, tag = "5")]
    pub mark: Option<Mark>,
    /// The source cannot keep a replica current now.
    #[prost(bool, tag = "6")]
    pub unready: bool,
    /// The nodes that entries pass before the source, nearest first.
    #[prost(fixed64, repeated, tag = "7")]
    pub via: Vec<u64>,
    /// In answer to an enquiry: the index that the source's log starts after.
    #[prost(uint64, tag = "8")]
    pub base: u64,
    /// The leader's, passed on.
    #[prost(message, optional, tag = "9")]
    pub grant: Option<Grant>,
    /// As in a heartbeat.
    #[prost(bool, tag = "20")]
    pub is_unheard: bool,
    /// The sender's link is full, and it feeds other replicas first.
    #[prost(bool, tag = "70")]
    pub is_deferred: bool,
}

static PADDING: [u8; crate::health::MOST_PADDING] = [0; _];
/// Padding that tests for lost packets is larger than a jumbo frame.
pub const PADDING_BYTES: usize = 16 << 10;

impl Body {
    pub fn padding(bytes: usize) -> Self {
        Self::Forward(Forward {
            padding: Bytes::from_static(&PADDING[..bytes]),
            ..Forward::default()
        })
    }
}

impl From<crate::Entry> for Entry {
    fn from(entry: crate::Entry) -> Self {
        Self {
            term: entry.term.0,
            data: entry.data,
        }
    }
}

impl From<Origin> for crate::Origin {
    fn from(origin: Origin) -> Self {
        Self {
            node: NodeId(origin.node),
            boot: origin.boot,
        }
    }
}

impl From<crate::Origin> for Origin {
    fn from(origin: crate::Origin) -> Self {
        Self {
            node: origin.node.0,
            boot: origin.boot,
        }
    }
}

impl From<Position> for crate::Position {
    fn from(position: Position) -> Self {
        Self {
            term: Term(position.term),
            index: LogIndex(position.index),
        }
    }
}

impl From<crate::Position> for Position {
    fn from(position: crate::Position) -> Self {
        Self {
            term: position.term.0,
            index: position.index.0,
        }
    }
}

impl From<&crate::Membership> for Membership {
    fn from(membership: &crate::Membership) -> Self {
        let members = membership.members.iter().map(|(id, member)| Member {
            id: id.0,
            peer_urls: member.peer_urls.clone(),
            learner: member.learner,
            label: (member.id != *id).then_some(member.id.0),
            awaits_vote: member.awaits_vote,
        });
        Self {
            version: membership.version,
            lineage: membership.lineage,
            format: membership.format.into(),
            least_voters: membership.least_voters as u32,
            ancestry: membership.ancestry.map(|ancestry| {
                Box::new(Ancestry {
                    predecessor: ancestry.predecessor.0,
                    origin: ancestry.generation.origin.0,
                    epoch_micros: ancestry.generation.epoch_micros,
                    notice: membership.notice.clone(),
                })
            }),
            members: members.collect(),
        }
    }
}

impl From<Membership> for crate::Membership {
    fn from(membership: Membership) -> Self {
        let members = membership.members.into_iter().map(|member| {
            let seat = crate::Member {
                id: NodeId(member.label.unwrap_or(member.id)),
                peer_urls: member.peer_urls,
                learner: member.learner,
                awaits_vote: member.awaits_vote,
            };
            (NodeId(member.id), seat)
        });
        Self {
            version: membership.version,
            lineage: membership.lineage,
            format: membership.format.try_into().unwrap_or(u8::MAX).max(1),
            least_voters: membership.least_voters as usize,
            notice: (membership.ancestry.as_ref())
                .map_or_else(Bytes::new, |it| Bytes::copy_from_slice(&it.notice)),
            ancestry: membership
                .ancestry
                .map(|ancestry| tidewater_wire::Ancestry {
                    predecessor: ClusterId(ancestry.predecessor),
                    generation: Generation {
                        epoch_micros: ancestry.epoch_micros,
                        origin: ClusterId(ancestry.origin),
                    },
                }),
            members: members.collect(),
        }
    }
}

impl From<crate::MemberChange> for Change {
    fn from(change: crate::MemberChange) -> Self {
        use crate::MemberChange::{Add, Notice, Promote, Remove, Update};
        let mut notice = Bytes::new();
        let checked = match change {
            Remove { checked, .. } | Update { checked, .. } => checked,
            _ => None,
        };
        let (kind, id, peer_urls, learner) = match change {
            Add {
                id,
                peer_urls,
                learner,
            } => (ChangeKind::Add, id, peer_urls, learner),
            Remove { id, .. } => (ChangeKind::Remove, id, Vec::new(), false),
            Update { id, peer_urls, .. } => (ChangeKind::Update, id, peer_urls, false),
            Promote { id } => (ChangeKind::Promote, id, Vec::new(), false),
            Notice(text) => {
                notice = text;
                (ChangeKind::Notice, NodeId(0), Vec::new(), false)
            }
        };
        Self {
            kind: kind.into(),
            checked,
            notice,
            member: Member {
                id: id.0,
                peer_urls,
                learner,
                ..Member::default()
            },
        }
    }
}

impl From<Change> for crate::MemberChange {
    fn from(change: Change) -> Self {
        let kind = change.kind();
        let Member {
            id,
            peer_urls,
            learner,
            ..
        } = change.member;
        let id = NodeId(id);
        match kind {
            ChangeKind::Add => Self::Add {
                id,
                peer_urls,
                learner,
            },
            ChangeKind::Remove => Self::Remove {
                id,
                checked: change.checked,
            },
            ChangeKind::Update => Self::Update {
                id,
                peer_urls,
                checked: change.checked,
            },
            ChangeKind::Promote => Self::Promote { id },
            ChangeKind::Notice => Self::Notice(change.notice),
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn a_standing_keeps_its_number_on_the_wire() {
        let field = |standing: Standing| {
            let answer = Answer {
                standing: standing.into(),
                ..Answer::default()
            };
            let bytes = answer.encode_to_vec();
            let field = bytes.windows(2).find(|field| field[0] == 5 << 3);
            field.map(|field| field[1])
        };
        assert_eq!(field(Standing::Unchecked), Some(1));
        assert_eq!(field(Standing::Sound), Some(2));
        assert_eq!(
            Answer::decode(&[][..]).unwrap().standing(),
            Standing::Reserved
        );
    }
}
