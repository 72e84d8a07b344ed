//! What a member answers when it is asked which history it has.

use std::io;

use prost::Message;
use tidewater_storage::Gap;

use super::transfers::Arrival;
use crate::machine::{
    protocol::calls::{Call, Question, Span, ask},
    store::Store,
};

/// A revision in neither list may yet come to the member, from its log or from a damaged file.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    pub held: Vec<Gap>,
    /// Those of the held that a full disk keeps in memory alone, so that a crash would lose them.
    pub volatile: Vec<Gap>,
    pub lacking: Vec<Gap>,
    /// Those of the lacking that every member drops, once it has applied as far.
    pub compacted: Vec<Gap>,
    /// It says that it is not ready, for lack of history.
    pub is_waiting: bool,
}

#[derive(Message)]
struct Encoded {
    #[prost(message, repeated, tag = "1")]
    held: Vec<Span>,
    #[prost(message, repeated, tag = "2")]
    lacking: Vec<Span>,
    #[prost(message, repeated, tag = "3")]
    compacted: Vec<Span>,
    #[prost(bool, tag = "4")]
    is_waiting: bool,
    #[prost(message, repeated, tag = "5")]
    volatile: Vec<Span>,
}

impl Holdings {
    pub fn of(store: &Store) -> Self {
        let (history, arrival) = (&store.history, store.transfers.arrival());
        Self {
            // Read first: a revision that leaves memory in between is then not among the held.
            volatile: history.volatile(),
            held: history.held(),
            lacking: history.lacking(),
            compacted: vec![history.compacted()],
            is_waiting: arrival == Arrival::Awaited,
        }
    }

    /// The held revisions that the member would still have after a crash.
    pub fn durable(&self) -> Vec<Gap> {
        let held = self.held.iter();
        held.flat_map(|span| span.without(&self.volatile)).collect()
    }

    pub fn ask(store: &Store, call: &mut dyn Call) -> io::Result<Self> {
        let question = Question::Holdings(store.membership().lineage);
        let answer = Encoded::decode(ask(call, question)?)?;
        let gaps = |spans: Vec<Span>| spans.iter().map(Span::gap).collect();
        Ok(Self {
            held: gaps(answer.held),
            volatile: gaps(answer.volatile),
            lacking: gaps(answer.lacking),
            compacted: gaps(answer.compacted),
            is_waiting: answer.is_waiting,
        })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let spans = |gaps: &[Gap]| {
            let spans = gaps.iter().map(|gap| Span {
                after: gap.after.0,
                through: gap.through.0,
                ..Span::default()
            });
            spans.collect()
        };
        let encoded = Encoded {
            held: spans(&self.held),
            volatile: spans(&self.volatile),
            lacking: spans(&self.lacking),
            compacted: spans(&self.compacted),
            is_waiting: self.is_waiting,
        };
        encoded.encode_to_vec()
    }
}
