//! Events that wait to be encoded. The JSON gateway does that by itself, because it must go through
//! them twice.

use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use tidewater_flow::memory::{Account, Held, Owed, Shared, Use};
use tidewater_state::Change;
use tidewater_watch::Output;

use crate::front::connection::send_backlog::{Backlog, Chunk};

/// Counts such events against their client.
#[expect(dead_code, reason = "they count until they are dropped")]
pub(crate) enum InHand {
    /// A worker read them, and the node has counted them since.
    Claimed(Owed),
    /// The list is the stream's own. Its records are recent, and other streams may be owed them too.
    Recent(Held, Shared),
}

impl InHand {
    /// `None` if all of `output` is encoded.
    pub fn new(output: &Output, memory: &Rc<Account>) -> Option<Self> {
        let records = (output.unencoded_address()?, output.len());
        let list_bytes = output.event_count() as usize * size_of::<Change>();
        Some(match output.has_claim() {
            true => Self::Claimed(memory.owe(Use::Events, output.len())),
            false => Self::Recent(
                memory.hold(Use::Events, list_bytes),
                memory.hold_shared_at(Use::Events, records),
            ),
        })
    }
}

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
    _counted: Rc<(Chunk, Option<InHand>)>,
}

impl Unencoded {
    pub(super) fn new(output: Output, backlog: &Rc<Backlog>) -> Self {
        let records = InHand::new(&output, &backlog.memory);
        let room = Chunk::new(BytesMut::new(), Bytes::new(), backlog, None).filling_its_stream();
        Self {
            output,
            _counted: Rc::new((room, records)),
        }
    }
}
