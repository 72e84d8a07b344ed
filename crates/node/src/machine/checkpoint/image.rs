//! The whole state at one log entry: what a checkpoint, a snapshot and a backup all hold.

use prost::Message;
use tidewater_consensus::{Membership, Position, TermNonces};
use tidewater_state::State;
use tidewater_wire::{ClusterId, LogIndex, Term};

use crate::Fatal;

/// The log entry that the checkpoint of a restore or an import stands for.
pub(crate) const FIRST_ENTRY: Position = Position {
    term: Term(1),
    index: LogIndex(1),
};

pub struct Image {
    pub point: Point,
    pub state: State,
}

/// A state being encoded.
pub(crate) type Chunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// Where in which log a state stands.
#[derive(Clone, Debug, Default)]
pub struct Point {
    pub cluster: ClusterId,
    pub position: Position,
    pub membership: Membership,
    pub term_nonces: TermNonces,
    /// What replaying the whole log up to here would cost. Equal on all nodes.
    pub work: u64,
}

#[derive(Message)]
struct Encoded {
    #[prost(fixed64, tag = "1")]
    cluster: u64,
    #[prost(uint64, tag = "2")]
    index: u64,
    #[prost(uint64, tag = "3")]
    term: u64,
    #[prost(bytes, tag = "4")]
    membership: Vec<u8>,
    #[prost(uint64, tag = "5")]
    work: u64,
    #[prost(bytes, tag = "6")]
    term_nonces: Vec<u8>,
}

impl Point {
    pub fn encode(&self) -> Vec<u8> {
        let encoded = Encoded {
            cluster: self.cluster.0,
            index: self.position.index.0,
            term: self.position.term.0,
            membership: self.membership.encode(),
            work: self.work,
            term_nonces: self.term_nonces.encode(),
        };
        encoded.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Fatal> {
        const WHAT: &str = "a checkpoint's position";
        let encoded = Encoded::decode(bytes).map_err(|error| Fatal::unreadable(WHAT, error))?;
        Ok(Self {
            cluster: ClusterId(encoded.cluster),
            position: Position {
                term: Term(encoded.term),
                index: LogIndex(encoded.index),
            },
            membership: Membership::decode(&encoded.membership)
                .map_err(|error| Fatal::unreadable(WHAT, error))?,
            work: encoded.work,
            term_nonces: TermNonces::decode(&encoded.term_nonces)
                .map_err(|error| Fatal::unreadable(WHAT, error))?,
        })
    }
}
