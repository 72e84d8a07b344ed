//! The whole state at one log entry: what a checkpoint, a snapshot and a backup all hold.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use prost::Message;
use tidewater_consensus::{Membership, Position};
use tidewater_state::{CheckpointError, Chunk, State};
use tidewater_storage::{Checkpoint, StorageError};
use tidewater_wire::{ClusterId, LogIndex, Term};

use crate::Fatal;

pub struct Image {
    pub point: Point,
    pub state: State,
}

/// A state being encoded.
pub(super) type Chunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// Where in which log a state stands.
#[derive(Clone, Debug, Default)]
pub struct Point {
    pub cluster: ClusterId,
    pub position: Position,
    pub membership: Membership,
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
}

impl Point {
    pub fn encode(&self) -> Vec<u8> {
        let encoded = Encoded {
            cluster: self.cluster.0,
            index: self.position.index.0,
            term: self.position.term.0,
            membership: self.membership.encode(),
            work: self.work,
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
        })
    }
}

impl Image {
    /// Reads and decodes the chunks on this thread and `threads - 1` others.
    pub fn load(checkpoint: &Checkpoint, threads: usize) -> Result<Self, Fatal> {
        let point = Point::decode(checkpoint.meta())?;
        let explain = |error: CheckpointError| {
            let file = format!("the checkpoint at log index {}", checkpoint.index());
            match error {
                CheckpointError::UnknownVersion(_) => Fatal::unreadable(file, error),
                _ => StorageError::Damaged {
                    file,
                    reason: error.to_string(),
                }
                .into(),
            }
        };
        let next = AtomicUsize::new(0);
        let decode_some = || -> Result<Vec<(usize, Chunk)>, Fatal> {
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            numbers
                .take_while(|&number| number < checkpoint.chunk_count())
                .map(|number| {
                    let bytes = checkpoint.read_chunk(number)?;
                    Ok((number, Chunk::decode(&bytes).map_err(explain)?))
                })
                .collect()
        };
        let mut chunks = std::thread::scope(|scope| {
            let helpers = 1..threads.min(checkpoint.chunk_count());
            let helpers: Vec<_> = helpers.map(|_| scope.spawn(decode_some)).collect();
            let mut chunks = decode_some()?;
            for helper in helpers {
                chunks.extend(helper.join().expect("decoding does not panic")?);
            }
            Ok::<_, Fatal>(chunks)
        })?;
        chunks.sort_unstable_by_key(|(number, _)| *number);
        let state = State::from_chunks(chunks.into_iter().map(|(_, chunk)| chunk));
        Ok(Self {
            point,
            state: state.map_err(explain)?,
        })
    }
}
