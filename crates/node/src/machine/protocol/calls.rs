//! What one node can ask of another outside consensus.

use std::io;

use bytes::{Buf, Bytes};
use tidewater_state::Withdrawal;
use tidewater_storage::Gap;
use tidewater_wire::{LogIndex, NodeId, Revision};

use super::{description::Description, log_entries::Wanted, values::WantedValues};
use crate::machine::takeover::TakeoverCall;

pub(crate) const HISTORY_IS_LENT: &str = "it is sending its history to another node";
pub(crate) const UNKNOWN_QUESTION: &str = "this version does not know that question";
pub(crate) const OTHER_LINEAGE: &str = "it may have another cluster's data";

/// The way to other nodes.
pub trait Peers {
    fn open(&self, peer: NodeId) -> io::Result<Box<dyn Call>>;
}

/// One connection, whose other end is a [`PeerSession`](crate::machine::PeerSession).
pub trait Call: Send {
    fn ask(&mut self, request: Request) -> io::Result<Response>;

    /// Gets the next piece of a stream, for which the same request is made over and over.
    ///
    /// A connection with a round trip repeats the request ahead of time. Those answers are lost at the next
    /// [`ask`](Self::ask), so ask nothing else until the stream has ended or is given up.
    fn ask_next(&mut self, request: Request) -> io::Result<Response> {
        self.ask(request)
    }
}

#[derive(Clone, prost::Message)]
pub struct Request {
    #[prost(
        oneof = "Question",
        tags = "1, 2, 3, 4, 5, 15, 16, 17, 18, 25, 26, 27, 35, 40"
    )]
    pub(crate) question: Option<Question>,
}

impl Request {
    /// A former member's machine must be able to learn of its removal, and to stop this cluster once it
    /// runs the successor. Neither answer has keys or values.
    pub(crate) fn is_open_to_former_members(&self) -> bool {
        match &self.question {
            Some(Question::Describe(())) => true,
            Some(Question::Takeover(call)) => call.announces_a_successor(),
            _ => false,
        }
    }
}

#[derive(Clone, prost::Oneof)]
pub(crate) enum Question {
    /// Answered with a [`Description`].
    #[prost(message, tag = "1")]
    Describe(()),
    /// Starts a snapshot that includes this log index. Answered with its [`Point`](crate::machine::Point).
    #[prost(uint64, tag = "2")]
    Snapshot(u64),
    /// Answered with the snapshot's next chunk, or with nothing at its end.
    #[prost(message, tag = "3")]
    NextChunk(()),
    #[prost(message, tag = "4")]
    History(Span),
    /// Answered with the state's hash at this log index.
    #[prost(uint64, tag = "5")]
    Hash(u64),
    /// Answered with [`Holdings`](crate::machine::Holdings), to a caller of this lineage.
    #[prost(fixed64, tag = "15")]
    Holdings(u64),
    /// Answered with log entries for a [`LogRepair`](crate::machine::LogRepair).
    #[prost(message, tag = "16")]
    Entries(Wanted),
    /// Answered with values for a [`Loader`](crate::machine::Loader).
    #[prost(message, tag = "17")]
    Values(WantedValues),
    /// From a node that is stopping. Answered with nothing.
    #[prost(message, tag = "18")]
    Withdraw(WithdrawalList),
    /// Answered with the oldest revision that the node can keep, under this limit on history's size.
    #[prost(uint64, tag = "25")]
    Affordable(u64),
    /// Has history sealed up to this revision. Answered with nothing once it is, or if it cannot be.
    #[prost(int64, tag = "26")]
    Seal(i64),
    /// Answered with the next bytes of what damage has left of these revisions, or with nothing at their end.
    #[prost(message, tag = "27")]
    Remains(Span),
    /// Answered by [`Store::answer_takeover`](crate::machine::Store::answer_takeover), or by a pledged node.
    #[prost(message, tag = "40")]
    Takeover(Box<TakeoverCall>),
    /// Answered with the next page of the span of history that was last asked for.
    #[prost(message, tag = "35")]
    NextPage(()),
}

#[derive(Clone, prost::Message)]
pub(crate) struct Span {
    #[prost(int64, tag = "1")]
    pub after: i64,
    #[prost(int64, tag = "2")]
    pub through: i64,
    /// The caller's, since equal revisions mean nothing between clusters.
    #[prost(fixed64, tag = "3")]
    pub lineage: u64,
    /// How many changes of the first revision the caller has already, or how many bytes of remains.
    #[prost(uint64, required, tag = "4")]
    pub taken: u64,
}

impl Span {
    pub fn gap(&self) -> Gap {
        Gap {
            after: Revision(self.after),
            through: Revision(self.through),
        }
    }
}

#[derive(Clone, prost::Message)]
pub(crate) struct WithdrawalList {
    #[prost(message, repeated, tag = "1")]
    pub withdrawals: Vec<Withdrawal>,
}

#[derive(Clone, prost::Message)]
pub struct Response {
    #[prost(bytes = "bytes", tag = "1")]
    answer: Bytes,
    /// Why there is no answer.
    #[prost(string, optional, tag = "2")]
    pub(crate) declined: Option<String>,
}

pub(crate) fn ask(call: &mut dyn Call, question: Question) -> io::Result<Bytes> {
    let question = Some(question);
    call.ask(Request { question })?.into_answer()
}

/// See [`Call::ask_next`].
pub(crate) fn ask_next(call: &mut dyn Call, question: Question) -> io::Result<Bytes> {
    let question = Some(question);
    call.ask_next(Request { question })?.into_answer()
}

impl Response {
    fn into_answer(self) -> io::Result<Bytes> {
        match self.declined {
            Some(reason) => Err(io::Error::other(reason)),
            None => Ok(self.answer),
        }
    }
}

/// Asks a peer who it is, and so which cluster it belongs to.
pub fn describe(call: &mut dyn Call) -> io::Result<Description> {
    Description::decode(&ask(call, Question::Describe(()))?).map_err(io::Error::other)
}

pub(crate) fn hash_at(call: &mut dyn Call, index: LogIndex) -> io::Result<u64> {
    Ok(ask(call, Question::Hash(index.0))?.try_get_u64_le()?)
}

impl From<Result<Bytes, String>> for Response {
    fn from(answer: Result<Bytes, String>) -> Self {
        Self {
            declined: answer.as_ref().err().cloned(),
            answer: answer.unwrap_or_default(),
        }
    }
}

impl Description {
    /// For a node that has nothing else to tell yet.
    pub fn answer(&self, request: Request) -> Response {
        Response::from(match request.question {
            Some(Question::Describe(())) => Ok(self.encode().into()),
            _ => Err("it has not started yet".into()),
        })
    }
}
