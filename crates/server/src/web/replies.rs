//! The replies of one gateway call, as JSON.

use std::rc::Rc;

use bytes::Buf;
use tidewater_flow::memory::Use;
use tidewater_wire::{Code, Method, MethodKind, Status, frame};
use tokio::{sync::mpsc, task::yield_now};

use super::{
    json,
    text::{Draft, Text},
    translation::{Input, MALFORMED, Translation},
};
use crate::{call::Chunk, counted::Counted, front::connection::Connection};

/// Translated between two passes over the shard's other work. A unary reply is sent in such parts.
const PART_BYTES: usize = 32 << 10;
/// A stream's message is sent whole, since some clients parse each HTTP chunk by itself.
const MAX_MESSAGE_BYTES: usize = 128 << 20;
/// What a message is expected to grow by. Base64 adds a third, and the names of fields the rest.
const GROWTH: usize = 2;

const TOO_LONG: Status = Status::constant(
    Code::ResourceExhausted,
    "tidewater: a streamed message exceeds the JSON gateway's 128 MiB limit; ask for fragments, or use gRPC",
);

pub(super) struct Replies {
    pub method: Method,
    connection: Rc<Connection>,
    chunks: mpsc::UnboundedReceiver<Result<Chunk, Status>>,
    input: Input,
    /// A unary reply that has been sent in part.
    unfinished: Option<Translation>,
}

impl Replies {
    pub fn new(
        connection: &Rc<Connection>,
        method: Method,
        chunks: mpsc::UnboundedReceiver<Result<Chunk, Status>>,
    ) -> Self {
        Self {
            method,
            connection: Rc::clone(connection),
            chunks,
            input: Input::default(),
            unfinished: None,
        }
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    /// A stream's next message or the next part of a unary reply; `None` when the call has ended well.
    pub async fn next(&mut self) -> Result<Option<Text>, Status> {
        if let Some(translation) = self.unfinished.take() {
            yield_now().await;
            return self.part(translation).await.map(Some);
        }
        let mut prefix = loop {
            match self.input.take(frame::PREFIX_LEN) {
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
        Ok(draft.held(&self.connection.memory, Use::Replies, None))
    }

    async fn whole(&mut self, mut translation: Translation, len: usize) -> Result<Text, Status> {
        if len > MAX_MESSAGE_BYTES {
            return Err(TOO_LONG);
        }
        let connection = Rc::clone(&self.connection);
        let (mut draft, mut grant, mut pause_at) = (Draft::default(), None, PART_BYTES);
        draft.tail().extend(b"{\"result\":");
        while !translation.is_done() {
            if draft.plain_len() >= pause_at {
                pause_at += PART_BYTES;
                if grant.is_none() {
                    let _excused = Counted::among(connection.memory.excuses());
                    let _begun = connection.memory.hold(Use::Events, draft.plain_len());
                    grant = connection
                        .uploads
                        .grants
                        .request(Use::Json, GROWTH * len)
                        .await
                        .ok();
                }
                yield_now().await;
            }
            self.step(&mut translation, &mut draft).await?;
        }
        draft.tail().extend(b"}\n");
        Ok(draft.held(&connection.memory, Use::Events, grant))
    }

    async fn step(&mut self, translation: &mut Translation, out: &mut Draft) -> Result<(), Status> {
        match translation.step(&mut self.input, out)? || self.receive().await? {
            true => Ok(()),
            false => Err(MALFORMED),
        }
    }

    /// False when the call has ended well.
    async fn receive(&mut self) -> Result<bool, Status> {
        let Some(mut chunk) = self.chunks.recv().await.transpose()? else {
            return Ok(false);
        };
        // Part by part, so that what is shared with other calls is not copied.
        while chunk.has_remaining() {
            self.input.push(chunk.copy_to_bytes(chunk.chunk().len()));
        }
        Ok(true)
    }
}
