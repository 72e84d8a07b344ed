//! gRPC's framing: each message follows a compression flag and a four-byte length.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use prost::{
    Message,
    encoding::{WireType, encode_key, encode_varint, encoded_len_varint, key_len},
};

use crate::{Code, Status};

pub const PREFIX_LEN: usize = 5;

const COMPRESSED: Status = Status::constant(
    Code::Unimplemented,
    "compressed messages are not supported: turn off gRPC compression in the client",
);

/// What goes before an uncompressed message of `len` bytes.
///
/// # Panics
/// If `len` is 4 GiB or more, which gRPC cannot express.
pub fn prefix(len: usize) -> [u8; PREFIX_LEN] {
    let len = u32::try_from(len).expect("a gRPC message is shorter than 4 GiB");
    let [a, b, c, d] = len.to_be_bytes();
    [0, a, b, c, d]
}

/// A message with its prefix, in one allocation.
pub fn encode(message: &impl Message) -> Bytes {
    let len = message.encoded_len();
    let mut framed = Vec::with_capacity(PREFIX_LEN + len);
    framed.extend_from_slice(&prefix(len));
    message.encode_raw(&mut framed);
    framed.into()
}

/// The size of a nested message of `len` bytes with its tag and length.
#[inline]
pub fn field_len(number: u32, len: usize) -> usize {
    key_len(number) + encoded_len_varint(len as u64) + len
}

/// Writes the tag and length of a nested message, whose `len` bytes must come next.
#[inline]
pub fn open_field(number: u32, len: usize, out: &mut impl BufMut) {
    encode_key(number, WireType::LengthDelimited, out);
    encode_varint(len as u64, out);
}

/// Cuts a stream of chunks into messages.
///
/// A message that lies within one chunk is handed out without copying. Memory grows only with
/// the bytes that have arrived, never by itself with the length that a prefix claims.
#[derive(Debug)]
pub struct Deframer {
    max_len: usize,
    /// The start of a frame whose remainder is in later chunks.
    partial: Vec<u8>,
    current: Bytes,
    /// Stays unallocated for callers that take every message before pushing again.
    later: VecDeque<Bytes>,
}

impl Deframer {
    /// Messages longer than `max_len` bytes will be refused.
    pub fn new(max_len: usize) -> Self {
        Self {
            max_len,
            partial: Vec::new(),
            current: Bytes::new(),
            later: VecDeque::new(),
        }
    }

    pub fn push(&mut self, chunk: Bytes) {
        if self.current.is_empty() && self.later.is_empty() {
            self.current = chunk;
        } else if !chunk.is_empty() {
            self.later.push_back(chunk);
        }
    }

    /// The next whole message, or `None` until more is pushed. An error ends the stream.
    pub fn next_message(&mut self) -> Result<Option<Bytes>, Status> {
        loop {
            if self.current.is_empty() {
                // Replacing even an empty slice lets go of the connection's read buffer.
                self.current = self.later.pop_front().unwrap_or_default();
                if self.current.is_empty() {
                    return Ok(None);
                }
            }
            if self.partial.is_empty() {
                let len = self.frame_len(&self.current)?;
                if len <= self.current.len() {
                    let mut frame = self.current.split_to(len);
                    frame.advance(PREFIX_LEN);
                    return Ok(Some(frame));
                }
            }
            let missing = self.frame_len(&self.partial)? - self.partial.len();
            let taken = missing.min(self.current.len());
            self.partial.extend_from_slice(&self.current[..taken]);
            self.current.advance(taken);
            if self.partial.len() == self.frame_len(&self.partial)? {
                let frame = Bytes::from(std::mem::take(&mut self.partial));
                return Ok(Some(frame.slice(PREFIX_LEN..)));
            }
        }
    }

    /// The length of the next message, as soon as its prefix has been pushed.
    pub fn next_len(&self) -> Result<Option<usize>, Status> {
        let later = self.later.iter().flatten();
        let mut bytes = self.partial.iter().chain(&self.current).chain(later);
        let mut prefix = [0; PREFIX_LEN];
        for place in &mut prefix {
            let Some(&byte) = bytes.next() else {
                return Ok(None);
            };
            *place = byte;
        }
        Ok(Some(self.frame_len(&prefix)? - PREFIX_LEN))
    }

    /// Takes the memory for the whole of an unfinished message, so that it is not moved as it grows.
    pub fn allocate_whole(&mut self) -> Result<(), Status> {
        let missing = self.frame_len(&self.partial)? - self.partial.len();
        self.partial.reserve_exact(missing);
        Ok(())
    }

    /// False while bytes are left over. At the end of a stream, that means it was cut short.
    pub fn is_empty(&self) -> bool {
        self.partial.is_empty() && self.current.is_empty() && self.later.is_empty()
    }

    /// The length of the frame that begins with `start`, as far as `start` tells.
    fn frame_len(&self, start: &[u8]) -> Result<usize, Status> {
        let Some(&[compressed, a, b, c, d]) = start.first_chunk() else {
            return Ok(PREFIX_LEN);
        };
        if compressed != 0 {
            return Err(COMPRESSED);
        }
        let len = u32::from_be_bytes([a, b, c, d]) as usize;
        if len > self.max_len {
            let text = format!(
                "grpc: received message larger than max ({len} vs. {})",
                self.max_len
            );
            return Err(Status::new(Code::ResourceExhausted, text));
        }
        Ok(PREFIX_LEN + len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_out_whole_however_the_stream_is_cut() {
        let messages: [&[u8]; 4] = [b"first", b"", b"a longer third message", b""];
        let stream: Vec<u8> = messages
            .iter()
            .flat_map(|message| [&prefix(message.len())[..], message].concat())
            .collect();
        for size in 1..=stream.len() {
            for read_eagerly in [true, false] {
                let mut deframer = Deframer::new(100);
                let mut seen = Vec::new();
                for chunk in stream.chunks(size) {
                    deframer.push(Bytes::copy_from_slice(chunk));
                    if read_eagerly {
                        seen.extend(std::iter::from_fn(|| deframer.next_message().unwrap()));
                    }
                }
                seen.extend(std::iter::from_fn(|| deframer.next_message().unwrap()));
                assert_eq!(seen, messages);
                assert!(deframer.is_empty());
            }
        }
    }

    #[test]
    fn a_bad_prefix_is_refused_before_the_body_arrives() {
        for (start, code) in [
            (prefix(101), Code::ResourceExhausted),
            ([1, 0, 0, 0, 9], Code::Unimplemented),
        ] {
            let mut deframer = Deframer::new(100);
            deframer.push(Bytes::copy_from_slice(&start));
            assert_eq!(deframer.next_message().unwrap_err().code, code);
        }
    }
}
