//! A body's bytes, of which long values and long messages are written only as the client takes them.

use std::{collections::VecDeque, io::IoSlice, mem, rc::Rc};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use tidewater_flow::memory::{Account, Held, Shared, Use};

/// Encoded at a time. A multiple of three, so that only a value's end is padded.
const BASE64_BYTES: usize = 12 << 10;
/// Text is kept in parts of about this size, each freed once it is sent.
const PART_BYTES: usize = 64 << 10;

/// A [`Text`] in the making.
#[derive(Default)]
pub(super) struct Draft {
    parts: VecDeque<Part>,
    /// Of the parts.
    len: usize,
    plain_len: usize,
    tail: Vec<u8>,
}

enum Part {
    Plain(Bytes),
    /// Thousands of watchers may share the value.
    Base64(Bytes, Option<Shared>),
    /// Text that is written a draft at a time.
    Later(Box<dyn Iterator<Item = Draft>>),
}

impl Draft {
    pub fn tail(&mut self) -> &mut Vec<u8> {
        if self.tail.len() >= PART_BYTES {
            self.seal_tail();
        }
        &mut self.tail
    }

    /// Unless it ends the value, the length of `bytes` must be a multiple of three.
    pub fn push_base64(&mut self, bytes: Bytes) {
        self.seal_tail();
        self.len += bytes.len().div_ceil(3) * 4;
        self.parts.push_back(Part::Base64(bytes, None));
    }

    /// `drafts` must come to exactly `len` bytes, and have no such parts themselves.
    pub fn push_later(&mut self, len: usize, drafts: impl Iterator<Item = Draft> + 'static) {
        self.seal_tail();
        self.len += len;
        self.parts.push_back(Part::Later(Box::new(drafts)));
    }

    pub fn len(&self) -> usize {
        self.len + self.tail.len()
    }

    /// What has been written out, and so takes memory of its own.
    pub fn plain_len(&self) -> usize {
        self.plain_len + self.tail.len()
    }

    /// Counts the text against `memory` until it is sent.
    pub fn held(mut self, memory: &Rc<Account>, purpose: Use) -> Text {
        for part in &mut self.parts {
            if let Part::Base64(bytes, shared) = part {
                *shared = Some(memory.hold_shared(purpose, bytes));
            }
        }
        let mut text = Text::from(self);
        text.held = Some(memory.hold(purpose, 0));
        text.advance(0);
        text
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.len += self.tail.len();
            self.plain_len += self.tail.len();
            let tail = mem::take(&mut self.tail).into_boxed_slice();
            self.parts.push_back(Part::Plain(tail.into()));
        }
    }
}

#[derive(Default)]
pub(crate) struct Text {
    /// Empty only at the end.
    front: Bytes,
    rest: Draft,
    held: Option<Held>,
}

impl From<Draft> for Text {
    fn from(mut rest: Draft) -> Self {
        rest.seal_tail();
        let mut text = Self {
            rest,
            ..Self::default()
        };
        text.advance(0);
        text
    }
}

impl From<Bytes> for Text {
    fn from(front: Bytes) -> Self {
        Self {
            front,
            ..Self::default()
        }
    }
}

impl Text {
    fn next_part(&mut self) -> Option<Bytes> {
        let part = match self.rest.parts.pop_front()? {
            Part::Plain(bytes) => {
                self.rest.plain_len -= bytes.len();
                bytes
            }
            Part::Base64(mut bytes, shared) => {
                let encoded = BASE64_STANDARD.encode(bytes.split_to(bytes.len().min(BASE64_BYTES)));
                if !bytes.is_empty() {
                    self.rest.parts.push_front(Part::Base64(bytes, shared));
                }
                encoded.into()
            }
            Part::Later(mut drafts) => {
                if let Some(mut draft) = drafts.next() {
                    draft.seal_tail();
                    self.rest.plain_len += draft.plain_len;
                    draft.parts.push_back(Part::Later(drafts));
                    draft.parts.append(&mut self.rest.parts);
                    self.rest.parts = draft.parts;
                }
                return self.next_part();
            }
        };
        self.rest.len -= part.len();
        Some(part)
    }
}

impl Buf for Text {
    fn remaining(&self) -> usize {
        self.front.len() + self.rest.len
    }

    fn chunk(&self) -> &[u8] {
        &self.front
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let Some((first, others)) = slices.split_first_mut() else {
            return 0;
        };
        *first = IoSlice::new(&self.front);
        if self.rest.len == 0 {
            return 1;
        }
        // hyper would put what follows this text into any slice that is left, ahead of the rest.
        others.fill(IoSlice::new(&[]));
        slices.len()
    }

    fn advance(&mut self, count: usize) {
        self.front.advance(count);
        if self.front.is_empty() {
            self.front = self.next_part().unwrap_or_default();
        }
        if let Some(held) = &mut self.held {
            held.note_taken(count);
            held.resize(self.front.len() + self.rest.plain_len);
        }
    }
}
