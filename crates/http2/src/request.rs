//! Decodes header blocks, and checks that they make a request.

use std::rc::Rc;

use http::{
    HeaderMap, HeaderName, HeaderValue, Method,
    header::{CONNECTION, CONTENT_LENGTH, TE, TRANSFER_ENCODING, UPGRADE},
};

use crate::{
    ErrorCode,
    hpack::{self, Field},
};

pub(crate) const MAX_HEADER_BYTES: usize = 16 << 10;
/// A block that decodes to more bytes than this is not read to its end, and ends the connection.
const MAX_DECODED_BYTES: usize = 4 * MAX_HEADER_BYTES;
/// As many as a gRPC call brings, so that the map is allocated once.
const USUAL_FIELDS: usize = 6;
const REMEMBERED_BYTES: usize = 64;

/// The head of a request.
#[derive(Debug)]
pub struct Request {
    pub method: Method,
    pub headers: HeaderMap,
    path: Rc<str>,
    authority: Option<Rc<str>>,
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

/// Must see every block of a connection in order, those of refused streams too.
pub(crate) struct Decoder {
    hpack: hpack::Decoder,
    /// A client's calls of one method mostly have the same few bytes for their head. This is the
    /// last block, if it left the table alone and so would mean the same again.
    last_block: Vec<u8>,
    last_meaning: Option<Block>,
}

impl Decoder {
    pub fn new() -> Self {
        Self {
            hpack: hpack::Decoder::new(),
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
        let meaning = self.decode_anew(block)?;
        self.last_meaning = None;
        if block.len() <= REMEMBERED_BYTES && leaves_table_alone(block) {
            block.clone_into(&mut self.last_block);
            self.last_meaning = Some(meaning.clone());
        }
        Ok(meaning)
    }

    fn decode_anew(&mut self, mut block: &[u8]) -> Result<Block, ErrorCode> {
        let invalid = |_| ErrorCode::Compression;
        self.hpack.start_block(&mut block).map_err(invalid)?;
        let (mut head, mut bytes) = (Head::default(), 0);
        head.headers.reserve(USUAL_FIELDS);
        // A block that is malformed or too large is still read, since it may change the table.
        while !block.is_empty() {
            let field = self.hpack.next_field(&mut block).map_err(invalid)?;
            bytes += field.size();
            match bytes {
                ..MAX_HEADER_BYTES => head.add(field),
                MAX_HEADER_BYTES..=MAX_DECODED_BYTES => {}
                _ => return Err(ErrorCode::EnhanceYourCalm),
            }
        }
        Ok(if head.is_malformed {
            Block::Malformed
        } else if bytes >= MAX_HEADER_BYTES {
            Block::TooLarge
        } else if head.has_pseudo_headers() {
            head.into_request().unwrap_or(Block::Malformed)
        } else {
            Block::Trailers
        })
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

/// The fields of one block, gathered by the rules of RFC 9113, sections 8.2 and 8.3.
#[derive(Default)]
struct Head {
    method: Option<Method>,
    path: Option<Rc<str>>,
    authority: Option<Rc<str>>,
    has_scheme: bool,
    headers: HeaderMap,
    is_malformed: bool,
}

impl Head {
    fn add(&mut self, field: Field) {
        let is_late = !self.headers.is_empty();
        self.is_malformed |= match field {
            Field::Regular(name, value) => {
                is_connection_specific(&name, &value)
                    || self.headers.try_append(name, value).is_err()
            }
            Field::Method(method) => is_late || self.method.replace(method).is_some(),
            Field::Path(path) => is_late || self.path.replace(path).is_some(),
            Field::Authority(authority) => is_late || self.authority.replace(authority).is_some(),
            Field::Scheme(_) => is_late || std::mem::replace(&mut self.has_scheme, true),
            Field::Protocol(_) | Field::Status => true,
        };
    }

    fn has_pseudo_headers(&self) -> bool {
        self.has_scheme || self.method.is_some() || self.path.is_some() || self.authority.is_some()
    }

    fn into_request(self) -> Option<Block> {
        let mut promised = None;
        for value in self.headers.get_all(CONTENT_LENGTH) {
            let digits = value.to_str().ok().filter(|it| !it.starts_with('+'))?;
            let len: u64 = digits.parse().ok()?;
            if promised.replace(len).is_some_and(|other| other != len) {
                return None;
            }
        }
        let request = Request {
            method: self.method.filter(|method| method != Method::CONNECT)?,
            headers: self.headers,
            path: self.path.filter(|path| !path.is_empty())?,
            authority: self.authority,
        };
        self.has_scheme
            .then(|| Block::Request(Rc::new(request), promised))
    }
}

/// HTTP/2 forbids the headers with which HTTP/1.1 manages its connection.
fn is_connection_specific(name: &HeaderName, value: &HeaderValue) -> bool {
    match *name {
        CONNECTION | TRANSFER_ENCODING | UPGRADE => true,
        TE => value != "trailers",
        _ => matches!(name.as_str(), "keep-alive" | "proxy-connection"),
    }
}
