//! The header blocks of responses (RFC 7541).
//!
//! Nearly every call sends the same two. Their fields enter the client's table once, and are one
//! byte each from then on. All other fields go as plain literals, which need no table.

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};

use crate::frame;

const INDEXED: u8 = 0x80;
const STATUS_200: u8 = INDEXED | 8;
/// The newest entry of the dynamic table.
const NEWEST: u8 = INDEXED | 62;
/// A literal with a new name, that enters the table; and one that does not.
const ENTERED: u8 = 0x40;
const LITERAL: u8 = 0x00;
const TABLE_SIZE_ZERO: u8 = 0x20;
const DEFAULT_TABLE_SIZE: u32 = 4096;

/// How a response that has begun ends.
#[derive(Debug)]
pub enum End {
    Plain,
    /// The trailer `grpc-status: 0`.
    GrpcOk,
    Trailers(Box<HeaderMap>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Usual {
    ContentType,
    /// See [`Encoder::extra`].
    Extra,
    GrpcOk,
}

/// Blocks must reach the client in the order in which they are encoded.
#[derive(Default)]
pub(crate) struct Encoder {
    /// The client's table, newest first.
    table: [Option<Usual>; 3],
    /// A field that the head of every gRPC response has beside the content type.
    pub extra: Option<Box<(HeaderName, HeaderValue)>>,
    /// The client has asked for a small table, and gets none.
    is_plain: bool,
    owes_resize: bool,
    block: Vec<u8>,
}

impl Encoder {
    pub fn set_table_size(&mut self, size: u32) {
        if size < DEFAULT_TABLE_SIZE && !self.is_plain {
            (self.is_plain, self.owes_resize, self.table) = (true, true, [None; 3]);
        }
    }

    pub fn put_grpc_head(&mut self, out: &mut Vec<u8>, stream: u32) {
        self.put(out, stream, false, |it| {
            it.block.push(STATUS_200);
            it.usual(Usual::ContentType);
            if it.extra.is_some() {
                it.usual(Usual::Extra);
            }
        });
    }

    pub fn put_head(
        &mut self,
        out: &mut Vec<u8>,
        stream: u32,
        (status, headers): (StatusCode, &HeaderMap),
        ends_stream: bool,
    ) {
        self.put(out, stream, ends_stream, |it| {
            it.field(LITERAL, ":status", status.as_str().as_bytes());
            it.fields(headers);
        });
    }

    pub fn put_end(&mut self, out: &mut Vec<u8>, stream: u32, end: &End) {
        match end {
            End::Plain => frame::put(out, frame::kind::DATA, frame::flag::END_STREAM, stream, &[]),
            End::GrpcOk => self.put(out, stream, true, |it| it.usual(Usual::GrpcOk)),
            End::Trailers(trailers) => self.put(out, stream, true, |it| it.fields(trailers)),
        }
    }

    fn put(&mut self, out: &mut Vec<u8>, stream: u32, ends: bool, fill: impl FnOnce(&mut Self)) {
        if std::mem::take(&mut self.owes_resize) {
            self.block.push(TABLE_SIZE_ZERO);
        }
        fill(self);
        frame::put_block(out, stream, &self.block, ends);
        self.block.clear();
        self.block.shrink_to(64);
    }

    fn usual(&mut self, field: Usual) {
        if let Some(age) = self.table.iter().position(|it| *it == Some(field)) {
            return self.block.push(NEWEST + age as u8);
        }
        let extra;
        let (name, value): (_, &[u8]) = match field {
            Usual::ContentType => ("content-type", b"application/grpc"),
            Usual::GrpcOk => ("grpc-status", b"0"),
            Usual::Extra => {
                extra = self.extra.clone().expect("it is sent only if it is set");
                (extra.0.as_str(), extra.1.as_bytes())
            }
        };
        if self.is_plain {
            return self.field(LITERAL, name, value);
        }
        self.table = [Some(field), self.table[0], self.table[1]];
        self.field(ENTERED, name, value);
    }

    fn fields(&mut self, fields: &HeaderMap) {
        for (name, value) in fields {
            self.field(LITERAL, name.as_str(), value.as_bytes());
        }
    }

    fn field(&mut self, form: u8, name: &str, value: &[u8]) {
        self.block.push(form);
        for text in [name.as_bytes(), value] {
            self.block.push(text.len().min(0x7f) as u8);
            if let Some(mut rest) = text.len().checked_sub(0x7f) {
                while rest > 0x7f {
                    self.block.push(rest as u8 | 0x80);
                    rest >>= 7;
                }
                self.block.push(rest as u8);
            }
            self.block.extend_from_slice(text);
        }
    }
}
