//! Events that the JSON gateway encodes by itself, because it must go through them twice.

use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use tidewater_flow::memory::Shared;
use tidewater_watch::Output;

use super::backlog::{Backlog, Chunk};

/// The records of a longer revision count as this much. They are shared by all its watchers.
const MOST_COUNTED_BYTES: usize = 4 << 20;

/// What a pipe carries.
pub(crate) enum Piped {
    Chunk(Chunk),
    Events(Box<Unencoded>),
    /// The status that the call will end with, if it succeeds.
    Hints(tidewater_wire::Status),
}

/// Whole messages. Their stream has no room until every clone is dropped.
#[derive(Clone)]
pub(crate) struct Unencoded {
    pub output: Output,
    _counted: Rc<(Chunk, Shared)>,
}

impl Unencoded {
    pub(super) fn new(output: Output, backlog: &Rc<Backlog>) -> Self {
        let records = (
            output.unencoded_address().unwrap_or_default(),
            output.len().min(MOST_COUNTED_BYTES),
        );
        let records = backlog.memory.hold_shared_at(backlog.purpose, records);
        let room = Chunk::new(BytesMut::new(), Bytes::new(), backlog, None).filling_its_stream();
        Self {
            output,
            _counted: Rc::new((room, records)),
        }
    }
}
