//! The layout of frames (RFC 9113, sections 4 and 6).

pub(crate) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(crate) const HEADER_LEN: usize = 9;
/// What every peer accepts, and all that this one does.
pub(crate) const MAX_PAYLOAD: usize = 16 << 10;
pub(crate) const DEFAULT_WINDOW: u32 = 65_535;
/// The largest window, and the last stream id.
pub(crate) const MAX_31_BITS: u32 = u32::MAX >> 1;

pub(crate) mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const PRIORITY: u8 = 2;
    pub const RST_STREAM: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GOAWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub(crate) mod flag {
    pub const END_STREAM: u8 = 0x1;
    pub const ACK: u8 = 0x1;
    pub const END_HEADERS: u8 = 0x4;
    pub const PADDED: u8 = 0x8;
    pub const PRIORITY: u8 = 0x20;
}

pub(crate) mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

/// Why a stream or a connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub len: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl Header {
    /// `None` until `bytes` hold a whole header.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let &[a, b, c, kind, flags, stream @ ..] = bytes.first_chunk::<HEADER_LEN>()?;
        Some(Self {
            len: u32::from_be_bytes([0, a, b, c]) as usize,
            kind,
            flags,
            stream: read_31_bits(stream),
        })
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn unpadded<'a>(&self, payload: &'a [u8]) -> Result<&'a [u8], ErrorCode> {
        if !self.has(flag::PADDED) {
            return Ok(payload);
        }
        let (&padding, rest) = payload.split_first().ok_or(ErrorCode::FrameSize)?;
        let len = rest.len().checked_sub(padding.into());
        Ok(&rest[..len.ok_or(ErrorCode::Protocol)?])
    }
}

pub(crate) fn read_31_bits(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & MAX_31_BITS
}

/// The payload of a frame whose kind fixes its length.
pub(crate) fn exactly<const LEN: usize>(payload: &[u8]) -> Result<[u8; LEN], ErrorCode> {
    payload.try_into().map_err(|_| ErrorCode::FrameSize)
}

/// The `len` bytes of the payload must come next.
pub(crate) fn open(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, len: usize) {
    let [_, a, b, c] = (len as u32).to_be_bytes();
    let [d, e, f, g] = stream.to_be_bytes();
    out.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
}

pub(crate) fn put(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    open(out, kind, flags, stream, payload.len());
    out.extend_from_slice(payload);
}

pub(crate) fn put_settings(out: &mut Vec<u8>, settings: &[(u16, u32)]) {
    open(out, kind::SETTINGS, 0, 0, 6 * settings.len());
    for (id, value) in settings {
        out.extend_from_slice(&id.to_be_bytes());
        out.extend_from_slice(&value.to_be_bytes());
    }
}

pub(crate) fn put_window_update(out: &mut Vec<u8>, stream: u32, bytes: u32) {
    put(out, kind::WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes());
}

pub(crate) fn put_reset(out: &mut Vec<u8>, stream: u32, code: ErrorCode) {
    put(
        out,
        kind::RST_STREAM,
        0,
        stream,
        &(code as u32).to_be_bytes(),
    );
}

pub(crate) fn put_go_away(out: &mut Vec<u8>, last_stream: u32, code: ErrorCode) {
    let payload = [last_stream, code as u32].map(u32::to_be_bytes);
    put(out, kind::GOAWAY, 0, 0, payload.as_flattened());
}

/// HEADERS, and as many CONTINUATION frames as the block needs.
pub(crate) fn put_block(out: &mut Vec<u8>, stream: u32, mut block: &[u8], ends_stream: bool) {
    let (mut kind, mut flags) = (
        kind::HEADERS,
        if ends_stream { flag::END_STREAM } else { 0 },
    );
    while block.len() > MAX_PAYLOAD {
        put(out, kind, flags, stream, &block[..MAX_PAYLOAD]);
        (kind, flags, block) = (kind::CONTINUATION, 0, &block[MAX_PAYLOAD..]);
    }
    put(out, kind, flags | flag::END_HEADERS, stream, block);
}
