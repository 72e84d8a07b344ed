//! Decodes header blocks with h2's HPACK, and checks that they make a request.

use std::rc::Rc;

use bytes::BytesMut;
use h2::frame::{BytesStr, Error, Head, Headers, Kind, Pseudo};
use http::{HeaderMap, Method, header::CONTENT_LENGTH};

use crate::ErrorCode;

pub(crate) const MAX_HEADER_BYTES: usize = 16 << 10;
/// As many as a gRPC call brings, so that the map is allocated once.
const USUAL_FIELDS: usize = 6;
const REMEMBERED_BYTES: usize = 64;

/// The head of a request.
#[derive(Debug)]
pub struct Request {
    pub method: Method,
    pub headers: HeaderMap,
    path: BytesStr,
    authority: Option<BytesStr>,
}

impl Request {
    /// With its query, and not yet known to be a URI's.
    pub fn path(&self) -> &str {
        &self.path
    }

    /// Any text. gRPC's libraries put lists of addresses and names of their own here.
    pub fn authority(&self) -> Option<&str> {
        self.authority.as_deref()
    }
}

#[derive(Clone)]
pub(crate) enum Block {
    /// With the length that it promises for its body.
    Request(Rc<Request>, Option<u64>),
    Trailers,
    TooLarge,
    Malformed,
}

type Load = dyn FnMut(&mut Headers, &mut BytesMut) -> Result<(), Error>;

/// Must see every block of a connection in order, those of refused streams too.
pub(crate) struct Decoder {
    load: Box<Load>,
    /// A client's calls of one method mostly have the same few bytes for their head. This is the
    /// last block, if it left the table alone and so would mean the same again.
    last_block: Vec<u8>,
    last_meaning: Option<Block>,
}

impl Decoder {
    pub fn new() -> Self {
        // h2 takes its table as an argument but does not export the type, so a closure keeps it.
        let mut table = Default::default();
        Self {
            load: Box::new(move |headers, block| {
                headers.load_hpack(block, MAX_HEADER_BYTES, &mut table)
            }),
            last_block: Vec::new(),
            last_meaning: None,
        }
    }

    pub fn decode(&mut self, block: &[u8]) -> Result<Block, ErrorCode> {
        if let Some(meaning) = &self.last_meaning
            && self.last_block == block
        {
            return Ok(meaning.clone());
        }
        let meaning = self.decode_anew(block.into())?;
        self.last_meaning = None;
        if block.len() <= REMEMBERED_BYTES && leaves_table_alone(block) {
            block.clone_into(&mut self.last_block);
            self.last_meaning = Some(meaning.clone());
        }
        Ok(meaning)
    }

    fn decode_anew(&mut self, block: BytesMut) -> Result<Block, ErrorCode> {
        let plain = Head::new(Kind::Headers, 0, 1.into());
        let (mut headers, mut block) = Headers::load(plain, block, USUAL_FIELDS)
            .expect("a frame with no padding or priority has nothing to be wrong");
        match (self.load)(&mut headers, &mut block) {
            Ok(()) if headers.is_over_size() => Ok(Block::TooLarge),
            Ok(()) => Ok(match headers.into_parts() {
                (pseudo, _) if pseudo == Pseudo::default() => Block::Trailers,
                (pseudo, fields) => request(pseudo, fields).unwrap_or(Block::Malformed),
            }),
            Err(Error::MalformedMessage) => Ok(Block::Malformed),
            Err(Error::HeaderListWayTooLarge) => Err(ErrorCode::EnhanceYourCalm),
            Err(_) => Err(ErrorCode::Compression),
        }
    }
}

/// True only if each field is a short index, or a short literal that has an indexed name and is not
/// entered in the table (RFC 7541, sections 6.1 and 6.2.2).
fn leaves_table_alone(mut block: &[u8]) -> bool {
    loop {
        block = match block {
            [] => return true,
            [0x81..=0xfe, rest @ ..] => rest,
            [0x01..=0x0e, len, rest @ ..] if len & 0x7f != 0x7f => {
                rest.get(usize::from(len & 0x7f)..).unwrap_or_default()
            }
            _ => return false,
        }
    }
}

fn request(pseudo: Pseudo, headers: HeaderMap) -> Option<Block> {
    if pseudo.scheme.is_none() || pseudo.status.is_some() || pseudo.protocol.is_some() {
        return None;
    }
    let mut promised = None;
    for value in headers.get_all(CONTENT_LENGTH) {
        let digits = value.to_str().ok().filter(|it| !it.starts_with('+'))?;
        let len: u64 = digits.parse().ok()?;
        if promised.replace(len).is_some_and(|other| other != len) {
            return None;
        }
    }
    let request = Request {
        method: pseudo.method.filter(|method| method != Method::CONNECT)?,
        headers,
        path: pseudo.path.filter(|path| !path.is_empty())?,
        authority: pseudo.authority,
    };
    Some(Block::Request(Rc::new(request), promised))
}
