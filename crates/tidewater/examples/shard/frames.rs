//! Just enough HTTP/2 for a client that sends little. Headers that arrive are not decoded.

use std::collections::HashMap;

use anyhow::bail;
use bytes::{Buf, BufMut};
use prost::Message;
use tidewater_wire::{Method, frame};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const HEAD_BYTES: usize = 9;
/// Never used up, so never renewed.
const WINDOW: u32 = 1 << 30;

// Places in HPACK's static table.
const AUTHORITY: u8 = 1;
const POST: u8 = 3;
const PATH: u8 = 4;
const HTTP: u8 = 6;
const CONTENT_TYPE: u8 = 31;
const USER_AGENT: u8 = 58;
const FIRST_DYNAMIC: u8 = 62;

pub struct Writer {
    pub bytes: Vec<u8>,
    /// The values in HPACK's dynamic table, oldest first. It never fills.
    table: Vec<&'static str>,
    next_stream: u32,
}

impl Writer {
    pub fn new() -> Self {
        let mut writer = Self {
            bytes: b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
            table: Vec::new(),
            next_stream: 1,
        };
        let window = WINDOW.to_be_bytes();
        writer.frame(SETTINGS, 0, 0, &[&[0, 4], &window[..]].concat());
        writer.frame(WINDOW_UPDATE, 0, 0, &window);
        writer
    }

    pub fn open(&mut self, method: Method) -> u32 {
        let mut block = vec![0x80 | POST, 0x80 | HTTP];
        for (name, value) in [
            (PATH, method.path()),
            (AUTHORITY, "localhost"),
            (CONTENT_TYPE, "application/grpc"),
            (USER_AGENT, "grpc-go/1.75.0"),
        ] {
            match self.table.iter().rev().position(|known| *known == value) {
                Some(age) => block.push(0x80 | (FIRST_DYNAMIC + age as u8)),
                None => {
                    block.extend([0x40 | name, value.len() as u8]);
                    block.extend(value.as_bytes());
                    self.table.push(value);
                }
            }
        }
        let stream = self.next_stream;
        self.next_stream += 2;
        self.frame(HEADERS, END_HEADERS, stream, &block);
        stream
    }

    pub fn send(&mut self, stream: u32, message: &impl Message) {
        self.frame(DATA, 0, stream, &frame::encode(message));
    }

    pub fn call(&mut self, method: Method, request: &impl Message) -> u32 {
        let stream = self.open(method);
        self.frame(DATA, END_STREAM, stream, &frame::encode(request));
        stream
    }

    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        self.bytes.put_uint(payload.len() as u64, 3);
        self.bytes.extend([kind, flags]);
        self.bytes.put_u32(stream);
        self.bytes.extend(payload);
    }
}

pub enum Arrival<'a> {
    Greeting,
    Message(u32, &'a [u8]),
    End(u32),
}

#[derive(Default)]
pub struct Reader {
    /// The start of a frame, and of each stream's message.
    frame: Vec<u8>,
    messages: HashMap<u32, Vec<u8>>,
}

impl Reader {
    pub fn read(
        &mut self,
        bytes: &[u8],
        writer: &mut Writer,
        mut arrive: impl FnMut(Arrival, &mut Writer) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let frame_len = |mut head: &[u8]| HEAD_BYTES + head.get_uint(3) as usize;
        let message_len = |head: &[u8]| frame::PREFIX_LEN + (&head[1..]).get_u32() as usize;
        each_whole(&mut self.frame, bytes, HEAD_BYTES, frame_len, |whole| {
            let (kind, flags, stream) = (whole[3], whole[4], (&whole[5..]).get_u32());
            let payload = &whole[HEAD_BYTES..];
            match kind {
                DATA => {
                    let mut begun = self.messages.remove(&stream).unwrap_or_default();
                    each_whole(
                        &mut begun,
                        payload,
                        frame::PREFIX_LEN,
                        message_len,
                        |whole| {
                            arrive(
                                Arrival::Message(stream, &whole[frame::PREFIX_LEN..]),
                                writer,
                            )
                        },
                    )?;
                    if !begun.is_empty() {
                        self.messages.insert(stream, begun);
                    }
                }
                HEADERS if flags & END_STREAM != 0 => arrive(Arrival::End(stream), writer)?,
                RESET => arrive(Arrival::End(stream), writer)?,
                SETTINGS if flags & ACK == 0 => {
                    writer.frame(SETTINGS, ACK, 0, &[]);
                    arrive(Arrival::Greeting, writer)?;
                }
                PING if flags & ACK == 0 => writer.frame(PING, ACK, 0, payload),
                GOAWAY => bail!("the node sent the client away"),
                _ => {}
            }
            Ok(())
        })
    }
}

/// Visits the units that `bytes` complete, and leaves the start of the next in `begun`.
fn each_whole(
    begun: &mut Vec<u8>,
    bytes: &[u8],
    head_len: usize,
    unit_len: impl Fn(&[u8]) -> usize,
    mut visit: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut joined = std::mem::take(begun);
    let mut rest = bytes;
    if !joined.is_empty() {
        joined.extend(bytes);
        rest = &joined;
    }
    while let Some(len) = rest.get(..head_len).map(&unit_len)
        && let Some(unit) = rest.split_off(..len)
    {
        visit(unit)?;
    }
    *begun = rest.to_vec();
    Ok(())
}
