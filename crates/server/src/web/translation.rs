//! Turns a response into JSON a field at a time, as its bytes come. Neither form is ever whole.

use std::{collections::VecDeque, io::Write};

use base64::{display::Base64Display, prelude::BASE64_STANDARD};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::encoding::{WireType, decode_key, decode_varint};
use prost_reflect::{FieldDescriptor, Kind, MessageDescriptor};
use tidewater_wire::{Code, Status};

use super::{
    json_writer::{write_name, write_record, write_whole},
    text::Draft,
};

/// The longest message that is decoded in one piece. Decoded whole, a list takes 1 KB for each key.
const WHOLE_BYTES: usize = 1 << 10;
/// The longest record or value that is written out at once.
const PLAIN_BYTES: usize = 8 << 10;
/// A field's key, and its length or number.
const HEAD_BYTES: usize = 15;

pub(super) const MALFORMED: Status = Status::constant(Code::Internal, "the reply is malformed");

/// Bytes that have come and are not yet translated.
#[derive(Clone, Default)]
pub(super) struct Input {
    parts: VecDeque<Bytes>,
    len: usize,
}

impl Input {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, part: Bytes) {
        self.len += part.len();
        self.parts.extend(Some(part).filter(|it| !it.is_empty()));
    }

    /// `None` until there are that many. It copies only what spans two parts.
    pub fn take(&mut self, len: usize) -> Option<Bytes> {
        self.len = self.len.checked_sub(len)?;
        let mut next = |most: usize| match self.parts.front_mut() {
            Some(first) if first.len() > most => first.split_to(most),
            _ => self.parts.pop_front().unwrap_or_default(),
        };
        let first = next(len);
        if first.len() == len {
            return Some(first);
        }
        let mut joined = BytesMut::from(&first[..]);
        while joined.len() < len {
            joined.put(next(len - joined.len()));
        }
        Some(joined.freeze())
    }

    fn peek<'a>(&self, into: &'a mut [u8]) -> Option<&'a [u8]> {
        let mut bytes = self.parts.iter().flatten();
        for place in &mut *into {
            *place = *bytes.next()?;
        }
        Some(into)
    }
}

pub(super) struct Translation {
    /// A message whose first byte comes next, and its length.
    next: Option<(MessageDescriptor, usize)>,
    /// The bytes still to come of a long value.
    value_left: usize,
    /// From the outermost inwards.
    open: Vec<Object>,
}

struct Object {
    kind: MessageDescriptor,
    /// Not counting the field that is being translated.
    left: usize,
    /// The field that was written last. A node writes a list's elements side by side.
    last: Option<FieldDescriptor>,
}

impl Translation {
    pub fn new(kind: MessageDescriptor, len: usize) -> Self {
        Self {
            next: Some((kind, len)),
            value_left: 0,
            open: Vec::new(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.next.is_none() && self.open.is_empty()
    }

    /// Writes a little more. False if that takes more input.
    pub fn step(&mut self, input: &mut Input, out: &mut Draft) -> Result<bool, Status> {
        if self.value_left > 0 {
            return Ok(self.continue_value(input, out));
        }
        let Some((kind, len)) = self.next.take() else {
            return self.next_field(input, out.tail());
        };
        let is_record = kind.name() == "KeyValue";
        let most = if is_record { PLAIN_BYTES } else { WHOLE_BYTES };
        // An event is opened for the sake of its records.
        if len > most || kind.name() == "Event" {
            out.tail().push(b'{');
            let (left, last) = (len, None);
            self.open.push(Object { kind, left, last });
            return Ok(true);
        }
        match input.take(len) {
            Some(message) if is_record => write_record(message, out.tail())?,
            Some(message) => write_whole(&kind, message, out.tail())?,
            None => self.next = Some((kind, len)),
        }
        Ok(self.next.is_none())
    }

    fn continue_value(&mut self, input: &mut Input, out: &mut Draft) -> bool {
        let in_one_part = input.parts.front().map_or(0, Bytes::len);
        let len = match in_one_part >= self.value_left {
            true => self.value_left,
            false => (in_one_part / 3 * 3).max(3).min(self.value_left),
        };
        let Some(bytes) = input.take(len) else {
            return false;
        };
        out.push_base64(bytes);
        self.value_left -= len;
        out.tail().extend((self.value_left == 0).then_some(b'"'));
        true
    }

    fn next_field(&mut self, input: &mut Input, out: &mut Vec<u8>) -> Result<bool, Status> {
        let object = self.open.last_mut().ok_or(MALFORMED)?;
        if object.left == 0 {
            object.close_list(out);
            out.push(b'}');
            self.open.pop();
            return Ok(true);
        }
        let mut head = [0; HEAD_BYTES];
        let Some(mut head) = input.peek(&mut head[..HEAD_BYTES.min(object.left)]) else {
            return Ok(false);
        };
        let peeked = head.len();
        let (number, wire_type) = decode_key(&mut head)?;
        let len = match wire_type {
            WireType::Varint => decode_varint(&mut head).map(|_| 0)?,
            WireType::LengthDelimited => decode_varint(&mut head)? as usize,
            WireType::SixtyFourBit => 8,
            WireType::ThirtyTwoBit => 4,
            WireType::StartGroup | WireType::EndGroup => return Err(MALFORMED),
        };
        let head_len = peeked - head.remaining();
        let left = (object.left - head_len).checked_sub(len).ok_or(MALFORMED)?;
        let field = object.kind.get_field(number);
        match field.as_ref().map(|field| (field, field.kind())) {
            Some((field, Kind::Message(inner))) => {
                input.take(head_len);
                object.begin(field, out);
                self.next = Some((inner, len));
            }
            Some((field, Kind::Bytes)) if len > PLAIN_BYTES => {
                input.take(head_len);
                object.begin(field, out);
                out.push(b'"');
                self.value_left = len;
            }
            // A lease may list millions of keys, and reflection is slow over each.
            Some((field, Kind::Bytes)) if field.is_list() => {
                let Some(bytes) = input.take(head_len + len) else {
                    return Ok(false);
                };
                object.begin(field, out);
                let text = Base64Display::new(&bytes[head_len..], &BASE64_STANDARD);
                write!(out, "\"{text}\"").expect("a vector grows");
            }
            _ => match input.take(head_len + len) {
                Some(bytes) => object.write_scalar(field, bytes, out)?,
                None => return Ok(false),
            },
        }
        object.left = left;
        Ok(true)
    }
}

impl Object {
    /// Writes what goes before a value of `field`.
    fn begin(&mut self, field: &FieldDescriptor, out: &mut Vec<u8>) {
        let last = self.last.as_ref().map(FieldDescriptor::number);
        if field.is_list() && last == Some(field.number()) {
            return out.push(b',');
        }
        self.close_list(out);
        out.extend(last.map(|_| b','));
        write_name(field.name(), out);
        out.extend(field.is_list().then_some(b'['));
        self.last = Some(field.clone());
    }

    fn close_list(&self, out: &mut Vec<u8>) {
        let is_list = self.last.as_ref().is_some_and(FieldDescriptor::is_list);
        out.extend(is_list.then_some(b']'));
    }

    /// Cuts the value out of an object that has only this field. Zero values are left out.
    fn write_scalar(
        &mut self,
        field: Option<FieldDescriptor>,
        bytes: Bytes,
        out: &mut Vec<u8>,
    ) -> Result<(), Status> {
        let mut alone = Vec::new();
        write_whole(&self.kind, bytes, &mut alone)?;
        if let (Some(field), Some(colon)) = (field, alone.iter().position(|&byte| byte == b':')) {
            let bracket = usize::from(field.is_list());
            self.begin(&field, out);
            out.extend(&alone[colon + 1 + bracket..alone.len() - 1 - bracket]);
        }
        Ok(())
    }
}
