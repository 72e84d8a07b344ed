//! The unit of every peer connection: `length | CRC-32 | kind | body`.
//!
//! TCP's own checksum lets about one damaged segment in 65,000 through, and a damaged log entry
//! would be stored and applied as if the leader had sent it.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};

const HEADER_BYTES: usize = 8;
/// Room for a message of entries or a chunk of a snapshot, each of which may end with a request
/// of the largest size.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Message = 0,
    Ping = 1,
    Pong = 2,
    /// See [`callback`](super::callback).
    CallBack = 3,
}

/// Appends a frame whose body `write` supplies.
pub fn put(out: &mut BytesMut, kind: Kind, write: impl FnOnce(&mut BytesMut)) {
    let start = out.len();
    out.put_bytes(0, HEADER_BYTES);
    out.put_u8(kind as u8);
    write(out);
    let (mut header, content) = out[start..].split_at_mut(HEADER_BYTES);
    header.put_u32_le(u32::try_from(content.len()).expect("messages are far below 4 GiB"));
    header.put_u32_le(crc32fast::hash(content));
}

/// A frame that holds one protobuf message.
pub fn of_message(message: &impl prost::Message) -> BytesMut {
    let mut out = BytesMut::with_capacity(HEADER_BYTES + 1 + message.encoded_len());
    put(&mut out, Kind::Message, |out| {
        message.encode(out).expect("the buffer grows as needed");
    });
    out
}

/// How many more bytes the first frame in `input` needs; zero once it is whole.
pub fn missing(input: &[u8], max_bytes: usize) -> io::Result<usize> {
    let Some(mut header) = input.get(..HEADER_BYTES) else {
        return Ok(HEADER_BYTES - input.len());
    };
    let length = header.get_u32_le() as usize;
    if length == 0 || length > max_bytes {
        return Err(invalid(format!("a frame claims to hold {length} bytes")));
    }
    Ok((HEADER_BYTES + length).saturating_sub(input.len()))
}

/// Removes the first frame from `input`, which [`missing`] has found whole.
pub fn take(input: &mut BytesMut) -> io::Result<(Kind, Bytes)> {
    let (length, checksum) = (input.get_u32_le(), input.get_u32_le());
    let mut content = input.split_to(length as usize).freeze();
    if crc32fast::hash(&content) != checksum {
        return Err(invalid("a frame fails its checksum"));
    }
    let kind = match content.get_u8() {
        0 => Kind::Message,
        1 => Kind::Ping,
        2 => Kind::Pong,
        3 => Kind::CallBack,
        other => return Err(invalid(format!("a frame has the unknown kind {other}"))),
    };
    Ok((kind, content))
}

/// Blocks for one frame, reading nothing past it, and decodes its message.
pub fn read_message<M: prost::Message + Default>(
    stream: &mut impl io::Read,
    max_bytes: usize,
) -> io::Result<M> {
    let mut input = BytesMut::new();
    while let more @ 1.. = missing(&input, max_bytes)? {
        let filled = input.len();
        input.resize(filled + more, 0);
        stream.read_exact(&mut input[filled..])?;
    }
    M::decode(take(&mut input)?.1).map_err(invalid)
}

pub fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_whole_only_with_its_last_byte() {
        let mut input = BytesMut::new();
        put(&mut input, Kind::Ping, |out| out.put_slice(b"body"));
        for length in 0..input.len() {
            assert!(missing(&input[..length], 100).unwrap() > 0);
        }
        assert_eq!(missing(&input, 100).unwrap(), 0);
        assert_eq!(take(&mut input).unwrap(), (Kind::Ping, "body".into()));
    }

    #[test]
    fn any_flipped_bit_is_an_error() {
        let frame = of_message(&"some text".to_owned());
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(read_message::<String>(&mut &damaged[..], 100).is_err());
        }
    }
}
