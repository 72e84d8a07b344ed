//! Raft's messages between peers, and their translation to the wire and to raft-rs.

use bytes::Bytes;
use raft_rs::CAMPAIGN_TRANSFER;
use raft_rs::eraftpb::{self, MessageType};
use tidewater_wire::{LogIndex, NodeId, Term};

use crate::{Position, Ticket, proto};

/// The kinds of message that travel between nodes. The numbers are those on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum Kind {
    Append = 3,
    AppendReply = 4,
    VoteRequest = 5,
    Vote = 6,
    Heartbeat = 8,
    HeartbeatReply = 9,
    TimeoutNow = 14,
    PreVoteRequest = 17,
    PreVote = 18,
}

const LIBRARY_KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendReply, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatReply, MessageType::MsgHeartbeatResponse),
    (Kind::PreVoteRequest, MessageType::MsgRequestPreVote),
    (Kind::PreVote, MessageType::MsgRequestPreVoteResponse),
    (Kind::VoteRequest, MessageType::MsgRequestVote),
    (Kind::Vote, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// Raft's own part of a [`proto::Raft`].
pub struct Message {
    pub kind: Kind,
    pub term: Term,
    /// In an append, the entry before `entries`. In its reply, the index that is acknowledged or
    /// rejected. In a vote request or a `TimeoutNow`, the end of the sender's log.
    pub log: Position,
    pub entries: Vec<proto::Entry>,
    pub commit: LogIndex,
    pub reject: bool,
    reject_hint: u64,
    context: Bytes,
}

/// Something that Raft wants a peer to be sent.
pub enum Outgoing {
    Message(Message),
    /// The peer needs entries that this log has trimmed.
    SnapshotNeeded,
}

impl Message {
    /// Moves Raft's fields out of `wire`, and leaves the rest. `None` if the kind is unknown.
    pub fn take_from(wire: &mut proto::Raft) -> Option<Self> {
        Some(Self {
            kind: wire.kind.try_into().ok()?,
            term: Term(wire.term),
            log: position(wire.log_term, wire.index),
            entries: std::mem::take(&mut wire.entries),
            commit: LogIndex(wire.commit),
            reject: wire.reject,
            reject_hint: wire.reject_hint,
            context: std::mem::take(&mut wire.context),
        })
    }

    /// The last entry of an append, or the entry that it follows if it is empty.
    pub fn last(&self) -> Position {
        let term = self
            .entries
            .last()
            .map_or(self.log.term.0, |last| last.term);
        position(term, self.log.index.0 + self.entries.len() as u64)
    }

    /// The ReadIndex round that a heartbeat or its reply belongs to.
    pub fn read_ticket(&self) -> Option<Ticket> {
        ticket_in(&self.context)
    }

    /// Makes a vote request count even with nodes that are in touch with the leader.
    pub fn mark_as_transfer(&mut self) {
        self.context = CAMPAIGN_TRANSFER.into();
    }

    pub(super) fn into_library(self, from: NodeId, to: NodeId) -> eraftpb::Message {
        let kinds = LIBRARY_KINDS.iter().find(|(kind, _)| *kind == self.kind);
        eraftpb::Message {
            msg_type: kinds.expect("every kind is listed").1,
            from: from.0,
            to: to.0,
            term: self.term.0,
            log_term: self.log.term.0,
            index: self.log.index.0,
            entries: numbered(self.log.index, self.entries).into(),
            commit: self.commit.0,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            ..Default::default()
        }
    }
}

impl From<Message> for proto::Raft {
    fn from(message: Message) -> Self {
        Self {
            kind: message.kind.into(),
            term: message.term.0,
            log_term: message.log.term.0,
            index: message.log.index.0,
            entries: message.entries,
            commit: message.commit.0,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            ..Self::default()
        }
    }
}

impl Outgoing {
    /// `None` for the kinds that no peer would accept.
    pub(super) fn from_library(message: eraftpb::Message) -> Option<Self> {
        if message.msg_type == MessageType::MsgSnapshot {
            return Some(Self::SnapshotNeeded);
        }
        let (kind, _) = (LIBRARY_KINDS.iter()).find(|(_, kind)| *kind == message.msg_type)?;
        let entries = message.entries.into_iter().map(|entry| proto::Entry {
            term: entry.term,
            data: entry.data,
        });
        Some(Self::Message(Message {
            kind: *kind,
            term: Term(message.term),
            log: position(message.log_term, message.index),
            entries: entries.collect(),
            commit: LogIndex(message.commit),
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
        }))
    }
}

/// Gives `entries` the indexes that follow `after`.
pub(super) fn numbered(after: LogIndex, entries: Vec<proto::Entry>) -> Vec<eraftpb::Entry> {
    let numbered = entries.into_iter().zip(after.0 + 1..);
    Vec::from_iter(numbered.map(|(entry, index)| eraftpb::Entry {
        index,
        term: entry.term,
        data: entry.data,
        ..Default::default()
    }))
}

pub(super) fn ticket_in(context: &[u8]) -> Option<Ticket> {
    Some(Ticket(u64::from_be_bytes(context.try_into().ok()?)))
}

fn position(term: u64, index: u64) -> Position {
    proto::Position { term, index }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Released builds put raft-rs's own numbers on the wire.
    #[test]
    fn kinds_keep_their_numbers_on_the_wire() {
        for (kind, library) in LIBRARY_KINDS {
            assert_eq!(kind as i32, library as i32, "{kind:?}");
        }
    }
}
