//! The replies of one gateway call, as JSON.
//!
//! A stream's message is one HTTP chunk, which begins with its length. So a long one is translated
//! twice: once to be measured, and again as the client reads. A client that reads nothing then holds
//! one part of the text, and nobody has to wait for room for all of it.

use std::{iter, mem, rc::Rc};

use bytes::Buf;
use tidewater_flow::memory::{Held, Use};
use tidewater_wire::{Code, Method, MethodKind, Status, frame};
use tokio::sync::mpsc;

use super::{
    json,
    text::{Draft, Text},
    translation::{Input, MALFORMED, Translation},
};
use crate::{
    call::{Piped, Unencoded},
    front::connection::Connection,
};

/// Translated between two passes over the shard's other work. A unary reply is sent in such parts.
const PART_BYTES: usize = 32 << 10;
/// A stream's message is sent whole, since some clients parse each HTTP chunk by itself.
const MAX_MESSAGE_BYTES: usize = 128 << 20;
/// A shorter message is translated once, and its text kept.
const LONG_MESSAGE_BYTES: usize = 16 << 10;

const TOO_LONG: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: a streamed message exceeds the JSON gateway's 128 MiB limit; ask for fragments, or use gRPC",
);

pub(super) struct Replies {
    pub method: Method,
    /// With the hints that came before the first reply.
    pub success: Status,
    connection: Rc<Connection>,
    chunks: mpsc::UnboundedReceiver<Result<Piped, Status>>,
    source: Source,
    /// A unary reply that has been sent in part.
    unfinished: Option<Translation>,
    /// Counts what has come of that reply, and is not yet translated.
    untranslated: Held,
}

/// What has come from the handler and is not yet translated.
#[derive(Clone, Default)]
struct Source {
    input: Input,
    /// They follow `input`.
    events: Option<Box<Unencoded>>,
}

impl Source {
    fn len(&self) -> usize {
        self.input.len() + self.events.as_ref().map_or(0, |it| it.output.len())
    }

    /// False if there are no events to encode.
    fn encode_more(&mut self) -> bool {
        let Some(events) = &mut self.events else {
            return false;
        };
        let (own, shared) = events.output.take_chunk();
        self.input.push(own.freeze());
        self.input.push(shared);
        self.events.take_if(|it| it.output.is_empty());
        true
    }

    /// Translates the next message, which has been translated before.
    fn again(mut self, mut translation: Translation) -> impl Iterator<Item = Draft> {
        iter::from_fn(move || {
            let mut draft = Draft::default();
            while !translation.is_done() && draft.plain_len() < PART_BYTES {
                let moved = translation.step(&mut self.input, &mut draft);
                assert!(moved.expect("it was well formed") || self.encode_more());
            }
            Some(draft).filter(|it| it.len() > 0)
        })
    }
}

impl Replies {
    pub fn new(
        connection: &Rc<Connection>,
        method: Method,
        chunks: mpsc::UnboundedReceiver<Result<Piped, Status>>,
    ) -> Self {
        Self {
            method,
            success: Status::OK,
            connection: Rc::clone(connection),
            chunks,
            source: Source::default(),
            unfinished: None,
            untranslated: connection.memory.hold(Use::Replies, 0),
        }
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    /// A stream's next message or the next part of a unary reply; `None` when the call has ended well.
    pub async fn next(&mut self) -> Result<Option<Text>, Status> {
        if let Some(translation) = self.unfinished.take() {
            self.connection.shard.long_sends.next_turn().await;
            return self.part(translation).await.map(Some);
        }
        let mut prefix = loop {
            match self.source.input.take(frame::PREFIX_LEN) {
                Some(prefix) => break prefix,
                None if self.receive().await? => {}
                None => return Ok(None),
            }
        };
        prefix.advance(1);
        let len = prefix.get_u32() as usize;
        let translation = json::translation(self.method, len);
        match self.method.kind() {
            MethodKind::Unary => self.part(translation).await.map(Some),
            _ => self.whole(translation, len).await.map(Some),
        }
    }

    async fn part(&mut self, mut translation: Translation) -> Result<Text, Status> {
        let mut draft = Draft::default();
        while !translation.is_done() && draft.len() < PART_BYTES {
            self.step(&mut translation, &mut draft).await?;
        }
        self.unfinished = Some(translation).filter(|it| !it.is_done());
        self.untranslated.resize(self.source.len());
        Ok(draft.held(&self.connection.memory, Use::Replies))
    }

    async fn whole(&mut self, mut translation: Translation, len: usize) -> Result<Text, Status> {
        if len > MAX_MESSAGE_BYTES {
            return Err(TOO_LONG);
        }
        let mut draft = Draft::default();
        draft.tail().extend(b"{\"result\":");
        // Only events make much text. Other long messages are long values, which a draft shares.
        if (LONG_MESSAGE_BYTES..=self.source.len()).contains(&len) {
            let (source, mut part, mut text_len) = (self.source.clone(), Draft::default(), 0);
            while !translation.is_done() {
                if part.plain_len() >= PART_BYTES {
                    text_len += mem::take(&mut part).len();
                    self.connection.shard.long_sends.next_turn().await;
                }
                self.step(&mut translation, &mut part).await?;
            }
            let drafts = source.again(json::translation(self.method, len));
            draft.push_later(text_len + part.len(), drafts);
        }
        while !translation.is_done() {
            self.step(&mut translation, &mut draft).await?;
        }
        draft.tail().extend(b"}\n");
        let purpose = self.connection.backlogs.of(self.method).purpose;
        Ok(draft.held(&self.connection.memory, purpose))
    }

    async fn step(&mut self, translation: &mut Translation, out: &mut Draft) -> Result<(), Status> {
        match translation.step(&mut self.source.input, out)? || self.receive().await? {
            true => Ok(()),
            false => Err(MALFORMED),
        }
    }

    /// False when the call has ended well.
    async fn receive(&mut self) -> Result<bool, Status> {
        if self.source.encode_more() {
            return Ok(true);
        }
        let mut chunk = match self.chunks.recv().await.transpose()? {
            Some(Piped::Chunk(chunk)) => chunk,
            Some(Piped::Events(events)) => {
                self.source.events = Some(events);
                return Ok(true);
            }
            Some(Piped::Hints(success)) => {
                self.success = success;
                return Ok(true);
            }
            None => return Ok(false),
        };
        // Part by part, so that what is shared with other calls is not copied.
        while chunk.has_remaining() {
            self.source
                .input
                .push(chunk.copy_to_bytes(chunk.chunk().len()));
        }
        Ok(true)
    }
}
